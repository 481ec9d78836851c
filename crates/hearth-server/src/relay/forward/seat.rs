//! One client on one link, and what it has unanswered there.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use foldhash::HashMap;
use hearth_core::log::seen::Seen;
use hearth_core::wire::{Answered, Beat, ClientMessage, Outcome, Submission, Submit};
use hearth_core::{Answer, GroupId, Wait, limits};

use crate::admission::outline_of;
use crate::upstream::{Carrier, Guest, Lane};

/// The most pings that wait for a node's pong. The relay answers any more itself.
const PINGS: usize = 64;

/// Runs of one kind are decided in the order sent.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Kind {
    /// Absent if the run is malformed, which a node will say.
    pub(super) group: Option<GroupId>,
    pub(super) is_urgent: bool,
    is_backlog: bool,
}

impl Kind {
    /// The class that can wait.
    const BULK: usize = 1;

    pub(super) fn is_bulk(self) -> bool {
        self.class() == Self::BULK
    }

    fn class(self) -> usize {
        2 * usize::from(self.is_urgent) + usize::from(self.is_backlog)
    }
}

/// A run that has no answer yet.
pub(super) struct Flight {
    pub(super) submission: Submission,
    pub(super) kind: Kind,
    pub(super) edits: usize,
    pub(super) size_bytes: usize,
    epoch: Option<u32>,
}

impl Flight {
    pub(super) fn new(submission: Submission, epoch: Option<u32>) -> Self {
        let outline = outline_of(&submission.run);
        let bodies = submission.bodies.iter();
        let size_bytes = size_of::<Self>()
            + submission.run.len()
            + (bodies.map(|it| size_of_val(it) + it.bytes.len())).sum::<usize>()
            + (submission.grounds.as_ref()).map_or(0, |it| it.size_bytes())
            + (submission.conditions.as_ref()).map_or(0, |it| it.size_bytes());
        Self {
            kind: Kind {
                group: outline.map(|(group, ..)| group),
                is_urgent: outline.is_some_and(|(.., is_urgent)| is_urgent),
                is_backlog: submission.backlog,
            },
            edits: outline.map_or(0, |(_, edits, _)| edits),
            submission,
            epoch,
            size_bytes,
        }
    }
}

pub(super) struct Seat {
    pub(super) carrier: Carrier,
    pub(super) guest: Guest,
    /// In the order sent. The last `unsent` have yet to be given to the guest.
    flights: VecDeque<Flight>,
    unsent: usize,
    /// How many there are of each kind. No count is 0.
    kinds: HashMap<Kind, usize>,
    class_bytes: [usize; 4],
    /// How many of each group's proofs it has been shown.
    shown: HashMap<GroupId, usize>,
    /// The pings that wait for a pong: the client's own, or `None` for the relay's.
    pings: VecDeque<Option<Beat>>,
    /// Whether backlog or bodies were sent after the last ping that was passed on.
    has_new_bulk: bool,
}

impl Seat {
    pub(super) fn new(carrier: Carrier) -> Self {
        Self {
            guest: Guest::new(carrier.link.clone()),
            carrier,
            flights: VecDeque::new(),
            unsent: 0,
            kinds: HashMap::default(),
            class_bytes: [0; 4],
            shown: HashMap::default(),
            pings: VecDeque::new(),
            has_new_bulk: false,
        }
    }

    pub(super) fn has(&self, kind: Kind) -> bool {
        self.kinds.contains_key(&kind)
    }

    /// Whether nothing that it was sent still needs an answer.
    pub(super) fn is_idle(&self) -> bool {
        !self.is_awaiting() && !self.guest.is_lost()
    }

    fn is_awaiting(&self) -> bool {
        !self.flights.is_empty() || !self.pings.is_empty()
    }

    pub(super) fn has_backlog(&self) -> bool {
        self.class_bytes[Kind::BULK] > 0
    }

    /// The unanswered bytes in the class of `flight`.
    #[expect(clippy::indexing_slicing, reason = "there is one for each kind")]
    pub(super) fn class_bytes(&self, flight: &Flight) -> usize {
        self.class_bytes[flight.kind.class()]
    }

    pub(super) fn held_bytes(&self) -> usize {
        self.class_bytes.iter().sum::<usize>() + self.guest.unsent_bytes()
    }

    /// A node holds back only the runs of the guest that showed a proof, so each goes ahead of those.
    pub(super) fn show(&mut self, group: GroupId, proofs: &[Seen]) {
        if proofs.is_empty() {
            return;
        }
        let shown = std::mem::replace(self.shown.entry(group).or_default(), proofs.len());
        for seen in proofs.iter().skip(shown) {
            self.guest.send(&ClientMessage::Seen(seen.clone()));
        }
    }

