//! WebM and Matroska: the tracks of pictures and sound, their frames, and the index of those.
//!
//! The index has offsets, so nothing may move: whatever is left out becomes an empty `Void` element.

use std::collections::BTreeMap;
use std::ops::Range;

use super::frames::{self, Coding};
use super::stencil::{Stencil, number, stretch};

pub(super) const START: &[u8] = b"\x1a\x45\xdf\xa3";
const HEADER: usize = 0x1a45dfa3;
const SEGMENT: usize = 0x18538067;
const CLUSTER: usize = 0x1f43b675;
const TRACK: usize = 0xae;
const BLOCK_GROUP: usize = 0xa0;
const BLOCKS: [usize; 2] = [0xa1, 0xa3];
const VOID: u8 = 0xec;
/// In a track: its number, its type, its codec, that codec's settings, and any packing of its frames.
const NUMBER: usize = 0xd7;
const TYPE: usize = 0x83;
const CODEC: usize = 0x86;
const SETTINGS: usize = 0x63a2;
const PACKING: usize = 0x6d80;

/// The elements that are kept for their children: the header, the table of contents, the timing, the
/// tracks with their pictures, colours, projection and sound, the clusters, and the index.
const PARENTS: [usize; 20] = [
    HEADER,
    SEGMENT,
    0x114d9b74,
    0x4dbb,
    0x1549a966,
    0x1654ae6b,
    TRACK,
    0xe0,
    0x55b0,
    0x55d0,
    0x7670,
    0xe1,
    0x41e4,
    CLUSTER,
    BLOCK_GROUP,
    0x75a1,
    0xa6,
    0x1c53bb6b,
    0xbb,
    0xb7,
];
/// The numbers that those have, in the same order.
const NUMBERS: [usize; 58] = [
    0x4286, 0x42f7, 0x42f2, 0x42f3, 0x4282, 0x4287, 0x4285, 0x53ab, 0x53ac, 0x2ad7b1, 0x4489,
    NUMBER, 0x73c5, TYPE, 0xb9, 0x88, 0x55aa, 0x9c, 0x23e383, 0x22b59c, 0x55ee, 0x56aa, 0x56bb,
    0x9a, 0x9d, 0x53b8, 0x53c0, 0xb0, 0xba, 0x54aa, 0x54bb, 0x54cc, 0x54dd, 0x54b0, 0x54ba, 0x54b2,
    0x7671, 0x7673, 0x7674, 0x7675, 0xb5, 0x78b5, 0x9f, 0x6264, 0x41f0, 0x41e7, 0xe7, 0x9b, 0xfb,
    0x75a2, 0xee, 0xb3, 0xf7, 0xf1, 0xf0, 0xb2, 0x5378, 0xab,
];
/// What decoders need beside those: codecs and their settings, and a frame's transparency.
const DATA: [usize; 5] = [CODEC, SETTINGS, 0x7672, 0x41ed, 0xa5];
/// The codecs whose frames and settings are taken as they are.
const CLOSED: [&str; 9] = [
    "V_VP8",
    "V_VP9",
    "V_AV1",
    "A_OPUS",
    "A_AAC",
    "A_MPEG/L3",
    "A_AC3",
    "A_EAC3",
    "A_PCM/INT/LIT",
];
/// How deep the elements that are kept can lie.
const DEPTH: usize = 6;

#[derive(Clone)]
struct Element {
    id: usize,
    start: usize,
    content: Range<usize>,
}

struct Cleaning<'a> {
    copy: Stencil<'a>,
    /// The tracks that are kept, by number.
    tracks: BTreeMap<usize, Coding>,
}

pub(super) fn clean(bytes: &[u8]) -> Option<Vec<u8>> {
    let header = element(bytes, 0..bytes.len())?;
    let segment = element(bytes, header.content.end..bytes.len()).filter(|it| it.id == SEGMENT)?;
    let (copy, tracks) = (Stencil::new(bytes), BTreeMap::new());
    let mut cleaning = Cleaning { copy, tracks };
    cleaning.children(0..segment.content.end, 0)?;
    (!cleaning.tracks.is_empty()).then(|| cleaning.copy.finish(segment.content.end))
}

