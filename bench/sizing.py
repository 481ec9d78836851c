#!/usr/bin/env python3
"""Prints what each kind of load costs a host, and the machines that hosts of several sizes need.

It reads the report of a run of workloads/sizing.toml, so make that run on the kind of machine that
you mean to use. Each cost is the difference between two spans that differ in one kind of load.
"""

import argparse
import json
import math
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

WORKLOAD = Path(__file__).resolve().parent.parent / "workloads/sizing.toml"
# A span is measured from this long after the change that begins it.
SETTLING_S = 10
# Cores are planned to be this busy. The rest is for bursts, and for the loss of one zone in three.
UTILISATION = 0.5
ZONES = 3
CORES_A_MACHINE = 4


@dataclass(frozen=True)
class Host:
    """What a host is to carry at its peak."""

    members: int
    connected: int
    scattered_per_s: int
    hot_per_s: int
    readers: int
    backlog_per_s: int


EXAMPLES = [
    Host(1_000, 250, 10, 0, 50, 100),
    Host(10_000, 2_500, 25, 100, 200, 500),
    Host(100_000, 24_000, 125, 1_000, 1_800, 10_000),
    Host(400_000, 96_000, 500, 4_000, 7_200, 40_000),
    Host(4_000_000, 960_000, 5_000, 40_000, 72_000, 400_000),
]


@dataclass(frozen=True)
class Costs:
    """The cores that all processes of one role use, for one of each of a host's loads."""

    process: float
    connected: float
    scattered: float
    hot: float
    reader: float
    backlog: float

    def machines(self, host: Host) -> int:
        cores = (
            self.connected * (host.connected + host.readers)
            + self.scattered * host.scattered_per_s
            + self.hot * host.hot_per_s
            + self.reader * host.readers
            + self.backlog * host.backlog_per_s
        )
        return math.ceil(cores / (CORES_A_MACHINE * UTILISATION - self.process))


class Run:
    """A run of the sizing workload."""

    def __init__(self, report: dict[str, Any], workload: dict[str, Any]) -> None:
        self.report, self.people = report, workload["population"]
        kinds = ("storm", "traffic", "readers")
        self.blocks = {it["name"]: it for kind in kinds for it in workload[kind]}

    def processes(self, role: str) -> list[dict[str, Any]]:
        return [it for it in self.report["processes"] if it["name"].startswith(role)]

    def cores(self, role: str, start: int, end: int) -> float:
        seconds = self.report["work_by_second"][start:end]
        rows = (row for it in seconds for name, row in it["processes"].items() if role in name)
        return float(sum(it["ran_s"] for row in rows for it in row["threads"].values())) / len(
            seconds
        )

    def online(self, *absent: str) -> float:
        """The personal servers that are online while those of these storms are away."""
        away = sum(1 + b - a for a, b in (self.blocks[it]["servers"] for it in absent))
        return float((self.people["personal_servers"] - away) * (1 - self.people["offline_share"]))

    def costs(self, role: str) -> Costs:
        away, scattered, hot = (self.blocks[it] for it in ("away", "scattered", "hot"))
        audience, stormy = self.blocks["audience"], self.blocks["backlog"]["return_s"][0]

        def steady(start: int, end: int) -> float:
            return self.cores(role, start + SETTLING_S, end)

        few = steady(0, away["return_s"][0])
        idle = steady(away["return_s"][1], scattered["during_s"][0])
        connected = max(0, idle - few) / (self.online("backlog") - self.online("backlog", "away"))
        fixed = max(0, idle - connected * (self.online("backlog") + audience["count"]))
        watched = steady(hot["during_s"][0], audience["stay_s"])
        unwatched = steady(audience["stay_s"], hot["during_s"][1])
        seconds = len(self.report["work_by_second"])
        storm_s = (self.cores(role, stormy, seconds) - idle) * (seconds - stormy)
        return Costs(
            process=fixed / len(self.processes(role)),
            connected=connected,
            scattered=max(0, steady(*scattered["during_s"]) - idle) / scattered["rate"][0],
            hot=max(0, unwatched - idle + connected * audience["count"]) / hot["rate"][0],
            reader=max(0, (watched - unwatched) / audience["count"] - connected),
            backlog=max(0, storm_s) / sum(self.report["sent"]["backlog"]["mix"].values()),
        )


def row(*cells: object) -> None:
    print("|", " | ".join(f"{it:,}" if isinstance(it, int) else str(it) for it in cells), "|")


def print_costs(nodes: Costs, relays: Costs) -> None:
    row("Cores for", "Nodes", "Relays")
    row("---", "---", "---")
    for title, field, count in (
        ("Each idle process", "process", 1),
        ("10,000 idle connections", "connected", 10_000),
        ("1,000 edits a second, scattered over many groups", "scattered", 1_000),
        ("1,000 edits a second, in a busy group", "hot", 1_000),
        ("1,000 readers of a busy group", "reader", 1_000),
        ("10,000 edits of backlog a second", "backlog", 10_000),
    ):
        row(title, *(f"{getattr(it, field) * count:.2f}" for it in (nodes, relays)))


def print_hosts(run: Run, hosts: list[Host], sockets: int) -> None:
    nodes, relays = run.costs("node"), run.costs("relay")
    entries = run.report["promises"][0]["entries"]
    entry_bytes = sum(it["disk_mib"] for it in run.processes("node")) * 2**20 / entries
    loads = ("Members", "Connected", "Scattered edits/s", "Edits/s in busy groups", "Readers")
    row(*loads, "Backlog/s", f"Nodes of {CORES_A_MACHINE} cores", "Relays", "Disk in all, GB/hour")
    row(*["---"] * 9)
    for host in hosts:
        # The relays of two zones must have room for every client.
        least = (host.connected + host.readers) / sockets * ZONES / (ZONES - 1)
        counts = (nodes.machines(host), max(relays.machines(host), least))
        counts = (ZONES * math.ceil(counts[0] / ZONES), math.ceil(counts[1]))
        growth = (host.scattered_per_s + host.hot_per_s) * entry_bytes * 3600 / 1e9
        row(*vars(host).values(), *counts, f"{growth:.2f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path, help="what `hearth-load run --report` wrote")
    parser.add_argument("--workload", type=Path, default=WORKLOAD, help="if you have changed it")
    parser.add_argument("--sockets", type=int, default=18_000, help="the most clients of a relay")
    parser.add_argument(
        "--host",
        type=int,
        nargs=6,
        action="append",
        metavar=("MEMBERS", "CONNECTED", "SCATTERED", "HOT", "READERS", "BACKLOG"),
        help="a host of your own, with its edits as rates a second",
    )
    given = parser.parse_args()
    try:
        report, text = json.loads(given.report.read_text()), given.workload.read_text()
    except (OSError, ValueError) as error:
        parser.error(str(error))
    workload = tomllib.loads(text)
    if report.get("name") != workload["name"] or report["incomplete"]["counts"]:
        parser.error(f"{given.report} is not the report of a complete run of {given.workload}")
    run = Run(report, workload)
    print_costs(run.costs("node"), run.costs("relay"))
    print()
    print_hosts(run, [Host(*it) for it in given.host or []] or EXAMPLES, given.sockets)
    peaks = [max(it["peak_mib"] for it in run.processes(role)) for role in ("node", "relay")]
    each = run.online() / len(run.processes("relay"))
    print(
        f"\nWith {run.people['members']:,} members, a node took {peaks[0]:,.0f} MiB at most, "
        f"and a relay {peaks[1]:,.0f} for {each:,.0f} servers."
    )


if __name__ == "__main__":
    main()
