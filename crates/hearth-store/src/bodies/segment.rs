//! The layout of a cache file: records of `length, checksum, post id, body`, back to back.
//!
//! An erased record keeps its length and is otherwise zeros, so the file can still be walked.

use std::num::NonZeroU64;

use hearth_core::{EditId, limits};

/// A file is closed once it is this long.
pub(super) const SEGMENT_BYTES: usize = 8 << 20;
/// The part of a record that an erasure leaves.
pub(super) const LENGTH_BYTES: usize = 4;
const ID_START: usize = LENGTH_BYTES + 4;
const BODY_START: usize = ID_START + size_of::<EditId>();

/// Where a record is, packed so that an index row takes 16 bytes: file (23 bits), offset (24) and
/// length (17).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Place(NonZeroU64);

impl Place {
    /// File numbers are below this.
    pub(super) const SEGMENTS: u32 = 1 << 23;

    pub(super) fn new(segment: u32, offset: usize, len: usize) -> Self {
        let bits = u64::from(segment) << 41 | (offset as u64) << 17 | len as u64;
        Self(NonZeroU64::new(bits).expect("a record has a length"))
    }

    pub(super) fn segment(self) -> u32 {
        (self.0.get() >> 41) as u32
    }

    pub(super) fn offset(self) -> usize {
        (self.0.get() >> 17) as usize & 0xff_ffff
    }

    pub(super) fn len(self) -> usize {
        self.0.get() as usize & 0x1_ffff
    }

    /// Whether it goes when file `segment` is cut at `offset`.
    pub(super) fn is_cut_off(self, segment: u32, offset: usize) -> bool {
        self.segment() == segment && self.offset() >= offset
    }
}

/// The number of the file called `name`, if it is one of these.
pub(super) fn number_of(name: &str) -> Option<u32> {
    let number: u32 = name.parse().ok()?;
    (number.to_string() == name).then_some(number)
}

/// Appends a record to `out`, and returns its length.
pub(super) fn write(out: &mut Vec<u8>, post: &EditId, body: &[u8]) -> usize {
    let (start, len) = (out.len(), BODY_START + body.len());
    out.extend((len as u32).to_le_bytes());
    out.extend([0; 4]);
    out.extend(post.0);
    out.extend(body);
    let checksum = crc32fast::hash(&out[start + ID_START..]);
    out[start + LENGTH_BYTES..start + ID_START].copy_from_slice(&checksum.to_le_bytes());
    len
}

/// The post and body in a record, unless it is erased or damaged.
pub(super) fn read(record: &[u8]) -> Option<(EditId, &[u8])> {
    let (checksum, rest) = record.get(LENGTH_BYTES..)?.split_first_chunk()?;
    let (post, body) = rest.split_first_chunk()?;
    (crc32fast::hash(rest) == u32::from_le_bytes(*checksum)).then_some((EditId(*post), body))
}

/// What a file holds.
#[derive(Default)]
pub(super) struct Contents {
    pub(super) live: Vec<(EditId, Place)>,
    /// Records that are damaged, or only partly erased. They must be zeroed.
    pub(super) torn: Vec<Place>,
    /// The length of the part that can be walked. What follows cannot be indexed, and so could never
    /// be erased: it must be cut off.
    pub(super) sound: usize,
}

/// Goes through file `segment`.
pub(super) fn walk(segment: u32, file: &[u8]) -> Contents {
    let (mut contents, mut offset) = (Contents::default(), 0);
    while let Some(len) = file[offset..]
        .first_chunk()
        .map(|len| u32::from_le_bytes(*len) as usize)
        && offset < SEGMENT_BYTES
        && (BODY_START..=BODY_START + limits::BODY_BYTES).contains(&len)
        && let Some(record) = file.get(offset..offset + len)
    {
        let place = Place::new(segment, offset, len);
        match read(record) {
            Some((post, _)) => contents.live.push((post, place)),
            None if record[LENGTH_BYTES..].iter().all(|&byte| byte == 0) => {}
            None => contents.torn.push(place),
        }
        offset += len;
    }
    contents.sound = offset;
    contents
}
