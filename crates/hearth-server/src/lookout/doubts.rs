//! The groups whose writes wait on one connection, until what it has shown of them is judged.

use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use hearth_core::GroupId;
use parking_lot::Mutex;

/// For each such group, how many proofs are open, and since when.
#[derive(Default)]
pub(crate) struct Doubts(Mutex<HashMap<GroupId, (usize, Instant)>>);

/// Ends one doubt when it is dropped.
pub(super) struct Doubt(Arc<Doubts>, GroupId);

impl Doubts {
    pub(super) fn raise(self: &Arc<Self>, group: GroupId) -> Doubt {
        self.0.lock().entry(group).or_insert((0, Instant::now())).0 += 1;
        Doubt(self.clone(), group)
    }

    /// For how long `group` has been in doubt, if it is.
    pub(crate) fn age(&self, group: &GroupId) -> Option<Duration> {
        self.0.lock().get(group).map(|(_, since)| since.elapsed())
    }
}

impl Drop for Doubt {
    #[expect(
        clippy::expect_used,
        reason = "each doubt is counted until it is dropped"
    )]
    fn drop(&mut self) {
        let mut all = self.0.0.lock();
        let (open, _) = all.get_mut(&self.1).expect("it was raised");
        *open -= 1;
        if *open == 0 {
            all.remove(&self.1);
        }
    }
}
