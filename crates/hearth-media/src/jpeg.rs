//! JPEG: its tables, frames and scans, its colours and its way up, as far as its first end.

use bytes::Buf;
use memchr::memchr_iter;

use super::tags;

pub(super) const START: &[u8] = b"\xff\xd8\xff";
const END: u8 = 0xd9;
const SCAN: u8 = 0xda;
const COMMENT: u8 = 0xfe;
/// The applications' segments that say how to show the image.
const JFIF: u8 = 0xe0;
const EXIF: u8 = 0xe1;
const PROFILE: u8 = 0xe2;
const ADOBE: u8 = 0xee;

/// An image that has no end is refused, since its last scan cannot be told from what follows it.
pub(super) fn clean(bytes: &[u8]) -> Option<Vec<u8>> {
    let (mut clean, mut rest) = (START[..2].to_vec(), bytes.strip_prefix(&START[..2])?);
    let (mut has_scan, mut has_exif) = (false, false);
    loop {
        // Decoders skip stray bytes between segments.
        rest.advance(next_marker(rest)? + 1);
        let marker = rest.get_u8();
        if marker == END {
            clean.extend([0xff, END]);
            return has_scan.then_some(clean);
        }
        let length = usize::from(rest.try_get_u16().ok()?).checked_sub(2)?;
        let content = rest.split_off(..length)?;
        let content = match marker {
            // Frames, and the tables and settings that scans are decoded by.
            0xc0..=0xc7 | 0xc9..=0xcf | SCAN..=0xdf => content.to_vec(),
            // The header's last two bytes give the size of a thumbnail.
            JFIF if content.starts_with(b"JFIF\0") => [content.get(..12)?, &[0, 0]].concat(),
            ADOBE if content.starts_with(b"Adobe") => content.get(..12)?.to_vec(),
            PROFILE if content.starts_with(b"ICC_PROFILE\0") => content.to_vec(),
            EXIF if !has_exif && content.starts_with(tags::PREFIX) => {
                has_exif = true;
                let Some(shown) = tags::shown(content) else {
                    continue;
                };
                [tags::PREFIX, &shown].concat()
            }
            JFIF..=0xef | COMMENT => continue,
            _ => return None,
        };
        clean.extend([0xff, marker]);
        clean.extend((content.len() as u16 + 2).to_be_bytes());
        clean.extend(content);
        if marker == SCAN {
            has_scan = true;
            clean.extend(rest.split_off(..next_marker(rest)?)?);
        }
    }
}

/// Where the next marker is that ends a scan. Any marker may have spare `0xff` bytes before it, and
/// a scan goes on past its restart markers and escaped bytes.
fn next_marker(bytes: &[u8]) -> Option<usize> {
    let goes_on = |at: usize| matches!(bytes.get(at + 1), None | Some(0 | 0xd0..=0xd7 | 0xff));
    memchr_iter(0xff, bytes).find(|&at| !goes_on(at))
}
