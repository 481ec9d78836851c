"""A record of a disaster that ends well is bent in one way at a time, for the right check to fail.

Ann founds a public group, which Bob and Eve join. The host loses what follows, and gets it back in
the same order. Each edit's id is its part in the story.
"""

import asyncio
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from unittest.mock import AsyncMock

import pytest

from hearthcheck.aftermath.checks import LOST_WAIT_S, PROMPT_S, judge
from hearthcheck.aftermath.devices import Home
from hearthcheck.aftermath.facts import RESEND_S
from hearthcheck.aftermath.record import (
    Audit,
    Claim,
    Disaster,
    Edit,
    Ending,
    Entry,
    Online,
    Record,
    Seal,
    Sight,
    State,
)

STRUCK, RESUMED, RESENT, CALM = 100, 110, 150, 200
STORY: list[tuple[str, str, str, State, list[str]]] = [
    ("found", "ann", "found", {"public": True, "owner": "ann", "standing/ann": "active"}, []),
    ("bob-joins", "bob", "join", {"standing/bob": "active"}, []),
    ("eve-joins", "eve", "join", {"standing/eve": "active"}, []),
    ("regret", "bob", "post", {}, []),
    ("retraction", "bob", "retract", {"retracted/regret": True}, []),
    ("private", "ann", "set_profile", {"public": False}, []),
    ("removal", "ann", "remove", {"standing/eve": "out"}, []),
    ("ban", "ann", "ban", {"standing/fay": "banned"}, []),
    ("invite", "ann", "create_invite", {}, []),
    ("revocation", "bob", "revoke_key", {"revoked/bob-old": True}, []),
    ("notice", "ann", "post", {}, []),
    ("secret", "bob", "post", {}, []),
    ("reply", "bob", "post", {}, ["notice"]),
]


def sound() -> Record:
    members = {name: name for name in ("ann", "bob", "eve", "fay")} | {"bob-old": "bob"}
    record = Record(members, {"g": "g"}, logs=[{"g": []}, {"g": []}])
    record.disasters.append(Disaster("restore", STRUCK))
    record.online = [Online(RESUMED, 1, name) for name in ("ann", "bob", "eve")]
    record.ending = Ending(CALM, 5, {"ann": [], "bob": [], "eve": []})
    state: State = {"seq": len(STORY), "stale": False}
    for seq, (id, member, action, sets, names) in enumerate(STORY, 1):
        edit = record.edits[id] = Edit(id, "g", member, member, action, seq, names, sets)
        record.logs[0]["g"].append(Entry(id, seq, seq))
        record.logs[1]["g"].append(Entry(id, seq, RESENT))
        record.claims.append(Claim(seq, 0, member, id, "g", action, "saved", seq))
        record.ending.outboxes[member].append(replace(record.claims[-1], time=CALM, era=1))
        if action == "post":
            edit.text = id
            state |= {f"retracted/{id}": False, f"hidden/{id}": False, f"version/{id}": id}
        state |= sets
    record.edits["invite"].lasts_s = 10
    record.ending.states["g"] = state
    view = state | {f"text/{id}": id for id in ("notice", "secret", "reply")}
    record.ending.views = {"ann": {"g": view}, "eve": {"g": {"error": "forbidden"}}}
    record.audits = [Audit(era, "g", len(STORY)) for era in (0, 1)]
    see(record, "ann", "secret")
    return record


def see(
    record: Record, device: str | None, text: str, time: float = 120, fresh: bool = False
) -> None:
    record.sights.append(Sight(time, time, 1, device, "getPosts", fresh, [text]))


def claim_of(record: Record, id: str) -> Claim:
    return next(it for rows in record.ending.outboxes.values() for it in rows if it.edit == id)


def lose(record: Record, id: str, status: str = "rejected", reason: str = "not_member") -> None:
    """Another entry takes its number."""
    claim = claim_of(record, id)
    claim.status, claim.seq, claim.reason = status, None, reason
    next(it for it in record.logs[1]["g"] if it.edit == id).edit = f"instead-of-{id}"


def stay_away(record: Record, member: str) -> None:
    for claim in record.ending.outboxes[member][member == "ann" :]:
        lose(record, claim.edit)
    del record.ending.outboxes[member]
    record.ending.views.pop(member, None)
    record.online = [it for it in record.online if it.device != member]


