//! What passes between [`Consensus`](super::Consensus) and its driver.

use std::sync::Arc;

use bytes::Bytes;
use hearth_core::Hash;
use hearth_store::{ShardId, wal};
use serde::{Deserialize, Serialize};

use super::Packet;
use crate::NodeId;
use crate::catalog::Catalog;

/// The driver's name for a proposal or a read. It comes back exactly once, in a [`Task`] or an
/// [`Event`].
pub type Token = u64;

/// What the driver is to do, from one poll.
#[derive(Debug, Default)]
pub struct Output {
    /// To be sent. Any may be lost, repeated or reordered, so a full link can drop them.
    pub packets: Vec<(NodeId, Packet)>,
    /// To be run on the write-ahead log. There is no other until its result is passed back.
    pub job: Option<wal::Job>,
    /// For the machine, which must do each shard's in order.
    pub tasks: Vec<(ShardId, Task)>,
    /// For the rest of the node.
    pub events: Vec<Event>,
}

/// Work on one shard for the machine, which turns commands into state.
///
/// Indexes rise, but have gaps. At a restart, tasks begin again after the last flushed index.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Task {
    /// Apply a committed command, but let nobody see its results. Report [`Report::Reached`] for
    /// it, and [`Report::Applied`] for it or for a later one.
    Apply {
        /// Its place in the shard's log.
        index: u64,
        /// The bytes that were proposed.
        command: Bytes,
    },
    /// The same for a command that is not yet committed. Not even an unagreed reader may see it
    /// before a [`Task::Commit`]. If it is replaced instead, a [`Task::Rewind`] or a snapshot follows.
    ApplyEarly {
        /// Its place in the shard's log.
        index: u64,
        /// The bytes that were proposed.
        command: Bytes,
    },
    /// The commands that were given early are committed up to here. This may pass tasks of any other kind.
    Commit {
        /// The place of the last.
        index: u64,
    },
    /// Stop hiding the results up to here. Each command gets one, after its [`Report::Reached`], so
    /// this may pass tasks of any other kind.
    Show {
        /// The place of a command or a checkpoint.
        index: u64,
        /// Set on the node that proposed the command, which should answer the proposal.
        token: Option<Token>,
        /// If a majority has the same results, report [`Report::Shown`]. Otherwise they are to be
        /// stored unchecked, and nothing may be read or told until a later index is agreed.
        is_agreed: bool,
    },
    /// Report [`Report::Reached`] for a state that has had no command since it was opened.
    Sum {
        /// Its flushed index.
        index: u64,
    },
    /// Freeze the state, make it durable together with `index` in one atomic step, in the
    /// background, and then report [`Report::Flushed`]. All replicas get the same checkpoints.
    /// Report [`Report::Reached`] at once.
    Checkpoint {
        /// Its place in the shard's log.
        index: u64,
        /// Its term, which is to be stored too.
        term: u64,
    },
    /// A read is confirmed: the state now holds all that was committed before it was asked for.
    /// This may pass tasks of any kind but [`Task::Show`].
    Read(Token),
    /// Report a chunk of a snapshot, of about a megabyte, as [`Report::Exported`]. A new
    /// `export` number starts a snapshot of the newest flushed state, which must stay the same
    /// until its last chunk or [`Task::EndExport`].
    Export {
        /// Names this snapshot.
        export: u64,
        /// Names the chunk: 0, and then what [`Report::Imported`] asks for.
        number: u64,
    },
    /// Let go of a snapshot. It may have ended already.
    EndExport {
        /// Names the snapshot.
        export: u64,
    },
    /// Take in a chunk of another replica's snapshot, and report [`Report::Imported`]. The last
    /// chunk replaces the shard's state, durably and in one atomic step, with `index` as its
    /// flushed index. Until then the old state stands, and other tasks may come between.
    Import {
        /// The flushed index of the snapshot.
        index: u64,
        /// What [`Report::Exported`] gave.
        chunk: Bytes,
        /// Its number. Chunk 0 starts a snapshot, in the place of any unfinished one.
        number: u64,
        /// Whether this ends it.
        last: bool,
        /// Whether it may be of another history. If it is, keep the old state and report [`Report::Forked`].
        is_doubted: bool,
    },
    /// Erase the shard's state, durably and with any flush under way, and report
    /// [`Report::Discarded`]. Its flushed index is then 0. The shard has left this node.
    Discard,
    /// As [`Task::Discard`], but the shard stays, and its snapshot is to follow.
    MakeRoom,
    /// Report [`Report::Weighed`].
    Weigh,
    /// Go back to the state that is on disk, as a restart would, and report [`Report::Reopened`].
    Reopen,
    /// The same for a sound state, which has had a command that will never be committed.
    Rewind,
    /// As [`Task::MakeRoom`], but keep the state's files for the operator, and `log` beside them.
    SetAside {
        /// The items that follow the state, if there are any.
        log: Bytes,
    },
}

