"""A group outlasts the loss of any one zone (docs/cluster.md)."""

from collections import Counter

from ..history import History
from .report import Promise, Report


def check(history: History, report: Report) -> None:
    for group, replicas in history.replicas.items() if history.zones else []:
        [(zone, count)] = Counter(history.zones[node] for node in replicas).most_common(1)
        what = "zone {} has a majority of {}, the replicas of {}"
        report.expect(Promise.RECOVERY, count <= len(replicas) // 2, what, zone, replicas, group)