impl Cleaning<'_> {
    fn children(&mut self, mut within: Range<usize>, depth: usize) -> Option<()> {
        while !within.is_empty() {
            let child = element(self.copy.original, within.clone())?;
            within.start = child.content.end;
            match depth <= DEPTH && self.keep(&child, depth)? {
                true => self.copy.keep(child.start..child.content.start)?,
                false => self.void(child.start..child.content.end)?,
            }
        }
        Some(())
    }

    /// Copies what is needed of an element's content, and returns whether that is anything.
    fn keep(&mut self, element: &Element, depth: usize) -> Option<bool> {
        let (id, content, file) = (element.id, element.content.clone(), self.copy.original);
        // Colours, and the display that they were made for.
        let is_colour = matches!(id, 0x55b1..=0x55bd | 0x55d1..=0x55da);
        if BLOCKS.contains(&id) {
            return self.block(content);
        } else if PARENTS.contains(&id) {
            let is_wanted = match id {
                TRACK => self.track(element)?,
                BLOCK_GROUP => {
                    let block = child(file, element, BLOCKS[0])?;
                    self.tracks.contains_key(&varying(&mut &file[block])?.0)
                }
                _ => true,
            };
            if !is_wanted {
                return Some(false);
            }
            self.children(content, depth + 1)?;
        } else if (NUMBERS.contains(&id) || is_colour) && content.len() <= 8 || DATA.contains(&id) {
            self.copy.keep(content)?;
        } else {
            return Some(false);
        }
        if id == TRACK {
            self.blank_comments(element)?;
        }
        Some(true)
    }

    /// Notes a track of pictures or sound, and returns whether it is one.
    fn track(&mut self, track: &Element) -> Option<bool> {
        let file = self.copy.original;
        let field = |id| child(file, track, id).map(|range| &file[range]);
        let value = |id| field(id).and_then(|it| number(&mut &*it, it.len()));
        if !matches!(value(TYPE)?, 1 | 2) {
            return Some(false);
        }
        let coding = match str::from_utf8(field(CODEC)?).ok()?.trim_end_matches('\0') {
            _ if field(PACKING).is_some() => return None,
            "V_MPEG4/ISO/AVC" if field(SETTINGS).is_none() => Coding::AvcStream,
            "V_MPEGH/ISO/HEVC" if field(SETTINGS).is_none() => Coding::HevcStream,
            "V_MPEG4/ISO/AVC" => field(SETTINGS).and_then(Coding::avc)?,
            "V_MPEGH/ISO/HEVC" => field(SETTINGS).and_then(Coding::hevc)?,
            codec if CLOSED.contains(&codec) || codec == "A_VORBIS" => Coding::Closed,
            _ => return None,
        };
        self.tracks.insert(value(NUMBER)?, coding);
        Some(true)
    }

    /// The second of the three headers in the settings of Vorbis is of comments. It becomes one that
    /// has only its maker's name, and that is blank.
    fn blank_comments(&mut self, track: &Element) -> Option<()> {
        let file = self.copy.original;
        if !file[child(file, track, CODEC)?].starts_with(b"A_VORBIS") {
            return Some(());
        }
        let settings = child(file, track, SETTINGS)?;
        let mut rest = file[settings.clone()].strip_prefix(&[2])?;
        let (first, second) = (frames::sum(&mut rest)?, frames::sum(&mut rest)?);
        rest.get(..first + second)?;
        let name = vec![b' '; second.checked_sub(16)?];
        let length = (name.len() as u32).to_le_bytes();
        let blank = [b"\x03vorbis", &length[..], &name, &[0, 0, 0, 0, 1]].concat();
        self.copy.write(settings.end - rest.len() + first, &blank)
    }

    /// A block is its track's number, its time, its flags and its frames.
    fn block(&mut self, block: Range<usize>) -> Option<bool> {
        let mut rest = &self.copy.original[block.clone()];
        let Some(&coding) = self.tracks.get(&varying(&mut rest)?.0) else {
            // Before the tracks are known, any block may be of one that is needed.
            return (!self.tracks.is_empty()).then_some(false);
        };
        let has_several = rest.split_off(..3)?[2] & 6 != 0;
        if has_several && coding != Coding::Closed {
            return None;
        }
        let frame = block.end - rest.len()..block.end;
        self.copy.keep(block.start..frame.start)?;
        coding.keep(&mut self.copy, &[frame])?;
        Some(true)
    }

    fn void(&mut self, range: Range<usize>) -> Option<()> {
        let width = (range.len() - 1).min(8);
        let size = (range.len() - 1 - width) as u64 | 1 << (7 * width);
        let header = [&[VOID], &size.to_be_bytes()[8 - width..]].concat();
        self.copy.write(range.start, &header)
    }
}

/// Reads a number whose first bits give its width, and returns it with that.
fn varying(rest: &mut &[u8]) -> Option<(usize, usize)> {
    let width = rest.first()?.leading_zeros() as usize + 1;
    Some((number(rest, width)? ^ 1 << (7 * width), width))
}

/// The element at the start of `within`. A live recording leaves the size of its segment and its
/// clusters unknown. The segment then runs to the end, and a cluster's children are read as its siblings.
fn element(file: &[u8], within: Range<usize>) -> Option<Element> {
    let mut rest = file.get(within.clone())?;
    let ((id, id_width), (size, width)) = (varying(&mut rest)?, varying(&mut rest)?);
    let (id, at) = (id | 1 << (7 * id_width), within.end - rest.len());
    let size = match id {
        _ if size + 1 != 1 << (7 * width) => size,
        SEGMENT => rest.len(),
        CLUSTER => 0,
        _ => return None,
    };
    Some(Element {
        id,
        start: within.start,
        content: stretch(at, size).filter(|it| it.end <= within.end)?,
    })
}

/// The content of the first child with this id.
fn child(file: &[u8], parent: &Element, id: usize) -> Option<Range<usize>> {
    let mut within = parent.content.clone();
    loop {
        let found = element(file, within.clone())?;
        within.start = found.content.end;
        if found.id == id {
            return Some(found.content);
        }
    }
}
