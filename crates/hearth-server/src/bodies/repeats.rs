//! Long bodies that are sent once more when a replica's bulk link is back.
//!
//! That link fails apart from the one that carries their edits. So an edit can be saved, and its
//! sender gone, before anything shows that its body was lost.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use hearth_core::Blob;
use hearth_replica::NodeId;

/// Long enough for a dead link to be given up and dialled again.
const KEPT: Duration = Duration::from_secs(15);
/// Past this much memory, the oldest are forgotten.
const KEPT_BYTES: usize = 64 << 20;

#[derive(Default)]
pub(super) struct Repeats {
    loads: VecDeque<Sent>,
    size_bytes: usize,
}

struct Sent {
    at: Instant,
    /// The nodes that have not had it a second time.
    to: Vec<NodeId>,
    parcels: Blob,
}

impl Repeats {
    pub(super) fn note(&mut self, to: Vec<NodeId>, parcels: Blob, at: Instant) {
        self.size_bytes += parcels.len();
        self.loads.push_back(Sent { at, to, parcels });
        self.forget(at);
    }

    /// What was sent to each node before its present link `opened`.
    pub(super) fn take_due(
        &mut self,
        opened: impl Fn(NodeId) -> Option<Instant>,
        now: Instant,
    ) -> Vec<(Vec<NodeId>, Blob)> {
        self.forget(now);
        let due = self
            .loads
            .iter_mut()
            .filter_map(|Sent { at, to, parcels }| {
                let nodes = Vec::from_iter(to.extract_if(.., |node| opened(*node) > Some(*at)));
                (!nodes.is_empty()).then(|| (nodes, parcels.clone()))
            });
        due.collect()
    }

    fn forget(&mut self, now: Instant) {
        while let Some(old) =
            (self.loads).pop_front_if(|it| now - it.at > KEPT || self.size_bytes > KEPT_BYTES)
        {
            self.size_bytes -= old.parcels.len();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_load_goes_once_more_to_each_node_whose_link_is_newer_and_is_not_kept_for_long() {
        let (mut repeats, sent) = (Repeats::default(), Instant::now());
        let (later, load) = (sent + KEPT / 2, Blob::from(vec![7]));
        repeats.note([1, 2, 3].map(NodeId).into(), load.clone(), sent);
        let opened = |node: NodeId| [Some(sent), Some(later), None][usize::from(node.0) - 1];
        assert_eq!(repeats.take_due(opened, later), [(vec![NodeId(2)], load)]);
        assert_eq!(repeats.take_due(opened, later), []);
        assert_eq!(repeats.take_due(|_| Some(later), sent + 2 * KEPT), []);
        assert_eq!(repeats.size_bytes, 0);
    }
}
