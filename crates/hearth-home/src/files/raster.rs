//! JPEG, PNG, WebP and GIF, rewritten with only what shows the picture, its colours and its way up.

use exif::experimental::Writer;
use exif::{In, Tag};
use img_parts::jpeg::markers::{APP0, APP2, APP14, APP15, COM, EOI, JPG0, RST0, RST7, SOI, SOS};
use img_parts::jpeg::{Jpeg, JpegSegment};
use img_parts::png::Png;
use img_parts::riff::{RiffChunk, RiffContent};
use img_parts::webp::WebP;
use img_parts::{Bytes, ImageEXIF};

/// The scans of a progressive JPEG, at most. Encoders make about ten.
const SCANS: usize = 100;
/// Pixels, palettes, colours, proportions and animation.
const PNG_CHUNKS: [&[u8; 4]; 19] = [
    b"IHDR", b"PLTE", b"IDAT", b"IEND", b"tRNS", b"cHRM", b"gAMA", b"iCCP", b"sBIT", b"sRGB",
    b"cICP", b"mDCV", b"cLLI", b"bKGD", b"pHYs", b"acTL", b"fcTL", b"fdAT", b"CgBI",
];
/// The same for WebP.
const WEBP_CHUNKS: [&[u8; 4]; 7] = [
    b"VP8X", b"VP8 ", b"VP8L", b"ALPH", b"ANIM", b"ANMF", b"ICCP",
];
const WEBP_HAS_XMP: u8 = 4;
/// The applications whose blocks in a GIF say how often it loops, and give its colours.
const GIF_APPLICATIONS: [&[u8]; 3] = [b"NETSCAPE2.0", b"ANIMEXTS1.0", b"ICCRGBG1012"];

/// EXIF with nothing but the orientation that `exif` gives, unless that is upright.
fn orientation(exif: Option<Bytes>) -> Option<Bytes> {
    let read = (exif::Reader::new().continue_on_error(true)).read_raw(exif?.into());
    let exif = read.or_else(|error| error.distill_partial_result(drop));
    let field = exif.ok()?.get_field(Tag::Orientation, In::PRIMARY)?.clone();
    let turn = field.value.get_uint(0).filter(|it| (2..=8).contains(it))?;
    let value = exif::Value::Short(vec![turn as u16]);
    let field = exif::Field { value, ..field };
    let (mut writer, mut bytes) = (Writer::new(), std::io::Cursor::new(Vec::new()));
    writer.push_field(&field);
    writer.write(&mut bytes, false).ok()?;
    Some(bytes.into_inner().into())
}

/// The library takes all that follows the first scan's header for that scan. Further segments can
/// stand there, and phones put whole images and videos after the end. So it is given each stretch
/// between two scans as a file.
pub(super) fn jpeg(bytes: Bytes) -> Option<Bytes> {
    let mut clean = Jpeg::from_bytes(bytes.clone()).ok()?;
    let orientation = orientation(clean.exif());
    let (mut kept, mut rest) = (Vec::new(), bytes);
    for _ in 0..SCANS {
        let mut segments = std::mem::take(Jpeg::from_bytes(rest.clone()).ok()?.segments_mut());
        let header = segments.pop_if(|segment| segment.marker() == SOS);
        kept.extend(segments.into_iter().filter_map(shown_part));
        let (mut scan, mut after) = (Bytes::new(), Bytes::new());
        if let Some(header) = &header {
            after = rest.slice(rest.len() - (header.len_with_entropy() - header.len())..);
            let is_marker = |pair: &[u8]| pair[0] == 0xff && !matches!(pair[1], 0 | RST0..=RST7);
            scan = after.split_to(after.windows(2).position(is_marker).unwrap_or(after.len()));
        }
        let header = header.map(|header| header.contents().clone());
        kept.extend(header.map(|header| JpegSegment::new_with_entropy(SOS, header, scan)));
        if after.is_empty() {
            *clean.segments_mut() = kept;
            clean.set_exif(orientation);
            let has_scan = clean.segments().iter().any(JpegSegment::has_entropy);
            return has_scan.then(|| [&clean.encoder().bytes(), &[0xff, EOI][..]].concat().into());
        }
        rest = [&[0xff, SOI], &after[..]].concat().into();
    }
    None
}

/// What decoders need of a segment.
fn shown_part(segment: JpegSegment) -> Option<JpegSegment> {
    let (marker, contents) = (segment.marker(), segment.contents());
    let contents = match marker {
        // The header's last two bytes give the size of a thumbnail.
        APP0 if contents.starts_with(b"JFIF\0") => [contents.get(..12)?, &[0, 0]].concat(),
        APP14 if contents.starts_with(b"Adobe") => contents.get(..12)?.to_vec(),
        APP2 if contents.starts_with(b"ICC_PROFILE\0") => return Some(segment),
        APP0..=APP15 | JPG0..=COM => return None,
        _ => return Some(segment),
    };
    Some(JpegSegment::new_with_contents(marker, contents.into()))
}

pub(super) fn png(bytes: Bytes) -> Option<Bytes> {
    let mut png = Png::from_bytes(bytes).ok()?;
    let orientation = orientation(png.exif());
    (png.chunks_mut()).retain(|chunk| PNG_CHUNKS.contains(&&chunk.kind()));
    png.set_exif(orientation);
    Some(png.encoder().bytes())
}

pub(super) fn webp(bytes: Bytes) -> Option<Bytes> {
    let mut webp = WebP::from_bytes(bytes).ok()?;
    let orientation = orientation(webp.exif());
    (webp.chunks_mut()).retain(|chunk| WEBP_CHUNKS.contains(&&chunk.id()));
    // The library keeps the header's flag for EXIF right, but not that for XMP.
    let header = webp
        .chunks_mut()
        .first_mut()
        .filter(|it| &it.id() == b"VP8X");
    if let Some(RiffContent::Data(header)) = header.map(RiffChunk::content_mut) {
        let (flags, rest) = header.split_first()?;
        *header = [&[flags & !WEBP_HAS_XMP], rest].concat().into();
    }
    webp.set_exif(orientation);
    Some(webp.encoder().bytes())
}

pub(super) fn gif(bytes: &[u8]) -> Option<Bytes> {
    const EXTENSION: u8 = 0x21;
    const IMAGE: u8 = 0x2c;
    const TRAILER: u8 = 0x3b;
    const TIMING: u8 = 0xf9;
    const APPLICATION: u8 = 0xff;
    let palette_bytes = |flags: u8| usize::from(flags >> 7) * (6 << (flags & 7));
    let (header, mut rest) = bytes.split_at_checked(13 + palette_bytes(*bytes.get(10)?))?;
    let mut clean = header.to_vec();
    loop {
        let (mut end, is_kept) = match *rest {
            [] | [TRAILER, ..] => return Some([&clean[..], &[TRAILER]].concat().into()),
            [IMAGE, ..] => (11 + palette_bytes(*rest.get(9)?), true),
            [EXTENSION, APPLICATION, ..] => (2, GIF_APPLICATIONS.contains(&rest.get(3..14)?)),
            [EXTENSION, label, ..] => (2, label == TIMING),
            _ => return None,
        };
        // Its data follow in blocks, each after its length, up to an empty one.
        while *rest.get(end)? > 0 {
            end += 1 + usize::from(rest[end]);
        }
        let block = rest.split_off(..=end)?;
        if is_kept {
            clean.extend(block);
        }
    }
}
