//! Consecutive entries, both decoded and encoded.

use hearth_core::log::frame::Outgoing;
use hearth_core::{Entry, GroupId};

/// Consecutive entries of one group, each with its encoding.
#[derive(Clone, Debug, Default)]
pub struct Entries {
    entries: Vec<Entry>,
    bytes: Vec<u8>,
    /// Where each entry's encoding ends in `bytes`.
    ends: Vec<usize>,
    /// What admitting them has added to the logs of the group's private channels.
    beside: Vec<(GroupId, Entries)>,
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
            true => (self.entries, self.bytes, self.ends) = (more.entries, more.bytes, more.ends),
            false => self.extend(more.iter()),
        }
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
