//! The host's proof of verdicts, which outlasts the loss of its log.

use serde::{Deserialize, Serialize};
use serde_tuple::{Deserialize_tuple, Serialize_tuple};

use crate::{EditId, GroupId, Place, Seq, Signable, Verdict};

/// The verdicts on some of one author's edits. Shown with an edit's signed run in a later epoch, it
/// gets the edit the same kind of verdict again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attestation {
    /// The format version.
    pub v: u8,
    /// The group.
    pub group: GroupId,
    /// The epoch in which the verdicts hold.
    pub epoch: u32,
    /// Where that epoch's log [left the one before](crate::rules::seal::Lineage::base).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub base: Option<Place>,
    /// Up to [`Attestation::EDITS`] edits, which share the cost of the signature.
    pub edits: Vec<Attested>,
}

/// One edit of an [`Attestation`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize_tuple, Deserialize_tuple)]
pub struct Attested {
    /// The edit.
    pub id: EditId,
    /// Its verdict.
    pub verdict: Verdict,
    /// Its entry's time, or 0 if it was rejected.
    pub time_ms: u64,
}

impl Attestation {
    /// The most edits under one signature. The whole attestation travels with each of them.
    pub const EDITS: usize = 32;
}

impl Signable for Attestation {
    const LABEL: &'static [u8] = b"hearth.attestation.1\0";
}

/// What attestations have shown of one edit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Precedent {
    /// The latest epoch in which it had `verdict`.
    pub epoch: u32,
    /// Its verdict then.
    pub verdict: Verdict,
    /// Its entry's time then.
    pub time: u64,
    /// The attestation's base then.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub base: Option<Place>,
    /// The earliest epoch in which it was saved.
    pub first_epoch: u32,
    /// Its number then, or 0 if it never was.
    pub first_seq: Seq,
    /// Its entry's time then.
    pub first_time: u64,
    /// The attestation's base then.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_base: Option<Place>,
    /// Whether it is a post that its author has barred. An audit says so of a void one, since it
    /// cannot see a bar that has no entry.
    #[serde(skip)]
    pub is_barred: bool,
}

impl Precedent {
    /// Sums up what genuine `attestations` say of an edit. That it was ever saved outweighs any
    /// rejection, since the host acknowledged it.
    pub fn of(group: GroupId, id: EditId, attestations: &[Attestation]) -> Option<Self> {
        let of_group = attestations.iter().filter(|it| it.group == group);
        let rows = of_group.filter_map(|it| {
            let row = it.edits.iter().find(|row| row.id == id)?;
            Some((
                matches!(row.verdict, Verdict::Saved(_)),
                it.epoch,
                row,
                it.base,
            ))
        });
        let (_, epoch, latest, base) = rows.clone().max_by_key(|it| (it.0, it.1))?;
        let (_, first_epoch, first, first_base) = rows.min_by_key(|it| (!it.0, it.1))?;
        Some(Self {
            epoch,
            verdict: latest.verdict,
            time: latest.time_ms,
            base,
            first_base,
            first_epoch,
            first_seq: match first.verdict {
                Verdict::Saved(seq) => seq,
                Verdict::Rejected(_) => 0,
            },
            first_time: first.time_ms,
            is_barred: false,
        })
    }
}
