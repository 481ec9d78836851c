"""Rights come and go while everyone tries to write to both private logs, and to read them."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from random import Random
from time import monotonic

from ..history import History
from ..model.formats import Device, Map, decode
from ..run.cluster import Cluster, Stuck, until
from ..run.community import Community, Draft
from ..run.connection import LOST, PATIENCE_S, Caller, Connection, World
from ..run.faults import Faults
from ..run.load import note, stop
from ..run.readers import CALL_IDS, body_refs, reached, unless_lost
from ..run.session import http_session, look_at_disks
from ..run.writers import Writers
from .logs import log_of, reports_channel

FAULTS = ("kill", "pause", "isolate", "kill-relay", "kill-all", "wipe")
MEMBERS = 8
READERS = 6
TEXTS_S = 25
"""How many edits a second go to the three logs."""
REPORTS_S = 5
"""The slow mode of reports. Quicker ones would only queue."""
CHANGES_S = 4
"""How many times a second someone's right is given or taken."""


@dataclass
class Log:
    writing: Community
    channel: bytes


async def play(seed: int, faults: Sequence[str], hearth: Path, folder: Path) -> History:
    """The group is public if `seed` is odd."""
    async with http_session() as session:
        cluster, random = Cluster(World(session), hearth, folder, []), Random(seed)
        try:
            async with asyncio.TaskGroup() as tasks:
                await Play(cluster, random, tasks).run(bool(seed % 2), faults)
        except* Stuck as stuck:
            note(cluster.world.history, stuck)
        finally:
            cluster.close()
    return cluster.world.history


