//! Taking in Raft's messages and the leader's notices, and checking them before Raft sees them.

use raft::eraftpb::{Message, MessageType};

use super::Replica;
use crate::NodeId;
use crate::consensus::host::Host;
use crate::consensus::log::{kind, to_item};
use crate::consensus::packet::{Body, Fitness, Need, Notice, RaftMessage, Standing};

impl Replica {
    pub(super) fn on_raft(&mut self, host: &mut Host, from: NodeId, message: RaftMessage) {
        if message.to != self.id() || message.from.node() != from {
            return;
        }
        let Some(message) = message.into_raft() else {
            return;
        };
        let is_current = message.term >= self.raft.term;
        let is_wanted = match message.msg_type {
            MessageType::MsgAppend if is_current => {
                self.election.heard_ms = host.now_ms;
                self.check_history(message.index, message.log_term) && self.has_room(host, &message)
            }
            MessageType::MsgHeartbeat if is_current => self.check_acknowledged(message.commit),
            MessageType::MsgAppendResponse if message.term == self.raft.term => {
                message.index <= self.log().last()
            }
            MessageType::MsgTimeoutNow => self.may_campaign(host) && host.fitness > Fitness::Unfit,
            _ => true,
        };
        if is_wanted {
            self.step(message);
        }
    }

    /// The log stands still while a snapshot is fetched, and takes no commands on a choked disk.
    fn has_room(&self, host: &Host, append: &Message) -> bool {
        let mut kinds = append.entries.iter().map(|entry| to_item(entry).kind);
        self.fetch.is_none() && !(host.is_choked() && kinds.any(|kind| kind == kind::COMMAND))
    }

    /// Checks that the leader's item at `index` does not contradict one committed here.
    fn check_history(&mut self, index: u64, term: u64) -> bool {
        let is_committed = index <= self.raft.raft_log.committed;
        if is_committed && self.log().term_at(index).is_some_and(|mine| mine != term) {
            tracing::error!(shard = %self.shard, "the leader's log contradicts this replica's");
            self.broken = true;
        }
        !self.broken
    }

    /// Checks that the log holds an index that the leader says it acknowledged.
    fn check_acknowledged(&mut self, index: u64) -> bool {
        if index > self.log().last() {
            tracing::error!(shard = %self.shard, "this replica has lost what it acknowledged");
            self.broken = true;
        }
        !self.broken
    }

    pub(super) fn on_notice(&mut self, host: &mut Host, notice: Notice) {
        let Notice {
            term,
            leader,
            standing,
        } = notice;
        let heartbeat = Message {
            msg_type: MessageType::MsgHeartbeat,
            from: leader.0,
            term,
            ..Message::default()
        };
        if term < self.raft.term {
            // Raft's answer tells the old leader of the new term.
            return self.step(heartbeat);
        }
        if term == self.raft.term && self.is_leading() {
            return;
        }
        if (term, leader.0) != (self.raft.term, self.raft.leader_id) {
            self.raft.become_follower(term, leader.0);
        }
        self.election.heard_ms = host.now_ms;
        match standing {
            Standing::Member { id, commit, need } if id == self.id() => {
                if !self.check_acknowledged(commit) {
                    return;
                }
                self.raft.raft_log.commit_to(commit);
                match need {
                    Need::Items if !host.is_choked() && self.fetch.is_none() => {
                        self.step(heartbeat)
                    }
                    Need::Snapshot { index, term } => self.on_compacted(host, index, term),
                    _ => {}
                }
            }
            Standing::Member { .. } | Standing::Wanted => {
                let identity = Body::Identity(self.id());
                host.send_after(self.vote_job, leader.node(), self.shard, identity);
            }
            Standing::Stranger { .. } => {}
        }
    }

    /// Whether a notice shows that this replica has been removed from the shard. One that is
    /// older than the log may be from before the replica was added.
    pub(in crate::consensus) fn is_dismissed_by(&self, notice: &Notice) -> bool {
        let last = (self.raft.raft_log.last_term(), self.log().last());
        matches!(notice.standing, Standing::Stranger { commit } if (notice.term, commit) >= last)
    }

    /// The leader has compacted its log up to this item, and believes that this replica lacks it.
    fn on_compacted(&mut self, host: &mut Host, index: u64, term: u64) {
        if self.fetch.is_some() || !self.check_history(index, term) {
            return;
        }
        if index <= self.raft.raft_log.committed || self.log().term_at(index) == Some(term) {
            self.raft.raft_log.commit_to(index);
            self.acknowledge_commit();
        } else {
            self.start_fetch(host);
        }
    }

    /// Tells the leader that the log holds all that is known here to be committed.
    pub(super) fn acknowledge_commit(&mut self) {
        if self.leader().is_some() {
            let message = Message {
                msg_type: MessageType::MsgAppendResponse,
                from: self.raft.id,
                to: self.raft.leader_id,
                term: self.raft.term,
                index: self.raft.raft_log.committed,
                ..Message::default()
            };
            self.raft.msgs.push(message);
        }
    }
}