impl Task {
    /// The index and the bytes of the command that it applies, early or not.
    pub fn command(&self) -> Option<(u64, &Bytes)> {
        match self {
            Self::Apply { index, command } | Self::ApplyEarly { index, command } => {
                Some((*index, command))
            }
            _ => None,
        }
    }
}

/// The results that a replica has reached, by one place in its log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// The place of a command or a checkpoint.
    pub index: u64,
    /// A hash of every answer, entry and changed row up to there.
    pub hash: Hash,
    /// Whether a group is stopped for want of its rows, so that its runs are left undecided.
    pub is_partial: bool,
    /// Sums up where groups were stopped and taken up again. Sound copies that differ in that differ in `hash` too.
    pub detours: u64,
}

/// What the machine says about one shard. A shard's reports must arrive in order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Report {
    /// Commands up to this index are applied, which makes room for more.
    Applied(u64),
    /// These are the results so far.
    Reached(Mark),
    /// Readers see all up to this index.
    Shown(u64),
    /// The checkpoint at this index is durable.
    Flushed(u64),
    /// The answer to [`Task::Export`].
    Exported {
        /// Names the snapshot.
        export: u64,
        /// Its flushed index.
        index: u64,
        /// Its next bytes.
        chunk: Bytes,
        /// Whether they are its last.
        last: bool,
    },
    /// The answer to [`Task::Import`].
    Imported {
        /// The number of the chunk to fetch next, which skips any that the machine has already.
        /// `None` refuses the chunk: the old state stands, and another snapshot is fetched.
        next: Option<u64>,
    },
    /// A snapshot has other entries than this state has shown.
    Forked,
    /// The answer to [`Task::Discard`], [`Task::MakeRoom`] or [`Task::SetAside`].
    Discarded,
    /// The state is damaged, or differs from the majority's. It stays until a snapshot replaces
    /// it, and commands and checkpoints need no report until then.
    Damaged,
    /// Whether part of the state cannot be read. The rest serves on, but gives no snapshot.
    Flawed(bool),
    /// These nodes lack that part too, and no other is in reach. They may have a snapshot without it.
    Lacking(Vec<NodeId>),
    /// The files of a damaged state have been mended, so it is worth reopening. This is repeated.
    Mended,
    /// No node in reach has the blocks that a damaged state lacks, so it would be reopened without the pages
    /// that need them. This is repeated.
    WrittenOff,
    /// The answer to [`Task::Weigh`]: at most how many bytes the disk would gain if the state were
    /// erased, and the snapshot that has begun to come were whole.
    Weighed(u64),
    /// The answer to [`Task::Reopen`] or [`Task::Rewind`]: the flushed index, unless the state is still damaged.
    Reopened(Option<u64>),
}

/// News for the rest of the node.
#[derive(Debug)]
pub enum Event {
    /// A proposal or read will not reach the machine. Trying again is safe.
    Refused(Token, Refusal),
    /// A read of the catalog is confirmed: the last [`Event::Catalog`] holds every change that was
    /// committed before it was asked for.
    CatalogRead(Token),
    /// This node's copy of the catalog changed.
    Catalog(Arc<Catalog>),
    /// A shard's route changed. Each starts as the default.
    Route(ShardId, Route),
    /// The nodes that have a shard's voters changed, as this node's replica knows them. There are
    /// none at first, and none while it has no replica.
    Voters(ShardId, Vec<NodeId>),
    /// Whether the node is known to remember all that it has acknowledged. At first it is not. After a start on a disk
    /// that is empty or may be old, it is only once the catalog has taken it back.
    Trusted(bool),
    /// Whether a peer sends a heartbeat ten times a second from now on, as each does at first.
    Near(NodeId, bool),
    /// The node must stop.
    Failed(Failure),
}

