"""The members of one group, and the random edits that they write.

They act on what their own verdicts told them, and at times on edits that have none yet. So many
edits conflict, wait for others, or come from someone who has lost the right.
"""

import time
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from random import Random

from ..model.formats import (
    NO_GROUP,
    Device,
    Map,
    choice,
    cid_of,
    edit_id,
    encode,
    post_uri,
    present,
    record,
)
from ..model.rules import PERMISSIONS, Edit
from .connection import World

MARKER = "checker-text-"
"""Every text begins with this and 32 hexadecimal digits, by which it is found on a disk."""

KEEPS_CHAIN = bytes(28)
"""An `abandon` without this as its `after` frees the rest of a chain (docs/protocol/order.md)."""

MODERATORS = 3
UNSTEADY = 8
"""How many members leave, are thrown out and lose their devices."""
EMOJIS = ["👍", "👍\ufe0f", "🔥", "é", "E\u0301"]
WEIGHTS = {
    "post": 400, "revise": 90, "react": 150, "retract": 100, "hide": 30, "pin": 12, "movePin": 8,
    "unpin": 8, "join": 25, "leave": 3, "remove": 3, "ban": 6, "timeout": 4, "assignRole": 8,
    "createRole": 1, "changeRole": 2, "createChannel": 2, "renameChannel": 2, "closeChannel": 1,
    "createInvite": 2, "revokeInvite": 1, "setProfile": 3, "revokeKey": 2, "abandon": 2,
    "handOver": 1, "setDoor": 2, "requestJoin": 8, "approve": 12, "setName": 8, "limitChannel": 3,
    "banAndHide": 1, "clearReaction": 4,
}  # fmt: skip


@dataclass
class Draft:
    """A written edit, with all that is needed to send it."""

    edit: Edit
    device: Device
    encoded: bytes
    body: Map | None
    grounds: Map | None = None
    false_guard: bytes | None = None
    """A carrier states this guard, though the author has not."""


@dataclass
class Member:
    root: Device
    devices: list[Device]
    """The last is the one in use; the others were revoked."""


