"""Every entry is what the rules make of a sent edit, and every rejection was true when given."""

from collections.abc import Container, Iterator
from dataclasses import replace
from functools import partial
from math import inf

from ..model.formats import Map, choice, encode, present
from ..model.rules import NEVER_WAIT, Edit, Rejected, Waiting
from ..model.state import Entry
from .facts import Facts
from .replay import Replay
from .report import Promise
from .seals import is_hosts, is_operators


class Decisions:
    def __init__(self, facts: Facts, replay: Replay) -> None:
        self.facts, self.replay = facts, replay
        self.rejections = {id: v["rejected"] for id, v in facts.verdicts.items() if "rejected" in v}
        self.warned: set[tuple[str, bytes]] = set()
        """By author and first sending: the texts of which the host has guarded a copy."""
        # A rejection has no number, so these bars were set at an unknown point in the log.
        self.unnumbered_bars = {
            bar_of(facts.edits[id])
            for id, rejection in self.rejections.items()
            if choice(facts.edits[id].action)[0] in NEVER_WAIT
            and rejection["reason"] in ("nothing_to_retract", "not_member")
        }
        replay.group.failed = {
            id: facts.edits[id]
            for id, rejection in self.rejections.items()
            if rejection["reason"] not in ("abandoned", "no_such_member", "no_change")
        }

    def plan(self) -> None:
        for entry in self.facts.log[1:]:
            if not (is_hosts(self.facts, entry) or is_operators(self.facts, entry)):
                self.replay.at(entry.seq - 1, partial(self.check_entry, entry))
        for id in self.rejections:
            first = max(1, self.facts.at_least(self.facts.first_sent[id]))
            last = self.facts.at_most(self.facts.decided[id])
            self.replay.at(first, partial(self.check_rejection, self.facts.edits[id], first, last))

    def outcomes(self, edit: Edit, time: int) -> Iterator[Map]:
        """What the rules may say now, for each order of the rejections that bear on the edit."""
        name, _ = choice(edit.action)
        bars = self.replay.group.bars
        on_it = [(action, edit.author, edit.id) for action in ("retract", "abandon")]
        certain = {bar for bar in on_it if bar in self.unnumbered_bars}
        choices: list[tuple[set[tuple[str, str, bytes]], Container[bytes]]]
        choices = [(certain, self.rejections)]
        if name in NEVER_WAIT:
            earlier = {bar_of(edit)} & self.unnumbered_bars
            choices += [(set(), ()), (earlier, ()), (earlier, self.rejections)]
        for extra, rejected in choices:
            added = [bar for bar in extra if bar not in bars]
            bars.update(dict.fromkeys(added))
            try:
                outcome: Map = {"effect": self.replay.group.decide(edit, time, rejected)}
            except Rejected as rejection:
                outcome = present(reason=rejection.reason, cause=rejection.cause)
            except Waiting:
                outcome = {"waiting": True}
            for bar in added:
                del bars[bar]
            yield outcome

    def check_entry(self, entry: Entry) -> None:
        facts, edit = self.facts, self.facts.edits.get(entry.id)
        what = "entry {} is no edit that {} sent"
        sent = edit and edit.author == entry.author
        if not facts.expect(Promise.RULES, sent, what, entry.seq, entry.author):
            return
        assert edit
        outcomes = list(self.outcomes(edit, entry.time))
        effects = [outcome["effect"] for outcome in outcomes if "effect" in outcome]
        same = any(encode([*entry[:4], e]) == facts.encoded[entry.seq - 1] for e in effects)
        what = "entry {} is {}, but the rules give {}"
        facts.expect(Promise.RULES, same, what, entry.seq, entry.effect, outcomes[0])
        rises = entry.time >= facts.log[entry.seq - 2].time
        facts.expect(Promise.RULES, rises, "the time falls at entry {}", entry.seq)

    def unheard_by(self, text: Edit) -> list[bytes]:
        """The failures of its author's other devices that the host may add to a text's guards."""
        earlier = self.rejections.get(text.first or b"", {}).get("reason")
        is_in_spite = text.first and (
            earlier in (None, "dependency_rejected", "abandoned")
            or (text.author, text.first) in self.warned
        )
        if is_in_spite or choice(text.action)[0] not in ("post", "revise"):
            return []
        failed = self.replay.group.failed.values()
        others = (it for it in failed if it.author == text.author and it.key != text.key)
        live = (it for it in others if self.rejections[it.id]["reason"] != "key_revoked")
        closings = filter(shuts_out, live)
        return [it.id for it in closings if self.is_unaware(it, text)]

    def is_unaware(self, failure: Edit, text: Edit) -> bool:
        """Whether a text, or an edit in its chain, is from before its device was told."""
        heard, edits = self.heard(failure, text), self.facts.edits
        if failure.created < text.created < heard:
            return True
        stopped = {
            id
            for id, it in self.rejections.items()
            if it["reason"] == "dependency_rejected" and edits[id].key == text.key
            if id != text.id and edits[id].created > failure.created
            if self.facts.first_sent[id] < self.facts.decided[text.id]
        }
        if stopped and text.first:
            return failure.created < text.created < self.went_on(failure)
        link = edits.get(text.after or b"")
        while stopped and link and link.created > failure.created:
            if link.created < heard or link.id in stopped:
                return True
            link = edits.get(link.after or b"")
        return False

    def heard(self, failure: Edit, text: Edit) -> float:
        """A time, in microseconds, by which the host surely took a text's device to know."""
        facts, failed = self.facts, self.rejected_by(failure)
        later = self.texts_since(text.key, failure.created)
        times = [failed if text.after == failure.id else inf]
        times += [self.went_on(failure), self.first_saved(later, failure)]
        times += [
            self.rejected_by(it)
            for id, it in later.items()
            if self.rejections.get(id, {}).get("reason") == "dependency_rejected"
            and facts.first_sent[id] > facts.decided[failure.id]
        ]
        return min(times)

    def went_on(self, failure: Edit) -> float:
        """The same for all of its author's devices: the one that failed has posted since."""
        return self.first_saved(self.texts_since(failure.key, self.rejected_by(failure)), failure)

    def texts_since(self, key: bytes, date: float) -> dict[bytes, Edit]:
        return {
            id: it
            for id, it in self.facts.edits.items()
            if it.key == key and it.created > date and choice(it.action)[0] in ("post", "revise")
        }

    def first_saved(self, texts: Container[bytes], failure: Edit) -> float:
        """The host's time, in microseconds, of the first of these that followed a failure."""
        entries = self.facts.log[self.facts.at_most(self.facts.decided[failure.id]) :]
        return min((entry.time * 1000 for entry in entries if entry.id in texts), default=inf)

    def has_rival(self, needless: Edit) -> bool:
        """Whether someone else may have imposed the same before this edit was rejected."""
        log = self.facts.log[: self.facts.at_most(self.facts.decided[needless.id])]
        saved = (it for entry in log if (it := self.facts.edits.get(entry.id)))
        others = (it for it in saved if it.author != needless.author)
        return lifting_of(needless) in map(lifting_of, others)

    def mistakes(self, lifting: Edit) -> Iterator[tuple[Edit, float, int | None]]:
        """Its author's edits that imposed what another had, with each verdict's time and cause."""
        edits = self.facts.edits
        for id, why in self.rejections.items():
            it = edits[id]
            is_own = it.author == lifting.author and lifting_of(it) == lifting.action
            if why["reason"] == "no_change" and is_own and self.has_rival(it):
                yield it, self.rejected_by(it), why.get("cause")
        imposer = None
        for entry in self.facts.log:
            saved = edits.get(entry.id)
            if saved and saved.action == lifting.action:
                imposer = None
            elif saved and lifting_of(saved) == lifting.action:
                imposer = imposer or saved.author
                if "banAndHide" in saved.action and imposer != saved.author == lifting.author:
                    yield saved, entry.time * 1000, None

    def lifts_anothers(self, edit: Edit, now: int) -> list[Map]:
        """The conflicts of a lifting that was written before the verdict on such an edit."""
        dates = [edit.created, *([int.from_bytes(edit.after[:8])] if edit.after else [])]
        is_ahead = edit.created > (now + 1000) * 1000
        return [
            present(reason="conflict", cause=cause)
            for it, decided, cause in self.mistakes(edit)
            if it.created <= edit.created
            if edit.after == it.id
            or any(it.created <= date < decided for date in dates)
            or (is_ahead and (now - 600_000) * 1000 < decided)
        ]

    def rejected_by(self, edit: Edit) -> float:
        """The host's time, in microseconds, of an entry that surely came after a rejection."""
        log, last = self.facts.log, self.facts.at_most(self.facts.decided[edit.id])
        return log[last].time * 1000 if last < len(log) else inf

    def check_rejection(self, edit: Edit, seq: int, last: int) -> None:
        """Tries each number from `seq` to `last`, at which the edit could have been decided."""
        rejection, log = self.rejections[edit.id], self.facts.log
        given = present(reason=rejection["reason"], cause=rejection.get("cause"))
        times = [log[seq - 1].time, log[seq].time if seq < len(log) else 1 << 53]
        outcomes = [outcome for time in times for outcome in self.outcomes(edit, time)]
        # A node marks the runs of a key that it knows to be revoked, and no seal puts those off.
        if cause := self.replay.group.bars.get(("revokeKey", edit.author, edit.key)):
            outcomes.append({"reason": "key_revoked", "cause": cause})
        if self.facts.may_recall_revoking(edit.author, edit.key):
            outcomes.append({"reason": "key_revoked"})
        if given == {"reason": "dependency_rejected"} and (unheard := self.unheard_by(edit)):
            guarded = list(self.outcomes(replace(edit, guards=unheard), times[0]))
            if edit.first and given in guarded and given not in outcomes:
                self.warned.add((edit.author, edit.first))
            outcomes += guarded
        if given["reason"] == "conflict" and not edit.first:
            outcomes += self.lifts_anothers(edit, times[0])
        if given not in outcomes and seq < last:
            self.replay.at(seq + 1, partial(self.check_rejection, edit, seq + 1, last))
            return
        what = "{} was rejected as {}, but up to {} the rules give {}: {}"
        about = (edit.id, given, last, outcomes[0], edit.action)
        self.facts.expect(Promise.RULES, given in outcomes, what, *about)


def shuts_out(edit: Edit) -> bool:
    name, fields = choice(edit.action)
    if name == "setProfile":
        return not fields["profile"]["public"]
    switch = {"ban": "on", "setDoor": "approval"}.get(name)
    return bool(fields.get(switch)) if switch else name in ("banAndHide", "remove")


def lifting_of(edit: Edit) -> Map | None:
    name, fields = choice(edit.action)
    name, on = ("ban", True) if name == "banAndHide" else (name, fields.get("on"))
    restricts = (name, on) in (("ban", True), ("hide", True), ("assignRole", False))
    return {name: {**fields, "on": not on}} if restricts else None


def bar_of(edit: Edit) -> tuple[str, str, bytes]:
    name, fields = choice(edit.action)
    return name, edit.author, fields.get("post") or fields.get("edit") or fields["key"]
