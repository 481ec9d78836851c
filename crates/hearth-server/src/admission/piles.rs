//! Backlog, with a [fair queue](super::queue) for each shard, so that it leaves in long commands.
//!
//! A command costs every replica a message, a write and a wake-up, however short it is. One queue for
//! all would give runs in no order of shards, and each round would make dozens of short commands.
//!
//! A pile grows by itself while there is no room for it. In a storm it also waits a little until it is
//! *ripe*, and meanwhile more senders are let in. A few returning servers never wait.
//!
//! A pile with a [paced](super::pace) group goes before the others, since that can never make up for a turn that it misses.
//! That is no help while the others fill the window for longer than a pace can save up. So the highest such pile, which
//! *lags*, has a turn in every round and a window of its own. See `journal/lagging-pile.md`.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use hearth_core::GroupId;
use hearth_replica::ShardId;

use super::queue::Queue;
use super::ticket::Ticket;

/// In a storm, a pile waits until it has this many edits.
const RIPE_EDITS: usize = 256;
/// It waits no longer than this.
const RIPE_AFTER: Duration = Duration::from_millis(750);
/// The same if it holds a retraction, moderation or a short backlog.
const PROMPT_AFTER: Duration = Duration::from_millis(150);
/// A pile with a paced group lags once it has this many edits.
const LAGGING_EDITS: usize = 1024;
/// One turn in this many goes to the oldest pile, even if others have runs that cannot wait.
const TURNS: u32 = 4;

/// A shard, or none for the groups that had none when their runs came.
pub(super) type Key = Option<ShardId>;

#[derive(Default)]
pub(super) struct Piles {
    /// None is empty.
    piles: HashMap<Key, Pile>,
    /// The keys of `piles`, in the order of their turns.
    order: VecDeque<Key>,
    turns: u32,
}

struct Pile {
    queue: Queue,
    /// When the first run came since it was empty. What a turn leaves of a ripe pile is soon due too.
    begun: Instant,
    /// Whether it has had a run since then that waits for a pace.
    is_paced: bool,
}

impl Pile {
    fn is_ripe(&self, storm: Option<Instant>) -> bool {
        let wait = match self.queue.has_prompt(|_| true) {
            true => PROMPT_AFTER,
            false => RIPE_AFTER,
        };
        storm.is_none_or(|now| self.queue.edits() >= RIPE_EDITS || self.begun + wait <= now)
    }
}

impl Piles {
    pub(super) fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    /// A run joins its group's earlier ones, even if those came before the group had a shard.
    pub(super) fn add(&mut self, shard: Key, ticket: Ticket) {
        let is_stray = (self.piles.get(&None)).is_some_and(|it| it.queue.has(&ticket.group));
        let key = shard.filter(|_| !is_stray);
        let pile = self.piles.entry(key).or_insert_with(|| {
            self.order.push_back(key);
            Pile {
                queue: Queue::default(),
                begun: Instant::now(),
                is_paced: false,
            }
        });
        pile.is_paced |= ticket.is_aside;
        assert!(
            pile.queue.push(ticket).is_none(),
            "only live runs are refused"
        );
    }

    /// The shard of the pile that lags, if one does.
    pub(super) fn lagging(&self) -> Option<ShardId> {
        let paced = self.piles.iter().filter(|(_, pile)| pile.is_paced);
        let heights = paced.filter_map(|(key, pile)| Some((pile.queue.edits(), (*key)?)));
        let (edits, shard) = heights.max()?;
        (edits >= LAGGING_EDITS).then_some(shard)
    }

    /// Whether any run of a long backlog may go.
    pub(super) fn has_ordinary(
        &self,
        has_room: impl Fn(Key) -> bool,
        is_due: impl Fn(GroupId) -> bool,
        storm: Option<Instant>,
    ) -> bool {
        let mut open = self.piles.iter().filter(|(key, _)| has_room(**key));
        open.any(|(_, pile)| pile.is_ripe(storm) && pile.queue.has_ordinary(&is_due))
    }

    /// The next pile that has anything to send. A run counts only if its group `is_open`, and a long backlog if that `is_due`.
    /// During a `storm`, that is the time.
    #[expect(clippy::indexing_slicing, reason = "every key in the order has a line")]
    pub(super) fn next(
        &mut self,
        has_room: impl Fn(Key) -> bool,
        is_open: impl Fn(GroupId) -> bool,
        is_due: Option<impl Fn(GroupId) -> bool>,
        storm: Option<Instant>,
    ) -> Option<Key> {
        let ripe =
            |key: &Key| Some(&self.piles[key]).filter(|it| it.is_ripe(storm) && has_room(*key));
        let has_due = |pile: &Pile| {
            is_due
                .as_ref()
                .is_some_and(|it| pile.queue.has_ordinary(it))
        };
        let is_hurried = |key: &Key| {
            ripe(key).is_some_and(|it| it.queue.has_prompt(&is_open) || it.is_paced && has_due(it))
        };
        let may_go = |key: &Key| is_hurried(key) || ripe(key).is_some_and(has_due);
        let oldest = self.order.iter().position(may_go)?;
        self.turns = (self.turns + 1) % TURNS;
        let hurried = self.order.iter().position(is_hurried);
        let key = (self.order).remove(hurried.filter(|_| self.turns > 0).unwrap_or(oldest))?;
        self.order.push_back(key);
        Some(key)
    }

    /// The next run of a pile, as its [queue](Queue::pop) gives it.
    pub(super) fn pop(
        &mut self,
        key: Key,
        is_open: impl Fn(GroupId) -> bool,
        is_due: Option<impl Fn(GroupId) -> bool>,
    ) -> Option<Ticket> {
        let pile = &mut self.piles.get_mut(&key)?.queue;
        let ticket = pile.pop(is_open, is_due);
        if pile.is_empty() {
            self.piles.remove(&key);
            self.order.retain(|it| *it != key);
        }
        ticket
    }

