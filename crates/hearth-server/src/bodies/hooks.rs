//! What the caches do on the threads that apply the log, and under the machine's locks.
//!
//! Safety: a hung disk of texts or attachments must not stop the log. So each hook works only on a [`Follower`], which
//! has no file or folder, and no lock that is held while one is used. The [loops](super::tending) of each cache bring its
//! disk in line afterwards. If the node stops first, the marks that it finds are older ones that fit its files.

use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use hearth_replica::ShardId;
use hearth_replica::machine::Applied;
use hearth_store::bodies::ShelfMemory;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::Bodies;
use super::leaving::Departure;
use super::marks::Marks;
use super::tending::Unwritten;
use super::transit::Waiting;
use crate::node::proposal::Intake;
use crate::node::{Node, Observer};

/// What a node has in memory of one shard's bodies.
pub(super) struct Follower<'a> {
    pub(super) node: &'a Node,
    pub(super) marks: &'a Mutex<Marks>,
    pub(super) records: &'a ShelfMemory,
    pub(super) parts: &'a ShelfMemory,
    pub(super) waiting: &'a Mutex<Waiting>,
    pub(super) departure: &'a Departure,
    pub(super) unwritten: &'a Unwritten,
    pub(super) to_sweep: &'a Notify,
    pub(super) to_store: &'a Notify,
    is_file_void: &'a AtomicBool,
}

impl Follower<'_> {
    /// Refuses the bodies that are on their way in, which may have been checked against another state.
    pub(super) fn void_tickets(&self) {
        self.records.void_tickets();
        self.parts.void_tickets();
    }

    /// Forgets the marks, and has their file removed.
    pub(super) fn void(&self) {
        self.void_tickets();
        self.marks.lock().void();
        self.is_file_void.store(true, SeqCst);
        self.unwritten.wake();
    }

    /// Gives up the shard's cache, and has its files overwritten.
    pub(super) fn give_up(&self) {
        self.records.abandon();
        self.parts.abandon();
        self.void();
    }
}

impl Bodies {
    /// Does `work` that cannot wait for a disk.
    pub(super) fn in_memory(&self, shard: ShardId, work: impl FnOnce(&Follower)) {
        let ward = self.ward(shard);
        work(&Follower {
            node: &self.node,
            marks: &ward.marks,
            records: &ward.records,
            parts: &ward.parts,
            waiting: &self.transit.waiting,
            departure: &self.departure,
            unwritten: &self.unwritten,
            to_sweep: &ward.to_sweep,
            to_store: &ward.to_store,
            is_file_void: &ward.is_file_void,
        });
    }
}

impl Observer for Bodies {
    fn applied(&self, shard: ShardId, applied: &Applied) {
        self.in_memory(shard, |it| it.follow(applied));
    }

    fn replayed(&self, shard: ShardId, applied: &Applied) {
        self.applied(shard, applied);
    }

    fn intake(&self, shard: ShardId, _: &Applied) -> Option<Intake> {
        let voters = self.node.voters_of(shard);
        Some(Intake { voters })
    }

    fn confirmed(&self, shard: ShardId) {
        if !self.caught_up.has(shard) {
            self.in_memory(shard, |it| {
                it.marks.lock().is_level = true;
                it.to_sweep.notify_one();
            });
        }
        self.caught_up.add(shard);
    }

    fn before_replace(&self, shard: ShardId) -> io::Result<()> {
        self.replaced(shard);
        Ok(())
    }

    fn before_leave(&self, shard: ShardId) -> io::Result<()> {
        self.caught_up.remove(shard);
        self.in_memory(shard, |it| it.give_up());
        Ok(())
    }

    fn rewinding(&self, shard: ShardId) {
        self.caught_up.remove(shard);
        self.in_memory(shard, |it| {
            it.void_tickets();
            it.marks.lock().rewind();
        });
    }

    fn replaced(&self, shard: ShardId) {
        self.caught_up.remove(shard);
        self.in_memory(shard, |it| it.void());
    }
}
