//! When to campaign.
//!
//! A follower drops its leader when their link closes, or after a silence. Until it does, it
//! ignores candidates, and every campaign opens with a pre-vote, so one node's doubt deposes
//! nobody. Successors stand in the order of the placement, so that they seldom split the vote.
//!
//! Over slow lines each wait also lasts some round trips, or candidates would give up before their
//! votes came back. Those are measured while it lasts, so a line that is mended costs no more time.
//! A vote is synced before it is sent, so a candidate also waits for the disks of its majority.

use raft::StateRole;
use raft::eraftpb::{Message, MessageType};
use rand::Rng;

use super::Replica;
use crate::NodeId;
use crate::consensus::config::{BEAT_MS, SILENCE_MS};
use crate::consensus::host::Host;
use crate::consensus::members::ReplicaId;
use crate::consensus::packet::Fitness;
use crate::consensus::trips::delay_ms;

/// The first successor waits this long, for the others to notice too.
const FIRST_TURN_MS: u64 = 10;
/// The time between one successor's turn and the next's.
const TURN_MS: u64 = 50;
/// The least time between one replica's pre-votes.
const RETRY_MS: u64 = 100;
/// The least time that a new term gets to produce a leader.
const TERM_MS: u64 = 150;
/// An unfit node, or a copy that is not sound, lets the others go first by this much.
const UNFIT_DELAY_MS: u64 = 500;
/// So does a replica that has much left to apply, and could give no verdict until it had.
const LAGGING_DELAY_MS: u64 = 150;
/// A leader that gives way stays out of elections for this long, which is enough for a survey.
const ABSTAIN_MS: u64 = 15_000;

#[derive(Default)]
pub(super) struct Election {
    /// It does not campaign before this, unless there has been a leader since.
    abstains_until_ms: u64,
    /// Whether that is to leave time for a survey, which no news of its peers makes needless.
    awaits_survey: bool,
    /// When the leader was last heard from.
    pub(super) heard_ms: u64,
    /// The index of its last item, as it last said.
    pub(super) leader_last: u64,
    /// Since when there has been no leader.
    pub(super) vacant_since_ms: Option<u64>,
    /// When to campaign over quick lines. Set exactly while there is no leader.
    campaign_ms: Option<u64>,
    /// How many round trips to a majority it waits beyond that, in hundredths.
    trips_percent: u64,
    /// The node whose pre-vote made this replica a candidate. A nearer one may be unable to vote.
    pub(super) backer: Option<NodeId>,
    /// The terms that have begun since there was one.
    terms: u64,
    /// The term and leader as last seen.
    seen: (u64, u64),
}

fn request_wake(host: &mut Host, at_ms: u64) {
    host.campaign_ms = Some(host.campaign_ms.map_or(at_ms, |other| other.min(at_ms)));
}

impl Replica {
    /// Keeps the timers in step with whether there is a leader.
    pub(super) fn track_leader(&mut self, host: &mut Host) {
        let seen = (self.raft.term, self.raft.leader_id);
        if self.leader().is_none() {
            self.election.vacant_since_ms.get_or_insert(host.now_ms);
            if self.election.campaign_ms.is_none() {
                self.await_election(host);
            }
        } else if self.election.seen != seen || self.election.campaign_ms.is_some() {
            self.election = Election {
                heard_ms: host.now_ms,
                seen,
                ..Election::default()
            };
            self.reads.ask_again();
        }
    }

    /// Leaves time for an election that is under way: more on slow disks or lines, and after failures.
    pub(super) fn await_election(&mut self, host: &mut Host) {
        if self.leader().is_none() {
            let wait_ms = TERM_MS * (1 + self.election.terms.min(16) / 2)
                + (3 * host.writer.took_ms.min(SILENCE_MS)).max(self.exchange_ms(host));
            self.election.terms += 1;
            let extra_ms = host.rng.random_range(0..wait_ms);
            // The votes take one trip. After a split vote, the next candidates must be half a trip apart.
            self.campaign_in(host, wait_ms + extra_ms, 150 + 300 * extra_ms / wait_ms);
        }
    }

    pub(super) fn abstain(&mut self, host: &Host, awaits_survey: bool) {
        self.election.awaits_survey = awaits_survey;
        self.election.abstains_until_ms = host.now_ms + ABSTAIN_MS;
    }

    /// Drops a leader that has gone silent.
    pub(super) fn watch_leader(&mut self, host: &mut Host) {
        if let Some(leader) = self.leader()
            && !self.is_leading()
            && (host.peers).silent_ms(leader, self.election.heard_ms, host.now_ms) >= SILENCE_MS
        {
            self.on_peer_gone(host, leader);
        }
    }

    /// Acts on the news that `peer` has closed its link, restarted or gone silent.
    pub(in crate::consensus) fn on_peer_gone(&mut self, host: &mut Host, peer: NodeId) {
        self.void_word_for(peer);
        match self.is_leading() {
            true => self.probe(peer),
            false => self.drop_leader(host, peer),
        }
    }

    /// Ceases to follow `peer`, if that is the leader.
    pub(in crate::consensus) fn drop_leader(&mut self, host: &mut Host, peer: NodeId) {
        if self.leader() == Some(peer) {
            self.raft.leader_id = 0;
            self.election.vacant_since_ms = Some(host.now_ms);
            self.take_turn(host, Some(peer));
        }
    }

