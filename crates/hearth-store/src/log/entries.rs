//! Consecutive entries, both decoded and encoded.

use hearth_core::log::frame::Outgoing;
use hearth_core::{Entry, GroupId};
use xxhash_rust::xxh3::{Xxh3, xxh3_128};

/// Consecutive entries of one group, each with its encoding.
#[derive(Clone, Debug, Default)]
pub struct Entries {
    entries: Vec<Entry>,
    bytes: Vec<u8>,
    /// Where each entry's encoding ends in `bytes`.
    ends: Vec<usize>,
    /// What admitting them has added to the logs of the group's private channels.
    beside: Vec<(GroupId, Entries)>,
    /// The hash so far of the encodings that were [shed](Self::shed).
    shed: Option<Box<Hashing>>,
}

#[derive(Clone, Default)]
struct Hashing(Xxh3);

impl std::fmt::Debug for Hashing {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "{:x}", self.0.digest128())
    }
}

/// Adds entries that follow, each with its encoding.
impl<'a> Extend<(&'a Entry, &'a [u8])> for Entries {
    fn extend<I: IntoIterator<Item = (&'a Entry, &'a [u8])>>(&mut self, entries: I) {
        for (entry, bytes) in entries {
            self.bytes.extend_from_slice(bytes);
            self.entries.push(entry.clone());
            self.ends.push(self.bytes.len());
        }
    }
}

impl Entries {
    /// Adds the next entry, and returns its encoding.
    #[expect(
        clippy::indexing_slicing,
        reason = "the bound was counted on the same bytes"
    )]
    pub(crate) fn push(&mut self, entry: Entry) -> &[u8] {
        let start = self.bytes.len();
        entry.encode_into(&mut self.bytes);
        self.entries.push(entry);
        self.ends.push(self.bytes.len());
        &self.bytes[start..]
    }

    /// Adds the entries that follow. If there were none before, they are not copied.
    pub fn append(&mut self, more: Self) {
        match self.is_empty() {
            true => {
                let beside = self.take_beside();
                *self = Self { beside, ..more }
            }
            false => self.extend(more.iter()),
        }
    }

    /// Lets go of all but the last, which only their [hash](Self::hash) still covers. Whoever wants them reads the log.
    pub(crate) fn shed(&mut self) {
        let mut rest = Self::default();
        rest.extend(self.iter().last());
        let mut hashing = self.shed.take().unwrap_or_default();
        self.bytes.truncate(self.bytes.len() - rest.bytes.len());
        hashing.0.update(&self.bytes);
        (rest.shed, rest.beside) = (Some(hashing), self.take_beside());
        *self = rest;
    }

    /// A quick hash of all their encodings.
    pub(crate) fn hash(&self) -> u128 {
        let Some(mut hashing) = self.shed.clone() else {
            return xxh3_128(&self.bytes);
        };
        hashing.0.update(&self.bytes);
        hashing.0.digest128()
    }

    /// Makes room for about `count` more.
    pub(crate) fn reserve(&mut self, count: usize) {
        self.entries.reserve(count);
        self.bytes.reserve(count * 176);
        self.ends.reserve(count);
    }

    /// Where the entries of another log go, which are made along with these.
    #[expect(clippy::indexing_slicing, reason = "it was just found or added")]
    pub(crate) fn beside(&mut self, log: GroupId) -> &mut Self {
        let place = self.beside.iter().position(|it| it.0 == log);
        let place = place.unwrap_or_else(|| {
            self.beside.push((log, Self::default()));
            self.beside.len() - 1
        });
        &mut self.beside[place].1
    }

    /// Takes the entries of other logs that were made along with these.
    pub fn take_beside(&mut self) -> Vec<(GroupId, Self)> {
        std::mem::take(&mut self.beside)
    }

    /// The entries.
    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// All their encodings, one after another.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// The length of all their encodings.
    pub fn size_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Each entry with its encoding.
    #[expect(
        clippy::indexing_slicing,
        reason = "the bound was counted on the same bytes"
    )]
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&Entry, &[u8])> {
        let mut start = 0;
        let encoded = move |&end| &self.bytes[std::mem::replace(&mut start, end)..end];
        self.entries.iter().zip(self.ends.iter().map(encoded))
    }

    /// Each entry on its way into a frame, without a body.
    pub fn outgoing(&self) -> impl ExactSizeIterator<Item = Outgoing<'_>> {
        self.iter().map(|(entry, bytes)| Outgoing {
            seq: entry.seq,
            section: entry.section(),
            bytes,
            body: None,
        })
    }
}

#[test]
fn entries_that_are_shed_still_count_in_the_hash() {
    use hearth_core::{Did, EditId, Effect, PublicKey};
    let (mut whole, mut shed, mut handed_on) = <[Entries; 3]>::default().into();
    for seq in 1..=300 {
        let entry = Entry {
            seq,
            time_ms: 0,
            id: EditId([0; 28]),
            author: Did::of(&PublicKey([1; 32])),
            effect: Effect::CloseChannel { channel: 0 },
        };
        whole.push(entry.clone());
        shed.push(entry);
        if seq % 140 == 0 {
            shed.shed();
        }
    }
    handed_on.append(shed);
    assert_eq!(handed_on.entries(), &whole.entries()[279..]);
    assert_eq!(handed_on.hash(), whole.hash());
}
