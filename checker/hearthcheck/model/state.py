"""A group's pages, and how an entry changes them (docs/protocol/state.md)."""

from bisect import insort
from collections.abc import Sequence
from enum import IntEnum
from typing import Any, NamedTuple

from .formats import Map, choice, encode, labelled, post_uri, present, sha256
from .roots import state_root
from .seal import take_step

ROWS = 64
REACTORS = 1024
UNPINNED_PLACES = 500
NAME_PAGES = 1024
AUDIT_ENTRIES = 256
AUDIT_PAGES = 4096
MINUTE_MS = 60_000
AUDITED = (
    "profile", "owner", "door", "createInvite", "revokeInvite", "channel", "closeChannel",
    "limitChannel", "role", "assignRole", "timeout", "hide",
)  # fmt: skip

Row = list[Any]
At = Sequence[int]
"""A post's channel and index."""

DID, STANDING, SINCE, ROLES, ROLES_CHANGED, TIMEOUT = range(6)
INDEX, RETRACTED, HIDDEN, REVISION, REPLIES, REACTIONS = range(6)


class Entry(NamedTuple):
    seq: int
    time: int
    id: bytes
    author: str
    effect: Map

    @property
    def channel(self) -> int | None:
        """The channel in whose section of a frame it travels."""
        name, effect = choice(self.effect)
        return int(effect[0][0]) if name in ("post", "revise", "react") else None


class Kind(IntEnum):
    CORE = 0
    MEMBERS = 1
    COUNT = 2
    TIMELINE = 3
    MARKS = 4
    REACTORS = 5
    NAMES = 6
    AUDIT = 7
    AUDIT_INDEX = 8


def path(kind: Kind, channel: int = 0, row: int = 0, part: int = 0) -> bytes:
    return (kind << 60 | channel << 48 | row << 16 | part).to_bytes(8)


def find(rows: Sequence[Any], field: str | int, value: object) -> Any:
    """The first row whose `field` has this value, or None."""
    return next((row for row in rows if row[field] == value), None)


def names_path(did: str) -> bytes:
    return path(Kind.NAMES, row=int.from_bytes(sha256(did.encode())[:2]) % NAME_PAGES)


def new_mark(index: int) -> Row:
    return [index, None, None, None, 0, []]


