//! The running hash by which replicas compare their checkpoints. It covers all that a verdict can read.
//!
//! A node that catches up must come to the digests that an earlier release gave its peers. So what
//! is covered goes by the version of the rules, and not by the program.

use hearth_core::{EditId, Hash};

use super::group::{Changes, FrozenGroup};
use super::rows::GroupRow;
use crate::codec::{self, Put};

/// The first version of the rules whose authors, devices, tombstones and memos are covered.
pub(super) const ROWS_SINCE_RULES: u16 = 6;

/// The digest is extended each time that this much is gathered.
const GATHERED_BYTES: usize = 16 << 10;

/// What a flush extends with its changes, after the digest `before`.
pub(super) fn begin(before: Hash, rules: u16) -> Hash {
    match rules {
        ..ROWS_SINCE_RULES => before,
        _ => Hash([0; 32]),
    }
}

/// The digest after that flush. Two digests in a row give the hash of the changes between them, so
/// replicas that have once differed can still be compared.
pub(super) fn end(before: Hash, extended: Hash, rules: u16) -> Hash {
    match rules {
        ..ROWS_SINCE_RULES => extended,
        _ => Hash(std::array::from_fn(|at| before.0[at] ^ extended.0[at])),
    }
}

/// A shard's digest, while one group's changes are added to it.
pub(super) struct GroupDigest {
    digest: Hash,
    gathered: Vec<u8>,
    /// Whether anything that is covered has changed. If not, the digest stays as it was.
    has_changes: bool,
}

impl GroupDigest {
    /// Begins with the roots in `row`, which cover the log and the pages.
    pub(super) fn new(digest: Hash, group: &FrozenGroup, row: &GroupRow) -> Self {
        Self {
            digest,
            gathered: [&group.id.0[..], &row.log.root().0, &row.state_root.0].concat(),
            has_changes: !group.changes.pages.is_empty(),
        }
    }

    /// Where the next row goes.
    fn row(&mut self) -> &mut Vec<u8> {
        if self.gathered.len() >= GATHERED_BYTES {
            self.digest = Hash::of(&[&self.digest.0, &self.gathered]);
            self.gathered.clear();
        }
        self.has_changes = true;
        &mut self.gathered
    }

    pub(super) fn add_verdict(&mut self, id: &EditId, encoded: &[u8]) {
        let row = self.row();
        row.extend_from_slice(&id.0);
        row.extend_from_slice(encoded);
    }

    /// Adds the rows that lie under no root, each behind the letter of [its key](super::keys).
    pub(super) fn add_rows(&mut self, changes: &Changes) {
        for (did, _) in &changes.authors {
            codec::encode_into(self.row(), &(b'a', did));
        }
        if !changes.author_rows.is_empty() {
            self.row().put_bytes(&changes.author_rows);
        }
        for (number, device) in &changes.devices {
            codec::encode_into(self.row(), &(b'd', number, &**device));
        }
        for tombstone in &changes.tombstones {
            codec::encode_into(self.row(), &(b't', tombstone));
        }
        for (key, memo) in &changes.memos[changes.undigested_memos..] {
            codec::encode_into(self.row(), &(b'm', key.0, memo));
        }
    }

    pub(super) fn finish(self) -> Hash {
        match self.has_changes {
            true => Hash::of(&[&self.digest.0, &self.gathered]),
            false => self.digest,
        }
    }
}
