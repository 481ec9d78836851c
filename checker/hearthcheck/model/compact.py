"""Rebuilds a plain frame from a compact one (docs/protocol/compact-frames.md)."""

import base64
import io
from collections import defaultdict
from itertools import count

from cbor2 import CBORTag

from .formats import CID_PREFIX, Map, cid_of, decode, encode, present, sha256
from .state import Entry

MARK = b"\x01"
WHOLE, POST, REVISE, REACT, RETRACT, GAP, RETRACT_UNPLACED = range(7)
NEW_AUTHOR, NEW_TIME = 0x08, 0x10
HAS_BODY, HAS_PARENT, IS_NEXT = IS_ON, OVERFLOWS, NEW_EMOJI = 0x20, 0x40, 0x80
WARRANT_SLOT = 0xFFFF


class Fields:
    """Bytes that are read from the front."""

    def __init__(self, data: bytes) -> None:
        self._data, self._size = io.BytesIO(data), len(data)

    def __bool__(self) -> bool:
        return self._data.tell() < self._size

    def take(self, size: int) -> bytes:
        if len(taken := self._data.read(size)) < size:
            raise ValueError("a compact frame is cut short")
        return taken

    def number(self) -> int:
        number = 0
        for shift in count(step=7):
            [byte] = self.take(1)
            number |= (byte & 0x7F) << shift
            if byte < 0x80:
                break
        return number

    def moved(self, base: int) -> int:
        """Reads a difference, and adds it to `base`."""
        half, is_negative = divmod(self.number(), 2)
        return (base + (-half - 1 if is_negative else half)) % (1 << 64)

    def string(self) -> bytes:
        return self.take(self.number())

    def slot(self) -> int:
        return int.from_bytes(self.take(2))

    def id(self, base: int) -> bytes:
        return self.moved(base).to_bytes(8) + self.take(20)


class Expander:
    """What one feed has been told of authors and of the signing key."""

    def __init__(self, group: bytes) -> None:
        self.group = group
        self.authors: dict[int, str] = {}
        self.warrant: Map | None = None

    def expand(self, message: bytes) -> Map:
        fields = Fields(message[5:])
        sig = fields.take(64)
        epoch, first, span, entry_count, _ = (fields.number() for _ in range(5))
        contents = Fields(fields.string())
        self._define(fields)
        hashes: dict[int | None, bytes] = {
            contents.number(): contents.take(32) for _ in range(contents.number())
        }
        rows = Rows(contents, self.authors, first)
        if sum(map(len, rows.entries.values())) != entry_count:
            raise ValueError("a compact frame miscounts its entries")
        hashes |= {channel: sha256(encode(entries)) for channel, entries in rows.entries.items()}
        channels = sorted(hashes, key=lambda channel: -1 if channel is None else channel)
        header = {"v": 1, "group": self.group, "epoch": epoch, "first": first, "last": first + span}
        header["sections"] = [[channel, hashes[channel]] for channel in channels]
        return {
            "header": present(bytes=encode(header), sig=sig, by=self.warrant),
            "sections": [rows.section(channel) for channel in channels if channel in rows.entries],
        }

    def _define(self, fields: Fields) -> None:
        while fields:
            if (slot := fields.slot()) != WARRANT_SLOT:
                self.authors[slot] = "did:key:z6Mk" + base64.b64encode(fields.take(33)).decode()
            elif fields:
                serial = int.from_bytes(fields.take(4))
                self.warrant = {"serial": serial, "key": fields.take(32), "sig": fields.take(64)}
            else:
                self.warrant = None


class Rows:
    """The entries and bodies of one frame, by channel."""

    def __init__(self, fields: Fields, authors: dict[int, str], first: int) -> None:
        self.entries: dict[int | None, list[bytes]] = defaultdict(list)
        self.bodies: dict[int | None, list[tuple[int, bytes]]] = defaultdict(list)
        self._fields, self._authors, self._slots = fields, authors, Fields(fields.string())
        self._seq, self._time, self._author, self._emoji = first, 0, "", ""
        self._created: int | None = None
        self._next_indexes = [0] * 16
        while fields:
            self._read_row(*fields.take(1))

    def section(self, channel: int | None) -> Map:
        bodies = encode(self.bodies[channel]) if channel in self.bodies else None
        return present(channel=channel, entries=encode(self.entries[channel]), bodies=bodies)

    def _read_row(self, flags: int) -> None:
        if flags & 7 == GAP:
            self._seq += self._fields.number()
            return
        encoded = self._fields.string() if flags & 7 == WHOLE else self._entry(flags)
        self.entries[Entry(*decode(encoded)).channel].append(encoded)
        self._seq += 1

    def _entry(self, flags: int) -> bytes:
        fields = self._fields
        if flags & NEW_AUTHOR:
            self._author = self._authors[self._slots.slot()]
        if flags & NEW_TIME:
            self._time = fields.moved(self._time)
        id = fields.id(self._time * 1000 if self._created is None else self._created)
        self._created = int.from_bytes(id[:8])
        return encode([self._seq, self._time, id, self._author, self._effect(flags, self._created)])

    def _effect(self, flags: int, created: int) -> Map:
        fields, kind = self._fields, flags & 7
        if kind == RETRACT_UNPLACED:
            return {"retract": {"post": fields.id(created), "at": None}}
        channel = fields.number()
        base = self._next_indexes[channel % 16]
        index = base if kind == POST and flags & IS_NEXT else fields.moved(base)
        self._next_indexes[channel % 16] = max(base, index + 1)
        at = [channel, index]
        if kind == POST:
            parent = fields.moved(index) if flags & HAS_PARENT else None
            return {"post": [at, *self._content(flags, channel), parent]}
        if kind == REVISE:
            return {"revise": [at, fields.id(created), *self._content(flags, channel)]}
        if kind == RETRACT:
            return {"retract": {"post": fields.id(created), "at": at}}
        member = fields.number()
        if flags & NEW_EMOJI:
            self._emoji = fields.string().decode()
        return {"react": [at, member, self._emoji, bool(flags & IS_ON), bool(flags & OVERFLOWS)]}

    def _content(self, flags: int, channel: int) -> tuple[CBORTag, int]:
        if not flags & HAS_BODY:
            size = self._fields.number()
            return CBORTag(42, CID_PREFIX + self._fields.take(32)), size
        body = self._fields.string()
        self.bodies[channel].append((self._seq, body))
        return cid_of(body), len(body)
