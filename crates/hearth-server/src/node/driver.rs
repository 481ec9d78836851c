//! The consensus thread's loop: take all inputs, poll once, and hand out the work.
//!
//! Its queue of inputs needs no bound of its own. Links are read by this same thread, so they wait
//! while it works, and every other sender has a bounded number of requests outstanding.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::Sender;
use std::time::Duration;

use foldhash::HashMap;
use hearth_replica::catalog::Change;
use hearth_replica::consensus::{Consensus, Event, Packet, Refusal, Task, Token};
use hearth_replica::machine::Command;
use hearth_replica::{NodeId, ShardId};
use hearth_store::wal;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout_at};

use super::alarm::Alarm;
use super::herald::Herald;
use super::proposal::{Fate, Origin, Proposals, Replies, Succession};
use super::strangers::{Grant, Strangers};
use super::{Lane, Node, Status, clock, peers};

/// The name of a parcel that holds a [`Packet`].
const PACKET: &str = "raft";

pub(super) enum Input {
    Packet(NodeId, Packet),
    Receiving(NodeId),
    LinkUp(NodeId),
    LinkDown(NodeId),
    Propose(NodeId, Proposals),
    Read(ShardId, oneshot::Sender<Result<(), Refusal>>),
    ChangeCatalog(Change),
    /// Work that needs consensus itself.
    With(Box<dyn FnOnce(&mut Consensus) + Send>),
    Synced(wal::Done),
    /// The herald has reports that should not wait.
    Reported,
    Status(oneshot::Sender<Status>),
    HandOver(oneshot::Sender<()>),
    Stop,
}

/// Who waits for a token to come back.
pub(super) enum Waiter {
    Proposal(Origin, Grant),
    Read(oneshot::Sender<Result<(), Refusal>>),
}

/// One task for an apply thread.
pub(super) struct Work {
    pub(super) shard: ShardId,
    pub(super) task: Task,
    pub(super) waiter: Option<Waiter>,
    pub(super) handed_out: std::time::Instant,
}

pub(super) struct Driver {
    pub(super) node: Arc<Node>,
    pub(super) consensus: Consensus,
    pub(super) jobs: Sender<wal::Job>,
    /// One for each apply thread. A shard's tasks always go to the same.
    pub(super) work: Vec<Sender<Vec<Work>>>,
    pub(super) herald: Arc<Herald>,
    pub(super) strangers: Arc<Strangers>,
    /// Whether the plan for founding is still in the data folder.
    pub(super) has_plan: bool,
    pub(super) strain: crate::strain::Estimate,
    pub(super) clock_alarm: clock::Alarm,
    pub(super) waiters: HashMap<Token, Waiter>,
    pub(super) succession: Succession,
    pub(super) next_token: Token,
    pub(super) handing_over: Option<oneshot::Sender<()>>,
}

/// Has packets and proposals from other nodes passed to the consensus thread.
pub(super) fn listen(node: &Node) {
    let inputs = node.inputs.clone();
    node.peers.on_parcel(PACKET, move |from, _, payload| {
        let packet = postcard::from_bytes(payload).ok()?;
        inputs.send(Input::Packet(from, packet)).ok();
        Some(())
    });
    let inputs = node.inputs.clone();
    node.peers.on_message(move |from, proposals| {
        inputs.send(Input::Propose(from, proposals)).ok();
    });
}

