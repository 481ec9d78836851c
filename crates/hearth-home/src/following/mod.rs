//! Each group's [`Subscription`], with what the disk and the listeners must hear of it.
//!
//! When no member's pass is taken any more the view is erased, with every body in it. Since the view
//! is shared, the [door](self::door) decides who is shown it.

mod acting;
mod attention;
mod door;
mod erasing;
mod logs;
mod private;
mod seals;
mod witnessing;

use hearth_client::View;
use hearth_client::home::{Admission, Seat};
use hearth_core::wire::Problem;
use hearth_core::{Did, GroupId, Place, Seq, Standing};

pub(crate) use self::acting::owner_of;
pub(crate) use self::logs::Logs;
pub(crate) use self::seals::ReadersKnown;
use crate::link::{Followed, News};
use crate::link::{Link, Note};
use crate::store::groups::Membership;
use crate::store::rooms;
use hearth_core::Device;

impl Link {
    pub(crate) fn group_ids(&self) -> Vec<GroupId> {
        self.groups.keys().copied().collect()
    }

    pub(crate) fn followed(&mut self, group: GroupId) -> Option<&mut Followed> {
        self.groups.get_mut(&group)
    }

    pub(crate) fn seat(&mut self, group: GroupId, member: &Did) -> Option<&mut Seat> {
        self.groups.get_mut(&group)?.seats.get_mut(member)
    }

    /// The members who have to do with a group.
    pub(crate) fn seated(&self, group: GroupId) -> Vec<Did> {
        let seats = self.groups.get(&group).map(|it| it.seats.keys().copied());
        seats.into_iter().flatten().collect()
    }

    /// The groups that a member has joined, written to or read.
    pub(crate) fn memberships(&self, member: &Did) -> Vec<Membership> {
        let membership = |(&group, followed): (_, &Followed)| {
            let seat = followed.seats.get(member).filter(|seat| seat.kept)?;
            let (member, standing, since) = (*member, seat.standing, seat.since);
            Some(Membership {
                group,
                member,
                standing,
                since,
            })
        };
        self.groups.iter().filter_map(membership).collect()
    }

    /// Whether a group is followed for a member, or is being asked for.
    pub(crate) fn follows(&self, group: GroupId, member: &Did) -> bool {
        let seat = self.groups.get(&group).and_then(|it| it.seats.get(member));
        seat.is_some_and(|it| !it.is_forgotten())
    }

    /// Whether a member, who may have a limited room, can follow this group.
    pub(crate) fn has_room_for(
        &self,
        group: GroupId,
        member: &Did,
        room: Option<&rooms::Room>,
    ) -> bool {
        room.is_none_or(|room| {
            let is_free = |it: &GroupId| room.free.iter().any(|free| free.contains_log(it));
            // A private log has a view only for its readers, and for a visit that may yet fail.
            let has_view = |log: &GroupId, seat: &Seat| match log.is_channel() {
                true => seat.seems_inside() || !seat.kept,
                false => !seat.is_forgotten(),
            };
            let counts = |(log, followed): &(&GroupId, &Followed)| {
                log.is_channel() == group.is_channel()
                    && (followed.seats.get(member)).is_some_and(|it| has_view(log, it))
                    && !is_free(log)
            };
            let most = match group.is_channel() {
                true => room.most_private_views(),
                false => room.most_views(),
            };
            is_free(&group)
                || self.follows(group, member)
                || self.groups.iter().filter(counts).count() < most
        })
    }

    /// The members here who wait to be let into a group that they cannot read.
    pub(crate) fn knocking(&mut self) -> Vec<(GroupId, Did)> {
        let seats = self.groups.iter().flat_map(|(group, followed)| {
            let asked = (followed.seats.iter())
                .filter(|(_, seat)| seat.standing == Some(Standing::Requested));
            asked.map(|(did, _)| (*group, *did))
        });
        let mut seats: Vec<_> = seats.collect();
        seats.retain(|(group, did)| self.view_for(*group, did).is_none());
        seats
    }

    /// The groups that a member has to do with, and may see a view of.
    pub(crate) fn visible(&mut self, member: &Did) -> Vec<GroupId> {
        let groups = self.memberships(member).into_iter().map(|it| it.group);
        groups
            .filter(|&group| self.view_for(group, member).is_some())
            .collect()
    }

