"""A summary says of its range what the log does (docs/protocol/polls.md)."""

from ..history import Summaries
from ..model.formats import Map, choice
from ..model.state import Entry
from .facts import Facts, describe
from .report import Promise


def check(facts: Facts) -> None:
    for asked in facts.summaries:
        after = asked.after
        for _, name, summary in asked.messages:
            if name == "summary":
                facts.report.seen[
                    "summaries" if summary["after"] <= after else "summary jumps"
                ] += 1
                check_one(facts, asked, summary)
                after = summary["last"]


def check_one(facts: Facts, asked: Summaries, summary: Map) -> None:
    def expect(promise: Promise, holds: object, wanted: object) -> None:
        what = "the summary for {} is {}, against {}"
        facts.expect(promise, holds, what, describe(asked), summary, wanted)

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

    others = {entry.seq for entry in entries if "retract" in entry.effect} - set(own)
    expect(Promise.VIEWS, set(summary.get("witness", [])) <= others, others)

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
