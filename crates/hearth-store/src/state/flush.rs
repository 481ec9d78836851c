//! Making a frozen shard durable, and computing its roots on the way.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use hearth_core::page::PAGE_ROWS;
use hearth_core::proof::state::{self, Leaf};
use hearth_core::{GroupId, Hash};

use super::group::{Changes, FrozenGroup, is_full_timeline};
use super::rows::{GroupRow, Head, Progress, SpaceRow};
use super::shard::Shard;
use super::stored::{self, Stored};
use super::{keys, verdicts};
use crate::log::file::Appendix;
use crate::tables::{Batch, Table};
use crate::{Error, codec};

/// What changed in a shard between two checkpoints. Any thread may run it, while the shard goes on.
pub struct Flush {
    pub(super) shard: Arc<Shard>,
    pub(super) index: u64,
    pub(super) progress: Progress,
    pub(super) groups: Vec<FrozenGroup>,
    pub(super) size_bytes: usize,
}

/// A checkpoint that is durable.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Flushed {
    /// Its place in the shard's replicated log.
    pub index: u64,
    /// A hash of every verdict and every root so far, which all replicas should share.
    pub digest: Hash,
    /// The groups that have a new checkpoint.
    pub groups: Vec<GroupId>,
}

impl Flush {
    /// The copy that this flush belongs to.
    pub fn shard(&self) -> &Arc<Shard> {
        &self.shard
    }

    /// About how much memory stays in use until it has run.
    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Stores it all, or after a crash none of it.
    pub fn run(self) -> Result<Flushed, Error> {
        let shard = self.shard.clone();
        let flushed = shard.space.guard(|| self.store());
        if flushed.is_err() {
            // The next flush would be stored without this one's changes.
            shard.condemn("a flush failed");
        }
        flushed
    }

    fn store(mut self) -> Result<Flushed, Error> {
        let (shard, space) = (&*self.shard, &self.shard.space);
        let before = shard.head();
        let mut writer = Writer {
            batch: Batch::default(),
            blocks: Appendix::new(before.log_bytes),
            digest: before.digest,
            rules: self.progress.rules,
        };
        let mut advanced = Vec::new();
        self.groups.sort_unstable_by_key(|group| group.number);
        for group in &mut self.groups {
            if !group.changes.blocks.is_empty() {
                advanced.push(group.id);
            }
            writer.group(&mut space.stored(group.number), group)?;
        }
        let head = Head {
            index: self.index,
            digest: writer.digest,
            progress: self.progress,
            log_bytes: writer.blocks.end(),
        };
        let row = codec::encode(&SpaceRow::Shard(shard.id, head));
        writer
            .batch
            .put(Table::Groups, &keys::space(space.number), &row);
        space.file.append(&writer.blocks)?;
        space.commons.tables.commit(&writer.batch)?;

        let mut devices = space.unflushed_devices.lock();
        for group in &self.groups {
            for (number, _) in &group.changes.devices {
                devices.remove(&(space.keys(group.number), *number));
            }
        }
        devices.shrink_to_fit();
        drop(devices);
        let mut live = shard.live.lock();
        let mut freed_bytes = 0;
        for frozen in &self.groups {
            let group = live.groups.get_mut(&frozen.id);
            freed_bytes += group.expect("a changed group stays").flushed(frozen);
        }
        space
            .commons
            .young_bytes
            .fetch_sub(freed_bytes as isize, Relaxed);
        (live.head, live.flushes) = (head, live.flushes + 1);
        Ok(Flushed {
            index: head.index,
            digest: head.digest,
            groups: advanced,
        })
    }
}

/// A flush's writes, as they are gathered.
struct Writer {
    batch: Batch,
    blocks: Appendix,
    digest: Hash,
    rules: u16,
}

impl Writer {
    fn group(&mut self, stored: &mut Stored, group: &mut FrozenGroup) -> Result<(), Error> {
        let (keys, changes) = (stored.keys, &mut group.changes);
        let before = stored.space.group(&*stored.rows, &group.id)?;
        let mut row = before.unwrap_or_else(|| GroupRow::new(group.number));
        if let Some(first) = changes.blocks.first() {
            if first.after()? != row.log.seq() {
                return Err(Error::Damaged("an earlier flush is missing"));
            }
            row.state_root = self.pages(stored, row.state_root, changes)?;
            (row.log, row.devices, row.rules) = (group.log.clone(), group.devices, self.rules);
            let key = keys::group(keys.space, &group.id);
            self.batch.put(Table::Groups, &key, &codec::encode(&row));
        }
        for block in std::mem::take(&mut changes.blocks) {
            let place = stored::block_row(&self.blocks.push(&block.bytes));
            self.batch
                .put(Table::Blocks, &keys.block(block.last), &place);
        }
        for (did, author) in &changes.authors {
            self.batch.put(Table::Groups, &keys.author(did), author);
        }
        for (number, device) in &changes.devices {
            self.batch
                .put(Table::Groups, &keys.device(*number), &codec::encode(device));
        }
        // A tombstone can be set twice, and the later stands.
        let tombstones = changes.tombstones.iter();
        let tombstones: BTreeMap<_, _> = tombstones
            .map(|(did, barred, set)| ((did, barred), set))
            .collect();
        for ((did, barred), tombstone) in tombstones {
            self.batch.put(
                Table::Groups,
                &keys.tombstone(did, barred),
                &codec::encode(tombstone),
            );
        }

        changes
            .verdicts
            .sort_unstable_by_key(|(id, _)| verdicts::order(id));
        let mut decided = Vec::with_capacity(changes.verdicts.len() * 40);
        verdicts::write(&mut decided, &changes.verdicts);
        let roots = [row.log.root(), row.state_root];
        self.digest = Hash::of(&[
            &self.digest.0,
            &group.id.0,
            &roots[0].0,
            &roots[1].0,
            &decided,
        ]);

        verdicts::add(stored, &changes.verdicts, &mut self.batch)
    }

    /// Writes the changed pages and the nodes above them, and returns the new root.
    fn pages(
        &mut self,
        stored: &mut Stored,
        root: Hash,
        changes: &mut Changes,
    ) -> Result<Hash, Error> {
        let keys = stored.keys;
        let mut pages = std::mem::take(&mut changes.pages);
        pages.sort_unstable_by_key(|(key, _)| key.path());
        let mut leaves = Vec::with_capacity(pages.len());
        let mut bytes = Vec::with_capacity(16 << 10);
        // Each page is let go at once, so that the next edit to it need not copy it.
        for (key, page) in pages {
            bytes.clear();
            page.encode_into(&mut bytes);
            leaves.push(Leaf::new(key, &bytes));
            stored::page_row(&page, &mut bytes);
            self.batch.put(Table::Pages, &keys.page(key), &bytes);
            if is_full_timeline(&page) {
                // It is about to leave the group's memory, and readers want the newest ones most.
                let timelines = &stored.space.commons.timelines;
                timelines.insert((keys, key, PAGE_ROWS as usize), page);
            }
        }
        let mut save = |place, node: &[u8]| self.batch.put(Table::Pages, &keys.node(place), node);
        state::update(stored, root, leaves, &mut save)
    }
}
