"""Records which texts the replicas have on disk, before the last readers make them ask owners."""

import asyncio
from time import monotonic

from ..check import Report, texts
from ..history import History
from . import disks
from .cluster import RECOVERY_S, Cluster


async def look_at_caches(cluster: Cluster) -> None:
    """Looks until no text is missing that should be there, or time is up."""
    history, end = cluster.world.history, monotonic() + RECOVERY_S
    history.zones = {node.name: node.zone for node in cluster.nodes if node.zone}
    for group in history.groups():
        history.replicas[group] = [node.name for node in await cluster.replicas_of(group)]
    while True:
        history.cached = []
        for node in cluster.nodes:
            found = await asyncio.to_thread(disks.search, node.data, [])
            history.cached += history.residues_in(node.name, found)
        if monotonic() > end or is_whole(history):
            return
        await asyncio.sleep(1)


def is_whole(history: History) -> bool:
    report = Report()
    texts.check_disks(history, report)
    return not report.broken
