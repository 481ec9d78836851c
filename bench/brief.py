#!/usr/bin/env python3
"""Prints each of `hearth-load`'s JSON reports in a few lines, so that runs can be compared."""

import json
import sys
from pathlib import Path
from typing import Any

# The counts that show whether lateness made more work.
RETRIES = ("edit_retries", "views_wasted", "dials")


def cpu_s(report: dict[str, Any], kind: str) -> float:
    """The CPU time of all processes whose names begin with `kind`."""
    processes = (it for name, it in report["work"]["processes"].items() if name.startswith(kind))
    return float(sum(thread["ran_s"] for it in processes for thread in it["threads"].values()))


def figure(check: dict[str, Any]) -> str:
    """A check's figure, with a star if it missed its limit."""
    value = check["figure"]
    number = f"{value:.{1 if value < 100 else 0}f}" if isinstance(value, int | float) else value
    name = f"{check['metric'].removesuffix('_ms')}:{check['of'] or ''}"
    return f"{name}={number}{'' if check['passed'] else '*'}"


def phase(it: dict[str, Any]) -> str:
    """A phase's verdicts a second, the cores of all nodes, and what was stolen from those."""
    cores = sum(node["all"] for node in it["nodes"].values())
    stolen = it["stolen_percent"].get("node", 0)
    return f"{it['during_s'][0]}s:{it['verdicts_per_s']:.0f}/s,{cores:.1f}c,{stolen:.0f}%stolen"


def brief(report: dict[str, Any]) -> None:
    cpu = (f"{kind}s {cpu_s(report, kind):.0f}" for kind in ("node", "relay", "worker"))
    print(report["name"], "seed", report["seed"], "CPU s:", *cpu)
    print(*map(phase, report.get("phases", [])))
    print(*map(figure, report["checks"]))
    useful = report["work"]["useful"].items()
    print(*(f"{kind}={it['done']}/{it['of_use']}" for kind, it in useful))
    counts = report["work"]["clients"].items()
    retries = sorted((-count, name) for name, count in counts if name.startswith(RETRIES))
    print(*(f"{name}={-count}" for count, name in retries[:6]))
    for kind in ("violations", "delays", "incomplete"):
        for what, count in report[kind]["counts"].items():
            print(f"{kind}: {count} {what[:80]}")
    unanswered = sum(it["unfinished"] for it in report["metrics"] if it["metric"] == "verdict_ms")
    broken = sum(bool(copy["broken"]) for copy in report["promises"])
    print(f"no verdict: {unanswered}; promises: {len(report['promises'])} checked, {broken} broken")
    for remark in report["lagged"]:
        print("lagged:", remark[:100])


if __name__ == "__main__":
    for path in sys.argv[1:]:
        brief(json.loads(Path(path).read_text()))
