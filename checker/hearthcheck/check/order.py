"""A member's edits keep their order, and a resend is saved once (docs/protocol/order.md)."""

from collections import Counter
from collections.abc import Iterator
from math import inf

from ..model.rules import NEVER_WAIT, Edit
from .facts import Facts
from .report import Promise


def check(facts: Facts) -> None:
    saved = [edit for edit in facts.edits.values() if edit.id in facts.seqs]
    for edit in saved:
        seq, decided = facts.seqs[edit.id], facts.decided.get(edit.id, inf)
        facts.report.seen["saved behind others"] += bool(edit.behind)
        facts.report.seen["saved with guards"] += bool(edit.guards)
        for id in (*awaited(facts, edit), *edit.guards):
            held = facts.seqs.get(id, 0) < seq and facts.first_sent.get(id, inf) < decided
            facts.expect(Promise.ORDER, held, "entry {}, {}, has passed {}", seq, edit.id, id)

    firsts = {(edit.author, edit.first) for edit in facts.edits.values() if edit.first}
    sendings = Counter((edit.author, edit.first or edit.id) for edit in saved)
    for author, first in firsts:
        count = sendings[author, first]
        facts.expect(Promise.ORDER, count <= 1, "{} is saved {} times", first, count)
    facts.report.seen["copies saved"] += sum(bool(edit.first) for edit in saved)


def awaited(facts: Facts, edit: Edit) -> Iterator[bytes]:
    """The edits that must have had their turn, also by way of links that were rejected."""
    for id in [chained_to(edit), *edit.behind]:
        while id:
            yield id
            id = None if id in facts.seqs else chained_to(facts.edits[id])


def chained_to(edit: Edit) -> bytes | None:
    return None if edit.action.keys() & NEVER_WAIT else edit.after
