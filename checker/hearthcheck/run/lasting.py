"""One link, disk or node fails and stays failed. Every client must be served all the same.

The clients are real personal servers, and each comes in by another way. All start on the first
node, which every fault strikes. A fault ends only once they have all been served, so a slow
machine makes the run longer and never makes it pass.
"""

import asyncio
import logging
import shutil
import subprocess
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import AbstractAsyncContextManager, asynccontextmanager, suppress
from functools import partial
from pathlib import Path
from random import Random
from time import monotonic

from ..model.formats import Map, unbase32
from .balancer import Balancer
from .cluster import RECOVERY_S, Cluster, Process, Stuck, until
from .connection import LOST, Caller, World
from .faults import Faults
from .homes import Home
from .load import stop
from .session import http_session

FAULTS = ("link", "disk", "isolate", "pause", "kill")
WAYS = ("nodes", "balancer", "relay", "chain", "relayed-balancer")
SHARDS = 4
SETTLED_S = 8.0
"""By then silent links have been closed, and no node still has an uncached text in passing."""
WAIT = f"--wait={RECOVERY_S:.0f}"

log = logging.getLogger(__name__)


async def run_lasting(hearth: Path, folder: Path, faults: Sequence[str]) -> None:
    """Raises `Stuck` if a client is not served. It must be allowed to mount a file system."""
    async with http_session() as session:
        run = Lasting(Cluster(World(session), hearth, folder, []))
        try:
            await run.run(faults)
        finally:
            run.close()


