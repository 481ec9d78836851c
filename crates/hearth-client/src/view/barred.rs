//! Which posts' bodies a view must not hold.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hearth_core::{EditId, GroupId, PostUri};

/// What a host's operator has directed. No entry tells of it, and it binds only that operator's own servers.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Directives {
    /// The groups whose texts are withheld for now, with those of their private logs.
    pub suspended: BTreeSet<GroupId>,
    /// The posts whose texts are erased for good, each with the log that its first purge named. That may be the
    /// wrong one, so it never decides what is withheld.
    pub purged: BTreeMap<EditId, GroupId>,
}

impl Directives {
    /// Whether a log is a suspended group's.
    pub fn suspend(&self, log: GroupId) -> bool {
        log.is_covered_by(&self.suspended)
    }

    /// Whether a post's text may not be shown or given to anyone.
    pub fn withhold(&self, log: GroupId, post: &EditId) -> bool {
        self.suspend(log) || self.purged.contains_key(post)
    }

    /// The purged posts that may be in a log.
    pub fn purged_in(&self, log: GroupId) -> impl Iterator<Item = EditId> {
        let purged = self.purged.iter().filter(move |it| it.1.may_mean(&log));
        purged.map(|it| *it.0)
    }
}

/// The posts of one log that are [barred](crate::Client::bar), or that [directives](crate::Client::obey) withhold.
#[derive(Clone, Debug, Default)]
pub(crate) struct Barred {
    pub(crate) retracted: foldhash::HashSet<PostUri>,
    /// They are here only if they may withhold something of this log.
    directives: Option<(GroupId, Arc<Directives>)>,
}

impl Barred {
    pub(crate) fn is_empty(&self) -> bool {
        self.retracted.is_empty() && self.directives.is_none()
    }

    pub(crate) fn contains(&self, uri: &PostUri) -> bool {
        self.retracted.contains(uri) || self.is_withheld(&uri.post)
    }

    fn is_withheld(&self, post: &EditId) -> bool {
        (self.directives.as_ref()).is_some_and(|(log, it)| it.withhold(*log, post))
    }
}

impl super::View {
    /// Drops the bodies that `directives` withhold, and takes none of them from now on.
    pub(crate) fn obey(&mut self, directives: &Arc<Directives>) {
        let log = self.group;
        let matter = directives.suspend(log) || !directives.purged.is_empty();
        self.barred.directives = matter.then(|| (log, directives.clone()));
        if matter {
            self.bodies.retain(|post| !self.barred.is_withheld(post));
        }
    }
}
