//! Leading: notices to every node, feeding followers that lag, stepping down and handing over.

use std::collections::BTreeMap;

use hearth_store::wal::{Item, Load};
use raft::eraftpb::{Message, MessageType};
use raft::{Progress, ProgressState};

use super::Replica;
use super::early::Ballots;
use super::proposals::Unflushed;
use super::reads::Rounds;
use crate::NodeId;
use crate::consensus::config::BEAT_MS;
use crate::consensus::host::Host;
use crate::consensus::members::{ReplicaId, wanted_nodes};
use crate::consensus::packet::{Ailment, Body, Fitness, Need, Notice, Standing};
use crate::consensus::trips::{SLOW_MS, Trip, delay_ms, rival_ms};

/// A hand-over, during which proposals wait, is called off after this long. Slow disks are given more. If the
/// leader went on while its successor was syncing a vote, that one would end its lead and lack the log to take it.
pub(in crate::consensus) const HAND_OVER_MS: u64 = 400;
/// After one fails, the next waits this long.
const HAND_OVER_PAUSE_MS: u64 = 1_000;
/// A follower that acknowledges nothing for this many heartbeats is sent its items again. Over a slow
/// line it is given two trips more, or the copies would make the line slower still.
const RESEND_BEATS: u64 = 4;
/// An append is large from a batch divided by this.
const LARGE_DIVISOR: usize = 3;
/// A leader with no state gives way after this many heartbeats in which it could commit nothing.
const GIVE_WAY_BEATS: u64 = 50;
/// Any leader does after this many, if others might do better.
const STUCK_BEATS: u64 = 30;
/// A leader behind a slow line gives way after this many heartbeats in which others would do better.
const OUTDONE_BEATS: u64 = 30;
/// The same, if a line was slow as it took over. The shard's own traffic may be what fills a leader's
/// line, and would fill the next one's.
const OUTDONE_AGAIN_BEATS: u64 = 300;

/// What only a leader keeps. It lasts for one term.
pub(super) struct Lead {
    term: u64,
    /// Whether far peers have yet to hear of it.
    is_new: bool,
    /// The identity that each node last said it has.
    identities: BTreeMap<NodeId, ReplicaId>,
    followers: BTreeMap<NodeId, Follower>,
    /// The last index, as it was at the last heartbeat.
    last_at_beat: u64,
    /// The commit index then. A follower that has reached it is keeping up.
    pub(super) commit_at_beat: u64,
    /// For how many heartbeats it has had items to commit, and committed none.
    stuck_beats: u64,
    /// It rises on each heartbeat at which it is [outdone](Replica::is_outdone), and falls on the others.
    outdone_beats: u64,
    /// It gives way once that is so high.
    patience_beats: u64,
    /// The size of the items logged between the last two heartbeats.
    bytes_per_beat: usize,
    /// When the present hand-over ends, or else when the next may start.
    hand_over_ms: u64,
    pub(super) unflushed: Unflushed,
    pub(super) rounds: Rounds,
    pub(super) ballots: Ballots,
}

#[derive(Default)]
struct Follower {
    /// The highest commit index that it was sent.
    told_commit: u64,
    matched_at_beat: u64,
    /// For how many heartbeats it has been behind and acknowledged nothing.
    stuck_beats: u64,
    /// How many of those it had been when it was last asked for an answer.
    asked_beats: u64,
    /// When it was last sent so much that a thin line would be long at it.
    loaded_ms: Option<u64>,
}

impl Replica {
    /// Starts or ends the [`Lead`], as Raft's role requires.
    pub(super) fn track_leading(&mut self, host: &mut Host) {
        let term = self.is_leading().then_some(self.raft.term);
        if self.lead.as_ref().map(|lead| lead.term) == term {
            return;
        }
        if self.lead.take().is_some() {
            tracing::debug!(shard = %self.shard, "no longer leading");
            self.abandon_proposals(host, self.effective_index());
        }
        if let Some(term) = term {
            tracing::debug!(shard = %self.shard, term, "leading");
            let was_slow = |id| Self::trip(host, id).is_some_and(|it| it.was_slow(host.now_ms));
            self.lead = Some(Lead {
                term,
                is_new: true,
                identities: BTreeMap::new(),
                followers: BTreeMap::new(),
                last_at_beat: 0,
                stuck_beats: 0,
                outdone_beats: 0,
                patience_beats: match self.members.all_voters().any(was_slow) {
                    true => OUTDONE_AGAIN_BEATS,
                    false => OUTDONE_BEATS,
                },
                bytes_per_beat: 0,
                commit_at_beat: self.raft.raft_log.committed,
                hand_over_ms: 0,
                unflushed: Unflushed::of(self.log(), host.now_ms),
                rounds: Rounds::default(),
                ballots: Ballots::default(),
            });
        }
    }

