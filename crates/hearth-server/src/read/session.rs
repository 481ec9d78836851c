//! The reading half of one WebSocket: its follows, its probes and its calls.

use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use bytes::Bytes;
use foldhash::HashMap;
use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::{self, AbortHandle, Abortable, BoxStream, FuturesUnordered, SelectAll};
use hearth_core::wire::{
    Audience, CatchUp, ClientMessage, Ended, Follow, Head, Locate, Located, Probe, Problem,
    ProblemCode, Range, Reply, Request, Response, ServerMessage,
};
use hearth_core::{GroupId, Invalid, limits};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinSet;

use super::{Caller, Confirmed};
use crate::api::{Outgoing, Part};
use crate::feed::{Clearance, Feed, Follower, Progress};

/// Groups that one connection may follow, and probes that it may have unanswered. A relay has
/// [`RELAY_SHARE`] times as much of each limit here.
const FOLLOWS: usize = 16 << 10;
/// Calls that one connection may have unanswered. It is not read while it has more.
const CALLS: usize = 1024;
/// Bytes of replies that may wait for one connection's socket.
const UNSENT_BYTES: usize = 2 * limits::SERVER_MESSAGE_BYTES;
const RELAY_SHARE: usize = 16;
/// After this, an answer to a probe would buy its reader little, and it has sent another.
const PROBE_WAIT: Duration = Duration::from_millis(limits::FRESH_MS / 2);

/// A message, with the room that it takes until it is sent.
type Finished = (Bytes, Option<OwnedSemaphorePermit>);

/// One connection's reads.
pub(crate) struct Session {
    caller: Arc<Caller>,
    followed: HashMap<GroupId, Followed>,
    /// Each follower's messages. One that was stopped is here until it is next polled.
    streams: SelectAll<Abortable<BoxStream<'static, Result<Outgoing, Ended>>>>,
    calls: JoinSet<Finished>,
    probes: FuturesUnordered<BoxFuture<'static, Option<Head>>>,
    /// One permit for each byte.
    room: Arc<Semaphore>,
    /// What each limit is multiplied by.
    share: usize,
    /// The threads that the connection belongs on, once that is known.
    threads: Option<Handle>,
    /// Whether the client has been told that its passes are void.
    is_dismissed: bool,
}

struct Followed {
    feed: Arc<Feed>,
    clearance: Clearance,
    stream: AbortHandle,
    progress: Progress,
}

impl Session {
    pub(crate) fn new(caller: Arc<Caller>) -> Self {
        Self {
            caller,
            followed: HashMap::default(),
            streams: SelectAll::new(),
            calls: JoinSet::new(),
            probes: FuturesUnordered::new(),
            room: Arc::new(Semaphore::new(UNSENT_BYTES)),
            share: 1,
            threads: None,
            is_dismissed: false,
        }
    }

    fn follow(&mut self, order: Follow) {
        let group = order.group;
        self.unfollow(&group);
        let channels = order.channels.as_ref().map_or(0, Vec::len);
        let (followed, most) = (self.followed.len() + 1, self.share * FOLLOWS);
        let within = Invalid::within("the number of channels", channels, limits::CHANNELS).and(
            Invalid::within("the number of groups followed", followed, most),
        );
        if let Err(invalid) = within {
            let problem = invalid.into();
            return self.say(ServerMessage::Ended(Ended { group, problem }));
        }
        let follower = Follower::new(order, self.caller.clone());
        if follower.is_in_crowd() {
            self.threads = Some(self.caller.reads.send_threads.clone());
        }
        let (feed, clearance) = (follower.feed().clone(), follower.clearance());
        let (messages, stream) = stream::abortable(messages_of(group, follower));
        self.streams.push(messages);
        let followed = Followed {
            feed,
            clearance,
            stream,
            progress: Progress::default(),
        };
        self.followed.insert(group, followed);
    }

    fn unfollow(&mut self, group: &GroupId) {
        if let Some(followed) = self.followed.remove(group) {
            followed.stream.abort();
        }
    }

    /// A head is told only to a reader of the group, and only if a majority confirms one.
    fn probe(&mut self, Probe { group, token, seq }: Probe) {
        let has_room = self.probes.len() < self.share * FOLLOWS;
        let Some(followed) = self.followed.get_mut(&group).filter(|_| has_room) else {
            return;
        };
        if let Some(seq) = seq.filter(|_| followed.clearance.was_given()) {
            followed.feed.note_progress(seq, &mut followed.progress);
        }
        let (feed, mut clearance) = (followed.feed.clone(), followed.clearance.clone());
        let asked = Instant::now();
        self.probes.push(Box::pin(async move {
            clearance.holds(&feed).await?;
            while asked.elapsed() < PROBE_WAIT {
                let confirmed = feed.probe().await;
                clearance.holds(&feed).await?;
                if let Some(Confirmed { epoch, seq }) = confirmed {
                    return Some(Head {
                        group,
                        token,
                        epoch,
                        seq,
                    });
                }
            }
            None
        }));
    }

    fn call(&mut self, Request { token, call, pass }: Request) {
        let caller = self.caller.clone();
        self.answer(async move { caller.call(call, pass).await }, move |reply| {
            let reply = reply.unwrap_or_else(Reply::Problem);
            ServerMessage::Reply(Response { token, reply })
        });
    }

    fn catch_up(&mut self, ask: CatchUp) {
        let caller = self.caller.clone();
        self.answer(async move { caller.catch_up(ask).await }, move |read| {
            ServerMessage::Range(Range {
                token: ask.token,
                problem: read.as_ref().err().cloned(),
                frame: read.unwrap_or_default(),
            })
        });
    }