class Play:
    def __init__(self, cluster: Cluster, random: Random, tasks: asyncio.TaskGroup) -> None:
        self.cluster, self.world, self.random, self.tasks = cluster, cluster.world, random, tasks
        self.owner = Device.root(random.randbytes(32))
        self.group = Community(self.world, random, self.owner, MEMBERS)
        self.group.file_share = 0
        self.members = [member.devices[-1] for member in self.group.members[1:]]
        self.writers = Writers(self.world, random, [self.group], tasks)
        self.roles: list[bytes] = []
        self.logs: list[Log] = []
        """The group's own, the private channel's and that of the reports."""

    async def run(self, is_public: bool, names: Sequence[str]) -> None:
        await self.cluster.found(3, 3, 4, [self.owner.author])
        lines = self.tasks.create_task(self.writers.keep_connected())
        await until(self.writers.connected, "a server to connect to")
        await self.furnish(is_public)
        work = [self.change_rights(), self.write(), *(self.read() for _ in range(READERS))]
        clients = [self.tasks.create_task(one) for one in work]
        faults = Faults(self.cluster, Random(self.random.random()), (0.5, 1.5))
        for name in names:
            await asyncio.sleep(1.5)
            await faults.strike(name)
        await stop(clients)
        await self.writers.drain("a verdict on every edit")
        for server in self.world.urls:
            for log in self.logs:
                read = partial(self.read_everything, server, log.writing.group)
                await until(read, f"{server} to answer afresh")
        self.world.history.servers = list(self.world.urls)
        await stop([lines])
        await look_at_disks(self.cluster)

    async def save(self, writing: Community, draft: Draft) -> bytes:
        self.writers.send(writing, [draft])
        await self.writers.drain(f"a verdict on {draft.edit.action}")
        if draft.edit.id not in self.world.history.saved():
            raise Stuck(f"{draft.edit.action} was not saved")
        return draft.edit.id

    async def furnish(self, is_public: bool) -> None:
        group = self.group

        async def act(device: Device, action: str, **fields: object) -> bytes:
            return await self.save(group, group.write(device, action, None, None, **fields))

        host = (await self.writers.line()).hello["host"]
        await self.save(group, group.found(host, is_public, open=True, changes_access=False))
        async with self.world.connect(self.cluster.nodes[0].name) as line:
            self.world.history.epoch = line.hello["epoch"]
        for name, permissions in (("holders", []), ("moderators", ["hide"])):
            spec = {"name": name, "rank": 1 + len(permissions), "permissions": permissions}
            self.roles.append(await act(self.owner, "createRole", spec=spec))
        for member in self.members:
            await act(member, "join")
        for role, member in zip(self.roles * 2, self.members, strict=False):
            await act(self.owner, "assignRole", role=role, member=member.author, on=True)
        self.logs.append(Log(group, await act(self.owner, "createChannel", name="open")))
        private = await act(self.owner, "createPrivateChannel", name="shut", role=self.roles[0])
        for channel in (private, reports_channel(group.group)):
            writing = Community(self.world, self.random, self.owner, 0)
            writing.group, writing.file_share = log_of(group.group, channel), 0
            self.logs.append(Log(writing, channel))
        for log in self.logs:
            await self.save(log.writing, log.writing.write(self.owner, "post", channel=log.channel))
            second = log.writing.write(self.owner, "post", channel=log.channel)
            await self.save(log.writing, second)
            await self.save(
                log.writing, log.writing.write(self.owner, "retract", post=second.edit.id)
            )

    async def change_rights(self) -> None:
        random, group = self.random, self.group
        while True:
            await asyncio.sleep(1 / CHANGES_S)
            member, luck = random.choice(self.members), random.random()
            if luck < 0.65:
                # The last member never gets a role.
                on = member is not self.members[-1] and random.random() < 0.6
                role = random.choice(self.roles)
                draft = group.write(
                    self.owner, "assignRole", role=role, member=member.author, on=on
                )
            elif luck < 0.7:
                draft = group.write(self.owner, "remove", member=member.author)
            elif luck < 0.75:
                draft = group.write(member, "leave")
            else:
                draft = group.write(member, "join")
            self.writers.send(group, [draft])

    async def write(self) -> None:
        random, reported = self.random, dict[str, float]()
        while True:
            await asyncio.sleep(1 / TEXTS_S)
            log = random.choices(self.logs, (1, 4, 2))[0]
            writing, author = log.writing, random.choice([self.owner, *self.members])
            own = [post for post in writing.made["post"] if post.author == author.author]
            if own and random.random() < 0.25:
                draft = writing.write(author, "retract", post=random.choice(own).id)
            elif log is not self.logs[-1]:
                draft = writing.write(author, "post", channel=log.channel)
            elif reported.get(author.author, 0) + REPORTS_S < monotonic():
                reported[author.author] = monotonic()
                draft = writing.write(author, "post", channel=log.channel)
            else:
                continue
            self.writers.send(writing, [draft])

    async def read(self) -> None:
        random = self.random
        while True:
            stranger = Device.root(random.randbytes(32))
            callers = [Caller(), *map(Caller.of, [stranger, self.owner, *self.members])]
            log, server = random.choices(self.logs, (1, 3, 3))[0], random.choice([*self.world.urls])
            with suppress(*LOST):
                async with self.world.connect(server) as line:
                    await self.stay(line, random.choice(callers), log.writing)
            await asyncio.sleep(0.05)

    async def stay(self, line: Connection, caller: Caller, writing: Community) -> None:
        """Follows a log for a while, and asks for its texts in each way."""
        random, log = self.random, writing.group
        feed = await line.follow(caller, log, max(0, writing.seq - random.choice([0, 20])))
        leave = monotonic() + random.choice([0.3, 1, 4])
        async with asyncio.TaskGroup() as asking:
            while monotonic() < leave and not line.closed.is_set():
                written = [edit for edit in self.world.history.edits[-200:] if edit.group == log]
                calls: list[tuple[str, Map]] = [
                    ("getPosts", {"channel": 0, "limit": 30}),
                    ("getLog", {"after": random.randint(0, writing.seq), "limit": 40}),
                    ("getView", {"keys": [], "newest": [0], "bodies": 30}),
                    ("getBodies", {"refs": body_refs(written)}),
                ]
                method, fields = random.choice(calls)
                asking.create_task(unless_lost(line.call(caller, method, log, **fields)))
                probe = asking.create_task(unless_lost(line.probe(feed)))
                asyncio.get_running_loop().call_later(leave - monotonic() + 0.2, probe.cancel)
                await asyncio.sleep(random.uniform(0, 0.3))

    async def read_everything(self, server: str, log: bytes) -> bool:
        """Reads a whole log and its members as the owner. False if it must be tried again."""
        caller, calls = Caller.of(self.owner), []

        async def fresh(line: Connection, method: str, **fields: object) -> Map:
            calls.append(await line.call(caller, method, log, **fields))
            output = calls[-1].output
            if output is None or output["stale"]:
                raise ConnectionError(f"{method} is not answered afresh")
            return output

        with suppress(*LOST):
            async with self.world.connect(server) as line, asyncio.timeout(PATIENCE_S):
                head = (await fresh(line, "getMembers", limit=CALL_IDS))["seq"]
                await fresh(line, "getPosts", channel=0, limit=CALL_IDS)
                feed, after = await line.follow(caller, log, 0), 0
                while after < head:
                    frame = (await fresh(line, "getLog", after=after))["frame"]
                    after = decode(frame["header"]["bytes"])["last"]
                while reached(feed) < head:
                    await asyncio.sleep(0.05)
                feed.final = True
                for call in calls:
                    call.final = True
                return True
        return False
