//! Two histories of one shard in one epoch, which disks that went back unseen can bring about.
//!
//! Each may have saved edits that the other lacks, and only one can go on. The longer is not always
//! the one to keep: it may have grown on an old image while the real one was out of reach. Nor is the
//! real one: the image may have served for a month. So a recovery begins no epoch until the operator
//! has named the nodes whose history is given up.

use std::collections::BTreeSet;

use hearth_store::ShardId;

use super::Holding;
use super::stock::Stock;
use crate::NodeId;

/// A copy, and the node that has it.
type Placed<'a> = (NodeId, &'a Holding);

/// Two histories between which the operator has to choose.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fork {
    /// The shard.
    pub shard: ShardId,
    /// The nodes with the longer one.
    pub longer: BTreeSet<NodeId>,
    /// The nodes with another.
    pub shorter: BTreeSet<NodeId>,
    /// Those of them whose disks are old or are copies.
    pub old: BTreeSet<NodeId>,
}

impl Stock<'_> {
    /// The copies whose history has parted from that of `copy`.
    pub(super) fn rivals<'a>(
        &'a self,
        shard: ShardId,
        copy: Placed<'a>,
    ) -> impl Iterator<Item = Placed<'a>> {
        self.copies(shard).filter(move |it| have_parted(copy, *it))
    }

    /// Whether the operator has chosen another history than that of `copy`.
    pub(super) fn is_given_up(&self, shard: ShardId, copy: Placed) -> bool {
        let is_kept = |(node, _): Placed| !self.without.contains(&node);
        !is_kept(copy) && self.rivals(shard, copy).any(is_kept)
    }

    /// What keeps the shard from going on from its `best` copy without the operator's choice.
    pub(super) fn fork(&self, shard: ShardId, best: Placed) -> Option<Fork> {
        let mut shorter = Vec::from_iter(self.rivals(shard, best));
        shorter.retain(|(node, _)| !self.without.contains(node));
        let mut longer = Vec::from_iter(self.rivals(shard, *shorter.first()?));
        longer.retain(|it| !have_parted(best, *it));
        let nodes = |side: &[Placed]| BTreeSet::from_iter(side.iter().map(|(node, _)| *node));
        let old = longer.iter().chain(&shorter).filter(|it| is_old(**it));
        let old = BTreeSet::from_iter(old.map(|(node, _)| *node));
        Some(Fork {
            shard,
            longer: nodes(&longer),
            shorter: nodes(&shorter),
            old,
        })
    }
}

/// Whether the node has given up the identity under which it wrote this log.
fn is_old((node, copy): Placed) -> bool {
    let named = copy.members.last().and_then(|it| it.on(node));
    named.is_some_and(|id| id != copy.id)
}

fn have_parted(one: Placed, other: Placed) -> bool {
    let mut both = [one, other];
    both.sort_by_key(|(node, it)| (it.extent.committed(), is_old((*node, it)), *node));
    let [(behind_node, behind), (ahead_node, ahead)] = both;
    let (epoch, index) = behind.extent.committed();
    if one.0 == other.0 || index == 0 || epoch != ahead.extent.committed().0 {
        return false;
    }
    let rests_on = |it: &Holding, node| it.members.first().is_some_and(|it| it.rests_on(node));
    // An image from before the cluster grew may have led alone in the very terms of the real log.
    // It cannot have come this far without the growth in any other way.
    let went_alone =
        ahead.is_contradicted && rests_on(ahead, ahead_node) && !rests_on(behind, ahead_node);
    let was_contradicted = behind.is_contradicted && !rests_on(behind, behind_node);
    // A copy that is contradicted may not have applied all that it has committed.
    let have_other_roots = ahead.lacks_entries_of.contains(&behind_node)
        && (!ahead.is_contradicted || behind.lacks_entries_of.contains(&ahead_node));
    have_other_roots
        || went_alone
        || (behind.extent.agrees_with(&ahead.extent)).map_or(was_contradicted, |it| !it)
}
