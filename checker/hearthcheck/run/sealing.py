"""The members end a seal: by reporting, or by the owner's word."""

import logging
from contextlib import suppress

from ..model.formats import Map
from .cluster import until
from .community import Community
from .connection import LOST, Caller
from .writers import Writers

log = logging.getLogger(__name__)


async def end_seal(writers: Writers, community: Community, by_reports: bool) -> None:
    """An owner first ends it and then waives, and edits that waited pass in between."""

    async def is_gone() -> bool:
        with suppress(*LOST):
            line, founder = await writers.line(), Caller.of(community.members[0].root)
            output = (await line.call(founder, "getGroup", community.group)).output
            if not output or output["stale"]:
                return False
            if seal := output["core"].get("seal"):
                await (report if by_reports else give_up)(writers, community, seal)
            return not seal and bool(community.made["report"] or community.made["endSeal"])
        return False

    log.info("  ending a seal by %s", "reports" if by_reports else "its owner")
    await until(is_gone, "a seal to begin and end")


async def report(writers: Writers, community: Community, seal: Map) -> None:
    awaited = seal["awaited"][0]
    member = community.by_did[awaited["did"]]
    device = next((it for it in member.devices if it.key == awaited["key"]), member.root)
    draft = community.write(device, "report", epoch=seal["epoch"], devices=[])
    await writers.carry(community, [draft])


async def give_up(writers: Writers, community: Community, seal: Map) -> None:
    members = sorted({it["did"] for it in seal["awaited"]}) if seal["ended"] else []
    waive = {"members": members, "closings": []}
    draft = community.write(community.owner.root, "endSeal", epoch=seal["epoch"], waive=waive)
    await writers.carry(community, [draft])
