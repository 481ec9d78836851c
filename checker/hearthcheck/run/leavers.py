"""Someone who has left a private group may offer and fetch their own posts, and nothing else."""

from contextlib import suppress
from functools import partial
from random import Random

from ..check import Promise
from ..model.formats import Device, Map, cid_of, decode
from .cluster import Cluster, until
from .community import Draft
from .connection import LOST, Caller, Connection
from .readers import body_refs
from .scene import Scene


class Leaver(Scene):
    def __init__(self, cluster: Cluster, founder: Device) -> None:
        super().__init__(cluster, founder, Random("leaver"), size=1)
        self.leaver = self.community.members[1].root
        self.community.file_share = 1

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
            await until(partial(self.asks, server, posts, refs), f"{server} to answer a leaver")

    async def asks(self, server: str, posts: list[Draft], refs: list[Map]) -> bool:
        with suppress(*LOST):
            async with self.world.connect(server) as line:
                group = self.community.group
                await line.hold([self.leaver, self.community.owner.root])
                call = await line.call(Caller.of(self.leaver), "getBodies", group, refs=refs)
                if call.error == "Unavailable" or not await self.recovers(line, posts, refs):
                    return False
            output = call.output or {}
            given = {body["uri"] for body in output.get("bodies", [])}
            what = f"{server} gave a leaver {given}, or {call.error}"
            self.observe(Promise.PRIVACY, call.output and given <= {refs[0]["uri"]}, what)
            told = output.get("absent")
            self.observe(Promise.PRIVACY, not told, f"{server} told a leaver {told}")
            return True
        return False

    async def recovers(self, line: Connection, posts: list[Draft], refs: list[Map]) -> bool:
        """Asks as a new device would. Only the first two posts are its own, and one is hidden."""
        caller, group = Caller.of(self.leaver), self.community.group
        records = [post.body["bytes"] for post in posts if post.body]
        files = [decode(record)["attachments"][0]["parts"] for record in records]
        asked = [*zip(refs, files, strict=True), (refs[0], files[2])]
        asked.append((body_refs([posts[2].edit])[0], files[2]))
        calls = [await line.call(caller, "getParts", group, post=r, parts=p) for r, p in asked]
        listing = await line.call(caller, "getOwnPosts", group, versions=True)
        own = await line.own_groups(caller)
        strangers = await line.own_groups(Caller.of(Device.root(bytes(32))))
        errors = [call.error for call in (*calls, listing)]
        if "Unavailable" in errors or "problem" in own | strangers:
            return False

        def expect(promise: Promise, got: object, wanted: object) -> None:
            self.observe(promise, got == wanted, f"{line.server} gave a leaver {got}, not {wanted}")

        parts = [(call.output or {}).get("parts", []) for call in calls]
        given = [number for number, some in enumerate(parts) if any("bytes" in it for it in some)]
        expect(Promise.PRIVACY, given, [0])
        versions = [it["version"]["cid"] for it in (listing.output or {}).get("posts", [])]
        expect(Promise.VIEWS, versions, [cid_of(record) for record in records[:2]])
        rows = [(it["group"], it["name"], it["members"]) for it in own["listGroups"]["groups"]]
        expect(Promise.PRIVACY, rows, [(group, "", 0)])
        expect(Promise.PRIVACY, strangers["listGroups"]["groups"], [])
        return True
