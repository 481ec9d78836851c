//! The host's statement of one verdict.

use serde::{Deserialize, Serialize};

use crate::{EditId, GroupId, Signable, Verdict};

/// Lets a carrier bring a verdict back to an author who cannot reach the host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The format version.
    pub v: u8,
    /// The group.
    pub group: GroupId,
    /// The epoch in which the verdict holds.
    pub epoch: u32,
    /// The edit.
    pub id: EditId,
    /// Its verdict.
    pub verdict: Verdict,
}

impl Signable for Receipt {
    const LABEL: &'static [u8] = b"hearth.receipt.1\0";
}
