//! Taking back an edit that the host saved in an earlier epoch and then lost.
//!
//! Its [`Precedent`] shows that it was permitted when it was first admitted, so permission is not
//! judged again, and it is never rejected. What is left to decide is whether it still has its effect.
//! Authors return in any order, so each thing that edits can set and set back has a `trail`, by
//! which the edit that was admitted last prevails, whichever returns last. One that does not prevail
//! is saved as a *void* entry, which changes nothing.

pub(super) mod abandoned;
mod effects;
mod invites;
mod met;
pub mod overtaken;
mod reactions;
mod standing;
pub(super) mod tightened;
mod trail;

pub(super) use self::met::{is_claim_met, is_met};
use self::trail::{Rank, Since};
use super::decide::{Case, Halt, Named, Ruling};
use super::{Barred, Decided, Ledger, Memo, seal};
use crate::{Action, Edit, EditId, Effect, Entry, Precedent, Reason, Verdict, Wait};

impl Entry {
    /// Whether this is an edit that was saved again, but that later ones have left without effect.
    pub fn is_void(&self) -> bool {
        self.effect == void(self.id)
    }
}

/// No edit can name itself, so this means nothing else, and readers of any version can apply it.
pub(super) fn void(edit: EditId) -> Effect {
    Effect::Abandon { edit, seal: None }
}

/// Waits for an edit whose id is not known, such as someone's joining.
fn wait<T, E>() -> Result<T, Halt<E>> {
    Err(Halt::Early(Wait::Waiting, super::WAITING_DELAY_MS.into()))
}

impl<L: Ledger> Case<'_, L> {
    /// Decides an edit that had a verdict in an earlier epoch.
    pub(super) fn take_back(&mut self, edit: &Edit, precedent: Precedent) -> Ruling<Effect, L> {
        // Nothing can stand in a founding's way, and all else waits for it.
        if self.ledger.head() == 0 {
            return self.effect(edit);
        }
        let seq = match precedent.verdict {
            Verdict::Saved(seq) => seq,
            // Its cause was a number in another log.
            Verdict::Rejected(rejection) => return Err(rejection.reason.into()),
        };
        // Only its author can stop it.
        if let Some(bar) = self.tombstone(Barred::Edit(self.id))? {
            return Err(Reason::Abandoned.by(bar.cause).into());
        }
        if matches!(edit.action, Action::Post { .. })
            && (precedent.is_barred || self.tombstone(Barred::Post(self.id))?.is_some())
        {
            return Ok(void(self.id));
        }
        self.return_past_the_seal(&edit.action)?;
        let since = match self.rules >= seal::SINCE_RULES {
            true => {
                let lineage = seal::lineage(self.ledger).map_err(Halt::Storage)?;
                Since::Entry(lineage.shared_with(&precedent, seq))
            }
            false => Since::Time,
        };
        let rank = Rank::of(&precedent).expect("it was saved");
        let rank = Rank { since, ..rank };
        self.returned_ms = Some(self.now_ms);
        self.now_ms = self.now_ms.min(precedent.first_time);
        let mut effect = match self.effect_again(&edit.action, rank) {
            Err(Halt::Rejected(_)) => void(self.id),
            other => other?,
        };
        self.end_invites(&mut effect)?;
        Ok(effect)
    }

    /// Checks an edit that the usual rules would save against those that were taken back, and marks
    /// what it sets.
    pub(super) fn follow_returned(&mut self, edit: &Edit, effect: &Effect) -> Ruling<(), L> {
        self.check_invite(effect)?;
        let is_void = *effect == void(self.id);
        self.mark_anew(edit, is_void)?;
        if is_void {
            tightened::Needless(self.id).put(self.ledger, &true);
        }
        Ok(())
    }

    /// Waits for an edit that this one cannot do without.
    fn needs(&mut self, id: EditId) -> Ruling<Named, L> {
        Ok(self.awaits(id)?.ok_or(Reason::DependencyRejected)?)
    }

    /// Waits for an edit that was saved too, unless it is abandoned. Any other rejection can only be
    /// of a copy that came without its attestation, and will be overruled.
    fn awaits(&mut self, id: EditId) -> Ruling<Option<Named>, L> {
        match self.decided(&id)? {
            Some(Decided::Saved { seq, made }) => Ok(Some(Named { seq, made })),
            other if abandoned::is_abandoned(self.ledger, id, other).map_err(Halt::Storage)? => {
                Ok(None)
            }
            _ => Err(Halt::Waiting(Some(id))),
        }
    }
}
