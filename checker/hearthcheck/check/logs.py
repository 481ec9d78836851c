"""Every frame, from any server at any time, is a signed and gap-free part of one log."""

from collections.abc import Sequence

from ..history import Call, Feed, Request
from ..model.formats import NO_GROUP, Map, decode, edit_id, labelled, sha256, verifies
from .facts import Facts, describe, frames_of, header
from .report import Promise
from .seals import is_hosts

REST_ANSWERS, REST_S = 3, 3.0
"""A resting feed has reached a listed head once this many answers and seconds have followed."""


def check(facts: Facts, servers: Sequence[str]) -> None:
    for feed in facts.feeds:
        number = feed.after
        for _, name, payload in feed.messages:
            if name == "frame":
                number = check_frame(facts, feed, payload, number, feed.channels)
        facts.report.seen["compact frames"] += feed.compact
        if feed.rests:
            check_rest(facts, feed)
    for call, output in facts.replies:
        what = "{} is at {}, past the log"
        in_log = output["seq"] <= facts.at_most(call.received)
        facts.expect(Promise.ONE_LOG, in_log, what, describe(call), output["seq"])
        if call.method == "getLog" and output["seq"] > call.input["after"]:
            if facts.expect(Promise.ONE_LOG, "frame" in output, "{} is empty", describe(call)):
                check_frame(facts, call, output["frame"], call.input["after"], None)
            if call.input.get("evidence"):
                check_evidence(facts, call, output)
    for server in servers:
        logs = [
            o["frame"] for c, o in facts.replies if c.final and c.server == server and "frame" in o
        ]
        fed = [
            f
            for feed in facts.feeds
            if feed.final and feed.server == server
            for _, f in frames_of(feed)
        ]
        for frames in (logs, fed):
            end = max((header(frame)["last"] for frame in frames), default=0)
            what = "{} ends at {}, and the log at {}"
            facts.expect(Promise.ONE_LOG, end == len(facts.log), what, server, end, len(facts.log))


def check_rest(facts: Facts, feed: Feed) -> None:
    arrivals = [(time, header(frame)["last"]) for time, frame in frames_of(feed)]
    for place, (_, now, _) in enumerate(feed.heads[REST_ANSWERS:], 1):
        if owed := [seq for _, received, seq in feed.heads[:place] if received < now - REST_S]:
            reached = max([feed.after, *(last for time, last in arrivals if time <= now)])
            what = "{} still rested at {} at {:.3f}, though {} had been listed"
            about = (describe(feed), reached, now, owed[-1])
            facts.expect(Promise.ONE_LOG, reached >= owed[-1], what, *about)
            facts.report.seen["rests"] += 1


def check_frame(
    facts: Facts, request: Request, frame: Map, number: int, channels: Sequence[int] | None
) -> int:
    """Checks a frame that a reader at `number` got, and gives the reader's new number."""
    head, where = facts.open("frame", frame["header"], request), describe(request)
    first: int = head["first"]
    last: int = head["last"]
    what = "{}: entries {} to {} came to a reader at {}"
    fits = first <= number + 1 and last <= len(facts.log)
    facts.expect(Promise.ONE_LOG, fits, what, where, first, last, number)

    wanted: dict[int | None, list[bytes]] = {}
    for entry in facts.log[first - 1 : last]:
        channel = entry.channel
        if channel is None or channels is None or channel in channels:
            wanted.setdefault(channel, []).append(facts.encoded[entry.seq - 1])
    hashes = dict(head["sections"])
    got = {}
    for section in frame["sections"]:
        signed = hashes.get(section.get("channel")) == sha256(section["entries"])
        facts.expect(Promise.SIGNED, signed, "{}: a section is not the signed one", where)
        if entries := decode(section["entries"]):
            got[section.get("channel")] = entries
    what = "{}: entries {} to {} are not the log's"
    facts.expect(Promise.ONE_LOG, got == wanted, what, where, first, last)
    return max(number, last)


def check_evidence(facts: Facts, call: Call, output: Map) -> None:
    """Each entry comes with a run that its author signed."""
    proven = set()
    for run in map(decode, output["evidence"]):
        group = run.get("group", NO_GROUP)
        ids = [edit_id(group, run["key"], run["author"], edit) for edit in run["edits"]]
        if verifies(run["key"], labelled("run", *ids), run["sig"]):
            proven.update(ids)
    if "frame" in output:
        head = header(output["frame"])
        entries = facts.log[head["first"] - 1 : head["last"]]
        bare = [e.seq for e in entries if e.id not in proven and not is_hosts(facts, e)]
        facts.expect(Promise.SIGNED, not bare, "{}: no signed run for {}", describe(call), bare)