impl Driver {
    pub(super) async fn run(
        mut self,
        mut inputs: mpsc::UnboundedReceiver<Input>,
    ) -> anyhow::Result<()> {
        let started = Instant::now();
        let mut taken = Vec::new();
        let (mut alarm, mut last_proposed) = (Alarm::new()?, started);
        loop {
            self.poll(started.elapsed().as_millis() as u64)?;
            let pressure = &self.node.pressure;
            pressure.set_nodes(self.consensus.catalog().nodes().len());
            let wake_at = started + Duration::from_millis(self.consensus.next_poll_ms());
            let _ = timeout_at(wake_at, inputs.recv_many(&mut taken, usize::MAX)).await;
            if taken.iter().any(|it| matches!(it, Input::Propose(..))) {
                let pause = std::mem::replace(&mut last_proposed, Instant::now()).elapsed();
                // What the gates send on one tick makes one commit. The links go on meanwhile.
                if pause < 2 * pressure.tick()
                    && let Some(wait) = pressure.wait_for_gates()
                {
                    alarm.sleep(wait).await?;
                }
            }
            // This gives the links their turn, so that what has reached the sockets is heard before
            // any peer is taken for silent, and shares this poll.
            tokio::task::yield_now().await;
            let arrived = std::iter::from_fn(|| inputs.try_recv().ok());
            taken.extend(arrived);
            for input in taken.drain(..) {
                if matches!(input, Input::Stop) {
                    return Ok(());
                }
                self.take(input);
            }
        }
    }

    fn take(&mut self, input: Input) {
        match input {
            Input::Packet(from, packet) => self.consensus.receive(from, packet),
            Input::Receiving(peer) => self.consensus.receiving(peer),
            Input::LinkUp(peer) => self.consensus.link_up(peer),
            Input::LinkDown(peer) => self.consensus.link_down(peer),
            Input::Propose(from, proposals) => self.propose(from, proposals),
            Input::Read(shard, reader) => {
                let token = self.token_for(Waiter::Read(reader));
                self.consensus.read(shard, token);
            }
            Input::ChangeCatalog(change) => self.consensus.change_catalog(change),
            Input::With(work) => work(&mut self.consensus),
            Input::Synced(done) => self.consensus.job_done(done),
            Input::Status(asker) => {
                let ready = self.consensus.is_ready()
                    && !self.consensus.is_held_up()
                    && !self.consensus.is_behind();
                let replicas = self.consensus.status();
                let awaits = self.consensus.awaited_nodes();
                let status = Status {
                    ready,
                    replicas,
                    awaits,
                };
                asker.send(status).ok();
            }
            Input::HandOver(asker) => {
                self.consensus.hand_over();
                self.handing_over = Some(asker);
            }
            Input::Reported | Input::Stop => {}
        }
    }

    fn propose(&mut self, node: NodeId, proposals: Proposals) {
        self.read_clocks();
        let mut replies = Replies::default();
        for mut proposal in proposals.0 {
            let shard = proposal.shard;
            let origin = Origin {
                node,
                shard,
                gate: proposal.gate,
                id: proposal.id,
                attest: proposal.attest,
            };
            if !self.succession.is_next(origin, proposal.follows) {
                replies.push(origin, Fate::OutOfTurn);
                continue;
            }
            if !self.node.screen(&mut proposal) {
                replies.push(origin, Fate::NotLeader);
                continue;
            }
            let size_bytes = proposal.runs.iter().map(|run| run.len()).sum();
            let grant = self
                .strangers
                .grant(shard, size_bytes, proposal.greedy_groups);
            if let Some(dead_ends) = self.node.machine.dead_ends(shard) {
                let open = |group| self.node.machine.unagreed_group(shard, group).ok();
                for run in (proposal.runs.iter_mut()).filter(|run| dead_ends.stop(run, open)) {
                    *run = dead_ends.remainder(run, open);
                }
            }
            let command = Command::encode_in(
                proposal.epoch.max(self.consensus.catalog().epoch() as u32),
                self.consensus.stamp(shard),
                grant.rejections,
                proposal.live,
                proposal.runs.iter().map(|run| &run[..]),
            );
            let token = self.token_for(Waiter::Proposal(origin, grant));
            if self.consensus.propose(shard, command, token) {
                self.succession.note_taken(origin);
            }
        }
        replies.send(&self.node.peers);
    }

    fn read_clocks(&mut self) {
        (self.consensus).read_clocks(clock::own_ms(), self.node.clock.steady_ms());
    }

    /// Sets the node's clock by the others', and tells the operator when its own turns wrong.
    fn keep_time(&mut self) {
        if !self.consensus.has_asked_the_time() {
            return;
        }
        let time_ms = self.consensus.time_ms();
        self.node.clock.set(time_ms);
        self.clock_alarm.check(time_ms);
    }

