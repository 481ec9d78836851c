//! The fair queue: which waiting run goes next.
//!
//! Retractions and moderation go first, but leave the rest a share, so a flood of them starves
//! nothing. Inside a class, groups take turns, and inside a group, senders do. A
//! sender's runs for one group and class keep their order, and its backlog never passes its retractions.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::hash::Hash;

use foldhash::HashMap;
use hearth_core::GroupId;

use super::budget::PLAIN_BYTES;
use super::ticket::{Size, Tempo, Ticket};

/// What urgent runs get for each share of the others', while both kinds wait.
const URGENT_SHARES: i64 = 3;
/// The cost that a group or sender may run up in one turn.
const TURN_COST: i64 = 32;

/// While a group has this many live edits waiting, it takes more only from senders who have few waiting there.
/// So a group that floods fills neither the node's budget nor its senders' allowances.
const GROUP_EDITS: usize = 4096;
/// A client stops sending to a group once it has had no verdict for a second, and a member writes fewer by then.
const FEW_EDITS: usize = 16;
/// At this size, its ordinary runs take no more.
const GROUP_BYTES: usize = 32 << 20;
/// At this size, its urgent runs take no more but a plain one from a sender who has none waiting there.
const GROUP_URGENT_BYTES: usize = 8 << 20;

/// What a run costs the cluster: its signature, its edits and its bytes.
fn cost(ticket: &Ticket) -> i64 {
    (1 + ticket.size.edits + ticket.size.bytes / 4096) as i64
}

/// Tickets that can be taken out one by one.
trait Line: Default {
    fn pop(&mut self) -> Option<Ticket>;
    fn is_empty(&self) -> bool;
    /// Moves to `expired` all that a sender has waiting, if the wait of its first `is_over`.
    fn expire(&mut self, is_over: &impl Fn(&Ticket) -> bool, expired: &mut Vec<Ticket>);
}

impl Line for VecDeque<Ticket> {
    fn pop(&mut self) -> Option<Ticket> {
        self.pop_front()
    }

    fn is_empty(&self) -> bool {
        self.is_empty()
    }

    fn expire(&mut self, is_over: &impl Fn(&Ticket) -> bool, expired: &mut Vec<Ticket>) {
        if self.front().is_some_and(is_over) {
            expired.extend(self.drain(..));
        }
    }
}

/// Lines that take turns of equal cost. A line that overspends its turn owes that from its next.
struct Turns<K, L> {
    /// Each line, none of them empty, with what is left of its turn.
    lines: HashMap<K, (i64, L)>,
    /// The keys of `lines`. It is the first one's turn.
    order: VecDeque<K>,
    /// All that is in the lines.
    size: Size,
}

impl<K, L> Default for Turns<K, L> {
    fn default() -> Self {
        Self {
            lines: Default::default(),
            order: Default::default(),
            size: Default::default(),
        }
    }
}

impl<K: Copy + Eq + Hash, L: Line> Turns<K, L> {
    /// The line for `key`, to which the caller must add a ticket of this size.
    fn line(&mut self, key: K, size: Size) -> &mut L {
        self.size += size;
        let (_, line) = self.lines.entry(key).or_insert_with(|| {
            self.order.push_back(key);
            (TURN_COST, L::default())
        });
        line
    }

    /// What `pop` takes from one line, out of turn.
    fn pop_from(&mut self, key: K, pop: impl FnOnce(&mut L) -> Option<Ticket>) -> Option<Ticket> {
        let (_, line) = self.lines.get_mut(&key)?;
        let ticket = pop(line)?;
        self.size -= ticket.size;
        if line.is_empty() {
            self.lines.remove(&key);
            self.order.retain(|it| *it != key);
        }
        Some(ticket)
    }

    /// The next ticket, passing over the lines that are not open. They lose their turn.
    #[expect(clippy::unreachable, reason = "every key in the order has a line")]
    #[expect(clippy::indexing_slicing, reason = "every key in the order has a line")]
    fn pop_open(&mut self, is_open: &impl Fn(K) -> bool) -> Option<Ticket> {
        let mut passed_over = 0;
        while passed_over < self.order.len() {
            let key = self.order[0];
            if !is_open(key) {
                passed_over += 1;
                self.order.rotate_left(1);
                continue;
            }
            passed_over = 0;
            let Entry::Occupied(mut entry) = self.lines.entry(key) else {
                unreachable!("every key in the order has a line");
            };
            let (left, line) = entry.get_mut();
            if *left <= 0 {
                *left += TURN_COST;
                self.order.rotate_left(1);
                continue;
            }
            let ticket = line.pop()?;
            *left -= cost(&ticket);
            self.size -= ticket.size;
            if line.is_empty() {
                entry.remove();
                self.order.pop_front();
            }
            return Some(ticket);
        }
        None
    }
}

