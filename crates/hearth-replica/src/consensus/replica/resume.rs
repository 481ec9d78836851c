//! Resuming a shard when too many replicas have given up their identities to leave a majority.
//!
//! A leaderless replica surveys every node that may have a vote. If all answer, and its log is the
//! most advanced, it asks all of them for their vote in a new term. With every vote it leads, and
//! imposes their present identities as the voters.
//!
//! No acknowledged command is lost. It was synced on a majority. Resuming requires that the nodes
//! that may have lost data are a minority, so one of that majority still has it, and so does the
//! most advanced log. There are never two leaders in a term: the voters are on the same nodes as
//! before, a node has one live identity, and so any two majorities still share a vote.
//!
//! The operator may excuse a minority that is away. Those nodes count as having lost data, and keep
//! their place among the voters.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use hearth_store::ShardId;
use raft::StateRole;
use rand::Rng;

use super::{Replica, Saved};
use crate::NodeId;
use crate::catalog::Placement;
use crate::consensus::host::Host;
use crate::consensus::log::{Log, Position, kind};
use crate::consensus::members::{Members, ReplicaId};
use crate::consensus::packet::{Body, Claim, MAX_NUMBER};
use crate::consensus::start::AFTER_COPIES;
use crate::consensus::term::{epoch_of, first_of};
use crate::consensus::trips::delay_ms;
use crate::consensus::writer::encode;

/// A shard is surveyed once it has had no leader for this long, and again as often.
const SURVEY_MS: u64 = 1_000;
/// While a majority has kept its identities, it gets this long to elect a leader by itself.
const PATIENCE_MS: u64 = 10_000;

#[derive(Default)]
pub(super) struct Survey {
    round: Option<Round>,
    /// Once the operator has been told that writes have stopped, whether that was for copies.
    warned: Option<bool>,
    /// The nodes that the operator lets it go on without, while they are away.
    excused: BTreeSet<NodeId>,
}

struct Round {
    number: u64,
    since_ms: u64,
    /// How much longer it lasts. Two replicas that ask different nodes may each find itself the most
    /// advanced, and would split every vote if they stayed in step.
    extra_ms: u64,
    /// The term in which votes are asked for, in the second round.
    term: Option<u64>,
    claims: BTreeMap<NodeId, Claim>,
}

impl Survey {
    pub(super) fn is_open(&self) -> bool {
        self.round.is_some()
    }

    pub(super) fn is_voting(&self) -> bool {
        self.round
            .as_ref()
            .is_some_and(|round| round.term.is_some())
    }

    pub(super) fn record(&mut self, from: NodeId, number: u64, claim: Claim) {
        if let Some(round) = self.round.as_mut().filter(|round| round.number == number)
            && claim.id.node() == from
            && claim.id.0 != 0
            && claim.term < MAX_NUMBER
        {
            round.claims.insert(from, claim);
        }
    }
}

impl Replica {
    /// Starts a shard's first replica, as its only voter. It takes no commands until it has
    /// gathered the others.
    pub(in crate::consensus) fn found(
        host: &mut Host,
        shard: ShardId,
        placement: Placement,
    ) -> Self {
        let mut replica = Self::blank(host, shard);
        replica.vote(1, replica.id());
        replica.impose(host, vec![replica.id()], placement);
        replica
    }

    /// The same for a shard whose state the machine holds as of `index`, with no log. One of
    /// `epoch` begins there, as if compacted, so the others catch up by snapshot.
    pub(in crate::consensus) fn found_on(
        host: &mut Host,
        shard: ShardId,
        placement: Placement,
        (epoch, index): (u64, u64),
    ) -> Self {
        let term = first_of(epoch);
        let id = ReplicaId::fresh(host.node, &mut host.rng);
        let mut saved = Saved::blank(id);
        (saved.term, saved.commit) = (term, index);
        let base = Position {
            index,
            term,
            task_index: index,
            members: Members {
                voters: vec![id],
                placement: placement.clone(),
                ..Members::default()
            },
        };
        let log = Log::new(base, Vec::new(), Vec::new());
        let mut replica = Self::new(host, shard, &saved, log, index);
        replica.vote(term + 1, id);
        replica.impose(host, vec![id], placement);
        replica
    }

    /// The memberships that may be in effect somewhere. One that was imposed ends all before it.
    pub(super) fn possible_members(&self) -> impl Iterator<Item = &Members> {
        let imposed = self
            .log()
            .memberships()
            .rfind(|(_, members)| members.imposed_by.is_some());
        let first_index = self
            .effective_members()
            .0
            .max(imposed.map_or(0, |(index, _)| index));
        let possible = self
            .log()
            .memberships()
            .filter(move |(index, _)| *index >= first_index);
        possible.map(|(_, members)| members)
    }

    /// Whether this identity is a voter in any of those.
    pub(in crate::consensus) fn may_have_vote(&self) -> bool {
        self.possible_members().any(|it| it.votes(self.id()))
    }

