//! Asking for views a few at a time.
//!
//! A personal server that returns wants a view of every group at once, and so do thousands of others.
//! So groups wait in line here, where waiting costs nothing. Each timely view lets one more be asked
//! for at once, and a server that says it is busy is asked for none until the time that it names.

use std::collections::{BTreeSet, VecDeque};

use hearth_core::GroupId;

/// The views that may be asked for at once: at first, and at most.
const FIRST_VIEWS: usize = 2;
const MOST_VIEWS: usize = 64;
/// A view is timely if it comes this soon.
const TIMELY_MS: u64 = 400;

/// One connection's views.
pub(crate) struct ViewLine {
    /// The tokens of those that were asked for and have not come.
    asked: BTreeSet<u64>,
    most: usize,
    /// None is asked for until then.
    pub(crate) paused_ms: u64,
    waiting: VecDeque<GroupId>,
}

impl Default for ViewLine {
    fn default() -> Self {
        Self {
            asked: BTreeSet::new(),
            most: FIRST_VIEWS,
            paused_ms: 0,
            waiting: VecDeque::new(),
        }
    }
}

impl ViewLine {
    pub(crate) fn has_room(&self, now_ms: u64) -> bool {
        self.asked.len() < self.most && now_ms >= self.paused_ms
    }

    pub(crate) fn join(&mut self, group: GroupId) {
        self.waiting.push_back(group);
    }

    /// The group whose turn has come, if any.
    pub(crate) fn next(&mut self, now_ms: u64) -> Option<GroupId> {
        self.has_room(now_ms).then(|| self.waiting.pop_front())?
    }

    /// Whether the call with this token is for a view.
    pub(crate) fn awaits(&self, token: u64) -> bool {
        self.asked.contains(&token)
    }

    pub(crate) fn note_asked(&mut self, token: u64) {
        self.asked.insert(token);
    }

    /// A call that was made at `since_ms` has ended. `busy_ms` is the pause that a busy server asked for.
    pub(crate) fn ended(&mut self, now_ms: u64, token: u64, since_ms: u64, busy_ms: Option<u64>) {
        if !self.asked.remove(&token) {
            return;
        }
        self.paused_ms = self.paused_ms.max(now_ms + busy_ms.unwrap_or(0));
        self.most = match busy_ms {
            Some(_) => 1,
            None if now_ms - since_ms <= TIMELY_MS => (self.most + 1).min(MOST_VIEWS),
            None => (self.most - 1).max(FIRST_VIEWS),
        };
    }

    /// A new connection began, or none is left.
    pub(crate) fn restart(&mut self) {
        let waiting = std::mem::take(&mut self.waiting);
        *self = Self {
            waiting,
            ..Self::default()
        };
    }
}
