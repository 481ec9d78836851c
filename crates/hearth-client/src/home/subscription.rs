//! One subscription for each group, whatever the number of members on a server who read it.
//!
//! It has every channel, with bodies. A private group is followed with the pass of one member. When
//! the host refuses that pass another's is tried, and when none is left the view is given up.

use std::collections::BTreeMap;

use hearth_core::wire::{Problem, ProblemCode};
use hearth_core::{ChannelNo, Device, Did, GroupId, Standing};

use super::Seat;
use crate::follow::WARM_CHANNELS;
use crate::peer::warm_members;
use crate::{Client, Following, Start, Unattended, View};

/// How many of a channel's newest posts are fetched unasked.
const WARM_POSTS: u32 = 50;

/// How much a view keeps of what it receives.
#[derive(Clone, Copy, Debug)]
pub struct Room {
    /// Pages of the group's state.
    pub pages: usize,
    /// Bytes of bodies.
    pub body_bytes: usize,
    /// Bytes of the newest frames, for peers.
    pub frame_bytes: usize,
}

impl Room {
    /// That of `hearth home`. Up to 1,024 of its pages are small ones, of display names.
    pub const HOME: Self = Self {
        pages: 2048,
        body_bytes: 8 << 20,
        frame_bytes: 512 << 10,
    };
}

/// A group that a server's members have to do with.
#[derive(Debug, Default)]
pub struct Subscription {
    /// Those members.
    pub seats: BTreeMap<Did, Seat>,
    /// Whose pass is in use. The group is followed exactly if this is set.
    pub reader: Option<Did>,
    /// Why the host does not send the group.
    pub problem: Option<Problem>,
    /// Whether the newest posts are still being fetched.
    pub warming: bool,
    /// What is known of the group before it is followed, if more than that it is rationed.
    pub starts: Option<Unattended>,
}

impl Subscription {
    /// Subscribes with the best pass there is, starting from `saved` if there is no view yet.
    /// Returns `false` if no pass might be taken, and the caller must then [unfollow](Client::unfollow).
    #[must_use]
    pub fn follow(
        &mut self,
        client: &mut Client,
        group: GroupId,
        saved: Option<View>,
        room: Room,
        device_of: impl FnOnce(&Did) -> Option<Device>,
    ) -> bool {
        let best = self.best_reader();
        let subscribed = std::mem::replace(&mut self.reader, best).is_some();
        let Some(reader) = best else {
            return false;
        };
        self.problem = None;
        let member = device_of(&reader);
        if subscribed {
            client.set_member(group, member);
            return true;
        }
        let following = Following {
            start: saved.map_or(Start::Head, |view| Start::Saved(Box::new(view))),
            member,
            is_shared: true,
            max_pages: room.pages,
            max_body_bytes: room.body_bytes,
            max_frame_bytes: room.frame_bytes,
            unattended: self.starts.unwrap_or(Unattended::Rationed),
            ..Following::default()
        };
        client.follow(group, following);
        true
    }

    /// Whether to [follow](Self::follow) again, now that a member's standing has changed.
    pub fn needs_another_try(&self) -> bool {
        let reading = self.reader.and_then(|reader| self.seats.get(&reader));
        let sound = reading.is_some_and(|seat| seat.standing == Some(Standing::Active));
        self.problem.is_some() || !sound && self.best_reader() != self.reader
    }

    /// The member whose pass the host has refused, if that is why it ended the subscription.
    pub fn refused_by(&self, problem: &Problem) -> Option<Did> {
        let reader = self
            .reader
            .filter(|_| problem.error == ProblemCode::Forbidden)?;
        // The refusal may be of the pass that was used before this reader's.
        Some(problem.asker.as_ref().map_or(reader, |it| it.did))
    }

    /// The view has begun anew.
    pub fn began_anew(&mut self) {
        (self.warming, self.problem) = (true, None);
    }

    /// Goes on fetching the first members and the newest posts of a view that has just begun.
    pub fn warm(&mut self, client: &mut Client, group: GroupId) {
        self.warming &= !client.is_aside(group);
        let view = self.warming.then(|| client.view(group)).flatten();
        let Some(channels) = view.and_then(View::core).map(|core| core.channels.len()) else {
            return;
        };
        self.warming = !warm_members(client, group);
        for channel in 0..channels.min(WARM_CHANNELS) {
            let window = client.posts(group, channel as ChannelNo, None, WARM_POSTS);
            self.warming |= window.is_none();
        }
    }

    /// The member whose pass is most likely to be taken: the present reader, if none is likelier.
    fn best_reader(&self) -> Option<Did> {
        let willing = self
            .seats
            .iter()
            .filter(|(_, seat)| !seat.refused && !seat.is_forgotten());
        let best = willing.max_by_key(|(did, seat)| {
            let active = seat.standing == Some(Standing::Active);
            (active, self.reader == Some(**did))
        });
        best.map(|(did, _)| *did)
    }
}
