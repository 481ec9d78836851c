"""The checker lets the host reject a text for another device's failed ban, and for nothing like it.

A real cluster seldom gives that rejection, so these short histories are made up.
"""

from collections.abc import Callable

import pytest

from hearthcheck.check.decisions import Decisions
from hearthcheck.check.facts import Facts
from hearthcheck.check.replay import Replay
from hearthcheck.check.report import Promise, Report
from hearthcheck.history import Answer, Call, History
from hearthcheck.model.formats import Map, cid_of, encode
from hearthcheck.model.rules import Edit, Group
from hearthcheck.model.state import Entry

GROUP, PHONE, LAPTOP = bytes(20), b"phone", b"laptop"


class Story:
    """A private group of an owner, Ann and Bob. Each step takes a second."""

    def __init__(self, public: bool = False) -> None:
        self.history, self.group, self.now = History(), Group(), 0
        self.log: list[bytes] = []
        profile = {"name": "Choir", "about": "", "public": public, "open": True}
        self.save(self.write("owner", b"own", found={"host": bytes(32), "profile": profile}))
        self.channel = self.write("owner", b"own", createChannel={"name": "general"})
        self.save(self.channel)
        self.save(self.write("ann", LAPTOP, join={}))
        self.save(self.write("bob", b"bob's", join={}))

    def write(self, author: str, key: bytes, **action: Map) -> Edit:
        self.now += 1
        id = (self.now * 1_000_000).to_bytes(8) + bytes(20)
        self.history.edits.append(Edit(id, GROUP, author, key, None, action))
        return self.history.edits[-1]

    def post(self, author: str = "ann", key: bytes = LAPTOP) -> Edit:
        content = {"cid": cid_of(b"text"), "size": 4}
        return self.write(author, key, post={"channel": self.channel.id, "content": content})

    def ban(self, on: bool = True) -> Edit:
        return self.write("ann", PHONE, ban={"member": "bob", "on": on})

    def answer(self, edit: Edit, verdict: Map) -> None:
        self.now += 1
        self.history.answers.append(Answer(edit.id, "node", self.now, self.now + 0.5, verdict))

    def save(self, edit: Edit) -> None:
        time = (self.now + 1) * 1000
        effect = self.group.decide(edit, time, ()) if self.log else edit.action
        entry = Entry(len(self.log) + 1, time, edit.id, edit.author, effect)
        self.log.append(encode(list(entry)))
        self.group.apply(entry)
        self.answer(edit, {"saved": entry.seq})

    def fail(self, ban: Edit, text: Edit, **why: object) -> Edit:
        """Rejects both, and gives the text."""
        self.answer(ban, {"rejected": why or {"reason": "not_permitted"}})
        self.answer(text, {"rejected": {"reason": "dependency_rejected"}})
        return text

    def refused_post(self) -> Edit:
        """One that is rejected for its own sake, while the channel is read-only."""
        for read_only in (True, False):
            limit = {"channel": self.channel.id, "readOnly": read_only}
            self.save(self.write("owner", b"own", limitChannel=limit))
            if read_only:
                text = self.post()
                self.answer(text, {"rejected": {"reason": "read_only", "cause": len(self.log)}})
        return text

    def stop_copy(self, first: Edit) -> Edit:
        copy = self.post()
        copy.first = first.id
        self.answer(copy, {"rejected": {"reason": "dependency_rejected"}})
        return copy

    def tick(self) -> None:
        """Saves an entry, whose time shows that the rejections so far are past."""
        self.save(self.post("owner", b"own"))

    def complaints(self) -> list[str]:
        """The first word of each, which names its edit."""
        output = {"seq": len(self.log), "frame": {"sections": [{"entries": encode(self.log)}]}}
        end = self.now + 1
        read = Call("node", 0, GROUP, None, None, end, "getLog", {}, end, output, None, final=True)
        self.history.calls.append(read)
        facts = Facts(self.history, GROUP, Report())
        replay = Replay(facts)
        Decisions(facts, replay).plan()
        replay.run()
        return [it.split()[0] for it in facts.report.broken.get(Promise.RULES, [])]


def test_a_text_may_fail_with_a_ban_that_its_device_had_not_heard_of() -> None:
    story = Story()
    story.fail(story.ban(), story.post())
    assert story.complaints() == []


def test_so_may_the_first_copy_of_each_text_that_was_rejected_for_something_else() -> None:
    story = Story()
    firsts = [story.refused_post(), story.refused_post()]
    tell_by_a_rejection(story)
    for first in firsts:
        story.stop_copy(first)
    assert story.complaints() == []


def tell_by_a_rejection(story: Story) -> None:
    ban = story.ban()
    story.answer(ban, {"rejected": {"reason": "not_permitted"}})
    story.answer(story.post(), {"rejected": {"reason": "dependency_rejected"}})
    story.tick()


def test_not_in_a_public_group() -> None:
    story = Story(public=True)
    text = story.fail(story.ban(), story.post())
    assert story.complaints() == [text.id.hex()]


def the_same_device_wrote_both(story: Story) -> Edit:
    return story.fail(story.ban(), story.post(key=PHONE))


def another_member_wrote_the_text(story: Story) -> Edit:
    return story.fail(story.ban(), story.post("owner", b"own"))


def the_text_is_older(story: Story) -> Edit:
    text = story.post()
    return story.fail(story.ban(), text)


def the_text_is_a_copy(story: Story) -> Edit:
    text = story.fail(story.ban(), story.post())
    text.first = bytes(28)
    return text


def what_failed_shuts_nobody_out(story: Story) -> Edit:
    return story.fail(story.ban(on=False), story.post())


def a_revoked_device_wrote_the_ban(story: Story) -> Edit:
    story.save(story.write("ann", b"root", revokeKey={"key": PHONE}))
    return story.fail(story.ban(), story.post(), reason="key_revoked", cause=len(story.log))


def its_device_has_posted_since_the_failure(story: Story) -> Edit:
    ban = story.ban()
    story.fail(ban, story.post())
    story.save(story.post())
    return story.fail(ban, story.post())


def the_text_is_a_second_copy(story: Story) -> Edit:
    first = story.refused_post()
    tell_by_a_rejection(story)
    story.stop_copy(first)
    return story.stop_copy(first)


def the_copy_is_from_after_the_failed_device_went_on(story: Story) -> Edit:
    first = story.refused_post()
    tell_by_a_rejection(story)
    story.save(story.post(key=PHONE))
    return story.stop_copy(first)


def the_copy_is_from_a_device_that_no_rejection_told(story: Story) -> Edit:
    first, ban = story.refused_post(), story.ban()
    story.answer(ban, {"rejected": {"reason": "not_permitted"}})
    story.save(story.post())
    return story.stop_copy(first)


@pytest.mark.parametrize(
    "bend",
    [
        the_same_device_wrote_both,
        another_member_wrote_the_text,
        the_text_is_older,
        the_text_is_a_copy,
        what_failed_shuts_nobody_out,
        a_revoked_device_wrote_the_ban,
        its_device_has_posted_since_the_failure,
        the_text_is_a_second_copy,
        the_copy_is_from_after_the_failed_device_went_on,
        the_copy_is_from_a_device_that_no_rejection_told,
    ],
)
def test_any_other_such_rejection_is_caught(bend: Callable[[Story], Edit]) -> None:
    story = Story()
    text = bend(story)
    assert story.complaints() == [text.id.hex()]
