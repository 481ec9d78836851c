//! Keeping a relay told of the shards that this node leads.
//!
//! Each node speaks only of its own, so none's work grows with the cluster, and a relay hears of a new leader at once.

use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::{self, BoxStream};
use hearth_core::wire::{ClientMessage, Held, ServerMessage, Shards};
use tokio::time::{Instant, sleep, timeout_at};

use crate::api::{Outgoing, Part};
use crate::node::Node;
use crate::read::Caller;

/// A list that has not changed is repeated this often, since a deposed leader's may have come after it.
const REPEAT: Duration = Duration::from_secs(10);
/// The changes of one failover go together.
const GATHER: Duration = Duration::from_millis(50);

pub(crate) struct ShardWatch {
    node: Arc<Node>,
    caller: Arc<Caller>,
    lists: Option<BoxStream<'static, Vec<Held>>>,
}

impl ShardWatch {
    pub(crate) fn new(node: Arc<Node>, caller: Arc<Caller>) -> Self {
        Self {
            node,
            caller,
            lists: None,
        }
    }
}

/// The shards that `node` leads, as soon as they are not those that were `told`, or it is time to repeat them.
async fn next_list(node: &Node, told: Option<Vec<Held>>) -> Vec<Held> {
    let (mut routes, due) = (node.watch_routes(), Instant::now() + REPEAT);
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
        if told.as_ref() != Some(&led) || Instant::now() >= due {
            return led;
        }
        timeout_at(due, routes.changed()).await.ok();
        sleep(GATHER).await;
    }
}

impl Part for ShardWatch {
    fn receive(&mut self, message: ClientMessage) -> Option<ClientMessage> {
        let ClientMessage::WatchShards(_) = message else {
            return Some(message);
        };
        let next = |(node, told): (Arc<Node>, _)| async move {
            let led = next_list(&node, told).await;
            Some((led.clone(), (node, Some(led))))
        };
        let lists = || stream::unfold((self.node.clone(), None), next).boxed();
        self.lists = self.caller.is_vouched().then(lists);
        None
    }

    fn poll_send(&mut self, cx: &mut Context) -> Poll<Outgoing> {
        match self.lists.as_mut().map(|it| it.poll_next_unpin(cx)) {
            Some(Poll::Ready(Some(led))) => {
                Poll::Ready(ServerMessage::Shards(Shards { led }).encode().into())
            }
            _ => Poll::Pending,
        }
    }
}
