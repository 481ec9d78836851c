//! What a sender asks the host to wait for, beyond what the edits themselves name.
//!
//! An edit has one `after`, which is fixed when it is signed. It may have to follow several edits, and
//! some of those become known only later, from another device. So the sender states them beside the
//! run, outside the signature. They can delay an edit or reject a text, and never change an entry.

use serde::{Deserialize, Serialize};

use crate::{EditId, Invalid, limits};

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
    /// Whether they ask for nothing.
    pub fn is_empty(&self) -> bool {
        self.behind.is_empty() && self.guards.is_empty()
    }

    /// About how much memory they take.
    pub fn size_bytes(&self) -> usize {
        size_of_val(&self.behind[..]) + size_of_val(&self.guards[..])
    }

    /// Checks them against the limits, for a run of so many edits.
    pub fn validate(&self, edits: usize) -> Result<(), Invalid> {
        let Self { behind, guards } = self;
        let what = "the edits that a run is behind";
        Invalid::within(what, behind.len(), limits::RUN_BEHIND)?;
        Invalid::within("a run's guards", guards.len(), limits::RUN_GUARDS)?;
        let fits = |list: &[Condition]| {
            list.is_sorted_by_key(|it| it.edit)
                && (list.last()).is_none_or(|it| usize::from(it.edit) < edits)
        };
        match fits(behind) && fits(guards) {
            true => Ok(()),
            false => Err(Invalid::Shape(
                "conditions name places in their run, in order",
            )),
        }
    }

    /// What the edit at `place` is behind.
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
