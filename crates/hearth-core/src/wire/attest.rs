//! How an author gets what they will need if the host loses their edits: with the verdicts, or by a
//! call for those that came another way.

use serde::{Deserialize, Serialize};

use super::call::EditVerdict;
use crate::rules::Closing;
use crate::{Attestation, Closings, EditId, GroupId, PublicKey, Seq, Signed};

/// Asks for proof of the verdicts on edits of the member whose pass comes with the call.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct GetAttestations {
    /// The group.
    pub group: GroupId,
    /// The edits.
    pub ids: Vec<EditId>,
    /// The asker has the closings up to this entry.
    #[serde(default)]
    pub closings_after: Seq,
}

/// Verdicts, with their proof.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attestations {
    /// Whether the server could not confirm that it is current.
    pub stale: bool,
    /// The epoch in which all this holds.
    pub epoch: u32,
    /// Those of the edits that have a verdict.
    pub verdicts: Vec<EditVerdict>,
    /// They cover the rejected edits, the asker's own entries that had an effect, and anyone's retractions.
    pub attestations: Vec<Signed<Attestation>>,
    /// Who can read the group. It is left out for a stranger and for a revoked key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub readers: Option<Readers>,
    /// Whether the asker's device is to report once its edits are back. A host that has no seals
    /// leaves it out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub report: Option<bool>,
    /// The asker's devices that are vouched for, if the group is private and the others may not read it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub vouched: Option<Vec<PublicKey>>,
    /// The asker's devices, if the group may have lost the revocation of any, whether or not it keeps anything from them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub devices: Option<OwnDevices>,
    /// The reason that was given for the asker's ban or removal, or else for their latest timeout.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
}

/// What a group that has had a loss knows of a member's devices.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnDevices {
    /// Those that it trusts.
    pub trusted: Vec<PublicKey>,
    /// Some of the others that have signed its entries, and are not known to be revoked.
    pub used: Vec<PublicKey>,
}

/// What stands between a group and a wider audience.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Readers {
    /// The entry that this is as of: the head, or where the asker's access ended.
    pub seq: Seq,
    /// Whether anyone may read the group. No closings are listed then.
    pub public: bool,
    /// Some of the newest closings, oldest first.
    pub closings: Vec<Closing>,
    /// The number of the newest closing that is not listed, or 0.
    pub before: Seq,
    /// The host's word on those that are listed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub words: Vec<Signed<Closings>>,
}

/// What comes with the answers to a run whose sender has named an epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proof {
    /// They cover the rejected edits, and those that this very submission saved.
    pub attestations: Vec<Signed<Attestation>>,
    /// Who could read the group just after, if a body was saved or the group is private. It lists only the newest closings.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub readers: Option<Readers>,
}
