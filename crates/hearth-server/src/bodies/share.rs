//! Giving every replica what an owner has just uploaded, so that it outlasts any one node.

use std::sync::Arc;

use futures_util::future::join_all;
use hearth_core::Blob;
use serde::{Deserialize, Serialize};

use super::{Bodies, Origin, Shown};
use crate::node::Request;
use crate::read::Line;

/// Some records, or else some parts, for a replica to cache.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Share {
    origin: Origin,
    bodies: Vec<(Shown, Blob)>,
}

impl Request for Share {
    const NAME: &'static str = "share bodies";
    type Reply = ();
}

impl Bodies {
    pub(crate) async fn share(self: &Arc<Self>, origin: Origin, bodies: Vec<(Shown, Blob)>) {
        if bodies.is_empty() {
            return;
        }
        let (me, peers, share) = (self.node.id(), self.node.peers(), Share { origin, bodies });
        let holders = self.node.catalog().holders(origin.shard);
        let others = holders.into_iter().filter(|it| *it != me);
        // A replica that is away is no reason to wait, and fetches them when it is asked.
        let shared = join_all(others.map(|node| peers.ask(node, &share)));
        let shared = tokio::time::timeout(super::fetch::NODE_WAIT, shared);
        // The flight that brought them here may have been for an earlier version, or cached them
        // before an erasure.
        let _ = tokio::join!(shared, self.clone().take_share(share.clone()));
    }

    pub(super) async fn take_share(self: Arc<Self>, Share { origin, bodies }: Share) {
        let refill = move |this: &Self| this.refill_any(origin, bodies);
        self.read(Line::Relays, refill).await.ok();
    }
}
