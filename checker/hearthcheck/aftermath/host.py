"""Calls straight to the host: the operator's, which record the logs, and those of readers."""

import asyncio
import re
from contextlib import suppress
from random import Random
from time import time

from ..check.facts import entries_in
from ..model.formats import Map, base32, decode, encode, unbase32
from ..run.cluster import Cluster, until
from ..run.connection import LOST, Caller, Connection
from .devices import PAGE, Home, post_facts, standing
from .record import Entry, Record, Sight, State

TEXT = re.compile(rb"text-\d+-end")
FEED_S = 0.3
PART = ("frame", "evidence", "precedents")


def texts_in(message: object) -> list[str]:
    return sorted({text.decode() for text in TEXT.findall(encode(message))})


class Unconfirmed(ConnectionError):
    """The host gave no reply that a majority confirmed."""


class Host:
    """It reads every group with a relay's credentials, so it needs no member."""

    def __init__(self, cluster: Cluster, record: Record) -> None:
        self.cluster, self.record = cluster, record
        self._operator = cluster.operator()
        self.turn = asyncio.Lock()
        """Held while the logs are read, and from a disaster until the next era has begun."""

    async def _call(self, line: Connection, method: str, group: str, **fields: object) -> Map:
        """The output, which is empty if there is no such group."""
        call = await line.call(self._operator, method, unbase32(group), **fields)
        if call.error == "NotFound":
            return {}
        if not call.output or call.output["stale"]:
            raise Unconfirmed(call.error)
        return call.output

    async def read_logs(self) -> None:
        await until(self.try_logs, "the host to give its logs")

    async def try_logs(self) -> bool:
        with suppress(*LOST):
            async with self.cluster.world.apart().connect(self.cluster.nodes[0].name) as line:
                await asyncio.gather(*(self._extend(line, it) for it in list(self.record.groups)))
                return True
        return False

    async def _extend(self, line: Connection, group: str) -> None:
        entries = self.record.logs[-1].setdefault(group, [])
        output = await self._call(line, "getLog", group, after=len(entries), limit=PAGE)
        rows = map(decode, entries_in(output["frame"])) if output.get("frame") else ()
        for seq, admitted_ms, id, *_ in sorted(rows, key=lambda row: row[0]):
            if seq == len(entries) + 1:
                entries.append(Entry(base32(id), admitted_ms / 1000, time()))

    async def export(self, group: str, at_least: int) -> bytes | None:
        """A log up to its checkpoint as an export file, if that covers `at_least` entries."""
        async with self.cluster.world.apart().connect(self.cluster.nodes[0].name) as line:
            checkpoint = (await self._call(line, "getPages", group, keys=[])).get("checkpoint")
            if not checkpoint or (last := decode(checkpoint["bytes"])["seq"]) < at_least:
                return None
            about = {"v": 1, "group": unbase32(group), "host": line.hello["host"]}
            objects, after = [about | {"checkpoint": checkpoint}], 0
            while after < last:
                fields = {"after": after, "limit": last - after, "evidence": True}
                output = await self._call(line, "getLog", group, **fields)
                objects.append({it: output[it] for it in PART if it in output})
                after = decode(output["frame"]["header"]["bytes"])["last"]
        return b"hearth-export-1\n" + b"".join(
            len(it).to_bytes(4) + it for it in map(encode, objects)
        )

    async def core(self, group: str) -> Map:
        async with self.cluster.world.apart().connect(self.cluster.nodes[0].name) as line:
            core: Map = (await self._call(line, "getGroup", group)).get("core", {})
        return core

    async def state(self, group: str, names: dict[str, str]) -> State:
        async with self.cluster.world.apart().connect(self.cluster.nodes[0].name) as line:
            if not (shown := await self._call(line, "getGroup", group)):
                return {}
            core = shown["core"]
            state: State = {"seq": shown["seq"], "public": core["profile"]["public"]}
            for invite in core["invites"]:
                state[f"expires/{base32(invite['id'])}"] = invite["expires"]
            for member in (await self._call(line, "getMembers", group))["members"]:
                name = names[member["did"]]
                state[f"standing/{name}"] = standing(member["standing"])
                state[f"role/{name}"] = bool(member["roles"])
                state[f"timeout/{name}"] = member.get("timeoutUntil", 0)
                if member["number"] == core["owner"]:
                    state["owner"] = name
            for number, channel in enumerate(core["channels"]):
                state[f"closed/{base32(channel['id'])}"] = channel["closed"] is not None
                state[f"read-only/{base32(channel['id'])}"] = channel["readOnly"] is not None
                page = await self._call(line, "getPosts", group, channel=number, limit=PAGE)
                for post in page["posts"]:
                    state |= post_facts(post)
                    state[f"version/{post['uri'].rpartition('/')[2]}"] = base32(post["version"])
        return state

    async def pry(self, random: Random, reader: Home | None, group: str) -> None:
        """Asks some node or relay for a group's texts in three ways, as this device or nobody."""
        caller = Caller.of(reader.signer) if reader and reader.signer else Caller()
        server, id = random.choice([*self.cluster.world.urls]), unbase32(group)
        sent, era = time(), self.record.era

        def note(way: str, message: object, fresh: bool) -> None:
            if texts := texts_in(message):
                name = reader.name if reader else None
                sight = Sight(sent, time(), era, name, f"{way} on {server}", fresh, texts)
                self.record.sights.append(sight)

        with suppress(*LOST):
            async with self.cluster.world.apart().connect(server) as line:
                feed = await line.follow(caller, id, after=0)
                shown = (await line.call(caller, "getGroup", id)).output
                channels = list(range(len(shown["core"]["channels"]))) if shown else [0]
                calls: list[tuple[str, Map]] = [("getView", {"newest": channels, "bodies": 64})]
                calls += [("getPosts", {"channel": it, "limit": PAGE}) for it in channels]
                for method, fields in calls:
                    if output := (await line.call(caller, method, id, **fields)).output:
                        note(method, output, not output["stale"])
                await asyncio.sleep(FEED_S)
                note("a feed", [payload for _, _, payload in feed.messages], False)
