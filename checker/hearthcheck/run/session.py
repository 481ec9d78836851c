"""One run from start to end: set up, load under faults, drain, and read everything."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from random import Random
from time import monotonic

import aiohttp

from ..check import Promise, unerased
from ..history import History, Observation
from ..model.formats import Device
from . import disks, guards
from .cluster import Cluster, Stuck, until
from .community import Community
from .connection import World
from .faults import Faults
from .readers import Readers
from .writers import Writers

ERASURE_S = 30.0
VISITORS = 14
GROUPS = (
    {"public": True, "open": True, "changes_access": False},
    {"public": False, "open": False, "changes_access": False},
    {"public": False, "open": True, "changes_access": True},
)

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


def http_session() -> aiohttp.ClientSession:
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(limit=0, force_close=True),
        timeout=aiohttp.ClientTimeout(total=5),
    )


async def run_own(plan: Plan, hearth: Path, folder: Path) -> History:
    """Starts a cluster in `folder`, and strikes it under load."""
    random = Random(plan.seed)
    founder = Device.root(random.randbytes(32))
    short_log = ["--log-mib=1", "--lagging-log-mib=1"] if plan.seed % 2 else []
    async with http_session() as session:
        world = World(session)
        cluster = Cluster(world, hearth, folder, short_log)
        faults = Faults(cluster, Random(random.random()), plan.lengths)

        async def strike() -> None:
            end = monotonic() + plan.seconds
            while True:
                names = list(plan.faults or faults.by_name)
                faults.random.shuffle(names)
                for name in names:
                    await asyncio.sleep(min(plan.lengths))
                    await faults.strike(name)
                    if plan.seconds and monotonic() > end:
                        return
                if not plan.seconds:
                    return

        try:
            await cluster.found(
                plan.replicas + plan.spares, plan.replicas, plan.shards, founder.author
            )
            communities = await load(world, random, founder, plan.rate, strike)
            log.info("searching the disks")
            await look_at_disks(cluster)
            await guards.try_admin(cluster, communities[0].group)
            for server in world.urls:
                await guards.try_founding(world, server)
            await cluster.settle()
        except* Stuck as stuck:
            note(world.history, stuck)
        finally:
            cluster.close()
    return world.history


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
            await load(world, Random(seed), founder, rate, watch)
        except* Stuck as stuck:
            note(world.history, stuck)
    return world.history


def note(history: History, stuck: ExceptionGroup[Stuck]) -> None:
    history.observations += [Observation(Promise.RECOVERY, False, str(e)) for e in stuck.exceptions]


async def load(
    world: World,
    random: Random,
    founder: Device,
    rate: float,
    meanwhile: Callable[[], Awaitable[None]],
) -> list[Community]:
    communities = [Community(world, Random(random.random()), founder, n) for n in (70, 20, 20)]
    readers = Readers(world, Random(random.random()), communities)
    async with asyncio.TaskGroup() as tasks:
        writers = Writers(world, Random(random.random()), tasks)
        writers.communities = communities
        lines = tasks.create_task(writers.keep_connected())
        await until(writers.connected, "a server to connect to")
        await found_groups(writers)

        clients = [tasks.create_task(readers.visit()) for _ in range(VISITORS)]
        clients.append(tasks.create_task(writers.write(rate)))
        await meanwhile()
        await stop(clients)

        log.info("draining")
        try:
            await until(writers.drained, "a verdict on every edit")
            writers.send_again(500)
            await until(writers.drained, "the verdicts on edits that were sent again")
        except* Stuck as stuck:
            # Edits wait for ever if one that they name was lost. The log will show which.
            note(world.history, stuck)
        await stop(list(writers.carrying))
        for server in world.urls:
            log.info("  reading everything from %s", server)
            for community in communities:
                read = partial(readers.read_everything, server, community)
                await until(read, f"{server} to answer afresh, and reach a last checkpoint")
            await guards.try_http(world, server, private=communities[1])
            await guards.try_listing(world, server, *communities[:2])
            await guards.try_verdicts(world, server, private=communities[1])
        world.history.servers = list(world.urls)
        await stop([lines])
    return communities


async def stop(tasks: Sequence[asyncio.Task[None]]) -> None:
    """Cancels until they have ended, since a connection that fails just then hides a cancel."""
    while running := [task for task in tasks if task.cancel()]:
        await asyncio.wait(running, timeout=0.5)


async def found_groups(writers: Writers) -> None:
    host = (await writers.line()).hello["host"]
    for community, access in zip(writers.communities, GROUPS, strict=True):
        writers.send(community, [community.found(host, **access)])
    await until(writers.drained, "the groups to be founded")
    for community in writers.communities:
        if not community.seq:
            raise Stuck(f"{community.owner.root.author} may not found groups here")
        for draft in community.furnish():
            writers.send(community, [draft])
    await until(writers.drained, "the members to join")
    for community in writers.communities:
        writers.send(community, [community.lose_device()])
    await until(writers.drained, "a key to be revoked")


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
