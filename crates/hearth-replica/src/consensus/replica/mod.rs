//! One node's part in one shard.
//!
//! The `raft` crate decides votes, appends and commits. It is never ticked: timing is per node, so
//! an idle shard does no work and sends no message of its own. Each file here adds one concern to
//! [`Replica`]. An input changes state and calls [`Replica::settle`]. Then, once for each poll,
//! [`Replica::advance`] turns all that changed into writes, messages and tasks.
//!
//! Three rules keep Raft's promises across crashes:
//! - Nothing is said in a term before that term and its vote are synced.
//! - Acknowledgments and votes wait until all of the replica's writes are synced. A leader's
//!   appends do not, but it counts itself towards a majority only for what it has synced.
//! - An item takes effect, as a command or a membership, only when committed and synced here.
//!   A command may be decided [sooner](early), but nobody sees that.

mod agreement;
mod custody;
mod early;
mod election;
mod epoch;
mod export;
mod feed;
mod fetch;
mod follow;
mod lead;
mod lineage;
mod membership;
mod pace;
mod proposals;
mod reads;
mod resume;
mod saved;
mod tally;
mod yielding;

use std::collections::{BTreeMap, VecDeque};

use hearth_store::ShardId;
use hearth_store::wal::{Change, Items};
use raft::eraftpb::{HardState, MessageType};
use raft::{Raft, StateRole};

use super::host::Host;
use super::log::{self, Log};
use super::members::{Members, ReplicaId};
use super::packet::{Body, RaftMessage};
use super::{Mark, ReplicaStatus, Report, Route};
use crate::NodeId;
use agreement::Agreement;
use custody::{Custody, Spare};
pub(super) use early::EarlyVote;
pub(super) use lead::HAND_OVER_MS;
pub(super) use lineage::Lineage;
pub(super) use saved::Floor;
use saved::Saved;

/// The most appends that a follower may have yet to acknowledge. Then items pile into larger ones.
const MAX_APPENDS_IN_FLIGHT: usize = 32;

/// The most former identities that a replica remembers, beside those that its log still names.
const MAX_FORMER: usize = 16;

/// A follower whose write-ahead log takes this long over one job leaves reads to others.
const HUNG_MS: u64 = 3_000;

pub(super) fn is_hung(host: &Host) -> bool {
    host.writer.busy_ms(host.now_ms) >= HUNG_MS
}

pub(super) struct Replica {
    shard: ShardId,
    raft: Raft<Log>,
    /// The membership in effect, which Raft's always matches.
    members: Members,
    /// The identities that were given up only because the files had been copied. As far as is
    /// known, this replica still holds all that they acknowledged.
    former: Vec<ReplicaId>,
    custody: Custody,
    /// The term of the state that was found at the start, if that is known.
    checkpoint_term: Option<u64>,
    /// Whether part of its state cannot be read.
    is_flawed: bool,
    /// The nodes that lack that part too, if they are all that can be asked.
    lacking: Vec<NodeId>,
    /// Whether it went on alone from an old disk. It is set aside under any sound leader.
    may_be_forked: bool,
    lineage: Lineage,
    /// The term of the last leader that was asked whether its log goes on from this one, and its answer.
    kinship: Option<(u64, lineage::Kinship)>,
    /// Whether the snapshot that is being fetched is from a leader that could not say.
    doubts_snapshot: bool,
    spare: Spare,
    /// The last item that the write-ahead log could not read. The log is compacted past it.
    unreadable_index: u64,
    /// Whether its state is fit to answer reads from.
    caught_up: bool,
    /// The term and vote that were last queued for the disk.
    saved_vote: (u64, u64),
    /// The commit index that was.
    saved_commit: u64,
    /// And the agreed index.
    saved_agreed: u64,
    /// And the results that it votes for.
    saved_results: Option<Mark>,
    must_save: bool,
    /// The job that makes that term and vote durable.
    vote_job: u64,
    /// The job that makes all of this replica's changes durable.
    write_job: u64,
    /// The job, last index and last term of each append that is not yet synced.
    unsynced: VecDeque<(u64, u64, u64)>,
    election: election::Election,
    /// Present exactly while Raft leads.
    lead: Option<lead::Lead>,
    proposals: proposals::Proposals,
    feed: feed::Feed,
    pace: pace::Pace,
    agreement: Agreement,
    early: early::Early,
    reads: reads::Reads,
    fetch: Option<fetch::Fetch>,
    exports: BTreeMap<NodeId, export::Export>,
    survey: resume::Survey,
}

