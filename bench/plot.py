"""Draws delay and throughput over a run, from a report of hearth-load.

Run it as `python3 bench/plot.py REPORT.json OUT.svg`. It needs matplotlib.
"""

import json
import math
import sys
from pathlib import Path
from typing import Any

import matplotlib.pyplot as plt

LINES = [
    ("visible_ms", "p99", "Visible, p99", "#b3401e"),
    ("visible_ms", "p50", "Visible, p50", "#e8a283"),
    ("verdict_ms", "p99", "Saved, p99", "#1f5c99"),
    ("verdict_ms", "p50", "Saved, p50", "#93b9dd"),
]


def by_second(report: dict[str, Any], metric: str, percentile: str) -> list[float]:
    """The hot block's figure for each second. One with no samples, or no end, is a gap."""
    rows = next(it for it in report["metrics"] if (it["metric"], it["of"]) == (metric, "hot"))
    figures = [row and row[percentile] for row in rows["by_second"]]
    return [it if isinstance(it, (int, float)) else math.nan for it in figures]


def main(source: str, target: str) -> None:
    report = json.loads(Path(source).read_text(encoding="utf-8"))
    plt.rcParams["svg.fonttype"] = "none"
    figure, (delay, rate) = plt.subplots(2, sharex=True, figsize=(9, 5), height_ratios=[2, 1])
    for metric, percentile, label, colour in LINES:
        delay.plot(by_second(report, metric, percentile), label=label, color=colour)
    delay.set(ylabel="Hot group, ms", yscale="log")
    delay.legend(frameon=False)
    rate.plot(report["saved_by_second"], color="#444444")
    rate.set(ylabel="Edits saved a second", xlabel="Seconds", yscale="log")
    for axes in (delay, rate):
        axes.grid(alpha=0.3)
        axes.spines[["top", "right"]].set_visible(False)
    figure.savefig(target, bbox_inches="tight", metadata={"Date": None, "Creator": None})


if __name__ == "__main__":
    main(*sys.argv[1:])
