//! Writing a frozen shard, and computing its roots on the way.
//!
//! Flushes that have waited together become one layer. Each is first written to a layer in memory, on top of
//! those before it, by the code that writes a single one. So its blocks, roots and digest are the same.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use hearth_core::page::PAGE_ROWS;
use hearth_core::proof::state::{self, Leaf};
use hearth_core::{GroupId, Hash};

use super::digest::{self, GroupDigest};
use super::group::{Changes, FrozenGroup, is_full_timeline};
use super::lost_pages::{self, is_blank};
use super::rows::{GroupRow, Head, Progress};
use super::shard::Shard;
use super::space::Space;
use super::stored::{self, Stored};
use super::{keys, verdicts};
use crate::Error;
use crate::codec::{self, Take};
use crate::file::{Appender, BlockFile};
use crate::layers::{Key, Layer, LayerWriter, Merge, Rows, Span};

/// The most flushes that become one layer. Each row is compared with one of each.
const MOST_FLUSHES: usize = 128;

/// What changed in a shard between two checkpoints. Any thread may store it, while the shard goes on.
pub struct Flush {
    pub(super) shard: Arc<Shard>,
    pub(super) index: u64,
    pub(super) epoch: u64,
    pub(super) term: u64,
    pub(super) progress: Progress,
    pub(super) stops: Vec<u8>,
    pub(super) results: Hash,
    pub(super) groups: Vec<FrozenGroup>,
    pub(super) size_bytes: usize,
}

/// A checkpoint that is durable.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Flushed {
    /// Its place in the shard's replicated log.
    pub index: u64,
    /// A hash of every change so far, which all replicas should share.
    pub digest: Hash,
    /// The groups that have a new checkpoint.
    pub groups: Vec<GroupId>,
}

impl Flush {
    /// The copy that this flush belongs to.
    pub fn shard(&self) -> &Arc<Shard> {
        &self.shard
    }

    /// About how much memory stays in use until it is stored.
    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Writes one copy's `flushes`, or the first few, after the head `before`. Gives the head after each, and
    /// the draft of their layer unless all were stored already. It syncs nothing.
    pub(super) fn write_all(
        flushes: &[Self],
        before: Head,
    ) -> Result<(Vec<Head>, Option<Layer>), Error> {
        let (first, space) = (&flushes[0], &flushes[0].shard.space);
        if first.index <= before.index {
            return match first.groups.is_empty() {
                true => Ok((vec![before], None)),
                false => Err(Error::Damaged("checkpoints are out of order")),
            };
        }
        let (mut heads, mut rows) = (Vec::<Head>::new(), space.rows());
        let stored_count = rows.0.len();
        for flush in flushes.iter().take(MOST_FLUSHES) {
            let before = heads.last().copied().unwrap_or(before);
            let written = match flushes.len() {
                _ if flush.index <= before.index => break,
                1 => {
                    let write = |file| flush.write(before, &rows, file);
                    let (head, layer) = in_draft(space, flush.span(before), write)?;
                    return Ok((vec![head], Some(layer)));
                }
                _ => flush.write(before, &rows, BlockFile::in_memory()),
            };
            let (head, layer) = match written {
                // Those before it are stored, as they would have been one by one.
                Err(Error::Damaged(_)) if !heads.is_empty() => break,
                written => written?,
            };
            heads.push(head);
            rows = Arc::new(rows.with(layer));
        }
        let layers = &rows.0[stored_count..];
        let layer = in_draft(space, Merge::span_of(layers), |file| {
            let mut merge = Merge::new(layers, file)?;
            while merge.step(usize::MAX)? {}
            Ok(merge.finish()?)
        })?;
        Ok((heads, Some(layer)))
    }

    fn span(&self, before: Head) -> Span {
        Span {
            after: before.index,
            index: self.index,
        }
    }

