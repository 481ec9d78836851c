"""Takes each era's logs from the host as export files, and has `hearth audit` replay them."""

import asyncio
import json
from contextlib import suppress
from pathlib import Path

from ..run.cluster import Stuck, until
from ..run.connection import LOST
from .host import Host
from .record import Audit

SOUND, UNSOUND = 0, 3
"""The exit codes of an audit that came to an end."""


class Auditor:
    def __init__(self, host: Host) -> None:
        self.host, self.record = host, host.record
        self._files: dict[tuple[int, str], Path] = {}
        """By era and group."""

    async def take_logs(self, whole: bool) -> None:
        """A log ends at a checkpoint. With `whole`, waits for one that covers all that was read."""
        logs = self.record.logs[-1].items()
        await asyncio.gather(*(self._take(it, len(log) * whole) for it, log in logs if log))

    async def _take(self, group: str, at_least: int) -> None:
        name = self.record.groups[group]

        async def taken() -> bool:
            with suppress(*LOST):
                if export := await self.host.export(group, at_least):
                    file = self.host.cluster.folder / f"era-{self.record.era}-{name}.export"
                    file.write_bytes(export)
                    self._files[self.record.era, group] = file
                return bool(export) or not at_least
            return False

        await until(taken, f"the host to give {name}'s log with a checkpoint")

    async def audit(self) -> None:
        for (era, group), file in self._files.items():
            command = [self.host.cluster.hearth, "--json", "audit", str(file)]
            process = await asyncio.create_subprocess_exec(
                *command, stdout=asyncio.subprocess.PIPE, stderr=asyncio.subprocess.STDOUT
            )
            said = (await process.communicate())[0].decode()
            if process.returncode not in (SOUND, UNSOUND):
                raise Stuck(f"`hearth audit {file}` failed: {said}")
            found = json.loads(said)
            self.record.audits.append(Audit(era, group, found["seq"], found.get("why")))
