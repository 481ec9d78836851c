"""The checker passes a true history, and fails it, for the right promise, once it is bent."""

from collections.abc import Callable
from dataclasses import replace

import pytest

from hearthcheck.check import Promise, Report, check
from hearthcheck.check.bodies import forbidden_texts
from hearthcheck.check.facts import frames_of, header
from hearthcheck.history import Answer, Call, Feed, History, Outage
from hearthcheck.model.formats import Map, cid_of, decode, encode, post_uri
from hearthcheck.model.rules import Edit

Doctor = Callable[[History], None]
DOCTORS: dict[str, tuple[Promise, Doctor]] = {}


class Caught(Exception):
    """Ends the judging as soon as the expected promise is found broken, which saves time."""


def breaks(promise: Promise) -> Callable[[Doctor], Doctor]:
    def register(doctor: Doctor) -> Doctor:
        DOCTORS[doctor.__name__] = (promise, doctor)
        return doctor

    return register


def groups(history: History) -> list[bytes]:
    """The public group, the private one, and the one that changes."""
    return list(dict.fromkeys(edit.group for edit in history.edits))


def last_read(history: History, method: str, group: int = 0) -> tuple[Call, Map]:
    wanted = (True, method, groups(history)[group])
    call = next(call for call in history.calls if (call.final, call.method, call.group) == wanted)
    assert call.output
    return call, call.output


def last_feed(history: History, group: int = 0) -> Feed:
    return next(f for f in history.feeds if f.final and f.group == groups(history)[group])


def verdicts(history: History, kind: str) -> list[tuple[Answer, Map]]:
    return [(one, one.answer) for one in history.answers if one.answer and kind in one.answer]


def retell(history: History, edit: bytes, verdict: Map) -> None:
    """Changes an edit's verdict for every carrier."""
    for answer in history.answers:
        if answer.edit == edit and answer.answer and not answer.damaged:
            answer.answer = verdict


def retracted_post(history: History) -> Map:
    posts: list[Map] = last_read(history, "getPosts")[1]["posts"]
    return next(post for post in posts if post["status"] == "retracted")


def revoked_key(history: History) -> tuple[str, bytes]:
    """The first in the private group, and its member."""
    saved = {answer.edit for answer, _ in verdicts(history, "saved")}
    revocation = next(
        edit
        for edit in history.edits
        if "revokeKey" in edit.action and edit.group == groups(history)[1] and edit.id in saved
    )
    return revocation.author, revocation.action["revokeKey"]["key"]


def flipped(data: bytes) -> bytes:
    return data[:-1] + bytes([data[-1] ^ 1])


@breaks(Promise.SAVED)
def an_acknowledged_edit_is_lost(history: History) -> None:
    retell(history, verdicts(history, "rejected")[-1][0].edit, {"saved": 100_000})


@breaks(Promise.SAVED)
def an_edit_is_renumbered(history: History) -> None:
    answer, verdict = verdicts(history, "saved")[-1]
    retell(history, answer.edit, {"saved": verdict["saved"] + 1})


@breaks(Promise.SAVED)
def an_edit_is_numbered_before_one_that_was_known_when_it_was_sent(history: History) -> None:
    early = next(
        answer.edit for answer, verdict in verdicts(history, "saved") if verdict["saved"] == 2
    )
    for answer in history.answers:
        if answer.edit == early:
            answer.sent += 1000


@breaks(Promise.ONE_VERDICT)
def a_retry_gets_another_verdict(history: History) -> None:
    answer, _ = verdicts(history, "rejected")[0]
    history.answers.append(replace(answer, received=answer.received + 1, answer={"saved": 5}))


@breaks(Promise.ONE_VERDICT)
def an_edit_is_dropped_in_silence(history: History) -> None:
    retell(history, verdicts(history, "rejected")[0][0].edit, {"retry": {"why": "busy"}})


