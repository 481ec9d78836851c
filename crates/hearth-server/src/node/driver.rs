//! The consensus thread's loop: take all inputs, poll once, and hand out the work.
//!
//! Its queue of inputs needs no bound of its own. Links are read by this same thread, so they wait
//! while it works, and every other sender has a bounded number of requests outstanding.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::Sender;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use hearth_replica::catalog::Change;
use hearth_replica::consensus::{Consensus, Event, Packet, Refusal, Report, Task, Token};
use hearth_replica::{NodeId, ShardId};
use hearth_store::wal;
use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep_until;

use super::agenda::command_of;
use super::alarm::Alarm;
use super::beat::Beat;
use super::herald::Herald;
use super::pressure::{Crowding, Tick};
use super::proposal::{Origin, Proposal, Proposals, Replies, Succession};
use super::strangers::{Grant, Strangers};
use super::{Lane, Node, Status, clock, peers};

/// The name of a parcel that holds a [`Packet`]. Its number is 1 if its sender's cores are crowded.
const PACKET: &str = "raft";

pub(super) enum Input {
    Packet(NodeId, Packet),
    Receiving(NodeId),
    LinkUp(NodeId),
    LinkDown(NodeId),
    Propose(NodeId, Proposals),
    ChangeCatalog(Change),
    /// Work that needs consensus itself.
    With(Box<dyn FnOnce(&mut Consensus) + Send>),
    Synced(wal::Done),
    /// There are reports or reads that should not wait.
    Reported,
    Status(oneshot::Sender<Status>),
    HandOver(oneshot::Sender<()>),
    Stop,
}

/// The reads that consensus has yet to take.
#[derive(Default)]
pub(super) struct Reads {
    pub(super) waiting: Vec<(ShardId, oneshot::Sender<Result<(), Refusal>>)>,
    /// Whether it will come for them within a tick, and need not be woken.
    pub(super) will_be_taken: bool,
}

/// Who waits for a token to come back.
pub(super) enum Waiter {
    /// Those that share a command, each with how many of its runs are theirs.
    Proposals(Vec<(Origin, usize)>, Grant),
    Read(oneshot::Sender<Result<(), Refusal>>),
}

/// One task for an apply thread.
pub(super) struct Work {
    pub(super) shard: ShardId,
    pub(super) task: Task,
    pub(super) waiter: Option<Waiter>,
    pub(super) handed_out: Instant,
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
    pub(super) beat: Beat,
    pub(super) crowding: Crowding,
    /// Those that wait for this beat's round, with their senders.
    pub(super) proposals: Vec<(NodeId, Proposal)>,
    /// Whether the log has a job.
    pub(super) is_writing: bool,
    /// When the parcels that wait for a ride must leave without one, and reads must be taken.
    pub(super) flush_at: Option<Instant>,
}

