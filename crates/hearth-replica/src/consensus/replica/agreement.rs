//! Showing a command's results only once a majority has reached the same.
//!
//! Raft gives every replica the same commands, but a bug or a bad memory can still make one decide
//! them differently. So the machine keeps all that it applies from everyone, until it is told here
//! to [show](Task::Show) it. A checkpoint waits for that too, so that what is stored, proved and
//! sent as a snapshot is agreed.
//!
//! A replica that is too far behind for anyone to remember its marks stores its results unchecked.
//! It then answers nothing, even after a restart, until a later mark bears them all out.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hearth_store::ShardId;

use super::tally::Tally;
use super::{Custody, Replica};
use crate::NodeId;
use crate::consensus::host::Host;
use crate::consensus::members::ReplicaId;
use crate::consensus::packet::{Ailment, Body, Fitness, Results};
use crate::consensus::{Mark, Task};

/// The most commands that wait to be shown. The machine keeps what each has overwritten.
const MAX_UNSHOWN: usize = 512;
/// A replica is stuck once none of its results has been agreed for this long, beyond what slow disks take.
const STUCK_MS: u64 = 2_000;
/// The operator is told of a leader that is stuck for this long, whatever the cause.
const ALARM_MS: u64 = 10_000;
/// This is long enough for peers to have mended their bad blocks from this copy.
const MENDING_MS: u64 = 15_000;
/// A peer that has asked for a snapshot counts as needing one for this long.
const NEEDY_MS: u64 = 2_000;

#[derive(Default)]
pub(super) struct Agreement {
    pub(super) tally: Tally,
    /// The last index whose mark the machine has been asked for.
    given: u64,
    /// The commands that it has been given, and not told to show.
    unshown: VecDeque<u64>,
    /// The last index that it has been told is agreed.
    pub(super) told: u64,
    /// The last that it has said it shows.
    pub(super) shown: u64,
    /// Its state is of no use to anyone until this index is agreed.
    pub(super) unchecked: u64,
    /// The job and the index of each vote that is on its way to the disk.
    storing: VecDeque<(u64, u64)>,
    /// The newest mark and the agreed index, as last announced.
    announced: (u64, u64),
    /// The last mark that peers were asked about ahead of a heartbeat.
    asked: u64,
    /// The agreed index while more waits, and the first heartbeat that found it so.
    waiting: Option<(u64, u64)>,
    pub(super) is_stuck: bool,
    /// Whether it is stuck because replicas differ.
    pub(super) is_disputed: bool,
    /// Whether the operator is being told that it is stuck.
    pub(super) is_alarming: bool,
    /// The peer that it has [given way](super::yielding) to, while its own state is still fit to go on from.
    pub(super) yields_to: Option<NodeId>,
    /// When each peer last asked for a snapshot, and its last vote then.
    needy: BTreeMap<NodeId, (u64, Option<Mark>)>,
}

impl Agreement {
    /// Of a state that was found flushed at `flushed`, and known to be agreed up to `agreed`.
    pub(super) fn found(
        flushed: u64,
        agreed: u64,
        promise: Option<Mark>,
        vote: Option<Mark>,
    ) -> Self {
        Self {
            tally: Tally::new(agreed.min(flushed), flushed, promise, vote),
            unchecked: flushed,
            ..Self::default()
        }
    }

    /// Of a snapshot.
    pub(super) fn imported(flushed: u64, vote: Option<Mark>) -> Self {
        Self {
            tally: Tally::new(flushed, flushed, None, vote),
            told: flushed,
            shown: flushed,
            ..Self::default()
        }
    }

    /// Whether it has results that it cannot vote for until it is saved again.
    pub(super) fn has_new_vote(&self) -> bool {
        let queued = self
            .storing
            .back()
            .map_or(0, |it| it.1)
            .max(self.tally.stored);
        self.tally.storable() > queued.max(self.tally.agreed)
    }

    /// Notes that `job` will store its last vote.
    pub(super) fn note_saved(&mut self, job: u64) {
        if self.has_new_vote() {
            self.storing.pop_back_if(|it| it.0 == job);
            self.storing.push_back((job, self.tally.storable()));
        }
    }

    /// Takes over a vote that `job` stores, for a command that is now committed. Its leader may know of it already.
    pub(super) fn note_early_vote(
        &mut self,
        host: &Host,
        (job, index): (u64, u64),
        is_known: bool,
    ) {
        match host.writer.is_synced(job) {
            true => self.tally.stored = index,
            false => self.storing.push_back((job, index)),
        }
        if is_known {
            self.announced.0 = index;
        }
    }

    pub(super) fn awaits_sync(&self) -> bool {
        !self.storing.is_empty()
    }

