//! The layout of a cache file: records of `length, checksum, post id, label, body`, back to back.
//!
//! The length's top bit says that there is a [`Label`]. Earlier releases wrote none.
//! An erased record keeps its length and is otherwise zeros, so the file can still be walked.

use std::num::NonZeroU64;
use std::ops::Range;

use hearth_core::{EditId, limits};

use super::Label;

/// A file is closed once it is this long.
pub(super) const SEGMENT_BYTES: usize = 8 << 20;
/// The part of a record that an erasure leaves.
pub(super) const LENGTH_BYTES: usize = 4;
const ID_START: usize = LENGTH_BYTES + 4;
const LABEL_START: usize = ID_START + size_of::<EditId>();
const BODY_START: usize = LABEL_START + Label::BYTES;
const LABELLED: u32 = 1 << 31;

/// Where a record is, in 8 bytes: file (23 bits), offset (24) and length (17).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Place(NonZeroU64);

impl Place {
    /// File numbers are below this.
    pub(super) const SEGMENTS: u32 = 1 << 23;

    #[expect(clippy::expect_used, reason = "a record has a length")]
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
#[expect(
    clippy::indexing_slicing,
    reason = "the bound was counted on the same bytes"
)]
pub(super) fn write(out: &mut Vec<u8>, label: Label, post: &EditId, body: &[u8]) -> usize {
    let (start, len) = (out.len(), BODY_START + body.len());
    out.extend((len as u32 | LABELLED).to_le_bytes());
    out.extend([0; 4]);
    out.extend(post.0);
    label.write(out);
    out.extend(body);
    let checksum = crc32fast::hash(&out[start + ID_START..]);
    out[start + LENGTH_BYTES..start + ID_START].copy_from_slice(&checksum.to_le_bytes());
    len
}

/// What a record holds, unless it is erased or damaged.
pub(super) fn read(record: &[u8]) -> Option<(EditId, Label, &[u8])> {
    let (len, rest) = record.split_first_chunk()?;
    let (checksum, checked) = rest.split_first_chunk()?;
    let (post, rest) = checked.split_first_chunk()?;
    let post = EditId(*post);
    let (label, body) = match u32::from_le_bytes(*len) & LABELLED {
        0 => (Label::unknown(&post), rest),
        _ => Label::read(rest)?,
    };
    (crc32fast::hash(checked) == u32::from_le_bytes(*checksum)).then_some((post, label, body))
}

/// A record that is neither erased nor damaged.
pub(super) struct Record {
    pub(super) post: EditId,
    pub(super) label: Label,
    pub(super) place: Place,
    /// Where its body is in the file.
    pub(super) body: Range<usize>,
}

/// The record at `place` in a file, whatever its own length says, unless it is erased or damaged.
pub(super) fn read_placed(file: &[u8], place: Place) -> Option<Record> {
    let end = place.offset() + place.len();
    let (post, label, body) = read(file.get(place.offset()..end)?)?;
    Some(Record {
        post,
        label,
        place,
        body: end - body.len()..end,
    })
}

/// What a file holds.
#[derive(Default)]
pub(super) struct Contents {
    pub(super) live: Vec<Record>,
    /// Records that are damaged, or only partly erased. They must be zeroed.
    pub(super) torn: Vec<Place>,
    /// The length of the part that can be walked. What follows cannot be indexed, and so could never
    /// be erased: it must be cut off.
    pub(super) sound: usize,
}

/// The place of a record that starts at `offset`, if the length there could be one's.
fn place_at(segment: u32, file: &[u8], offset: usize) -> Option<Place> {
    let len = (u32::from_le_bytes(*file.get(offset..)?.first_chunk()?) & !LABELLED) as usize;
    let fits = offset < SEGMENT_BYTES && offset + len <= file.len();
    (fits && (LABEL_START..=BODY_START + limits::BODY_BYTES).contains(&len))
        .then(|| Place::new(segment, offset, len))
}

/// Looks for records at every byte from `offset` on, where a [walk] has lost its way. A text can hold
/// bytes that look like a record, so what is found must never take the place of one that was walked to.
pub(super) fn search(segment: u32, file: &[u8], mut offset: usize) -> Vec<Record> {
    let mut found = Vec::new();
    while offset < file.len().min(SEGMENT_BYTES) {
        let record = place_at(segment, file, offset).and_then(|it| read_placed(file, it));
        offset = record.as_ref().map_or(offset + 1, |it| it.body.end);
        found.extend(record);
    }
    found
}

/// Goes through file `segment`.
#[expect(
    clippy::indexing_slicing,
    reason = "the bound was counted on the same bytes"
)]
pub(super) fn walk(segment: u32, file: &[u8]) -> Contents {
    let (mut contents, mut offset) = (Contents::default(), 0);
    while let Some(place) = place_at(segment, file, offset) {
        let record = &file[offset..][..place.len()];
        match read_placed(file, place) {
            Some(record) => contents.live.push(record),
            None if record[LENGTH_BYTES..].iter().all(|&byte| byte == 0) => {}
            None => contents.torn.push(place),
        }
        offset += place.len();
    }
    contents.sound = offset;
    contents
}