def add(
    record: Record, member: str, action: str, sets: State, *names: str, made: float = 160
) -> Edit:
    """A new edit after the disaster, which is saved."""
    log = record.logs[1]["g"]
    id = f"new-{action}-{len(log)}"
    record.edits[id] = Edit(id, "g", member, member, action, made, [*names], sets, text=id)
    log.append(Entry(id, made, made))
    record.audits[1].seq = len(log)
    record.claims.append(Claim(made, 1, member, id, "g", action, "saved", len(log)))
    record.ending.outboxes.setdefault(member, []).append(replace(record.claims[-1]))
    return record.edits[id]


def end_with(record: Record, facts: State) -> None:
    record.ending.states["g"] |= facts
    record.ending.views.clear()


Bend = Callable[[Record], None]
BENDS: list[tuple[Bend, set[str]]] = []


def breaks(*checks: str) -> Callable[[Bend], Bend]:
    """Exactly these checks must fail. With none, the bend is allowed."""

    def register(bend: Bend) -> Bend:
        BENDS.append((bend, set(checks)))
        return bend

    return register


@breaks()
def nothing_is_bent(record: Record) -> None:
    pass


@breaks("verdicts")
def an_edit_waits_for_nothing(record: Record) -> None:
    stay_away(record, "ann")
    lose(record, "secret", "pending")
    record.ending.waited_s = PROMPT_S + 1


@breaks()
def a_reply_waits_a_while_for_an_absent_member(record: Record) -> None:
    stay_away(record, "ann")
    lose(record, "reply", "pending")
    record.ending.waited_s = LOST_WAIT_S


@breaks("verdicts")
def a_reply_waits_too_long(record: Record) -> None:
    a_reply_waits_a_while_for_an_absent_member(record)
    record.ending.waited_s = LOST_WAIT_S + PROMPT_S + 1


@breaks()
def a_post_waits_for_a_change_to_private_that_needs_an_absent_member(record: Record) -> None:
    stay_away(record, "ann")
    lose(record, add(record, "bob", "set_profile", {"public": False}, "private").id, "pending")
    lose(record, add(record, "bob", "post", {}, made=170).id, "pending")
    end_with(record, {"seq": len(STORY) + 2})
    record.ending.waited_s = LOST_WAIT_S


@breaks("verdicts")
def a_post_waits_for_any_other_profile(record: Record) -> None:
    a_post_waits_for_a_change_to_private_that_needs_an_absent_member(record)
    record.edits[f"new-set_profile-{len(STORY)}"].sets["public"] = True


def doubt(record: Record, device: str, edit: str) -> None:
    """One of Bob's devices says to the end that it does not know whether an edit was saved."""
    record.edits.setdefault(edit, Edit(edit, "g", "bob", device, "post", 50, [], {}))
    claim = Claim(CALM, 1, device, edit, "g", "post", "pending", reason="unknown")
    record.ending.outboxes.setdefault(device, []).append(claim)
    record.ending.waited_s = PROMPT_S + 1


@breaks()
def a_revoked_device_doubts_a_rejection(record: Record) -> None:
    doubt(record, "bob-old", "refused")


@breaks("verdicts")
def a_revoked_device_never_learns_that_an_edit_is_saved(record: Record) -> None:
    doubt(record, "bob-old", "secret")


@breaks("verdicts")
def a_device_that_can_sync_doubts_a_rejection(record: Record) -> None:
    doubt(record, "bob", "refused")


@breaks("verdicts")
def an_outbox_drops_an_edit(record: Record) -> None:
    record.ending.outboxes["bob"].pop()


@breaks("agreement")
def an_outbox_keeps_an_old_number(record: Record) -> None:
    claim_of(record, "secret").seq = 99


@breaks("agreement")
def a_rejected_edit_is_in_the_log(record: Record) -> None:
    claim_of(record, "secret").status = "rejected"


@breaks("kept")
def a_saved_post_is_now_rejected(record: Record) -> None:
    lose(record, "secret")


@breaks()
def a_reply_falls_with_an_absent_members_post(record: Record) -> None:
    stay_away(record, "ann")
    lose(record, "reply", reason="dependency_rejected")


@breaks()
def a_retraction_overtakes_its_post(record: Record) -> None:
    lose(record, "regret", reason="retracted")


