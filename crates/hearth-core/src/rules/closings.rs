//! Closings: the entries that take reading from someone, or shut a way in.
//!
//! If a host loses one, a post that came after it could return to more readers than it had. So the
//! rules chain them, and the post's owner withholds its body until all that they know of are back.

use serde::{Deserialize, Serialize};

use super::{Ledger, Memo};
use crate::{EditId, Effect, Entry, Seq, Standing};

/// One closing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Closing {
    /// Its edit.
    pub id: EditId,
    /// Its number.
    pub seq: Seq,
}

/// Names the number of a group's newest closing.
#[derive(Serialize)]
pub struct LastClosing;

impl Memo for LastClosing {
    const KIND: &str = "last closing";
    type Value = Seq;
}

/// Names the closing with this number: its edit, and the number of the one before it.
#[derive(Serialize)]
pub struct ClosingAt(pub Seq);

impl Memo for ClosingAt {
    const KIND: &str = "closing";
    type Value = (EditId, Option<Seq>);
}

impl Entry {
    /// This entry, if it is a closing.
    pub fn closing(&self) -> Option<Closing> {
        let closes = match &self.effect {
            Effect::Standing { from, to, .. } => match to {
                Standing::Banned | Standing::Removed => true,
                Standing::Left => *from == Some(Standing::Active),
                Standing::Active | Standing::Requested => false,
            },
            Effect::Profile { profile } => !profile.public,
            Effect::Door { approval, .. } => *approval,
            Effect::RevokeInvite { .. } | Effect::RevokeKey { .. } => true,
            _ => false,
        };
        let (id, seq) = (self.id, self.seq);
        closes.then_some(Closing { id, seq })
    }
}

/// Adds a new entry to the chain, if it is a closing.
pub(super) fn note<L: Ledger>(ledger: &mut L, entry: &Entry) -> Result<(), L::Error> {
    if let Some(Closing { id, seq }) = entry.closing() {
        let before = LastClosing.get(ledger)?;
        ClosingAt(seq).put(ledger, &(id, before));
        LastClosing.put(ledger, &seq);
    }
    Ok(())
}
