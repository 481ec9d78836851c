"""Prints the rates in reports of `spread.toml`, over all of a run's copies."""

import json
import sys
from typing import Any

for path in sys.argv[1:]:
    report: dict[str, Any] = json.loads(open(path).read().replace('"infinite"', "Infinity"))
    whole = report.get("pooled") or report
    metrics = {(it["metric"], it["of"]): it for it in whole["metrics"]}
    live = metrics["verdict_ms", "live"]["by_second"][:20]
    timely = max((it["samples"] for it in live if it["p99"] <= 100), default=0)
    saved = whole["saved_by_second"][:28]
    best = max(sum(saved[start : start + 5]) for start in range(24)) // 5
    print(path, f"within 100 ms {timely}, best 5 s {best}, p99", *(f"{it['p99']:.0f}" for it in live))
    if drain := metrics.get(("drain_ms", "outage")):
        print(f"  storm {1000 * metrics['verdict_ms', 'outage']['samples'] / drain['max']:.0f}")
