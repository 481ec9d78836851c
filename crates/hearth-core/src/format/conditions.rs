//! What a sender asks the host to wait for, beyond what the edits themselves name.
//!
//! An edit has one `after`, which is fixed when it is signed. It may have to follow several edits, and
//! some of those become known only later, from another device. So the sender states them beside the
//! run. Anyone's can delay the run from some edit on. Only those that a device of its author's has
//! signed can reject a text, or let later edits pass one that waits. They never change an entry.

use serde::{Deserialize, Serialize};

use super::admitted::Voucher;
use super::run::run_message;
use crate::{Claim, Device, EditId, Hash, Invalid, OpenRun, limits};

/// The conditions of one run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conditions {
    /// The edit at each place waits for the verdict on `id`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub behind: Vec<Condition>,
    /// The posts and revisions from each place on wait for the verdict on `id`. They are rejected if
    /// that edit has [failed to shut out](crate::rules::Exclusion) a reader who is still in.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub guards: Vec<Condition>,
    /// The places of the revisions that may be saved without their texts. They count only if they are signed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub textless: Vec<u8>,
    /// The places of the revisions that wait for their texts. The node that proposes the run says this,
    /// whatever the sender has said, so it is not signed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub bare: Vec<u8>,
    /// The author's device that states them, which need not be the one that sealed the run.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub by: Option<Box<Voucher>>,
}

/// An earlier edit that part of a run waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Condition {
    /// A place in the run, from 0.
    pub edit: u8,
    /// The earlier edit.
    pub id: EditId,
}

impl Conditions {
    /// Whether their sender asks for nothing.
    pub fn is_empty(&self) -> bool {
        self.behind.is_empty() && self.guards.is_empty() && self.textless.is_empty()
    }

    /// About how much memory they take.
    pub fn size_bytes(&self) -> usize {
        let by_bytes = self.by.as_deref().map_or(0, size_of_val);
        let places = self.textless.len() + self.bare.len();
        size_of_val(&self.behind[..]) + size_of_val(&self.guards[..]) + places + by_bytes
    }

    /// Makes them the word of `device`, for the run of these edits.
    pub fn sign<'a>(&mut self, device: &Device, edits: impl Iterator<Item = &'a EditId>) {
        self.by = Some(Voucher::new(device, self.message(edits)));
    }

    /// Checks their signature, if they have one, beside a genuine run.
    pub fn verify(&self, open: &OpenRun) -> Result<(), Invalid> {
        let edits = open.edits.iter().map(|(id, _)| id);
        (self.by.as_ref()).map_or(Ok(()), |by| by.verify(&open.run, self.message(edits)))
    }

    /// The signatures that [`Self::verify`] checks, so that they can share a batch.
    pub fn claims(&self, open: &OpenRun) -> Result<Vec<Claim>, Invalid> {
        let Some(by) = &self.by else {
            return Ok(Vec::new());
        };
        let edits = open.edits.iter().map(|(id, _)| id);
        let (grant, claim) = by.claims(&open.run, self.message(edits))?;
        Ok(grant.into_iter().chain([claim]).collect())
    }

    fn message<'a>(&self, edits: impl Iterator<Item = &'a EditId>) -> Hash {
        let mut rows = Vec::new();
        for (kind, list) in [(0, &self.behind), (1, &self.guards)] {
            for it in list {
                rows.extend([kind, it.edit]);
                rows.extend(it.id.0);
            }
        }
        rows.extend(self.textless.iter().flat_map(|place| [2, *place]));
        Hash::of(&[b"hearth.conditions.1\0", &run_message(edits).0, &rows])
    }

    /// Checks them against the limits, for a run of so many edits.
    pub fn validate(&self, edits: usize) -> Result<(), Invalid> {
        let Self { behind, guards, .. } = self;
        let what = "the edits that a run is behind";
        Invalid::within(what, behind.len(), limits::RUN_BEHIND)?;
        Invalid::within("a run's guards", guards.len(), limits::RUN_GUARDS)?;
        let fits = |list: &[Condition]| {
            list.is_sorted_by_key(|it| it.edit)
                && (list.last()).is_none_or(|it| usize::from(it.edit) < edits)
        };
        let are_places = self.textless.is_sorted_by(|a, b| a < b)
            && (self.textless.last()).is_none_or(|it| usize::from(*it) < edits);
        match fits(behind) && fits(guards) && are_places {
            true => Ok(()),
            false => Err(Invalid::Shape(
                "conditions name places in their run, in order",
            )),
        }
    }

    /// What the edit at `place` is behind.
    #[expect(
        clippy::indexing_slicing,
        reason = "the places come from the same list"
    )]
    pub(crate) fn behind(&self, place: usize) -> impl Iterator<Item = EditId> {
        let first = (self.behind).partition_point(|it| usize::from(it.edit) < place);
        let own = move |it: &&Condition| usize::from(it.edit) == place;
        self.behind[first..].iter().take_while(own).map(|it| it.id)
    }

    /// The guards of a text at `place`.
    pub fn guards(&self, place: usize) -> impl Iterator<Item = EditId> {
        let begun = move |it: &&Condition| usize::from(it.edit) <= place;
        self.guards.iter().take_while(begun).map(|it| it.id)
    }
}
