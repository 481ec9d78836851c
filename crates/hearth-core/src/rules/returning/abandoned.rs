//! Lost edits that their authors have abandoned. They can never return, so nothing may wait for them.

use serde::Serialize;

use crate::rules::{Decided, Ledger, Memo};
use crate::{EditId, Effect, Entry, Reason};

/// The first version of the rules that does this.
const SINCE_RULES: u16 = 4;

/// Names an edit that an entry has abandoned. That counts only if they have one author.
#[derive(Serialize)]
struct Abandoned(EditId);

impl Memo for Abandoned {
    const KIND: &str = "abandoned";
    type Value = bool;
}

/// Remembers what an entry abandons.
pub(in crate::rules) fn note<L: Ledger>(ledger: &mut L, entry: &Entry, rules: u16) {
    if let Effect::Abandon { edit, .. } = entry.effect
        && edit != entry.id
        && rules >= SINCE_RULES
    {
        Abandoned(edit).put(ledger, &true);
    }
}

/// Whether an edit with this verdict is abandoned. Only its rejection shows who wrote it, so an audit
/// has to believe the host.
pub(super) fn is_abandoned<L: Ledger>(
    ledger: &mut L,
    id: EditId,
    decided: Option<Decided>,
) -> Result<bool, L::Error> {
    let may_be = match decided {
        Some(Decided::Rejected(it)) => it.reason == Reason::Abandoned,
        Some(Decided::Saved { .. }) => false,
        None => ledger.lacks_rejections(),
    };
    Ok(may_be && Abandoned(id).get(ledger)?.is_some())
}
