//! The one check of what a member here may be shown.
//!
//! The members of a server share a group's view, which any one of their passes keeps current. So
//! that the view is here says nothing of who may read it. A private view is shown to a member only
//! while both of these hold:
//!
//! - The host has *admitted* them: it confirmed, as of some entry, that they are in the group and
//!   that this server's device is not revoked. Nothing but that answer opens the door.
//! - The view has applied every entry since that one, and none of them shut the member out.
//!
//! A jump or a new epoch closes the door with no code to say so, since the view then begins after
//! the admission. An admission is stored, and its end reaches the disk no later than the view that
//! ended it, so a restart opens nothing.
//!
//! A revocation in another group leaves no entry in this one, so the host is also asked about each
//! device every few seconds. If it is refused, all of that member's admissions end.
//!
//! A member who lives alone needs no admission. All that is in their views was given to them.

use std::collections::{HashMap, HashSet};

use hearth_client::home::Inquiry;
use hearth_client::{Client, View};
use hearth_core::wire::call::MemberView;
use hearth_core::{Device, Did, GroupId, Place};

use crate::link::News;
use crate::link::{Link, Note, Seat};

impl Link {
    /// The group's view, if there is one and `member` may see it.
    pub(crate) fn view_for(&mut self, group: GroupId, member: &Did) -> Option<&View> {
        let (seat, alone) = (*self.seat(group, member)?, self.devices.len() == 1);
        let view = self.client().view(group)?;
        let inside = seat.is_admitted(view) || alone && seat.seems_inside();
        (view.core()?.is_public() || inside).then_some(view)
    }

    /// The client, to read from a group's view and fetch what that lacks, if `member` may see it.
    pub(crate) fn client_for(&mut self, group: GroupId, member: &Did) -> Option<&mut Client> {
        self.view_for(group, member)?;
        Some(self.client())
    }

    /// Whether a member seems to be in a private group, and only the host's word is missing.
    pub(crate) fn awaits_admission(&mut self, group: GroupId, member: &Did) -> bool {
        let seat = self.seat(group, member).copied().unwrap_or_default();
        (self.client().view(group)).is_some_and(|view| seat.awaits_admission(view))
    }

    /// Notes that one member of a group, or else all, may await admission. Returns whether someone
    /// must now begin on [`Self::next_inquiries`].
    pub(crate) fn call_for_inquiry(&mut self, group: GroupId, only: Option<Did>) -> bool {
        if only.is_some_and(|member| !self.awaits_admission(group, &member)) {
            return false;
        }
        let is_new = !self.inquiries.contains_key(&group);
        self.inquiries.entry(group).or_default().insert(only);
        is_new
    }

    /// The devices of the members to ask for next. They are asked for a round at a time, so that many
    /// calls for everyone make one inquiry each. `None` ends the rounds.
    pub(crate) fn next_inquiries(&mut self, group: GroupId) -> Option<Vec<Device>> {
        let called = self.inquiries.remove(&group).filter(|it| !it.is_empty())?;
        self.inquiries.insert(group, HashSet::new());
        let mut members = match called.contains(&None) {
            true => self.seated(group),
            false => called.into_iter().flatten().collect(),
        };
        members.retain(|did| self.awaits_admission(group, did));
        let device = |did| self.devices.get(did).cloned();
        Some(members.iter().filter_map(device).collect())
    }

    /// What to ask, if the host may know something of a member's standing that the view missed.
    pub(crate) fn inquiry(&mut self, group: GroupId, device: &Device) -> Option<Inquiry> {
        let seat = *self.seat(group, &device.author)?;
        Inquiry::begin(&seat, self.client().view(group)?, device)
    }

    /// For each member of a shared server who is admitted to a private group, one such group.
    pub(crate) fn admitted_members(&self) -> HashMap<Did, GroupId> {
        let mut admitted = HashMap::new();
        for (&group, followed) in self.groups.iter().filter(|_| self.devices.len() > 1) {
            let view = self.connection.peek().view(group);
            if let Some(view) = view.filter(|it| it.core().is_some_and(|it| !it.is_public())) {
                let seats = followed.seats.iter().filter(|(_, it)| it.is_admitted(view));
                admitted.extend(seats.map(|(did, _)| (*did, group)));
            }
        }
        admitted
    }

    /// What to ask about the device of a member who is admitted to `group`, and that device.
    pub(crate) fn inquiry_anew(&mut self, group: GroupId, did: &Did) -> Option<(Inquiry, Device)> {
        let device = self.devices.get(did)?.clone();
        Some((Inquiry::anew(self.client().view(group)?, &device)?, device))
    }

    /// Ends all of a member's admissions. Returns the groups for which someone must now begin on
    /// [`Self::next_inquiries`].
    pub(crate) fn doubt_device(&mut self, member: Did) -> Vec<GroupId> {
        let mut groups = self.group_ids();
        groups.retain(|&group| {
            self.shut_out(group, member);
            self.call_for_inquiry(group, Some(member))
        });
        groups
    }

    /// Takes the host's confirmed answer, as of `place`, to a member who asked for their own row.
    /// `admitted` says that it found them to be in the group with this server's device.
    pub(crate) fn hear_standing(
        &mut self,
        group: GroupId,
        member: Did,
        place: Place,
        row: Option<&MemberView>,
        admitted: bool,
    ) {
        let Some(seat) = self.seat(group, &member) else {
            return;
        };
        if seat.admission.ended > Some(place) {
            return;
        }
        (seat.admission.answered, seat.refused, seat.awaits) = (Some(place), false, None);
        if let Some(row) = row {
            self.learn_standing(group, member, row.standing, row.since);
        }
        if admitted {
            self.keep_seat(group, member);
        }
        self.set_admission(group, member, admitted.then_some(place));
        self.note_channel_name(group, member);
    }

    /// The entry at `place` took a member out of a group, or revoked this server's device.
    pub(crate) fn shut_out_at(&mut self, group: GroupId, member: Did, place: Place) {
        let Some(Seat { admission, .. }) = self.seat(group, &member) else {
            return;
        };
        // A view that is catching up meets entries that the admission already accounts for.
        if admission.given < Some(place) {
            admission.ended = admission.ended.max(Some(place));
            self.shut_out(group, member);
        }
    }

    /// Ends a member's admission.
    pub(crate) fn shut_out(&mut self, group: GroupId, member: Did) {
        self.set_admission(group, member, None);
    }

    fn set_admission(&mut self, group: GroupId, member: Did, given: Option<Place>) {
        if let Some(followed) = self.groups.get_mut(&group)
            && let Some(seat) = followed.seats.get_mut(&member)
            && std::mem::replace(&mut seat.admission.given, given) != given
        {
            followed.tell(News::Changed);
            self.notes.push(Note::Admission(group, member, given));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::settings::Host;

    #[tokio::test]
    async fn many_calls_to_ask_for_everyone_make_one_round_at_a_time() {
        let (host, group) = (Host::default(), GroupId([1; 20]));
        let mut link = Link::new(host.clone(), host.network().unwrap(), Default::default());
        assert!(link.call_for_inquiry(group, None));
        for _ in 0..2 {
            assert!((0..1000).all(|_| !link.call_for_inquiry(group, None)));
            assert!(link.next_inquiries(group).is_some());
        }
        assert!(link.next_inquiries(group).is_none());
        assert!(link.call_for_inquiry(group, None));
    }
}
