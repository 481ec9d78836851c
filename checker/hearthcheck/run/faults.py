"""The faults. Each stays within what docs/guarantees.md assumes, and undoes itself."""

import asyncio
import logging
import os
import shutil
import signal
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import AbstractAsyncContextManager, AsyncExitStack, asynccontextmanager, suppress
from functools import partial
from itertools import permutations
from pathlib import Path
from random import Random
from time import monotonic

from ..check import Promise
from ..history import Outage
from ..model.formats import Device
from . import disks
from .cluster import Cluster, Node, Stuck, until
from .connection import LOST

log = logging.getLogger(__name__)

Harm = Callable[[Node], None]

CLEAN_STOPS_S = 31.0
"""A node leaves no ticket this soon after another has stopped cleanly."""
SILENCE_S = 5.0
"""By then a node takes a silent one for absent."""
RESUMING_S = 8.0
"""By then nodes that have just started would be saving edits, if they were a majority."""


def image(node: Node) -> Path:
    return node.folder / "image"


def wipe(node: Node) -> None:
    shutil.rmtree(node.data)
    node.data.mkdir()


def restore_copy(node: Node) -> None:
    shutil.rmtree(node.data)
    image(node).rename(node.data)


def roll_back(node: Node) -> None:
    """Writes the image over the same files, as a disk's snapshot would."""
    for file in list(node.data.rglob("*")):
        if file.is_file() and not (image(node) / file.relative_to(node.data)).exists():
            file.unlink()
    shutil.copytree(image(node), node.data, dirs_exist_ok=True)


def roll_back_unseen(node: Node) -> None:
    """The same, where the credentials went back too, so that the node cannot tell by itself."""
    roll_back(node)
    (node.folder / "credentials" / "last-run").unlink()


def reboot(node: Node) -> None:
    """Takes away a stopped node's note in memory, as a reboot of its machine would."""
    for link in Path(f"/dev/shm/hearth-{os.geteuid()}").glob("*.of"):
        with suppress(FileNotFoundError):
            if link.readlink() == (node.folder / "credentials").resolve():
                link.with_suffix("").unlink()
                link.unlink()
                return
    raise Stuck(f"{node.name} has no note in memory, so this run shows nothing of reboots")


