//! What the operator is told when a recovery would give something up, or cannot begin.

use std::collections::BTreeSet;

use hearth_core::GroupId;
use hearth_replica::consensus::{Fork, Obstacle};
use hearth_replica::{NodeId, ShardId};

/// The most groups that are named in one message.
const NAMED_GROUPS: usize = 1000;

pub(super) const ON_IMAGES: &str = "nodes have rebooted, and cannot tell that from old images of them \
    being put back. If none was, add --images no, and each shard that has most of its disks keeps its \
    texts and files. If any was, add --images yes, which erases them all, since a retraction may be lost";

fn list<T: ToString>(items: impl IntoIterator<Item = T>, between: &str) -> String {
    Vec::from_iter(items.into_iter().map(|it| it.to_string())).join(between)
}

pub(super) fn name_groups(groups: &BTreeSet<GroupId>) -> String {
    let named = list(groups.iter().take(NAMED_GROUPS), ", ");
    match groups.len().saturating_sub(NAMED_GROUPS) {
        0 => named,
        more => format!("{named} and {more} more"),
    }
}

pub(super) fn on_obstacle(obstacle: Obstacle) -> String {
    match obstacle {
        Obstacle::Away(nodes) => format!(
            "a node that is away may hold more than the others. Try again after starting, on an \
             empty data folder if need be, these nodes: {}. To give up whatever only they hold, or \
             if their tokens were never used, add --without {}",
            list(&nodes, ", "),
            list(&nodes, ",")
        ),
        Obstacle::Forked(forks) => list(forks.into_iter().map(on_fork), ".\n"),
        Obstacle::TooFew => "too few nodes are running for a majority; start more of them, on \
                             empty data folders if need be"
            .into(),
        Obstacle::Mixed => "a node runs on another cluster's data folder; its log says so".into(),
        Obstacle::Empty => "every running node's data folder is empty; start a node that kept its \
                            disk, or restore a backup"
            .into(),
    }
}

fn on_fork(fork: Fork) -> String {
    let [longer, shorter, old] = [fork.longer, fork.shorter, fork.old].map(|it| list(it, ","));
    let old = match old.is_empty() {
        true => "No disk is known to be old".into(),
        false => format!("These nodes' disks are old, or are copies: {old}"),
    };
    format!(
        "shard {} has two histories, and each may have saved edits that the other lacks. {old}. \
         Leave the nodes running, and add --without {longer} to give up the longer history, or \
         --without {shorter} to give up the shorter",
        fork.shard
    )
}

pub(super) fn on_groups(groups: &BTreeSet<GroupId>) -> String {
    format!(
        "the best copies that are left show nothing of these groups: {}. If a node has run on \
         another data folder, put that back, or restore a backup. To go on without them until their \
         members bring them back, add --without-groups",
        name_groups(groups)
    )
}

pub(super) fn on_backup(shards: &BTreeSet<ShardId>) -> String {
    format!(
        "a backup has more of these shards than the running nodes have: {}. Restore that backup \
         instead. To give up what only it holds, add --without-backup",
        list(shards, ", ")
    )
}

pub(super) fn on_orders(nodes: &BTreeSet<NodeId>) -> String {
    format!(
        "no record of your orders is here, and these nodes are away or have lost theirs: {}. A purge, \
         suspension, removal or revocation that the others missed would be undone. Name the record \
         with --authority or --orders, or add --without-orders and give those orders again",
        list(nodes, ", ")
    )
}

pub(super) fn on_restore(epoch: u64) -> String {
    format!(
        "another cluster of this host has begun a later epoch than these nodes'. If members used it, add --was-real \
         {epoch}, which gives up what only it and its backups hold, and erases all texts and files here, since \
         some may have been retracted there. If nobody used it, add --was-trial {epoch}"
    )
}
