//! Going on in a new epoch, on the operator's word that lost data is lost for good.
//!
//! One node drives it, in three steps that every running node takes part in:
//!
//! 1. Each gives its [`Inventory`], from which one [`Recovery`] is planned.
//! 2. Each [enters](Consensus::enter_epoch) the epoch. A copy of a shard that is being recovered
//!    gives up its identity, and takes a term of the new epoch if the best copy has all that it had
//!    committed. A node enters an epoch only once, so two plans cannot both get past this.
//! 3. Each [resumes](Consensus::resume). The best copy leads alone, and takes no commands until it
//!    has gathered the others, as after a restore. The catalog goes first, because numbers may now
//!    be given again, and no node may sign them under the old epoch.
//!
//! A shard that still has its majority is left alone. If a step fails, the next recovery starts
//! from whatever it finds.

mod extent;
mod fork;
mod plan;
mod stock;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use hearth_store::ShardId;
use rand::Rng;
use serde::{Deserialize, Serialize};

pub(super) use self::extent::Extent;
pub use self::fork::Fork;
pub(super) use self::plan::Source;
pub use self::plan::{Obstacle, Recovery};
use super::members::{Members, ReplicaId};
use super::term::epoch_of;
use super::upkeep::VOUCH_MS;
use super::writer::encode;
use super::{Consensus, Leftover};
use crate::NodeId;
use crate::catalog::{Catalog, Change, FolderName};

/// All that one node holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inventory {
    cluster: Option<u64>,
    folder: FolderName,
    catalog: Catalog,
    copies: BTreeMap<ShardId, Holding>,
    /// The last epoch that it has entered since it started.
    entered_epoch: u64,
    /// Where the nodes that it knows of are dialled, its own address too. The driver fills this in.
    pub addresses: BTreeMap<NodeId, String>,
    /// The epoch of an earlier recovery, and the [rebooted](Recovery::rebooted) shards that were to go on from
    /// this node's copies in it. The driver fills this in too.
    pub found_intact: (u64, BTreeSet<ShardId>),
}

/// One node's copy of one shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Holding {
    pub(super) id: ReplicaId,
    /// The identities that it has given up only because its machine rebooted.
    pub(super) former: Vec<ReplicaId>,
    pub(super) term: u64,
    pub(super) extent: Extent,
    /// For state with no log, the term of its checkpoint, if that is known.
    pub(super) checkpoint_term: Option<u64>,
    /// The memberships that may be in effect, oldest first.
    pub(super) members: Vec<Members>,
    /// Whether it has the state that its log goes on from.
    pub(super) has_state: bool,
    /// Whether part of that cannot be read.
    pub(super) is_flawed: bool,
    /// Whether a leader's log differed from what it had committed, or it may have gone on alone.
    pub(super) is_contradicted: bool,
    /// The nodes whose copies have entries that this one's state lacks, by their groups' roots.
    pub(super) lacks_entries_of: BTreeSet<NodeId>,
}

impl Inventory {
    /// The last epoch that the node has any trace of.
    pub fn last_epoch(&self) -> u64 {
        let logs = self.copies.values().map(|copy| epoch_of(copy.term));
        logs.fold(self.catalog.epoch().max(self.entered_epoch), u64::max)
    }

    /// The shards that it has copies of.
    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.copies.keys().copied()
    }

    /// Whether it has a copy of `shard` with its groups' state.
    pub fn has_state(&self, shard: ShardId) -> bool {
        (self.copies.get(&shard)).is_some_and(|it| it.has_state && !it.extent.is_empty())
    }

    /// Whether `shard` was found intact, and has saved nothing since that is not here. It was to begin with
    /// `node` as its only voter, and that has yet to give another a vote.
    fn is_still_intact(&self, node: NodeId, shard: ShardId) -> bool {
        let (epoch, shards) = &self.found_intact;
        let is_alone = |it: &Members| it.all().all(|id| id.node() == node || !it.votes(id));
        let has_waited = |copy: &Holding| {
            epoch_of(copy.term) == *epoch
                && (epoch_of(copy.extent.end().0) < *epoch
                    || copy.members.last().is_some_and(is_alone))
        };
        shards.contains(&shard)
            && self.has_state(shard)
            && self.copies.get(&shard).is_some_and(has_waited)
    }

    /// Notes that its state of `shard` lacks entries that the copy on `other` has.
    pub fn note_lack(&mut self, shard: ShardId, other: NodeId) {
        if let Some(copy) = self.copies.get_mut(&shard) {
            copy.lacks_entries_of.insert(other);
        }
    }

    /// Whether `node` runs on another folder than its own. If `catalog` has recorded none, an empty
    /// folder is taken for another.
    fn stands_in(&self, node: NodeId, catalog: &Catalog) -> bool {
        let mut data = self.copies.range(..ShardId::CATALOG);
        match catalog.folder(node) {
            Some(own) => own != self.folder,
            None => data.all(|(_, copy)| copy.extent.is_empty()),
        }
    }

    /// The nodes that it has heard of, removed ones too.
    fn nodes(&self) -> BTreeSet<NodeId> {
        let members = self.copies.values().flat_map(|copy| &copy.members);
        let members = members.flat_map(Members::all).map(ReplicaId::node);
        let listed = self.catalog.nodes().keys().chain(self.addresses.keys());
        members.chain(listed.copied()).collect()
    }
}

