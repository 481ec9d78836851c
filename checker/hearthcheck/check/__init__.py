"""Judges a history against each promise."""

from ..history import History
from . import connections, logs, order, summaries, texts, timing, verdicts, zones
from .access import Access
from .bodies import Bodies, unerased
from .decisions import Decisions
from .facts import Facts
from .replay import Replay
from .report import Promise, Report
from .seals import Seals
from .views import Views

__all__ = ["Promise", "Report", "check", "unerased"]


def check(history: History, report: Report | None = None) -> Report:
    report = report or Report()
    for observed in history.observations:
        report.expect(Promise(observed.promise), observed.held, "{}", observed.what)
    if not report.expect(Promise.RECOVERY, history.servers, "the run did not reach its end"):
        return report
    for group in history.groups():
        check_group(history, Facts(history, group, report))
    texts.check(history, report)
    connections.check(history, report)
    zones.check(history, report)
    report.checked[Promise.ERASURE] += sum(len(residue.edits) for residue in history.residues)
    for what in unerased(history):
        report.expect(Promise.ERASURE, False, "{}", what)
    return report


def check_group(history: History, facts: Facts) -> None:
    verdicts.check(facts)
    order.check(facts)
    logs.check(facts, history.servers)
    timing.check(facts, history.outages)
    summaries.check(facts)
    Access(facts, history.survived.get(facts.group)).check()
    replay = Replay(facts)
    Decisions(facts, replay).plan()
    Seals(facts, replay, history.survived.get(facts.group)).plan()
    Views(facts, replay).plan()
    Bodies(facts, replay, history).plan()
    replay.run()
