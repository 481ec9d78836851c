//! The gate for runs that were queued offline. It lets in what the node's credit allows, in long commands.
//!
//! It has a thread of its own, at a lower priority than the [live gate](super::live), so no live run waits while
//! backlog is checked or answered.

use std::sync::Arc;
use std::time::Instant;

use foldhash::{HashMap, HashSet};
use hearth_client::count;
use hearth_core::GroupId;
use hearth_credit::Grant;
use hearth_replica::ShardId;
use hearth_replica::machine::Applied;

use super::Admission;
use super::gate::{COMMAND_EDITS, Gate, ROUND, ROUND_RUNS, Round};
use super::lobby::Lobby;
use super::pace::{self, Waiting};
use super::piles::{Key, Piles};
use super::ticket::{Class, Size, Tempo, Ticket};
use crate::credit::Credit;
use crate::node::Observer;

/// Piles wait to ripen only while this many senders have backlog unanswered on the node.
const STORM_SENDERS: usize = 32;
/// A round of backlog takes no further pile once it has this many runs. More would be checked no cheaper.
const BATCH_RUNS: usize = 48;

pub(super) struct BacklogGate<'a> {
    gate: Gate<'a>,
    lobby: Lobby,
    piles: Piles,
}

/// A round while it is being taken.
struct Taking {
    round: Round,
    /// The runs that have left their piles for it, and their size.
    runs: usize,
    size: Size,
    /// The edits among them that the node's credit has yet to be charged for.
    uncharged_edits: usize,
    /// The groups that are ahead of their pace.
    ahead: HashMap<GroupId, Waiting>,
    /// The edits that each shard may still be sent, and the most in one command.
    rooms: HashMap<ShardId, usize>,
    most_edits: usize,
}

impl Taking {
    fn room(&self, key: Key) -> usize {
        let room = key.and_then(|shard| self.rooms.get(&shard));
        room.map_or(self.most_edits, |it| *it)
    }
}

impl<'a> BacklogGate<'a> {
    pub(super) fn new(admission: &'a Arc<Admission>, number: usize) -> Self {
        Self {
            gate: Gate::new(admission, number),
            lobby: Lobby::default(),
            piles: Piles::default(),
        }
    }

    pub(super) fn run(mut self) {
        let mut has_work = false;
        while let Some(mail) = self.gate.take_mail(has_work, None) {
            for ticket in mail.tickets {
                if let Some(ticket) = self.lobby.enter(ticket) {
                    self.enqueue(ticket);
                }
            }
            mail.writers.iter().for_each(|it| self.lobby.attend(it));
            self.hurry(&mail.kept_waiting);
            self.gate.drop_orphans(|is_over| {
                let mut orphans = self.piles.expire(&is_over);
                orphans.extend(self.lobby.expire(is_over));
                orphans
            });
            let round = self.take_round(Instant::now());
            self.gate.send(round);
            has_work = self.has_work();
        }
    }

    fn enqueue(&mut self, mut ticket: Ticket) {
        if ticket.can_wait() && self.gate.admission.pacer.paces(&ticket.group) {
            self.gate.courier.set_aside(&mut ticket);
        }
        if ticket.class == Class::UrgentBacklog && ticket.sender.is_going_at(Tempo::Live) {
            self.hurry_one(ticket);
        } else {
            self.piles.add(self.gate.note_shard(ticket.group), ticket);
        }
    }

    /// Moves to the live gate the retractions and moderation that these senders' live edits may be waiting for. If
    /// earlier ones are on their way as backlog, that is left until the live edit is next told to wait.
    fn hurry(&mut self, senders: &HashSet<u64>) {
        if !senders.is_empty() {
            let is_awaited = |it: &Ticket| {
                it.class.is_urgent()
                    && senders.contains(&it.sender.id)
                    && !it.sender.is_going_at(Tempo::Backlog)
            };
            for ticket in self.piles.expire(&is_awaited) {
                self.hurry_one(ticket);
            }
        }
    }

    fn hurry_one(&self, mut ticket: Ticket) {
        ticket.go_at(Tempo::Live);
        self.gate.twin().add_tickets(vec![ticket]);
    }

    fn has_backlog(&self) -> bool {
        !(self.piles.is_empty() && self.lobby.is_empty())
    }

    fn has_work(&mut self) -> bool {
        self.has_backlog() && self.gate.has_room()
    }

