"""Readers who stay through the faults: a crowd, and some who poll (docs/protocol/polls.md)."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from random import Random
from time import monotonic

from ..history import Feed, Summaries
from ..model.formats import Map, present
from .community import Community
from .connection import LOST, Connection, World
from .readers import Readers, ended, unless_lost

STAY_S = 12.0
STANDING_CROWD = 14
"""A group's readers on one server are a crowd past the first eight."""


class Pollers:
    def __init__(self, world: World, random: Random, communities: Sequence[Community]) -> None:
        self.world, self.random, self.communities = world, random, communities
        self._caller = Readers(world, random, communities).caller

    async def throng(self) -> None:
        """Again and again, a crowd follows some group on some server, and probes it."""
        random = self.random

        async def join(server: str, community: Community) -> None:
            async with self.world.connect(server) as line:
                channels = random.choice([None, [0], [1, 2], []])
                feed = await line.follow(
                    self._caller(community), community.group, community.seq, channels
                )
                with suppress(TimeoutError):
                    async with asyncio.timeout(STAY_S):
                        while not ended(feed):
                            await line.probe(feed)
                            await asyncio.sleep(random.uniform(0.5, 1.5))

        while True:
            place = random.choice([*self.world.urls]), random.choice(self.communities)
            await asyncio.gather(*(unless_lost(join(*place)) for _ in range(STANDING_CROWD)))
            await asyncio.sleep(0.2)

    async def poll(self) -> None:
        """Again and again: follows some groups, takes summaries of the others, and polls."""
        while True:
            with suppress(*LOST):
                async with self.world.connect(self.random.choice([*self.world.urls])) as line:
                    async with asyncio.timeout(STAY_S):
                        await self._stay(line)
            await asyncio.sleep(0.2)

    async def prove(self) -> None:
        """Again and again, asks some server for the signed summary of some range."""
        random = self.random
        while True:
            with suppress(*LOST):
                async with self.world.connect(random.choice([*self.world.urls])) as line:
                    community = random.choice(self.communities)
                    await line.call(
                        self._caller(community),
                        "getSummary",
                        community.group,
                        after=max(0, community.seq - random.choice([0, 1, 20, 300, 300, 50_000])),
                        members=random.sample(sorted(community.by_did), random.choice([0, 1, 10])),
                        share=random.choice([1, 4, 50]),
                        lot=random.randrange(1 << 32),
                    )
            await asyncio.sleep(0.2)

    async def _stay(self, line: Connection) -> None:
        random = self.random
        feeds: list[Feed] = []
        asked: dict[bytes, tuple[Summaries, Map]] = {}
        for community in self.communities:
            caller, group = self._caller(community), community.group
            if random.random() < 0.4:
                feeds.append(await line.follow(caller, group, community.seq, []))
                feeds[-1].rests = True
                continue
            members = random.sample(sorted(community.by_did), 10)
            record = line.summarise(caller, group, max(0, community.seq - 20), members)
            record.lot = random.randrange(1 << 32)
            terms = {"members": members, "share": 4, "lot": record.lot, **line.pass_of(caller)}
            asked[group] = record, present(group=group, after=record.after, terms=terms)
        while True:
            sent = monotonic()
            awake = [feed.group for feed in feeds if random.random() < 0.15]
            wanted = [ask for record, ask in asked.values() if not ended(record)]
            reply, heads = await line.poll(wanted, awake)
            now = monotonic()
            for feed in feeds:
                if not ended(feed) and feed.group not in reply.get("unconfirmed", []):
                    feed.heads.append((sent, now, heads.get(feed.group, 0)))
            for _, ask in asked.values():
                ask.pop("terms", None)
            for summary in reply.get("summaries", []):
                record, ask = asked[summary["head"]["group"]]
                record.heads.append((sent, now, summary["head"]["seq"]))
                record.messages.append((now, "summary", summary))
                ask["after"] = summary["last"]
            await asyncio.sleep(random.choice([0, 0, 0.5, 2]))
