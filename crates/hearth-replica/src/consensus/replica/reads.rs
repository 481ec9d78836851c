//! Reads that a majority confirms, with no clocks involved.
//!
//! A replica gathers each poll's reads into a batch and asks the leader. The leader notes its
//! commit index *after* the request arrives, and then hears from a majority that it still leads.
//! So that index covers everything acknowledged before the batch, and before every earlier batch.
//! The reads are answered once the machine has been told to show that much.
//!
//! A follower's request is itself its word, from after those reads came, that it is in the leader's term. So where
//! the two are a majority, as among three voters, the leader asks nobody else. A later leader needs the vote of one
//! of them, and so had acknowledged nothing when the reads came.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use hearth_store::ShardId;
use raft::eraftpb::{Entry, Message, MessageType};

use super::Replica;
use crate::NodeId;
use crate::consensus::host::Host;
use crate::consensus::members::ReplicaId;
use crate::consensus::packet::{Body, ReadRequest};
use crate::consensus::trips::delay_ms;
use crate::consensus::{Refusal, Task, Token};

/// A read is refused after this long, which is enough to outlast a failover.
const READ_MS: u64 = 2_000;
/// And after this many slow round trips more: a follower's to the leader, the leader's own, and one that it waits for.
const READ_TRIPS: u64 = 3;
/// A read that a majority has confirmed waits this long for what was committed before it to be applied.
const APPLYING_MS: u64 = 20_000;
/// The most reads that wait on one shard.
const MAX_READS: usize = 1 << 16;
/// The most rounds that a leader has under way. Further requests share the next.
const MAX_ROUNDS: usize = 2;

#[derive(Default)]
pub(super) struct Reads {
    /// Since the last poll.
    fresh: Vec<Token>,
    /// Oldest first.
    batches: VecDeque<Batch>,
    count: usize,
    must_ask: bool,
}

struct Batch {
    number: u64,
    tokens: Vec<Token>,
    since_ms: u64,
    /// The index to wait for, once confirmed.
    index: Option<u64>,
}

impl Reads {
    pub(super) fn ask_again(&mut self) {
        self.must_ask = true;
    }

    fn confirm(&mut self, number: u64, index: u64) {
        if let Some(last) = self.batches.iter().position(|batch| batch.number == number) {
            for batch in self.batches.range_mut(..=last) {
                batch.index.get_or_insert(index);
            }
        }
    }

    fn pop_if(&mut self, is_done: impl FnOnce(&mut Batch) -> bool) -> Option<Batch> {
        let batch = self.batches.pop_front_if(is_done)?;
        self.count -= batch.tokens.len();
        Some(batch)
    }
}

/// A leader's side: each node's newest request, and the rounds that are confirming earlier ones.
#[derive(Default)]
pub(super) struct Rounds {
    requests: BTreeMap<NodeId, u64>,
    under_way: VecDeque<(Bytes, BTreeMap<NodeId, u64>)>,
}

impl Replica {
    pub(in crate::consensus) fn read(&mut self, host: &Host, token: Token) -> Result<(), Refusal> {
        if !self.route(host).answers && self.shard != ShardId::CATALOG {
            return Err(self.redirection(host));
        }
        if self.agreement.is_disputed {
            return Err(Refusal::NoMajority);
        }
        if self.reads.count >= MAX_READS {
            return Err(Refusal::Busy);
        }
        self.reads.count += 1;
        self.reads.fresh.push(token);
        Ok(())
    }

    /// An index says something only to a replica that has this leader's log.
    pub(super) fn on_read(&mut self, host: &mut Host, from: NodeId, request: ReadRequest) {
        let ReadRequest { read, term, id, .. } = request;
        let is_member = id.node() == from && self.members.all().any(|member| member == id);
        if !(is_member && self.is_leading() && term == self.raft.term) {
            return;
        }
        if request.follows && self.confirms_with(host, id) {
            let index = self.raft.raft_log.committed;
            host.send(from, self.shard, Body::Confirmed { read, term, index });
        } else if let Some(lead) = &mut self.lead {
            lead.rounds.requests.insert(from, read);
        }
    }

    /// Whether this leader's commit index needs no word but that of `follower`.
    fn confirms_with(&self, host: &Host, follower: ReplicaId) -> bool {
        self.takes_part(host)
            && self.raft.commit_to_current_term()
            && !self.is_given_up(follower)
            && (self.members).has_majority(|id| id == self.id() || id == follower)
    }

