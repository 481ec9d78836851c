//! Putting a returning pin where it was, whichever others are back before it.
//!
//! After a loss a list has a *slot* for each pinning or move, which stays when its post moves on. A slot goes
//! below the one that the post above it had at the time, and past the newer slots there. So no slot ever moves,
//! and their order does not depend on that of their arrival. A post stands in the slot of its edit that prevails.

use serde::Serialize;
use serde_tuple::{Deserialize_tuple, Serialize_tuple};

use super::{Ranking, Stamp, Value};
use crate::page::Pin;
use crate::rules::decide::{Case, Halt, Ruling};
use crate::rules::returning::trail::Subject;
use crate::rules::{Ledger, Memo};
use crate::{EditId, Place, limits, text};

/// The first version of the rules that does this.
pub(super) const SINCE_RULES: u16 = 6;
/// With more slots than this, a list keeps only those that its posts stand in.
const MOST: usize = 8 * limits::PINS;

/// Names the slots of a list, from the top, since the seal of an epoch.
#[derive(Serialize)]
pub(super) struct SlotsOf(u32, String);

impl Memo for SlotsOf {
    const KIND: &str = "slots";
    type Value = Vec<Slot>;
}

#[derive(Clone, Copy, Serialize_tuple, Deserialize_tuple)]
pub(super) struct Slot {
    post: EditId,
    /// The edit that made it, unless that is forgotten.
    by: Option<EditId>,
}

impl SlotsOf {
    fn list(ranking: &Ranking, name: &str) -> Self {
        let epoch = ranking.lineage.latest().map_or(0, |it| it.epoch);
        Self(epoch, text::key_2(name).into())
    }
}

impl<L: Ledger> Case<'_, L> {
    /// Gives a slot to the edit that is being saved, if it pins or moves a post after a loss.
    pub(super) fn note_slot(
        &mut self,
        ranking: &mut Ranking,
        edit: &Stamp,
        sets: (&Subject, &Value),
    ) -> Ruling<(), L> {
        let (&Subject::Pin(_, post), Value::Pinned(name, below)) = sets else {
            return Ok(());
        };
        if self.rules < SINCE_RULES || ranking.lineage.latest().is_none() {
            return Ok(());
        }
        // One of these made the slot above it.
        let named = edit.past.after.iter().flatten();
        for earlier in named.filter(|_| below.is_some() && edit.was_lost()) {
            if self.decided(&earlier.id)?.is_none() && !self.ledger.lacks_rejections() {
                return Err(Halt::Waiting(Some(earlier.id)));
            }
        }
        let (slots, _) = self.slots_with(ranking, name, (post, edit), *below)?;
        ranking.slots = Some((SlotsOf::list(ranking, name), slots));
        Ok(())
    }

    /// What `post` is to go below now, if `edit` pinned it `below` another.
    pub(super) fn pin_above(
        &mut self,
        ranking: &Ranking,
        name: &str,
        (post, edit): (EditId, &Stamp),
        below: Option<EditId>,
    ) -> Ruling<Option<EditId>, L> {
        if self.rules < SINCE_RULES {
            return Ok(below);
        }
        let (slots, own) = self.slots_with(ranking, name, (post, edit), below)?;
        let mut others = self.places(name)?;
        others.retain(|it| it.unpinned.is_none() && it.post != post);
        for slot in slots.iter().take(own).rev() {
            if others.iter().any(|it| it.post == slot.post)
                && self.last_slot(ranking, name, slot.post)?.by == slot.by
            {
                return Ok(Some(slot.post));
            }
        }
        Ok(None)
    }

    /// A list's slots with that of `edit`, and where that is.
    fn slots_with(
        &mut self,
        ranking: &Ranking,
        name: &str,
        (post, edit): (EditId, &Stamp),
        below: Option<EditId>,
    ) -> Ruling<(Vec<Slot>, usize), L> {
        let (mut slots, by) = (self.slots(ranking, name)?, Some(edit.id));
        if let Some(own) = slots.iter().position(|it| it.by == by) {
            return Ok((slots, own));
        }
        let mut above = None;
        for (at, slot) in slots.iter().enumerate() {
            if Some(slot.post) == below {
                let place = self.place_of(ranking, slot)?;
                above = above.max((place < Some(edit.place)).then_some((place, at)));
            }
        }
        let mut own = above.map_or(0, |(_, at)| at + 1);
        while let Some(slot) = slots.get(own)
            && self.place_of(ranking, slot)? > Some(edit.place)
        {
            own += 1;
        }
        slots.insert(own, Slot { post, by });
        Ok((slots, own))
    }

    fn slots(&mut self, ranking: &Ranking, name: &str) -> Ruling<Vec<Slot>, L> {
        let stored = SlotsOf::list(ranking, name).get(self.ledger);
        if let Some(slots) = stored.map_err(Halt::Storage)?.filter(|it| it.len() < MOST) {
            return Ok(slots);
        }
        let places = self.places(name)?.into_iter();
        places
            .map(|it| self.last_slot(ranking, name, it.post))
            .collect()
    }

    fn places(&mut self, name: &str) -> Ruling<Vec<Pin>, L> {
        let list = self.core()?.list_like(name, text::same);
        Ok(list.map_or(Vec::new(), |it| it.places.clone()))
    }

    fn last_slot(&mut self, ranking: &Ranking, name: &str, post: EditId) -> Ruling<Slot, L> {
        let by = self
            .contest(ranking, Subject::pin(name, post))?
            .last_pinning();
        Ok(Slot { post, by })
    }

    fn place_of(&mut self, ranking: &Ranking, slot: &Slot) -> Ruling<Option<Place>, L> {
        let stamp = slot.by.map(|id| ranking.stamp(self.ledger, id)).transpose();
        Ok(stamp.map_err(Halt::Storage)?.map(|it| it.place))
    }
}
