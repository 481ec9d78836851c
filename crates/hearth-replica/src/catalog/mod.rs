//! The catalog: which nodes there are, which hold each shard, and which shard holds each group.
//!
//! It is the state of one small shard, which every node follows. A node's copy may lag, but a
//! group never changes shard, so what a copy says about a group stays true, and writes to existing
//! groups go on while the catalog has no majority.

mod balance;
mod book;
mod folders;
mod heritage;
mod orders;
mod plan;
mod resumption;
mod roster;
mod slowness;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

pub use balance::{CALL_OFF_S, Health, Outlook, Progress, balance, is_at_rest, reading_order};
pub use book::{Given, OrderBook};
pub use folders::FolderName;
use hearth_core::GroupId;
use hearth_store::ShardId;
pub use heritage::Heritage;
pub use orders::{Order, Orders};
pub use plan::{DEFAULT_SHARDS, MAX_SHARDS, NEIGHBOURS, Plan, PlanError};
pub use resumption::Resumption;
pub use roster::{Amendment, Duty, MAX_NODES, NodeId, NodeInfo, Objection, Policy};
use serde::{Deserialize, Serialize};
pub use slowness::{Effort, Efforts, Samples, USUAL_PERCENT};

/// How long a node may be away before others take its shards, unless the operator says otherwise.
const REPLACE_AFTER_S: u32 = 600;

/// Whether a shard can have this many replicas.
fn is_replicas(count: usize) -> bool {
    [1, 3, 5].contains(&count)
}

/// The nodes that should hold a shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// Counts the changes to this shard's placement.
    pub version: u64,
    /// The nodes. The first should lead.
    pub nodes: Vec<NodeId>,
}

/// A change to the catalog. Making one twice is the same as making it once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Fills the empty catalog, with each shard's replicas on any of the nodes.
    Found(Plan),
    /// Gives a group the shard that has fewest, unless it has one.
    AddGroup(GroupId),
    /// Changes the nodes or the policy, if the catalog is still at this revision.
    Amend(u64, Amendment),
    /// Moves a shard to 1, 3 or 5 nodes. Those that are new to it must be serving, and the version
    /// must be the next.
    Place(ShardId, Placement),
    /// Halts the host for a group that has lost entries, if the epoch is still this one.
    HaltGroup(GroupId, u64),
    /// Raises the epoch to this number, and lets a halted host go on. Only older logs hold it.
    StartEpoch(u64),
    /// Takes over a backup's groups, in the same command as the founding.
    Inherit(Heritage),
    /// Carries out the operator's order, if this is the next number. Only logs of format 1 hold it.
    Order(u64, Order),
    /// Carries out those of the operator's orders that are news.
    Orders(Vec<Given>),
    /// Begins a recovery's epoch, and lets halted groups go on. No group is added until it ends.
    Resume(Resumption),
    /// Lists those of a shard's groups that the catalog has missed.
    ListGroups(ShardId, Vec<GroupId>),
    /// Ends the recovery of this epoch, once every shard's groups are listed.
    Regrouped(u64),
    /// Gives these shards no more groups, unless that would leave none.
    GiveUp(Vec<ShardId>),
    /// The same as `Place`, and sets the shard's [lenders](Catalog::lenders).
    Move(ShardId, Placement, Vec<NodeId>),
    /// Stops the writes of a group that a restored cluster has gone on with, if the epoch is still
    /// this one.
    StopGroup(GroupId, u64),
    /// Ends the giving up of a shard that has a leader again.
    TakeBack(ShardId),
    /// The same as `AddGroup`, but takes one of these shards only if there is no other.
    AddGroupApartFrom(GroupId, Vec<ShardId>),
    /// Records a folder as a node's own, if the node [may claim](Catalog::may_claim) it.
    ClaimFolder(NodeId, FolderName),
    /// The same on the operator's word, whatever folder the node has had.
    AdoptFolder(NodeId, FolderName),
    /// The same as `Found`, with each shard's replicas in one of this many [cells](Plan::cells).
    FoundInCells(Plan, usize),
    /// The same as `Resume`, but all except these shards [keep their bodies](Catalog::keeps_bodies).
    ResumeSparing(Resumption, BTreeSet<ShardId>),
    /// Sets a node's [slowness](Catalog::slowness).
    Rate(NodeId, u64),
}

