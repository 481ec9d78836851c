//! Admission's part in surviving a loss: the proof that goes out with verdicts, and the grounds on
//! which an edit comes back.

use hearth_core::format::admitted::{mark_epochless, mark_revoked, on_conditions};
use hearth_core::wire::Outcome;
use hearth_core::wire::call::Proof;
use hearth_core::{Action, Answer, Attested, Blob, EditId, Invalid, OpenRun, Verdict};

use super::ticket::{Ticket, busy};
use crate::node::proposal::Addition;
use crate::node::{Node, attest, signing, trust};

/// A run whose sender wants proof of its verdicts.
pub(super) struct ToAttest {
    epoch: u32,
    /// Each edit, and whether it pins a body.
    edits: Vec<(EditId, bool)>,
}

/// Readies a genuine run for the log, or gives its outcome.
///
/// A sender who has yet to learn of a new epoch is put off: they would send lost edits without their
/// grounds, and posts ahead of the closings that they know of.
pub(super) fn prepare(node: &Node, ticket: &mut Ticket, open: &OpenRun) -> Result<(), Outcome> {
    if ticket
        .epoch
        .is_some_and(|known| known != node.epoch() || signing::awaits_share(node))
    {
        return Err(busy());
    }
    check_hosts_words(node, open)?;
    weigh_conditions(node, ticket, open);
    weigh_grounds(node, ticket, open)?;
    ticket.signer = Some((open.run.author, open.run.key));
    for (place, (_, edit)) in open.edits.iter().enumerate() {
        if let Action::RevokeKey { key, .. } = edit.action {
            ticket.revokes.push((place, (open.run.author, key)));
        }
    }
    Ok(())
}

/// A run as it is proposed now. A revoked device's is marked and not refused, since its edits may have
/// verdicts already, or be returning with proof.
pub(super) fn to_propose(node: &Node, ticket: &Ticket) -> Blob {
    let run = match &ticket.submission.conditions {
        Some(conditions) => on_conditions(&ticket.submission.run, conditions),
        None => ticket.submission.run.clone(),
    };
    match (ticket.signer).is_some_and(|(did, key)| node.revocations.has(&did, key)) {
        true => mark_revoked(&run),
        false => run,
    }
}

/// Conditions that another device has signed count as anyone's once that device is revoked.
fn weigh_conditions(node: &Node, ticket: &mut Ticket, open: &OpenRun) {
    if let Some(conditions) = &mut ticket.submission.conditions {
        let (author, key) = (&open.run.author, open.run.key);
        (conditions.by).take_if(|by| by.key != key && node.revocations.has(author, by.key));
    }
}

fn weigh_grounds(node: &Node, ticket: &mut Ticket, open: &OpenRun) -> Result<(), Outcome> {
    let Some(grounds) = ticket.submission.grounds.take() else {
        if ticket.epoch.is_none() && open.edits.iter().any(|(_, it)| it.is_old_abandonment()) {
            ticket.submission.run = mark_epochless(&ticket.submission.run);
        }
        let edits = open.edits.iter();
        let edits = edits.map(|(id, edit)| (*id, edit.action.content().is_some()));
        ticket.to_attest = ticket.epoch.map(|epoch| ToAttest {
            epoch,
            edits: edits.collect(),
        });
        return Ok(());
    };
    let mut trust = trust::current(node).ok_or_else(busy)?;
    // A founding is decided alike with a precedent and without. All that one adds is that the group
    // is from before the loss and so is sealed, and for that a replaced key's word is enough.
    if matches!(&open.edits[..], [(_, edit)] if matches!(edit.action, Action::Found { .. })) {
        trust.least_serial = 0;
    }
    let grounds = grounds.unless_revoked(|key| node.revocations.has(&open.run.author, key));
    let wrapped = grounds.apply(&ticket.submission.run, open, trust);
    let wrapped = wrapped.map_err(|invalid| Outcome::Refused(invalid.into()))?;
    ticket.submission.run = wrapped.ok_or_else(busy)?;
    Ok(())
}

