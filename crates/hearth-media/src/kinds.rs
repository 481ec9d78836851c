//! Which cleaner a file needs. A picture that has none is refused, and any other file is left alone.

use super::{bmp, boxes, gif, jpeg, matroska, png, svg, webp};

/// Gives the clean copy of a file, or `None` if the file must be refused.
pub type Cleaner = fn(&[u8]) -> Option<Vec<u8>>;

/// How the pictures without a cleaner begin, so that they are known under any name: TIFF and the raw
/// formats that are built on it, other raw formats, JPEG XR, XL and 2000, editors' own formats,
/// relatives of PNG and HEIC, OpenEXR, and the videos Flash, Windows Media, MPEG and MXF.
const OTHER_PICTURES: [&[u8]; 26] = [
    b"II*\0",
    b"MM\0*",
    b"II+\0",
    b"MM\0+",
    b"IIRO\x08",
    b"IIRS\x08",
    b"MMOR\0",
    b"IIU\0",
    b"\0MRM",
    b"FUJIFILMCCD-RAW",
    b"II\xbc",
    b"\0\0\0\x0cJXL ",
    b"\0\0\0\x0cjP  ",
    b"\xff\x4f\xff\x51",
    b"8BPS\0",
    b"II\x1a\0\0\0HEAP",
    b"FOVb",
    b"gimp xcf ",
    b"\x8bJNG",
    b"\x8aMNG",
    b"BPG\xfb",
    b"v/1\x01",
    b"FLV\x01",
    b"\x30\x26\xb2\x75\x8e\x66\xcf\x11",
    b"\0\0\x01\xba",
    b"\x06\x0e\x2b\x34\x02\x05",
];
/// The boxes that a file of boxes may begin with. QuickTime needs no `ftyp`.
const FIRST_BOXES: [&[u8]; 7] = [
    b"ftyp", b"moov", b"wide", b"mdat", b"free", b"skip", b"pnot",
];
/// How the streams of an Ogg file of sound begin. The last is only an index of the others.
const OGG_SOUNDS: [&[u8]; 5] = [
    b"\x01vorbis",
    b"OpusHead",
    b"\x7fFLAC",
    b"Speex ",
    b"fishead\0",
];

/// `kind` is the media type that the file was given, which mostly comes from its name.
pub fn cleaner(bytes: &[u8], kind: &str) -> Option<Cleaner> {
    let kind = kind.to_ascii_lowercase();
    if let Some(text) = str::from_utf8(bytes).ok().filter(|it| !it.contains('\0')) {
        let is_drawing =
            svg::is_drawing(text) && (kind.starts_with("image/") || !svg::has_sequel(text));
        return is_drawing.then_some(svg::clean);
    }
    let has = |at: usize, mark: &[u8]| bytes.get(at..).is_some_and(|it| it.starts_with(mark));
    let is_transport_stream =
        |(first, step): (usize, usize)| (0..5).all(|packet| has(first + packet * step, b"G"));
    Some(if has(0, jpeg::START) {
        jpeg::clean
    } else if has(0, png::START) {
        png::clean
    } else if has(0, b"RIFF") && has(8, b"WEBP") {
        webp::clean
    } else if has(0, b"GIF87a") || has(0, b"GIF89a") {
        gif::clean
    } else if has(0, b"BM") && has(15, b"\0\0\0") {
        bmp::clean
    } else if has(0, b"\0") && FIRST_BOXES.iter().any(|it| has(4, it)) {
        boxes::clean
    } else if has(0, matroska::START) {
        matroska::clean
    } else if kind.starts_with("image/")
        || kind.starts_with("video/")
        || OTHER_PICTURES.iter().any(|start| has(0, start))
        || has(0, b"RIFF") && has(8, b"AVI ")
        || has(0, b"OggS") && !is_ogg_sound(bytes)
        || [(0, 188), (4, 192)].into_iter().any(is_transport_stream)
    {
        |_| None
    } else {
        return None;
    })
}

/// Whether each stream that begins anywhere in an Ogg file is sound.
fn is_ogg_sound(bytes: &[u8]) -> bool {
    const SEGMENTS_AT: usize = 26;
    let pages = (0..bytes.len()).map(|at| &bytes[at..]);
    let mut first_pages = pages.filter(|it| it.starts_with(b"OggS\0\x02"));
    first_pages.all(|page| {
        let segments = page.get(SEGMENTS_AT).map(|it| usize::from(*it));
        let packet = segments.and_then(|count| page.get(SEGMENTS_AT + 1 + count..));
        packet.is_some_and(|it| OGG_SOUNDS.iter().any(|start| it.starts_with(start)))
    })
}