    /// Campaigns soon, after the nodes before this one in the placement, apart from `gone`.
    pub(in crate::consensus) fn take_turn(&mut self, host: &mut Host, gone: Option<NodeId>) {
        if self.leader().is_none() {
            let nodes = self.members.placement.nodes.iter();
            let before = nodes.take_while(|node| **node != host.node);
            let turn = before.filter(|node| Some(**node) != gone).count() as u64;
            let wait_ms = FIRST_TURN_MS + turn * TURN_MS + self.disk_wait_ms(host, gone);
            self.campaign_in(host, wait_ms, 100 * turn);
        }
    }

    fn campaign_in(&mut self, host: &mut Host, mut wait_ms: u64, trips_percent: u64) {
        if host.fitness == Fitness::Unfit || self.ailment().is_some() {
            wait_ms += UNFIT_DELAY_MS;
        } else if self.feed.lags {
            wait_ms += LAGGING_DELAY_MS;
        }
        self.election.campaign_ms = Some(host.now_ms + wait_ms);
        self.election.trips_percent = trips_percent;
        request_wake(host, host.now_ms + wait_ms);
    }

    /// The least time that is enough for a majority, if one has any.
    fn majority_ms(&self, takes_ms: impl Fn(NodeId) -> Option<u64>) -> Option<u64> {
        let took_ms = |id: ReplicaId| takes_ms(id.node());
        let is_enough = |limit_ms: &u64| {
            (self.members).has_majority(|id| took_ms(id).is_some_and(|ms| ms <= *limit_ms))
        };
        let times_ms = self.members.all_voters().filter_map(took_ms);
        times_ms.filter(is_enough).min()
    }

    /// The round trip within which this replica hears from a majority, if one is present.
    pub(super) fn majority_trip_ms(&self, host: &Host) -> Option<u64> {
        self.majority_ms(|node| host.trip_ms(node))
    }

    /// How long a question and its answer wait for this node's disk, or for the slowest that a majority needs.
    pub(super) fn exchange_ms(&self, host: &Host) -> u64 {
        let majority_ms = self.majority_ms(|node| host.exchange_ms(node));
        majority_ms.unwrap_or(0).max(host.writer.exchange_ms())
    }

    /// How long this node lets a voter go first whose disk is over twice as quick. Their votes would
    /// otherwise cross while this one's is being synced.
    fn disk_wait_ms(&self, host: &Host, gone: Option<NodeId>) -> u64 {
        let nodes = self.members.all_voters().map(|id| id.node());
        let all_ms = (nodes.filter(|it| Some(*it) != gone)).filter_map(|it| host.exchange_ms(it));
        let (own_ms, least_ms) = (host.writer.exchange_ms(), all_ms.min().unwrap_or(0));
        own_ms.saturating_sub(2 * least_ms + BEAT_MS)
    }

    /// How much longer the lines make the present wait.
    fn line_wait_ms(&self, host: &Host) -> u64 {
        let backer = (self.election.backer).filter(|_| self.raft.state == StateRole::Candidate);
        let trip_ms = (self.majority_trip_ms(host)).max(backer.and_then(|it| host.trip_ms(it)));
        delay_ms(trip_ms.unwrap_or(0)) * self.election.trips_percent / 100
    }

    /// Campaigns if it is time, and says whether it was.
    pub(in crate::consensus) fn campaign_if_due(&mut self, host: &mut Host) -> bool {
        let Some(soonest_ms) = self.election.campaign_ms else {
            return false;
        };
        let due_ms = soonest_ms + self.line_wait_ms(host);
        if due_ms > host.now_ms {
            request_wake(host, due_ms.min(soonest_ms.max(host.now_ms + BEAT_MS)));
            return false;
        }
        // An answer to an earlier pre-vote counts for this one too, so the line does not matter.
        let wait_ms = RETRY_MS + host.rng.random_range(0..RETRY_MS);
        self.campaign_in(host, wait_ms, 0);
        if self.may_campaign(host) && self.members.has_majority(|id| host.is_present(id.node())) {
            self.step_locally(MessageType::MsgHup, self.raft.id);
            self.settle(host);
        }
        true
    }

    /// A candidate's log must be synced, so that the membership in effect is the committed one.
    pub(super) fn may_campaign(&self, host: &Host) -> bool {
        host.vouched
            && self.takes_part(host)
            && (self.election.abstains_until_ms <= host.now_ms
                || !self.election.awaits_survey
                    && !self.lacks_state()
                    && self.hears_fit_majority(host))
            && !(self.lacks_state() && self.is_only_copy(host))
            && self.members.votes(self.id())
            && self.fetch.is_none()
            && !self.survey.is_voting()
            && self.raft.raft_log.persisted == self.log().last()
            && host.writer.is_synced(self.vote_job)
    }

    pub(super) fn step_locally(&mut self, msg_type: MessageType, from: u64) {
        self.step(Message {
            msg_type,
            from,
            ..Message::default()
        });
    }

    #[expect(clippy::expect_used, reason = "it is no proposal")]
    pub(super) fn step(&mut self, message: Message) {
        // Raft fails only proposals, and those do not pass through here.
        self.raft.step(message).expect("it is no proposal");
    }
}
