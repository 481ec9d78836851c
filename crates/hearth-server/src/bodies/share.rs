//! Giving the replicas what an owner has just uploaded, so that it outlasts any one node.
//!
//! The owner stops trying once it has a reply that is not stale. So that takes a copy here, whatever
//! a [flight](super::fetch) did with the bodies, and one on another replica, unless all are away.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hearth_core::{Blob, Seq};
use hearth_replica::NodeId;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::fetch::NODE_WAIT;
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
}

/// What has become of a share.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Taken {
    /// It is cached, but for what a later entry has withdrawn or replaced.
    Stored,
    /// Another try may succeed.
    Missed,
    /// The replica is down, being rebuilt or leaving, and is no reason to try again.
    Away,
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
        let here = self.store(Line::Bodies, origin, bodies.clone());
        let share = Share {
            origin,
            seq,
            bodies,
        };
        let (here, is_spread) = tokio::join!(here, self.spread(&share));
        here == Taken::Stored && is_spread
    }

    /// Says whether another replica has stored a share, or else all are away.
    async fn spread(&self, share: &Share) -> bool {
        let (me, deadline) = (self.node.id(), Instant::now() + NODE_WAIT);
        let holders = self.node.catalog().holders(share.origin.shard);
        let others = holders.into_iter().filter(|it| *it != me);
        let mut replies =
            FuturesUnordered::from_iter(others.map(|it| self.give(it, share, deadline)));
        let mut are_away = true;
        while let Some(taken) = replies.next().await {
            if taken == Taken::Stored {
                // The rest set the uploader's pace, but one slow replica must not stop every upload.
                timeout_at(deadline, replies.count()).await.ok();
                return true;
            }
            are_away &= taken == Taken::Away;
        }
        are_away
    }

    /// After the `deadline`, it waits only for a node that is heard from.
    async fn give(&self, node: NodeId, share: &Share, deadline: Instant) -> Taken {
        let peers = self.node.peers();
        let silence = async {
            sleep_until(deadline).await;
            peers.until_quiet(node).await;
        };
        tokio::select! {
            reply = peers.ask(node, share) => reply.unwrap_or_else(|_| match peers.is_heard(node) {
                true => Taken::Missed,
                false => Taken::Away,
            }),
            () = silence => Taken::Away,
        }
    }

    pub(super) async fn take_share(self: Arc<Self>, share: Share) -> Taken {
        let (Origin { shard, group, .. }, began) = (share.origin, Instant::now());
        let head = || self.node.machine().group(shard, group).ok()?.head().ok();
        loop {
            if !self.node.route(shard).answers || self.has_left() {
                return Taken::Away;
            }
            if head() >= Some(share.seq) {
                return self.store(Line::Relays, share.origin, share.bodies).await;
            }
            if began.elapsed() > BEHIND_WAIT {
                return Taken::Missed;
            }
            sleep(BEHIND_PERIOD).await;
        }
    }

    async fn store(
        self: &Arc<Self>,
        line: Line<'_>,
        origin: Origin,
        bodies: Vec<(Shown, Blob)>,
    ) -> Taken {
        let refill = move |this: &Self| this.refill_any(origin, bodies);
        match self.read(line, refill).await {
            Ok(true) => Taken::Stored,
            _ => Taken::Missed,
        }
    }
}
