//! The write-ahead log: one row of files for all of a node's shards, so that its syncs serve all.
//!
//! It holds each shard's items, and a few small values such as votes. Work comes as [`Job`]s, one
//! at a time; whatever piles up during one sync goes into the next job. A job is one checksummed
//! frame, so it is kept whole or not at all.
//!
//! Frames fill numbered segments. Each segment opens with a copy of all values, so an old one is
//! needed only for its items. Once most of those are compacted, the few shards that still have
//! some there are written again at the end, and it is given up: no idle shard pins a segment.
//! Its file becomes a later segment's, since removing one would hold up every edit for tens of
//! milliseconds.
//!
//! Only the places of items are in memory. Their content is read, and checked, on request.

#![cfg_attr(
    not(test),
    deny(
        clippy::expect_used,
        clippy::indexing_slicing,
        clippy::panic,
        clippy::string_slice,
        clippy::unreachable,
        clippy::unwrap_used
    )
)]

mod contents;
mod frame;
mod job;
mod mark;
mod recovery;
mod scrub;
#[cfg(test)]
mod tests;
mod trace;

use std::io::{self, ErrorKind};
use std::sync::Arc;

use bytes::Bytes;
use contents::Place;
use frame::Frame;
pub use job::{
    Change, Condition, Done, Error, Gap, Item, Items, Job, Load, Recovered, Stub, Unreadable,
};
use mark::Mark;
use recovery::Files;
pub use recovery::is_set_aside;
use trace::{LiveTracer, Tracer};
pub use trace::{TRACE_NAME, Trace};

use crate::disk::{Disk, File};

/// The size of a segment on a real disk.
pub const SEGMENT_BYTES: u64 = 32 << 20;
/// How many files wait to be used again. Checkpoints free several segments at once.
const SPARES: usize = 4;
/// The key of the last anchor, which follows the number of its own frame.
const ANCHOR: u32 = u32::MAX;

/// The open write-ahead log. Its calls block on the disk.
pub struct Wal {
    disk: Arc<dyn Disk>,
    files: Files,
    segment_bytes: u64,
    /// The fingerprint that the mark's file has now.
    fingerprint: u128,
    /// The segments that were given up and whose files remain. Recovery removes those.
    spares: Vec<u64>,
    /// Holds the frame being written.
    buffer: Vec<u8>,
    tracers: Vec<Tracer>,
    live_tracer: Option<LiveTracer>,
    /// The segment and offset that the scrub has reached.
    scrubbed: (u64, u64),
    /// Whether its present pass reads from the device, and the steps since the last such pass began.
    is_deep: bool,
    steps_since_deep: u32,
}

struct Segment {
    number: u64,
    file: Box<dyn File>,
    size_bytes: u64,
}

impl Segment {
    fn name(number: u64) -> String {
        format!("{number:012}.wal")
    }

    fn number_of(name: &str) -> Option<u64> {
        let number = name.strip_suffix(".wal")?.parse().ok()?;
        (Self::name(number) == name).then_some(number)
    }
}

impl Wal {
    /// Opens the log in a folder of its own, or starts one with `salt`, which should be random.
    /// Damage is no error here: [`Recovered::condition`] reports it.
    pub fn open(
        disk: Arc<dyn Disk>,
        segment_bytes: u64,
        salt: u32,
    ) -> Result<(Self, Recovered), Error> {
        let (files, condition) = match recovery::recover(&*disk) {
            Ok(Some(files)) => (files, Condition::Intact),
            Ok(None) => (Files::new(salt), Condition::Empty),
            Err(Error::Damaged(what)) => {
                recovery::set_aside(&*disk)?;
                (Files::new(salt), Condition::Damaged(what))
            }
            Err(error) => return Err(error),
        };
        Self::with(disk, segment_bytes, files, condition)
    }

    /// Gives up a log that has just been opened, as [`Condition::Damaged`], and starts one with `salt`.
    pub fn set_aside(self, what: String, salt: u32) -> Result<(Self, Recovered), Error> {
        recovery::set_aside(&*self.disk)?;
        let condition = Condition::Damaged(what);
        Self::with(self.disk, self.segment_bytes, Files::new(salt), condition)
    }

