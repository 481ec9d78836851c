"""A live text that is missing from the disks breaks a promise, unless it has an excuse."""

from dataclasses import replace

import pytest

from hearthcheck.check import Promise, Report, check, texts
from hearthcheck.history import History, Payment, Residue
from hearthcheck.model.rules import Edit


@pytest.fixture
def lost(history: History) -> Edit:
    """A post that was never hidden, whose owner paid for it, and whose text no node has now."""
    live = texts.live_texts(history) & {payment.edit for payment in history.payments}
    live -= {edit.action["hide"]["post"] for edit in history.edits if "hide" in edit.action}
    post = next(edit for edit in history.edits if edit.id in live and "post" in edit.action)
    for found in history.cached:
        if texts.is_texts(found.file) and post.id in found.edits:
            found.edits.remove(post.id)
    return post


def judge(history: History) -> Report:
    report = Report()
    texts.check(history, report)
    return report


def is_blamed(history: History, edit: Edit) -> bool:
    return any(edit.id.hex() in what for what in judge(history).broken.get(Promise.TEXTS, []))


def put_back(history: History, edit: Edit, replicas: int, file: str = "bodies/0/0") -> None:
    nodes = history.replicas[edit.group][:replicas]
    history.cached += [Residue(node, file, [edit.id]) for node in nodes]


def crash_with_its_owner_away(history: History, edit: Edit, after_s: float = 0.1) -> None:
    history.away.append(edit.author)
    history.payments = [paid for paid in history.payments if paid.edit != edit.id]
    history.crashes = [history.first_sent()[edit.id] + after_s]


def test_a_crash_does_not_excuse_a_text_whose_owner_paid(history: History, lost: Edit) -> None:
    history.crashes.append(history.first_sent()[lost.id] + 0.1)
    assert list(check(history).broken) == [Promise.TEXTS]


def test_a_crash_excuses_a_text_whose_owner_is_away(history: History, lost: Edit) -> None:
    crash_with_its_owner_away(history, lost)
    assert not is_blamed(history, lost)
    assert judge(history).seen["texts excused (owner away since a crash)"]


def test_a_crash_does_not_excuse_a_text_that_was_called_paid(history: History, lost: Edit) -> None:
    crash_with_its_owner_away(history, lost)
    history.payments.append(Payment(lost.id, "node-1", 0, "paid", has_file=False))
    assert is_blamed(history, lost)


@pytest.mark.parametrize("after_s", [-1, 3600])
def test_a_crash_at_another_time_does_not(history: History, lost: Edit, after_s: float) -> None:
    crash_with_its_owner_away(history, lost, after_s)
    assert is_blamed(history, lost)


@pytest.mark.parametrize("replicas", [1, 2, 3])
def test_what_one_replica_has_all_must_have(history: History, lost: Edit, replicas: int) -> None:
    crash_with_its_owner_away(history, lost)
    put_back(history, lost, replicas)
    assert is_blamed(history, lost) == (replicas < 3)


@pytest.mark.parametrize("file", ["bodies/0/0.spent", "bodies/parts/0/0"])
def test_only_the_files_of_texts_count(history: History, lost: Edit, file: str) -> None:
    put_back(history, lost, 3, file)
    assert is_blamed(history, lost)


def test_an_evicted_text_is_excused(history: History, lost: Edit) -> None:
    history.has_evicted = True
    assert not is_blamed(history, lost)
    assert judge(history).seen["texts excused (evicted)"] == 1


def test_a_file_that_the_host_confirmed_must_be_there(history: History, lost: Edit) -> None:
    history.cached = [found for found in history.cached if texts.is_texts(found.file)]
    put_back(history, lost, 3)
    history.payments = [replace(paid, has_file=paid.edit == lost.id) for paid in history.payments]
    assert is_blamed(history, lost)


def test_a_live_text_is_not_needless(history: History, lost: Edit) -> None:
    put_back(history, lost, 3)
    history.payments.append(Payment(lost.id, "node-1", float("inf"), "needless", has_file=False))
    assert is_blamed(history, lost)