    /// Takes up a membership from the disk.
    pub(crate) fn restore_seat(&mut self, membership: Membership, admitted: Option<Place>) {
        let seat = Seat {
            admission: Admission {
                given: admitted,
                ..Admission::default()
            },
            standing: membership.standing,
            since: membership.since,
            kept: true,
            ..Seat::default()
        };
        let followed = self.groups.entry(membership.group).or_default();
        followed.seats.insert(membership.member, seat);
        let Membership { group, member, .. } = membership;
        self.sweeps.due.insert((group, member));
        if membership.standing.is_none() {
            self.notes.push(Note::MaybeUnfounded(group, member));
        }
    }

    /// Ties a member to a group for good.
    pub(crate) fn keep_seat(&mut self, group: GroupId, member: Did) -> &mut Seat {
        let seat = self
            .groups
            .entry(group)
            .or_default()
            .seats
            .entry(member)
            .or_default();
        if !std::mem::replace(&mut seat.kept, true) {
            let (standing, since) = (seat.standing, seat.since);
            self.notes.push(Note::Membership(Membership {
                group,
                member,
                standing,
                since,
            }));
            self.notes.push(Note::MaybeUnfounded(group, member));
        }
        seat
    }

    /// Unties a member from a group. The view goes with the last of them.
    pub(crate) fn drop_seat(&mut self, group: GroupId, member: Did) {
        let Some(followed) = self.groups.get_mut(&group) else {
            return;
        };
        if followed.seats.remove(&member).is_some_and(|seat| seat.kept) {
            self.notes.push(Note::Forgotten(group, member));
        }
        if followed.reader == Some(member) {
            self.follow(group, None);
        }
        if self.seated(group).is_empty() {
            self.groups.remove(&group);
        }
    }

    /// Learns where a member here stands as of the entry `since`, unless later news came first.
    #[expect(clippy::expect_used, reason = "the seat is in it")]
    pub(crate) fn learn_standing(&mut self, group: GroupId, member: Did, to: Standing, since: Seq) {
        if self.keep_seat(group, member).since >= since {
            return;
        }
        if to != Standing::Active {
            self.note_last_channels(group, member);
            self.report_on_parting(group, member);
            self.shut_out(group, member);
        }
        let seat = self.keep_seat(group, member);
        (seat.standing, seat.since, seat.refused) = (Some(to), since, false);
        seat.forgotten = seat.is_forgotten();
        if to == Standing::Active {
            self.review_channels(group, None);
        }
        let standing = Some(to);
        self.notes.push(Note::Membership(Membership {
            group,
            member,
            standing,
            since,
        }));
        let followed = self.groups.get_mut(&group).expect("the seat is in it");
        followed.tell(News::Changed);
        if followed.needs_another_try() {
            self.follow(group, None);
        }
    }

    /// Asks the host to confirm the view as of now, for a member who wants to read it. It is
    /// confirmed once [`Followed::current`] reaches the ticket returned.
    pub(crate) fn ask(&mut self, group: GroupId, member: Did) -> u64 {
        let followed = self.groups.entry(group).or_default();
        followed.upkeep.look_at();
        let followed = &mut followed.subscription;
        let seat = followed.seats.entry(member).or_default();
        if followed.reader.is_none() || followed.problem.is_some() {
            seat.refused = false;
            self.follow(group, None);
        }
        self.hurry();
        self.client().attend(group);
        self.client().sync(group)
    }

    /// Subscribes with the best pass there is, starting from `saved` if there is no view yet.
    /// Without a pass that might be taken, it ends the subscription and erases the view.
    pub(crate) fn follow(&mut self, group: GroupId, saved: Option<View>) {
        let Some(followed) = self.groups.get_mut(&group) else {
            return;
        };
        let is_bare = |view: &View| view.core().is_some() && view.pages().count() == 1;
        if saved.as_ref().is_some_and(is_bare) {
            // It was set aside when it was stored.
            followed.warming = true;
        }
        let client = self.connection.client();
        let device_of = |reader: &Did| self.devices.get(reader).cloned();
        if !followed.follow(client, group, saved, self.view_room, device_of) {
            self.cargo.forget(group);
            self.files.forget(group);
            if client.unfollow(group).is_some_and(|view| view.seq() > 0) {
                self.notes.push(Note::ViewLost(group));
            }
            followed.upkeep.lose();
            followed.tell(News::Changed);
        }
    }