class Community:
    def __init__(
        self, world: World, random: Random, founder: Device, size: int, uncached_share: float = 0.05
    ) -> None:
        self.world, self.random, self.uncached_share = world, random, uncached_share
        roots = [founder, *(Device.root(random.randbytes(32)) for _ in range(size))]
        self.members = [Member(root, [root.granting(random.randbytes(32))]) for root in roots]
        self.by_did = {member.root.author: member for member in self.members}
        self.connected = {root.author: root for root in roots[::2]}
        """The members who can be asked for their texts."""
        self.group = NO_GROUP
        self.file_share = 0.1
        self.profile: Map = {}
        self.changes_access = False
        self.written: list[Sequence[Draft]] = []
        """Every run that was sent."""
        self.made: dict[str, list[Edit]] = defaultdict(list)
        """Saved edits by action, and some that have no verdict yet."""
        self.invites: dict[bytes, Device] = {}
        self.attachments: list[Map] = []
        """What `getParts` takes, for each version that has one."""
        self.forget_verdicts()

    def forget_verdicts(self) -> None:
        self.seq = 0
        self.owner, self._owner_since = self.members[0], 0
        self.versions: dict[bytes, tuple[int, bytes]] = {}
        """The number and id of the last edit that changed each thing."""
        self.closed: set[bytes] = set()

    def found(self, host: bytes, public: bool, open: bool, changes_access: bool) -> Draft:
        self.profile = {"name": "Checked", "about": "", "public": public, "open": open}
        self.changes_access = changes_access
        draft = self.write(self.owner.root, "found", host=host, profile=self.profile)
        self.group = draft.edit.group = draft.edit.id[8:]
        return draft

    def furnish(self) -> list[Draft]:
        """Channels, a role, an invite and everyone's joining, which wait for one another."""
        owner = self.owner.root
        drafts = [self.write(owner, "createChannel", name=name) for name in ("one", "two")]
        spec = {"name": "moderator", "rank": 10, "permissions": list(PERMISSIONS)}
        role = self.write(owner, "createRole", spec=spec)
        invite = self.invite(owner, uses=100_000, lasts_s=86_400)
        joins = [self.join(member.devices[-1], invite.edit.id) for member in self.members[1:]]
        for join in joins[:MODERATORS]:
            given: Map = {"role": role.edit.id, "member": join.edit.author, "on": True}
            drafts.append(self.write(owner, "assignRole", after=join.edit.id, **given))
        return [*drafts, role, invite, *joins]

    def learn(self, edit: Edit, seq: int) -> None:
        """Takes note of a saved edit."""
        name, fields = choice(edit.action)
        self.seq = max(self.seq, seq)
        self.made[name].append(edit)
        if "replaces" in fields:
            subject = fields.get("post") or fields.get("channel") or fields.get("role")
            subject = subject or self.made["found"][0].id
            self.versions[subject] = max((seq, edit.id), self.versions.get(subject, (0, subject)))
        elif name == "closeChannel":
            self.closed.add(fields["channel"])
        elif name == "handOver" and seq > self._owner_since:
            self.owner, self._owner_since = self.by_did[fields["member"]], seq

    def set_access(self, public: bool, device: Device | None = None) -> Draft:
        """With no `device`, it is sure to be saved once all others have their verdicts."""
        replaces, profile = (
            self.current(self.made["found"][0].id),
            {**self.profile, "public": public},
        )
        return self.write(
            device or self.owner.root, "setProfile", replaces=replaces, profile=profile
        )

    def write(
        self,
        device: Device,
        action: str,
        after: bytes | None = None,
        first: bytes | None = None,
        **fields: object,
    ) -> Draft:
        """With `first`, it is a copy of that edit."""
        random, digits = self.random, self.random.randbytes(16).hex()
        bodies: list[bytes] = []
        uncached = random.random() < self.uncached_share
        if action in ("post", "revise") and "content" not in fields:
            bodies = self.compose(MARKER + digits, uncached)
            fields["content"] = {"cid": cid_of(bodies[0]), "size": len(bodies[0])}
        skew_s = random.choice([-86_400, 86_400]) if random.random() < 0.03 else 0
        created = int((time.time() + skew_s) * 1e6)
        chosen = {action: present(**fields)}
        nonce = first[-8:] if first else random.randbytes(8)
        named = KEEPS_CHAIN if action == "abandon" else first or after
        encoded = encode(present(created=created, nonce=nonce, after=named, action=chosen))
        id = edit_id(self.group, device.key, device.author, encoded)
        edit = Edit(id, self.group, device.author, device.key, after, chosen, first)
        self.world.history.edits.append(edit)
        if not bodies:
            return Draft(edit, device, encoded, None)
        flags = {}
        if uncached:
            flags["uncached"] = True
            self.world.history.uncached.append(id)
        uri = post_uri(device.author, chosen[action].get("post", id))
        for body in bodies:
            self.world.bodies[uri, cid_of(body).value] = {"uri": uri, "bytes": body, **flags}
        if parts := [cid_of(part) for part in bodies[1:]]:
            self.attachments.append(
                {"post": {"uri": uri, "cid": cid_of(bodies[0])}, "parts": parts}
            )
        self.world.history.texts[digits] = id
        return Draft(edit, device, encoded, {"bytes": bodies[0], **flags})

    def compose(self, text: str, uncached: bool) -> list[bytes]:
        """A record, and then the part of its attachment if it has one."""
        random, salt = self.random, self.random.randbytes(16)
        if random.random() < 1 - self.file_share:
            return [
                record(
                    text + "." * (20_000 if random.random() < 0.005 else 40), salt, None, uncached
                )
            ]
        part = encode(text.encode())
        file = {"name": "a.txt", "type": "text/plain", "size": len(text), "parts": [cid_of(part)]}
        return [record(text, salt, [file], uncached), part]

    def invite(self, device: Device, uses: int, lasts_s: float) -> Draft:
        secret = Device.root(self.random.randbytes(32))
        expires = int((time.time() + lasts_s) * 1000)
        end: Map = self.random.choice([{"expires": expires}, {"lasts": int(lasts_s * 1000)}])
        draft = self.write(device, "createInvite", key=secret.key, uses=uses, **end)
        self.invites[draft.edit.id] = secret
        return draft

    def join(self, device: Device, invite: bytes | None) -> Draft:
        if invite is None:
            return self.write(device, "join")
        secret = self.invites[invite]
        sig = secret.sign("invite", self.group, device.author.encode())
        invitation = {"invite": invite, "key": secret.key, "sig": sig}
        return self.write(device, "join", invitation=invitation)

    def device(self, member: Member) -> Device:
        if self.random.random() < 0.1:
            return self.random.choice([member.root, *member.devices])
        return member.devices[-1]

    def unsteady(self) -> Member:
        return self.random.choice(self.members[-UNSTEADY:])

    def powerless(self) -> Member:
        """Someone who never has a role."""
        return self.random.choice(self.members[MODERATORS + 1 : -UNSTEADY])

    def recent(self, action: str) -> Edit:
        """Mostly one of the last few, so that edits meet."""
        made = self.made[action]
        return self.random.choice(made[-30:] if self.random.random() < 0.85 else made)

    def channel(self) -> bytes:
        made = [edit.id for edit in self.made["createChannel"]]
        still_open = [channel for channel in made if channel not in self.closed]
        return self.random.choice(
            still_open if self.random.random() < 0.97 and still_open else made
        )

    def current(self, subject: bytes) -> bytes:
        return self.versions.get(subject, (0, subject))[1]

    def version(self, subject: bytes) -> bytes:
        return self.current(subject) if self.random.random() < 0.9 else subject

    def offline_chain(self, posts: int) -> list[Draft]:
        """What one device wrote while away: posts, their revisions and their retractions."""
        random = self.random
        device = self.device(random.choice([self.unsteady(), random.choice(self.members)]))
        chain: list[Draft] = []
        for _ in range(posts):
            after = chain[-1].edit.id if chain else None
            chain.append(self.write(device, "post", after, channel=self.channel()))
            post = chain[-1].edit.id
            for _ in range(random.choice([0, 0, 1, 2])):
                last = chain[-1].edit.id
                chain.append(self.write(device, "revise", last, post=post, replaces=last))
            match random.randrange(10):
                case 0 | 1:
                    chain.append(self.write(device, "retract", post=post))
                case 2:
                    chain.append(self.write(device, "abandon", edit=chain[-1].edit.id))
        return chain

    def next_edit(self) -> Draft:
        random = self.random
        [action] = random.choices(list(WEIGHTS), list(WEIGHTS.values()))
        anyone = self.device(random.choice(self.members))
        if action == "post" or not self.made["post"]:
            return self.post(anyone)
        post = self.recent("post")
        target = post.id if random.random() < 0.99 else self.channel()
        its_owner = self.device(self.by_did[post.author]) if random.random() < 0.95 else anyone
        match action:
            case "revise":
                return self.write(its_owner, action, post=target, replaces=self.version(target))
            case "retract":
                return self.write(its_owner, action, post=target)
            case "abandon":
                return self.write(its_owner, action, edit=target)
            case "react" if random.random() < 0.4:
                popular = self.made["post"][len(self.made["react"]) // 400].id
                return self.write(
                    anyone, action, post=popular, emoji="🔥", on=random.random() < 0.85
                )
            case "react":
                emoji = random.choice(EMOJIS)
                return self.write(
                    anyone, action, post=target, emoji=emoji, on=random.random() < 0.8
                )
            case "join":
                invites = [None, self.made["createInvite"][0].id, self.recent("createInvite").id]
                return self.join(self.device(self.unsteady()), random.choice(invites))
            case "setName":
                return self.write(anyone, action, name=random.choice(["", "Ada", "Zoë"]))
            case "leave" | "requestJoin":
                return self.write(self.device(self.unsteady()), action)
            case "revokeKey":
                return self.lose_device()
        moderator = random.choice([self.owner, *self.members[: MODERATORS + 1]])
        return self.moderate(
            self.device(moderator) if random.random() < 0.9 else anyone, action, target
        )

    def lose_device(self) -> Draft:
        member = self.unsteady()
        lost = self.random.choice(member.devices[-2:])
        member.devices.append(member.root.granting(self.random.randbytes(32)))
        if self.random.random() < 0.5:
            return self.write(member.root, "revokeKey", key=lost.key)
        sig = member.root.sign("revoke", lost.key)
        return self.write(member.devices[-1], "revokeKey", key=lost.key, sig=sig)

    def post(self, device: Device) -> Draft:
        channel, parent = self.channel(), None
        if self.made["post"] and self.random.random() < 0.2:
            replied = self.recent("post")
            parent = replied.id
            if self.random.random() < 0.9:
                channel = replied.action["post"]["channel"]
        if self.random.random() < 0.01 and (borrowed := self.someones_content()):
            return self.write(device, "post", channel=channel, content=borrowed)
        draft = self.write(device, "post", channel=channel, parent=parent)
        if self.random.random() < 0.1:
            self.made["post"].append(draft.edit)
        return draft

    def someones_content(self) -> Map | None:
        """What a recent post in any group pins, for a wrapper that tries to borrow its text."""
        edit = self.random.choice(self.world.history.edits[-100:])
        content: Map | None = edit.action.get("post", {}).get("content")
        return content

    def moderate(self, device: Device, action: str, post: bytes) -> Draft:
        random = self.random
        member = self.unsteady().root.author
        staff = random.choice(self.members[: MODERATORS + 1]).root.author
        name = f"{random.choice(['name', 'Name'])} {random.randrange(12)}"
        permissions = [permission for permission in PERMISSIONS if random.random() < 0.6]
        spec = {"name": name, "rank": random.randint(1, 20), "permissions": permissions}
        spare_channels = [edit.id for edit in self.made["createChannel"][2:]]
        fields: Map
        match action:
            case "hide" if self.made["hide"] and random.random() < 0.4:
                fields = {"post": self.recent("hide").action["hide"]["post"], "on": False}
            case "hide":
                fields = {"post": post, "on": True}
            case "clearReaction" if self.made["react"]:
                reaction = self.recent("react").action["react"]
                fields = {"post": reaction["post"], "emoji": reaction["emoji"]}
            case "pin" | "movePin" | "unpin":
                pinned = [edit.action["pin"] for edit in self.made["pin"][-10:]]
                fields = {"list": random.choice(["pinned", "rules", "Rules"]), "post": post}
                if pinned and (action != "pin" or random.random() < 0.3):
                    fields = {**random.choice(pinned), "below": None}
                if pinned and action != "unpin" and random.random() < 0.7:
                    fields["below"] = random.choice(pinned)["post"]
            case "setDoor":
                fields = {"approval": random.choice([None, False, False, True])}
                fields["joinsPerMinute"] = random.choice([None if fields["approval"] else 0, 1000])
            case "approve":
                fields = {"member": member, "on": random.random() < 0.8}
            case "limitChannel" if spare_channels:
                fields = {
                    "channel": random.choice(spare_channels[-5:]),
                    "slow": random.choice([0, 0, 1]),
                }
                fields["readOnly"] = random.choice([None, False, True])
            case "remove" | "banAndHide":
                fields = {"member": member}
            case "ban":
                fields = {"member": member, "on": random.random() < 0.1}
            case "timeout" if random.random() < 0.5:
                fields = {"member": member, "lasts": random.randrange(3000)}
            case "timeout":
                fields = {
                    "member": member,
                    "until": int((time.time() + random.uniform(-1, 3)) * 1e3),
                }
            case "assignRole":
                fields = {"role": self.recent("createRole").id, "on": random.random() < 0.7}
                fields["member"] = random.choice([member, staff])
            case "createRole":
                fields = {"spec": spec}
            case "changeRole" if spare_roles := self.made["createRole"][1:]:
                role = random.choice(spare_roles).id
                fields = {"role": role, "replaces": self.version(role), "spec": spec}
            case "renameChannel":
                channel = self.channel()
                fields = {"channel": channel, "replaces": self.version(channel), "name": name}
            case "closeChannel" if spare_channels:
                fields = {"channel": random.choice(spare_channels[-5:])}
            case "createInvite":
                return self.invite(device, uses=random.randint(1, 2), lasts_s=random.uniform(0, 20))
            case "revokeInvite" if spare_invites := self.made["createInvite"][1:]:
                fields = {"invite": spare_invites[-1].id}
            case "setProfile":
                profile = {**self.profile, "about": name}
                if self.changes_access:
                    profile.update(public=random.random() < 0.5, open=random.random() < 0.5)
                fields = {"replaces": self.version(self.made["found"][0].id), "profile": profile}
            case "handOver":
                fields = {"member": staff}
            case _:
                action, fields = "createChannel", {"name": name}
        saw = self.guess(action) if random.random() < 0.5 else None
        return self.write(device, action, **fields, saw=saw)

    def guess(self, action: str) -> Map | None:
        """What the author of a change may have seen, which is often no longer so."""
        random = self.random
        match action:
            case "setProfile" | "setDoor":
                access = {name: self.profile[name] for name in ("public", "open")}
                limit = random.choice([0, 1000])
                return access | {"approval": random.random() < 0.3, "joinsPerMinute": limit}
            case "limitChannel":
                return {"readOnly": random.random() < 0.3, "slow": random.choice([0, 0, 1])}
            case "timeout" if self.made["timeout"] and random.random() < 0.3:
                return {"edit": self.recent("timeout").id}
            case "timeout":
                return {"until": 0}
        return None
