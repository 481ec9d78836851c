"""Proxies between the nodes. A cut link passes nothing, not even a close."""

import asyncio
import json
import sys
from collections.abc import Iterable
from contextlib import suppress


class Proxies:
    """Each node has an IP address of its own, by which a proxy knows who dials."""

    def __init__(self) -> None:
        self._cut: set[tuple[str, str]] = set()
        self._changed = asyncio.Event()
        self._servers: list[asyncio.Server] = []
        self._tasks: set[asyncio.Task[None]] = set()

    def cut(self, directions: Iterable[tuple[str, str]]) -> None:
        self._cut = set(directions)
        self._changed.set()
        self._changed = asyncio.Event()

    async def listen(self, ip: str, target_port: int) -> int:
        def accept(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            task = asyncio.create_task(self._join(reader, writer, ip, target_port))
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)

        self._servers.append(await asyncio.start_server(accept, ip, 0))
        port: int = self._servers[-1].sockets[0].getsockname()[1]
        return port

    async def _open(self, sender: str, receiver: str) -> None:
        while (sender, receiver) in self._cut:
            await self._changed.wait()

    async def _join(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, ip: str, port: int
    ) -> None:
        source = writer.get_extra_info("peername")[0]
        try:
            with suppress(OSError):
                await self._open(source, ip)
                back, onward = await asyncio.open_connection(ip, port, local_addr=(source, 0))
                await asyncio.gather(
                    self._pump(reader, onward, source, ip), self._pump(back, writer, ip, source)
                )
        finally:
            writer.close()

    async def _pump(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, sender: str, receiver: str
    ) -> None:
        try:
            with suppress(OSError):
                while data := await reader.read(1 << 16):
                    await self._open(sender, receiver)
                    writer.write(data)
                    await writer.drain()
            await self._open(sender, receiver)
        finally:
            writer.close()


async def serve() -> None:
    """Obeys the lines of JSON that `Links` sends, and answers each."""
    proxies = Proxies()
    while line := await asyncio.to_thread(sys.stdin.readline):
        match json.loads(line):
            case ["listen", ip, port]:
                print(await proxies.listen(ip, port), flush=True)
            case ["cut", directions]:
                proxies.cut((sender, receiver) for sender, receiver in directions)
                print(0, flush=True)


if __name__ == "__main__":
    asyncio.run(serve())
