"""Readers on every path, with and without a right. They only record; the checks judge."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from random import Random
from time import monotonic

from ..history import Call, Feed
from ..model.formats import Device, Map, choice, decode, post_uri
from ..model.rules import Edit
from ..model.state import Kind, names_path, path
from .community import Community
from .connection import LOST, PATIENCE_S, Caller, Connection, World

CALL_IDS = 1000
CROWD = 24
"""Enough followers of one group for a server to join their calls for bodies."""


def reached(feed: Feed) -> int:
    """The number that a feed's frames have brought its reader to."""
    frames = (payload for _, name, payload in reversed(feed.messages) if name == "frame")
    return next((decode(frame["header"]["bytes"])["last"] for frame in frames), feed.after)


def ended(feed: Feed) -> bool:
    return bool(feed.messages) and feed.messages[-1][1] == "ended"


async def unless_lost(work: Awaitable[object]) -> None:
    with suppress(*LOST):
        await work


class Readers:
    def __init__(self, world: World, random: Random, communities: Sequence[Community]) -> None:
        self.world, self.random, self.communities = world, random, communities

    def caller(self, community: Community) -> Caller:
        """The founder, someone whose right comes and goes, or someone who never had one."""
        random = self.random
        member, stranger = community.members[0].root, Device.root(random.randbytes(32))
        borrowed = stranger.granting(random.randbytes(32))
        match random.randrange(20):
            case 0:
                return Caller()
            case 1:
                return Caller.of(stranger)
            case 2:
                forgeries = [
                    Caller.of(Device(member.author, stranger.secret)).shown,
                    Caller.of(Device(member.author, borrowed.secret, borrowed.grant)).shown,
                    lambda hello: {**stranger.pass_for(hello["host"], hello["challenge"]),
                                   "author": member.author, "key": member.key},
                    lambda hello: member.pass_for(stranger.key, hello["challenge"]),
                    lambda hello: member.pass_for(hello["host"], hello["challenge"][::-1]),
                ]  # fmt: skip
                return Caller(None, random.choice(forgeries))
            case 3 | 4 | 5 | 6 | 7 | 8:
                return Caller.of(random.choice(community.unsteady().devices[-2:]))
        return Caller.of(member)

    async def visit(self) -> None:
        """Again and again: connects to some server, follows a group, probes it and calls."""
        random = self.random
        while True:
            community, server = random.choice(self.communities), random.choice([*self.world.urls])
            with suppress(*LOST):
                async with self.world.connect(server) as line:
                    await self._stay(line, community, random.choice([0.3, 1, 3, 15]))
            await asyncio.sleep(0.05)

    async def crowd(self, length_s: float) -> None:
        """Many follow each group in turn on one server, and all ask it for bodies."""
        server = self.random.choice([*self.world.urls])

        async def join(community: Community) -> None:
            async with self.world.connect(server) as line:
                await self._stay(line, community, length_s / len(self.communities), "getBodies")

        for community in self.communities:
            await asyncio.gather(*(unless_lost(join(community)) for _ in range(CROWD)))

    async def _stay(
        self, line: Connection, community: Community, length_s: float, only: str | None = None
    ) -> None:
        random, caller = self.random, self.caller(community)
        if caller.device is None and (shown := caller.shown(line.hello)):
            members = community.owner.root.pass_for(line.hello["host"], line.hello["challenge"])
            await line.send("vouch", random.choice([shown, members]))
        after = max(0, community.seq - random.choice([0, 0, 5, 50, 500]))
        channels = random.choice([None, None, [0], [1, 2], []])
        feed = await line.follow(caller, community.group, after, channels)
        leave = monotonic() + length_s
        async with asyncio.TaskGroup() as asking:
            while monotonic() < leave and not line.closed.is_set():
                if ended(feed):
                    leave = min(leave, monotonic() + 0.3)
                probe = asking.create_task(unless_lost(line.probe(feed)))
                asyncio.get_running_loop().call_later(leave - monotonic() + 0.2, probe.cancel)
                asking.create_task(unless_lost(self._call(line, caller, community, only)))
                await asyncio.sleep(random.uniform(0, 0.3))

    def _founder(self, community: Community) -> Caller:
        return Caller.of(community.owner.root)

    async def _call(
        self, line: Connection, caller: Caller, community: Community, only: str | None
    ) -> None:
        random = self.random
        channel = random.randrange(2)
        row = random.randrange(1 + len(community.made["post"]) // 200)
        keys = [path(Kind.CORE), path(Kind.MEMBERS), path(Kind.REACTORS, channel, row)]
        keys += [path(kind, channel, row) for kind in (Kind.TIMELINE, Kind.MARKS)]
        keys += [
            path(Kind.AUDIT, row=row),
            path(Kind.AUDIT_INDEX),
            names_path(community.owner.root.author),
        ]
        written = [e for e in self.world.history.edits[-300:] if e.group == community.group]
        taken_back = [e.action["retract"]["post"] for e in community.made["retract"][-10:]]
        posts = [e for e in community.made["post"][-200:] if e.id in taken_back]
        calls: list[tuple[str, Map]] = [
            ("getGroup", {}),
            ("getMembers", {"limit": CALL_IDS}),
            ("getPosts", {"channel": channel, "limit": 30}),
            ("getPosts", {"channel": channel, "limit": 30, "before": row * 64 + 40}),
            ("getLog", {"after": random.randint(0, community.seq), "limit": 40}),
            ("getView", {"keys": keys, "newest": [channel], "bodies": 30}),
            ("getPages", {"keys": keys, "newest": [channel]}),
            ("getBodies", {"refs": body_refs([*written[-40:], *posts])}),
            ("getVerdicts", {"ids": [edit.id for edit in written[-30:]], "signed": True}),
        ]
        recent = community.attachments[-15:]
        calls += [
            ("getParts", {**attachment, "warm": random.random() < 0.5})
            for attachment in random.sample(recent, min(2, len(recent)))
        ]
        method, fields = random.choice([it for it in calls if only in (None, it[0])])
        await line.call(caller, method, community.group, **fields)

    async def read_everything(self, server: str, community: Community) -> bool:
        """Reads the whole log, every verdict, post and body. False if it must be tried again."""
        with suppress(*LOST):
            async with self.world.connect(server) as line:
                calls = await self._read_everything(line, community)
                for call in calls:
                    call.final = True
                return True
        return False

    async def read_as_strangers(self, server: str, community: Community) -> bool:
        """Asks a server that has caught up for the start of a group that is private now."""
        with suppress(*LOST):
            for caller in (Caller(), Caller.of(Device.root(self.random.randbytes(32)))):
                async with self.world.connect(server) as line, asyncio.timeout(PATIENCE_S):
                    feed = await line.follow(caller, community.group, 0)
                    feed.final = True
                    await line.call(caller, "getLog", community.group, after=0, limit=10)
                    await line.call(caller, "getPosts", community.group, channel=0, limit=10)
                    while not feed.messages:
                        await asyncio.sleep(0.01)
            return True
        return False

    async def _read_everything(self, line: Connection, community: Community) -> list[Call]:
        caller, group, calls = self._founder(community), community.group, []

        async def fresh(method: str, **fields: object) -> Map:
            call = await line.call(caller, method, group, **fields)
            calls.append(call)
            output = call.output
            if output is None or output["stale"]:
                raise ConnectionError(f"{method} is not answered afresh")
            return output

        head = await fresh("getGroup")
        feed = await line.follow(caller, group, 0)
        after = 0
        while after < head["seq"]:
            log = await fresh("getLog", after=after, evidence=True)
            after = decode(log["frame"]["header"]["bytes"])["last"]
        edits = [edit for edit in self.world.history.edits if edit.group == group]
        for start in range(0, len(edits), CALL_IDS):
            await fresh("getVerdicts", ids=[edit.id for edit in edits[start : start + CALL_IDS]])
            await fresh("getBodies", refs=body_refs(edits[start : start + CALL_IDS]))
        await asyncio.gather(*(fresh("getParts", **one) for one in community.attachments[-15:]))
        for channel in range(len(head["core"]["channels"])):
            before = None
            while before != 0:
                page = await fresh("getPosts", channel=channel, limit=CALL_IDS, before=before)
                before = page["posts"][0]["index"] if page["posts"] else 0
        async with asyncio.timeout(15):
            while reached(feed) < head["seq"] or not await self._checkpointed(fresh, head["seq"]):
                await asyncio.sleep(0.2)
        feed.final = True
        return calls

    @staticmethod
    async def _checkpointed(fresh: Callable[..., Awaitable[Map]], seq: int) -> bool:
        pages = await fresh("getPages", keys=[path(Kind.CORE)])
        return "checkpoint" in pages and decode(pages["checkpoint"]["bytes"])["seq"] == seq


def body_refs(edits: Sequence[Edit]) -> list[Map]:
    """Every version that these edits wrote, whatever became of it."""
    refs = []
    for edit in edits:
        _, fields = choice(edit.action)
        if "content" in fields:
            uri = post_uri(edit.author, fields.get("post", edit.id))
            refs.append({"uri": uri, "cid": fields["content"]["cid"]})
    return refs