@breaks(Promise.ONE_VERDICT)
def a_rejected_edit_is_in_the_log(history: History) -> None:
    retell(history, verdicts(history, "saved")[-1][0].edit, verdicts(history, "rejected")[0][1])


@breaks(Promise.ONE_VERDICT)
def a_damaged_copy_is_saved(history: History) -> None:
    history.answers.append(replace(verdicts(history, "saved")[0][0], damaged=True))


@breaks(Promise.ONE_VERDICT)
def a_node_forgets_a_verdict(history: History) -> None:
    last_read(history, "getVerdicts")[1]["verdicts"].pop()


@breaks(Promise.ONE_LOG)
def a_feed_skips_entries(history: History) -> None:
    next(feed for feed in history.feeds if frames_of(feed) and feed.after > 20).after = 0


@breaks(Promise.ONE_LOG)
def a_feed_lacks_an_entry(history: History) -> None:
    section = frames_of(last_feed(history))[0][1]["sections"][0]
    section["entries"] = encode(decode(section["entries"])[:-1])


@breaks(Promise.ONE_LOG)
def a_relay_never_reaches_the_end(history: History) -> None:
    for feed in history.feeds:
        if feed.final and feed.server == "relay-2":
            feed.messages.clear()


@breaks(Promise.ONE_LOG)
def frames_are_of_an_earlier_epoch(history: History) -> None:
    history.epoch += 1


@breaks(Promise.SIGNED)
def a_frame_has_a_bad_signature(history: History) -> None:
    signed = frames_of(last_feed(history))[0][1]["header"]
    signed["sig"] = flipped(signed["sig"])


@breaks(Promise.SIGNED)
def a_signing_key_has_no_warrant(history: History) -> None:
    frames_of(last_feed(history))[0][1]["header"]["by"]["serial"] += 1


@breaks(Promise.SIGNED)
def a_proof_is_cut_short(history: History) -> None:
    for call in history.calls:
        if call.final and call.output and "proof" in call.output:
            call.output["proof"].pop()


@breaks(Promise.SIGNED)
def an_entry_has_no_signed_run(history: History) -> None:
    last_read(history, "getLog")[1]["evidence"].clear()


@breaks(Promise.RULES)
def a_rejection_gives_a_false_reason(history: History) -> None:
    answer, _ = verdicts(history, "rejected")[0]
    retell(history, answer.edit, {"rejected": {"reason": "limit_reached", "message": "Full."}})


@breaks(Promise.RULES)
def an_entry_is_not_what_was_sent(history: History) -> None:
    saved = {answer.edit for answer, _ in verdicts(history, "saved")}
    edit = next(edit for edit in history.edits if "post" in edit.action and edit.id in saved)
    edit.action["post"]["content"]["size"] += 1


@breaks(Promise.RULES)
def an_edit_overtakes_its_after(history: History) -> None:
    saved = {answer.edit: verdict["saved"] for answer, verdict in verdicts(history, "saved")}
    edits = [e for e in history.edits if e.id in saved and e.group == groups(history)[0]]
    edits.sort(key=lambda edit: saved[edit.id])
    edits[1].after = edits[-1].id


@breaks(Promise.VIEWS)
def a_reply_count_is_wrong(history: History) -> None:
    last_read(history, "getPosts")[1]["posts"][0]["replies"] += 1


@breaks(Promise.VIEWS)
def a_member_is_refused(history: History) -> None:
    call, _ = last_read(history, "getGroup")
    call.output, call.error = None, "Forbidden"


@breaks(Promise.RETRACTION)
def a_retracted_post_is_listed(history: History) -> None:
    retracted_post(history)["status"] = "unavailable"


@breaks(Promise.RETRACTION)
def a_retracted_body_is_fetched(history: History) -> None:
    body = {"uri": retracted_post(history)["uri"], "bytes": b"text"}
    last_read(history, "getBodies")[1]["bodies"].append(body)


