//! A range of a group's log, encoded once for all its readers.
//!
//! The host signs only a header that lists each section's hash. So a relay can leave out the
//! channels that a reader does not follow, or drop a retracted body, without holding any key.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_bytes::Bytes as Raw;
use serde_tuple::{Deserialize_tuple, Serialize_tuple};

use crate::{
    Blob, ChannelNo, Entry, FORMAT_VERSION, GroupId, Hash, Invalid, Seq, Signable, Signed, Signer,
    cbor,
};

/// The entries `first` to `last`, or those of them that a reader asked for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frame {
    /// What the host vouches for.
    pub header: Signed<FrameHeader>,
    /// The sections that the reader follows, in the header's order.
    pub sections: Vec<Section>,
}

/// The signed part of a frame.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrameHeader {
    /// The format version.
    pub v: u8,
    /// The group.
    pub group: GroupId,
    /// Rises only when the operator goes on after losing data.
    pub epoch: u32,
    /// The first number covered.
    pub first: Seq,
    /// The last number covered.
    pub last: Seq,
    /// Every section that has an entry in the range: the common one first, then by channel.
    pub sections: Vec<SectionHash>,
}

impl Signable for FrameHeader {
    const LABEL: &'static [u8] = b"hearth.frame.1\0";
}

/// Pins one section.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize_tuple, Deserialize_tuple)]
pub struct SectionHash {
    /// The channel, or null for the common section.
    pub channel: Option<ChannelNo>,
    /// The hash of [`Section::entries`].
    pub hash: Hash,
}

/// The entries of one channel, or those that every reader gets.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Section {
    /// The channel; absent for the common section.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub channel: Option<ChannelNo>,
    /// An encoded array of byte strings, each an encoded [`Entry`], in order.
    pub entries: Blob,
    /// An encoded array of `[seq, body]`, in order. It is not signed: each body is pinned by its entry.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bodies: Option<Blob>,
}

/// An entry on its way into a frame.
#[derive(Clone, Copy, Debug)]
pub struct Outgoing<'a> {
    /// The entry's number.
    pub seq: Seq,
    /// The entry's [`section`](Entry::section).
    pub section: Option<ChannelNo>,
    /// The encoded entry.
    pub bytes: &'a [u8],
    /// The body that it pins, if that is at hand.
    pub body: Option<&'a [u8]>,
}

/// An entry taken out of a frame.
#[derive(Clone, Debug)]
pub struct Incoming<'a> {
    /// The entry.
    pub entry: Entry,
    /// The encoded entry: its leaf in the log's tree.
    pub bytes: &'a [u8],
    /// The body, if one came along and matches what the entry pins.
    pub body: Option<&'a [u8]>,
}

impl Frame {
    /// Builds and signs the frame of `entries`, which are consecutive. There is no empty frame.
    pub fn seal<'a>(
        group: GroupId,
        epoch: u32,
        entries: impl IntoIterator<Item = Outgoing<'a>>,
        host: &impl Signer,
    ) -> Option<Self> {
        let mut entries = entries.into_iter().peekable();
        let first = entries.peek()?.seq;
        let mut last = first - 1;
        let sections = Self::sections_of(entries.inspect(|entry| {
            last += 1;
            assert_eq!(entry.seq, last, "a frame has no gap");
        }));
        let header = FrameHeader {
            v: FORMAT_VERSION,
            group,
            epoch,
            first,
            last,
            sections: sections.iter().map(Section::hash).collect(),
        };
        Some(Self {
            header: Signed::new(&header, host),
            sections,
        })
    }

    /// What the header of these entries' frame says of its sections.
    pub fn hashes_of<'a>(entries: impl Iterator<Item = Outgoing<'a>>) -> Vec<SectionHash> {
        Self::sections_of(entries)
            .iter()
            .map(Section::hash)
            .collect()
    }

    fn sections_of<'a>(entries: impl Iterator<Item = Outgoing<'a>>) -> Vec<Section> {
        let mut parts = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
        for entry in entries {
            let (encoded, bodies) = parts.entry(entry.section).or_default();
            encoded.push(Raw::new(entry.bytes));
            bodies.extend(entry.body.map(|body| (entry.seq, body)));
        }
        parts
            .into_iter()
            .map(|(channel, (encoded, bodies))| Section {
                channel,
                entries: Blob::of(&encoded),
                bodies: Section::pack_bodies(bodies),
            })
            .collect()
    }

    /// Checks the sections against `header`, which is this frame's own, and returns their entries
    /// in order. Exactly the common section and the sections of `channels` (of all channels, if
    /// `None`) must be there.
    pub fn entries(
        &self,
        header: &FrameHeader,
        channels: Option<&[ChannelNo]>,
    ) -> Result<Vec<Incoming<'_>>, Invalid> {
        Invalid::known_version(header.v)?;
        let expected = header
            .sections
            .iter()
            .filter(|pinned| follows(channels, pinned.channel));
        if !expected
            .copied()
            .eq(self.sections.iter().map(Section::hash))
        {
            return Err(Invalid::Mismatch("the hash of a frame's section"));
        }
        // Entries are large, so they are put in order before they are decoded.
        let mut encoded = Vec::new();
        for section in &self.sections {
            let mut bodies = section.bodies()?.into_iter().peekable();
            for bytes in section.encoded_entries()? {
                let seq = number_of(bytes);
                let body = bodies.next_if(|(of, _)| *of == seq).map(|(_, body)| body);
                encoded.push((seq, bytes, body));
            }
        }
        encoded.sort_unstable_by_key(|(seq, ..)| *seq);
        let mut all = Vec::with_capacity(encoded.len());
        for (_, bytes, body) in encoded {
            let entry = Entry::decode(bytes)?;
            let pinned = entry.content().map(|(_, pinned)| pinned);
            let body = body.filter(|body| pinned.is_some_and(|pinned| pinned.matches(body)));
            all.push(Incoming { entry, bytes, body });
        }
        header.check_numbers(&all, channels)?;
        Ok(all)
    }

    /// Makes the same checks of `entries` that were [rebuilt](crate::log::compact::Rebuilt) with this
    /// frame and `header`, whose hashes are right by construction.
    pub fn check_rebuilt(
        &self,
        header: &FrameHeader,
        entries: &[Incoming],
        channels: Option<&[ChannelNo]>,
    ) -> Result<(), Invalid> {
        let pinned = header.sections.iter().map(|it| it.channel);
        let expected = pinned.filter(|channel| follows(channels, *channel));
        if !expected.eq(self.sections.iter().map(|it| it.channel)) {
            return Err(Invalid::Shape("a frame has not the sections that are due"));
        }
        header.check_numbers(entries, channels)
    }
}

