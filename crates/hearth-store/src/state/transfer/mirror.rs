//! A copy of a shard's snapshot that is brought up to date again and again, for a backup.
//!
//! A mirror has a folder to itself, and takes the chunks that a replica would. It asks only for
//! what it lacks, which is the end of the log and the layers that are new. Nothing that an earlier
//! [`Mirrored`] names is changed meanwhile, so that stays whole through any crash: layers have
//! names of their own, the log only grows, and a log of another history goes into a new file.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::export::read;
use super::holes::{self, Holes, StandIn};
use super::import::{Part, wanted};
use super::{BLOCKS, Chunk, END, LIST, Listed, MISFIT, REFUSED};
use crate::disk::{Disk, File};
use crate::file::{BlockFile, Extent};
use crate::layers::Span;
use crate::state::folder;
use crate::{Error, codec};

const LOG: &str = "log-";

/// Names the files of one whole snapshot in a mirror's folder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mirrored {
    /// The index of its checkpoint.
    pub index: u64,
    /// The number of the log's file.
    generation: u32,
    files: Vec<Listed>,
}

impl Mirrored {
    /// The name of a file that belongs to it too, if the folder has one.
    pub const HOLES: &str = holes::NAME;

    /// The size of its files.
    pub fn size_bytes(&self) -> u64 {
        self.files.iter().map(|it| it.whole.size_bytes).sum()
    }

    /// The names of its files, the log first, each with the bytes that it takes from that file.
    pub fn files(&self) -> impl Iterator<Item = (String, u64)> {
        (self.named()).map(|(name, listed)| (name, listed.whole.size_bytes))
    }

    fn log(&self) -> Extent {
        self.files.first().map(|it| it.whole).unwrap_or_default()
    }

    /// Opens its files with `open`. They can then be read even if the mirror goes on without them.
    pub fn open(&self, open: impl Fn(&str) -> io::Result<Box<dyn File>>) -> io::Result<Reading> {
        let holes = Holes::read(open(holes::NAME))?;
        let open = |(name, listed): (String, Listed)| Ok((listed, BlockFile::of(open(&name)?)));
        let mut files = self.named().map(open).collect::<io::Result<Vec<_>>>()?;
        let mut holed = Vec::new();
        for (listed, file) in &mut files {
            if let Some(actual) = holes.actual(file, listed.whole)? {
                listed.whole = actual;
                holed.push(listed.span);
            }
        }
        Ok(Reading {
            index: self.index,
            files,
            holed,
            position: 0,
        })
    }

    /// Whether a file that `old` lacks may have come with holes. `old`'s files may then be the last
    /// that have what those held. It goes by the note in `disk`, so a restart changes nothing.
    pub fn may_lack_blocks_of(&self, old: &Self, disk: &dyn Disk) -> io::Result<bool> {
        let holes = Holes::read(disk.open(holes::NAME))?;
        let has_new_holes = |it: &Listed| match it.span {
            Some(_) => !old.files.contains(it) && holes.true_ones().any(|whole| whole == it.whole),
            // A log grows, so the note may be of any start of it.
            None => self.generation != old.generation && holes.true_ones().next().is_some(),
        };
        Ok(self.files.iter().any(has_new_holes))
    }

    fn named(&self) -> impl Iterator<Item = (String, Listed)> {
        self.files.iter().map(|listed| {
            let name = match (listed.span, listed.whole.checksum) {
                (Some(span), checksum) => format!("layer-{}-{}-{checksum}", span.after, span.index),
                (None, _) => format!("{LOG}{}", self.generation),
            };
            (name, *listed)
        })
    }
}

/// A mirrored snapshot, as the chunks that an [`Import`](super::Import) takes.
pub struct Reading {
    index: u64,
    files: Vec<(Listed, BlockFile)>,
    /// Those of them that have blocks that no node could read.
    holed: Vec<Option<Span>>,
    position: u64,
}

impl Reading {
    /// Whether it carries blocks that cannot be read.
    pub fn has_holes(&self) -> bool {
        !self.holed.is_empty()
    }

    /// The next chunk, of about `limit_bytes`, and whether it is the last.
    pub fn chunk(&mut self, limit_bytes: usize) -> Result<(Bytes, bool), Error> {
        let (index, position) = (self.index, self.position);
        let files = self.files.iter().map(|(listed, file)| (*listed, file));
        let is_holed = |span| self.holed.contains(&span);
        let (kind, payload) = read(files, is_holed, position, true, limit_bytes)?;
        self.position += if kind == LIST { 1 } else { payload.len() } as u64;
        let chunk = Chunk {
            kind,
            index,
            position,
            payload: &payload,
        };
        Ok((chunk.encode(), kind == END))
    }
}