/// One node's copy of the catalog. It is empty until the node has heard of the cluster's founding.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    epoch: u64,
    revision: u64,
    policy: Policy,
    nodes: BTreeMap<NodeId, NodeInfo>,
    /// Removed nodes too.
    duties: BTreeMap<NodeId, Duty>,
    placements: BTreeMap<ShardId, Placement>,
    groups: BTreeMap<GroupId, ShardId>,
    halted: BTreeSet<GroupId>,
    orders: Orders,
    /// How many groups each data shard has.
    group_counts: Vec<u64>,
    /// The turn of each group's last suspension or resumption. Format 1 ends before it.
    turns: BTreeMap<GroupId, book::Turn>,
    /// The serial of each signing key that replaced another, and when it did.
    replaced_keys: BTreeMap<u32, book::Turn>,
    /// The last epoch in which each shard was recovered. Format 2 ends before it.
    recovered: BTreeMap<ShardId, u64>,
    is_regrouping: bool,
    given_up: BTreeSet<ShardId>,
    lenders: BTreeMap<ShardId, Vec<NodeId>>,
    stopped: BTreeSet<GroupId>,
    /// Each node's own data folder. Formats up to 5 end before it.
    folders: BTreeMap<NodeId, FolderName>,
    /// Each [`Order::LostProofs`].
    lost_proofs: BTreeMap<(u32, u32), Given>,
    /// The epoch since which every recovery has spared bodies, and the last in which one emptied each shard.
    /// Format 6 ends before it.
    sparing: Option<(u64, BTreeMap<ShardId, u64>)>,
    /// The addresses that each node has left. Format 7 ends before it.
    former_addresses: BTreeMap<NodeId, Vec<String>>,
    /// The slowness of each node that has ever been found slow.
    slowness: BTreeMap<NodeId, u64>,
    /// Each [newcomer](Catalog::is_newcomer). Format 8 ends before it.
    newcomers: BTreeSet<NodeId>,
}

impl Catalog {
    /// Whether this copy holds the founding.
    pub fn is_founded(&self) -> bool {
        self.epoch > 0
    }

    /// 1 at founding. It rises when the operator goes on after a loss.
    pub fn epoch(&self) -> u64 {
        self.epoch
    }

    /// How many amendments have been made.
    pub fn revision(&self) -> u64 {
        self.revision
    }

    /// How shards are kept.
    pub fn policy(&self) -> Policy {
        self.policy
    }

    /// Every node that has not been removed.
    pub fn nodes(&self) -> &BTreeMap<NodeId, NodeInfo> {
        &self.nodes
    }

    /// Where each shard should be, the catalog's own included.
    pub fn placements(&self) -> &BTreeMap<ShardId, Placement> {
        &self.placements
    }

    /// The nodes that a shard has moved from, and that keep it without a vote until its cached bodies
    /// have been copied.
    pub fn lenders(&self, shard: ShardId) -> &[NodeId] {
        self.lenders.get(&shard).map_or(&[], Vec::as_slice)
    }

    /// The nodes that a shard is placed on, and its lenders.
    pub fn holders(&self, shard: ShardId) -> Vec<NodeId> {
        let placed = self.placements.get(&shard).map_or(&[][..], |it| &it.nodes);
        [placed, self.lenders(shard)].concat()
    }

    /// Every group's shard.
    pub fn groups(&self) -> &BTreeMap<GroupId, ShardId> {
        &self.groups
    }

    /// The groups that were given to `shard`.
    pub fn groups_in(&self, shard: ShardId) -> impl Iterator<Item = GroupId> {
        let all = self.groups.iter();
        all.filter_map(move |(group, its)| (*its == shard).then_some(*group))
    }

    /// Whether a loss has been proved in this epoch. The host then takes no writes, confirms no
    /// read and gives no body, since any group may lack a retraction.
    pub fn is_halted(&self) -> bool {
        !self.halted.is_empty()
    }

    /// The groups that are proved to have lost entries in this epoch.
    pub fn halted(&self) -> &BTreeSet<GroupId> {
        &self.halted
    }

    /// The groups that a restored cluster has gone on with, and that take no writes here.
    pub fn stopped(&self) -> &BTreeSet<GroupId> {
        &self.stopped
    }

    /// The shards that the operator has given up for lost.
    pub fn given_up(&self) -> &BTreeSet<ShardId> {
        &self.given_up
    }

    /// Whether all of `shards` hold groups, and another that does would be left.
    pub fn could_give_up(&self, shards: &[ShardId]) -> bool {
        let all = 0..self.group_counts.len() as u16;
        let stays = |shard: ShardId| !self.given_up.contains(&shard) && !shards.contains(&shard);
        shards.iter().all(|shard| all.contains(&shard.0)) && all.map(ShardId).any(stays)
    }

    /// What the operator has barred.
    pub fn orders(&self) -> &Orders {
        &self.orders
    }

    /// The shard that holds `group`. A private channel's log is not listed, and is on its group's shard.
    pub fn shard_of(&self, group: &GroupId) -> Option<ShardId> {
        match group.is_channel() {
            true => self.groups.range(group.family()).next().map(|it| *it.1),
            false => self.groups.get(group).copied(),
        }
    }

    fn could_place(&self, shard: ShardId, new: &Placement) -> bool {
        self.placements.get(&shard).is_some_and(|old| {
            let may_hold = |node: &&NodeId| {
                old.nodes.contains(node) || self.duty(**node) == Some(Duty::Serving)
            };
            let holders: BTreeSet<_> = new.nodes.iter().filter(may_hold).collect();
            new.version == old.version + 1
                && holders.len() == new.nodes.len()
                && is_replicas(holders.len())
        })
    }

