//! What nodes say to each other.

use std::collections::BTreeMap;

use bytes::Bytes;
use hearth_store::ShardId;
use hearth_store::wal::Item;
use raft::eraftpb::{self, MessageType};
use serde::{Deserialize, Serialize};

use super::Mark;
use super::log::{self, Position, kind};
use super::members::{Members, ReplicaId};
use super::neighbours::Interest;
use super::replica::{EarlyVote, Lineage};
use super::trips::Timing;
use super::witness::Testimony;
use crate::{NodeId, catalog};

/// No honest term or index comes near this, and sums of smaller ones cannot overflow.
pub(super) const MAX_NUMBER: u64 = 1 << 62;

/// All that one node has to say to another at one time. It is also the heartbeat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Packet {
    /// The random name of the sender's cluster, once it has one.
    pub(super) cluster: Option<u64>,
    pub(super) testimony: Testimony,
    pub(super) tickets: super::ticket::Talk,
    pub(super) fitness: Fitness,
    /// The sender's [exchange](super::writer::Writer::exchange_ms).
    pub(super) exchange_ms: u64,
    /// The sender's copies that are not sound.
    pub(super) ailments: BTreeMap<ShardId, Ailment>,
    /// The sender's wall clock, in milliseconds since 1970.
    pub(super) wall_ms: u64,
    pub(super) timing: Timing,
    pub(super) interest: Interest,
    pub(super) messages: Vec<Message>,
}

impl Packet {
    /// About how large this is when encoded.
    pub fn size_bytes(&self) -> usize {
        100 + self.messages.iter().map(Message::size_bytes).sum::<usize>()
    }

    /// Whether it brings items for a log.
    pub fn has_items(&self) -> bool {
        let has_items =
            |it: &_| matches!(it, Message::Shard(_, Body::Raft(raft)) if !raft.items.is_empty());
        self.messages.iter().any(has_items)
    }

    /// Whether it only confirms reads, so that no edit waits for it.
    pub fn can_wait(&self) -> bool {
        let can_wait = |it: &_| match it {
            Message::Shard(_, Body::Read(_) | Body::Confirmed { .. }) => true,
            Message::Shard(_, Body::Raft(raft)) => raft.confirms_a_read(),
            _ => false,
        };
        !self.messages.is_empty() && self.messages.iter().all(can_wait)
    }
}

/// Whether a node should be given shards to lead.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Fitness {
    /// It is stopping or keeps freezing, its disk or machine is stalled, or its disk is nearly full.
    #[default]
    Unfit,
    /// It was stalled a moment ago, so it is no better than one that is stalled now.
    Slow,
    /// It can stand in for one that is unfit.
    Fit,
    /// It has been fit for a while and has caught up, so its own shards should return to it.
    Rested,
}

/// What is wrong with one copy of a shard, mildest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Ailment {
    /// Part of its state cannot be read, so it can give no snapshot.
    Flawed,
    /// Its last checkpoint has long been waiting for the disk.
    Stalled,
    /// It has no state to apply commands to.
    Stateless,
    /// What it has committed is contradicted, which halts the shard in the epoch of this term.
    Contradicted { term: u64 },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Message {
    Shard(ShardId, Body),
    /// For the catalog's leader to propose.
    Catalog(Vec<catalog::Change>),
}

impl Message {
    pub(super) fn size_bytes(&self) -> usize {
        64 + match self {
            Self::Shard(_, Body::Raft(raft)) => raft.items.iter().map(|i| 16 + i.data.len()).sum(),
            Self::Shard(_, Body::Chunk(chunk)) => {
                256 + chunk.lineage.size_bytes() + chunk.bytes.len()
            }
            Self::Shard(_, Body::Results(results)) => size_of_val(&results.marks[..]),
            Self::Shard(..) => 0,
            Self::Catalog(changes) => 64 * changes.len(),
        }
    }
}

