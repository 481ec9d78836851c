"""Each client is served apart, also where a relay carries many on one link (docs/relays.md)."""

from collections import Counter

from ..history import History
from .report import Promise, Report


def check(history: History, report: Report) -> None:
    sent = {(answer.connection, answer.edit) for answer in history.answers}
    for paid in (payment for payment in history.payments if payment.word == "paid"):
        is_own = (paid.connection, paid.edit) in sent
        what = "{} said that {} is paid, to a client that had not sent it"
        report.expect(Promise.PRIVACY, is_own, what, paid.server, paid.edit)

    for want in history.wants:
        report.seen["wants"] += 1
        others = set(want.owners) - set(history.held.get(want.connection, []))
        what = "{} asked a client for bodies of {}, whom it does not hold"
        report.expect(Promise.PRIVACY, not others, what, want.server, others)

    check_lone_retractions(history, report)


def check_lone_retractions(history: History, report: Report) -> None:
    """No overload by others turns away a retraction that is alone on its connection."""
    saved = history.saved()
    retractions = {it.id for it in history.edits if "retract" in it.action and it.id in saved}
    counts = Counter(answer.connection for answer in history.answers)
    for answer in history.answers:
        if answer.answer and answer.edit in retractions and counts[answer.connection] == 1:
            report.seen["lone retractions"] += 1
            is_busy = answer.answer.get("retry", {}).get("why") == "busy"
            what = "{} was too busy for the lone retraction {} at {:.3f}"
            about = (answer.server, answer.edit, answer.sent)
            report.expect(Promise.RETRACTION, not is_busy, what, *about)
