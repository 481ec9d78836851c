"""The verdict on an edit, and the effect of one that is saved (docs/protocol/rules.md).

This is version 6 of the rules, for a group that began under it, and for edits with no attestation.
Of the limits on a group, only that on the different reactions that a post shows is modelled.
"""

from collections.abc import Container
from dataclasses import dataclass, field
from typing import Any

from .formats import Map, choice, labelled, present, verifies
from .seal import (
    CAN_BE_UNDONE,
    MAY_BE_RETURNING,
    Setting,
    Tightened,
    closes,
    is_root,
    outlasts_a_closing,
    step_of,
    strictness,
    subjects,
    tightens,
)
from .sight import LastChanges, Levels, entrance, levels, shuts_the_door
from .state import (
    HIDDEN,
    MINUTE_MS,
    REACTIONS,
    REACTORS,
    RETRACTED,
    REVISION,
    ROLES,
    ROLES_CHANGED,
    SINCE,
    STANDING,
    TIMEOUT,
    At,
    Entry,
    Row,
    State,
    find,
)
from .text import key

LISTED_REACTORS = 32
DIFFERENT_REACTIONS = 32
OWNER_RANK = 1 << 16
NAMING_FIELDS = ("channel", "role", "invite", "post", "parent", "below", "replaces")
NEVER_WAIT = ("retract", "abandon", "revokeKey")
PERMISSIONS = {
    "profile": ("setProfile", "setDoor"),
    "invite": ("createInvite", "revokeInvite", "approve"),
    "channels": ("createChannel", "renameChannel", "closeChannel", "limitChannel"),
    "roles": ("createRole", "changeRole", "assignRole"),
    "remove": ("remove", "timeout"),
    "ban": ("ban",),
    "hide": ("hide", "banAndHide", "clearReaction"),
    "announce": (),
    "pin": ("pin", "movePin", "unpin"),
}
NEEDS = {action: name for name, actions in PERMISSIONS.items() for action in actions}


@dataclass
class Edit:
    """An edit, with what its run says of it."""

    id: bytes
    group: bytes
    author: str
    key: bytes
    after: bytes | None
    action: Map
    first: bytes | None = None
    """If it is a copy, its first sending. A copy or an unchained edit has no `after` here."""
    behind: list[bytes] = field(default_factory=list)
    guards: list[bytes] = field(default_factory=list)

    @property
    def created(self) -> int:
        return int.from_bytes(self.id[:8])

    def names(self) -> list[bytes]:
        """The edits that its action names."""
        _, fields = choice(self.action)
        named = [fields[name] for name in NAMING_FIELDS if name in fields]
        return named + ([fields["invitation"]["invite"]] if "invitation" in fields else [])


@dataclass
class Rejected(Exception):
    reason: str
    cause: int | None = None


class Waiting(Exception):
    """The edit gets a retry: it names one that has no verdict, or its turn has not come."""


def refuse_if(condition: object, reason: str, cause: int | None = None) -> None:
    if condition:
        raise Rejected(reason, cause)