@breaks("undone")
def a_retraction_is_undone(record: Record) -> None:
    end_with(record, {"retracted/regret": False})


@breaks("undone")
def a_removal_is_undone(record: Record) -> None:
    end_with(record, {"standing/eve": "active"})


@breaks()
def only_an_absent_member_knows_of_a_removal(record: Record) -> None:
    stay_away(record, "ann")
    a_removal_is_undone(record)


@breaks()
def the_removed_member_joins_again(record: Record) -> None:
    add(record, "eve", "join", {"standing/eve": "active"}, made=160)
    a_removal_is_undone(record)
    see(record, "eve", "secret", time=170)


@breaks("undone", "readers")
def a_join_overrides_a_ban(record: Record) -> None:
    add(record, "fay", "join", {"standing/fay": "active"})
    end_with(record, {"standing/fay": "active"})
    see(record, "fay", "secret", time=170)


@breaks()
def a_ban_is_lifted(record: Record) -> None:
    add(record, "ann", "ban", {"standing/fay": "out"})
    end_with(record, {"standing/fay": "out"})


def ban_and_hide_eve(record: Record) -> None:
    add(record, "ann", "ban_and_hide", {"standing/eve": "banned"})
    end_with(record, {"standing/eve": "banned"})


def unban_eve(record: Record) -> None:
    add(record, "ann", "ban", {"standing/eve": "out"})
    end_with(record, {"standing/eve": "out"})


@breaks("undone")
def a_reaction_is_gone(record: Record) -> None:
    add(record, "eve", "react", {"reaction/notice/+": True}, "notice")
    record.ending.views.clear()


@breaks()
def a_ban_hides_a_reaction(record: Record) -> None:
    a_reaction_is_gone(record)
    ban_and_hide_eve(record)


@breaks("undone")
def a_reaction_stays_hidden_after_an_unban(record: Record) -> None:
    a_ban_hides_a_reaction(record)
    unban_eve(record)


@breaks("undone")
def a_reaction_stays_hidden_under_a_later_plain_ban(record: Record) -> None:
    a_reaction_stays_hidden_after_an_unban(record)
    add(record, "ann", "ban", {"standing/eve": "banned"})
    end_with(record, {"standing/eve": "banned"})


@breaks()
def a_reaction_stays_hidden_after_a_void_ban(record: Record) -> None:
    a_ban_hides_a_reaction(record)
    add(record, "ann", "ban", {"standing/eve": "banned"})


@breaks()
def a_second_ban_hides_a_reaction_again(record: Record) -> None:
    a_reaction_stays_hidden_after_an_unban(record)
    ban_and_hide_eve(record)


@breaks()
def a_ban_hides_a_post_that_was_shown_again(record: Record) -> None:
    post = add(record, "eve", "post", {}).id
    add(record, "ann", "hide", {f"hidden/{post}": False}, post)
    ban_and_hide_eve(record)
    end_with(record, {f"retracted/{post}": False, f"hidden/{post}": True})


@breaks("undone")
def a_post_stays_hidden_after_an_unban(record: Record) -> None:
    a_ban_hides_a_post_that_was_shown_again(record)
    unban_eve(record)


@breaks("undone")
def the_group_is_public_again(record: Record) -> None:
    end_with(record, {"public": True})


@breaks("undone")
def a_member_is_out_by_an_edit_that_nobody_asked_for(record: Record) -> None:
    del record.edits[add(record, "ann", "remove", {}).id]
    end_with(record, {"standing/bob": "out"})


@breaks()
def a_member_is_out_by_a_write_that_got_no_reply(record: Record) -> None:
    record.unanswered.append(
        Edit("", "g", "ann", "ann", "remove", 159, [], {"standing/bob": "out"})
    )
    a_member_is_out_by_an_edit_that_nobody_asked_for(record)


@breaks("undone")
def one_write_that_got_no_reply_excuses_no_second_edit(record: Record) -> None:
    a_member_is_out_by_a_write_that_got_no_reply(record)
    add(record, "bob", "join", {"standing/bob": "active"})
    a_member_is_out_by_an_edit_that_nobody_asked_for(record)


