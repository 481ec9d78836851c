//! Taking back an edit that the host saved in an earlier epoch and then lost.
//!
//! Its [`Precedent`] shows that it was permitted when it was first admitted, so permission is not
//! judged again, and it is never rejected. What is left to decide is whether it still has its effect.
//! Authors return in any order, so each thing that edits can set and set back is given its value
//! by a `ranking` of those edits, whichever returns last. An edit that leaves all as it is
//! is saved as a *void* entry, which changes nothing.

pub(super) mod abandoned;
mod effects;
mod invites;
mod met;
pub(super) mod ranking;
mod reactions;
mod room;
mod standing;
pub(super) mod tightened;
mod trail;
pub(super) mod twins;

pub(super) use self::met::{closing_behind, is_claim_met, is_met, is_replaced_by, stand_in};
use self::ranking::{Past, PastOf};
use self::trail::{Rank, Since};
use super::decide::{Case, Halt, Named, Ruling};
use super::{Barred, Decided, Ledger, Memo, seal, sequel};
use crate::{Action, Edit, EditId, Effect, Entry, OpenRun, Precedent, Reason, Verdict, Wait};

impl Entry {
    /// Whether this is an edit that was saved again, but that later ones have left without effect.
    pub fn is_void(&self) -> bool {
        self.effect == void(self.id)
    }
}

/// No edit can name itself, so this means nothing else, and readers of any version can apply it.
pub(super) fn void(edit: EditId) -> Effect {
    Effect::Abandon {
        edit,
        seal: None,
        note: None,
    }
}

/// Waits for an edit whose id is not known, such as someone's joining.
pub(super) fn wait<T, E>() -> Result<T, Halt<E>> {
    Err(Halt::Early(Wait::Waiting, super::WAITING_DELAY_MS.into()))
}

impl<L: Ledger> Case<'_, L> {
    /// Decides an edit by what is known of its past, which is usually that it has none.
    #[expect(clippy::indexing_slicing, reason = "the place is one of the run's")]
    pub(super) fn judge(&mut self, run: &OpenRun, place: usize) -> Ruling<Effect, L> {
        let renamed = self.naming_twins(&run.edits[place].1)?;
        let edit = renamed.as_ref().unwrap_or(&run.edits[place].1);
        self.check_place(&edit.action)?;
        let shown = run.precedent.as_ref();
        let mut named = None;
        if self.ranks(&edit.action) && !shown.is_some_and(Precedent::proves_saving) {
            let past = PastOf(self.id).get(self.ledger).map_err(Halt::Storage)?;
            named = past.and_then(Past::precedent);
        }
        let has_proofs = self.rules >= ranking::SINCE_RULES && self.ledger.head() > 0;
        match (named.as_ref().or(shown), &edit.action) {
            (Some(it), &Action::Prove { edit: id }) if has_proofs && it.first_seq > 0 => {
                self.prove(id, it)
            }
            (Some(it @ Precedent { voucher: None, .. }), _) => {
                self.take_back(edit, run.first_sending(place), it)
            }
            (
                Some(
                    it @ &Precedent {
                        voucher: Some(key), ..
                    },
                ),
                action,
            ) if has_proofs && action.is_ranked() => {
                self.await_conditions(run, place)?;
                self.take_on_trust(edit, it, key)
            }
            _ => {
                self.await_conditions(run, place)?;
                let outcome = (self
                    .not_marked(&edit.action)
                    .and_then(|()| self.decide(edit)))
                .and_then(|effect| super::turns::with_text(run, place, effect));
                self.hide_if_disowned(&edit.action, shown, outcome)
            }
        }
    }

    fn ranks(&self, action: &Action) -> bool {
        self.rules >= ranking::SINCE_RULES && action.is_ranked()
    }

    /// Decides an edit that had a verdict in an earlier epoch.
    fn take_back(
        &mut self,
        edit: &Edit,
        first_sending: Option<EditId>,
        precedent: &Precedent,
    ) -> Ruling<Effect, L> {
        // Nothing can stand in a founding's way, and all else waits for it. Version 2 took none back.
        if self.ledger.head() == 0 {
            return match self.rules >= seal::SINCE_RULES {
                true => self.effect(edit),
                false => Err(Halt::Waiting(None)),
            };
        }
        let seq = match precedent.verdict {
            Verdict::Saved(seq) => seq,
            // Its cause was a number in another log.
            Verdict::Rejected(rejection) => return Err(rejection.reason.into()),
        };
        // Only its author can stop it, and not even they can take back a group.
        let is_final = self.rules >= 6 && matches!(edit.action, Action::HandOver { .. });
        if !is_final && let Some(bar) = self.tombstone(Barred::Edit(self.id))? {
            return Err(Reason::Abandoned.by(bar.cause).into());
        }
        if let Some(effect) = self.beside_other_sendings(&edit.action, first_sending, precedent)? {
            return Ok(effect);
        }
        let is_post = matches!(edit.action, Action::Post { .. });
        let is_overtaken = is_post && self.is_overtaken(precedent)?;
        if !is_overtaken {
            if is_post && self.stays_retracted(first_sending, precedent)? {
                return Ok(void(self.id));
            }
            self.return_past_the_seal(&edit.action)?;
        }
        let since = match self.rules >= seal::SINCE_RULES {
            true => {
                let lineage = seal::lineage(self.ledger).map_err(Halt::Storage)?;
                Since::Entry(lineage.shared_with(precedent, seq))
            }
            false => Since::Time,
        };
        let rank = Rank {
            first: (precedent.first_epoch, precedent.first_seq),
            latest: (precedent.epoch, seq),
            time_ms: precedent.time,
            since,
        };
        self.returned_ms = Some(self.now_ms);
        self.now_ms = self.now_ms.min(precedent.first_time);
        let effect = match self.ranks(&edit.action) {
            true => self.rank_again(&edit.action, precedent),
            false => self.effect_again(&edit.action, rank),
        };
        if is_overtaken && effect.is_ok() {
            let rest = sequel::Rest::Retraction(self.signer.did, self.id);
            rest.leave(self.ledger).map_err(Halt::Storage)?;
        }
        self.or_void(effect)
    }

    /// Whether the log holds the retraction of a returning post. The post still takes its place, for the sake of its
    /// replies and pins, and a sequel retracts it. An audit cannot see a retraction that was rejected.
    fn is_overtaken(&mut self, precedent: &Precedent) -> Ruling<bool, L> {
        Ok(self.rules >= sequel::SINCE_RULES
            && !precedent.is_barred
            && (self.tombstone(Barred::Post(self.id))?).is_some_and(|it| it.cause.is_some()))
    }

    /// Completes the effect of an edit that is saved, whether or not it can have one.
    fn or_void(&mut self, effect: Ruling<Effect, L>) -> Ruling<Effect, L> {
        let mut effect = match effect {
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
        if self.ranks(&edit.action) {
            let unused = self.unused_invite(&edit.action, effect)?;
            return self.rank_anew(edit, is_void, unused);
        }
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
