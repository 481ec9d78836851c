//! Which resident can act for a group now, and whether one of them owns it.
//!
//! A resident has *departed* once this server's key for them is revoked, as after a move, or once the
//! operator has removed them. Their seats and records stay, but the host takes nothing in their name and
//! they can open nothing here. So no duty of the server's, and no report, may rest on them.

use std::collections::HashSet;

use hearth_client::View;
use hearth_core::wire::call::GetMembers;
use hearth_core::{Device, Did, GroupId, MemberNo, PageKey};
use rand::seq::IteratorRandom;

use crate::Error;
use crate::connection::Link;
use crate::home::Home;
use crate::store::members;

/// An owner's number, in the epoch that gave it.
pub(super) type OwnerNo = (Option<u32>, MemberNo);

fn owner_of(view: &View) -> Option<OwnerNo> {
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

    /// The group's owner, if they are known to live here.
    pub(crate) fn resident_owner(&mut self, group: GroupId) -> Option<Did> {
        self.is_home_of_owner(group).filter(|it| *it)?;
        Some(self.groups.get(&group)?.owner?.1)
    }
}

impl Home {
    /// Works out anew who has departed.
    pub(crate) async fn review_residents(&self) -> Result<(), Error> {
        let departed = self.db.read(members::departed).await?;
        self.link.lock().departed = HashSet::from_iter(departed);
        Ok(())
    }

    /// Asks the host for the owners whose rows no view holds. One that it does not tell is asked for
    /// again when it is next needed.
    pub(crate) async fn find_owners(&self) {
        let groups = std::mem::take(&mut self.link.lock().unknown_owners);
        for group in groups {
            self.find_owner(group).await;
        }
    }

    async fn find_owner(&self, group: GroupId) -> Option<()> {
        let (device, owner) = {
            let link = self.link.lock();
            (
                link.member_in(group)?,
                owner_of(link.connection.peek().view(group)?)?,
            )
        };
        let question = GetMembers {
            group,
            did: None,
            key: None,
            from: owner.1,
            limit: Some(1),
        };
        let found = self
            .call(&device, question)
            .await
            .ok()
            .filter(|it| !it.stale)?;
        let row = found.members.first().filter(|it| it.number == owner.1)?;
        self.link.lock().followed(group)?.owner = Some((owner, row.did));
        Some(())
    }
}
