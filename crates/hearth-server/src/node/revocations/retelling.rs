//! How a node that may have forgotten a revocation comes to count in [leases](super::lease) again.
//!
//! A revocation is acknowledged once half of all nodes and half of the catalog's voters have it. So the node waits
//! just as long as it and the nodes that have not told it could be both of those halves. Those nodes may then
//! hold the only copy. If they are gone, the operator can say that this machine did not go back in time.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hearth_client::now_ms;
use hearth_replica::consensus::Consensus;
use hearth_replica::{NodeId, ShardId};
use tokio::time::sleep;

use super::sharing::TICK_MS;
use crate::node::Node;

/// The others get this long after a start to link and answer, before they are said to be missing.
const GRACE_MS: u64 = 1_500;

impl Node {
    /// Without the catalog it cannot know who the others are, and so waits for nobody in particular.
    fn needs_retelling(&self) -> bool {
        !self.revocations.hearing.words.read().remembers() && self.catalog().is_founded()
    }

    fn yet_to_tell(&self) -> BTreeSet<NodeId> {
        let mut nodes = self.all_known();
        nodes.retain(|it| *it != self.id() && !self.revocations.hearing.has_told(*it));
        nodes
    }

    /// A node has all that it may have forgotten once the main side has told it, or else every other node.
    fn is_retold(&self) -> bool {
        let (all, me) = (Vec::from_iter(self.all_known()), self.id());
        let have_all_told = self.yet_to_tell().is_empty();
        let words = self.revocations.hearing.words.read();
        have_all_told
            || words.until_ms(me, ShardId::CATALOG, &[]) > 0
            || words.of_majority_ms(me, &all) > 0
    }

    async fn end_retelling(&self) {
        self.revocations.hearing.words.write().is_retold = true;
        if self.store_revoked().await && self.orders.clone().take(Vec::new()).await {
            self.with_consensus(Consensus::note_retold).await;
        }
    }

    pub(super) async fn await_retelling(self: Arc<Self>) {
        loop {
            sleep(Duration::from_millis(TICK_MS)).await;
            if self.needs_retelling() && self.is_retold() {
                self.end_retelling().await;
            }
        }
    }

    /// The nodes for want of which this one counts in no lease.
    pub(crate) fn awaited_tellers(&self) -> BTreeSet<NodeId> {
        let is_due = now_ms() >= self.revocations.hearing.started_ms.load(Relaxed) + GRACE_MS;
        match is_due && self.needs_retelling() {
            true => self.yet_to_tell(),
            false => BTreeSet::new(),
        }
    }

    /// Takes the operator's word that this node need not hear from `absent`. It is void if the disk is known to
    /// have lost something, or if the other nodes are too few to go on.
    pub(crate) async fn excuse_tellers(&self, absent: &BTreeSet<NodeId>) {
        let is_whole = self.with_consensus(|it| it.has_only_rebooted()).await == Some(true);
        let missing = self.yet_to_tell();
        let are_enough = |side: Vec<NodeId>| {
            2 * side.iter().filter(|it| !missing.contains(it)).count() > side.len()
        };
        let sides = [
            Vec::from_iter(self.all_known()),
            self.voters_of(ShardId::CATALOG),
        ];
        if is_whole
            && self.needs_retelling()
            && missing.is_subset(absent)
            && sides.into_iter().any(are_enough)
        {
            self.end_retelling().await;
        }
    }
}