def bring_back(
    record: Record, action: str, old: State, new: State, unheard: int | None, admitted: float
) -> None:
    """Ann sets a fact and then changes it, before the disaster. It ends with the old value."""
    for at, sets in enumerate([old, new]):
        edit = add(record, "ann", action, sets, made=50)
        record.logs[0]["g"].append(Entry(edit.id, 50, 50))
        record.logs[1]["g"][-1].admitted = admitted
        if at != unheard:
            record.claims.append(replace(record.claims[-1], era=0))
    record.audits[0].seq += 2
    end_with(record, old)


def bring_back_a_lifted_limit(record: Record, unheard: int | None, admitted: float) -> None:
    limited: State = {"read-only/c": True}
    bring_back(record, "limit_channel", limited, {"read-only/c": False}, unheard, admitted)


@breaks("undone")
def a_limit_outranks_its_lifting(record: Record) -> None:
    bring_back_a_lifted_limit(record, unheard=None, admitted=RESENT)


@breaks("undone")
def a_limit_that_was_never_acknowledged_outranks_its_lifting(record: Record) -> None:
    bring_back_a_lifted_limit(record, unheard=0, admitted=RESENT)


@breaks()
def a_lifting_that_was_never_acknowledged_is_new(record: Record) -> None:
    bring_back_a_lifted_limit(record, unheard=1, admitted=RESENT)


@breaks("undone")
def a_lifting_that_was_never_acknowledged_is_not_new_if_it_survived(record: Record) -> None:
    bring_back_a_lifted_limit(record, unheard=1, admitted=50)


@breaks("undone")
def a_handover_that_was_never_acknowledged_is_no_excuse(record: Record) -> None:
    bring_back(record, "hand_over", {"owner": "bob"}, {"owner": "ann"}, 1, RESENT)


@breaks("invites")
def an_expired_invite_lets_someone_in(record: Record) -> None:
    add(record, "eve", "join", {"standing/eve": "active"}, "invite")
    end_with(record, {"standing/eve": "active"})


def admit_invite_again(record: Record, time: float) -> None:
    next(it for it in record.logs[1]["g"] if it.edit == "invite").admitted = time
    an_expired_invite_lets_someone_in(record)


@breaks("invites")
def an_invite_that_was_acknowledged_lets_someone_in_on_its_return(record: Record) -> None:
    admit_invite_again(record, 155)


@breaks()
def an_invite_that_was_never_acknowledged_runs_anew(record: Record) -> None:
    record.claims = [it for it in record.claims if it.edit != "invite"]
    admit_invite_again(record, 155)


@breaks("invites")
def an_invite_that_was_never_acknowledged_runs_anew_for_too_long(record: Record) -> None:
    record.claims = [it for it in record.claims if it.edit != "invite"]
    admit_invite_again(record, 140)


@breaks("invites")
def a_revoked_invite_lets_someone_in(record: Record) -> None:
    record.edits["invite"].lasts_s = 3600
    add(record, "ann", "revoke_invite", {"revoked/invite": True}, made=155)
    an_expired_invite_lets_someone_in(record)


@breaks("lengths")
def an_invite_starts_again(record: Record) -> None:
    end_with(record, {"expires/invite": (RESENT + 10) * 1000})


@breaks("readers")
def a_stranger_reads_a_private_post_while_the_owner_is_away(record: Record) -> None:
    stay_away(record, "ann")
    see(record, None, "secret")


@breaks()
def a_stranger_reads_what_was_public(record: Record) -> None:
    see(record, None, "regret")


@breaks()
def a_stranger_reads_once_the_group_is_made_public(record: Record) -> None:
    add(record, "ann", "set_profile", {"public": True})
    end_with(record, {"public": True})
    see(record, None, "secret", time=170)


@breaks("readers")
def the_removed_member_reads_on(record: Record) -> None:
    see(record, "eve", "secret")


@breaks("readers")
def a_revoked_device_reads_on(record: Record) -> None:
    see(record, "bob-old", "notice")


@breaks("readers")
def a_new_post_is_read_while_only_an_absent_moderator_knows_better(record: Record) -> None:
    stay_away(record, "ann")
    see(record, None, add(record, "bob", "post", {}).id, time=170, fresh=True)


@breaks("readers")
def a_new_post_is_read_though_the_owner_is_long_back(record: Record) -> None:
    a_new_post_is_read_while_only_an_absent_moderator_knows_better(record)
    record.online.append(Online(160 - RESEND_S - 1, 1, "ann"))


