//! The parts of a frame that a reader of compact frames writes for itself.

use std::ops::Range;

use super::{BYTES, Writer};
use crate::FrameHeader;

impl FrameHeader {
    /// The bytes that are signed.
    pub(crate) fn encode(&self) -> Vec<u8> {
        let mut out = Vec::with_capacity(96 + 40 * self.sections.len());
        let mut writer = Writer(&mut out);
        writer.raw(b"\xa6\x61v").number(self.v);
        writer.raw(b"\x64last").number(self.last);
        writer.raw(b"\x65epoch").number(self.epoch);
        writer.raw(b"\x65first").number(self.first);
        writer.raw(b"\x65group\x54").raw(&self.group.0);
        writer.raw(b"\x68sections").array(self.sections.len());
        for section in &self.sections {
            writer.array(2).optional(section.channel);
            writer.raw(b"\x58\x20").raw(&section.hash.0);
        }
        out
    }
}

pub(crate) fn write_array_head(out: &mut Vec<u8>, length: usize) {
    Writer(out).array(length);
}

/// Appends a byte string of what `write` appends, and says where that is.
#[inline]
#[expect(clippy::indexing_slicing, reason = "it was just found or added")]
pub(crate) fn write_string(out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) -> Range<usize> {
    // Nearly every entry's length takes one byte.
    out.extend_from_slice(&[BYTES | 24, 0]);
    let start = out.len();
    write(out);
    let length = out.len() - start;
    if let Ok(length @ 24..) = u8::try_from(length) {
        out[start - 1] = length;
    } else {
        let mut head = Vec::new();
        Writer(&mut head).head(BYTES, length as u64);
        out.splice(start - 2..start, head);
    }
    out.len() - length..out.len()
}