impl<K: Copy + Eq + Hash, L: Line> Line for Turns<K, L> {
    fn pop(&mut self) -> Option<Ticket> {
        self.pop_open(&|_| true)
    }

    fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    #[expect(
        clippy::indexing_slicing,
        reason = "the bound was counted on the same list"
    )]
    fn expire(&mut self, is_over: &impl Fn(&Ticket) -> bool, expired: &mut Vec<Ticket>) {
        let earlier = expired.len();
        self.lines.retain(|_, (_, line)| {
            line.expire(is_over, expired);
            !line.is_empty()
        });
        expired[earlier..]
            .iter()
            .for_each(|ticket| self.size -= ticket.size);
        if self.order.len() > self.lines.len() {
            self.order.retain(|key| self.lines.contains_key(key));
        }
    }
}

type Senders = Turns<u64, VecDeque<Ticket>>;
type Groups = Turns<GroupId, Senders>;

/// Whether a live run may join those of its group and class.
fn has_room_for(senders: &Senders, ticket: &Ticket) -> bool {
    let (own, is_urgent) = (
        senders.lines.get(&ticket.sender.id),
        ticket.class.is_urgent(),
    );
    if senders.size.bytes
        >= if is_urgent {
            GROUP_URGENT_BYTES
        } else {
            GROUP_BYTES
        }
    {
        return is_urgent && ticket.size.bytes <= PLAIN_BYTES && own.is_none();
    }
    let own_runs = own
        .into_iter()
        .flat_map(|(_, runs)| runs.iter().take(FEW_EDITS));
    senders.size.edits < GROUP_EDITS || own_runs.map(|it| it.size.edits).sum::<usize>() < FEW_EDITS
}

/// The runs of one tempo that wait at one gate.
#[derive(Default)]
pub(super) struct Queue {
    urgent: Groups,
    /// Short backlogs, which go before all that is `ordinary`.
    short: Groups,
    ordinary: Groups,
    /// While both kinds wait, how far urgent runs are past their share.
    urgent_lead: i64,
}

impl Queue {
    /// Queues a ticket, or gives it back if its group has too much waiting.
    #[must_use]
    pub(super) fn push(&mut self, ticket: Ticket) -> Option<Ticket> {
        let groups = match (ticket.class.is_urgent(), ticket.short) {
            (true, _) => &mut self.urgent,
            (false, true) => &mut self.short,
            (false, false) => &mut self.ordinary,
        };
        let (group, sender, size) = (ticket.group, ticket.sender.id, ticket.size);
        if ticket.class.tempo() == Tempo::Live
            && let Some((_, senders)) = groups.lines.get(&group)
            && !has_room_for(senders, &ticket)
        {
            return Some(ticket);
        }
        groups
            .line(group, size)
            .line(sender, size)
            .push_back(ticket);
        None
    }

    /// The next run of any group that is open. One that is neither urgent nor short goes only if its
    /// group also `is_due`, and without that none does.
    pub(super) fn pop(
        &mut self,
        is_open: impl Fn(GroupId) -> bool,
        is_due: Option<impl Fn(GroupId) -> bool>,
    ) -> Option<Ticket> {
        if self.urgent_lead <= 0
            && let Some(ticket) = self.urgent.pop_open(&is_open)
        {
            self.urgent_lead += cost(&ticket);
            return Some(ticket);
        }
        let short = self.short.pop_open(&is_open);
        let ordinary = || {
            let is_due = is_due?;
            (self.ordinary).pop_open(&|group| is_open(group) && is_due(group))
        };
        let Some(ticket) = short.or_else(ordinary) else {
            self.urgent_lead = 0;
            return self.urgent.pop_open(&is_open);
        };
        // A post that was retracted while queued has no text. Saved first, every reader would ask for one.
        let (group, sender, size) = (ticket.group, ticket.sender.id, ticket.size);
        if ticket.class.tempo() == Tempo::Backlog
            && let Some(urgent) = (self.urgent).pop_from(group, |it| it.pop_from(sender, Line::pop))
        {
            let groups = match ticket.short {
                true => &mut self.short,
                false => &mut self.ordinary,
            };
            let line = groups.line(group, size).line(sender, size);
            line.push_front(ticket);
            return Some(urgent);
        }
        // Urgent runs save up no claim while they are not there to use it.
        self.urgent_lead = self.urgent_lead.max(0) - URGENT_SHARES * cost(&ticket);
        Some(ticket)
    }

