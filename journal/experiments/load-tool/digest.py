"""Prints a worst day's report in under 2,000 characters: what was timed, and the tool's part in it."""

import json
import statistics
import sys
from typing import Any

report: dict[str, Any] = json.loads(open(sys.argv[1]).read().replace('"infinite"', "Infinity"))
PHASES = [(3, 19), (20, 28), (28, 39), (42, 55)]


def seconds(metric: str, key: str, start: int, end: int) -> str:
    found = next(it for it in report["metrics"] if (it["metric"], it["of"]) == (metric, "hot"))
    return f"{statistics.median(float(it[key]) for it in found['by_second'][start:end]):.0f}"


def cores(name: str, start: int, end: int) -> str:
    rows = [it["processes"].get(name, {}) for it in report["work_by_second"][start:end]]
    ran = sum(thread["ran_s"] for row in rows for thread in row.get("threads", {}).values())
    return f"{100 * ran / (end - start):.0f}"


names = sorted(report["work"]["processes"], key=lambda it: (it[0], len(it), it))
for start, end in PHASES:
    times = [seconds(metric, key, start, end) for metric in ("visible_ms", "verdict_ms") for key in ("p50", "p99")]
    relays = [it["processes"].get(name, {}) for it in report["work_by_second"][start:end] for name in names if "relay" in name]
    gbit = sum(it.get("gbit_s", 0) for it in relays) / (end - start)
    print(f"{start}-{end}s visible, saved", *times, f"{gbit:.0f} Gbit/s cpu%", *(cores(it, start, end) for it in names))
for key in ("schedule_lag_ms", "reader_lag_ms", "crowd_lag_ms"):
    if lag := report.get(key):
        print(key, *(f"{lag[it]:.1f}" for it in ("p50", "p99", "max")))
for remark in report.get("lagged", []):
    print(remark[4:130])
print("texts", *(report.get("texts") or {}).values())
print({kind[:50]: count for key in ("violations", "delays", "incomplete") for kind, count in report[key]["counts"].items()})
print(*(it[:160] for it in report["violations"]["examples"][:1]))
print("checks", *(f"{float(it['figure']):.0f}" for it in report["checks"]))
