"""In a new epoch a group is sealed before all else, and waits for everyone who can close it."""

from functools import partial

from ..model.formats import choice, did_of
from ..model.seal import CLOSING, is_root, step_of
from ..model.state import Entry
from .facts import Facts
from .replay import Replay
from .report import Promise


def is_hosts(facts: Facts, entry: Entry) -> bool:
    """Whether this is a step that the host takes by itself."""
    is_named = entry.author == did_of(facts.host) and entry.id[8:] == entry.seq.to_bytes(20)
    is_step = bool((step_of(entry.effect) or {}).keys() & {"waits", "met"})
    return is_named and (is_step or "revokeInvite" in entry.effect)


def is_operators(facts: Facts, entry: Entry) -> bool:
    """Whether this ends a seal, under a key that signs the host's frames."""
    if "ended" not in (step_of(entry.effect) or {}):
        return False
    warrants = (it.get("frame", {}).get("header", {}).get("by") for _, it in facts.replies)
    return any(it and did_of(it["key"]) == entry.author for it in warrants)


class Seals:
    def __init__(self, facts: Facts, replay: Replay, survived: int | None) -> None:
        """`survived` is the last entry from before the epoch, if there was a disaster."""
        self.facts, self.replay, self.survived = facts, replay, survived
        self._last_ending = 0
        """The last entry by which the host ends an invite."""

    def plan(self) -> None:
        if self.survived is not None:
            self.replay.at(self.survived, partial(self.check_begins, self.survived))
        for entry in self.facts.log:
            if is_hosts(self.facts, entry):
                self.replay.at(entry.seq - 1, partial(self.check_step, entry))

    def check_begins(self, survived: int) -> None:
        group, first = self.replay.group, self.facts.log[survived : survived + 1]
        waits = (step_of(first[0].effect) or {}).get("waits", {}) if first else {}
        begins = (waits.get("epoch"), waits.get("after")) == (self.facts.epoch, survived)
        what = "{} entries survived, and the next is {}"
        self.facts.expect(Promise.RULES, begins, what, survived, first)
        members = filter(group.is_member, group.numbers)
        closers = {did for did in members if group.permissions(did) & CLOSING}
        awaited = {it["did"] for it in waits.get("awaited", []) if is_root(it)}
        what = "the seal waits for the root keys of {}, but {} can close"
        self.facts.expect(Promise.PRIVACY, closers <= awaited, what, awaited, closers)
        invites = self.replay.state.core["invites"]
        due = [{"revokeInvite": {"invite": it["id"]}} for it in invites]
        following = self.facts.log[survived + 1 :][: len(due)]
        ended = [it.effect for it in following if is_hosts(self.facts, it)]
        what = "a loss must end every invite by {}, and the log has {}"
        self.facts.expect(Promise.PRIVACY, ended == due, what, due, ended)
        self._last_ending = survived + 1 + len(due)

    def check_step(self, entry: Entry) -> None:
        """The host seals only after a loss, and gives up only on a device that is revoked."""
        if "revokeInvite" in entry.effect:
            is_due = entry.seq <= self._last_ending
            self.facts.expect(Promise.RULES, is_due, "the host had no ground for {}", entry)
            self.facts.report.seen["invites ended by a loss"] += 1
            return
        name, fields = choice(step_of(entry.effect) or {})
        devices = fields["devices"] if name == "met" else []
        bars = {("revokeKey", it["did"], it["key"]) for it in devices}
        is_due = self.survived is not None and bars <= self.replay.group.bars.keys()
        self.facts.expect(Promise.RULES, is_due, "the host had no ground for {}", entry)
        self.facts.report.seen[f"seal {name}"] += 1
