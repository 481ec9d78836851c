"""One WebSocket to a node or relay, which records all that it sends and gets."""

import asyncio
import io
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field
from itertools import count
from time import monotonic

import aiohttp
import cbor2

from ..history import Answer, Call, Feed, History, Payment, Summaries, Want
from ..model import compact
from ..model.formats import Device, Map, choice, encode, present

LOST = (aiohttp.ClientError, OSError)
"""What a failed, closed or silent connection raises."""

CONNECT_S = 2.0
PATIENCE_S = 15.0
MESSAGE_BYTES = 16 << 20


@dataclass
class World:
    """What all the clients of a run share."""

    session: aiohttp.ClientSession
    history: History = field(default_factory=History)
    urls: dict[str, str] = field(default_factory=dict)
    """The nodes and relays, by name."""
    bodies: dict[tuple[str, bytes], Map] = field(default_factory=dict)
    """Every body ever written, by URI and CID. None is erased, as on a device left offline."""
    numbers: "count[int]" = field(default_factory=count)

    def apart(self) -> "World":
        """The same servers, for a client that stays out of the history."""
        return World(self.session, urls=self.urls)

    @asynccontextmanager
    async def connect(
        self, server: str, patience_s: float = CONNECT_S
    ) -> AsyncIterator["Connection"]:
        if server not in self.urls:
            raise ConnectionError(f"{server} has left")
        url = f"{self.urls[server]}/xrpc/example.hearth.connect"
        async with asyncio.timeout(patience_s):
            socket = await self.session.ws_connect(
                url, max_msg_size=MESSAGE_BYTES, timeout=aiohttp.ClientWSTimeout(ws_close=0.1)
            )
        connection = Connection(self, server, socket)
        receiving = asyncio.create_task(connection.receive())
        try:
            async with asyncio.timeout(patience_s):
                await connection.greeted.wait()
            yield connection
        finally:
            receiving.cancel()
            await socket.close()


@dataclass(frozen=True)
class Caller:
    """How a reader proves its right: `device` if it does so soundly, and the pass that it shows."""

    device: Device | None = None
    shown: Callable[[Map], Map | None] = lambda hello: None

    @staticmethod
    def of(device: Device) -> "Caller":
        return Caller(device, lambda hello: device.pass_for(hello["host"], hello["challenge"]))

    def identity(self) -> tuple[str | None, bytes | None]:
        return (self.device.author, self.device.key) if self.device else (None, None)


