//! Taking in packets and link changes: who is believed, and which replica each message is for.

use hearth_store::ShardId;
use rand::Rng;

use super::host::Host;
use super::packet::{Body, MAX_NUMBER, Message, Notice, Packet, Standing};
use super::replica::Replica;
use super::term::epoch_of;
use super::witness::Finding;
use super::writer::LONGEST_EXCHANGE_MS;
use super::writer::encode;
use super::{Consensus, Hint, Leftover, Task};
use crate::NodeId;
use crate::catalog::{Change, Duty, MAX_SHARDS};

/// These wait for the next poll, which says what time it is.
pub(super) enum Input {
    LinkUp(NodeId),
    LinkDown(NodeId),
    Receiving(NodeId),
    Doubt(NodeId),
    Packet(NodeId, Packet),
    JobDone(hearth_store::wal::Done),
}

impl Consensus {
    pub(super) fn take_input(&mut self, input: Input) {
        match input {
            Input::LinkUp(node) if node != self.host.node => {
                let peer = self.host.peers.stir(node);
                (peer.linked, peer.owed_packet) = (true, true);
                self.host.peers.doubt(node, self.host.now_ms);
            }
            Input::LinkDown(node) if node != self.host.node => {
                let peer = self.host.peers.stir(node);
                (peer.linked, peer.heard_ms, peer.suspect_ms) = (false, None, None);
                peer.trip = Default::default();
                self.on_peer_gone(node);
            }
            Input::Packet(from, packet) if from != self.host.node => {
                if self.believe(from, &packet) && self.host.vouched {
                    for message in packet.messages {
                        match message {
                            Message::Shard(shard, body) => self.deliver(from, shard, body),
                            Message::Catalog(changes) => self.propose_changes(changes),
                        }
                    }
                }
            }
            Input::Receiving(node) => {
                let peer = self.host.peers.all.get_mut(&node);
                if let Some(peer) = peer.filter(|peer| peer.heard_ms.is_some()) {
                    peer.hear(self.host.now_ms);
                    peer.receiving_ms = self.host.now_ms;
                    self.host.peers.active.insert(node);
                }
            }
            Input::Doubt(node) => self.host.peers.doubt(node, self.host.now_ms),
            Input::JobDone(done) => self.on_job_done(done),
            Input::LinkUp(_) | Input::LinkDown(_) | Input::Packet(..) => {}
        }
    }

    /// Reads a packet's header, and says whether its messages may be read.
    fn believe(&mut self, from: NodeId, packet: &Packet) -> bool {
        if self.host.catalog.duty(from) == Some(Duty::Removed) {
            return false;
        }
        self.hear_of_tickets(from, packet.testimony.nonce(), &packet.tickets);
        let (host, record) = (&mut self.host, &mut self.record);
        host.peers.active.insert(from);
        let peer = host.peers.all.entry(from).or_default();
        if let (Some(mine), Some(theirs)) = (record.cluster, packet.cluster)
            && mine != theirs
        {
            if !std::mem::replace(&mut peer.foreign, true) {
                self.on_foreign_peer(from, packet);
            }
            return false;
        }
        record.cluster = record.cluster.or(packet.cluster);
        let finding = record
            .witness
            .hear(from, packet.testimony, || host.rng.random());
        if matches!(finding, Finding::Known | Finding::Restarted) {
            peer.owed_packet |= peer.heard_ms.is_none();
            peer.hear(host.now_ms);
            peer.owed_packet |= peer.tie.hear(packet.interest, host.now_ms);
            peer.suspect_ms.take_if(|_| peer.tie.may_pause);
            (peer.trip).hear(&packet.timing, peer.tie.near_since_ms(), host.now_ms);
            peer.fitness = packet.fitness;
            peer.exchange_ms = packet.exchange_ms.min(LONGEST_EXCHANGE_MS);
            peer.ailments.clone_from(&packet.ailments);
            match peer.ailments.is_empty() {
                true => host.peers.ailing.remove(&from),
                false => host.peers.ailing.insert(from),
            };
            self.clocks.hear(from, packet.wall_ms);
        }
        match finding {
            Finding::Known => {}
            Finding::Restarted => {
                peer.owed_packet = true;
                self.on_peer_gone(from);
            }
            // The peer gets this node's memory of it with the next heartbeat at the latest.
            Finding::Unchecked => return false,
            Finding::IAmOld => {
                if !self.replicas.is_empty() {
                    tracing::error!(
                        "node {from} remembers more of this node than its disk holds; catching up before voting"
                    );
                }
                (self.replicas.values_mut()).for_each(|replica| replica.suspect_fork(host));
                self.renew_all();
                return false;
            }
        }
        self.vouch_if_due();
        true
    }