    pub(super) fn on_identity(&mut self, id: ReplicaId) {
        if let Some(lead) = &mut self.lead {
            lead.identities.insert(id.node(), id);
        }
    }

    /// Whether this replica leads, and takes the node of `id` to have another identity now.
    pub(super) fn is_given_up(&self, id: ReplicaId) -> bool {
        self.is_leading()
            && id != self.id()
            && self.identity_on(id.node()).is_some_and(|now| now != id)
    }

    /// The identity that `node` last said it has. A peer that says nothing has its newest.
    pub(super) fn identity_on(&self, node: NodeId) -> Option<ReplicaId> {
        let said = self.lead.as_ref()?.identities.get(&node);
        let own = Some(self.id()).filter(|id| id.node() == node);
        own.or(said.copied()).or_else(|| self.members.on(node))
    }

    /// The member that `node` is now. A disk that has come back may be an older one than its newest.
    fn member_on(&self, node: NodeId) -> Option<ReplicaId> {
        let is_member = |id: &ReplicaId| self.members.all().any(|member| member == *id);
        (self.identity_on(node).filter(is_member)).or_else(|| self.members.on(node))
    }

    pub(super) fn matched(&self, id: ReplicaId) -> u64 {
        self.raft
            .prs()
            .get(id.0)
            .map_or(0, |progress| progress.matched)
    }

    /// How far the member on `node` has this leader's log.
    pub(super) fn matched_on(&self, node: NodeId) -> Option<u64> {
        let id = self.member_on(node).filter(|_| self.is_leading())?;
        Some(self.matched(id))
    }

    /// The followers that could take items now.
    fn live_followers(&self, host: &Host) -> impl Iterator<Item = (ReplicaId, &Progress)> {
        let all = self
            .raft
            .prs()
            .iter()
            .map(|(id, progress)| (ReplicaId(*id), progress));
        all.filter(|(id, _)| {
            self.is_leading()
                && *id != self.id()
                && host.is_present(id.node())
                && !self.is_given_up(*id)
        })
    }

    /// Stops streaming to `peer`, as what is on the way may be lost.
    pub(super) fn probe(&mut self, peer: NodeId) {
        if let Some(id) = self.member_on(peer)
            && let Some(progress) = self.raft.mut_prs().get_mut(id.0)
            && progress.state == ProgressState::Replicate
        {
            progress.become_probe();
        }
    }

    pub(super) fn beat_as_leader(&mut self, host: &mut Host) {
        if !self.is_leading() {
            return;
        }
        // It can give no snapshot to a voter that lags, and so cannot let in a replica that has
        // state and no vote yet. Only a survey can, and that needs a shard with no leader.
        let stuck_beats = self.lead.as_ref().map_or(0, |lead| lead.stuck_beats);
        let followers = self.voters().filter(|it| *it != host.node);
        let slack_ms = (host.slowest_exchange_ms(followers) / 2).max(host.writer.slack_ms());
        let stuck_beats = stuck_beats.saturating_sub(slack_ms / BEAT_MS);
        let needs_survey = stuck_beats >= STUCK_BEATS && self.cannot_swap_in(host);
        let gives_way = needs_survey
            || self.lacks_state() && stuck_beats >= GIVE_WAY_BEATS
            || stuck_beats >= STUCK_BEATS && self.might_others_commit(host);
        let is_too_slow = self.judge_line(host);
        let is_there = |id: ReplicaId| host.is_present(id.node()) && !self.is_given_up(id);
        if gives_way || is_too_slow || !self.members.has_majority(is_there) {
            for peer in host.peers.linked() {
                host.send(peer, self.shard, Body::Resigned(self.raft.term));
            }
            if gives_way {
                self.abstain(host, needs_survey);
            }
            self.step_down();
            if needs_survey {
                self.begin_survey(host);
            }
            return;
        }
        for peer in host.peers.linked_and(|tie| tie.is_due) {
            let need = self.assess(host, peer);
            self.notify(host, peer, need);
        }
        self.hand_over_if_due(host);
        let (last, commit) = (self.log().last(), self.raft.raft_log.committed);
        self.chase(host, last);
        if let Some(lead) = &mut self.lead {
            let logged = (lead.commit_at_beat.max(lead.last_at_beat) + 1..=last)
                .filter_map(|at| self.raft.store().stub(at));
            lead.bytes_per_beat = logged
                .map(|stub| size_of::<Item>() + stub.size_bytes as usize)
                .sum();
            let is_stuck = commit == lead.commit_at_beat && commit < last;
            lead.stuck_beats = if is_stuck { lead.stuck_beats + 1 } else { 0 };
            (lead.last_at_beat, lead.commit_at_beat) = (last, commit);
        }
    }

