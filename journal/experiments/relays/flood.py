"""A rough model of what idle servers receive in half-on-two-cores, for several thresholds of a flood.

It leaves out time offline and the frames that a relay spares, so its figures are about 40% too high.
"""

import bisect
import itertools
import random
from collections.abc import Callable

GROUPS, HOMES, SECONDS = 1500, 60_000, 80
ENTRY_BYTES, BUDGET_ENTRIES_S, POLL_BYTES_S = 350, 5.7, 300
STORM_ENTRIES = 860e3

random.seed(1)
sizes = [32_600 // rank for rank in range(1, GROUPS + 1)]
weights = list(itertools.accumulate(rank**-0.7 for rank in range(1, HOMES + 1)))
homes: list[set[int]] = [set() for _ in range(HOMES)]
for group, members in enumerate(sizes):
    for _ in range(members):
        homes[bisect.bisect(weights, random.random() * weights[-1])].add(group)
skew = sum(1 / rank for rank in range(1, GROUPS))


def run(name: str, threshold: Callable[[int], float]) -> None:
    taken: list[float] = []
    aside: list[bool] = []
    for group, members in enumerate(sizes):
        rate = 250 / skew / group if group else 2000
        entries = rate * SECONDS + STORM_ENTRIES * members / sum(sizes)
        most = threshold(members) + BUDGET_ENTRIES_S * 30
        is_followed = rate < BUDGET_ENTRIES_S
        taken.append(min(entries, most) * ENTRY_BYTES * is_followed)
        aside.append(is_followed and entries > most)
    rates = sorted(sum(taken[it] for it in home) / SECONDS + POLL_BYTES_S for home in homes)
    views = [it for home in homes for it in home]
    wasted = sum(taken[it] for it in views if aside[it]) / sum(taken[it] for it in views)
    smallest = min(size for size, is_aside in zip(sizes, aside, strict=True) if is_aside)
    print(f"{name}: p90 {rates[HOMES * 9 // 10]:.0f} B/s, {wasted:.0%} thrown away,", end=" ")
    print(f"{sum(aside[it] for it in views)} views set aside, from {smallest} members up")


run("1,000 or 500,000 / members", lambda members: max(1000, 5e5 / members))
run("250 or 100,000 / members", lambda members: max(250, 1e5 / members))
run("100", lambda _: 100)
run("0", lambda _: 0)
