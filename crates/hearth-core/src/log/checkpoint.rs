//! The host's statement of what a group's log and state were at one number.

use serde::{Deserialize, Serialize};

use crate::rules::Upgrades;
use crate::{GroupId, Hash, Seq, Signable};

/// Lets a reader start without a replay, and check later that it has not drifted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Checkpoint {
    /// The format version.
    pub v: u8,
    /// The group.
    pub group: GroupId,
    /// Rises only when the operator goes on after losing data.
    pub epoch: u32,
    /// The last entry that is covered.
    pub seq: Seq,
    /// The RFC 6962 root of the encoded entries 1 to `seq`.
    pub log_root: Hash,
    /// The root of the pages after entry `seq`.
    pub state_root: Hash,
    /// The version of the rules that decided entry `seq`.
    pub rules: u16,
    /// Where the log changes its rules, so that an audit can decide each entry under its own.
    #[serde(default, skip_serializing_if = "Upgrades::is_empty")]
    pub upgrades: Upgrades,
}

impl Signable for Checkpoint {
    const LABEL: &'static [u8] = b"hearth.checkpoint.1\0";
}
