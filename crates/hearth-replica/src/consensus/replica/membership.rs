//! Bringing the members in line with the placement, and with who each node now is.
//!
//! One loop founds a shard, moves it, and replaces a lost disk. The leader adds each wanted node's
//! present identity as a learner. When that has caught up, joint consensus swaps it in for the
//! identity or node that it replaces. The shard's own log holds all the state, so any later leader
//! goes on from where this one stopped.
//!
//! A move can take hours, so a voter's new identity does not wait for one, even if its node is leaving.

use raft::Raft;
use raft::eraftpb::{ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2};
use smallvec::SmallVec;

use super::{Custody, Replica};
use crate::NodeId;
use crate::catalog::Placement;
use crate::consensus::host::Host;
use crate::consensus::log::{Log, kind};
use crate::consensus::members::{Members, ReplicaId, wanted_nodes};
use crate::consensus::packet::Fitness;
use crate::consensus::writer::encode;

impl Replica {
    /// The membership that should be in effect, and its index.
    #[expect(clippy::expect_used, reason = "the base's membership is committed")]
    pub(super) fn effective_members(&self) -> (u64, &Members) {
        let applies = |(index, members): &(u64, &Members)| {
            *index <= self.effective_index() || members.imposed_by == Some(self.id())
        };
        let found = self.log().memberships().rfind(applies);
        found.expect("the base's membership is committed")
    }

    /// Puts that membership into effect, and says whether it is a new one.
    pub(super) fn adopt_members(&mut self) -> bool {
        let (_, members) = self.effective_members();
        if *members == self.members || members.voters.is_empty() {
            return false;
        }
        self.set_members(members.clone());
        true
    }

    pub(super) fn set_members(&mut self, members: Members) {
        let is_candidate = self.leader().is_none();
        if is_candidate || self.is_leading() && !members.votes(self.id()) {
            self.step_down();
        }
        reshape(&mut self.raft, &members);
        self.members = members;
    }

    /// Whether this leader knows that no other membership is, or is about to be, in effect.
    pub(super) fn is_membership_sure(&self) -> bool {
        let newest = self.log().memberships().next_back();
        self.raft.apply_to_current_term()
            && newest.is_some_and(|(at, _)| at <= self.effective_index())
    }

    /// The newer of the shard's own placement and the catalog's.
    pub(super) fn placement<'a>(&'a self, host: &'a Host) -> &'a Placement {
        let own = &self.members.placement;
        let listed = host.catalog.placements().get(&self.shard);
        listed
            .filter(|listed| listed.version > own.version)
            .unwrap_or(own)
    }

    /// Whether this node's catalog has come as far as the shard's own placement.
    pub(super) fn knows_lenders(&self, host: &Host) -> bool {
        let listed = host.catalog.placements().get(&self.shard);
        listed.is_some_and(|it| it.version >= self.members.placement.version)
    }

    /// The nodes whose clocks date the shard's commands: its voters, or those that it is gathering.
    pub(in crate::consensus) fn timekeepers(&self) -> SmallVec<[NodeId; 5]> {
        match self.members.is_formed {
            true => self.members.voters.iter().map(|id| id.node()).collect(),
            false => self.members.placement.nodes.iter().copied().collect(),
        }
    }

    /// As leader, proposes the next step towards the wanted membership, if there is one.
    pub(super) fn reconcile_members(&mut self, host: &Host) {
        if self.is_leading()
            && self.raft.lead_transferee.is_none()
            && self.is_membership_sure()
            && let Some(members) = self.next_members(host)
        {
            tracing::debug!(shard = %self.shard, ?members, "changing members");
            self.append([(kind::MEMBERS, encode(&members))]);
        }
    }

    /// Whether a recovery or a short-handed founding has left one voter to gather the others. It does
    /// not wait for a minority that is away or unfit, or that may need a snapshot which it cannot give.
    fn is_gathering(&self, host: &Host) -> bool {
        !self.members.is_formed && (self.epoch() > 0 || host.is_short_handed)
    }