    /// The nodes that take part in any of those. Every node learns the catalog, so there only voters count.
    pub(in crate::consensus) fn fellows(&self) -> impl Iterator<Item = NodeId> {
        let learners = self.possible_members().flat_map(|it| &it.learners).copied();
        let learners = learners.take_while(|_| self.shard != ShardId::CATALOG);
        let voters = self.possible_members().flat_map(Members::all_voters);
        voters.chain(learners).map(ReplicaId::node)
    }

    fn voting_nodes(&self) -> BTreeSet<NodeId> {
        let voters = self.possible_members().flat_map(Members::all_voters);
        voters.map(ReplicaId::node).collect()
    }

    /// Whether no other node has a vote in any of those.
    pub(in crate::consensus) fn votes_alone(&self, host: &Host) -> bool {
        self.voting_nodes() == BTreeSet::from([host.node])
    }

    /// The nodes that must answer a survey. They are a majority in every membership that counts.
    fn surveyed_nodes(&self, host: &Host) -> BTreeSet<NodeId> {
        let all = self.voting_nodes();
        let mut rest = all.clone();
        rest.retain(|node| host.is_present(*node) || !self.survey.excused.contains(node));
        let are_enough = rest.len() * 2 > all.len()
            && (self.possible_members()).all(|it| it.has_majority(|id| rest.contains(&id.node())));
        if are_enough { rest } else { all }
    }

    /// The absent nodes that keep this replica from the vote that it gave up with nothing known to be lost.
    pub(in crate::consensus) fn awaited(&self, host: &Host) -> BTreeSet<NodeId> {
        let had_vote = |members: &Members| self.former.iter().any(|id| members.votes(*id));
        let waits = host.vouched
            && self.vacant_ms(host) >= SURVEY_MS
            && self.possible_members().any(had_vote);
        let nodes = waits.then(|| self.voting_nodes()).into_iter().flatten();
        nodes.filter(|node| !host.is_present(*node)).collect()
    }

    pub(in crate::consensus) fn excuse(&mut self, nodes: &BTreeSet<NodeId>) {
        if self.leader().is_none() {
            self.survey.excused.extend(nodes);
        }
    }

    /// How long the shard has had no leader.
    fn vacant_ms(&self, host: &Host) -> u64 {
        self.election
            .vacant_since_ms
            .map_or(0, |since_ms| host.now_ms - since_ms)
    }

    pub(super) fn beat_survey(&mut self, host: &mut Host) {
        if let Some(round) = &self.survey.round {
            let trips_ms = self
                .voting_nodes()
                .into_iter()
                .filter_map(|it| host.trip_ms(it));
            let limit_ms =
                SURVEY_MS + 4 * host.writer.took_ms + delay_ms(trips_ms.max().unwrap_or(0));
            if host.now_ms - round.since_ms >= limit_ms + round.extra_ms {
                self.survey.round = None;
            }
        }
        if self.vacant_ms(host) >= SURVEY_MS && !self.survey.is_open() && host.vouched {
            let nodes = self.surveyed_nodes(host);
            if nodes.contains(&host.node) && nodes.iter().all(|node| host.is_present(*node)) {
                self.open_round(host, None);
            }
        }
    }

    fn open_round(&mut self, host: &mut Host, term: Option<u64>) {
        let (round, vote) = (host.serial(), term.map(|term| (term, self.id())));
        for node in self.voting_nodes() {
            host.send_after(
                self.vote_job,
                node,
                self.shard,
                Body::Survey { round, vote },
            );
        }
        self.survey.round = Some(Round {
            number: round,
            since_ms: host.now_ms,
            extra_ms: term.map_or(0, |_| host.rng.random_range(0..SURVEY_MS)),
            term,
            claims: BTreeMap::new(),
        });
    }

    pub(super) fn on_survey(
        &mut self,
        host: &mut Host,
        from: NodeId,
        round: u64,
        vote: Option<(u64, ReplicaId)>,
    ) {
        if self.leader().is_some() || self.fetch.is_some() {
            return;
        }
        if let Some((term, candidate)) = vote
            && (self.raft.term + 1..MAX_NUMBER).contains(&term)
        {
            self.vote(term, candidate);
            self.settle(host);
        }
        let claim = self.claim(host);
        host.send_after(
            self.write_job,
            from,
            self.shard,
            Body::Claim { round, claim },
        );
    }

    pub(super) fn vote(&mut self, term: u64, candidate: ReplicaId) {
        self.raft.become_follower(term, 0);
        self.raft.vote = candidate.0;
    }

    fn claim(&self, host: &Host) -> Claim {
        Claim {
            id: self.id(),
            term: self.raft.term,
            vote: self.raft.vote,
            last: (self.raft.raft_log.last_term(), self.log().last()),
            former: self.former.clone(),
            is_copy: host.is_copy,
        }
    }

