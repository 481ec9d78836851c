//! Which resident can act for a group now, and whether one of them owns it.
//!
//! A resident has *departed* once this server's key for them is revoked, as after a move, or once the
//! operator has removed them. Their seats and records stay, but the host takes nothing in their name and
//! they can open nothing here. So no duty of the server's, and no report, may rest on them.

use hearth_client::View;
use hearth_core::{Device, Did, GroupId, PageKey};
use rand::seq::IteratorRandom;

use crate::link::Link;
use crate::link::OwnerNo;

pub(crate) fn owner_of(view: &View) -> Option<OwnerNo> {
    Some((view.epoch(), view.core()?.owner))
}

impl Link {
    /// The residents who are in a group, have not departed, and whose pass the host has not refused.
    pub(crate) fn acting_in(&self, group: GroupId) -> impl Iterator<Item = Did> {
        let seats = self.groups.get(&group).into_iter().flat_map(|it| &it.seats);
        let inside =
            seats.filter(|(did, seat)| seat.seems_inside() && !self.departed.contains(did));
        inside.map(|(did, _)| *did)
    }

    /// The device of one of those. It is chosen by chance, so one that fails does not fail every try.
    pub(crate) fn member_in(&self, group: GroupId) -> Option<Device> {
        let did = self.acting_in(group).choose(&mut rand::rng())?;
        self.devices.get(&did).cloned()
    }

    /// The same, or else that of a resident who has a standing there. The host attests to those too.
    pub(crate) fn witness_in(&self, group: GroupId) -> Option<Device> {
        self.member_in(group).or_else(|| {
            let seats = self.groups.get(&group)?.seats.iter();
            let known =
                seats.filter(|(did, it)| it.standing.is_some() && !self.departed.contains(did));
            self.devices.get(known.choose(&mut rand::rng())?.0).cloned()
        })
    }

    /// Whether the group's owner lives here, or `None` until the host has said who that is.
    pub(crate) fn is_home_of_owner(&mut self, group: GroupId) -> Option<bool> {
        let view = self.connection.peek().view(group);
        let Some((view, owner @ (_, number))) = view.zip(view.and_then(owner_of)) else {
            return Some(false);
        };
        let known = &mut self.groups.get_mut(&group)?.owner;
        if let Some(row) = view
            .page(PageKey::member(number))
            .ok()
            .and_then(|it| it.member(number))
        {
            *known = Some((owner, row.did));
        }
        let Some((_, did)) = known.filter(|it| it.0 == owner) else {
            self.unknown_owners.insert(group);
            return None;
        };
        Some(self.is_home_of(&did))
    }
}
