"""A disaster that loses saved edits, and the new epoch in which the operator goes on."""

import asyncio
import logging
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import replace
from functools import partial
from time import monotonic

from ..check import Promise
from ..check.facts import frames_of
from ..history import Feed, History
from ..model.formats import Map, base32, post_uri
from .cluster import Node, Stuck, until
from .community import Community
from .connection import LOST, Connection
from .faults import Faults, restore_copy, roll_back_unseen, wipe
from .following import Follower
from .readers import CALL_IDS
from .sealing import end_seal
from .writers import Writers, seal

DISASTERS = ("restore", "follow", "recover", "images")
LOST_S = 2.0
"""How long writes go on after the backup or the image."""
SEALED_S = 2.0
"""How long the lost edits are sent to groups that are sealed."""

log = logging.getLogger(__name__)


class Disaster:
    """What is left is a backup, an old image of one disk of each shard, or old images of all."""

    def __init__(self, faults: Faults, kind: str) -> None:
        self.faults, self.kind = faults, kind
        self.cluster, self.world = faults.cluster, faults.cluster.world
        self.before = self.world.history
        self.backup = self.cluster.folder / "disaster.backup"
        self.follower = Follower(self.cluster)
        self.survivors: list[Node] = []
        self.backed_up = 0.0
        self.imaged: set[bytes] = set()
        """The revocations that an image may have heard of, though its own log lacks them."""

    async def keep_following(self) -> None:
        if self.kind == "follow":
            await self.follower.restart()

    async def prepare(self) -> None:
        """Keeps what will be left, while writes go on."""
        if self.kind == "restore":
            self.backed_up = monotonic()
            await self.cluster.operate("backup", str(self.backup))
        elif self.kind == "follow":
            self.backup = self.follower.folder
            self.backed_up = await self.follower.stop_once_current()
        else:
            nodes = self.cluster.nodes
            lost = self.cluster.replicas - 1 if self.kind == "recover" else 0
            self.survivors = nodes[: len(nodes) - lost]
            await self.faults.take_images(self.survivors)
            self.imaged = {it.id for it in self.before.edits if "revokeKey" in it.action}
        await asyncio.sleep(LOST_S)

    def begin_history(self) -> History:
        before = self.before
        rejected = {it.edit for it in before.answers if "rejected" in (it.answer or {})}
        self.world.history = History(
            texts=dict(before.texts),
            uncached=list(before.uncached),
            edits=list(before.edits),
            revocations=sorted(self.imaged - rejected),
        )
        return self.world.history

    async def strike(self, communities: Sequence[Community]) -> None:
        """Destroys the cluster, and follows the manual."""
        log.info("%s", self.kind)
        cluster = self.cluster
        await asyncio.gather(*(node.process.stop() for node in cluster.nodes))
        if self.backed_up:
            await cluster.restore(self.backup)
        else:
            put_back = roll_back_unseen if self.kind == "images" else restore_copy
            for node in cluster.nodes:
                (put_back if node in self.survivors else wipe)(node)
                node.process.start()
            for community in communities if self.kind == "images" else []:
                await until(partial(self._halts, community), "a reader's proof to stop the writes")
            await until(self._recover, "`hearth cluster recover` to work")
            await cluster.settle()

    async def _halts(self, community: Community) -> bool:
        """The images resume by themselves, until a reader shows a frame that they lack."""
        node = self.cluster.nodes[0]
        with suppress(*LOST):
            async with self.world.apart().connect(node.name) as line:
                await self._follow_on(line, community)
                await asyncio.sleep(0.5)
                if (
                    base32(community.group)[:12]
                    in (await self.cluster.look(node, "status"))["halted"]
                ):
                    drafts = community.written[-1][:1]
                    [answer] = await line.submit([drafts[0].edit.id], {"run": seal(drafts)})
                    what = f"a group that has lost entries answered an edit with {answer}"
                    self.world.history.observe(Promise.SAVED, "retry" in answer, what)
                    return True
        return False

    async def _follow_on(self, line: Connection, community: Community) -> Feed:
        """As a reader who has all of the old log."""
        feeds = (feed for feed in self.before.feeds if feed.final and feed.group == community.group)
        _, newest = frames_of(next(feeds))[-1]
        await line.send("seen", newest["header"])
        return await line.follow(self.cluster.operator(), community.group, community.seq)

    async def _recover(self) -> bool:
        try:
            await self.cluster.recover()
        except Stuck as refusal:
            log.info("  %s", refusal)
            return False
        return True

    async def resume(self, writers: Writers) -> None:
        """Does as the members would: meets the new epoch, and sends again what was lost."""
        for server in self.world.urls:
            for community in writers.communities:
                told = partial(self._is_told, server, community)
                await until(told, f"{server} to tell a reader who is ahead of the new epoch")
        kept: set[bytes] = set()
        for community in writers.communities:
            kept |= await self._take_over_verdicts(community)
        lost = [
            (community, rest)
            for community in writers.communities
            for drafts in community.written
            if (rest := [draft for draft in drafts if draft.edit.id not in kept])
        ]
        log.info("  sending %d runs again", len(lost))
        self.world.history.observe(Promise.RECOVERY, lost, "the disaster lost nothing")
        for community, drafts in lost:
            if retractions := [draft for draft in drafts if "retract" in draft.edit.action]:
                writers.send(community, retractions)
        await writers.drain("the verdicts on retractions that were lost")
        for community, drafts in lost:
            writers.send(community, drafts)
        await asyncio.sleep(SEALED_S)
        for number, community in enumerate(writers.communities):
            await end_seal(writers, community, self.cluster, is_operated=number == 1)
        await writers.drain("the verdicts on edits that were lost")

    async def _is_told(self, server: str, community: Community) -> bool:
        """Showing a frame of the old epoch must not stop the group's writes either."""
        with suppress(*LOST):
            async with self.world.apart().connect(server) as line:
                feed = await self._follow_on(line, community)
                epoch = self.world.history.epoch = (await line.probe(feed))["epoch"]
                return bool(epoch == line.hello.get("epoch") and epoch > self.before.epoch)
        return False

    async def _take_over_verdicts(self, community: Community) -> set[bytes]:
        """Copies the answers whose verdicts were kept into the new history. Gives their edits."""
        history = self.world.history
        edits = {edit.id: edit for edit in history.edits if edit.group == community.group}
        kept = await self._look_up(community, list(edits))
        for answer in self.before.answers:
            said, verdict = answer.answer or {}, kept.get(answer.edit)
            if answer.edit not in edits:
                continue
            if said.keys() & {"saved", "rejected"}:
                if answer.received < self.backed_up:
                    what = f"the backup has {verdict} for {answer.edit.hex()}, and not {said}"
                    history.observe(Promise.SAVED, verdict == said, what)
                if not self.backed_up and verdict != said:
                    # An image can end in batches that a later leader had overruled.
                    answer = replace(answer, answer=verdict, received=monotonic())
            if verdict:
                history.answers.append(answer)
        community.forget_verdicts()
        for id, verdict in kept.items():
            if "saved" in verdict:
                community.learn(edits[id], verdict["saved"])
        history.survived[community.group] = community.seq
        return set(kept)

    async def _look_up(self, community: Community, ids: list[bytes]) -> dict[bytes, Map]:
        operator, verdicts = self.cluster.operator(), {}

        async def ask(some: list[bytes]) -> bool:
            with suppress(*LOST):
                async with self.world.apart().connect(self.cluster.nodes[0].name) as line:
                    call = await line.call(operator, "getVerdicts", community.group, ids=some)
                if call.output and not call.output["stale"]:
                    verdicts.update({row["id"]: row["verdict"] for row in call.output["verdicts"]})
                    return True
            return False

        for start in range(0, len(ids), CALL_IDS):
            await until(partial(ask, ids[start : start + CALL_IDS]), "the verdicts that are left")
        return verdicts

    def observe_retractions(self) -> None:
        """No post that was retracted in the old epoch stands at the end of the new one."""
        saved = {one.edit for one in self.before.answers if one.answer and "saved" in one.answer}
        retracted = {
            post_uri(edit.author, edit.action["retract"]["post"])
            for edit in self.before.edits
            if "retract" in edit.action and edit.id in saved
        }
        history = self.world.history
        for call in history.calls:
            for post in call.output.get("posts", []) if call.final and call.output else []:
                if post["uri"] in retracted:
                    what = f"{post['uri']} is back on {call.server}, as {post['status']}"
                    history.observe(Promise.RETRACTION, post["status"] == "retracted", what)
