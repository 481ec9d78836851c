#!/usr/bin/env python3
"""Runs Hearth, its peers and the floor under the same traffic, and prints one table.

README.md gives the method. A run that fails or finds no time left is a row that says so.
"""

import argparse
import json
import math
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
PARTS = ["hot-group", "floor", "storm", "hot-ceiling"]

# Each peer's settings for readers. All get a short trial, and the best runs for the whole time.
SETTINGS = {
    "postgres": [f"postgres --poll-ms {ms}" for ms in (5, 10, 20, 40)],
    "nats": ["nats", "nats --republish", "--linger-ms 10 nats --republish"],
    "etcd": ["etcd", "--linger-ms 10 etcd", "--linger-ms 30 etcd"],
}
WIDE, NARROW = "--storm-writers 6 --batch 3000", "--storm-writers 3 --batch 1000"
STORMS = [f"{WIDE} postgres", f"{WIDE} nats", f"{NARROW} etcd"]
MORE_STORMS = [f"{NARROW} postgres", f"{NARROW} nats", f"{WIDE} etcd"]
STORM_ENTRIES = 2_400_000
STORM_GIVEN_UP_S = 30
TRIAL_S = 4
FLOOR_S = 15
# What a run may take beside its traffic, and how long it has to stop when told to.
START_S = 20
HEARTH_START_S = 100
STOP_S = 8

Json = dict[str, Any]


@dataclass
class Row:
    """One run. A figure is None where it does not apply."""

    workload: str
    system: str
    seconds: float | None = None
    drain_s: float | None = None
    saved_p99: float | None = None
    visible_p50: float | None = None
    visible_p99: float | None = None
    unfinished: int | None = None
    tool_lag_p99: float | None = None
    fault: str = ""

    def rank(self) -> tuple[bool, float, float]:
        """Lower is better."""
        if self.visible_p99 is None:
            return (True, math.inf, math.inf)
        return (bool(self.fault), self.visible_p99, self.unfinished or 0)


HEADINGS = [
    "Workload",
    "System",
    "Timed, s",
    "Drained, s",
    "Saved p99",
    "Visible p50",
    "Visible p99",
    "Unfinished",
    "Readers' lag p99",
    "Faults",
]


def figure(value: float | str | None) -> float:
    """Hearth writes an unfinished figure as a word, and the peers' program as null."""
    return math.inf if value is None or value == "infinite" else float(value)


def line(row: Row) -> str:
    def cell(value: object) -> str:
        if isinstance(value, float):
            return "infinite" if math.isinf(value) else f"{value:,.1f}"
        return "" if value is None else str(value)

    return "| " + " | ".join(map(cell, vars(row).values())) + " |"


