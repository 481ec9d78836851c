"""Once all has settled, the replicas have each saved, live, cacheable text (docs/storage.md)."""

from collections import defaultdict

from ..history import History
from ..model.formats import choice
from .bodies import forbidden_texts
from .report import Promise, Report


def is_texts(file: str) -> bool:
    """Whether a node serves texts from this file of its data folder."""
    return file.startswith("bodies/") and not file.endswith(".spent") and not is_parts(file)


def is_parts(file: str) -> bool:
    return file.startswith("bodies/parts/") and not file.endswith(".spent")


def check(history: History, report: Report) -> None:
    if history.replicas:
        check_disks(history, report)
        check_needless(history, report)


def live_texts(history: History) -> set[bytes]:
    return set(history.texts.values()) - forbidden_texts(history).keys()


def check_disks(history: History, report: Report) -> None:
    """Replicas copy from each other, so nothing excuses one that lacks what another has."""
    texts: dict[bytes, set[str]] = defaultdict(set)
    files: dict[bytes, set[str]] = defaultdict(set)
    for found in history.cached:
        for kept, is_kind in ((texts, is_texts), (files, is_parts)):
            for id in found.edits if is_kind(found.file) else []:
                kept[id].add(found.server)
    live, excused = live_texts(history), excuses(history)
    warmed = {payment.edit for payment in history.payments if payment.has_file}
    for edit in (edit for edit in history.edits if edit.id in live):
        replicas, excuse = set(history.replicas[edit.group]), excused.get(edit.id)
        wanted = {"text": texts, "file": files} if edit.id in warmed else {"text": texts}
        for kind, kept in wanted.items():
            holders = kept[edit.id] & replicas
            if excuse and not holders:
                report.seen[f"{kind}s excused ({excuse})"] += 1
                continue
            what = "the {} of {} is on {}, of the replicas {}"
            about = (kind, edit.id, sorted(holders), sorted(replicas))
            if report.expect(Promise.TEXTS, holders == replicas, what, *about):
                report.seen[f"{kind}s on every replica"] += 1


def excuses(history: History) -> dict[bytes, str]:
    """The texts that the host has had to erase, each with the reason. No crash is one."""
    seqs, away = history.saved(), set(history.away)
    return {
        edit.id: "owner away since the disaster"
        for edit in history.edits
        if edit.author in away and 0 < seqs.get(edit.id, 0) <= history.survived.get(edit.group, 0)
    }


def check_needless(history: History, report: Report) -> None:
    """A debt ends unpaid only once something has been sent that retracts or replaces the text."""
    seqs, sent = history.saved(), history.first_sent()
    posts: dict[bytes, bytes] = {}
    changes: dict[bytes, list[bytes]] = defaultdict(list)
    for edit in (edit for edit in history.edits if edit.id in seqs):
        name, fields = choice(edit.action)
        posts[edit.id] = fields.get("post", edit.id)
        if name in ("revise", "retract"):
            changes[fields["post"]].append(edit.id)
    for paid in history.payments:
        report.seen[f"debts ended as {paid.word}"] += 1
        if paid.word == "needless":
            later = (id for id in changes[posts[paid.edit]] if seqs[id] > seqs[paid.edit])
            is_gone = any(sent[id] < paid.received for id in later)
            what = "{} said that the live text of {} is needless"
            report.expect(Promise.TEXTS, is_gone, what, paid.server, paid.edit)
