"""What the members sent and got, unjudged.

Times are Unix seconds. An *era* counts the disasters so far. Members and devices go by their
names, and groups and edits by their ids. A group's state is a flat map of *facts*, such as
`{"public": False, "standing/eve": "banned"}`, so that edits, views and the host can be compared.
"""

import json
from dataclasses import asdict, dataclass, field
from pathlib import Path

PROOF_S = 2.0
"""A server fetches its proof just after a verdict, so it gets this long before it is killed."""

Value = str | int | bool
State = dict[str, Value]


@dataclass
class Edit:
    """An edit that a personal server accepted."""

    id: str
    group: str
    member: str
    device: str
    action: str
    made: float
    names: list[str] = field(default_factory=list)
    """The edits that it cannot do without, such as its channel and its parent."""
    sets: State = field(default_factory=dict)
    text: str | None = None
    lasts_s: float | None = None
    cut_off: bool = False
    """Its server had no host, so a peer may hold it and never learn its verdict."""


@dataclass
class Claim:
    """What a device's outbox said of an edit."""

    time: float
    era: int
    device: str
    edit: str
    group: str
    action: str
    status: str
    seq: int | None = None
    reason: str | None = None
    """The reason for a rejection, or what keeps it pending."""


@dataclass
class Entry:
    """An entry of one era's log. Its number is its place."""

    edit: str
    admitted: float
    seen: float


@dataclass
class Sight:
    """Texts that one request was given. With no device, it showed no pass."""

    sent: float
    received: float
    era: int
    device: str | None
    way: str
    fresh: bool
    """A majority confirmed the reply, and no personal server's cache lay between."""
    texts: list[str]


@dataclass
class Online:
    """A device started with its host's addresses, or was running when an era began."""

    time: float
    era: int
    device: str


@dataclass
class Disaster:
    kind: str
    struck: float


@dataclass
class Audit:
    """What `hearth audit` made of one era's log of a group."""

    era: int
    group: str
    seq: int
    """The last entry that it checked, or the one that is wrong."""
    why: str | None = None
    """What is wrong, if anything."""


@dataclass
class Seal:
    """What a group's seal waited for, when the operator gave up on it."""

    group: str
    awaited: list[str]
    """Devices, or "any of" a member."""
    missing: list[str]
    returned: list[str]
    """The devices that were back."""
    names: list[str] = field(default_factory=list)
    """What all that is waived by."""
    moderating: list[str] = field(default_factory=list)
    """The devices whose moderation it held."""
    ranks: dict[str, int] = field(default_factory=dict)
    """Those of the owner and of the members who had a role."""


@dataclass
class Ending:
    """The last look at everything. Only devices that returned are in it."""

    calm: float = 0
    """When the last member was back, and the last edit written."""
    waited_s: float = 0
    """How long after that it was taken."""
    outboxes: dict[str, list[Claim]] = field(default_factory=dict)
    states: dict[str, State] = field(default_factory=dict)
    """The host's, by group."""
    views: dict[str, dict[str, State]] = field(default_factory=dict)
    """By device and group. One that was refused is `{"error": why}`."""


@dataclass
class Record:
    members: dict[str, str] = field(default_factory=dict)
    """Whose each device is."""
    groups: dict[str, str] = field(default_factory=dict)
    """The name of each group."""
    edits: dict[str, Edit] = field(default_factory=dict)
    revoked: list[str] = field(default_factory=list)
    """The devices that were revoked. Each group that their member joins later is told too."""
    claims: list[Claim] = field(default_factory=list)
    logs: list[dict[str, list[Entry]]] = field(default_factory=lambda: [{}])
    """By era and group."""
    sights: list[Sight] = field(default_factory=list)
    online: list[Online] = field(default_factory=list)
    disasters: list[Disaster] = field(default_factory=list)
    audits: list[Audit] = field(default_factory=list)
    ending: Ending = field(default_factory=Ending)
    seals: list[Seal] = field(default_factory=list)
    reopened: dict[str, float] = field(default_factory=dict)
    """When the operator first ended each group's seal."""
    waived: dict[str, float] = field(default_factory=dict)
    """When the operator first began to waive what each group waited for."""
    unanswered: list[Edit] = field(default_factory=list)
    """The writes that got no reply, and so no id. Their servers may have accepted them."""

    @property
    def era(self) -> int:
        return len(self.logs) - 1

    def save(self, file: Path) -> None:
        file.write_text(json.dumps(asdict(self), indent=1))

    @staticmethod
    def load(file: Path) -> "Record":
        kept = json.loads(file.read_text())
        ending = Ending(**kept["ending"])
        for device, rows in kept["ending"]["outboxes"].items():
            ending.outboxes[device] = [Claim(**row) for row in rows]
        return Record(
            kept["members"],
            kept["groups"],
            {id: Edit(**row) for id, row in kept["edits"].items()},
            kept["revoked"],
            [Claim(**row) for row in kept["claims"]],
            [{g: [Entry(**row) for row in log] for g, log in era.items()} for era in kept["logs"]],
            [Sight(**row) for row in kept["sights"]],
            [Online(**row) for row in kept["online"]],
            [Disaster(**row) for row in kept["disasters"]],
            [Audit(**row) for row in kept["audits"]],
            ending,
            [Seal(**row) for row in kept["seals"]],
            kept["reopened"],
            kept["waived"],
            [Edit(**row) for row in kept.get("unanswered", [])],
        )
