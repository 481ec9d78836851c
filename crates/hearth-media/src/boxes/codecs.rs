//! The codecs that a track may have, as the entries of its `stsd` box describe them.

use super::shapes::{self, is_among};
use super::{Atom, Cleaning, Coding, first};

/// The pictures whose frames are taken as they are: AV1, VP8, VP9, H.263, MPEG-4 and ProRes.
const CLOSED: &[u8] = b"av01 vp08 vp09 s263 h263 mp4v apch apcn apcs apco ap4h ap4x";
const AVC: &[u8] = b"avc1 avc3 dva1 dvav";
const HEVC: &[u8] = b"hvc1 hev1 dvh1 dvhe";
const IMAGES: &[u8] = b"jpeg png ";
const PACKED_SOUND: &[u8] = b"mp4a .mp3 Opus fLaC alac ac-3 ec-3 ac-4 apac samr sawb";
const PLAIN_SOUND: &[u8] = b"raw  twos sowt in24 in32 fl32 fl64 lpcm ipcm fpcm ulaw alaw ima4";
/// The fields of an entry for pictures, and where among them its encoder's name is.
const PICTURE_BYTES: usize = 78;
const NAME: std::ops::Range<usize> = 42..74;

#[derive(Clone, Copy)]
pub(super) struct Codec {
    pub(super) coding: Coding,
    /// For plain sound: so many samples take so many bytes. QuickTime's tables say that each takes one.
    pub(super) packet: Option<(usize, usize)>,
}

/// What each entry says, unless one is of a codec that is not listed.
pub(super) fn all(entries: &Atom) -> Option<Vec<Codec>> {
    entries.children(8)?.iter().map(codec).collect()
}

pub(super) fn keep_all(file: &mut Cleaning, entries: &Atom) -> Option<()> {
    file.keep_start(entries, 8)?;
    for entry in entries.children(8)? {
        if is_sound(&entry) {
            // Only QuickTime's later entries have more fields, and its list of them has version 0.
            let fields = match (entries.version()?, entry.field(8, 2)?) {
                (0, 1) => 44,
                (0, 2) => 64,
                _ => 28,
            };
            file.keep_parent(&entry, fields, shapes::SOUND)?;
        } else {
            file.keep_parent(&entry, PICTURE_BYTES, shapes::PICTURE)?;
            (file.copy).write(entry.range.start + NAME.start, &[0; NAME.end - NAME.start])?;
        }
    }
    Some(())
}

fn is_sound(entry: &Atom) -> bool {
    is_among(&entry.kind, PACKED_SOUND) || is_among(&entry.kind, PLAIN_SOUND)
}

fn codec(entry: &Atom) -> Option<Codec> {
    let (coding, packet) = match is_sound(entry) {
        true => (Coding::Closed, packet(entry)),
        false => (pictures(entry)?, None),
    };
    Some(Codec { coding, packet })
}

fn pictures(entry: &Atom) -> Option<Coding> {
    let (kind, boxes) = (&entry.kind, entry.children(PICTURE_BYTES)?);
    let content = |kind| first(&boxes, kind).map(|atom| atom.content);
    let has_images = content(b"esds").and_then(object_type);
    if is_among(kind, IMAGES) || matches!(has_images, Some(0x6c | 0x6d)) {
        // A frame of two fields is two images, and the cleaner would keep only the first.
        return (!matches!(content(b"fiel"), Some([2, ..]))).then_some(Coding::Image);
    }
    let is_listed = [CLOSED, AVC, HEVC].iter().any(|it| is_among(kind, it));
    is_listed.then(|| by_settings(&boxes))?
}

/// The coding that the decoder's settings among these boxes are for.
pub(super) fn by_settings(boxes: &[Atom]) -> Option<Coding> {
    match (first(boxes, b"hvcC"), first(boxes, b"avcC")) {
        (Some(settings), _) => Coding::hevc(settings.content),
        (_, Some(settings)) => Coding::avc(settings.content),
        _ => Some(Coding::Closed),
    }
}

/// What an MPEG-4 stream really is. Each descriptor has a tag, and a length of seven bits to a byte.
fn object_type(descriptors: &[u8]) -> Option<u8> {
    let header_bytes = |it: &[u8]| Some(2 + it.get(1..)?.iter().position(|byte| byte & 0x80 == 0)?);
    let stream = descriptors.get(4..)?;
    let decoder = stream.get(header_bytes(stream)? + 3..)?;
    decoder.get(header_bytes(decoder)?).copied()
}

fn packet(entry: &Atom) -> Option<(usize, usize)> {
    let (channels, bits) = (entry.field(16, 2)?, entry.field(18, 2)?);
    let packet = match (entry.field(8, 2)?, &entry.kind) {
        (_, kind) if !is_among(kind, PLAIN_SOUND) => return None,
        (_, b"ulaw" | b"alaw") => (1, channels),
        (_, b"ima4") => (64, 34 * channels),
        (1, _) => (entry.field(28, 4)?, entry.field(36, 4)?),
        (2, _) => (entry.field(60, 4)?, entry.field(56, 4)?),
        _ => (1, channels * bits / 8),
    };
    (packet.0 > 0 && packet.1 > 0).then_some(packet)
}
