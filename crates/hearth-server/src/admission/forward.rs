//! Getting checked runs to their shard's leader, and their answers back.
//!
//! A batch is kept while its shard [makes progress](super::progress), and is sent again as soon as its shard has another leader.
//! That is always safe: if the first copy was committed after all, the second is given the stored
//! verdicts. Each names the shard's unanswered batch before it, and a leader takes it only after that one.
//! So they are decided in order, whichever of them are refused or lost on the way.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use hearth_client::count;
use hearth_core::Wait;
use hearth_core::wire::Outcome;
use hearth_replica::catalog::Catalog;
use hearth_replica::{NodeId, ShardId};

use super::announcing::Announcements;
use super::delays::Delays;
use super::gate::suspension;
use super::progress::{BUSY_SILENCE, Progress, Standing};
use super::shipping::Shipped;
use super::ticket::{Courier, Tempo, Ticket, retry};
use super::undecided::Undecided;
use super::window::Window;
use super::{Admission, attest};
use crate::node::deadline::Readings;
use crate::node::proposal::{Addition, Fate, Proposal, Proposals};
use crate::node::{Node, half_the_cores};
use crate::read::Reads;

/// While the network is jammed, batches that have lost their leader are sent again this many edits at a time.
const JAMMED_EDITS: usize = 48;
/// A batch whose shard has decided nothing for this long stops filling the window, so that a frozen leader
/// holds up only its own shards. It goes on counting against its shard, and against the window too in a full network.
pub(super) const OVERDUE: Duration = Duration::from_millis(300);
/// The most backlog that all the nodes together send to one shard at once.
const SHARD_EDITS: usize = 49_152;
/// The most backlog that a node sends at once to a shard with live edits, which cannot pass it there.
const LIVE_SHARD_EDITS: usize = 512;
/// How long a shard counts as having live edits after the last one.
const LIVE_SPELL: Duration = Duration::from_millis(500);
/// The same two for a shard whose live edits come all the time.
const HOT_SHARD_EDITS: usize = 128;
const HOT_SPELL: Duration = Duration::from_millis(20);
/// A live run that was kept longer than this before it was proposed has waited for room, and so is late too.
const GATE_WAIT: Duration = Duration::from_millis(50);
const NO_MAJORITY_DELAY_MS: u32 = 100;
const BUSY_DELAY_MS: u32 = 1000;
const DISK_FULL_DELAY_MS: u32 = 2000;

struct Batch {
    shard: ShardId,
    tickets: Vec<Ticket>,
    /// Whether its senders have had [many rejections](super::strangers) lately.
    is_greedy: bool,
    edits: usize,
    /// How much of its window it takes up.
    counted_edits: usize,
    made: Instant,
    /// When it was first proposed.
    proposed: Option<Instant>,
    /// The node that has it and has not answered.
    sent_to: Option<NodeId>,
    /// Which of the links to that node it took.
    opening: u64,
    /// Whether a leader has refused it for not following the last that it took.
    was_out_of_turn: bool,
    /// How often one has refused it as late. Once may only mean that the leader's clock was not known here.
    times_late: u8,
}

impl Batch {
    /// Whether a leader can be expected to take it, if it `follows` an unanswered batch.
    ///
    /// A leader that has refused one forgets which it took last, and then takes only a batch that follows none.
    /// That may be seconds away, and every batch would meanwhile be sent and refused at each review.
    fn is_in_turn(&self, follows: Option<u64>, just_sent: &HashSet<u64>) -> bool {
        !self.was_out_of_turn || follows.is_none_or(|it| just_sent.contains(&it))
    }

    /// Takes its edits from its shard's room for backlog, however late it is.
    fn take_up(&self, rooms: &mut HashMap<ShardId, usize>) {
        if let Some(room) = rooms.get_mut(&self.shard) {
            *room = room.saturating_sub(self.edits);
        }
    }

    fn group_count(&self) -> u16 {
        let groups = HashSet::from_iter(self.tickets.iter().map(|it| it.group));
        groups.len().try_into().unwrap_or(u16::MAX)
    }

