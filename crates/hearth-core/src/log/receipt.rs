//! The host's statement of one verdict.

use serde::{Deserialize, Serialize};

use crate::{Attestation, EditId, GroupId, Signable, Signed, Verdict};

/// Lets a carrier bring a verdict back to an author who cannot reach the host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
    /// What the author will need to bring the edit back, should the host lose it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub attestation: Option<Signed<Attestation>>,
    /// Whether the edit pins a text which a majority has on disk, or which is needed no more.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub kept: bool,
}

impl Signable for Receipt {
    const LABEL: &'static [u8] = b"hearth.receipt.1\0";
}
