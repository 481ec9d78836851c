//! One admission thread. Each round it takes what the window has room for from the fair queue,
//! checks it as one batch, and forwards it.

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
use super::ticket::{Class, Courier, Size, Ticket, busy, retry};
use crate::bodies::Shipment;
use crate::node::proposal::Fate;

/// A round ends at any of these sizes, so that it takes only a few milliseconds.
const ROUND_RUNS: usize = 128;
const ROUND: Size = Size {
    edits: 1024,
    bytes: 1 << 20,
};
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
    queue: Queue,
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
            queue: Queue::default(),
            foundings: Foundings::new(&admission.node, &admission.founders),
            checker: Checker::new(),
            forwarder: Forwarder::new(&admission.node, number, admission.inboxes.len()),
            courier: Courier::new(admission.pacer.clone()),
        }
    }

    pub(super) fn run(mut self) {
        let (mut review_at, mut expire_at) = (Instant::now(), Instant::now());
        loop {
            let can_go_on = !self.queue.is_empty() && self.forwarder.room() > 0;
            let is_waiting = !self.forwarder.is_idle() || !self.foundings.is_empty();
            let deadline = if can_go_on {
                Some(Instant::now())
            } else {
                is_waiting.then_some(review_at)
            };
            let mail = self.inbox.take(deadline);
            if mail.stop {
                return;
            }
            for (from, id, fate) in mail.fates {
                self.forwarder.settle(from, id, fate, &mut self.courier);
            }
            self.courier.wake();
            mail.tickets
                .into_iter()
                .for_each(|ticket| self.queue.push(ticket));

            let now = Instant::now();
            if mail.rerouted || now >= review_at {
                review_at = now + REVIEW_PERIOD;
                self.review();
            }
            if now >= expire_at {
                expire_at = now + EXPIRY_PERIOD;
                self.expire(now);
            }
            if !self.queue.is_empty() {
                let round = self.next_round();
                self.check_and_forward(round);
            }
            self.courier.wake();
        }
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
            self.check_and_forward(fill_round(ROUND.edits, &mut placed));
        }
    }

    fn expire(&mut self, now: Instant) {
        let limit = now.checked_sub(QUEUE_WAIT);
        for ticket in limit.map_or(Vec::new(), |limit| self.queue.expire(limit)) {
            self.courier.answer(ticket, busy());
        }
    }

    fn next_round(&mut self) -> Vec<(ShardId, Ticket)> {
        let (catalog, now) = (self.admission.node.catalog(), Instant::now());
        let waiting = std::iter::from_fn(|| self.queue.pop()).take(ROUND_RUNS);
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
        fill_round(self.forwarder.room().min(ROUND.edits), placed)
    }

    fn check_and_forward(&mut self, round: Vec<(ShardId, Ticket)>) {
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
        self.forwarder.forward(genuine, &mut self.courier);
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
