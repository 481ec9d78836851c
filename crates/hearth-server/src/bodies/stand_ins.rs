//! Which nodes read for this one while a disk of its caches hangs.
//!
//! It then gives out no bodies. So it passes reads on, as it does for a replica that lags, but only to nodes that
//! have just said that they can do better. With none it goes on answering, and no read goes round in a circle.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use hearth_replica::{NodeId, ShardId};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::{Bodies, TEND_PERIOD};
use crate::node::Request;

const ANSWER_WAIT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct StandIns(RwLock<BTreeMap<ShardId, Vec<NodeId>>>);

/// Asks for the shards that a node serves from its own state and caches.
#[derive(Serialize, Deserialize)]
pub(super) struct WhatIsServed;

impl Request for WhatIsServed {
    const NAME: &'static str = "served shards";
    type Reply = Vec<ShardId>;
}

impl Bodies {
    /// Whether the disk of either cache hangs.
    pub(crate) fn hangs(&self) -> bool {
        self.secured.hung() > 0
    }

    /// The nodes that a shard's reads are to be passed on to, if any.
    pub(crate) fn stand_ins(&self, shard: ShardId) -> Option<Vec<NodeId>> {
        self.stand_ins.0.read().get(&shard).cloned()
    }

    pub(super) fn list_served(&self) -> Vec<ShardId> {
        let (routes, hangs) = (self.node.watch_routes(), self.hangs());
        let routes = routes.borrow();
        let served = routes.iter().filter(|(_, route)| route.serves() && !hangs);
        served.map(|(shard, _)| *shard).collect()
    }

    pub(super) async fn keep_finding_stand_ins(self: Arc<Self>) {
        loop {
            sleep(TEND_PERIOD).await;
            let nodes = self.hangs().then(|| self.node.peers().linked());
            let ask = async |node| {
                let served = timeout(ANSWER_WAIT, self.ask_fellow(node, &WhatIsServed)).await;
                (node, served.ok().flatten().unwrap_or_default())
            };
            let mut found = BTreeMap::<_, Vec<_>>::new();
            for (node, shards) in join_all(nodes.into_iter().flatten().map(ask)).await {
                (shards.into_iter()).for_each(|it| found.entry(it).or_default().push(node));
            }
            *self.stand_ins.0.write() = found;
        }
    }
}