    /// A node that this cluster never had, but that holds a certificate of its authority and
    /// remembers this node, shows that the cluster was founded twice, and that this is the second.
    fn on_foreign_peer(&mut self, from: NodeId, packet: &Packet) {
        let is_listed = self.host.catalog.nodes().contains_key(&from);
        if is_listed
            || !packet.testimony.remembers()
            || self.record.witness.peers().any(|it| it == from)
        {
            return tracing::error!(
                "node {from} has another cluster's data folder, and is ignored"
            );
        }
        tracing::error!(
            "node {from} knew this node in another cluster, so this one was founded by mistake, \
             and has stopped; start this node on an empty data folder"
        );
        self.renew_all();
    }

    fn on_peer_gone(&mut self, peer: NodeId) {
        for (shard, replica) in &mut self.replicas {
            replica.on_peer_gone(&mut self.host, peer);
            self.touched.insert(*shard);
        }
        self.drop_hints(|_, hint| hint.leader == peer);
    }

    /// Stands against each leader that has been silent for too long. If it was only late, its next
    /// notice undoes that, unless a majority has missed it too.
    pub(super) fn watch_peers(&mut self) {
        let now_ms = self.host.now_ms;
        let mut silent = Vec::new();
        self.host.peers.change_active(|node, peer| {
            silent.extend((peer.suspect_ms.take_if(|at_ms| *at_ms <= now_ms)).map(|_| node));
        });
        for peer in silent {
            for (shard, replica) in &mut self.replicas {
                replica.drop_leader(&mut self.host, peer);
                self.touched.insert(*shard);
            }
        }
    }

    pub(super) fn drop_hints(&mut self, is_stale: impl Fn(&Host, &Hint) -> bool) {
        let dropped = self.hints.extract_if(.., |_, it| is_stale(&self.host, it));
        self.touched.extend(dropped.map(|(shard, _)| shard));
    }

    fn deliver(&mut self, from: NodeId, shard: ShardId, body: Body) {
        if shard.0 >= MAX_SHARDS && shard != ShardId::CATALOG {
            return;
        }
        self.touched.insert(shard);
        let mut is_wanted = matches!(body, Body::Survey { .. });
        if let Body::Notice(notice) = &body {
            if notice.leader.node() != from
                || notice.leader.0 == 0
                || !(1..MAX_NUMBER).contains(&notice.term)
                || epoch_of(notice.term) < self.host.catalog.recovered_in(shard)
            {
                return;
            }
            self.take_hint(shard, notice);
            // Every node follows the catalog, even before its leader knows of the node.
            is_wanted = !matches!(notice.standing, Standing::Stranger { .. })
                || shard != ShardId::CATALOG && self.leftovers.contains_key(&shard);
        }
        if let Body::Resigned(_) = body {
            self.host.peers.doubt(from, self.host.now_ms);
        }
        if is_wanted {
            self.hold(shard);
        }
        if let Some(replica) = self.replicas.get_mut(&shard).filter(|r| !r.is_dismissed()) {
            replica.receive(&mut self.host, from, body);
        } else if let Body::Fetch { transfer, .. } = body {
            self.host.send(from, shard, Body::NoChunk(transfer));
        }
    }

    fn take_hint(&mut self, shard: ShardId, notice: &Notice) {
        if self
            .hints
            .get(&shard)
            .is_none_or(|hint| hint.term <= notice.term)
        {
            let hint = Hint {
                leader: notice.leader.node(),
                term: notice.term,
                heard_ms: self.host.now_ms,
            };
            self.hints.insert(shard, hint);
        }
    }

    /// Makes a replica of `shard` if there is none, unless the last one's state is still being erased.
    pub(super) fn hold(&mut self, shard: ShardId) {
        let replica = match self.leftovers.get(&shard) {
            _ if self.replicas.contains_key(&shard) => return,
            Some(Leftover::Discarding) => return,
            Some(Leftover::Kept(index)) => Replica::keeping(&mut self.host, shard, *index),
            None => Replica::blank(&mut self.host, shard),
        };
        self.leftovers.remove(&shard);
        self.replicas.insert(shard, replica);
        self.touched.insert(shard);
    }

    /// Removes a replica that was dismissed, and has the machine erase its state.
    pub(super) fn discard(&mut self, shard: ShardId) {
        if let Some(replica) = self.replicas.remove(&shard) {
            tracing::info!(%shard, "discarding this node's replica");
            replica.remove(&mut self.host);
            self.leftovers.insert(shard, Leftover::Discarding);
            self.host.output.tasks.push((shard, Task::Discard));
        }
    }

    /// As the catalog's leader, proposes changes. If that is refused, their nodes will ask again.
    pub(super) fn propose_changes(&mut self, mut changes: Vec<Change>) {
        changes.retain(|change| self.host.catalog.lacks(change));
        if let Some(replica) = self.replicas.get_mut(&ShardId::CATALOG)
            && !changes.is_empty()
            && replica
                .propose(&mut self.host, encode(&changes), None)
                .is_ok()
        {
            self.touched.insert(ShardId::CATALOG);
        }
    }
}