    /// For how much longer a majority keeps the texts of its revisions. Those that it may not keep can no longer be saved.
    fn texts_kept_for(&mut self, epoch: u32) -> Option<Duration> {
        let epoch = (self.times_late < 2).then_some(epoch);
        let tickets = self.tickets.iter_mut();
        (tickets.filter_map(|it| Shipped::revisions_kept_for(it, epoch))).min()
    }

    fn is_barred(&self, catalog: &Catalog) -> bool {
        (self.tickets.iter()).any(|ticket| suspension(ticket, catalog).is_some())
    }
}

pub(super) struct Forwarder<'a> {
    node: &'a Arc<Node>,
    reads: &'a Reads,
    readings: &'a Readings,
    tempo: Tempo,
    /// By id, which is the order that they were made in.
    batches: BTreeMap<u64, Batch>,
    /// The same ids, by shard.
    by_shard: BTreeSet<(ShardId, u64)>,
    /// Batches with this id or a higher one have never been looked at for sending.
    first_new_id: u64,
    next_id: u64,
    /// The number of gates. A batch's id, modulo this, is its gate's number.
    id_step: u64,
    /// Shards with a batch that waits to be sent again. Their newer ones wait behind it.
    held: HashSet<ShardId>,
    progress: Progress,
    undecided: Undecided,
    announcements: Announcements,
    /// The live edits in each shard's overdue batches.
    overdue: HashMap<ShardId, usize>,
    window: Window,
    /// The shard that has a window of its own, of the same size.
    apart: Option<ShardId>,
    /// For how many pairs of cores the gate works.
    breadth: u32,
    delays: Delays,
    /// How many quick links had been opened by the last review.
    openings: u64,
}

impl<'a> Forwarder<'a> {
    pub(super) fn new(admission: &'a Admission, gate: usize) -> Self {
        let (node, gates) = (&admission.node, admission.inboxes.len());
        // Ids start at random, so that an answer to an earlier process matches nothing.
        let next_id = (rand::random::<u64>() >> 8) * gates as u64 + gate as u64;
        Self {
            node,
            reads: &admission.reads,
            readings: &admission.readings,
            tempo: Tempo::of_gate(gate),
            batches: BTreeMap::new(),
            by_shard: BTreeSet::new(),
            first_new_id: next_id,
            next_id,
            id_step: gates as u64,
            held: Default::default(),
            progress: Progress::default(),
            undecided: Undecided::default(),
            announcements: Announcements::default(),
            overdue: Default::default(),
            window: Window::new(Instant::now()),
            apart: None,
            breadth: (2 * half_the_cores()).div_ceil(gates) as u32,
            delays: Delays::default(),
            openings: 0,
        }
    }

    pub(super) fn is_idle(&self) -> bool {
        self.batches.is_empty() && self.announcements.is_empty()
    }

    /// How many more edits may be sent now. Ask only when some are waiting.
    pub(super) fn room(&mut self) -> usize {
        let scale = self.node.pressure.beats() * self.breadth;
        let apart_edits = self.apart_batches().map(|it| it.counted_edits).sum();
        self.window.room(scale, apart_edits)
    }

    /// Gives one shard, or none, a window of its own. The [shard's room](Self::backlog_rooms) keeps it within that.
    pub(super) fn set_apart(&mut self, shard: Option<ShardId>) {
        self.apart = shard;
    }

    fn apart_batches(&self) -> impl Iterator<Item = &Batch> {
        let ids = |shard| self.by_shard.range((shard, 0)..=(shard, u64::MAX));
        (self.apart.into_iter().flat_map(ids)).filter_map(|(_, id)| self.batches.get(id))
    }

    /// How many edits may be on their way in all.
    pub(super) fn window_edits(&self) -> usize {
        self.window.edits
    }

    /// The shards that may be sent no more live edits. Without this, a slow shard would be sent more for being slow.
    pub(super) fn full_shards(&mut self) -> HashSet<ShardId> {
        let full = self.overdue.iter().filter(|it| *it.1 >= self.window.edits);
        let full = HashSet::from_iter(full.map(|(shard, _)| *shard));
        if !full.is_empty() {
            self.window.note_full();
        }
        full
    }

