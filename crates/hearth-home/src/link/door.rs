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
//! A member who lives alone needs no admission. All that is in their views was given to them.

use hearth_client::View;
use hearth_client::home::Inquiry;
use hearth_core::wire::call::MemberView;
use hearth_core::{Device, Did, GroupId, Place};

use super::{Link, News, Note, Seat};

impl Link {
    /// The group's view, if there is one and `member` may see it.
    pub(crate) fn view_for(&mut self, group: GroupId, member: &Did) -> Option<&View> {
        let (seat, alone) = (*self.seat(group, member)?, self.devices.len() == 1);
        let view = self.client().view(group)?;
        let inside = seat.is_admitted(view) || alone && seat.seems_inside();
        (view.core()?.profile.public || inside).then_some(view)
    }

    /// Whether a member seems to be in a private group, and only the host's word is missing.
    pub(crate) fn awaits_admission(&mut self, group: GroupId, member: &Did) -> bool {
        let seat = self.seat(group, member).copied().unwrap_or_default();
        (self.client().view(group)).is_some_and(|view| seat.awaits_admission(view))
    }

    /// The devices of all the members who do.
    pub(crate) fn awaiting_admission(&mut self, group: GroupId) -> Vec<Device> {
        let mut members = self.seated(group);
        members.retain(|did| self.awaits_admission(group, did));
        let device = |did| self.devices.get(did).cloned();
        members.iter().filter_map(device).collect()
    }

    /// What to ask, if the host may know something of a member's standing that the view missed.
    pub(crate) fn inquiry(&mut self, group: GroupId, device: &Device) -> Option<Inquiry> {
        let seat = *self.seat(group, &device.author)?;
        Inquiry::begin(&seat, self.client().view(group)?, device)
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
        (seat.admission.answered, seat.refused) = (Some(place), false);
        if let Some(row) = row {
            self.learn_standing(group, member, row.standing, row.since);
        }
        if admitted {
            self.keep_seat(group, member);
        }
        self.set_admission(group, member, admitted.then_some(place));
    }

    /// The entry at `place` took a member out of a group, or revoked this server's device.
    pub(super) fn shut_out_at(&mut self, group: GroupId, member: Did, place: Place) {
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
    pub(super) fn shut_out(&mut self, group: GroupId, member: Did) {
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
