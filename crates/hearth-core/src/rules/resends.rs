//! Saving at most one of the sendings of an edit.
//!
//! Each [copy](crate::Edit::first_sending) names the edit as it was first written. Whichever of them
//! is saved first, the others are rejected. An edit that returns after a loss with its proof is never
//! rejected, since others that return may name it. It can have a [twin](super::returning::twins) instead.

use serde::Serialize;

use super::decide::{Case, Halt, Ruling, unless};
use super::{Decided, Ledger, Memo, Signer};
use crate::{Did, EditId, Reason, Seq};

/// Names the entry that an author has had saved in place of this edit.
#[derive(Serialize)]
struct Resent(Did, EditId);

impl Memo for Resent {
    const KIND: &str = "resent";
    type Value = Seq;
}

/// Whether an author has any such entry. It spares a look-up for each edit of a backlog.
#[derive(Serialize)]
struct HasResent(Did);

impl Memo for HasResent {
    const KIND: &str = "has resent";
    type Value = bool;
}

/// Takes note of entry `seq`, which is a copy of the edit `first`.
pub(super) fn note(ledger: &mut impl Ledger, signer: &mut Signer, first: EditId, seq: Seq) {
    Resent(signer.did, first).put(ledger, &seq);
    HasResent(signer.did).put(ledger, &true);
    signer.has_resent.set(Some(true));
    signer.known.barred.add(first.created_us());
}

impl<L: Ledger> Case<'_, L> {
    /// Rejects an edit if another of its sendings is saved. It is a copy of `first`, or else may have copies.
    pub(super) fn not_sent_twice(&mut self, first: Option<EditId>) -> Ruling<(), L> {
        let Some(first) = first else {
            return Ok(unless(self.saved_copy_of(self.id)?, Reason::Abandoned)?);
        };
        let saved = match self.decided(&first)? {
            Some(Decided::Saved { seq, .. }) => Some(seq),
            _ => self.saved_copy_of(first)?,
        };
        Ok(unless(saved, Reason::NoChange)?)
    }

    fn saved_copy_of(&mut self, first: EditId) -> Ruling<Option<Seq>, L> {
        if !self.signer.known.barred.covers(first.created_us()) {
            return Ok(None);
        }
        let Signer {
            did, has_resent, ..
        } = self.signer;
        if has_resent.get().is_none() {
            let found = HasResent(*did).get(self.ledger).map_err(Halt::Storage)?;
            has_resent.set(Some(found.is_some()));
        }
        match has_resent.get() {
            Some(true) => Resent(*did, first).get(self.ledger).map_err(Halt::Storage),
            _ => Ok(None),
        }
    }
}
