//! A frame, encoded once for all readers with one filter.

use bytes::Bytes;

use super::legend::{self, DEFINITION_BYTES};
use super::rows::{self, Output, RowWriter};
use super::{AuthorTable, Cast, CompactFrame, MARK, tag_of};
use crate::log::frame::follows;
use crate::{ChannelNo, Frame, Seq, Warrant};

/// How far into its memory a message begins. TLS copies it for each reader, to a few bytes past the start
/// of a page, and some AMD processors copy many times slower to just past the source's place in a page.
const LEAD_BYTES: usize = 128;

/// A compact frame with all its definitions. Each reader is sent a prefix of it.
#[derive(Clone)]
pub struct Packed {
    bytes: Bytes,
    /// How many of the bytes every reader needs.
    least: usize,
    /// For each definition after those: the last number of the frame that named that author before.
    used: Vec<Seq>,
    /// The last numbers of the frame before and of this one, as far as they are of the feed's table.
    follows: Option<Seq>,
    last: Option<Seq>,
    by: Option<Warrant>,
}

/// What one reader's [`Legend`](super::Legend) holds, as far as its server knows.
#[derive(Default)]
pub struct Told {
    /// The reader has had every frame of the feed's table from the one that ends at `since` to the one
    /// that ends at `last`, and no other compact frame among them. So it knows all their authors.
    since: Seq,
    last: Option<Seq>,
    by: Option<Option<Warrant>>,
}

impl Packed {
    /// Packs a frame that has just the sections of `channels` (of all, if `None`). `cast` is that of
    /// the whole frame; without it, or with only some channels, all its authors are defined in it.
    /// `bodies` says whether its readers want those, and `rows` is the last kind of row that they know.
    ///
    /// A frame that a reader would not rebuild byte for byte, such as one with a field that this
    /// version does not know, gives `None` and must be sent plain.
    #[expect(
        clippy::indexing_slicing,
        reason = "the places come from the same list"
    )]
    pub fn new(
        frame: &Frame,
        cast: Option<&Cast>,
        channels: Option<&[ChannelNo]>,
        bodies: bool,
        rows: Option<u8>,
    ) -> Option<Self> {
        let header = frame.header.unverified().ok()?;
        let entries = frame.entries(&header, channels).ok()?;
        let shared = cast.filter(|_| channels.is_none());
        let own = shared
            .is_none()
            .then(|| AuthorTable::default().cast(&entries));
        let cast = shared.or(own.as_ref().and_then(Option::as_ref));
        let mut roles = cast.iter().flat_map(|cast| &cast.roles);

        let (mut writer, mut slots) = (RowWriter::new(header.first, rows.unwrap_or(0)), Vec::new());
        let (mut definitions, mut latest, mut lacking) = (Vec::new(), None, 0u32);
        for incoming in &entries {
            let (entry, mut is_new_author) = (&incoming.entry, false);
            if rows::has_slot(entry) {
                let &(slot, used) = roles.next()?;
                is_new_author = writer.uses_slot(entry) && latest.replace(slot) != Some(slot);
                slots.extend(is_new_author.then_some(slot.to_be_bytes()));
                // A reader that keeps no table must still be able to ask for the body.
                let lacks = bodies && entry.content().is_some() && incoming.body.is_none();
                lacking += u32::from(lacks);
                definitions.push((if lacks { 0 } else { used }, slot, &entry.author));
            }
            writer.push(incoming, is_new_author);
        }
        definitions.sort_unstable_by_key(|&(used, slot, _)| (slot, used));
        definitions.dedup_by_key(|(_, slot, _)| *slot);
        definitions.sort_unstable_by_key(|&(used, slot, _)| (used, slot));

        let pinned = header.sections.iter();
        let omitted = Vec::from_iter(pinned.filter(|it| !follows(channels, it.channel)));
        let mut contents = Output::default();
        contents.number(omitted.len() as u64);
        for section in omitted {
            contents.number(section.channel?).raw(&section.hash.0);
        }
        contents.string(slots.as_flattened()).raw(&writer.rows.0);

        let mut out = Output::default();
        out.raw(&[MARK]).raw(&tag_of(&header.group));
        out.raw(&frame.header.sig.0).number(header.epoch);
        out.number(header.first);
        out.number(header.last.checked_sub(header.first)?);
        out.number(entries.len() as u64).number(lacking);
        out.string(&contents.0);
        let new = definitions.partition_point(|(used, ..)| *used == 0);
        let least = out.0.len() + new * DEFINITION_BYTES;
        for &(_, slot, author) in &definitions {
            legend::write_author(&mut out.0, slot, author)?;
        }
        legend::write_signer(&mut out.0, frame.header.by);

        let (compact, mut buffer) = (CompactFrame::parse(&out.0)?.ok()?, Bytes::new());
        let defined = compact.defined();
        let author_in = |slot| defined.get(&slot).copied();
        let rebuilt = compact
            .rebuild_with(header.group, frame.header.by, author_in, &mut buffer)
            .ok()?;
        (rebuilt.frame.header == frame.header).then(|| Self {
            bytes: Bytes::from([&[0; LEAD_BYTES], &out.0[..]].concat()).slice(LEAD_BYTES..),
            least,
            used: definitions[new..].iter().map(|(used, ..)| *used).collect(),
            follows: shared.and_then(|cast| cast.follows),
            last: shared.map(|_| header.last),
            by: frame.header.by,
        })
    }

    /// The size of the longest message.
    pub fn size_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// The longest message. Every other is the start of it.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// The message for a reader, which must then be sent it before any other of the group's frames.
    /// It shares its memory with every other reader's.
    pub fn message(&self, reader: &mut Told) -> Bytes {
        self.bytes.slice(..self.length_for(reader))
    }

    /// The same, as a length.
    pub fn length_for(&self, reader: &mut Told) -> usize {
        if self.follows.is_none() || self.follows != reader.last {
            reader.since = self.last.unwrap_or(Seq::MAX);
        }
        reader.last = self.last;
        if reader.by != Some(self.by) {
            reader.by = Some(self.by);
            return self.bytes.len();
        }
        let unknown = match self.used.first() {
            Some(oldest) if *oldest < reader.since => {
                self.used.partition_point(|used| *used < reader.since)
            }
            _ => 0,
        };
        self.least + unknown * DEFINITION_BYTES
    }
}