    /// Whether the voters that take this leader's items would be a majority with those that it does not hear.
    fn might_others_commit(&self, host: &Host) -> bool {
        let takes_items = |id| self.matched(id) > self.raft.raft_log.committed;
        let might_help = |id: ReplicaId| takes_items(id) || !host.is_present(id.node());
        !self.hears_fit_majority(host)
            && (self.members).has_majority(|id| id != self.id() && might_help(id))
    }

    /// Whether the fit nodes are a majority only with some that have given up their votes. The swap that
    /// would give those back cannot then be committed.
    fn cannot_swap_in(&self, host: &Host) -> bool {
        let is_fit = |id: ReplicaId| host.peers.fitness(id.node(), host.now_ms) > Fitness::Unfit;
        self.hears_fit_majority(host)
            && !(self.members)
                .has_majority(|id| id == self.id() || is_fit(id) && !self.is_given_up(id))
    }

    /// Whether this replica could commit as leader, for all that its peers say of themselves.
    pub(super) fn hears_fit_majority(&self, host: &Host) -> bool {
        let is_fit = |node| host.peers.fitness(node, host.now_ms) > Fitness::Unfit;
        (self.members).has_majority(|id| id.node() == host.node || is_fit(id.node()))
    }

    /// Whether the lead would return to this node, though it could commit nothing.
    pub(in crate::consensus) fn would_stall(&self, host: &Host) -> bool {
        self.members.placement.nodes.first() == Some(&host.node)
            && self.leader().is_some()
            && !self.hears_fit_majority(host)
    }

    fn trip(host: &Host, id: ReplicaId) -> Option<&Trip> {
        host.peers.trip(id.node(), host.now_ms)
    }

    /// Counts a heartbeat, and says whether to give way to nodes with quicker lines. A hand-over
    /// would not do, since that needs a quick answer.
    fn judge_line(&mut self, host: &Host) -> bool {
        let is_outdone = self.is_outdone(host);
        let Some(lead) = &mut self.lead else {
            return false;
        };
        lead.outdone_beats = match is_outdone {
            true => lead.outdone_beats + 1,
            false => lead.outdone_beats.saturating_sub(1),
        };
        let is_due = lead.outdone_beats >= lead.patience_beats;
        if is_due {
            tracing::warn!(shard = %self.shard, "the line to the other replicas is slow; giving up the lead");
        }
        is_due
    }

    /// Whether this leader needs a slow line for a majority, while a sound voter reaches a majority
    /// without it on far quicker lines.
    fn is_outdone(&self, host: &Host) -> bool {
        let members = &self.members;
        let Some(own_ms) = self.majority_trip_ms(host).filter(|ms| *ms >= SLOW_MS) else {
            return false;
        };
        let within_ms = rival_ms(own_ms);
        let is_fit = |id: ReplicaId| host.peers.fitness(id.node(), host.now_ms) > Fitness::Unfit;
        // A rival tells only of fit peers, and its word stands for one that is not heard here.
        let can_follow = |id: ReplicaId| {
            let is_well =
                is_fit(id) && host.ailment(id.node(), self.shard) <= Some(Ailment::Flawed);
            !self.is_given_up(id) && (is_well || !host.is_present(id.node()))
        };
        members.all_voters().any(|rival| {
            let trip =
                Self::trip(host, rival).filter(|_| is_fit(rival) && self.is_sound(host, rival));
            trip.is_some_and(|trip| {
                let is_near = |id: ReplicaId| id == rival || trip.reaches(id.node(), within_ms);
                members.has_majority(|id| can_follow(id) && is_near(id))
            })
        })
    }

