//! Passes a client's submissions, and its offers of bodies, upstream.
//!
//! A client that sends any gets an upstream connection of its own, so the node's credit, fair
//! shares and requests for bodies work as if the relay were not there. The relay keeps nothing: if
//! that connection fails it tells the client to reconnect, and the client's outbox sends again.
//! The client's own pings end at the relay, so the relay must watch that connection for it.
//!
//! Its `#seen` goes the same way, ahead of its runs, since a node holds back only the runs of the
//! connection that showed it. One that never writes needs no connection for that.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::routing::post;
use axum::{Json, Router};
use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::{FutureExt, SinkExt, StreamExt};
use hearth_client::WebSocket;
use hearth_core::wire::{
    Answers, Beat, ClientMessage, Outcome, Problem, ProblemCode, ServerMessage, Submit,
};
use hearth_core::{Wait, limits};
use tokio::time::{Instant, Interval, MissedTickBehavior, Sleep, interval_at, sleep};
use tokio_websockets::Message;

use crate::api::xrpc::{Failure, input};
use crate::api::{Outgoing, Part};
use crate::read::Caller;
use crate::upstream::{Lane, Routes, Upstream};

/// The client is not read while this many bytes wait to go upstream.
const UNSENT_BYTES: usize = limits::CLIENT_MESSAGE_BYTES;
/// A client that has shown this many bytes of `#seen` gets its connection, though it has not written.
const SEEN_BYTES: usize = 64 << 10;
/// An upstream that was sent something and says nothing for this long is given up.
const SILENCE: Duration = Duration::from_secs(5);
/// The same if it owes no answer, the relay's own links find it silent too, and another is not. A
/// reader may be waiting for a body that only this client has.
const SILENCE_SHUNNED: Duration = Duration::from_secs(1);
/// How often a connection upstream is looked at.
const LOOK_PERIOD: Duration = Duration::from_secs(1);
/// It is pinged after this long without a message, while it owes answers.
const QUIET_OWING: Duration = Duration::from_secs(3);
/// The same while it owes none. A proxy would close it after a minute.
const QUIET: Duration = Duration::from_secs(15);
/// More passes than this take so long to check that other connections are moved off the thread.
const QUICK_PASSES: usize = 16;
/// How long a plain XRPC submission waits for its answers, once the upstream has it.
const SUBMIT_WAIT: Duration = Duration::from_secs(30);

type Upstreams = Arc<Routes>;

/// The writing half of one client's connection.
pub(super) struct Forwarder {
    caller: Arc<Caller>,
    upstreams: Upstreams,
    stage: Stage,
    unsent: Vec<Vec<u8>>,
    /// Bytes in `unsent`, or not yet flushed.
    unsent_bytes: usize,
    unanswered_runs: usize,
}

enum Stage {
    Idle,
    Connecting(BoxFuture<'static, Result<Pipe, Problem>>),
    Open(Box<Pipe>),
    /// The client's connection ends with this. On another way upstream, later runs could pass earlier ones.
    Failed(Problem),
}

impl Forwarder {
    pub(super) fn new(caller: Arc<Caller>, upstreams: Upstreams) -> Self {
        Self {
            caller,
            upstreams,
            stage: Stage::Idle,
            unsent: Vec::new(),
            unsent_bytes: 0,
            unanswered_runs: 0,
        }
    }

    fn queue(&mut self, message: &ClientMessage) {
        let bytes = message.encode();
        self.unsent_bytes += bytes.len();
        self.unsent.push(bytes);
    }

    fn connect(&mut self) {
        if let Stage::Idle = self.stage {
            self.stage = Stage::Connecting(Pipe::open(self.upstreams.clone()).boxed());
        }
    }

