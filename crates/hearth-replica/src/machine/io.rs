//! What passes between the [`Machine`](super::Machine) and its driver.

use std::io;

use hearth_core::{Answer, GroupId, Hash, Seq};
use serde::{Deserialize, Serialize};

use super::{Checkpointed, Entries};
use crate::ShardId;
use crate::consensus::{Report, Token};

/// Limits on memory and open files. The defaults suit a server. Tests shrink them, to reach them often.
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    /// About how much of the groups' state is kept in memory.
    pub cache_bytes: usize,
    /// While this much waits to be flushed, applied commands go unreported, so proposals slow down.
    pub frozen_bytes: usize,
    /// The size that a snapshot's chunk, or a step of merging or scrubbing, aims for.
    pub chunk_bytes: usize,
    /// Each layer is an open file. While all shards have more than this, merging goes before other work.
    pub layers: usize,
}

impl Default for Budget {
    fn default() -> Self {
        Self {
            cache_bytes: 512 << 20,
            frozen_bytes: 192 << 20,
            chunk_bytes: 1 << 20,
            layers: usize::MAX,
        }
    }
}

/// Hears from the machine, on whichever thread is doing its work.
pub trait Listener: Send + Sync {
    /// Takes a report for consensus. It is called under a lock, which keeps a shard's reports in
    /// order, so it must not wait or call the machine.
    fn report(&self, shard: ShardId, report: Report);
    /// A checkpoint is about to be stored. Its commands will then never be applied again, so
    /// whatever followed from them must be durable first.
    fn before_flush(&self, _: ShardId) -> io::Result<()> {
        Ok(())
    }
    /// The shard's state is about to be erased or replaced, with no entries to say what changed.
    fn before_replace(&self, _: ShardId) -> io::Result<()> {
        Ok(())
    }
    /// The same state is about to be erased for good, since the shard has left this node.
    fn before_leave(&self, _: ShardId) -> io::Result<()> {
        Ok(())
    }
    /// A checkpoint is durable, and pages are served from it.
    fn checkpointed(&self, _: ShardId, _: &Checkpointed) {}
    /// The shard's state was erased or replaced.
    fn replaced(&self, _: ShardId) {}
    /// The shard's state goes back to its checkpoint, as at a restart, and will have the same entries again.
    /// This is said both before and after, in place of [`Self::before_replace`] and [`Self::replaced`].
    fn rewinding(&self, _: ShardId) {}
}

/// What came of a task.
#[derive(Debug)]
pub enum Outcome {
    /// Nothing that the driver need act on.
    Done,
    /// A majority has applied a command with these results, and readers see them.
    Applied(Applied),
    /// A command's results are about to be stored unchecked. Nobody may be told of them.
    Unchecked(Applied),
    /// A confirmed read can be answered now.
    Read(Token),
    /// There is something for [`Machine::work`](super::Machine::work) to do.
    Queued,
    /// The shard is damaged, so this proposal or read will get no answer here.
    Refused(Token),
}

/// What a command did.
#[derive(Debug, Default)]
pub struct Applied {
    /// Set on the node that proposed it.
    pub token: Option<Token>,
    /// For each run, an answer for each edit; none if the run is malformed.
    pub answers: Vec<Vec<Answer>>,
    /// Whether members were waiting on it.
    pub live: bool,
    /// How much of the strangers' allowance it used.
    pub strangers: u16,
    /// The groups that got entries, and those entries.
    pub groups: Vec<(GroupId, Entries)>,
    /// The entries that its answers name, but that earlier commands made.
    pub earlier: Vec<(GroupId, Seq)>,
}

/// A replica's summary of all its verdicts and roots at one checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    /// The checkpoint's place in the shard's log.
    pub index: u64,
    /// The same on every sound replica.
    pub hash: Hash,
}

impl Digest {
    /// Whether a majority of a shard's `voters` agree on another digest of the same checkpoint.
    pub fn is_outvoted(&self, peers: &[&[Self]], voters: usize) -> bool {
        let at = |peer: &&[Self]| peer.iter().find(|it| it.index == self.index).copied();
        let others = || peers.iter().filter_map(at).filter(|theirs| theirs != self);
        others().any(|theirs| others().filter(|other| *other == theirs).count() > voters / 2)
    }
}
