//! Gathering the [`Conditions`] of a run as it is sealed.

use hearth_core::{Condition, Conditions, limits};

use super::edit::{Pending, Topic};
use super::guards::Guards;
use super::order::Order;

/// The conditions of a run so far.
pub(super) struct Gathering<'a> {
    pub(super) order: Option<&'a Order>,
    guards: &'a Guards,
    conditions: Conditions,
}

impl<'a> Gathering<'a> {
    pub(super) fn new(order: Option<&'a Order>, guards: &'a Guards) -> Self {
        Self {
            order,
            guards,
            conditions: Conditions::default(),
        }
    }

    /// Adds those of the next edit, unless it has to begin a new run. A run's first edit always fits.
    pub(super) fn add(&mut self, place: u8, edit: &Pending) -> bool {
        let (id, Conditions { behind, guards }) = (&edit.draft.id, &mut self.conditions);
        let at = |id| Condition { edit: place, id };
        let awaited = Vec::from_iter(self.order.iter().flat_map(|it| it.behind(id)).map(at));
        let mut own = Vec::new();
        if let Topic::Body(_) = edit.topic {
            own.extend(self.order.iter().flat_map(|it| it.guards(id)));
            own.extend(self.guards.of(id));
            // A guard binds every later text of its run.
            if !guards.iter().all(|it| own.contains(&it.id)) {
                return false;
            }
            own.retain(|id| guards.iter().all(|it| it.id != *id));
        }
        let fits = behind.len() + awaited.len() <= limits::RUN_BEHIND
            && guards.len() + own.len() <= limits::RUN_GUARDS;
        if fits {
            behind.extend(awaited);
            guards.extend(own.into_iter().map(at));
        }
        fits
    }

    pub(super) fn size_bytes(&self) -> usize {
        self.conditions.size_bytes()
    }

    pub(super) fn finish(self) -> Option<Box<Conditions>> {
        (!self.conditions.is_empty()).then(|| Box::new(self.conditions))
    }
}
