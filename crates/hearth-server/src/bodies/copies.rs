//! Asking a shard's replicas which texts they have. They look only at their indexes, in memory.

use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{Stream, StreamExt};
use hearth_core::{Did, EditId, Seq};
use hearth_replica::{NodeId, ShardId};
use hearth_store::bodies::{Holding, Label, Shelf};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::{Bodies, Origin};
use crate::node::Request;

/// A replica that takes longer to answer counts as having nothing.
const ANSWER_WAIT: Duration = Duration::from_secs(3);
/// How long a question waits before it causes a sync, so that many share one.
const SYNC_DELAY: Duration = Duration::from_millis(100);

/// What one replica has of a text.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Custody {
    Absent,
    Evicted,
    /// It has the post's text, but not synced, or not labelled with the entry that was asked about.
    Held,
    Stored,
}

#[derive(Serialize, Deserialize)]
pub(super) struct FindCopies {
    pub(super) origin: Origin,
    /// Each post, and the entry that gave it the text.
    pub(super) texts: Vec<(EditId, Seq)>,
    /// Their owner, if the answer may end a debt. Only then are texts synced, and evictions told.
    pub(super) debtor: Option<Did>,
}

impl Request for FindCopies {
    const NAME: &'static str = "find copies";
    /// One for each text, or none if the replica cannot tell.
    type Reply = Vec<Custody>;
}

impl FindCopies {
    fn look(&self, shelf: &Shelf) -> Vec<Custody> {
        let label = |seq| Some(Label::new(&self.origin.group, self.debtor.as_ref()?, seq));
        let custody = |&(post, seq): &(EditId, Seq)| match shelf.holding_of(&post) {
            Some(held) if held == (Holding::Synced, Some(seq)) => Custody::Stored,
            Some(_) => Custody::Held,
            None if label(seq).is_some_and(|it| shelf.is_evicted(it, false)) => Custody::Evicted,
            None => Custody::Absent,
        };
        self.texts.iter().map(custody).collect()
    }
}

impl Bodies {
    /// The answers of some `nodes`, which may include this one, as they come.
    pub(super) fn copies(
        &self,
        mut nodes: Vec<NodeId>,
        question: &FindCopies,
    ) -> impl Stream<Item = Vec<Custody>> + Unpin {
        let peers = self.node.peers();
        nodes.retain(|node| *node == self.node.id() || peers.is_heard(*node));
        let ask = |node| timeout(ANSWER_WAIT, peers.ask_within(ANSWER_WAIT, node, question));
        let answers = FuturesUnordered::from_iter(nodes.into_iter().map(ask));
        answers.map(|answer| answer.ok().and_then(Result::ok).unwrap_or_default())
    }

    /// Whether this node's word on a shard's texts counts in `epoch`.
    pub(super) fn can_tell(&self, shard: ShardId, epoch: u32) -> bool {
        self.node.route(shard).answers && self.is_in(epoch) && !self.has_left()
    }

    pub(super) async fn find_copies(self: Arc<Self>, question: FindCopies) -> Vec<Custody> {
        let Origin { shard, epoch, .. } = question.origin;
        let can_tell = || self.can_tell(shard, epoch);
        let Some(ward) = can_tell().then(|| self.ward(shard)) else {
            return Vec::new();
        };
        let look = || question.look(&ward.records);
        let mut found = look();
        if question.debtor.is_some() && found.contains(&Custody::Held) {
            sleep(SYNC_DELAY).await;
            if look().contains(&Custody::Held) {
                timeout(ANSWER_WAIT, self.sync(&ward, false, ward.records.losses()))
                    .await
                    .ok();
            }
            found = look();
        }
        if can_tell() { found } else { Vec::new() }
    }
}
