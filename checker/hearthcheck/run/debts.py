"""Owners owe their saved texts until the host has them on disk (docs/protocol/reading.md)."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from time import monotonic

from ..history import Payment
from ..model.formats import Device, Map, cid_of, decode, post_uri, present
from .cluster import until
from .community import Community, Draft
from .connection import LOST, Caller, Connection, World
from .readers import CALL_IDS

DUE_S = 5.0
"""How long after a verdict its text is asked about, unless someone is waiting."""


@dataclass(eq=False)
class Debt:
    owner: Device
    draft: Draft
    seq: int
    due: float
    is_renewed: bool = False
    """It is owed again, so a `#paid` may be from before its text was erased."""

    @property
    def revises(self) -> bytes | None:
        post: bytes | None = self.draft.edit.action.get("revise", {}).get("post")
        return post

    @property
    def post(self) -> bytes:
        return self.revises or self.draft.edit.id

    def attachment(self) -> Map | None:
        """What `getParts` takes, if the text pins a file."""
        assert self.draft.body
        body = self.draft.body["bytes"]
        parts = [part for file in decode(body).get("attachments", []) for part in file["parts"]]
        version = {"uri": post_uri(self.owner.author, self.post), "cid": cid_of(body)}
        return {"post": version, "parts": parts} if parts else None


class Debts:
    """Those of the members who stay connected. The others go away as soon as they have sent."""

    def __init__(self, world: World, line: Callable[[], Awaitable[Connection]]) -> None:
        self.world, self.line = world, line
        self._owed: set[Debt] = set()
        self._newest: dict[bytes, Debt] = {}
        """By post: the debt for its last cacheable version, paid or not."""

    def learn(self, community: Community, draft: Draft, seq: int) -> None:
        """Takes note of a saved edit. A post is owed again once it is no longer hidden."""
        edit, due = draft.edit, monotonic() + DUE_S
        owner = community.connected.get(edit.author)
        if owner and draft.body and "uncached" not in draft.body:
            debt = Debt(owner, draft, seq, due)
            if debt.post not in self._newest or self._newest[debt.post].seq < seq:
                self._newest[debt.post] = debt
                self._owed.add(debt)
        hiding = edit.action.get("hide")
        if hiding and not hiding["on"] and (old := self._newest.get(hiding["post"])):
            self._owed.add(Debt(old.owner, old.draft, old.seq, due, is_renewed=True))

    def recall(self, community: Community) -> None:
        """A new epoch has emptied the caches, so the texts that outlived the loss are owed too."""
        saved = self.world.history.saved()
        for draft in (draft for drafts in community.written for draft in drafts):
            if draft.edit.id in saved:
                self.learn(community, draft, saved[draft.edit.id])

    async def keep_paying(self) -> None:
        while True:
            await asyncio.sleep(DUE_S / 2)
            await self._pay([debt for debt in self._owed if debt.due < monotonic()])

    async def flush(self) -> None:
        async def are_paid() -> bool:
            await self._pay(list(self._owed))
            return not self._owed

        await until(are_paid, "the host to confirm every text that is owed")

    async def _pay(self, debts: Sequence[Debt]) -> None:
        paid = {one.edit for one in self.world.history.payments if one.word == "paid"}
        ended = {it for it in debts if it.draft.edit.id in paid and not it.is_renewed}
        self._owed -= {it for it in ended if not it.attachment()}
        by_owner: dict[tuple[bytes, str], list[Debt]] = defaultdict(list)
        for debt in (debt for debt in debts if debt in self._owed):
            by_owner[debt.draft.edit.group, debt.owner.author].append(debt)
        await asyncio.gather(*(self._call(some[:CALL_IDS]) for some in by_owner.values()))

    async def _call(self, debts: Sequence[Debt]) -> None:
        """For one owner in one group."""
        owner, group = Caller.of(debts[0].owner), debts[0].draft.edit.group
        texts = [present(edit=it.draft.edit.id, seq=it.seq, revises=it.revises) for it in debts]
        with suppress(*LOST):
            line = await self.line()
            call = await line.call_unrecorded(owner, "keepTexts", group, texts=texts)
            words = call.output["texts"] if call.output and not call.output["stale"] else []
            for debt, word in zip(debts, words, strict=False):
                if word == "owed":
                    continue
                has_file = False
                if word == "stored" and (attachment := debt.attachment()):
                    warmed = await line.call(owner, "getParts", group, **attachment, warm=True)
                    if not warmed.output or warmed.output["stale"]:
                        continue
                    has_file = bool(warmed.output["parts"])
                payment = Payment(debt.draft.edit.id, line.server, call.received, word, has_file)
                self.world.history.payments.append(payment)
                self._owed.discard(debt)
