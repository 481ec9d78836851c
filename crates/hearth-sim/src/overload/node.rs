//! A model of a node's admission and feeds, in which everything costs time on one core.
//!
//! Views, patient handshakes and backlog wait behind live edits, as on a real node. Its sockets are
//! served in the order of arrival, even if the asker has gone, so whether an overload ends is up
//! to the clients.

use std::collections::BTreeMap;

use hearth_core::wire::{
    Call, ClientMessage, Ended, Follow, Outcome, Problem, ProblemCode, Reply, Request, Response,
    ServerMessage, Submission,
};
use hearth_core::{Retry, Run, Seq, Wait};

use super::cpu::{Cpu, Line};
use super::group::{Group, QUIET};
use super::network::Connection;
use crate::words::{Pieces, answered, head, hello};

/// Each simulated client stands for this many, so each of its requests costs this many times as much.
const CROWD: u64 = 50;

// Estimates of what a busy node spends, from the roofline in `docs/performance.md`.
const HANDSHAKE_US: u64 = 300 * CROWD;
const MESSAGE_US: u64 = 25 * CROWD;
const PASS_US: u64 = 25 * CROWD;
const PROBE_US: u64 = 15 * CROWD;
const VIEW_US: u64 = 250 * CROWD;
const BODY_US: u64 = 4 * CROWD;
/// For each run, on the node that admits it.
const RUN_US: u64 = 35 * CROWD;
/// For each run of live edits and for each edit, on every node.
const COMMIT_US: u64 = 100 * CROWD;
const APPLY_US: u64 = 10 * CROWD;

const FRAME_MS: u64 = 100;
/// A run is refused if its line holds this much work, and is told to return in half that time.
const LINE_MS: u32 = 2_000;

enum Job {
    /// Reading enough of a handshake to see that it can wait.
    PutOff(Connection),
    Handshake(Connection),
    /// The WebSocket's opening follows the handshake, and so waits in line a second time.
    Greet(Connection),
    Message(Connection, ClientMessage),
    View(Connection, Box<Request>),
    Close(Connection),
    Feed(Connection),
    Admit(Connection, Submission),
    /// Another node's run.
    Apply,
}

/// What a node has done that others must hear of.
#[expect(clippy::large_enum_variant, reason = "none is kept")]
pub(super) enum Deed {
    Sent(Connection, ServerMessage),
    /// It saved a run, which costs each other node this much on that line.
    Saved(Line, u64),
}

struct Feed {
    follow: Follow,
    is_queued: bool,
}

#[derive(Default)]
pub(super) struct Node {
    cpu: Cpu<Job>,
    feeds: BTreeMap<Connection, Feed>,
    pieces: BTreeMap<Connection, Pieces>,
}

impl Node {
    pub(super) fn accept(&mut self, from: Connection, is_patient: bool) {
        match is_patient {
            true => self.cpu.queue(Line::Sockets, MESSAGE_US, Job::PutOff(from)),
            false => (self.cpu).queue(Line::Sockets, HANDSHAKE_US, Job::Handshake(from)),
        }
    }

    pub(super) fn close(&mut self, from: Connection) {
        self.pieces.remove(&from);
        self.cpu.queue(Line::Sockets, MESSAGE_US, Job::Close(from));
    }

    pub(super) fn receive(&mut self, from: Connection, message: ClientMessage) {
        let Some(message) = self.pieces.entry(from).or_default().join(message) else {
            return self.cpu.queue(Line::Sockets, MESSAGE_US, Job::Apply);
        };
        let work_us = match &message {
            ClientMessage::Probe(_) => PROBE_US,
            ClientMessage::Follow(_) => PASS_US,
            ClientMessage::Call(request) => match &request.call {
                Call::GetBodies(get) => PASS_US + BODY_US * get.refs.len() as u64,
                _ => PASS_US,
            },
            ClientMessage::Submit(submit) => {
                let bodies = submit.runs.iter().map(|run| run.bodies.len() as u64);
                BODY_US * bodies.sum::<u64>()
            }
            _ => 0,
        };
        let job = Job::Message(from, message);
        self.cpu.queue(Line::Sockets, MESSAGE_US + work_us, job);
    }

    pub(super) fn apply(&mut self, line: Line, cost_us: u64) {
        self.cpu.queue(line, cost_us, Job::Apply);
    }

