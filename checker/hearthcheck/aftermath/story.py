"""One seed: members live, the host loses the end of its logs, and members return in some order."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from pathlib import Path
from random import Random
from time import monotonic, time

from ..run.cluster import Cluster, Stuck, until
from ..run.connection import LOST, World
from ..run.faults import Faults, restore_copy, wipe
from ..run.session import http_session
from .audits import Auditor
from .checks import LOST_WAIT_S, PROMPT_S, awaits_verdict, check_outboxes, check_views
from .devices import UNANSWERED, Home, Refused
from .facts import Facts
from .host import Host
from .play import EMOJI, INVITE_S, SHORT_INVITE_S, Group, Play
from .record import Disaster, Ending, Record
from .seals import Warden

STEP_S = 0.15
"""An act that takes longer goes on beside the next."""
LOOK_S = 0.3
LINGER_S = 4.0
"""The least time for which the end is watched, as a carrier's edits are in nobody's outbox."""

log = logging.getLogger(__name__)


async def live_through(seed: int, hearth: Path, folder: Path, record: Record) -> None:
    async with http_session() as session:
        cluster = Cluster(World(session), hearth, folder, ["--anyone-may-found=true"])
        homes: list[Home] = []
        try:
            await cluster.found(size=3, replicas=3, shards=2, founders=[])
            async with asyncio.TaskGroup() as tasks:
                await Story(Random(seed), cluster, record, homes, tasks, seed % 5 == 0).run()
        finally:
            for home in homes:
                home.process.close()
            cluster.close()


class Story:
    def __init__(
        self,
        random: Random,
        cluster: Cluster,
        record: Record,
        homes: list[Home],
        tasks: asyncio.TaskGroup,
        replaces_key: bool,
    ) -> None:
        self.replaces_key = replaces_key
        """The signing key is replaced after each disaster, before the stopped servers return."""
        self.random, self.cluster, self.record, self.tasks = random, cluster, record, tasks
        self.host, self.homes = Host(cluster, record), homes
        self.auditor = Auditor(self.host)
        self.disasters = random.choices(["restore", "recover"], k=random.choice([1, 1, 1, 2]))
        self.absent = random.sample(list(EMOJI), random.choice([0, 0, 1, 2]))
        """Those who never return."""
        names = [*EMOJI, "stranger", *(f"{it}-new" for it in random.sample(list(EMOJI), 2))]
        addresses = cluster.members_addresses(3 * len(names))
        for number, name in enumerate(names):
            homes.append(Home(cluster, record, name, addresses[3 * number : 3 * number + 3]))
        self.first, self.stranger, self.unpaired = homes[:6], homes[6], homes[7:]
        self.people = list(self.first)
        self.play = Play(record, Random(random.random()), self.people)
        self._backup = cluster.folder / "host.backup"
        self._acts: set[asyncio.Task[None]] = set()
        self._brief_invites: list[tuple[Group, str]] = []
        """Someone tries each just after a disaster, to be first in line if it starts again."""
        self._taken: set[Home] = set()
        """The devices that are in the midst of an episode."""
        self._viewed_in: float | None = None
        """When the last calm began in which views were taken."""
        self._given_up_at: float | None = None
        """When absent devices were given up, or 0 if there proved to be none."""
        self._phrases: dict[Home, tuple[Home, str]] = {}
        """For each paired device, the one with its root key, and the phrase until that is given."""

    async def run(self) -> None:
        log.info("%s; never returning: %s", self.disasters, self.absent)
        await self._set_up()
        watchers = [self._read_logs, self._pry, self._pry, self._peek, self._peek]
        watching = [self.tasks.create_task(self._repeat(it)) for it in watchers]
        await self._live(10, [self._pair][: self.random.randrange(2)])
        for number, kind in enumerate(self.disasters):
            if not number or self.disasters != ["restore"] * 2 or self.random.random() < 0.5:
                await self._keep(kind)
            episodes = [self._pair, self._pair, self._found, self._carry, self._cut_off, self._go]
            episodes += [self._close_up, self._shut_out]
            episodes = [*self.random.sample(episodes, 2 if number else 7), self._regret]
            await self._live(10 if number else 40, episodes)
            await self._strike(kind)
            await self._return(everyone=number == len(self.disasters) - 1)
        await self._end()
        for task in watching:
            task.cancel()
        await self.auditor.take_logs(whole=True)
        await self.auditor.audit()

    async def _set_up(self) -> None:
        random, play = self.random, self.play
        for home in await self._start([*self.first, self.stranger]):
            await home.identify()

            async def connected(home: Home = home) -> bool:
                return bool((await home.ask("status"))["connected"])

            await until(connected, f"{home.name} to connect")
        for public in True, False:
            owner, *others = random.sample(self.first, random.choice([4, 5]))
            group = await play.found(owner, public)
            invite = None if public else await play.make_invite(group, owner, INVITE_S)
            code = invite.id if invite else None
            await asyncio.gather(*(play.join(group, home, code) for home in others))
        for home in self.first:
            await home.borrow_key(play.groups[0].id)
        for _ in range(2):
            await self._befriend(*random.sample(self.first, 2))

    async def _start(self, homes: list[Home]) -> list[Home]:
        await asyncio.gather(*(home.start(Random(self.random.random())) for home in homes))
        return homes

    async def _befriend(self, home: Home, peer: Home) -> None:
        await home.ask("add-peer", address=(await peer.ask("peer-address"))["address"])

    # The watchers, which run from start to end.

    async def _repeat(self, look: Callable[[Random], Awaitable[None]]) -> None:
        random = Random(self.random.random())
        while True:
            await look(random)
            await asyncio.sleep(LOOK_S)

    async def _read_logs(self, _: Random) -> None:
        async with self.host.turn:
            await self.host.try_logs()

    def _outsiders(self) -> list[tuple[Home, str]]:
        """The devices that should be shut out of a group that is private."""
        return [
            (home, group.id)
            for group in self.play.groups
            for home in (*self.people, self.stranger)
            if not group.state["public"] and (home.revoked or not group.has(home.member))
        ]

    async def _pry(self, random: Random) -> None:
        outsiders = self._outsiders()
        await asyncio.gather(
            *(
                self.host.pry(random, home if home.signer else None, group)
                for home, group in random.sample(outsiders, min(2, len(outsiders)))
            )
        )

    async def _peek(self, random: Random) -> None:
        outsiders = [
            it for it in self._outsiders() if it[0].at_hand and it[0] is not self.play.quiet
        ]
        if outsiders:
            home, group = random.choice(outsiders)
            with suppress(*LOST):
                await home.view(group, self._names())

    def _names(self) -> dict[str, str]:
        return {home.did: home.member for home in self.people}

    # Life between disasters.

    async def _live(self, acts: int, episodes: Sequence[Callable[[], Awaitable[None]]]) -> None:
        steps: list[Callable[[], Awaitable[object]]] = [self.play.act] * acts
        for episode in episodes:
            steps.insert(self.random.randrange(acts * 2 // 3), episode)
        for step in steps:
            await asyncio.wait([self._begin(step())], timeout=STEP_S)
        await self._finish()

    def _begin(self, act: Awaitable[object]) -> asyncio.Task[None]:
        async def attempt() -> None:
            try:
                await act
            except UNANSWERED as refusal:
                log.info("an act ends early: %r", refusal)

        task = self.tasks.create_task(attempt())
        self._acts.add(task)
        return task

    async def _finish(self) -> None:
        await asyncio.gather(*self._acts)
        self._acts.clear()

    def _take(self, fits: Callable[[Home], object] = bool) -> Home | None:
        free = [it for it in self.people if it.at_hand and it.online and not it.revoked]
        free = [it for it in free if it not in self._taken and it is not self.play.quiet]
        if home := self.random.choice([it for it in free if fits(it)] or [None]):
            self._taken.add(home)
        return home

    async def _pair(self) -> None:
        """Pairs a new device, and as often as not retracts on the old one and revokes it."""
        if not (
            self.unpaired and (old := self._take(lambda it: it.name == self.unpaired[0].member))
        ):
            return
        new, moves = self.unpaired.pop(0), self.random.random() < 0.6
        await self._start([new])
        code = (await old.ask("offer-pairing", lasts_ms=60_000, name=new.name))["code"]
        if moves:
            group = self.random.choice(self.play.groups)
            if post := await self.play.post(group, old):
                await self.play.retract(group, post)
        await new.ask("accept-pairing", code=code, name="me")
        self._phrases[new] = old, (await old.ask("show-phrase"))["phrase"]
        await new.identify()
        await new.borrow_key(self.play.groups[0].id)
        self.people.append(new)
        if moves:
            await self.play.revoke(old, new)
        self._taken.remove(old)

    async def _found(self) -> None:
        if home := self._take():
            group = await self.play.found(home, public=self.random.random() < 0.5)
            await self.play.make_invite(group, home, INVITE_S)
            self._taken.remove(home)
            for act in self.play.join, self.play.join, self.play.post, self.play.post:
                await act(group)

    async def _close_up(self) -> None:
        """The public group turns private."""
        group = self.play.groups[0]
        await self.play.set_public(group, False)
        await self.play.post(group)

    async def _shut_out(self) -> None:
        """The private group lets someone in on an invite that soon ends, and puts someone out."""
        group = self.play.groups[1]
        if invite := await self.play.make_invite(group, self.play.owner(group), SHORT_INVITE_S):
            await self.play.join(group, invite=invite.id)
            self._brief_invites.append((group, invite.id))
        await self.play.oust(group)

    async def _regret(self) -> None:
        """A post in a new channel gets a reply and is retracted.

        After a loss the post waits for its channel, so the retraction may well return before it.
        """
        group = self.random.choice(self.play.groups)
        await self.play.regret(group, await self.play.open_channel(group))

    async def _go(self) -> None:
        if home := self._take():
            await home.stop()

    async def _cut_off(self) -> None:
        """A device loses its host, and queues edits until it returns."""
        if home := self._take():
            await home.start(self.random, online=False)
            for group in self.play.groups:
                await self.play.post(group, home)

    async def _carry(self) -> None:
        """A peer takes a post and is away, while its author gets a verdict, perhaps a rejection."""
        play, random = self.play, self.random
        group = random.choice(play.groups)
        author, peer = (self._take(lambda it: group.has(it.member)) for _ in range(2))
        if not (author and peer):
            return
        await self._befriend(author, peer)
        await asyncio.gather(*(home.start(random, online=False) for home in (author, peer)))
        post = await play.post(group, author)
        await author.ask("sync-peers")
        await peer.stop()
        channel = post.names[0] if post else group.channels[0]
        await play.set_read_only(group, channel, random.random() < 0.7)
        await author.start(random)
        if post:
            author.note((await author.ask("settle", edits=[post.id], wait_ms=3000))["edits"])
        await play.set_read_only(group, channel, False)

    # The disaster, and what follows.

    async def _keep(self, kind: str) -> None:
        log.info("keeping what is left after a %s", kind)
        if kind == "restore":
            self._backup = self.cluster.folder / "host.backup"
            await self.cluster.operate("backup", str(self._backup))
        else:
            await Faults(self.cluster, self.random, []).take_images(self.cluster.nodes[:1])

    async def _strike(self, kind: str) -> None:
        """Some servers are killed first. The rest write until the last moment, and run on."""
        random, cluster, play = self.random, self.cluster, self.play
        leaving = [it for it in self.people if it.member in self.absent or random.random() < 0.5]
        await asyncio.gather(*(home.stop() for home in leaving))
        await self._live(4, [])
        running = [home for home in self.people if home.at_hand]
        async with self.host.turn:
            await self.host.read_logs()
            await self.auditor.take_logs(whole=False)
            for group in play.groups:
                self._begin(play.post(group))
            await asyncio.sleep(random.random() / 50)
            self.record.disasters.append(Disaster(kind, time()))
            log.info("DISASTER: %s", kind)
            await asyncio.gather(*(node.process.stop() for node in cluster.nodes))
            await self._live(3, [])
            await asyncio.gather(*(home.outbox() for home in running))
            play.quiet = random.choice([it for it in running if it.online] + [None])
            self.record.logs.append({})
            if kind == "restore":
                await cluster.restore(self._backup)
            else:
                await self._recover()
            if self.replaces_key:
                authority = f"--authority={cluster.folder}/authority"
                await cluster.operate("replace-key", "--exposed=one-disk", authority)
        log.info("era %d has begun; quiet: %s", self.record.era, play.quiet and play.quiet.name)
        for home in running:
            home.note_online()

    async def _recover(self) -> None:
        survivor, *lost = self.cluster.nodes
        restore_copy(survivor)
        for node in lost:
            wipe(node)
        for node in self.cluster.nodes:
            node.process.start()

        async def recovers() -> bool:
            with suppress(Stuck):
                return bool(await self.cluster.recover())
            return False

        await until(recovers, "`hearth cluster recover` to work")
        await self.cluster.settle()

    async def _return(self, everyone: bool) -> None:
        """A member who stays away leaves all their devices off, or at times only the older."""
        random = self.random
        stays = [it for it in self.people if it.member in self.absent]
        stays = [it for it in stays if it in self.first or not everyone or random.random() < 0.5]
        away = [it for it in self.people if not it.online and it not in stays]
        for group, invite in self._brief_invites:
            self._begin(self.play.join(group, invite=invite))
        for home in random.sample(away, len(away) if everyone else len(away) // 2):
            for _ in range(2):
                self._begin(self.play.act())
                await asyncio.sleep(random.random() / 2)
            await home.start(random)
        await self._finish()
        self._taken.clear()
        if everyone:
            for group in self.play.groups:
                self._begin(self.play.join(group))
                self._begin(self.play.post(group))
            await self._live(6, [])

    async def _give_up_devices(self) -> None:
        """A device withholds its member's texts until it is told that the other will not return."""
        self._given_up_at = 0.0
        for home in self.people:
            for other in self.people:
                if home.member == other.member and home.online and not other.online:
                    with suppress(Refused):  # It is no peer if it is revoked.
                        await home.ask("remove-peer", key=other.key)
                        self._given_up_at = monotonic()

    async def _end(self) -> None:
        """Nobody acts. Looks until all is as it should be, or has had all the time it may take."""
        calm, returned = time(), [home for home in self.people if home.online]
        # The servers wait by a steady clock. The wall's may jump, as when a machine is resumed.
        began = since = monotonic()
        await asyncio.sleep(LINGER_S)
        warden = Warden(self.host, self.homes)
        while True:
            if await warden.end_seals(PROMPT_S):
                if monotonic() - began > LOST_WAIT_S + 2 * PROMPT_S:
                    raise Stuck("the seals will not end")
                calm, since = time(), monotonic()
                await asyncio.sleep(LINGER_S)
            elif await self._is_over(Ending(calm, monotonic() - since), returned):
                break
            elif (self._given_up_at or 0) > since:
                calm, since = time(), monotonic()
            if monotonic() - since > LOST_WAIT_S + 2 * PROMPT_S:
                raise Stuck("the logs still grow, though nobody acts")
            await asyncio.sleep(1)
        for home, group in self._outsiders():
            self._begin(self.host.pry(self.random, home if home.signer else None, group))
        await self._finish()
        for process in (*self.cluster.processes(), *(home.process for home in self.homes)):
            process.check_alive()

    async def _is_over(self, ending: Ending, homes: list[Home]) -> bool:
        """Takes the ending. Views come last, since a read could wake a server that is stuck."""
        self.record.ending = ending
        overdue, lengths = ending.waited_s > PROMPT_S, await self._lengths()
        for home in homes:
            ending.outboxes[home.name] = await home.outbox()
        if lengths != await self._lengths() or await self._give_phrases(ending):
            return False
        facts = Facts(self.record)
        if any(check_outboxes(facts)):
            if overdue:
                await self._take_states()
            return overdue
        if any(awaits_verdict(facts, it) for rows in ending.outboxes.values() for it in rows):
            return False
        # Only texts may wait for an absent device, so all else has been judged by now.
        if self._given_up_at is None:
            await self._give_up_devices()
            if self._given_up_at:
                return False

        async def take_views(home: Home) -> None:
            names = self._names()
            view = home.last_view if overdue and self._viewed_in != ending.calm else home.view
            ending.views[home.name] = {it: await view(it, names) for it in ending.states}

        await self._take_states()
        await asyncio.gather(*map(take_views, homes))
        self._viewed_in = ending.calm
        if await self._give_phrases(ending):
            return False
        return lengths == await self._lengths() and (
            overdue or not any(check_views(Facts(self.record)))
        )

    async def _give_phrases(self, ending: Ending) -> bool:
        """Does as a device says, once, but only if no server with the root key can vouch for it."""
        before = len(self._phrases)
        for home, (old, phrase) in list(self._phrases.items()):
            views = ending.views.get(home.name, {})
            asking = [it for it in views if "group confirm" in str(views[it].get("error"))]
            held = (it for it in ending.outboxes.get(home.name, []) if it.reason == "unvouched")
            asking += [self.record.edits[it.edit].group for it in held]
            if asking and (old.revoked or not old.online or old.was_away_at_a_loss()):
                log.info("%s is given the phrase", home.name)
                del self._phrases[home]
                with suppress(Refused):  # The next views show what came of it.
                    await home.ask("confirm-owner", group=asking[0], phrase=phrase)
        return len(self._phrases) < before

    async def _lengths(self) -> list[int]:
        async with self.host.turn:
            await self.host.read_logs()
        return [len(entries) for entries in self.record.logs[-1].values()]

    async def _take_states(self) -> None:
        async def taken() -> bool:
            with suppress(*LOST):
                states = {it: await self.host.state(it, self._names()) for it in self.record.groups}
                self.record.ending.states = {it: state for it, state in states.items() if state}
                return True
            return False

        await until(taken, "the host to give its groups' states")
