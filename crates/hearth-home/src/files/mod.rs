//! Making a member's file fit to be attached.
//!
//! A photo or video says where it was taken, in any of many places. So the cleaners list what they
//! keep, which is what it takes to show the picture, and everything else goes. The pixels are never
//! decoded. Only new attachments come this way: a stored record is pinned by its hash.

mod boxes;
mod raster;
#[cfg(test)]
mod tests;

use hearth_core::{Attachment, Blob, limits};
use img_parts::Bytes;

use crate::Error;
use crate::api::File;

/// How the images begin that can hold a position and have no cleaner: TIFF and the raw formats that
/// are built on it, other raw formats, JPEG XR, JPEG XL and JPEG 2000 in their boxes, editors' own
/// formats, and relatives of PNG and HEIC.
const UNCLEANED: [&[u8]; 20] = [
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
    b"8BPS\0",
    b"II\x1a\0\0\0HEAP",
    b"FOVb",
    b"gimp xcf ",
    b"\x8bJNG",
    b"\x8aMNG",
    b"BPG\xfb",
];
/// Signs that any other image has metadata, or a photo inside it.
const METADATA: [&[u8]; 5] = [
    b"Exif\0\0",
    b"xmpmeta",
    b"GPSLatitude",
    b"latitude\0",
    b"data:image/jp",
];
/// The boxes that a file of boxes may begin with. QuickTime needs no `ftyp`.
const FIRST_BOXES: [&[u8]; 7] = [
    b"ftyp", b"moov", b"wide", b"mdat", b"free", b"skip", b"pnot",
];
/// How Matroska and WebM begin.
const MATROSKA: &[u8] = b"\x1a\x45\xdf\xa3";
/// A longer end of a name is no extension.
const EXTENSION_BYTES: usize = 16;

/// Describes a file as it will be published, and gives its parts.
pub(crate) fn attach(file: File) -> Result<(Attachment, Vec<Blob>), Error> {
    let name = fitted(&file.name);
    let bytes = match file.keep_metadata {
        true => Some(file.bytes.0),
        false => cleaned(file.bytes.0, &file.kind),
    };
    let bytes = bytes.ok_or_else(|| {
        Error::Invalid(format!(
            "{name} may hold the position where it was taken, and that cannot be removed from a \
             file of its kind or from a damaged one; save it as JPEG or PNG, or choose to keep its \
             metadata (--keep-metadata on the command line)"
        ))
    })?;
    Ok(Attachment::cut(name, file.kind, &bytes))
}

/// A picture without its metadata, or `None` if that cannot be made. Any other file is unchanged.
fn cleaned(bytes: Bytes, kind: &str) -> Option<Bytes> {
    let has = |at: usize, mark: &[u8]| bytes.get(at..).is_some_and(|it| it.starts_with(mark));
    if has(0, b"\xff\xd8\xff") {
        raster::jpeg(bytes)
    } else if has(0, b"\x89PNG\r\n\x1a\n") {
        raster::png(bytes)
    } else if has(0, b"RIFF") && has(8, b"WEBP") {
        raster::webp(bytes)
    } else if has(0, b"GIF87a") || has(0, b"GIF89a") {
        raster::gif(&bytes)
    } else if has(0, b"\0") && FIRST_BOXES.iter().any(|it| has(4, it)) {
        boxes::clean(&bytes)
    } else {
        let is_unsafe = UNCLEANED.iter().any(|start| has(0, start))
            || has(0, MATROSKA) && holds_any(&bytes, &[b"LOCATION"])
            || kind.starts_with("image/") && holds_any(&bytes, &METADATA);
        (!is_unsafe).then_some(bytes)
    }
}

fn holds_any(bytes: &[u8], signs: &[&[u8]]) -> bool {
    (signs.iter()).any(|sign| memchr::memmem::find(bytes, sign).is_some())
}

/// A name that a record can hold. One that is too long loses its middle, and keeps its extension.
fn fitted(name: &str) -> String {
    let name = name.replace(char::is_control, " ");
    let name = Some(name.trim()).filter(|it| !it.is_empty());
    let name = name.unwrap_or("file");
    if name.len() <= limits::NAME_BYTES {
        return name.into();
    }
    let extension = name.rfind('.').map(|dot| &name[dot..]);
    let extension = extension.filter(|it| it.len() <= EXTENSION_BYTES);
    let end = format!("…{}", extension.unwrap_or_default());
    name[..name.floor_char_boundary(limits::NAME_BYTES - end.len())].to_owned() + &end
}
