#!/usr/bin/env python3
"""steer.py SECONDS PID...: sets the threads' slices (factor 4) and nice values (factor 5) anew in each slot."""

import ctypes
import os
import struct
import sys
import time
from pathlib import Path


def drawn(slot):
    mixed = slot * 0x9E3779B97F4A7C15 % 2**64
    return ((mixed ^ mixed >> 32) * 0xD6E8FEB86659FD93 % 2**64) >> 40


# A thread's usual slice in µs and nice value, and the other two.
THREADS = {"apply": (1000, 0, 200, 0), "gate": (1000, 0, 200, 0), "clients": (1000, 0, 1000, 3), "node": (1000, 0, 1000, 3)}
THREADS |= {"listener": (1000, 0, 2000, 3), "bulk": (1000, 0, 2000, 3)} | dict.fromkeys(["send", "backlog", "flush"], (4000, 5, 4000, 12))
if __name__ == "__main__":
    syscall, end, state = ctypes.CDLL(None).syscall, time.time() + float(sys.argv[1]), {}
    names = {}
    while time.time() < end:
        for pid in sys.argv[2:]:
            for tid in os.listdir(f"/proc/{pid}/task"):
                try:
                    names[int(tid)] = names.get(int(tid)) or Path(f"/proc/{pid}/task/{tid}/comm").read_text().strip()
                except OSError:
                    pass
        time.sleep(0.1 - time.time() % 0.1)
        bits = drawn(int(time.time() * 10)) & int(os.environ["DRAWN"])
        for tid, name in names.items():
            if it := THREADS.get(name):
                wanted = (it[2 * (bits >> 4 & 1)], it[1 + 2 * (bits >> 5 & 1)])
                if state.get(tid) != wanted and any(os.path.exists(f"/proc/{pid}/task/{tid}") for pid in sys.argv[2:]):
                    state[tid] = wanted
                    syscall(314, tid, struct.pack("IIQiIQQQ", 48, 0, 0, wanted[1], 0, wanted[0] * 1000, 0, 0), 0)