    /// Acts on a round once every claim is in.
    pub(super) fn advance_survey(&mut self, host: &mut Host) {
        if self.leader().is_some() || self.fetch.is_some() {
            self.survey = Survey::default();
        }
        let Some(round) = &self.survey.round else {
            return;
        };
        let claim_of = |node| match node == host.node {
            true => Some((node, self.claim(host))),
            false => Some((node, round.claims.get(&node)?.clone())),
        };
        let claims: Option<BTreeMap<_, _>> = self
            .surveyed_nodes(host)
            .into_iter()
            .map(claim_of)
            .collect();
        let (Some(claims), term) = (claims, round.term) else {
            return;
        };
        if !host.writer.is_synced(self.write_job) || !self.should_resume(host, &claims) {
            return;
        }
        match term {
            None => {
                let term = claims.values().fold(0, |term, claim| claim.term.max(term)) + 1;
                self.vote(term, self.id());
                self.settle(host);
                self.open_round(host, Some(term));
            }
            Some(term)
                if claims
                    .values()
                    .all(|c| (c.term, c.vote) == (term, self.raft.id)) =>
            {
                tracing::warn!(shard = %self.shard, "resuming from the most advanced log");
                let newest_on = |node: NodeId| {
                    let on = |it: &Members| it.all_voters().find(|id| id.node() == node);
                    let claimed = claims.get(&node).map(|claim| claim.id);
                    claimed.or_else(|| self.possible_members().filter_map(on).last())
                };
                let voters = (self.voting_nodes().into_iter().filter_map(newest_on)).collect();
                self.survey = Survey::default();
                let newest = self.possible_members().last();
                let placement = newest.map(|members| members.placement.clone());
                self.impose(host, voters, placement.unwrap_or_default());
            }
            Some(_) => {}
        }
    }

    fn should_resume(&mut self, host: &Host, claims: &BTreeMap<NodeId, Claim>) -> bool {
        let is_live = |id: ReplicaId| claims.get(&id.node()).is_some_and(|claim| claim.id == id);
        let is_stuck = !self.members.has_majority(is_live)
            || self.vacant_ms(host) >= PATIENCE_MS && !self.members.all_voters().all(is_live);
        let ailment = |node: NodeId| match node == host.node {
            true => self.ailment(),
            false => host.ailment(node, self.shard),
        };
        let most_advanced =
            (claims.iter()).max_by_key(|(node, claim)| (claim.last, Reverse(ailment(**node))));
        // Only a recovery can choose between the logs of two epochs.
        let is_alike = |claim: &Claim| claim.term == 0 || epoch_of(claim.term) == self.epoch();
        let is_stuck = is_stuck && self.is_in_epoch(host) && claims.values().all(is_alike);
        if !is_stuck || most_advanced.is_none_or(|(node, _)| *node != host.node) {
            return false;
        }
        let has_kept = |half: &[ReplicaId], trusts_copies: bool| {
            let has_lost = |id: &&ReplicaId| {
                let holds = |it: &Claim| it.former.contains(id) && (trusts_copies || !it.is_copy);
                !(is_live(**id) || claims.get(&id.node()).is_some_and(holds))
            };
            half.iter().filter(has_lost).count() * 2 <= half.len()
        };
        // What this log lacks could only have been committed by a half of its newest membership.
        let newest = self.possible_members().last();
        let [is_whole, rests_on_copies] = [false, true].map(|trusts| {
            newest.is_some_and(|m| has_kept(&m.voters, trusts) && has_kept(&m.outgoing, trusts))
        });
        if is_whole {
            return true;
        }
        if self.survey.warned.replace(rests_on_copies) == Some(rests_on_copies) {
            return false;
        }
        if rests_on_copies {
            tracing::error!(
                shard = %self.shard,
                "there is no majority without copied data folders, so writes have stopped; \
                 {AFTER_COPIES}"
            );
        } else {
            tracing::error!(
                shard = %self.shard,
                "a majority of the replicas lost data, so writes have stopped; \
                 bring back their disks, or accept the loss by starting a new epoch"
            );
        }
        false
    }

    /// Leads the present term, in which all of `voters` have voted for this replica.
    pub(super) fn impose(
        &mut self,
        host: &mut Host,
        mut voters: Vec<ReplicaId>,
        placement: Placement,
    ) {
        voters.sort();
        let members = Members {
            is_formed: self.members.is_formed || voters.len() >= placement.nodes.len(),
            voters,
            placement,
            imposed_by: Some(self.id()),
            ..Members::default()
        };
        let content = encode(&members);
        self.set_members(members);
        let (term, vote, last) = (
            self.raft.term,
            self.raft.vote,
            self.raft.raft_log.last_index(),
        );
        self.raft.state = StateRole::Candidate;
        self.raft.become_leader();
        assert_eq!(
            (
                self.raft.term,
                self.raft.vote,
                self.raft.raft_log.last_index()
            ),
            (term, vote, last + 1),
            "taking the lead keeps the term and the vote, and appends one item"
        );
        self.append([(kind::MEMBERS, content)]);
        self.settle(host);
    }
}