    /// Sends the message that `wrap` makes of what `work` gives, or of why there is no room for that.
    fn answer<T>(
        &mut self,
        work: impl Future<Output = Result<T, Problem>> + Send + 'static,
        wrap: impl Fn(Result<T, Problem>) -> ServerMessage + Send + 'static,
    ) {
        let room = self.room.clone();
        let answer = async move {
            let result = work.await;
            let message = Bytes::from(wrap(result).encode());
            match make_room(room, message.len()) {
                Ok(permit) => (message, Some(permit)),
                Err(problem) => (wrap(Err(problem)).encode().into(), None),
            }
        };
        self.calls.spawn_on(answer, &self.caller.reads.send_threads);
    }

    /// Only a relay is told, since the answer shows whether a private group exists.
    fn locate(&mut self, Locate { token, group }: Locate) {
        let nodes = match self.caller.is_vouched() {
            true => self.caller.reads.source.holders_of(&group),
            false => Vec::new(),
        };
        self.say(ServerMessage::Replicas(Located { token, nodes }));
    }

    fn serve_relay(&mut self) {
        self.share = RELAY_SHARE;
        self.room.add_permits(UNSENT_BYTES * (RELAY_SHARE - 1));
        self.threads = Some(self.caller.reads.runtime.clone());
    }

    fn report_audience(&self, audience: Audience) {
        if let Some(followed) = self.followed.get(&audience.group)
            && self.caller.is_vouched()
        {
            followed.feed.report_audience(&audience);
        }
    }

    fn say(&mut self, message: ServerMessage) {
        let ready = async move { (message.encode().into(), None) };
        self.calls.spawn_on(ready, &self.caller.reads.runtime);
    }

    /// Drops all that was asked for, and says why, the first time and whenever there was anything.
    fn dismiss(&mut self, problem: Problem) -> Poll<Outgoing> {
        let old = std::mem::replace(self, Self::new(self.caller.clone()));
        self.is_dismissed = true;
        if old.is_dismissed && old.streams.is_empty() && old.calls.is_empty() {
            return Poll::Pending;
        }
        Poll::Ready(ServerMessage::Error(problem).encode().into())
    }

    fn poll_head(&mut self, cx: &mut Context) -> Option<Bytes> {
        while let Poll::Ready(Some(answer)) = self.probes.poll_next_unpin(cx) {
            if let Some(head) = answer {
                return Some(ServerMessage::Head(head).encode().into());
            }
        }
        None
    }
}

impl Part for Session {
    fn receive(&mut self, message: ClientMessage) -> Option<ClientMessage> {
        match message {
            ClientMessage::Follow(order) => self.follow(order),
            ClientMessage::Unfollow(order) => self.unfollow(&order.group),
            ClientMessage::Probe(probe) => self.probe(probe),
            ClientMessage::Call(request) => self.call(*request),
            ClientMessage::CatchUp(ask) => self.catch_up(ask),
            ClientMessage::Locate(ask) => self.locate(ask),
            ClientMessage::Audience(audience) => self.report_audience(audience),
            ClientMessage::Vouch(pass) => match self.caller.vouch(*pass) {
                Ok(true) => self.serve_relay(),
                Ok(false) => {}
                Err(problem) => self.say(ServerMessage::Error(problem)),
            },
            ClientMessage::Hold(ref hold) if !hold.passes.is_empty() => {
                self.caller.note_pass();
                return Some(message);
            }
            other => return Some(other),
        }
        None
    }

    /// Heads and replies go first: there are only as many as the client asked for.
    fn poll_send(&mut self, cx: &mut Context) -> Poll<Outgoing> {
        if let Err(problem) = self.caller.check_credentials() {
            return self.dismiss(problem);
        }
        if let Some(head) = self.poll_head(cx) {
            return Poll::Ready(head.into());
        }
        while let Poll::Ready(Some(finished)) = self.calls.poll_join_next(cx) {
            if let Ok((message, _room)) = finished {
                return Poll::Ready(message.into());
            }
        }
        match self.streams.poll_next_unpin(cx) {
            Poll::Ready(Some(Ok(message))) => Poll::Ready(message),
            Poll::Ready(Some(Err(ended))) => {
                self.unfollow(&ended.group);
                Poll::Ready(ServerMessage::Ended(ended).encode().into())
            }
            Poll::Ready(None) | Poll::Pending => Poll::Pending,
        }
    }

    fn is_relay(&self) -> bool {
        self.share == RELAY_SHARE
    }

    fn threads(&self) -> Option<Handle> {
        self.threads.clone()
    }

    fn is_full(&self) -> bool {
        self.calls.len() >= self.share * CALLS || self.streams.len() >= 2 * self.share * FOLLOWS
    }
}

/// A follower's messages. The stream is stopped at its first error.
fn messages_of(group: GroupId, follower: Follower) -> BoxStream<'static, Result<Outgoing, Ended>> {
    let next = move |mut follower: Box<Follower>| async move {
        let message = follower.next().await;
        Some((
            message.map_err(|problem| Ended { group, problem }),
            follower,
        ))
    };
    stream::unfold(Box::new(follower), next).boxed()
}

fn make_room(room: Arc<Semaphore>, size_bytes: usize) -> Result<OwnedSemaphorePermit, Problem> {
    if size_bytes > limits::SERVER_MESSAGE_BYTES {
        return Err(ProblemCode::InvalidRequest.because(format!(
            "the reply would be {size_bytes} bytes, and the limit is {}; ask for less",
            limits::SERVER_MESSAGE_BYTES
        )));
    }
    room.try_acquire_many_owned(size_bytes as u32).map_err(|_| {
        ProblemCode::Unavailable.because("too many replies are unread; read them, then ask again")
    })
}
