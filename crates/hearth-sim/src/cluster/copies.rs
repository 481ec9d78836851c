//! No node removes the last copy of a committed item.
//!
//! This follows what each disk holds, from the jobs of its write-ahead log and its machine's reports.
//! Faults may take anything. But whenever a node's own step leaves it with less, all disks together
//! must still hold as much of each shard's committed history, with no gap, as they did before.

use std::collections::BTreeMap;
use std::ops::Range;

use hearth_replica::{NodeId, ShardId};
use hearth_store::disk::{Disk, MemoryDisk};
use hearth_store::wal::{Change, Wal};

use super::oracle::Tasks;

/// What one disk holds of one shard.
#[derive(Clone, Debug, Default)]
struct Held {
    flushed_index: u64,
    items: Range<u64>,
}

/// A node's disk, or with `true` the volume that it is running without.
type Holder = (NodeId, bool);

#[derive(Default)]
pub(super) struct Copies {
    all: BTreeMap<ShardId, BTreeMap<Holder, Held>>,
}

impl Copies {
    /// Takes stock of a disk that a node is starting on.
    pub(super) fn find(
        &mut self,
        node: NodeId,
        flushed: &BTreeMap<ShardId, u64>,
        disk: &MemoryDisk,
    ) {
        let image = disk.image();
        image.fail_after(None);
        let folder = image.folder("wal").expect("the image is sound");
        let (_, wal) = Wal::open(folder, u64::MAX, 0).expect("the node has just opened it");
        self.forget((node, false));
        for (shard, index) in flushed {
            self.of(node, *shard).flushed_index = *index;
        }
        for (shard, (first_index, stubs)) in &wal.logs {
            self.of(node, *shard).items = *first_index..first_index + stubs.len() as u64;
        }
    }

    /// What a node holds now counts until [`Copies::mount`], whatever it starts on meanwhile.
    pub(super) fn unmount(&mut self, node: NodeId) {
        for copies in self.all.values_mut() {
            copies.extend(
                copies
                    .get(&(node, false))
                    .cloned()
                    .map(|it| ((node, true), it)),
            );
        }
    }

    pub(super) fn mount(&mut self, node: NodeId) {
        self.forget((node, true));
    }

    fn forget(&mut self, holder: Holder) {
        for copies in self.all.values_mut() {
            copies.remove(&holder);
        }
    }

    fn of(&mut self, node: NodeId, shard: ShardId) -> &mut Held {
        let copies = self.all.entry(shard).or_default();
        copies.entry((node, false)).or_default()
    }

    /// Follows a change that a node's write-ahead log has made.
    pub(super) fn logged(&mut self, node: NodeId, change: &Change, tasks: &Tasks) {
        match change {
            Change::Append(new) => self.change(node, new.shard, tasks, |Held { items, .. }| {
                if !(items.start..=items.end).contains(&new.first_index) {
                    items.start = new.first_index;
                }
                items.end = new.first_index + new.items.len() as u64;
            }),
            Change::Compact(shard, index) => {
                self.change(node, *shard, tasks, |Held { items, .. }| {
                    items.start = items.start.max(index + 1).min(items.end);
                })
            }
            Change::Put(..) => {}
        }
    }

    /// Follows a machine that has stored, replaced or given up its state.
    pub(super) fn stored(&mut self, node: NodeId, shard: ShardId, index: u64, tasks: &Tasks) {
        self.change(node, shard, tasks, |copy| copy.flushed_index = index);
    }

    fn change(
        &mut self,
        node: NodeId,
        shard: ShardId,
        tasks: &Tasks,
        make: impl FnOnce(&mut Held),
    ) {
        let before = self.first_lost(shard, tasks);
        make(self.of(node, shard));
        let lost = self.first_lost(shard, tasks);
        assert!(
            lost >= before,
            "node {node} removed the last copy of item {lost} of shard {shard}"
        );
    }

    /// The first committed task that no disk holds, or else the highest number.
    fn first_lost(&self, shard: ShardId, tasks: &Tasks) -> u64 {
        let copies = || self.all.get(&shard).into_iter().flat_map(BTreeMap::values);
        let mut from = copies().map(|it| it.flushed_index).max().unwrap_or(0) + 1;
        while let Some((&(_, index), _)) = tasks.range((shard, from)..(shard, u64::MAX)).next() {
            match copies().find(|it| it.items.contains(&index)) {
                Some(copy) => from = copy.items.end,
                None => return index,
            }
        }
        u64::MAX
    }
}
