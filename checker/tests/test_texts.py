"""A live text that is missing from the disks breaks a promise, unless it has an excuse."""

from dataclasses import replace

import pytest

from hearthcheck.check import Promise, Report, check, texts
from hearthcheck.history import History, Payment, Residue
from hearthcheck.model.rules import Edit


@pytest.fixture
def lost(history: History) -> Edit:
    """A post whose owner paid for it, and whose text no node has now."""
    live = texts.live_texts(history) & {payment.edit for payment in history.payments}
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


def send_its_owner_away(history: History, edit: Edit) -> None:
    history.away.append(edit.author)
    history.payments = [paid for paid in history.payments if paid.edit != edit.id]


def test_a_text_whose_owner_paid_must_be_there(history: History, lost: Edit) -> None:
    assert list(check(history).broken) == [Promise.TEXTS]
    assert is_blamed(history, lost)


def test_so_must_one_whose_owner_left_with_the_verdict(history: History, lost: Edit) -> None:
    send_its_owner_away(history, lost)
    assert is_blamed(history, lost)


@pytest.mark.parametrize("replicas", [1, 2, 3])
def test_what_one_replica_has_all_must_have(history: History, lost: Edit, replicas: int) -> None:
    send_its_owner_away(history, lost)
    history.survived[lost.group] = history.saved()[lost.id]
    assert not is_blamed(history, lost)
    put_back(history, lost, replicas)
    assert is_blamed(history, lost) == (replicas < 3)


@pytest.mark.parametrize("file", ["bodies/0/0.spent", "bodies/parts/0/0"])
def test_only_the_files_of_texts_count(history: History, lost: Edit, file: str) -> None:
    put_back(history, lost, 3, file)
    assert is_blamed(history, lost)


def test_a_file_that_the_host_confirmed_must_be_there(history: History, lost: Edit) -> None:
    history.cached = [found for found in history.cached if texts.is_texts(found.file)]
    put_back(history, lost, 3)
    history.payments = [replace(paid, has_file=paid.edit == lost.id) for paid in history.payments]
    assert is_blamed(history, lost)


def test_a_live_text_is_not_needless(history: History, lost: Edit) -> None:
    put_back(history, lost, 3)
    history.payments.append(Payment(lost.id, "node-1", float("inf"), "needless", has_file=False))
    assert is_blamed(history, lost)
