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
//! So the claims of all are needed, but the votes of only a majority. A node whose disk hangs or is full gives just
//! its claim, and one behind a broken link is asked by way of the others.
//!
//! A node on an empty folder can no more confirm a rebooted one than a node that is away. The operator
//! may excuse a minority of those. They count as having lost data, and keep their place among the voters.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use hearth_store::ShardId;
use raft::StateRole;
use rand::Rng;

use super::{Replica, Saved, is_hung};
use crate::NodeId;
use crate::catalog::Placement;
use crate::consensus::host::Host;
use crate::consensus::log::{Log, Position, kind};
use crate::consensus::members::{Members, ReplicaId};
use crate::consensus::packet::{Body, Claim, Fitness, MAX_NUMBER, Question};
use crate::consensus::reboot::Standing;
use crate::consensus::start::AFTER_COPIES;
use crate::consensus::term::{epoch_of, first_of};
use crate::consensus::trips::delay_ms;
use crate::consensus::writer::encode;

/// A shard is surveyed once it has had no leader for this long, and again as often.
const SURVEY_MS: u64 = 1_000;
/// While a majority has kept its identities, it gets this long to elect a leader by itself.
const PATIENCE_MS: u64 = 10_000;
/// The operator's word lapses this long after it was last given. The command repeats it while it runs.
const WORD_MS: u64 = 3_000;

#[derive(Default)]
pub(super) struct Survey {
    round: Option<Round>,
    /// Once the operator has been told that writes have stopped, whether that was for copies.
    warned: Option<bool>,
    /// The nodes that the operator lets it go on without, while they are away.
    excused: BTreeSet<NodeId>,
    excused_until_ms: u64,
    /// The nodes that the last full round could not do without, and that ran on empty folders.
    empty: BTreeSet<NodeId>,
}

struct Round {
    number: u64,
    since_ms: u64,
    /// How much longer it lasts. Two replicas that ask different nodes may each find itself the most
    /// advanced, and would split every vote if they stayed in step.
    extra_ms: u64,
    /// The term in which votes are asked for, in the second round.
    term: Option<u64>,
    claims: Claims,
}

type Claims = BTreeMap<NodeId, Claim>;