    fn with(
        disk: Arc<dyn Disk>,
        segment_bytes: u64,
        mut files: Files,
        mut condition: Condition,
    ) -> Result<(Self, Recovered), Error> {
        let fingerprint = match &files.mark_file {
            Some(file) => file.fingerprint()?,
            None => files.mark.fingerprint,
        };
        if fingerprint != files.mark.fingerprint {
            condition = Condition::Copied;
        }
        let logs = files.contents.logs.iter().map(|(shard, log)| {
            let stubs = log.places.iter().map(|place| place.stub).collect();
            (*shard, (log.first_index, stubs))
        });
        let recovered = Recovered {
            condition,
            gap: files.gap.take(),
            values: files.contents.values.clone(),
            logs: logs.collect(),
        };
        let wal = Self {
            disk,
            files,
            segment_bytes,
            fingerprint,
            spares: Vec::new(),
            buffer: Vec::new(),
            tracers: Vec::new(),
            live_tracer: None,
            scrubbed: (0, 0),
            is_deep: false,
            steps_since_deep: 0,
        };
        Ok((wal, recovered))
    }

    /// Keeps each job's [`Job::trace`] in all `folders` from now on, and gives those that are there.
    pub fn keep_trace(&mut self, folders: Vec<Arc<dyn Disk>>) -> Vec<Trace> {
        self.tracers = folders.into_iter().map(Tracer::new).collect();
        self.tracers.iter().filter_map(Tracer::read).collect()
    }

    /// The same for the live trace in `file`, which must be in memory.
    pub fn keep_live_trace(&mut self, file: Box<dyn File>) -> Option<Trace> {
        self.live_tracer.insert(LiveTracer(file)).read()
    }

    /// Does a job. When this returns, its changes are durable, unless it is handed back as
    /// [`Done::refused`].
    pub fn run(&mut self, job: Job) -> Result<Done, Error> {
        let mut done = Done::default();
        while let Some(spare) = self.spares.pop_if(|_| job.is_short_of_room) {
            self.remove_segment(spare)?;
        }
        let is_ready = fitted(self.files.secure_end())?.is_some();
        let written = is_ready && (job.changes.is_empty() || self.write(&job.changes)?);
        if let Some(anchor) = job.anchor.as_ref().filter(|_| written) {
            self.anchor(anchor)?;
        }
        if is_ready && self.files.damaged.is_some() && self.files.damaged == self.last_segment() {
            self.start_segment()?;
        }
        if is_ready && job.reclaim {
            self.reclaim(&mut done.unreadable)?;
        }
        if written {
            if let Some(trace) = job.trace {
                // This goes first, so that it is never behind the others.
                (self.live_tracer.iter()).try_for_each(|it| it.write(&trace))?;
                (self.tracers.iter_mut()).try_for_each(|it| it.write(trace.clone()))?;
            }
            for load in job.loads {
                let loaded = self.load_sound(load, &mut done.unreadable)?;
                done.loaded.extend(loaded);
            }
        } else {
            done.refused = Some(job);
        }
        let segments = &self.files.segments;
        done.is_damaged = self.files.damaged >= Some(self.files.mark.first_segment);
        done.size_bytes = self.size_bytes();
        done.free_bytes = self.disk.free_bytes()?;
        if segments.len() > 1 {
            done.oldest = Some(self.files.contents.last_indexes_in(segments[0].number));
        }
        Ok(done)
    }

    fn last_segment(&self) -> Option<u64> {
        Some(self.files.segments.back()?.number)
    }

    fn all_values(&self) -> Vec<Change> {
        let values = self.files.contents.values.iter();
        Vec::from_iter(values.map(|(key, value)| Change::Put(*key, value.clone())))
    }

    fn anchor(&mut self, anchor: &[u8]) -> Result<(), Error> {
        // A new segment's first frame may come between, so this number is never too high.
        let frame = (self.files.mark.frame + 1).to_le_bytes();
        let mut changes = self.all_values();
        changes.pop_if(|it| matches!(it, Change::Put(ANCHOR, _)));
        changes.push(Change::Put(ANCHOR, Bytes::from([&frame, anchor].concat())));
        self.write(&changes).map(drop)
    }