impl Replica {
    /// A replica with an empty log and a new identity. The machine must hold nothing of the shard.
    pub(super) fn blank(host: &mut Host, shard: ShardId) -> Self {
        let saved = Saved::blank(ReplicaId::fresh(host.node, &mut host.rng));
        let mut replica = Self::new(host, shard, &saved, Log::default(), 0);
        Self::erase_items(host, shard);
        replica.save(host);
        replica.vote_job = replica.write_job;
        replica
    }

    #[expect(clippy::expect_used, reason = "the settings are valid")]
    fn new(host: &mut Host, shard: ShardId, saved: &Saved, log: Log, flushed: u64) -> Self {
        let config = raft::Config {
            id: saved.id.0,
            pre_vote: true,
            // With no ticks, this means only that a replica with a leader ignores candidates.
            check_quorum: true,
            // Notices carry the commit index, and need no answer.
            skip_bcast_commit: true,
            max_size_per_msg: host.config.batch_bytes as u64,
            max_inflight_msgs: MAX_APPENDS_IN_FLIGHT,
            ..raft::Config::default()
        };
        let base_index = log.base().index;
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let mut raft = Raft::new(&config, log, &logger).expect("the settings are valid");
        raft.load_state(&HardState {
            term: saved.term,
            vote: saved.vote,
            commit: saved.commit,
            ..HardState::default()
        });
        let agreement = match shard {
            ShardId::CATALOG => Agreement::default(),
            _ => Agreement::found(
                flushed,
                saved.agreed.unwrap_or(flushed),
                saved.promise,
                None,
            ),
        };
        let mut replica = Self {
            shard,
            raft,
            members: Members::default(),
            former: saved.former.clone(),
            custody: Custody::Whole,
            checkpoint_term: None,
            is_flawed: false,
            lacking: Vec::new(),
            may_be_forked: saved.may_be_forked,
            lineage: Lineage::default(),
            kinship: None,
            doubts_snapshot: false,
            spare: Spare::Unknown,
            unreadable_index: 0,
            caught_up: false,
            saved_vote: (saved.term, saved.vote),
            saved_commit: saved.commit,
            saved_agreed: agreement.tally.agreed,
            saved_results: None,
            must_save: false,
            vote_job: 0,
            write_job: 0,
            unsynced: VecDeque::new(),
            election: election::Election::default(),
            lead: None,
            proposals: proposals::Proposals::default(),
            feed: feed::Feed::new(flushed, base_index),
            pace: pace::Pace::default(),
            agreement,
            early: early::Early::default(),
            reads: reads::Reads::default(),
            fetch: None,
            exports: BTreeMap::new(),
            survey: resume::Survey::default(),
        };
        replica.settle(host);
        replica.caught_up = replica.members.votes(replica.id());
        replica
    }

    /// Gives up this replica's identity, as its disk may have forgotten something. It keeps its
    /// log, which is a true if old one, and so has less to fetch as a learner. `lost` says
    /// that it is known to have forgotten something.
    pub(super) fn renew(&mut self, host: &mut Host, lost: bool) {
        let ids = [self.id()]
            .into_iter()
            .chain(std::mem::take(&mut self.former));
        let is_member = |id| {
            self.possible_members()
                .any(|m| m.all().any(|member| member == id))
        };
        let kept = ids
            .enumerate()
            .filter(|(age, id)| !lost && (*age < MAX_FORMER || is_member(*id)));
        self.former = kept.map(|(_, id)| id).collect();
        self.raft.id = ReplicaId::fresh(host.node, &mut host.rng).0;
        self.raft.msgs.clear();
        self.step_down();
        self.raft.post_conf_change();
        assert!(!self.raft.promotable(), "a new identity is no voter");
        self.caught_up = false;
        self.survey = resume::Survey::default();
        self.settle(host);
        self.save(host);
        self.vote_job = self.write_job;
    }

