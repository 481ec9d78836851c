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
use super::import::{Part, wanted};
use super::{BLOCKS, Chunk, END, LIST, Listed, MISFIT, REFUSED};
use crate::disk::{Disk, File};
use crate::file::{BlockFile, Extent};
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
        let open = |(name, listed): (String, _)| Ok((listed, BlockFile::of(open(&name)?)));
        Ok(Reading {
            index: self.index,
            files: self.named().map(open).collect::<io::Result<_>>()?,
            position: 0,
        })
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
    position: u64,
}

impl Reading {
    /// The next chunk, of about `limit_bytes`, and whether it is the last.
    pub fn chunk(&mut self, limit_bytes: usize) -> Result<(Bytes, bool), Error> {
        let (index, position) = (self.index, self.position);
        let files = self.files.iter().map(|(listed, file)| (*listed, file));
        let (kind, payload) = read(files, position, true, limit_bytes)?;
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
}

impl Mirror {
    /// Takes a snapshot's first chunk. `sound` is the last snapshot that came whole, unless its
    /// files must be read again. Those of `kept` stay as well, and all others are removed.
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
        let part = |(name, listed): (String, Listed)| {
            let file = match BlockFile::open(&*disk, &name) {
                Err(Error::Damaged(_)) => BlockFile::create(&*disk, &name)?,
                opened => opened?,
            };
            let size_bytes = file.size_bytes()?;
            let known = known.iter().find(|(other, _)| *other == name);
            let known = known.map_or(Extent::default(), |(_, it)| it.whole);
            let known = Some(known).filter(|it| it.size_bytes <= size_bytes);
            let mut held = file.sound_start(known.unwrap_or_default(), listed.whole.size_bytes)?;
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
            })
        };
        let mut parts = (target.named().map(part)).collect::<Result<Vec<_>, Error>>()?;
        // A log that is shorter than one that must stay would later grow over it.
        let is_longer = |it: &Mirrored| {
            it.generation == target.generation && it.log().size_bytes > log.size_bytes
        };
        if !parts[0].held.may_grow_into(log) || kept.iter().any(is_longer) {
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
        })
    }

    /// The position to ask for next.
    pub fn position(&self) -> u64 {
        wanted(&self.parts).0
    }

    /// Takes that chunk. After the last, all is durable, and this names it. Any error ends the
    /// transfer, and what has come is kept for the next.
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
            (BLOCKS, Some(place)) if self.parts[place].append(chunk.payload)? => Ok(None),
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
    pub fn goes_on_from(&self, old: &Mirrored) -> Result<bool, Error> {
        let (log, old) = (&self.parts[0], old.log());
        Ok(old.size_bytes <= log.held.size_bytes
            && (self.trusted == Some(old)
                || log.file.sound_start(Extent::default(), old.size_bytes)? == old))
    }

    /// Removes the files that none of `kept` names, but for the newest log.
    pub fn prune<'a>(
        disk: &dyn Disk,
        kept: impl IntoIterator<Item = &'a Mirrored>,
    ) -> io::Result<()> {
        let names = disk.list()?;
        let kept = kept.into_iter().flat_map(Mirrored::named);
        let mut kept = Vec::from_iter(kept.map(|(name, _)| name));
        kept.push(format!("{LOG}{}", newest_generation(&names)));
        let mut unwanted = names.iter().filter(|name| !kept.contains(name));
        unwanted.try_for_each(|name| folder::remove(disk, name))
    }
}

fn newest_generation(names: &[String]) -> u32 {
    let generation = |name: &String| name.strip_prefix(LOG)?.parse().ok();
    names.iter().filter_map(generation).max().unwrap_or(0)
}