    /// Adds its blocks to the log, and writes its rows to `file`, as a layer on top of `rows`.
    fn write(
        &self,
        before: Head,
        rows: &Arc<Rows>,
        file: BlockFile,
    ) -> Result<(Head, Layer), Error> {
        let space = &self.shard.space;
        let count = self.groups.iter().map(FrozenGroup::rows).sum::<usize>();
        let mut writer = Writer {
            space,
            rows,
            blocks: space.log_to_write()?.append(before.log),
            layer: LayerWriter::new(file, self.span(before), count as u64),
            batch: Batch::default(),
            digest: digest::begin(before.digest, self.progress.rules),
            rules: self.progress.rules,
        };
        let mut groups: Vec<_> = self.groups.iter().collect();
        groups.sort_unstable_by_key(|group| group.number);
        let mut heads = Batch::default();
        for group in groups {
            (writer.group(group, &mut heads)).inspect_err(|error| {
                if matches!(error, Error::Damaged(_)) {
                    space.culprit.set(group.id).ok();
                }
            })?;
        }
        heads.drain_into(&mut writer.layer)?;
        let head = Head {
            index: self.index,
            digest: digest::end(before.digest, writer.digest, self.progress.rules),
            progress: self.progress,
            log: writer.blocks.extent()?,
            epoch: self.epoch,
            term: self.term,
        };
        let note = [&codec::encode(&head)[..], &self.stops, &self.results.0].concat();
        Ok((head, writer.layer.finish(note)?))
    }

    /// Lets memory know what it need no longer hold, once the round that gave `head` is committed.
    pub fn stored(&self, head: Head) -> Flushed {
        let (space, commons) = (&self.shard.space, &self.shard.space.commons);
        let mut devices = space.unflushed_devices.lock();
        for group in &self.groups {
            for (number, _) in &group.changes.devices {
                devices.remove(&(space.keys(group.number), *number));
            }
        }
        devices.shrink_to_fit();
        drop(devices);
        for frozen in &self.groups {
            commons.verdicts.lock().push(frozen.verdicts.clone());
            let mut live = self.shard.live.lock();
            let group = live.groups.get_mut(&frozen.id);
            let freed_bytes = group.expect("a changed group stays").flushed(frozen);
            commons.young_bytes.fetch_sub(freed_bytes as isize, Relaxed);
        }
        let mut live = self.shard.live.lock();
        (live.head, live.flushes) = (head, live.flushes + 1);
        drop(live);
        let advanced = self
            .groups
            .iter()
            .filter(|it| !it.changes.blocks.is_empty());
        Flushed {
            index: head.index,
            digest: head.digest,
            groups: advanced.map(|group| group.id).collect(),
        }
    }
}

/// Has `write` fill a new draft, which is removed if the disk is full.
fn in_draft<T>(
    space: &Space,
    span: Span,
    write: impl FnOnce(BlockFile) -> Result<T, Error>,
) -> Result<T, Error> {
    let written = space.draft(span).map_err(Error::from).and_then(write);
    if written.as_ref().is_err_and(Error::is_disk_full) {
        space.drop_draft(span)?;
    }
    written
}

/// Rows on their way into order.
#[derive(Default)]
struct Batch {
    rows: Vec<(Key, Range<usize>)>,
    values: Vec<u8>,
}

impl Batch {
    fn put(&mut self, key: Key, value: &[u8]) {
        let start = self.values.len();
        self.values.extend_from_slice(value);
        self.rows.push((key, start..self.values.len()));
    }

    fn put_encoded(&mut self, key: Key, value: &impl serde::Serialize) {
        let start = self.values.len();
        codec::encode_into(&mut self.values, value);
        self.rows.push((key, start..self.values.len()));
    }

    /// Of two rows with one key, such as a tombstone that was set twice, the later stands.
    fn drain_into(&mut self, layer: &mut LayerWriter) -> Result<(), Error> {
        self.rows
            .sort_unstable_by(|a, b| a.0.cmp(&b.0).then(a.1.start.cmp(&b.1.start)));
        for same in self.rows.chunk_by(|a, b| a.0 == b.0) {
            let (key, value) = &same[same.len() - 1];
            layer.put(key, &self.values[value.clone()])?;
        }
        self.rows.clear();
        self.values.clear();
        Ok(())
    }
}

