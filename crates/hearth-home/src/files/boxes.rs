//! HEIC, AVIF, MP4 and QuickTime, which are all trees of boxes.
//!
//! They find their pixels by offsets into the file, so nothing may move: what is not kept is
//! overwritten with zeros and marked as free. Their orientation and colours are boxes of their own.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::{Buf, Bytes};

use super::holds_any;

type Kind = [u8; 4];

/// What is kept of a file's top level,
const FILE: [&Kind; 8] = [
    b"ftyp", b"meta", b"moov", b"mdat", b"moof", b"mfra", b"sidx", b"styp",
];
/// of its table of images,
const TABLE: [&Kind; 10] = [
    b"hdlr", b"dinf", b"pitm", b"iinf", b"iref", b"iprp", b"idat", b"iloc", b"grpl", b"ipro",
];
/// of the items in that,
const ITEMS: [&Kind; 8] = [
    b"hvc1", b"av01", b"avc1", b"vvc1", b"grid", b"iden", b"iovl", b"tmap",
];
/// and of a movie, its tracks and their media.
const MOVIE: [&Kind; 12] = [
    b"mvhd", b"iods", b"mvex", b"trak", b"tkhd", b"tapt", b"tref", b"edts", b"mdia", b"mdhd",
    b"hdlr", b"minf",
];
/// Signs that a track logs the position among the frames, where it cannot be reached.
const LOGS: [&[u8]; 8] = [
    b"gpmd",
    b"camm",
    b"djmd",
    b"rtmd",
    b"CTMD",
    b"CRAW",
    b"location",
    b"jpeg",
];
/// What dashboard cameras write between the frames, and drones in their subtitles.
const LOGGED: [&[u8]; 8] = [
    b"$GPRMC",
    b"$GNRMC",
    b"$GPGGA",
    b"$GNGGA",
    b"freeGPS",
    b"GPS (",
    b"\nGPS(",
    b"latitude",
];
/// The tags that give a position, and the metadata of a cover.
const PLACES: [&[u8]; 5] = [b"\xa9xyz", b"loci", b"ISO6709", b"xmpmeta", b"Exif\0\0"];
/// The boxes of data in a still image, at most. Encoders make one or two.
const DATA_BOXES: usize = 16;

#[derive(Clone)]
struct Atom {
    kind: Kind,
    start: usize,
    content: Range<usize>,
}

pub(super) fn clean(bytes: &[u8]) -> Option<Bytes> {
    let top = atoms(bytes, 0..bytes.len())?;
    let all = |kind: &Kind| Vec::from_iter(top.iter().filter(|atom| &atom.kind == kind));
    let (movies, tables, data) = (all(b"moov"), all(b"meta"), all(b"mdat"));
    if movies.len() > 1 || tables.len() > 1 || movies.is_empty() && data.len() > DATA_BOXES {
        return None;
    }
    let (mut file, mut has_picture) = (bytes.to_vec(), false);
    if let Some(movie) = movies.first() {
        has_picture = clean_movie(&mut file, movie)?;
    }
    if let Some(table) = tables.first() {
        let kept = clean_table(&mut file, table)?;
        has_picture |= kept.is_some();
        match kept {
            None => blank(&mut file, table),
            // An editor may have left old metadata behind, which no item points to any more.
            Some(kept) if movies.is_empty() => {
                (data.iter()).for_each(|data| keep_ranges(&mut file, data, &kept));
            }
            Some(_) => {}
        }
    }
    keep_only(&mut file, &top, &FILE);
    match (has_picture, movies.is_empty()) {
        (false, true) => None,
        (_, false) if holds_any(&file, &LOGGED) => None,
        // Sound alone keeps its titles, unless a place may be among them.
        (false, false) if !holds_any(bytes, &PLACES) => Some(Bytes::copy_from_slice(bytes)),
        _ => Some(file.into()),
    }
}

/// Zeroes a box's content, except for these stretches of the file, which are in order.
fn keep_ranges(file: &mut [u8], data: &Atom, kept: &[Range<usize>]) {
    let mut at = data.content.start;
    for range in kept.iter().chain([&(file.len()..file.len())]) {
        let end = range.start.min(data.content.end);
        file[at.min(end)..end].fill(0);
        at = at.max(range.end);
    }
}

/// The boxes that fill `range`.
fn atoms(file: &[u8], range: Range<usize>) -> Option<Vec<Atom>> {
    let (mut found, mut start) = (Vec::new(), range.start);
    while start < range.end {
        let mut rest = file.get(start..range.end)?;
        let (size, kind) = (rest.try_get_u32().ok()?, rest.try_get_u32().ok()?);
        let size = match size {
            0 => range.end - start,
            1 => rest.try_get_u64().ok()?.try_into().ok()?,
            size => size as usize,
        };
        let content = range.end - rest.len()..start.checked_add(size)?;
        file[..range.end].get(content.clone())?;
        let (kind, end) = (kind.to_be_bytes(), content.end);
        found.push(Atom {
            kind,
            start,
            content,
        });
        start = end;
    }
    Some(found)
}

