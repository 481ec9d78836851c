//! Keeping a relay told of the shards that this node leads, and of those that it should not yet be read from.
//!
//! Each node speaks only of its own, so none's work grows with the cluster, and a relay hears of a new leader at once.

use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::{self, BoxStream};
use hearth_core::wire::{ClientMessage, Held, ServerMessage, Shards};
use hearth_replica::ShardId;
use tokio::time::{Instant, sleep, timeout_at};

use crate::api::{Outgoing, Part};
use crate::bodies::Bodies;
use crate::node::Node;
use crate::read::Caller;

/// A list that has not changed is repeated this often, since a deposed leader's may have come after it.
const REPEAT: Duration = Duration::from_secs(10);
/// The changes of one failover go together.
const GATHER: Duration = Duration::from_millis(50);

pub(crate) struct ShardWatch {
    node: Arc<Node>,
    bodies: Arc<Bodies>,
    caller: Arc<Caller>,
    lists: Option<BoxStream<'static, Shards>>,
}

impl ShardWatch {
    pub(crate) fn new(node: Arc<Node>, bodies: Arc<Bodies>, caller: Arc<Caller>) -> Self {
        Self {
            node,
            bodies,
            caller,
            lists: None,
        }
    }
}

/// The shards that have moved to `node`, and whose caches it has yet to fill.
fn filling(node: &Node, bodies: &Bodies) -> Vec<u32> {
    let (catalog, filled) = (node.catalog(), bodies.filled());
    let moved = (catalog.placements().iter())
        .filter(|(_, it)| it.version > 0 && it.nodes.contains(&node.id()));
    let unfilled =
        moved.filter(|(shard, _)| **shard != ShardId::CATALOG && !filled.contains(shard));
    unfilled.map(|(shard, _)| shard.0.into()).collect()
}

/// The lists of `node`, as soon as they are not those that were `told`, or it is time to repeat them.
async fn next_lists(node: &Node, bodies: &Bodies, told: Option<Shards>) -> Shards {
    let (mut routes, mut catalogs) = (node.watch_routes(), node.watch_catalog());
    let due = Instant::now() + REPEAT;
    loop {
        let mut shards = Vec::from_iter(
            (routes.borrow_and_update().iter())
                .filter(|it| it.1.leader == Some(node.id()))
                .map(|it| *it.0),
        );
        shards.sort_unstable();
        let held = |shard| Held {
            nodes: node.replicas(shard).iter().map(|it| it.0).collect(),
            shard: shard.0.into(),
        };
        let led = Vec::from_iter(
            shards
                .into_iter()
                .map(held)
                .filter(|it| !it.nodes.is_empty()),
        );
        let filling = filling(node, bodies);
        let lists = Shards { led, filling };
        if told.as_ref() != Some(&lists) || Instant::now() >= due {
            return lists;
        }
        tokio::select! {
            _ = timeout_at(due, routes.changed()) => {}
            _ = catalogs.changed() => {}
        }
        sleep(GATHER).await;
    }
}

impl Part for ShardWatch {
    fn receive(&mut self, message: ClientMessage) -> Option<ClientMessage> {
        let ClientMessage::WatchShards(_) = message else {
            return Some(message);
        };
        let next = |(node, bodies, told): (Arc<Node>, Arc<Bodies>, _)| async move {
            let lists = next_lists(&node, &bodies, told).await;
            Some((lists.clone(), (node, bodies, Some(lists))))
        };
        let lists = || stream::unfold((self.node.clone(), self.bodies.clone(), None), next).boxed();
        self.lists = self.caller.is_vouched().then(lists);
        None
    }

    fn poll_send(&mut self, cx: &mut Context) -> Poll<Outgoing> {
        match self.lists.as_mut().map(|it| it.poll_next_unpin(cx)) {
            Some(Poll::Ready(Some(lists))) => {
                Poll::Ready(ServerMessage::Shards(lists).encode().into())
            }
            _ => Poll::Pending,
        }
    }
}
