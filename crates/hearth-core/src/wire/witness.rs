//! What a member's server keeps of others' retractions, hand-overs and revocations, to bring them back after a loss.

use serde::{Deserialize, Serialize};

use crate::{Action, Attestation, Blob, EditId, GroupId, Run, Seq, Signed};

/// Servers whose rules are of this version or a later one answer [`GetWitnessed`].
pub(super) const SINCE_RULES: u16 = 7;

/// Asks for the runs behind some entries, with their proof. The answer is the same for every reader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetWitnessed {
    /// The group.
    pub group: GroupId,
    /// The entries.
    pub seqs: Vec<Seq>,
}

/// Those of the runs that a witness may bring back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witnessed {
    /// The last entry applied.
    pub seq: Seq,
    /// Whether the server could not confirm that it is current.
    pub stale: bool,
    /// The epoch in which all this holds.
    pub epoch: u32,
    /// How many of the entries, from the first on, this answers for. It is one at least, if any was asked for.
    pub answered: u32,
    /// The runs.
    pub runs: Vec<WitnessedRun>,
}

/// One run, and what the host says of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WitnessedRun {
    /// The encoded run.
    pub run: Blob,
    /// The entries that its retractions, hand-overs or revocations have made.
    pub seqs: Vec<Seq>,
    /// The proof of those.
    pub attestations: Vec<Signed<Attestation>>,
    /// The posts that it retracts, and that are not saved.
    pub overtaken: Vec<EditId>,
}

/// An edit that a witness may bring back.
#[derive(Clone, Copy, Debug)]
pub struct WitnessedEdit {
    /// Where it is in its run.
    pub place: u8,
    /// Its id.
    pub id: EditId,
    /// What it retracts. A hand-over or revocation has none.
    pub post: Option<EditId>,
}

impl WitnessedEdit {
    /// A run's edits if all are retractions, and otherwise its hand-overs and revocations, if it has any. Any other edit may
    /// have been rejected, and a carrier's copy could be saved.
    pub fn all_in(run: &Blob) -> Option<Vec<Self>> {
        let edits = Run::open(run).ok()?.edits;
        let each = (0..=u8::MAX)
            .zip(&edits)
            .filter_map(|(place, &(id, ref edit))| {
                if let Action::Retract { post } = edit.action {
                    return Some(Self {
                        place,
                        id,
                        post: Some(post),
                    });
                }
                matches!(
                    edit.action,
                    Action::HandOver { .. } | Action::RevokeKey { .. }
                )
                .then_some(Self {
                    place,
                    id,
                    post: None,
                })
            });
        let mut seen = Vec::from_iter(each);
        if seen.iter().filter(|it| it.post.is_some()).count() < edits.len() {
            seen.retain(|it| it.post.is_none());
        }
        (!seen.is_empty()).then_some(seen)
    }

    /// Its post, if it has one, and itself.
    pub fn ids(&self) -> impl Iterator<Item = EditId> + use<> {
        self.post.into_iter().chain([self.id])
    }
}