/// Has packets and proposals from other nodes passed to the consensus thread.
pub(super) fn listen(node: &Arc<Node>) {
    let this = node.clone();
    node.peers
        .on_parcel(PACKET, move |from, is_crowded, payload| {
            this.tell(Input::Packet(from, postcard::from_bytes(payload).ok()?));
            if is_crowded == 1 {
                this.pressure.note_crowded();
            }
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
        let (mut taken, mut polled) = (Vec::new(), started);
        let (mut alarm, mut needs_poll) = (Alarm::new()?, true);
        let mut timer = std::pin::pin!(sleep_until(started.into()));
        loop {
            let (tick, now) = (self.node.pressure.now(), Instant::now());
            if needs_poll || self.round_due(tick).is_some_and(|at| at <= now) {
                self.poll((now - started).as_millis() as u64, tick, now)?;
                polled = now;
            }
            (self.node.pressure).set_nodes(self.consensus.catalog().nodes().len());
            let poll_at = started + Duration::from_millis(self.consensus.next_poll_ms());
            let wake_at = self.flush_at.map_or(poll_at, |at| at.min(poll_at));
            if timer.deadline() != wake_at.into() {
                timer.as_mut().reset(wake_at.into());
            }
            // The round may have ceased to wait for the last one, which this poll has ended.
            let is_due = self.round_due(tick).is_some_and(|at| at <= now);
            alarm.set(self.stage_due(tick, polled))?;
            needs_poll = tokio::select! {
                biased;
                rung = alarm.rung() => rung.map(|()| true)?,
                () = &mut timer => true,
                _ = inputs.recv_many(&mut taken, usize::MAX) => false,
                () = async {}, if is_due => true,
            };
            // This gives the links their turn, so that what has reached the sockets is heard before
            // any peer is taken for silent, and shares this poll.
            tokio::task::yield_now().await;
            let arrived = std::iter::from_fn(|| inputs.try_recv().ok());
            taken.extend(arrived);
            let now = Instant::now();
            for input in taken.drain(..) {
                if matches!(input, Input::Stop) {
                    return Ok(());
                }
                needs_poll |= !matches!(input, Input::Propose(..));
                self.take(input, now);
            }
        }
    }

    fn take(&mut self, input: Input, now: Instant) {
        match input {
            Input::Packet(from, packet) => {
                if packet.has_items() {
                    self.beat.hear_leader(from, now);
                }
                self.consensus.receive(from, packet);
            }
            Input::Receiving(peer) => self.consensus.receiving(peer),
            Input::LinkUp(peer) => self.consensus.link_up(peer),
            Input::LinkDown(peer) => self.consensus.link_down(peer),
            Input::Propose(from, Proposals(proposals)) => {
                for proposal in proposals {
                    (self.beat).hear_gate((from, proposal.gate), proposal.live, now);
                    self.proposals.push((from, proposal));
                }
            }
            Input::ChangeCatalog(change) => self.consensus.change_catalog(change),
            Input::With(work) => work(&mut self.consensus),
            Input::Synced(done) => {
                self.is_writing = false;
                self.consensus.job_done(done);
            }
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

    pub(super) fn next_token(&mut self) -> Token {
        self.next_token += 1;
        self.next_token
    }

    fn take_reads(&mut self, will_be_taken: bool) {
        let none = Reads {
            waiting: Vec::new(),
            will_be_taken,
        };
        let reads = std::mem::replace(&mut *self.node.reads.lock(), none);
        for (shard, reader) in reads.waiting {
            let token = self.next_token();
            self.waiters.insert(token, Waiter::Read(reader));
            self.consensus.read(shard, token);
        }
    }

    fn round_due(&self, tick: Tick) -> Option<Instant> {
        self.beat.round_due(tick, !self.waiters.is_empty())
    }

    /// When the first stage of the beat is due that was not by `now`.
    fn stage_due(&self, tick: Tick, now: Instant) -> Option<Instant> {
        let has_write = !self.is_writing && (self.beat.has_items() || self.consensus.has_job());
        let write = self.beat.write_due(tick, now).filter(|_| has_write);
        let leaders = self.beat.leaders_due(tick);
        let all = [self.round_due(tick), leaders, write].into_iter().flatten();
        all.filter(|at| *at > now).min()
    }

    fn poll(&mut self, now_ms: u64, tick: Tick, now: Instant) -> anyhow::Result<()> {
        hearth_client::count!("consensus_polls");
        self.read_clocks();
        self.crowding.look(now, &self.node.pressure);
        let will_return = self.beat.is_on(tick, now);
        self.take_reads(will_return);
        if self.round_due(tick).is_some_and(|at| at <= now) {
            self.beat.note_round(now);
            if self.make_commands() {
                self.beat.hear_leader(self.node.id(), now);
            }
        }
        let is_gathering = self.beat.leaders_due(tick).is_some_and(|at| at > now);
        for (shard, report) in self.herald.take_reports(is_gathering) {
            if let Report::Reached(mark) = report {
                self.beat.note_decided(shard, mark.index);
            }
            self.consensus.report(shard, report);
        }
        for peer in self.node.peers.take_doubts() {
            self.consensus.doubt(peer);
        }
        let (beat, mut may_write) = (&mut self.beat, !self.is_writing);
        let output = self.consensus.poll_with(now_ms, |tasks| {
            for (shard, task) in tasks {
                command_of(task).inspect(|command| beat.note_given(*shard, *command, now));
            }
            may_write &= beat.write_due(tick, now).is_none_or(|at| at <= now);
            may_write
        });
        if may_write {
            self.beat.note_write(output.job.is_some(), now);
        }
        self.keep_time();
        let (queue_ms, strain) = (self.consensus.shortest_queue_ms(), &self.node.credit.strain);
        self.strain.note(now_ms, queue_ms, strain);
        // A crowd that is sent away from a jam takes it along.
        let is_slow = self.consensus.is_slower_than_others() && !strain.is_jammed();
        self.node.is_slow.store(is_slow, Relaxed);
        (self.node.trip_ms).store(self.consensus.longest_trip_ms(), Relaxed);
        (self.node.disk_ms).store(self.consensus.disk_exchange_ms(), Relaxed);
        (self.node.waits_for_slow_disks).store(self.consensus.waits_for_slow_disks(), Relaxed);
        // A send to a thread fails only if that has failed, and so is stopping the node.
        if let Some(job) = output.job {
            hearth_client::count!("log_writes");
            self.is_writing = true;
            self.jobs.send(job).ok();
        }
        self.send(output.packets, tick, now)?;
        if will_return {
            self.flush_at.get_or_insert(now + tick.length);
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

    /// While the beat is on, what can wait leaves with the next parcel that cannot.
    fn send(
        &mut self,
        packets: Vec<(NodeId, Packet)>,
        tick: Tick,
        now: Instant,
    ) -> anyhow::Result<()> {
        let (peers, is_on) = (&self.node.peers, self.beat.is_on(tick, now));
        let will_ack = is_on && (self.is_writing || self.beat.has_items());
        let mut has_riders = will_ack;
        for (peer, packet) in packets {
            let label = peers::label(PACKET, self.crowding.is_crowded.into(), packet.size_bytes());
            let (parcel, rides) = (
                postcard::to_extend(&packet, label)?,
                is_on && packet.can_wait(),
            );
            peers.queue(peer, Lane::Quick, parcel.into(), rides).ok();
            has_riders |= rides;
        }
        if peers.offer_rides(will_ack) && !will_ack || self.flush_at.is_some_and(|at| at <= now) {
            peers.flush();
            self.flush_at = None;
        }
        if has_riders {
            self.flush_at.get_or_insert(now + tick.length);
        }
        Ok(())
    }

    #[expect(clippy::indexing_slicing, reason = "there is a batch for each thread")]
    fn hand_out(&mut self, tasks: Vec<(ShardId, Task)>) {
        let mut batches: Vec<_> = self.work.iter().map(|_| Vec::new()).collect();
        let handed_out = Instant::now();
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
                    Some(Waiter::Proposals(parts, _)) => {
                        for (origin, _) in parts {
                            self.succession.note_refused(origin);
                            replies.push(origin, refusal.into());
                        }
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
                Event::Near(peer, is_near) => self.node.peers.set_near(peer, is_near),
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
