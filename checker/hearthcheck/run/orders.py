"""The operator purges a post and suspends a group, while a node is away."""

import asyncio
from contextlib import suppress
from functools import partial
from random import Random
from time import monotonic

from ..check import Promise
from ..model.formats import Device, base32, post_uri
from . import disks
from .cluster import Cluster, until
from .connection import LOST, Caller
from .scene import Scene


class Orders(Scene):
    def __init__(self, cluster: Cluster, founder: Device) -> None:
        super().__init__(cluster, founder, Random(0), size=0)

    async def run(self, erasure_s: float) -> None:
        cluster, community = self.cluster, self.community
        channel = await self.found(public=True)
        purged, kept, regretted = [
            await self.save(self.write("post", channel=channel)) for _ in range(3)
        ]
        await self.all_show(["available"] * 3)

        async def are_cached() -> bool:
            return {purged, kept, regretted} <= await asyncio.to_thread(self.on_disks)

        await until(are_cached, "the texts to reach a disk, so that there is something to erase")

        group, away = base32(community.group), cluster.nodes[-1].process
        await away.stop()
        await cluster.operate("purge", group, post_uri(community.owner.root.author, purged))
        await cluster.operate("suspend", group)
        away.start()
        await self.all_show(["unavailable"] * 3)
        await self.save(self.write("retract", post=regretted))
        waiting = self.write("post", channel=channel)
        answer = await self.submit(waiting)
        self.observe(Promise.RULES, "retry" in answer, f"a suspended group answered {answer}")

        await cluster.operate("resume", group)
        await self.save(waiting)
        await self.all_show(["unavailable", "available", "retracted", "available"])
        end = monotonic() + erasure_s
        while (left := self.on_disks() & {purged, regretted}) and monotonic() < end:
            await asyncio.sleep(0.5)
        self.observe(Promise.ERASURE, not left, f"of {purged.hex()} and another, {left} stay")
        self.observe(Promise.VIEWS, kept in self.on_disks(), f"no node has {kept.hex()}")

    def on_disks(self) -> set[bytes | None]:
        files = (disks.search(node.data, []).values() for node in self.cluster.nodes)
        texts = self.world.history.texts
        return {texts.get(digits) for node in files for file in node for digits in file}

    async def all_show(self, statuses: list[str]) -> None:
        """The owner offers every body meanwhile, the purged one too."""
        owner = self.community.owner.root

        async def shows(server: str) -> bool:
            with suppress(*LOST):
                async with self.world.connect(server) as line:
                    held = owner.pass_for(line.hello["host"], line.hello["challenge"])
                    await line.send("hold", {"passes": [held]})
                    call = await line.call(Caller(), "getPosts", self.community.group, channel=0)
                if call.output and not call.output["stale"]:
                    return [post["status"] for post in call.output["posts"]] == statuses
            return False

        for server in self.world.urls:
            await until(partial(shows, server), f"{server} to show {statuses}")