    /// Ends this replica: answers all who wait on it, and removes it from the write-ahead log.
    pub(super) fn remove(mut self, host: &mut Host) {
        self.abandon_proposals(host, 0);
        self.abandon_reads(host);
        self.end_exports(host, |_| true);
        self.feed.skip_to(host, u64::MAX, u64::MAX);
        Self::erase(host, self.shard);
    }

    pub(super) fn id(&self) -> ReplicaId {
        ReplicaId(self.raft.id)
    }

    fn log(&self) -> &Log {
        self.raft.store()
    }

    /// The last index that is both committed and synced here.
    fn effective_index(&self) -> u64 {
        self.raft.raft_log.applied
    }

    fn leader(&self) -> Option<NodeId> {
        (self.raft.leader_id != 0).then(|| ReplicaId(self.raft.leader_id).node())
    }

    fn step_down(&mut self) {
        let vote = self.raft.vote;
        self.raft.become_follower(self.raft.term, 0);
        assert_eq!(self.raft.vote, vote, "a vote lasts as long as its term");
    }

    pub(super) fn receive(&mut self, host: &mut Host, from: NodeId, body: Body) {
        if !self.admits(host, &body) {
            return;
        }
        match body {
            Body::Raft(message) => self.on_raft(host, from, message),
            Body::Notice(notice) => self.on_notice(host, notice),
            Body::Resigned(term) if term == self.raft.term => self.on_peer_gone(host, from),
            Body::Identity(id) if id.node() == from && id.0 != 0 => self.on_identity(id),
            Body::Resigned(_) | Body::Identity(_) => {}
            Body::Read(request) => self.on_read(host, from, request),
            Body::Confirmed { read, term, index } => self.on_confirmed(from, read, term, index),
            Body::Fetch {
                transfer,
                number,
                vote,
            } => self.on_fetch(host, from, (transfer, number), vote),
            Body::Results(results) => self.on_results(host, from, &results),
            Body::EarlyVote(vote) => self.on_early_vote(from, vote),
            Body::Chunk(chunk) => self.on_chunk(host, *chunk),
            Body::NoChunk(transfer) => self.on_no_chunk(transfer),
            Body::Survey(question) => self.on_survey(host, from, question),
            Body::Claim {
                asker,
                round,
                claim,
            } => self.on_claim(host, from, asker, round, claim),
            Body::AskTerm { term, index } => self.on_ask_term(host, from, term, index),
            Body::TermAt { term, index, found } => self.on_term_at(host, term, index, found),
        }
        self.settle(host);
    }

    /// Whether nothing waits for this report, so that it gives [`Replica::advance`] nothing to do.
    pub(super) fn is_routine(&self, report: &Report) -> bool {
        matches!(report, Report::Applied(_) | Report::Shown(_))
            && self.caught_up
            && self.agreement.is_readable()
            && self.feed.given_index >= self.effective_index()
    }

    pub(super) fn report(&mut self, host: &mut Host, report: Report) {
        // The catalog is stored in the write-ahead log, which may have another disk.
        if matches!(report, Report::Flushed(_) | Report::Discarded)
            && self.shard != ShardId::CATALOG
        {
            host.stored_ms = host.now_ms;
        }
        match report {
            Report::Applied(index) => self.feed.on_applied(host, index),
            Report::Reached(mark) => self.on_reached(mark),
            Report::Shown(index) => self.agreement.shown = index,
            Report::Flushed(index) => self.feed.flushed_index = self.feed.flushed_index.max(index),
            Report::Exported {
                export,
                index,
                chunk,
                last,
            } => self.on_exported(host, export, index, chunk, last),
            Report::Imported { next } => self.on_imported(host, next),
            Report::Forked => self.on_contradicted(host),
            Report::Damaged => self.on_damaged(host),
            Report::Flawed(is_flawed) => {
                self.is_flawed = is_flawed;
                self.lacking.clear();
                self.fail_exports(host);
            }
            Report::Lacking(nodes) => self.lacking = nodes,
            Report::Weighed(gain_bytes) => self.spare = Spare::Bytes(gain_bytes),
            Report::Mended => self.on_mended(host),
            Report::WrittenOff => self.on_written_off(host),
            Report::Reopened(index) => self.on_reopened(host, index),
            Report::Discarded => self.on_cleared(host),
        }
    }

