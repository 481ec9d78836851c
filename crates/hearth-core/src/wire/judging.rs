//! The host's receipt for proofs that it has held against its log, before which a client keeps them.

use serde::{Deserialize, Serialize};

use crate::log::seen::Seen;
use crate::{GroupId, Hash, Signable, cbor};

/// Asks whether some proofs of one group show a loss.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Judge {
    /// The group.
    pub group: GroupId,
    /// Up to [`Judge::MOST`]. With the asker's newest among them, no receipt from before a loss fits one who has read on since.
    pub proofs: Vec<Seen>,
}

impl Judge {
    /// The most proofs in one question.
    pub const MOST: usize = 8;

    /// What its receipt names it by.
    pub fn hash(&self) -> Hash {
        Hash::of(&[&cbor::encode(self)])
    }
}

/// Says that none of a question's proofs has halted the host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Judged {
    /// The format version.
    pub v: u8,
    /// The group.
    pub group: GroupId,
    /// The host's epoch.
    pub epoch: u32,
    /// The question's [hash](Judge::hash).
    pub question: Hash,
}

impl Signable for Judged {
    const LABEL: &'static [u8] = b"hearth.judged.1\0";
}
