//! Taking back what is one's own: a post, a waiting edit, a device key.
//!
//! None of these waits, and none needs standing. Each sets a tombstone on (author, thing), so it
//! can bar nothing of anyone else's. The tombstone holds even when a stranger's edit is rejected,
//! which keeps strangers out of the log without letting their post in later.

use super::decide::{Case, Halt, Ruling, ensure, unless};
use super::{Barred, Decided, Ledger, Made, STRANGER_DELAY_MS, strangers};
use crate::page::Awaited;
use crate::{Action, EditId, Effect, PublicKey, Reason, Standing, Wait};

impl<L: Ledger> Case<'_, L> {
    pub(super) fn retract(&mut self, post: EditId) -> Ruling<Effect, L> {
        let decided = self.decided(&post)?;
        if let Some(Decided::Saved { made, .. }) = decided {
            let Made::Post(at, owner) = made else {
                return Err(Reason::WrongTarget.into());
            };
            ensure(self.signer.known.member == Some(owner), Reason::NotOwner)?;
            unless(
                self.mark(at)?.and_then(|mark| mark.retracted),
                Reason::AlreadyRetracted,
            )?;
            return Ok(Effect::Retract { post, at: Some(at) });
        }
        self.not_yet_logged(Barred::Post(post), Reason::AlreadyRetracted)?;
        // A rejection can be overruled after a loss, so that post is barred too.
        self.bars = (decided.is_none() || self.rules >= 2).then_some(Barred::Post(post));
        let is_returning = self.returned_ms.is_some();
        ensure(
            decided.is_none() || is_returning,
            Reason::DependencyRejected,
        )?;
        ensure(self.is_active()?, Reason::NothingToRetract)?;
        Ok(Effect::Retract { post, at: None })
    }

    pub(super) fn abandon(&mut self, edit: EditId) -> Ruling<Effect, L> {
        self.not_yet_logged(Barred::Edit(edit), Reason::NoChange)?;
        // An audit sees no rejection, and must come to the same entry.
        let is_open = match self.decided(&edit)? {
            Some(Decided::Rejected(_)) => self.returned_ms.is_some(),
            decided => decided.is_none(),
        };
        ensure(is_open, Reason::NoChange)?;
        self.bars = Some(Barred::Edit(edit));
        ensure(self.is_active()?, Reason::NotMember)?;
        Ok(Effect::Abandon {
            edit,
            seal: None,
            note: None,
        })
    }

    pub(super) fn revoke_key(&mut self, key: PublicKey) -> Ruling<Effect, L> {
        self.not_yet_logged(Barred::Key(key), Reason::NoChange)?;
        self.bars = Some(Barred::Key(key));
        if !self.is_active()? {
            let is_stranger = strangers::is_stranger(self.ledger, self.signer, self.rules);
            ensure(!is_stranger.map_err(Halt::Storage)?, Reason::NotMember)?;
            // Any bytes pass for a key, and no moderator can stop someone who has gone.
            let has_room =
                strangers::has_room_for_revocation(self.ledger, self.signer.did, self.rules);
            if !has_room.map_err(Halt::Storage)? {
                return Err(Halt::Early(Wait::Busy, STRANGER_DELAY_MS.into()));
            }
        }
        Ok(Effect::RevokeKey { key })
    }

    /// Stops a key that is marked as revoked, as an entry of this group would.
    ///
    /// It may still give a seal what that waits for: its own report, or a closing that is known to be lost.
    pub(super) fn not_marked(&mut self, action: &Action) -> Ruling<(), L> {
        if !self.signer.is_revoked || matches!(action, Action::Recall { .. }) {
            return Ok(());
        }
        if self.ledger.head() == 0 {
            return Err(Halt::Waiting(None));
        }
        if self.outlasts_its_key(action)? {
            return Ok(());
        }
        let (did, key, rules) = (self.signer.did, self.signer.key, self.rules);
        if let Some(seal) = self.core()?.seal.as_deref() {
            let awaits = |key| seal.awaited.contains(&Awaited { did, key });
            let passes = match rules < 4 {
                // Version 3 went by the group's own log alone.
                true => seal.ended.is_none(),
                false => {
                    matches!(action, Action::Report { .. }) && awaits(Some(key)) && !awaits(None)
                }
            };
            if passes {
                return Ok(());
            }
        }
        let tombstone = self.tombstone(Barred::Key(self.signer.key))?;
        Err((Reason::KeyRevoked.by(tombstone.and_then(|it| it.cause))).into())
    }

    fn not_yet_logged(&mut self, barred: Barred, otherwise: Reason) -> Ruling<(), L> {
        Ok(unless(
            self.tombstone(barred)?
                .and_then(|tombstone| tombstone.cause),
            otherwise,
        )?)
    }

    /// An edit that is taken back after a loss was a member's, whatever they are now.
    pub(super) fn is_active(&mut self) -> Ruling<bool, L> {
        if self.returned_ms.is_some() {
            return Ok(true);
        }
        let Some(number) = self.signer.known.member else {
            return Ok(false);
        };
        Ok(self.member(number)?.standing == Standing::Active)
    }
}