/// What an edit encloses from the host must be by a key that it still believes. The rules cannot
/// tell, as they know of no key's replacement.
fn check_hosts_words(node: &Node, open: &OpenRun) -> Result<(), Outcome> {
    let trust = || trust::current(node).ok_or_else(busy);
    for (_, edit) in &open.edits {
        let is_sound = match &edit.action {
            Action::Recall { closings } => {
                let said = closings.verify(node.host());
                said.is_ok_and(|it| it.group == open.group && it.epoch > 0)
                    && trust()?.believes(closings)
            }
            Action::EndSeal { by: Some(by), .. } => by.serial >= trust()?.least_serial,
            Action::Found { .. }
            | Action::SetProfile { .. }
            | Action::HandOver { .. }
            | Action::Join { .. }
            | Action::RequestJoin { .. }
            | Action::Approve { .. }
            | Action::SetDoor { .. }
            | Action::Leave { .. }
            | Action::SetName { .. }
            | Action::CreateInvite { .. }
            | Action::RevokeInvite { .. }
            | Action::CreateChannel { .. }
            | Action::CreatePrivateChannel { .. }
            | Action::RenameChannel { .. }
            | Action::CloseChannel { .. }
            | Action::LimitChannel { .. }
            | Action::CreateRole { .. }
            | Action::ChangeRole { .. }
            | Action::AssignRole { .. }
            | Action::Pin { .. }
            | Action::MovePin { .. }
            | Action::Unpin { .. }
            | Action::Hide { .. }
            | Action::Remove { .. }
            | Action::Ban { .. }
            | Action::BanAndHide { .. }
            | Action::Timeout { .. }
            | Action::GiveReason { .. }
            | Action::Post { .. }
            | Action::Revise { .. }
            | Action::React { .. }
            | Action::ClearReaction { .. }
            | Action::Retract { .. }
            | Action::Abandon { .. }
            | Action::RevokeKey { .. }
            | Action::Report { .. }
            | Action::Vouch { .. }
            | Action::Claim { .. }
            | Action::EndSeal { .. }
            | Action::Prove { .. } => continue,
        };
        if !is_sound {
            let invalid = Invalid::Mismatch("the host's signature in an edit");
            return Err(Outcome::Refused(invalid.into()));
        }
    }
    Ok(())
}

/// The proof of a run's verdicts. An edit that an earlier copy saved is left out, since its time is
/// not at hand.
pub(super) fn prove(
    node: &Node,
    ticket: &Ticket,
    outcome: &Outcome,
    added: &[Addition],
) -> Option<Box<Proof>> {
    let (Some(ToAttest { epoch, edits }), Outcome::Answers(answers)) = (&ticket.to_attest, outcome)
    else {
        return None;
    };
    let addition = added.iter().find(|it| it.group == ticket.group);
    let (mut attested, mut readers) = (Vec::new(), None);
    for (&(id, pins_body), answer) in edits.iter().zip(answers) {
        let (verdict, time_ms) = match (*answer, addition) {
            (Answer::Rejected(rejection), _) => (Verdict::Rejected(rejection), 0),
            (Answer::Saved(seq), Some(addition)) if let Some(time_ms) = addition.time_ms(seq) => {
                // Whatever returns to a group that has gone private must come behind the word of that.
                readers = readers.or((pins_body || !addition.readers.public).then_some(addition));
                (Verdict::Saved(seq), time_ms)
            }
            _ => continue,
        };
        let origin = addition.and_then(|it| it.origin(verdict));
        attested.push((
            Attested {
                id,
                verdict,
                time_ms,
            },
            origin,
        ));
    }
    // The epoch may have changed while the run waited for a leader.
    let is_sound = !attested.is_empty() && *epoch == node.epoch();
    is_sound.then(|| {
        let (group, key) = (ticket.group, node.proof_key());
        let vouched = |it: &Addition| {
            let vouch = || attest::vouch(it.readers.clone(), &it.closings, (group, *epoch), &key);
            it.signed.get_or_init(vouch).clone()
        };
        let base = addition.and_then(|it| it.base);
        Box::new(Proof {
            attestations: attest::sign(group, (*epoch, base), &attested, &key),
            readers: readers.map(vouched),
        })
    })
}
