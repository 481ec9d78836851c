//! Who a shard's replicas are.

use hearth_store::ShardId;
use rand::Rng;
use serde::{Deserialize, Serialize};

use crate::NodeId;
use crate::catalog::Placement;

/// The identity under which one node takes part in one shard: 48 random bits and the node.
///
/// Raft trusts a replica to remember its votes and acknowledgments. A replica that may have
/// forgotten some never uses its identity again, so to Raft it has died and a stranger has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct ReplicaId(pub(super) u64);

impl ReplicaId {
    pub(super) fn fresh(node: NodeId, rng: &mut impl Rng) -> Self {
        Self(rng.random_range(1..1 << 48) << 16 | u64::from(node.0))
    }

    pub(super) fn node(self) -> NodeId {
        NodeId(self.0 as u16)
    }
}

/// A shard's membership. Each change to it is logged whole, and takes effect when committed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Members {
    /// Sorted. Empty only on a replica that has yet to receive anything.
    pub(super) voters: Vec<ReplicaId>,
    /// The former voters during a swap, when decisions take a majority of each.
    pub(super) outgoing: Vec<ReplicaId>,
    /// They get the log and have no vote.
    pub(super) learners: Vec<ReplicaId>,
    /// Copied from the catalog, so that a shard can heal without it.
    pub(super) placement: Placement,
    /// The replica that all the others chose to found or resume the shard. On that one alone, this
    /// membership takes effect before it is committed.
    pub(super) imposed_by: Option<ReplicaId>,
    /// Whether the shard has ever had all its voters. Until then it takes no commands.
    pub(super) is_formed: bool,
}

impl Members {
    /// Decodes a membership that Raft can be given.
    pub(super) fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok().filter(Self::is_valid)
    }

    pub(super) fn is_valid(&self) -> bool {
        !self.voters.is_empty()
            && self.all().all(|id| id.0 != 0)
            && !self.learners.iter().any(|id| self.votes(*id))
    }

    /// The voters of both halves. One that is in both comes twice.
    pub(super) fn all_voters(&self) -> impl Iterator<Item = ReplicaId> {
        self.voters.iter().chain(&self.outgoing).copied()
    }

    /// Every member, newest identities first.
    pub(super) fn all(&self) -> impl Iterator<Item = ReplicaId> {
        self.learners.iter().copied().chain(self.all_voters())
    }

    pub(super) fn votes(&self, id: ReplicaId) -> bool {
        self.all_voters().any(|voter| voter == id)
    }

    /// The newest identity that `node` has here.
    pub(super) fn on(&self, node: NodeId) -> Option<ReplicaId> {
        self.all().find(|id| id.node() == node)
    }

    /// Whether the voters that pass `counts` are a majority of each half.
    pub(super) fn has_majority(&self, counts: impl Fn(ReplicaId) -> bool) -> bool {
        let holds =
            |half: &[ReplicaId]| half.iter().filter(|id| counts(**id)).count() * 2 > half.len();
        holds(&self.voters) && (self.outgoing.is_empty() || holds(&self.outgoing))
    }

    /// Whether `node` has the only voter, and so nobody to rebuild from.
    pub(super) fn rests_on(&self, node: NodeId) -> bool {
        let is_only = |half: &[ReplicaId]| matches!(half, [id] if id.node() == node);
        self.is_formed && (is_only(&self.voters) || is_only(&self.outgoing))
    }
}

/// The nodes that should have a replica of `shard`. All follow the catalog.
pub(super) fn wanted_nodes(
    shard: ShardId,
    placement: &Placement,
    catalog: &crate::catalog::Catalog,
) -> Vec<NodeId> {
    let mut nodes = placement.nodes.clone();
    if shard == ShardId::CATALOG {
        let others = catalog.nodes().keys();
        nodes.extend(others.filter(|node| !placement.nodes.contains(node)));
    }
    let lenders = catalog.lenders(shard).iter();
    nodes.extend(lenders.filter(|node| !placement.nodes.contains(node)));
    nodes
}