    /// Whether the line to a member is slow, or lately was.
    fn is_far(host: &Host, id: ReplicaId) -> bool {
        Self::trip(host, id).is_some_and(|it| it.is_slow() || it.was_slow(host.now_ms))
    }

    /// Notes an append that is about to be sent. A large one is not taken for lost while it may be on its way.
    pub(super) fn note_sent(&mut self, host: &Host, append: &Message) {
        let size_bytes: usize = append.entries.iter().map(|it| it.data.len()).sum();
        if let Some(lead) = &mut self.lead
            && size_bytes >= host.config.batch_bytes / LARGE_DIVISOR
        {
            let follower = lead.followers.entry(ReplicaId(append.to).node());
            follower.or_default().loaded_ms = Some(host.now_ms);
        }
    }

    /// What `peer` needs, going by its progress since the last heartbeat.
    fn assess(&mut self, host: &Host, peer: NodeId) -> Need {
        let progress = self
            .member_on(peer)
            .and_then(|id| self.raft.prs().get(id.0));
        let (Some(lead), Some(progress)) = (&mut self.lead, progress) else {
            return Need::Nothing;
        };
        let follower = lead.followers.entry(peer).or_default();
        let line = host.peers.trip(peer, host.now_ms).zip(follower.loaded_ms);
        let is_stuck = progress.matched < lead.last_at_beat
            && progress.matched == follower.matched_at_beat
            && line.is_none_or(|(trip, at_ms)| trip.has_passed(at_ms));
        follower.matched_at_beat = progress.matched;
        follower.stuck_beats = if is_stuck {
            follower.stuck_beats + 1
        } else {
            0
        };
        follower.asked_beats = follower.asked_beats.min(follower.stuck_beats);
        let (stuck_beats, log) = (follower.stuck_beats, self.raft.store());
        if progress.next_idx <= log.base().index {
            let (index, term) = (log.base().index, log.base().term);
            let are_held = self.soundly_held_index(host) >= index;
            return Need::Snapshot {
                index,
                term,
                are_held,
            };
        }
        let trip_ms = host.trip_ms(peer).filter(|ms| *ms >= SLOW_MS);
        let may_be_on_the_way =
            (stuck_beats - follower.asked_beats) * BEAT_MS < 2 * delay_ms(trip_ms.unwrap_or(0));
        if may_be_on_the_way
            || stuck_beats != 1 && !(is_stuck && stuck_beats.is_multiple_of(RESEND_BEATS))
        {
            return Need::Nothing;
        }
        follower.asked_beats = stuck_beats;
        // Raft finds a loss by sending the next items, which it cannot while they are on disk.
        if stuck_beats > 1 && progress.next_idx < log.first_cached() {
            self.probe(peer);
        }
        Need::Items
    }

    fn notify(&mut self, host: &mut Host, peer: NodeId, need: Need) {
        let committed = self.raft.raft_log.committed;
        let standing = if let Some(id) = self.member_on(peer) {
            let commit = committed.min(self.matched(id));
            Standing::Member { id, commit, need }
        } else if wanted_nodes(self.shard, self.placement(host), &host.catalog).contains(&peer) {
            Standing::Wanted
        } else {
            // A leader dismisses nobody until it is sure of the membership and the lenders, and has its voters.
            let is_sure = self.is_membership_sure() && self.knows_lenders(host);
            let held = match is_sure && self.members.is_formed {
                true => self.soundly_held_index(host),
                false => 0,
            };
            Standing::Stranger { held }
        };
        let notice = Notice {
            term: self.raft.term,
            leader: self.id(),
            last: self.log().last(),
            standing,
        };
        host.send_after(self.vote_job, peer, self.shard, Body::Notice(notice));
        if let Some(lead) = &mut self.lead {
            let follower = lead.followers.entry(peer).or_default();
            if let Standing::Member { commit, .. } = standing {
                follower.told_commit = commit;
            }
        }
    }