    /// Takes out the runs whose wait is over, with those that must follow them.
    pub(super) fn expire(&mut self, is_over: &impl Fn(&Ticket) -> bool) -> Vec<Ticket> {
        let expired = self
            .piles
            .values_mut()
            .flat_map(|it| it.queue.expire(is_over));
        let expired = expired.collect();
        self.piles.retain(|_, pile| !pile.queue.is_empty());
        self.order.retain(|key| self.piles.contains_key(key));
        expired
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::admission::ticket::{Class, Sender};

    /// Adds a run of the group that has its shard's number.
    fn add(piles: &mut Piles, shard: u8, class: Class, edits: usize) {
        let ticket = Ticket::sample(&Sender::new(1, Arc::default()), class, shard, edits);
        piles.add(Some(ShardId(shard.into())), ticket);
    }

    /// The shard and the runs of each turn, until none may go.
    fn turns(piles: &mut Piles, most_runs: usize, is_spare: bool) -> Vec<(u16, usize)> {
        let is_due = is_spare.then_some(|_| true);
        let turn = || {
            let key = piles.next(|_| true, |_| true, is_due, None)?;
            let runs = std::iter::from_fn(|| piles.pop(key, |_| true, is_due));
            Some((key?.0, runs.take(most_runs).count()))
        };
        std::iter::from_fn(turn).collect()
    }

    #[test]
    fn runs_that_came_mixed_leave_by_shard_in_turn() {
        let mut piles = Piles::default();
        (0..30).for_each(|it| add(&mut piles, it % 3, Class::Backlog, 10));
        assert_eq!(piles.next(|_| false, |_| true, Some(|_| true), None), None);
        let expected = [(0, 7), (1, 7), (2, 7), (0, 3), (1, 3), (2, 3)];
        assert_eq!(turns(&mut piles, 7, true), expected);
        assert!(piles.is_empty());
    }

    #[test]
    fn retractions_go_first_and_need_no_spare_time_but_leave_the_others_a_share() {
        let mut piles = Piles::default();
        (0..2).for_each(|shard| add(&mut piles, shard, Class::Backlog, 10));
        (2..10).for_each(|shard| add(&mut piles, shard, Class::UrgentBacklog, 1));
        let shards = Vec::from_iter(turns(&mut piles, 9, true).iter().map(|it| it.0));
        assert_eq!(shards, [2, 3, 4, 0, 5, 6, 7, 1, 8, 9]);

        add(&mut piles, 0, Class::Backlog, 10);
        add(&mut piles, 0, Class::UrgentBacklog, 1);
        assert_eq!(turns(&mut piles, 9, false), [(0, 1)]);
    }

    #[test]
    fn a_paced_group_goes_before_older_piles() {
        let (mut piles, sender) = (Piles::default(), Sender::new(1, Arc::default()));
        (0..2).for_each(|shard| add(&mut piles, shard, Class::Backlog, 10));
        let mut ticket = Ticket::sample(&sender, Class::Backlog, 2, 10);
        ticket.is_aside = true;
        piles.add(Some(ShardId(2)), ticket);
        assert_eq!(turns(&mut piles, 9, true), [(2, 1), (0, 1), (1, 1)]);
    }

    #[test]
    fn of_the_piles_with_a_paced_group_only_the_highest_lags_and_only_while_it_is_high() {
        let (mut piles, sender) = (Piles::default(), Sender::new(1, Arc::default()));
        add(&mut piles, 0, Class::Backlog, 9 * LAGGING_EDITS);
        let mut lagging_after = |shard: u8, edits| {
            let mut ticket = Ticket::sample(&sender, Class::Backlog, shard, edits);
            ticket.is_aside = true;
            piles.add(Some(ShardId(shard.into())), ticket);
            piles.lagging().map(|it| it.0)
        };
        assert_eq!(lagging_after(1, LAGGING_EDITS - 1), None);
        assert_eq!(lagging_after(2, LAGGING_EDITS), Some(2));
        assert_eq!(lagging_after(1, 2), Some(1));
    }

    #[test]
    fn in_a_storm_a_pile_waits_until_it_is_high_or_old_and_a_retraction_waits_least() {
        let (mut piles, start) = (Piles::default(), Instant::now());
        add(&mut piles, 0, Class::Backlog, 10);
        add(&mut piles, 1, Class::UrgentBacklog, 1);
        add(&mut piles, 2, Class::Backlog, RIPE_EDITS);
        for pile in piles.piles.values_mut() {
            pile.begun = start;
        }
        for (wait, shard) in [(Duration::ZERO, 2), (PROMPT_AFTER, 1), (RIPE_AFTER, 0)] {
            let (key, now) = (Some(ShardId(shard)), Some(start + wait));
            assert_eq!(
                piles.next(|_| true, |_| true, Some(|_| true), now),
                Some(key)
            );
            assert!(piles.pop(key, |_| true, Some(|_| true)).is_some());
            assert_eq!(piles.next(|_| true, |_| true, Some(|_| true), now), None);
        }
    }

    #[test]
    fn a_run_does_not_pass_one_that_came_before_its_group_had_a_shard() {
        let (mut piles, sender) = (Piles::default(), Sender::new(1, Arc::default()));
        piles.add(None, Ticket::sample(&sender, Class::Backlog, 1, 1));
        add(&mut piles, 1, Class::Backlog, 2);
        let runs = std::iter::from_fn(|| piles.pop(None, |_| true, Some(|_| true)));
        assert!(runs.map(|it| it.size.edits).eq([1, 2]));
    }
}
