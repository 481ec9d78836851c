"""What follows from a record: the order of first admission, and who can vouch for what.

The *true history* is every edit that any era admitted, in the order in which each was first
admitted. A member who returns *vouches* for the edits that their server was told are saved. The
host must honour those. Of any other edit that it lost, it can know nothing.
"""

from collections import defaultdict
from dataclasses import replace
from math import inf

from .record import Claim, Edit, Record

RESEND_S = 15.0
"""How long a server that has its host back may take to tell it what it knows."""

Place = tuple[int, int]
"""An era, and a number in that era's log."""


class Facts:
    def __init__(self, record: Record) -> None:
        self.record, self.edits = record, dict(record.edits)
        self._unmatched = list(record.unanswered)
        for claim in record.claims:
            if claim.edit not in self.edits:
                self.edits[claim.edit] = self._unrecorded(claim)
        self.numbers = [
            {entry.edit: seq for log in era.values() for seq, entry in enumerate(log, 1)}
            for era in record.logs
        ]
        """Each era's numbers, by edit."""
        self.final = self.numbers[-1]
        self.first: dict[str, Place] = {}
        self.told: dict[str, list[Claim]] = defaultdict(list)
        """The acknowledgments of each edit, without those left over from an earlier era."""
        for era in range(len(record.logs)):
            self._admit(era)
        self.revoked = {
            fact.removeprefix("revoked/")
            for edit in self.edits.values()
            if edit.action == "revoke_key"
            for fact in edit.sets
        } | set(record.revoked)
        self.returned = set(record.ending.outboxes) - self.revoked
        self.history = sorted(
            (edit for edit in self.edits.values() if edit.id in self.first),
            key=lambda edit: self.first[edit.id],
        )
        self._writes: dict[tuple[str, str], list[Edit]] = defaultdict(list)
        for edit in self.history:
            for fact in edit.sets:
                self._writes[edit.group, fact].append(edit)

    def _unrecorded(self, claim: Claim) -> Edit:
        """An edit that only an outbox tells of. One write alone that got no reply may fit it."""
        member = self.record.members[claim.device]
        fitting = [
            it
            for it in self._unmatched
            if (it.group, it.member) == (claim.group, member)
            and it.action.replace("_", "") == claim.action.lower()
            and it.made < claim.time
        ]
        if len(fitting) != 1:
            return Edit(claim.edit, claim.group, member, claim.device, claim.action, claim.time)
        self._unmatched.remove(fitting[0])
        edit = replace(fitting[0], id=claim.edit)
        if edit.action == "revise":
            edit.sets = {f"version/{edit.names[0]}": edit.id}
        return edit

    def _admit(self, era: int) -> None:
        numbers = self.numbers[era]
        for id, seq in numbers.items():
            self.first.setdefault(id, (era, seq))
        for claim in self.record.claims:
            if claim.era == era and claim.seq and claim.status == "saved":
                # The last entries before a disaster were in no log that could still be read.
                unread = claim.seq > len(self.record.logs[era].get(claim.group, []))
                if unread and era < self.record.era:
                    self.first.setdefault(claim.edit, (era, claim.seq))
                if claim.seq == numbers.get(claim.edit) or self.first.get(claim.edit) == (
                    era,
                    claim.seq,
                ):
                    self.told[claim.edit].append(claim)

    def writes(self, group: str, fact: str) -> list[Edit]:
        """The edits that set a fact, in the true history."""
        return self._writes[group, fact]

    def is_before(self, one: Edit, other: Edit) -> bool:
        """An edit that was never admitted comes after all that were."""
        return self.first[one.id] < self.first.get(other.id, (inf, inf))

    def had_seen(self, edit: Edit, earlier: Edit) -> bool:
        """Whether the log held `earlier` when it first admitted `edit`."""
        era, seq = self.first[edit.id]
        return self.numbers[era].get(earlier.id, inf) < seq

    def admitted(self, edit: Edit) -> float | None:
        era, seq = self.first.get(edit.id, (0, 0))
        log = self.record.logs[era].get(edit.group, [])
        return log[seq - 1].admitted if 0 < seq <= len(log) else None

    def is_admitted_anew(self, edit: Edit) -> bool:
        """Whether a disaster took it before any device of its author's heard that it was saved."""
        era, seq = self.first[edit.id][0], self.final.get(edit.id)
        if not seq or era == self.record.era or any(it.era == era for it in self.told[edit.id]):
            return False
        return (
            self.record.logs[-1][edit.group][seq - 1].admitted > self.record.disasters[era].struck
        )

    def voucher(self, id: str) -> Claim | None:
        return next((claim for claim in self.told[id] if claim.device in self.returned), None)

    def knew(self, device: str, edit: Edit, time: float) -> bool:
        return any(claim.device == device and claim.time < time for claim in self.told[edit.id])

    def known_from(self, edit: Edit, era: int) -> float:
        """From when the host of an era must act on an edit: it has it, or has been told of it."""
        log = self.record.logs[era].get(edit.group, [])
        times = [entry.seen for entry in log if entry.edit == edit.id]
        holders = {claim.device for claim in self.told[edit.id] if claim.era < era} - self.revoked
        for device in holders:
            # Only its last start counts, as it may have been killed soon after an earlier one.
            starts = [it.time for it in self.record.online if (it.era, it.device) == (era, device)]
            if starts and era == self.record.era:
                times.append(starts[-1] + RESEND_S)
        return min(times, default=inf)

    def needs(self, edit: Edit) -> list[str]:
        """The edits that it names, its group's founding, and the joins of those it concerns.

        An invite lasts only as long as its maker's right to invite, so it needs what gave that.
        """
        members = {edit.member, *(fact.partition("/")[2] for fact in edit.sets)}
        members |= {str(edit.sets.get("owner"))}
        needed = [it for it in self.history if it.group == edit.group and it.action == "found"]
        if edit.action not in ("retract", "revoke_key", "join"):
            for member in members:
                joins = self.writes(edit.group, f"standing/{member}")
                needed += [it for it in joins if it.action == "join" and self.is_before(it, edit)][
                    -1:
                ]
        if edit.action == "create_invite":
            for fact, gives in ((f"role/{edit.member}", True), ("owner", edit.member)):
                earlier = [it for it in self.writes(edit.group, fact) if self.is_before(it, edit)]
                needed += [it for it in earlier[-1:] if it.sets[fact] == gives]
        return [id for id in (*edit.names, *(it.id for it in needed)) if id != edit.id]

    def lacks(self, edit: Edit, passed: frozenset[str] = frozenset()) -> bool:
        """Whether it rests on an edit that is gone, and that nobody who returned vouches for."""
        return any(
            not self.voucher(id) or self.lacks(self.edits[id], passed | {id})
            for id in self.needs(edit)
            if id not in self.final and id not in passed
        )

    def describe(self, edit: Edit) -> str:
        sets = "".join(f" {short(fact)}={short(str(value))}" for fact, value in edit.sets.items())
        text = f" {edit.text}" if edit.text else ""
        where = self.record.groups.get(edit.group, edit.group)
        notes = ["written cut off"] if edit.cut_off else []
        if place := self.first.get(edit.id):
            notes.append("first saved in era {} as {}".format(*place))
        for claim in self.told[edit.id][:1]:
            for disaster in self.record.disasters[claim.era :][:1]:
                notes.append(f"acknowledged {disaster.struck - claim.time:.2f} s before its end")
        notes.append(f"now {self.final[edit.id]}" if edit.id in self.final else "not in the log")
        what = f"{edit.device}'s {edit.action} {short(edit.id)}{text}{sets}"
        return f"{what} in {where} ({', '.join(notes)})"


def short(text: str) -> str:
    """Cuts each id to its last letters, as the first ones are its time."""
    return "/".join(part[-7:] if len(part) > 40 else part for part in text.split("/"))
