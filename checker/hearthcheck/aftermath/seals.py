"""A seal lasts only for those who are away, and the operator then ends it in two steps."""

import asyncio
from collections.abc import Iterable, Iterator
from contextlib import suppress
from time import monotonic, time

from ..model.formats import base32, did_of
from ..model.seal import CAN_BE_UNDONE, TIGHTENING
from ..run.cluster import Stuck, until
from ..run.connection import LOST
from .devices import Home
from .facts import Facts
from .host import Host
from .record import Seal

ENDED_S = 2.0
"""How long readers get to pry after the seals are ended, and before anything is waived."""
MODERATION = {*CAN_BE_UNDONE, *TIGHTENING, "approve", "timeout", "setProfile"} - {"leave"}
MODERATOR, NO_ROLE, OWNER = range(3)
"""All roles here have one rank. Someone who is awaited with none counts as just below the owner."""


def check_seals(facts: Facts) -> Iterator[str]:
    for seal in facts.record.seals:
        yield from needless_waits(facts, seal)


def needless_waits(facts: Facts, seal: Seal) -> Iterator[str]:
    """What a seal waits for, though somebody who is back has it."""
    record = facts.record
    where = f"the seal of {record.groups[seal.group]}"
    back = set(seal.returned) - facts.revoked

    def standing_for(devices: Iterable[str]) -> set[str]:
        return {name for it in devices for name in (it, f"any of {record.members[it]}")}

    def rank(who: str) -> int:
        return seal.ranks.get(record.members.get(who, who.removeprefix("any of ")), NO_ROLE)

    def is_doubted(device: str) -> bool:
        """A member's first device has their name, and their root key."""
        return any(who == record.members[device] or rank(who) > rank(device) for who in away)

    away = set(seal.awaited) - standing_for(back)
    # A device reports only once its moderation is decided.
    due = standing_for(back) - standing_for(filter(is_doubted, seal.moderating))
    for who in seal.awaited:
        if who in due:
            yield f"{where} still waits for a report from {who}"
    for id in seal.missing:
        holders = {claim.device for claim in facts.told[id]} & back
        if holders and not facts.lacks(facts.edits[id]):
            yield f"{where} still waits for {facts.describe(facts.edits[id])}"


class Warden:
    """The operator, who sees to the seals that will not end by themselves."""

    def __init__(self, host: Host, homes: list[Home]) -> None:
        self.host, self.record, self.homes = host, host.record, homes

    async def end_seals(self, patience_s: float) -> bool:
        """Waits until only absent members keep any seal, and ends those. Says if there were any."""
        began = monotonic()
        while (seals := await self._look()) and monotonic() - began < patience_s:
            if not any(any(needless_waits(Facts(self.record), it)) for it in seals):
                break
            await asyncio.sleep(0.5)
        if not seals:
            return False
        self.record.seals += seals
        for seal in seals:
            self.record.reopened.setdefault(seal.group, time())
        await self.host.cluster.operate("unseal", "--all")
        await asyncio.sleep(ENDED_S)
        for seal in await self._look():
            self.record.reopened.setdefault(seal.group, time())
            self.record.waived.setdefault(seal.group, time())
            waivers = [f"--waive={name}" for name in seal.names]
            with suppress(Stuck):  # It may have been met just now. If not, it is seen again.
                await self.host.cluster.operate("unseal", seal.group, *waivers)
        return True

    async def _look(self) -> list[Seal]:
        seals: list[Seal] = []

        async def looked() -> bool:
            with suppress(*LOST):
                found = [await self._seal_of(group) for group in list(self.record.groups)]
                seals.extend(filter(None, found))
                return True
            return False

        async with self.host.turn:
            await self.host.read_logs()
        await until(looked, "the host to show its seals")
        return seals

    async def _seal_of(self, group: str) -> Seal | None:
        if not (seal := (await self.host.core(group)).get("seal")):
            return None
        devices = {home.key: home.name for home in self.homes}
        members = {home.did: f"any of {home.member}" for home in self.homes}
        roots = {home.did: home.name for home in self.homes if home.name == home.member}
        awaited = [
            (roots.get(did_of(it["key"])) or devices[base32(it["key"])])
            if it["key"]
            else members[it["did"]]
            for it in seal["awaited"]
        ]
        claimed = seal.get("claimed", [])
        missing = [base32(it["id"]) for it in seal["missing"]]
        returned = [home.name for home in self.homes if home.online]
        names = [*sorted({it["did"] for it in seal["awaited"]}), *missing]
        names += [base32(it["id"]) for it in claimed]
        missing += [base32(it["closing"]["id"]) for it in claimed]
        moderating = [it.name for it in self.homes if await self._moderates(it, group)]
        state = await self.host.state(group, {home.did: home.member for home in self.homes})
        ranks = {it.member: MODERATOR for it in self.homes if state.get(f"role/{it.member}")}
        ranks[str(state.get("owner"))] = OWNER
        return Seal(group, awaited, missing, returned, names, moderating, ranks)

    async def _moderates(self, home: Home, group: str) -> bool:
        edits = await home.outbox() if home.online else []
        held = {it.action for it in edits if (it.group, it.reason) == (group, "sealed")}
        return bool(held & MODERATION)