/// A message about one shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Body {
    Raft(RaftMessage),
    Notice(Notice),
    /// The leader of this term has stepped down, so its followers need not wait out its silence.
    Resigned(u64),
    /// Tells the leader which identity the sender has now.
    Identity(ReplicaId),
    Read(ReadRequest),
    /// Those reads may be answered once the item that the leader of `term` has at `index` is applied.
    Confirmed {
        read: u64,
        term: u64,
        index: u64,
    },
    /// Asks for a chunk of a snapshot. Chunk 0 starts one.
    Fetch {
        transfer: u64,
        number: u64,
        /// The last results that the sender may have voted for.
        vote: Option<Mark>,
    },
    Chunk(Box<Chunk>),
    /// The snapshot with this transfer number is gone.
    NoChunk(u64),
    /// Asks a replica of a leaderless shard for its claim, and perhaps for its vote in a term.
    Survey(Question),
    /// The answer. A node that is not the `asker` passes it on.
    Claim {
        asker: NodeId,
        round: u64,
        claim: Claim,
    },
    /// Asks the leader of `term` for the term of its item at `index`.
    AskTerm {
        term: u64,
        index: u64,
    },
    /// Its answer, which is `None` if it no longer knows.
    TermAt {
        term: u64,
        index: u64,
        found: Option<u64>,
    },
    Results(Results),
    /// For the leader that made an item, which may not have committed it yet.
    EarlyVote(EarlyVote),
}

impl Body {
    /// The term that it is said in, if it names one.
    pub(super) fn term(&self) -> Option<u64> {
        match self {
            Self::Raft(RaftMessage { term, .. })
            | Self::Notice(Notice { term, .. })
            | Self::Results(Results { term, .. })
            | Self::EarlyVote(EarlyVote { term, .. })
            | Self::Resigned(term)
            | Self::Read(ReadRequest { term, .. })
            | Self::Confirmed { term, .. }
            | Self::AskTerm { term, .. }
            | Self::TermAt { term, .. }
            | Self::Survey(Question {
                vote: Some((term, _)),
                ..
            }) => Some(*term),
            _ => None,
        }
    }
}

/// Asks the leader of `term` to confirm the reads of its member `id`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct ReadRequest {
    /// The number of the newest.
    pub(super) read: u64,
    pub(super) term: u64,
    pub(super) id: ReplicaId,
    /// Whether the member would answer that leader's heartbeat now.
    pub(super) follows: bool,
}

/// What a replica says of the results that it has reached.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Results {
    /// Only its epoch matters, since all of an epoch's replicas apply one log.
    pub(super) term: u64,
    pub(super) marks: Vec<Mark>,
    /// It knows that a majority shares its marks up to this index.
    pub(super) agreed: u64,
    /// It remembers no mark before this index.
    pub(super) oldest: u64,
    /// Whether it has yet to reach what it voted for before a restart, and so counts for no majority.
    pub(super) abstains: bool,
    /// Whether it has come that far with other results.
    pub(super) has_strayed: bool,
    /// Whether it has a group that the others have stopped, and is fit to give them its state.
    pub(super) prevails: bool,
    /// The index at which it wants the receiver's mark.
    pub(super) asks: Option<u64>,
}

/// A leader's line in its node's heartbeat. It needs no answer while all is well.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Notice {
    pub(super) term: u64,
    pub(super) leader: ReplicaId,
    /// The index of its last item.
    pub(super) last: u64,
    pub(super) standing: Standing,
}

/// What the leader takes the receiving node for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Standing {
    /// It has a replica with this identity, which has acknowledged `commit`.
    Member {
        id: ReplicaId,
        commit: u64,
        need: Need,
    },
    /// It should have a replica.
    Wanted,
    /// It should have none, as of this committed index, which a sound majority holds. It is 0
    /// while the leader cannot say so.
    Stranger { held: u64 },
}

