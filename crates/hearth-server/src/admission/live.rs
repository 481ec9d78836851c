//! The gate for runs that a member is waiting on. It sends all that has come on each tick, and does no work for backlog.
//!
//! A revision is proposed only once [its text is synced](super::revising). So when one comes, the runs that wait are
//! checked and their texts are sent at once, and it mostly makes the same tick as they do.
//!
//! Backlog only passes through, on its way to the [other gate](super::backlog). So it never overtakes a live run
//! or a founding that was sent with it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use hearth_client::count;

use super::Admission;
use super::gate::{Gate, ROUND, ROUND_RUNS, Round, fill_round};
use super::inbox::{Gathering, Handover};
use super::queue::Queue;
use super::ticket::{Class, Tempo, Ticket};

/// The gate goes on gathering for this many ticks after runs last overlapped.
const GATHERING_TICKS: u32 = 8;
/// How often revisions may have a round checked before one tick. Each such round may cost every replica a sync.
const EARLY_ROUNDS: u8 = 2;
/// Nearer to the tick than this, a text would be synced no sooner.
const TOO_NEAR: Duration = Duration::from_millis(1);

pub(super) struct LiveGate<'a> {
    gate: Gate<'a>,
    queue: Queue,
    /// What the other gate gets after the next round.
    handover: Handover,
}

impl<'a> LiveGate<'a> {
    pub(super) fn new(admission: &'a Arc<Admission>, number: usize) -> Self {
        Self {
            gate: Gate::new(admission, number),
            queue: Queue::default(),
            handover: Handover::default(),
        }
    }

    pub(super) fn run(mut self) {
        let (mut tick, mut gathering_ticks, mut has_work) = (None, 0, false);
        while let Some(mail) = self.gate.take_mail(has_work, tick) {
            let do_overlap = mail.tickets.len() > 1;
            mail.tickets.into_iter().for_each(|it| self.enqueue(it));
            (self.gate).drop_orphans(|is_over| self.queue.expire(&is_over));
            // A lone writer who waits for each answer is never kept waiting.
            if do_overlap || !self.gate.forwarder.is_idle() && self.has_work() {
                gathering_ticks = GATHERING_TICKS;
            }
            let now = Instant::now();
            if let Some(tick) = tick.as_mut().filter(|it| now < it.until) {
                if mail.has_revision && tick.early_rounds > 0 && now + TOO_NEAR < tick.until {
                    count!("rounds_checked_early");
                    tick.early_rounds -= 1;
                    let round = self.take_round();
                    self.gate.prepare(round);
                }
            } else {
                let next_tick = Gathering {
                    until: self.gate.admission.node.pressure.next_tick(),
                    early_rounds: EARLY_ROUNDS,
                };
                let round = self.take_round();
                self.gate.send(round);
                self.hand_over();
                has_work = self.has_work();
                tick = (gathering_ticks > 0 && !has_work).then_some(next_tick);
                gathering_ticks = gathering_ticks.saturating_sub(1);
            }
        }
    }

    /// A queued retraction that the other gate has sent back has its way already.
    fn enqueue(&mut self, ticket: Ticket) {
        if ticket.class.tempo() == Tempo::Backlog && ticket.way.is_none() {
            return self.handover.tickets.push(ticket);
        }
        if ticket.class == Class::Live && ticket.sender.has_backlog() {
            self.handover.writers.push(ticket.sender.clone());
        }
        self.gate.note_shard(ticket.group);
        if let Some(refused) = self.queue.push(ticket) {
            count!("edits_turned_away.group_full", refused.size.edits);
            self.gate.admission.budget.note_refusal();
            let outcome = self.gate.courier.busy();
            self.gate.courier.answer(refused, outcome);
        }
    }

    fn has_work(&mut self) -> bool {
        !self.queue.is_empty() && self.gate.has_room()
    }

    fn take_round(&mut self) -> Round {
        if !self.has_work() {
            return Vec::new();
        }
        let Self { gate, queue, .. } = self;
        let room_edits = gate.forwarder.room().min(ROUND.edits);
        let full = gate.forwarder.full_shards();
        let next = || {
            let is_open = |group| !gate.shards.get(&group).is_some_and(|it| full.contains(it));
            let Some(ticket) = queue.pop(is_open, Some(|_| true)) else {
                gate.is_blocked = !queue.is_empty();
                return None;
            };
            Some(gate.place(ticket))
        };
        let placed = std::iter::from_fn(next).take(ROUND_RUNS).flatten();
        let mut round = fill_round(room_edits, placed);
        // An urgent run gains nothing by leading its round, and may need one that was sent before it.
        round.sort_by_key(|(_, ticket)| ticket.arrived);
        round
    }

    fn hand_over(&mut self) {
        let (mut handover, gate) = (std::mem::take(&mut self.handover), &mut self.gate);
        if !gate.foundings.is_empty() {
            let tickets = handover.tickets.into_iter();
            handover.tickets = tickets.filter_map(|it| gate.foundings.join(it)).collect();
        }
        handover.kept_waiting = std::mem::take(&mut gate.courier.kept_waiting);
        gate.twin().hand_over(handover);
    }
}
