//! Noticing that a group has lost entries.
//!
//! The host signs only committed entries. So if a reader shows a signed frame that reaches past a
//! head which a majority then confirms, acknowledged data is gone: say, every node was restored
//! from a backup. New edits would take numbers that were given before, so the group's writes stop,
//! until the operator starts a new epoch.

use std::sync::Arc;
use std::task::{Context, Poll};

use hearth_core::wire::ClientMessage;
use hearth_core::{FrameHeader, Signed};
use hearth_replica::ShardId;
use hearth_replica::catalog::Change;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use crate::api::{Outgoing, Part};
use crate::node::{Message, Node};

/// The most headers that a node checks at once. If data is lost, other readers will show theirs.
const CHECKS: usize = 256;
/// A header with a section for every channel is smaller than this.
const HEADER_BYTES: usize = 128 << 10;

/// A reader's newest header, passed on by a node that has no replica of its group.
#[derive(Serialize, Deserialize)]
struct Seen(Signed<FrameHeader>);

impl Message for Seen {
    const NAME: &str = "seen";
}

/// Checks the headers that readers show.
#[derive(Clone)]
pub(crate) struct Lookout {
    node: Arc<Node>,
    checks: Arc<Semaphore>,
    runtime: tokio::runtime::Handle,
}

impl Lookout {
    pub(crate) fn start(node: &Arc<Node>) -> Self {
        let lookout = Self {
            node: node.clone(),
            checks: Arc::new(Semaphore::new(CHECKS)),
            runtime: tokio::runtime::Handle::current(),
        };
        let this = lookout.clone();
        node.peers().on_message(move |_, Seen(signed)| {
            this.take(signed, false);
        });
        lookout
    }

    fn take(&self, signed: Signed<FrameHeader>, may_pass_on: bool) -> Option<()> {
        let (node, is_small) = (self.node.clone(), signed.bytes.len() <= HEADER_BYTES);
        let header = is_small.then(|| signed.unverified().ok())??;
        let shard = node.shard_of(&header.group)?;
        let route = node.route(shard);
        if !route.answers {
            let leader = route.leader.filter(|_| may_pass_on)?;
            return node.peers().send(leader, &Seen(signed)).ok();
        }
        let permit = self.checks.clone().try_acquire_owned().ok()?;
        self.runtime.spawn(async move {
            check(&node, shard, &header, &signed).await;
            drop(permit);
        });
        Some(())
    }
}

/// Halts the group if `header` is genuine, and ahead even of what a majority confirms.
async fn check(
    node: &Node,
    shard: ShardId,
    header: &FrameHeader,
    signed: &Signed<FrameHeader>,
) -> Option<()> {
    let group = header.group;
    let is_ahead = || {
        let head = node.machine().group(shard, group).ok()?.head().ok()?;
        let is_news = node.route(shard).answers && !node.catalog().halted().contains(&group);
        (is_news && (header.epoch, header.last) > (node.epoch(), head)).then_some(head)
    };
    is_ahead()?;
    node.confirm(ShardId::CATALOG).await.ok()?;
    node.confirm(shard).await.ok()?;
    let head = is_ahead()?;
    signed.verify(node.host()).ok()?;
    // Whoever stole a key that has been replaced must not be able to stop a group with it.
    (signed.serial() >= node.signing_key().warrant().serial).then_some(())?;
    // A replica that is discarded just after confirming also seems to lack entries.
    node.confirm(shard).await.ok()?;
    is_ahead()?;
    tracing::error!(
        %group,
        "DATA WAS LOST: a reader holds entry {} of epoch {}, but the group ends at {head}. Its writes \
         have stopped. Bring back the newer data folders, or start a new epoch.",
        header.last,
        header.epoch,
    );
    node.change_catalog(Change::HaltGroup(group, node.epoch().into()));
    Some(())
}

impl Part for Lookout {
    fn receive(&mut self, message: ClientMessage) -> Option<ClientMessage> {
        let ClientMessage::Seen(signed) = message else {
            return Some(message);
        };
        self.take(signed, true);
        None
    }

    fn poll_send(&mut self, _: &mut Context) -> Poll<Outgoing> {
        Poll::Pending
    }
}
