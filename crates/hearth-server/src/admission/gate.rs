//! One admission thread. Each round it takes what a window has room for from a fair queue, checks it
//! as one batch, and forwards it. Live runs and backlog have rounds of their own, in turn.

use std::collections::hash_map::Entry;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use hearth_client::count;
use hearth_core::wire::Outcome;
use hearth_core::{GroupId, OpenRun, Run, Wait};
use hearth_replica::ShardId;
use hearth_replica::catalog::Catalog;

use super::Admission;
use super::attest;
use super::check::Checker;
use super::forward::Forwarder;
use super::founding::Foundings;
use super::inbox::Inbox;
use super::lobby::Lobby;
use super::queue::Queue;
use super::ticket::{Class, Courier, Size, Tempo, Ticket, busy, retry};
use crate::bodies::Shipment;

/// A round ends at any of these sizes, so that it takes only a few milliseconds.
const ROUND_RUNS: usize = 128;
const ROUND: Size = Size {
    edits: 1024,
    bytes: 1 << 20,
};
/// How often unanswered batches are looked over, if no route changes sooner.
const REVIEW_PERIOD: Duration = Duration::from_millis(10);
/// For each tempo, how long a run may wait for its turn before it goes back to its outbox. Its
/// sender would otherwise take it for lost, and send a second copy.
const QUEUE_WAITS: [Duration; 2] = [Duration::from_secs(5), Duration::from_secs(40)];
/// How often the queue is searched for such runs.
const EXPIRY_PERIOD: Duration = Duration::from_millis(500);
/// How long the writers of a group that has lost data are told to wait.
const HALTED_RETRY_MS: u32 = 2_000;
/// The same for a suspended group.
const SUSPENDED_RETRY_MS: u32 = 5_000;