    fn token_for(&mut self, waiter: Waiter) -> Token {
        self.next_token += 1;
        self.waiters.insert(self.next_token, waiter);
        self.next_token
    }

    fn poll(&mut self, now_ms: u64) -> anyhow::Result<()> {
        for (shard, report) in self.herald.take_reports() {
            self.consensus.report(shard, report);
        }
        for peer in self.node.peers.take_doubts() {
            self.consensus.doubt(peer);
        }
        self.read_clocks();
        let output = self.consensus.poll(now_ms);
        self.keep_time();
        let (queue_ms, strain) = (self.consensus.shortest_queue_ms(), &self.node.credit.strain);
        self.strain.note(now_ms, queue_ms, strain);
        // A crowd that is sent away from a jam takes it along.
        let is_slow = self.consensus.is_slower_than_others() && !strain.is_jammed();
        self.node.is_slow.store(is_slow, Relaxed);
        (self.node.trip_ms).store(self.consensus.longest_trip_ms(), Relaxed);
        // A send to a thread fails only if that has failed, and so is stopping the node.
        if let Some(job) = output.job {
            hearth_client::count!("log_writes");
            self.jobs.send(job).ok();
        }
        for (peer, packet) in output.packets {
            let parcel = postcard::to_extend(&packet, peers::label(PACKET, 0))?;
            let peers = &self.node.peers;
            peers.send_parcel(peer, Lane::Quick, parcel.into()).ok();
        }
        // Routes go first, so that reads of a shard stop before its state is discarded.
        self.announce(output.events);
        self.hand_out(output.tasks);

        if self.has_plan && self.consensus.is_ready() {
            self.node.folder.remove_plan()?;
            self.has_plan = false;
        }
        if let Some(asker) = self
            .handing_over
            .take_if(|_| self.consensus.has_handed_over())
        {
            asker.send(()).ok();
        }
        Ok(())
    }

    #[expect(clippy::indexing_slicing, reason = "there is a batch for each thread")]
    fn hand_out(&mut self, tasks: Vec<(ShardId, Task)>) {
        let mut batches: Vec<_> = self.work.iter().map(|_| Vec::new()).collect();
        let handed_out = Instant::now().into_std();
        for (shard, task) in tasks {
            let token = match task {
                Task::Show { token, .. } => token,
                Task::Read(token) => Some(token),
                _ => None,
            };
            let waiter = token.and_then(|token| self.waiters.remove(&token));
            batches[usize::from(shard.0) % self.work.len()].push(Work {
                shard,
                task,
                waiter,
                handed_out,
            });
        }
        for (applier, batch) in self.work.iter().zip(batches) {
            if !batch.is_empty() {
                applier.send(batch).ok();
            }
        }
    }

    fn announce(&mut self, events: Vec<Event>) {
        let mut replies = Replies::default();
        for event in events {
            match event {
                Event::Refused(token, refusal) => match self.waiters.remove(&token) {
                    Some(Waiter::Proposal(origin, _)) => {
                        self.succession.note_refused(origin);
                        replies.push(origin, refusal.into());
                    }
                    Some(Waiter::Read(reader)) => drop(reader.send(Err(refusal))),
                    None => {}
                },
                Event::CatalogRead(token) => {
                    if let Some(Waiter::Read(reader)) = self.waiters.remove(&token) {
                        reader.send(Ok(())).ok();
                    }
                }
                Event::Failed(failure) => self.node.fail(failure),
                Event::Catalog(catalog) => self.node.orders.take_catalog(catalog),
                Event::Near(peer, is_near) => self.node.peers.nearness(peer).set(is_near),
                Event::Voters(shard, nodes) => self.node.take_voters(shard, nodes),
                Event::Trusted(is_trusted) => self.node.take_trust(is_trusted),
                Event::Route(shard, route) => self.node.routes.send_modify(|routes| {
                    routes.insert(shard, route);
                }),
            }
        }
        replies.send(&self.node.peers);
    }
}