    fn found(&mut self, plan: Plan, cells: usize) {
        self.epoch = 1;
        self.placements = plan.deal(cells);
        self.group_counts = vec![0; plan.shards.into()];
        self.policy = Policy {
            // Too few nodes for three replicas is no wish for fewer.
            replicas: if plan.nodes.len() < 3 {
                3
            } else {
                plan.replicas
            },
            replace_after_s: REPLACE_AFTER_S,
        };
        self.duties = plan.nodes.keys().map(|it| (*it, Duty::Serving)).collect();
        self.nodes = plan.nodes;
    }

    fn add_group(&mut self, group: GroupId, shunned: &[ShardId]) {
        let counts = self.group_counts.iter_mut().zip((0..).map(ShardId));
        let counts = counts.filter(|(_, shard)| !self.given_up.contains(shard));
        if let Some((count, shard)) =
            counts.min_by_key(|(count, shard)| (shunned.contains(shard), **count))
        {
            *count += 1;
            self.groups.insert(group, shard);
        }
    }

    /// Whether making `change` would alter this catalog.
    pub fn lacks(&self, change: &Change) -> bool {
        match change {
            Change::Found(plan) => !self.is_founded() && plan.check().is_ok(),
            Change::FoundInCells(plan, cells) => {
                !self.is_founded()
                    && plan.check().is_ok()
                    && (1..=plan.nodes.len() / plan.replicas).contains(cells)
            }
            _ if !self.is_founded() => false,
            Change::AddGroup(group) | Change::AddGroupApartFrom(group, _) => {
                !self.is_regrouping && !self.groups.contains_key(group)
            }
            Change::TakeBack(shard) => self.given_up.contains(shard),
            Change::Rate(node, percent) => self.could_rate(*node, *percent),
            Change::ClaimFolder(node, folder) => self.may_claim(*node, *folder),
            Change::AdoptFolder(node, folder) => self.may_adopt(*node, *folder),
            Change::Amend(revision, amendment) => {
                *revision == self.revision && self.check(amendment).is_ok()
            }
            Change::Place(shard, new) => self.could_place(*shard, new),
            Change::Move(shard, new, lenders) => {
                self.could_place(*shard, new)
                    && (lenders.iter())
                        .all(|it| self.nodes.contains_key(it) && !new.nodes.contains(it))
            }
            Change::HaltGroup(group, epoch) => *epoch == self.epoch && !self.halted.contains(group),
            Change::StopGroup(group, epoch) => {
                *epoch == self.epoch && !self.stopped.contains(group)
            }
            Change::StartEpoch(epoch) => *epoch > self.epoch,
            Change::Inherit(heritage) => self.can_inherit(heritage),
            Change::Order(number, _) => *number == self.orders.count + 1,
            Change::Orders(orders) => orders.iter().any(|given| self.lacks_order(*given)),
            Change::Resume(resumption) | Change::ResumeSparing(resumption, _) => {
                resumption.epoch > self.epoch
            }
            Change::ListGroups(shard, groups) => {
                groups.iter().any(|it| self.lacks_group(*shard, it))
            }
            Change::Regrouped(epoch) => self.is_regrouping && *epoch == self.epoch,
            Change::GiveUp(shards) => {
                self.could_give_up(shards) && shards.iter().any(|it| !self.given_up.contains(it))
            }
        }
    }

    /// Makes a change. One that is made already, or is not valid, does nothing.
    pub fn apply(&mut self, change: Change) {
        if !self.lacks(&change) {
            return;
        }
        match change {
            Change::Found(plan) => self.found(plan, 1),
            Change::FoundInCells(plan, cells) => self.found(plan, cells),
            Change::AddGroup(group) => self.add_group(group, &[]),
            Change::AddGroupApartFrom(group, shunned) => self.add_group(group, &shunned),
            Change::TakeBack(shard) => drop(self.given_up.remove(&shard)),
            Change::Rate(node, percent) => drop(self.slowness.insert(node, percent)),
            Change::ClaimFolder(node, folder) | Change::AdoptFolder(node, folder) => {
                self.folders.insert(node, folder);
            }
            Change::Amend(_, amendment) => self.amend(amendment),
            Change::Place(shard, placement) => drop(self.placements.insert(shard, placement)),
            Change::Move(shard, placement, lenders) => {
                self.placements.insert(shard, placement);
                self.lenders.insert(shard, lenders);
                self.lenders.retain(|_, lenders| !lenders.is_empty());
            }
            Change::HaltGroup(group, _) => drop(self.halted.insert(group)),
            Change::StopGroup(group, _) => drop(self.stopped.insert(group)),
            Change::StartEpoch(epoch) => (self.epoch, self.halted) = (epoch, BTreeSet::new()),
            Change::Inherit(heritage) => self.inherit(heritage),
            Change::Order(_, order) => self.orders.apply(order),
            Change::Orders(orders) => orders.into_iter().for_each(|it| self.carry_out(it)),
            Change::Resume(resumption) => self.resume(resumption),
            Change::ResumeSparing(resumption, damaged) => self.resume_sparing(resumption, &damaged),
            Change::ListGroups(shard, groups) => self.list_groups(shard, groups),
            Change::Regrouped(_) => self.is_regrouping = false,
            Change::GiveUp(shards) => self.given_up.extend(shards),
        }
    }
}
