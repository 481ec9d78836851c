//! What decides a run, but is kept in its group's log, whichever of the group's logs the run is for.
//!
//! It can only delay or reject an edit, so an audit of one log needs none of it.

use super::private::{self, arrears};
use super::seal::{givings, vouching};
use super::unheard::{self, Failure};
use super::{Ledger, guards};
use crate::{EditId, OpenRun, Within};

/// What a group's log says of one run.
#[derive(Clone, Default)]
pub struct Around {
    /// Whether the revocation of the run's key may have been lost.
    pub(super) is_unvouched: bool,
    /// The same for the device that vouches for the run's void proof.
    pub(super) is_voucher_unvouched: bool,
    /// Whether a lost role of the author's is on its way back.
    pub(super) is_due_a_role: bool,
    /// The rest, if the run is for a private log.
    pub(super) group: Option<Box<Enclosing>>,
}

/// What a private log's texts must answer to in its group.
#[derive(Clone)]
pub(super) struct Enclosing {
    /// The author's failures to shut someone out.
    pub(super) failures: Vec<Failure>,
    /// Each of those and of the run's guards that can be judged, and whether it leaves a reader in this log.
    pub(super) guards: Vec<(EditId, bool)>,
    /// Whether the log still has rows of readers who have lost their access.
    pub(super) owes_removals: bool,
}

impl Around {
    /// Reads it from the `group`'s ledger, for a run to that group or to the private log `within` it. The shard has lost
    /// nothing since the start of the epoch `whole_since`.
    pub fn of<L: Ledger>(
        group: &mut L,
        (run, within): (&OpenRun, Option<Within>),
        whole_since: u32,
        rules: u16,
    ) -> Result<Self, L::Error> {
        let did = run.run.author;
        let mut around = Self {
            is_unvouched: vouching::is_unvouched(group, (did, run.run.key), whole_since)?,
            is_due_a_role: givings::is_due(group, did, whole_since, rules)?,
            ..Self::default()
        };
        if let Some(key) = run.precedent.as_ref().and_then(|it| it.voucher)
            && rules >= vouching::VOUCHERS_SINCE_RULES
        {
            around.is_voucher_unvouched = vouching::is_unvouched(group, (did, key), whole_since)?;
        }
        let Some(within) = within.filter(|_| rules >= private::JOINED_SINCE_RULES) else {
            return Ok(around);
        };
        let (failures, mut guards) = (unheard::for_private_logs(group, did)?, Vec::new());
        let named = run.conditions.guards.iter().map(|it| it.id);
        for guard in named.chain(failures.iter().map(Failure::id)) {
            let has_failed = guards::has_failed_for(group, within, (did, guard))?;
            guards.extend(has_failed.map(|it| (guard, it)));
        }
        around.group = Some(Box::new(Enclosing {
            failures,
            guards,
            owes_removals: arrears::of(group, within)?.is_some_and(|it| it.has_removals()),
        }));
        Ok(around)
    }
}