impl Consensus {
    /// Takes the term of each shard's flushed state. It shows whether the state came from the log
    /// beside it, and dates one whose log is lost. Call it right after [`Consensus::open`].
    pub fn date_state(&mut self, terms: BTreeMap<ShardId, u64>) {
        self.host.flushed_terms = terms;
        for replica in self.replicas.values_mut() {
            replica.check_origin(&mut self.host);
            replica.date_checkpoint(&mut self.host);
        }
    }

    /// What this node holds. Gives `None` just after a start, while peers may yet show that its
    /// disk is old.
    pub fn inventory(&mut self) -> Option<Inventory> {
        if self.host.now_ms > VOUCH_MS {
            self.forgo_grant();
        }
        let kept = self
            .leftovers
            .iter()
            .filter(|it| matches!(it.1, Leftover::Kept(..)));
        for shard in Vec::from_iter(kept.map(|(shard, _)| *shard)) {
            self.hold(shard);
        }
        let copies = self.replicas.iter().filter_map(|(shard, it)| {
            let mut copy = it.holding()?;
            copy.former.retain(|_| !self.host.is_copy);
            Some((*shard, copy))
        });
        (self.host.vouched || self.host.now_ms > VOUCH_MS).then(|| Inventory {
            cluster: self.record.cluster,
            folder: self.folder(),
            catalog: self.host.catalog.outline(),
            copies: copies.collect(),
            entered_epoch: self.entered_epoch,
            addresses: BTreeMap::new(),
            found_intact: Default::default(),
        })
    }

    /// The commands in this node's log of a shard that it does not know to be committed.
    pub fn uncommitted(&self, shard: ShardId) -> Vec<Bytes> {
        let replica = self.replicas.get(&shard);
        replica.map(|it| it.uncommitted()).unwrap_or_default()
    }

    /// Takes the second step of `recovery`. Says no, and does nothing, if this node has seen that
    /// epoch or a later one, or no longer has a copy that a shard is to go on from.
    pub fn enter_epoch(&mut self, recovery: &Recovery) -> bool {
        let (epoch, node) = (recovery.epoch(), self.host.node);
        let mut own = recovery.sources.iter().filter(|(_, it)| it.node == node);
        let has_copies = own.all(|(shard, source)| match self.replicas.get(shard) {
            Some(replica) => replica.is_still(&source.extent),
            None => source.extent.is_empty() && !self.leftovers.contains_key(shard),
        });
        if !has_copies || self.inventory().is_none_or(|it| it.last_epoch() >= epoch) {
            return false;
        }
        self.entered_epoch = epoch;
        self.drop_ticket();
        for (shard, source) in &recovery.sources {
            if source.node == node {
                self.hold(*shard);
            }
            if let Some(replica) = self.replicas.get_mut(shard) {
                replica.enter_epoch(&mut self.host, epoch, source);
                self.touched.insert(*shard);
            }
        }
        true
    }

    /// Takes the last step of `recovery`, once every node has entered its epoch. Call it until it
    /// says that this node has done its part.
    pub fn resume(&mut self, recovery: &Recovery) -> bool {
        let epoch = recovery.epoch();
        if self.entered_epoch != epoch {
            return false;
        }
        self.do_without_witnesses();
        let change = || match recovery.spares_bodies {
            true => Change::ResumeSparing(recovery.resumption.clone(), recovery.damaged()),
            false => Change::Resume(recovery.resumption.clone()),
        };
        let has_begun = self.host.catalog.epoch() >= epoch;
        if !has_begun && !recovery.sources.contains_key(&ShardId::CATALOG) {
            self.change_catalog(change());
        }
        let mut is_done = has_begun;
        for (shard, source) in &recovery.sources {
            let is_catalog = *shard == ShardId::CATALOG;
            if source.node != self.host.node || !(is_catalog || has_begun) {
                continue;
            }
            let Some(replica) = self.replicas.get_mut(shard) else {
                return false;
            };
            if replica.has_items_of(epoch) {
                continue;
            }
            is_done = false;
            if replica.lead_alone(&mut self.host, epoch, source.placement.clone()) && is_catalog {
                let founding = recovery.founding.clone().map(Change::Found);
                let changes = Vec::from_iter(founding.into_iter().chain([change()]));
                replica.enqueue(&mut self.host, encode(&changes), None);
                // The cluster's name is kept with the logs, and so may be lost with them.
                if self.record.cluster.is_none() {
                    self.record.cluster = Some(self.host.rng.random());
                    self.begin_run();
                }
            }
            self.touched.insert(*shard);
        }
        is_done
    }
}
