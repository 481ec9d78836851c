"""The clients' part of a run: set up, write and read under faults, drain, and read it all."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial
from random import Random

from ..check import Promise
from ..history import History
from ..model.formats import Device
from . import guards
from .cluster import Stuck, until
from .community import Community
from .connection import LOST, World
from .pollers import Pollers
from .readers import Readers
from .writers import Writers

VISITORS = 14
POLLERS = 4
PROVERS = 2
GROUPS = (
    {"public": True, "open": True, "changes_access": False},
    {"public": False, "open": False, "changes_access": False},
    {"public": False, "open": True, "changes_access": True},
)

log = logging.getLogger(__name__)


class Load:
    writers: Writers
    """Those of the epoch that is running."""

    def __init__(self, world: World, random: Random, founder: Device, rate: float) -> None:
        self.world, self.random, self.rate = world, random, rate
        sizes = (70, 20, 20)
        self.communities = [Community(world, Random(random.random()), founder, n) for n in sizes]
        self.readers = Readers(world, Random(random.random()), self.communities)
        self.pollers = Pollers(world, Random(str(random.getstate())), self.communities)

    async def run(
        self,
        begin: Callable[[Writers], Awaitable[None]],
        meanwhile: Callable[[], Awaitable[None]],
        settled: Callable[[], Awaitable[None]] | None = None,
    ) -> None:
        """Calls `settled` once nothing is owed, and before any text is sent or asked for again."""
        async with asyncio.TaskGroup() as tasks:
            writers = Writers(self.world, Random(self.random.random()), self.communities, tasks)
            self.writers = writers
            lines = tasks.create_task(writers.keep_connected())
            await until(writers.connected, "a server to connect to")
            await begin(writers)
            for community in self.communities:
                self.world.history.away += community.by_did.keys() - community.connected.keys()
                writers.debts.recall(community)

            clients = [tasks.create_task(self.readers.visit()) for _ in range(VISITORS)]
            clients += [tasks.create_task(self.pollers.poll()) for _ in range(POLLERS)]
            clients.append(tasks.create_task(self.pollers.throng()))
            clients.append(tasks.create_task(writers.write(self.rate)))
            clients.append(tasks.create_task(writers.debts.keep_paying()))
            clients += [tasks.create_task(self.pollers.prove()) for _ in range(PROVERS)]
            await meanwhile()
            await stop(clients)

            await self._drain(writers, settled)
            for server in self.world.urls:
                await self._read_everything(server)
            self.world.history.servers = list(self.world.urls)
            await stop([lines])

    async def _drain(self, writers: Writers, settled: Callable[[], Awaitable[None]] | None) -> None:
        log.info("draining")
        try:
            await writers.drain("a verdict on every edit")
            await writers.debts.flush()
            if settled:
                await settled()
            writers.send_again(500)
            await writers.drain("the verdicts on edits that were sent again")
            # A door that another key has opened would be in the way of these changes.
            shut = self.communities[2].write(
                self.communities[2].owner.root, "setDoor", approval=True
            )
            writers.send(self.communities[2], [shut])
            await writers.drain("a door to need approval")
            for public in (True, False):
                writers.send(self.communities[2], [self.communities[2].set_access(public)])
                await writers.drain("a group to turn private")
        except* Stuck as stuck:
            # Edits wait for ever if one that they name was lost. The log will show which.
            note(self.world.history, stuck)
        await stop(list(writers.carrying))

    async def _read_everything(self, server: str) -> None:
        log.info("  reading everything from %s", server)
        public, private, turned_private = self.communities
        async with asyncio.TaskGroup() as reading:
            for community in self.communities:
                read = partial(self.readers.read_everything, server, community)
                what = f"{server} to answer afresh, and reach a last checkpoint"
                reading.create_task(until(read, what))
        pry = partial(self.readers.read_as_strangers, server, turned_private)
        await until(pry, f"{server} to answer strangers")
        await guards.try_http(self.world, server, private)
        await guards.try_listing(self.world, server, public, private)
        await guards.try_verdicts(self.world, server, private)


async def found_groups(writers: Writers) -> None:
    world, host = writers.world, (await writers.line()).hello["host"]

    async def knows_epoch() -> bool:
        with suppress(*LOST):
            async with world.connect((await writers.line()).server) as line:
                world.history.epoch = line.hello.get("epoch", 0)
        return world.history.epoch > 0

    await until(knows_epoch, "a server to state the epoch")
    for community, access in zip(writers.communities, GROUPS, strict=True):
        writers.send(community, [community.found(host, **access)])
    await writers.drain("the groups to be founded")
    for community in writers.communities:
        if not community.seq:
            raise Stuck(f"{community.owner.root.author} may not found groups here")
        for draft in community.furnish():
            writers.send(community, [draft])
    await writers.drain("the members to join")
    for community in writers.communities:
        writers.send(community, [community.lose_device()])
    await writers.drain("a key to be revoked")


def note(history: History, stuck: ExceptionGroup[Stuck]) -> None:
    for what in stuck.exceptions:
        if isinstance(what, ExceptionGroup):
            note(history, what)
        else:
            history.observe(Promise.RECOVERY, False, str(what))


async def stop(tasks: Sequence[asyncio.Task[None]]) -> None:
    """Cancels until they have ended, since a connection that fails just then hides a cancel."""
    while running := [task for task in tasks if task.cancel()]:
        await asyncio.wait(running, timeout=0.5)
