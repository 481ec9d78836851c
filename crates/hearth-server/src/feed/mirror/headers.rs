//! What the host's present log is known to bear out, or has been shown, so that it is not shown that again.

use hearth_core::log::seen::{Seen, Statement};
use hearth_core::{Hash, PublicKey, cbor};
use parking_lot::Mutex;

use super::recent::Recent;
use crate::feed::Feeds;

/// How many of each kind a group remembers at least.
const REMEMBERED: usize = 8 << 10;

/// The start of a claim's hash. To have another's proof passed over, one would need a second preimage that the host has signed.
type Claim = [u8; 8];

/// It must be emptied when the feed loses its supplier, since the host may then be put back from images.
#[derive(Default)]
pub(super) struct Headers {
    sent: Recent<Claim, (), REMEMBERED>,
    /// With the checkpoints. They are apart, or a busy group's frames would soon push them out.
    shown: Recent<Claim, (), REMEMBERED>,
}

/// Each view is signed for one reader, but all those of one head claim the same of the log.
fn claim_of(seen: &Seen, statement: &Statement) -> Claim {
    let (epoch, seq, root) = match statement {
        Statement::View(it) => (it.epoch, it.seq, it.log_root),
        Statement::Checkpoint(it) => (it.epoch, it.seq, it.log_root),
        Statement::Frame(_) | Statement::Attestation(_) => return short(&cbor::encode(seen)),
    };
    short(&cbor::encode(&(seen.serial(), epoch, seq, root)))
}

fn short(bytes: &[u8]) -> Claim {
    let hash = Hash::of(&[bytes]);
    hash.0.first_chunk().copied().unwrap_or_default()
}

impl Headers {
    /// Takes the header of a frame from the supplier.
    pub(super) fn note_sent(this: &Mutex<Self>, header: &Seen) {
        let claim = short(&cbor::encode(header));
        this.lock().sent.insert(claim, ());
    }

    /// Takes a checkpoint from the supplier.
    pub(super) fn note_checkpoint(this: &Mutex<Self>, checkpoint: &Seen) {
        if let Ok(statement) = checkpoint.unverified() {
            let claim = claim_of(checkpoint, &statement);
            this.lock().shown.insert(claim, ());
        }
    }

    fn has(&self, claim: &Claim) -> bool {
        self.sent.get(claim).or(self.shown.get(claim)).is_some()
    }
}

impl Feeds {
    /// If the host has confirmed that its log reaches as far as `seen`, no write need wait for that. This then says
    /// whether the host must now be shown it, since its log may differ all the same.
    pub(crate) fn has_passed(&self, seen: &Seen, host: PublicKey) -> Option<bool> {
        let statement = seen.unverified().ok()?;
        let (group, epoch, last) = statement.reach();
        let feed = self.of(&group)?;
        (feed.last_confirmed.get()).filter(|it| it.epoch == epoch && it.seq >= last)?;
        let (claim, headers) = (claim_of(seen, &statement), &feed.mirror.headers);
        let is_known = headers.lock().has(&claim);
        // A forgery must not stand in for the genuine proof of its claim.
        let is_new = !is_known && seen.check(&statement, host).is_ok();
        if is_new {
            headers.lock().shown.insert(claim, ());
        }
        Some(is_new)
    }
}
