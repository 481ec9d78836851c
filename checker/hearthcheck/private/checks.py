"""A private log keeps every log's promises, and its group's log says who may read it."""

from collections.abc import Iterator
from math import inf

from ..check import Promise, Report, logs, timing, unerased, verdicts
from ..check.facts import Facts, describe, frames_of
from ..history import History, Request
from ..model.formats import choice
from ..run.disks import TEXT
from .logs import log_of, reports_channel

Span = tuple[int, float]
"""The entry of the group's log that gave a right, and the one that ended it."""


def check(history: History) -> Report:
    report = Report()
    for observed in history.observations:
        report.expect(Promise(observed.promise), observed.held, "{}", observed.what)
    if not report.expect(Promise.RECOVERY, history.servers, "the run did not reach its end"):
        return report
    group, *private = (Facts(history, id, report) for id in history.groups())
    for facts in (group, *private):
        verdicts.check(facts)
        logs.check(facts, history.servers)
        timing.check(facts, history.outages)
        check_texts(history, facts)
    for facts in private:
        PrivateLog(history, group, facts).check()
    report.checked[Promise.ERASURE] += sum(len(residue.edits) for residue in history.residues)
    for what in unerased(history):
        report.expect(Promise.ERASURE, False, "{}", what)
    return report


def texts_in(history: History, value: object) -> Iterator[bytes]:
    """The edits whose texts are anywhere in a message."""
    if isinstance(value, bytes | str):
        found = TEXT.findall(value.encode() if isinstance(value, str) else value)
        yield from (history.texts[digits.decode()] for digits in found)
    elif isinstance(value, dict | list):
        for item in value.values() if isinstance(value, dict) else value:
            yield from texts_in(history, item)


def check_texts(history: History, facts: Facts) -> None:
    """A log gives only texts that it has saved, and no fresh reply has a retracted one."""
    retracted: dict[bytes, int] = {}
    for entry in facts.log:
        if (edit := facts.edits.get(entry.id)) and "retract" in edit.action:
            retracted.setdefault(edit.action["retract"]["post"], entry.seq)
    frames = [(feed, frame) for feed in facts.feeds for _, frame in frames_of(feed)]
    for request, message in [*facts.replies, *frames]:
        for text in texts_in(history, message):
            what = "{} has the text of {}, which that log has not saved"
            facts.expect(Promise.PRIVACY, text in facts.seqs, what, describe(request), text)
            is_gone = retracted.get(text, inf) <= message.get("seq", 0)
            what = "{} has the retracted text of {}"
            facts.expect(Promise.RETRACTION, not is_gone, what, describe(request), text)


class PrivateLog:
    def __init__(self, history: History, group: Facts, facts: Facts) -> None:
        self.history, self.group, self.facts, self.expect = history, group, facts, facts.expect
        self.is_reports = facts.group == log_of(group.group, reports_channel(group.group))
        made = {id: choice(edit.action) for id, edit in group.edits.items()}
        if self.is_reports:
            specs = {id: it["spec"] for id, (name, it) in made.items() if name == "createRole"}
            [self.role] = (id for id, spec in specs.items() if "hide" in spec["permissions"])
        else:
            [self.role] = (
                it["role"] for name, it in made.values() if name == "createPrivateChannel"
            )

    def spans(self, did: str | None, needs_role: bool = True) -> list[Span]:
        """When someone was an active member with the role. The owner never changes."""
        if did == self.group.log[0].author:
            return [(0, inf)]
        edges: list[int] = []
        is_active = holds = False
        for entry in self.group.log:
            edit = self.group.edits.get(entry.id)
            given = edit.action.get("assignRole", {}) if edit else {}
            standing = entry.effect.get("standing", {})
            if did and standing.get("did") == did:
                is_active, holds = standing["to"] == "active", False
            elif did and (given.get("member"), given.get("role")) == (did, self.role):
                holds = given["on"]
            if (is_active and (holds or not needs_role)) != len(edges) % 2:
                edges.append(entry.seq)
        return list(zip(edges[::2], [*edges[1::2], inf], strict=False))

    def window(self, start: float, end: float) -> tuple[int, int]:
        """The numbers that the group can have had between two times."""
        return self.group.at_least(start), self.group.at_most(end)

    def check(self) -> None:
        facts = self.facts
        let_in: dict[int, float] = {}
        for request in [*facts.feeds, *facts.calls]:
            let_in[request.connection] = min(let_in.get(request.connection, inf), request.sent)
        for feed in facts.feeds:
            for time, name, payload in feed.messages:
                if name == "ended":
                    self.check_refused(feed, time, payload["problem"]["error"])
                else:
                    self.check_served(feed, feed.sent, time, payload)
        for call in facts.calls:
            if not call.output:
                self.check_refused(call, call.received, call.error)
            else:
                since = let_in[call.connection] if call.output["stale"] else call.sent
                self.check_served(call, since, call.received, call.output)
        self.check_posts()
        self.check_members()

    def check_served(
        self, request: Request, since: float, received: float, message: object
    ) -> None:
        """The reader had the right at some time after asking, and after each text was written."""
        facts, texts = self.facts, list(texts_in(self.history, message))
        written = [facts.first_sent.get(text, 0) for text in texts]
        first, last = self.window(max([since, *written]), received)
        spans = self.spans(request.author)
        right = any(start <= last and first < end for start, end in spans)
        what = "{} served {}, whose rights are {}, between entries {} and {} of the group"
        about = (describe(request), request.author, spans, first, last)
        self.expect(Promise.PRIVACY, right, what, *about)
        facts.report.seen["private texts given"] += len(texts)

    def check_refused(self, request: Request, received: float, error: str | None) -> None:
        """Only `Unavailable` may be said to someone who had the right all along."""
        self.facts.report.seen[f"private reads {error}"] += 1
        first, last = self.window(request.sent, received)
        had_right = any(start <= first and last < end for start, end in self.spans(request.author))
        what = "{} said {} to {}, who had the right"
        is_right = error == "Unavailable" or not had_right
        self.expect(Promise.VIEWS, is_right, what, describe(request), error, request.author)

    def check_posts(self) -> None:
        """A holder can post, and any member can report. An owner can always retract."""
        facts = self.facts
        for id, verdict in facts.verdicts.items():
            edit, reason = facts.edits[id], verdict.get("rejected", {}).get("reason")
            first, last = self.window(facts.first_sent[id], facts.decided[id])
            spans = self.spans(edit.author, needs_role=not self.is_reports)
            if "retract" in edit.action:
                is_right = reason in (None, "already_retracted")
            elif reason is None:
                is_right = any(start <= last and first < end for start, end in spans)
            else:
                is_right = not any(start <= first and last < end for start, end in spans)
            what = "{} of {}, whose rights are {}, got {} between entries {} and {} of the group"
            about = (choice(edit.action)[0], edit.author, spans, verdict, first, last)
            self.expect(Promise.RULES, is_right, what, *about)

    def check_members(self) -> None:
        """At the end the log's active members are exactly those who have the right."""
        everyone = {edit.author for edit in self.group.edits.values()}
        readers = {did for did in everyone if any(end == inf for _, end in self.spans(did))}
        for call, output in self.facts.replies:
            if call.final and call.method == "getMembers":
                active = {row["did"] for row in output["members"] if row["standing"] == "active"}
                what = "{} has {} as active, and the group has {}"
                self.expect(Promise.VIEWS, active == readers, what, describe(call), active, readers)
