"""The outside checker, with faults in which texts are only on a disk that hangs."""

import asyncio
import logging
import os
import subprocess
import sys
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

from hearthcheck.__main__ import main
from hearthcheck.run.cluster import Node, Process
from hearthcheck.run.faults import Faults

log = logging.getLogger(__name__)
make_faults = Faults.__init__


def start(process: Process) -> None:
    log.info("  start %s", process.name)
    hangs = {"LD_PRELOAD": os.environ["HUNG"]} if process.name.startswith("node") else {}
    with process.log_file.open("ab") as out:
        process.running = subprocess.Popen(
            process.command, stdout=out, stderr=out, env=os.environ | hangs
        )


def uncache(node: Node) -> None:
    """Drops a node's texts from the system's memory."""
    for path in (node.data / "bodies").rglob("*"):
        with suppress(OSError), path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def hung_reads(node: Node) -> int:
    assert node.process.running
    count = 0
    for name in Path(f"/proc/{node.process.running.pid}/task").glob("*/comm"):
        with suppress(OSError):
            count += name.read_text() == "read-bodies\n"
    return count


def with_cold_texts(faults: Faults, *arguments: Any) -> None:
    make_faults(faults, *arguments)

    async def hang(nodes: Sequence[Node]) -> None:
        """A relay restarts meanwhile, and so must ask for its texts again."""
        marks = [node.data / "bodies/hung" for node in nodes]
        for node, mark in zip(nodes, marks, strict=True):
            mark.touch()
            await asyncio.to_thread(uncache, node)
        relay = faults.random.choice(faults.cluster.relays)
        await relay.stop()
        relay.start()
        await asyncio.sleep(faults.random.choice([2.5, 5, 12]))
        log.info("  hung reads: %s", [hung_reads(node) for node in nodes])
        for mark in marks:
            mark.unlink()

    faults.by_name |= {
        "cold-hang": lambda: hang(faults.minority()),
        "cold-hang-all": lambda: hang(faults.cluster.nodes),
    }


Process.start, Faults.__init__ = start, with_cold_texts
sys.exit(main())