class Lasting:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.faults = cluster, Faults(cluster, Random(0), [0])
        names = ("owner", "holder", *WAYS)
        homes = map(self._plan, names, cluster.members_addresses(len(names)))
        # The holder is behind a relay, and writes nothing during a fault.
        self.owner, self.holder, *self.members = homes
        self.groups: list[str] = []
        """One in each shard. The owner keeps them busy."""
        self.quiet = ""
        """The group with the uncached posts."""
        self.uncached: list[str] = []
        self._joined: set[Home] = set()
        self._relay = Process("relay-3", [], cluster.folder / "relay-3.log")
        self._volume: Path | None = None

    def _plan(self, name: str, peer_listen: str) -> Home:
        folder = self.cluster.folder
        process = Process(name, [], folder / f"{name}.log")
        return Home(self.cluster.hearth, folder / name, process, peer_listen)

    def close(self) -> None:
        for process in (
            self._relay,
            *(home.process for home in (self.owner, self.holder, *self.members)),
        ):
            process.close()
        self.cluster.close()
        if self._volume:
            subprocess.run(["umount", "--lazy", self._volume], check=True)

    async def run(self, faults: Sequence[str]) -> None:
        cluster = self.cluster
        await self.owner.restart([f"ws://{cluster.members_addresses(1)[0]}"])
        await cluster.found(3, 3, SHARDS, [self.owner.did])
        await self._mount_volume()
        await self.owner.restart([cluster.nodes[2].url])
        await self._found_groups()
        balancer = Balancer(cluster)
        async with await balancer.listen(), asyncio.TaskGroup() as tasks:
            chores = [tasks.create_task(it) for it in (balancer.keep_checking(), self._chat())]
            for fault in faults:
                await cluster.settle()
                await self._connect(balancer)
                await self._outlast(fault)
            await stop(chores)

    async def _mount_volume(self) -> None:
        """Moves the first node's data to a file system whose size can be changed."""
        node = self.cluster.nodes[0]
        async with self.faults.down([node]):
            aside = node.data.rename(node.folder / "aside")
            node.data.mkdir()
            mount("-t", "tmpfs", "-o", "size=2g,mode=700", "tmpfs", node.data)
            self._volume = node.data
            shutil.copytree(aside, node.data, dirs_exist_ok=True)
        await self.cluster.settle()

    async def _found(self) -> str:
        group: str = (await self.owner.must(WAIT, "group", "create", "Lasting", "--public"))[
            "group"
        ]
        return group

    async def _found_groups(self) -> None:
        await until(partial(is_connected, self.owner), "the owner to connect")
        by_shard: dict[str, str] = {}
        while len(by_shard) < SHARDS:
            group = await self._found()
            place = await self.cluster.look(self.cluster.nodes[2], f"groups/{group}")
            by_shard[place["shard"]] = group
        self.groups, self.quiet = list(by_shard.values()), await self._found()

    async def _chat(self) -> None:
        while True:
            for group in self.groups:
                await self.owner.must("--wait=0", "post", group, "general", "chat")
                await asyncio.sleep(0.1)

    async def _connect(self, balancer: Balancer) -> None:
        """Starts the relays and the members anew, so that they all depend on the first node."""
        cluster, first = self.cluster, self.cluster.nodes[0]

        async def is_chosen() -> bool:
            return balancer.leads_to(first)

        await until(is_chosen, "the balancer to choose the first node")
        await cluster.restart_relays()
        await self._relay.stop()
        [address] = cluster.members_addresses(1)
        self._relay.command = cluster.relay_command(address, [balancer.url])
        self._relay.start()
        urls = cluster.world.urls
        ways = [balancer.url, urls["relay-1"], urls["relay-2"], f"ws://{address}"]
        direct, *others = self.members

        async def is_on_first() -> bool:
            await direct.restart([node.url for node in cluster.nodes])
            await until(partial(is_connected, direct), "a member to connect")
            said = direct.process.log_file.read_text()
            return said.rpartition("connected to ")[2].startswith(first.url)

        await asyncio.gather(
            until(is_on_first, "a member to pick the first node"),
            self.holder.restart([urls["relay-1"]]),
            *(home.restart([url]) for home, url in zip(others, ways, strict=True)),
        )

    async def _outlast(self, fault: str) -> None:
        log.info("%s", fault)
        _, *posts = await asyncio.gather(*map(self._prepare, (self.holder, *self.members)))
        async with self._strikes()[fault]():
            began = monotonic()
            await asyncio.gather(*map(self._is_served, self.members, posts))
            print(
                f"{fault}: every client was served within {monotonic() - began:.1f} s", flush=True
            )
            await asyncio.sleep(began + SETTLED_S - monotonic())
            late = await self._found()
            await asyncio.gather(*(self._join_late(home, late) for home in self.members))
            has_texts = partial(self._has_texts, fault)
            await until(has_texts, "every owner to be asked for their uncached text")

    def _strikes(self) -> dict[str, Callable[[], AbstractAsyncContextManager[None]]]:
        first, *others = self.cluster.nodes
        return {
            "link": partial(self._cut, others[0].ip),
            "disk": self._short_of_room,
            "isolate": partial(self._cut, *(node.ip for node in others)),
            "pause": partial(self.faults.paused, [first]),
            "kill": partial(self.faults.down, [first]),
        }

    @asynccontextmanager
    async def _cut(self, *ips: str) -> AsyncIterator[None]:
        first = self.cluster.nodes[0].ip
        self.cluster.links.cut(pair for ip in ips for pair in ((first, ip), (ip, first)))
        yield
        self.cluster.links.cut([])

    @asynccontextmanager
    async def _short_of_room(self) -> AsyncIterator[None]:
        node = self.cluster.nodes[0]
        used = shutil.disk_usage(node.data).used
        mount("-o", f"remount,size={used + (200 << 20)}", node.data)

        async def says_so() -> bool:
            return not (await self.cluster.look(node, "status"))["ready"]

        await until(says_so, "a node that is short of room to say that it is not ready")
        yield
        mount("-o", "remount,size=2g", node.data)

    async def _prepare(self, home: Home) -> list[str]:
        """Gives a saved post in each busy group, and leaves an uncached one in the quiet group."""
        if home not in self._joined:
            self._joined.add(home)
            for group in (*self.groups, self.quiet):
                await save(home, "join", group)
        await reach(home, self.quiet, {"seq": 0})
        post = await save(home, "post", self.quiet, "general", "only here", "--no-cache")
        self.uncached.append(post["uri"])
        posts = [await save(home, "post", group, "general", "regretted") for group in self.groups]
        for group, post in zip(self.groups, posts, strict=True):
            await reach(home, group, post)
        return [post["uri"] for post in posts]

    async def _is_served(self, home: Home, posts: Sequence[str]) -> None:
        for group, uri in zip(self.groups, posts, strict=True):
            await reach(home, group, await save(home, "retract", uri))

    async def _join_late(self, home: Home, late: str) -> None:
        """The group `late` was founded during the fault."""
        # A post names its channel, so it needs a view of the group first.
        await reach(home, late, await save(home, "join", late))
        for group in (late, *self.groups):
            await reach(home, group, await save(home, "post", group, "general", "still here"))

    async def _has_texts(self, fault: str) -> bool:
        """Only a node with no link to the group's leader may say that it is stale instead."""
        world, (_, second, third) = self.cluster.world.apart(), self.cluster.nodes
        with suppress(*LOST):
            place = await self.cluster.look(third, f"groups/{self.quiet}")
            for node in (second, third):
                async with world.connect(node.name) as line:
                    call = await line.call(Caller(), "getPosts", unbase32(self.quiet), channel=0)
                if call.output and not call.output["stale"]:
                    given = {post["uri"] for post in call.output["posts"] if "body" in post}
                    if given != set(self.uncached):
                        return False
                elif not (fault == "link" and node is second and place["leader"] == 1):
                    return False
            return True
        return False


def mount(*arguments: str | Path) -> None:
    subprocess.run(["mount", *arguments], check=True)


async def is_connected(home: Home) -> bool:
    return bool((await home.must("status"))["connected"])


async def save(home: Home, *arguments: str) -> Map:
    edit = await home.must(WAIT, *arguments)
    if edit["status"] != "saved":
        raise Stuck(f"`{arguments[0]}` was not saved by way of {home.process.name}: {edit}")
    return edit


async def reach(home: Home, group: str, edit: Map) -> None:
    view: Map = {}

    async def is_fresh() -> bool:
        nonlocal view
        view = await home.ask("read", group, "general", "--limit=1")
        return view.get("stale") is False and bool(view["seq"] >= edit["seq"])

    try:
        await until(is_fresh, f"a fresh view by way of {home.process.name}")
    except Stuck as stuck:
        raise Stuck(f"{stuck}, and last got {view}") from None
