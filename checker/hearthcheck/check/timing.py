"""What is not marked stale is current, and nothing is confirmed or decided without a majority."""

from collections import defaultdict
from collections.abc import Iterator, Sequence

from ..history import Answer, Outage, Request
from .facts import Facts, describe
from .report import Promise


def confirmations(facts: Facts) -> Iterator[tuple[Request, float, float, int]]:
    """Each claim that a number was the head: when it was asked for, and when it came."""
    for call, output in facts.replies:
        facts.report.seen["replies stale" if output["stale"] else "replies fresh"] += 1
        if not output["stale"]:
            is_offer = facts.is_leavers_offer(call, output)
            seq = facts.at_least(call.sent) if is_offer else output["seq"]
            yield call, call.sent, call.received, seq
    for feed in [*facts.feeds, *facts.summaries]:
        for sent, received, seq in feed.heads:
            yield feed, sent, received, seq


def check(facts: Facts, outages: Sequence[Outage]) -> None:
    for request, sent, received, seq in confirmations(facts):
        known, where = facts.at_least(sent), describe(request)
        what = "{} was fresh at {}, but {} was known when it was asked, at {:.3f}"
        facts.expect(Promise.FRESHNESS, seq >= known, what, where, seq, known, sent)
        alone = any(
            request.server in outage.servers and outage.start < sent and received < outage.end
            for outage in outages
        )
        facts.expect(Promise.FRESHNESS, not alone, "{} was fresh without a majority", where)

    tries: dict[bytes, list[Answer]] = defaultdict(list)
    for answer in facts.answers:
        if not answer.damaged:
            tries[answer.edit].append(answer)
    for outage in outages:
        for id, sent in facts.first_sent.items():
            if outage.start < sent < outage.end:
                escapes = [a.sent for a in tries[id] if a.server not in outage.servers]
                earliest = min([outage.end, *escapes])
                if earliest > sent:
                    waited = facts.decided.get(id, earliest) >= earliest
                    what = "{} was sent and decided while {} had no majority"
                    facts.expect(Promise.MAJORITY, waited, what, id, outage.servers)
