"""Whatever a server shows or signs is the model's state at the number that it states."""

from functools import partial

from ..history import Call, Request
from ..model.formats import Map, cid_of, encode, labelled, present, sha256
from ..model.roots import proves
from ..model.state import Kind, path
from .facts import Facts, describe
from .replay import Replay
from .report import Promise


class Views:
    def __init__(self, facts: Facts, replay: Replay) -> None:
        self.facts, self.replay, self.state = facts, replay, replay.state
        self.expect = facts.expect

    def plan(self) -> None:
        by_method = {
            "getGroup": self.check_core,
            "getMembers": self.check_members,
            "getPosts": self.check_posts,
            "getView": self.check_view,
        }
        for call, output in self.facts.replies:
            if call.method in by_method:
                self.replay.at(output["seq"], partial(by_method[call.method], call, output))
            elif call.method == "getPages" and "checkpoint" in output:
                checkpoint = self.plan_checkpoint(call, output["checkpoint"])
                self.replay.at(
                    checkpoint["seq"], partial(self.check_proof, call, output, checkpoint)
                )
        for feed in self.facts.feeds:
            for _, name, payload in feed.messages:
                if name == "checkpoint":
                    self.plan_checkpoint(feed, payload)

    def plan_checkpoint(self, request: Request, signed: Map) -> Map:
        checkpoint = self.facts.open("checkpoint", signed, request)
        what = "{}: the checkpoint at {} is not the log's"
        about = (describe(request), checkpoint["seq"])

        def check() -> None:
            roots = (self.replay.tree.root(), self.state.root())
            same = (checkpoint["logRoot"], checkpoint["stateRoot"]) == roots
            self.expect(Promise.SIGNED, same, what, *about)

        self.expect(Promise.ONE_LOG, checkpoint["seq"] <= len(self.facts.log), what, *about)
        self.replay.at(checkpoint["seq"], check)
        return checkpoint

    def same(self, call: Call, got: object, wanted: object) -> None:
        self.expect(Promise.VIEWS, got == wanted, "{}: {}, not {}", describe(call), got, wanted)

    def check_core(self, call: Call, output: Map) -> None:
        self.same(call, output["core"], self.state.core)

    def check_members(self, call: Call, output: Map) -> None:
        self.same(call, len(output["members"]), self.state.core["known"])
        for number, got in enumerate(output["members"][: self.state.core["known"]]):
            did, standing, since, roles, _, timeout = self.state.member(number)
            wanted = present(number=number, did=did, standing=standing, since=since, roles=roles)
            self.same(call, got, wanted | present(timeoutUntil=timeout and timeout[0]))

    def check_posts(self, call: Call, output: Map) -> None:
        channel, count = call.input["channel"], self.state.count(call.input["channel"])
        end = min(count, call.input.get("before", count))
        indexes = range(max(0, end - call.input["limit"]), end)
        self.same(call, [post["index"] for post in output["posts"]], list(indexes))
        for index, post in zip(indexes, output["posts"], strict=False):
            wanted, got = self.state.post([channel, index]), dict(post)
            body = got.pop("body", None)
            if wanted["status"] != "available":
                hides = got["status"] == wanted["status"] and body is None
                self.expect(Promise.RETRACTION, hides, "{} shows {}", describe(call), got["uri"])
            elif body is None:
                wanted["status"] = "unavailable"
            else:
                self.same(call, cid_of(body), wanted["cid"])
            self.facts.report.seen[f"posts {got['status']}"] += 1
            self.same(call, got, wanted)

    def check_pages(self, call: Call, output: Map) -> None:
        pages = {page["key"]: page.get("bytes") for page in output["pages"]}
        counts = [path(Kind.COUNT, channel) for channel in call.input.get("newest", [])]
        for key in {*pages, *call.input["keys"], *counts}:
            wanted = self.state.page(key)
            if wanted is None and call.method == "getView":
                wanted = encode(0 if key in counts else [])
            same = pages.get(key) == wanted
            self.expect(Promise.VIEWS, same, "{}: page {} is wrong", describe(call), key)
        same = output["peaks"] == self.replay.tree.peaks
        self.expect(Promise.SIGNED, same, "{}: the peaks are wrong", describe(call))

    def check_view(self, call: Call, output: Map) -> None:
        self.check_pages(call, output)
        signed = self.facts.open("view", output["header"], call)
        pages = sha256(*(page["key"] + labelled("page", page["bytes"]) for page in output["pages"]))
        wanted = (output["seq"], self.replay.tree.root(), pages)
        same = (signed["seq"], signed["logRoot"], signed["pages"]) == wanted
        self.expect(Promise.SIGNED, same, "{}: the header is not the view's", describe(call))

    def check_proof(self, call: Call, output: Map, checkpoint: Map) -> None:
        self.check_pages(call, output)
        for page in output["pages"]:
            proven = proves(
                output["proof"], checkpoint["stateRoot"], page["key"], page.get("bytes")
            )
            self.expect(Promise.SIGNED, proven, "{}: no proof of {}", describe(call), page["key"])
