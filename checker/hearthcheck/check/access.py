"""A private group is served to its current members, and to nobody else."""

from collections.abc import Iterator
from math import inf

from ..history import Request
from .facts import Facts, describe, frames_of, header
from .report import Promise

Span = tuple[int, float]
"""The entry that gave a right, and the one that ended it."""


class Access:
    def __init__(self, facts: Facts) -> None:
        self.facts = facts
        kinds = {"found", "profile", "standing", "revokeKey"}
        self._changes = [entry for entry in facts.log if kinds & entry.effect.keys()]
        self._spans: dict[tuple[str | None, bytes | None], list[Span]] = {}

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
                self.check_served(feed, feed.sent, time, header(frame)["last"])
            if feed.heads:
                self.check_served(feed, feed.sent, feed.heads[0][1], 0)
            for time, name, payload in feed.messages:
                if name == "ended":
                    self.check_refused(feed, time, payload["problem"]["error"])
        for call in facts.calls:
            if call.output:
                since = let_in[call.connection] if call.output["stale"] else call.sent
                last = header(call.output["frame"])["last"] if "frame" in call.output else 0
                self.check_served(call, since, call.received, max(last, call.output["seq"]))
            else:
                self.check_refused(call, call.received, call.error)

    def check_served(self, request: Request, since: float, received: float, seq: int) -> None:
        """The reader had a right at some time from `since`, which lasted up to entry `seq`.

        A server that lags may take the group for public still, and serve what was public.
        """
        first, last = self.facts.at_least(since), self.facts.at_most(received)
        own = [span for span in self.spans(request.author, request.key) if first < span[1]]
        right = any(start <= last and seq <= end for start, end in [*own, *self.spans(None, None)])
        what = "{} served up to {} to {}, whose rights are {}; {} was known"
        about = (describe(request), seq, request.author, self.spans(request.author, request.key))
        self.facts.expect(Promise.PRIVACY, right, what, *about, first)

    def check_refused(self, request: Request, received: float, error: str | None) -> None:
        """Only `Unavailable` may be said to someone who had the right all along."""
        self.facts.report.seen[f"reads {error}"] += 1
        if error == "Unavailable" or (request.author is None and error != "NotFound"):
            return
        first, last = self.facts.at_least(request.sent), self.facts.at_most(received)
        spans = self.spans(request.author, request.key)
        wrong = error == "NotFound" or any(start <= first and last < end for start, end in spans)
        what = "{} said {} to {}, whose rights are {}; {} was known"
        about = (describe(request), error, request.author, spans, first)
        self.facts.expect(Promise.VIEWS, not wrong, what, *about)