/// Why a node cannot start, or cannot go on.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    /// The write-ahead log cannot be read.
    #[error(transparent)]
    Log(#[from] wal::Error),
    /// A shard's state is damaged, and there is no peer to rebuild it from. It is left as it is.
    #[error("shard {0} is damaged and has no other replica; restore the data folder from a backup")]
    OnlyCopy(ShardId),
    /// The data folder and the trace beside the credentials name different clusters.
    #[error(
        "the data folder is not of the cluster that this node last ran in; bring back the right \
         one or empty it, or if it is the right one, remove {} from the credentials, and from \
         any second folder that the log names",
        wal::TRACE_NAME
    )]
    OtherCluster,
    /// The data folder is another node's, or a copy of that.
    #[error("the data folder is node {0}'s; bring back this node's own, or give it an empty one")]
    OtherNode(NodeId),
}

/// Where a shard's requests can go. Every node knows this of every shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Route {
    /// The node that takes proposals, as far as this one knows.
    pub leader: Option<NodeId>,
    /// Whether this node may answer reads from its state, which may be stale. It may not if it
    /// has no replica, or one that has yet to catch up after being new or in doubt.
    pub answers: bool,
    /// Whether it follows a leader, and is a second or more behind in applying what is committed, or
    /// its disk cannot take what the leader has.
    pub lags: bool,
    /// Whether it is behind, and takes nothing more until its disk has room.
    pub waits_for_room: bool,
}

impl Route {
    /// Whether readers are best served from this node's own state.
    pub fn serves(self) -> bool {
        self.answers && !self.lags
    }

    /// Whether this node hears of what is committed, as far as it can tell.
    pub fn is_in_step(self) -> bool {
        self.leader.is_some() && !self.lags
    }
}

/// How far a replica's state has come, as indexes of its log. A replica with no vote has one too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Horizon {
    /// The machine has applied all up to here, and shows it.
    pub applied: u64,
    /// All up to here is known to be committed, and can be expected to show.
    pub committed: u64,
    /// Where the leader's log ended when it last said, if there is a leader.
    pub leader_last: Option<u64>,
}

/// Why a proposal or read was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// Another node leads the shard, or has the replica to read from.
    #[error("node {0} leads this shard; ask there")]
    Elsewhere(NodeId),
    /// No leader is known, or none confirmed the read in time.
    #[error("a majority of this shard's replicas cannot be reached; try again soon")]
    NoMajority,
    /// This node stopped leading. The command may be committed all the same.
    #[error("the shard's leader changed before the outcome was known; try again")]
    Unknown,
    /// Too much is waiting to be synced, replicated or applied.
    #[error("the node is busy; try again soon")]
    Busy,
    /// The disk is nearly full.
    #[error("the node's disk is nearly full; writes resume when the operator frees space")]
    DiskFull,
    /// The command is over [`MAX_COMMAND_BYTES`](super::MAX_COMMAND_BYTES).
    #[error("the command is too large; split it")]
    TooLarge,
}

/// One replica, for operators and tests.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReplicaStatus {
    /// The Raft term.
    pub term: u64,
    /// The epoch in which its log was last recovered or restored, or 0.
    pub epoch: u64,
    /// The index of the oldest item that the log still holds.
    pub first_index: u64,
    /// The index of its newest.
    pub last_index: u64,
    /// The newest index known to be committed.
    pub commit_index: u64,
    /// The newest committed index that the machine gets. It will flush at least that far.
    pub task_index: u64,
    /// The machine's flushed index.
    pub flushed_index: u64,
    /// The nodes that vote.
    pub voters: Vec<NodeId>,
    /// Whether this replica is one of them.
    pub votes: bool,
    /// Whether the voters are as the placement says, with none being added or swapped.
    pub settled: bool,
    /// Whether it waits because no majority has its results: the others differ, or cannot apply.
    pub disputed: bool,
    /// The version of its placement.
    pub placement_version: u64,
}