@breaks(Promise.RETRACTION)
def a_retracted_body_is_fed_to_a_later_reader(history: History) -> None:
    first = last_feed(history)
    _, frame = frames_of(first)[0]
    bodies = encode([[retracted_post(history)["seq"], b"text"]])
    frame = {**frame, "sections": [{**section, "bodies": bodies} for section in frame["sections"]]}
    later = first.sent + 1000
    history.feeds.append(replace(first, sent=later, messages=[(later, "frame", frame)]))


@breaks(Promise.RETRACTION)
def a_retracted_posts_attachment_is_fetched(history: History) -> None:
    call, output = last_read(history, "getParts")
    post = retracted_post(history)
    call.input["post"] = {"uri": post["uri"], "cid": post["cid"]}
    output["parts"] = [{"bytes": b"part"}]


@breaks(Promise.RETRACTION)
def a_node_that_restarted_alone_gives_a_body(history: History) -> None:
    call, _ = last_read(history, "getBodies")
    history.outages.append(Outage([call.server], call.sent - 1, call.received + 1, restarted=True))


@breaks(Promise.ERASURE)
def a_retracted_text_stays_in_a_cache(history: History) -> None:
    edit = next(edit for edit, why in forbidden_texts(history).items() if why == "retracted")
    history.add_disk("node-1", {"bodies/0": [d for d, id in history.texts.items() if id == edit]})


@breaks(Promise.ERASURE)
def a_text_is_in_the_write_ahead_log(history: History) -> None:
    history.residues[0].file = "wal/0"


@breaks(Promise.FRESHNESS)
def an_old_reply_is_not_marked_stale(history: History) -> None:
    last_read(history, "getVerdicts")[1]["seq"] -= 1


@breaks(Promise.FRESHNESS)
def a_probe_gets_an_old_head(history: History) -> None:
    feed = last_feed(history)
    feed.heads.append((feed.sent, feed.sent + 1, header(frames_of(feed)[-1][1])["last"] - 1))


@breaks(Promise.FRESHNESS)
def a_reply_is_fresh_without_a_majority(history: History) -> None:
    call, _ = last_read(history, "getGroup")
    history.outages.append(Outage([call.server], call.sent - 0.001, call.received + 0.001))


@breaks(Promise.MAJORITY)
def an_edit_is_saved_without_a_majority(history: History) -> None:
    history.outages[0].end += 1000


@breaks(Promise.MAJORITY)
def an_edit_is_saved_in_an_outage_that_the_operator_noted(history: History) -> None:
    start = history.unix_zero + history.outages[0].end
    history.add_outages(f"{start} {start + 1000}\n")


@breaks(Promise.PRIVACY)
def a_stranger_calls_a_private_group(history: History) -> None:
    last_read(history, "getPosts", group=1)[0].author = "did:key:stranger"


@breaks(Promise.PRIVACY)
def a_private_group_is_followed_without_a_pass(history: History) -> None:
    last_feed(history, group=1).author = None


@breaks(Promise.PRIVACY)
def a_stranger_gets_a_fresh_reply_about_a_group_that_was_public(history: History) -> None:
    last_read(history, "getPosts", group=2)[0].author = None


@breaks(Promise.PRIVACY)
def a_server_that_has_caught_up_feeds_a_stranger_what_was_public(history: History) -> None:
    last_feed(history, group=2).author = None


@breaks(Promise.PRIVACY)
def a_slow_call_gives_bodies_from_after_a_right_has_ended(history: History) -> None:
    call, output = last_read(history, "getBodies", group=1)
    call.author, call.key = revoked_key(history)
    call.sent, output["seq"] = 0, 1
    last = last_read(history, "getPosts", group=1)[1]["posts"]
    output["bodies"] = [
        {"uri": post["uri"], "bytes": post["body"]} for post in last if "body" in post
    ]


@breaks(Promise.PRIVACY)
def a_feed_goes_on_after_a_right_has_ended(history: History) -> None:
    feed = last_feed(history, group=1)
    feed.author, feed.key = revoked_key(history)
    feed.sent = 0


