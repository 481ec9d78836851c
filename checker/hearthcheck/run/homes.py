"""Real personal servers in a group of their own, used through the command line.

They write and read while the cluster is struck, and are killed, at times to return with no host.
Each is a peer of the next, so they carry one another's edits and frames.
"""

import asyncio
import json
import logging
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from contextlib import AbstractAsyncContextManager, asynccontextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from random import Random
from time import monotonic

from ..check import Promise
from ..check.texts import is_texts
from ..model.formats import Device, Map, present, unbase32
from . import disks
from .cluster import RECOVERY_S, Cluster, Process, Stuck, until
from .community import MARKER
from .connection import LOST, Caller
from .readers import CALL_IDS
from .tls import Certificate

PAUSE_S = 0.15
OFFLINE_S = 5.0
"""How long the owner may stay away from the host with a removal."""
PEERS_RELY_S = 2.0
"""How long a server goes by the host's word that a peer is a member."""
WEIGHTS = {"post": 40, "revise": 12, "retract": 18, "read": 22, "timeout": 3, "crash": 5, "sync": 5}

log = logging.getLogger(__name__)

Finding = tuple[Promise, object, str]
"""A promise, whether it held, and what to say if it did not."""


@dataclass
class Post:
    uri: str
    texts: dict[str, str]
    """The digits of each version, by its edit."""
    uncached: bool
    retraction: str | None = None


@dataclass(eq=False)
class Home:
    hearth: str
    folder: Path
    process: Process
    peer_listen: str | None
    certificate: Certificate | None = None
    did: str = ""
    servers: list[str] = field(default_factory=list)
    posts: list[Post] = field(default_factory=list)
    edits: dict[str, Map] = field(default_factory=dict)
    """What it last said of each edit that it accepted."""
    seq: int = 0
    """The highest number that its view has shown."""

    @staticmethod
    def beside(cluster: Cluster, name: str, peer_listen: str | None = None) -> "Home":
        process = Process(name, [], cluster.folder / f"{name}.log")
        return Home(
            cluster.hearth, cluster.folder / name, process, peer_listen, cluster.certificate
        )

    def saved_text(self, post: Post) -> str | None:
        """The digits of the last version that is saved."""
        saved = [digits for id, digits in post.texts.items() if self.edits[id]["status"] == "saved"]
        return saved[-1] if saved else None

    def root(self) -> Device:
        """The member's root key, with which this checker acts as their other device."""
        files = (self.folder / "keys").glob("*.key")
        keys = (Device.root(unbase32(file.read_text().strip())) for file in files)
        return next(key for key in keys if key.author == self.did)

    def command(self, *arguments: str) -> list[str]:
        return [self.hearth, f"--home={self.folder}", "--json", *arguments]

    async def ask(self, *arguments: str) -> Map:
        """What the command printed, which is `{error, message}` if it failed."""
        self.process.check_alive()
        pipe = asyncio.subprocess.PIPE
        child = await asyncio.create_subprocess_exec(
            *self.command(*arguments), stdout=pipe, stderr=pipe
        )
        out, errors = await child.communicate()
        if not out:
            raise Stuck(f"`{' '.join(arguments)}` printed no JSON: {errors.decode()}")
        printed: Map = json.loads(out)
        return printed

    async def must(self, *arguments: str) -> Map:
        printed = await self.ask(*arguments)
        if "error" in printed:
            raise Stuck(f"`{' '.join(arguments)}` failed on {self.process.name}: {printed}")
        return printed

    async def restart(self, servers: list[str]) -> None:
        await self.process.stop()
        self.servers = servers
        flags = [f"--server={url}" for url in servers]
        flags += [f"--peer-listen={self.peer_listen}"] if self.peer_listen else []
        flags += [f"--ca={self.certificate.file}"] if self.certificate else []
        self.process.command = self.command("home", *flags)
        self.process.start()

        async def answers() -> bool:
            identity = await self.ask("whoami")
            self.did = identity.get("did", self.did)
            return "did" in identity

        await until(answers, f"{self.process.name} to start")