class Group:
    """The pages, and what else the rules need to know of the log."""

    def __init__(self) -> None:
        self.state = State()
        self.saved: dict[bytes, Entry] = {}
        self.numbers: dict[str, int] = {}
        self.only_banned: set[str] = set()
        """Those who have their number from a ban, and have neither joined nor asked to since."""
        self.bars: dict[tuple[str, str, bytes], int | None] = {}
        """By action, author and target: the entry that set the bar, if it was saved."""
        self.turns: dict[tuple[str, int], int] = {}
        """By author and channel: when they last posted under slow mode."""
        self.copies: dict[tuple[str, bytes], int] = {}
        """By author and first sending: the entry of the copy that was saved."""
        self.failed: dict[bytes, Edit] = {}
        """The edits whose rejection counts against a text that they guard."""
        self.tightened = Tightened()
        self.last_changes = LastChanges()
        self.settings: dict[tuple[object, ...], Setting] = {}
        """What has been set since the last loss."""
        self.resumed = 0
        """When an edit last took a step in a seal. One that was created before that may be lost."""

    def note_copy(self, entry: Entry, edit: Edit) -> None:
        if edit.first:
            self.copies[edit.author, edit.first] = entry.seq

    def note_settings(self, entry: Entry, edit: Edit) -> None:
        """Call it before `entry`, which saves `edit`, is applied."""
        if step_of(entry.effect):
            self.resumed = entry.time
        if entry.seq > 1:
            written = min(edit.created // 1000, entry.time)
            for subject, level in Decision(self, edit, entry.time, ()).strictness().items():
                self.settings[subject] = Setting(level, written)
            _, old, new = self.change_by(entry.effect, entry.time)
            self.last_changes.note(old, new, entry.seq, edit.key)

    def change_by(self, effect: Map, time: int) -> tuple[Map, Levels, Levels]:
        """What an effect's author should have seen, and how strict that is before and after."""
        whose = None
        match choice(effect):
            case ("profile", {"profile": given}) | ("door", given):
                values = entrance(self.state.core)
            case "limitChannel", {"channel": whose} as given:
                channel = self.state.core["channels"][whose]
                values = {"readOnly": bool(channel["readOnly"]), "slow": channel["slow"]}
            case "timeout", {"member": whose, "until": end}:
                until, _ = self.state.member(whose)[TIMEOUT] or (0, None)
                values, given = {"until": max(until, time)}, {"until": max(end, time)}
            case _:
                return {}, {}, {}
        return values, levels(values, whose), levels(values | given, whose)

    def note_tightening(self, entry: Entry, edit: Edit) -> None:
        """Call it before `entry`, which saves `edit`, is applied."""
        if entry.seq == 1 or "seal" not in self.state.core:
            return
        decision, now = Decision(self, edit, entry.time, ()), entry.time * 1000
        others = now if "abandon" in entry.effect else min(edit.created, now)
        for subject in subjects(edit.author, decision.name, decision.fields):
            if decision.tightens():
                self.tightened.note(subject, edit.key, edit.created, others)

    def apply(self, entry: Entry) -> None:
        self.state.apply(entry)
        self.saved[entry.id] = entry
        match choice(entry.effect):
            case "abandon", {"seal": {"waits": {"after": after}}} if after == entry.seq - 1:
                self.settings.clear()
            case "abandon", {"seal": {"ended": _}}:
                self.resumed = entry.time
            case "found", _:
                self.numbers[entry.author] = 0
            case "post", [[channel, _], *_] if self.state.core["channels"][channel]["slow"]:
                if "announce" not in self.permissions(entry.author):
                    self.turns[entry.author, channel] = entry.time
            case "standing", effect:
                self.numbers[effect["did"]] = effect["member"]
                if effect["to"] in ("active", "requested"):
                    self.only_banned.discard(effect["did"])
                elif effect["to"] == "banned" and not effect.get("from"):
                    self.only_banned.add(effect["did"])
            case name, {"post": target} | {"edit": target} | {"key": target} if name in NEVER_WAIT:
                self.bars[name, entry.author, target] = entry.seq

    def member(self, did: str) -> Row:
        """Their row, which for a stranger has no standing."""
        if did in self.numbers:
            return self.state.member(self.numbers[did])
        return [did, None, None, [], None, None]

    def is_member(self, did: str) -> bool:
        return bool(self.member(did)[STANDING] == "active")

    def is_owner(self, did: str) -> bool:
        return bool(self.numbers.get(did) == self.state.core["owner"])

    def specs(self, did: str) -> list[Map]:
        return [self.state.core["roles"][role]["spec"] for role in self.member(did)[ROLES]]

    def permissions(self, did: str) -> set[str]:
        if self.is_owner(did):
            return set(PERMISSIONS)
        return {name for spec in self.specs(did) for name in spec["permissions"]}

    def decide(self, edit: Edit, time: int, rejected: Container[bytes]) -> Map:
        """The edit's effect now. Raises `Rejected` or `Waiting` if it has none."""
        decision = Decision(self, edit, time, rejected)
        name, fields = choice(decision.effect())
        decision.refuse_unless_seen({name: fields})
        for subject in subjects(edit.author, decision.name, decision.fields):
            is_early = edit.created < self.tightened.least(subject, edit.key)
            refuse_if(is_early and not decision.tightens(), "conflict")
        for subject, level in decision.strictness().items():
            if (last := self.settings.get(subject)) and decision.may_be_lost():
                is_early = edit.created // 1000 < last.written
                refuse_if(is_early and last.strictness > level, "conflict")
        invites = self.state.core.get("invites", [])
        ends = [it["id"] for it in invites if not self.invites_after(it["maker"], name, fields)]
        return {name: fields | {"ends": ends} if ends else fields}

    def invites_after(self, did: str, name: str, effect: Any) -> bool:
        """Whether someone who may invite still may after this effect."""
        number, core = self.numbers[did], self.state.core
        specs = {role: core["roles"][role]["spec"] for role in self.member(did)[ROLES]}
        if name == "standing":
            return bool(effect["did"] != did)
        if name == "role" and effect["role"] in specs:
            specs[effect["role"]] = effect["spec"]
        if name == "assignRole" and effect["member"] == number and not effect["on"]:
            del specs[effect["role"]]
        owner = effect["member"] if name == "owner" else core["owner"]
        return owner == number or any("invite" in spec["permissions"] for spec in specs.values())


class Decision:
    """The checks on one edit, in the order of the rules' page."""

    def __init__(self, group: Group, edit: Edit, time: int, rejected: Container[bytes]) -> None:
        self.group, self.edit, self.time, self.rejected = group, edit, time, rejected
        self.state, self.core = group.state, group.state.core
        self.me = group.member(edit.author)
        self.name, self.fields = choice(edit.action)

    def effect(self) -> Map:
        if not all(map(self.decided, [*self.edit.behind, *self.edit.guards])):
            raise Waiting
        refuse_if(any(map(self.lets_a_reader_in, self.edit.guards)), "dependency_rejected")
        self.refuse_a_second_sending()
        seal = self.core.get("seal")
        if not seal or self.name in (*NEVER_WAIT, "report", "endSeal"):
            return self.or_void()
        if outlasts_a_closing(self.core, self.name, self.fields):
            raise Waiting
        try:
            if seal["ended"] or self.tightens():
                effect = self.or_void()
                if seal["ended"] or self.name == "leave" or not self.is_doubted(seal):
                    return effect
        except Rejected as rejection:
            may_lack = not seal["ended"] or closes(self.name, self.fields)
            if not (may_lack and rejection.reason in MAY_BE_RETURNING):
                raise
        raise Waiting

    def is_doubted(self, seal: Map) -> bool:
        """Whether someone is awaited who could have revoked this key or dismissed its member."""
        author = self.edit.author
        for awaited in seal["awaited"]:
            did, key = awaited["did"], awaited["key"]
            if did == author:
                if is_root(awaited) and key != self.edit.key:
                    return True
            elif self.group.specs(did) or self.group.is_owner(did):
                if self.rank(did) > self.rank(author):
                    return True
            elif not self.group.is_owner(author):
                return True
        return seal["more"] and not self.group.is_owner(author)

    def lets_a_reader_in(self, guard: bytes) -> bool:
        if guard not in self.group.failed:
            return False
        name, fields = choice(self.group.failed[guard].action)
        is_public = self.core["profile"]["public"]
        is_ajar = self.core["profile"]["open"] and not self.core["door"]["approval"]
        if name == "setProfile":
            return bool(is_public or (is_ajar and not fields["profile"]["open"]))
        if is_public or name == "setDoor":
            return bool(is_ajar and not is_public)
        standing = self.group.member(fields["member"])[STANDING]
        return bool(standing == "active" if name == "remove" else standing != "banned")

    def refuse_unless_seen(self, effect: Map) -> None:
        values, old, new = self.group.change_by(effect, self.time)
        if not values:
            return
        after = values | self.fields | self.fields.get("profile", {})
        is_ajar = "open" in values and after["open"] and not after["approval"]
        may_lack_sight = "seal" in self.core or self.may_be_lost()
        if shuts_the_door(values, after):
            return
        if may_lack_sight and self.tightens() and not (is_ajar and self.name == "setProfile"):
            return
        last, key = self.group.last_changes, self.edit.key
        match self.fields.get("saw"):
            case None:
                is_unseen = last.loosens_anothers(
                    old, new, key, self.group.is_owner(self.edit.author)
                ) or (is_ajar and last.follows_anothers_half(old, new, key))
            case {"edit": edit}:
                _, seq = self.group.member(self.fields["member"])[TIMEOUT] or (0, None)
                is_unseen = edit not in self.group.saved or self.group.saved[edit].seq != seq
            case {"until": until}:
                is_unseen = max(until, self.time) != values["until"]
            case saw:
                is_unseen = saw != values
        refuse_if(is_unseen, "conflict", last.newest(old))

    def refuse_a_second_sending(self) -> None:
        edit = self.edit
        if self.name in NEVER_WAIT:
            return
        if edit.first in self.group.saved:
            raise Rejected("no_change", self.group.saved[edit.first].seq)
        copy = self.group.copies.get((edit.author, edit.first or edit.id))
        refuse_if(copy, "no_change" if edit.first else "abandoned", copy)

    def or_void(self) -> Map:
        """An edit that tightens, and may answer a lost one, is never found needless."""
        try:
            return self.past_the_seal()
        except Rejected as rejection:
            may_answer = self.name in CAN_BE_UNDONE and ("seal" in self.core or self.may_be_lost())
            if rejection.reason == "no_change" and may_answer and self.tightens():
                return {"abandon": {"edit": self.edit.id}}
            raise

    def may_be_lost(self) -> bool:
        return self.edit.created // 1000 < self.group.resumed

    def strictness(self) -> dict[tuple[object, ...], Any]:
        end = self.end("until") if self.name == "timeout" else 0
        return strictness(self.edit.author, self.name, self.fields, end)

    def tightens(self) -> bool:
        if self.name != "timeout":
            return tightens(self.core, self.name, self.fields)
        until, _ = self.group.member(self.fields["member"])[TIMEOUT] or (0, None)
        return bool(self.end("until") > max(until, self.time))

    def seal_step(self) -> Map:
        """Of an awaited member's report that names no device. No member ends a seal."""
        refuse_if(self.name == "endSeal", "not_permitted")
        awaited = {it["did"] for it in self.core.get("seal", {}).get("awaited", [])}
        refuse_if(self.edit.author not in awaited, "no_change")
        return {"reported": {"key": self.edit.key, "others": []}}

    def past_the_seal(self) -> Map:
        edit, name = self.edit, self.name
        if name == "found":
            return edit.action
        self.barred("revokeKey", edit.key, "key_revoked")
        if name in ("report", "endSeal"):
            return {"abandon": {"edit": edit.id, "seal": self.seal_step()}}
        if name == "post":
            is_abandoned = ("abandon", edit.author, edit.id) in self.group.bars
            if edit.after and not is_abandoned and not self.decided(edit.after):
                raise Waiting
            self.barred("retract", edit.id, "retracted")
        if name in NEVER_WAIT:
            return self.taking_back()
        self.barred("abandon", edit.id, "abandoned")
        if not all(self.decided(named) for named in [edit.after, *edit.names()] if named):
            raise Waiting
        refuse_if(self.me[STANDING] == "banned", "banned", self.me[SINCE])
        requested = self.me[STANDING] == "requested"
        if name in ("join", "requestJoin"):
            there = self.me[STANDING] == "active" or (requested and name == "requestJoin")
            refuse_if(there, "no_change", self.me[SINCE])
        elif not (requested and name == "leave"):
            refuse_if(requested, "awaiting_approval", self.me[SINCE])
            refuse_if(self.me[STANDING] != "active", "not_member", self.me[SINCE])
            until, cause = self.me[TIMEOUT] or (0, None)
            refuse_if(until > self.time and name != "leave", "timed_out", cause)
        refuse_if(any(named in self.rejected for named in edit.names()), "dependency_rejected")
        if name in NEEDS:
            self.need(NEEDS[name])
        match NEEDS.get(name):
            case "channels":
                return self.on_channels()
            case "roles":
                return self.on_roles()
            case "remove" | "ban":
                return self.on_members()
            case "pin":
                return self.on_lists()
            case _ if name == "banAndHide":
                return self.on_members()
            case _ if name in ("setDoor", "join", "requestJoin", "approve"):
                return self.at_the_door()
            case _ if name in ("post", "revise", "react", "hide", "clearReaction"):
                return self.on_posts()
            case _:
                return self.on_group()

    def decided(self, edit: bytes) -> bool:
        return edit in self.group.saved or edit in self.rejected

    def barred(self, action: str, target: bytes, reason: str) -> None:
        bar = (action, self.edit.author, target)
        refuse_if(bar in self.group.bars, reason, self.group.bars.get(bar))

    def need(self, permission: str) -> None:
        lacking = permission not in self.group.permissions(self.edit.author)
        refuse_if(lacking, "not_permitted", self.me[ROLES_CHANGED])

    def rank(self, did: str) -> int:
        ranks = [spec["rank"] for spec in self.group.specs(did)]
        return OWNER_RANK if self.group.is_owner(did) else max(ranks, default=0)

    def outrank(self, rank: int) -> None:
        refuse_if(rank >= self.rank(self.edit.author), "not_permitted")

    def may_give(self, spec: Map) -> None:
        self.outrank(spec["rank"])
        for permission in spec["permissions"]:
            self.need(permission)

    def current_member(self) -> int:
        did = self.fields["member"]
        refuse_if(not self.group.is_member(did), "no_such_member", self.group.member(did)[SINCE])
        return self.group.numbers[did]

    def numbered(self, field: str) -> tuple[int, Map]:
        """The channel or role that the action names."""
        things = self.core[f"{field}s"]
        thing = find(things, "id", self.fields[field])
        refuse_if(thing is None, "wrong_target")
        return things.index(thing), thing

    def open_channel(self) -> tuple[int, Map]:
        number, channel = self.numbered("channel")
        refuse_if(channel["closed"], "channel_closed", channel["closed"])
        return number, channel

    def at(self, field: str = "post") -> At:
        effect = self.group.saved[self.fields[field]].effect
        refuse_if("post" not in effect, "wrong_target")
        at: At = effect["post"][0]
        return at

    def shown_mark(self, at: At) -> Row:
        mark = self.state.mark(at)
        refuse_if(mark[RETRACTED], "retracted", mark[RETRACTED])
        owner = self.group.saved[self.fields["post"]].author
        hiding = mark[HIDDEN] or self.state.hiding_ban(owner)
        refuse_if(hiding, "hidden", hiding)
        return mark

    def replacing(self, version: Map) -> None:
        refuse_if(version["id"] != self.fields["replaces"], "conflict", version["seq"])

    def end(self, field: str) -> int:
        fields = self.fields
        return int(self.time + fields["lasts"] if "lasts" in fields else fields[field])

    def standing(self, did: str, to: str, invite: bytes | None = None) -> Map:
        number = self.group.numbers.get(did, self.core["known"])
        was = self.group.member(did)[STANDING]
        return {"standing": {"member": number, "did": did, "from": was, "to": to, "invite": invite}}

    def taking_back(self) -> Map:
        author, fields = self.edit.author, self.fields
        is_member = self.group.is_member(author)
        if self.name == "revokeKey":
            self.barred("revokeKey", fields["key"], "no_change")
            is_stranger = author not in self.group.numbers or author in self.group.only_banned
            refuse_if(is_stranger, "not_member")
            return {"revokeKey": {"key": fields["key"]}}
        if self.name == "abandon":
            refuse_if(self.decided(fields["edit"]), "no_change")
            self.barred("abandon", fields["edit"], "no_change")
            refuse_if(not is_member, "not_member")
            return self.edit.action
        post, at = fields["post"], None
        if post in self.group.saved:
            at = self.at()
            refuse_if(self.group.saved[post].author != author, "not_owner")
        self.barred("retract", post, "already_retracted")
        refuse_if(post in self.rejected, "dependency_rejected")
        refuse_if(at is None and not is_member, "nothing_to_retract")
        return {"retract": {"post": post, "at": at}}

    def on_group(self) -> Map:
        author, fields = self.edit.author, self.fields
        match self.name:
            case "setProfile":
                self.replacing(self.core["profileVersion"])
                return {"profile": {"profile": fields["profile"]}}
            case "handOver":
                refuse_if(not self.group.is_owner(author), "not_permitted")
                member = self.current_member()
                refuse_if(fields["member"] == author, "no_change")
                until, _ = self.state.member(member)[TIMEOUT] or (0, None)
                return {"owner": present(member=member, lifts=until > self.time or None)}
            case "createInvite":
                terms = {"key": fields["key"], "uses": fields["uses"], "maker": author}
                return {"createInvite": terms | {"expires": self.end("expires")}}
            case "setName":
                refuse_if(self.state.name(author) == fields["name"], "no_change")
                return {"name": fields}
            case "leave":
                refuse_if(self.group.is_owner(author), "not_permitted")
                return self.standing(author, "left")
            case "revokeInvite":
                refuse_if(not find(self.core["invites"], "id", fields["invite"]), "invite_invalid")
        return self.edit.action

    def at_the_door(self) -> Map:
        author, fields, door = self.edit.author, self.fields, self.core["door"]
        if self.name == "setDoor":
            old = {"approval": door["approval"], "joinsPerMinute": door["joinsPerMinute"]}
            new = {name: fields.get(name, old[name]) for name in old}
            refuse_if(new == old, "no_change")
            return {"door": new}
        if self.name == "approve":
            row = self.group.member(fields["member"])
            refuse_if(row[STANDING] != "requested", "no_such_member", row[SINCE])
            return self.standing(fields["member"], "active" if fields["on"] else "removed")
        invite = None
        if self.name == "requestJoin":
            refuse_if(not door["approval"], "not_permitted")
        elif door["approval"] or not self.core["profile"]["open"]:
            needed = "approval_required" if door["approval"] else "invite_required"
            refuse_if("invitation" not in fields, needed)
            invite = self.invite(fields["invitation"])
        limit, recent = door["joinsPerMinute"], door["recent"]
        if 0 < limit <= len(recent) and self.time < recent[-limit] + MINUTE_MS:
            raise Waiting
        return self.standing(author, "active" if self.name == "join" else "requested", invite)

    def invite(self, shown: Map) -> bytes:
        invite = find(self.core["invites"], "id", shown["invite"])
        refuse_if(not invite or invite["expires"] <= self.time, "invite_invalid")
        signed = labelled("invite", self.edit.group, self.edit.author.encode())
        refuse_if(not verifies(invite["key"], signed, shown["sig"]), "invite_invalid")
        return bytes(invite["id"])

    def on_channels(self) -> Map:
        channels = self.core["channels"]
        number, channel = len(channels), None
        if self.name != "createChannel":
            number, channel = self.open_channel()
            if self.name == "limitChannel":
                old = {
                    "channel": number,
                    "readOnly": bool(channel["readOnly"]),
                    "slow": channel["slow"],
                }
                new = {it: self.fields.get(it, old[it]) for it in old} | {"channel": number}
                refuse_if(new == old, "no_change")
                return {"limitChannel": new}
            if self.name == "closeChannel":
                return {"closeChannel": {"channel": number}}
            self.replacing(channel["version"])
        for other in channels:
            taken = key(other["name"]) == key(self.fields["name"]) and not other["closed"]
            refuse_if(taken and other is not channel, "name_taken", other["version"]["seq"])
        return {"channel": {"channel": number, "name": self.fields["name"]}}

    def on_roles(self) -> Map:
        fields, roles = self.fields, self.core["roles"]
        if self.name == "assignRole":
            number, assigned = self.numbered("role")
            self.may_give(assigned["spec"])
            member = self.current_member()
            if fields["member"] != self.edit.author:
                self.outrank(self.rank(fields["member"]))
            row = self.state.member(member)
            refuse_if((number in row[ROLES]) == fields["on"], "no_change")
            return {"assignRole": {"member": member, "role": number, "on": fields["on"]}}
        number, role = self.numbered("role") if self.name == "changeRole" else (len(roles), None)
        self.may_give(fields["spec"])
        if role:
            self.outrank(role["spec"]["rank"])
            self.replacing(role["version"])
        for other in roles:
            taken = key(other["spec"]["name"]) == key(fields["spec"]["name"])
            refuse_if(taken and other is not role, "name_taken", other["version"]["seq"])
        return {"role": {"role": number, "spec": fields["spec"]}}

    def on_members(self) -> Map:
        did = self.fields["member"]
        if self.name == "banAndHide":
            self.need("ban")
            self.outrank(self.rank(did))
            refuse_if(self.state.hiding_ban(did), "no_change", self.state.hiding_ban(did))
            hiding = {"hides": True, "hidesReactions": True}
            return {"standing": self.standing(did, "banned")["standing"] | hiding}
        if self.name == "ban":
            self.outrank(self.rank(did))
            row = self.group.member(did)
            banned = row[STANDING] == "banned"
            refuse_if(banned == self.fields["on"], "no_change", row[SINCE] if banned else None)
            return self.standing(did, "banned" if self.fields["on"] else "left")
        member = self.current_member()
        self.outrank(self.rank(did))
        if self.name == "remove":
            return self.standing(did, "removed")
        return {"timeout": {"member": member, "until": self.end("until")}}

    def on_lists(self) -> Map:
        fields, at = self.fields, self.at()
        if "below" in fields:
            self.at("below")
        alike = (it for it in self.core["lists"] if key(it["name"]) == key(fields["list"]))
        if pins := next(alike, None):
            fields = fields | {"list": pins["name"]}
        place = find(pins["places"], "post", fields["post"]) if pins else None
        pinned = place and not place["unpinned"]
        if self.name == "pin":
            self.shown_mark(at)
            refuse_if(pinned, "no_change")
        else:
            refuse_if(not pinned, "not_pinned", place["unpinned"] if place else None)
        if self.name == "unpin":
            return {"unpin": fields}
        return {"pin": {"below": None, **fields, "at": at}}

    def on_posts(self) -> Map:
        fields = self.fields
        content: Any = fields.get("content")
        if self.name == "post":
            channel, limits = self.open_channel()
            bound = "announce" not in self.group.permissions(self.edit.author)
            refuse_if(bound and limits["readOnly"], "read_only", limits["readOnly"])
            parent = self.at("parent") if "parent" in fields else [channel, None]
            refuse_if(parent[0] != channel, "wrong_target")
            turn = self.group.turns.get((self.edit.author, channel), 0)
            if bound and self.time < turn + limits["slow"] * 1000:
                raise Waiting
            place = [channel, self.state.count(channel)]
            return {"post": [place, content["cid"], content["size"], parent[1]]}
        at = self.at()
        if self.name == "hide":
            mark = self.state.mark(at)
            refuse_if(mark[RETRACTED], "retracted", mark[RETRACTED])
            refuse_if(bool(mark[HIDDEN]) == fields["on"], "no_change", mark[HIDDEN])
            return {"hide": {**fields, "at": at}}
        if self.name == "react":
            return self.reacting(at)
        if self.name == "clearReaction":
            return self.clearing(at)
        post = self.group.saved[fields["post"]]
        refuse_if(post.author != self.edit.author, "not_owner")
        current, _, _, history = self.shown_mark(at)[REVISION] or (post.id, None, None, [])
        if fields["replaces"] != current:
            versions, replaced = [post.seq, *history], self.group.saved[fields["replaces"]].seq
            refuse_if(replaced not in versions, "wrong_target")
            raise Rejected("conflict", versions[versions.index(replaced) + 1])
        return {"revise": [at, post.id, content["cid"], content["size"]]}

    def reaction(self, at: At) -> Row | None:
        """The post's reaction that reads as the action's does."""
        reactions = self.shown_mark(at)[REACTIONS]
        return next((it for it in reactions if key(it[0]) == key(self.fields["emoji"])), None)

    def clearing(self, at: At) -> Map:
        reaction = self.reaction(at)
        if not reaction:
            raise Rejected("no_change")
        firsts = range(0, self.core["known"], REACTORS)
        pages = [n // REACTORS for n in firsts if find(self.state.reactors(at, n), 1, reaction[0])]
        clears = {"emojis": [reaction[0]], "pages": pages}
        return {"hide": {"post": self.fields["post"], "at": at, "on": False, "clears": clears}}

    def reacting(self, at: At) -> Map:
        member, reaction = self.group.numbers[self.edit.author], self.reaction(at)
        emoji, on = reaction[0] if reaction else self.fields["emoji"], self.fields["on"]
        taking = [it for it in self.state.mark(at)[REACTIONS] if self.state.takes_room(it)]
        full = reaction not in taking and len(taking) >= DIFFERENT_REACTIONS
        refuse_if(on and full, "limit_reached")
        listed = reaction[2] if reaction else []
        overflowed = [member, emoji] in self.state.reactors(at, member)
        refuse_if((member in listed or overflowed) == on, "no_change")
        overflow = len(listed) >= LISTED_REACTORS if on else overflowed
        return {"react": [at, member, emoji, on, overflow]}
