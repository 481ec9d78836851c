//! The rows that describe a shard, a group and an author.

use hearth_core::proof::{LogTree, state};
use hearth_core::rules::{Author, Upgrades};
use hearth_core::{ChannelNo, Checkpoint, FORMAT_VERSION, GroupId, Hash, PublicKey};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::keys::GroupNo;
use crate::file::Extent;
use crate::log::block::DeviceNo;
use crate::{Error, codec};

/// A shard as of one checkpoint. It is the same on every replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// The checkpoint's place in the shard's replicated log; 0 before the first.
    pub index: u64,
    /// A hash of every change so far.
    pub digest: Hash,
    pub(super) progress: Progress,
    /// How much of the file of blocks is real.
    pub(super) log: Extent,
    /// The epoch of the replicated log at that place. Formats 1 and 2 end before it.
    pub epoch: u64,
    /// The term of the log's item there. Formats up to 3 end before it, and have 0.
    pub term: u64,
}

/// What commands change in a shard beside its groups.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Progress {
    /// The shard's time, which follows the leaders' [stamps](super::Stamp).
    pub(super) now_ms: u64,
    /// The highest version of the rules that any leader stamped.
    pub(super) rules: u16,
    /// How many groups have been founded.
    pub(super) groups: GroupNo,
}

impl Head {
    /// Reads a head of any format, and gives what follows it. One that lacks the last fields takes zeros.
    pub(super) fn decode(note: &[u8]) -> Result<(Self, &[u8]), Error> {
        const LONGEST_BYTES: usize = 256;
        let padded = [&note[..note.len().min(LONGEST_BYTES)], &[0; 2]].concat();
        let (head, rest) = codec::decode_first(&padded)?;
        Ok((
            head,
            note.get(padded.len() - rest.len()..).unwrap_or_default(),
        ))
    }
}

impl Default for Head {
    fn default() -> Self {
        Self {
            index: 0,
            digest: Hash([0; 32]),
            progress: Progress::default(),
            log: Extent::default(),
            epoch: 0,
            term: 0,
        }
    }
}

/// A group as of its latest checkpoint.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct GroupRow {
    pub(super) number: GroupNo,
    pub(super) log: LogTree,
    pub(super) state_root: Hash,
    /// The version of the rules that decided the last entry.
    pub(super) rules: u16,
    /// How many devices have been given a number.
    pub(super) devices: DeviceNo,
    /// Rows of format 1 end before this, so [`GroupRow::decode`] reads it apart.
    #[serde(skip_deserializing)]
    pub(super) upgrades: Upgrades,
    /// The time of the last entry. It is read apart too, and is 0 in a row of format 1.
    #[serde(skip_deserializing)]
    pub(super) time_ms: u64,
    /// The pages for which the root has a [blank](super::lost_pages). With none, the row ends before this.
    #[serde(skip_deserializing, skip_serializing_if = "Vec::is_empty")]
    pub(super) blanks: Vec<(ChannelNo, u32)>,
}

impl GroupRow {
    /// A group before its first entry.
    pub(super) fn new(number: GroupNo) -> Self {
        Self {
            number,
            log: LogTree::default(),
            state_root: state::empty_root(),
            rules: 0,
            devices: 0,
            upgrades: Upgrades::default(),
            time_ms: 0,
            blanks: Vec::new(),
        }
    }

    /// Reads a row of any format.
    pub(super) fn decode(bytes: &[u8]) -> Result<Self, Error> {
        let (mut row, mut rest): (Self, _) = codec::decode_first(bytes)?;
        if !rest.is_empty() {
            ((row.upgrades, row.time_ms), rest) = codec::decode_first(rest)?;
        }
        if !rest.is_empty() {
            row.blanks = codec::decode(rest)?;
        }
        Ok(row)
    }

    pub(super) fn checkpoint(&self, group: GroupId, epoch: u32) -> Checkpoint {
        Checkpoint {
            v: FORMAT_VERSION,
            group,
            epoch,
            seq: self.log.seq(),
            log_root: self.log.root(),
            state_root: self.state_root,
            rules: self.rules,
            upgrades: self.upgrades.clone(),
        }
    }
}

/// What a group knows of a DID.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct AuthorRow {
    pub(super) author: Author,
    /// Their newest devices, oldest first. One that has dropped out gets a new number.
    pub(super) devices: SmallVec<[(PublicKey, DeviceNo); 1]>,
}