    /// Takes a command's worth from the pile that lags, and then from one pile after another, until there are enough
    /// runs to check together.
    fn take_round(&mut self, now: Instant) -> Round {
        let lagging = self.piles.lagging();
        self.gate.forwarder.set_apart(lagging);
        let has_work = self.has_work();
        if !has_work && (lagging.is_none() || self.gate.waits_for_texts()) {
            return Vec::new();
        }
        let Admission { node, pacer, .. } = &**self.gate.admission;
        let mut taking = Taking {
            round: Vec::new(),
            runs: 0,
            size: Size::default(),
            uncharged_edits: 0,
            ahead: pacer.ahead(now),
            rooms: self.gate.forwarder.backlog_rooms(now),
            // The window has room for two commands, so that one is checked while the other is decided.
            most_edits: (self.gate.forwarder.window_edits() / 2).min(COMMAND_EDITS),
        };
        // It is charged only with the next turn, or it could leave the others no credit, round after round.
        if lagging.is_some() && node.credit.grant_edits() == Grant::All {
            self.take_turn(lagging, true, &mut taking, now);
        }
        if has_work {
            self.take_turns(&mut taking, now);
        }
        node.credit.charge_edits(taking.uncharged_edits);
        taking.round
    }

    fn take_turns(&mut self, taking: &mut Taking, now: Instant) {
        let credit = &self.gate.admission.node.credit;
        let end_edits = taking.size.edits + self.gate.forwarder.room().min(ROUND.edits);
        let end_runs = ROUND_RUNS.min(taking.runs + BATCH_RUNS);
        let storm = (self.gate.admission.budget.load().draining >= STORM_SENDERS).then_some(now);
        while taking.runs < end_runs
            && taking.size.edits < end_edits
            && taking.size.bytes < ROUND.bytes
        {
            let has_room = |key| taking.room(key) > 0;
            let is_due = |group| !taking.ahead.contains_key(&group);
            let grant = credit.grant_edits();
            let is_spare = grant == Grant::All;
            if is_spare {
                self.admit(has_room, is_due, storm, now);
            }
            let is_open = grant >= Grant::Prompt;
            let may_go = |key| is_open && has_room(key);
            let Some(key) = self.piles.next(
                may_go,
                is_open_by(&taking.ahead),
                is_spare.then_some(is_due),
                storm,
            ) else {
                self.gate.is_blocked = self.has_backlog();
                break;
            };
            self.take_turn(key, is_spare, taking, now);
            credit.charge_edits(std::mem::take(&mut taking.uncharged_edits));
        }
    }

    /// Takes up to a command's worth from one pile. Long backlogs go only if time `is_spare`.
    fn take_turn(&mut self, key: Key, is_spare: bool, taking: &mut Taking, now: Instant) {
        let pacer = &self.gate.admission.pacer;
        let before = taking.size.edits;
        let end_edits = before + taking.room(key).min(taking.most_edits);
        while taking.runs < ROUND_RUNS
            && taking.size.edits < end_edits
            && taking.size.bytes < ROUND.bytes
            && let Some(mut ticket) = self.piles.pop(
                key,
                is_open_by(&taking.ahead),
                is_spare.then_some(|group| !taking.ahead.contains_key(&group)),
            )
        {
            taking.runs += 1;
            taking.size += ticket.size;
            let weight = pace::weight_of(ticket.size.edits, &ticket.submission.bodies);
            ticket.paced = if ticket.can_wait() { weight } else { 0 };
            let waiting = pacer.take(ticket.group, weight, !ticket.can_wait(), now);
            taking.ahead.extend(waiting.map(|it| (ticket.group, it)));
            taking.round.extend(self.gate.place(ticket));
        }
        let edits = taking.size.edits - before;
        if let Some(room) = key.and_then(|shard| taking.rooms.get_mut(&shard)) {
            *room = room.saturating_sub(edits);
        }
        taking.uncharged_edits += edits;
    }

    /// Lets senders in from the lobby until some long backlog may go.
    #[expect(clippy::indexing_slicing, reason = "no sender waits with no run")]
    fn admit(
        &mut self,
        has_room: impl Fn(Key) -> bool,
        is_due: impl Fn(GroupId) -> bool,
        storm: Option<Instant>,
        now: Instant,
    ) {
        while !self.lobby.is_empty()
            && !self.piles.has_ordinary(&has_room, &is_due, storm)
            && let Some(tickets) = self.lobby.admit_in_time(storm)
        {
            self.gate
                .courier
                .note_turn(&tickets[0], storm.is_some(), now);
            match has_room(self.gate.shards.get(&tickets[0].group).copied()) {
                true => count!("backlog_turns.with_room"),
                false => count!("backlog_turns.shard_full"),
            }
            tickets.into_iter().for_each(|ticket| self.enqueue(ticket));
        }
    }
}

/// A shard with live edits gets less backlog at once. A relay sends those straight to their leader, so the other
/// nodes' gates never see them.
impl Observer for Credit {
    fn applied(&self, shard: ShardId, applied: &Applied) {
        if applied.live {
            self.note_live_shard(shard);
        }
    }
}

/// Whether any of a group's backlog may go, when these are ahead of their pace.
fn is_open_by(ahead: &HashMap<GroupId, Waiting>) -> impl Fn(GroupId) -> bool {
    |group| ahead.get(&group) != Some(&Waiting::All)
}
