"""No path serves a body that may not be shown, and no disk keeps one."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from functools import partial
from itertools import accumulate

from cbor2 import CBORTag

from ..history import Call, History, Request
from ..model.formats import Map, choice, cid_of, decode, post_uri
from ..model.seal import withholds
from ..model.state import At
from .facts import Facts, describe, frames_of, header
from .replay import Replay
from .report import Promise

SLOW_CALLS = ("getBodies", "getParts")
"""These state the number at which they began, and may give what was saved since."""


class Bodies:
    def __init__(self, facts: Facts, replay: Replay, history: History) -> None:
        self.facts, self.replay, self.borrowed = facts, replay, borrowed_texts(history)
        self.restarts = [outage for outage in history.outages if outage.restarted]
        self.survived = history.survived.get(facts.group, 0)
        posts = [entry for entry in facts.log if "post" in entry.effect]
        self.places: dict[str, At] = {post_uri(e.author, e.id): e.effect["post"][0] for e in posts}
        self.uris = {tuple(at): uri for uri, at in self.places.items()}
        self.retracted = {
            retraction["post"]: entry.seq
            for entry in facts.log
            if (retraction := entry.effect.get("retract")) and retraction["at"]
        }

    def plan(self) -> None:
        for call, output in self.facts.replies:
            served = list(self.served(call, output))
            self.check_caught_up(call, call.received, bool(served))
            is_offer = self.facts.is_leavers_offer(call, output)
            seq = self.facts.at_least(call.sent) if is_offer else output["seq"]
            last = self.facts.at_most(call.received) if call.method in SLOW_CALLS else seq
            for uri, cid in served:
                self.check_own(describe(call), uri, cid)
                self.replay.at(seq, partial(self.check_served, call, uri, cid, seq, last))
            for absence in output.get("absent", []):
                self.facts.report.seen[f"bodies {absence['why']}"] += 1
                self.replay.at(seq, partial(self.check_absent, call, absence, seq, last))
        self.check_feeds()

    def served(self, call: Call, output: Map) -> Iterator[tuple[str, CBORTag]]:
        """The versions of posts of which a reply holds the record or a part."""
        for body in output.get("bodies", []):
            yield body.get("uri") or self.uris.get(tuple(body["at"]), ""), cid_of(body["bytes"])
        for post in output.get("posts", []):
            if "body" in post:
                yield post["uri"], cid_of(post["body"])
        for part in output.get("parts", []):
            if "bytes" in part:
                self.facts.report.seen["parts"] += 1
                asked = cid_of(part["bytes"]) in call.input["parts"]
                self.facts.expect(Promise.VIEWS, asked, "{} gave another part", describe(call))
                yield call.input["post"]["uri"], call.input["post"]["cid"]

    def check_caught_up(self, request: Request, received: float, has_body: bool) -> None:
        """A node that restarts may have yet to replay a retraction that it has passed on."""
        for outage in self.restarts:
            if (
                request.server in outage.servers
                and outage.start < request.sent < received < outage.end
            ):
                what = "{} has a body, though that node has met no majority since it started"
                self.facts.expect(Promise.RETRACTION, not has_body, what, describe(request))
                self.facts.report.seen["reads of a node that restarted alone"] += 1

    def check_own(self, where: str, uri: str, cid: CBORTag) -> None:
        own = (uri, cid.value) not in self.borrowed
        self.facts.expect(Promise.PRIVACY, own, "{}: {} has a borrowed text", where, uri)

    def post(self, uri: str) -> Map | None:
        state, at = self.replay.state, self.places.get(uri)
        return state.post(at) if at and at[1] < state.count(at[0]) else None

    def bars(self, post: Map, cid: CBORTag) -> set[str]:
        """Each reason that this version may not be given."""
        reasons = {
            "withdrawn": post["status"] != "available",
            "replaced": post["cid"] != cid,
            "withheld": withholds(self.replay.state.core, self.facts.seqs[post["version"]]),
        }
        return {why for why, is_so in reasons.items() if is_so}

    def awaits_losses(self, seq: int) -> bool:
        """Whether what survived a disaster is withheld too, on a shard that has lost entries."""
        seal = self.replay.state.core.get("seal")
        return seq <= self.survived or bool(seal and seal["ended"] is None)

    def check_absent(self, call: Call, absence: Map, seq: int, last: int) -> None:
        """The reason that is given was true at some number from `seq` to `last`."""
        body = absence["body"]
        post = self.post(body["uri"])
        awaited = {"withheld"} if self.awaits_losses(seq) else set()
        is_true = post and absence["why"] in self.bars(post, body["cid"]) | awaited
        if not is_true and seq < last:
            self.replay.at(seq + 1, partial(self.check_absent, call, absence, seq + 1, last))
            return
        held = is_true and body in call.input["refs"]
        what = "{} said {} of {}"
        self.facts.expect(Promise.VIEWS, held, what, describe(call), absence, post)

    def check_served(self, call: Call, uri: str, cid: CBORTag, seq: int, last: int) -> None:
        """The version could be shown at some number from `seq` to `last`."""
        post = self.post(uri)
        shown = post and not self.bars(post, cid)
        if not shown and seq < last:
            self.replay.at(seq + 1, partial(self.check_served, call, uri, cid, seq + 1, last))
            return
        what = "{} gave a body for {}"
        self.facts.expect(Promise.RETRACTION, shown, what, describe(call), post or uri)

    def check_feeds(self) -> None:
        """A server that has passed on a retraction gives no later follower the post's body."""
        passed: dict[str, list[tuple[float, int]]] = defaultdict(list)
        for feed in self.facts.feeds:
            passed[feed.server] += [
                (time, header(frame)["last"]) for time, frame in frames_of(feed)
            ]
        times = {server: sorted(time for time, _ in sent) for server, sent in passed.items()}
        seqs = {
            server: [0, *accumulate((seq for _, seq in sorted(sent)), max)]
            for server, sent in passed.items()
        }
        for feed in self.facts.feeds:
            before = seqs[feed.server][bisect_left(times[feed.server], feed.sent)]
            for time, frame in frames_of(feed):
                lists = [section["bodies"] for section in frame["sections"] if "bodies" in section]
                bodies = [body for encoded in lists for body in decode(encoded)]
                self.check_caught_up(feed, time, bool(bodies))
                for seq, body in bodies:
                    self.check_fed(describe(feed), seq, body, before)

    def check_fed(self, where: str, seq: int, body: bytes, before: int) -> None:
        if seq > len(self.facts.log) or self.facts.log[seq - 1].id not in self.facts.edits:
            return
        edit = self.facts.edits[self.facts.log[seq - 1].id]
        _, fields = choice(edit.action)
        pinned = fields.get("content", {}).get("cid") == cid_of(body)
        self.facts.expect(Promise.VIEWS, pinned, "{}: entry {} has another's body", where, seq)
        self.check_own(where, post_uri(edit.author, edit.id), cid_of(body))
        if retracted := self.retracted.get(fields.get("post", edit.id)):
            what = (
                "{} has the body of entry {}, though that server had passed on its retraction, {}"
            )
            self.facts.expect(Promise.RETRACTION, retracted > before, what, where, seq, retracted)


