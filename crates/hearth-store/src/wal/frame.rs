//! The bytes of a segment: a row of frames, each holding the changes of one job.
//!
//! ```text
//! frame   = number:u64 body_size:u32 body_crc:u32 header_crc:u32 change*
//! change  = 0 key:u32 size:u32 bytes
//!         | 1 shard:u16 first_index:u64 count:u32 (term:u64 kind:u8 size:u32 bytes)*
//!         | 2 shard:u16 through:u64
//! ```
//!
//! Integers are little-endian. Frames are numbered without gaps, across segments. The header's
//! checksum starts from a salt that only this log knows, so neither a member's bytes nor another
//! node's file can pass for a frame.

use bytes::{Buf, BufMut};

use super::{Change, Stub};
use crate::ShardId;

pub(super) const HEADER_BYTES: usize = 20;

/// A change as it lies in a frame.
pub(super) enum Stored<'a> {
    Put(u32, &'a [u8]),
    /// The shard's items from this index on are dropped, and the `Item`s that follow are added.
    Append(ShardId, u64),
    /// An item, its content, and that content's offset in the frame.
    Item(ShardId, Stub, &'a [u8], usize),
    Compact(ShardId, u64),
}

/// A frame whose checksums hold.
#[derive(Clone, Copy)]
pub(super) struct Frame<'a> {
    pub(super) number: u64,
    body: &'a [u8],
}

impl<'a> Frame<'a> {
    /// Writes a frame over the contents of `buffer`.
    #[expect(clippy::indexing_slicing, reason = "the whole header is there")]
    pub(super) fn encode(
        buffer: &'a mut Vec<u8>,
        salt: u32,
        number: u64,
        changes: &[Change],
    ) -> (Self, &'a [u8]) {
        buffer.clear();
        buffer.resize(HEADER_BYTES, 0);
        changes.iter().for_each(|change| put(buffer, change));
        seal(buffer, salt, number);
        let body = &buffer[HEADER_BYTES..];
        (Self { number, body }, buffer)
    }

    /// The frame at the start of `bytes`, if a whole one is there.
    #[expect(clippy::indexing_slicing, reason = "the whole header is there")]
    pub(super) fn decode(bytes: &'a [u8], salt: u32) -> Option<Self> {
        let (number, body_size, body_crc) = header(bytes, salt)?;
        let body = bytes[HEADER_BYTES..].get(..body_size)?;
        (crc32fast::hash(body) == body_crc).then_some(Self { number, body })
    }

    /// The size of the frame whose header `bytes` start with.
    pub(super) fn claimed_bytes(bytes: &[u8], salt: u32) -> Option<usize> {
        Some(HEADER_BYTES + header(bytes, salt)?.1)
    }

    /// Whether `bytes` start with the header of a frame that follows `number` in its segment,
    /// whatever state its body is in.
    pub(super) fn starts_after(bytes: &[u8], salt: u32, number: u64) -> bool {
        // This is asked at every byte of a tail, and the range spares nearly all the checksums.
        let later = number + 1..number + u64::from(u32::MAX);
        let claimed = bytes.first_chunk().map(|it| u64::from_le_bytes(*it));
        claimed.is_some_and(|it| later.contains(&it)) && header(bytes, salt).is_some()
    }

    /// Whether `bytes` start with this frame's number, or with the rest of its header.
    pub(super) fn resembles(bytes: &[u8], salt: u32, number: u64) -> bool {
        let number = number.to_le_bytes();
        let rest = bytes.get(number.len()..HEADER_BYTES).unwrap_or_default();
        bytes.starts_with(&number) || header(&[&number, rest].concat(), salt).is_some()
    }

    pub(super) fn size_bytes(&self) -> usize {
        HEADER_BYTES + self.body.len()
    }

    /// Shows each change to `visit`. Gives `None` if the body is malformed.
    pub(super) fn walk(&self, mut visit: impl FnMut(Stored<'a>)) -> Option<()> {
        let mut rest = self.body;
        while let Ok(tag) = rest.try_get_u8() {
            if tag == 0 {
                let key = rest.try_get_u32_le().ok()?;
                visit(Stored::Put(key, take_sized(&mut rest)?));
                continue;
            }
            let shard = ShardId(rest.try_get_u16_le().ok()?);
            let index = rest.try_get_u64_le().ok()?;
            match tag {
                1 => visit(Stored::Append(shard, index)),
                2 => {
                    visit(Stored::Compact(shard, index));
                    continue;
                }
                _ => return None,
            }
            let count = rest.try_get_u32_le().ok()?;
            index.checked_add(count.into())?;
            for _ in 0..count {
                let (term, kind) = (rest.try_get_u64_le().ok()?, rest.try_get_u8().ok()?);
                let data = take_sized(&mut rest)?;
                let stub = Stub {
                    term,
                    kind,
                    size_bytes: data.len() as u32,
                };
                let offset = self.size_bytes() - rest.len() - data.len();
                visit(Stored::Item(shard, stub, data, offset));
            }
        }
        Some(())
    }
}

/// Fills in the header at the start of `frame`.
#[expect(clippy::indexing_slicing, reason = "the whole header is there")]
pub(super) fn seal(frame: &mut [u8], salt: u32, number: u64) {
    let (header, body) = frame.split_at_mut(HEADER_BYTES);
    header[..8].copy_from_slice(&number.to_le_bytes());
    header[8..12].copy_from_slice(&(body.len() as u32).to_le_bytes());
    header[12..16].copy_from_slice(&crc32fast::hash(body).to_le_bytes());
    let header_crc = salted_crc(salt, &header[..16]);
    header[16..].copy_from_slice(&header_crc.to_le_bytes());
}

/// A checked header's number, body size and body checksum.
#[expect(clippy::indexing_slicing, reason = "the whole header is there")]
fn header(bytes: &[u8], salt: u32) -> Option<(u64, usize, u32)> {
    let mut rest = bytes.get(..HEADER_BYTES)?;
    let fields = (
        rest.get_u64_le(),
        rest.get_u32_le() as usize,
        rest.get_u32_le(),
    );
    (fields.0 != 0 && rest.get_u32_le() == salted_crc(salt, &bytes[..16])).then_some(fields)
}

fn salted_crc(salt: u32, bytes: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(salt);
    hasher.update(bytes);
    hasher.finalize()
}

fn put(buffer: &mut Vec<u8>, change: &Change) {
    match change {
        Change::Put(key, value) => {
            buffer.put_u8(0);
            buffer.put_u32_le(*key);
            put_sized(buffer, value);
        }
        Change::Append(append) => {
            buffer.put_u8(1);
            buffer.put_u16_le(append.shard.0);
            buffer.put_u64_le(append.first_index);
            buffer.put_u32_le(append.items.len() as u32);
            for item in &append.items {
                buffer.put_u64_le(item.term);
                buffer.put_u8(item.kind);
                put_sized(buffer, &item.data);
            }
        }
        Change::Compact(shard, through) => {
            buffer.put_u8(2);
            buffer.put_u16_le(shard.0);
            buffer.put_u64_le(*through);
        }
    }
}

fn put_sized(buffer: &mut Vec<u8>, bytes: &[u8]) {
    buffer.put_u32_le(bytes.len() as u32);
    buffer.put_slice(bytes);
}

fn take_sized<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    let size = rest.try_get_u32_le().ok()?;
    rest.split_off(..size as usize)
}
