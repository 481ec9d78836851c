//! A start at which nothing shows that the disk is the node's latest, as after every reboot.
//!
//! An image of the whole machine that is put back looks just like a reboot. So the node does not trust
//! itself to remember its votes and acknowledgments. Where the others have a majority without it, their
//! leader catches it up. Where not, a [survey](super::replica) of all the shard's nodes finds the most
//! advanced log, which has every saved command as long as only a minority went back.
//!
//! So a shard waits while it needs such a node for a majority, and another is away: those two may have
//! saved something that only the absent one still has. The operator can accept that risk.

use std::collections::{BTreeMap, BTreeSet};

use hearth_store::ShardId;

use super::Consensus;
use crate::NodeId;

impl Consensus {
    /// Has each replica give up its identity, unless no other node could know better.
    pub(super) fn doubt_disk(&mut self) {
        let mut is_any = false;
        for replica in self.replicas.values_mut() {
            if !replica.votes_alone(&self.host) {
                replica.renew(&mut self.host, false);
                is_any = true;
            }
        }
        if is_any {
            tracing::info!(
                "the machine may have gone back in time, as after any reboot; catching up before voting"
            );
        }
    }

    /// The shards in which this node has yet to get its vote back, and the absent nodes that each waits for.
    pub fn awaited(&self) -> BTreeMap<ShardId, BTreeSet<NodeId>> {
        let all = (self.replicas.iter()).map(|(shard, it)| (*shard, it.awaited(&self.host)));
        all.filter(|(_, nodes)| !nodes.is_empty()).collect()
    }

    /// All of those nodes.
    pub fn awaited_nodes(&self) -> BTreeSet<NodeId> {
        self.awaited().into_values().flatten().collect()
    }

    /// Takes the operator's word that these shards may go on without hearing from these nodes. It
    /// holds for each shard until that has a leader.
    pub fn excuse(&mut self, absent: &BTreeMap<ShardId, BTreeSet<NodeId>>) {
        for (shard, nodes) in absent {
            if let Some(replica) = self.replicas.get_mut(shard) {
                replica.excuse(nodes);
            }
        }
    }

    /// Tells the operator whom this node waits for, whenever that changes.
    pub(super) fn tell_of_awaited(&mut self) {
        let nodes = self.awaited_nodes();
        if nodes != self.told_awaited && !nodes.is_empty() {
            tracing::warn!(
                "some shards take no writes until these nodes are back: {}. This node cannot tell \
                 a reboot from an old image of its machine, and only they may know better. If they \
                 cannot be started, see `hearth cluster go-on`",
                Vec::from_iter(nodes.iter().map(NodeId::to_string)).join(", ")
            );
        }
        self.told_awaited = nodes;
    }
}
