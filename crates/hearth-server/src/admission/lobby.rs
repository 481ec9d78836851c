//! Where senders with a long backlog wait for a turn.
//!
//! Serving thousands of senders a little each would cut every run short, and cost a signature and
//! two messages for each piece. So in a storm a sender has credit for only a few edits, and those
//! keep its place here. When its turn comes it is given credit for thousands, and they go straight
//! to the queue. A sender comes back here when it has used up its turn, or has sent an edit that
//! waits for another. It then mostly gives way, since that other edit may be with a sender who has
//! had no turn yet, and asking again costs as much as asking first.
//!
//! Groups take turns at naming the next sender, so one group's storm does not hold up another's.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use hearth_core::GroupId;

use super::ticket::{Sender, Ticket};

/// The edits that a sender may send in one turn.
const TURN_EDITS: usize = 2048;
/// Senders who give way still get one turn in this many.
const GIVING_WAY_TURNS: u32 = 16;
/// In a storm, turns are this far apart for each edit that they usually bring. Those edits come only a round trip
/// later, and meanwhile the gate would let in hundreds more senders, who would all seal and send at once.
const EDIT_SPACING: Duration = Duration::from_micros(12);
/// A gate that has let nobody in may make up for this much time.
const SAVED_SPACING: Duration = Duration::from_millis(20);
/// The usual edits are a mean over about this many turns.
const MEAN_TURNS: usize = 256;
/// What the first turns are expected to bring.
const FIRST_GUESS_EDITS: usize = 256;

#[derive(Default)]
pub(super) struct Lobby {
    /// Each waiting sender's runs, in the order sent. No list is empty.
    waiting: HashMap<u64, Vec<Ticket>>,
    /// Senders, by the group of their first run. Some may have left `waiting`. No list is empty.
    senders: HashMap<GroupId, VecDeque<u64>>,
    /// The keys of `senders`. The first names the next sender.
    groups: VecDeque<GroupId>,
    /// Senders who go before those.
    attended: VecDeque<u64>,
    /// Senders whose edits waited for others in their last turn.
    giving_way: VecDeque<u64>,
    turns: u32,
    /// When the next turn of a storm may begin, and the edits that the last [`MEAN_TURNS`] have brought.
    spacing: Option<(Instant, usize)>,
}

impl Lobby {
    /// Keeps a ticket until its sender's turn, or gives it back if it need not wait for that.
    #[must_use]
    pub(super) fn enter(&mut self, ticket: Ticket) -> Option<Ticket> {
        if !ticket.can_wait() {
            return Some(ticket);
        }
        let sender = ticket.sender.id;
        match self.waiting.entry(sender) {
            Entry::Occupied(earlier) => earlier.into_mut().push(ticket),
            Entry::Vacant(_) if ticket.sender.turn_edits.load(Relaxed) > 0 => {
                spend_turn(&ticket);
                (self.spacing.iter_mut()).for_each(|(_, edits)| *edits += ticket.size.edits);
                return Some(ticket);
            }
            Entry::Vacant(place) if ticket.sender.has_waited.swap(false, Relaxed) => {
                self.giving_way.push_back(sender);
                place.insert(vec![ticket]);
            }
            Entry::Vacant(place) => {
                let senders = self.senders.entry(ticket.group).or_insert_with(|| {
                    self.groups.push_back(ticket.group);
                    VecDeque::new()
                });
                senders.push_back(sender);
                place.insert(vec![ticket]);
            }
        }
        None
    }

    /// A member is writing on this connection, and their next edit may have to follow a queued one.
    /// So it is next in line, but only once, or a sender could shut out all others.
    pub(super) fn attend(&mut self, sender: &Sender) {
        if self.waiting.contains_key(&sender.id) && !sender.attended.swap(true, Relaxed) {
            self.attended.push_back(sender.id);
        }
    }

    /// Starts the next turn, unless it is too soon after the last. During a `storm`, that is the time.
    pub(super) fn admit_in_time(&mut self, storm: Option<Instant>) -> Option<Vec<Ticket>> {
        self.spacing =
            storm.map(|now| (self.spacing).unwrap_or((now, MEAN_TURNS * FIRST_GUESS_EDITS)));
        if let Some((now, (due, edits))) = storm.zip(self.spacing.as_mut()) {
            if now < *due {
                return None;
            }
            let usual_edits = *edits / MEAN_TURNS;
            *edits -= usual_edits;
            *due = now - SAVED_SPACING.min(now - *due)
                + EDIT_SPACING * usual_edits.min(TURN_EDITS) as u32;
        }
        self.admit()
    }

    /// Starts the next sender's turn, and gives the runs that it had waiting.
    #[expect(clippy::indexing_slicing, reason = "no sender waits with no run")]
    pub(super) fn admit(&mut self) -> Option<Vec<Ticket>> {
        loop {
            let sender = self.attended.pop_front().or_else(|| self.next_sender())?;
            if let Some(tickets) = self.waiting.remove(&sender) {
                tickets[0].sender.turn_edits.store(TURN_EDITS, Relaxed);
                tickets.iter().for_each(spend_turn);
                return Some(tickets);
            }
        }
    }