fn blank(file: &mut [u8], atom: &Atom) {
    file[atom.start + 4..][..4].copy_from_slice(b"free");
    file[atom.content.clone()].fill(0);
}

fn keep_only(file: &mut [u8], atoms: &[Atom], kinds: &[&Kind]) {
    for atom in atoms.iter().filter(|atom| !kinds.contains(&&atom.kind)) {
        blank(file, atom);
    }
}

/// Cleans a box of a movie, and gives its children of one kind.
fn descend(file: &mut [u8], parent: &Atom, kind: &Kind) -> Option<Vec<Atom>> {
    let mut children = atoms(file, parent.content.clone())?;
    keep_only(file, &children, &MOVIE);
    children.retain(|atom| &atom.kind == kind);
    Some(children)
}

/// Returns whether the movie has a picture. One with no track in sight, as when its header is
/// compressed, cannot be cleaned.
fn clean_movie(file: &mut [u8], movie: &Atom) -> Option<bool> {
    let mut has_picture = false;
    let tracks = descend(file, movie, b"trak").filter(|tracks| !tracks.is_empty())?;
    for track in tracks {
        for media in descend(file, &track, b"mdia")? {
            let handler = descend(file, &media, b"hdlr")?.pop()?;
            has_picture |= matches!(file[handler.content].get(8..12)?, b"vide" | b"pict");
            let mut level = media;
            for kind in [b"minf", b"stbl", b"stsd"] {
                let mut children = atoms(file, level.content)?.into_iter();
                level = children.find(|atom| &atom.kind == kind)?;
            }
            if holds_any(&file[level.content], &LOGS) {
                return None;
            }
        }
    }
    Some(has_picture)
}

/// Gives where the images are, in order, unless the table lists none.
fn clean_table(file: &mut [u8], table: &Atom) -> Option<Option<Vec<Range<usize>>>> {
    let children = atoms(file, table.content.start + 4..table.content.end)?;
    let child = |kind| children.iter().find(|atom| &atom.kind == kind);
    let Some(infos) = child(b"iinf") else {
        return Some(None);
    };
    keep_only(file, &children, &TABLE);
    let count_bytes = if *file.get(infos.content.start)? == 0 {
        2
    } else {
        4
    };
    let mut images = BTreeSet::new();
    for info in atoms(
        file,
        infos.content.start + 4 + count_bytes..infos.content.end,
    )? {
        let fields = &mut file[info.content];
        let id_bytes = match fields.first()? {
            2 => 2,
            3 => 4,
            _ => return None,
        };
        let id = fields.get(4..)?.try_get_uint(id_bytes).ok()?;
        let (kind, name) = fields.get_mut(6 + id_bytes..)?.split_first_chunk_mut()?;
        match &*kind {
            kind if ITEMS.contains(&kind) => drop(images.insert(id)),
            // An image that would be lost, or that has metadata of its own.
            b"jpeg" | b"j2k1" | b"unci" => return None,
            _ => {
                *kind = *b"free";
                name.fill(0);
            }
        }
    }
    let (mut kept, inline) = (Vec::new(), child(b"idat").map(|it| it.content.clone()));
    let mut dropped_bytes = 0;
    for (id, range) in extents(&file[child(b"iloc")?.content.clone()], file.len(), inline)? {
        if images.contains(&id) {
            kept.push(range);
        } else {
            // Only items that overlap could come to more.
            dropped_bytes = Some(dropped_bytes + range.len()).filter(|it| *it <= file.len())?;
            file[range].fill(0);
        }
    }
    kept.sort_by_key(|range| range.start);
    (!kept.is_empty()).then_some(Some(kept))
}

/// Reads an `iloc` box: each item's id with each stretch of the file that holds it.
fn extents(
    mut iloc: &[u8],
    file_bytes: usize,
    inline: Option<Range<usize>>,
) -> Option<Vec<(u64, Range<usize>)>> {
    let mut number = |bytes: u64| (bytes <= 8).then(|| iloc.try_get_uint(bytes as usize).ok())?;
    let (version, widths) = (number(4)? >> 24, number(2)?);
    let [offset_bytes, length_bytes, base_bytes, index_bytes] =
        [12, 8, 4, 0].map(|shift| widths >> shift & 15);
    let (id_bytes, is_old) = (if version < 2 { 2 } else { 4 }, version == 0);
    let mut found = Vec::new();
    for _ in 0..number(id_bytes)? {
        let id = number(id_bytes)?;
        let within = match number(if is_old { 0 } else { 2 })? & 15 {
            0 => 0..file_bytes,
            1 => inline.clone()?,
            _ => return None,
        };
        let (_source, base) = (number(2)?, number(base_bytes)?);
        for _ in 0..number(2)? {
            number(if is_old { 0 } else { index_bytes })?;
            let offset = base.checked_add(number(offset_bytes)?)?;
            let start = within.start.checked_add(offset.try_into().ok()?)?;
            let end = match number(length_bytes)? {
                0 => within.end,
                length => start.checked_add(length.try_into().ok()?)?,
            };
            if start > end || end > within.end || found.len() == file_bytes / 8 {
                return None;
            }
            found.push((id, start..end));
        }
    }
    Some(found)
}