    fn next_members(&self, host: &Host) -> Option<Members> {
        let (now, lead) = (&self.members, self.lead.as_ref()?);
        let next = |voters: &[ReplicaId], outgoing: &[ReplicaId], learners| Members {
            voters: voters.to_vec(),
            outgoing: outgoing.to_vec(),
            learners,
            placement: self.placement(host).clone(),
            imposed_by: None,
            is_formed: now.is_formed
                || voters.len() >= self.placement(host).nodes.len()
                || self.is_gathering(host) && !outgoing.is_empty(),
        };
        if !now.outgoing.is_empty() {
            // A leader that is on its way out hands over, and its successor ends the swap.
            let stays = now.voters.contains(&self.id());
            return stays.then(|| next(&now.voters, &[], now.learners.clone()));
        }

        let placement = self.placement(host);
        let identity = |node| self.identity_on(node);
        let mut wanted = wanted_nodes(self.shard, placement, &host.catalog);
        let voting = now.voters.iter().map(|id| id.node());
        wanted.extend(Vec::from_iter(voting.filter(|it| !wanted.contains(it))));
        let mut learners: Vec<_> = wanted
            .into_iter()
            .filter_map(identity)
            .filter(|id| !now.votes(*id))
            .collect();
        if learners != now.learners || *placement != now.placement {
            return Some(next(&now.voters, &[], learners));
        }

        let caught_up_index = self.effective_members().0.max(lead.commit_at_beat);
        let is_ready = |id: &&ReplicaId| self.matched(**id) >= caught_up_index;
        let candidates = || learners.iter().filter(is_ready).chain(&now.voters);
        let voter_on = |node: &_| candidates().find(|id| id.node() == *node).copied();
        let is_awaited = |node: &&NodeId| {
            let is_fit = host.peers.fitness(**node, host.now_ms) > Fitness::Unfit;
            let can_catch_up = is_fit && self.ailment().is_none();
            !self.is_gathering(host) || can_catch_up || voter_on(node).is_some()
        };
        let awaited = placement.nodes.iter().filter(is_awaited);
        // Those who stay must be able to go on without those who leave.
        let is_able = |id: &&ReplicaId| is_ready(id) && self.is_sound(host, **id);
        let could_go_on = |voters: &Vec<ReplicaId>| {
            let leaves = |old: &ReplicaId| voters.iter().all(|id| id.node() != old.node());
            voters.len() * 2 > placement.nodes.len()
                && (!now.voters.iter().any(leaves)
                    || voters.iter().filter(is_able).count() * 2 > voters.len())
        };
        let placed: Option<Vec<_>> = awaited.map(voter_on).collect();
        let renewed = || now.voters.iter().map(|id| voter_on(&id.node())).collect();
        let mut voters = placed.filter(could_go_on).or_else(renewed)?;
        voters.sort();
        learners.retain(|id| !voters.contains(id));
        (voters != now.voters && !voters.is_empty()).then(|| next(&voters, &now.voters, learners))
    }

    /// Lets the replica answer once it is a voter and the machine has applied all up to there.
    pub(super) fn note_caught_up(&mut self) {
        let (index, _) = self.effective_members();
        if !self.members.votes(self.id()) || self.custody != Custody::Whole {
            self.caught_up = false;
        } else if index <= self.effective_index() {
            self.caught_up |= self.feed.has_applied(index);
        }
    }
}

/// Changes Raft's membership to `target`. Each step on the way needs a majority of the old voters,
/// the new ones or both, so a leader cannot commit anything in between that it should not.
#[expect(clippy::indexing_slicing, reason = "a valid membership has a voter")]
fn reshape(raft: &mut Raft<Log>, target: &Members) {
    use ConfChangeType::{AddLearnerNode, AddNode, RemoveNode};
    let is_joint = !target.outgoing.is_empty();
    let first_half = if is_joint {
        &target.outgoing
    } else {
        &target.voters
    };
    let state = |raft: &Raft<Log>| raft.prs().conf().to_conf_state();

    if state(raft).voters.is_empty() {
        change(raft, false, [(AddNode, first_half[0].0)]);
    }
    if !state(raft).voters_outgoing.is_empty() {
        change(raft, false, []);
    }
    let swap = |from: Vec<u64>, to: &[ReplicaId]| {
        let added = to.iter().filter(|id| !from.contains(&id.0));
        let removed = from.iter().filter(|id| !to.contains(&ReplicaId(**id)));
        let added = added.map(|id| (AddNode, id.0));
        added
            .chain(removed.map(|id| (RemoveNode, *id)))
            .collect::<Vec<_>>()
    };
    let changes = swap(state(raft).voters, first_half);
    if !changes.is_empty() {
        change(raft, true, changes);
        change(raft, false, []);
    }
    for id in state(raft).learners {
        if !target.all().any(|member| member.0 == id) {
            change(raft, false, [(RemoveNode, id)]);
        }
    }
    for id in &target.learners {
        change(raft, false, [(AddLearnerNode, id.0)]);
    }
    if is_joint {
        let changes = swap(state(raft).voters, &target.voters);
        change(raft, true, changes);
    }
}

/// Makes one of Raft's changes. No changes and no `enter_joint` means leaving the joint state.
#[expect(
    clippy::expect_used,
    reason = "a valid membership is reached by valid steps"
)]
fn change(
    raft: &mut Raft<Log>,
    enter_joint: bool,
    changes: impl IntoIterator<Item = (ConfChangeType, u64)>,
) {
    let single = |(change_type, node_id)| ConfChangeSingle {
        change_type,
        node_id,
        ..ConfChangeSingle::default()
    };
    let change = ConfChangeV2 {
        transition: match enter_joint {
            true => ConfChangeTransition::Explicit,
            false => ConfChangeTransition::Auto,
        },
        changes: changes.into_iter().map(single).collect(),
        ..ConfChangeV2::default()
    };
    let changed = raft.apply_conf_change(&change);
    changed.expect("a valid membership is reached by valid steps");
}
