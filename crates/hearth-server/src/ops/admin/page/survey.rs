//! Asking every node how it stands, for one showing of the page.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use hearth_core::{GroupId, PageKey};
use hearth_replica::catalog::Catalog;
use hearth_replica::{NodeId, ShardId};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::pulse::{self, RECENT_S, Second};
use crate::metrics::Waits;
use crate::node::{Node, Request};
use crate::ops::admin::Admin;

/// A node that takes longer is shown as away.
const REPORT_WAIT: Duration = Duration::from_millis(1500);

#[derive(Serialize, Deserialize)]
struct Question {
    groups: Vec<GroupId>,
}

impl Request for Question {
    const NAME: &'static str = "status page";
    type Reply = Report;
}

/// One node's word on itself.
#[derive(Serialize, Deserialize)]
pub(super) struct Report {
    pub(super) ready: bool,
    pub(super) connections: u64,
    pub(super) free_bytes: u64,
    replicas: Vec<(ShardId, Replica)>,
    /// For each group that was asked about and is public, its name.
    names: Vec<Option<String>>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Replica {
    term: u64,
    commit_index: u64,
    leads: bool,
    answers: bool,
}

/// Has this node answer the others' questions.
pub(crate) fn answer_peers(admin: &Admin) {
    let own = admin.clone();
    admin
        .node
        .peers()
        .on_request(move |_, Question { groups }| {
            let (own, connections) = (own.clone(), own.places.occupancy().open as u64);
            async move {
                let (status, node) = (own.status().await, own.node);
                let replicas = status.replicas.iter().map(|(shard, status)| {
                    let route = node.route(*shard);
                    let replica = Replica {
                        term: status.term,
                        commit_index: status.commit_index,
                        leads: route.leader == Some(node.id()),
                        answers: route.answers,
                    };
                    (*shard, replica)
                });
                let (replicas, reader) = (replicas.collect(), node.clone());
                let names = move || groups.iter().map(|it| public_name(&reader, *it)).collect();
                Report {
                    ready: status.ready,
                    connections,
                    free_bytes: node.data().free_bytes().unwrap_or(0),
                    replicas,
                    names: tokio::task::spawn_blocking(names).await.unwrap_or_default(),
                }
            }
        });
}

#[expect(
    clippy::indexing_slicing,
    reason = "a read gives one result for each key"
)]
fn public_name(node: &Node, group: GroupId) -> Option<String> {
    let shard = node.shard_of(&group).filter(|it| node.route(*it).answers)?;
    let (_, pages) = node
        .machine()
        .group(shard, group)
        .ok()?
        .pages(&[PageKey::Core])
        .ok()?;
    let profile = &pages[0].core()?.profile;
    profile.public.then(|| profile.name.clone())
}

/// All that the page shows.
pub(super) struct Survey {
    pub(super) asked: NodeId,
    pub(super) catalog: Arc<Catalog>,
    /// Those of the nodes that answered.
    pub(super) reports: BTreeMap<NodeId, Report>,
    pub(super) shards: Vec<Shard>,
    pub(super) groups: Vec<Group>,
    pub(super) past: Vec<Option<Second>>,
    pub(super) recent_waits: Waits,
}

pub(super) struct Shard {
    pub(super) id: ShardId,
    pub(super) leader: Option<NodeId>,
    pub(super) replicas: BTreeMap<NodeId, Standing>,
    /// Entries a second.
    pub(super) rate: f64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Standing {
    Away,
    /// It may not answer yet.
    Building,
    /// It has committed this many batches fewer than the most advanced replica.
    Behind(u64),
}

pub(super) struct Group {
    pub(super) id: GroupId,
    pub(super) name: Option<String>,
    pub(super) rate: f64,
}

impl Survey {
    pub(super) async fn take(Admin { node, pulse, .. }: &Admin) -> Self {
        let (catalog, (past, recent)) = (node.catalog(), pulse.read(node).await);
        let (mut by_shard, mut by_group) = (BTreeMap::new(), BTreeMap::new());
        let mut recent_waits = Waits::default();
        for sample in recent {
            recent_waits.add(&sample.waits);
            add_up(&mut by_shard, sample.shards);
            add_up(&mut by_group, sample.groups);
        }
        let busiest = pulse::busiest(by_group.into_iter().collect());
        let question = Question {
            groups: busiest.iter().map(|(group, _)| *group).collect(),
        };
        let ask = async |peer: &NodeId| {
            let report = timeout(REPORT_WAIT, node.peers().ask(*peer, &question)).await;
            Some((*peer, report.ok()?.ok()?))
        };
        let reports = join_all(catalog.nodes().keys().map(ask)).await;
        let reports: BTreeMap<_, _> = reports.into_iter().flatten().collect();

        let rate = |count: u64| count as f64 / RECENT_S as f64;
        let groups = busiest
            .iter()
            .enumerate()
            .map(|(place, &(id, count))| Group {
                id,
                name: reports.values().find_map(|it| it.names.get(place)?.clone()),
                rate: rate(count),
            });
        let mut held = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (peer, report) in &reports {
            for (shard, replica) in &report.replicas {
                held.entry(*shard).or_default().insert(*peer, *replica);
            }
        }
        let shards = catalog.placements().iter().map(|(id, placement)| {
            let held = held.remove(id).unwrap_or_default();
            let newest = held.values().map(|it| it.commit_index).max().unwrap_or(0);
            let standing = |peer: &NodeId| match held.get(peer) {
                Some(it) if it.answers => Standing::Behind(newest - it.commit_index),
                _ if reports.contains_key(peer) => Standing::Building,
                _ => Standing::Away,
            };
            let leaders = held.iter().filter(|(_, replica)| replica.leads);
            let leader = leaders.max_by_key(|(_, it)| it.term).map(|(peer, _)| *peer);
            let nodes = placement.nodes.iter().chain(&leader);
            Shard {
                id: *id,
                leader,
                replicas: nodes.map(|peer| (*peer, standing(peer))).collect(),
                rate: rate(by_shard.get(id).copied().unwrap_or(0)),
            }
        });
        Self {
            asked: node.id(),
            groups: groups.collect(),
            shards: shards.collect(),
            catalog,
            reports,
            past,
            recent_waits,
        }
    }
}

fn add_up<K: Ord>(sums: &mut BTreeMap<K, u64>, counts: Vec<(K, u64)>) {
    for (key, count) in counts {
        *sums.entry(key).or_default() += count;
    }
}
