//! Asking the host which of a member's posts are retracted, where a view cannot tell: before it
//! began, in a jump, or while the member could not read the group.

use std::time::Duration;

use hearth_core::wire::call::PostList;
use hearth_core::{GroupId, Place, Seq};

use super::Seat;
use crate::{Client, View};

/// How many sweeps one server has under way at once.
pub const SWEEPS_AT_ONCE: usize = 4;
/// The pause after each round of the sweeps that are due.
pub const SWEEP_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(16);

/// The pause after a round. It doubles while rounds fail.
pub fn next_sweep_pause(last: Duration, failed: bool) -> Duration {
    match failed {
        true => LONGEST_PAUSE.min(last * 2),
        false => SWEEP_PAUSE,
    }
}

/// What one sweep covered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Swept {
    /// It covered the member's posts after this entry.
    pub after: Seq,
    /// It found every retraction of them up to this one.
    pub through: Place,
}

impl Swept {
    /// Whether it and the view together leave no retraction unknown of a post from the entry `oldest` on.
    pub(super) fn covers(self, view: &View, oldest: Seq) -> bool {
        self.after < oldest.max(1) && view.has_heard_since(Some(self.through))
    }
}

impl Seat {
    /// A sweep has found that the member has no post in `group`. The view will tell of the retraction of any that
    /// is saved from now on, so their first post needs no question.
    pub fn note_no_posts(&mut self, client: &Client, group: GroupId) {
        let (view, after) = (client.view(group), client.told_until(group));
        if !(self.postless.zip(view)).is_some_and(|(it, view)| it.covers(view, Seq::MAX)) {
            let now = after.zip(view.and_then(View::place));
            self.postless = now.map(|(after, through)| Swept { after, through });
        }
    }
}

/// One member's sweep of one group.
#[derive(Clone, Copy, Debug)]
pub struct Sweep {
    after: Seq,
    through: Option<Place>,
    cursor: Option<Seq>,
}

impl Sweep {
    /// Begins one for a member whose oldest post is the entry `oldest`, unless none is needed. One that
    /// was refused midway goes on from there, unless the view has since skipped entries. It is over at once if
    /// the view has watched all the member's posts from their start.
    pub fn begin(seat: &Seat, view: Option<&View>, oldest: Seq) -> Option<Self> {
        let after = oldest.saturating_sub(1);
        let is_known = (seat.postless.zip(view)).is_some_and(|(it, view)| it.covers(view, oldest));
        let new = Self {
            after,
            through: view.and_then(View::place),
            cursor: (!is_known).then_some(after),
        };
        let is_of_use = |old: &Self| {
            let is_unbroken = view.is_some_and(|it| it.has_heard_since(old.through));
            !is_known && old.after <= after && (is_unbroken || new.through.is_none())
        };
        (!seat.is_swept(view, oldest)).then(|| seat.sweeping.filter(is_of_use).unwrap_or(new))
    }

    /// What its member's [`Seat::sweeping`] is to be.
    pub fn unfinished(self) -> Option<Self> {
        self.cursor.map(|_| self)
    }

    /// The cursor of the next `getOwnPosts` call, until the sweep is over.
    pub fn cursor(&self) -> Option<Seq> {
        self.cursor
    }

    /// Takes that call's list.
    pub fn hear(&mut self, list: &PostList) {
        self.through.take_if(|place| place.epoch != list.epoch);
        self.cursor = list.more.then_some(list.last);
    }

    /// What it has covered by its end, if a view will tell of later retractions.
    pub fn swept(&self) -> Option<Swept> {
        let (after, through) = (self.after, self.through?);
        Some(Swept { after, through })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_first_post_needs_no_question_unless_the_view_may_have_missed_its_retraction() {
        let (mut seat, mut view) = (Seat::default(), View::new(GroupId([1; 20])));
        (view.epoch, view.seq) = (Some(1), 900);
        let (after, through) = (900, view.place().unwrap());
        (seat.postless, view.seq) = (Some(Swept { after, through }), 1_000);
        let cursor =
            |view: &View, oldest| Sweep::begin(&seat, Some(view), oldest).unwrap().cursor();
        assert_eq!(
            [901, 900, 0].map(|it| cursor(&view, it)),
            [None, Some(899), Some(0)]
        );
        view.heard_since = 950;
        assert_eq!(cursor(&view, 901), Some(900));
        (view.heard_since, view.epoch) = (0, Some(2));
        assert_eq!(cursor(&view, 901), Some(900));
    }

    #[test]
    fn a_sweep_that_was_refused_goes_on_unless_it_would_miss_something() {
        let (mut seat, mut view) = (Seat::default(), View::new(GroupId([1; 20])));
        (view.epoch, view.seq) = (Some(1), 900);
        let mut first = Sweep::begin(&seat, Some(&view), 10).unwrap();
        first.cursor = Some(500);
        (seat.sweeping, view.seq) = (first.unfinished(), 1_000);
        let next = |view: &View, oldest| Sweep::begin(&seat, Some(view), oldest).unwrap();
        assert_eq!(next(&view, 10).cursor(), Some(500));
        assert_eq!(next(&view, 10).swept(), first.swept());
        assert_eq!(next(&view, 5).cursor(), Some(4));
        view.heard_since = 950;
        assert_eq!(next(&view, 10).cursor(), Some(9));
    }
}
