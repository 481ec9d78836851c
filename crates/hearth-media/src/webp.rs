//! WebP: its pixels, transparency, colours, way up and animation.

use bytes::Buf;

use super::tags;

/// The header's flags that stay true: for a profile, transparency and animation.
const KEPT_FLAGS: u8 = 0x32;
const HAS_EXIF: u8 = 8;
/// Where those flags are in the file.
const FLAGS_AT: usize = 20;

type Chunk<'a> = (&'a [u8; 4], &'a [u8]);

pub(super) fn clean(bytes: &[u8]) -> Option<Vec<u8>> {
    let (_, content) = chunk(&mut &bytes[..])?;
    let (mut clean, mut rest) = (b"RIFF\0\0\0\0WEBP".to_vec(), content.get(4..)?);
    if rest.starts_with(b"VP8X") {
        write(&mut clean, (b"VP8X", chunk(&mut rest)?.1.get(..10)?));
        clean[FLAGS_AT] &= KEPT_FLAGS;
        extended(&mut clean, rest)?;
    } else {
        image(&mut clean, rest)?;
    }
    let size = (clean.len() as u32 - 8).to_le_bytes();
    clean[4..8].copy_from_slice(&size);
    Some(clean)
}

/// Copies what follows the header of a file that has more than pixels.
fn extended(clean: &mut Vec<u8>, all: &[u8]) -> Option<()> {
    let (mut rest, mut exif, mut is_animated) = (all, None, false);
    while !rest.is_empty() {
        match chunk(&mut rest)? {
            (b"ICCP", profile) => write(clean, (b"ICCP", profile)),
            (b"ANIM", looping) => write(clean, (b"ANIM", looping.get(..6)?)),
            (b"ANMF", frame) => {
                let (timing, chunks) = frame.split_at_checked(16)?;
                let mut frame = timing.to_vec();
                image(&mut frame, chunks)?;
                write(clean, (b"ANMF", &frame));
                is_animated = true;
            }
            (b"EXIF", data) => exif = exif.or(Some(data)),
            _ => {}
        }
    }
    if !is_animated {
        image(clean, all)?;
    }
    if let Some(shown) = exif.and_then(tags::shown) {
        clean[FLAGS_AT] |= HAS_EXIF;
        write(clean, (b"EXIF", &shown));
    }
    Some(())
}

/// Copies the first image among some chunks, with its transparency.
fn image(clean: &mut Vec<u8>, mut rest: &[u8]) -> Option<()> {
    let mut alpha = None;
    loop {
        match chunk(&mut rest)? {
            found @ (b"ALPH", _) => alpha = alpha.or(Some(found)),
            pixels @ (b"VP8 " | b"VP8L", _) => {
                (alpha.into_iter().chain([pixels])).for_each(|it| write(clean, it));
                return Some(());
            }
            _ => {}
        }
    }
}

fn chunk<'a>(rest: &mut &'a [u8]) -> Option<Chunk<'a>> {
    let kind = rest.split_off(..4)?.first_chunk()?;
    let length = rest.try_get_u32_le().ok()? as usize;
    let data = rest.split_off(..length)?;
    rest.advance(rest.len().min(length % 2));
    Some((kind, data))
}

fn write(clean: &mut Vec<u8>, (kind, data): Chunk) {
    clean.extend(kind.iter().chain(&(data.len() as u32).to_le_bytes()));
    clean.extend(data.iter().chain(&[0][..data.len() % 2]));
}
