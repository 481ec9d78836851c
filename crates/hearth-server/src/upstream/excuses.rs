//! What an upstream has said that it cannot serve.

use std::time::Duration;

use foldhash::HashMap;
use hearth_core::GroupId;
use tokio::time::Instant;

/// An upstream that is in use repeats its word within this long, or it no longer holds.
const REPEATED: Duration = Duration::from_secs(8);
/// The same for `#cutOff`, which follows every pong.
const PINGED: Duration = Duration::from_secs(2);
/// One that is not in use is taken at its last word for this long.
const REMEMBERED: Duration = Duration::from_secs(60);
/// The most groups that are remembered. Past that all are forgotten, and named again.
const GROUPS: usize = 1 << 16;

/// When one upstream last said `#unserved` or `#cutOff`.
#[derive(Default)]
pub(super) struct Excuses {
    latest: Option<Instant>,
    cut_off: Option<Instant>,
    /// For each group that it has named, and has confirmed no head of since.
    groups: HashMap<GroupId, Instant>,
}

impl Excuses {
    pub(super) fn note(&mut self, group: Option<GroupId>) {
        if self.groups.len() >= GROUPS {
            self.groups.clear();
        }
        let now = *self.latest.insert(Instant::now());
        match group {
            Some(group) => drop(self.groups.insert(group, now)),
            None => self.cut_off = Some(now),
        }
    }

    pub(super) fn served(&mut self, group: &GroupId) {
        self.groups.remove(group);
    }

    /// Whether it has just given any.
    pub(super) fn are_recent(&self) -> bool {
        self.latest.is_some_and(|at| at.elapsed() < REPEATED)
    }

    /// Whether it has just said that it can serve nothing.
    pub(super) fn is_cut_off(&self) -> bool {
        self.cut_off.is_some_and(|at| at.elapsed() < PINGED)
    }

    /// Whether it has just given one for `group`.
    pub(super) fn is_recent(&self, group: &GroupId) -> bool {
        (self.groups.get(group)).is_some_and(|at| at.elapsed() < REPEATED)
    }

    /// Whether it has just said that it cannot serve `group`, or any.
    pub(super) fn covers(&self, group: &GroupId) -> bool {
        self.is_cut_off() || self.is_recent(group)
    }

    /// Whether its last word on `group` was one. One that is cut off is asked about no group, and so names none.
    pub(super) fn stands(&self, group: &GroupId) -> bool {
        self.is_cut_off() || (self.groups.get(group)).is_some_and(|at| at.elapsed() < REMEMBERED)
    }
}

#[tokio::test(start_paused = true)]
async fn an_upstream_that_is_cut_off_is_not_left_to_try_for_any_group() {
    let (mut excuses, group) = (Excuses::default(), GroupId([1; _]));
    excuses.note(None);
    assert!(excuses.stands(&group));
    tokio::time::advance(PINGED).await;
    assert!(!excuses.stands(&group));
}