class State:
    def __init__(self) -> None:
        self.core: Map = {}
        self._pages: dict[bytes, Any] = {path(Kind.CORE): self.core}
        self._hashes: dict[bytes, bytes] = {}

    def page(self, key: bytes) -> bytes | None:
        return encode(self._pages[key]) if key in self._pages else None

    def root(self) -> bytes:
        for key in self._pages.keys() - self._hashes.keys():
            self._hashes[key] = labelled("page", encode(self._pages[key]))
        return state_root(self._hashes)

    def member(self, number: int) -> Row:
        row: Row = self._pages[path(Kind.MEMBERS, row=number // ROWS)][number % ROWS]
        return row

    def count(self, channel: int) -> int:
        count: int = self._pages.get(path(Kind.COUNT, channel), 0)
        return count

    def mark(self, at: At) -> Row:
        marks = self._pages.get(path(Kind.MARKS, at[0], at[1] // ROWS), [])
        return find(marks, INDEX, at[1]) or new_mark(at[1])

    def reactors(self, at: At, member: int) -> Row:
        rows: Row = self._pages.get(path(Kind.REACTORS, at[0], at[1], member // REACTORS), [])
        return rows

    def name(self, did: str) -> str:
        names: dict[str, str] = dict(self._pages.get(names_path(did), []))
        return names.get(did, "")

    def hiding_ban(self, did: str) -> int | None:
        ban = find(self.core["hidden"], "did", did)
        return int(ban["seq"]) if ban else None

    def shown(self, at: At, reaction: Row) -> int:
        """A reaction's count, without the givers whom a ban hides."""
        emoji, count, listed = reaction
        hidden = [ban["member"] for ban in self.core["hidden"] if "member" in ban]
        gone = [it for it in hidden if it in listed or [it, emoji] in self.reactors(at, it)]
        return int(count) - len(gone)

    def takes_room(self, reaction: Row) -> bool:
        """Whether the mark alone shows that it has a giver whom no ban hides."""
        _, count, listed = reaction
        hidden = {ban["member"] for ban in self.core["hidden"] if "member" in ban}
        return bool(count > len(hidden) or set(listed) - hidden)

    def post(self, at: At) -> Map:
        """The post as `getPosts` shows it, but `available` stands for `unavailable` too."""
        timeline = self._pages[path(Kind.TIMELINE, at[0], at[1] // ROWS)]
        seq, time, post, owner, cid, _, parent = timeline[at[1] % ROWS]
        _, retracted, hidden, revision, replies, reactions = self.mark(at)
        hidden = hidden or self.hiding_ban(owner)
        return present(
            uri=post_uri(owner, post),
            cid=revision[1] if revision else cid,
            version=revision[0] if revision else post,
            seq=seq,
            index=at[1],
            time=time,
            parent=parent,
            replies=replies,
            reactions=[
                {"emoji": it[0], "count": n} for it in reactions if (n := self.shown(at, it))
            ],
            status="retracted" if retracted else "hidden" if hidden else "available",
        )

    def apply(self, entry: Entry) -> None:
        name, effect = choice(entry.effect)
        if name in AUDITED or (name == "standing" and effect["did"] != entry.author):
            self._audit(entry)
        if "ends" in effect:
            core = self._touch(path(Kind.CORE))
            core["invites"] = [it for it in core["invites"] if it["id"] not in effect["ends"]]
        match name:
            case "name":
                rows = self._touch(names_path(entry.author))
                rows[:] = [row for row in rows if row[DID] != entry.author]
                if effect["name"]:
                    insort(rows, [entry.author, effect["name"]])
            case "post" | "revise" | "react" | "hide" | "retract":
                self._change_post(entry, name, effect)
            case "standing" | "assignRole" | "timeout":
                self._change_member(entry, name, effect)
            case "pin" | "unpin":
                self._change_list(entry, name, effect)
            case "abandon" if "seal" in effect:
                take_step(self._touch(path(Kind.CORE)), entry.seq, entry.author, effect["seal"])
            case "abandon" | "revokeKey":
                pass
            case _:
                self._change_core(entry, name, effect)

    def _touch(self, key: bytes) -> Any:
        self._hashes.pop(key, None)
        return self._pages.setdefault(key, [])

    def _touch_mark(self, at: At) -> Row:
        marks = self._touch(path(Kind.MARKS, at[0], at[1] // ROWS))
        if find(marks, INDEX, at[1]) is None:
            insort(marks, new_mark(at[1]))
        return self.mark(at)

    def _audit(self, entry: Entry) -> None:
        page = entry.seq // AUDIT_ENTRIES
        self._touch(path(Kind.AUDIT, row=page)).append(list(entry))
        index = self._touch(path(Kind.AUDIT_INDEX, row=page // AUDIT_PAGES))
        if page not in index:
            index.append(page)

    def _change_core(self, entry: Entry, name: str, effect: Map) -> None:
        core = self._touch(path(Kind.CORE))
        version = {"id": entry.id, "seq": entry.seq}
        match name:
            case "found":
                core.update(effect, profileVersion=version, owner=0, known=1, active=1)
                core.update(channels=[], roles=[], invites=[], lists=[], hidden=[])
                core["door"] = {
                    "approval": False,
                    "joinsPerMinute": 0,
                    "recent": [],
                    "requests": [],
                }
                self._touch(path(Kind.MEMBERS)).append([entry.author, "active", 1, [], None, None])
            case "profile":
                core.update(effect, profileVersion=version)
            case "door":
                core["door"].update(effect)
                if not effect["joinsPerMinute"]:
                    core["door"]["recent"] = []
            case "limitChannel":
                read_only = entry.seq if effect["readOnly"] else None
                core["channels"][effect["channel"]].update(readOnly=read_only, slow=effect["slow"])
            case "owner":
                core["owner"] = number = effect["member"]
                if effect.get("lifts"):
                    self._touch(path(Kind.MEMBERS, row=number // ROWS))
                    self.member(number)[TIMEOUT] = None
            case "createInvite":
                core["invites"] = [i for i in core["invites"] if i["expires"] > entry.time]
                core["invites"].append({"id": entry.id, **effect})
            case "revokeInvite":
                core["invites"].remove(find(core["invites"], "id", effect["invite"]))
            case "channel":
                if effect["channel"] == len(core["channels"]):
                    core["channels"].append(
                        {"id": entry.id, "closed": None, "readOnly": None, "slow": 0}
                    )
                core["channels"][effect["channel"]].update(name=effect["name"], version=version)
            case "closeChannel":
                core["channels"][effect["channel"]]["closed"] = entry.seq
            case "role":
                if effect["role"] == len(core["roles"]):
                    core["roles"].append({"id": entry.id})
                core["roles"][effect["role"]].update(spec=effect["spec"], version=version)
            case _:
                raise ValueError(f"entry {entry.seq} has the unknown effect {name}")

    def _change_member(self, entry: Entry, name: str, effect: Map) -> None:
        number = effect["member"]
        rows = self._touch(path(Kind.MEMBERS, row=number // ROWS))
        if name == "standing" and effect["from"] is None:
            rows.append([effect["did"], None, None, [], None, None])
        row = rows[number % ROWS]
        if name == "timeout":
            row[TIMEOUT] = [effect["until"], entry.seq]
        elif name == "assignRole":
            row[ROLES] = sorted({*row[ROLES]} ^ {effect["role"]})
            row[ROLES_CHANGED] = entry.seq
        else:
            row[STANDING:TIMEOUT] = [effect["to"], entry.seq, [], None]
            self._note_standing(entry, effect)

    def _note_standing(self, entry: Entry, effect: Map) -> None:
        core, did = self._touch(path(Kind.CORE)), effect["did"]
        core["known"] += effect["from"] is None
        core["active"] += (effect["to"] == "active") - (effect["from"] == "active")
        if invite := find(core["invites"], "id", effect["invite"]):
            invite["uses"] -= 1
            if invite["uses"] == 0:
                core["invites"].remove(invite)
        core["hidden"] = [ban for ban in core["hidden"] if ban["did"] != did]
        if effect.get("hides"):
            member = effect["member"] if effect.get("hidesReactions") else None
            ban = present(did=did, seq=entry.seq, member=member)
            insort(core["hidden"], ban, key=lambda ban: ban["did"])
        door = core["door"]
        door["requests"] = [request for request in door["requests"] if request["did"] != did]
        if effect["to"] == "requested":
            door["requests"].append({"did": did, "time": entry.time})
        if (
            door["joinsPerMinute"]
            and did == entry.author
            and effect["to"] in ("active", "requested")
        ):
            door["recent"] = [time for time in door["recent"] if time > entry.time - MINUTE_MS]
            door["recent"].append(entry.time)

    def _change_list(self, entry: Entry, name: str, effect: Map) -> None:
        lists = self._touch(path(Kind.CORE))["lists"]
        if find(lists, "name", effect["list"]) is None:
            lists.append({"name": effect["list"], "places": []})
        places = find(lists, "name", effect["list"])["places"]
        old = find(places, "post", effect["post"])
        if name == "unpin":
            old["unpinned"] = entry.seq
            unpinned = [place for place in places if place["unpinned"]]
            if len(unpinned) > UNPINNED_PLACES:
                places.remove(min(unpinned, key=lambda place: place["unpinned"]))
            return
        below = find(places, "post", effect["below"])
        new = {"post": effect["post"], "at": effect["at"], "unpinned": None}
        places.insert(places.index(below) + 1 if below else 0, new)
        places[:] = [place for place in places if place is not old]

    def _change_post(self, entry: Entry, name: str, effect: Any) -> None:
        match name:
            case "post":
                (channel, index), cid, size, parent = effect
                self._touch(path(Kind.COUNT, channel))
                self._pages[path(Kind.COUNT, channel)] = index + 1
                wrapper = [entry.seq, entry.time, entry.id, entry.author, cid, size, parent]
                self._touch(path(Kind.TIMELINE, channel, index // ROWS)).append(wrapper)
                if parent is not None:
                    self._touch_mark([channel, parent])[REPLIES] += 1
            case "revise":
                at, _, cid, size = effect
                mark = self._touch_mark(at)
                history = mark[REVISION][3] if mark[REVISION] else []
                mark[REVISION] = [entry.id, cid, size, [*history, entry.seq]]
            case "react":
                self._react(*effect)
            case "hide" if "clears" in effect:
                self._clear(effect["at"], **effect["clears"])
            case "hide":
                self._touch_mark(effect["at"])[HIDDEN] = entry.seq if effect["on"] else None
            case "retract" if effect["at"] is not None:
                self._touch_mark(effect["at"])[RETRACTED] = entry.seq

    def _clear(self, at: At, emojis: list[str], pages: list[int]) -> None:
        mark = self._touch_mark(at)
        mark[REACTIONS] = [it for it in mark[REACTIONS] if it[0] not in emojis]
        for page in pages:
            rows = self._touch(path(Kind.REACTORS, at[0], at[1], page))
            rows[:] = [row for row in rows if row[1] not in emojis]

    def _react(self, at: At, member: int, emoji: str, on: bool, overflow: bool) -> None:
        reactions = self._touch_mark(at)[REACTIONS]
        if find(reactions, 0, emoji) is None:
            reactions.append([emoji, 0, []])
        reaction = find(reactions, 0, emoji)
        reaction[1] += 1 if on else -1
        if reaction[1] == 0:
            reactions.remove(reaction)
        listed: Row = reaction[2]
        item: object = member
        if overflow:
            listed = self._touch(path(Kind.REACTORS, at[0], at[1], member // REACTORS))
            item = [member, emoji]
        if on:
            insort(listed, item)
        else:
            listed.remove(item)
