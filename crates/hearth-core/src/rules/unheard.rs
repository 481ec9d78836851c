//! Texts that another of the author's devices wrote behind a ban or the like, without having heard of it.
//!
//! Such a text names no [guard](super::guards). But if it is dated between that edit's writing and its
//! failure, its author counted on the edit and cannot have known better. So the host adds the guard itself.
//! The date only ever counts against a text: a wrong clock can get it rejected, with a reason.

use serde::Serialize;
use serde_tuple::{Deserialize_tuple, Serialize_tuple};

use super::decide::{Case, Halt, Ruling};
use super::{Barred, Exclusion, Ledger, Memo, Signer, Terms};
use crate::{Did, EditId, OpenRun, PublicKey, Rejection};

/// The first version of the rules that does this.
const SINCE_RULES: u16 = 6;
/// How many of an author's newest failures count.
const KEPT: usize = 64;

/// Names an author's failures to shut someone out, oldest first.
#[derive(Serialize)]
struct Failures(Did);

#[derive(Serialize_tuple, Deserialize_tuple)]
struct Failure {
    id: EditId,
    /// Its own device names it as a guard where that is due.
    key: PublicKey,
    failed_us: u64,
}

impl Memo for Failures {
    const KIND: &str = "failures";
    type Value = Vec<Failure>;
}

/// Takes note of the rejection of the edit at `place`.
#[expect(clippy::indexing_slicing, reason = "the place is one of the run's")]
pub(super) fn note<L: Ledger>(
    ledger: &mut L,
    signer: &mut Signer,
    (run, place): (&OpenRun, usize),
    why: Rejection,
    terms: Terms,
) -> Result<(), L::Error> {
    let (&(id, ref edit), did, key) = (&run.edits[place], signer.did, signer.key);
    let failed_us = terms.now_ms.saturating_mul(1000);
    let counts = terms.rules >= SINCE_RULES
        && Exclusion::of(&edit.action).is_some()
        && Exclusion::fails_by(why, run.first_sending(place).is_some())
        && edit.created_us < failed_us
        && signer.known.member.is_some()
        // One that returns after a loss failed long ago.
        && run.precedent.is_none();
    // A thief must not be able to go on having the member's posts rejected.
    if counts && !signer.is_revoked && ledger.tombstone(&did, &Barred::Key(key))?.is_none() {
        let mut all = Failures(did).get(ledger)?.unwrap_or_default();
        all.push(Failure { id, key, failed_us });
        all.drain(..all.len().saturating_sub(KEPT));
        Failures(did).put(ledger, &all);
        // No other text looks them up.
        signer.known.barred.add_all(edit.created_us, failed_us);
    }
    Ok(())
}

impl<L: Ledger> Case<'_, L> {
    /// Whether this text would gain a reader by the failure of another device's edit.
    pub(super) fn is_behind_unheard_failure(&mut self) -> Ruling<bool, L> {
        let created_us = self.id.created_us();
        if self.rules < SINCE_RULES || !self.signer.known.barred.covers(created_us) {
            return Ok(false);
        }
        let all = Failures(self.signer.did).get(self.ledger);
        for it in all.map_err(Halt::Storage)?.into_iter().flatten() {
            let is_between = it.id.created_us() < created_us && created_us < it.failed_us;
            if is_between && it.key != self.signer.key && self.has_failed(it.id)? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
