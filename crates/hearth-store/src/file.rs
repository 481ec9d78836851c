//! A file of blocks. Each is stored behind its length and a checksum.
//!
//! Whoever holds a file knows its [`Extent`]. Bytes past that are left from a write that never
//! became real: nothing points at them, and the next write covers them.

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

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::codec::Take;
use crate::disk::{Disk, File, Scratch};

/// What a block takes beside its own bytes.
pub(crate) const HEADER_BYTES: usize = 8;
/// Blocks are written out once they come to this much.
const BUFFER_BYTES: usize = 256 << 10;
/// A long file is synced this often, so that no other file's sync waits behind all of it.
const UNSYNCED_BYTES: usize = 8 << 20;
/// No longer block is read.
const MAX_BLOCK_BYTES: u64 = 128 << 20;
const WRONG_LENGTH: Error = Error::Damaged("a stored block has the wrong length");

/// The start of a file: how long it is, and a checksum of all of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Extent {
    pub(crate) size_bytes: u64,
    pub(crate) checksum: u32,
}

impl Extent {
    pub(crate) fn extend(&mut self, bytes: &[u8]) {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.checksum);
        hasher.update(bytes);
        self.checksum = hasher.finalize();
        self.size_bytes += bytes.len() as u64;
    }

    /// Whether this is `whole`, or is short enough to be its start.
    pub(crate) fn may_grow_into(self, whole: Self) -> bool {
        self.size_bytes < whole.size_bytes || self == whole
    }
}

/// An open file of blocks. Clones share it.
#[derive(Clone)]
pub(crate) struct BlockFile(Arc<dyn File>);

impl BlockFile {
    pub(crate) fn create(disk: &dyn Disk, name: &str) -> io::Result<Self> {
        Ok(Self(disk.create(name)?.into()))
    }

    pub(crate) fn open(disk: &dyn Disk, name: &str) -> Result<Self, Error> {
        Ok(Self(disk.open(name).map_err(damage_if_lost)?.into()))
    }

    pub(crate) fn of(file: Box<dyn File>) -> Self {
        Self(file.into())
    }

    /// One that is on no disk.
    pub(crate) fn in_memory() -> Self {
        Self(Arc::new(Scratch::default()))
    }

    /// Puts a copy under the `name` that it has lost.
    pub(crate) fn restore(&self, disk: &dyn Disk, name: &str) -> io::Result<()> {
        crate::disk::restore(disk, name, &*self.0).map(drop)
    }

    pub(crate) fn size_bytes(&self) -> io::Result<u64> {
        self.0.size_bytes()
    }

