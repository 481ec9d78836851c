"""What the members do. They act on what was acknowledged, even once the host has lost it."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import count
from random import Random
from time import time

from ..model.formats import Map
from .devices import UNANSWERED, Home, Refused
from .record import Edit, Record, State

VERDICT_MS = 1500
INVITE_S, SHORT_INVITE_S, TIMEOUT_S = 3600, 2, 3
WILD = 0.1
"""How often anyone at all tries an act, so that some edits are rejected."""
EMOJI = {"ann": "👍", "bob": "🎉", "cy": "🔥", "di": "🌊", "eve": "🍀", "fay": "🐝"}
"""Each member has their own, so a post's reactions say who reacted."""
POWERS = ["channels", "invite", "hide", "remove", "ban"]

log = logging.getLogger(__name__)


@dataclass
class Group:
    id: str
    state: State = field(default_factory=dict)
    role: str | None = None
    channels: list[str] = field(default_factory=list)
    posts: list[Edit] = field(default_factory=list)
    invites: dict[str, str] = field(default_factory=dict)
    """Their codes, by their edits."""
    owners: set[str] = field(default_factory=set)
    ousted: set[str] = field(default_factory=set)
    """Whoever was ever to be removed, banned or gone. They are never made the owner, as that and
    a lost ban could not both hold."""

    def has(self, member: str, standing: str = "active") -> bool:
        return self.state.get(f"standing/{member}", "out") == standing


