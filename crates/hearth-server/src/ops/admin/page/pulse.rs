//! The last minutes of the whole cluster's writing.
//!
//! Once a second, a node that had work sends a sample of it to a few *keepers*. Each adds them up, so the
//! plots keep the share of a node that has died, and an idle cluster sends nothing.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use foldhash::HashMap;
use futures_util::future::join_all;
use hearth_core::GroupId;
use hearth_replica::catalog::MAX_SHARDS;
use hearth_replica::machine::Applied;
use hearth_replica::{NodeId, ShardId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::metrics::{LIVE_WAIT, Waits};
use crate::node::{Message, Node, Observer, Request};

/// How far back the plots go.
pub(super) const PAST_S: u64 = 300;
/// How far back the tables' rates go.
pub(super) const RECENT_S: u64 = 10;
/// How many groups a sample, and the page, names.
pub(super) const BUSIEST: usize = 10;
/// The keepers are this many nodes, with the lowest numbers.
const KEEPERS: usize = 5;
/// How long another node waits for a keeper.
const KEEPER_WAIT: Duration = Duration::from_secs(1);

/// One second's work.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Sample {
    /// Since 1970.
    second: u64,
    /// The entries of each shard that the sender led.
    pub(super) shards: Vec<(ShardId, u64)>,
    /// Those of its busiest groups.
    pub(super) groups: Vec<(GroupId, u64)>,
    pub(super) waits: Waits,
}

impl Message for Sample {
    const NAME: &'static str = "pulse";
}

/// All nodes' samples of one second, added up.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Second {
    pub(super) saved: u64,
    pub(super) waits: Waits,
}

/// Each known one of the last [`PAST_S`] seconds, oldest first, and the recent samples.
type Reading = (Vec<Option<Second>>, Vec<Sample>);

#[derive(Serialize, Deserialize)]
struct Read;

impl Request for Read {
    const NAME: &'static str = "read pulse";
    type Reply = Reading;
}

#[derive(Default)]
struct Past {
    seconds: BTreeMap<u64, Second>,
    /// The samples that the tables are made from.
    recent: Vec<Sample>,
    /// Nothing is known of the time before this second.
    started: u64,
}

pub(crate) struct Pulse {
    /// For each shard, each group's entries in this second. A shard is applied by one thread, so its
    /// lock is contended once a second at most.
    counts: Vec<Mutex<HashMap<GroupId, u64>>>,
    past: Mutex<Past>,
}

impl Observer for Pulse {
    #[expect(
        clippy::indexing_slicing,
        reason = "there is one for every possible shard"
    )]
    fn applied(&self, shard: ShardId, applied: &Applied) {
        let mut counts = self.counts[usize::from(shard.0)].lock();
        for (group, entries) in &applied.groups {
            *counts.entry(*group).or_default() += entries.entries().len() as u64;
        }
    }
}

impl Pulse {
    /// It must be called inside the server's runtime, before the node starts.
    pub(crate) fn start(node: &Arc<Node>) -> Arc<Self> {
        let pulse = Arc::new(Self {
            counts: (0..MAX_SHARDS).map(|_| Mutex::default()).collect(),
            past: Mutex::default(),
        });
        pulse.past.lock().started = now().as_secs();
        let keeper = pulse.clone();
        (node.peers()).on_request(move |_, Read| std::future::ready(keeper.read_own()));
        let hearer = pulse.clone();
        node.peers().on_message(move |_, sample| hearer.add(sample));
        tokio::spawn(pulse.clone().keep_sampling(node.clone()));
        pulse
    }

    async fn keep_sampling(self: Arc<Self>, node: Arc<Node>) {
        loop {
            let began = now();
            let rest = Duration::from_secs(began.as_secs() + 1) - began;
            tokio::time::sleep(rest).await;
            let sample = self.take_sample(&node, began.as_secs());
            let keepers = keepers(&node);
            if !keepers.contains(&node.id()) {
                self.past.lock().started = now().as_secs();
            }
            if !sample.shards.is_empty() || !sample.waits.is_empty() {
                node.peers().send_to_all(keepers, &sample);
            }
        }
    }

    /// Every replica counts, and only the leader's count is kept.
    fn take_sample(&self, node: &Node, second: u64) -> Sample {
        let (mut shards, mut groups) = (Vec::new(), Vec::new());
        for (shard, counts) in (0..).map(ShardId).zip(&self.counts) {
            let counts = std::mem::take(&mut *counts.lock());
            if !counts.is_empty() && node.route(shard).leader == Some(node.id()) {
                shards.push((shard, counts.values().sum()));
                groups.extend(counts);
            }
        }
        Sample {
            second,
            shards,
            groups: busiest(groups),
            waits: LIVE_WAIT.take(),
        }
    }

    fn add(&self, sample: Sample) {
        let (past, end) = (&mut *self.past.lock(), last_second());
        let second = past.seconds.entry(sample.second).or_default();
        second.saved += sample.shards.iter().map(|(_, saved)| saved).sum::<u64>();
        second.waits.add(&sample.waits);
        past.recent.push(sample);
        // A peer's clock may be wrong either way.
        past.seconds
            .retain(|second, _| second.abs_diff(end) <= PAST_S);
        past.recent.retain(|it| it.second.abs_diff(end) <= RECENT_S);
    }

    /// This node's reading if it is a keeper, and otherwise that of the keeper that knows most.
    pub(super) async fn read(&self, node: &Node) -> Reading {
        let mut keepers = keepers(node);
        let is_keeper = keepers.contains(&node.id());
        keepers.retain(|it| !is_keeper && node.peers().is_heard(*it));
        let ask = |keeper| timeout(KEEPER_WAIT, node.peers().ask(keeper, &Read));
        let readings = join_all(keepers.into_iter().map(ask)).await;
        let readings = readings.into_iter().flatten().flatten();
        let best = readings.max_by_key(|(seconds, _)| seconds.iter().flatten().count());
        best.unwrap_or_else(|| self.read_own())
    }

    fn read_own(&self) -> Reading {
        let (past, end) = (self.past.lock(), last_second());
        let last = |count| (end + 1).saturating_sub(count)..=end;
        let second = |it| past.seconds.get(&it).cloned().unwrap_or_default();
        let seconds = last(PAST_S).map(|it| (it >= past.started).then(|| second(it)));
        let recent = past
            .recent
            .iter()
            .filter(|it| last(RECENT_S).contains(&it.second));
        (seconds.collect(), recent.cloned().collect())
    }
}

fn keepers(node: &Node) -> Vec<NodeId> {
    node.all_known().into_iter().take(KEEPERS).collect()
}

/// The groups with the highest counts, highest first.
pub(super) fn busiest(mut groups: Vec<(GroupId, u64)>) -> Vec<(GroupId, u64)> {
    groups.sort_unstable_by_key(|&(group, count)| (Reverse(count), group));
    groups.truncate(BUSIEST);
    groups
}

fn now() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// The newest second whose samples have had time to arrive.
fn last_second() -> u64 {
    now().saturating_sub(Duration::from_millis(1250)).as_secs()
}
