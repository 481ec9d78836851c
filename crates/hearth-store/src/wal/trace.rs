//! The trace: a small file, away from the log's disk, that says how far the log has got.
//!
//! It is written after each job is synced, so it never claims too much. It may lag or be lost,
//! and then it only shows less. A job whose trace cannot be written fails, so nothing rests on it.
//!
//! ```text
//! slot = crc:u32 size:u32 progress:u64 bytes
//! ```
//!
//! The first slot is synced whenever the bytes change. The second is written for every job, and is
//! left to the system to sync.
//!
//! The *live* trace is one such slot in the machine's memory. It never lags, since it is lost whole
//! with whatever the system had yet to sync.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};

use crate::disk::{Disk, File};

/// The name of the trace's file.
pub const TRACE_NAME: &str = "last-run";
const SLOT_BYTES: usize = 4096;

/// What a trace says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Trace {
    /// What seldom changes. It must be far under 4 KiB.
    pub bytes: Bytes,
    /// What changes with every job.
    pub progress: u64,
}

impl Trace {
    #[expect(clippy::indexing_slicing, reason = "the array has a fixed length")]
    fn encode(&self) -> Vec<u8> {
        let mut slot = vec![0; 4];
        slot.put_u32_le(self.bytes.len() as u32);
        slot.put_u64_le(self.progress);
        slot.put_slice(&self.bytes);
        let crc = crc32fast::hash(&slot[4..]);
        slot[..4].copy_from_slice(&crc.to_le_bytes());
        slot
    }

    fn decode(mut slot: &[u8]) -> Option<Self> {
        let crc = slot.try_get_u32_le().ok()?;
        let size_bytes = (&mut { slot }).try_get_u32_le().ok()? as usize;
        let mut checked = slot.get(..size_bytes.checked_add(12)?)?;
        (crc32fast::hash(checked) == crc).then_some(())?;
        checked.advance(4);
        Some(Self {
            progress: checked.get_u64_le(),
            bytes: Bytes::copy_from_slice(checked),
        })
    }
}

pub(super) struct Tracer {
    folder: Arc<dyn Disk>,
    /// The file, and the bytes that were last synced to it.
    synced: Option<(Box<dyn File>, Bytes)>,
}

impl Tracer {
    pub(super) fn new(folder: Arc<dyn Disk>) -> Self {
        Self {
            folder,
            synced: None,
        }
    }

    pub(super) fn read(&self) -> Option<Trace> {
        read_slots(&*self.folder.open(TRACE_NAME).ok()?)
    }

    pub(super) fn write(&mut self, trace: Trace) -> io::Result<()> {
        self.try_write(trace).map_err(|error| {
            io::Error::other(format!(
                "cannot write {TRACE_NAME}, without which a data folder could go back in time \
                 unseen ({error}); make the credentials' folder writable, and any second folder \
                 that the log names"
            ))
        })
    }

    fn try_write(&mut self, trace: Trace) -> io::Result<()> {
        let slot = trace.encode();
        if let Some((file, _)) = (self.synced.as_ref()).filter(|(_, it)| *it == trace.bytes) {
            return file.write_at(SLOT_BYTES as u64, &slot);
        }
        let file = match self.folder.open(TRACE_NAME) {
            Err(error) if error.kind() == ErrorKind::NotFound => self.folder.create(TRACE_NAME)?,
            file => file?,
        };
        for offset in [SLOT_BYTES as u64, 0] {
            file.write_at(offset, &slot)?;
            file.sync()?;
        }
        self.folder.sync()?;
        self.synced = Some((file, trace.bytes));
        Ok(())
    }
}

/// Its file stays open, so the node runs on if somebody removes that.
pub(super) struct LiveTracer(pub(super) Box<dyn File>);

impl LiveTracer {
    pub(super) fn read(&self) -> Option<Trace> {
        read_slots(&*self.0)
    }

    pub(super) fn write(&self, trace: &Trace) -> io::Result<()> {
        self.0.write_at(0, &trace.encode())
    }
}

fn read_slots(file: &dyn File) -> Option<Trace> {
    let mut bytes = vec![0; (file.size_bytes().ok()? as usize).min(2 * SLOT_BYTES)];
    file.read_at(0, &mut bytes).ok()?;
    bytes.chunks(SLOT_BYTES).rev().find_map(Trace::decode)
}
