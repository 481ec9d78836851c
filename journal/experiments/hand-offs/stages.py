#!/usr/bin/env python3
"""stages.py FOLDER FROM-TO...: each stage's mean, median and p99 in ms, and each thread's cores, in those seconds of a run."""

import json
import re
import sys
from collections import Counter, defaultdict
from pathlib import Path

out = Path(sys.argv[1])
spans = [tuple(map(int, it.split("-"))) for it in sys.argv[2:]]
zero = float(re.findall(r"time 0 is ([\d.]+)", (out / "tool.txt").read_text())[0])
samples = defaultdict(lambda: [[] for _ in spans])
for file in (out / "probes").iterdir():
    for line in file.read_text().splitlines()[:-1]:
        name, at, value = line.split()
        for (start, end), values in zip(spans, samples[name]):
            if start <= int(at) / 1e6 - zero < end:
                values.append(int(value) / 1000)
for name, each in sorted(samples.items()):
    cells = []
    for it in map(sorted, each):
        n = len(it)
        cells.append(f"{n:7} {sum(it) / n:6.2f} {it[n // 2]:6.2f} {it[n * 99 // 100]:7.2f}" if n else " " * 29)
    print(f"{name:22}", " | ".join(cells))
seconds = json.loads((out / "report.json").read_text())["work_by_second"]
for start, end in spans:
    sums = defaultdict(Counter)
    for second in seconds[start:end]:
        for process, work in second["processes"].items():
            for thread, figures in work.get("threads", {}).items():
                sums[process.split()[0].rstrip("-0123456789"), thread].update(figures)
    for kind in sorted({it[0] for it in sums}):
        threads = sorted(((n, it) for (k, n), it in sums.items() if k == kind), key=lambda it: -it[1]["ran_s"])
        total = sum((it for _, it in threads), Counter())
        cells = (f"{n} " + "/".join(f"{v / (end - start):.3g}" for v in it.values()) for n, it in [("ALL", total), *threads[:11]])
        print(f"{start}-{end} {kind}:", "; ".join(cells))
