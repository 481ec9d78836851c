//! How an owner learns that the host has their texts safely.
//!
//! A post's text travels beside the log, and a carrier may deliver the edit without it. So its owner *owes* the text
//! until the host has called it [`Paid`], or has answered [`KeepTexts`] with anything but [`Keeping::Owed`].

use serde::{Deserialize, Serialize};

use crate::{Did, EditId, GroupId, Seq};

/// Hosts answer the call from this version of the rules on.
pub(super) const SINCE_RULES: u16 = 5;

/// Has the host put the asker's own texts on the disks of a majority of the group's replicas. It
/// sends a `#want` for those that no node has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeepTexts {
    /// The group.
    pub group: GroupId,
    /// The texts, most urgent first.
    pub texts: Vec<OwnText>,
}

/// The text of one saved post or revision.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnText {
    /// The edit.
    pub edit: EditId,
    /// The number that it was saved under.
    pub seq: Seq,
    /// The post, if the edit is a revision.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub revises: Option<EditId>,
}

impl OwnText {
    /// The text that `edit` gave `post`.
    pub fn of(post: EditId, edit: EditId, seq: Seq) -> Self {
        let revises = (post != edit).then_some(post);
        Self { edit, seq, revises }
    }

    /// The post whose text it is.
    pub fn post(&self) -> EditId {
        self.revises.unwrap_or(self.edit)
    }
}

/// What has become of an owner's texts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptTexts {
    /// Whether the server could not confirm that it is current. Then no debt has ended.
    pub stale: bool,
    /// One for each text, in the call's order. The list ends early if the host lacks more than it takes
    /// in one call.
    pub texts: Vec<Keeping>,
}

/// What has become of one text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Keeping {
    /// A majority of the replicas has it on disk.
    Stored,
    /// The host does not want it: it is retracted, hidden, replaced, purged or evicted.
    Needless,
    /// Neither is so yet. Call again later.
    Owed,
}

/// Texts that came with runs on this connection, and are now stored or needless. It comes only for
/// runs whose sender [owes](super::Submission::owes) them, right behind their verdicts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Paid {
    /// The epoch in which this holds.
    pub epoch: u32,
    /// Those of each run. With none, a host of release 0.2.0 says that word of some is still to come.
    pub texts: Vec<PaidTexts>,
}

/// The texts of one run that are no longer owed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PaidTexts {
    /// The group.
    pub group: GroupId,
    /// Their owner.
    pub author: Did,
    /// The posts and revisions.
    pub edits: Vec<EditId>,
}