class Play:
    def __init__(self, record: Record, random: Random, homes: list[Home]) -> None:
        self.record, self.random, self.homes = record, random, homes
        self.groups: list[Group] = []
        self.quiet: Home | None = None
        """It neither writes nor reads, so it must notice a new epoch by itself."""
        self._numbers = count(1)
        self._acts: dict[Callable[[Group], Awaitable[object]], int] = {
            self.post: 22, self.revise: 5, self.react: 5, self.retract: 9, self.hide: 5,
            self.join: 7, self.invite: 6, self.revoke_invite: 2, self.oust: 9, self.unban: 3,
            self.leave: 1, self.time_out: 2, self.give_role: 6, self.open_channel: 3,
            self.close_channel: 2, self.limit_channel: 3, self.flip: 5, self.hand_over: 2,
            self.regret: 3,
        }  # fmt: skip

    def act(self) -> Awaitable[object]:
        [act] = self.random.choices(list(self._acts), list(self._acts.values()))
        return act(self.random.choice(self.groups))

    def did(self, member: str) -> str:
        return next(home.did for home in self.homes if home.member == member and home.did)

    def someone(self, fits: Callable[[str], object], wild: float = WILD) -> Home | None:
        homes = [it for it in self.homes if it.at_hand and it is not self.quiet]
        if self.random.random() >= wild:
            homes = [it for it in homes if fits(it.member) and not it.revoked]
        return self.random.choice(homes) if homes else None

    def owner(self, group: Group) -> Home | None:
        return self.someone(lambda member: group.state["owner"] == member)

    def moderator(self, group: Group) -> Home | None:
        state = group.state
        return self.someone(lambda member: state["owner"] == member or state.get(f"role/{member}"))

    def target(self, fits: Callable[[str], object]) -> str | None:
        members = [member for member in EMOJI if fits(member)]
        return self.random.choice(members) if members else None

    async def write(
        self,
        home: Home | None,
        group: Group,
        action: str,
        fields: Map,
        sets: State | None = None,
        names: list[str] | None = None,
        code: str | None = None,
    ) -> Edit | None:
        """Makes an edit. Gives it if it is soon saved, or is queued on a server with no host."""
        if not home or not home.at_hand:
            return None
        edit = Edit("", group.id, home.member, home.name, action, time(), names or [], sets or {})
        edit.text, edit.cut_off = fields.get("text"), not home.online
        if "lasts_ms" in fields:
            edit.lasts_s = fields["lasts_ms"] / 1000
        try:
            written = await home.ask("write", group=code or group.id, change={action: fields})
        except UNANSWERED as refusal:
            log.info("%s cannot %s: %r", home.name, action, refusal)
            if not isinstance(refusal, Refused):
                self.record.unanswered.append(edit)
            return None
        id = edit.id = written["edits"][0]["id"]
        if action == "revise":
            edit.sets = {f"version/{edit.names[0]}": id}
        if written["code"]:
            group.invites[id] = written["code"]
        self.record.edits[id] = edit
        if not await self._is_saved(home, edit):
            return edit if edit.cut_off else None
        self._believe(group, edit)
        return edit

    async def _is_saved(self, home: Home, edit: Edit) -> bool:
        said = "unanswered"
        with suppress(*UNANSWERED):
            wait_ms = VERDICT_MS if home.online else 0
            rows = (await home.ask("settle", edits=[edit.id], wait_ms=wait_ms))["edits"]
            if home.at_hand:
                home.note(rows)
            said = rows[0]["reason"] or rows[0]["status"]
        where = self.record.groups[edit.group]
        log.info("%s: %s %s in %s %s: %s", home.name, edit.action, edit.id, where, edit.sets, said)
        return said == "saved"

    def _believe(self, group: Group, edit: Edit) -> None:
        group.state |= edit.sets
        for fact in edit.sets:
            if fact.startswith("standing/"):
                group.state[fact.replace("standing/", "role/")] = False

    async def found(self, home: Home, public: bool) -> Group:
        name, made = f"group-{len(self.record.groups) + 1}", time()
        profile = {"name": name, "about": "", "public": public, "open": public}
        written = await home.ask("write", change={"found": {"profile": profile}})
        founding, channel = written["edits"]
        group = Group(founding["group"], channels=[channel["id"]])
        self.record.groups[group.id] = name
        sets: State = {"public": public, "owner": home.member, f"standing/{home.member}": "active"}
        about = (group.id, home.member, home.name)
        first = Edit(founding["id"], *about, "found", made, [], sets)
        second = Edit(channel["id"], *about, "create_channel", made)
        self.record.edits |= {first.id: first, second.id: second}
        await self._is_saved(home, second)
        self._believe(group, first)
        group.owners.add(home.member)
        self.groups.append(group)
        return group

    def _uri(self, post: Edit) -> str:
        return f"at://{self.did(post.member)}/example.hearth.post/{post.id}"

    def _recent_post(self, group: Group) -> Edit | None:
        posts = [it for it in group.posts if not group.state.get(f"retracted/{it.id}")]
        return self.random.choice(posts[-6:]) if posts else None

    def _versions(self, group: Group, fact: str) -> list[str]:
        """The edits of which the personal server may name one as the version to replace."""
        edits = self.record.edits.values()
        return [edit.id for edit in edits if edit.group == group.id and fact in edit.sets]

    def _text(self) -> str:
        return f"text-{next(self._numbers)}-end"

    async def post(
        self,
        group: Group,
        home: Home | None = None,
        channel: str | None = None,
        parent: Edit | None = None,
    ) -> Edit | None:
        if not (channel or parent) and self.random.random() < 0.3:
            parent = self._recent_post(group)
        channel = parent.names[0] if parent else channel or self.random.choice(group.channels)
        fields = {"channel": channel, "text": self._text(), "parent": parent and self._uri(parent)}
        names = [channel, parent.id] if parent else [channel]
        post = await self.write(home or self.someone(group.has), group, "post", fields, {}, names)
        if post and not post.cut_off:
            group.posts.append(post)
        elif post and self.random.random() < 0.3:
            await self.retract(group, post)
        return post

    async def revise(self, group: Group) -> None:
        if post := self._recent_post(group):
            home = self.someone(lambda member: member == post.member, wild=0)
            versions = self._versions(group, f"version/{post.id}")
            fields = {"post": self._uri(post), "text": self._text()}
            await self.write(home, group, "revise", fields, {}, [post.id, *versions])

    async def retract(self, group: Group, post: Edit | None = None) -> None:
        if chosen := post or self._recent_post(group):
            home = self.someone(lambda member: member == chosen.member, wild=0)
            sets: State = {f"retracted/{chosen.id}": True}
            await self.write(home, group, "retract", {"post": self._uri(chosen)}, sets)

    async def regret(self, group: Group, channel: str | None = None) -> None:
        """Someone replies to another member's post, which its author then retracts."""
        post = await self.post(group, channel=channel)
        if post and not post.cut_off:
            if other := self.someone(lambda it: group.has(it) and it != post.member, wild=0):
                await self.post(group, other, parent=post)
            await self.retract(group, post)

    async def react(self, group: Group) -> None:
        post, home = self._recent_post(group), self.someone(group.has)
        if post and home and (emoji := EMOJI.get(home.member)):
            fact = f"reaction/{post.id}/{emoji}"
            on = not group.state.get(fact)
            fields = {"post": self._uri(post), "emoji": emoji, "on": on}
            await self.write(home, group, "react", fields, {fact: on}, [post.id])

    async def hide(self, group: Group) -> None:
        if post := self._recent_post(group):
            fact = f"hidden/{post.id}"
            on = not group.state.get(fact)
            fields = {"post": self._uri(post), "on": on}
            await self.write(self.moderator(group), group, "hide", fields, {fact: on}, [post.id])

    async def join(self, group: Group, home: Home | None = None, invite: str | None = None) -> None:
        """Joins openly, or by any invite that was ever made, spent or not."""
        if home := home or self.someone(lambda member: not group.has(member)):
            if not invite and group.invites and not group.state["public"]:
                invite = self.random.choice(list(group.invites))
            sets: State = {f"standing/{home.member}": "active"}
            names, code = ([invite], group.invites[invite]) if invite else ([], None)
            if await self.write(home, group, "join", {}, sets, names, code):
                with suppress(Refused):
                    await home.ask("show-group", group=group.id)

    async def make_invite(self, group: Group, home: Home | None, lasts_s: int) -> Edit | None:
        return await self.write(
            home, group, "create_invite", {"uses": 6, "lasts_ms": lasts_s * 1000}
        )

    async def invite(self, group: Group) -> None:
        lasts_s = self.random.choice([INVITE_S, SHORT_INVITE_S])
        if invite := await self.make_invite(group, self.moderator(group), lasts_s):
            await self.join(group, invite=invite.id)

    async def revoke_invite(self, group: Group) -> None:
        if group.invites:
            id = self.random.choice(list(group.invites))
            home, fields = self.moderator(group), {"invite": id}
            await self.write(home, group, "revoke_invite", fields, {f"revoked/{id}": True}, [id])

    async def oust(self, group: Group) -> None:
        """Removes or bans someone, and then posts what they must not read."""
        spared = group.owners if self.record.disasters else {group.state["owner"]}
        if member := self.target(lambda it: group.has(it) and it not in spared):
            group.ousted.add(member)
            action = self.random.choice(["remove", "remove", "ban", "ban", "ban_and_hide"])
            fields = {"member": self.did(member), **({"on": True} if action == "ban" else {})}
            sets: State = {f"standing/{member}": "out" if action == "remove" else "banned"}
            if await self.write(self.moderator(group), group, action, fields, sets):
                await self.post(group)

    async def unban(self, group: Group) -> None:
        if member := self.target(lambda it: group.has(it, "banned")):
            fields = {"member": self.did(member), "on": False}
            sets: State = {f"standing/{member}": "out"}
            await self.write(self.moderator(group), group, "ban", fields, sets)

    async def leave(self, group: Group) -> None:
        if home := self.someone(lambda it: group.has(it) and it not in group.owners, wild=0):
            group.ousted.add(home.member)
            await self.write(home, group, "leave", {}, {f"standing/{home.member}": "out"})

    async def time_out(self, group: Group) -> None:
        if member := self.target(lambda it: group.has(it) and it not in group.owners):
            fields = {"member": self.did(member), "lasts_ms": TIMEOUT_S * 1000}
            sets: State = {f"timed-out/{member}": True}
            await self.write(self.moderator(group), group, "timeout", fields, sets)

    async def give_role(self, group: Group) -> None:
        home = self.owner(group)
        if not group.role:
            spec = {"name": f"role-{next(self._numbers)}", "rank": 10, "permissions": POWERS}
            made = await self.write(home, group, "create_role", {"spec": spec})
            group.role = group.role or (made.id if made else None)
        member = self.target(lambda it: group.has(it) and it != group.state["owner"])
        if member and group.role:
            on = not group.state.get(f"role/{member}")
            fields = {"role": group.role, "member": self.did(member), "on": on}
            await self.write(
                home, group, "assign_role", fields, {f"role/{member}": on}, [group.role]
            )

    async def open_channel(self, group: Group) -> str | None:
        home, name = self.moderator(group), f"channel-{next(self._numbers)}"
        channel = await self.write(home, group, "create_channel", {"name": name})
        if not channel or channel.cut_off:
            return None
        group.channels.append(channel.id)
        return channel.id

    async def close_channel(self, group: Group) -> None:
        if not group.channels[1:]:
            await self.open_channel(group)
            await self.post(group)
        if group.channels[1:]:
            id = self.random.choice(group.channels[1:])
            home, fields = self.moderator(group), {"channel": id}
            await self.write(home, group, "close_channel", fields, {f"closed/{id}": True}, [id])

    async def limit_channel(self, group: Group) -> None:
        """Makes a channel read-only, where a post is then rejected, and often lifts that again."""
        id = self.random.choice(group.channels)
        for on in [True, False][: self.random.choice([1, 2, 2, 2])]:
            await self.set_read_only(group, id, on)
            await self.post(group)

    async def set_read_only(self, group: Group, id: str, on: bool) -> None:
        home, fields = self.moderator(group), {"channel": id, "read_only": on}
        await self.write(home, group, "limit_channel", fields, {f"read-only/{id}": on}, [id])

    async def flip(self, group: Group) -> None:
        await self.set_public(group, not group.state["public"] and self.random.random() < 0.5)

    async def set_public(self, group: Group, public: bool) -> None:
        """Makes a group public and open, or neither, and posts there."""
        if public != group.state["public"]:
            home, fields = self.owner(group), {"public": public, "open": public}
            names = self._versions(group, "public")
            if await self.write(home, group, "set_profile", fields, {"public": public}, names):
                await self.post(group)

    async def hand_over(self, group: Group) -> None:
        spared = group.ousted | group.owners
        if len(group.owners) < 2 and (
            heir := self.target(lambda it: group.has(it) and it not in spared)
        ):
            group.owners.add(heir)
            fields = {"member": self.did(heir)}
            await self.write(self.owner(group), group, "hand_over", fields, {"owner": heir})

    async def revoke(self, old: Home, new: Home) -> None:
        """Revokes a device from its successor, which makes one edit in each group."""
        phrase = (await old.ask("show-phrase"))["phrase"]
        made, old.revoked = time(), True
        rows = (await new.ask("revoke-device", key=old.key, phrase=phrase))["edits"]
        self.record.revoked.append(old.name)
        sets: State = {f"revoked/{old.name}": True}
        edits = [
            Edit(row["id"], row["group"], new.member, new.name, "revoke_key", made, [], sets)
            for row in rows
        ]
        self.record.edits |= {edit.id: edit for edit in edits}
        await asyncio.gather(*(self._is_saved(new, edit) for edit in edits))
