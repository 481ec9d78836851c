"""What the history says of one group: its log, its verdicts, and when each number was known."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterator
from itertools import accumulate

from ..history import Call, Feed, History, Request
from ..model.formats import Map, decode, host_signed
from ..model.state import Entry
from .report import Promise, Report


def header(frame: Map) -> Map:
    decoded: Map = decode(frame["header"]["bytes"])
    return decoded


def entries_in(frame: Map) -> Iterator[bytes]:
    for section in frame["sections"]:
        yield from decode(section["entries"])


def frames_of(feed: Feed) -> list[tuple[float, Map]]:
    return [(time, payload) for time, name, payload in feed.messages if name == "frame"]


def describe(request: Request) -> str:
    what = request.method if isinstance(request, Call) else "a feed"
    return f"{what} of {request.group.hex()[:8]} from {request.server} at {request.sent:.3f}"


class Facts:
    def __init__(self, history: History, group: bytes, report: Report) -> None:
        self.group, self.report, self.expect = group, report, report.expect
        self.epoch = history.epoch
        self.edits = {edit.id: edit for edit in history.edits if edit.group == group}
        self._old_revocations = [self.edits[id] for id in history.revocations if id in self.edits]
        self.answers = [answer for answer in history.answers if answer.edit in self.edits]
        self.calls = [call for call in history.calls if call.group == group]
        self.feeds = [feed for feed in history.feeds if feed.group == group]
        self.summaries = [asked for asked in history.summaries if asked.group == group]
        self.replies = [(call, call.output) for call in self.calls if call.output]
        self.host: bytes = history.edits[0].action["found"]["host"]

        self.first_sent = history.first_sent()
        self.verdicts: dict[bytes, Map] = {}
        self.decided: dict[bytes, float] = {}
        """When each edit's verdict was first received."""
        for answer in sorted(self.answers, key=lambda answer: answer.received):
            said = answer.answer or {}
            if not answer.damaged and said.keys() & {"saved", "rejected"}:
                self.verdicts.setdefault(answer.edit, said)
                self.decided.setdefault(answer.edit, answer.received)

        self.encoded = self._read_log()
        self.log = [Entry(*decode(entry)) for entry in self.encoded]
        self.seqs = {entry.id: entry.seq for entry in self.log}

        known = sorted(self._sightings())
        self._known_times = [time for time, _ in known]
        self._known_seqs = list(accumulate((seq for _, seq in known), max))
        sent_times = (self.first_sent.get(entry.id, 0) for entry in self.log)
        self._earliest_times = list(accumulate(sent_times, max))

    def at_least(self, time: float) -> int:
        """The highest number that any client had been shown before `time`."""
        place = bisect_left(self._known_times, time)
        return self._known_seqs[place - 1] if place else 0

    def at_most(self, time: float) -> int:
        """The longest prefix of the log whose edits had all been sent by `time`."""
        return bisect_right(self._earliest_times, time)

    def may_recall_revoking(self, author: str | None, key: bytes | None) -> bool:
        """Whether a node may know of this key's revocation from a log that has since been lost."""
        return any(
            edit.author == author and edit.action["revokeKey"]["key"] == key
            for edit in self._old_revocations
        )

    def is_leavers_offer(self, call: Call, output: Map) -> bool:
        """Whether someone who has gone names their own bodies, and is told where they went."""
        posts = [call.input["post"]] if call.method == "getParts" else []
        refs, seq = call.input.get("refs", posts), output["seq"]
        is_own = refs and all(ref["uri"].startswith(f"at://{call.author}/") for ref in refs)
        if not is_own or output["stale"] or not 0 < seq <= self.at_most(call.received):
            return False
        ends = [entry.effect.get("standing", {}) for entry in self.log[seq - 1 : seq]]
        # Their standing may change during the call, as when a former member asks to join again.
        had_gone = seq <= self.at_least(call.sent)
        return any(
            it.get("did") == call.author
            and it["to"] != "active"
            and (had_gone or it["from"] not in ("active", None))
            for it in ends
        )

    def open(self, label: str, signed: Map, request: Request) -> Map:
        """Checks a signed object's signature, group and epoch, and decodes it."""
        content: Map = decode(signed["bytes"])
        sound = host_signed(self.host, label, signed) and content["group"] == self.group
        self.expect(Promise.SIGNED, sound, "{}: a bad {} signature", describe(request), label)
        what = "{}: a {} of epoch {}"
        current = content["epoch"] == self.epoch
        self.expect(Promise.ONE_LOG, current, what, describe(request), label, content["epoch"])
        return content

    def _read_log(self) -> list[bytes]:
        """The log as it was read at the end: the first copy of each entry, up to any gap."""
        frames = [output["frame"] for c, output in self.replies if c.final and "frame" in output]
        found: dict[int, bytes] = {}
        for frame in frames:
            for entry in entries_in(frame):
                found.setdefault(decode(entry)[0], entry)
        log: list[bytes] = []
        while len(log) + 1 in found:
            log.append(found[len(log) + 1])
        return log

    def _sightings(self) -> Iterator[tuple[float, int]]:
        for id, verdict in self.verdicts.items():
            yield self.decided[id], verdict.get("saved", 0)
        for call, output in self.replies:
            yield call.received, output["seq"]
        for feed in self.feeds:
            yield from ((time, header(frame)["last"]) for time, frame in frames_of(feed))
            yield from ((time, seq) for _, time, seq in feed.heads)