@breaks("views")
def a_view_differs(record: Record) -> None:
    record.ending.views["ann"]["g"]["retracted/regret"] = False


@breaks("views")
def a_members_view_stays_stale(record: Record) -> None:
    record.ending.views["ann"]["g"]["stale"] = True


@breaks("views")
def a_text_is_withheld_though_all_is_back(record: Record) -> None:
    del record.ending.views["ann"]["g"]["text/secret"]


@breaks("seals")
def a_seal_waits_for_a_device_that_is_back(record: Record) -> None:
    record.seals.append(Seal("g", ["ann"], [], ["ann", "bob"]))


@breaks("seals")
def a_seal_waits_for_a_moderator_whose_ban_waits_for_nobody(record: Record) -> None:
    record.seals.append(Seal("g", ["ann", "bob"], [], ["ann", "bob"], moderating=["ann", "bob"]))


@breaks("seals")
def a_seal_waits_for_a_moderator_whose_ban_waits_for_an_equal(record: Record) -> None:
    record.seals.append(Seal("g", ["ann", "bob"], [], ["bob"], [], ["bob"], {"ann": 0, "bob": 0}))


@breaks()
def a_seal_waits_for_a_moderator_whose_ban_waits_for_the_owner(record: Record) -> None:
    record.seals.append(Seal("g", ["ann", "bob"], [], ["bob"], [], ["bob"], {"ann": 2, "bob": 0}))


@breaks("seals")
def a_seal_waits_for_a_closing_whose_author_is_back(record: Record) -> None:
    record.seals.append(Seal("g", [], ["removal"], ["ann", "bob"]))


@breaks()
def a_seal_waits_for_someone_who_is_away(record: Record) -> None:
    record.members["bob-new"] = "bob"
    record.seals.append(Seal("g", ["ann", "bob"], ["removal"], ["bob-new"]))


@breaks("readers")
def ending_a_seal_releases_a_returned_text(record: Record) -> None:
    stay_away(record, "ann")
    record.reopened, record.waived = {"g": 115}, {"g": 125}
    see(record, "eve", "secret")


@breaks()
def waiving_releases_a_returned_text(record: Record) -> None:
    stay_away(record, "ann")
    record.reopened, record.waived = {"g": 112}, {"g": 115}
    see(record, "eve", "secret")


@breaks("readers")
def waiving_in_another_group_releases_a_returned_text(record: Record) -> None:
    waiving_releases_a_returned_text(record)
    record.waived = {"other": 115, "g": 125}


@breaks()
def a_new_post_is_read_once_the_seal_is_ended(record: Record) -> None:
    a_new_post_is_read_while_only_an_absent_moderator_knows_better(record)
    record.reopened = {"g": 155}


@breaks("readers")
def a_new_post_is_read_once_another_groups_seal_is_ended(record: Record) -> None:
    a_new_post_is_read_while_only_an_absent_moderator_knows_better(record)
    record.reopened = {"other": 155}


@breaks("audits")
def a_log_that_was_lost_is_unsound(record: Record) -> None:
    record.audits[0] = Audit(0, "g", 4, "no signed edit")


@breaks("audits")
def the_last_entry_is_not_audited(record: Record) -> None:
    record.audits[1].seq -= 1


@breaks("audits")
def a_log_is_not_audited(record: Record) -> None:
    record.audits.pop()


@pytest.mark.parametrize(("bend", "checks"), BENDS, ids=[bend.__name__ for bend, _ in BENDS])
def test_the_right_checks_fail(bend: Bend, checks: set[str], tmp_path: Path) -> None:
    record = sound()
    bend(record)
    record.save(tmp_path / "record.json")
    assert set(judge(Record.load(tmp_path / "record.json"))) == checks


@pytest.mark.parametrize(("stale_reads", "is_stale"), [(0, False), (2, False), (3, True)])
def test_a_view_is_stale_only_if_it_stays_so(stale_reads: int, is_stale: bool) -> None:
    home = AsyncMock()
    home.view.side_effect = [{"stale": True}] * stale_reads + [{"stale": False}]
    assert asyncio.run(Home.last_view(home, "g", {})) == {"stale": is_stale}
