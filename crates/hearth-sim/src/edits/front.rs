//! A stand-in for the server's sockets: just enough of the protocol to join real clients to real
//! replicas. It has no admission control, access rules or bodies.

use std::collections::BTreeMap;

use hearth_core::proof::sign_view;
use hearth_core::wire::call::{Log, Pages};
use hearth_core::wire::{
    Call, ClientMessage, Follow, Outcome, Probe, ProblemCode, Reply, Response, ServerMessage,
    Submission,
};
use hearth_core::{Answer, Frame, GroupId, Retry, Run, SecretKey, Seq, Signed, Wait};
use hearth_replica::catalog::Change;
use hearth_replica::consensus::{Refusal, Token};
use hearth_replica::machine::{Command, GroupReader};
use hearth_replica::{NodeId, ShardId};

use super::Server;
use crate::Cluster;
use crate::words::{EPOCH, answered, head, hello};

const FRAME_ENTRIES: usize = 16;
/// Followers get frames this often.
const FRAME_MS: u64 = 25;
/// A proposal or read with no outcome is given up after this long.
const GIVE_UP_MS: u64 = 2_500;

/// What all connections share.
pub(super) struct Host {
    pub(super) key: SecretKey,
    /// The answers to proposals that were applied, until their connections collect them.
    pub(super) answers: BTreeMap<Token, Vec<Answer>>,
}

/// A node's end of one connection.
pub(super) struct Front {
    pub(super) node: NodeId,
    pub(super) replies: Vec<ServerMessage>,
    /// Each followed group's request, with `after` kept current, and the last checkpoint sent.
    follows: BTreeMap<GroupId, (Follow, Seq)>,
    /// Each proposal's time and submission.
    proposals: BTreeMap<Token, (u64, Submission)>,
    /// Each read's time, node and probe.
    probes: BTreeMap<Token, (u64, NodeId, Probe)>,
}

impl Front {
    pub(super) fn new(node: NodeId, host: &Host) -> Self {
        Self {
            node,
            replies: vec![hello(&host.key)],
            follows: BTreeMap::new(),
            proposals: BTreeMap::new(),
            probes: BTreeMap::new(),
        }
    }

    pub(super) fn receive(
        &mut self,
        cluster: &mut Cluster<Server>,
        host: &Host,
        message: ClientMessage,
    ) {
        match message {
            ClientMessage::Submit(submit) => {
                submit.runs.iter().for_each(|run| self.submit(cluster, run))
            }
            ClientMessage::Follow(follow) => drop(self.follows.insert(follow.group, (follow, 0))),
            ClientMessage::Unfollow(unfollow) => drop(self.follows.remove(&unfollow.group)),
            ClientMessage::Probe(probe) => {
                if let Some((source, shard)) = self.source(cluster, probe.group)
                    && let Some(token) = cluster.read(source, shard)
                {
                    self.probes.insert(token, (cluster.now_ms(), source, probe));
                }
            }
            ClientMessage::Call(request) => {
                let unavailable =
                    || Reply::Problem(ProblemCode::Unavailable.because("no replica answers"));
                let reply = self
                    .call(cluster, host, &request.call)
                    .unwrap_or_else(unavailable);
                self.replies.push(ServerMessage::Reply(Response {
                    token: request.token,
                    reply,
                }));
            }
            ClientMessage::Ping(beat) => self.replies.push(ServerMessage::Pong(beat)),
            _ => {}
        }
    }

    fn submit(&mut self, cluster: &mut Cluster<Server>, submission: &Submission) {
        let group = Run::open(&submission.run)
            .expect("clients send sound runs")
            .group;
        let mut propose = || {
            let consensus = cluster.consensus(self.node)?;
            let Some(shard) = consensus.catalog().shard_of(&group) else {
                consensus.change_catalog(Change::AddGroup(group));
                return None;
            };
            let leader = consensus
                .route(shard)
                .leader
                .filter(|to| cluster.reaches(self.node, *to))?;
            let command = Command::encode(
                cluster.view(leader)?.stamp(shard),
                u16::MAX,
                true,
                [&submission.run[..]],
            );
            cluster.propose(leader, shard, command)
        };
        match propose() {
            Some(token) => self
                .proposals
                .extend([(token, (cluster.now_ms(), submission.clone()))]),
            None => self.answer(submission.token, None),
        }
    }

    fn answer(&mut self, token: u64, answers: Option<Vec<Answer>>) {
        let retry = Retry {
            why: Wait::NoMajority,
            delay_ms: 100,
            edit: None,
        };
        let outcome = answers.map_or(Outcome::Retry(retry), Outcome::Answers);
        self.replies.push(answered(token, outcome));
    }

