//! One coded frame of a video, or one image of a HEIF. Some codings have room for metadata in each.

use std::ops::Range;

use super::stencil::{Stencil, number};
use super::{jpeg, png};

/// The kind of message in H.264 and H.265 that only fills space,
const FILLER: u8 = 3;
/// and the kind in which cameras write what they like, such as their position.
const MAKERS_OWN: usize = 5;
/// How x264 begins its note of its version, by which decoders make up for the faults of old ones.
const X264: &[u8] = b"\xdc\x45\xe9\xbd\xe6\xd9\x48\xb7\x96\x2c\xd8\x20\xd9\x23\xee\xefx264 - core ";
/// A unit's last byte.
const END: u8 = 0x80;
/// What a unit has after two zeros, wherever they could begin a start code.
const ESCAPE: u8 = 3;
const START_CODE: &[u8] = &[0, 0, 1];

/// How frames are coded.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Coding {
    /// Each is taken as it is.
    Closed,
    /// Each is a JPEG or a PNG.
    Image,
    /// Each is a row of units of H.264 or H.265, after lengths of so many bytes.
    Avc(usize),
    Hevc(usize),
    /// The same after start codes, as a browser records them.
    AvcStream,
    HevcStream,
}

impl Coding {
    /// H.264, with these settings for its decoder.
    pub(super) fn avc(settings: &[u8]) -> Option<Self> {
        Some(Self::Avc(usize::from(settings.get(4)? & 3) + 1))
    }

    /// H.265, with these settings for its decoder.
    pub(super) fn hevc(settings: &[u8]) -> Option<Self> {
        Some(Self::Hevc(usize::from(settings.get(21)? & 3) + 1))
    }

    /// Copies the frame that these stretches of a file make up.
    pub(super) fn keep(self, copy: &mut Stencil, pieces: &[Range<usize>]) -> Option<()> {
        pieces.iter().try_for_each(|it| copy.keep(it.clone()))?;
        if self == Self::Closed {
            return Some(());
        }
        let frame = Vec::from_iter(pieces.iter().map(|it| &copy.original[it.clone()])).concat();
        let clean = self.cleaned(frame)?;
        let mut rest = &clean[..];
        (pieces.iter()).try_for_each(|it| copy.write(it.start, rest.split_off(..it.len())?))
    }

    /// A frame of the same length.
    fn cleaned(self, mut frame: Vec<u8>) -> Option<Vec<u8>> {
        match self {
            Self::Closed => {}
            Self::Image if frame.is_empty() => {}
            Self::Image => {
                let clean = jpeg::clean(&frame).or_else(|| png::clean(&frame))?;
                frame.fill(0);
                frame.get_mut(..clean.len())?.copy_from_slice(&clean);
            }
            Self::Avc(length_bytes) | Self::Hevc(length_bytes) => {
                let mut rest = &mut frame[..];
                while !rest.is_empty() {
                    let length = number(&mut &*rest.split_off_mut(..length_bytes)?, length_bytes)?;
                    self.clean_unit(rest.split_off_mut(..length)?)?;
                }
            }
            Self::AvcStream | Self::HevcStream => {
                let starts = Vec::from_iter(memchr::memmem::find_iter(&frame, START_CODE));
                let mut rest = &mut frame[..];
                for &start in starts.iter().rev() {
                    let unit = &mut rest.split_off_mut(start..)?[START_CODE.len()..];
                    // Zeros may stand before a start code, and no unit ends with one.
                    let length = unit.iter().rposition(|it| *it != 0).map_or(0, |at| at + 1);
                    self.clean_unit(&mut unit[..length])?;
                }
                rest.iter().all(|it| *it == 0).then_some(())?;
            }
        }
        Some(frame)
    }

    fn clean_unit(self, unit: &mut [u8]) -> Option<()> {
        let Some(&first) = unit.first() else {
            return Some(());
        };
        let (filler, content): (&[u8], _) = match self {
            Self::Avc(_) | Self::AvcStream => match first & 31 {
                6 => return clean_messages(unit.get_mut(1..)?),
                // Pictures, settings and boundaries, and Dolby Vision's layers.
                1..=11 | 13..=15 | 19..=21 | 28 | 30 => return Some(()),
                _ => (&[12], unit),
            },
            _ => match first >> 1 & 63 {
                39 | 40 => return clean_messages(unit.get_mut(2..)?),
                0..=9 | 16..=21 | 32..=37 | 62 | 63 => return Some(()),
                _ => (&[38 << 1, 1], unit),
            },
        };
        content.fill(0xff);
        *content.last_mut()? = END;
        content.get_mut(..filler.len())?.copy_from_slice(filler);
        Some(())
    }
}

/// Keeps the standard messages of a unit, which give timing, colours and captions, and fills the
/// room of the others.
fn clean_messages(unit: &mut [u8]) -> Option<()> {
    let plain = unescaped(unit);
    let (mut rest, mut kept) = (&plain[..], Vec::new());
    while rest.len() > 1 && !matches!(rest, [END, zeros @ ..] if zeros.iter().all(|it| *it == 0)) {
        let before = rest;
        let (kind, length) = (sum(&mut rest)?, sum(&mut rest)?);
        let content = rest.split_off(..length)?;
        if kind <= 205 && ![FILLER.into(), MAKERS_OWN].contains(&kind) {
            kept.extend(&before[..before.len() - rest.len()]);
        } else if content.starts_with(X264) {
            let digits = content[X264.len()..].iter().take(4);
            let length = X264.len() + digits.take_while(|it| it.is_ascii_digit()).count();
            kept.extend(
                [MAKERS_OWN as u8, length as u8]
                    .iter()
                    .chain(&content[..length]),
            );
        }
    }
    let mut clean = escaped(&kept);
    let room = |clean: &[u8]| unit.len().checked_sub(clean.len() + 1);
    if room(&clean)? > 0 && clean.ends_with(&[0, 0]) {
        clean.push(ESCAPE);
    }
    while let left @ 1.. = room(&clean)? {
        let bytes = if left > 256 { 128 } else { left }.checked_sub(2)?;
        clean.extend([FILLER, bytes as u8]);
        clean.resize(clean.len() + bytes, 0xff);
    }
    clean.push(END);
    unit.copy_from_slice(&clean);
    Some(())
}

/// Reads a number that is the sum of its bytes, of which all but the last are 255.
pub(super) fn sum(rest: &mut &[u8]) -> Option<usize> {
    let full = rest.iter().position(|it| *it != 0xff)?;
    Some(255 * full + usize::from(rest.split_off(..=full)?[full]))
}

fn unescaped(unit: &[u8]) -> Vec<u8> {
    let is_escape = |at: usize| unit[..=at].ends_with(&[0, 0, ESCAPE]);
    let places = (0..unit.len()).filter(|&at| !is_escape(at));
    places.map(|at| unit[at]).collect()
}

fn escaped(plain: &[u8]) -> Vec<u8> {
    let mut unit = Vec::new();
    for &byte in plain {
        unit.extend((byte <= ESCAPE && unit.ends_with(&[0, 0])).then_some(ESCAPE));
        unit.push(byte);
    }
    unit
}
