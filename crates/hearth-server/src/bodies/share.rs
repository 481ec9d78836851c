//! Giving the replicas what an owner has just uploaded, so that it outlasts any one node.
//!
//! The owner stops trying once it has a reply that is not stale. So that takes a copy on the disks of
//! a majority. Each replica first queues the bodies in memory, and is then asked to sync them.
//!
//! Safety: a receipt is made before the bodies are queued. It is honoured only if the shelf has been
//! written and synced since, by the same run of the node, and has lost nothing meanwhile.

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use hearth_core::{Blob, GroupId, Seq};
use hearth_replica::ShardId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::fetch::NODE_WAIT;
use super::{Bodies, Origin, Shown};
use crate::node::Request;
use crate::turns::Line;

/// How long a replica that is behind holds a share, and how often it looks whether it has caught up.
const BEHIND_WAIT: Duration = Duration::from_secs(8);
const BEHIND_PERIOD: Duration = Duration::from_millis(10);
/// How often a replica tries to queue a share, and how far apart.
const QUEUE_TRIES: u32 = 20;
const QUEUE_PAUSE: Duration = Duration::from_millis(50);
/// A replica whose disk takes longer than this counts as away. The write goes on.
const DISK_WAIT: Duration = Duration::from_secs(5);

/// Some records, or else some parts, for a replica to cache.
#[derive(Serialize, Deserialize)]
pub(super) struct Share {
    pub(super) origin: Origin,
    /// An entry that has been applied somewhere. A replica that has not may refuse them, or erase them.
    pub(super) seq: Seq,
    pub(super) bodies: Vec<(Shown, Blob)>,
}

/// For each replica that has held a share in vain, the entry that it waited for. Until it has that, it
/// holds no other, so that a replica that is stuck does not slow every upload.
#[derive(Default)]
pub(super) struct Unreached(Mutex<BTreeMap<ShardId, (GroupId, Seq)>>);

/// What has become of a share.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Taken {
    /// Another try may succeed.
    Missed,
    /// The replica is being rebuilt, is far behind or is leaving.
    Away,
    /// It is cached, but may be only in memory.
    Queued(Receipt),
}

impl Request for Share {
    const NAME: &'static str = "share bodies";
    type Reply = Taken;
}

/// Stands for bodies that a replica has queued. Sending it back asks for them to be synced.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Receipt {
    run: u64,
    shard: ShardId,
    has_parts: bool,
    losses: u64,
}

impl Request for Receipt {
    const NAME: &'static str = "sync bodies";
    /// Whether they are on the disk, but for what has been withdrawn, replaced or evicted.
    type Reply = bool;
}

impl Bodies {
    /// Has the replicas cache bodies that were current at or before entry `seq`. Says whether a
    /// majority of the voters has them on disk.
    pub(crate) async fn share(
        self: &Arc<Self>,
        origin: Origin,
        seq: Seq,
        bodies: Vec<(Shown, Blob)>,
    ) -> bool {
        let (share, deadline) = (
            &Share {
                origin,
                seq,
                bodies,
            },
            Instant::now() + NODE_WAIT,
        );
        let (me, voters) = (self.node.id(), self.node.voters_of(origin.shard));
        let majority = voters.len() / 2 + 1;
        let here = self.queue(Line::Bodies, origin, share.bodies.clone());
        let mut takers = vec![(me, here.map(Some).boxed().shared())];
        let holders = self.node.catalog().holders(origin.shard);
        let give = |node| (node, self.ask_fellow(node, share).boxed().shared());
        takers.extend(holders.into_iter().filter(|it| *it != me).map(give));

        // The slowest line sets the uploader's pace, but must not stop every upload. No disk is
        // waited for once enough have answered.
        let pace = timeout_at(deadline, join_all(takers.iter().map(|it| it.1.clone())));
        let store = async |(node, taken)| match taken.await {
            Some(Taken::Queued(receipt)) => self.ask_fellow(node, &receipt).await == Some(true),
            _ => false,
        };
        // The others are given them too, and do not count.
        takers.retain(|(node, _)| voters.contains(node));
        let replies = FuturesUnordered::from_iter(takers.into_iter().map(store));
        let copies = replies
            .filter(|is_stored| ready(*is_stored))
            .take(majority)
            .count();
        tokio::join!(pace, copies).1 == majority
    }

    /// Whether this node has a replica that is sure to keep, or hand on, what it is given.
    pub(super) fn takes_shares(&self, shard: ShardId) -> bool {
        let route = self.node.route(shard);
        (route.answers || route.leader == Some(self.node.id())) && !self.has_left()
    }

    pub(super) async fn take_share(self: Arc<Self>, share: Share) -> Taken {
        let (Origin { shard, group, .. }, began) = (share.origin, Instant::now());
        let head = |group| self.node.machine().group(shard, group).ok()?.head().ok();
        loop {
            if !self.takes_shares(shard) {
                return Taken::Away;
            }
            if head(group) >= Some(share.seq) {
                self.unreached.0.lock().remove(&shard);
                return self.queue(Line::Relays, share.origin, share.bodies).await;
            }
            let unreached = self.unreached.0.lock().get(&shard).copied();
            if unreached.is_some_and(|(group, seq)| head(group) < Some(seq)) {
                return Taken::Away;
            }
            if began.elapsed() > BEHIND_WAIT {
                self.unreached.0.lock().insert(shard, (group, share.seq));
                return Taken::Away;
            }
            sleep(BEHIND_PERIOD).await;
        }
    }

    /// It waits a little for a shelf that is full, or for the mark of an unhiding to be stored.
    #[expect(clippy::indexing_slicing, reason = "there is one for each kind")]
    async fn queue(
        self: &Arc<Self>,
        line: Line<'_>,
        origin: Origin,
        bodies: Vec<(Shown, Blob)>,
    ) -> Taken {
        let ward = self.ward(origin.shard);
        let has_parts = bodies.iter().any(|it| it.0.part.is_some());
        let receipt = Receipt {
            run: self.run,
            shard: origin.shard,
            has_parts,
            losses: ward.losses()[usize::from(has_parts)],
        };
        let bodies = Arc::new(bodies);
        for _ in 0..QUEUE_TRIES {
            let bodies = bodies.clone();
            match self
                .read(line, move |this| this.refill(origin, &bodies))
                .await
            {
                Ok(true) => return Taken::Queued(receipt),
                Ok(false) => sleep(QUEUE_PAUSE).await,
                Err(_) => break,
            }
        }
        Taken::Missed
    }

    pub(super) async fn honour(self: Arc<Self>, receipt: Receipt) -> bool {
        let Some(ward) = (receipt.run == self.run).then(|| self.ward(receipt.shard)) else {
            return false;
        };
        timeout(
            DISK_WAIT,
            self.sync(&ward, receipt.has_parts, receipt.losses),
        )
        .await
            == Ok(true)
    }
}
