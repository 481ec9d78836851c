//! Records on disk, split by group into parts that are checked apart.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};

use super::record::{Event, Record, Sent};

const PARTS: usize = 64;
/// Enough for most edits, so that one read fetches one.
const READ_BYTES: usize = 512;

/// The records of all the clients in a run.
#[derive(Debug)]
pub struct History {
    folder: PathBuf,
    parts: Vec<BufWriter<File>>,
    encoded: Vec<u8>,
}

impl History {
    /// Keeps records in `folder`, after any that an earlier run on the same groups left there.
    /// That run's times must be lower than this one's, and its readers have other names.
    pub fn open(folder: &Path) -> io::Result<Self> {
        fs::create_dir_all(folder)?;
        let open = |part| {
            let path = part_path(folder, part);
            let file = File::options().create(true).append(true).open(path)?;
            Ok(BufWriter::with_capacity(1 << 16, file))
        };
        Ok(Self {
            folder: folder.to_owned(),
            parts: (0..PARTS).map(open).collect::<io::Result<_>>()?,
            encoded: Vec::new(),
        })
    }

    /// Adds a record.
    pub fn add(&mut self, record: &Record) -> io::Result<()> {
        self.encoded.clear();
        postcard::to_io(record, &mut self.encoded).map_err(io::Error::other)?;
        let part = &mut self.parts[usize::from(record.group.0[0]) % PARTS];
        part.write_all(&(self.encoded.len() as u32).to_le_bytes())?;
        part.write_all(&self.encoded)
    }

    /// Writes out what is buffered, so that the folder can be copied.
    pub fn flush(&mut self) -> io::Result<()> {
        self.parts.iter_mut().try_for_each(Write::flush)
    }

    /// The parts, largest first.
    pub(super) fn parts(&mut self) -> io::Result<Vec<Part>> {
        self.flush()?;
        let mut parts = Vec::new();
        for part in 0..PARTS {
            let file = File::open(part_path(&self.folder, part))?;
            let size_bytes = file.metadata()?.len();
            parts.push(Part { file, size_bytes });
        }
        parts.sort_by_key(|part| std::cmp::Reverse(part.size_bytes));
        Ok(parts)
    }
}

fn part_path(folder: &Path, part: usize) -> PathBuf {
    folder.join(format!("part-{part:02}"))
}

/// All the records of some groups, each after its length.
pub(super) struct Part {
    file: File,
    size_bytes: u64,
}

impl Part {
    /// Gives each record and its offset to `visit`. A part is scanned once.
    pub(super) fn scan(&self, mut visit: impl FnMut(u64, Record)) -> anyhow::Result<()> {
        let mut reader = BufReader::with_capacity(1 << 18, &self.file);
        let (mut offset, mut length, mut bytes) = (0, [0; 4], Vec::new());
        while !reader.fill_buf()?.is_empty() {
            reader.read_exact(&mut length)?;
            bytes.resize(u32::from_le_bytes(length) as usize, 0);
            reader.read_exact(&mut bytes)?;
            visit(offset, decode(&bytes)?);
            offset += 4 + bytes.len() as u64;
        }
        Ok(())
    }

    /// The edit whose record [`Part::scan`] found at `offset`.
    pub(super) fn sent_at(&self, offset: u64) -> anyhow::Result<Sent> {
        let mut bytes = vec![0; READ_BYTES.min((self.size_bytes - offset) as usize)];
        self.file.read_exact_at(&mut bytes, offset)?;
        let end = 4 + u32::from_le_bytes(bytes[..4].try_into()?) as usize;
        if end > bytes.len() {
            bytes.resize(end, 0);
            self.file.read_exact_at(&mut bytes, offset)?;
        }
        match decode(&bytes[4..end])?.event {
            Event::Sent(sent) => Ok(sent),
            _ => bail!("the history changed while it was being checked"),
        }
    }
}

fn decode(bytes: &[u8]) -> anyhow::Result<Record> {
    postcard::from_bytes(bytes).context("the history is damaged, or from another version")
}
