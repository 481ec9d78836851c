//! Closings: the entries that take reading from someone, or shut a way in.
//!
//! If a host loses one, a post that came after it could return to more readers than it had. So the
//! rules chain them, members keep the host's word on each, and the [seal](super::seal) lasts until
//! all that they know of are back.

use serde::{Deserialize, Serialize};

use super::{Ledger, Memo, returning, seal};
use crate::{Closes, EditId, Entry, NamedClosing, Seq};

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

/// Names what the closing with this number shuts. Version 2 of the rules did not note that.
#[derive(Serialize)]
pub struct ShutAt(pub Seq);

impl Memo for ShutAt {
    const KIND: &str = "shut";
    type Value = Closes;
}

/// Adds a new entry to the chain, if it is a closing.
pub(super) fn note<L: Ledger>(ledger: &mut L, entry: &Entry, rules: u16) -> Result<(), L::Error> {
    if let Some(closes) = entry.closes() {
        let before = LastClosing.get(ledger)?;
        let id = entry.id;
        let id = returning::closing_behind(ledger, NamedClosing { id, closes })?;
        ClosingAt(entry.seq).put(ledger, &(id, before));
        LastClosing.put(ledger, &entry.seq);
        if rules >= seal::SINCE_RULES {
            ShutAt(entry.seq).put(ledger, &closes);
        }
    }
    Ok(())
}
