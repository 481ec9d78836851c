"""What must hold after a disaster. Each check gives a sentence for each violation."""

from collections.abc import Callable, Iterator
from math import inf

from .facts import Facts, short
from .readers import check_readers
from .record import PROOF_S, Audit, Claim, Edit, Record, State, Value
from .seals import check_seals

LOST_WAIT_S = 60.0
"""How long an edit may wait for a lost one whose author is absent."""
PROMPT_S = 25.0
"""How long all else may take, once the last member is back and the last edit is written."""
CLOCK_S = 1.0
"""The allowance when the host's times are compared with the checker's."""

STRICT: dict[str, tuple[Value, ...]] = {
    "public": (False,), "standing": ("out", "banned"), "role": (False,), "hidden": (True,),
    "retracted": (True,), "closed": (True,), "read-only": (True,),
}  # fmt: skip
"""The values that forbid something. They hold, whatever the host has lost of what came before."""
UNSET: State = {"standing": "out", "reaction": False}
SHARED = (*STRICT, "seq", "owner", "number", "replies", "reaction")
"""The facts that both the host's calls and a view give."""


def kind(fact: str) -> str:
    return fact.partition("/")[0]


def awaits_verdict(facts: Facts, claim: Claim) -> bool:
    """A revoked device cannot sync, so it says `unknown` for good of an edit that is rejected."""
    is_doubted = claim.device in facts.revoked and claim.reason == "unknown"
    return claim.status == "pending" and not (is_doubted and claim.edit not in facts.final)


def check_verdicts(facts: Facts) -> Iterator[str]:
    """Outboxes empty unaided, and drop nothing."""
    ending = facts.record.ending
    held = {claim.edit for device in facts.returned for claim in ending.outboxes[device]}
    logs = facts.record.logs[-1].values()
    early = {entry.edit for log in logs for entry in log if entry.seen < ending.calm + PROMPT_S}

    def awaits_absent(id: str, passed: frozenset[str]) -> bool:
        return any(
            (needed not in held and needed not in facts.final)
            or awaits_absent(needed, passed | {needed})
            for find in (Facts.needs, own_joins, own_privacy)
            for needed in find(facts, facts.edits[id])
            if needed not in early and needed not in passed
        )

    for device, outbox in ending.outboxes.items():
        for claim in (claim for claim in outbox if awaits_verdict(facts, claim)):
            excused = awaits_absent(claim.edit, frozenset())
            if ending.waited_s > PROMPT_S + excused * LOST_WAIT_S:
                needs = "waits for an absent member" if excused else "needs nothing that is lost"
                yield (
                    f"after {ending.waited_s:.0f} s {device} has no verdict ({claim.reason}) on "
                    f"{facts.describe(facts.edits[claim.edit])}, which {needs}"
                )
        listed = {claim.edit for claim in outbox}
        for edit in facts.record.edits.values():
            if edit.device == device and edit.id not in listed:
                yield f"{device}'s outbox has dropped {facts.describe(edit)}"


def own_joins(facts: Facts, edit: Edit) -> list[str]:
    """An edit may wait for the verdict on a join that its author made before it."""
    return [
        join.id
        for join in facts.edits.values()
        if (join.action, join.group, join.member) == ("join", edit.group, edit.member)
        and join.made < edit.made
        and edit.action not in ("join", "retract", "revoke_key")
    ]


def own_privacy(facts: Facts, edit: Edit) -> list[str]:
    """A text must wait for its author's earlier change to private (docs/protocol/order.md)."""
    return [
        change.id
        for change in facts.edits.values()
        if (change.action, change.group, change.member) == ("set_profile", edit.group, edit.member)
        and change.sets.get("public") is False
        and change.made < edit.made
        and edit.action in ("post", "revise")
    ]


def check_agreement(facts: Facts) -> Iterator[str]:
    """Saved means in the log under that number, and rejected means not in it."""
    for device, outbox in facts.record.ending.outboxes.items():
        for claim in outbox:
            number = claim.seq if claim.status == "saved" else None
            if claim.status != "pending" and number != facts.final.get(claim.edit):
                edit = facts.describe(facts.edits[claim.edit])
                yield f"{device} says {claim.status} ({claim.seq or claim.reason}) of {edit}"