    fn next_sender(&mut self) -> Option<u64> {
        self.turns = (self.turns + 1) % GIVING_WAY_TURNS;
        if (self.turns == 0 || self.groups.is_empty()) && !self.giving_way.is_empty() {
            return self.giving_way.pop_front();
        }
        let group = self.groups.pop_front()?;
        let senders = self.senders.get_mut(&group)?;
        let sender = senders.pop_front();
        if senders.is_empty() {
            self.senders.remove(&group);
        } else {
            self.groups.push_back(group);
        }
        sender
    }

    /// Takes out all the runs of each sender whose wait is over.
    #[expect(clippy::indexing_slicing, reason = "no sender waits with no run")]
    pub(super) fn expire(&mut self, is_over: impl Fn(&Ticket) -> bool) -> Vec<Ticket> {
        let late = (self.waiting).extract_if(|_, tickets| is_over(&tickets[0]));
        late.flat_map(|(_, tickets)| tickets).collect()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }
}

fn spend_turn(ticket: &Ticket) {
    let turn_edits = &ticket.sender.turn_edits;
    let left = turn_edits.load(Relaxed).saturating_sub(ticket.size.edits);
    turn_edits.store(left, Relaxed);
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::admission::ticket::Class;

    fn senders<const N: usize>() -> [Arc<Sender>; N] {
        std::array::from_fn(|id| Sender::new(id as u64, Arc::default()))
    }

    /// Whether a run of backlog passes at once.
    fn passes(lobby: &mut Lobby, sender: &Arc<Sender>, group: u8, edits: usize) -> bool {
        let ticket = Ticket::sample(sender, Class::Backlog, group, edits);
        lobby.enter(ticket).is_some()
    }

    fn order(lobby: &mut Lobby) -> Vec<u64> {
        let turns = std::iter::from_fn(|| lobby.admit());
        turns.map(|tickets| tickets[0].sender.id).collect()
    }

    #[test]
    fn a_sender_passes_only_during_its_turn() {
        let (mut lobby, [first, second]) = (Lobby::default(), senders());
        assert!(!passes(&mut lobby, &first, 1, 128) && !passes(&mut lobby, &first, 2, 128));
        assert!(!passes(&mut lobby, &second, 1, 32));
        assert_eq!(lobby.admit().unwrap().len(), 2);
        let passed = (0..20).filter(|_| passes(&mut lobby, &first, 1, 256));
        assert_eq!(passed.count() * 256, TURN_EDITS - 256);
        assert_eq!(order(&mut lobby), [1, 0]);
    }

    #[test]
    fn a_storms_turns_are_as_far_apart_as_the_edits_that_they_bring() {
        for edits in [100, 1_000] {
            let (mut lobby, mut now) = (Lobby::default(), Instant::now());
            assert!(
                !senders::<2_000>()
                    .iter()
                    .any(|it| passes(&mut lobby, it, 1, 17))
            );
            let mut times = Vec::new();
            while !lobby.is_empty() {
                match lobby.admit_in_time(Some(now)) {
                    Some(first) if passes(&mut lobby, &first[0].sender, 1, edits) => {
                        times.push(now)
                    }
                    _ => now += Duration::from_millis(1),
                }
            }
            let part = (now - times[1_499]).div_duration_f64(EDIT_SPACING * 500 * edits as u32);
            assert!(
                times[1] > times[0] && (0.95..1.05).contains(&part),
                "{part}"
            );
        }
    }

    #[test]
    fn one_groups_storm_does_not_hold_up_another_groups_sender() {
        let (mut lobby, [storm @ .., other]) = (Lobby::default(), senders::<100>());
        assert!(!storm.iter().any(|it| passes(&mut lobby, it, 1, 32)));
        assert!(!passes(&mut lobby, &other, 2, 32));
        assert_eq!(order(&mut lobby)[..3], [0, 99, 1]);
    }

    #[test]
    fn a_sender_who_writes_live_goes_next_but_only_once() {
        let (mut lobby, senders) = (Lobby::default(), senders::<3>());
        for expected in [[2, 0, 1], [0, 1, 2]] {
            for sender in &senders {
                assert!(!passes(&mut lobby, sender, 1, TURN_EDITS));
            }
            lobby.attend(&senders[2]);
            assert_eq!(order(&mut lobby), expected);
        }
    }

    #[test]
    fn a_sender_whose_edits_waited_for_others_gives_way_but_is_not_shut_out() {
        let (mut lobby, senders) = (Lobby::default(), senders::<20>());
        for sender in &senders {
            sender.has_waited.store(sender.id < 2, Relaxed);
            assert!(!passes(&mut lobby, sender, 1, 32));
        }
        let expected = (2..17).chain([0, 17, 18, 19, 1]);
        assert!(order(&mut lobby).into_iter().eq(expected));
    }

    #[test]
    fn a_sender_that_waited_too_long_leaves_with_all_its_runs() {
        let (mut lobby, [early, late]) = (Lobby::default(), senders());
        assert!(!passes(&mut lobby, &early, 1, 32));
        std::thread::sleep(std::time::Duration::from_millis(1));
        let limit = Instant::now();
        assert!(!passes(&mut lobby, &late, 1, 32) && !passes(&mut lobby, &early, 2, 32));
        assert_eq!(lobby.expire(|it| it.arrived < limit).len(), 2);
        assert_eq!(order(&mut lobby), [1]);
    }
}