    /// Reads items back.
    pub fn load(&self, load: Load) -> Result<Items, Error> {
        self.try_load(load).map_err(|(_, error)| error)
    }

    /// The same, but an item that is damaged is noted in `unreadable`, and is no error.
    fn load_sound(
        &self,
        load: Load,
        unreadable: &mut Vec<Unreadable>,
    ) -> Result<Option<Items>, Error> {
        match self.try_load(load) {
            Ok(items) => return Ok(Some(items)),
            Err((index, Error::Damaged(what))) => unreadable.push(Unreadable {
                shard: load.shard,
                index,
                what,
            }),
            Err((_, error)) => return Err(error),
        }
        Ok(None)
    }

    /// An error comes with the index of its item.
    fn try_load(&self, load: Load) -> Result<Items, (u64, Error)> {
        let mut items = Vec::new();
        if let Some(log) = self.files.contents.logs.get(&load.shard)
            && let Some(skipped) = load.first_index.checked_sub(log.first_index)
        {
            let mut size_bytes = 0;
            for place in log.places.iter().skip(skipped as usize) {
                let index = load.first_index + items.len() as u64;
                items.push(self.read(place).map_err(|error| (index, error))?);
                size_bytes += size_of::<Item>() + place.stub.size_bytes as usize;
                if size_bytes >= load.max_bytes {
                    break;
                }
            }
        }
        Ok(Items {
            shard: load.shard,
            first_index: load.first_index,
            items,
        })
    }

