#!/usr/bin/env python3
"""offcpu.py PERF.DATA: for each kind of thread, how often and for how long it was off its core, by where it stopped."""

import re
import subprocess
import sys
from collections import defaultdict

command = ["perf", "script", "-i", sys.argv[1], "--no-inline", "--show-switch-events", "-F", "comm,tid,time,ip,sym"]
text = subprocess.check_output(command, text=True, errors="replace", stderr=subprocess.DEVNULL)
stacks, left, spans, times, stack = {}, {}, defaultdict(list), [], []
for line in text.splitlines():
    if line.startswith("\t"):
        address, _, name = line.strip().partition(" ")
        stack.append(("k:" if address.startswith("ffff") else "") + re.sub(r"::h[0-9a-f]{16}|\.llvm.*", "", name))
    elif head := re.match(r"\s*(\S+)\s+(\d+)\s+([\d.]+):(.*)", line):
        thread, tid, at, rest = head[1], head[2], float(head[3]), head[4]
        times.append(at)
        if "SWITCH" not in rest:
            stack = stacks[tid] = []
        elif "OUT" in rest:
            calls = stacks.get(tid, [])
            own = [it.split("::{{")[0][-45:] for it in calls if "hearth_" in it][:2]
            is_locked = any(re.search("lock_slow|lock_shared_slow|lock_exclusive_slow|wait_for_readers|lock_contended|bump_slow", it) for it in calls)
            kernel = next((it for it in calls if re.match("k:(__x64_sys|__se_sys|.*page_fault)", it)), "")
            why = "LOCK " + " < ".join(own) if is_locked else "preempted " + kernel + " ".join(own if "yield" in kernel else []) if "preempt" in rest else f"{kernel} {' < '.join(own[:1])}"
            left[tid] = (at, why)
        elif tid in left:
            since, why = left.pop(tid)
            spans[thread, why].append((at - since) * 1000)
seconds = max(times) - min(times)
for thread in ("consensus", "apply", "gate", "wal", "journal", "clients", "node", "listener"):
    own = sorted(((why, it) for (name, why), it in spans.items() if name == thread), key=lambda it: -sum(it[1]))
    print(thread, f"{sum(len(it) for _, it in own) / seconds:.0f} switches a second")
    for why, it in own[:14]:
        if sum(it) / seconds > 3:
            print(f"  {len(it) / seconds:7.0f}/s {sum(it) / seconds:7.0f} ms/s  max {max(it):5.1f}  {why}")
