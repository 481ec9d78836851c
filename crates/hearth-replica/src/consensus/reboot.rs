//! A start at which nothing shows that the disk is the node's latest, as after every reboot.
//!
//! An image of the whole machine that is put back looks just like a reboot. So the node does not trust
//! itself to remember its votes and acknowledgments. Where the others have a majority without it, their
//! leader catches it up. Where not, a [survey](super::replica) of all the shard's nodes finds the most
//! advanced log, which has every saved command as long as only a minority went back.
//!
//! So a shard waits while it needs such a node for a majority, and another is away: those two may have
//! saved something that only the absent one still has. The operator can accept that risk. A node that
//! stops cleanly beside an absent one avoids the wait by a [ticket](super::ticket).
//!
//! A replica that votes alone has nobody to compare logs with. But its disk may be from before the shard
//! moved or grew, so the node waits until every other has spoken, and could have shown it to be old.
//! A node that was drained by this disk's own account is no such witness, any more than one that it has never heard of.

use std::collections::{BTreeMap, BTreeSet};

use hearth_store::ShardId;
use serde::{Deserialize, Serialize};

use super::Consensus;
use super::replica::Replica;
use super::upkeep::VOUCH_MS;
use super::writer::key;
use crate::NodeId;
use crate::catalog::Duty;

/// Some starts of nodes, each by its random name.
pub type Starts = BTreeSet<(NodeId, u64)>;

/// What a replica's log is worth to a shard that has no leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Standing {
    /// Nothing is known against it.
    Sound,
    /// It has no vote, since its data folder is a copy.
    Copied,
    /// It has no vote, since its disk is known to have lost something.
    Lost,
}

impl Consensus {
    /// The standing of each replica that has any log.
    pub fn standings(&self) -> BTreeMap<ShardId, Standing> {
        let all = self.replicas.iter();
        (all.filter_map(|(shard, it)| Some((*shard, it.standing(&self.host)?)))).collect()
    }

    /// Has each replica give up its identity, unless it votes alone.
    pub(super) fn doubt_disk(&mut self) {
        let mut is_any = false;
        for replica in self.replicas.values_mut() {
            if !replica.votes_alone(&self.host) {
                replica.renew(&mut self.host, false);
                is_any = true;
            }
        }
        if is_any {
            tracing::info!(
                "the machine may have gone back in time, as after any reboot; catching up before voting"
            );
        }
    }

    /// Stores whether the disk has yet to be confirmed.
    pub(super) fn set_rebooted(&mut self, has_rebooted: bool) {
        (self.record.has_rebooted, self.host.has_rebooted) = (has_rebooted, has_rebooted);
        self.host.writer.put(key::NODE, &self.record);
    }

    pub(super) fn note_if_confirmed(&mut self) {
        let host = &self.host;
        if host.has_rebooted
            && host.vouched
            && !self.replicas.values().any(Replica::has_former_vote)
        {
            self.set_rebooted(false);
        }
    }

    /// The shards that would go on from this disk alone, though it has yet to be confirmed.
    fn lone_shards(&self) -> impl Iterator<Item = ShardId> {
        let is_lone =
            |it: &Replica| self.host.has_rebooted && it.is_alone(&self.host) && it.may_have_vote();
        (self.replicas.iter()).filter_map(move |(shard, it)| is_lone(it).then_some(*shard))
    }

    /// The nodes that may have been given those since, and have yet to speak.
    fn unheard_nodes(&self) -> BTreeSet<NodeId> {
        let listed = self.catalog().nodes().keys().copied();
        (listed.chain(self.record.witness.peers()))
            .filter(|it| !self.witnesses.contains(it) && self.may_hold_shards(*it))
            .collect()
    }

    /// Whether `node` has a shard, or could be given one without the operator's word.
    fn may_hold_shards(&self, node: NodeId) -> bool {
        let catalog = self.catalog();
        match catalog.duty(node) {
            Some(Duty::Removed) => false,
            Some(Duty::Draining | Duty::Leaving) => {
                (catalog.placements().values()).any(|it| it.nodes.contains(&node))
                    || self.replicas.values().any(|it| it.may_vote_on(node))
            }
            Some(Duty::Serving) | None => true,
        }
    }

    /// Whether the node must hear more of the others before its replicas take part.
    pub(super) fn awaits_witnesses(&mut self) -> bool {
        let heard = self.unheard_nodes().into_iter();
        (self.witnesses).extend(heard.filter(|it| self.host.is_present(*it)));
        self.lone_shards().next().is_some() && !self.unheard_nodes().is_empty()
    }

    /// Ends that wait for a recovery, in which the operator has named all who are absent.
    pub(super) fn do_without_witnesses(&mut self) {
        self.witnesses.extend(self.unheard_nodes());
    }

