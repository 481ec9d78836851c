//! Gathering the [`Conditions`] of a run as it is sealed.

use hearth_core::{
    Action, Blob, Condition, Conditions, Device, Edit, GroupId, Record, cbor, limits,
};

use super::edit::{Pending, Topic};
use super::guards::Guards;
use super::order::Order;
use crate::Event;

/// The conditions of a run so far.
pub(super) struct Gathering<'a> {
    pub(super) order: Option<&'a Order>,
    guards: &'a Guards,
    /// The author's device here, for a run that another one has sealed.
    pub(super) held: Option<&'a Device>,
    conditions: Conditions,
}

impl<'a> Gathering<'a> {
    pub(super) fn new(
        order: Option<&'a Order>,
        guards: &'a Guards,
        held: Option<&'a Device>,
    ) -> Self {
        Self {
            order,
            guards,
            held,
            conditions: Conditions::default(),
        }
    }

    /// Adds those of the next edit, unless it has to begin a new run. A run's first edit always fits.
    pub(super) fn add(&mut self, place: u8, edit: &Pending) -> bool {
        let (id, Conditions { behind, guards, .. }) = (&edit.draft.id, &mut self.conditions);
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

    /// Signs them for the run of these `edits`, which `sealer` has sealed if that was done here.
    pub(super) fn finish<'e>(
        mut self,
        sealer: Option<&Device>,
        edits: impl Iterator<Item = &'e Pending> + Clone,
    ) -> Option<Box<Conditions>> {
        let device = sealer.or(self.held);
        // An author who keeps a text back, as after a disaster, does not mean the edit to wait for it.
        let places = (0..=u8::MAX).zip(edits.clone());
        let bare = places.filter(|(_, it)| device.is_some() && is_bare_revision(it));
        self.conditions.textless = bare.map(|it| it.0).collect();
        if self.conditions.is_empty() {
            return None;
        }
        if let Some(device) = device {
            self.conditions.sign(device, edits.map(|it| &it.draft.id));
        }
        Some(Box::new(self.conditions))
    }
}

fn is_bare_revision(edit: &Pending) -> bool {
    let revises = |it: Edit| matches!(it.action, Action::Revise { .. });
    // The host believes the flag `uncached` of a revision only from its author.
    let is_unkept = |body: &Blob| edit.uncached && !Record::forbids_caching(body);
    let is_bare = edit.is_open()
        && matches!(edit.topic, Topic::Body(_))
        && edit.body.as_ref().is_none_or(is_unkept);
    is_bare && cbor::decode(&edit.draft.bytes).is_ok_and(revises)
}

/// Tells of each text among a run's `edits` that has signed guards.
pub(super) fn guarded<'a>(
    group: GroupId,
    conditions: &Conditions,
    edits: impl Iterator<Item = &'a Pending>,
) -> impl Iterator<Item = Event> {
    let is_bound =
        |(_, it): &(_, &Pending)| conditions.by.is_some() && matches!(it.topic, Topic::Body(_));
    let texts = edits.enumerate().filter(is_bound);
    texts.filter_map(move |(place, edit)| {
        let (text, guards) = (edit.draft.id, Vec::from_iter(conditions.guards(place)));
        (!guards.is_empty()).then_some(Event::Guarded {
            group,
            text,
            guards,
        })
    })
}