class Homes:
    def __init__(self, cluster: Cluster, random: Random, is_private: bool) -> None:
        self.cluster, self.world, self.random = cluster, cluster.world, random
        *addresses, unused = cluster.members_addresses(4)
        self._dead_url = cluster.url(unused)
        self.homes = [Home.beside(cluster, f"home-{n}", at) for n, at in enumerate(addresses, 1)]
        self.owner, self.group = self.homes[0], ""
        self.is_private = is_private
        self.addresses: list[str] = []
        self._turns = {home: asyncio.Lock() for home in self.homes}
        self._written: dict[Home, set[str]] = {home: set() for home in self.homes}
        """The digits of every text that each may have been given."""
        self._known = 0
        """The highest number that any of them has shown."""
        self._old_rejections: set[str] = set()
        """The edits that were rejected before the new epoch."""

    async def start(self, online: bool) -> None:
        await asyncio.gather(*(self.restart(home, online) for home in self.homes))

    async def restart(self, home: Home, online: bool) -> None:
        servers = self.random.sample([*self.world.urls.values()], len(self.world.urls))
        await home.restart(servers if online else [self._dead_url])

    async def found_group(self) -> None:
        await self.start(online=True)

        async def connected() -> bool:
            return bool((await self.owner.must("status"))["connected"])

        await until(connected, "a personal server to connect")
        wait = f"--wait={RECOVERY_S:.0f}"
        access = "--open" if self.is_private else "--public"
        self.group = (await self.owner.must(wait, "group", "create", "Homes", access))["group"]
        for home in self.homes[1:]:
            await home.must(wait, "join", self.group)
            await home.must("read", self.group)
        self.addresses = [(await home.must("peer", "address"))["address"] for home in self.homes]
        for home, address in zip(self.homes, self.addresses[1:], strict=False):
            await home.must("peer", "add", address)

    async def remove(self, did: str) -> set[str]:
        """Has the owner remove someone. Gives the texts that they may have been given before.

        Those are all that were written by the time that the removal was saved and the peers had to
        ask the host again, except for what the owner wrote after the removal.
        """
        async with self._turns[self.owner]:
            removal = (await self.owner.must("--wait=0", "remove", self.group, did))["id"]
            earlier = set(self._written[self.owner])

        patience = monotonic() + OFFLINE_S

        async def is_saved() -> bool:
            async with self._turns[self.owner]:
                if self.owner.servers == [self._dead_url] and monotonic() > patience:
                    await self.restart(self.owner, online=True)
            return "saved" in (await self._look_up([removal])).get(removal, {})

        await until(is_saved, "the owner's removal of a member to be saved")
        await asyncio.sleep(PEERS_RELY_S)
        return earlier.union(*(self._written[home] for home in self.homes[1:]))

    def close(self) -> None:
        for home in self.homes:
            home.process.close()

    def in_use(self) -> AbstractAsyncContextManager[None]:
        return self._repeating(self._act, PAUSE_S)

    @asynccontextmanager
    async def _repeating(
        self, act: Callable[[Home], Awaitable[object]], pause_s: float
    ) -> AsyncIterator[None]:
        """No command is cut short, so it is known which edits were accepted."""
        done = asyncio.Event()

        async def use(home: Home) -> None:
            while not done.is_set():
                async with self._turns[home]:
                    await act(home)
                await asyncio.sleep(pause_s)

        async with asyncio.TaskGroup() as tasks:
            for home in self.homes:
                tasks.create_task(use(home))
            yield
            done.set()

    async def _act(self, home: Home) -> None:
        random, digits = self.random, self.random.randbytes(16).hex()
        self._written[home].add(digits)
        [action] = random.choices(list(WEIGHTS), list(WEIGHTS.values()))
        standing = [post for post in home.posts if not post.retraction]
        post = random.choice(standing[-5:]) if standing else None
        if action == "crash":
            await self.restart(home, online=random.random() < 0.6)
        elif action == "sync":
            await home.ask("peer", "sync")
        elif action == "read":
            await self._read(home)
        elif action == "timeout" and home is self.owner:
            await self._write(home, "timeout", self.group, random.choice(self.homes[1:]).did, "1")
        elif action == "revise" and post:
            if edit := await self._write(home, "revise", post.uri, MARKER + digits):
                post.texts[edit["id"]] = digits
        elif action == "retract" and post:
            if edit := await self._write(home, "retract", post.uri):
                post.retraction = edit["id"]
        else:
            flags = ["--no-cache"] if random.random() < 0.1 else []
            if edit := await self._write(
                home, "post", self.group, "general", MARKER + digits, *flags
            ):
                home.posts.append(Post(edit["uri"], {edit["id"]: digits}, bool(flags)))

    async def _write(self, home: Home, *arguments: str) -> Map | None:
        edit = await home.ask(f"--wait={self.random.choice([0, 0, 0, 1])}", *arguments)
        if "error" in edit:
            log.info("  %s did not take a %s: %s", home.process.name, arguments[0], edit)
            return None
        home.edits[edit["id"]] = edit
        self._known = max(self._known, edit["seq"] or 0)
        return edit

    async def _read(self, home: Home) -> None:
        observe, known = self.world.history.observe, self._known
        view = await home.must("read", self.group, "general")
        seq, where = view["seq"], f"{home.process.name} at {monotonic():.3f}"
        observe(Promise.ONE_LOG, seq >= home.seq, f"{where} fell from {home.seq} to {seq}")
        fresh = view["stale"] or seq >= known
        observe(Promise.FRESHNESS, fresh, f"{where} was fresh at {seq}, though {known} was known")
        home.seq, self._known = max(home.seq, seq), max(self._known, seq)
        shown = {post["uri"] for post in view["posts"] if post["text"] is not None}
        for owner in self.homes:
            for post in owner.posts[-50:]:
                if post.retraction and (owner.edits[post.retraction]["seq"] or seq + 1) <= seq:
                    observe(Promise.RETRACTION, post.uri not in shown, f"{where} shows {post.uri}")

    @asynccontextmanager
    async def rewound(self) -> AsyncIterator[None]:
        """Around a new epoch. Each must say that its view went back.

        They sync all the while, and so offer one another verdicts of the epoch that is ending.
        """
        followers = [
            await asyncio.create_subprocess_exec(
                *home.command("follow", self.group), stdout=asyncio.subprocess.PIPE
            )
            for home in self.homes
        ]
        try:
            for home, follower in zip(self.homes, followers, strict=True):
                await said(home, follower, "view")
            async with self._repeating(lambda home: home.ask("peer", "sync"), pause_s=0):
                yield
                for home, follower in zip(self.homes, followers, strict=True):
                    await said(home, follower, "rewound")
        finally:
            for follower in followers:
                with suppress(ProcessLookupError):
                    follower.kill()
                await follower.wait()
        self._known = 0
        for home in self.homes:
            home.seq = 0
            for edit in home.edits.values():
                if edit["status"] == "saved":
                    edit.update(status="pending", seq=None)
                elif edit["status"] == "rejected":
                    self._old_rejections.add(edit["id"])

    async def settle(self, erasure_s: float) -> None:
        """Brings them all online, and judges what they and the nodes are left with."""
        await self.start(online=True)
        findings: list[Finding] = []
        looks = (self._verdicts, RECOVERY_S), (self._cached, RECOVERY_S), (self._texts, erasure_s)
        for look, seconds in looks:
            end, found = monotonic() + seconds, await look()
            while not all(held for _, held, _ in found) and monotonic() < end:
                await asyncio.sleep(0.5)
                found = await look()
            findings += found
        for finding in findings:
            self.world.history.observe(*finding)

    async def _verdicts(self) -> list[Finding]:
        """Every accepted edit is in the outbox with a verdict, which is the host's and is final."""
        findings: list[Finding] = []
        for home in self.homes:
            outbox = {edit["id"]: edit for edit in (await home.must("outbox"))["edits"]}
            hosts = await self._look_up(list(home.edits))
            for id, earlier in home.edits.items():
                now = outbox.get(id, {"status": "missing"})
                verdict = verdict_of(now)
                # A rejection that is taken back after a loss has no cause, which was a lost number.
                allowed = [earlier, *[earlier | {"cause": None}] * (id in self._old_rejections)]
                held = verdict and verdict == hosts.get(id)
                held = held and any(verdict_of(it) in (None, verdict) for it in allowed)
                what = f"{home.process.name} said {earlier}, says {now}; the host: {hosts.get(id)}"
                findings.append((Promise.ONE_VERDICT, held, what))
                if held:
                    earlier.update(now)
        return findings

    async def _look_up(self, ids: list[str]) -> dict[str, Map]:
        caller, verdicts = Caller.of(self.owner.root()) if self.is_private else Caller(), {}
        with suppress(*LOST):
            async with self.world.apart().connect(self.cluster.nodes[0].name) as line:
                for start in range(0, len(ids), CALL_IDS):
                    some = {unbase32(id): id for id in ids[start : start + CALL_IDS]}
                    call = await line.call(caller, "getVerdicts", unbase32(self.group), ids=[*some])
                    for row in call.output["verdicts"] if call.output else []:
                        row["verdict"].get("rejected", {}).pop("message", None)
                        verdicts[some[row["id"]]] = row["verdict"]
        return verdicts

    async def _cached(self) -> list[Finding]:
        """Every replica has each live text that may be cached, before the group is read again."""
        live = [
            digits
            for home in self.homes
            for post in home.posts
            if not (post.retraction or post.uncached) and (digits := home.saved_text(post))
        ]
        findings: list[Finding] = []
        for node in await self.cluster.replicas_of(unbase32(self.group)):
            found = await asyncio.to_thread(disks.search, node.data, [])
            held = {digits for file in filter(is_texts, found) for digits in found[file]}
            findings += [(Promise.TEXTS, it in held, f"{node.name} lacks {it}") for it in live]
        return findings

    async def _texts(self) -> list[Finding]:
        findings: list[Finding] = []
        for home in self.homes:
            read = ("read", self.group, "general", "--limit=10000")
            view = await home.must(*read)
            posts = view["posts"]
            while view["before"] is not None:
                view = await home.must(*read, f"--before={view['before']}")
                posts += view["posts"]
            findings.append((Promise.FRESHNESS, not view["stale"], f"{home.process.name} is stale"))
            findings += self._compare(home, {post["uri"]: post for post in posts})
            records = json.dumps(await home.must("records"))
            for post in home.posts:
                for id, digits in post.texts.items():
                    what = f"{home.process.name} is wrong to list, or not to list, the text of {id}"
                    right = (digits in records) == (post.retraction is None)
                    findings.append((Promise.ONE_VERDICT, right, what))
        return [*findings, *await asyncio.to_thread(self._search)]

    def _compare(self, reader: Home, shown: dict[str, Map]) -> Iterator[Finding]:
        for home in self.homes:
            for post in home.posts:
                got = shown.get(post.uri, {})
                what = f"{reader.process.name} shows {post.uri} as {got}"
                if post.retraction:
                    yield Promise.RETRACTION, got.get("status", "retracted") == "retracted", what
                else:
                    wanted = MARKER + digits if (digits := home.saved_text(post)) else None
                    yield Promise.VIEWS, got.get("text") == wanted, what

    def _search(self) -> list[Finding]:
        """A retracted text is nowhere, and an uncached one only with its owner."""
        places = [(home.folder, home.process) for home in self.homes]
        places += [(node.data, node.process) for node in self.cluster.nodes]
        findings: list[Finding] = []
        for folder, process in places:
            forbidden = {
                digits
                for home in self.homes
                for post in home.posts
                if post.retraction or (post.uncached and home.process is not process)
                for digits in post.texts.values()
            }
            findings += [
                (Promise.ERASURE, digits not in forbidden, f"{process.name} has {digits} in {file}")
                for file, texts in disks.search(folder, [process.log_file]).items()
                for digits in texts
                if digits not in self.world.history.texts
            ]
        return findings


def verdict_of(edit: Map) -> Map | None:
    """As the host would put it, without the message."""
    if edit["status"] == "rejected":
        return {"rejected": present(reason=edit["reason"], cause=edit["cause"])}
    return {"saved": edit["seq"]} if edit["status"] == "saved" else None


async def said(home: Home, follower: asyncio.subprocess.Process, event: str) -> None:
    async def next_line() -> bool:
        assert follower.stdout
        async for line in follower.stdout:
            if json.loads(line).get("event") == event:
                return True
        raise Stuck(f"`follow` ended on {home.process.name}")

    await until(next_line, f"{home.process.name} to say `{event}`")
