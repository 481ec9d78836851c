//! Submitting runs, and hearing what became of them.

use serde::{Deserialize, Serialize};

use super::Problem;
use super::call::Proof;
use crate::{Answer, Blob, Conditions, Grounds, Retry};

/// One run, with the bodies that its edits pin.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Submission {
    /// The client's name for this submission, repeated in the answer.
    #[serde(default)]
    pub token: u64,
    /// The encoded [`Run`](crate::Run).
    pub run: Blob,
    /// Bodies are optional. An edit that comes with a cacheable one is called saved only once a majority has that on disk.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub bodies: Vec<AttachedBody>,
    /// Whether the edits were queued while offline, and so may wait behind live ones.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub backlog: bool,
    /// Whether the sender owes these bodies, and so wants to be told once they are [paid](super::call::Paid).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub owes: bool,
    /// What to go by, if the run is of one edit that is sent again after a loss.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub grounds: Option<Box<Grounds>>,
    /// What its edits are to wait for. Only a host that [keeps the order](super::Hello::keeps_order) heeds that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub conditions: Option<Box<Conditions>>,
}

/// The body of one edit in a run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttachedBody {
    /// The edit's place in the run, from 0.
    pub edit: u8,
    /// The encoded record.
    pub bytes: Blob,
    /// Whether the owner forbids caching. The body then only passes through to live readers.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub uncached: bool,
}

/// What became of one submission.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answered {
    /// The submission's token.
    pub token: u64,
    /// What became of it.
    pub outcome: Outcome,
    /// The proof of its verdicts, if the sender named an epoch.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proof: Option<Box<Proof>>,
}

/// The fate of a run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Outcome {
    /// One answer for each edit, in order.
    Answers(Vec<Answer>),
    /// The same retry for every edit.
    Retry(Retry),
    /// These bytes will never be accepted. No verdict is stored, so a sound copy still can be.
    Refused(Problem),
}
