//! Giving the replicas what an owner has just uploaded, so that it outlasts any one node.
//!
//! The owner stops trying once it has a reply that is not stale. So that takes a copy on the disks of
//! two replicas, or of one if the rest are away. Each replica first queues the bodies in memory, and
//! is then asked to [persist](super::persist) them. This one queues them whatever a
//! [flight](super::fetch) did with them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use hearth_core::{Blob, GroupId, Seq};
use hearth_replica::{NodeId, ShardId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::fetch::NODE_WAIT;
use super::persist::Receipt;
use super::{Bodies, Origin, Shown};
use crate::node::Request;
use crate::read::Line;

/// How long a replica that is behind holds a share, and how often it looks whether it has caught up.
const BEHIND_WAIT: Duration = Duration::from_secs(8);
const BEHIND_PERIOD: Duration = Duration::from_millis(10);

/// Some records, or else some parts, for a replica to cache.
#[derive(Serialize, Deserialize)]
pub(super) struct Share {
    origin: Origin,
    /// An entry that the sender has applied. A replica that has not may refuse them, or erase them.
    seq: Seq,
    bodies: Vec<(Shown, Blob)>,
    /// Whether the sender knows of [`Taken::Queued`]. One that does not waits for the disk.
    #[serde(default)]
    takes_receipt: bool,
}

/// For each replica that has held a share in vain, the entry that it waited for. Until it has that, it
/// holds no other, so that a replica that is stuck does not slow every upload.
#[derive(Default)]
pub(super) struct Unreached(Mutex<BTreeMap<ShardId, (GroupId, Seq)>>);

/// What has become of a share.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Taken {
    /// It is on the disk, but for what has been withdrawn, replaced or evicted.
    Stored,
    /// Another try may succeed.
    Missed,
    /// The replica is down, being rebuilt, leaving or unable to write. That is no reason to try
    /// again if another has stored it.
    Away,
    /// It is cached, but may be only in memory.
    Queued(Receipt),
}

impl Request for Share {
    const NAME: &'static str = "share bodies";
    type Reply = Taken;
}

impl Bodies {
    /// Has the replicas cache bodies that were current at or before entry `seq`. Says whether their
    /// owner need not offer them again.
    pub(crate) async fn share(
        self: &Arc<Self>,
        origin: Origin,
        seq: Seq,
        bodies: Vec<(Shown, Blob)>,
    ) -> bool {
        let (me, deadline) = (self.node.id(), Instant::now() + NODE_WAIT);
        let share = Share {
            origin,
            seq,
            bodies,
            takes_receipt: true,
        };
        let here = self.queue(Line::Bodies, origin, share.bodies.clone());
        let here = here.boxed().shared();
        let mut takers = vec![(me, here.clone())];
        let holders = self.node.catalog().holders(origin.shard);
        let give = |node| (node, self.ask(node, &share, deadline).boxed().shared());
        takers.extend(holders.into_iter().filter(|it| *it != me).map(give));

        // The slowest line sets the uploader's pace, but must not stop every upload. No disk is
        // waited for once enough have answered.
        let pace = timeout_at(deadline, join_all(takers.iter().map(|it| it.1.clone())));
        let store = async |(node, taken)| match taken.await {
            Taken::Queued(receipt) if node == me => self.clone().persist(receipt).await,
            Taken::Queued(receipt) => self.ask(node, &receipt, deadline).await,
            taken => taken,
        };
        let stored = is_enough(takers.into_iter().map(store).collect());
        let (here, _, is_stored) = tokio::join!(here, pace, stored);
        here != Taken::Missed && is_stored
    }

    /// After the `deadline`, it waits only for a node that is heard from.
    async fn ask<R: Request<Reply = Taken>>(
        &self,
        node: NodeId,
        request: &R,
        deadline: Instant,
    ) -> Taken {
        let peers = self.node.peers();
        let silence = async {
            sleep_until(deadline).await;
            peers.until_quiet(node).await;
        };
        tokio::select! {
            reply = peers.ask(node, request) => reply.unwrap_or_else(|_| match peers.is_heard(node) {
                true => Taken::Missed,
                false => Taken::Away,
            }),
            () = silence => Taken::Away,
        }
    }

    pub(super) async fn take_share(self: Arc<Self>, share: Share) -> Taken {
        let (Origin { shard, group, .. }, began) = (share.origin, Instant::now());
        let head = |group| self.node.machine().group(shard, group).ok()?.head().ok();
        loop {
            if !self.node.route(shard).answers || self.has_left() {
                return Taken::Away;
            }
            if head(group) >= Some(share.seq) {
                self.unreached.0.lock().remove(&shard);
                return match self.queue(Line::Relays, share.origin, share.bodies).await {
                    Taken::Queued(receipt) if !share.takes_receipt => self.persist(receipt).await,
                    taken => taken,
                };
            }
            let unreached = self.unreached.0.lock().get(&shard).copied();
            if unreached.is_some_and(|(group, seq)| head(group) < Some(seq)) {
                return Taken::Missed;
            }
            if began.elapsed() > BEHIND_WAIT {
                self.unreached.0.lock().insert(shard, (group, share.seq));
                return Taken::Missed;
            }
            sleep(BEHIND_PERIOD).await;
        }
    }

    async fn queue(
        self: &Arc<Self>,
        line: Line<'_>,
        origin: Origin,
        bodies: Vec<(Shown, Blob)>,
    ) -> Taken {
        let has_parts = bodies.iter().any(|it| it.0.part.is_some());
        let Some(receipt) = self.receipt(origin.shard, has_parts) else {
            return Taken::Missed;
        };
        let refill = move |this: &Self| this.refill_any(origin, bodies);
        match self.read(line, refill).await {
            Ok(true) => Taken::Queued(receipt),
            _ => Taken::Missed,
        }
    }
}

/// Whether two replicas store a share, or one does and the rest are away.
async fn is_enough(mut replies: FuturesUnordered<impl Future<Output = Taken>>) -> bool {
    let (mut copies, mut may_be_more) = (0, false);
    while copies < 2
        && let Some(taken) = replies.next().await
    {
        copies += usize::from(taken == Taken::Stored);
        may_be_more |= taken == Taken::Missed;
    }
    copies > usize::from(may_be_more)
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use super::Taken::{Away, Missed, Stored};
    use super::*;

    /// What is made of these replies, if that is known before the `hung` ones have come.
    fn judge(replies: &[Taken], hung: usize) -> Option<bool> {
        let replies = replies.iter().map(|it| ready(*it).boxed());
        is_enough(
            (0..hung)
                .map(|_| pending().boxed())
                .chain(replies)
                .collect(),
        )
        .now_or_never()
    }

    #[test]
    fn one_copy_is_enough_only_if_no_other_can_be_made_and_none_never_is() {
        assert_eq!(judge(&[Stored], 0), Some(true));
        assert_eq!(judge(&[Stored, Away, Away], 0), Some(true));
        assert_eq!(judge(&[Stored, Missed, Away], 0), Some(false));
        assert_eq!(judge(&[Away, Away, Away], 0), Some(false));
        assert_eq!(judge(&[Stored, Away], 1), None);
    }

    #[test]
    fn two_copies_wait_for_no_other_disk() {
        assert_eq!(judge(&[Stored, Missed, Stored], 2), Some(true));
    }
}
