//! A copy in which nothing moves, for the formats that find their pixels by offsets into the file.

use std::ops::Range;

use bytes::Buf;

/// It begins as zeros, and takes only the stretches of the original that are asked for.
pub(super) struct Stencil<'a> {
    pub(super) original: &'a [u8],
    copy: Vec<u8>,
    /// Where the last stretch that was kept ends.
    end: usize,
    /// What may still be written. Tables can name a stretch any number of times, so this bounds the work.
    room_bytes: usize,
}

impl<'a> Stencil<'a> {
    pub(super) fn new(original: &'a [u8]) -> Self {
        Self {
            original,
            copy: vec![0; original.len()],
            end: 0,
            room_bytes: 4 * original.len(),
        }
    }

    pub(super) fn keep(&mut self, range: Range<usize>) -> Option<()> {
        self.end = self.end.max(range.end);
        self.write(range.start, self.original.get(range)?)
    }

    /// Puts other bytes in the copy. They do not count as kept.
    pub(super) fn write(&mut self, at: usize, bytes: &[u8]) -> Option<()> {
        self.room_bytes = self.room_bytes.checked_sub(bytes.len().max(1))?;
        let place = self.copy.get_mut(at..)?.get_mut(..bytes.len())?;
        place.copy_from_slice(bytes);
        Some(())
    }

    pub(super) fn end(&self) -> usize {
        self.end
    }

    /// The copy, up to `end`.
    pub(super) fn finish(mut self, end: usize) -> Vec<u8> {
        self.copy.truncate(end);
        self.copy
    }
}

/// Reads a big-endian number of `bytes` bytes.
pub(super) fn number(rest: &mut &[u8], bytes: usize) -> Option<usize> {
    let read = (bytes <= 8).then(|| rest.try_get_uint(bytes).ok());
    read??.try_into().ok()
}

/// The stretch of `bytes` bytes from `start`.
pub(super) fn stretch(start: usize, bytes: usize) -> Option<Range<usize>> {
    Some(start..start.checked_add(bytes)?)
}