    fn poll_pipe(&mut self, cx: &mut Context) -> Poll<Result<Bytes, Problem>> {
        loop {
            if !matches!(self.stage, Stage::Idle) {
                self.caller.check_credentials()?;
            }
            match &mut self.stage {
                Stage::Idle => return Poll::Pending,
                Stage::Failed(problem) => return Poll::Ready(Err(problem.clone())),
                Stage::Connecting(pipe) => {
                    self.stage = Stage::Open(ready!(pipe.poll_unpin(cx))?.into());
                }
                Stage::Open(pipe) => {
                    self.unsent.drain(..).try_for_each(|it| pipe.queue(it))?;
                    pipe.watch(cx, self.unanswered_runs > 0, &self.upstreams)?;
                    if pipe.poll_flush(cx)?.is_ready() {
                        self.unsent_bytes = 0;
                    }
                    let (bytes, message) = ready!(pipe.poll_next(cx))?;
                    // Not every client moves by itself, and this one can lose nothing by it.
                    if matches!(message, ServerMessage::CutOff(_))
                        && self.upstreams.has_one_in_touch()
                    {
                        return Poll::Ready(Err(pipe.lost()));
                    }
                    if let ServerMessage::Answers(answers) = message {
                        self.unanswered_runs =
                            self.unanswered_runs.saturating_sub(answers.runs.len());
                    }
                    return Poll::Ready(Ok(bytes));
                }
            }
        }
    }
}

impl Part for Forwarder {
    fn receive(&mut self, message: ClientMessage) -> Option<ClientMessage> {
        // The upstream takes the relay's word for passes.
        let checked = match &message {
            ClientMessage::Submit(_) | ClientMessage::Supply(_) => Ok(()),
            ClientMessage::Hold(hold) => {
                let check = || hold.passes.iter().try_for_each(|it| self.caller.verify(it));
                match hold.passes.len() {
                    ..=QUICK_PASSES => check(),
                    _ => tokio::task::block_in_place(check),
                }
            }
            // The node answers it with a word on the runs that wait there.
            ClientMessage::Ping(_) if self.unanswered_runs > 0 && self.unsent.is_empty() => {
                self.unsent.push(message.encode());
                return Some(message);
            }
            ClientMessage::Seen(_) => {
                self.queue(&message);
                if self.unsent_bytes >= SEEN_BYTES {
                    self.connect();
                }
                return Some(message);
            }
            _ => return Some(message),
        };
        if let Err(problem) = checked {
            self.stage = Stage::Failed(problem);
            return None;
        }
        self.connect();
        if let ClientMessage::Submit(submit) = &message {
            self.unanswered_runs += submit.runs.len();
        }
        self.queue(&message);
        None
    }

    fn poll_send(&mut self, cx: &mut Context) -> Poll<Outgoing> {
        match ready!(self.poll_pipe(cx)) {
            Ok(bytes) => Poll::Ready(bytes.into()),
            Err(problem) => {
                self.stage = Stage::Failed(problem);
                cx.waker().wake_by_ref();
                Poll::Pending
            }
        }
    }

    fn poll_end(&mut self, _: &mut Context) -> Poll<Problem> {
        match &self.stage {
            Stage::Failed(problem) => Poll::Ready(problem.clone()),
            _ => Poll::Pending,
        }
    }

    fn is_full(&self) -> bool {
        self.unsent_bytes >= UNSENT_BYTES
    }
}

/// One client's connection upstream.
struct Pipe {
    upstream: Arc<Upstream>,
    socket: WebSocket,
    /// Runs from when something is sent until a message comes. A sign of life starts it again.
    silence: Option<Pin<Box<Sleep>>>,
    /// When the last message came.
    heard: Instant,
    looks: Interval,
}

impl Pipe {
    async fn open(upstreams: Upstreams) -> Result<Self, Problem> {
        let mut failure = None;
        for upstream in upstreams.to_any() {
            match upstream.connect().await {
                Err(problem) => failure = Some(problem),
                Ok((socket, operator)) => {
                    // The shared link notices at once if the upstream freezes or is cut off.
                    let shared = upstream.clone();
                    tokio::spawn(async move { shared.link(Lane::Calls).await.ok() });
                    let mut looks = interval_at(Instant::now() + LOOK_PERIOD, LOOK_PERIOD);
                    looks.set_missed_tick_behavior(MissedTickBehavior::Delay);
                    let mut pipe = Self {
                        upstream,
                        socket,
                        silence: None,
                        heard: Instant::now(),
                        looks,
                    };
                    pipe.queue(ClientMessage::Vouch(operator.into()).encode())?;
                    return Ok(pipe);
                }
            }
        }
        Err(failure.expect("a relay has an upstream"))
    }

    fn queue(&mut self, bytes: Vec<u8>) -> Result<(), Problem> {
        self.send(bytes)?;
        self.ping()
    }

    /// Starts the wait for a sign of life, unless one is under way.
    fn ping(&mut self) -> Result<(), Problem> {
        if self.silence.is_some() {
            return Ok(());
        }
        self.silence = Some(Box::pin(sleep(SILENCE)));
        self.send(ClientMessage::Ping(Beat { token: 0 }).encode())
    }

    fn send(&mut self, bytes: Vec<u8>) -> Result<(), Problem> {
        let queued = self.socket.start_send_unpin(Message::binary(bytes));
        queued.map_err(|_| self.lost())
    }

