"""What clients sent and got, unjudged. Times are seconds on one monotonic clock."""

import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import cbor2

from .model.formats import Map
from .model.rules import Edit


@dataclass
class Answer:
    """What one submission of an edit got. `answer` is None if it got nothing."""

    edit: bytes
    server: str
    sent: float
    received: float
    answer: Map | None
    damaged: bool = False
    """The run's signature was spoiled on purpose."""
    connection: int = 0


@dataclass
class Request:
    """Who asked which server about a group. `author` and `key` are those of a sound pass."""

    server: str
    connection: int
    group: bytes
    author: str | None
    key: bytes | None
    sent: float


@dataclass
class Call(Request):
    method: str
    input: Map
    received: float
    output: Map | None
    error: str | None
    final: bool = False
    """Made once every edit had a verdict and every fault had ended."""


@dataclass
class Feed(Request):
    after: int
    channels: list[int] | None
    messages: list[tuple[float, str, Map]] = field(default_factory=list)
    """Each frame, checkpoint and end, with its time of arrival."""
    heads: list[tuple[float, float, int]] = field(default_factory=list)
    """When a probe was sent, when it was answered, and with which number."""
    final: bool = False
    rests: bool = False
    """Its heads came by polls, which mostly let it rest."""
    compact: int = 0
    """How many of its frames came compact."""


@dataclass
class Summaries(Feed):
    """What polls said of a group that the connection did not follow."""

    members: list[str] = field(default_factory=list)
    share: int = 4
    lot: int = 0


@dataclass
class Outage:
    """A time in which these servers could reach no majority."""

    servers: list[str]
    start: float
    end: float
    restarted: bool = False
    """They had reached none since they started."""


@dataclass
class Residue:
    """The edits whose text was in a node's file at the end."""

    server: str
    file: str
    edits: list[bytes]


@dataclass
class Payment:
    """The host's word that ended an owner's debt for a text."""

    edit: bytes
    server: str
    received: float
    word: str
    """What `keepTexts` said, or `paid` for a `#paid`."""
    has_file: bool
    """The host also confirmed the file that the text pins."""
    connection: int = 0


@dataclass
class Want:
    """A server asked a connection for bodies of these members."""

    server: str
    connection: int
    owners: list[str]


@dataclass
class Observation:
    """What the run judged for itself, such as a process that died."""

    promise: str
    held: bool
    what: str


@dataclass(repr=False)  # `asyncio.run` would build it as it ends, which takes gigabytes.
class History:
    servers: list[str] = field(default_factory=list)
    """The nodes and relays that run at the end."""
    epoch: int = 0
    """A history lies in one epoch."""
    survived: dict[bytes, int] = field(default_factory=dict)
    """After a disaster, the last entry of each group that was left."""
    revocations: list[bytes] = field(default_factory=list)
    """After a disaster, the revocations of keys that a surviving disk may have heard of."""
    unix_zero: float = field(default_factory=lambda: time.time() - time.monotonic())
    """The Unix time at which the history's clock showed 0."""
    texts: dict[str, bytes] = field(default_factory=dict)
    """The edit that each text's digits belong to."""
    uncached: list[bytes] = field(default_factory=list)
    edits: list[Edit] = field(default_factory=list)
    answers: list[Answer] = field(default_factory=list)
    calls: list[Call] = field(default_factory=list)
    feeds: list[Feed] = field(default_factory=list)
    summaries: list[Summaries] = field(default_factory=list)
    outages: list[Outage] = field(default_factory=list)
    residues: list[Residue] = field(default_factory=list)
    observations: list[Observation] = field(default_factory=list)
    away: list[str] = field(default_factory=list)
    """The members who send their edits, but are never there to be asked for a text."""
    payments: list[Payment] = field(default_factory=list)
    wants: list[Want] = field(default_factory=list)
    held: dict[int, list[str]] = field(default_factory=dict)
    """The members whose bodies each connection offered."""
    zones: dict[str, str] = field(default_factory=dict)
    """Each node's zone, if they have any."""
    replicas: dict[bytes, list[str]] = field(default_factory=dict)
    """The nodes that hold each group at the end."""
    cached: list[Residue] = field(default_factory=list)
    """What the nodes had once the debts were paid, and before everything was read."""

    def groups(self) -> list[bytes]:
        return list(dict.fromkeys(edit.group for edit in self.edits))

    def saved(self) -> dict[bytes, int]:
        """The number that each edit was acknowledged with."""
        said = ((one.edit, one.answer or {}) for one in self.answers)
        return {edit: answer["saved"] for edit, answer in said if "saved" in answer}

    def first_sent(self) -> dict[bytes, float]:
        """When a sound copy of each edit first left."""
        answers = sorted(self.answers, key=lambda answer: answer.sent, reverse=True)
        return {answer.edit: answer.sent for answer in answers if not answer.damaged}

    def observe(self, promise: str, held: object, what: str) -> None:
        self.observations.append(Observation(promise, bool(held), what))

    def save(self, file: Path) -> None:
        records = {name: list(map(vars, getattr(self, name))) for name in RECORDS}
        with file.open("wb") as out:
            cbor2.dump(vars(self) | records, out)

    @staticmethod
    def load(file: Path) -> "History":
        with file.open("rb") as kept:
            lists = cbor2.load(kept)
        for name, kind in RECORDS.items():
            lists[name] = [kind(**fields) for fields in lists[name]]
        return History(**lists)

    def add_outages(self, lines: str) -> None:
        """Each line is `START END SERVER...` in Unix seconds. With no server, it is all of them."""
        asked = {answer.server for answer in self.answers} | {feed.server for feed in self.feeds}
        asked |= {call.server for call in self.calls}
        for start, end, *servers in filter(None, map(str.split, lines.splitlines())):
            if unknown := set(servers) - asked:
                raise ValueError(f"no client reached {', '.join(unknown)}")
            first, last = float(start) - self.unix_zero, float(end) - self.unix_zero
            self.outages.append(Outage(servers or sorted(asked), first, last))

    def add_disk(self, server: str, found: Mapping[str, Sequence[str]]) -> None:
        self.residues += self.residues_in(server, found)

    def residues_in(self, server: str, found: Mapping[str, Sequence[str]]) -> list[Residue]:
        """`found` has the digits of the texts in each of a node's files, of any run."""
        return [
            Residue(server, file, edits)
            for file, texts in found.items()
            if (edits := [self.texts[digits] for digits in texts if digits in self.texts])
        ]


RECORDS: dict[str, type] = {
    "edits": Edit,
    "answers": Answer,
    "calls": Call,
    "feeds": Feed,
    "summaries": Summaries,
    "outages": Outage,
    "residues": Residue,
    "observations": Observation,
    "payments": Payment,
    "wants": Want,
    "cached": Residue,
}
