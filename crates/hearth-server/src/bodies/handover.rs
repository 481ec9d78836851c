//! Making sure that a majority has the texts of a saved run on disk, if too few have [acknowledged](super::ahead) them.
//!
//! The replicas may have them all the same, and then need only [sync](super::synced) them.
//! For the others, the node that took the run asks each replica which it lacks, and sends those. That
//! question travels behind the long texts that are on their way, so none is sent twice for being slow.
//!
//! The run stays in its sender's budget meanwhile. That is how a full link or a full shelf slows a
//! sender, and only to the pace of the quickest majority. The others mend later.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hearth_client::count;
use hearth_core::{Blob, EditId, GroupId, Seq};
use hearth_replica::NodeId;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until};

use super::share::{Share, Taken};
use super::{Bodies, Origin, Quorum, Shown};
use crate::node::{Lane, Request};
use crate::turns::Line;

/// The longest that an answer waits while its texts are on their way.
const LONGEST_WAIT: Duration = Duration::from_secs(20);
/// How long it waits for the replicas that cannot be given them, which may borrow them from the others.
const MENDING_WAIT: Duration = Duration::from_secs(2);
/// Saved texts wait while this much is queued for a link. It is more than undecided ones may fill.
const QUEUED_BYTES: usize = 2 * super::ahead::QUEUED_BYTES;
const PAUSE: Duration = Duration::from_millis(20);
const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// A text, with the entry that saved it.
pub(crate) type Numbered = (Seq, Shown, Blob);

/// Has a replica put texts on its disk.
#[derive(Serialize, Deserialize)]
pub(super) struct HandOver {
    /// Those that it is known to lack.
    share: Share,
    /// Those that it may have, cached or in transit.
    ahead: Vec<Shown>,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Handed {
    /// All are on its disk, but for those that are withdrawn or replaced.
    Stored,
    /// Try again, with these edits' texts too.
    Lacks(Vec<EditId>),
    Failed,
}

impl Request for HandOver {
    const NAME: &'static str = "hand over texts";
    type Reply = Handed;
}

impl Bodies {
    /// Says whether a majority has each of a group's texts on disk, or needs it no more.
    pub(crate) async fn secure(
        self: &Arc<Self>,
        quorum: &Quorum,
        group: GroupId,
        mut texts: Vec<Numbered>,
    ) -> bool {
        let (_under_way, began) = (self.handing_over.subscribe(), Instant::now());
        let name = |(seq, shown, _): &Numbered| (group, shown.reference.uri.post, *seq);
        let synced = self.are_synced(quorum, texts.iter().map(name)).await;
        let mut synced = synced.into_iter();
        texts.retain(|_| synced.next() != Some(true));
        // Replicas that are too slow to answer are given no more to do.
        if texts.is_empty() || began.elapsed() >= self.answer_wait() {
            return texts.is_empty();
        }
        count!("runs_handed_over");
        let (shard, epoch) = (quorum.shard, quorum.epoch);
        let origin = Origin {
            shard,
            group,
            epoch,
        };
        let given = async {
            let give = |node: &NodeId| self.give(*node, origin, &texts);
            let replies = FuturesUnordered::from_iter(quorum.voters.iter().map(give));
            let copies = replies.filter_map(ready).take(quorum.majority()).count();
            let is_stored = copies.await == quorum.majority();
            if !is_stored {
                sleep_until(began + MENDING_WAIT).await;
            }
            is_stored
        };
        let mended = async {
            loop {
                sleep(RETRY_PAUSE.max(began.elapsed() / 2)).await;
                if !(self.are_synced(quorum, texts.iter().map(name)).await).contains(&false) {
                    return;
                }
            }
        };
        tokio::select! {
            is_stored = given => is_stored,
            () = mended => true,
            () = sleep_until(began + LONGEST_WAIT) => false,
        }
    }

    /// Goes on until `node` has the texts on disk, or is found to be unable.
    async fn give(&self, node: NodeId, origin: Origin, texts: &[Numbered]) -> Option<()> {
        let mut request = HandOver {
            share: Share {
                origin,
                seq: texts.iter().map(|it| it.0).max()?,
                bodies: Vec::new(),
            },
            ahead: texts.iter().map(|it| it.1).collect(),
        };
        loop {
            let lacked = match self.ask_fellow(node, &request).await? {
                Handed::Stored => return Some(()),
                Handed::Lacks(lacked) => lacked,
                Handed::Failed => return None,
            };
            if lacked.is_empty() {
                sleep(RETRY_PAUSE).await;
            }
            count!("texts_handed_over", lacked.len());
            request.ahead.retain(|it| !lacked.contains(&it.version));
            let lacked = texts.iter().filter(|it| lacked.contains(&it.1.version));
            (request.share.bodies).extend(lacked.map(|(_, shown, body)| (*shown, body.clone())));
            while self.node.peers().queued_bytes(node, Lane::Bulk)? >= QUEUED_BYTES {
                sleep(PAUSE).await;
            }
        }
    }

    pub(super) async fn take_over(self: Arc<Self>, request: HandOver) -> Handed {
        let (mut share, mut ahead) = (request.share, request.ahead);
        if !self.takes_shares(share.origin.shard) {
            return Handed::Failed;
        }
        // First, since a text moves from there to the shelf.
        share.bodies.extend(self.waiting(&mut ahead));
        if !ahead.is_empty() {
            let (origin, sought) = (share.origin, ahead.clone());
            let held = self.read(Line::Relays, move |this| this.held(origin, &sought));
            for (shown, body) in held.await.ok().flatten().unwrap_or_default() {
                ahead.retain(|it| it.version != shown.version);
                share.bodies.push((shown, body.bytes));
            }
        }
        if !ahead.is_empty() {
            return Handed::Lacks(ahead.iter().map(|it| it.version).collect());
        }
        match self.clone().take_share(share).await {
            Taken::Queued(receipt) if self.clone().honour(receipt).await => Handed::Stored,
            Taken::Missed => Handed::Lacks(Vec::new()),
            Taken::Queued(_) | Taken::Away => Handed::Failed,
        }
    }
}
