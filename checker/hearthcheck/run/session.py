"""One run from start to end, on a cluster of its own or on someone else's."""

import asyncio
import logging
import ssl
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import AsyncExitStack
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from random import Random
from time import monotonic

import aiohttp

from ..check import unerased
from ..history import History
from ..model.formats import Device
from . import disks, guards
from .bystander import Bystander
from .caches import look_at_caches
from .cluster import Cluster, Stuck
from .connection import World
from .epochs import Disaster
from .faults import Faults
from .homes import Homes
from .leavers import Leaver
from .load import Load, found_groups, note
from .orders import Orders
from .outcast import Outcast
from .overload import Overload
from .writers import Writers

ERASURE_S = 30.0

log = logging.getLogger(__name__)


@dataclass
class Plan:
    """What a run on a cluster of its own does."""

    seed: int
    rate: float
    faults: Sequence[str]
    """Each strikes once in a round, in an order that the seed gives. Empty for all of them."""
    lengths: Sequence[float]
    """The seconds that a fault may last."""
    seconds: float = 0
    """Rounds go on for this long. With 0 there is exactly one."""
    replicas: int = 3
    spares: int = 0
    """How many more nodes there are than replicas."""
    shards: int = 4
    disaster: str | None = None
    """Ends the first epoch, and is followed by a short second one."""
    tls: bool = False


def http_session(trust: ssl.SSLContext | None = None) -> aiohttp.ClientSession:
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(limit=0, force_close=True, ssl=trust or True),
        timeout=aiohttp.ClientTimeout(total=5),
    )


async def run_own(plan: Plan, hearth: Path, folder: Path) -> list[History]:
    """Starts a cluster in `folder`, and strikes it under load. Gives each epoch's history."""
    trust = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    async with http_session(trust) as session:
        short_log = ["--log-mib=1", "--lagging-log-mib=1"] if plan.seed % 2 else []
        cluster = Cluster(World(session), hearth, folder, short_log)
        if plan.tls:
            trust.load_verify_locations(cluster.use_tls())
        run = OwnRun(plan, cluster)
        try:
            await run.run()
        except* Stuck as stuck:
            note(run.histories[-1], stuck)
        finally:
            run.homes.close()
            if run.disaster:
                run.disaster.follower.process.close()
            run.cluster.close()
    return run.histories


class OwnRun:
    def __init__(self, plan: Plan, cluster: Cluster) -> None:
        self.cluster, world = cluster, cluster.world
        self.plan, self.world, self.histories = plan, world, [world.history]
        random = Random(plan.seed)
        self.founder = Device.root(random.randbytes(32))
        self.faults = Faults(self.cluster, Random(random.random()), plan.lengths)
        self.load = Load(world, random, self.founder, plan.rate)
        self.faults.by_name["crowd"] = partial(self.load.readers.crowd, max(plan.lengths))
        overload = Overload(self.faults, self.load)
        self.faults.by_name |= {"storm": overload.storm, "flood": overload.flood}
        is_private = plan.seed % 4 >= 2
        self.homes = Homes(self.cluster, Random(f"homes {plan.seed}"), is_private)
        self.disaster = Disaster(self.faults, plan.disaster) if plan.disaster else None

    async def run(self) -> None:
        plan, cluster, homes = self.plan, self.cluster, self.homes
        await homes.start(online=False)
        founders = [self.founder.author, homes.owner.did]
        await cluster.found(plan.replicas + plan.spares, plan.replicas, plan.shards, founders)
        await homes.found_group()
        await self.epoch(found_groups, self.strike)
        await guards.try_admin(cluster, self.load.communities[0].group)
        for server in self.world.urls:
            await guards.try_founding(self.world, server)
        await Leaver(cluster, self.founder).run()
        await Orders(cluster, self.founder).run(ERASURE_S)
        if self.disaster:
            async with homes.rewound():
                self.histories.append(self.disaster.begin_history())
                await self.disaster.strike(self.load.communities)
            await self.epoch(self.disaster.resume, self.strike_once)
            self.disaster.observe_retractions()
        await cluster.settle()

    async def epoch(
        self, begin: Callable[[Writers], Awaitable[None]], strike: Callable[[], Awaitable[None]]
    ) -> None:
        async def meanwhile() -> None:
            async with self.homes.in_use():
                await strike()

        await self.load.run(begin, meanwhile, partial(look_at_caches, self.cluster))
        log.info("searching the disks")
        await look_at_disks(self.cluster)
        log.info("settling the personal servers")
        await self.homes.settle(ERASURE_S)

    async def strike(self) -> None:
        async with AsyncExitStack() as beside:
            if self.plan.seconds:
                bystander = Bystander(self.cluster, self.founder)
                await beside.enter_async_context(bystander.standing_by())
            if self.homes.is_private:
                await beside.enter_async_context(Outcast(self.homes).coming_and_going())
            for name in self.rounds():
                if self.disaster:
                    await self.disaster.keep_following()
                await asyncio.sleep(min(self.plan.lengths))
                await self.faults.strike(name)
        if self.disaster:
            await self.disaster.prepare()

    async def strike_once(self) -> None:
        """The new epoch must outlast a restart."""
        await self.faults.hold()
        await self.faults.strike("kill-all")
        await self.faults.hold()

    def rounds(self) -> Iterator[str]:
        plan, end = self.plan, monotonic() + self.plan.seconds
        while True:
            names = list(plan.faults or self.faults.by_name)
            self.faults.random.shuffle(names)
            for name in names:
                yield name
                if plan.seconds and monotonic() > end:
                    return
            if not plan.seconds:
                return


async def run_against(
    servers: Path, founder: Device, seed: int, rate: float, seconds: float
) -> History:
    """Loads a cluster that someone else runs, and may strike or change. `servers` lists it."""
    async with http_session() as session:
        world = World(session)

        def read_servers() -> None:
            world.urls = {url: url for url in servers.read_text().split()} or world.urls

        async def watch() -> None:
            end = monotonic() + seconds
            while monotonic() < end:
                await asyncio.sleep(0.5)
                read_servers()

        read_servers()
        try:
            await Load(world, Random(seed), founder, rate).run(found_groups, watch)
        except* Stuck as stuck:
            note(world.history, stuck)
    return world.history


async def look_at_disks(cluster: Cluster) -> None:
    """Records the texts on the disks, once none is left that should go, or time is up."""
    history, end = cluster.world.history, monotonic() + ERASURE_S
    while True:
        history.residues = []
        for node in cluster.nodes:
            found = await asyncio.to_thread(disks.search, node.data, [node.process.log_file])
            history.add_disk(node.name, found)
        if monotonic() > end or not unerased(history):
            return
        await asyncio.sleep(1)