/// A snapshot on its way into a mirror's folder.
pub struct Mirror {
    disk: Arc<dyn Disk>,
    target: Mirrored,
    parts: Vec<Part>,
    /// The start of the log that was taken from the last snapshot without being read.
    trusted: Option<Extent>,
    /// The sender's files as they are, if it sends blocks that no node can read.
    holed: Vec<Listed>,
}

impl Mirror {
    /// Takes a snapshot's first chunk. `sound` is the last snapshot that came whole, unless its
    /// files must be read again. Those of `kept` stay as well, and all others are removed.
    #[expect(
        clippy::indexing_slicing,
        reason = "the first part is the log, which every snapshot has"
    )]
    pub fn begin(
        disk: Arc<dyn Disk>,
        chunk: &[u8],
        sound: Option<&Mirrored>,
        kept: &[Mirrored],
    ) -> Result<Self, Error> {
        let chunk = Chunk::decode(chunk)?;
        let files: Vec<Listed> = codec::decode(chunk.payload)?;
        let log = files.first().filter(|it| it.span.is_none());
        let log = log.filter(|_| chunk.kind == LIST).ok_or(REFUSED)?.whole;
        let mut target = Mirrored {
            index: chunk.index,
            generation: newest_generation(&disk.list()?),
            files,
        };
        let known = Vec::from_iter(sound.into_iter().flat_map(Mirrored::named));
        let holes = Holes::read(disk.open(holes::NAME))?;
        let part = |(name, listed): (String, Listed)| {
            let file = match BlockFile::open(&*disk, &name) {
                Err(Error::Damaged(_)) => BlockFile::create(&*disk, &name)?,
                opened => opened?,
            };
            let size_bytes = file.size_bytes()?;
            let known = known.iter().find(|(other, _)| *other == name);
            let known = known.map_or(Extent::default(), |(_, it)| it.whole);
            let known = Some(known).filter(|it| it.size_bytes <= size_bytes);
            let start = match known.filter(|it| it.size_bytes > 0) {
                Some(known) => known,
                None => holes.true_start(&file, listed.whole.size_bytes)?,
            };
            let mut held = file.sound_start(start, listed.whole.size_bytes)?;
            // A process that was killed may have written this and not synced it.
            if Some(held) != known && held.size_bytes > 0 {
                file.sync()?;
            }
            if listed.span.is_some() && !held.may_grow_into(listed.whole) {
                held = Extent::default();
            }
            Ok(Part {
                listed,
                name,
                file,
                held,
                synced_bytes: held.size_bytes,
            })
        };
        let mut parts = (target.named().map(part)).collect::<Result<Vec<_>, Error>>()?;
        // A log that is shorter than one that must stay would later grow over it.
        let is_longer = |it: &Mirrored| {
            it.generation == target.generation && it.log().size_bytes > log.size_bytes
        };
        // A log that no copy here names may have another name, in a backup that was set aside.
        let is_anothers =
            kept.is_empty() && sound.is_none() && parts[0].file.size_bytes()? > log.size_bytes;
        if !parts[0].held.may_grow_into(log) || kept.iter().any(is_longer) || is_anothers {
            target.generation += 1;
            parts[0] = part(target.named().next().ok_or(REFUSED)?)?;
        }
        Self::prune(&*disk, kept.iter().chain(sound).chain([&target]))?;
        let same_file = sound.filter(|it| it.generation == target.generation);
        let trusted = same_file.map(Mirrored::log);
        Ok(Self {
            trusted: trusted.filter(|it| it.size_bytes <= parts[0].held.size_bytes),
            disk,
            target,
            parts,
            holed: Vec::new(),
        })
    }

    /// Takes the first chunk of the same snapshot [with its holes](super::Export::with_holes), from
    /// which the rest is to come. Only what the mirror lacks is fetched, so it keeps its own sound blocks.
    pub fn take_holes(&mut self, chunk: &[u8]) -> Result<(), Error> {
        let chunk = Chunk::decode(chunk)?;
        let holed: Vec<Listed> = codec::decode(chunk.payload)?;
        let shape = |it: &Listed| (it.span, it.whole.size_bytes);
        let is_same = (chunk.kind, chunk.index) == (LIST, self.target.index)
            && (holed.iter().map(shape)).eq(self.target.files.iter().map(shape));
        self.holed = is_same.then_some(holed).ok_or(REFUSED)?;
        Ok(())
    }

    /// Adds blocks to a part, and says whether it may still become the sender's file.
    #[expect(
        clippy::indexing_slicing,
        reason = "the places come from the same list"
    )]
    fn append(&mut self, place: usize, blocks: &[u8]) -> io::Result<bool> {
        let part = &mut self.parts[place];
        let may_fit = part.append(blocks)?;
        part.sync()?;
        if may_fit {
            return Ok(true);
        }
        let true_one = part.listed.whole;
        let Some(actual) = self.holed.get(place).map(|it| it.whole) else {
            return Ok(false);
        };
        let is_the_senders = part.held.size_bytes == actual.size_bytes
            && holes::extend(Extent::default(), &part.file, actual.size_bytes)? == actual;
        if is_the_senders {
            StandIn { actual, true_one }.note(&*self.disk)?;
            part.held = true_one;
        }
        Ok(is_the_senders)
    }

    /// The position to ask for next.
    pub fn position(&self) -> u64 {
        wanted(&self.parts).0
    }

    /// Takes that chunk. After the last, all is durable, and this names it. Any error ends the
    /// transfer, and what has come is kept for the next.
    #[expect(
        clippy::indexing_slicing,
        reason = "the places come from the same list"
    )]
    pub fn take(&mut self, chunk: &[u8]) -> Result<Option<Mirrored>, Error> {
        let (chunk, (position, place)) = (Chunk::decode(chunk)?, wanted(&self.parts));
        if (chunk.index, chunk.position) != (self.target.index, position) {
            return Err(REFUSED);
        }
        match (chunk.kind, place) {
            (END, None) => {
                self.disk.sync()?;
                Ok(Some(self.target.clone()))
            }
            (BLOCKS, Some(place)) if self.append(place, chunk.payload)? => Ok(None),
            (BLOCKS | MISFIT, Some(0)) => {
                let name = format!("{LOG}{}", self.target.generation + 1);
                self.disk.create(&name)?;
                Err(Error::Damaged("the log is of another history"))
            }
            (BLOCKS | MISFIT, Some(place)) => self.parts[place].start_again(),
            _ => Err(REFUSED),
        }
    }

    /// Whether the log that has come whole begins with all of `old`'s, so that it has lost no entry.
    /// A hole is no such loss, so see [`Mirrored::may_lack_blocks_of`] before `old` is given up.
    #[expect(
        clippy::indexing_slicing,
        reason = "the first part is the log, which every snapshot has"
    )]
    pub fn goes_on_from(&self, old: &Mirrored) -> Result<bool, Error> {
        let (log, copy, old) = (&self.parts[0], old, old.log());
        let read = || {
            let start =
                Holes::read(self.disk.open(holes::NAME))?.true_start(&log.file, old.size_bytes)?;
            log.file.sound_start(start, old.size_bytes)
        };
        Ok(old.size_bytes <= log.held.size_bytes
            && (self.trusted == Some(old) || read()? == old || self.differs_only_in_holes(copy)?))
    }

    /// Whether the log has a hole within `old`'s, and the two agree wherever both can be read.
    #[expect(
        clippy::indexing_slicing,
        reason = "the first part is the log, which every snapshot has"
    )]
    fn differs_only_in_holes(&self, old: &Mirrored) -> Result<bool, Error> {
        let (log, size_bytes) = (&self.parts[0], old.log().size_bytes);
        let noted = Holes::read(self.disk.open(holes::NAME))?;
        if noted.true_ones().next().is_none() {
            return Ok(false);
        }
        let mut places = holes::places(&log.file, log.held.size_bytes)?;
        if places.first().is_none_or(|it| it.start >= size_bytes) {
            return Ok(false);
        }
        let old = match BlockFile::open(&*self.disk, &format!("{LOG}{}", old.generation)) {
            // Nothing of it can be read.
            Err(Error::Damaged(_)) => return Ok(true),
            opened => opened?,
        };
        places.extend(holes::places(&old, size_bytes)?);
        Ok(holes::agree([&log.file, &old], size_bytes, places)?)
    }

    /// Removes the files that none of `kept` names, but for the newest log and the note of holes.
    pub fn prune<'a>(
        disk: &dyn Disk,
        kept: impl IntoIterator<Item = &'a Mirrored>,
    ) -> io::Result<()> {
        let names = disk.list()?;
        let kept = kept.into_iter().flat_map(Mirrored::named);
        let mut kept = Vec::from_iter(kept.map(|(name, _)| name));
        kept.extend([
            format!("{LOG}{}", newest_generation(&names)),
            holes::NAME.into(),
        ]);
        let mut unwanted = names.iter().filter(|name| !kept.contains(name));
        unwanted.try_for_each(|name| folder::remove(disk, name))
    }
}

fn newest_generation(names: &[String]) -> u32 {
    let generation = |name: &String| name.strip_prefix(LOG)?.parse().ok();
    names.iter().filter_map(generation).max().unwrap_or(0)
}
