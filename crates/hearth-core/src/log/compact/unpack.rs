//! From a compact frame back to the bytes that the host signed.

use std::ops::Range;

use bytes::Bytes;
use foldhash::{HashMap, HashMapExt};

use super::rows::{self, Input};
use super::{Legend, MARK, MOST_ENTRIES, Slot, legend};
use crate::direct::{write_array_head, write_string};
use crate::log::frame::{Incoming, SectionHash};
use crate::{
    Blob, ChannelNo, Did, FORMAT_VERSION, Frame, FrameHeader, GroupId, Hash, Invalid, Section, Seq,
    Signature, Signed, Warrant,
};

const MALFORMED: Invalid = Invalid::Shape("a compact frame is malformed");
const UNDEFINED: Invalid =
    Invalid::Shape("a compact frame names an author or a signing key that was not defined");
/// About the size of an encoded post, with the head of its byte string.
const ENTRY_BYTES: usize = 176;

/// A compact frame of which only the first few bytes have been read. Nothing in it is checked.
pub struct CompactFrame<'a> {
    /// The [tag](super::tag_of) of its group.
    pub tag: [u8; 4],
    /// The header's signature.
    pub sig: Signature,
    /// The host's epoch.
    pub epoch: u32,
    /// The first number covered.
    pub first: Seq,
    /// The last number covered.
    pub last: Seq,
    /// How many entries it has.
    pub entries: usize,
    /// How many of those lack a body that the reader wants.
    pub lacking: usize,
    contents: &'a [u8],
    definitions: &'a [u8],
}

/// What the host is said to have signed. The signature is yet to be checked, and it covers the entries.
pub struct Rebuilt<'a> {
    /// The plain frame, without its bodies.
    pub frame: Frame,
    /// Its header.
    pub header: FrameHeader,
    /// Its entries in order, with their bodies.
    pub entries: Vec<Incoming<'a>>,
}

impl<'a> CompactFrame<'a> {
    /// The compact frame in a message, if that is what the message is.
    pub fn parse(message: &'a [u8]) -> Option<Result<Self, Invalid>> {
        let mut input = Input(message.strip_prefix(&[MARK])?);
        let mut read = || {
            let (tag, sig) = (input.fixed()?, Signature(input.fixed()?));
            let (epoch, first): (_, Seq) = (input.number()?, input.number()?);
            Some(Self {
                tag,
                sig,
                epoch,
                first,
                last: first.checked_add(input.number()?)?,
                entries: input.number().filter(|count| *count <= MOST_ENTRIES)?,
                lacking: input.number()?,
                contents: input.string()?,
                definitions: input.0,
            })
        };
        Some(read().ok_or(MALFORMED))
    }

    /// Its size without the definitions, which differ from reader to reader.
    pub fn size_bytes(&self) -> usize {
        self.contents.len()
    }

    /// Adds its definitions to `legend`. That must be done for every frame, in order, even for one that
    /// is of no other use.
    pub fn teach(&self, legend: &mut Legend) -> Result<(), Invalid> {
        legend.learn(self.definitions)
    }

