"""The outside checker, in which the first node is really slower than the others."""

import logging
import os
import subprocess
import sys

from hearthcheck.__main__ import main
from hearthcheck.run.cluster import Process
from hearthcheck.run.faults import Faults

log, strike = logging.getLogger(__name__), Faults.strike


def start(process: Process) -> None:
    log.info("  start %s", process.name)
    slow = {"LD_PRELOAD": os.environ["SLOW"]} if process.name == "node-1" else {}
    with process.log_file.open("ab") as out:
        process.running = subprocess.Popen(
            process.command, stdout=out, stderr=out, env=os.environ | slow
        )


async def strike_and_show(faults: Faults, name: str) -> None:
    await strike(faults, name)
    log.info("status: %s", await faults.cluster.operate("status"))


Process.start, Faults.strike = start, strike_and_show
sys.exit(main())
