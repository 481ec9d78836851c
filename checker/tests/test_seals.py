"""The checker passes a true epoch after a disaster, and fails it once its seal is bent."""

from hearthcheck.check import Promise, check
from hearthcheck.check.facts import Facts
from hearthcheck.check.report import Report
from hearthcheck.check.seals import is_operators
from hearthcheck.history import History
from hearthcheck.model.formats import decode, encode
from hearthcheck.model.seal import step_of


def first_group(history: History) -> Facts:
    return Facts(history, history.edits[0].group, Report())


def rewrite(history: History, old: bytes, new: bytes) -> None:
    for call in history.calls:
        for section in (call.output or {}).get("frame", {}).get("sections", []):
            section["entries"] = encode([it.replace(old, new) for it in decode(section["entries"])])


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
    assert "the rules give {'waiting': True}" in complaints(new_epoch, Promise.RULES)


def test_bodies_are_given_while_a_seal_that_nobody_ended_waits_for_more(new_epoch: History) -> None:
    """The operator's endings become steps that meet all who are awaited, so only `more` is left."""
    groups = dict.fromkeys(edit.group for edit in new_epoch.edits)
    for facts in [Facts(new_epoch, group, Report()) for group in groups]:
        steps = [step for entry in facts.log if (step := step_of(entry.effect))]
        awaited = [it for step in steps for it in step.get("waits", {}).get("awaited", [])]
        for entry in facts.log:
            if is_operators(facts, entry):
                met = entry.effect["abandon"] | {"seal": {"met": {"devices": awaited}}}
                bent = entry._replace(effect={"abandon": met})
                rewrite(new_epoch, encode(list(entry)), encode(list(bent)))
    rewrite(new_epoch, encode("more") + encode(False), encode("more") + encode(True))
    assert "gave a body" in complaints(new_epoch, Promise.RETRACTION)


def test_bodies_are_given_while_a_seal_misses_a_closing(new_epoch: History) -> None:
    """Such a seal withholds every new body, however soon the operator ends it."""
    rewrite(new_epoch, encode("missing") + encode([]), encode("missing") + encode([bytes(28)]))
    assert "gave a body" in complaints(new_epoch, Promise.RETRACTION)


def test_someone_ends_a_seal_whose_key_signs_no_frame(new_epoch: History) -> None:
    groups = dict.fromkeys(edit.group for edit in new_epoch.edits)
    each = [Facts(new_epoch, group, Report()) for group in groups]
    ending = next(entry for facts in each for entry in facts.log if is_operators(facts, entry))
    forged = ending._replace(author=ending.author[::-1])
    rewrite(new_epoch, encode(list(ending)), encode(list(forged)))
    assert f"is no edit that {forged.author} sent" in complaints(new_epoch, Promise.RULES)