    pub(crate) fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }

    /// The block that lies at `place`.
    pub(crate) fn read(&self, place: Range<u64>) -> Result<Bytes, Error> {
        let bytes = self.read_raw(&place)?;
        if checked_length(place.start, &bytes)? != Some(bytes.len()) {
            return Err(WRONG_LENGTH);
        }
        Ok(Bytes::from(bytes).slice(HEADER_BYTES..))
    }

    /// Checked, whole blocks from the start of `span`: as many as fit `limit_bytes`, or else one.
    #[expect(
        clippy::indexing_slicing,
        reason = "the bound was counted on the same bytes"
    )]
    pub(crate) fn read_span(&self, span: Range<u64>, limit_bytes: u64) -> Result<Vec<u8>, Error> {
        let end = span.end.min(span.start + limit_bytes.max(1));
        let mut bytes = self.read_raw(&(span.start..end))?;
        let mut sound = 0;
        while let Some(length) = checked_length(span.start + sound as u64, &bytes[sound..])? {
            sound += length;
        }
        bytes.truncate(sound);
        match sound {
            0 if end == span.end || limit_bytes > MAX_BLOCK_BYTES / 2 => Err(WRONG_LENGTH),
            0 => self.read_span(span.clone(), (end - span.start) * 2),
            _ => Ok(bytes),
        }
    }

    /// The same, but only up to the first bad block. So there may be none.
    pub(crate) fn sound_span(&self, span: Range<u64>, limit_bytes: u64) -> io::Result<Vec<u8>> {
        let read = |start, limit_bytes| match self.read_span(start..span.end, limit_bytes) {
            Ok(blocks) => Ok(Some(blocks)),
            Err(Error::Damaged(_)) => Ok(None),
            Err(Error::Io(error)) => Err(error),
        };
        if let Some(blocks) = read(span.start, limit_bytes)? {
            return Ok(blocks);
        }
        let mut blocks = Vec::new();
        while let start = span.start + blocks.len() as u64
            && (blocks.len() as u64) < limit_bytes
            && let Some(length) = self.sound_length(start..span.end)?
            && let Some(block) = read(start, length)?
        {
            blocks.extend(block);
        }
        Ok(blocks)
    }

    /// The length, with its header, of the block that `span` begins with, if that is sound.
    fn sound_length(&self, span: Range<u64>) -> io::Result<Option<u64>> {
        let header = self.read_as_it_is(span.start..span.start + HEADER_BYTES as u64)?;
        let length = first_block(&header).map_or(0, |block| block.end as u64);
        if length > MAX_BLOCK_BYTES.min(span.end - span.start) {
            return Ok(None);
        }
        match self.read(span.start..span.start + length) {
            Ok(_) => Ok(Some(length)),
            Err(Error::Damaged(_)) => Ok(None),
            Err(Error::Io(error)) => Err(error),
        }
    }

    /// Where the first sound block after the bad one that `span` begins with starts, or else its end.
    #[expect(
        clippy::indexing_slicing,
        reason = "the bound was counted on the same bytes"
    )]
    pub(crate) fn next_block(&self, span: Range<u64>) -> io::Result<u64> {
        const WINDOW_BYTES: u64 = 1 << 20;
        for start in (span.start + 1..span.end).step_by(WINDOW_BYTES as usize) {
            let bytes = self.read_as_it_is(start..span.end.min(start + 2 * WINDOW_BYTES))?;
            let is_block = |at: &usize| {
                matches!(
                    checked_length(start + *at as u64, &bytes[*at..]),
                    Ok(Some(_))
                )
            };
            if let Some(at) = (0..bytes.len().min(WINDOW_BYTES as usize)).find(is_block) {
                return Ok(start + at as u64);
            }
        }
        Ok(span.end)
    }

    /// Unchecked bytes, with zeros for the pages that cannot be read.
    pub(crate) fn read_as_it_is(&self, span: Range<u64>) -> io::Result<Vec<u8>> {
        const PAGE_BYTES: u64 = 4096;
        match self.read_raw(&span) {
            Ok(bytes) => return Ok(bytes),
            Err(Error::Io(error)) => return Err(error),
            Err(Error::Damaged(_)) => {}
        }
        let (mut bytes, mut start) = (Vec::new(), span.start);
        while start < span.end {
            let end = (start + 1).next_multiple_of(PAGE_BYTES).min(span.end);
            let zeros = |_| vec![0; (end - start) as usize];
            bytes.extend(self.read_raw(&(start..end)).unwrap_or_else(zeros));
            start = end;
        }
        Ok(bytes)
    }

    /// See [`File::uncache`].
    pub(crate) fn uncache(&self, offset: u64, size_bytes: u64) {
        self.0.uncache(offset, size_bytes);
    }

    /// Puts blocks in the place of bad ones, durably.
    pub(crate) fn overwrite(&self, start: u64, blocks: &[u8]) -> io::Result<()> {
        self.0.write_at(start, blocks)?;
        self.0.sync()
    }

    /// The file up to `limit_bytes`, or to a little before its first bad block. `known` is a start
    /// that need not be read again.
    pub(crate) fn sound_start(&self, mut known: Extent, limit_bytes: u64) -> Result<Extent, Error> {
        let end = self.size_bytes()?.min(limit_bytes);
        while known.size_bytes < end {
            match self.read_span(known.size_bytes..end, BUFFER_BYTES as u64) {
                Ok(blocks) => known.extend(&blocks),
                Err(Error::Damaged(_)) => break,
                Err(error) => return Err(error),
            }
        }
        Ok(known)
    }

    /// Cuts off, durably, whatever follows the file's [sound start](Self::sound_start).
    pub(crate) fn salvage(&self, known: Extent, limit_bytes: u64) -> Result<Extent, Error> {
        let sound = self.sound_start(known, limit_bytes)?;
        if self.size_bytes()? > sound.size_bytes {
            self.0.truncate(sound.size_bytes)?;
            self.0.sync()?;
        }
        Ok(sound)
    }

    /// Goes on writing after `start`. One thread at a time may write.
    pub(crate) fn append(&self, start: Extent) -> Appender {
        Appender {
            file: self.clone(),
            written: start,
            buffer: Vec::new(),
            unsynced_bytes: 0,
        }
    }

    fn read_raw(&self, span: &Range<u64>) -> Result<Vec<u8>, Error> {
        let length = span.end.checked_sub(span.start).ok_or(WRONG_LENGTH)?;
        let mut bytes = vec![0; length as usize];
        let read = self.0.read_at(span.start, &mut bytes);
        read.map_err(damage_if_lost)?;
        Ok(bytes)
    }
}