    /// Takes out the runs whose wait is over, with those that must follow them.
    pub(super) fn expire(&mut self, is_over: &impl Fn(&Ticket) -> bool) -> Vec<Ticket> {
        let mut expired = Vec::new();
        for groups in [&mut self.urgent, &mut self.short, &mut self.ordinary] {
            groups.expire(is_over, &mut expired);
        }
        expired
    }

    /// Whether any run that is not urgent waits for a group that is open.
    pub(super) fn has_ordinary(&self, is_open: impl Fn(GroupId) -> bool) -> bool {
        self.ordinary.order.iter().any(|group| is_open(*group))
    }

    /// The same for a run that is urgent or short.
    pub(super) fn has_prompt(&self, is_open: impl Fn(GroupId) -> bool) -> bool {
        (self.urgent.order.iter().chain(&self.short.order)).any(|group| is_open(*group))
    }

    pub(super) fn has(&self, group: &GroupId) -> bool {
        let all = [&self.urgent, &self.short, &self.ordinary];
        all.iter().any(|it| it.lines.contains_key(group))
    }

    pub(super) fn edits(&self) -> usize {
        self.urgent.size.edits + self.short.size.edits + self.ordinary.size.edits
    }

    pub(super) fn is_empty(&self) -> bool {
        self.urgent.is_empty() && self.short.is_empty() && self.ordinary.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Instant;

    use super::*;
    use crate::admission::ticket::{Class, Sender};

    /// Queues `count` runs of `edits` edits, with tokens from 0.
    fn add(queue: &mut Queue, class: Class, group: u8, sender: u64, count: u64, edits: usize) {
        let sender = Sender::new(sender, Arc::default());
        for token in 0..count {
            let mut ticket = Ticket::sample(&sender, class, group, edits);
            ticket.submission.token = token;
            ticket.short = class == Class::Backlog && count as usize * edits <= 16;
            let _refused = queue.push(ticket);
        }
    }

    fn take(queue: &mut Queue, count: usize) -> Vec<Ticket> {
        std::iter::from_fn(|| queue.pop(|_| true, Some(|_| true)))
            .take(count)
            .collect()
    }

    fn edits_of(tickets: &[Ticket], sender: u64) -> usize {
        let own = tickets.iter().filter(|ticket| ticket.sender.id == sender);
        own.map(|ticket| ticket.size.edits).sum()
    }

    #[test]
    fn urgent_runs_get_the_larger_share_and_starve_nothing() {
        let mut queue = Queue::default();
        add(&mut queue, Class::UrgentBacklog, 1, 1, 2000, 1);
        add(&mut queue, Class::Backlog, 1, 2, 2000, 1);
        let served = take(&mut queue, 1000);
        assert_eq!([1, 2].map(|sender| edits_of(&served, sender)), [750, 250]);
    }

    #[test]
    fn a_retraction_goes_next_however_long_others_have_been_served() {
        let mut queue = Queue::default();
        add(&mut queue, Class::Backlog, 1, 1, 1000, 50);
        take(&mut queue, 500);
        add(&mut queue, Class::UrgentBacklog, 1, 2, 1, 1);
        assert_eq!(edits_of(&take(&mut queue, 1), 2), 1);
    }

    #[test]
    fn a_backlog_keeps_its_order_and_never_passes_its_senders_retractions() {
        let mut queue = Queue::default();
        (1..200).for_each(|sender| add(&mut queue, Class::UrgentBacklog, 1, sender, 2, 1));
        add(&mut queue, Class::Backlog, 1, 199, 3, 1);
        let own = take(&mut queue, 30)
            .into_iter()
            .filter(|it| it.sender.id == 199);
        let own = Vec::from_iter(own.map(|it| (it.class.is_urgent(), it.submission.token)));
        assert_eq!(
            own,
            [(true, 0), (true, 1), (false, 0), (false, 1), (false, 2)]
        );
        assert_eq!((queue.edits(), take(&mut queue, 999).len()), (371, 371));
        assert!(queue.is_empty());
    }

    #[test]
    fn a_group_gets_one_share_however_many_senders_flood_it() {
        let mut queue = Queue::default();
        (10..110).for_each(|sender| add(&mut queue, Class::Live, 1, sender, 10, 1));
        add(&mut queue, Class::Live, 2, 1, 1000, 1);
        assert_eq!(edits_of(&take(&mut queue, 320), 1), 160);
    }

    #[test]
    fn a_flooded_group_still_takes_a_few_edits_from_each_other_sender() {
        let mut queue = Queue::default();
        add(&mut queue, Class::Live, 1, 1, 5000, 1);
        add(&mut queue, Class::Live, 1, 2, 100, 1);
        add(&mut queue, Class::Live, 2, 3, 10, 1);
        let served = take(&mut queue, usize::MAX);
        assert_eq!(
            [1, 2, 3].map(|sender| edits_of(&served, sender)),
            [GROUP_EDITS, FEW_EDITS, 10]
        );
    }

    #[test]
    fn a_group_that_is_full_of_junk_still_takes_one_plain_retraction_from_each_sender() {
        let mut queue = Queue::default();
        let mut takes = |sender, bytes| {
            let sender = Sender::new(sender, Arc::default());
            let mut ticket = Ticket::sample(&sender, Class::Urgent, 1, 1);
            ticket.size.bytes = bytes;
            queue.push(ticket).is_none()
        };
        assert!(takes(1, GROUP_URGENT_BYTES) && !takes(2, PLAIN_BYTES + 1));
        assert!(takes(2, PLAIN_BYTES) && !takes(2, PLAIN_BYTES));
    }

    #[test]
    fn a_closed_group_waits_and_holds_up_no_other() {
        let mut queue = Queue::default();
        add(&mut queue, Class::UrgentBacklog, 1, 1, 10, 1);
        add(&mut queue, Class::Backlog, 1, 1, 10, 100);
        add(&mut queue, Class::Backlog, 2, 2, 10, 100);
        let is_open = |group| group != GroupId([1; 20]);
        let served: Vec<_> = std::iter::from_fn(|| queue.pop(is_open, Some(|_| true))).collect();
        assert_eq!([1, 2].map(|sender| edits_of(&served, sender)), [0, 1000]);
        assert_eq!(take(&mut queue, usize::MAX).len(), 20);
    }

    #[test]
    fn a_long_backlog_waits_until_it_is_due_and_a_retraction_or_a_short_one_does_not() {
        let mut queue = Queue::default();
        add(&mut queue, Class::Backlog, 1, 1, 10, 100);
        add(&mut queue, Class::Backlog, 1, 2, 1, 5);
        add(&mut queue, Class::UrgentBacklog, 1, 3, 1, 1);
        let served: Vec<_> = std::iter::from_fn(|| queue.pop(|_| true, Some(|_| false))).collect();
        assert_eq!([1, 2, 3].map(|sender| edits_of(&served, sender)), [0, 5, 1]);
        assert_eq!(take(&mut queue, usize::MAX).len(), 10);
    }

    #[test]
    fn long_runs_buy_a_sender_no_larger_share() {
        let mut queue = Queue::default();
        add(&mut queue, Class::Backlog, 1, 1, 1000, 255);
        add(&mut queue, Class::Backlog, 1, 2, 1000, 15);
        let served = take(&mut queue, 170);
        assert_eq!([1, 2].map(|sender| edits_of(&served, sender)), [2550, 2400]);
    }

    #[test]
    fn a_short_backlog_goes_before_a_storm() {
        let mut queue = Queue::default();
        (10..3000).for_each(|sender| add(&mut queue, Class::Backlog, 1, sender, 4, 16));
        take(&mut queue, 1000);
        add(&mut queue, Class::Backlog, 1, 1, 5, 1);
        assert_eq!(edits_of(&take(&mut queue, 5), 1), 5);
    }

    #[test]
    fn a_run_that_waited_too_long_leaves_with_those_behind_it() {
        let mut queue = Queue::default();
        add(&mut queue, Class::Live, 1, 1, 2, 1);
        add(&mut queue, Class::Live, 2, 2, 1, 1);
        std::thread::sleep(std::time::Duration::from_millis(1));
        let limit = Instant::now();
        add(&mut queue, Class::Live, 1, 1, 1, 1);
        add(&mut queue, Class::Live, 1, 3, 5, 1);
        assert_eq!(queue.expire(&|it| it.arrived < limit).len(), 4);
        assert_eq!(edits_of(&take(&mut queue, usize::MAX), 3), 5);
        assert!(queue.is_empty());
    }

    #[test]
    fn each_senders_runs_keep_their_order_and_none_is_lost() {
        let mut queue = Queue::default();
        (0..20).for_each(|sender| {
            add(
                &mut queue,
                Class::Live,
                sender as u8 % 3,
                sender,
                50,
                1 + sender as usize,
            )
        });
        let served = take(&mut queue, usize::MAX);
        assert!(queue.is_empty());
        for sender in 0..20 {
            let own = served.iter().filter(|ticket| ticket.sender.id == sender);
            assert!(own.map(|ticket| ticket.submission.token).eq(0..50));
        }
    }
}
