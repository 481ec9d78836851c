//! Putting a returning pin where it was, though later ones are back before it.

use super::{Ranking, Stamp, Value};
use crate::rules::Ledger;
use crate::rules::decide::{Case, Ruling};
use crate::rules::returning::trail::Subject;
use crate::{EditId, text};

/// The first version of the rules that does this.
const SINCE_RULES: u16 = 6;

impl<L: Ledger> Case<'_, L> {
    /// What `post` is to go below, if `edit` pinned it `below` another. Later pins to the same spot pushed it down.
    #[expect(clippy::indexing_slicing, reason = "it was just found or added")]
    pub(super) fn below_newer_pins(
        &mut self,
        ranking: &Ranking,
        name: &str,
        (post, edit): (EditId, &Stamp),
        mut below: Option<EditId>,
    ) -> Ruling<Option<EditId>, L> {
        if self.rules < SINCE_RULES {
            return Ok(below);
        }
        let list = self.core()?.list_like(name, text::same);
        let places = list.map_or(Vec::new(), |it| it.places.clone());
        let anchor = places.iter().position(|it| Some(it.post) == below);
        let rest = places[anchor.map_or(0, |it| it + 1)..].iter();
        for pin in rest.filter(|it| it.unpinned.is_none() && it.post != post) {
            let contest = self.contest(ranking, Subject::pin(name, pin.post))?;
            match contest.winner() {
                Some((by, &Value::Pinned(_, under)))
                    if by.place > edit.place && under != Some(post) =>
                {
                    below = Some(pin.post)
                }
                _ => break,
            }
        }
        Ok(below)
    }
}