    #[expect(
        clippy::indexing_slicing,
        reason = "the log holds each item that it lists"
    )]
    fn read(&self, place: &Place) -> Result<Item, Error> {
        let segment =
            &self.files.segments[(place.segment - self.files.mark.first_segment) as usize];
        let mut data = vec![0; place.stub.size_bytes as usize];
        let is_read = match segment.file.read_at(place.offset.into(), &mut data) {
            Err(error) if crate::file::is_lost(&error) => false,
            read => read.map(|()| true)?,
        };
        if !is_read || crc32fast::hash(&data) != place.crc {
            let (name, offset) = (Segment::name(segment.number), place.offset);
            let what = format!("the file {name} is wrong after byte {offset}");
            return Err(Error::Damaged(what));
        }
        Ok(Item {
            term: place.stub.term,
            kind: place.stub.kind,
            data: data.into(),
        })
    }

    /// Makes `changes` durable, or gives `false` if the disk is full.
    fn write(&mut self, changes: &[Change]) -> Result<bool, Error> {
        if self.files.mark_file.is_none() {
            if fitted(self.files.create(&*self.disk))?.is_none() {
                return Ok(false);
            }
            self.fingerprint = self.files.mark.fingerprint;
        }
        let last = self.files.segments.back();
        let has_room = last.is_some_and(|last| last.size_bytes < self.segment_bytes);
        if !(has_room || self.start_segment()?) || !self.append(changes)? {
            return Ok(false);
        }
        let (mark, mark_file) = self.files.mark();
        if mark.fingerprint == self.fingerprint {
            // A copy-on-write file system may lack room even for this. The frame then stays, as
            // after a crash, and the job is done again.
            return Ok(fitted(mark.write(mark_file))?.is_some());
        }
        let fingerprint = self.fingerprint;
        self.change_mark(|mark| mark.fingerprint = fingerprint)
    }

    /// Changes the mark for good, or gives `false` if the disk is full. It may then be found either
    /// way after a crash.
    fn change_mark(&mut self, change: impl FnOnce(&mut Mark)) -> Result<bool, Error> {
        let (mark, mark_file) = self.files.mark();
        let mut changed = *mark;
        change(&mut changed);
        let is_written = fitted(changed.write_durably(mark_file))?.is_some();
        if is_written {
            *mark = changed;
        }
        Ok(is_written)
    }

    fn start_segment(&mut self) -> Result<bool, Error> {
        let number = self.files.mark.first_segment + self.files.segments.len() as u64;
        let name = Segment::name(number);
        // Only the last segment may end in anything but its own frames.
        if let Some(last) = self.files.segments.back()
            && last.file.size_bytes()? > last.size_bytes
        {
            last.file.truncate(last.size_bytes)?;
            last.file.sync()?;
        }
        let spare = self.spares.pop().map(Segment::name);
        let file = match spare.map(|it| self.disk.rename(&it, &name)) {
            Some(Err(error)) if error.kind() == ErrorKind::NotFound => self.disk.create(&name),
            Some(renamed) => renamed.and_then(|()| self.disk.open(&name)),
            None => self.disk.create(&name),
        };
        let Some(file) = fitted(file)? else {
            return Ok(false);
        };
        self.disk.sync()?;
        self.files.segments.push_back(Segment {
            number,
            file,
            size_bytes: 0,
        });
        let started = self.append(&self.all_values())?;
        if !started {
            self.files.segments.pop_back();
            self.disk.remove(&name)?;
            self.disk.sync()?;
        }
        Ok(started)
    }

    /// Writes and syncs one frame in the last segment, or gives `false` if the disk is full.
    #[expect(clippy::expect_used, reason = "a segment was started")]
    fn append(&mut self, changes: &[Change]) -> Result<bool, Error> {
        let Files {
            mark,
            segments,
            contents,
            ..
        } = &mut self.files;
        let segment = segments.back_mut().expect("a segment was started");
        let offset = segment.size_bytes;
        let (frame, bytes) = Frame::encode(&mut self.buffer, mark.salt, mark.frame + 1, changes);
        let written = fitted(segment.file.write_at(offset, bytes))?.is_some();
        if !written {
            segment.file.truncate(offset)?;
        }
        segment.file.sync()?;
        if written {
            let applied = contents.apply(frame, segment.number, offset);
            applied.expect("a frame that was just encoded is well formed");
            segment.size_bytes += bytes.len() as u64;
            mark.frame = frame.number;
        }
        Ok(written)
    }

    fn size_bytes(&self) -> u64 {
        self.files
            .segments
            .iter()
            .map(|segment| segment.size_bytes)
            .sum()
    }

    /// Gives up the oldest segment, unless that takes rewriting much. A shard that cannot be
    /// compacted is rewritten at last, once it is a small part of the whole.
    #[expect(
        clippy::indexing_slicing,
        reason = "the log holds each item that it lists"
    )]
    fn reclaim(&mut self, unreadable: &mut Vec<Unreadable>) -> Result<(), Error> {
        if self.files.segments.len() < 2 {
            return Ok(());
        }
        let oldest = self.files.mark.first_segment;
        let mut budget_bytes = (self.segment_bytes / 4).max(self.size_bytes() / 16);
        let mut loads = Vec::new();
        for (shard, _) in self.files.contents.last_indexes_in(oldest) {
            let log = &self.files.contents.logs[&shard];
            for place in &log.places {
                match budget_bytes.checked_sub(u64::from(place.stub.size_bytes) + 1) {
                    Some(left_bytes) => budget_bytes = left_bytes,
                    None => return Ok(()),
                }
            }
            loads.push(Load {
                shard,
                first_index: log.first_index,
                max_bytes: usize::MAX,
            });
        }
        let mut rewrites = Vec::new();
        for load in loads {
            match self.load_sound(load, unreadable)? {
                Some(items) => rewrites.push(Change::Append(items)),
                None => return Ok(()),
            }
        }
        if !rewrites.is_empty() && !self.write(&rewrites)? {
            return Ok(());
        }
        if !self.change_mark(|mark| mark.first_segment += 1)? {
            return Ok(());
        }
        self.files.segments.pop_front();
        match self.spares.len() < SPARES && Some(oldest) > self.files.damaged {
            true => self.spares.push(oldest),
            false => self.remove_segment(oldest)?,
        }
        Ok(())
    }

    fn remove_segment(&self, number: u64) -> io::Result<()> {
        match self.disk.remove(&Segment::name(number)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed,
        }
    }
}

/// Turns "the disk is full" into `None`.
fn fitted<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    use ErrorKind::{QuotaExceeded, StorageFull};
    match result {
        Err(error) if matches!(error.kind(), StorageFull | QuotaExceeded) => Ok(None),
        other => other.map(Some),
    }
}