    /// The shards in which this node has yet to get its vote back, and the nodes that each waits for.
    pub fn awaited(&self) -> BTreeMap<ShardId, BTreeSet<NodeId>> {
        let (host, holders) = (&self.host, self.silent_holders());
        if !holders.is_empty() {
            let shards = self.replicas.keys().filter(|_| host.now_ms > VOUCH_MS);
            return shards.map(|shard| (*shard, holders.clone())).collect();
        }
        let shared = (self.replicas.iter()).map(|(shard, it)| (*shard, it.awaited(host)));
        let lone = self.lone_shards().filter(|_| !host.vouched);
        let all = shared.chain(lone.map(|shard| (shard, self.unheard_nodes())));
        let has_waited = host.vouched || host.now_ms > VOUCH_MS;
        all.filter(|(_, nodes)| has_waited && !nodes.is_empty())
            .collect()
    }

    /// All of those nodes.
    pub fn awaited_nodes(&self) -> BTreeSet<NodeId> {
        self.awaited().into_values().flatten().collect()
    }

    /// Those [to excuse](Self::to_excuse) that are running, on empty folders, with their shards.
    pub fn empty_to_excuse(&self) -> Vec<(ShardId, NodeId)> {
        let all = self.to_excuse().into_iter();
        let all = all.flat_map(|(shard, nodes)| nodes.into_iter().map(move |it| (shard, it)));
        all.filter(|it| self.host.is_present(it.1)).collect()
    }

    /// Whom the operator's word must name for each shard: the [awaited](Self::awaited) nodes, and the empty ones
    /// that hold up a survey here. A rebooted node cannot name one that got its place after that node's log ends.
    pub fn to_excuse(&self) -> BTreeMap<ShardId, BTreeSet<NodeId>> {
        let mut all = self.awaited();
        for (shard, replica) in &self.replicas {
            for node in replica.empty_voters(&self.host) {
                all.entry(*shard).or_default().insert(node);
            }
        }
        all
    }

    /// Whether the disk is in doubt for no reason but a reboot.
    pub fn has_only_rebooted(&self) -> bool {
        let catalog = self.replicas.get(&ShardId::CATALOG);
        self.host.vouched && !self.host.is_copy && catalog.is_some_and(Replica::has_former_place)
    }

    /// Stores that the node has been told again all orders and revocations that it may have forgotten. That
    /// outlasts a restart of the process. Every new doubt about the disk ends it, by changing the identity.
    pub fn note_retold(&mut self) {
        self.record.retold_as = self.replicas.get(&ShardId::CATALOG).map(Replica::id);
        self.host.writer.put(key::NODE, &self.record);
    }

    /// The starts of this node and of those that it hears.
    pub fn starts(&self) -> Starts {
        let (host, witness) = (&self.host, &self.record.witness);
        let peers = host.peers.all.keys().filter(|it| host.is_present(**it));
        let peers = peers.filter_map(|it| Some((*it, witness.nonce_of(*it)?)));
        peers.chain([(host.node, witness.nonce())]).collect()
    }

    /// Takes the operator's word that these shards may go on without hearing from these nodes. It
    /// lapses within seconds for a shard that cannot.
    ///
    /// The word vouches only for these `starts`, since any other may be from an image. It is void if this node is of
    /// another or hears one. Says whether it holds.
    pub fn excuse(
        &mut self,
        absent: &BTreeMap<ShardId, BTreeSet<NodeId>>,
        starts: &Starts,
    ) -> bool {
        if !self.starts().is_subset(starts) {
            return false;
        }
        let holders = self.silent_holders();
        let could_go_on = |(shard, nodes): (&ShardId, &BTreeSet<NodeId>)| {
            let is_enough = |it: &Replica| it.are_enough(|node| self.host.is_present(node));
            holders.is_subset(nodes) && self.replicas.get(shard).is_some_and(is_enough)
        };
        if absent.iter().any(could_go_on) {
            self.drop_ticket();
        }
        for (shard, nodes) in absent {
            if self.lone_shards().any(|it| it == *shard) && self.unheard_nodes().is_subset(nodes) {
                self.witnesses.extend(nodes);
            }
            if let Some(replica) = self.replicas.get_mut(shard) {
                replica.excuse(&self.host, nodes);
                self.touched.insert(*shard);
            }
        }
        true
    }

    /// Tells the operator whom this node waits for, whenever that changes.
    pub(super) fn tell_of_awaited(&mut self) {
        let nodes = self.awaited_nodes();
        if nodes != self.told_awaited && !nodes.is_empty() {
            tracing::warn!(
                "some shards take no writes until these nodes are back: {}. `hearth cluster status` \
                 also names any that joined those shards while this node was away. This node cannot tell \
                 a reboot from an old image of its machine, and only they may know better. If they \
                 cannot be started on their own data folders, see `hearth cluster go-on`",
                Vec::from_iter(nodes.iter().map(NodeId::to_string)).join(", ")
            );
        }
        self.told_awaited = nodes;
    }
}