    /// How much more backlog each shard may be sent.
    ///
    /// All the nodes' backlog for a shard stands in one queue, on nodes that may be far busier than
    /// this one. So each gate has only its share, and a late batch goes on counting against that.
    pub(super) fn backlog_rooms(&mut self, now: Instant) -> HashMap<ShardId, usize> {
        let age = |sent: &Instant| now.saturating_duration_since(*sent);
        let catalog = self.node.catalog();
        let live_shards = self.node.credit.live_shards();
        let sharers = self.id_step as usize / 2 * self.node.pressure.beats() as usize;
        let most_edits = |shard| match live_shards.get(shard).map(age) {
            Some(age) if age < HOT_SPELL => HOT_SHARD_EDITS,
            Some(age) if age < LIVE_SPELL => LIVE_SHARD_EDITS,
            _ => SHARD_EDITS / catalog.nodes().len().max(1),
        };
        let shards = catalog.placements().keys();
        let mut rooms: HashMap<_, _> = shards
            .map(|shard| (*shard, most_edits(shard).div_ceil(sharers)))
            .collect();
        self.batches.values().for_each(|it| it.take_up(&mut rooms));
        if let Some(room) = self.apart.and_then(|shard| rooms.get_mut(&shard)) {
            let apart_edits = self.apart_batches().map(|it| it.edits).sum();
            *room = self.window.room_after(apart_edits).min(*room);
        }
        rooms
    }

    /// Makes a batch for each shard, and sends them.
    pub(super) fn forward(&mut self, mut tickets: Vec<(ShardId, Ticket)>, courier: &mut Courier) {
        let now = Instant::now();
        let kind = |(shard, ticket): &(ShardId, Ticket)| {
            (*shard, courier.strangers.is_greedy(ticket, now))
        };
        tickets.sort_by_key(kind);
        let mut tickets = tickets.into_iter().peekable();
        while let Some((shard, is_greedy)) = tickets.peek().map(kind) {
            let alike = std::iter::from_fn(|| tickets.next_if(|it| kind(it) == (shard, is_greedy)));
            let tickets: Vec<_> = alike.map(|(_, ticket)| ticket).collect();
            let counted_edits = tickets.iter().map(|ticket| ticket.size.edits).sum();
            self.window.used_edits += counted_edits;
            if self.tempo == Tempo::Live {
                self.node.credit.note_live_shard(shard);
                self.undecided.note_made(shard, now);
            }
            let batch = Batch {
                shard,
                tickets,
                is_greedy,
                edits: counted_edits,
                counted_edits,
                made: now,
                proposed: None,
                sent_to: None,
                opening: 0,
                was_out_of_turn: false,
                times_late: 0,
            };
            self.batches.insert(self.next_id, batch);
            self.by_shard.insert((shard, self.next_id));
            self.next_id += self.id_step;
        }
        self.send_from(self.first_new_id, now, courier);
    }

    /// Sends again each batch that its shard's leader does not have, and gives up on old ones.
    pub(super) fn review(&mut self, courier: &mut Courier) {
        self.announcements.release(courier);
        self.held.clear();
        let node = self.node;
        let openings = node.peers().openings();
        if std::mem::replace(&mut self.openings, openings) != openings {
            // A link that broke and came back has lost what was on it.
            for batch in self.batches.values_mut() {
                let is_new = |to: &mut NodeId| node.peers().openings_to(*to) != batch.opening;
                if batch.sent_to.take_if(is_new).is_some() {
                    count!("proposal_retries.link_reopened", batch.edits);
                }
            }
        }
        (self.progress).note_leaders(|shard| node.route(shard).leader.is_some());
        if node.credit.strain.is_jammed() {
            self.window.close();
        }
        let now = Instant::now();
        self.send_from(0, now, courier);
        if let Some(late) = self.undecided.longest(now).filter(|it| *it > OVERDUE) {
            self.note_late(late);
        }
    }

    fn note_late(&self, late: Duration) {
        let slack = self.node.pressure.slack();
        (self.node.credit).note_lateness(late.saturating_sub(slack));
    }