pub(super) struct Gate<'a> {
    admission: &'a Admission,
    inbox: &'a Inbox,
    /// One for each tempo.
    queues: [Queue; 2],
    lobby: Lobby,
    /// The shards of the groups that have been queued. A blocked queue is searched again and again,
    /// which is too slow in the catalog.
    shards: HashMap<GroupId, ShardId>,
    /// Whether all the backlog that waits is for shards with no room. Any mail or review ends that.
    is_blocked: bool,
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
            lobby: Lobby::default(),
            shards: HashMap::default(),
            is_blocked: false,
            foundings: Foundings::new(&admission.node, &admission.founders),
            checker: Checker::new(),
            forwarder: Forwarder::new(&admission.node, number, admission.inboxes.len()),
            courier: Courier::new(admission.pacer.clone()),
        }
    }

    pub(super) fn run(mut self) {
        let start = Instant::now();
        let (mut review_at, mut expire_at) = (start, start);
        loop {
            let is_waiting =
                self.is_blocked || !self.forwarder.is_idle() || !self.foundings.is_empty();
            let has_work = self.can_send(Tempo::Live) || self.can_send(Tempo::Backlog);
            if !has_work {
                self.admission.node.pressure.rest_between_nodes();
            }
            let deadline = has_work.then_some(start);
            let mail = self
                .inbox
                .take(deadline.or(is_waiting.then_some(review_at)));
            if mail.stop {
                return;
            }
            self.is_blocked &= mail.fates.is_empty() && mail.tickets.is_empty();
            for (from, id, fate) in mail.fates {
                self.forwarder.settle(from, id, fate, &mut self.courier);
            }
            self.courier.wake();
            for ticket in mail.tickets {
                if let Some(ticket) = self.lobby.enter(ticket) {
                    self.enqueue(ticket);
                }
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
            for tempo in [Tempo::Live, Tempo::Backlog] {
                if self.can_send(tempo) {
                    self.round(tempo, now);
                }
            }
            self.courier.wake();
        }
    }

    fn enqueue(&mut self, ticket: Ticket) {
        if let Entry::Vacant(place) = self.shards.entry(ticket.group)
            && let Some(shard) = self.admission.node.shard_of(&ticket.group)
        {
            place.insert(shard);
        }
        if let Some(refused) = self.queues[ticket.class.tempo() as usize].push(ticket) {
            self.admission.budget.note_refusal();
            self.courier.answer(refused, busy());
        }
    }

    fn can_send(&mut self, tempo: Tempo) -> bool {
        let is_queued = !self.queues[tempo as usize].is_empty();
        let has_next = match tempo {
            Tempo::Live => is_queued,
            Tempo::Backlog => is_queued && !self.is_blocked || !self.lobby.is_empty(),
        };
        has_next && self.forwarder.room(tempo) > 0
    }

    fn review(&mut self) {
        self.is_blocked = false;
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
        for tempo in [Tempo::Live, Tempo::Backlog] {
            let Some(limit) = now.checked_sub(QUEUE_WAITS[tempo as usize]) else {
                continue;
            };
            let mut expired = self.queues[tempo as usize].expire(limit);
            if tempo == Tempo::Backlog {
                expired.extend(self.lobby.expire(limit));
            }
            for ticket in expired {
                count!("edits_turned_away.waited_too_long", ticket.size.edits);
                self.courier.answer(ticket, busy());
            }
        }
    }

    fn round(&mut self, tempo: Tempo, now: Instant) {
        let catalog = self.admission.node.catalog();
        let room_edits = self.forwarder.room(tempo).min(ROUND.edits);
        let mut rooms = match tempo {
            Tempo::Live => Default::default(),
            Tempo::Backlog => self.forwarder.backlog_rooms(now),
        };
        let next = || {
            while tempo == Tempo::Backlog
                && !self.queues[tempo as usize]
                    .has_ordinary(|group| is_open_in(&self.shards, &rooms, group))
                && let Some(tickets) = self.lobby.admit()
            {
                self.courier.note_turn(&tickets[0], now);
                match is_open_in(&self.shards, &rooms, tickets[0].group) {
                    true => count!("backlog_turns.with_room"),
                    false => count!("backlog_turns.shard_full"),
                }
                tickets.into_iter().for_each(|ticket| self.enqueue(ticket));
            }
            let is_open = |group| is_open_in(&self.shards, &rooms, group);
            let queue = &mut self.queues[tempo as usize];
            let Some(ticket) = queue.pop(is_open) else {
                self.is_blocked |= !queue.is_empty();
                return None;
            };
            let placed = self.screen(ticket, &catalog, now);
            let placed =
                placed.and_then(|ticket| self.foundings.place(ticket, &catalog, &mut self.courier));
            if let Some((shard, ticket)) = &placed {
                rooms
                    .entry(*shard)
                    .and_modify(|room| *room = room.saturating_sub(ticket.size.edits));
            }
            Some(placed)
        };
        let round = fill_round(
            room_edits,
            std::iter::from_fn(next).take(ROUND_RUNS).flatten(),
        );
        self.check_and_forward(tempo, round);
    }

    /// Gives the ticket back, unless it had better stay in its outbox for now.
    fn screen(&mut self, mut ticket: Ticket, catalog: &Catalog, now: Instant) -> Option<Ticket> {
        let pacer = &self.admission.pacer;
        let outcome = if catalog.halted().contains(&ticket.group) {
            retry(Wait::NoMajority, HALTED_RETRY_MS)
        } else if catalog.orders().suspended.contains(&ticket.group) && !ticket.class.is_urgent() {
            retry(Wait::Suspended, SUSPENDED_RETRY_MS)
        } else if ticket.class != Class::Backlog || ticket.short {
            return Some(ticket);
        } else if ticket.sender.is_gone() {
            count!("edits_turned_away.sender_gone", ticket.size.edits);
            busy()
        } else if let Err(wait) = pacer.take(ticket.group, ticket.size.edits, now) {
            count!("edits_turned_away.paced", ticket.size.edits);
            retry(Wait::Busy, wait.as_millis() as u32)
        } else {
            ticket.paced = true;
            return Some(ticket);
        };
        self.courier.answer(ticket, outcome);
        None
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
            let check = check.map_err(|invalid| Outcome::Refused(invalid.into()));
            match check.and_then(|()| attest::prepare(&self.admission.node, &mut ticket, &open)) {
                Ok(()) => {
                    shipment.add(shard, &open, std::mem::take(&mut ticket.submission.bodies));
                    genuine.push((shard, ticket));
                }
                Err(outcome) => self.courier.answer(ticket, outcome),
            }
        }
        self.admission.bodies.ship(shipment);
        self.forwarder.forward(tempo, genuine, &mut self.courier);
    }
}

/// Whether `group`'s shard has room, or is not known to lack it.
fn is_open_in(
    shards: &HashMap<GroupId, ShardId>,
    rooms: &HashMap<ShardId, usize>,
    group: GroupId,
) -> bool {
    (shards.get(&group)).is_none_or(|shard| rooms.get(shard) != Some(&0))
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