/// What a member seems to lack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Need {
    Nothing,
    /// Items, perhaps lost on the way. An answer makes the leader send them again.
    Items,
    /// Items that the leader has compacted, up to this one.
    Snapshot {
        index: u64,
        term: u64,
        /// Whether a sound majority holds all of those.
        are_held: bool,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Chunk {
    pub(super) transfer: u64,
    pub(super) number: u64,
    pub(super) position: Position,
    /// The terms of the items up to there. Only the last chunk has them.
    pub(super) lineage: Lineage,
    pub(super) bytes: Bytes,
    pub(super) last: bool,
}

/// What a replica durably holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Claim {
    pub(super) id: ReplicaId,
    pub(super) term: u64,
    pub(super) vote: u64,
    /// The term and index of its last item.
    pub(super) last: (u64, u64),
    /// The earlier identities whose data it still holds.
    pub(super) former: Vec<ReplicaId>,
    /// Whether that is in doubt, as its folder is a copy that may be old.
    pub(super) is_copy: bool,
    /// Whether it is in doubt because its machine has rebooted, and so may be an image.
    pub(super) has_rebooted: bool,
    /// Whether its disk is known to be old, and may have gone on alone.
    pub(super) may_be_forked: bool,
    /// Whether it knows nothing, as it was started on an empty folder.
    pub(super) is_empty: bool,
    pub(super) ailment: Option<Ailment>,
    pub(super) fitness: Fitness,
    /// Whether its disk hangs or is full, so that it can cast no vote. `last` is then its last synced item.
    pub(super) is_hung: bool,
}

/// What a survey asks of one replica. Any other node that gets it passes it on, round a broken link.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Question {
    pub(super) asker: NodeId,
    pub(super) asked: NodeId,
    pub(super) round: u64,
    pub(super) vote: Option<(u64, ReplicaId)>,
}

/// One of Raft's own messages. The fields mean what they do in the `raft` crate.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct RaftMessage {
    /// A place in [`RAFT_TYPES`].
    kind: u8,
    pub(super) from: ReplicaId,
    pub(super) to: ReplicaId,
    term: u64,
    index: u64,
    log_term: u64,
    commit: u64,
    commit_term: u64,
    reject_hint: Option<u64>,
    context: Bytes,
    items: Vec<Item>,
}

/// The only types that cross the network.
const RAFT_TYPES: [MessageType; 9] = [
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgHeartbeat,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
    MessageType::MsgTimeoutNow,
];

impl RaftMessage {
    fn confirms_a_read(&self) -> bool {
        use MessageType::{MsgHeartbeat, MsgHeartbeatResponse};
        let kind = RAFT_TYPES.get(usize::from(self.kind));
        matches!(kind, Some(MsgHeartbeat | MsgHeartbeatResponse)) && !self.context.is_empty()
    }

    pub(super) fn from_raft(message: eraftpb::Message) -> Option<Self> {
        Some(Self {
            kind: RAFT_TYPES.iter().position(|t| *t == message.msg_type)? as u8,
            from: ReplicaId(message.from),
            to: ReplicaId(message.to),
            term: message.term,
            index: message.index,
            log_term: message.log_term,
            commit: message.commit,
            commit_term: message.commit_term,
            reject_hint: message.reject.then_some(message.reject_hint),
            items: message.entries.iter().map(log::to_item).collect(),
            context: message.context,
        })
    }

    /// Gives `None` for anything that no replica would send, as Raft may panic on it.
    pub(super) fn into_raft(self) -> Option<eraftpb::Message> {
        let msg_type = *RAFT_TYPES.get(usize::from(self.kind))?;
        let terms = self.items.iter().map(|item| item.term);
        let is_valid = |item: &Item| match item.kind {
            kind::MEMBERS => item.term > 0 && Members::decode(&item.data).is_some(),
            other => item.term > 0 && other < kind::MEMBERS,
        };
        let is_valid_append = (self.index == 0) == (self.log_term == 0)
            && [self.log_term]
                .into_iter()
                .chain(terms)
                .chain([self.term])
                .is_sorted()
            && self.items.iter().all(is_valid);
        let is_valid = (1..MAX_NUMBER).contains(&self.term)
            && self.index.max(self.reject_hint.unwrap_or(0)) < MAX_NUMBER
            && self.from.0 != 0
            && match msg_type {
                MessageType::MsgAppend => is_valid_append,
                _ => self.items.is_empty(),
            };
        if !is_valid {
            return None;
        }
        let entries = (self.index + 1..).zip(self.items);
        Some(eraftpb::Message {
            msg_type,
            from: self.from.0,
            to: self.to.0,
            term: self.term,
            index: self.index,
            log_term: self.log_term,
            commit: self.commit,
            commit_term: self.commit_term,
            reject: self.reject_hint.is_some(),
            reject_hint: self.reject_hint.unwrap_or(0),
            context: self.context,
            entries: entries.map(|(at, item)| log::to_entry(at, item)).collect(),
            ..eraftpb::Message::default()
        })
    }
}