    /// Tells each node of a new leader, and each follower of new commits, without waiting for the
    /// heartbeat.
    pub(super) fn announce_commits(&mut self, host: &mut Host) {
        let is_new = (self.lead.as_mut()).is_some_and(|lead| std::mem::take(&mut lead.is_new));
        let Some(lead) = &self.lead else { return };
        let is_owed = |peer: &NodeId| {
            let matched = self.member_on(*peer).map_or(0, |id| self.matched(id));
            let commit = matched.min(self.raft.raft_log.committed);
            lead.followers
                .get(peer)
                .is_none_or(|f| f.told_commit < commit)
        };
        let mut owed = match is_new {
            true => host.peers.linked(),
            false => host.peers.linked_and(|tie| tie.near_since_ms().is_some()),
        };
        owed.retain(is_owed);
        for peer in owed {
            self.notify(host, peer, Need::Nothing);
        }
    }

    /// The followers whose next item is on disk only, and that have nothing else on its way.
    fn followers_fed_from_disk(&self, host: &Host) -> Vec<(ReplicaId, u64)> {
        let on_disk =
            self.log().base().index.max(self.unreadable_index) + 1..self.log().first_cached();
        let waits =
            |p: &Progress| on_disk.contains(&p.next_idx) && !p.is_paused() && p.ins.count() == 0;
        let waiting = self
            .live_followers(host)
            .filter(|(_, progress)| waits(progress));
        waiting
            .map(|(id, progress)| (id, progress.next_idx))
            .collect()
    }

    /// How much is read from disk for a follower at once. A heartbeat's worth of writes for each round
    /// trip outruns the writers, however fast.
    fn load_bytes(&self, host: &Host) -> usize {
        let beat_bytes = self.lead.as_ref().map_or(0, |lead| lead.bytes_per_beat);
        host.catch_up_bytes
            .max(beat_bytes.min(host.config.backlog_bytes / 4))
    }

    pub(super) fn load_for_followers(&self, host: &mut Host) {
        let max_bytes = self.load_bytes(host);
        for (_, first_index) in self.followers_fed_from_disk(host) {
            self.load(host, first_index, max_bytes);
        }
    }

    pub(super) fn load(&self, host: &mut Host, first_index: u64, max_bytes: usize) {
        host.writer.load(Load {
            shard: self.shard,
            first_index,
            max_bytes,
        });
    }

    pub(super) fn send_lent_items(&mut self, host: &Host) {
        for (id, _) in self.followers_fed_from_disk(host) {
            let next_index = |this: &Self| {
                this.raft
                    .prs()
                    .get(id.0)
                    .filter(|p| !p.is_paused())
                    .map(|p| p.next_idx)
            };
            while next_index(self).is_some_and(|index| {
                index < self.log().first_cached() && self.log().content(index).is_some()
            }) {
                self.raft.send_append(id.0);
            }
        }
    }

    /// Drops from memory what the machine and all followers have had, or more if memory is short.
    pub(super) fn evict(&mut self, host: &Host) {
        let mut index = self.effective_index();
        if !host.cache_full {
            let sent = self
                .live_followers(host)
                .filter(|(_, p)| !self.is_far_behind(host, p.next_idx))
                .map(|(_, p)| p.next_idx.saturating_sub(1));
            index = sent.fold(index.min(self.feed.given_index), u64::min);
        }
        self.raft.mut_store().evict(index);
    }

    /// Whether a follower that needs `next_index` has more than two loads to come from disk. All that was kept
    /// in memory for it meanwhile would then be sent at once, and overflow its link.
    fn is_far_behind(&self, host: &Host, next_index: u64) -> bool {
        let stubs = (next_index..self.log().first_cached())
            .rev()
            .map_while(|at| self.log().stub(at));
        let mut sizes = stubs.map(|stub| size_of::<Item>() + stub.size_bytes as usize);
        sizes
            .try_fold(2 * self.load_bytes(host), usize::checked_sub)
            .is_none()
    }

