#!/usr/bin/env python3
"""factors.py FROM-TO DRAWN FOLDER...: what each factor changes in each stage, in ms, by least squares over the slots."""

import re
import sys
from collections import defaultdict
from pathlib import Path

import numpy as np
from steer import drawn

start, end = map(int, sys.argv[1].split("-"))
NAMES = ["send","backlog","flush","clients","node","listen+bulk","batch","raft900us","bg1100us","raft-4"]
factors = [it for it in range(len(NAMES)) if int(sys.argv[2]) >> it & 1]
slots = defaultdict(lambda: defaultdict(list))
for out in map(Path, sys.argv[3:]):
    zero = float(re.findall(r"time 0 is ([\d.]+)", (out / "tool.txt").read_text())[0])
    for file in (out / "probes").iterdir():
        for line in file.read_text().splitlines()[:-1]:
            name, at, value = line.split()
            middle = int(at) - int(value) // 2
            if start <= middle / 1e6 - zero < end:
                slots[name][middle // 100_000].append(int(value) / 1000)
print(" " * 36, *(f"{NAMES[it]:>12}" for it in factors))
for name in "b_gate b_gate_revision c_to_command d_command_to_agreed e_show_wait f_proposed_to_fate g_read_to_answer h_answer_to_socket j_command_to_relay".split():
    for label, figure in ("mean", np.mean), ("p90", lambda it: np.quantile(it, 0.9)):
        each = slots[name]
        y = np.array([figure(it) for it in each.values()])
        y = np.minimum(y, np.quantile(y, 0.97))
        seconds = sorted({it // 10 for it in each})
        # Commands are applied in place only where results are.
        bits = (drawn(it) for it in each)
        x = np.array([[b >> f & 1 for f in factors] + [slot // 10 == it for it in seconds] for slot, b in zip(each, bits)], float)
        fit = np.linalg.lstsq(x, y, rcond=None)[0]
        errors = np.sqrt(np.diag(np.linalg.pinv(x.T @ x)) * ((y - x @ fit) ** 2).sum() / (len(y) - x.shape[1]))
        print(f"{name:22}{label:>6} {y.mean():7.2f}", *(f"{fit[at]:+7.2f}±{errors[at]:4.2f}" for at in range(len(factors))))
