"""The outside checker, with each node's data on an ext4 image whose power can be cut."""

import asyncio
import fcntl
import logging
import os
import struct
import subprocess
import sys
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

from hearthcheck.__main__ import main
from hearthcheck.model.formats import base32
from hearthcheck.run.cluster import Cluster, Node, Process, Stuck
from hearthcheck.run.faults import Faults, reboot

EXT4_IOC_SHUTDOWN, NOLOGFLUSH = 0x8004587D, 2
log = logging.getLogger(__name__)
start_node, close, make_faults = Cluster._start_node, Cluster.close, Faults.__init__


def run(*words: str | Path) -> None:
    subprocess.run(words, check=True)


def start(process: Process) -> None:
    log.info("  start %s", process.name)
    hangs = {"LD_PRELOAD": os.environ["HUNG"]} if process.name.startswith("node") else {}
    with process.log_file.open("ab") as out:
        process.running = subprocess.Popen(
            process.command, stdout=out, stderr=out, env=os.environ | hangs
        )


def start_on_image(cluster: Cluster, node: Node) -> None:
    disk, aside = node.folder / "disk.img", node.folder / "aside"
    node.data.mkdir(exist_ok=True)
    node.data.rename(aside)
    node.data.mkdir()
    run("truncate", "-s", "2G", disk)
    run("mkfs.ext4", "-q", "-m0", disk)
    run("mount", "-o", "loop", disk, node.data)
    run("cp", "-a", f"{aside}/.", node.data)
    run("sync", "-f", node.data)
    start_node(cluster, node)


def close_and_unmount(cluster: Cluster) -> None:
    close(cluster)
    for node in cluster.nodes:
        run("umount", "--lazy", node.data)


async def cut_power(faults: Faults, nodes: Sequence[Node]) -> None:
    for node in nodes:
        node.process.pause()
    for node in nodes:
        assert node.data.is_mount()
        folder = os.open(node.data, os.O_RDONLY)
        fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, struct.pack("I", NOLOGFLUSH))
        os.close(folder)
    async with faults.down(nodes):
        for node in nodes:
            run("umount", node.data)
            run("mount", "-o", "loop", node.folder / "disk.img", node.data)
            reboot(node)
            for mark in node.data.rglob("hung"):
                mark.unlink()


async def leader(faults: Faults) -> Node:
    """The node that leads most of the load's groups."""
    cluster, leads = faults.cluster, Counter[int]()
    for group in cluster.world.history.groups():
        leads[(await cluster.look(cluster.nodes[0], f"groups/{base32(group)}"))["leader"]] += 1
    return max(cluster.nodes, key=lambda node: leads[node.number])


def hang(node: Node, folder: str = "bodies") -> Path:
    log.info("  hang %s of %s", folder, node.name)
    (mark := node.data / folder / "hung").touch()
    return mark


def with_disks(faults: Faults, *arguments: Any) -> None:
    make_faults(faults, *arguments)

    async def hung_leader(folder: str) -> None:
        mark = hang(await leader(faults), folder)
        for _ in range(3):
            await asyncio.sleep(1)
            await faults.until_all_write("while a leader's disk hangs")
            await asyncio.sleep(8)
        mark.unlink()

    async def hung_then_cut(everywhere: bool) -> None:
        """Checkpoints pass retractions that the hung disks have not erased."""
        nodes = faults.cluster.nodes if everywhere else [await leader(faults)]
        for node in nodes:
            hang(node)
        await asyncio.sleep(10)
        await cut_power(faults, nodes)

    async def cut_soon(nodes: Sequence[Node]) -> None:
        await asyncio.sleep(faults.random.uniform(2, 6))
        await cut_power(faults, nodes)

    async def hung_beside_dead() -> None:
        """The hung node's log makes the majority. Then all lose power, and the dead one returns."""
        hung = await leader(faults)
        dead, sound = faults.others([hung])
        async with faults.down([dead]):
            hang(hung)
            await asyncio.sleep(12)
            await cut_power(faults, [hung, sound])

    async def upgrade_then_cut(is_hung: bool) -> None:
        """The power fails while the nodes restart, or just after."""
        if is_hung:
            hang(await leader(faults))
            await asyncio.sleep(3)
        command = asyncio.create_task(faults.cluster.operate("upgrade"))
        await asyncio.sleep(faults.random.uniform(0.2, 1.5))
        await cut_power(faults, faults.cluster.nodes)
        with suppress(Stuck):
            log.info("  %s", await command)

    faults.by_name |= {
        "hung-beside-dead": hung_beside_dead,
        "upgrade-then-cut": lambda: upgrade_then_cut(False),
        "hung-upgrade-cut": lambda: upgrade_then_cut(True),
        "hung-texts": lambda: hung_leader("bodies"),
        "hung-files": lambda: hung_leader("bodies/parts"),
        "hung-then-cut": lambda: hung_then_cut(False),
        "hung-then-cut-all": lambda: hung_then_cut(True),
        "power": lambda: cut_soon(faults.minority()),
        "power-all": lambda: cut_soon(faults.cluster.nodes),
    }


Process.start, Cluster._start_node, Faults.__init__ = start, start_on_image, with_disks
Cluster.close = close_and_unmount
sys.exit(main())