    /// Pings an upstream that has been quiet, or has failed elsewhere, and gives up on a frozen one.
    fn watch(&mut self, cx: &mut Context, owes: bool, all: &Routes) -> Result<(), Problem> {
        while self.looks.poll_tick(cx).is_ready() {
            let quiet = if owes { QUIET_OWING } else { QUIET };
            if let Some(silence) = &self.silence {
                if !owes
                    && silence.deadline() + SILENCE_SHUNNED <= Instant::now() + SILENCE
                    && self.upstream.is_shunned()
                    && all.to_any().iter().any(|it| !it.is_shunned())
                {
                    return Err(self.lost());
                }
            } else if self.heard.elapsed() >= quiet || self.upstream.has_failed_since(self.heard) {
                self.ping()?;
            }
        }
        Ok(())
    }

    fn poll_flush(&mut self, cx: &mut Context) -> Poll<Result<(), Problem>> {
        self.socket.poll_flush_unpin(cx).map_err(|_| self.lost())
    }

    /// The next message for the client, as it came and decoded.
    fn poll_next(&mut self, cx: &mut Context) -> Poll<Result<(Bytes, ServerMessage), Problem>> {
        while let Poll::Ready(message) = self.socket.poll_next_unpin(cx) {
            let message = message.and_then(Result::ok).ok_or_else(|| self.lost())?;
            if !message.is_binary() {
                if let Some(silence) = &mut self.silence {
                    silence.as_mut().reset(Instant::now() + SILENCE);
                }
                continue;
            }
            (self.silence, self.heard) = (None, Instant::now());
            let bytes = Bytes::from(message.into_payload());
            match ServerMessage::decode(&bytes)? {
                None | Some(ServerMessage::Pong(_)) => {}
                Some(ServerMessage::Error(problem)) => {
                    if problem.is_outage() {
                        self.upstream.fault();
                    }
                    return Poll::Ready(Err(problem));
                }
                Some(message) => {
                    match &message {
                        ServerMessage::Unserved(it) => self.upstream.excuse(Some(it.group)),
                        ServerMessage::CutOff(_) => self.upstream.excuse(None),
                        _ if lacks_majority(&message) => self.upstream.fault(),
                        _ => {}
                    }
                    return Poll::Ready(Ok((bytes, message)));
                }
            }
        }
        match self.silence.as_mut().map(|silence| silence.poll_unpin(cx)) {
            Some(Poll::Ready(())) => Poll::Ready(Err(self.lost())),
            _ => Poll::Pending,
        }
    }

    fn lost(&self) -> Problem {
        hearth_client::count!("upstream_pipes_lost");
        self.upstream.fault();
        ProblemCode::Unavailable.because(
            "the relay lost its group server; connect again, and send whatever has no answer",
        )
    }
}

fn lacks_majority(message: &ServerMessage) -> bool {
    let ServerMessage::Answers(answers) = message else {
        return false;
    };
    let mut outcomes = answers.runs.iter().map(|answered| &answered.outcome);
    outcomes.any(|it| matches!(it, Outcome::Retry(retry) if retry.why == Wait::NoMajority))
}

/// The XRPC method `submit`.
pub(super) fn routes(upstreams: Upstreams) -> Router {
    let router = Router::new().route("/xrpc/example.hearth.submit", post(submit));
    router.with_state(upstreams)
}

async fn submit(State(upstreams): State<Upstreams>, body: Body) -> Result<Json<Answers>, Failure> {
    let submit: Submit = input(body).await?;
    let (count, mut pipe) = (submit.runs.len(), Pipe::open(upstreams).await?);
    pipe.queue(ClientMessage::Submit(submit).encode())?;
    let mut all = Answers {
        runs: Vec::new(),
        credit: super::FIRST_CREDIT,
    };
    let mut wait = None;
    let gather = std::future::poll_fn(|cx| {
        while all.runs.len() < count {
            let _flushed = pipe.poll_flush(cx)?;
            let next = pipe.poll_next(cx)?;
            if next.is_pending() && pipe.silence.is_none() {
                let wait = wait.get_or_insert_with(|| Box::pin(sleep(SUBMIT_WAIT)));
                return wait.poll_unpin(cx).map(|()| Err(pipe.lost()));
            }
            if let (_, ServerMessage::Answers(answers)) = ready!(next) {
                all.runs.extend(answers.runs);
                all.credit = answers.credit;
            }
        }
        Poll::Ready(Ok::<_, Problem>(()))
    });
    gather.await?;
    Ok(Json(all))
}