    /// Takes a node's word on a batch.
    pub(super) fn settle(&mut self, from: NodeId, id: u64, fate: Fate, courier: &mut Courier) {
        let (tempo, now) = (self.tempo, Instant::now());
        let Some(batch) = self.batches.get_mut(&id) else {
            if let Fate::Applied(..) = fate {
                self.progress.note_too_late(from, id, now);
            }
            return;
        };
        match fate {
            Fate::Applied(answers, queued, added, intake) => {
                let mut earlier = self.by_shard.range((batch.shard, 0)..(batch.shard, id));
                (self.progress).note_decided(from, batch.shard, earlier.next().is_none(), now);
                (self.progress).note_took(from, batch.proposed.unwrap_or(now), now);
                Shipped::note(&mut batch.tickets, intake);
                let late = self.delays.lateness(from, now - batch.made, now);
                let trip = Duration::from_millis(self.node.trip_ms.load(Relaxed));
                let curable = tempo.curable(late, self.node.credit.strain.own_queue());
                (self.window).note_answer(curable, tempo.curable_queue(queued, late), now);
                if tempo == Tempo::Live {
                    count!("live_answers.all");
                    count!("live_answers.late_ms", late.as_millis() as usize);
                    count!("live_answers.queued_ms", queued.as_millis() as usize);
                    count!("live_answers.trip_ms", trip.as_millis() as usize);
                    count!("live_answers.window_edits", self.window.edits);
                    let waited = (batch.tickets.first()).map(|it| batch.made - it.arrived);
                    self.note_late(late + waited.unwrap_or_default().saturating_sub(GATE_WAIT));
                    self.undecided.note_decided();
                }
                let mut answers = answers.into_iter();
                self.answer(id, courier, &added, |ticket| match answers.next() {
                    Some(answers) if answers.len() == ticket.size.edits => {
                        Outcome::Answers(answers)
                    }
                    // The leader runs a version that cannot read this run, or lacks a block that it needs.
                    _ => retry(Wait::Busy, DISK_FULL_DELAY_MS),
                });
            }
            _ if batch.sent_to != Some(from) => {}
            Fate::DiskFull => {
                self.undecided.excuse(batch.shard);
                self.answer(id, courier, &[], |_| retry(Wait::Busy, DISK_FULL_DELAY_MS))
            }
            Fate::NotLeader | Fate::Busy | Fate::OutOfTurn | Fate::Late => {
                match fate {
                    Fate::Busy => {
                        count!("proposal_retries.leader_busy", batch.edits);
                        self.progress.note_no_room(batch.shard, now);
                    }
                    Fate::OutOfTurn => {
                        count!("proposal_retries.out_of_turn", batch.edits);
                        batch.was_out_of_turn = true;
                    }
                    Fate::Late => {
                        count!("proposal_retries.late", batch.edits);
                        batch.times_late = batch.times_late.saturating_add(1);
                    }
                    _ => {
                        count!("proposal_retries.not_leader", batch.edits);
                        self.progress.note_disowned(batch.shard, now);
                    }
                }
                batch.sent_to = None;
                self.held.insert(batch.shard);
            }
        }
    }