class Connection:
    def __init__(self, world: World, server: str, socket: aiohttp.ClientWebSocketResponse) -> None:
        self.world, self.server = world, server
        self.number = next(world.numbers)
        self.hello: Map = {}
        self.greeted = asyncio.Event()
        self.closed = asyncio.Event()
        self._socket = socket
        self._waiting: dict[int, asyncio.Future[Map]] = {}
        self._tokens = count(1)
        """Every connection uses the same ones, so a relay must keep its clients apart."""
        self._feeds: dict[bytes, Feed] = {}
        self._expanders: dict[bytes, compact.Expander] = {}
        self._listed: dict[bytes, int] = {}
        """The head that the answers to polls last listed for each group."""

    async def send(self, name: str, payload: Map) -> None:
        # Senders on a full socket share one future, so one's timeout would cancel the others.
        message = encode({"op": 1, "t": f"#{name}"}) + encode(payload)
        await asyncio.shield(self._send_bytes(message))

    async def _send_bytes(self, message: bytes) -> None:
        with suppress(*LOST):
            await self._socket.send_bytes(message)

    async def receive(self) -> None:
        try:
            async for message in self._socket:
                if message.type is not aiohttp.WSMsgType.BINARY:
                    break
                if message.data.startswith(compact.MARK):
                    expander = self._expanders[message.data[1:5]]
                    self._feeds[expander.group].compact += 1
                    await self._take("frame", expander.expand(message.data))
                    continue
                decoder = cbor2.CBORDecoder(io.BytesIO(message.data))
                header: Map = decoder.decode()
                await self._take(header.get("t", "#error")[1:], decoder.decode())
        except LOST:
            pass
        finally:
            self.closed.set()
            for waiter in self._waiting.values():
                if not waiter.done():
                    waiter.set_exception(ConnectionError("closed"))

    async def _take(self, name: str, payload: Map) -> None:
        match name:
            case "hello":
                self.hello = payload
                self.greeted.set()
            case "answers":
                for run in payload["runs"]:
                    self._answer(run)
            case "reply" | "head":
                self._answer(payload)
            case "heads":
                self._listed |= {head["group"]: head["seq"] for head in payload.get("heads", [])}
                self._answer(payload)
            case "paid" if payload["epoch"] == self.world.history.epoch:
                self.world.history.payments += [
                    Payment(id, self.server, monotonic(), "paid", False, self.number)
                    for owner in payload["texts"]
                    for id in owner["edits"]
                ]
            case "frame" | "checkpoint" | "ended":
                signed = payload.get("header", payload)
                group = payload.get("group") or cbor2.loads(signed["bytes"])["group"]
                self._feeds[group].messages.append((monotonic(), name, payload))
            case "want":
                owners = sorted({ref["uri"].split("/")[2] for ref in payload["refs"]})
                self.world.history.wants.append(Want(self.server, self.number, owners))
                held = [self.world.bodies.get((r["uri"], r["cid"].value)) for r in payload["refs"]]
                supply = {"token": payload["token"], "bodies": [body for body in held if body]}
                await self.send("supply", supply)

    def _answer(self, payload: Map) -> None:
        waiter = self._waiting.get(payload["token"])
        if waiter and not waiter.done():
            waiter.set_result(payload)

    async def _ask(self, name: str, payload: Callable[[int], Map]) -> Map:
        token = next(self._tokens)
        waiter = self._waiting[token] = asyncio.Future[Map]()
        try:
            async with asyncio.timeout(PATIENCE_S):
                if self.closed.is_set():
                    raise ConnectionError("closed")
                await self.send(name, payload(token))
                return await waiter
        except TimeoutError:
            if name == "submit":
                self.closed.set()
            raise
        finally:
            self._waiting.pop(token).cancel()

    async def hold(self, owners: Sequence[Device]) -> None:
        self.world.history.held[self.number] = [owner.author for owner in owners]
        await self.send("hold", {"passes": [Caller.of(it).shown(self.hello) for it in owners]})

    async def submit(self, ids: Sequence[bytes], run: Map, damaged: bool = False) -> list[Map]:
        """Sends one run, and gives each edit's answer."""
        records = [
            Answer(id, self.server, monotonic(), 0, None, damaged, self.number) for id in ids
        ]
        self.world.history.answers += records
        reply = await self._ask("submit", lambda token: {"runs": [{"token": token, **run}]})
        answers: list[Map] = reply["outcome"].get("answers", [reply["outcome"]] * len(ids))
        for record, answer in zip(records, answers, strict=True):
            record.received, record.answer = monotonic(), answer
        return answers

    async def call(self, caller: Caller, method: str, group: bytes, **fields: object) -> Call:
        record = await self.call_unrecorded(caller, method, group, **fields)
        self.world.history.calls.append(record)
        return record

    async def call_unrecorded(
        self, caller: Caller, method: str, group: bytes, **fields: object
    ) -> Call:
        given, sent = present(**fields), monotonic()
        call = {"call": {method: {"group": group, **given}}, **self.pass_of(caller)}
        reply = await self._ask("call", lambda token: {"token": token, **call})
        name, result = choice(reply["reply"])
        output, error = (None, result["error"]) if name == "problem" else (result, None)
        request = (self.server, self.number, group, *caller.identity(), sent)
        return Call(*request, method, given, monotonic(), output, error)

    async def own_groups(self, caller: Caller) -> Map:
        call = {"call": {"listGroups": {"own": True}}, **self.pass_of(caller)}
        reply: Map = (await self._ask("call", lambda token: {"token": token, **call}))["reply"]
        return reply

    async def follow(
        self, caller: Caller, group: bytes, after: int, channels: list[int] | None = None
    ) -> Feed:
        """Starts a feed, which fills as messages arrive. A connection follows a group once."""
        request = (self.server, self.number, group, *caller.identity(), monotonic())
        feed = self._feeds[group] = Feed(*request, after, channels)
        self.world.history.feeds.append(feed)
        follow = present(group=group, after=after, channels=channels, bodies=True)
        if self.number % 2:
            self._expanders[group[:4]] = compact.Expander(group)
            follow |= present(
                compact=True, rows=compact.RETRACT_UNPLACED if self.number % 3 else None
            )
        await self.send("follow", {**follow, **self.pass_of(caller)})
        return feed

    async def probe(self, feed: Feed) -> Map:
        sent = monotonic()
        head = await self._ask("probe", lambda token: {"group": feed.group, "token": token})
        feed.heads.append((sent, monotonic(), head["seq"]))
        return head

    def summarise(self, caller: Caller, group: bytes, after: int, members: list[str]) -> Summaries:
        """Starts the record of a group that polls will name."""
        request = (self.server, self.number, group, *caller.identity(), monotonic())
        record = self._feeds[group] = Summaries(*request, after, None, members=members)
        self.world.history.summaries.append(record)
        return record

    async def poll(self, summaries: list[Map], awake: list[bytes]) -> tuple[Map, dict[bytes, int]]:
        """Gives the answer, and the head that was last listed for each group."""
        poll = {"summaries": summaries, "awake": awake}
        reply = await self._ask("poll", lambda token: {"token": token, **poll})
        return reply, self._listed

    def pass_of(self, caller: Caller) -> Map:
        shown = caller.shown(self.hello)
        return {"pass": shown} if shown else {}