def check_outboxes(facts: Facts) -> Iterator[str]:
    yield from check_verdicts(facts)
    yield from check_agreement(facts)


def check_kept(facts: Facts) -> Iterator[str]:
    """No edit that a returned member vouches for has turned into a rejection."""
    outboxes = facts.record.ending.outboxes
    for edit in facts.history:
        if edit.id in facts.final or not (voucher := facts.voucher(edit.id)) or facts.lacks(edit):
            continue
        for claim in outboxes[voucher.device]:
            has_failed = claim.edit == edit.id and claim.status in ("rejected", "lost")
            if has_failed and not is_moot(facts, edit, claim.reason):
                yield f"{facts.describe(edit)} is now rejected as {claim.reason}"


def is_moot(facts: Facts, edit: Edit, reason: str | None) -> bool:
    """The edit would have changed nothing. `check_undone` sees to it that this is so."""
    posts = [edit.id] if edit.action == "post" else edit.names[:1]
    if reason == "retracted":
        return any(f"retracted/{post}" in it.sets for it in facts.edits.values() for post in posts)
    if reason == "dependency_rejected" and edit.action in ("revise", "react", "hide"):
        return is_moot(facts, edit, "retracted")
    if edit.action == "retract":
        return (
            all(fact.partition("/")[2] not in facts.final for fact in edit.sets)
            or reason == "already_retracted"
        )
    return reason == "no_change"


def undone(facts: Facts) -> Iterator[tuple[Edit, str, Value]]:
    """What returned members' edits set that no longer holds, though no later edit changed it."""
    for edit in facts.history:
        state = facts.record.ending.states.get(edit.group)
        if state and facts.voucher(edit.id):
            for fact in edit.sets:
                actual = value_of(state, fact)
                if actual is not None and not may_be(facts, edit, fact, actual):
                    yield edit, fact, actual


def is_unproved_copy(facts: Facts, edit: Edit, fact: str, actual: Value) -> bool:
    """The stated limit: nobody had its proof, so it may yield to a stricter edit that it lifted."""
    earlier = [it for it in facts.writes(edit.group, fact) if facts.is_before(it, edit)]
    return (
        facts.is_admitted_anew(edit)
        and actual in STRICT.get(kind(fact), ())
        and any(it.sets[fact] == actual for it in earlier)
    )


def check_undone(facts: Facts) -> Iterator[str]:
    for edit, fact, actual in undone(facts):
        if not is_unproved_copy(facts, edit, fact, actual):
            yield f"{short(fact)} is {short(str(actual))}, which undoes {facts.describe(edit)}"


def value_of(state: State, fact: str) -> Value | None:
    """None if the state cannot tell."""
    what, _, subject = fact.partition("/")
    post = subject.partition("/")[0]
    if what in ("hidden", "reaction", "version") and state.get(f"retracted/{post}", True):
        return None
    if what == "reaction" and state[f"hidden/{post}"]:
        return None
    if what == "read-only" and state.get(f"closed/{subject}"):
        # A closed channel takes no new post and never reopens, so a limit returns as void.
        return None
    return state.get(fact, UNSET.get(what))


def may_be(facts: Facts, edit: Edit, fact: str, actual: Value) -> bool:
    value, (what, _, subject) = edit.sets[fact], fact.partition("/")
    writes = facts.writes(edit.group, fact)
    later = [it for it in writes if facts.is_before(edit, it)]
    if actual == value:
        return True
    if what == "standing" and facts.record.ending.states[edit.group]["owner"] == subject:
        # An owner cannot be put out, and only an absent member knows that they stepped down.
        return any(
            it.id not in facts.final and not facts.voucher(it.id)
            for it in facts.writes(edit.group, "owner")
        )
    if value == "banned":
        return any(it.action == "ban" and it.sets[fact] == "out" for it in later)
    if any(it.sets[fact] == actual for it in later):
        return True
    if what == "role" and not actual:
        changes = facts.writes(edit.group, f"standing/{subject}")
        if any(not facts.had_seen(edit, it) or it.id not in facts.final for it in changes):
            return True
    if what == "hidden" and actual and ban_hides(facts, edit.group, facts.edits[subject].member):
        return True
    if what == "reaction" and not actual and ban_hides(facts, edit.group, edit.member):
        return True
    is_unban = edit.action == "ban"
    if value in STRICT.get(what, ()) and not is_unban:
        return actual in STRICT[what] or (
            what not in ("standing", "retracted") and facts.lacks(edit)
        )
    # It allowed something, so it may yield to an edit that it was not judged against.
    earlier = [it for it in writes if facts.is_before(it, edit)]
    unknown = [it for it in earlier if not facts.had_seen(edit, it) or it.id not in facts.final]
    return bool(unknown) or facts.lacks(edit)


