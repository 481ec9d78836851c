"""Someone who has left a private group may name their own posts. That excuses nothing else."""

from dataclasses import replace

import pytest

from hearthcheck.check import Promise, Report
from hearthcheck.check.access import Access
from hearthcheck.check.facts import Facts
from hearthcheck.history import Call
from hearthcheck.model.formats import Map, cid_of, post_uri
from hearthcheck.model.rules import Edit
from hearthcheck.model.state import Entry

LEFT = 6
STORY: list[tuple[str, Map]] = [
    ("ann", {"found": {"profile": {"public": False}}}),
    ("bob", {"standing": {"did": "bob", "from": None, "to": "active"}}),
    ("bob", {"post": []}),
    ("ann", {"post": []}),
    ("bob", {"revokeKey": {"key": b"stolen"}}),
    ("bob", {"standing": {"did": "bob", "from": "active", "to": "left"}}),
    ("ann", {"pin": {}}),
]


class Story(Facts):
    """That log, in which each post's text is its author's name, and one call after it."""

    def __init__(self, call: Call) -> None:
        self.report = Report()
        self.expect = self.report.expect
        self.calls, self.feeds, self.summaries = [call], [], []
        self.log = [Entry(seq, 0, bytes([seq]), *it) for seq, it in enumerate(STORY, 1)]
        self.edits = {}
        for post in (entry for entry in self.log if "post" in entry.effect):
            action = {"post": {"content": {"cid": cid_of(post.author.encode())}}}
            self.edits[post.id] = Edit(post.id, b"g", post.author, b"key", None, action, None)

    def at_least(self, time: float) -> int:
        return len(STORY)

    def at_most(self, time: float) -> int:
        return len(STORY)


def version(owner: str, writer: str) -> Map:
    return {"uri": post_uri(owner, bytes(28)), "cid": cid_of(writer.encode())}


def file(owner: str = "bob", writer: str = "bob", **more: object) -> Call:
    asked = {"post": version(owner, writer), "parts": [cid_of(b"file")]}
    parts = [{"cid": cid_of(b"file"), "bytes": b"file"}]
    output = {"seq": LEFT, "stale": False, "parts": parts, **more}
    return Call("node-1", 0, b"g", "bob", b"key", 1, "getParts", asked, 2, output, None)


def text(writer: str, **more: object) -> Call:
    ref = version("bob", writer)
    bodies = [{"uri": ref["uri"], "bytes": writer.encode()}]
    output = {"seq": LEFT, "stale": False, "bodies": bodies, **more}
    return replace(file(), method="getBodies", input={"refs": [ref]}, output=output)


ALLOWED = {"their file": file(), "their text": text("bob")}
BENT = {
    "another's file": file("ann", "ann"),
    "another's file, named as their own": file("bob", "ann"),
    "another's text, named as their own": text("ann"),
    "their file, to a revoked key": replace(file(), key=b"stolen"),
    "their file, with the group's head": file(seq=len(STORY)),
    "the reason for an absence": text("bob", absent=[{"why": "withdrawn"}]),
}


@pytest.mark.parametrize("name", ALLOWED | BENT)
def test_a_leaver_is_given(name: str) -> None:
    story = Story((ALLOWED | BENT)[name])
    Access(story, None).check()
    assert list(story.report.broken) == [Promise.PRIVACY] * (name in BENT)
