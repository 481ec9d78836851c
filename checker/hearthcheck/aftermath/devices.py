"""One real personal server, used through its local API."""

import asyncio
import json
import logging
from contextlib import suppress
from random import Random
from time import time

import aiohttp
from nacl.signing import SigningKey

from ..model.formats import Device, Map, unbase32
from ..run.cluster import Cluster, Process, until
from ..run.connection import LOST
from .record import PROOF_S, Claim, Online, Record, Sight, State

PATIENCE = aiohttp.ClientTimeout(total=30)
PAGE = 1000

log = logging.getLogger(__name__)


class Refused(Exception):
    """The personal server answered with an error."""


UNANSWERED = (Refused, *LOST)
LOOKS = 3


def standing(said: str) -> str:
    return said if said in ("active", "banned") else "out"


def post_facts(post: Map) -> State:
    """What the host's calls and a personal server both say of a post."""
    id = post["uri"].rpartition("/")[2]
    return {
        f"number/{id}": post["seq"],
        f"retracted/{id}": post["status"] == "retracted",
        f"hidden/{id}": post["status"] == "hidden",
        f"replies/{id}": post["replies"],
        **{f"reaction/{id}/{it['emoji']}": True for it in post["reactions"]},
    }


class Home:
    def __init__(self, cluster: Cluster, record: Record, name: str, addresses: list[str]) -> None:
        self.cluster, self.record, self.name = cluster, record, name
        self.member = record.members[name] = name.partition("-")[0]
        self.folder = cluster.folder / name
        self.process = Process(name, [], cluster.folder / f"{name}.log")
        self._listen, self._peer_listen, self._unused = addresses
        self._said: dict[str, tuple[object, ...]] = {}
        self.did = self.key = ""
        self.signer: Device | None = None
        self.online = False
        self.at_hand = False
        """It is running, and not about to be killed."""
        self.revoked = False

    async def ask(self, method: str, **fields: object) -> Map:
        token = json.loads((self.folder / "api.json").read_text())["token"]
        async with self.cluster.world.session.post(
            f"http://{self._listen}/api/{method}",
            json=fields,
            headers={"Authorization": f"Bearer {token}"},
            timeout=PATIENCE,
        ) as reply:
            if not reply.ok:
                raise Refused(f"{method}: {await reply.text()}")
            answer: Map = await reply.json()
        return answer

    async def start(self, random: Random, online: bool = True) -> None:
        """Starts on a relay alone, or on all the nodes in some order, or with no host."""
        await self.stop()
        urls = self.cluster.world.urls
        nodes = [node.url for node in random.sample(self.cluster.nodes, len(self.cluster.nodes))]
        servers = random.choice([nodes, nodes, [urls["relay-1"]], [urls["relay-2"]]])
        self.process.command = [
            *(self.cluster.hearth, f"--home={self.folder}", "home"),
            *(f"--listen={self._listen}", f"--peer-listen={self._peer_listen}"),
            *(f"--server={url}" for url in (servers if online else [f"ws://{self._unused}"])),
        ]
        log.info("%s starts %s", self.name, f"on {servers}" if online else "with no host")
        self.process.start()
        await until(self._answers, f"{self.name} to start")
        self.online, self.at_hand = online, bool(self.did)
        self.note_online()

    async def _answers(self) -> bool:
        self.process.check_alive()
        with suppress(*UNANSWERED, ValueError):
            return bool(await self.ask("list-residents"))
        return False

    def was_away_at_a_loss(self) -> bool:
        """If so, it may have missed a revocation, and vouches for no other device unasked."""
        return "was away when the host lost data" in self.process.log_file.read_text()

    def note_online(self) -> None:
        if self.online:
            self.record.online.append(Online(time(), self.record.era, self.name))

    async def identify(self) -> None:
        identity = await self.ask("whoami")
        self.did, self.key, self.at_hand = identity["did"], identity["device"], True

    async def borrow_key(self, group: str) -> None:
        """Takes the device's key as `hearth audit` does, to call the host in its name."""
        place = await self.ask("locate-log", group=group)
        seed = unbase32((self.folder / f"keys/{self.key}.key").read_text().strip())
        self.signer = Device(self.did, SigningKey(seed), unbase32(place["grant"]))

    async def stop(self) -> None:
        """Kills it. Only verdicts that it has had `PROOF_S` to prove are on record."""
        if self.process.running:
            self.at_hand = False
            await self.outbox()
            if self.online:
                await asyncio.sleep(PROOF_S)
            self.online = False
            await self.process.stop()

    def note(self, rows: list[Map]) -> list[Claim]:
        """Records what is new in these rows of the outbox."""
        claims = []
        for row in rows:
            said = (row["status"], row["seq"], row["reason"] or row["why"])
            about = (self.name, row["id"], row["group"], row["action"])
            claims.append(Claim(time(), self.record.era, *about, *said))
            if self._said.get(row["id"]) != (self.record.era, *said):
                self._said[row["id"]] = (self.record.era, *said)
                self.record.claims.append(claims[-1])
        return claims

    async def outbox(self) -> list[Claim]:
        return self.note((await self.ask("list-outbox"))["edits"])

    async def view(self, group: str, names: dict[str, str]) -> State:
        """Reads all of a group. `names` has each member's name, by DID."""
        try:
            shown = await self.ask("show-group", group=group)
            members = await self.ask("list-members", group=group, limit=PAGE, **{"from": 0})
            pages = [await self._read(group, channel["id"]) for channel in shown["channels"]]
        except Refused as refusal:
            return {"error": str(refusal)}
        state: State = {"seq": shown["seq"], "public": shown["public"]}
        state["stale"] = any(part["stale"] for part in (shown, members, *pages))
        for channel in shown["channels"]:
            state[f"closed/{channel['id']}"] = channel["closed"]
            state[f"read-only/{channel['id']}"] = channel["read_only"]
        for member in members["members"]:
            name = names[member["did"]]
            state[f"standing/{name}"] = standing(member["standing"])
            state[f"role/{name}"] = bool(member["roles"])
            if member["owner"]:
                state["owner"] = name
        for post in (post for page in pages for post in page["posts"]):
            state |= post_facts(post)
            if post["text"]:
                state[f"text/{post['uri'].rpartition('/')[2]}"] = post["text"]
        return state

    async def last_view(self, group: str, names: dict[str, str]) -> State:
        """The same, but only a view that stays stale is given as stale.

        A read that the host does not confirm in 3 seconds is rightly stale.
        """
        for _ in range(LOOKS):
            state = await self.view(group, names)
            if not state.get("stale"):
                break
        return state

    async def _read(self, group: str, channel: str) -> Map:
        sent = time()
        page = await self.ask("read", group=group, channel=channel, limit=PAGE)
        if texts := [post["text"] for post in page["posts"] if post["text"]]:
            sight = Sight(sent, time(), self.record.era, self.name, "its server", False, texts)
            self.record.sights.append(sight)
        return page