class Comparison:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.deadline = time.monotonic() + options.budget_s - STOP_S
        self.rows: list[Row] = []
        # Hearth's run of the hot group replaces this with what its readers really got.
        self.entry_bytes = 273

    def workload(self, name: str) -> Json:
        return tomllib.loads((self.options.workloads / f"{name}.toml").read_text())

    def run(self, row: Row, command: list[str], least_s: float, most_s: float) -> Path:
        """Runs a command, and returns the file with its output. What goes wrong is in `row`."""
        self.rows.append(row)
        output: Path = self.options.out / f"{len(self.rows):02}.out"
        left_s = self.deadline - time.monotonic()
        if left_s < least_s:
            row.seconds, row.fault = None, "not run: no time left"
            return output
        with output.open("w") as out, output.with_suffix(".err").open("w") as err:
            print(*command, file=err, flush=True)
            try:
                process = subprocess.Popen(command, stdout=out, stderr=err, process_group=0)
            except OSError as error:
                row.fault = str(error)
                return output
            try:
                if process.wait(min(most_s, left_s)):
                    row.fault = f"exit {process.returncode}, see {output.stem}.*"
            except subprocess.TimeoutExpired:
                row.fault = "stopped: out of time"
            finally:
                stop(process)
        return output

    def peer(self, name: str, setting: str, seconds: float, trial: bool = False) -> Row:
        """Sends the first traffic of a workload to its first readers, on as many cores."""
        keys, row = self.workload(name), Row(name, setting + " (trial)" * trial, float(seconds))
        machines, is_storm = keys["machines"], "storm" in keys and name != "worst-day"
        nodes_cores = keys["population"]["group_servers"] * machines["server_cores"]
        settle_s = 1 if trial else min(keys["settle_s"], 10)
        arguments = {
            "bin": self.options.peers / "bin",
            # Where there are relays, they alone send to readers.
            "server-cores": machines["relays"] * machines.get("relay_cores", 3) or nodes_cores,
            "rate": keys["traffic"][0]["rate"][0],
            "readers": keys["readers"][0]["count"],
            "entry-bytes": self.entry_bytes,
            "duration-s": int(seconds),
            "settle-s": settle_s,
            "groups": keys["population"]["groups"],
            "storm": STORM_ENTRIES if is_storm else 0,
            "seed": self.options.seed,
        }
        command = [str(HERE / "target/release/peers")]
        command += [f"--{key}={value}" for key, value in arguments.items()] + setting.split()
        output = self.run(row, command, min(seconds, 20) + 4, seconds + settle_s + START_S)
        if not row.fault:
            got = json.loads(output.read_text())
            saved, visible = got["saved_ms"], got["visible_ms"]
            row.unfinished = saved["unfinished"] + visible["unfinished"]
            row.tool_lag_p99 = figure(got["reader_lag_ms"]["p99"])
            if not setting.startswith("floor"):
                row.saved_p99 = figure(saved["p99"])
            if is_storm:
                row.drain_s = figure(got["drain_s"])
                row.seconds = min(row.drain_s, row.seconds or 0)
            else:
                row.visible_p50, row.visible_p99 = figure(visible["p50"]), figure(visible["p99"])
            if got["readers_short"]:
                row.fault = f"{got['readers_short']} readers lack entries"
        print(line(row), file=sys.stderr)
        return row

    def hearth(self, name: str, *flags: str) -> None:
        keys, row = self.workload(name), Row(name, " ".join(["Hearth", *flags]))
        report = self.options.out / f"{len(self.rows) + 1:02}.json"
        report.unlink(missing_ok=True)
        command = [self.options.hearth_load, "run", self.options.workloads / f"{name}.toml"]
        command += ["--seed", self.options.seed, "--report", report, *flags]
        seconds = keys["duration_s"]
        output = self.run(row, list(map(str, command)), seconds + 10, seconds + HEARTH_START_S)
        try:
            got = json.loads(report.read_text())
            read_report(got, keys, row)
            if row.fault.startswith("exit"):
                row.fault = output.read_text().splitlines()[-1]
            if not got["pinned"]:
                row.fault += " (not pinned)"
            if name == "hot-group" and not flags and row.unfinished == 0:
                entries = got["sent"]["hot"]["saved"] * keys["readers"][0]["count"]
                self.entry_bytes = round(got["reader_bytes"] / entries)
        except (OSError, ValueError, LookupError, TypeError) as error:
            row.fault = row.fault or f"its report cannot be read: {error!r}"
        print(line(row), file=sys.stderr)

    def compare(self, parts: list[str]) -> None:
        """What matters least comes last, since the time may run out."""
        for name in ("hot-group", "storm", "hot-ceiling"):
            if name in parts:
                self.hearth(name)
        if "floor" in parts:
            for name in ("hot-group", "worst-day"):
                round_trip_ms = self.workload(name)["population"].get("client_rtt_ms", 0)
                self.peer(name, f"floor --round-trip-ms {round_trip_ms}", FLOOR_S)
        for setting in STORMS if "storm" in parts else []:
            self.peer("storm", setting, STORM_GIVEN_UP_S)
        for settings in SETTINGS.values() if "hot-group" in parts else []:
            ranks = {it: self.peer("hot-group", it, TRIAL_S, trial=True).rank() for it in settings}
            best = min(settings, key=ranks.__getitem__)
            self.peer("hot-group", best, self.workload("hot-group")["duration_s"])
        for peer in SETTINGS if "hot-ceiling" in parts else []:
            self.peer("hot-ceiling", peer, self.workload("hot-ceiling")["duration_s"])
        if "floor" in parts:
            self.hearth("hot-group", "--tls")
        for setting in MORE_STORMS if "storm" in parts else []:
            self.peer("storm", setting, STORM_GIVEN_UP_S)

    def table(self) -> str:
        rows = sorted(
            self.rows, key=lambda row: (row.workload, not row.system.startswith("Hearth"))
        )
        lines = ["| " + " | ".join(HEADINGS) + " |", "|---" * len(HEADINGS) + "|", *map(line, rows)]
        lines += [
            "",
            f"Delays are in ms. Seed {self.options.seed}, entries of {self.entry_bytes} B.",
        ]
        return "\n".join(lines)


def read_report(report: Json, keys: Json, row: Row) -> None:
    """Takes Hearth's figures. In a storm, the hot group is timed in the workload's own window."""
    live = keys["traffic"][0]["name"]
    metrics = {(it["metric"], it["of"]): it for it in report["metrics"]}
    saved, visible = metrics["verdict_ms", live], metrics["visible_ms", live]
    row.unfinished = saved["unfinished"] + visible["unfinished"]
    if "storm" in keys:
        check = {it["metric"]: it for it in report["checks"]}["verdict_ms"]
        row.seconds = float(check["during_s"][1] - check["during_s"][0])
        row.saved_p99 = figure(check["figure"])
        row.drain_s = figure(metrics["drain_ms", keys["storm"][0]["name"]]["max"]) / 1000
    else:
        row.seconds, row.saved_p99 = float(keys["duration_s"]), figure(saved["p99"])
        row.visible_p50, row.visible_p99 = figure(visible["p50"]), figure(visible["p99"])
    row.tool_lag_p99 = figure(report["reader_lag_ms"]["p99"])


def stop(process: "subprocess.Popen[bytes]") -> None:
    """Both programs stop their servers when they are told to end."""
    process.terminate()
    try:
        process.wait(STOP_S)
    except subprocess.TimeoutExpired:
        process.kill()
        process.wait()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parts", nargs="+", choices=PARTS, default=PARTS[:3])
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--budget-s", type=int, default=530, help="for all runs together")
    parser.add_argument("--peers", type=Path, default=Path("/var/tmp/hearth-peers"))
    parser.add_argument("--hearth-load", type=Path, default=ROOT / "target/release/hearth-load")
    parser.add_argument("--workloads", type=Path, default=ROOT / "workloads")
    parser.add_argument("--out", type=Path, help="a folder for each run's own output")
    options = parser.parse_args()
    for needed in (options.peers / "bin", options.hearth_load, HERE / "target/release/peers"):
        if not needed.exists():
            parser.error(f"{needed} is missing; README.md says how to make it")
    options.out = options.out or Path(tempfile.mkdtemp(prefix="hearth-compare-"))
    options.out.mkdir(parents=True, exist_ok=True)
    print(f"Each run's output is in {options.out}", file=sys.stderr)

    signal.signal(signal.SIGTERM, signal.default_int_handler)
    comparison = Comparison(options)
    try:
        comparison.compare(options.parts)
    except KeyboardInterrupt:
        comparison.rows[-1].fault = "interrupted"
        sys.exit(130)
    finally:
        print(comparison.table())


if __name__ == "__main__":
    main()
