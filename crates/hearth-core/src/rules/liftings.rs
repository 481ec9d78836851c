//! Keeping someone who takes back their own ban or the like from lifting another's.
//!
//! A moderator may ban someone and unban them again while offline. If another has banned that person
//! meanwhile, the ban changes nothing, and the unban would lift a ban that its author never saw. So a lifting
//! meets a conflict if it is dated between such a needless edit of its author's and the verdict on that.
//! So it does, whatever its date, if it was queued behind that edit. A ban that also hides posts counts
//! as needless too, though it is saved on top of the other.
//! Like a [note](super::turns), the memo can only count against an edit.

use serde::Serialize;
use serde_tuple::{Deserialize_tuple, Serialize_tuple};

use super::decide::{Case, Halt, Ruling};
use super::{Decided, Ledger, Memo, SIGHT_SINCE_RULES, Terms};
use crate::{Action, Did, Edit, EditId, Effect, Reason, Seq, Standing};

/// A date that is further ahead of the host's clock says nothing of what its author had heard.
const SKEW_US: u64 = 1_000_000;
/// For how long after the verdict such a lifting is taken to have been queued before it.
const QUEUED_US: u64 = 600_000_000;

/// What an edit imposes or lifts.
#[derive(Clone, Copy, Serialize)]
pub enum Restriction {
    /// This person is banned.
    Banned(Did),
    /// This post is hidden.
    Hidden(EditId),
    /// This role is not held by this member.
    WithoutRole(EditId, Did),
}

impl Restriction {
    /// That of an action, and whether the action imposes it.
    pub fn of(action: &Action) -> Option<(Self, bool)> {
        Some(match *action {
            Action::Ban { member, on } => (Self::Banned(member), on),
            Action::BanAndHide { member } => (Self::Banned(member), true),
            Action::Hide { post, on } => (Self::Hidden(post), on),
            Action::AssignRole { role, member, on } => (Self::WithoutRole(role, member), !on),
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
            | Action::Pin { .. }
            | Action::MovePin { .. }
            | Action::Unpin { .. }
            | Action::Remove { .. }
            | Action::Timeout { .. }
            | Action::GiveReason { .. }
            | Action::Post { .. }
            | Action::Revise { .. }
            | Action::React { .. }
            | Action::ClearReaction { .. }
            | Action::Retract { .. }
            | Action::Abandon { .. }
            | Action::RevokeKey { .. }
            | Action::Recall { .. }
            | Action::Report { .. }
            | Action::Vouch { .. }
            | Action::Claim { .. }
            | Action::EndSeal { .. }
            | Action::Prove { .. } => return None,
        })
    }
}

/// Names who last imposed a restriction.
#[derive(Serialize)]
struct Imposer(Restriction);

impl Memo for Imposer {
    const KIND: &str = "imposer";
    type Value = Did;
}

/// Names an author's last word on a restriction.
#[derive(Serialize)]
struct LastWord(Did, Restriction);

#[derive(Default, Serialize_tuple, Deserialize_tuple)]
struct Word {
    /// The times between which they took another's for their own, and its entry if that is known.
    mistaken_us: (u64, u64),
    cause: Option<Seq>,
}

impl Word {
    /// Whether a lifting was written in that mistake.
    fn covers(&self, edit: &Edit, now_us: u64) -> bool {
        let (from_us, to_us) = self.mistaken_us;
        let is_within = |us| us == from_us || (from_us..to_us).contains(&us);
        let is_undated = edit.created_us > now_us.saturating_add(SKEW_US)
            && now_us < to_us.saturating_add(QUEUED_US);
        to_us > 0
            && edit.created_us >= from_us
            && (edit.created_us < to_us
                || is_undated
                || edit.after.is_some_and(|it| is_within(it.created_us())))
    }
}

impl Memo for LastWord {
    const KIND: &str = "last word";
    type Value = Word;
}

/// Whether an edit only hides the posts of someone who is banned already.
pub(super) fn bans_again(edit: &Edit, effect: &Effect) -> bool {
    matches!(edit.action, Action::BanAndHide { .. })
        && matches!(
            effect,
            Effect::Standing {
                from: Some(Standing::Banned),
                ..
            }
        )
}

/// Takes note of a verdict. The rejection of an edit that `has_returned` after a loss is long known.
/// One that `bans_again` is saved, though its member was banned already.
pub(super) fn note<L: Ledger>(
    ledger: &mut L,
    author: Did,
    edit: &Edit,
    (decided, bans_again): (Decided, bool),
    has_returned: bool,
    terms: Terms,
) -> Result<(), L::Error> {
    let found = Restriction::of(&edit.action).filter(|_| terms.rules >= SIGHT_SINCE_RULES);
    let Some((restriction, imposes)) = found else {
        return Ok(());
    };
    let (name, mut word) = (LastWord(author, restriction), Word::default());
    let mistaken_us = (edit.created_us, terms.now_ms.saturating_mul(1000));
    match decided {
        Decided::Saved { .. }
            if bans_again && !has_returned && Imposer(restriction).get(ledger)? != Some(author) =>
        {
            Imposer(restriction).put(ledger, &author);
            word.mistaken_us = mistaken_us;
        }
        Decided::Saved { .. } if imposes => Imposer(restriction).put(ledger, &author),
        Decided::Rejected(why) if imposes && why.reason == Reason::NoChange && !has_returned => {
            // Earlier rules noted nobody, and a role that was never given has not been taken.
            let imposer = Imposer(restriction).get(ledger)?;
            if imposer.map_or(why.cause.is_none(), |it| it == author) {
                return Ok(());
            }
            word.mistaken_us = mistaken_us;
            word.cause = why.cause;
        }
        _ => return Ok(()),
    }
    name.put(ledger, &word);
    Ok(())
}

impl<L: Ledger> Case<'_, L> {
    /// Rejects a lifting that was meant for a restriction which never came to be. A copy is sent on purpose.
    pub(super) fn lifts_its_own(&mut self, edit: &Edit) -> Ruling<(), L> {
        let Some((restriction, false)) = Restriction::of(&edit.action) else {
            return Ok(());
        };
        let word = LastWord(self.signer.did, restriction).get(self.ledger);
        let word = word.map_err(Halt::Storage)?.unwrap_or_default();
        let is_mistaken = word.covers(edit, self.now_ms.saturating_mul(1000));
        match is_mistaken && edit.first_sending().is_none() {
            true => Err(Reason::Conflict.by(word.cause).into()),
            false => Ok(()),
        }
    }
}