    /// Lives through a millisecond, of which it gets `span_us` on its core. `act` sees each deed
    /// beside the group as it then is.
    pub(super) fn step(
        &mut self,
        now_ms: u64,
        span_us: u64,
        group: &mut Group,
        mut act: impl FnMut(&Group, Deed),
    ) {
        if now_ms.is_multiple_of(FRAME_MS) {
            self.queue_frames(group.head());
        }
        for job in self.cpu.work(span_us) {
            let deeds = match job {
                Job::PutOff(from) => {
                    (self.cpu).queue(Line::Chores, HANDSHAKE_US, Job::Handshake(from));
                    continue;
                }
                Job::Handshake(from) => {
                    self.cpu.queue(Line::Sockets, MESSAGE_US, Job::Greet(from));
                    continue;
                }
                Job::Greet(to) => vec![Deed::Sent(to, hello(&group.key))],
                Job::Message(from, message) => {
                    let answers = self.read(group, from, message).into_iter();
                    answers.map(|answer| Deed::Sent(from, answer)).collect()
                }
                Job::View(to, request) => vec![Deed::Sent(to, reply(group, &request))],
                Job::Feed(to) => {
                    Vec::from_iter(self.feed(now_ms, group, to).map(|it| Deed::Sent(to, it)))
                }
                Job::Admit(from, run) => {
                    let head = group.head();
                    let outcome = Outcome::Answers(group.submit(now_ms, &run));
                    let (line, cost_us) = cost_of_saving(&run, group.head() - head);
                    let answer = answered(run.token, outcome);
                    vec![Deed::Saved(line, cost_us), Deed::Sent(from, answer)]
                }
                Job::Close(from) => {
                    self.feeds.remove(&from);
                    let is_theirs = |job: &Job| matches!(job, Job::View(to, _) | Job::Handshake(to) if *to == from);
                    self.cpu.cancel(Line::Chores, is_theirs);
                    continue;
                }
                Job::Apply => continue,
            };
            deeds.into_iter().for_each(|deed| act(group, deed));
        }
    }

    fn queue_frames(&mut self, head: Seq) {
        for (to, feed) in &mut self.feeds {
            if feed.follow.after < head && !std::mem::replace(&mut feed.is_queued, true) {
                self.cpu.queue(Line::Sockets, MESSAGE_US, Job::Feed(*to));
            }
        }
    }

    fn read(
        &mut self,
        group: &mut Group,
        from: Connection,
        message: ClientMessage,
    ) -> Vec<ServerMessage> {
        let answer = match message {
            ClientMessage::Submit(submit) => {
                let runs = submit.runs.into_iter();
                return runs.filter_map(|run| self.enlist(from, run)).collect();
            }
            ClientMessage::Follow(follow) if follow.group == group.id => {
                let is_queued = false;
                self.feeds.insert(from, Feed { follow, is_queued });
                self.shut_out(group, from)
            }
            ClientMessage::Unfollow(it) if it.group == group.id => {
                self.feeds.remove(&from).and(None)
            }
            ClientMessage::Probe(probe) if probe.group == QUIET => Some(head(&probe, 0, None)),
            ClientMessage::Probe(probe) => self.shut_out(group, from).or_else(|| {
                (self.feeds.contains_key(&from))
                    .then(|| head(&probe, group.head(), Some(&group.key)))
            }),
            ClientMessage::Call(request) if matches!(request.call, Call::GetView(_)) => {
                self.cpu
                    .queue(Line::Chores, VIEW_US, Job::View(from, request));
                None
            }
            ClientMessage::Call(request) => Some(reply(group, &request)),
            ClientMessage::Ping(beat) => Some(ServerMessage::Pong(beat)),
            _ => None,
        };
        answer.into_iter().collect()
    }

    /// Puts a run in its line, or gives the refusal.
    fn enlist(&mut self, from: Connection, run: Submission) -> Option<ServerMessage> {
        let edits = Run::open(&run.run).expect("it is sound").edits.len();
        let (line, cost_us) = cost_of_saving(&run, edits as u64);
        if self.cpu.queued_us(line) < u64::from(LINE_MS) * 1_000 {
            (self.cpu).queue(line, RUN_US + cost_us, Job::Admit(from, run));
            return None;
        }
        let retry = Retry {
            why: Wait::Busy,
            delay_ms: LINE_MS / 2,
            edit: None,
        };
        Some(answered(run.token, Outcome::Retry(retry)))
    }

    /// Ends the feed of a reader who is no member.
    fn shut_out(&mut self, group: &mut Group, reader: Connection) -> Option<ServerMessage> {
        if group.admits(self.feeds.get(&reader)?.follow.pass.as_deref()) {
            return None;
        }
        self.feeds.remove(&reader);
        Some(ServerMessage::Ended(Ended {
            group: group.id,
            problem: forbidden(),
        }))
    }

    fn feed(&mut self, now_ms: u64, group: &mut Group, to: Connection) -> Option<ServerMessage> {
        self.shut_out(group, to).or_else(|| {
            let feed = self.feeds.get_mut(&to)?;
            feed.is_queued = false;
            let (frame, last) = group.frame(now_ms, feed.follow.after)?;
            feed.follow.after = last;
            Some(ServerMessage::Frame(frame))
        })
    }
}

/// What so many edits of a run cost each node. Backlog shares its commits.
fn cost_of_saving(run: &Submission, edits: u64) -> (Line, u64) {
    match run.backlog {
        true => (Line::Backlog, APPLY_US * edits),
        false => (Line::Live, COMMIT_US + APPLY_US * edits),
    }
}

fn reply(group: &mut Group, request: &Request) -> ServerMessage {
    let reply = match &request.call {
        _ if !group.admits(request.pass.as_ref()) => Reply::Problem(forbidden()),
        Call::GetView(get) => group.view(get),
        Call::GetBodies(get) => group.bodies(&get.refs),
        other => panic!("the model has no answer to {other:?}"),
    };
    let token = request.token;
    ServerMessage::Reply(Response { token, reply })
}

fn forbidden() -> Problem {
    ProblemCode::Forbidden.because("the group is private")
}
