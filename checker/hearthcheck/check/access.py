"""A private group is served to its current members, and to nobody else."""

from collections.abc import Iterator
from math import inf

from ..history import Call, Request
from ..model.formats import Map, choice, cid_of, decode, did_of
from ..model.seal import step_of, take_step
from .facts import Facts, describe, frames_of, header
from .report import Promise

Span = tuple[int, float]
"""The entry that gave a right, and the one that ended it."""
OFFER_FIELDS = {"seq", "stale", "epoch", "bodies", "parts"}
"""All that the reply to someone who has gone may have."""


def reopening(facts: Facts, survived: int | None) -> tuple[float, set[str]]:
    """The entry from which no seal doubts a reader, and the members whom it awaited until then."""
    if survived is None:
        return 0, set()
    core: Map = {}
    awaited: set[str] = set()
    for entry in facts.log[survived:]:
        if step := step_of(entry.effect):
            take_step(core, entry.seq, entry.author, step)
            if "seal" not in core or core["seal"]["ended"]:
                return entry.seq, awaited
            awaited |= {it["did"] for it in core["seal"]["awaited"]}
    return inf, awaited


def trusting(facts: Facts, survived: int | None) -> dict[str | None, float]:
    """The entry from which each member's devices need no vouching. `None` stands for everyone."""
    since: dict[str | None, float] = {None: 0 if survived is None else inf}
    for entry in reversed([] if survived is None else facts.log[survived:]):
        standing = entry.effect.get("standing", {})
        if standing.get("did") == entry.author and standing.get("from") is None:
            since[entry.author] = entry.seq
        elif "devices" in (step_of(entry.effect) or {}).get("ended", {}).get("waive", {}):
            since[None] = entry.seq
    return since