impl FrameHeader {
    fn check_numbers(
        &self,
        entries: &[Incoming],
        channels: Option<&[ChannelNo]>,
    ) -> Result<(), Invalid> {
        let numbers = || entries.iter().map(|incoming| incoming.entry.seq);
        let range = self.first..=self.last;
        let sound = match channels {
            None => numbers().eq(range),
            Some(_) => {
                numbers().is_sorted_by(|a, b| a < b) && numbers().all(|seq| range.contains(&seq))
            }
        };
        if !sound {
            return Err(Invalid::Shape("a frame's entries do not fill its range"));
        }
        Ok(())
    }
}

/// The number that an encoded entry begins with, or any number if it is malformed.
fn number_of(entry: &[u8]) -> Seq {
    let big_endian = |bytes: &[u8]| bytes.iter().fold(0, |sum, &it| sum << 8 | Seq::from(it));
    match entry {
        [_, width @ 24..28, rest @ ..] => rest.get(..1 << (width - 24)).map_or(0, big_endian),
        [_, small, ..] => Seq::from(*small),
        _ => 0,
    }
}

/// Whether a reader of `channels` (of all channels, if `None`) gets `section`.
pub fn follows(channels: Option<&[ChannelNo]>, section: Option<ChannelNo>) -> bool {
    channels
        .zip(section)
        .is_none_or(|(channels, channel)| channels.contains(&channel))
}

impl Section {
    /// The encoded entries, unchecked.
    pub fn encoded_entries(&self) -> Result<Vec<&[u8]>, Invalid> {
        let entries: Vec<&Raw> = cbor::decode(&self.entries)?;
        Ok(entries.into_iter().map(|bytes| &bytes[..]).collect())
    }

    /// The bodies with their entries' numbers, unchecked.
    pub fn bodies(&self) -> Result<Vec<(Seq, &[u8])>, Invalid> {
        let bodies: Vec<(Seq, &Raw)> = self
            .bodies
            .as_deref()
            .map_or(Ok(Vec::new()), cbor::decode)?;
        Ok(bodies
            .into_iter()
            .map(|(seq, body)| (seq, &body[..]))
            .collect())
    }

    /// Encodes [`Section::bodies`].
    pub fn pack_bodies(bodies: Vec<(Seq, &[u8])>) -> Option<Blob> {
        let bodies: Vec<_> = bodies
            .into_iter()
            .map(|(seq, body)| (seq, Raw::new(body)))
            .collect();
        (!bodies.is_empty()).then(|| Blob::of(&bodies))
    }

    pub(super) fn hash(&self) -> SectionHash {
        SectionHash {
            channel: self.channel,
            hash: Hash::of(&[&self.entries]),
        }
    }
}
