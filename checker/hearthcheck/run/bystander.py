"""A real personal server that sets a busy group aside, again and again, while faults strike.

See "Busy groups" in docs/internals/personal-server.md.
It has no peers, and is read only when it must be.
"""

import asyncio
import logging
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager, suppress
from functools import partial
from random import Random

from ..check import Promise
from ..model.formats import Device, Map, base32, cid_of, post_uri, record, unbase32
from . import disks
from .cluster import RECOVERY_S, Cluster, Stuck, until
from .community import MARKER, Draft
from .connection import LOST
from .homes import Home
from .scene import Scene
from .writers import submission

LONG_TEXT = "x " * 30_000
FLOOD_RUNS, RUN_POSTS = 16, 10
"""These many long texts are over the 8 MiB that make a group busy."""

log = logging.getLogger(__name__)


class Bystander(Scene):
    def __init__(self, cluster: Cluster, founder: Device) -> None:
        super().__init__(cluster, founder, Random(founder.key + b"bystander"), size=0)
        self.random = self.community.random
        self.home = Home.beside(cluster, "bystander")

    @asynccontextmanager
    async def standing_by(self) -> AsyncIterator[None]:
        """The round that has begun is finished."""
        done = asyncio.Event()

        async def rounds() -> None:
            while not done.is_set():
                await self._round(channel)

        try:
            channel = await self.found(public=True)
            await self._restart()
            await self._saved("join", base32(self.community.group))
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(rounds())
                yield
                done.set()
        finally:
            self.home.process.close()

    async def _restart(self) -> None:
        urls = list(self.cluster.world.urls.values())
        await self.home.restart(self.random.sample(urls, len(urls)))

    async def _saved(self, *arguments: str) -> Map:
        edit = await self.home.must(f"--wait={RECOVERY_S:.0f}", *arguments)
        if edit["status"] != "saved":
            raise Stuck(f"the bystander's `{arguments[0]}` is {edit}")
        return edit

    async def _round(self, channel: bytes) -> None:
        """Its member retracts a post elsewhere while the group is aside, and so does another."""
        own, others, later = (self.random.randbytes(16).hex() for _ in range(3))
        posted = await self._saved("post", base32(self.community.group), "one", MARKER + own)
        await self._read()
        for _ in range(FLOOD_RUNS):
            await self._send([self._post(channel, LONG_TEXT) for _ in range(RUN_POSTS)])
        regretted, kept = self._post(channel, MARKER + others), self._post(channel, MARKER + later)
        await self._send([regretted])
        await self._read()
        was_held = not await self._lacks(others)
        try:
            await until(partial(self._lacks, others), "the bystander to set its busy group aside")
            log.info("  the bystander's group is %s", "aside" if was_held else "without the text")
        except Stuck as stuck:
            self.observe(Promise.RECOVERY, False, str(stuck))

        retractions = [
            self.write("retract", post=regretted.edit.id),
            self.community.write(self.home.root(), "retract", post=unbase32(posted["id"])),
        ]
        for draft in (kept, *retractions):
            await self._send([draft])
            if self.random.random() < 0.15:
                await self._restart()
        await until(
            partial(self._lacks, own), "the bystander to erase what was retracted elsewhere"
        )
        self.observe(Promise.ERASURE, await self._lacks(others), f"the bystander has {others}")

        shown = {post["uri"]: post for post in (await self._read())["posts"]}
        for uri in (posted["uri"], post_uri(regretted.edit.author, regretted.edit.id)):
            post = shown.get(uri, {"status": "retracted", "text": None})
            is_gone = (post["status"], post["text"]) == ("retracted", None)
            self.observe(Promise.RETRACTION, is_gone, f"the bystander shows {post}")
        uri = post_uri(kept.edit.author, kept.edit.id)
        self.observe(Promise.FRESHNESS, uri in shown, f"the bystander is fresh without {uri}")

    def _post(self, channel: bytes, text: str) -> Draft:
        body = record(text, self.random.randbytes(16))
        content = {"cid": cid_of(body), "size": len(body)}
        draft = self.write("post", channel=channel, content=content)
        return Draft(draft.edit, draft.device, draft.encoded, {"bytes": body})

    async def _send(self, drafts: Sequence[Draft]) -> None:
        run, ids = submission(drafts), [draft.edit.id for draft in drafts]

        async def saved() -> bool:
            self.world.urls = self.cluster.world.urls
            with suppress(*LOST):
                async with self.world.connect(self.random.choice([*self.world.urls])) as line:
                    return all("saved" in answer for answer in await line.submit(ids, run))
            return False

        await until(saved, "an edit in the bystander's group to be saved")

    async def _read(self) -> Map:
        view: Map = {}
        group = base32(self.community.group)

        async def is_fresh() -> bool:
            view.update(await self.home.ask("read", group, "one", "--limit=2"))
            return view.pop("stale", True) is False

        await until(is_fresh, "the bystander to have a fresh view")
        return view

    async def _lacks(self, digits: str) -> bool:
        await asyncio.sleep(0.5)
        found = await asyncio.to_thread(disks.search, self.home.folder, [])
        return not any(digits in texts for texts in found.values())
