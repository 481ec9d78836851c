#!/usr/bin/env python3
"""Prints each of `hearth-load`'s JSON reports in a few lines, so that runs can be compared."""

import json
import sys
from pathlib import Path
from typing import Any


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


def brief(report: dict[str, Any]) -> None:
    cpu = (f"{kind}s {cpu_s(report, kind):.0f}" for kind in ("node", "relay", "worker"))
    print(report["name"], "seed", report["seed"], "CPU s:", *cpu)
    print(*map(figure, report["checks"]))
    for kind in ("violations", "delays", "incomplete"):
        for what, count in report[kind]["counts"].items():
            print(f"{kind}: {count} {what[:80]}")
    for remark in report["lagged"]:
        print("lagged:", remark[:100])


if __name__ == "__main__":
    for path in sys.argv[1:]:
        brief(json.loads(Path(path).read_text()))