    pub(super) fn on_confirmed(&mut self, from: NodeId, number: u64, term: u64, index: u64) {
        if (term, Some(from)) == (self.raft.term, self.leader()) {
            self.reads.confirm(number, index);
        }
    }

    pub(super) fn advance_reads(&mut self, host: &mut Host) {
        if !self.reads.fresh.is_empty() {
            self.reads.must_ask = true;
            self.reads.batches.push_back(Batch {
                number: host.serial(),
                tokens: std::mem::take(&mut self.reads.fresh),
                since_ms: host.now_ms,
                index: None,
            });
        }
        if std::mem::take(&mut self.reads.must_ask)
            && let Some(newest) = self.reads.batches.back().filter(|b| b.index.is_none())
        {
            let request = |follows| ReadRequest {
                read: newest.number,
                term: self.raft.term,
                id: self.id(),
                follows,
            };
            match self.leader() {
                Some(_) if self.is_leading() => self.on_read(host, host.node, request(false)),
                Some(leader) => {
                    let has_term = host.vouched && host.writer.is_synced(self.vote_job);
                    let request = request(has_term && self.takes_part(host));
                    host.send(leader, self.shard, Body::Read(request));
                }
                None => {}
            }
        }
        self.finish_rounds(host);
        self.start_round(host);
        // A lone voter confirms at once.
        self.finish_rounds(host);

        let given_index = self.feed.given_index;
        while let Some(batch) = self.reads.pop_if(|b| {
            b.index
                .is_some_and(|at| at <= given_index && self.agreement.covers(at))
        }) {
            let tasks = batch
                .tokens
                .into_iter()
                .map(|t| (self.shard, Task::Read(t)));
            host.output.tasks.extend(tasks);
        }
    }

    fn start_round(&mut self, host: &mut Host) {
        let Some(lead) = &mut self.lead else { return };
        let rounds = &mut lead.rounds;
        if rounds.requests.is_empty()
            || rounds.under_way.len() >= MAX_ROUNDS
            || !self.raft.commit_to_current_term()
        {
            return;
        }
        // A name is never used twice, or a late answer to the first use could confirm the second.
        let name = Bytes::copy_from_slice(&host.serial().to_le_bytes());
        rounds
            .under_way
            .push_back((name.clone(), std::mem::take(&mut rounds.requests)));
        let entry = Entry {
            data: name,
            ..Entry::default()
        };
        self.step(Message {
            msg_type: MessageType::MsgReadIndex,
            entries: vec![entry].into(),
            ..Message::default()
        });
    }

    fn finish_rounds(&mut self, host: &mut Host) {
        for state in std::mem::take(&mut self.raft.read_states) {
            let Some(lead) = &mut self.lead else { return };
            let under_way = &mut lead.rounds.under_way;
            let Some(at) = under_way
                .iter()
                .position(|(name, _)| *name == state.request_ctx)
            else {
                continue;
            };
            for (node, read) in under_way.drain(..=at).flat_map(|(_, requests)| requests) {
                let (term, index) = (self.raft.term, state.index);
                if node == host.node {
                    self.reads.confirm(read, index);
                } else {
                    host.send(node, self.shard, Body::Confirmed { read, term, index });
                }
            }
        }
    }

    pub(super) fn beat_reads(&mut self, host: &mut Host) {
        self.reads.ask_again();
        if self.raft.pending_read_count() > 0 {
            self.raft.ping();
        }
        let trip_ms = self.leader().and_then(|leader| host.trip_ms(leader));
        let limit_ms = READ_MS + READ_TRIPS * delay_ms(trip_ms.unwrap_or(0));
        let is_applying = !self.agreement.is_stuck && !host.is_disk_full();
        let effective_index = self.effective_index();
        let is_over = |batch: &mut Batch| {
            let is_coming = is_applying && batch.index.is_some_and(|at| at <= effective_index);
            host.now_ms - batch.since_ms >= limit_ms.max(u64::from(is_coming) * APPLYING_MS)
        };
        let over = Vec::from_iter(std::iter::from_fn(|| self.reads.pop_if(is_over)));
        for batch in over {
            let refusal = batch.index.map_or(Refusal::NoMajority, |_| Refusal::Busy);
            for token in batch.tokens {
                host.refuse(token, refusal);
            }
        }
    }

    pub(super) fn abandon_reads(&mut self, host: &mut Host) {
        let refusal = self.redirection(host);
        let Reads { fresh, batches, .. } = std::mem::take(&mut self.reads);
        for token in batches
            .into_iter()
            .flat_map(|batch| batch.tokens)
            .chain(fresh)
        {
            host.refuse(token, refusal);
        }
    }
}
