"""Someone who has left a private group may offer their own texts, and learns nothing by that."""

from contextlib import suppress
from functools import partial
from random import Random

from ..check import Promise
from ..model.formats import Device, Map
from .cluster import Cluster, until
from .connection import LOST, Caller
from .readers import body_refs
from .scene import Scene


class Leaver(Scene):
    def __init__(self, cluster: Cluster, founder: Device) -> None:
        super().__init__(cluster, founder, Random("leaver"), size=1)
        self.leaver = self.community.members[1].root

    async def run(self) -> None:
        write, own = self.write, partial(self.community.write, self.leaver)
        channel = await self.found(public=False)
        await self.save(own("join"))
        posts = [author("post", channel=channel) for author in (own, own, write, write)]
        _, hidden, _, retracted = [await self.save(post) for post in posts]
        await self.save(own("leave"))
        await self.save(write("hide", post=hidden, on=True))
        await self.save(write("retract", post=retracted))

        # Others' posts are named as if they were the leaver's.
        refs = body_refs([post.edit for post in posts])
        for ref, post in zip(refs, posts, strict=True):
            ref["uri"] = ref["uri"].replace(post.edit.author, self.leaver.author)
        for server in self.world.urls:
            await until(partial(self.asks, server, refs), f"{server} to answer a leaver")

    async def asks(self, server: str, refs: list[Map]) -> bool:
        with suppress(*LOST):
            async with self.world.connect(server) as line:
                group = self.community.group
                call = await line.call(Caller.of(self.leaver), "getBodies", group, refs=refs)
            if call.error == "Unavailable":
                return False
            output = call.output or {}
            given = {body["uri"] for body in output.get("bodies", [])}
            what = f"{server} gave a leaver {given}, or {call.error}"
            self.observe(Promise.PRIVACY, call.output and given <= {refs[0]["uri"]}, what)
            told = output.get("absent")
            self.observe(Promise.PRIVACY, not told, f"{server} told a leaver {told}")
            return True
        return False
