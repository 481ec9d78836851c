"""A backup that follows the cluster through all its faults, and is killed after each."""

import re
from contextlib import suppress
from time import monotonic

from .cluster import Cluster, Process, until
from .connection import LOST

LAG = re.compile(r"^hearth_backup_lag_seconds (\S+)$", re.MULTILINE)


class Follower:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.folder = cluster, cluster.folder / "followed"
        self.process = Process("backup", [], cluster.folder / "backup.log")

    async def restart(self) -> None:
        """On the nodes that there are now."""
        await self.process.stop()
        configs = [f"--config={node.config}" for node in self.cluster.nodes]
        self.process.command = [self.cluster.hearth, "cluster", "follow", str(self.folder)]
        self.process.command += configs
        self.process.start()

    async def stop_once_current(self) -> float:
        """Gives the time by which the nodes said that it has all that was saved."""
        began, claims = monotonic(), [0.0]

        async def is_current() -> bool:
            self.process.check_alive()
            for node in self.cluster.nodes:
                asked = monotonic()
                with suppress(*LOST):
                    async with self.cluster.world.session.get(f"{node.admin}/metrics") as page:
                        claims.extend(asked - float(it) for it in LAG.findall(await page.text()))
            return max(claims) > began

        await until(is_current, "the backup to catch up")
        await self.process.stop()
        return max(claims)