    fn send_from(&mut self, first_id: u64, now: Instant, courier: &mut Courier) {
        let mut parcels: BTreeMap<NodeId, Vec<Proposal>> = BTreeMap::new();
        let (mut given_up, mut sent_edits, mut just_sent) = (Vec::new(), 0, HashSet::default());
        let (is_strained, is_jammed) =
            (self.node.is_strained(), self.node.credit.strain.is_jammed());
        let trip = Duration::from_millis(self.node.trip_ms.load(Relaxed));
        for (&id, batch) in self.batches.range_mut(first_id..) {
            let (shard, age) = (batch.shard, now - batch.made);
            let is_live = self.tempo == Tempo::Live;
            let silence = self.progress.silence(shard, batch.made, now);
            if silence > OVERDUE && batch.counted_edits > 0 && !is_strained {
                let edits = std::mem::take(&mut batch.counted_edits);
                self.window.used_edits -= edits;
                if is_live {
                    *self.overdue.entry(shard).or_default() += edits;
                }
            }
            let leader = self.node.route(shard).leader;
            if let Some(leader) = leader.filter(|_| age > OVERDUE) {
                self.node.peers().doubt(leader);
            }
            let is_unsent = |it: &NodeId| batch.sent_to != Some(*it);
            let has_lease =
                (leader.filter(is_unsent)).is_none_or(|it| self.node.may_propose(shard, it, age));
            if !has_lease {
                self.progress.note_disowned(shard, now);
            }
            let standing = Standing {
                shard,
                since: batch.proposed.unwrap_or(batch.made),
                trip: batch.proposed.map_or(Duration::ZERO, |_| trip),
                disk: Duration::from_millis(self.node.disk_ms.load(Relaxed)),
                leader,
                is_with_leader: leader.is_some() && batch.sent_to == leader,
            };
            let is_out_of_reach = || {
                let is_unserved = |it: &Ticket| self.reads.source.is_unserved(&it.group);
                let is_heard = |it| it == self.node.id() || self.node.peers().is_heard(it);
                !hears_majority(self.node, shard)
                    || !leader.is_none_or(is_heard)
                    || batch.tickets.first().is_some_and(is_unserved)
            };
            let reason = (self.progress).reason_to_give_up(standing, is_out_of_reach, now);
            if leader.is_none() && silence > OVERDUE && !is_strained {
                self.undecided.excuse(shard);
            }
            let before = self.by_shard.range((shard, 0)..(shard, id)).next_back();
            let follows = before.map(|(_, id)| *id);
            let is_kept = is_jammed || is_strained && silence <= BUSY_SILENCE;
            if let Some(why) = reason.filter(|_| !is_kept) {
                count!("proposals_given_up", batch.edits);
                if let Some(proposed) = batch.proposed {
                    self.progress.note_handed_back(id, proposed);
                }
                if leader.is_none() {
                    self.undecided.excuse(shard);
                }
                self.by_shard.remove(&(shard, id));
                given_up.push((id, why));
            } else if let Some(leader) = leader.filter(|_| !self.held.contains(&shard))
                && (batch.sent_to == Some(leader)
                    || has_lease
                        && batch.is_in_turn(follows, &just_sent)
                        && self.progress.has_room(shard, follows.is_none(), now)
                        && !(is_jammed && sent_edits >= JAMMED_EDITS))
            {
                sent_edits += batch.edits;
                if batch.sent_to == Some(leader) {
                    continue;
                }
                let screened = self.node.begin_screening(age);
                if batch.is_barred(&self.node.catalog()) {
                    // It was not when the node let the batch in.
                    self.by_shard.remove(&(shard, id));
                    given_up.push((id, Wait::Busy));
                } else {
                    batch.sent_to = Some(leader);
                    just_sent.insert(id);
                    batch.opening = self.node.peers().openings_to(leader);
                    count!("edits_proposed", batch.edits);
                    match self.tempo {
                        Tempo::Live => count!("commands_proposed.live"),
                        Tempo::Backlog => count!("commands_proposed.backlog"),
                    }
                    batch.proposed.get_or_insert(now);
                    let epoch = self.node.epoch();
                    let kept_for = batch.texts_kept_for(epoch);
                    let kept_until = kept_for.map(|it| self.readings.deadline(leader, it));
                    let runs = batch.tickets.iter();
                    let runs = runs
                        .map(|ticket| attest::to_propose(self.node, ticket))
                        .collect();
                    parcels.entry(leader).or_default().push(Proposal {
                        id,
                        shard,
                        gate: (id % self.id_step) as u16,
                        follows,
                        live: is_live,
                        attest: batch.tickets.iter().any(|it| it.to_attest.is_some()),
                        greedy_groups: batch.is_greedy.then(|| batch.group_count()),
                        epoch,
                        screened,
                        kept_until,
                        runs,
                    });
                }
            } else {
                batch.sent_to = None;
                self.held.insert(shard);
            }
        }
        self.first_new_id = self.next_id;

        for (id, why) in given_up {
            let delay_ms = match why {
                Wait::Busy => BUSY_DELAY_MS,
                _ => NO_MAJORITY_DELAY_MS,
            };
            let catalog = self.node.catalog();
            self.answer(id, courier, &[], |ticket| {
                suspension(ticket, &catalog).unwrap_or(retry(why, delay_ms))
            });
        }
        for (leader, proposals) in parcels {
            self.send(leader, proposals);
        }
    }

