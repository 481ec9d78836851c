//! One admission thread. Each round it takes what a window has room for from a fair queue, checks it
//! as one batch, and forwards it. Live runs and backlog have rounds of their own, in turn.

use std::time::{Duration, Instant};

use hearth_core::wire::Outcome;
use hearth_core::{OpenRun, Run, Wait};
use hearth_replica::{NodeId, ShardId};
use parking_lot::{Condvar, Mutex};

use super::Admission;
use super::check::Checker;
use super::forward::Forwarder;
use super::founding::Foundings;
use super::queue::Queue;
use super::ticket::{Class, Courier, Size, Tempo, Ticket, busy, retry};
use crate::bodies::Shipment;
use crate::node::proposal::Fate;

/// A round ends at any of these sizes, so that it takes only a few milliseconds.
const ROUND_RUNS: usize = 128;
const ROUND: Size = Size {
    edits: 1024,
    bytes: 1 << 20,
};
/// While backlog waits, live runs are gathered for this long, so that they share their signature
/// checks, messages and syncs.
const LIVE_GAP: Duration = Duration::from_millis(3);
/// How often unanswered batches are looked over, if no route changes sooner.
const REVIEW_PERIOD: Duration = Duration::from_millis(10);
/// A run that has waited this long for its turn goes back to its outbox, so that its sender never
/// takes a busy node for a dead one.
const QUEUE_WAIT: Duration = Duration::from_secs(6);
/// How often the queue is searched for such runs.
const EXPIRY_PERIOD: Duration = Duration::from_millis(500);

/// How long the writers of a group that has lost data are told to wait.
const HALTED_RETRY_MS: u32 = 2_000;

/// What other threads have for one gate.
#[derive(Default)]
pub(super) struct Inbox {
    mail: Mutex<Mail>,
    arrived: Condvar,
}

#[derive(Default)]
struct Mail {
    tickets: Vec<Ticket>,
    fates: Vec<(NodeId, u64, Fate)>,
    /// Whether a route or the catalog changed.
    rerouted: bool,
    stop: bool,
}

impl Inbox {
    pub(super) fn add_tickets(&self, tickets: Vec<Ticket>) {
        if !tickets.is_empty() {
            self.change(|mail| mail.tickets.extend(tickets));
        }
    }

    pub(super) fn add_fates(&self, fates: Vec<(NodeId, u64, Fate)>) {
        if !fates.is_empty() {
            self.change(|mail| mail.fates.extend(fates));
        }
    }

    pub(super) fn reroute(&self) {
        self.change(|mail| mail.rerouted = true);
    }

    pub(super) fn stop(&self) {
        self.change(|mail| mail.stop = true);
    }

    fn change(&self, change: impl FnOnce(&mut Mail)) {
        change(&mut self.mail.lock());
        self.arrived.notify_one();
    }

    /// Takes all the mail, waiting for some until `deadline`, if there is one.
    fn take(&self, deadline: Option<Instant>) -> Mail {
        let is_empty = |mail: &mut Mail| {
            mail.tickets.is_empty() && mail.fates.is_empty() && !mail.rerouted && !mail.stop
        };
        let mut mail = self.mail.lock();
        match deadline {
            Some(deadline) => drop(self.arrived.wait_while_until(&mut mail, is_empty, deadline)),
            None => self.arrived.wait_while(&mut mail, is_empty),
        }
        std::mem::take(&mut mail)
    }
}

pub(super) struct Gate<'a> {
    admission: &'a Admission,
    inbox: &'a Inbox,
    /// One for each tempo.
    queues: [Queue; 2],
    foundings: Foundings<'a>,
    checker: Checker,
    forwarder: Forwarder<'a>,
    courier: Courier,
}

impl<'a> Gate<'a> {
    pub(super) fn new(admission: &'a Admission, number: usize) -> Self {
        Self {
            admission,
            inbox: &admission.inboxes[number],
            queues: Default::default(),
            foundings: Foundings::new(&admission.node, &admission.founders),
            checker: Checker::new(),
            forwarder: Forwarder::new(&admission.node, number, admission.inboxes.len()),
            courier: Courier::new(admission.pacer.clone()),
        }
    }

