"""The checker passes a true epoch after a disaster, and fails it once its seal is bent."""

from hearthcheck.check import Promise, check
from hearthcheck.check.facts import Facts
from hearthcheck.check.report import Report
from hearthcheck.check.seals import is_operators
from hearthcheck.history import History
from hearthcheck.model.formats import encode


def first_group(history: History) -> Facts:
    return Facts(history, history.edits[0].group, Report())


def rewrite(history: History, old: bytes, new: bytes) -> None:
    for call in history.calls:
        for section in (call.output or {}).get("frame", {}).get("sections", []):
            section["entries"] = section["entries"].replace(old, new)


def complaints(history: History, promise: Promise) -> str:
    return "\n".join(check(history).broken.get(promise, []))


def test_the_true_epoch_keeps_every_promise(new_epoch: History) -> None:
    report = check(new_epoch)
    assert not report.broken, report
    assert report.seen["seal waits"] >= 3


def test_a_group_takes_an_edit_before_it_is_sealed(new_epoch: History) -> None:
    new_epoch.survived[new_epoch.edits[0].group] -= 1
    assert "entries survived, and the next is" in complaints(new_epoch, Promise.RULES)


def test_a_seal_does_not_wait_for_one_who_can_close(new_epoch: History) -> None:
    facts = first_group(new_epoch)
    entry = facts.log[new_epoch.survived[facts.group]]
    awaited = entry.effect["abandon"]["seal"]["waits"]["awaited"]
    others = [{"did": awaited[0]["did"][::-1], "key": it["key"]} for it in awaited]
    rewrite(new_epoch, encode(awaited), encode(others))
    assert "can close" in complaints(new_epoch, Promise.PRIVACY)


def test_posts_pass_a_seal_that_still_waits(new_epoch: History) -> None:
    rewrite(new_epoch, encode("more") + encode(False), encode("more") + encode(True))
    broken = check(new_epoch).broken
    assert any("the rules give {'waiting': True}" in what for what in broken[Promise.RULES])
    assert any("gave a body" in what for what in broken[Promise.RETRACTION])


def test_someone_ends_a_seal_whose_key_signs_no_frame(new_epoch: History) -> None:
    groups = dict.fromkeys(edit.group for edit in new_epoch.edits)
    each = [Facts(new_epoch, group, Report()) for group in groups]
    ending = next(entry for facts in each for entry in facts.log if is_operators(facts, entry))
    forged = ending._replace(author=ending.author[::-1])
    rewrite(new_epoch, encode(list(ending)), encode(list(forged)))
    assert f"is no edit that {forged.author} sent" in complaints(new_epoch, Promise.RULES)
