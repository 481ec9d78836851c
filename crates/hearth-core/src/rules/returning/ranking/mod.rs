//! Which of the edits that set one thing prevails, whatever order they come back in.
//!
//! An edit's *place* is the earliest epoch and number at which it is known to have been saved. Its
//! attestation gives that, and names the edits that had last set the same thing. The rules keep all
//! that they are shown as each edit's [`Past`], and keep the last values that each thing was given.
//! An edit is *replaced* if one of the others is known to have come after it, and **a thing takes the
//! strictest value among the edits that are not replaced, and then the newest.**
//!
//! That is a function of what the host has been shown, and not of the order in which it was. A copy that
//! came with no proof counts as a new edit only until some proof names it.

mod anew;
mod contest;
mod deeds;
mod disowned;
mod heirs;
mod lapses;
mod past;
mod pins;
mod proving;
mod setting;
mod value;

use std::collections::BTreeMap;

pub(in crate::rules) use self::anew::note_resumption;
pub(super) use self::contest::Contest;
use self::contest::Setters;
pub(in crate::rules) use self::disowned::hiding;
pub(super) use self::past::Stamp;
pub use self::past::{Past, PastOf};
pub(super) use self::value::{Value, severity};
use super::trail::Subject;
use crate::rules::seal::{self, Lineage};
use crate::rules::{Ledger, Memo};
use crate::{Action, EditId};

/// The first version of the rules that ranks so. Earlier ones go by a [trail](super::trail).
pub const SINCE_RULES: u16 = 5;

/// What is known of edits' order, with what the edit that is being decided adds to that.
pub(super) struct Ranking {
    lineage: Lineage,
    pasts: BTreeMap<EditId, Past>,
    setters: Vec<(Subject, Setters)>,
    slots: Option<(pins::SlotsOf, Vec<pins::Slot>)>,
    deeds: Option<(deeds::DeedsOf, Vec<EditId>)>,
}

impl Ranking {
    pub(super) fn of<L: Ledger>(ledger: &mut L) -> Result<Self, L::Error> {
        Ok(Self {
            lineage: seal::lineage(ledger)?,
            pasts: BTreeMap::new(),
            setters: Vec::new(),
            slots: None,
            deeds: None,
        })
    }

    /// Stores what was added. Only an edit that is saved may.
    pub(super) fn store(self, ledger: &mut impl Ledger) {
        for (id, past) in &self.pasts {
            PastOf(*id).put(ledger, past);
        }
        for (subject, setters) in &self.setters {
            contest::SettersOf(subject).put(ledger, setters);
        }
        if let Some((memo, slots)) = &self.slots {
            memo.put(ledger, slots);
        }
        if let Some((memo, deeds)) = &self.deeds {
            memo.put(ledger, deeds);
        }
    }
}

impl Action {
    /// Whether its attestations say what came before it. Reactions are too many for that.
    pub fn is_ranked(&self) -> bool {
        matches!(self, Self::CreateInvite { .. }) || Value::all_of(self, |_, _| 0) != [None, None]
    }
}