    pub(super) fn on_synced(&mut self, host: &Host) {
        while let Some((_, index)) = self.storing.pop_front_if(|it| host.writer.is_synced(it.0)) {
            self.tally.stored = self.tally.stored.max(index);
        }
    }

    pub(super) fn note_command(&mut self, index: u64) {
        self.given = index;
        self.unshown.push_back(index);
    }

    pub(super) fn is_full(&self) -> bool {
        self.unshown.len() >= MAX_UNSHOWN
    }

    /// Whether the machine lets its state be read.
    pub(super) fn is_readable(&self) -> bool {
        self.shown >= self.unchecked
    }

    /// Whether the machine has been told to show all that it was given up to `index`.
    pub(super) fn covers(&self, index: u64) -> bool {
        self.told >= self.unchecked && self.unshown.front().is_none_or(|first| *first > index)
    }

    /// The index that readers see, if the machine has been given more.
    pub(super) fn hidden_after(&self) -> Option<u64> {
        (self.shown < self.given.max(self.unchecked)).then_some(self.shown)
    }
}

impl Replica {
    /// The catalog gives no verdicts, and is compared only by its checkpoints.
    pub(super) fn needs_agreement(&self) -> bool {
        self.shard != ShardId::CATALOG
    }

    pub(in crate::consensus) fn is_disputed(&self) -> bool {
        self.agreement.is_disputed
    }

    fn has_results(&self) -> bool {
        self.needs_agreement() && self.custody == Custody::Whole && self.fetch.is_none()
    }

    pub(super) fn on_results(&mut self, host: &mut Host, from: NodeId, results: &Results) {
        if !self.has_results() {
            return;
        }
        let tally = &mut self.agreement.tally;
        tally.hear(from, results);
        if results.asks.is_some()
            && let Some(answer) = tally.tell(self.raft.term, results.asks, false)
        {
            host.send(from, self.shard, Body::Results(answer));
        }
    }

    /// Acts on the marks that have come, and passes on its own.
    pub(super) fn advance_agreement(&mut self, host: &mut Host) {
        if !self.has_results() {
            return;
        }
        let is_fit = host.fitness > Fitness::Unfit && self.ailment().is_none();
        let (agreement, index) = (&mut self.agreement, self.feed.flushed_index);
        if agreement.given < index {
            agreement.given = index;
            host.output.tasks.push((self.shard, Task::Sum { index }));
        }
        let tally = &mut agreement.tally;
        tally.count(host.node, &self.members);
        let has_waited = (agreement.waiting).is_some_and(|(_, ms)| host.now_ms - ms >= MENDING_MS);
        // Had they been mended from this copy meanwhile, they would have taken up that group.
        let has_more = has_waited && tally.has_more();
        tally.prevails = has_more && is_fit;
        if tally.is_outvoted() {
            tracing::error!(
                shard = %self.shard,
                "this node decided a command differently from the majority; it told nobody, and \
                 its copy will be rebuilt from the others"
            );
            self.void_votes();
            return self.on_damaged(host);
        }
        if tally.is_promise_lost(host.node, &self.members) {
            tracing::error!(shard = %self.shard, "after a restart, no replica decides the log as it did before");
            return self.on_contradicted(host);
        }
        let news = (tally.tellable(), tally.agreed);
        if self.yield_if_due(host) {
            return;
        }
        let before = std::mem::replace(&mut self.agreement.announced, news);
        self.show_agreed(host);
        // Of three, a follower and its leader are a majority, so the leader's mark is all it needs.
        let is_awaited = self.is_leading() && self.members.all().count() > 3;
        if news.0 > before.0 || news.1 > before.1 && is_awaited {
            self.announce_results(host, false);
        }
    }

    /// Gives up results that the shard will not go on from.
    pub(super) fn void_votes(&mut self) {
        (self.agreement.tally.is_void, self.must_save) = (true, true);
        self.early.forget_votes();
    }

    fn show_agreed(&mut self, host: &mut Host) {
        let index = self.agreement.tally.agreed;
        if self.agreement.told < index {
            self.agreement.told = index;
            self.show(host, index, true);
        }
    }

    /// Has the machine let go of each command up to `last`, which need not be one itself.
    fn show(&mut self, host: &mut Host, last: u64, is_agreed: bool) {
        loop {
            let next = self.agreement.unshown.pop_front_if(|it| *it <= last);
            let index = next.unwrap_or(last);
            let task = Task::Show {
                index,
                token: self.proposals.take(host, index),
                is_agreed,
            };
            host.output.tasks.push((self.shard, task));
            if index == last {
                return;
            }
        }
    }

    /// A follower tells only its leader, unless it `asks` for marks in return.
    fn announce_results(&self, host: &mut Host, asks: bool) {
        let Some(results) = self.agreement.tally.tell(self.raft.term, None, asks) else {
            return;
        };
        let all = self.members.all().filter(|_| asks || self.is_leading());
        let mut nodes = BTreeSet::from_iter(all.map(|id| id.node()).chain(self.leader()));
        nodes.remove(&host.node);
        for node in nodes {
            host.send(node, self.shard, Body::Results(results.clone()));
        }
    }