    pub(super) fn run(mut self) {
        let start = Instant::now();
        let (mut review_at, mut expire_at, mut live_at) = (start, start, start);
        loop {
            let is_waiting = !self.forwarder.is_idle() || !self.foundings.is_empty();
            let deadlines = [
                is_waiting.then_some(review_at),
                self.can_send(Tempo::Live).then_some(live_at),
                self.can_send(Tempo::Backlog).then_some(start),
            ];
            let mail = self.inbox.take(deadlines.into_iter().flatten().min());
            if mail.stop {
                return;
            }
            for (from, id, fate) in mail.fates {
                self.forwarder.settle(from, id, fate, &mut self.courier);
            }
            self.courier.wake();
            for ticket in mail.tickets {
                self.queues[ticket.class.tempo() as usize].push(ticket);
            }

            let now = Instant::now();
            if mail.rerouted || now >= review_at {
                review_at = now + REVIEW_PERIOD;
                self.review();
            }
            if now >= expire_at {
                expire_at = now + EXPIRY_PERIOD;
                self.expire(now);
            }
            if now >= live_at && self.can_send(Tempo::Live) {
                self.round(Tempo::Live, now);
                let [live, backlog] = self.queues.each_ref().map(|queue| !queue.is_empty());
                live_at = if backlog && !live {
                    now + LIVE_GAP
                } else {
                    now
                };
            }
            if self.can_send(Tempo::Backlog) {
                self.round(Tempo::Backlog, now);
            }
            self.courier.wake();
        }
    }

    fn can_send(&mut self, tempo: Tempo) -> bool {
        !self.queues[tempo as usize].is_empty() && self.forwarder.room(tempo) > 0
    }

    fn review(&mut self) {
        self.forwarder.review(&mut self.courier);
        if self.foundings.is_empty() {
            return;
        }
        let placed = self
            .foundings
            .release(&self.admission.node.catalog(), &mut self.courier);
        let mut placed = placed.into_iter().peekable();
        while placed.peek().is_some() {
            self.check_and_forward(Tempo::Live, fill_round(ROUND.edits, &mut placed));
        }
    }

    fn expire(&mut self, now: Instant) {
        let Some(limit) = now.checked_sub(QUEUE_WAIT) else {
            return;
        };
        for ticket in self.queues.iter_mut().flat_map(|queue| queue.expire(limit)) {
            self.courier.answer(ticket, busy());
        }
    }

    fn round(&mut self, tempo: Tempo, now: Instant) {
        let catalog = self.admission.node.catalog();
        let waiting = std::iter::from_fn(|| self.queues[tempo as usize].pop()).take(ROUND_RUNS);
        let placed = waiting.filter_map(|mut ticket| {
            if ticket.submission.backlog && ticket.sender.is_gone() {
                // It is still in its outbox, and will come again.
                self.courier.answer(ticket, busy());
                return None;
            }
            if catalog.halted().contains(&ticket.group) {
                self.courier
                    .answer(ticket, retry(Wait::NoMajority, HALTED_RETRY_MS));
                return None;
            }
            if ticket.class == Class::Backlog && !ticket.short {
                let pacer = &self.admission.pacer;
                if let Err(wait) = pacer.take(ticket.group, ticket.size.edits, now) {
                    let delay_ms = wait.as_millis() as u32;
                    self.courier.answer(ticket, retry(Wait::Busy, delay_ms));
                    return None;
                }
                ticket.paced = true;
            }
            self.foundings.place(ticket, &catalog, &mut self.courier)
        });
        let round = fill_round(self.forwarder.room(tempo).min(ROUND.edits), placed);
        self.check_and_forward(tempo, round);
    }

    fn check_and_forward(&mut self, tempo: Tempo, round: Vec<(ShardId, Ticket)>) {
        let mut opened: Vec<(ShardId, Ticket, OpenRun)> = Vec::with_capacity(round.len());
        for (shard, ticket) in round {
            match Run::open(&ticket.submission.run) {
                Ok(open) => opened.push((shard, ticket, open)),
                Err(invalid) => self
                    .courier
                    .answer(ticket, Outcome::Refused(invalid.into())),
            }
        }
        let runs = opened
            .iter()
            .map(|(_, ticket, open)| (&*ticket.sender, open));
        let checks = self.checker.check(runs);

        let mut genuine = Vec::with_capacity(opened.len());
        let mut shipment = Shipment::default();
        for ((shard, mut ticket, open), check) in opened.into_iter().zip(checks) {
            match check {
                Ok(()) => {
                    shipment.add(shard, &open, std::mem::take(&mut ticket.submission.bodies));
                    genuine.push((shard, ticket));
                }
                Err(invalid) => self
                    .courier
                    .answer(ticket, Outcome::Refused(invalid.into())),
            }
        }
        self.admission.bodies.ship(shipment);
        self.forwarder.forward(tempo, genuine, &mut self.courier);
    }
}

/// Takes tickets until they reach `edits`, or a round's bytes.
fn fill_round(
    edits: usize,
    mut tickets: impl Iterator<Item = (ShardId, Ticket)>,
) -> Vec<(ShardId, Ticket)> {
    let (mut round, mut size) = (Vec::new(), Size::default());
    while size.edits < edits
        && size.bytes < ROUND.bytes
        && let Some((shard, ticket)) = tickets.next()
    {
        size += ticket.size;
        round.push((shard, ticket));
    }
    round
}