    /// Whether it must hear of the next job that is synced.
    pub(super) fn awaits_sync(&self) -> bool {
        !self.unsynced.is_empty()
            || self.agreement.awaits_sync()
            || self.early.awaits_sync()
            || self.fetch.is_some()
            || self.survey.is_open()
    }

    /// Notes that a job is synced.
    pub(super) fn on_synced(&mut self, host: &mut Host) {
        self.agreement.on_synced(host);
        let waits = !self.unsynced.is_empty();
        while let Some((_, index, term)) = self
            .unsynced
            .pop_front_if(|(job, ..)| host.writer.is_synced(*job))
        {
            self.raft.on_persist_entries(index, term);
        }
        if waits {
            self.settle(host);
        }
    }

    /// Puts items that were read back from disk to use.
    pub(super) fn on_loaded(&mut self, host: &mut Host, items: Items) {
        self.pack(host, &items);
        self.raft.mut_store().lent = Some(items);
        self.send_lent_items(host);
        self.feed_machine(host);
        self.raft.mut_store().lent = None;
    }

    /// The work of each heartbeat.
    pub(super) fn beat(&mut self, host: &mut Host) {
        // After a restart with no majority, a replica answers from what it knows to be committed.
        self.must_save |= self.saved_commit < self.raft.raft_log.committed;
        self.feed.watch_lag(self.raft.raft_log.committed, host);
        self.watch_halt(host);
        self.drop_unreadable(host);
        self.watch_leader(host);
        self.beat_as_leader(host);
        self.beat_agreement(host);
        self.beat_reads(host);
        self.beat_fetch(host);
        self.beat_yielding(host);
        self.beat_exports(host);
        self.beat_survey(host);
        self.settle(host);
    }

    /// Brings everything in line with Raft's state.
    fn settle(&mut self, host: &mut Host) {
        self.store_new_items(host);
        self.track_leading(host);
        let log = &self.raft.raft_log;
        let effective_index = log.committed.min(log.persisted);
        if effective_index > log.applied {
            self.raft.commit_apply(effective_index);
        }
        if self.adopt_members() {
            self.must_save = true;
            // A new membership can commit more, or end this replica's lead.
            return self.settle(host);
        }
        if self.saved_vote != (self.raft.term, self.raft.vote) {
            self.save(host);
            self.vote_job = self.write_job;
            self.await_election(host);
        }
        self.track_leader(host);
    }

    fn store_new_items(&mut self, host: &mut Host) {
        let snapshot = &self.raft.raft_log.unstable.snapshot;
        assert!(snapshot.is_none(), "snapshots never pass through Raft");
        let entries = self.raft.raft_log.unstable_entries();
        let (Some(first), Some(last)) = (entries.first(), entries.last()) else {
            return;
        };
        let (first_index, index, term) = (first.index, last.index, last.term);
        let items: Vec<_> = entries.iter().map(log::to_item).collect();
        self.raft.mut_store().append(first_index, &items);
        self.raft.raft_log.stable_entries(index, term);
        self.write_job = host.writer.push(Change::Append(Items {
            shard: self.shard,
            first_index,
            items,
        }));
        // What is queued for an index that was just replaced says nothing of the new item there.
        self.unsynced.retain(|(_, index, _)| *index < first_index);
        self.unsynced.push_back((self.write_job, index, term));
        // The commit index goes with every append, so that after a restart the membership in
        // effect is at most one behind the newest in the log.
        self.must_save = true;
    }