    /// Gives up a view that may be forged, with the places that it showed, and asks the host for one.
    pub(crate) fn follow_afresh(&mut self, group: GroupId) {
        self.client().unfollow(group);
        self.files.forget(group);
        self.notes.push(Note::ViewLost(group));
        for member in self.seated(group) {
            self.shut_out(group, member);
        }
        let Some(followed) = self.groups.get_mut(&group) else {
            return;
        };
        (followed.seats.values_mut()).for_each(|seat| seat.admission = Admission::default());
        followed.reader = None;
        followed.tell(News::Changed);
        self.follow(group, None);
    }

    /// Begins with a view from another of a member's servers, if there is still none here.
    pub(crate) fn adopt_view(&mut self, group: GroupId, view: View) {
        let client = self.connection.client();
        if let Some(followed) = self.groups.get_mut(&group)
            && client.view(group).and_then(View::core).is_none()
        {
            followed.reader = None;
            followed.upkeep.reshape();
            // Only the other server says which entries that view has skipped.
            for member in self.seated(group) {
                self.shut_out(group, member);
            }
            self.follow(group, Some(view));
        }
    }

    /// A member has a new device, whose pass may be taken where the old one's was not.
    pub(crate) fn renew_passes(&mut self, member: &Did) {
        for Membership { group, .. } in self.memberships(member) {
            let seat = self.keep_seat(group, *member);
            seat.refused = false;
            self.follow(group, None);
        }
    }

    /// The host does not send a group.
    #[expect(clippy::expect_used, reason = "it was there")]
    pub(crate) fn ended(&mut self, group: GroupId, problem: Problem) {
        let Some(refused) = self.groups.get(&group).map(|it| it.refused_by(&problem)) else {
            return;
        };
        if let Some(member) = refused {
            self.hear_refusal(group, member, &problem);
        }
        self.groups.get_mut(&group).expect("it was there").problem = Some(problem);
        if refused.is_some() {
            self.follow(group, None);
            self.doubt_all_records(group);
        }
    }

    /// The host does not take a member's pass, and may have said where they stand.
    pub(crate) fn hear_refusal(&mut self, group: GroupId, member: Did, problem: &Problem) {
        let asker = problem.asker.as_deref().filter(|it| it.did == member);
        if let Some(asker) = asker.filter(|_| self.seat(group, &member).is_some()) {
            self.learn_standing(group, member, asker.standing, asker.since);
        }
        let was_awaited = self.awaits((group, member));
        self.refuse(group, member);
        if let Some(seat) = self.seat(group, &member) {
            seat.awaits = problem.awaits;
        }
        if let Some(awaits) = problem.awaits {
            self.keep_seat(group, member);
            // This server may have the word or the report that is wanted.
            if Some(awaits) != was_awaited {
                self.returns.hurry((group, member));
                // A private channel goes by what its group is told.
                self.returns.hurry((self.group_around(group), member));
            }
        }
    }

    /// A member's pass is of no use.
    pub(crate) fn refuse(&mut self, group: GroupId, member: Did) {
        self.note_last_channels(group, member);
        self.shut_out(group, member);
        if let Some(seat) = self.seat(group, &member) {
            (seat.refused, seat.awaits) = (true, None);
        }
    }

    /// A member who is shut out can still address a post, and so hear why it is rejected.
    fn note_last_channels(&mut self, group: GroupId, member: Did) {
        let core = self.view_for(group, &member).and_then(View::core);
        if let Some(core) = core.filter(|core| !core.profile.public) {
            let (channels, name) = (core.channels.clone(), core.profile.name.clone());
            self.notes.push(Note::LastName(group, member, name));
            self.notes.push(Note::LastChannels(group, member, channels));
        }
    }

    /// Goes on fetching the newest posts of a view that has just begun.
    pub(crate) fn warm(&mut self, group: GroupId) {
        if let Some(followed) = self.groups.get_mut(&group) {
            followed.warm(self.connection.client(), group);
        }
    }
}

impl Link {
    /// Signs for a member with `device` from now on, and offers their records to the host.
    pub(crate) fn add_device(&mut self, device: Device) {
        let did = device.author;
        self.client().hold(device.clone());
        if self.devices.insert(did, device).is_some() {
            self.renew_passes(&did);
        }
    }
}