class Access:
    def __init__(self, facts: Facts, survived: int | None) -> None:
        """`survived` is the last entry from before the epoch, if there was a disaster."""
        self.facts = facts
        self._reopened, self._awaited = reopening(facts, survived)
        self._trusted = trusting(facts, survived)
        kinds = {"found", "profile", "standing", "revokeKey"}
        self._changes = [entry for entry in facts.log if kinds & entry.effect.keys()]
        self._spans: dict[tuple[str | None, bytes | None], list[Span]] = {}
        self._pinned_at: dict[bytes, int] = {}
        """The first entry that pins each CID."""
        self._written: set[tuple[str, bytes]] = set()
        for entry in facts.log:
            if edit := facts.edits.get(entry.id):
                _, fields = choice(edit.action)
                if "content" in fields:
                    self._pinned_at.setdefault(fields["content"]["cid"].value, entry.seq)
                    self._written.add((entry.author, fields["content"]["cid"].value))

    def spans(self, author: str | None, key: bytes | None) -> list[Span]:
        if (author, key) not in self._spans:
            edges = [*self._edges(author, key), inf]
            self._spans[author, key] = [
                (int(a), b) for a, b in zip(edges[::2], edges[1::2], strict=False)
            ]
        return self._spans[author, key]

    def _edges(self, author: str | None, key: bytes | None) -> Iterator[float]:
        public = member = revoked = may = False
        for entry in self._changes:
            match entry.effect:
                case {"found": effect}:
                    public, member = effect["profile"]["public"], entry.author == author
                case {"profile": effect}:
                    public = effect["profile"]["public"]
                case {"standing": effect} if effect["did"] == author:
                    member = effect["to"] == "active"
                case {"revokeKey": effect} if (entry.author, effect["key"]) == (author, key):
                    revoked = True
            if may != (public or (member and not revoked)):
                may = not may
                yield entry.seq

    def check(self) -> None:
        facts = self.facts
        let_in: dict[int, float] = {}
        for request in [*facts.feeds, *facts.calls]:
            let_in[request.connection] = min(let_in.get(request.connection, inf), request.sent)
        for feed in facts.feeds:
            for time, frame in frames_of(feed):
                self.check_served(feed, feed.sent, time, header(frame)["last"], not feed.final)
            if feed.heads:
                self.check_served(feed, feed.sent, feed.heads[0][1], 0, not feed.final)
            for time, name, payload in feed.messages:
                if name == "ended":
                    self.check_refused(feed, time, payload["problem"]["error"])
        for asked in facts.summaries:
            for time, name, payload in asked.messages:
                if name == "ended":
                    self.check_refused(asked, time, payload["problem"]["error"])
            given = (payload for _, name, payload in asked.messages if name == "summary")
            for (sent, received, _), summary in zip(asked.heads, given, strict=True):
                self.check_served(asked, sent, received, summary["last"], may_lag=False)
        for call in facts.calls:
            if call.output and facts.is_leavers_offer(call, call.output):
                self.check_offer(call, call.output)
            elif call.output:
                stale = call.output["stale"]
                since = let_in[call.connection] if stale else call.sent
                self.check_served(call, since, call.received, self.newest(call, call.output), stale)
            else:
                self.check_refused(call, call.received, call.error)

    def check_offer(self, call: Call, output: Map) -> None:
        """It needs a key that is not revoked, and gets only what it wrote, with no reasons."""
        known, revocation = self.facts.at_least(call.sent), {"revokeKey": {"key": call.key}}
        is_public = any(known < end for _, end in self.spans(None, None))
        is_revoked = any(
            (entry.author, entry.effect) == (call.author, revocation) and entry.seq <= known
            for entry in self._changes
        )
        asked = {ref["uri"] for ref in call.input.get("refs", [])}
        is_own = all(body["uri"] in asked for body in output.get("bodies", []))
        versions = [cid_of(body["bytes"]) for body in output.get("bodies", [])]
        versions += [call.input["post"]["cid"]] if output.get("parts") else []
        is_own &= all((call.author, cid.value) in self._written for cid in versions)
        tells_more = any(output[key] for key in output.keys() - OFFER_FIELDS)
        right = is_public or (is_own and not (is_revoked or tells_more))
        self.facts.expect(Promise.PRIVACY, right, "{} gave a leaver {}", describe(call), output)
        self.facts.report.seen["offers by leavers"] += 1

    def newest(self, call: Call, output: Map) -> int:
        """The last entry that a reply tells of. Its bodies may be newer than its number."""
        seqs = [output["seq"], header(output["frame"])["last"] if "frame" in output else 0]
        if call.method == "getSummary":
            seqs.append(decode(output["signed"]["bytes"])["summary"]["head"]["seq"])
        cids = [cid_of(body["bytes"]) for body in output.get("bodies", [])]
        if any("bytes" in part for part in output.get("parts", [])):
            cids.append(call.input["post"]["cid"])
        return int(max(*seqs, *(self._pinned_at.get(cid.value, 0) for cid in cids)))

    def is_unvouched(self, request: Request, seq: float) -> bool:
        """No root key vouches in a run, so after a loss a device needs a first join or a waiver."""
        is_device = request.key is not None and did_of(request.key) != request.author
        return is_device and seq < min(self._trusted[None], self._trusted.get(request.author, inf))

    def check_served(
        self, request: Request, since: float, received: float, seq: int, may_lag: bool
    ) -> None:
        """The reader had a right at some time from `since`, which lasted up to entry `seq`.

        A server that lags cannot know that a group has turned private, and may serve what anyone
        could read before. A fresh reply has no such excuse, nor has any server at the end.
        """
        first, last = self.facts.at_least(since), self.facts.at_most(received)
        spans = [span for span in self.spans(request.author, request.key) if first < span[1]]
        spans += self.spans(None, None) if may_lag else []
        is_doubted = last < self._reopened and request.author not in self._awaited
        if is_doubted or self.is_unvouched(request, last):
            spans = self.spans(None, None)
        right = any(start <= last and seq <= end for start, end in spans)
        what = "{} served up to {} to {}, whose rights are {}; {} was known"
        about = (describe(request), seq, request.author, self.spans(request.author, request.key))
        self.facts.expect(Promise.PRIVACY, right, what, *about, first)

    def check_refused(self, request: Request, received: float, error: str | None) -> None:
        """Only `Unavailable` may be said to someone who had the right all along."""
        self.facts.report.seen[f"reads {error}"] += 1
        if error == "Unavailable" or (request.author is None and error != "NotFound"):
            return
        is_shut_out = self.facts.may_recall_revoking(request.author, request.key)
        first, last = self.facts.at_least(request.sent), self.facts.at_most(received)
        is_shut_out |= first < self._reopened or self.is_unvouched(request, first)
        spans = self.spans(None, None) if is_shut_out else self.spans(request.author, request.key)
        wrong = error == "NotFound" or any(start <= first and last < end for start, end in spans)
        what = "{} said {} to {}, whose rights are {}; {} was known"
        about = (describe(request), error, request.author, spans, first)
        self.facts.expect(Promise.VIEWS, not wrong, what, *about)
