"""Carries edits to random servers until each has a verdict."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from contextlib import suppress
from random import Random
from time import monotonic

from ..model.formats import NO_GROUP, Map, decode, encode, labelled, present
from . import backlogs
from .cluster import until
from .community import Community, Draft
from .connection import LOST, Connection, World
from .debts import Debts

TICK_S = 0.02
UNANSWERED_RUNS = 1500
"""With this many on their way, members stop writing."""
RACES = [*[backlogs.ordered, backlogs.resent] * 2, backlogs.guarded, backlogs.unchained]


class Writers:
    def __init__(
        self,
        world: World,
        random: Random,
        communities: Sequence[Community],
        tasks: asyncio.TaskGroup,
    ) -> None:
        self.world, self.random, self.communities, self.tasks = world, random, communities, tasks
        self.carrying: set[asyncio.Task[None]] = set()
        self.debts = Debts(world, self.line)
        self._lines: dict[str, Connection] = {}

    async def keep_connected(self) -> None:
        """Keeps one connection to each server, on which the members offer their bodies."""
        dialled: set[str] = set()
        async with asyncio.TaskGroup() as lines:
            while True:
                for server in self.world.urls.keys() - dialled:
                    dialled.add(server)
                    lines.create_task(self._keep_line(server))
                await asyncio.sleep(0.1)

    async def _keep_line(self, server: str) -> None:
        while server in self.world.urls:
            with suppress(*LOST):
                async with self.world.connect(server) as line:
                    await line.hold([it for c in self.communities for it in c.connected.values()])
                    self._lines[server] = line
                    await line.closed.wait()
            self._lines.pop(server, None)
            await asyncio.sleep(0.1)

    async def connected(self) -> bool:
        return bool(self._lines)

    async def line(self) -> Connection:
        while not self._lines:
            await asyncio.sleep(0.1)
        return self._lines[self.random.choice(sorted(self._lines))]

    async def write(self, rate: float) -> None:
        """Writes about `rate` edits a second, a third of them offline, until cancelled."""
        random, due, last = self.random, 0.0, monotonic()
        while True:
            await asyncio.sleep(TICK_S)
            now = monotonic()
            due, last = min(due + (now - last) * rate, rate), now
            while due > 0 and len(self.carrying) < UNANSWERED_RUNS:
                community = random.choice(self.communities)
                if random.random() < 0.045:
                    for run in random.choice(RACES)(community):
                        due -= len(run)
                        self.send(community, run, random.choice([0, 0, random.uniform(0, 1)]))
                if random.random() < 0.96:
                    due -= 1
                    self.send(community, [community.next_edit()])
                    continue
                chain = community.offline_chain(random.randint(1, 12))
                due -= len(chain)
                away_s, split = random.uniform(0, 3), random.randrange(len(chain))
                for part in filter(None, (chain[split:], chain[:split])):
                    self.send(community, part, away_s + random.uniform(0, 0.3))

    def send(self, community: Community, drafts: Sequence[Draft], away_s: float = 0) -> None:
        """Some runs get a second carrier, or are preceded by a damaged copy."""
        community.written.append(drafts)
        luck = self.random.random()
        if luck < 0.02:
            self.start(self._send_damaged(drafts))
        self.start(self.carry(community, drafts, away_s))
        if luck > 0.85:
            part = drafts[self.random.randrange(len(drafts)) :]
            self.start(self.carry(community, part, away_s + self.random.choice([0, 0, 0.05, 2])))

    def send_again(self, runs: int) -> None:
        written = [(one, drafts) for one in self.communities for drafts in one.written]
        for community, drafts in self.random.sample(written, min(runs, len(written))):
            self.start(self.carry(community, drafts))

    async def drain(self, what: str) -> None:
        async def drained() -> bool:
            return not self.carrying

        await until(drained, what)

    async def carry(
        self,
        community: Community,
        drafts: Sequence[Draft],
        away_s: float = 0,
        line: Callable[[], Awaitable[Connection]] | None = None,
    ) -> None:
        await asyncio.sleep(away_s)
        if guard := drafts[0].false_guard:
            run = submission(drafts) | {"conditions": {"guards": [{"edit": 0, "id": guard}]}}
            with suppress(*LOST):
                await (await self.line()).submit([draft.edit.id for draft in drafts], run)
        while drafts:
            run = submission(drafts) | {"backlog": away_s > 0}
            run["owes"] = bool(run["bodies"]) and self.random.random() < 0.7
            try:
                connection = await (line or self.line)()
                answers = await connection.submit([draft.edit.id for draft in drafts], run)
            except LOST:
                await asyncio.sleep(0.1)
                continue
            for draft, answer in zip(drafts, answers, strict=True):
                if "saved" in answer:
                    community.learn(draft.edit, answer["saved"])
                    self.debts.learn(community, draft, answer["saved"])
            drafts = [d for d, answer in zip(drafts, answers, strict=True) if "retry" in answer]
            delays = [answer["retry"]["delayMs"] for answer in answers if "retry" in answer]
            await asyncio.sleep(min(delays, default=0) / 1000)

    async def _send_damaged(self, drafts: Sequence[Draft]) -> None:
        run = decode(seal(drafts))
        run["sig"] = drafts[0].device.sign("run", b"another run")
        with suppress(*LOST):
            ids = [draft.edit.id for draft in drafts]
            await (await self.line()).submit(ids, {"run": encode(run)}, damaged=True)

    def start(self, work: Coroutine[None, None, None]) -> asyncio.Task[None]:
        task = self.tasks.create_task(work)
        self.carrying.add(task)
        task.add_done_callback(self.carrying.discard)
        return task


def submission(drafts: Sequence[Draft]) -> Map:
    """A run, with all that travels beside it."""
    bodies = [{"edit": n, **draft.body} for n, draft in enumerate(drafts) if draft.body]
    beside = present(conditions=conditions(drafts), grounds=drafts[0].grounds)
    return {"run": seal(drafts), "bodies": bodies, **beside}


def conditions(drafts: Sequence[Draft]) -> Map | None:
    """They are signed only if there are guards, which need that."""
    behind: list[Map] = [
        {"edit": n, "id": id} for n, d in enumerate(drafts) for id in d.edit.behind
    ]
    guards: list[Map] = [
        {"edit": n, "id": id} for n, d in enumerate(drafts) for id in d.edit.guards
    ]
    if not guards:
        return {"behind": behind} if behind else None
    lists, device = enumerate((behind, guards)), drafts[0].device
    rows = [bytes([kind, row["edit"]]) + row["id"] for kind, listed in lists for row in listed]
    sig = device.sign("conditions", labelled("run", *(draft.edit.id for draft in drafts)), *rows)
    by = present(key=device.key, grant=device.grant, sig=sig)
    return present(behind=behind or None, guards=guards, by=by)


def seal(drafts: Sequence[Draft]) -> bytes:
    first = drafts[0]
    group = NO_GROUP if "found" in first.edit.action else first.edit.group
    return first.device.seal(group, [draft.encoded for draft in drafts])
