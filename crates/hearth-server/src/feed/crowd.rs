//! Sending to a feed's crowd without waking its connections.
//!
//! A follower who has caught up *rides*: it is lent to a [`Party`], in which a
//! [walker](super::walkers) gives it all that is new in one write. Anything else, such as a doubt about
//! its access or a full socket, sends it back to its connection's task.
//!
//! Safety: a walker holds the party's lock from before a follower's look at the door until after the
//! write. A [`Berth`] takes the same lock, so once one is dropped nothing more of its follow is sent.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use hearth_client::count;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::Follower;
use super::follower::Taken;
use super::walkers::{Stop, Walk, Walkers};
use crate::api::{Outgoing, Outlet};

/// A walk of this many takes about a fifth of a millisecond, for which others may wait.
const PARTY_READERS: usize = 32;

/// A feed's readers past the first few.
#[derive(Default)]
pub(super) struct Crowd(Mutex<Vec<Arc<Stop<Party>>>>);

/// The readers that are walked together.
#[derive(Default)]
pub(super) struct Party {
    riders: Mutex<Vec<Rider>>,
    /// How many berths there are in it, and how many there have ever been.
    berths: AtomicUsize,
    issued: AtomicU64,
}

struct Rider {
    follower: Follower,
    number: u64,
    outlet: Outlet,
    back: oneshot::Sender<Follower>,
}

/// What a follower needs in order to ride.
#[derive(Clone)]
pub(super) struct Ticket {
    party: Arc<Stop<Party>>,
    number: u64,
    outlet: Outlet,
}

/// One follow's place in a crowd. Dropping it ends a ride at once, and its follower must not be
/// asked for another message.
pub(crate) struct Berth(Arc<Stop<Party>>, u64);

impl Crowd {
    pub(super) fn join(&self, walkers: &Walkers<Party>, outlet: Outlet) -> (Ticket, Berth) {
        let mut parties = self.0.lock();
        let has_room = |party: &&Arc<Stop<Party>>| party.berths.load(Relaxed) < PARTY_READERS;
        let party = parties.iter().find(has_room).cloned().unwrap_or_else(|| {
            let party = walkers.stop(Party::default());
            parties.push(party.clone());
            party
        });
        party.berths.fetch_add(1, Relaxed);
        let number = party.issued.fetch_add(1, Relaxed);
        let berth = Berth(party.clone(), number);
        let ticket = Ticket {
            party,
            number,
            outlet,
        };
        (ticket, berth)
    }

    /// Has every rider visited within a round.
    pub(super) fn ring(&self) {
        self.0.lock().iter().for_each(Stop::ring);
    }
}

impl Ticket {
    /// Has walkers send to `follower`, until there is something that only its task can do.
    pub(super) fn ride(self, follower: Follower) -> oneshot::Receiver<Follower> {
        let (back, returned) = oneshot::channel();
        self.party.riders.lock().push(Rider {
            follower,
            number: self.number,
            outlet: self.outlet,
            back,
        });
        // The feed may have changed since the follower last looked.
        self.party.ring();
        returned
    }
}

impl Drop for Berth {
    fn drop(&mut self) {
        self.0.riders.lock().retain(|rider| rider.number != self.1);
        self.0.berths.fetch_sub(1, Relaxed);
    }
}

impl Walk for Party {
    fn walk(&self) -> bool {
        let (mut riders, mut messages) = (self.riders.lock(), Vec::new());
        let (mut has_more, mut writes) = (false, 0);
        let must_return = |rider: &mut Rider| {
            let taken = rider.visit(&mut messages, &mut writes);
            has_more |= taken == Taken::Part;
            taken == Taken::ForItsTask
        };
        for Rider { follower, back, .. } in riders.extract_if(.., must_return) {
            count!("walked.sent_back");
            back.send(follower).ok();
        }
        count!("walked.writes", writes);
        has_more
    }
}

impl Rider {
    fn visit(&mut self, messages: &mut Vec<Outgoing>, writes: &mut usize) -> Taken {
        let Some(mut outlet) = self.outlet.try_hold() else {
            return Taken::Part;
        };
        if outlet.is_full() {
            return Taken::ForItsTask;
        }
        let taken = self.follower.take_news(messages);
        if !messages.is_empty() {
            *writes += 1;
            outlet.send(messages.drain(..));
        }
        match outlet.is_full() {
            true => Taken::ForItsTask,
            false => taken,
        }
    }
}