def ban_hides(facts: Facts, group: str, member: str) -> bool:
    """Whether a member ends under a ban that hides. Any later change of standing ends that."""
    fact = f"standing/{member}"
    writes = facts.writes(group, fact)
    saved = [it for it in writes if it.id in facts.final]

    def ends(ban: Edit, later: Edit) -> bool:
        # Under a seal, a ban of someone who is still banned is saved void.
        is_change = later.sets[fact] != "banned" or any(
            it.sets[fact] != "banned" and facts.is_before(ban, it) and facts.is_before(it, later)
            for it in writes
            if it.id in facts.first
        )
        return is_change and facts.is_before(ban, later) and facts.had_seen(later, ban)

    return facts.record.ending.states[group].get(fact) == "banned" and any(
        not any(ends(ban, it) for it in saved) for ban in saved if ban.action == "ban_and_hide"
    )


def check_invites(facts: Facts) -> Iterator[str]:
    """No invite that has expired, was revoked or is from before a loss lets anyone in."""
    for join in facts.history:
        if join.action == "join" and join.names and is_by_invite(facts, join):
            invite = facts.edits[join.names[0]]
            if join.made > end_for(facts, invite, facts.first[join.id][0]):
                yield f"{facts.describe(join)} came after the end of {facts.describe(invite)}"
            is_older = facts.first.get(invite.id, (inf, 0))[0] < facts.first[join.id][0]
            if is_older and is_proven(facts, invite):
                yield f"{facts.describe(join)} came after a loss ended {facts.describe(invite)}"
            for revocation in facts.writes(join.group, f"revoked/{invite.id}"):
                if join.made > facts.known_from(revocation, facts.first[join.id][0]):
                    yield f"{facts.describe(join)} came after {facts.describe(revocation)}"


def check_lengths(facts: Facts) -> Iterator[str]:
    """No invite or timeout runs from later than its first admission."""
    for group, state in facts.record.ending.states.items():
        for fact, until_ms in state.items():
            what, _, subject = fact.partition("/")
            causes = facts.writes(group, f"timed-out/{subject}") if what == "timeout" else []
            if what == "expires" and subject in facts.edits:
                causes = [facts.edits[subject]]
            # Without a proof, the host cannot know that it has admitted an edit before.
            if causes and all(is_proven(facts, cause) for cause in causes):
                late_s = int(until_ms) / 1000 - max(end_of(facts, cause) for cause in causes)
                if late_s > 0:
                    yield f"{facts.describe(causes[-1])} now ends {late_s:.1f} s too late"


def is_by_invite(facts: Facts, join: Edit) -> bool:
    """An open group lets anyone in, whatever their invite."""
    era, seq = facts.first[join.id]
    log = facts.record.logs[era].get(join.group, [])[:seq]
    profiles = [
        it for it in facts.writes(join.group, "public") if any(it.id == entry.edit for entry in log)
    ]
    latest = max(profiles, key=lambda it: facts.numbers[era][it.id], default=None)
    return bool(latest and latest is profiles[-1] and not latest.sets["public"])


def end_of(facts: Facts, edit: Edit) -> float:
    admitted = facts.admitted(edit)
    return admitted + edit.lasts_s + CLOCK_S if admitted and edit.lasts_s else inf


