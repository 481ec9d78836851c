"""A small group that stays out of the history, for a story that judges itself."""

from contextlib import suppress
from functools import partial
from random import Random

from ..model.formats import Device, Map
from .cluster import Cluster, Stuck, until
from .community import Community, Draft
from .connection import LOST
from .writers import submission


class Scene:
    def __init__(self, cluster: Cluster, founder: Device, random: Random, size: int) -> None:
        self.cluster, self.observe = cluster, cluster.world.history.observe
        self.world = cluster.world.apart()
        self.community = Community(self.world, random, founder, size, uncached_share=0)
        self.write = partial(self.community.write, founder)

    async def found(self, public: bool) -> bytes:
        """Gives the group's one channel."""
        async with self.world.connect(self.cluster.nodes[0].name) as line:
            host = line.hello["host"]
        await self.save(self.community.found(host, public, open=True, changes_access=False))
        return await self.save(self.write("createChannel", name="one"))

    async def submit(self, draft: Draft) -> Map:
        async with self.world.connect(self.cluster.nodes[0].name) as line:
            [answer] = await line.submit([draft.edit.id], submission([draft]))
        return answer

    async def save(self, draft: Draft) -> bytes:
        async def saved() -> bool:
            with suppress(*LOST):
                answer = await self.submit(draft)
                if answer.keys() & {"rejected", "refused"}:
                    raise Stuck(f"{draft.edit.action} got {answer}")
                return "saved" in answer
            return False

        await until(saved, f"{draft.edit.action} to be saved")
        return draft.edit.id
