"""A true history of private logs is bent, and the right promise must break."""

import asyncio
import os
from pathlib import Path

import pytest

from hearthcheck.check import Promise
from hearthcheck.history import Call, History
from hearthcheck.model.formats import Map
from hearthcheck.model.rules import Edit
from hearthcheck.private.checks import check
from hearthcheck.private.play import play

CHANNEL, REPORTS = 1, 2


@pytest.fixture(scope="module")
def kept(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder, hearth = tmp_path_factory.mktemp("private"), Path(os.environ["HEARTH"])
    made = asyncio.run(play(2, ("kill", "kill-relay"), hearth, folder / "cluster"))
    made.save(folder / "history.cbor")
    return folder / "history.cbor"


@pytest.fixture
def history(kept: Path) -> History:
    return History.load(kept)


def last_call(history: History, log: int, method: str) -> tuple[Call, Map]:
    group = history.groups()[log]
    call = next(c for c in history.calls if c.final and (c.group, c.method) == (group, method))
    assert call.output
    return call, call.output


def first_post(history: History, log: int) -> Edit:
    """It is the owner's, and was saved before the faults."""
    return next(edit for edit in history.edits if edit.group == history.groups()[log])


def text_of(history: History, edit: Edit) -> bytes:
    digits = next(digits for digits, id in history.texts.items() if id == edit.id)
    return f"checker-text-{digits}".encode()


def test_the_true_history_holds(history: History) -> None:
    report = check(history)
    assert not report.broken, report
    assert report.seen["private texts given"] > 0


@pytest.mark.parametrize("log", [CHANNEL, REPORTS])
def test_a_stranger_reads(history: History, log: int) -> None:
    last_call(history, log, "getPosts")[0].author = "did:key:stranger"
    assert set(check(history).broken) == {Promise.PRIVACY}


@pytest.mark.parametrize("log", [CHANNEL, REPORTS])
def test_a_member_reads_who_lacks_the_role_by_then(history: History, log: int) -> None:
    call, rows = last_call(history, log, "getPosts")[0], last_call(history, log, "getMembers")[1]
    readers = {row["did"] for row in rows["members"] if row["standing"] == "active"}
    call.author = min({edit.author for edit in history.edits} - readers)
    assert set(check(history).broken) == {Promise.PRIVACY}


@pytest.mark.parametrize("log", [CHANNEL, REPORTS])
def test_a_private_text_is_in_the_groups_reply(history: History, log: int) -> None:
    last_call(history, 0, "getPosts")[1]["extra"] = text_of(history, first_post(history, log))
    assert set(check(history).broken) == {Promise.PRIVACY}


def test_a_retracted_text_is_given(history: History) -> None:
    second = [edit for edit in history.edits if edit.group == history.groups()[CHANNEL]][1]
    last_call(history, CHANNEL, "getPosts")[1]["extra"] = text_of(history, second)
    assert set(check(history).broken) == {Promise.RETRACTION}


def test_the_owner_is_refused(history: History) -> None:
    call = last_call(history, REPORTS, "getPosts")[0]
    call.output, call.error = None, "Forbidden"
    assert set(check(history).broken) == {Promise.VIEWS}


def test_a_strangers_post_is_saved(history: History) -> None:
    first_post(history, CHANNEL).author = "did:key:stranger"
    assert Promise.RULES in check(history).broken


def test_a_log_is_not_level_with_its_group(history: History) -> None:
    last_call(history, CHANNEL, "getMembers")[1]["members"][0]["standing"] = "removed"
    assert set(check(history).broken) == {Promise.VIEWS}
