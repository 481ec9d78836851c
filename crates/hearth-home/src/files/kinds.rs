//! Which cleaner a file needs. A picture that has none is refused, and any other file is left alone.

use super::{bmp, boxes, gif, jpeg, matroska, png, svg, webp};

pub(super) type Cleaner = fn(&[u8]) -> Option<Vec<u8>>;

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

/// `kind` is the media type that the file was given, which mostly comes from its name.
pub(super) fn cleaner(bytes: &[u8], kind: &str) -> Option<Cleaner> {
    if let Some(text) = str::from_utf8(bytes).ok().filter(|it| !it.contains('\0')) {
        return svg::is_drawing(text).then_some(svg::clean);
    }
    let has = |at: usize, mark: &[u8]| bytes.get(at..).is_some_and(|it| it.starts_with(mark));
    let is_transport_stream =
        |(first, step): (usize, usize)| (0..5).all(|packet| has(first + packet * step, b"G"));
    let kind = kind.to_ascii_lowercase();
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
        || [(0, 188), (4, 192)].into_iter().any(is_transport_stream)
    {
        |_| None
    } else {
        return None;
    })
}