class Faults:
    def __init__(self, cluster: Cluster, random: Random, lengths: Sequence[float]) -> None:
        self.cluster, self.random, self.lengths = cluster, random, lengths
        self.by_name: dict[str, Callable[[], Awaitable[None]]] = {
            "kill": partial(self.stop, signal.SIGKILL),
            "restart": partial(self.stop, signal.SIGTERM),
            "pause": self.pause,
            "isolate": self.isolate,
            "restart-alone": self.restart_alone,
            "cut-some": self.cut_some,
            "flap": self.flap,
            "kill-all": self.kill_all,
            "kill-majority": self.kill_majority,
            "pause-majority": self.pause_majority,
            "wake-alone": self.wake_alone,
            "cut-all": self.cut_all,
            "wipe": partial(self.forget, wipe),
            "old-copy": partial(self.forget, restore_copy),
            "roll-back": partial(self.forget, roll_back_unseen),
            "damage": partial(self.forget, self.damage),
            "wipe-flap": self.wipe_and_flap,
            "move-flap": self.move_and_flap,
            "wipe-witness": partial(self.forget_as_witness, wipe),
            "old-copy-witness": partial(self.forget_as_witness, restore_copy),
            "move-all": self.move_all,
            "replace-node": self.replace_node,
            "replace-key": self.replace_key,
            "kill-relay": self.kill_relay,
            "pause-relay": self.pause_relay,
            "crawl": self.crawl,
            "kill-zone": partial(self.lose_zone, self.down),
            "pause-zone": partial(self.lose_zone, self.paused),
            "upgrade": self.upgrade,
            "reboot-beside-dead": self.reboot_beside_dead,
            "spent-ticket": self.show_spent_ticket,
        }

    async def strike(self, name: str) -> None:
        log.info("%s", name)
        await self.by_name[name]()
        await self.cluster.settle()

    async def hold(self) -> None:
        await asyncio.sleep(self.random.choice(self.lengths))

    def minority(self) -> list[Node]:
        return self.random.sample(self.cluster.nodes, self.cluster.replicas // 2)

    def others(self, nodes: Sequence[Node]) -> list[Node]:
        return [node for node in self.cluster.nodes if node not in nodes]

    def cut_off(self, nodes: Sequence[Node]) -> None:
        log.info("  cut off %s", [node.name for node in nodes])
        pairs = permutations(self.cluster.nodes, 2)
        self.cluster.links.cut((a.ip, b.ip) for a, b in pairs if (a in nodes) != (b in nodes))

    async def outage(
        self, nodes: Sequence[Node] | None = None, restarted: bool = False, at_least_s: float = 1.5
    ) -> None:
        """Holds, and records that these nodes, or else all servers, had no majority."""
        names = [node.name for node in nodes] if nodes else list(self.cluster.world.urls)
        start = monotonic()
        await asyncio.sleep(at_least_s)
        await self.hold()
        self.cluster.world.history.outages.append(Outage(names, start, monotonic(), restarted))

    @asynccontextmanager
    async def down(
        self, nodes: Sequence[Node], how: signal.Signals = signal.SIGKILL
    ) -> AsyncIterator[None]:
        await asyncio.gather(*(node.process.stop(how) for node in nodes))
        yield
        for node in nodes:
            node.process.start()

    @asynccontextmanager
    async def paused(self, nodes: Sequence[Node]) -> AsyncIterator[None]:
        for node in nodes:
            node.process.pause()
        yield
        for node in nodes:
            node.process.resume()

    async def take_images(self, nodes: Sequence[Node]) -> None:
        async with self.paused(nodes):
            for node in nodes:
                shutil.rmtree(image(node), ignore_errors=True)
                await asyncio.to_thread(shutil.copytree, node.data, image(node))
        await self.cluster.settle()

    async def stop(self, how: signal.Signals) -> None:
        async with self.relays_keep_clients(), self.down(self.minority(), how):
            await self.hold()

    @asynccontextmanager
    async def relays_keep_clients(self) -> AsyncIterator[None]:
        """An owner who offers bodies through a relay stays connected when an upstream dies."""
        world, owner, lines = self.cluster.world, Device.root(bytes(32)), []
        async with AsyncExitStack() as connections:
            for relay in self.cluster.relays:
                with suppress(*LOST):
                    line = await connections.enter_async_context(world.connect(relay.name))
                    await line.hold([owner])
                    lines.append(line)
            await asyncio.sleep(0.2)
            lines = [line for line in lines if not line.closed.is_set()]
            yield
            for line in lines:
                what = f"{line.server} sent a client away before {monotonic():.3f}"
                world.history.observe(Promise.RECOVERY, not line.closed.is_set(), what)

    async def lose_zone(
        self, how: Callable[[Sequence[Node]], AbstractAsyncContextManager[None]]
    ) -> None:
        """A zone, or with none a node, is away until each group has saved a new edit."""
        one = self.random.choice(self.cluster.nodes)
        zone = [node for node in self.cluster.nodes if node.zone == one.zone]
        async with how(zone if one.zone else [one]):
            await self.until_all_write("without one zone")
            await self.hold()

    async def until_all_write(self, when: str) -> None:
        history = self.cluster.world.history
        written, answered = len(history.edits), len(history.answers)
        groups, began = set(history.groups()), monotonic()

        async def all_write() -> bool:
            saved = {it.edit for it in history.answers[answered:] if "saved" in (it.answer or {})}
            return {it.group for it in history.edits[written:] if it.id in saved} == groups

        await until(all_write, f"every group to save an edit {when}")
        log.info("  every group wrote after %.1f s", monotonic() - began)

    async def upgrade(self) -> None:
        """All nodes restart in their own processes. The installed program is the same one."""
        await self.cluster.operate("upgrade")
        await self.until_all_write("after an upgrade")

    @asynccontextmanager
    async def ready_for_ticket(self, dead: Sequence[Node]) -> AsyncIterator[None]:
        """These are dead, and any other node that stops cleanly should leave a ticket."""
        stopped = max(node.process.terminated_at for node in self.cluster.nodes)
        await asyncio.sleep(stopped + CLEAN_STOPS_S - SILENCE_S - monotonic())
        async with self.down(dead):
            await asyncio.sleep(SILENCE_S)
            await self.until_all_write("without a minority")
            yield

    async def reboot_beside_dead(self) -> None:
        dead = self.minority()
        node = self.random.choice(self.others(dead))
        async with self.ready_for_ticket(dead):
            async with self.down([node], signal.SIGTERM):
                reboot(node)
                await self.hold()
            await self.until_all_write("after a clean reboot beside a dead node")

    async def show_spent_ticket(self) -> None:
        """A machine's image has a ticket, which a start has used. It meets those who never knew."""
        dead = self.minority()
        node, *holders = self.others(dead)
        async with AsyncExitStack() as holders_away:
            async with self.ready_for_ticket(dead):
                async with self.down([node], signal.SIGTERM):
                    reboot(node)
                    shutil.rmtree(image(node), ignore_errors=True)
                    await asyncio.to_thread(shutil.copytree, node.data, image(node))
                    last_run = (node.folder / "credentials/last-run").read_bytes()
                await self.until_all_write("after a clean reboot beside a dead node")
                await node.process.stop()
                reboot(node)
                roll_back(node)
                (node.folder / "credentials/last-run").write_bytes(last_run)
                away = self.random.choice([self.down, self.paused])
                await holders_away.enter_async_context(away(holders))
                node.process.start()
            await self.outage(at_least_s=RESUMING_S)

    async def pause(self) -> None:
        async with self.paused(self.minority()):
            await self.hold()

    async def crawl(self) -> None:
        """Some nodes, or all, run only a fifth of the time. They are slow, and never quite dead."""
        nodes = self.random.choice([self.minority(), self.cluster.nodes])
        frozen_s = self.random.choice([0.1, 0.4])
        for _ in range(round(max(self.lengths) / frozen_s)):
            async with self.paused(nodes):
                await asyncio.sleep(frozen_s)
            await asyncio.sleep(frozen_s / 4)

    async def isolate(self) -> None:
        nodes = self.minority()
        self.cut_off(nodes)
        await self.outage(nodes)
        self.cut_off([])

    async def restart_alone(self) -> None:
        """A node is killed, and returns where only clients can reach it."""
        nodes = [self.random.choice(self.cluster.nodes)]
        async with self.down(nodes):
            self.cut_off(nodes)
        await self.outage(nodes, restarted=True)
        self.cut_off([])

    async def cut_some(self) -> None:
        """Cuts random directions, so that links are one-way and sides overlap."""
        directions = [(a.ip, b.ip) for a, b in permutations(self.cluster.nodes, 2)]
        cut = self.random.sample(directions, self.random.randint(1, len(directions) // 2))
        log.info("  cut %s", cut)
        self.cluster.links.cut(cut)
        await self.hold()
        self.cut_off([])

    async def flap(self) -> None:
        """Strikes again before the cluster has recovered."""
        for _ in range(6):
            self.cut_off(self.minority())
            async with self.down(self.minority() if self.random.random() < 0.5 else []):
                await asyncio.sleep(self.random.uniform(0, 0.5))
            await asyncio.sleep(self.random.uniform(0, 1.5))
        self.cut_off([])

    async def kill_all(self) -> None:
        async with self.down(self.cluster.nodes):
            pass

    async def kill_majority(self) -> None:
        async with self.down(self.others(self.minority())):
            await self.outage()

    async def pause_majority(self) -> None:
        async with self.paused(self.others(self.minority())):
            await self.outage()

    async def wake_alone(self) -> None:
        """A minority sleeps through others' writes, and wakes when nobody can tell it so."""
        sleepers = self.minority()
        async with AsyncExitStack() as others:
            async with self.paused(sleepers):
                await asyncio.sleep(1.5)
                await self.hold()
                await others.enter_async_context(self.paused(self.others(sleepers)))
            await self.outage()

    async def replace_key(self) -> None:
        """The signing key is replaced while a minority is away."""
        async with self.down(self.random.sample(self.cluster.nodes[1:], len(self.minority()))):
            await self.hold()
            await self.cluster.operate(
                "replace-key", f"--authority={self.cluster.folder}/authority"
            )

    async def cut_all(self) -> None:
        self.cluster.links.cut((a.ip, b.ip) for a, b in permutations(self.cluster.nodes, 2))
        await self.outage()
        self.cut_off([])

    async def forget(self, harm: Harm) -> None:
        nodes = self.minority()
        if harm in (restore_copy, roll_back_unseen):
            await self.take_images(nodes)
            await self.hold()
        async with self.down(nodes):
            for node in nodes:
                harm(node)

    def damage(self, node: Node) -> None:
        """Flips a bit in the part of some file that is in use."""
        files = sorted(file for file in node.data.rglob("*") if file.is_file())
        used = {file: len(file.read_bytes().rstrip(b"\0")) for file in files}
        file = self.random.choice([file for file in files if used[file]])
        content, place = bytearray(file.read_bytes()), self.random.randrange(used[file])
        log.info("  flip a bit of byte %d in %s", place, file)
        content[place] ^= 1
        file.write_bytes(content)

    async def wipe_and_flap(self) -> None:
        await self.forget(wipe)
        await self.flap()

    async def move_and_flap(self) -> None:
        """Shards move to a new node and off an old one, and both moves are interrupted."""
        old = self.random.choice(self.cluster.nodes)
        await self.cluster.add_node(old.zone)
        await self.flap()
        await self.cluster.settle()
        await self.cluster.operate("drain", "--no-wait", str(old.number))
        await self.flap()
        await self.cluster.settle()
        await self.remove(old)

    async def forget_as_witness(self, harm: Harm) -> None:
        """A bare majority saves edits. One of it forgets them, and meets those who never knew."""
        lagging = self.minority()
        witness, *rest = self.others(lagging)
        await self.take_images([witness])
        self.cut_off(lagging)
        await self.outage(lagging)
        async with self.down(rest):
            async with self.down([witness]):
                harm(witness)
            self.cut_off([])
            await self.outage()

    async def move_all(self) -> None:
        """Every folder becomes a copy of itself, while a minority lags."""
        lagging = self.minority()
        self.cut_off(lagging)
        await self.outage(lagging)
        async with self.down(self.cluster.nodes):
            self.cut_off([])
            for node in self.cluster.nodes:
                shutil.rmtree(image(node), ignore_errors=True)
                await asyncio.to_thread(shutil.copytree, node.data, image(node))
                restore_copy(node)

        async def is_heard() -> bool:
            with suppress(Stuck):
                return bool(await self.cluster.operate("moved"))
            return False

        await until(is_heard, "`hearth cluster moved` to work")

    async def replace_node(self) -> None:
        """A node joins, one is killed while shards move to it, and an old one is drained."""
        old = self.random.choice(self.cluster.nodes)
        await self.cluster.add_node(old.zone)
        await asyncio.sleep(self.random.uniform(0.5, 2))
        async with self.down([self.random.choice(self.cluster.nodes)]):
            pass
        await self.cluster.settle()
        await self.remove(old)

    async def remove(self, node: Node) -> None:
        """No retraction reaches a removed node, so it may keep no text."""
        await self.cluster.remove_node(node)
        kept = await asyncio.to_thread(disks.search, node.data, [node.process.log_file])
        what = f"the removed {node.name} has texts in {list(kept)}"
        self.cluster.world.history.observe(Promise.ERASURE, not kept, what)
        await self.cluster.restart_relays()

    async def kill_relay(self) -> None:
        relay = self.random.choice(self.cluster.relays)
        await relay.stop()
        await self.hold()
        relay.start()

    async def pause_relay(self) -> None:
        relay = self.random.choice(self.cluster.relays)
        relay.pause()
        await self.hold()
        relay.resume()
