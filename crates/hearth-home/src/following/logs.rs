//! A group with all its logs.
//!
//! Each private channel has a log of its own, and so have the reports. Members name only the group, so whatever concerns
//! "the group" goes through this type. What this server happens to follow is never the whole list: that is the host's.

use std::collections::BTreeSet;

use hearth_client::View;
use hearth_core::page::Core;
use hearth_core::{Did, GroupId, Within};

use crate::link::Link;

/// The logs of one group in which a member may read or have posts. A private log that is named by its own id stands alone.
#[derive(Clone)]
pub(crate) struct Logs {
    pub(crate) group: GroupId,
    private: BTreeSet<GroupId>,
    /// Whether the host has just confirmed that there is no other.
    pub(crate) is_whole: bool,
}

impl Logs {
    /// The group's own log, and then the others.
    pub(crate) fn all(&self) -> impl Iterator<Item = GroupId> + use<'_> {
        [self.group].into_iter().chain(self.private.iter().copied())
    }

    /// Those of its private channels.
    pub(crate) fn channels(&self) -> impl Iterator<Item = GroupId> + use<'_> {
        let reports = Within::reports(self.group).log();
        (self.private.iter().copied()).filter(move |it| *it != reports)
    }

    /// Adds those of these logs that are the group's.
    pub(crate) fn add(&mut self, logs: impl IntoIterator<Item = GroupId>) {
        let group = self.group;
        let is_private = |it: &GroupId| *it != group && group.contains_log(it);
        self.private.extend(logs.into_iter().filter(is_private));
    }

    /// Adds those that the group's core lists.
    pub(crate) fn add_listed(&mut self, core: &Core) {
        self.add(core.private_logs(self.group).map(|it| it.0.log()));
    }
}

impl Link {
    /// The logs of a group that a member has to do with here, whether or not they are still in them.
    pub(crate) fn followed_logs(&self, group: GroupId, member: &Did) -> Logs {
        let mut logs = Logs {
            group,
            private: BTreeSet::new(),
            is_whole: group.is_channel(),
        };
        let all = self.groups.keys().filter(|it| group.contains_log(it));
        logs.add(all.copied().filter(|it| self.follows(*it, member)));
        logs
    }

    /// The same, with those that their view of the group lists.
    pub(crate) fn known_logs(&mut self, group: GroupId, member: &Did) -> Logs {
        let mut logs = self.followed_logs(group, member);
        if let Some(core) = self.view_for(group, member).and_then(View::core) {
            logs.add_listed(core);
        }
        logs
    }
}
