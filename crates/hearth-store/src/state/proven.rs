//! Reading a group as of its newest durable checkpoint, with proofs. Each
//! page is checked against the root before it leaves.

#![cfg_attr(
    not(test),
    deny(
        clippy::expect_used,
        clippy::indexing_slicing,
        clippy::panic,
        clippy::string_slice,
        clippy::unreachable,
        clippy::unwrap_used
    )
)]

use std::borrow::Cow;
use std::collections::BTreeMap;

use hearth_core::proof::state::{self, Nodes, Place};
use hearth_core::proof::{PAGES_BYTES, newest_pages};
use hearth_core::wire::call::{EncodedPage, GetPages};
use hearth_core::{Blob, ChannelNo, Checkpoint, Hash, PageKey};

use super::reader::GroupReader;
use super::rows::GroupRow;
use super::stored::Stored;
use crate::Error;

/// Pages as of a group's newest checkpoint, with what proves them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ProvenPages {
    /// Absent before the group's first checkpoint.
    pub checkpoint: Option<Checkpoint>,
    /// The roots of the log's full subtrees.
    pub peaks: Vec<Hash>,
    /// The pages.
    pub pages: Vec<EncodedPage>,
    /// The nodes of the state's tree on the paths to them.
    pub proof: Vec<Blob>,
    /// The pages that are blank under that root.
    pub blanks: Vec<PageKey>,
}

impl GroupReader {
    /// The newest durable checkpoint.
    pub fn checkpoint(&self, epoch: u32) -> Result<Option<Checkpoint>, Error> {
        let space = &self.shard.space;
        let row = space.read(|| space.group(&space.rows(), &self.id))?;
        self.check_agreed()?;
        Ok(row.map(|row| row.checkpoint(self.id, epoch)))
    }

    /// The pages that `call` asks for, each once, as of the newest durable checkpoint. Those that no
    /// group could have are left out, and so are the last ones if a reply could not hold them.
    pub fn proven(&self, call: &GetPages, epoch: u32) -> Result<ProvenPages, Error> {
        let space = &self.shard.space;
        let proven = space.read(|| {
            let rows = space.rows();
            let row = space.group(&rows, &self.id)?;
            let checkpoint = row.as_ref().map(|row| row.checkpoint(self.id, epoch));
            // No group has this number, so every page under it is untouched.
            let row = row.unwrap_or_else(|| GroupRow::new(u32::MAX));
            let mut witness = Witness {
                stored: Stored::new(space, rows, row.number),
                nodes: BTreeMap::new(),
            };
            let (mut pages, mut size_bytes) = (Vec::new(), 0);
            let counted = |&channel| {
                let count = witness.stored.page(PageKey::Count(channel))?.count();
                Ok((channel, count.unwrap_or(0)))
            };
            let newest: Result<Vec<_>, Error> = call.newest.iter().map(counted).collect();
            for key in asked_for(&call.keys, newest?) {
                if size_bytes > PAGES_BYTES {
                    break;
                }
                let bytes = witness.stored.encoded_page(key)?;
                let hash = state::find(&mut witness, row.state_root, key)?;
                if hash != bytes.as_deref().map(state::page_hash) {
                    // Every replica's root has the same blank, so this copy has no flaw.
                    if hash == Some(state::page_hash(&[])) {
                        return Ok(None);
                    }
                    return Err(Error::Damaged("a page does not match the state's root"));
                }
                size_bytes += bytes.as_ref().map_or(0, Vec::len);
                let bytes = bytes.map(Blob::from);
                pages.push(EncodedPage { key, bytes });
            }
            Ok(Some(ProvenPages {
                checkpoint,
                peaks: row.log.peaks().to_vec(),
                pages,
                blanks: Vec::from_iter(row.blanks.iter().map(|it| PageKey::Timeline(it.0, it.1))),
                proof: witness.nodes.into_values().map(Blob::from).collect(),
            }))
        })?;
        self.check_agreed()?;
        proven.ok_or(Error::Damaged("a page that was once lost has no proof"))
    }
}

/// Those of `keys` and of some channels' newest pages that a group could have, each once. Each
/// channel comes with its count.
pub(super) fn asked_for(
    keys: &[PageKey],
    newest: impl IntoIterator<Item = (ChannelNo, u32)>,
) -> Vec<PageKey> {
    let mut keys = keys.to_vec();
    for (channel, count) in newest {
        keys.extend(newest_pages(channel, count));
    }
    let mut seen = foldhash::HashSet::default();
    keys.retain(|key| key.is_possible() && seen.insert(*key));
    keys
}

/// Keeps the nodes that are read through it.
struct Witness<'a> {
    stored: Stored<'a>,
    nodes: BTreeMap<Place, Vec<u8>>,
}

impl Nodes for Witness<'_> {
    type Error = Error;

    #[expect(clippy::indexing_slicing, reason = "it was just found or added")]
    fn node(&mut self, place: Place, hash: &Hash) -> Result<Cow<'_, [u8]>, Error> {
        if !self.nodes.contains_key(&place) {
            self.nodes
                .insert(place, self.stored.node(place, hash)?.into_owned());
        }
        Ok(Cow::Borrowed(&self.nodes[&place]))
    }
}
