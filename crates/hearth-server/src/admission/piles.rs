//! Backlog, with a [fair queue](super::queue) for each shard, so that it leaves in long commands.
//!
//! A command costs every replica a message, a write and a wake-up, however short it is. One queue for
//! all would give runs in no order of shards, and each round would make dozens of short commands.
//!
//! No timer is needed. A pile goes as soon as there is room for it, and so grows only while there is none.

use std::collections::VecDeque;

use foldhash::HashMap;
use hearth_core::GroupId;
use hearth_replica::ShardId;

use super::queue::Queue;
use super::ticket::Ticket;

/// Senders are let in from the lobby until the piles have this many edits for each shard.
const SHARD_EDITS: usize = 64;
/// The same for all shards together.
const ALL_EDITS: usize = 16_384;
/// One turn in this many goes to the oldest pile, even if others have runs that cannot wait.
const TURNS: u32 = 4;

/// A shard, or none for the groups that had none when their runs came.
pub(super) type Key = Option<ShardId>;

#[derive(Default)]
pub(super) struct Piles {
    /// None is empty.
    piles: HashMap<Key, Queue>,
    /// The keys of `piles`, in the order of their turns.
    order: VecDeque<Key>,
    turns: u32,
}

impl Piles {
    pub(super) fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    /// A run joins its group's earlier ones, even if those came before the group had a shard.
    pub(super) fn add(&mut self, shard: Key, ticket: Ticket) {
        let is_stray = (self.piles.get(&None)).is_some_and(|it| it.has(&ticket.group));
        let key = shard.filter(|_| !is_stray);
        let pile = self.piles.entry(key).or_insert_with(|| {
            self.order.push_back(key);
            Queue::default()
        });
        assert!(pile.push(ticket).is_none(), "only live runs are refused");
    }

    /// How many more edits would make for long commands, on a host with so many shards. A pile that is
    /// held up counts for no more than a part of that.
    pub(super) fn wanted_edits(&self, shards: usize) -> usize {
        let all = (shards * SHARD_EDITS).min(ALL_EDITS);
        let most = all / shards.clamp(1, 4);
        all.saturating_sub(self.piles.values().map(|it| it.edits().min(most)).sum())
    }

    /// Whether any run of a long backlog may go.
    pub(super) fn has_ordinary(
        &self,
        has_room: impl Fn(Key) -> bool,
        is_due: impl Fn(GroupId) -> bool,
    ) -> bool {
        (self.piles.iter()).any(|(key, pile)| has_room(*key) && pile.has_ordinary(&is_due))
    }

    /// The next pile that has anything to send. A long backlog counts only if its group `is_due`.
    pub(super) fn next(
        &mut self,
        has_room: impl Fn(Key) -> bool,
        is_due: Option<impl Fn(GroupId) -> bool>,
    ) -> Option<Key> {
        let is_hurried = |key: &Key| has_room(*key) && self.piles[key].has_prompt();
        let may_go = |key: &Key| {
            let has_due = |is_due| has_room(*key) && self.piles[key].has_ordinary(is_due);
            is_hurried(key) || is_due.as_ref().is_some_and(has_due)
        };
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
        is_due: Option<impl Fn(GroupId) -> bool>,
    ) -> Option<Ticket> {
        let pile = self.piles.get_mut(&key)?;
        let ticket = pile.pop(|_| true, is_due);
        if pile.is_empty() {
            self.piles.remove(&key);
            self.order.retain(|it| *it != key);
        }
        ticket
    }

    /// Takes out the runs whose wait is over, with those that must follow them.
    pub(super) fn expire(&mut self, is_over: &impl Fn(&Ticket) -> bool) -> Vec<Ticket> {
        let expired = self.piles.values_mut().flat_map(|it| it.expire(is_over));
        let expired = expired.collect();
        self.piles.retain(|_, pile| !pile.is_empty());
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
            let key = piles.next(|_| true, is_due)?;
            let runs = std::iter::from_fn(|| piles.pop(key, is_due));
            Some((key?.0, runs.take(most_runs).count()))
        };
        std::iter::from_fn(turn).collect()
    }

    #[test]
    fn runs_that_came_mixed_leave_by_shard_in_turn() {
        let mut piles = Piles::default();
        (0..30).for_each(|it| add(&mut piles, it % 3, Class::Backlog, 10));
        assert_eq!(piles.next(|_| false, Some(|_| true)), None);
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
    fn one_pile_that_is_held_up_does_not_keep_senders_in_the_lobby() {
        let mut piles = Piles::default();
        add(&mut piles, 0, Class::Backlog, 100_000);
        assert!(piles.wanted_edits(64) > 0 && piles.wanted_edits(1) == 0);
    }

    #[test]
    fn a_run_does_not_pass_one_that_came_before_its_group_had_a_shard() {
        let (mut piles, sender) = (Piles::default(), Sender::new(1, Arc::default()));
        piles.add(None, Ticket::sample(&sender, Class::Backlog, 1, 1));
        add(&mut piles, 1, Class::Backlog, 2);
        let runs = std::iter::from_fn(|| piles.pop(None, Some(|_| true)));
        assert!(runs.map(|it| it.size.edits).eq([1, 2]));
    }
}
