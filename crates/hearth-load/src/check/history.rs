//! Records on disk, split by group into parts that are checked apart.
//!
//! A part is a row of compressed blocks, each after its length. A record's offset is its block's
//! place in the file, above 16 bits for its own place in the block.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use foldhash::HashMap;

use super::record::{Event, Record, Sent};

const PARTS: usize = 64;
/// A block ends once it is this long, so a record starts within its first 16 bits.
const BLOCK_BYTES: usize = 32 << 10;
/// Edits enter the log in roughly the order of their records, or within a storm's length of it.
const CACHED_BLOCKS: usize = 8192;

/// The records of all the clients in a run.
#[derive(Debug)]
pub struct History {
    folder: PathBuf,
    /// Each part's file, and its unfinished block.
    parts: Vec<(File, Vec<u8>)>,
}

impl History {
    /// Keeps records in `folder`, after any that an earlier run on the same groups left there.
    /// That run's times must be lower than this one's, and its readers have other names.
    pub fn open(folder: &Path) -> io::Result<Self> {
        fs::create_dir_all(folder)?;
        let open = |part| {
            let path = part_path(folder, part);
            Ok((
                File::options().create(true).append(true).open(path)?,
                Vec::new(),
            ))
        };
        Ok(Self {
            folder: folder.to_owned(),
            parts: (0..PARTS).map(open).collect::<io::Result<_>>()?,
        })
    }

    /// Adds a record.
    pub fn add(&mut self, record: &Record) -> io::Result<()> {
        let (file, block) = &mut self.parts[usize::from(record.group.0[0]) % PARTS];
        postcard::to_io(record, &mut *block).map_err(io::Error::other)?;
        if block.len() >= BLOCK_BYTES {
            write_block(file, block)?;
        }
        Ok(())
    }

    /// Writes out what is buffered. Call it before the folder is copied or opened again.
    pub fn flush(&mut self) -> io::Result<()> {
        let mut unfinished = self.parts.iter_mut().filter(|(_, block)| !block.is_empty());
        unfinished.try_for_each(|(file, block)| write_block(file, block))
    }

    /// The parts, largest last.
    pub(super) fn parts(&mut self) -> io::Result<Vec<Part>> {
        self.flush()?;
        let mut parts = Vec::new();
        for part in 0..PARTS {
            let file = File::open(part_path(&self.folder, part))?;
            parts.push(Part {
                size_bytes: file.metadata()?.len(),
                file,
                cache: HashMap::default(),
                cached: VecDeque::new(),
            });
        }
        parts.sort_by_key(|part| part.size_bytes);
        Ok(parts)
    }
}

fn part_path(folder: &Path, part: usize) -> PathBuf {
    folder.join(format!("part-{part:02}"))
}

fn write_block(file: &mut File, block: &mut Vec<u8>) -> io::Result<()> {
    let packed = lz4_flex::compress_prepend_size(block);
    block.clear();
    file.write_all(&[&(packed.len() as u32).to_le_bytes()[..], &packed].concat())
}

/// All the records of some groups.
pub(super) struct Part {
    file: File,
    size_bytes: u64,
    /// Blocks by their places, and those places, oldest first.
    cache: HashMap<u64, Vec<u8>>,
    cached: VecDeque<u64>,
}

impl Part {
    /// Gives each record and its offset to `visit`.
    pub(super) fn scan(&self, mut visit: impl FnMut(u64, Record)) -> anyhow::Result<()> {
        let mut place = 0;
        while place < self.size_bytes {
            let (block, next) = self.read_block(place)?;
            let mut rest = &block[..];
            while !rest.is_empty() {
                let offset = place << 16 | (block.len() - rest.len()) as u64;
                visit(offset, take(&mut rest)?);
            }
            place = next;
        }
        Ok(())
    }

    /// The edit whose record [`Part::scan`] found at `offset`.
    pub(super) fn sent_at(&mut self, offset: u64) -> anyhow::Result<Sent> {
        let place = offset >> 16;
        if !self.cache.contains_key(&place) {
            if self.cached.len() == CACHED_BLOCKS {
                self.cached.pop_front().map(|old| self.cache.remove(&old));
            }
            self.cache.insert(place, self.read_block(place)?.0);
            self.cached.push_back(place);
        }
        match take(&mut &self.cache[&place][usize::from(offset as u16)..])?.event {
            Event::Sent(sent) => Ok(sent),
            _ => bail!("the history changed while it was being checked"),
        }
    }

    /// The block at `place`, and the place of the next.
    fn read_block(&self, place: u64) -> anyhow::Result<(Vec<u8>, u64)> {
        let mut length = [0; 4];
        self.file.read_exact_at(&mut length, place)?;
        let mut packed = vec![0; u32::from_le_bytes(length) as usize];
        self.file.read_exact_at(&mut packed, place + 4)?;
        let block = lz4_flex::decompress_size_prepended(&packed).context(DAMAGED)?;
        Ok((block, place + 4 + packed.len() as u64))
    }
}

const DAMAGED: &str = "the history is damaged, or from another version; load it again";

fn take(bytes: &mut &[u8]) -> anyhow::Result<Record> {
    let record;
    (record, *bytes) = postcard::take_from_bytes(bytes).context(DAMAGED)?;
    Ok(record)
}
