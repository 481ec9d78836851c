//! Sealing a group after a loss.
//!
//! A host that has lost the end of a log does not know who was banned, or which invite was revoked.
//! So in a new epoch a group takes only what returns and what tightens, and serves no body that it
//! did not have, until everyone who could have made a closing has reported and every closing that
//! anyone can prove is back. The state is a [`Seal`] in the core.
//!
//! A group is sealed by the first run that reaches it, so one that nobody touches costs nothing.
//! Until then it holds only what survived, whose bodies the nodes keep back by its [`Lineage`].
//!
//! `host` makes the steps that follow from a run, as entries in the host's name. `edits` decides
//! what members and the operator ask of a seal, `passing` what else may pass it, and `doubt` from whom.
//! `vouching` records which devices may read and write afterwards.

mod doubt;
mod edits;
pub(super) mod givings;
mod guesses;
mod host;
mod lineage;
mod passing;
pub mod vouching;

use serde::Serialize;

pub use self::doubt::Doubt;
pub use self::host::{after_run, before_run, entry_for, may_take, recalled_in_private};
pub use self::lineage::{Lineage, LineageOf};
pub(super) use self::passing::DELAY_MS;
pub use self::passing::outlasts_a_closing;
use super::{Barred, Ledger, Memo, returning};
use crate::page::{Awaited, Seal, SealStep};
use crate::{Did, EditId, Entry, PageKey, PublicKey};

/// The first version of the rules that has seals.
pub const SINCE_RULES: u16 = 3;

/// Names a device that has reported in an epoch. With no key, it is any one of the member's.
#[derive(Serialize)]
pub struct Reported(pub u32, pub Did, pub Option<PublicKey>);

impl Memo for Reported {
    const KIND: &str = "reported";
    type Value = bool;
}

/// Names something that is not to be waited for again. A closing that was met counts as waived, since
/// what stood in for it may have been lifted on purpose since.
#[derive(Serialize)]
enum Waived {
    Member(u32, Did),
    Closing(EditId),
}

impl Memo for Waived {
    const KIND: &str = "waived";
    type Value = bool;
}

/// Names an edit that this member has claimed. That counts only if they wrote it.
#[derive(Serialize)]
struct Vouched(Did, EditId);

impl Memo for Vouched {
    const KIND: &str = "vouched";
    type Value = bool;
}

/// Remembers what outlasts the seal of an entry that is about to be applied.
pub(super) fn note<L: Ledger>(ledger: &mut L, entry: &Entry) -> Result<(), L::Error> {
    let Some(step) = entry.seal_step() else {
        return Ok(());
    };
    let mut lineage = lineage(ledger)?;
    let epoch = lineage.latest().map_or(0, |it| it.epoch);
    match *step {
        SealStep::Waits {
            epoch: new, after, ..
        } if new > epoch => {
            lineage.begin(new, after);
            LineageOf.put(ledger, &lineage);
        }
        SealStep::Reported { key, .. } => {
            Reported(epoch, entry.author, Some(key)).put(ledger, &true);
            Reported(epoch, entry.author, None).put(ledger, &true);
        }
        SealStep::Claimed { closing } => Vouched(entry.author, closing.id).put(ledger, &true),
        SealStep::Ended { ref waive } => {
            let members = waive.members.iter().map(|&did| Waived::Member(epoch, did));
            let closings = waive.closings.iter().map(|&id| Waived::Closing(id));
            members.chain(closings).for_each(|it| it.put(ledger, &true));
        }
        SealStep::Met { ref closings, .. } => {
            let (mut met, mut after) = (Vec::new(), 0);
            if let Some(seal) = state(ledger)? {
                let claimed = seal.claimed.iter().filter(|it| closings.contains(&it.id));
                met.extend(seal.missing.iter().filter(|it| closings.contains(&it.id)));
                met.extend(claimed.map(|it| it.closing));
                after = seal.after;
            }
            for closing in &met {
                returning::stand_in(ledger, closing, after)?;
            }
            let closings = closings.iter().map(|&id| Waived::Closing(id));
            closings.for_each(|it| it.put(ledger, &true));
        }
        _ => {}
    }
    Ok(())
}

pub(super) fn lineage<L: Ledger>(ledger: &mut L) -> Result<Lineage, L::Error> {
    Ok(LineageOf.get(ledger)?.unwrap_or_default())
}

fn state<L: Ledger>(ledger: &mut L) -> Result<Option<&Seal>, L::Error> {
    let core = ledger.page(PageKey::Core)?.core();
    Ok(core.and_then(|core| core.seal.as_deref()))
}

/// Whether a device's report in `epoch` is still to come, and the seal does not list it yet.
fn is_unlisted<L: Ledger>(ledger: &mut L, epoch: u32, device: Awaited) -> Result<bool, L::Error> {
    let Awaited { did, key } = device;
    let is_listed = state(ledger)?.is_some_and(|seal| seal.awaited.contains(&device));
    let is_revoked = match key {
        Some(key) => {
            (ledger.tombstone(&did, &Barred::Key(key))?).is_some_and(|it| it.cause.is_some())
        }
        None => false,
    };
    Ok(!is_listed
        && !is_revoked
        && Reported(epoch, did, key).get(ledger)?.is_none()
        && Waived::Member(epoch, did).get(ledger)?.is_none())
}
