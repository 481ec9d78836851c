"""A summary says of its range what the log does (docs/protocol/polls.md)."""

from ..history import Call, Summaries
from ..model.formats import Map, choice, decode, encode, host_signed, sha256
from ..model.state import Entry
from .facts import Facts, describe
from .report import Promise

FULL_ITEMS, MOST_ENTRIES = 1024, 60_000
"""A signed summary may end early once it has this many."""


def check(facts: Facts) -> None:
    for call, output in facts.replies:
        if call.method == "getSummary":
            check_signed(facts, call, output["signed"])
    for asked in facts.summaries:
        after = asked.after
        for _, name, summary in asked.messages:
            if name == "summary":
                facts.report.seen[
                    "summaries" if summary["after"] <= after else "summary jumps"
                ] += 1
                check_one(facts, asked, summary)
                after = summary["last"]


def check_signed(facts: Facts, call: Call, signed: Map) -> None:
    content, where = decode(signed["bytes"]), describe(call)
    is_sound = host_signed(facts.host, "summary", signed)
    is_sound &= content["asked"] == sha256(encode({"group": call.group, **call.input}))
    facts.expect(Promise.SIGNED, is_sound, "{} is not signed as it was asked", where)

    summary, after = content["summary"], call.input["after"]
    items = sum(len(it) for it in summary.values() if isinstance(it, list))
    is_full = items >= FULL_ITEMS or summary["last"] - after >= MOST_ENTRIES
    facts.report.seen["signed summaries (full)" if is_full else "signed summaries"] += 1
    head = summary["head"]["seq"]
    is_whole = summary["after"] == after and (summary["last"] >= head or is_full)
    what = "{} after {} gave {}"
    facts.expect(Promise.VIEWS, is_whole or head < after, what, where, after, summary)
    request = (call.server, call.connection, call.group, call.author, call.key, call.sent)
    check_one(facts, Summaries(*request, channels=None, **call.input), summary)


def check_one(facts: Facts, asked: Summaries, summary: Map) -> None:
    def expect(promise: Promise, holds: object, wanted: object) -> None:
        what = "{} should have had {} in its summary {}"
        facts.expect(promise, holds, what, describe(asked), wanted, summary)

    head, last = summary["head"], summary["last"]
    is_in_log = head["epoch"] == facts.epoch and max(last, head["seq"]) <= len(facts.log)
    expect(Promise.ONE_LOG, is_in_log, len(facts.log))
    entries = facts.log[summary["after"] : last]

    places = [entry.effect["post"][0] for entry in entries if "post" in entry.effect]
    counts = {channel: index + 1 for channel, index in places}
    stated = {it["channel"]: it["posts"] for it in summary.get("counts", [])}
    expect(Promise.VIEWS, stated == counts, counts)

    own = [entry.seq for entry in entries if concerns(entry, asked.members)]
    expect(Promise.RETRACTION, summary.get("own", []) == own, own)

    others = {it.seq for it in entries if it.effect.keys() & {"retract", "revokeKey"}} - set(own)
    drawn = sorted(seq for seq in others if seq % asked.share == asked.lot % asked.share)
    expect(Promise.VIEWS, summary.get("witness", []) == drawn, drawn)

    changes = [entry.seq for entry in entries if entry.effect.keys() & {"channel", "closeChannel"}]
    expect(Promise.VIEWS, summary.get("channels") == max(changes, default=None), changes)

    hidings = [entry.effect["hide"] for entry in entries if "hide" in entry.effect]
    shown = {it["post"] for it in hidings if not it["on"] and "clears" not in it}
    expect(Promise.VIEWS, shown <= set(summary.get("reshown", [])), shown)

    is_reshaped = any(entry.effect.keys() & {"profile", "owner"} for entry in entries)
    expect(Promise.VIEWS, summary.get("reshaped") or not is_reshaped, "a new profile or owner")


def concerns(entry: Entry, members: list[str]) -> bool:
    name, effect = choice(entry.effect)
    if name == "standing":
        return effect["did"] in members
    return name in ("retract", "revise", "revokeKey") and entry.author in members
