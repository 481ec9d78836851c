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
use super::outlook::Outlook;
use super::walkers::{Stop, Walk, Walkers};
use crate::api::{Courier, Outlet, Parcel};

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
        let (mut riders, mut courier) = (self.riders.lock(), Courier::default());
        let (parcels, visits) = gather(&mut riders);
        let has_more = visits.iter().any(|it| it.taken == Taken::Part);
        let writes = visits.iter().filter(|it| it.parcel.is_some()).count();
        let mut visits = visits.into_iter();
        let must_return = |rider: &mut Rider| {
            visits.next().is_none_or(|Visit { parcel, taken }| {
                let parcel = parcel.and_then(|place| parcels.get(place));
                !parcel.is_none_or(|it| courier.send(&rider.outlet, it))
                    || taken == Taken::ForItsTask
            })
        };
        for Rider { follower, back, .. } in riders.extract_if(.., must_return) {
            count!("walked.sent_back");
            back.send(follower).ok();
        }
        count!("walked.writes", writes);
        has_more
    }
}

/// What one rider is to get.
struct Visit {
    /// The place of its parcel, if it has news.
    parcel: Option<usize>,
    taken: Taken,
}

/// Takes each rider's news. Neighbours who get the same messages share a parcel.
fn gather(riders: &mut [Rider]) -> (Vec<Parcel>, Vec<Visit>) {
    let (mut parcels, mut visits) = (Vec::<Parcel>::new(), Vec::with_capacity(riders.len()));
    let Some(Rider { follower, .. }) = riders.first() else {
        return (parcels, visits);
    };
    let (feed, standing) = (follower.feed().clone(), follower.standing());
    let mut outlook = Outlook::of(&feed);
    for rider in riders {
        let last = parcels.last().map_or(&[][..], Parcel::messages);
        let (mut same, mut others) = (0, Vec::new());
        let taken = rider.follower.take_news(standing, &mut outlook, |message| {
            match others.is_empty() && last.get(same).is_some_and(|it| message.is(it)) {
                true => same += 1,
                false => others.push(message.to_bytes()),
            }
        });
        let has_news = same + others.len() > 0;
        if has_news && (same < last.len() || !others.is_empty()) {
            let messages = last.iter().take(same).cloned().chain(others).collect();
            parcels.push(Parcel::new(messages));
        }
        let parcel = has_news.then(|| parcels.len() - 1);
        visits.push(Visit { parcel, taken });
    }
    (parcels, visits)
}
