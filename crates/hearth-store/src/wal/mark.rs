//! The mark: a small file, apart from the segments, that says how far they were synced.
//!
//! It is written after a frame is synced, so it never claims too much. It is itself synced before
//! the job is done, so it covers all that was promised. Nothing inside a segment could do that,
//! since a damaged last frame looks just like a torn one. Writes alternate between two slots, so a
//! torn one leaves the other.

use std::io;

use bytes::{Buf, BufMut};

use super::Error;
use crate::disk::File;

pub(super) const NAME: &str = "synced";
const FORMAT: u32 = 1;
const SLOT_BYTES: usize = 44;
const SLOT_OFFSETS: [u64; 2] = [0, 4096];

#[derive(Clone, Copy)]
pub(super) struct Mark {
    /// Seeds the checksum of each frame header.
    pub(super) salt: u32,
    /// The fingerprint of the file that this was written to.
    pub(super) fingerprint: u128,
    /// The oldest segment that must exist.
    pub(super) first_segment: u64,
    /// The newest frame that is known to be synced.
    pub(super) frame: u64,
}

impl Mark {
    /// The newer of the file's valid slots, and whether the other is valid too.
    pub(super) fn read(file: &dyn File) -> Result<Option<(Self, bool)>, Error> {
        let size_bytes = file.size_bytes()?;
        let mut marks = Vec::new();
        for offset in SLOT_OFFSETS {
            let mut slot = [0; SLOT_BYTES];
            if size_bytes < offset + SLOT_BYTES as u64 {
                return Ok(None);
            }
            match file.read_at(offset, &mut slot) {
                Err(error) if crate::is_unreadable(&error) => continue,
                read => read?,
            }
            let mut rest = &slot[..];
            if rest.get_u32_le() != crc32fast::hash(rest) {
                continue;
            }
            match rest.get_u32_le() {
                FORMAT => {}
                other => return Err(Error::Format(other)),
            }
            marks.push(Self {
                salt: rest.get_u32_le(),
                fingerprint: rest.get_u128_le(),
                first_segment: rest.get_u64_le(),
                frame: rest.get_u64_le(),
            });
        }
        let age = |mark: &Self| (mark.frame, mark.first_segment);
        let is_whole = marks.len() == SLOT_OFFSETS.len();
        Ok(marks.into_iter().max_by_key(age).zip(Some(is_whole)))
    }

    /// Writes and syncs one slot.
    #[expect(clippy::indexing_slicing, reason = "the array has a fixed length")]
    pub(super) fn write(&self, file: &dyn File) -> io::Result<()> {
        file.write_at(SLOT_OFFSETS[self.frame as usize % 2], &self.slot())?;
        file.sync()
    }

    /// Writes and syncs each slot in turn, so that no older mark can come back.
    pub(super) fn write_durably(&self, file: &dyn File) -> io::Result<()> {
        SLOT_OFFSETS.into_iter().try_for_each(|offset| {
            file.write_at(offset, &self.slot())?;
            file.sync()
        })
    }

    fn slot(&self) -> [u8; SLOT_BYTES] {
        let mut slot = [0; SLOT_BYTES];
        let mut rest = &mut slot[4..];
        rest.put_u32_le(FORMAT);
        rest.put_u32_le(self.salt);
        rest.put_u128_le(self.fingerprint);
        rest.put_u64_le(self.first_segment);
        rest.put_u64_le(self.frame);
        let crc = crc32fast::hash(&slot[4..]);
        slot[..4].copy_from_slice(&crc.to_le_bytes());
        slot
    }
}
