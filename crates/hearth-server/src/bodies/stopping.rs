//! What a node does with its bodies when it is told to stop.
//!
//! It may have the only copy of a text whose other copies were lost on the way. So it ends its
//! [hand-overs](super::handover), lets its fellows make one more round of [mending](super::mend), and
//! then syncs what it has.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{OptionFuture, join, join_all};
use hearth_replica::NodeId;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use super::Bodies;
use crate::node::Request;

/// How long it waits for its fellows, and then for each of three steps on its disk.
const FELLOWS_WAIT: Duration = Duration::from_secs(3);
const DISK_WAIT: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(50);

/// Tells a fellow that the sender is about to stop. The reply says that it may.
#[derive(Serialize, Deserialize)]
pub(super) struct LastCall;

impl Request for LastCall {
    const NAME: &'static str = "last call for bodies";
    type Reply = bool;
}

impl Bodies {
    /// Unless it `hands_over`, this waits for nothing.
    pub(crate) async fn stop(self: &Arc<Self>, hands_over: bool) {
        let (catalog, wards) = (self.node.catalog(), self.wards());
        let mut fellows =
            BTreeSet::from_iter(wards.iter().flat_map(|it| catalog.holders(it.shard)));
        fellows.retain(|node| hands_over && *node != self.node.id());
        let calls = fellows.iter().map(|node| self.ask_fellow(*node, &LastCall));
        let handed_over = OptionFuture::from(hands_over.then(|| self.handing_over.closed()));
        timeout(FELLOWS_WAIT, join(handed_over, join_all(calls)))
            .await
            .ok();
        // More may wait than a shelf buffers.
        let deadline = Instant::now() + DISK_WAIT;
        while !self.cache_waiting() && hands_over && Instant::now() < deadline {
            sleep(PAUSE).await;
        }
        let stores = wards.iter().filter(|_| hands_over).map(|it| self.store(it));
        timeout(DISK_WAIT, join_all(stores)).await.ok();
        if hands_over {
            let this = self.clone();
            let empty = spawn_blocking(move || (this.release_shelved(), this.journal.settle()));
            timeout(DISK_WAIT, empty).await.ok();
        }
    }

    pub(super) async fn answer_last_call(self: Arc<Self>, from: NodeId) -> bool {
        let (catalog, called, mut wards) = (self.node.catalog(), Instant::now(), self.wards());
        wards.retain(|ward| {
            catalog.holders(ward.shard).contains(&from)
                && ward.marks.lock().count(|it| &it.holes) > 0
        });
        let rounds = wards.into_iter().map(|ward| async move {
            ward.to_mend.notify_one();
            ward.tried
                .subscribe()
                .wait_for(|began| *began >= called)
                .await
                .is_ok()
        });
        timeout(FELLOWS_WAIT, join_all(rounds)).await.is_ok()
    }
}