    /// How many followers are so far behind that their items come from disk.
    pub(in crate::consensus) fn lagging_followers(&self, host: &Host) -> usize {
        let lags = |(_, progress): &(_, &Progress)| progress.next_idx < self.log().first_cached();
        self.live_followers(host).filter(lags).count()
    }

    /// Whether a follower still needs the item at `index`.
    pub(in crate::consensus) fn is_needed_by_follower(&self, host: &Host, index: u64) -> bool {
        self.live_followers(host)
            .any(|(_, progress)| progress.matched < index)
    }

    /// The fit voter that is best placed to take over: a sound one that keeps up, on a quick line,
    /// early in the placement.
    fn successor(&self, host: &Host) -> Option<ReplicaId> {
        let lead = self.lead.as_ref()?;
        let nodes = &self.members.placement.nodes;
        let is_able = |id: &ReplicaId| {
            host.peers.fitness(id.node(), host.now_ms) > Fitness::Unfit
                && host.ailment(id.node(), self.shard) <= Some(Ailment::Flawed)
                && !self.is_given_up(*id)
                && self.matched(*id) >= lead.commit_at_beat
        };
        let turn = |id: &ReplicaId| nodes.iter().take_while(|node| **node != id.node()).count();
        self.members
            .voters
            .iter()
            .copied()
            .filter(is_able)
            .min_by_key(|id| {
                (
                    host.ailment(id.node(), self.shard),
                    host.peers.fitness(id.node(), host.now_ms) == Fitness::Slow,
                    Self::is_far(host, *id),
                    turn(id),
                )
            })
    }

    pub(in crate::consensus) fn could_hand_over(&self, host: &Host) -> bool {
        let is_fit = |id: &ReplicaId| {
            host.peers.fitness(id.node(), host.now_ms) > Fitness::Unfit
                && host.ailment(id.node(), self.shard) <= Some(Ailment::Flawed)
        };
        self.is_leading() && self.members.voters.iter().any(is_fit)
    }

    /// Passes on the lead if this node is unfit or is leaving the shard, if a peer's copy is
    /// sounder, or if the node that should lead is back.
    fn hand_over_if_due(&mut self, host: &mut Host) {
        let (successor, ailment) = (self.successor(host), self.ailment());
        let is_imposed = self.effective_members().0 > self.effective_index();
        let is_gone =
            (self.raft.lead_transferee).is_some_and(|it| !host.is_present(ReplicaId(it).node()));
        let Some(lead) = (self.lead.as_mut()).filter(|l| l.hand_over_ms <= host.now_ms || is_gone)
        else {
            return;
        };
        if self.raft.lead_transferee.is_some() {
            lead.hand_over_ms = host.now_ms + HAND_OVER_PAUSE_MS;
            return self.raft.abort_leader_transfer();
        }
        let Some(successor) = successor else { return };
        let its_ailment = host.ailment(successor.node(), self.shard);
        // Until the voters that a survey chose are committed, no other can be elected. Only a sounder
        // copy is worth another survey.
        if is_imposed && its_ailment >= ailment {
            return;
        }
        // A successor whose disk is just as slow would only hand it back.
        let fitness = host.peers.fitness(successor.node(), host.now_ms);
        let must = host.fitness == Fitness::Unfit
            && (fitness > Fitness::Slow || !host.is_only_slow)
            || its_ailment < ailment
            || !self.members.voters.contains(&ReplicaId(self.raft.id));
        let is_preferred = its_ailment <= ailment
            && !Self::is_far(host, successor)
            && self.members.placement.nodes.first() == Some(&successor.node());
        // The founder starts out leading everything.
        if !(must || is_preferred && lead.term == 1) {
            if !(is_preferred && fitness == Fitness::Rested && host.spare_returns > 0) {
                return;
            }
            host.spare_returns -= 1;
        }
        let exchange_ms = host.slowest_exchange_ms([host.node, successor.node()]);
        lead.hand_over_ms = host.now_ms + HAND_OVER_MS + exchange_ms;
        self.step_locally(MessageType::MsgTransferLeader, successor.0);
    }
}
