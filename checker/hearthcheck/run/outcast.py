"""A real personal server whose member is put out of a private group, again and again.

It is a peer of the others, and goes on reading and syncing while it is out.
"""

import asyncio
import logging
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from time import monotonic

from ..check import Promise
from . import disks
from .cluster import RECOVERY_S, Stuck, until
from .homes import Home, Homes

OUT_S = 8.0

log = logging.getLogger(__name__)


class Outcast:
    def __init__(self, homes: Homes) -> None:
        self.homes, self.random = homes, homes.random
        self.home = Home.beside(homes.cluster, "outcast")

    @asynccontextmanager
    async def coming_and_going(self) -> AsyncIterator[None]:
        """The round that has begun is finished."""
        done = asyncio.Event()

        async def rounds() -> None:
            while not done.is_set():
                await self._join()
                await self._stay_out(await self.homes.remove(self.home.did))

        try:
            await self.homes.restart(self.home, online=True)
            for address in self.homes.addresses:
                await self.home.must("peer", "add", address)
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(rounds())
                yield
                done.set()
        finally:
            self.home.process.close()

    async def _join(self) -> None:
        joined = await self.home.must(f"--wait={RECOVERY_S:.0f}", "join", self.homes.group)
        if joined["status"] != "saved":
            raise Stuck(f"the outcast's joining is {joined}")

        async def reads_afresh() -> bool:
            return (await self.home.ask("read", self.homes.group, "general")).get("stale") is False

        await until(reads_afresh, "the outcast to read the group that it has joined")

    async def _stay_out(self, earlier: set[str]) -> None:
        """It gets no text but the `earlier` ones, and ends by erasing those too."""

        async def has_nothing() -> bool:
            await self.home.ask("peer", "sync")
            view = await self.home.ask("read", self.homes.group, "general")
            found = await asyncio.to_thread(disks.search, self.home.folder, [])
            texts = {digits.decode() for digits in disks.TEXT.findall(str(view).encode())}
            texts = texts.union(*found.values())
            what = f"the outcast has {sorted(texts - earlier)} at {monotonic():.3f}"
            self.homes.world.history.observe(Promise.PRIVACY, texts <= earlier, what)
            return not texts

        end = monotonic() + OUT_S
        while monotonic() < end:
            if self.random.random() < 0.15:
                await self.homes.restart(self.home, online=self.random.random() < 0.5)
            await has_nothing()
            await asyncio.sleep(0.3)
        await self.homes.restart(self.home, online=True)
        await until(has_nothing, "the outcast to erase its view")
        log.info("  the outcast has erased its view")
