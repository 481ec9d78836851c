//! What a personal server knows of one member's tie to one group.

use hearth_core::wire::Awaits;
use hearth_core::{Place, Reason, Rejection, Seq, Standing, Verdict};

use super::{Sweep, Swept};
use crate::View;

/// One member's tie to a group.
#[derive(Clone, Copy, Debug, Default)]
pub struct Seat {
    /// Where they stand, if that is known.
    pub standing: Option<Standing>,
    /// The entry that set the standing.
    pub since: Seq,
    /// What the host has said of their right to read the group.
    pub admission: Admission,
    /// What the last sweep of their records covered.
    pub swept: Option<Swept>,
    /// Since when the view would tell of their retractions, if they had no post then. It is not stored.
    pub postless: Option<Swept>,
    /// How far a sweep has come that is not over.
    pub sweeping: Option<Sweep>,
    /// Whether the host refused this member's pass.
    pub refused: bool,
    /// What the group waited for after a loss, if the host last refused them only for that.
    pub awaits: Option<Awaits>,
    /// Whether it is there for good. One that is not lasts only for a read that may yet fail.
    pub kept: bool,
    /// Whether the member has asked that the group be followed no longer.
    pub forgotten: bool,
}

/// What the host has said of one member's right to read one group.
#[derive(Clone, Copy, Debug, Default)]
pub struct Admission {
    /// Where it last admitted them, unless they have been shut out since.
    pub given: Option<Place>,
    /// The last entry that shut them out. An answer from before it may still be on its way.
    pub ended: Option<Place>,
    /// Where it last answered, whatever it said.
    pub answered: Option<Place>,
}

impl Seat {
    /// Whether the member was in the group, or was turned away, and is not asking to come back.
    pub fn is_past(&self) -> bool {
        use Standing::{Banned, Left, Removed};
        matches!(self.standing, Some(Left | Removed | Banned))
    }

    /// Whether the group is not followed for this member. Joining again ends that.
    pub fn is_forgotten(&self) -> bool {
        self.forgotten && self.is_past()
    }

    /// Whether the member is in the group, as far as is known.
    pub fn seems_inside(&self) -> bool {
        self.standing == Some(Standing::Active) && !self.refused
    }

    /// Whether the host has confirmed that, and the view has applied every entry since.
    pub fn is_admitted(&self, view: &View) -> bool {
        self.seems_inside() && view.is_unbroken_since(self.admission.given)
    }

    /// Whether the member seems to be in a private group, and only the host's word is missing.
    pub fn awaits_admission(&self, view: &View) -> bool {
        let private = view.core().is_some_and(|core| !core.is_public());
        private && self.seems_inside() && !self.is_admitted(view)
    }

    /// Whether any retraction of the member's posts from the entry `oldest` on is sure to be known.
    pub fn is_swept(&self, view: Option<&View>, oldest: Seq) -> bool {
        (self.swept.zip(view)).is_some_and(|(swept, view)| swept.covers(view, oldest))
    }
}

/// Where a verdict shows its author to stand, and since which entry. `moves_to` is the standing
/// that the edit asked for.
pub fn standing_after(verdict: Verdict, moves_to: Option<Standing>) -> Option<(Standing, Seq)> {
    match verdict {
        Verdict::Saved(seq) => Some((moves_to?, seq)),
        Verdict::Rejected(Rejection { reason, cause }) => match (reason, moves_to) {
            (Reason::Banned, _) => Some((Standing::Banned, cause?)),
            // A request changes nothing for one who has asked, and for one who is in.
            (Reason::NoChange, Some(to)) if to != Standing::Requested => Some((to, cause?)),
            _ => None,
        },
    }
}