@breaks(Promise.PRIVACY)
def a_wrapper_borrows_a_text(history: History) -> None:
    body = last_read(history, "getBodies")[1]["bodies"][0]
    post = next(edit for edit in history.edits if "post" in edit.action)
    thief = replace(
        post, id=bytes(28), action={"post": {"content": {"cid": cid_of(body["bytes"])}}}
    )
    history.edits += [replace(thief, id=bytes([1] * 28)), thief]
    body["uri"] = post_uri(thief.author, thief.id)


@breaks(Promise.VIEWS)
def a_body_that_may_be_shown_is_said_to_be_withdrawn(history: History) -> None:
    _, output = last_read(history, "getBodies")
    body = output["bodies"].pop()
    ref = {"uri": body["uri"], "cid": cid_of(body["bytes"])}
    output["absent"] = [{"body": ref, "why": "withdrawn"}]


def two_saved_edits(history: History) -> list[Edit]:
    """The founder's first two channels in the public group, in the log's order."""
    channels = [edit for edit in history.edits if "createChannel" in edit.action][:2]
    return sorted(channels, key=lambda edit: history.saved()[edit.id])


@breaks(Promise.ORDER)
def an_edit_passes_one_that_it_is_behind(history: History) -> None:
    earlier, later = two_saved_edits(history)
    earlier.behind = [later.id]


@breaks(Promise.ORDER)
def an_edit_passes_the_start_of_its_chain_by_a_rejected_link(history: History) -> None:
    earlier, later = two_saved_edits(history)
    link = replace(earlier, id=bytes(28), after=later.id)
    rejection = {"rejected": {"reason": "abandoned", "message": "It was abandoned."}}
    history.edits.append(link)
    history.answers.append(Answer(link.id, "node-1", 0, 0, rejection))
    earlier.after = link.id


@breaks(Promise.ORDER)
def an_edit_and_its_copy_are_both_saved(history: History) -> None:
    earlier, later = two_saved_edits(history)
    later.first = earlier.id


@breaks(Promise.ORDER)
def two_copies_of_an_edit_are_saved(history: History) -> None:
    for edit in two_saved_edits(history):
        edit.first = bytes(28)


def summaries(history: History) -> list[Map]:
    return [it for asked in history.summaries for _, name, it in asked.messages if name != "ended"]


@breaks(Promise.VIEWS)
def a_summary_leaves_out_new_posts(history: History) -> None:
    del next(summary for summary in summaries(history) if summary.get("counts"))["counts"]


@breaks(Promise.RETRACTION)
def a_summary_leaves_out_what_concerns_its_members(history: History) -> None:
    del next(summary for summary in summaries(history) if summary.get("own"))["own"]


@breaks(Promise.FRESHNESS)
def a_poll_confirms_an_old_head(history: History) -> None:
    heads = next(asked.heads for asked in history.summaries if asked.heads)
    heads[0] = (*heads[0][:2], 1)


@breaks(Promise.PRIVACY)
def a_stranger_gets_a_private_groups_summary(history: History) -> None:
    asked = next(asked for asked in history.summaries if asked.heads)
    history.summaries.append(replace(asked, group=groups(history)[1], author=None, key=None))


def signed_summaries(history: History) -> list[tuple[Call, Map]]:
    calls = (call for call in history.calls if call.method == "getSummary")
    return [(call, call.output["signed"]) for call in calls if call.output]


@breaks(Promise.SIGNED)
def a_relay_changes_a_signed_summary(history: History) -> None:
    _, signed = signed_summaries(history)[0]
    content = decode(signed["bytes"])
    content["summary"]["reshaped"] = not content["summary"].get("reshaped")
    signed["bytes"] = encode(content)


@breaks(Promise.SIGNED)
def a_relay_gives_the_summary_that_another_asked_for(history: History) -> None:
    signed_summaries(history)[0][0].input["members"].append("did:key:another")


@breaks(Promise.VIEWS)
def a_summary_leaves_out_a_witness(history: History) -> None:
    del next(summary for summary in summaries(history) if summary.get("witness"))["witness"]