    /// Acts on all that has changed since the last poll.
    pub(super) fn advance(&mut self, host: &mut Host) {
        self.keep_to_epoch(host);
        self.advance_fetch(host);
        self.advance_survey(host);
        self.reconcile_members(host);
        self.append_proposals(host);
        self.settle(host);
        self.feed_machine(host);
        self.advance_reads(host);
        self.note_caught_up();
        if self.must_save {
            self.save(host);
        } else if self.agreement.has_new_vote() || self.early.has_news {
            self.save_results(host);
        }
        self.send_raft_messages(host);
        self.send_early_vote(host);
        self.announce_commits(host);
        self.load_for_followers(host);
        self.evict(host);
    }

    fn send_raft_messages(&mut self, host: &mut Host) {
        use MessageType::{MsgAppend, MsgHeartbeat, MsgHeartbeatResponse, MsgTimeoutNow};
        for message in std::mem::take(&mut self.raft.msgs) {
            self.note_sent(host, &message);
            let job = match message.msg_type {
                MsgAppend | MsgHeartbeat | MsgTimeoutNow => self.vote_job,
                // It confirms a read, for which only the term matters.
                MsgHeartbeatResponse if !message.context.is_empty() => self.vote_job,
                // Any other answer to a heartbeat that passed the answer to an append would have the
                // leader send that append again.
                _ => self.write_job,
            };
            if let Some(message) = RaftMessage::from_raft(message)
                && !self.is_given_up(message.to)
            {
                host.send_after(job, message.to.node(), self.shard, Body::Raft(message));
            }
        }
    }

    /// Whether it holds a vote or an item, and so has something to forget.
    pub(super) fn has_acted(&self) -> bool {
        self.raft.vote != 0 || self.log().last() > 0
    }

    pub(super) fn is_leading(&self) -> bool {
        self.raft.state == StateRole::Leader
    }

    pub(super) fn cache_bytes(&self) -> usize {
        self.log().cache_bytes()
    }

    /// Whether its leader has told of items that it does not have.
    pub(super) fn lacks_items(&self) -> bool {
        self.election.leader_last > self.log().last()
    }

    pub(super) fn route(&self, host: &Host) -> Route {
        // It then acknowledges nothing, and so does not hear of what is committed.
        let is_stopped = is_hung(host) || host.is_disk_full() && self.lacks_items();
        Route {
            leader: self.leader(),
            answers: host.vouched
                && self.caught_up
                && self.agreement.is_readable()
                && self.custody == Custody::Whole
                && self.is_in_epoch(host)
                && self.fetch.is_none(),
            lags: (self.feed.lags || is_stopped) && self.leader().is_some() && !self.is_leading(),
            waits_for_room: self.lacks_room(host) && (self.lacks_items() || self.lacks_state()),
        }
    }

    /// Whether its present identity is one of the shard's, with or without a vote.
    pub(super) fn is_member(&self) -> bool {
        self.members.all().any(|id| id == self.id())
    }

    /// Whether `node` has a vote in any membership that is, or may come to be, in effect.
    pub(super) fn may_vote_on(&self, node: NodeId) -> bool {
        (self.possible_members()).any(|it| it.all_voters().any(|id| id.node() == node))
    }

    pub(super) fn voters(&self) -> impl Iterator<Item = NodeId> {
        self.members.voters.iter().map(|id| id.node())
    }

    pub(super) fn status(&self) -> ReplicaStatus {
        let members = &self.members;
        let voters: Vec<NodeId> = self.voters().collect();
        let placed = &members.placement.nodes;
        ReplicaStatus {
            term: self.raft.term,
            epoch: self.epoch(),
            first_index: self.log().base().index + 1,
            last_index: self.log().last(),
            commit_index: self.raft.raft_log.committed,
            task_index: (self.log().position(self.raft.raft_log.committed))
                .map_or(0, |at| at.task_index),
            flushed_index: self.feed.flushed_index,
            votes: members.votes(self.id()),
            settled: members.outgoing.is_empty()
                && voters.len() == placed.len()
                && voters.iter().all(|node| placed.contains(node))
                && !members
                    .learners
                    .iter()
                    .any(|id| placed.contains(&id.node())),
            voters,
            disputed: self.agreement.is_alarming,
            placement_version: members.placement.version,
        }
    }
}
