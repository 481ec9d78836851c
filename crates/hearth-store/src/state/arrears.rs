//! Finding the groups whose private logs are in [arrears](hearth_core::rules::private::arrears).
//!
//! The arrears themselves are rows of their groups. This list is only a hint, and no command depends on it.

use std::collections::BTreeSet;
use std::sync::Arc;

use hearth_core::GroupId;
use hearth_core::rules::private::arrears::AllArrears;

use super::Shard;
use crate::Error;

/// What one copy of a shard knows of them.
#[derive(Default)]
pub(super) struct InArrears {
    pub(super) groups: BTreeSet<GroupId>,
    /// Whether it has those that were so when the copy was opened.
    is_whole: bool,
}

impl Shard {
    /// Whether there may be any. It does not wait for the disk.
    pub fn may_have_arrears(&self) -> bool {
        let known = &self.live.lock().in_arrears;
        !known.is_whole || !known.groups.is_empty()
    }

    /// The groups that may need a [nudge](hearth_core::rules::private::arrears::nudge). The first call reads the disk.
    pub fn groups_in_arrears(self: &Arc<Self>) -> Result<Vec<GroupId>, Error> {
        if !self.live.lock().in_arrears.is_whole {
            let all = BTreeSet::from_iter(self.groups()?);
            let has_logs = |id: &&GroupId| !id.is_channel() && all.range(id.family()).count() > 1;
            // One that cannot be read now stays listed until a step has shown that it owes nothing.
            let may_owe = |id: &&GroupId| {
                let owed = (self.unagreed_group(**id)).and_then(|it| it.memo(&AllArrears));
                !owed.is_ok_and(|it| it.unwrap_or_default().is_empty())
            };
            let found = Vec::from_iter(all.iter().filter(has_logs).filter(may_owe));
            let known = &mut self.live.lock().in_arrears;
            known.groups.extend(found);
            known.is_whole = true;
        }
        let mut groups = Vec::from_iter(self.live.lock().in_arrears.groups.iter().copied());
        groups.retain(|it| !self.space.stops.has(it) && !self.has_bad_rows(it));
        Ok(groups)
    }
}
