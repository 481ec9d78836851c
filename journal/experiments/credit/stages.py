#!/usr/bin/env python3
"""Prints the stage timers of a report, for spans of seconds such as `25-30`."""

import json
import sys
from collections import Counter
from pathlib import Path

seconds = json.loads(Path(sys.argv[1]).read_text())["work_by_second"]
for span in sys.argv[2:]:
    first, end = map(int, span.split("-"))
    counts: Counter[str] = Counter()
    for second in seconds[first:end]:
        counts.update(second["clients"])
        counts.update(second["servers"])
    print(f"== {span}: {counts['verdicts'] // (end - first)} verdicts/s; n, mean ms, over 20, 80, 320, 1280 ms")
    for name in sorted(it[:-2] for it in counts if it.startswith("z.") and it.endswith(".n")):
        n, over = counts[name + ".n"], (counts[f"{name}.{it}"] for it in (20, 80, 320, 1280))
        print(f"{name[2:]:24}{n:8}{counts[name + '.us'] / max(n, 1) / 1e3:9.1f}", *(f"{it:7}" for it in over))
    kinds = ("y.", "dials", "edit_retries", "commands_proposed", "guests", "backlogs_let", "handshakes")
    print(*(f"{name}={count}" for name, count in sorted(counts.items()) if name.startswith(kinds)))