def borrowed_texts(history: History) -> set[tuple[str, bytes]]:
    """The URI and CID of each post that pins a text which was written for an earlier one."""
    written, borrowed = set(), set()
    for edit in history.edits:
        if "post" in edit.action:
            cid = edit.action["post"]["content"]["cid"].value
            if cid in written:
                borrowed.add((post_uri(edit.author, edit.id), cid))
            written.add(cid)
    return borrowed


def forbidden_texts(history: History) -> dict[bytes, str]:
    """The edits whose text no node may keep once all is settled, each with the reason."""
    saved = history.saved()
    reasons = {edit.id: "rejected" for edit in history.edits if edit.id not in saved}
    current: dict[bytes, bytes] = {}
    owners = {edit.id: edit.author for edit in history.edits}
    for edit in sorted((e for e in history.edits if e.id in saved), key=lambda e: saved[e.id]):
        name, fields = choice(edit.action)
        post = fields.get("post", edit.id)
        if name == "revise":
            reasons[current.get(post, post)] = "revised"
            current[post] = edit.id
        elif name == "retract" and owners[post] == edit.author:
            reasons[current.get(post, post)] = "retracted"
    return dict.fromkeys(history.uncached, "uncached") | reasons


def unerased(history: History) -> list[str]:
    reasons = forbidden_texts(history)
    return [
        f"{residue.server} has {edit.hex()} ({reasons.get(edit, 'shown')}) in {residue.file}"
        for residue in history.residues
        for edit in residue.edits
        if edit in reasons or not residue.file.startswith("bodies/")
    ]
