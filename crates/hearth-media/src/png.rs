//! PNG: its pixels, palette, colours, proportions, way up and animation.

use bytes::Buf;
use miniz_oxide::inflate::stream::{InflateState, inflate};
use miniz_oxide::{DataFormat, MZError, MZFlush, MZStatus};

use super::tags;

pub(super) const START: &[u8] = b"\x89PNG\r\n\x1a\n";
/// The chunks that are kept as they are, each with the most bytes that it needs.
const PLAIN: [(&[u8; 4], usize); 15] = [
    (b"IHDR", 13),
    (b"PLTE", 768),
    (b"tRNS", 256),
    (b"cHRM", 32),
    (b"gAMA", 4),
    (b"sBIT", 4),
    (b"sRGB", 1),
    (b"cICP", 4),
    (b"mDCV", 24),
    (b"cLLI", 8),
    (b"bKGD", 6),
    (b"pHYs", 9),
    (b"acTL", 8),
    (b"fcTL", 26),
    (b"CgBI", 4),
];
/// What a file's streams may unpack to, which bounds the work. It is 134 million pixels with alpha.
const UNPACKED_BYTES: usize = 512 << 20;

pub(super) fn clean(bytes: &[u8]) -> Option<Vec<u8>> {
    let (mut clean, mut rest) = (START.to_vec(), bytes.strip_prefix(START)?);
    let (mut stream, mut has_exif) = (Stream::new(), false);
    while !rest.is_empty() {
        let length = rest.try_get_u32().ok()? as usize;
        let checked = rest.split_off(..length.checked_add(4)?)?;
        let (kind, data) = checked.split_first_chunk()?;
        let sum = rest.try_get_u32().ok()?;
        let data = match kind {
            b"IEND" => break,
            b"IDAT" => Some(stream.feed(data)?.to_vec()).filter(|it| !it.is_empty()),
            // These are numbered, so an empty one stays.
            b"fdAT" => Some([data.get(..4)?, stream.feed(data.get(4..)?)?].concat()),
            // Its name is free text.
            b"iCCP" => {
                let packed = data.get(memchr::memchr(0, data)? + 2..)?;
                stream.begin(DataFormat::Zlib)?;
                let profile = [b"ICC\0\0", stream.feed(packed)?].concat();
                stream.begin(DataFormat::Zlib)?;
                Some(profile)
            }
            b"eXIf" if !std::mem::replace(&mut has_exif, true) => tags::shown(data),
            _ => match PLAIN.iter().find(|(plain, _)| *plain == kind) {
                Some(&(_, most)) => Some(data[..most.min(length)].to_vec()),
                // A capital says that the image cannot be shown without it.
                None if kind[0].is_ascii_uppercase() => return None,
                None => None,
            },
        };
        match kind {
            b"CgBI" => stream.begin(DataFormat::Raw)?,
            b"fcTL" => stream.begin(stream.format)?,
            _ => {}
        }
        match data {
            Some(data) if crc32fast::hash(checked) == sum => write(&mut clean, kind, &data),
            // Decoders skip a damaged chunk that is optional.
            Some(_) if kind[0].is_ascii_uppercase() || kind == b"fdAT" => return None,
            _ => {}
        }
    }
    write(&mut clean, b"IEND", &[]);
    stream.has_ended.then_some(clean)
}

fn write(png: &mut Vec<u8>, kind: &[u8; 4], data: &[u8]) {
    png.extend((data.len() as u32).to_be_bytes());
    let start = png.len();
    png.extend(kind.iter().chain(data));
    png.extend(crc32fast::hash(&png[start..]).to_be_bytes());
}

/// Finds where each compressed stream ends, since a chunk may hold more than that.
struct Stream {
    state: Box<InflateState>,
    format: DataFormat,
    has_begun: bool,
    has_ended: bool,
    scratch: Vec<u8>,
    room_bytes: usize,
}

impl Stream {
    fn new() -> Self {
        Self {
            state: InflateState::new_boxed(DataFormat::Zlib),
            format: DataFormat::Zlib,
            has_begun: false,
            has_ended: false,
            scratch: vec![0; 1 << 16],
            room_bytes: UNPACKED_BYTES,
        }
    }

    /// Goes on to the next stream, unless this one is cut short.
    fn begin(&mut self, format: DataFormat) -> Option<()> {
        let is_whole = self.has_begun == self.has_ended;
        self.state.reset(format);
        (self.format, self.has_begun, self.has_ended) = (format, false, false);
        is_whole.then_some(())
    }

    /// The start of `data` that belongs to the stream.
    fn feed<'a>(&mut self, data: &'a [u8]) -> Option<&'a [u8]> {
        let mut used = 0;
        self.has_begun = true;
        while !self.has_ended {
            let (input, output) = (&data[used..], &mut self.scratch);
            let step = inflate(&mut self.state, input, output, MZFlush::None);
            used += step.bytes_consumed;
            self.room_bytes = self.room_bytes.checked_sub(step.bytes_written)?;
            match step.status {
                Ok(MZStatus::StreamEnd) => self.has_ended = true,
                Ok(_) | Err(MZError::Buf) if step.bytes_consumed + step.bytes_written > 0 => {}
                Ok(_) | Err(MZError::Buf) if used == data.len() => break,
                _ => return None,
            }
        }
        Some(&data[..used])
    }
}