@breaks(Promise.VIEWS)
def a_summary_names_a_change_of_channels_that_was_none(history: History) -> None:
    summaries(history)[0]["channels"] = 1


@breaks(Promise.ONE_LOG)
def a_resting_feed_is_never_sent_its_frames(history: History) -> None:
    feed = last_feed(history)
    last = header(frames_of(feed)[-1][1])["last"]
    heads = [(feed.sent + 2 * n, feed.sent + 2 * n + 1, last) for n in range(4)]
    history.feeds.append(replace(feed, messages=[], heads=heads, rests=True, final=False))


@breaks(Promise.ORDER)
def an_edit_passes_its_guard(history: History) -> None:
    earlier, later = two_saved_edits(history)
    earlier.guards = [later.id]


def guard_a_saved_post(history: History, group: int, failed: Map) -> None:
    saved, id = history.saved(), groups(history)[group]
    post = next(e for e in history.edits if "post" in e.action and e.id in saved and e.group == id)
    guard = replace(post, id=bytes(28), after=None, first=None, behind=[], guards=[], action=failed)
    guard.author = "did:key:stranger"
    rejection = {"rejected": {"reason": "not_member", "message": "You are no member."}}
    sent = history.first_sent()[post.id]
    history.edits.append(guard)
    history.answers.append(Answer(guard.id, "node-1", sent, sent + 1000, rejection))
    assert not check(history).broken
    post.guards = [guard.id]


@breaks(Promise.RULES)
def a_private_post_is_saved_though_the_ban_before_it_failed(history: History) -> None:
    guard_a_saved_post(history, 1, {"ban": {"member": "did:key:reader", "on": True}})


@breaks(Promise.RULES)
def a_post_is_saved_though_its_group_failed_to_turn_private(history: History) -> None:
    guard_a_saved_post(history, 0, {"setProfile": {"profile": {"public": False}}})


@breaks(Promise.PRIVACY)
def a_relay_passes_a_payment_to_another_client(history: History) -> None:
    next(payment for payment in history.payments if payment.word == "paid").connection = -1


@breaks(Promise.PRIVACY)
def a_relay_asks_a_client_for_anothers_bodies(history: History) -> None:
    history.wants[0].connection = -1


@breaks(Promise.RETRACTION)
def an_overloaded_host_turns_a_retraction_away(history: History) -> None:
    retractions = {edit.id for edit in history.edits if "retract" in edit.action}
    answer = next(it for it, _ in verdicts(history, "saved") if it.edit in retractions)
    history.answers.append(replace(answer, connection=-1, answer={"retry": {"why": "busy"}}))


@breaks(Promise.RECOVERY)
def one_zone_has_a_majority_of_a_groups_replicas(history: History) -> None:
    history.zones = {"node-1": "a", "node-2": "b", "node-3": "a"}


@breaks(Promise.RECOVERY)
def the_cluster_never_comes_back(history: History) -> None:
    history.servers.clear()


def test_the_true_history_keeps_every_promise(history: History) -> None:
    report = check(history)
    assert not report.broken, report
    assert all(report.checked[promise] for promise in Promise), report


@pytest.mark.parametrize("name", DOCTORS)
def test_a_doctored_history_fails(history: History, name: str) -> None:
    promise, doctor = DOCTORS[name]
    doctor(history)

    class Impatient(Report):
        def expect(self, checked: Promise, holds: object, what: str, *about: object) -> bool:
            if checked == promise and not holds:
                raise Caught(what.format(*about))
            return bool(holds)

    with pytest.raises(Caught):
        check(history, Impatient())


def test_roots_that_the_host_signed_must_be_the_logs(history: History) -> None:
    for section in last_read(history, "getLog")[1]["frame"]["sections"]:
        section["entries"] = section["entries"].replace(b"Checked", b"Changed")
    assert any("checkpoint" in what for what in check(history).broken[Promise.SIGNED])
