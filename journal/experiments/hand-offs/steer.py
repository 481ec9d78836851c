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


# A thread's usual slice in µs and nice value, its factor, and its nice value with that.
THREADS = {"send": (4000, 5, 0, 10), "backlog": (4000, 5, 1, 10), "flush": (4000, 5, 2, 12), "clients": (1000, 0, 3, 4), "node": (1000, 0, 4, 4)}
THREADS |= dict.fromkeys(["consensus", "wal", "journal"], (200, 0, 9, -4))
THREADS |= {"listener": (1000, 0, 5, 4), "bulk": (1000, 0, 5, 4)}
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
        bits = drawn(int(time.time() * 10)) 
        for tid, name in names.items():
            if it := THREADS.get(name):
                length = {200: (200, 900)[bits >> 7 & 1], 4000: (4000, 1100)[bits >> 8 & 1]}.get(it[0], it[0])
                wanted = (length, it[3] if bits >> it[2] & 1 else it[1], 3 * (bits >> 6 & 1) * (it[1] > 0))
                if state.get(tid) != wanted and any(os.path.exists(f"/proc/{pid}/task/{tid}") for pid in sys.argv[2:]):
                    state[tid] = wanted
                    syscall(314, tid, struct.pack("IIQiIQQQ", 48, wanted[2], 0, wanted[1], 0, wanted[0] * 1000, 0, 0), 0)