    /// Ends the wait of all that the machine was given, if that is agreed or cannot be checked yet.
    /// Says whether it did.
    pub(super) fn conclude(&mut self, host: &mut Host) -> bool {
        let (given, tally) = (self.agreement.given, &self.agreement.tally);
        if tally.agreed >= given {
            return true;
        }
        if tally.reached() < given {
            return false;
        }
        if tally.must_go_further() || self.is_past_checking(host) {
            self.agreement.unchecked = given;
            self.abandon_proposals(host, 0);
            self.show(host, given, false);
            return true;
        }
        if self.agreement.asked < given && tally.is_behind() {
            self.agreement.asked = given;
            self.announce_results(host, true);
        }
        false
    }

    /// A checkpoint has no result of its own, so it is agreed if all before it is.
    pub(super) fn note_checkpoint(&mut self, host: &mut Host, index: u64) {
        let agreement = &mut self.agreement;
        if agreement.tally.agreed >= std::mem::replace(&mut agreement.given, index) {
            agreement.tally.agreed = index;
            self.must_save = true;
            self.show_agreed(host);
        }
    }

    /// Whether so many voters need this copy that the rest could never make a majority for it.
    ///
    /// If none in reach has this copy's bad blocks, an absent voter is not waited for. That is safe if a
    /// majority has voted for no other results, since then nobody was told any.
    fn is_past_checking(&self, host: &Host) -> bool {
        let Agreement { needy, tally, .. } = &self.agreement;
        let asking = |node| needy.get(&node).filter(|it| host.now_ms - it.0 < NEEDY_MS);
        let defers = |node| {
            self.lacking.contains(&node) && asking(node).is_some_and(|it| tally.bears_out(it.1))
        };
        let is_unopposed = !tally.abstains()
            && (self.members)
                .has_majority(|id| id == self.id() || defers(id.node()) && !self.is_given_up(id));
        let is_needy = |node| {
            host.is_present(node) && host.ailment(node, self.shard) == Some(Ailment::Stateless)
                || asking(node).is_some()
                || is_unopposed && !host.is_present(node)
        };
        // One that has lost its disk asks only once it is a member again, which may take this snapshot.
        let is_lost = |id| self.is_given_up(id) && !self.agreement.is_disputed;
        let may_agree = |id: ReplicaId| !is_needy(id.node()) && !is_lost(id);
        self.agreement.is_stuck && !self.members.has_majority(may_agree)
    }

    /// Whether `peer`, which asks for a snapshot, may have one.
    pub(super) fn may_export(&mut self, host: &Host, peer: NodeId, vote: Option<Mark>) -> bool {
        self.agreement.needy.insert(peer, (host.now_ms, vote));
        self.agreement.tally.agreed >= self.agreement.unchecked || self.is_past_checking(host)
    }

    pub(super) fn beat_agreement(&mut self, host: &mut Host) {
        let has_results = self.has_results();
        let exchange_ms = (self.agreement.waiting).map_or(0, |_| self.exchange_ms(host));
        let (agreement, now_ms) = (&mut self.agreement, host.now_ms);
        let agreed = agreement.tally.agreed;
        self.must_save |= self.saved_agreed < agreed;
        let since = agreement.waiting.filter(|(index, _)| *index == agreed);
        let waits = has_results && agreement.tally.reached() > agreed;
        agreement.waiting = waits.then(|| since.unwrap_or((agreed, now_ms)));
        let waited_ms = (agreement.waiting).map_or(0, |(_, ms)| now_ms - ms);
        let late_ms = waited_ms.saturating_sub(exchange_ms);
        agreement.is_stuck = late_ms >= STUCK_MS;
        let is_disputed = agreement.is_stuck && agreement.tally.is_disputed();
        if is_disputed && !agreement.is_disputed {
            tracing::error!(
                shard = %self.shard,
                "replicas decided a command differently, and no version has a majority; the \
                 shard's writes wait and its reads are stale until its other nodes are back"
            );
        }
        let is_deserted = self.lead.is_some() && late_ms >= ALARM_MS;
        if is_deserted && !is_disputed && !agreement.is_alarming {
            tracing::error!(
                shard = %self.shard,
                "too few replicas can apply commands to make a majority; the shard's writes wait \
                 until its other nodes are back or mended"
            );
        }
        agreement.is_disputed = is_disputed;
        agreement.is_alarming = is_disputed || is_deserted;
        if is_disputed || agreement.is_stuck && !self.is_leading() {
            self.abandon_proposals(host, 0);
        }
        if waits {
            self.announce_results(host, true);
        }
    }
}