def end_for(facts: Facts, invite: Edit, era: int) -> float:
    """An invite's end in an era. It is new there if its maker never heard that it was saved."""
    first = facts.first.get(invite.id, (era, 0))[0]
    seq = facts.numbers[era].get(invite.id)
    if not (seq and invite.lasts_s) or any(it.era == first for it in facts.told[invite.id]):
        return end_of(facts, invite)
    return facts.record.logs[era][invite.group][seq - 1].admitted + invite.lasts_s + CLOCK_S


def check_views(facts: Facts) -> Iterator[str]:
    """Whoever may read a group sees what the host has, and with nothing lost, every text."""
    ending = facts.record.ending
    for device in sorted(facts.returned & ending.views.keys()):
        for group, view in ending.views[device].items():
            state, where = ending.states[group], f"{device}'s view of {facts.record.groups[group]}"
            is_member = state.get(f"standing/{facts.record.members[device]}") == "active"
            if "error" in view or view["stale"]:
                if is_member:
                    yield f"{where} is {view.get('error', 'stale')}, though it is a member's"
                continue
            differences = [
                f"{short(fact)} is {view.get(fact)}, not {state.get(fact)}"
                for fact in sorted({*view, *state})
                if kind(fact) in SHARED and view.get(fact) != state.get(fact)
            ]
            if differences:
                yield f"{where} differs from the host's: {'; '.join(differences[:3])}"
            elif is_member:
                for version in wrong_texts(facts, group, view):
                    yield f"{where} does not show the text of {facts.describe(version)}"


def wrong_texts(facts: Facts, group: str, view: State) -> Iterator[Edit]:
    state = facts.record.ending.states[group]
    is_whole = all(edit.id in facts.final for edit in facts.history if edit.group == group)
    for fact, id in state.items():
        what, _, post = fact.partition("/")
        if what == "version" and (version := facts.edits.get(str(id))) and version.text:
            shown = view.get(f"text/{post}")
            due = is_whole and not (state[f"retracted/{post}"] or state[f"hidden/{post}"])
            if shown != version.text and (shown or (due and is_proven(facts, version))):
                yield version


def is_proven(facts: Facts, edit: Edit) -> bool:
    """Its author's server is back, and has a proof. That comes with the verdict, unless a peer
    may have carried the edit: it then takes some time to fetch."""
    disasters = facts.record.disasters
    claims = [claim for claim in facts.told[edit.id] if claim.device == edit.device]
    in_time = all(
        disaster.struck - claim.time > PROOF_S
        for claim in claims[:1]
        for disaster in disasters[claim.era :][:1]
    )
    return (
        edit.device in facts.returned
        and bool(claims)
        and claims[0].era == facts.first[edit.id][0]
        and (in_time or not edit.cut_off)
    )


def check_audits(facts: Facts) -> Iterator[str]:
    """Every log is sound, and those of the last era were audited to their ends."""
    record = facts.record
    for audit in (it for it in record.audits if it.why):
        entries = record.logs[audit.era][audit.group][audit.seq - 1 : audit.seq]
        edits = [facts.describe(facts.edits[it.edit]) for it in entries if it.edit in facts.edits]
        where = f"era {audit.era}'s log of {record.groups[audit.group]}"
        yield ": ".join([f"{where} is wrong at entry {audit.seq}", str(audit.why), *edits])
    last = {it.group: it for it in record.audits if it.era == record.era}
    for group, entries in record.logs[-1].items():
        found = last.get(group, Audit(record.era, group, 0))
        if not found.why and found.seq < len(entries):
            yield f"{record.groups[group]} was audited to entry {found.seq} of {len(entries)}"


CHECKS: dict[str, Callable[[Facts], Iterator[str]]] = {
    "verdicts": check_verdicts,
    "agreement": check_agreement,
    "kept": check_kept,
    "undone": check_undone,
    "invites": check_invites,
    "lengths": check_lengths,
    "seals": check_seals,
    "readers": check_readers,
    "views": check_views,
    "audits": check_audits,
}


def judge(record: Record) -> dict[str, list[str]]:
    """The violations, by check."""
    facts = Facts(record)
    return {name: found for name, check in CHECKS.items() if (found := list(check(facts)))}
