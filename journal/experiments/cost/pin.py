"""Changes how the nodes' threads are placed, in turn, every two seconds. Usage: pin.py PID_OF_LOAD_TOOL OUTPUT"""

import os
import sys
import time
from pathlib import Path

while "loaded in" not in Path(sys.argv[2]).read_text():
    time.sleep(0.05)
while "\n     0 " not in Path(sys.argv[2]).read_text():
    time.sleep(0.02)
start = time.time() - 1
children = [it for task in Path(f"/proc/{sys.argv[1]}/task").iterdir() for it in (task / "children").read_text().split()]
nodes = {it: sorted(os.sched_getaffinity(int(it))) for it in children if b"\0server\0" in Path(f"/proc/{it}/cmdline").read_bytes()}
PLANS: list[dict[str, list[int]]] = [
    {},
    {"consensus": [0], "wal": [0], "bulk": [0], "apply": [1], "gate": [2, 3], "clients": [2, 3]},
    {"send": [3], "flush": [3], "bulk": [3]} | dict.fromkeys(["consensus", "wal", "apply", "gate", "clients"], [0, 1, 2]),
]
for turn, second in enumerate(range(12, 26, 2)):
    time.sleep(max(0, start + second - time.time()))
    for pid, cores in nodes.items():
        for task in Path(f"/proc/{pid}/task").iterdir():
            try:
                places = PLANS[turn % 3].get((task / "comm").read_text().strip(), [0, 1, 2, 3])
                os.sched_setaffinity(int(task.name), [cores[it] for it in places])
            except OSError:
                pass
