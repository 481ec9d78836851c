//! Telling a client where the nodes are, and which of them would serve it better.
//!
//! Any node takes any request, so this only saves a hop. It does nothing in a cluster whose nodes
//! have no URLs, and looks at a connection only when that has sent something.
//!
//! A client that only pings is also told if this node is cut off, which it could not notice. Any
//! client is told if this node crawls, since it could not tell that from a busy cluster.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use hearth_core::wire::{Beat, ClientMessage, ServerMessage, Servers};
use hearth_core::{GroupId, cbor};
use hearth_replica::NodeId;
use hearth_replica::catalog::{Catalog, Duty};
use rand::seq::SliceRandom;
use serde::Deserialize;

use crate::api::{Outgoing, Part};
use crate::node::Node;

/// By then a client has shown which groups it uses.
const FIRST_LOOK: Duration = Duration::from_secs(1);
const LOOK_PERIOD: Duration = Duration::from_secs(5);
/// A client is judged by this many of its groups at most.
const GROUPS: usize = 32;
/// The most submissions that are looked into between two looks.
const SAMPLES: u8 = 4;

pub(crate) struct Guide {
    node: Arc<Node>,
    next_look: Instant,
    /// The catalog's revision, when the client was last told of it.
    told: Option<u64>,
    /// Whether the cluster has URLs.
    is_on: bool,
    groups: BTreeSet<GroupId>,
    samples: u8,
    unsent: Option<Vec<u8>>,
    /// The last ping that came while the node was cut off.
    cut_off: Option<Beat>,
    /// When the client may next be told that the node is slow.
    next_warning: Instant,
}

impl Guide {
    pub(crate) fn new(node: Arc<Node>) -> Self {
        let mut guide = Self {
            node,
            next_look: Instant::now() + FIRST_LOOK,
            told: None,
            is_on: false,
            groups: BTreeSet::new(),
            samples: 0,
            unsent: None,
            cut_off: None,
            next_warning: Instant::now(),
        };
        guide.look(false);
        guide
    }

    fn look(&mut self, may_advise: bool) {
        let catalog = self.node.catalog();
        let urls: Vec<_> = catalog
            .with_duty(Duty::Serving)
            .filter_map(|it| url(&catalog, it))
            .collect();
        let was_on = std::mem::replace(&mut self.is_on, !urls.is_empty());
        if !self.is_on && !was_on {
            return;
        }
        let better = may_advise.then(|| self.better(&catalog)).flatten();
        let is_news = self.told.replace(catalog.revision()) != Some(catalog.revision());
        if is_news || better.is_some() {
            self.unsent = Some(
                ServerMessage::Servers(Servers {
                    urls,
                    better,
                    pool: false,
                })
                .encode(),
            );
        }
        self.samples = SAMPLES;
    }

    /// A node that holds a third more of the client's groups than this, or any if this is leaving.
    fn better(&self, catalog: &Catalog) -> Option<String> {
        let shards = self.groups.iter().filter_map(|it| catalog.shard_of(it));
        let holders: Vec<_> = shards.map(|it| &catalog.placements()[&it].nodes).collect();
        let held = |node: &NodeId| holders.iter().filter(|it| it.contains(node)).count();
        let is_serving = |node: &NodeId| catalog.duty(*node) == Some(Duty::Serving);
        let mut others = self.node.peers().linked();
        others.retain(|node| is_serving(node) && catalog.nodes()[node].url.is_some());
        others.shuffle(&mut rand::rng());
        let (best, me) = (others.into_iter().max_by_key(held)?, self.node.id());
        let gain = held(&best).saturating_sub(held(&me));
        let is_better = !is_serving(&me) || gain > 0 && gain * 3 >= holders.len();
        url(catalog, best).filter(|_| is_better)
    }

    fn note(&mut self, message: &ClientMessage) {
        #[derive(Deserialize)]
        struct Run {
            group: GroupId,
        }

        match message {
            ClientMessage::Unfollow(unfollow) => drop(self.groups.remove(&unfollow.group)),
            _ if self.groups.len() >= GROUPS => {}
            ClientMessage::Follow(follow) => drop(self.groups.insert(follow.group)),
            ClientMessage::Submit(submit) if self.samples > 0 => {
                self.samples -= 1;
                // A backlog ends, and is best checked wherever it happens to arrive.
                let run = (submit.runs.first().filter(|it| !it.backlog))
                    .and_then(|it| cbor::decode::<Run>(&it.run).ok());
                self.groups.extend(run.map(|run| run.group));
            }
            _ => {}
        }
    }
}

fn url(catalog: &Catalog, node: NodeId) -> Option<String> {
    catalog.nodes().get(&node)?.url.clone()
}

impl Part for Guide {
    fn receive(&mut self, message: ClientMessage) -> Option<ClientMessage> {
        if self.is_on {
            self.note(&message);
        }
        if let ClientMessage::Ping(beat) = &message {
            self.cut_off = self.node.is_cut_off().then(|| beat.clone());
        }
        let now = Instant::now();
        if now >= self.next_look {
            self.next_look = now + LOOK_PERIOD;
            // A move costs a handshake and a second copy of all that is unanswered.
            self.look(!self.node.pressure.is_on());
        }
        if self.unsent.is_none() && now >= self.next_warning && self.node.is_slow.load(Relaxed) {
            self.next_warning = now + LOOK_PERIOD;
            self.unsent = Some(ServerMessage::Slow(Beat { token: 0 }).encode());
        }
        Some(message)
    }

    fn poll_send(&mut self, _: &mut Context) -> Poll<Outgoing> {
        let cut_off = || Some(ServerMessage::CutOff(self.cut_off.take()?).encode());
        (self.unsent.take().or_else(cut_off)).map_or(Poll::Pending, |it| Poll::Ready(it.into()))
    }
}
