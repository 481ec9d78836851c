"""More work than the host takes at once, while a node or relay fails (docs/operations.md)."""

import asyncio
from contextlib import AsyncExitStack, suppress

from ..check import Promise
from .cluster import RECOVERY_S
from .community import Community
from .connection import LOST, Connection
from .faults import Faults
from .load import Load, stop
from .readers import unless_lost
from .writers import submission

RETURNING = 300
"""A relay lets only 256 of its clients have backlog waiting at a node."""
QUEUED_POSTS = 11
"""With their revisions, these mostly make a backlog of over 16 edits, which waits for a turn."""
DIAL_S = 30.0
"""So many handshakes keep the checker busy. Were they given up sooner, none might ever end."""
PAID_S = 4.0
"""How long a returning server stays after its last verdict, to be asked and paid."""
FLOOD_RUNS, RUN_POSTS, REPEATS = 8, 200, 4
"""Together, well over the 4,096 live edits that a connection may have unanswered."""


class Overload:
    def __init__(self, faults: Faults, load: Load) -> None:
        self.faults, self.load, self.world, self.random = faults, load, load.world, load.random

    async def storm(self) -> None:
        """Many servers return with backlog, each on a connection of its own."""
        start, communities = self.load.writers.start, self.load.communities
        work = [start(self._return(self.random.choice(communities))) for _ in range(RETURNING)]
        await self._strike_during(work)

    async def flood(self) -> None:
        """The same live posts go to every server several times, without waiting for answers."""
        community, writers = self.random.choice(self.load.communities), self.load.writers
        runs = []
        for member in self.random.sample(community.members, FLOOD_RUNS):
            channel = community.made["createChannel"][0].id
            runs.append(
                [community.write(member.root, "post", channel=channel) for _ in range(RUN_POSTS)]
            )
            await asyncio.sleep(0)
        sealed = [([draft.edit.id for draft in run], submission(run)) for run in runs]

        async def pour(server: str) -> None:
            with suppress(*LOST):
                async with self.world.connect(server) as line:
                    await asyncio.gather(
                        *(unless_lost(line.submit(*it)) for it in sealed * REPEATS)
                    )

        await self._strike_during([writers.start(pour(server)) for server in self.world.urls])
        for run in runs:
            writers.send(community, run)

    async def _strike_during(self, work: list[asyncio.Task[None]]) -> None:
        retracting = asyncio.create_task(self._keep_retracting())
        try:
            await asyncio.sleep(self.faults.random.choice([0, 0.5, 1.5]))
            name = self.faults.random.choice(
                ["kill", "pause", "crawl", "kill-relay", "pause-relay"]
            )
            await self.faults.strike(name)
            _, left = await asyncio.wait(work, timeout=RECOVERY_S)
        finally:
            await stop([retracting])
        what = f"{len(left)} clients still lack verdicts, {RECOVERY_S:.0f} s after an overload"
        self.world.history.observe(Promise.RECOVERY, not left, what)

    async def _return(self, community: Community) -> None:
        await asyncio.sleep(self.random.random())
        chain = community.offline_chain(QUEUED_POSTS)
        community.written.append(chain)
        owner, lines = community.by_did[chain[0].edit.author].root, list[Connection]()
        relays = [relay.name for relay in self.faults.cluster.relays]
        servers = relays if self.random.random() < 0.95 else [*self.world.urls]

        async def own_line() -> Connection:
            if not lines or lines[-1].closed.is_set():
                await connections.aclose()
                dialled = self.world.connect(self.random.choice(servers), DIAL_S)
                lines.append(await connections.enter_async_context(dialled))
                await lines[-1].hold([owner])
            return lines[-1]

        async with AsyncExitStack() as connections:
            await self.load.writers.carry(community, chain, away_s=0.5, line=own_line)
            await asyncio.sleep(PAID_S)

    async def _keep_retracting(self) -> None:
        while True:
            community = self.random.choice(self.load.communities)
            if community.made["post"]:
                self.load.writers.start(self._retract(community))
            await asyncio.sleep(0.1)

    async def _retract(self, community: Community) -> None:
        """An owner connects for nothing but one retraction."""
        post = community.recent("post")
        drafts = [community.write(community.by_did[post.author].root, "retract", post=post.id)]
        with suppress(*LOST):
            async with self.world.connect(self.random.choice([*self.world.urls])) as line:
                await line.submit([drafts[0].edit.id], submission(drafts))
        self.load.writers.send(community, drafts)
