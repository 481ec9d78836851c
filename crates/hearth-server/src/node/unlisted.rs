//! Finding the groups that this node's copy of the catalog lacks, while the catalog cannot tell it.
//!
//! A node may have been away at a founding, or have lost the end of its copy in a reboot. So while its catalog is not in
//! step, it compares its groups with its own replicas and with other nodes. What it finds goes into the
//! [catalog that it obeys](super::orders), by which reads, writes and purges all find a group's shard.
//!
//! Safety: within an epoch a group never changes shard, and only a committed listing leads its edits to one. So what
//! any copy or replica of that epoch says of it is true.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use hearth_core::{GroupId, Hash};
use hearth_replica::ShardId;
use hearth_replica::catalog::{Catalog, Change};
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::{Node, Request};

const PERIOD: Duration = Duration::from_millis(500);

/// Some shards' groups, in the order of their ids.
pub(super) type Groups = Vec<(ShardId, Vec<GroupId>)>;

/// The groups that were found in one epoch.
#[derive(Default)]
pub(super) struct Unlisted {
    epoch: u64,
    groups: BTreeMap<GroupId, ShardId>,
}

/// Asks for the groups of each shard whose list has another digest than this.
#[derive(Serialize, Deserialize)]
struct OtherGroups {
    epoch: u64,
    digests: BTreeSet<(ShardId, Hash)>,
}

impl Request for OtherGroups {
    const NAME: &str = "other groups";
    type Reply = Groups;
}

impl Unlisted {
    /// Adds those that `catalog` lacks, and says whether there were any.
    pub(super) fn take(&mut self, catalog: &Catalog, epoch: u64, groups: Groups) -> bool {
        let before = self.groups.len();
        if epoch == self.epoch {
            for (shard, groups) in groups {
                let news = groups.iter().filter(|it| catalog.shard_of(it).is_none());
                self.groups.extend(news.map(|it| (*it, shard)));
            }
        }
        self.groups.len() > before
    }

    /// Lists them in a copy of the replicated catalog. A recovery lists its shards' groups by itself.
    pub(super) fn add_to(&mut self, catalog: &mut Arc<Catalog>) {
        if self.epoch != catalog.epoch() || catalog.is_regrouping() {
            (self.epoch, self.groups) = (catalog.epoch(), BTreeMap::new());
        }
        self.groups.retain(|it, _| catalog.shard_of(it).is_none());
        for (shard, groups) in by_shard(&self.groups) {
            Arc::make_mut(catalog).apply(Change::ListGroups(shard, groups));
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.groups.is_empty()
    }
}

fn by_shard(groups: &BTreeMap<GroupId, ShardId>) -> Groups {
    let mut all = BTreeMap::<_, Vec<_>>::new();
    (groups.iter()).for_each(|(group, shard)| all.entry(*shard).or_default().push(*group));
    Vec::from_iter(all)
}

fn digest(groups: &[GroupId]) -> Hash {
    Hash::of(&Vec::from_iter(groups.iter().map(|it| &it.0[..])))
}

impl OtherGroups {
    fn than(catalog: &Catalog) -> Self {
        let lists = by_shard(catalog.groups()).into_iter();
        Self {
            epoch: catalog.epoch(),
            digests: lists.map(|(shard, it)| (shard, digest(&it))).collect(),
        }
    }

    fn answer(&self, catalog: &Catalog) -> Groups {
        let mut lists = by_shard(catalog.groups());
        lists.retain(|(shard, groups)| {
            self.epoch == catalog.epoch() && !self.digests.contains(&(*shard, digest(groups)))
        });
        lists
    }
}

/// Has the node answer the others, and look for groups whenever it may lack some.
pub(super) fn start(node: &Arc<Node>) {
    let this = node.clone();
    (node.peers).on_request(move |_, asked: OtherGroups| ready(asked.answer(&this.catalog())));
    let node = node.clone();
    tokio::spawn(async move {
        loop {
            sleep(PERIOD).await;
            if !node.route(ShardId::CATALOG).is_in_step() {
                look(&node).await;
            } else if node.orders.has_unlisted() && node.confirm(ShardId::CATALOG).await.is_ok() {
                node.orders.drop_unlisted();
            }
        }
    });
}

async fn look(node: &Arc<Node>) {
    let (this, epoch) = (node.clone(), node.catalog().epoch());
    if let Ok(groups) = spawn_blocking(move || in_replicas(&this)).await {
        node.orders.take_unlisted(epoch, groups);
    }
    let mut peers = node.peers.linked();
    peers.retain(|it| node.peers.is_heard(*it));
    let peer = peers.choose(&mut rand::rng()).copied();
    let question = OtherGroups::than(&node.catalog());
    if let Some(peer) = peer
        && let Ok(groups) = node.peers.ask(peer, &question).await
    {
        node.orders.take_unlisted(question.epoch, groups);
    }
}

/// Every running node may have lost the listing, while a replica still has the group's entries.
fn in_replicas(node: &Node) -> Groups {
    let catalog = node.catalog();
    let shards = catalog.placements().keys().copied().filter(|it| {
        *it != ShardId::CATALOG && !catalog.given_up().contains(it) && node.route(*it).answers
    });
    let groups_in = |shard| {
        let head = |group| node.machine().group(shard, group)?.head();
        let mut groups = node.machine().groups(shard).ok()?;
        groups.retain(|it| catalog.shard_of(it).is_none() && head(*it).is_ok_and(|seq| seq > 0));
        Some((shard, groups))
    };
    shards.filter_map(groups_in).collect()
}
