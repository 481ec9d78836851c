"""Every edit has one verdict, and a saved one is in the log under its number."""

from ..model.formats import choice
from .facts import Facts, describe
from .report import Promise


def check(facts: Facts) -> None:
    check_answers(facts)
    check_look_ups(facts)
    for id in facts.edits:
        verdict, seq = facts.verdicts.get(id), facts.seqs.get(id)
        if not facts.expect(Promise.ONE_VERDICT, verdict, "{} never got a verdict", id):
            continue
        assert verdict
        if "saved" in verdict:
            what = "{} was acknowledged as {}, and is entry {}"
            facts.expect(Promise.SAVED, seq == verdict["saved"], what, id, verdict["saved"], seq)
            what = "{} is entry {}, though a later number was known before it was sent"
            is_new = verdict["saved"] > facts.at_least(facts.first_sent[id])
            facts.expect(Promise.SAVED, is_new, what, id, verdict["saved"])
            facts.report.seen["saved"] += 1
        else:
            what = "{} was rejected, and is entry {}"
            facts.expect(Promise.ONE_VERDICT, seq is None, what, id, seq)
            what = "{} was rejected with no message"
            facts.expect(Promise.ONE_VERDICT, verdict["rejected"]["message"], what, id)
            facts.report.seen[verdict["rejected"]["reason"]] += 1
    what = "an edit is twice in the log of {}"
    facts.expect(Promise.ONE_VERDICT, len(facts.seqs) == len(facts.log), what, facts.group)


def check_answers(facts: Facts) -> None:
    for answer in facts.answers:
        if answer.answer is None:
            continue
        kind, detail = choice(answer.answer)
        if kind == "retry":
            facts.report.seen[f"retry({detail['why']})"] += 1
            continue
        wanted = facts.verdicts.get(answer.edit)
        right = kind == "refused" if answer.damaged else answer.answer == wanted
        what = "{} answered a {} copy of {} with {}; its verdict is {}"
        about = (answer.server, "damaged" if answer.damaged else "sound", answer.edit)
        facts.expect(Promise.ONE_VERDICT, right, what, *about, answer.answer, wanted)


def check_look_ups(facts: Facts) -> None:
    for call, output in facts.replies:
        if call.method != "getVerdicts":
            continue
        told = {row["id"]: row["verdict"] for row in output["verdicts"]}
        for id in call.input["ids"]:
            due = not output["stale"] and facts.decided.get(id, call.sent) < call.sent
            if due or id in told:
                verdict = facts.verdicts.get(id)
                what = "{}: {} has {}, not {}"
                about = (describe(call), id, told.get(id), verdict)
                facts.expect(Promise.ONE_VERDICT, told.get(id) == verdict, what, *about)
        if call.input.get("signed"):
            receipts = [facts.open("receipt", one, call) for one in output.get("receipts", [])]
            same = {receipt["id"]: receipt["verdict"] for receipt in receipts} == told
            facts.expect(Promise.SIGNED, same, "{}: the receipts differ", describe(call))
