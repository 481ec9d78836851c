#!/usr/bin/env python3
"""Shows whether a node's work grows with its cluster: growth.py 12 100

Each size runs as processes on this machine, with the same load for each node. It is first idle, and
then takes live edits while some readers watch. An edit's cost is what the nodes spend above the
idle rate. Packets are all that pass the loopback device of the run's own network namespace, so
those of clients and TCP's acknowledgments count too. A row says nothing if the cores ran out.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

# The seconds that are measured. The nodes' slowest heartbeat comes every eight.
IDLE_S = (8, 24)
BUSY_S = (32, 48)
EDITS_PER_NODE_S = 5

WORKLOAD = """
name = "growth"
seed = 82
duration_s = {end}
settle_s = 30
scale = {{ copies = 1, readers = 1, history = 1, group_servers = {nodes} }}

[population]
group_servers = {nodes}
replicas = 3
zones = 3
groups = {groups}
channels = 1
members = {members}
personal_servers = {members}
largest_group = 5
size_skew = 1.0
server_skew = 0.0
offline_share = 0.0
offline_mean_s = 60
uncached_share = 0.1

[machines]
relays = {relays}

[[traffic]]
name = "live"
during_s = [{start}, {end}]
rate = [{rate}, {rate}]
group_skew = 0.0
mix = {{ post = 560, react = 340, edit = 60, retract = 40 }}

[[readers]]
name = "readers"
count = {readers}
group_skew = 0.0
mode = "cold"
start_s = [{start}, {start}]

[[check]]
metric = "verdict_ms"
of = "live"
max = 30000
"""


def workload(nodes: int, relays: int) -> str:
    return WORKLOAD.format(
        nodes=nodes,
        relays=relays,
        groups=2 * nodes,
        members=6 * nodes,
        readers=nodes // 3,
        rate=EDITS_PER_NODE_S * nodes,
        start=IDLE_S[1] + 1,
        end=BUSY_S[1] + 1,
    )


def packets_at(pid: int, unix_s: float) -> int:
    """Waits until that time, and gives the packets so far in the namespace of a process."""
    time.sleep(max(0, unix_s - time.time()))
    table = Path(f"/proc/{pid}/net/dev").read_text()
    return int(table.split(" lo:")[1].split()[1])


def run(load: Path, folder: Path) -> tuple[dict[str, Any], dict[int, int]]:
    """Runs the folder's workload. Gives the report, and the packets by the measured seconds."""
    script = 'ip link set lo up && exec "$0" run workload.toml --unpinned --report report.json'
    command = ["unshare", "--net", "--map-root-user", "sh", "-c", script, str(load.resolve())]
    env = os.environ | {"TOKIO_WORKER_THREADS": "1"}
    packets, said = {}, []
    with subprocess.Popen(
        command, cwd=folder, env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    ) as tool:
        for line in tool.stdout or []:
            said.append(line)
            if start := re.match(r"time 0 is ([0-9.]+),", line):
                packets = {s: packets_at(tool.pid, float(start[1]) + s) for s in IDLE_S + BUSY_S}
    if tool.returncode:
        sys.exit("".join(said[-20:]))
    return json.loads((folder / "report.json").read_text()), packets


def cores(seconds: list[dict[str, Any]]) -> list[float]:
    """The cores that each node used in these seconds, least first."""
    used: dict[str, float] = {}
    for second in seconds:
        for name, process in second["processes"].items():
            if name.startswith("node"):
                ran_s = sum(thread["ran_s"] for thread in process["threads"].values())
                used[name] = used.get(name, 0) + ran_s / len(seconds)
    return sorted(used.values())


def measure(load: Path, nodes: int, relays: int) -> dict[str, float]:
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "workload.toml").write_text(workload(nodes, relays))
        report, packets = run(load, Path(folder))
    idle, busy = (report["work_by_second"][start:end] for start, end in (IDLE_S, BUSY_S))
    idle_rate, busy_rate = ((packets[b] - packets[a]) / (b - a) for a, b in (IDLE_S, BUSY_S))
    edits_per_s = sum(it["clients"].get("verdicts", 0) for it in busy) / len(busy)
    return {
        "nodes": nodes,
        "idle packets/s": idle_rate / nodes,
        "idle % core": 100 * sum(cores(idle)) / nodes,
        "busiest idle % core": 100 * cores(idle)[-1],
        "packets/edit": (busy_rate - idle_rate) / edits_per_s,
        "µs/edit": 1e6 * (sum(cores(busy)) - sum(cores(idle))) / edits_per_s,
        "cores in all": sum(cores(busy)),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sizes", metavar="NODES", type=int, nargs="+")
    parser.add_argument("--relays", type=int, default=0, help="how many, at every size")
    parser.add_argument("--load", type=Path, default=Path("target/release/hearth-load"))
    options = parser.parse_args()
    for place, nodes in enumerate(options.sizes):
        row = measure(options.load, nodes, options.relays)
        if place == 0:
            print(*row, sep="  ")
        cells = (f"{round(figure, 1):>{len(name)}g}" for name, figure in row.items())
        print(*cells, sep="  ", flush=True)


if __name__ == "__main__":
    main()