/// Adds to the end of a file. After an error it must be dropped.
pub(crate) struct Appender {
    file: BlockFile,
    written: Extent,
    buffer: Vec<u8>,
    unsynced_bytes: usize,
}

impl Appender {
    /// Adds a block, and returns where it lies.
    pub(crate) fn push(&mut self, block: &[u8]) -> io::Result<Range<u64>> {
        let start = self.size_bytes();
        self.buffer.extend((block.len() as u32).to_le_bytes());
        self.buffer.extend(checksum(start, block));
        self.buffer.extend_from_slice(block);
        if self.buffer.len() >= BUFFER_BYTES {
            self.write()?;
        }
        Ok(start..self.size_bytes())
    }

    /// Adds what [`BlockFile::read_span`] gave for the same place in another file.
    pub(crate) fn push_span(&mut self, blocks: &[u8]) -> io::Result<()> {
        self.buffer.extend_from_slice(blocks);
        self.write()
    }

    pub(crate) fn size_bytes(&self) -> u64 {
        self.written.size_bytes + self.buffer.len() as u64
    }

    /// Writes out all that was added.
    pub(crate) fn extent(&mut self) -> io::Result<Extent> {
        self.write()?;
        Ok(self.written)
    }

    /// Makes all that was added durable.
    pub(crate) fn sync(&mut self) -> io::Result<Extent> {
        self.write()?;
        if std::mem::take(&mut self.unsynced_bytes) > 0 {
            self.file.0.sync()?;
        }
        Ok(self.written)
    }

    fn write(&mut self) -> io::Result<()> {
        if !self.buffer.is_empty() {
            self.file
                .0
                .write_at(self.written.size_bytes, &self.buffer)?;
            self.written.extend(&self.buffer);
            self.unsynced_bytes += self.buffer.len();
            self.buffer.clear();
        }
        if self.unsynced_bytes >= UNSYNCED_BYTES {
            self.unsynced_bytes = 0;
            self.file.0.sync()?;
        }
        Ok(())
    }
}

/// A block as it is stored at `start`.
pub(crate) fn with_header(start: u64, block: &[u8]) -> Vec<u8> {
    [
        &(block.len() as u32).to_le_bytes(),
        &checksum(start, block),
        block,
    ]
    .concat()
}

/// Where the first block of a checked span lies in it.
pub(crate) fn first_block(span: &[u8]) -> Option<Range<usize>> {
    let length = u32::from_le_bytes(*span.first_chunk()?) as usize;
    Some(HEADER_BYTES..HEADER_BYTES + length)
}

/// The length, with its header, of the block that `bytes` begin with, if they hold all of it.
pub(crate) fn checked_length(start: u64, bytes: &[u8]) -> Result<Option<usize>, Error> {
    let mut bytes = Take(bytes);
    let (Ok(length), Ok(stored)) = (bytes.array(), bytes.array()) else {
        return Ok(None);
    };
    match bytes.0.get(..u32::from_le_bytes(*length) as usize) {
        Some(block) if checksum(start, block) == *stored => Ok(Some(HEADER_BYTES + block.len())),
        Some(_) => Err(Error::Damaged("a stored block fails its checksum")),
        None => Ok(None),
    }
}

/// It covers the block's place too, so a write that went astray is caught.
fn checksum(start: u64, block: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&start.to_le_bytes());
    hasher.update(block);
    hasher.finalize().to_le_bytes()
}

/// Whether a read failed for a bad sector (`EIO`), or for a checksum or a structure of the file
/// system's own (`EBADMSG`, `EUCLEAN`).
pub fn is_unreadable(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(5 | 74 | 117))
}

/// The same, or for a file that is too short.
pub(crate) fn is_lost(error: &io::Error) -> bool {
    is_unreadable(error) || error.kind() == ErrorKind::UnexpectedEof
}

fn damage_if_lost(error: io::Error) -> Error {
    match error.kind() {
        ErrorKind::NotFound | ErrorKind::UnexpectedEof => {
            Error::Damaged("a file is missing or too short")
        }
        _ if is_unreadable(&error) => Error::Damaged("the disk cannot read a stored block"),
        _ => error.into(),
    }
}