    /// The node that this one reads `group` from, which is itself if it can be, and the shard.
    fn source(&self, cluster: &Cluster<Server>, group: GroupId) -> Option<(NodeId, ShardId)> {
        let view = cluster.view(self.node)?;
        let shard = view.catalog().shard_of(&group)?;
        let answers = |id: &NodeId| {
            cluster.reaches(self.node, *id)
                && cluster.view(*id).is_some_and(|v| v.route(shard).answers)
        };
        let source = [self.node]
            .into_iter()
            .chain(view.route(shard).leader)
            .find(answers)?;
        Some((source, shard))
    }

    fn reader(&self, cluster: &mut Cluster<Server>, group: GroupId) -> Option<GroupReader> {
        let (source, shard) = self.source(cluster, group)?;
        cluster.machine(source)?.machine.group(shard, group).ok()
    }

    fn call(&self, cluster: &mut Cluster<Server>, host: &Host, call: &Call) -> Option<Reply> {
        let reader = self.reader(cluster, call.group()?)?;
        let (seq, stale) = (reader.head().ok()?, true);
        Some(match call {
            Call::GetPages(get) => {
                let proven = reader.proven(get, EPOCH).ok()?;
                let checkpoint = proven.checkpoint.map(|it| Signed::new(&it, &host.key));
                let (peaks, pages, proof) = (proven.peaks, proven.pages, proven.proof);
                Reply::GetPages(Box::new(Pages {
                    seq,
                    stale,
                    checkpoint,
                    peaks,
                    pages,
                    proof,
                    blanks: Vec::new(),
                }))
            }
            Call::GetView(get) => {
                let head = reader.view(&get.keys, &get.newest).ok()?;
                let pages = head.pages.iter().map(|(key, page)| (*key, &**page));
                let view = sign_view(get.group, EPOCH, &head.log, pages, None, &host.key);
                Reply::GetView(Box::new(Some(view).filter(|view| view.seq > 0)?))
            }
            Call::GetLog(get) => {
                let limit = get.limit.map_or(FRAME_ENTRIES, |limit| limit as usize);
                let (_, entries) = reader.log(get.after, limit).ok()?;
                let frame = Frame::seal(get.group, EPOCH, entries.outgoing(), &host.key);
                Reply::GetLog(Box::new(Log {
                    seq,
                    stale,
                    frame,
                    evidence: Vec::new(),
                    precedents: Vec::new(),
                }))
            }
            _ => return None,
        })
    }

    /// Sends whatever has become due.
    pub(super) fn step(&mut self, cluster: &mut Cluster<Server>, host: &mut Host) {
        let now_ms = cluster.now_ms();
        let is_over =
            |token, since_ms| cluster.outcome(token).is_some() || now_ms - since_ms > GIVE_UP_MS;
        let proposals: Vec<_> = self
            .proposals
            .extract_if(.., |t, (since_ms, _)| is_over(*t, *since_ms))
            .collect();
        let probes: Vec<_> = self
            .probes
            .extract_if(.., |t, (since_ms, ..)| is_over(*t, *since_ms))
            .collect();
        for (token, (_, submission)) in proposals {
            match cluster.outcome(token) {
                // A server keeps these in its queue.
                Some(crate::Outcome::Refused(Refusal::Busy)) => self.submit(cluster, &submission),
                _ => self.answer(submission.token, host.answers.remove(&token)),
            }
        }
        for (token, (_, source, probe)) in probes {
            let group = probe.group;
            // The replica that confirmed the read must still hold what it did then.
            if let Some(crate::Outcome::At(index)) = cluster.outcome(token)
                && let Some((still, shard)) = self.source(cluster, group)
                && (still == source && cluster.applied(source, shard) >= index)
                && let Some(Ok(seq)) = self.reader(cluster, group).map(|reader| reader.head())
            {
                self.replies.push(head(&probe, seq, Some(&host.key)));
            }
        }
        if now_ms.is_multiple_of(FRAME_MS) {
            for group in self.follows.keys().copied().collect::<Vec<_>>() {
                self.feed(cluster, host, group);
            }
        }
    }

    fn feed(&mut self, cluster: &mut Cluster<Server>, host: &Host, group: GroupId) -> Option<()> {
        let reader = self.reader(cluster, group)?;
        let (follow, checkpoint_seq) = self.follows.get_mut(&group)?;
        let (_, entries) = reader.log(follow.after, FRAME_ENTRIES).ok()?;
        if let Some(frame) = Frame::seal(group, EPOCH, entries.outgoing(), &host.key) {
            follow.after += entries.entries().len() as Seq;
            self.replies.push(ServerMessage::Frame(frame));
        }
        let checkpoint = reader.checkpoint(EPOCH).ok()??;
        if (*checkpoint_seq + 1..=follow.after).contains(&checkpoint.seq) {
            *checkpoint_seq = checkpoint.seq;
            self.replies.push(ServerMessage::Checkpoint(Signed::new(
                &checkpoint,
                &host.key,
            )));
        }
        Some(())
    }
}