    /// It goes with the next [`Seat::send_runs`].
    #[expect(clippy::indexing_slicing, reason = "there is one for each kind")]
    pub(super) fn add(&mut self, flight: Flight) {
        *self.kinds.entry(flight.kind).or_default() += 1;
        self.class_bytes[flight.kind.class()] += flight.size_bytes;
        self.has_new_bulk |= flight.kind.is_bulk();
        self.flights.push_back(flight);
        self.unsent += 1;
        self.guest.set_awaiting(true);
    }

    pub(super) fn send_runs(&mut self) {
        let first = self.flights.len() - std::mem::take(&mut self.unsent);
        let mut unsent = self.flights.range(first..).peekable();
        while let Some(first) = unsent.next() {
            let (mut runs, mut size_bytes) = (vec![first.submission.clone()], first.size_bytes);
            while let Some(next) = unsent.next_if(|it| {
                it.epoch == first.epoch
                    && size_bytes + it.size_bytes <= limits::CLIENT_MESSAGE_BYTES
            }) {
                size_bytes += next.size_bytes;
                runs.push(next.submission.clone());
            }
            let epoch = first.epoch;
            (self.guest).send(&ClientMessage::Submit(Submit { runs, epoch }));
        }
    }

    pub(super) fn send_bulk(&mut self, message: &ClientMessage) {
        self.has_new_bulk = true;
        self.guest.send(message);
    }

    /// Says whether the last live run among these was told to wait for another edit, if any is live.
    #[expect(clippy::indexing_slicing, reason = "there is one for each kind")]
    pub(super) fn answered(&mut self, answers: &[Answered]) -> Option<bool> {
        let mut is_kept_waiting = None;
        for answered in answers {
            if matches!(answered.outcome, Outcome::Retry(it) if it.why == Wait::NoMajority) {
                self.carrier.upstream.fault();
            }
            let place = (self.flights.iter()).position(|it| it.submission.token == answered.token);
            let Some(flight) = place.and_then(|place| self.flights.remove(place)) else {
                continue;
            };
            if !flight.kind.is_backlog {
                let waits =
                    |it: &Answer| matches!(it, Answer::Retry(it) if it.why == Wait::Waiting);
                is_kept_waiting = Some(
                    matches!(&answered.outcome, Outcome::Answers(all) if all.iter().any(waits)),
                );
            }
            self.class_bytes[flight.kind.class()] -= flight.size_bytes;
            if let Entry::Occupied(mut count) = self.kinds.entry(flight.kind) {
                *count.get_mut() -= 1;
                if *count.get() == 0 {
                    count.remove();
                }
            }
        }
        if self.flights.is_empty() {
            self.flights.shrink_to(4);
        }
        self.guest.set_awaiting(self.is_awaiting());
        is_kept_waiting
    }

    /// Passes a ping on if its pong must wait for something to arrive, and says whether it did.
    pub(super) fn pass_ping(&mut self, beat: &Beat) -> bool {
        let is_behind = self.has_new_bulk || self.pings.iter().any(Option::is_some);
        let is_passed = is_behind && self.pings.len() < PINGS;
        if is_passed {
            self.has_new_bulk = false;
            self.send_ping(Some(beat.clone()));
        }
        is_passed
    }

    /// Has its node say that the runs only wait, if any do, unless the relay can. Says whether that is so.
    ///
    /// The word means only that the node is there and is not cut off, which the link's own pings show. To ask for each
    /// client would load a node in proportion to its lateness. For backlog it also brings credit.
    pub(super) fn nudge(&mut self) -> bool {
        let carrier = &self.carrier;
        if self.flights.is_empty() || !self.pings.is_empty() {
            return false;
        }
        let is_known =
            carrier.lane == Lane::Live && carrier.link.is_to_node() && carrier.is_sound();
        if !is_known {
            self.send_ping(None);
        }
        is_known
    }

    pub(super) fn send_ping(&mut self, theirs: Option<Beat>) {
        self.pings.push_back(theirs);
        self.guest.set_awaiting(true);
        self.guest.send(&ClientMessage::Ping(Beat { token: 0 }));
    }

    /// The pong that the client is now due, if any.
    pub(super) fn ponged(&mut self) -> Option<Beat> {
        let theirs = self.pings.pop_front();
        self.guest.set_awaiting(self.is_awaiting());
        theirs?
    }

    /// The runs, and the client's pings behind them.
    pub(super) fn into_unanswered(self) -> (VecDeque<Flight>, impl Iterator<Item = Beat>) {
        (self.flights, self.pings.into_iter().flatten())
    }
}
