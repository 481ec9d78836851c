//! All of a node's shards on Raft, as one object with no sockets, threads or clock.
#![allow(unused_variables, dead_code)]

mod config;
mod io;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
pub use config::{Config, MAX_COMMAND_BYTES, MAX_PACKET_BYTES};
use hearth_store::ShardId;
use hearth_store::disk::Disk;
use hearth_store::wal::{self, Wal};
pub use io::{Event, Output, Refusal, ReplicaStatus, Report, Route, Task, Token};

use crate::NodeId;
use crate::catalog::{self, Catalog, Plan, PlanError};

/// All that one node has to say to another at one time.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Packet;

/// A node's part in all its shards. Call any inputs, then [`Consensus::poll`].
pub struct Consensus;

impl Consensus {
    /// Opens the write-ahead log in `disk`, a folder of its own, and recovers. `flushed` is the
    /// machine's flushed index for each shard that it has intact state for. `seed` must be random.
    pub fn open(
        node: NodeId,
        config: Config,
        disk: Arc<dyn Disk>,
        flushed: &BTreeMap<ShardId, u64>,
        seed: u64,
    ) -> Result<(Self, Wal), wal::Error> {
        todo!()
    }
    /// Founds a cluster, once all of the plan's nodes are linked and none belongs to one. Only the
    /// plan's lowest node acts on this, so all may be told.
    pub fn found(&mut self, plan: Plan) -> Result<(), PlanError> {
        todo!()
    }
    /// Whether this node belongs to a cluster.
    pub fn has_cluster(&self) -> bool {
        todo!()
    }
    /// Packets can now be sent to `peer`.
    pub fn link_up(&mut self, peer: NodeId) {
        todo!()
    }
    /// The link to `peer` closed. Elections for the shards that it led start at once.
    pub fn link_down(&mut self, peer: NodeId) {
        todo!()
    }
    /// Takes a packet from an authenticated peer.
    pub fn receive(&mut self, from: NodeId, packet: Packet) {
        todo!()
    }
    /// Proposes a command. The token comes back in [`Task::Apply`] or [`Event::Refused`].
    pub fn propose(&mut self, shard: ShardId, command: Bytes, token: Token) {
        todo!()
    }
    /// Asks a majority to confirm a read of this node's replica, leader or not. The token comes
    /// back in [`Task::Read`], [`Event::CatalogRead`] or [`Event::Refused`].
    pub fn read(&mut self, shard: ShardId, token: Token) {
        todo!()
    }
    /// Asks, from any node, for a change to the catalog, and keeps asking for five seconds. Success
    /// shows in [`Event::Catalog`].
    pub fn change_catalog(&mut self, change: catalog::Change) {
        todo!()
    }
    /// Takes the result of the last [`Output::job`].
    pub fn job_done(&mut self, done: wal::Done) {
        todo!()
    }
    /// Takes a report from the machine.
    pub fn report(&mut self, shard: ShardId, report: Report) {
        todo!()
    }
    /// Passes on every shard that this node leads, and takes no more, before a graceful stop.
    pub fn hand_over(&mut self) {
        todo!()
    }
    /// Whether no shard is left that this node leads and another could.
    pub fn has_handed_over(&self) -> bool {
        todo!()
    }
    /// The operator's word that shards which lost a majority's data may go on without it.
    pub fn accept_loss(&mut self) {
        todo!()
    }
    /// Acts on all inputs since the last poll. `now_ms` is from a monotonic clock.
    pub fn poll(&mut self, now_ms: u64) -> Output {
        todo!()
    }
    /// The time by which to poll again, if there is no input sooner.
    pub fn next_poll_ms(&self) -> u64 {
        todo!()
    }
    /// This node's copy of the catalog.
    pub fn catalog(&self) -> &Arc<Catalog> {
        todo!()
    }
    /// Where a shard's requests can go.
    pub fn route(&self, shard: ShardId) -> Route {
        todo!()
    }
    /// The state of each replica on this node.
    pub fn status(&self) -> BTreeMap<ShardId, ReplicaStatus> {
        todo!()
    }
    /// Whether every shard has a leader, and every replica that belongs here votes and answers.
    pub fn is_ready(&self) -> bool {
        todo!()
    }
}
