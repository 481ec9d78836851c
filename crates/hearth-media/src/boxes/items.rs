//! A still image's table of items: the images stay, and the items of metadata are emptied.

use std::collections::BTreeMap;
use std::ops::Range;

use super::shapes::{self, is_among};
use super::{Atom, Cleaning, Coding, codecs, first, number, stretch};

/// The images that are taken as they are: AV1, and those that are put together from others.
const CLOSED: &[u8] = b"av01 grid iden iovl tmap";
/// The items that are no image. Any other kind may be one, so its file is refused.
const METADATA: &[u8] = b"Exif mime uri  free";

pub(super) fn has_items(table: &Atom) -> bool {
    (table.children(4)).is_some_and(|children| first(&children, b"iinf").is_some())
}

impl Cleaning<'_> {
    pub(super) fn items(&mut self, table: &Atom) -> Option<()> {
        let children = table.children(4)?;
        self.keep_parent(table, 4, shapes::TABLE)?;
        let mut properties = Vec::new();
        if let Some(all) = first(&children, b"iprp") {
            properties = all.find(&[b"ipco"])?.children(0)?;
            let lists = all
                .children(0)?
                .into_iter()
                .filter(|it| &it.kind == b"ipma");
            lists
                .map(|it| keeps_essentials(&it, &properties))
                .collect::<Option<()>>()?;
        }
        let images = self.list(
            first(&children, b"iinf")?,
            codecs::by_settings(&properties)?,
        )?;
        let inline = first(&children, b"idat");
        if let Some(inline) = inline {
            self.keep_start(inline, 0)?;
            let place = self.data.partition_point(|data| data.start < inline.start);
            self.data.insert(place, inline.range.clone());
        }
        let (places, inline) = (first(&children, b"iloc")?, inline.map(|it| &it.range));
        let (mut rest, file) = (places.content, 0..self.copy.original.len());
        for (id, pieces) in extents(&mut rest, &file, inline)? {
            match images.get(&id) {
                Some(&coding) => self.keep_frame(coding, &pieces)?,
                // Readers want even an empty item to lie within the file.
                None => (pieces.iter()).try_for_each(|it| self.copy.keep(it.end..it.end))?,
            }
        }
        self.keep_start(places, places.content.len() - rest.len())?;
        (!images.is_empty()).then_some(())
    }

    /// Copies the list of items without their names, and gives the images by id.
    fn list(&mut self, list: &Atom, by_settings: Coding) -> Option<BTreeMap<usize, Coding>> {
        let fields = if list.version()? == 0 { 6 } else { 8 };
        let mut images = BTreeMap::new();
        self.keep_start(list, fields)?;
        for item in list.children(fields)? {
            let id_bytes = match item.version()? {
                2 => 2,
                3 => 4,
                _ => return None,
            };
            let (id, kind_at) = (item.field(4, id_bytes)?, 6 + id_bytes);
            self.keep_start(&item, kind_at + 4)?;
            match item.content.get(kind_at..)?.first_chunk()? {
                b"hvc1" | b"avc1" => drop(images.insert(id, by_settings)),
                b"jpeg" => drop(images.insert(id, Coding::Image)),
                kind if is_among(kind, CLOSED) => drop(images.insert(id, Coding::Closed)),
                kind if is_among(kind, METADATA) => {
                    self.copy.write(item.range.start + kind_at, b"free")?;
                }
                _ => return None,
            }
        }
        Some(images)
    }
}

/// Checks that every property is kept that an `ipma` box says an image cannot be shown without.
fn keeps_essentials(list: &Atom, properties: &[Atom]) -> Option<()> {
    let id_bytes = if list.version()? == 0 { 2 } else { 4 };
    let (index_bytes, mut rest) = (1 + (list.field(3, 1)? & 1), list.content.get(4..)?);
    let essential = 1 << (8 * index_bytes - 1);
    for _ in 0..number(&mut rest, 4)? {
        number(&mut rest, id_bytes)?;
        for _ in 0..number(&mut rest, 1)? {
            let index = number(&mut rest, index_bytes)?;
            if index > essential {
                shapes::of(
                    &properties.get(index - essential - 1)?.kind,
                    shapes::PICTURE,
                )?;
            }
        }
    }
    Some(())
}

/// Reads an `iloc` box: each item's id, with the stretches of the file that hold it.
fn extents(
    iloc: &mut &[u8],
    file: &Range<usize>,
    inline: Option<&Range<usize>>,
) -> Option<Vec<(usize, Vec<Range<usize>>)>> {
    let mut read = |bytes: usize| number(iloc, bytes);
    let (version, widths) = (read(4)? >> 24, read(2)?);
    let [offset_bytes, length_bytes, base_bytes, index_bytes] =
        [12, 8, 4, 0].map(|shift| widths >> shift & 15);
    let (id_bytes, is_old) = (if version < 2 { 2 } else { 4 }, version == 0);
    // A stretch can be written in no bytes at all.
    let (mut items, mut room) = (Vec::new(), file.len() / 8);
    for _ in 0..read(id_bytes)? {
        let id = read(id_bytes)?;
        let within = match read(if is_old { 0 } else { 2 })? & 15 {
            0 => file,
            1 => inline?,
            _ => return None,
        };
        let (_source, base, mut pieces) = (read(2)?, read(base_bytes)?, Vec::new());
        for _ in 0..read(2)? {
            read(if is_old { 0 } else { index_bytes })?;
            let start = within
                .start
                .checked_add(base.checked_add(read(offset_bytes)?)?)?;
            let piece = match read(length_bytes)? {
                0 => start..within.end,
                length => stretch(start, length)?,
            };
            room = room.checked_sub(1)?;
            pieces.push(Some(piece).filter(|it| it.start <= it.end && it.end <= within.end)?);
        }
        items.push((id, pieces));
    }
    Some(items)
}
