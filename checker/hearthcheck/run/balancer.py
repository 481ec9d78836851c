"""One address for all the nodes, as docs/cluster.md allows."""

import asyncio
from contextlib import suppress

from .cluster import Cluster, Node
from .connection import LOST


class Balancer:
    """Sends a new connection to the first node that is `/serving`, and leaves open ones alone."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.url = cluster, ""
        self._chosen = cluster.nodes[0]
        self._connections: set[asyncio.Task[None]] = set()

    async def listen(self) -> asyncio.Server:
        def accept(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            task = asyncio.create_task(self._join(reader, writer))
            self._connections.add(task)
            task.add_done_callback(self._connections.discard)

        [address] = self.cluster.members_addresses(1)
        self.url, (ip, port) = f"ws://{address}", address.split(":")
        return await asyncio.start_server(accept, ip, int(port))

    async def keep_checking(self) -> None:
        while True:
            serving = [node for node in self.cluster.nodes if await self._serves(node)]
            self._chosen = serving[0] if serving else self._chosen
            await asyncio.sleep(0.2)

    def leads_to(self, node: Node) -> bool:
        return self._chosen is node

    async def _serves(self, node: Node) -> bool:
        with suppress(*LOST):
            async with self.cluster.world.session.get(f"{node.admin}/serving") as answer:
                return answer.ok
        return False

    async def _join(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        ip, port = self._chosen.url.removeprefix("ws://").split(":")
        with suppress(OSError):
            back, onward = await asyncio.open_connection(ip, int(port))
            await asyncio.gather(pump(reader, onward), pump(back, writer))
        writer.close()


async def pump(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with suppress(OSError):
        while data := await reader.read(1 << 16):
            writer.write(data)
            await writer.drain()
    writer.close()
