//! The file of a shard's blocks. Each is stored behind its length and a checksum.
//!
//! The tables say how long the file is. Bytes past that length are left from a flush that never
//! became real: nothing points at them, and they are cut off at the next start.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;

use crate::Error;
use crate::codec::Take;
use crate::disk::{Disk, File};

const HEADER_BYTES: usize = 8;

/// A file of blocks, which is made when it is first written. One thread at a time may write.
pub(crate) struct BlockFile {
    disk: Arc<dyn Disk>,
    name: String,
    file: OnceLock<Box<dyn File>>,
}

/// Bytes on their way to the end of a file.
pub(crate) struct Appendix {
    start: u64,
    bytes: Vec<u8>,
}

impl Appendix {
    pub(crate) fn new(start: u64) -> Self {
        let bytes = Vec::new();
        Self { start, bytes }
    }

    /// Adds a block, and returns where it will lie.
    pub(crate) fn push(&mut self, block: &[u8]) -> Range<u64> {
        let start = self.end();
        self.bytes.extend((block.len() as u32).to_le_bytes());
        self.bytes.extend(checksum(start, block));
        self.bytes.extend_from_slice(block);
        start..self.end()
    }

    /// The file's length once this is written.
    pub(crate) fn end(&self) -> u64 {
        self.start + self.bytes.len() as u64
    }
}

impl BlockFile {
    /// A file that does not exist yet.
    pub(crate) fn new(disk: Arc<dyn Disk>, name: String) -> Self {
        let file = OnceLock::new();
        Self { disk, name, file }
    }

    pub(crate) fn name(&self) -> &str {
        &self.name
    }

    /// Opens the file, which should have `size_bytes`, and cuts off any more.
    pub(crate) fn recover(&self, size_bytes: u64) -> Result<(), Error> {
        if size_bytes == 0 {
            return Ok(());
        }
        let file = self.disk.open(&self.name).map_err(damage_if_missing)?;
        match file.size_bytes()? {
            found if found < size_bytes => {
                return Err(Error::Damaged("the log's file is too short"));
            }
            found if found > size_bytes => file.truncate(size_bytes)?,
            _ => {}
        }
        self.file.get_or_init(|| file);
        Ok(())
    }

    /// Writes and syncs.
    pub(crate) fn append(&self, appendix: &Appendix) -> io::Result<()> {
        self.write(appendix.start, &appendix.bytes)
    }

    /// Writes and syncs what [`BlockFile::read_span`] gave for the same place in another file.
    pub(crate) fn write(&self, start: u64, bytes: &[u8]) -> io::Result<()> {
        if bytes.is_empty() {
            return Ok(());
        }
        let file = match self.file.get() {
            Some(file) => file,
            None => {
                let file = self.disk.create(&self.name)?;
                self.disk.sync()?;
                self.file.get_or_init(|| file)
            }
        };
        file.write_at(start, bytes)?;
        file.sync()
    }

    /// The block that lies at `place`.
    pub(crate) fn read(&self, place: Range<u64>) -> Result<Bytes, Error> {
        let bytes = self.read_raw(&place)?;
        if checked_length(place.start, &bytes)? != Some(bytes.len()) {
            return Err(Error::Damaged("a block of the log has the wrong length"));
        }
        Ok(Bytes::from(bytes).slice(HEADER_BYTES..))
    }

    /// Checked, whole blocks from the start of `span`: as many as fit `limit_bytes`, or else one.
    pub(crate) fn read_span(&self, span: Range<u64>, limit_bytes: u64) -> Result<Vec<u8>, Error> {
        let end = span.end.min(span.start + limit_bytes);
        let mut bytes = self.read_raw(&(span.start..end))?;
        let mut sound = 0;
        while let Some(length) = checked_length(span.start + sound as u64, &bytes[sound..])? {
            sound += length;
        }
        bytes.truncate(sound);
        match sound {
            0 if end == span.end || limit_bytes > 64 << 20 => {
                Err(Error::Damaged("a block of the log has the wrong length"))
            }
            0 => self.read_span(span, limit_bytes * 2),
            _ => Ok(bytes),
        }
    }

    /// Removes the file's name. Those who hold it can read on.
    pub(crate) fn remove(&self) -> io::Result<()> {
        self.file
            .get()
            .map_or(Ok(()), |_| self.disk.remove(&self.name))
    }

    fn read_raw(&self, span: &Range<u64>) -> Result<Vec<u8>, Error> {
        let file = self
            .file
            .get()
            .ok_or(Error::Damaged("the log's file is missing"))?;
        let mut bytes = vec![0; (span.end - span.start) as usize];
        file.read_at(span.start, &mut bytes)
            .map_err(damage_if_missing)?;
        Ok(bytes)
    }
}

/// The length, with its header, of the block that `bytes` begin with, if they hold all of it.
fn checked_length(start: u64, bytes: &[u8]) -> Result<Option<usize>, Error> {
    let mut bytes = Take(bytes);
    let (Ok(length), Ok(stored)) = (bytes.array(), bytes.array()) else {
        return Ok(None);
    };
    match bytes.0.get(..u32::from_le_bytes(*length) as usize) {
        Some(block) if checksum(start, block) == *stored => Ok(Some(HEADER_BYTES + block.len())),
        Some(_) => Err(Error::Damaged("a block of the log fails its checksum")),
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

fn damage_if_missing(error: io::Error) -> Error {
    match error.kind() {
        ErrorKind::NotFound | ErrorKind::UnexpectedEof => {
            Error::Damaged("the log's file is missing or too short")
        }
        _ => error.into(),
    }
}