/// A flush's two files, as they are written.
struct Writer<'a> {
    space: &'a Space,
    /// As the flush before left them.
    rows: &'a Arc<Rows>,
    blocks: Appender,
    layer: LayerWriter,
    batch: Batch,
    digest: Hash,
    rules: u16,
}

impl Writer<'_> {
    /// Writes a group's rows, but for its head, which goes to `heads`.
    fn group(&mut self, group: &FrozenGroup, heads: &mut Batch) -> Result<(), Error> {
        let mut stored = Stored::new(self.space, self.rows.clone(), group.number);
        let (keys, changes) = (stored.keys, &group.changes);
        let before = self.space.group(self.rows, &group.id)?;
        let mut row = before.unwrap_or_else(|| GroupRow::new(group.number));
        for (did, start) in &changes.authors {
            let author = Take(&changes.author_rows[*start..]).bytes()?;
            self.batch.put(keys.author(did), author);
        }
        for block in &changes.blocks {
            let place = stored::block_row(&self.blocks.push(&block.bytes)?);
            self.batch.put_encoded(keys.block(block.last), &place);
        }
        for (number, device) in &changes.devices {
            self.batch.put_encoded(keys.device(*number), device);
        }
        if let Some(first) = changes.blocks.first() {
            if first.after()? != row.log.seq() {
                return Err(Error::Damaged("an earlier flush is missing"));
            }
            row.state_root = self.pages(&mut stored, &mut row, changes)?;
            (row.log, row.devices) = (group.log.clone(), group.devices);
            (row.upgrades, row.time_ms) = (group.upgrades.clone(), group.time_ms);
            row.rules = row.upgrades.rules_at(row.log.seq());
            heads.put_encoded(keys::group(&group.id), &row);
        }
        for (did, barred, tombstone) in &changes.tombstones {
            let key = keys.tombstone(did, barred);
            self.batch.put_encoded(key, tombstone);
        }
        for (key, row) in &changes.memos {
            self.batch.put(keys.memo(*key), row);
        }
        self.batch.drain_into(&mut self.layer)?;

        let mut digest = GroupDigest::new(self.digest, group, &row);
        let mut verdict = Vec::new();
        for (id, decided) in group.verdicts.sorted() {
            verdict.clear();
            verdicts::put(&mut verdict, decided);
            digest.add_verdict(id, &verdict);
            self.layer.put(&keys.verdict(id), &verdict)?;
        }
        if self.rules >= digest::ROWS_SINCE_RULES {
            digest.add_rows(changes);
        }
        self.digest = digest.finish();
        Ok(())
    }

    /// Adds the changed pages and the nodes above them, and returns the new root.
    fn pages(
        &mut self,
        stored: &mut Stored,
        row: &mut GroupRow,
        changes: &Changes,
    ) -> Result<Hash, Error> {
        let keys = stored.keys;
        let mut pages = changes.pages.clone();
        lost_pages::fill_blanks(stored, &mut pages, &mut row.blanks)?;
        pages.sort_unstable_by_key(|(key, _)| key.path());
        let mut leaves = Vec::with_capacity(pages.len());
        let mut bytes = Vec::with_capacity(16 << 10);
        for &(key, ref page) in &pages {
            bytes.clear();
            if !is_blank(page) {
                page.encode_into(&mut bytes);
            }
            leaves.push(Leaf::new(key, &bytes));
            stored::page_row(page, &mut bytes);
            self.batch.put(keys.page(key), &bytes);
            if is_full_timeline(page) && !is_blank(page) {
                // It is about to leave the group's memory, and readers want the newest ones most.
                let timelines = &stored.space.commons.timelines;
                timelines.insert((keys, key, PAGE_ROWS as usize), page.clone());
            }
        }
        let mut save = |place, node: &[u8]| self.batch.put(keys.node(place), node);
        state::update(stored, row.state_root, leaves, &mut save)
    }
}
