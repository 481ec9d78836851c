//! Taking back what is one's own: a post, a waiting edit, a device key.
//!
//! None of these waits, and none needs standing. Each sets a tombstone on (author, thing), so it
//! can bar nothing of anyone else's. The tombstone holds even when a stranger's edit is rejected,
//! which keeps strangers out of the log without letting their post in later.

use super::decide::{Case, Ruling, ensure, unless};
use super::{Barred, Decided, Ledger, Made};
use crate::{EditId, Effect, PublicKey, Reason, Standing};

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
        Ok(Effect::Abandon { edit, seal: None })
    }

    pub(super) fn revoke_key(&mut self, key: PublicKey) -> Ruling<Effect, L> {
        self.not_yet_logged(Barred::Key(key), Reason::NoChange)?;
        self.bars = Some(Barred::Key(key));
        let is_known = self.signer.known.member.is_some() || self.returned_ms.is_some();
        ensure(is_known, Reason::NotMember)?;
        Ok(Effect::RevokeKey { key })
    }

    fn not_yet_logged(&mut self, barred: Barred, otherwise: Reason) -> Ruling<(), L> {
        Ok(unless(
            self.tombstone(barred)?
                .and_then(|tombstone| tombstone.cause),
            otherwise,
        )?)
    }

    /// An edit that is taken back after a loss was a member's, whatever they are now.
    fn is_active(&mut self) -> Ruling<bool, L> {
        if self.returned_ms.is_some() {
            return Ok(true);
        }
        let Some(number) = self.signer.known.member else {
            return Ok(false);
        };
        Ok(self.member(number)?.standing == Standing::Active)
    }
}