    /// Rebuilds the frame, once it has taught `legend`. The encoded entries are put in `buffer`.
    pub fn rebuild<'b>(
        &self,
        group: GroupId,
        legend: &Legend,
        buffer: &'b mut Bytes,
    ) -> Result<Rebuilt<'b>, Invalid>
    where
        'a: 'b,
    {
        let by = legend.by.ok_or(UNDEFINED)?;
        self.rebuild_with(group, by, |slot| legend.author(slot), buffer)
    }

    /// The authors that this message itself defines.
    pub(super) fn defined(&self) -> HashMap<Slot, Did> {
        let mut defined = HashMap::with_capacity(self.entries);
        defined.extend(legend::authors_in(self.definitions));
        defined
    }

    pub(super) fn rebuild_with<'b>(
        &self,
        group: GroupId,
        by: Option<Warrant>,
        author_in: impl Fn(Slot) -> Option<Did>,
        buffer: &'b mut Bytes,
    ) -> Result<Rebuilt<'b>, Invalid>
    where
        'a: 'b,
    {
        let (mut pinned, mut entries): (_, Vec<Incoming<'b>>) = self.read(author_in)?;
        let sections = encode_sections(&mut entries, buffer);
        pinned.extend(sections.iter().map(Section::hash));
        pinned.sort_unstable_by_key(|section| section.channel);
        let header = FrameHeader {
            v: FORMAT_VERSION,
            group,
            epoch: self.epoch,
            first: self.first,
            last: self.last,
            sections: pinned,
        };
        let frame = Frame {
            header: Signed::of_parts(header.encode().into(), self.sig, by),
            sections,
        };
        Ok(Rebuilt {
            frame,
            header,
            entries,
        })
    }

    /// The entries, for a reader that keeps no [`Legend`] and checks no signature. Only one that lacks
    /// its body is sure to have its author, and only a rare one has its `bytes`.
    pub fn skim(&self) -> Result<Vec<Incoming<'a>>, Invalid> {
        let defined = self.defined();
        let unknown = "did:x:unknown".parse()?;
        let (_, entries) = self.read(|slot| Some(*defined.get(&slot).unwrap_or(&unknown)))?;
        Ok(entries)
    }

    /// The sections that are left out, and the entries of the others.
    fn read(
        &self,
        author_in: impl Fn(Slot) -> Option<Did>,
    ) -> Result<(Vec<SectionHash>, Vec<Incoming<'a>>), Invalid> {
        let mut input = Input(self.contents);
        let omitted = read_omitted(&mut input).ok_or(MALFORMED)?;
        let slots = input.string().map(<[u8]>::as_chunks);
        let Some((slots, [])) = slots.filter(|(slots, _)| slots.len() <= self.entries) else {
            return Err(MALFORMED);
        };
        // A table is seldom in the processor's cache. In a loop of their own, the misses overlap.
        let mut authors = Vec::with_capacity(slots.len());
        for slot in slots {
            authors.push(author_in(Slot::from_be_bytes(*slot)).ok_or(UNDEFINED)?);
        }
        let entries = rows::read(input, self.first, self.entries, &authors);
        Ok((omitted, entries.ok_or(MALFORMED)?))
    }
}

fn read_omitted(input: &mut Input) -> Option<Vec<SectionHash>> {
    let count: ChannelNo = input.number()?;
    let section = |_| {
        let (channel, hash) = (Some(input.number()?), Hash(input.fixed()?));
        Some(SectionHash { channel, hash })
    };
    (0..count).map(section).collect()
}

/// Encodes the entries into `buffer`, section by section, and gives each its `bytes`.
#[expect(
    clippy::indexing_slicing,
    reason = "the places come from the same list"
)]
fn encode_sections<'a>(entries: &mut [Incoming<'a>], buffer: &'a mut Bytes) -> Vec<Section> {
    // The section and then the place, as one number, which is quick to sort.
    let key = |(place, it): (usize, &Incoming)| {
        it.entry
            .section()
            .map_or(0, |channel| u64::from(channel) + 1)
            << 32
            | place as u64
    };
    let mut order = Vec::from_iter(entries.iter().enumerate().map(key));
    order.sort_unstable();
    let place_of = |key: &u64| *key as u32 as usize;
    let mut out = Vec::with_capacity(entries.len() * ENTRY_BYTES);
    let mut spans = vec![Range::default(); entries.len()];
    let mut sections = Vec::with_capacity(entries.len().min(16));
    for section in order.chunk_by(|a, b| a >> 32 == b >> 32) {
        let start = out.len();
        write_array_head(&mut out, section.len());
        for place in section.iter().map(place_of) {
            spans[place] = write_string(&mut out, |out| match &entries[place] {
                Incoming {
                    entry, bytes: [], ..
                } => entry.encode_into(out),
                Incoming { bytes, .. } => out.extend_from_slice(bytes),
            });
        }
        let channel = entries[place_of(&section[0])].entry.section();
        sections.push((channel, start..out.len()));
    }
    *buffer = out.into();
    let buffer: &'a Bytes = buffer;
    for (incoming, span) in entries.iter_mut().zip(spans) {
        incoming.bytes = &buffer[span];
    }
    let section = |(channel, span): (_, Range<usize>)| Section {
        channel,
        entries: Blob(buffer.slice(span)),
        bodies: None,
    };
    sections.into_iter().map(section).collect()
}