fn cannot_write(host: &Host) -> bool {
    is_hung(host) || host.writer.is_refused()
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

    fn record(&mut self, number: u64, claim: Claim) {
        if let Some(round) = self.round.as_mut().filter(|round| round.number == number)
            && claim.id.0 != 0
            && claim.term < MAX_NUMBER
        {
            round.claims.insert(claim.id.node(), claim);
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

    /// Whether the nodes that pass `counts` are a majority in every one of those.
    pub(in crate::consensus) fn are_enough(&self, counts: impl Fn(NodeId) -> bool) -> bool {
        let all = self.voting_nodes();
        all.iter().filter(|it| counts(**it)).count() * 2 > all.len()
            && (self.possible_members()).all(|it| it.has_majority(|id| counts(id.node())))
    }

    /// The nodes that must answer a survey. They are always enough.
    fn surveyed_nodes(&self, host: &Host) -> BTreeSet<NodeId> {
        let must = |node| host.is_present(node) || !self.survey.excused.contains(&node);
        let mut nodes = self.voting_nodes();
        if self.are_enough(must) {
            nodes.retain(|node| must(*node));
        }
        nodes
    }

    /// Whether the shard may still count on an identity that was given up with nothing known to be lost.
    pub(in crate::consensus) fn has_former_vote(&self) -> bool {
        (self.possible_members()).any(|members| self.former.iter().any(|id| members.votes(*id)))
    }

    /// Why it has no vote where its node has one. Nothing can be said if it has no log.
    pub(in crate::consensus) fn standing(&self, host: &Host) -> Option<Standing> {
        let lacks_vote = self.voting_nodes().contains(&host.node) && !self.may_have_vote();
        (self.log().last() > 0).then(|| match lacks_vote {
            true if !self.has_former_vote() => Standing::Lost,
            true if host.is_copy => Standing::Copied,
            _ => Standing::Sound,
        })
    }

    /// Whether the shard may still count on a given-up identity, which need not have voted.
    pub(in crate::consensus) fn has_former_place(&self) -> bool {
        let mut ids = self.possible_members().flat_map(Members::all);
        ids.any(|id| self.former.contains(&id))
    }

    /// The nodes that keep this replica from having that vote back, since they are absent or empty.
    pub(in crate::consensus) fn awaited(&self, host: &Host) -> BTreeSet<NodeId> {
        let waits = self.vacant_ms(host) >= SURVEY_MS && self.has_former_vote();
        let nodes = waits.then(|| self.voting_nodes()).into_iter().flatten();
        let is_lacking =
            |node: &NodeId| !host.is_present(*node) || self.survey.empty.contains(node);
        nodes.filter(is_lacking).collect()
    }

    /// The empty nodes that hold up this replica's survey, whether or not it has rebooted itself.
    pub(in crate::consensus) fn empty_voters(&self, host: &Host) -> impl Iterator<Item = NodeId> {
        let waits = self.vacant_ms(host) >= SURVEY_MS;
        self.survey.empty.iter().copied().filter(move |_| waits)
    }

    /// The word vouches only for the other nodes as they run now, so it is void unless those are enough.
    pub(in crate::consensus) fn excuse(&mut self, host: &Host, nodes: &BTreeSet<NodeId>) {
        let is_covered = |node: &NodeId| nodes.contains(node) || host.is_present(*node);
        if self.leader().is_none()
            && self.voting_nodes().iter().all(is_covered)
            && self.are_enough(|node| !nodes.contains(&node) || self.survey.empty.contains(&node))
        {
            self.survey.excused.clone_from(nodes);
            self.survey.excused_until_ms = host.now_ms + WORD_MS;
        }
    }

    /// A node that the word has vouched for may come back as an image.
    pub(super) fn void_word_for(&mut self, peer: NodeId) {
        if !self.survey.excused.contains(&peer) && self.voting_nodes().contains(&peer) {
            self.survey.excused.clear();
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
            // It may need every node's answer, which waits for that node's line and disk.
            let nodes = self.voting_nodes();
            let trip_ms = nodes.iter().filter_map(|it| host.trip_ms(*it)).max();
            let disk_ms = host.slowest_exchange_ms(nodes).max(4 * host.writer.took_ms);
            let limit_ms = SURVEY_MS + disk_ms + delay_ms(trip_ms.unwrap_or(0));
            if host.now_ms - round.since_ms >= limit_ms + round.extra_ms {
                self.survey.round = None;
            }
        }
        if host.now_ms >= self.survey.excused_until_ms {
            self.survey.excused.clear();
        }
        if self.vacant_ms(host) >= SURVEY_MS && !self.survey.is_open() && host.vouched {
            self.begin_survey(host);
        }
    }

    /// Only a replica that hears a majority itself could lead.
    pub(super) fn begin_survey(&mut self, host: &mut Host) {
        if self.voting_nodes().contains(&host.node) && self.are_enough(|it| host.is_present(it)) {
            self.open_round(host, None, BTreeMap::new());
        }
    }

    /// The nodes whose `claims` are given already are not asked.
    fn open_round(&mut self, host: &mut Host, term: Option<u64>, claims: Claims) {
        let (round, vote) = (host.serial(), term.map(|term| (term, self.id())));
        let (asker, nodes) = (host.node, self.voting_nodes());
        for &asked in nodes.iter().filter(|it| !claims.contains_key(it)) {
            let question = Question {
                asker,
                asked,
                round,
                vote,
            };
            for &way in nodes.iter().filter(|it| **it != asker) {
                if way == asked || !host.is_present(asked) && host.is_present(way) {
                    host.send_after(self.vote_job, way, self.shard, Body::Survey(question));
                }
            }
        }
        self.survey.round = Some(Round {
            number: round,
            since_ms: host.now_ms,
            extra_ms: term.map_or(0, |_| host.rng.random_range(0..SURVEY_MS)),
            term,
            claims,
        });
    }

    pub(super) fn on_survey(&mut self, host: &mut Host, from: NodeId, question: Question) {
        let Question {
            asker,
            asked,
            round,
            vote,
        } = question;
        if asked != host.node && from == asker {
            host.send(asked, self.shard, Body::Survey(question));
        }
        if asked != host.node || self.leader().is_some() || self.fetch.is_some() {
            return;
        }
        // Another election would cut short the survey of a leader that has just given way for it.
        if self.vacant_ms(host) < SURVEY_MS / 2 && !self.hears_only_fit_voters(host) {
            self.await_election(host);
        }
        if let Some((term, candidate)) = vote.filter(|_| !cannot_write(host))
            && (self.raft.term + 1..MAX_NUMBER).contains(&term)
        {
            self.vote(term, candidate);
            self.settle(host);
        }
        let claim = self.claim(host);
        let answer = Body::Claim {
            asker,
            round,
            claim,
        };
        match cannot_write(host) {
            true => host.send(from, self.shard, answer),
            false => host.send_after(self.write_job, from, self.shard, answer),
        }
    }

    fn hears_only_fit_voters(&self, host: &Host) -> bool {
        let is_fit =
            |node| node == host.node || host.peers.fitness(node, host.now_ms) > Fitness::Unfit;
        (self.voting_nodes().into_iter()).all(|node| is_fit(node) || !host.is_present(node))
    }

    pub(super) fn on_claim(
        &mut self,
        host: &mut Host,
        from: NodeId,
        asker: NodeId,
        round: u64,
        claim: Claim,
    ) {
        if asker == host.node {
            self.survey.record(round, claim);
        } else if from == claim.id.node() {
            host.send(
                asker,
                self.shard,
                Body::Claim {
                    asker,
                    round,
                    claim,
                },
            );
        }
    }

    pub(super) fn vote(&mut self, term: u64, candidate: ReplicaId) {
        self.raft.become_follower(term, 0);
        self.raft.vote = candidate.0;
    }

    fn claim(&self, host: &Host) -> Claim {
        // It has acknowledged nothing past what is synced.
        let synced = self.raft.raft_log.persisted;
        let synced = (self.log().term_at(synced)).map(|term| (term, synced));
        let last = (self.raft.raft_log.last_term(), self.log().last());
        Claim {
            id: self.id(),
            term: self.raft.term,
            vote: self.raft.vote,
            last: synced.filter(|_| cannot_write(host)).unwrap_or(last),
            former: self.former.clone(),
            is_copy: host.is_copy,
            has_rebooted: host.has_rebooted,
            may_be_forked: self.may_be_forked,
            is_empty: host.began_empty && last.1 == 0 && self.ailment().is_none(),
            ailment: self.ailment(),
            fitness: host.fitness,
            is_hung: cannot_write(host),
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
        let (outdated, claims): (BTreeMap<_, _>, _) =
            claims.into_iter().partition(|it| self.is_outdated(&it.1));
        if !host.writer.is_synced(self.write_job) || !self.should_resume(host, &claims, &outdated) {
            return;
        }
        let has_voted = |claim: &Claim| {
            !claim.is_hung && (Some(claim.term), claim.vote) == (term, self.raft.id)
        };
        let has_won = claims
            .values()
            .all(|it| has_voted(it) || it.is_hung && it.id != self.id())
            && self.are_enough(|node| claims.get(&node).is_some_and(has_voted));
        match term {
            None if self.are_enough(|node| claims.get(&node).is_some_and(|it| !it.is_hung)) => {
                let term = (claims.values().chain(outdated.values()))
                    .fold(0, |term, claim| claim.term.max(term))
                    + 1;
                self.vote(term, self.id());
                self.settle(host);
                self.open_round(host, Some(term), outdated);
            }
            Some(_) if has_won => {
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
            _ => {}
        }
    }

    /// Whether another's claim is of an old disk with a history of its own, which the next leader will set
    /// aside. That node has lost its data, and its terms say nothing of how far this log has come.
    fn is_outdated(&self, claim: &Claim) -> bool {
        let newest = self.log().memberships().next_back();
        let epoch = newest
            .and_then(|(index, _)| self.log().term_at(index))
            .map_or(0, epoch_of);
        claim.id != self.id()
            && (claim.may_be_forked && epoch_of(claim.term) == epoch
                || claim.term > 0 && epoch_of(claim.term) < epoch)
    }

    fn should_resume(&mut self, host: &Host, claims: &Claims, outdated: &Claims) -> bool {
        let is_live = |id: ReplicaId| claims.get(&id.node()).is_some_and(|claim| claim.id == id);
        let is_fit = |id: ReplicaId| {
            claims
                .get(&id.node())
                .is_some_and(|it| it.fitness > Fitness::Unfit)
        };
        let is_stuck = !self.members.has_majority(is_live)
            || !self.members.all_voters().all(is_live)
                && (self.vacant_ms(host) >= PATIENCE_MS
                    || !self.members.has_majority(|id| is_live(id) && is_fit(id)));
        // A leader that has just given way is the only one to survey so soon, so it wins a tie.
        let is_first = self.vacant_ms(host) < SURVEY_MS;
        let most_advanced = (claims.iter()).max_by_key(|(_, it)| {
            (
                it.last,
                !it.is_hung,
                Reverse(it.ailment),
                it.fitness > Fitness::Unfit,
                is_first && it.id == self.id(),
            )
        });
        // Only a recovery can choose between the logs of two epochs.
        let is_alike = |claim: &Claim| claim.term == 0 || epoch_of(claim.term) == self.epoch();
        let is_stuck = is_stuck && self.is_in_epoch(host) && claims.values().all(is_alike);
        // What this log lacks could only have been committed by a half of its newest membership.
        let is_whole_if = |is_trusted: &dyn Fn(&Claim) -> bool| {
            let has_lost = |id: &&ReplicaId| {
                let holds = |it: &Claim| it.former.contains(id) && is_trusted(it);
                !(is_live(**id) || claims.get(&id.node()).is_some_and(holds))
            };
            let has_kept =
                |half: &[ReplicaId]| half.iter().filter(has_lost).count() * 2 <= half.len();
            let newest = self.possible_members().last();
            newest.is_some_and(|it| has_kept(&it.voters) && has_kept(&it.outgoing))
        };
        let [is_whole, rests_on_copies] = [is_whole_if(&|it| !it.is_copy), is_whole_if(&|_| true)];
        let mut silent = self.voting_nodes();
        silent.retain(|node| !outdated.contains_key(node));
        silent.retain(|node| {
            claims
                .get(node)
                .is_none_or(|it| it.is_empty && !self.possible_members().any(|m| m.votes(it.id)))
        });
        let excused = &self.survey.excused;
        let is_vouched_for =
            |it: &Claim| silent.is_subset(excused) && !excused.contains(&it.id.node());
        let is_confirmed = silent.is_empty()
            || is_whole_if(&|it| !it.is_copy && (!it.has_rebooted || is_vouched_for(it)));
        silent.retain(|node| is_stuck && is_whole && !is_confirmed && claims.contains_key(node));
        self.survey.empty = silent;
        if !is_stuck || most_advanced.is_none_or(|(node, _)| *node != host.node) {
            return false;
        }
        if is_whole {
            return is_confirmed;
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