    fn send(&mut self, leader: NodeId, proposals: Vec<Proposal>) {
        /// After a failover there may be more than one parcel holds.
        const PARCEL_BYTES: usize = 4 << 20;

        let mut proposals = proposals.into_iter().peekable();
        let mut is_reachable = true;
        while proposals.peek().is_some() {
            let mut size_bytes = 0;
            let mut fits = |proposal: &Proposal| {
                let fits = size_bytes < PARCEL_BYTES;
                size_bytes += proposal.runs.iter().map(|run| run.len()).sum::<usize>();
                fits
            };
            let parcel = Proposals(std::iter::from_fn(|| proposals.next_if(&mut fits)).collect());
            is_reachable = is_reachable && self.node.peers().send(leader, &parcel).is_ok();
            for proposal in parcel.0.iter().filter(|_| !is_reachable) {
                self.batches
                    .entry(proposal.id)
                    .and_modify(|batch| batch.sent_to = None);
                self.held.insert(proposal.shard);
            }
        }
    }

    fn answer(
        &mut self,
        id: u64,
        courier: &mut Courier,
        added: &[Addition],
        mut outcome: impl FnMut(&Ticket) -> Outcome,
    ) {
        let Some(batch) = self.batches.remove(&id) else {
            return;
        };
        self.by_shard.remove(&(batch.shard, id));
        self.window.used_edits -= batch.counted_edits;
        if self.tempo == Tempo::Live
            && let Entry::Occupied(mut overdue) = self.overdue.entry(batch.shard)
        {
            *overdue.get_mut() -= batch.edits - batch.counted_edits;
            if *overdue.get() == 0 {
                overdue.remove();
            }
        }
        let decided = batch.tickets.into_iter().map(|ticket| {
            let outcome = outcome(&ticket);
            let proof = attest::prove(self.node, &ticket, &outcome, added);
            (ticket, outcome, proof)
        });
        self.announcements.answer(self.node, decided, courier);
    }
}

/// Whether most of a shard's voters are this node, or are heard by it.
fn hears_majority(node: &Node, shard: ShardId) -> bool {
    let (replicas, peers) = (node.voters_of(shard), node.peers());
    let others = replicas.iter().filter(|it| **it != node.id());
    let unheard = others.filter(|it| {
        peers.doubt(**it);
        !peers.is_heard(**it)
    });
    2 * unheard.count() < replicas.len()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn backlog_of(shard: ShardId) -> Batch {
        Batch {
            is_greedy: false,
            shard,
            tickets: Vec::new(),
            edits: 300,
            counted_edits: 0,
            made: Instant::now(),
            proposed: None,
            sent_to: None,
            opening: 0,
            was_out_of_turn: false,
            times_late: 0,
        }
    }

    #[test]
    fn a_batch_that_was_out_of_turn_goes_again_only_as_the_oldest_or_straight_behind_the_one_before()
     {
        let (mut batch, just_sent) = (backlog_of(ShardId(1)), HashSet::from_iter([2]));
        let goes = |it: &Batch| [None, Some(1), Some(2)].map(|id| it.is_in_turn(id, &just_sent));
        assert_eq!(goes(&batch), [true; 3]);
        batch.was_out_of_turn = true;
        assert_eq!(goes(&batch), [true, false, true]);
    }

    #[test]
    fn overdue_backlog_still_fills_its_shard() {
        let shard = ShardId(1);
        let backlog = backlog_of(shard);
        let mut rooms = HashMap::from_iter([(shard, 512)]);
        backlog.take_up(&mut rooms);
        assert_eq!(rooms[&shard], 212);
    }
}
