//! Making sure that the replicas have the texts of a saved run, before its sender is told.
//!
//! Most runs need none of this: their texts are short, went ahead of them, and the leader's
//! [`Intake`](crate::node::proposal::Intake) says that it has them. For the others, the node that took the run asks each
//! replica which texts it lacks, and sends those. The question travels behind the long texts that are
//! on their way, so none is sent twice for being slow.
//!
//! The run stays in its sender's budget meanwhile. That is how a full link or a full shelf slows a
//! sender, and only to the pace of the leader and the quickest majority. The others mend later.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hearth_client::count;
use hearth_core::{Blob, Seq};
use hearth_replica::NodeId;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout_at};

use super::share::{Share, Taken};
use super::{Bodies, Origin, Shown};
use crate::node::{Lane, Request};
use crate::turns::Line;

/// The longest that an answer waits for a majority.
const MAJORITY_WAIT: Duration = Duration::from_secs(20);
/// Saved texts wait while this much is queued for a link. It is more than undecided ones may fill.
const QUEUED_BYTES: usize = 2 * super::transit::QUEUED_BYTES;
const PAUSE: Duration = Duration::from_millis(20);
const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// Asks a replica which of some texts it has neither cached nor in transit.
#[derive(Serialize, Deserialize)]
pub(super) struct WhatIsLacked {
    origin: Origin,
    texts: Vec<Shown>,
}

impl Request for WhatIsLacked {
    const NAME: &'static str = "lacked texts";
    /// `None` if it has no replica that could keep them.
    type Reply = Option<Vec<Shown>>;
}

impl Bodies {
    /// Hands over texts that were saved at or before entry `seq`. Says whether any replica has them.
    pub(crate) async fn hand_over(
        &self,
        origin: Origin,
        seq: Seq,
        texts: &[(Shown, Blob)],
        (leader, placed): (NodeId, &[NodeId]),
    ) -> bool {
        count!("runs_handed_over");
        let _under_way = self.handing_over.subscribe();
        let others = placed.iter().copied().filter(|node| *node != leader);
        let give = |node| async move { (node, self.give(node, origin, seq, texts).await) };
        let mut replies = FuturesUnordered::from_iter(others.chain([leader]).map(give));
        let (deadline, majority) = (Instant::now() + MAJORITY_WAIT, placed.len() / 2 + 1);
        let (mut has_any, mut copies, mut awaits_leader) = (false, 0, true);
        while (copies < majority || awaits_leader)
            && let Ok(Some((node, given))) = timeout_at(deadline, replies.next()).await
        {
            has_any |= given.is_some();
            copies += usize::from(given.is_some() && placed.contains(&node));
            awaits_leader &= node != leader;
        }
        has_any
    }

    /// Goes on until `node` has the texts, or is found to be away.
    async fn give(
        &self,
        node: NodeId,
        origin: Origin,
        seq: Seq,
        all: &[(Shown, Blob)],
    ) -> Option<()> {
        let texts = all.iter().map(|(shown, _)| *shown).collect();
        let mut question = WhatIsLacked { origin, texts };
        loop {
            question.texts = self.ask_fellow(node, &question).await??;
            if question.texts.is_empty() {
                return Some(());
            }
            let is_lacked = |it: &&(Shown, _)| {
                question
                    .texts
                    .iter()
                    .any(|text| text.version == it.0.version)
            };
            let bodies = Vec::from_iter(all.iter().filter(is_lacked).cloned());
            count!("texts_handed_over", bodies.len());
            while self.node.peers().queued_bytes(node, Lane::Bulk)? >= QUEUED_BYTES {
                sleep(PAUSE).await;
            }
            match self
                .ask_fellow(
                    node,
                    &Share {
                        origin,
                        seq,
                        bodies,
                    },
                )
                .await?
            {
                Taken::Queued(_) => return Some(()),
                Taken::Missed => sleep(RETRY_PAUSE).await,
                Taken::Away => return None,
            }
        }
    }

    pub(super) async fn list_lacked(self: Arc<Self>, question: WhatIsLacked) -> Option<Vec<Shown>> {
        let WhatIsLacked { origin, mut texts } = question;
        self.takes_shares(origin.shard).then_some(())?;
        // First, since a text moves from there to the shelf.
        self.waiting(&mut texts);
        // A later version is as good as a first one, so those need not be read.
        let records = self.cache.shelf(origin.shard).ok()?;
        texts.retain(|it| it.version != it.reference.uri.post || !records.has(&it.version));
        let mut revisions = texts.clone();
        revisions.retain(|it| it.version != it.reference.uri.post);
        if !revisions.is_empty() {
            let held = self.read(Line::Relays, move |this| this.held(origin, &revisions));
            let held = held.await.ok().flatten().unwrap_or_default();
            texts.retain(|text| held.iter().all(|it| it.0.version != text.version));
        }
        Some(texts)
    }
}
