//! Which nodes a shard's bodies are sent to.
//!
//! Those are the nodes that it is placed on, and its lenders. A replica that was away when its shard
//! was moved is no lender, but seals frames again if it returns before the new one is ready. So any
//! that has left is sent bodies for a while longer, or all its readers would have to ask for each.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use hearth_replica::{NodeId, ShardId};

/// Longer than it takes to copy a shard of 50 million entries.
const LEAVING: Duration = Duration::from_secs(120);

/// Each shard's nodes, with the time when each was found to be leaving.
#[derive(Default)]
pub(super) struct Recipients(HashMap<ShardId, Vec<(NodeId, Option<Instant>)>>);

impl Recipients {
    /// The nodes that `shard` is `placed` on and those that it lately was, in order.
    pub(super) fn of(&mut self, shard: ShardId, placed: &[NodeId], now: Instant) -> Vec<NodeId> {
        let known = self.0.entry(shard).or_default();
        known.retain_mut(|(node, left)| {
            !placed.contains(node) && now - *left.get_or_insert(now) < LEAVING
        });
        known.extend(placed.iter().map(|node| (*node, None)));
        known.sort_unstable();
        known.iter().map(|(node, _)| *node).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replica_that_is_leaving_is_sent_bodies_for_a_while() {
        let (mut recipients, start) = (Recipients::default(), Instant::now());
        let mut of = |placed: [u16; 3], now| {
            let nodes = recipients.of(ShardId(0), &placed.map(NodeId), now);
            Vec::from_iter(nodes.iter().map(|node| node.0))
        };
        assert_eq!(of([3, 1, 2], start), [1, 2, 3]);
        assert_eq!(of([3, 1, 4], start + LEAVING), [1, 2, 3, 4]);
        assert_eq!(of([3, 1, 4], start + LEAVING * 3 / 2), [1, 2, 3, 4]);
        assert_eq!(of([3, 1, 4], start + LEAVING * 2), [1, 3, 4]);
    }
}
