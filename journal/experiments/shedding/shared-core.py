"""Runs `hearth-load` (the argument) on four-relays.toml, and makes one relay share its core."""

import os
import subprocess
import sys
import time
from pathlib import Path

workload, log = Path(__file__).with_name("four-relays.toml"), Path("shared-core.log")
with log.open("w") as out:
    run = subprocess.Popen([sys.argv[1], "run", workload, "--report", "report.json"], stderr=out)
while "running for" not in log.read_text() and run.poll() is None:
    time.sleep(0.1)
lists = Path(f"/proc/{run.pid}/task").glob("*/children")
children = [int(pid) for it in lists for pid in it.read_text().split()]
relay = next(pid for pid in children if "relay" in Path(f"/proc/{pid}/cmdline").read_text())
time.sleep(3)
loop = subprocess.Popen(["sh", "-c", "while :; do :; done"])
try:
    os.sched_setaffinity(loop.pid, os.sched_getaffinity(relay))
    run.wait()
finally:
    loop.kill()
