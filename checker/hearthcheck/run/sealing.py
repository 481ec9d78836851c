"""A seal ends: by the members' reports, or by the operator's word."""

import logging
from contextlib import suppress

from ..model.formats import Map, base32
from .cluster import Cluster, Stuck, until
from .community import Community
from .connection import LOST, Caller
from .writers import Writers

log = logging.getLogger(__name__)


async def end_seal(
    writers: Writers, community: Community, cluster: Cluster, is_operated: bool
) -> None:
    """An operator first ends it and then waives, and edits that waited pass in between."""
    has_begun = False

    async def is_gone() -> bool:
        nonlocal has_begun
        with suppress(*LOST):
            # The checks see what a member is told. The operator's own look is not on record.
            member = Caller.of(community.members[-1].root)
            await (await writers.line()).call(member, "getGroup", community.group)
            async with cluster.world.apart().connect(cluster.nodes[0].name) as line:
                output = (await line.call(cluster.operator(), "getGroup", community.group)).output
            if not output or output["stale"]:
                return False
            if (seal := output["core"].get("seal")) and is_operated:
                await give_up(writers, community, seal, cluster)
            elif seal:
                await report(writers, community, seal)
            has_begun |= bool(seal)
            return has_begun and not seal
        return False

    async def waives_devices() -> bool:
        with suppress(Stuck):
            await cluster.operate("unseal", base32(community.group), "--devices")
            return True
        return False

    log.info("  ending a seal by %s", "the operator" if is_operated else "reports")
    await until(is_gone, "a seal to begin and end")
    await until(waives_devices, "the operator to waive the members' devices")


async def report(writers: Writers, community: Community, seal: Map) -> None:
    awaited = seal["awaited"][0]
    member = community.by_did[awaited["did"]]
    device = next((it for it in member.devices if it.key == awaited["key"]), member.root)
    draft = community.write(device, "report", epoch=seal["epoch"], devices=[])
    await writers.carry(community, [draft])


async def give_up(writers: Writers, community: Community, seal: Map, cluster: Cluster) -> None:
    """The owner tries first, in vain."""
    members = sorted({it["did"] for it in seal["awaited"]}) if seal["ended"] else []
    waive = {"members": members, "closings": []}
    draft = community.write(community.owner.root, "endSeal", epoch=seal["epoch"], waive=waive)
    await writers.carry(community, [draft])
    with suppress(Stuck):  # The seal is then seen again.
        waivers = [f"--waive={did}" for did in members]
        await cluster.operate("unseal", base32(community.group), *waivers)
