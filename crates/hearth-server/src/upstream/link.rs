//! One vouched connection to an upstream, shared by many feeds, calls or guests.
//!
//! Safety: a server ends its connections when it enters a new epoch, so all that comes on one is of the epoch in its
//! greeting. Once this server knows of a later one, the link is *outdated*, and gives no answer and no frame. It can still
//! be shown proofs, by which a host that was put back from images notices its loss.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use futures_util::{SinkExt, StreamExt};
use hearth_client::silence::Ear;
use hearth_client::{WebSocket, count};
use hearth_core::log::seen::Seen;
use hearth_core::proof::ConfirmedHeads;
use hearth_core::wire::{
    Audience, Beat, Call, Carried, CatchUp, ClientMessage, Endorse, Endorsement, Follow, GroupHead,
    Head, HeadProof, Hello, Locate, Located, Pass, Poll, Probe, Problem, ProblemCode, Reply,
    Request, ServerMessage, Shards, Steer, Steered, Unfollow, WatchRevoked,
};
use hearth_core::{Frame, GroupId, Hash, Seq, Signed, limits};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, mpsc, oneshot, watch};
use tokio::time::{Instant, sleep};
use tokio_websockets::Message;

use super::gathering::{Gathering, Haste};
use super::vigil::{BEAT, Vigil};
use super::{Lane, guest};
use crate::epoch::Epoch;
use crate::node::{RevokedList, Ticks};
use crate::pass::{Asker, Passes};
use crate::upstream::Confirmed;

/// Messages that wait to be written.
const QUEUED_MESSAGES: usize = 32 << 10;
/// Messages that wait for one feed's pump. When there are more, the link waits.
const SUBSCRIPTION_MESSAGES: usize = 64;
/// A link that is backed up, that brings other things, or beside which another keeps watch, is pinged once in this
/// many beats. So is the one for live edits while nothing waits on it.
const IDLE_BEATS: u32 = 5;
/// The same for any other on which nothing waits.
const UNUSED_BEATS: u32 = 10;
/// How many times longer a probe may take if its upstream shows by frames that it has a majority.
const BUSY_PROBE_WAITS: u32 = 3;
/// The pause after a call that a talking upstream did not answer.
const UNANSWERED_PAUSE_MS: u32 = 2_000;
/// An upstream that says nothing for this long is given up.
const SILENCE: Duration = Duration::from_secs(3);
/// How many times as long a link may be silent while the upstream is heard on another, if it has guests, is amid a
/// message, or the upstream is busy.
const CROWDED_SILENCES: u32 = 7;
/// A message that has been arriving for this long may be taking the whole line, and excuses such a link until it ends.
const CRAWL: Duration = Duration::from_secs(10);
/// How long a node may take to begin a reply. Fetching bodies from their owners is the slowest.
const CALL_WAIT: Duration = Duration::from_secs(20);

/// An open connection, or one that was.
pub(crate) struct Link {
    outgoing: mpsc::Sender<(ClientMessage, Haste)>,
    operator: Pass,
    ear: Ear,
    /// The node at its other end, unless that is a relay.
    pub(super) node: Option<u16>,
    hello: Hello,
    /// The newest that this server knows of.
    epoch: Epoch,
    pub(super) opened: Instant,
    pub(super) guests_room: Arc<Semaphore>,
    /// Whether guests that need an answer should seek it elsewhere.
    pub(super) is_avoided: AtomicBool,
    vigil: Arc<Vigil>,
    next_token: AtomicU64,
    waiting: Arc<Mutex<Waiting>>,
    /// Held while a poll is out, since another would take its place.
    polling: tokio::sync::Mutex<()>,
}

/// What a feed stands to lose by staying with an upstream that does not confirm it.
#[derive(Clone, Copy)]
pub(crate) struct Stake {
    /// Whether its last confirmation is recent enough for it to send bodies.
    pub(crate) is_confirmed: bool,
    /// Whether more than a few readers watch it.
    pub(crate) has_crowd: bool,
}

/// Who gets what comes in. It is emptied when the connection ends, which tells them all.
#[derive(Default)]
struct Waiting {
    answers: HashMap<u64, oneshot::Sender<ServerMessage>>,
    groups: HashMap<GroupId, mpsc::Sender<ServerMessage>>,
    /// For each followed group: a token from when it was followed, and the head that was last listed.
    listed: HashMap<GroupId, (u64, Option<Confirmed>)>,
    guests: HashMap<u64, mpsc::Sender<Bytes>>,
    /// The guests that wait for an answer.
    awaiting: HashSet<u64>,
    shards: Option<watch::Sender<Shards>>,
    /// When the connection was lost, or the server's reason for ending it.
    ended: Option<Result<Instant, Problem>>,
    /// How many frames have come.
    frames: u64,
    /// Whether the server has said that there is something which it cannot serve.
    has_excuse: bool,
    /// Whether the connection must end, because something could not be said on it.
    is_spoilt: bool,
}

impl Link {
    /// Takes over `socket`, vouches for this server, and keeps its list of revoked devices as full as the server's list.
    #[expect(clippy::expect_used, reason = "it does not depend on any input")]
    pub(super) fn start(
        socket: WebSocket,
        passes: &Passes,
        (hello, lane): (Hello, Lane),
        vigil: Arc<Vigil>,
    ) -> Arc<Self> {
        let operator = passes.answer(hello.challenge.clone());
        let revoked = passes.revoked_devices.clone();
        let (outgoing, queue) = mpsc::channel(QUEUED_MESSAGES);
        let vouch = ClientMessage::Vouch(operator.clone().into());
        let digest = revoked.digest();
        for opening in [vouch, ClientMessage::WatchRevoked(WatchRevoked { digest })] {
            outgoing
                .try_send((opening, Haste::Awaited))
                .expect("the queue has room");
        }
        let waiting = Arc::<Mutex<Waiting>>::default();
        let ear = socket.get_ref().ear().clone();
        tokio::spawn(run(
            socket,
            lane,
            queue,
            waiting.clone(),
            vigil.clone(),
            revoked,
        ));
        Arc::new(Self {
            outgoing,
            operator,
            ear,
            node: hello.node,
            hello,
            epoch: passes.epoch.clone(),
            opened: Instant::now(),
            guests_room: Arc::new(Semaphore::new(guest::QUEUED_BYTES)),
            is_avoided: AtomicBool::new(false),
            vigil,
            next_token: AtomicU64::new(0),
            waiting,
            polling: Default::default(),
        })
    }

    pub(crate) fn is_to_node(&self) -> bool {
        self.node.is_some()
    }

    pub(super) fn is_open(&self) -> bool {
        !self.outgoing.is_closed()
    }

    /// Whether its server is in an earlier epoch than this one.
    pub(crate) fn is_outdated(&self) -> bool {
        self.hello.epoch.unwrap_or(1) < self.epoch.number()
    }

    /// Whether it is outdated, or the server has given an excuse since this was last asked.
    pub(super) fn take_excuse(&self) -> bool {
        std::mem::take(&mut self.waiting.lock().has_excuse) || self.is_outdated()
    }

    /// Ends its subscriptions, so that their pumps take the link that has replaced it.
    pub(super) fn retire(&self) {
        self.waiting.lock().groups.clear();
    }

    /// The server has told a guest that it cannot serve this group, or any.
    pub(crate) fn excuse(&self, group: Option<GroupId>) {
        excuse(&self.waiting, &self.vigil, group);
    }

    /// When the connection was lost, if it was. It fails if the server ended it for a reason.
    pub(crate) fn ended(&self) -> Result<Option<Instant>, Problem> {
        self.waiting.lock().ended.clone().transpose()
    }

    /// Numbers a new guest. Its `inbox` closes when it is lost.
    pub(super) fn admit(&self, inbox: mpsc::Sender<Bytes>) -> u64 {
        let (guest, mut waiting) = (self.next_token.fetch_add(1, Relaxed), self.waiting.lock());
        if waiting.ended.is_none() {
            waiting.guests.insert(guest, inbox);
        }
        guest
    }

    /// Sends the parts of one message, with no other guest's between them.
    pub(super) fn carry(
        &self,
        guest: u64,
        parts: impl ExactSizeIterator<Item = Carried>,
        haste: Haste,
    ) {
        let mut waiting = self.waiting.lock();
        match self.outgoing.try_reserve_many(parts.len()) {
            Ok(permits) if waiting.guests.contains_key(&guest) => {
                for (permit, part) in permits.zip(parts) {
                    permit.send((ClientMessage::Carried(part), haste));
                }
            }
            _ => drop(waiting.guests.remove(&guest)),
        }
    }

    /// Tells the server that a guest has left.
    pub(super) fn dismiss(&self, guest: u64) {
        let (bytes, more) = (Default::default(), false);
        let left = ClientMessage::Carried(Carried { guest, bytes, more });
        let mut waiting = self.waiting.lock();
        waiting.guests.remove(&guest);
        waiting.awaiting.remove(&guest);
        if self.send(left).is_err() {
            // The server would keep the guest for as long as the link lasts.
            waiting.is_spoilt = true;
        }
    }

    pub(super) fn send_guests_away(&self) {
        self.waiting.lock().guests.clear();
    }

    pub(super) fn set_awaiting(&self, guest: u64, is_awaiting: bool) {
        let awaiting = &mut self.waiting.lock().awaiting;
        match is_awaiting {
            true => awaiting.insert(guest),
            false => awaiting.remove(&guest),
        };
    }

    pub(super) fn send_awaiting_guests_away(&self) {
        let waiting = &mut *self.waiting.lock();
        for guest in waiting.awaiting.drain() {
            waiting.guests.remove(&guest);
        }
    }

    pub(crate) async fn call(&self, call: Call, asker: &Asker) -> Result<Reply, Problem> {
        // The server would close the link on all who share it.
        if !self.hello.knows(&call) {
            let why = "the host is too old to answer this; its operator must upgrade it";
            return Err(ProblemCode::InvalidRequest.because(why));
        }
        let pass = match asker {
            Asker::Anyone => None,
            Asker::Member(pass) => Some(Pass::clone(pass)),
            Asker::Operator => Some(self.operator.clone()),
        };
        let request = |token| ClientMessage::Call(Request { token, call, pass }.into());
        // It may have grown since it came, and the server would close the link on all who share it.
        if request.clone()(u64::MAX).encode().len() > limits::CLIENT_MESSAGE_BYTES {
            let why = "this call is too long to be passed on; split it";
            return Err(ProblemCode::InvalidRequest.because(why));
        }
        match self.ask(request, self.call_wait()).await {
            Some(ServerMessage::Reply(response)) => match response.reply {
                Reply::Problem(problem) => Err(problem),
                reply => Ok(reply),
            },
            _ => Err(self.unanswered()),
        }
    }

    /// A link that is still open has answered its pings.
    fn unanswered(&self) -> Problem {
        let message = "the server that holds this group is busy; try again in a while";
        match self.is_open() && !self.is_outdated() {
            true => Problem::busy(message, UNANSWERED_PAUSE_MS),
            false => lost(),
        }
    }

    /// A frame for a reader who is let in already.
    pub(crate) async fn catch_up(&self, ask: CatchUp) -> Result<Option<Frame>, Problem> {
        let question = |token| ClientMessage::CatchUp(CatchUp { token, ..ask });
        match self.ask(question, self.call_wait()).await {
            Some(ServerMessage::Range(range)) => range.problem.map_or(Ok(range.frame), Err),
            _ => Err(self.unanswered()),
        }
    }

    /// The host's word on a greeting.
    pub(crate) async fn endorse(&self, asked: Endorsement) -> Result<Signed<Endorsement>, Problem> {
        let question = |token| ClientMessage::Endorse(Endorse { token, asked }.into());
        match self.ask(question, self.call_wait()).await {
            Some(ServerMessage::Endorsed(it)) => it.signed.ok_or(it.problem.unwrap_or_else(lost)),
            _ => Err(self.unanswered()),
        }
    }

    /// The nodes that hold `group`.
    pub(super) async fn locate(&self, group: GroupId) -> Option<Located> {
        let question = |token| ClientMessage::Locate(Locate { token, group });
        match self.ask(question, Some(SILENCE)).await? {
            ServerMessage::Replicas(located) => Some(located),
            _ => None,
        }
    }

    /// The shards that the node leads, whenever it says. That ends with the connection.
    pub(super) fn watch_shards(&self) -> watch::Receiver<Shards> {
        let (sender, shards) = watch::channel(Shards::default());
        let mut waiting = self.waiting.lock();
        let asked = self.send(ClientMessage::WatchShards(Beat { token: 0 }));
        waiting.shards = asked.ok().map(|()| sender);
        shards
    }

    /// Where some clients belong.
    pub(crate) async fn steer(&self, ask: impl FnOnce(u64) -> Steer) -> Option<Steered> {
        let question = |token| ClientMessage::Steer(ask(token).into());
        match self.ask(question, Some(SILENCE)).await? {
            ServerMessage::Steered(answer) => Some(answer),
            _ => None,
        }
    }

    /// Whether a feed should stay although it is not confirmed: the upstream is late with everything, and nothing says
    /// that `group` would fare better elsewhere. Its own word on that may be false, so a crowd does not go by that.
    fn is_only_late(&self, group: &GroupId, stake: Stake) -> bool {
        stake.is_confirmed
            && (self.vigil.is_busy() || self.vigil.says_late() && !stake.has_crowd)
            && self.vigil.is_sound()
            && !self.vigil.excuses.lock().is_recent(group)
    }

    /// Whether a feed that nobody watches may [try](super::trials) the upstream now. It leaves a late one alone.
    pub(crate) fn begin_trial(&self, group: &GroupId, stake: Stake) -> bool {
        let is_cut_off = self.vigil.excuses.lock().is_cut_off();
        is_cut_off
            || !self.is_only_late(group, stake) && self.vigil.trials.lock().take(Instant::now())
    }

    pub(crate) fn pass_trial(&self) {
        self.vigil.trials.lock().give_back();
    }

    /// Probes a followed group. An upstream that does not answer within `wait` may be cut off from
    /// the majority, so the group's subscription ends, and its pump tries another. It stays with one that
    /// is only late.
    pub(crate) async fn probe(
        &self,
        group: GroupId,
        nonce: Option<Hash>,
        wait: Duration,
        stake: Stake,
    ) -> Option<(Confirmed, Vec<ConfirmedHeads>)> {
        let probe = |token| {
            ClientMessage::Probe(Probe {
                group,
                token,
                seq: None,
                nonce,
                routine: false,
            })
        };
        let frames = self.waiting.lock().frames;
        let mut asked = pin!(self.ask(probe, Some(BUSY_PROBE_WAITS * wait)));
        let answer = match self.ear.within(wait, &mut asked).await {
            Ok(answer) => answer,
            Err(_) if self.waiting.lock().frames > frames => asked.await,
            Err(_) => None,
        };
        if answer.is_none() && self.is_only_late(&group, stake) {
            count!("upstream_probes_late");
            return None;
        }
        let mut waiting = self.waiting.lock();
        let Some(ServerMessage::Head(mut head)) = answer else {
            count!("upstream_probes_given_up");
            waiting.groups.remove(&group);
            return None;
        };
        let (epoch, seq, proof) = (head.epoch, head.seq, head.proof.take());
        // The pump watches the epoch. If it is busy, the frames that it has tell it the same.
        let pump = waiting.groups.get(&group)?;
        pump.try_send(ServerMessage::Head(head)).ok();
        drop(waiting);
        Some((Confirmed { epoch, seq }, parts_of(proof)))
    }

    /// The heads of followed groups, as far as a majority confirms them after this call, and the host's word
    /// on them if there is a `nonce`. The frames of any that is not `watched` may wait for the next poll.
    /// Nothing is asked unless it `is_wanted` still, once the last poll has ended.
    pub(crate) async fn poll(
        &self,
        groups: &[GroupId],
        nonce: Option<Hash>,
        watched: &[GroupId],
        is_wanted: impl Fn() -> bool,
    ) -> Option<(Vec<Option<Confirmed>>, Vec<ConfirmedHeads>)> {
        let _polling = self.polling.lock().await;
        is_wanted().then_some(())?;
        let (summaries, mut awake) = (Vec::new(), watched.to_vec());
        {
            let waiting = self.waiting.lock();
            awake.retain(|it| waiting.groups.contains_key(it));
        }
        let awake = Some(awake);
        let poll = |token| {
            ClientMessage::Poll(Poll {
                token,
                summaries,
                awake,
                nonce,
            })
        };
        let ServerMessage::Heads(answer) = self.ask(poll, None).await? else {
            return None;
        };
        let signed = parts_of(answer.proof);
        let (unconfirmed, waiting) = (HashSet::from_iter(answer.unconfirmed), self.waiting.lock());
        let head = |group| {
            let (since, head) = *waiting.listed.get(group)?;
            head.filter(|_| since < answer.token && !unconfirmed.contains(group))
        };
        let heads = Vec::from_iter(groups.iter().map(head));
        drop(waiting);
        let (mut excuses, each) = (self.vigil.excuses.lock(), groups.iter().zip(&heads));
        (each.filter(|it| it.1.is_some())).for_each(|(group, _)| excuses.served(group));
        Some((heads, signed))
    }

    /// Follows all of `group`, with bodies.
    pub(crate) fn follow(&self, group: GroupId, after: Seq) -> Result<Subscription<'_>, Problem> {
        if self.is_outdated() {
            return Err(lost());
        }
        let (sender, messages) = mpsc::channel(SUBSCRIPTION_MESSAGES);
        let mut waiting = self.waiting.lock();
        self.send(ClientMessage::Follow(Follow {
            group,
            after,
            channels: None,
            bodies: true,
            compact: false,
            rows: None,
            pass: Some(self.operator.clone().into()),
        }))?;
        waiting.groups.insert(group, sender);
        let since = self.next_token.fetch_add(1, Relaxed);
        waiting.listed.insert(group, (since, None));
        Ok(Subscription {
            link: self,
            group,
            messages,
        })
    }

    pub(crate) fn report_audience(&self, audience: Audience) -> Result<(), Problem> {
        self.send(ClientMessage::Audience(audience))
    }

    /// Shows what the host has signed, so that the host notices if it has lost those entries.
    pub(crate) fn show(&self, seen: impl Into<Seen>) -> Result<(), Problem> {
        self.send(ClientMessage::Seen(seen.into()))
    }

    fn send(&self, message: ClientMessage) -> Result<(), Problem> {
        let haste = Haste::of(&message);
        self.outgoing.try_send((message, haste)).map_err(|_| lost())
    }

    /// A relay may be receiving the reply itself, and refuses the call once its own line is silent.
    fn call_wait(&self) -> Option<Duration> {
        self.node.map(|_| CALL_WAIT)
    }

    /// Without a `wait`, only the end of the connection ends it.
    async fn ask(
        &self,
        question: impl FnOnce(u64) -> ClientMessage,
        wait: Option<Duration>,
    ) -> Option<ServerMessage> {
        (!self.is_outdated()).then_some(())?;
        let token = self.next_token.fetch_add(1, Relaxed);
        let (sender, answer) = oneshot::channel();
        self.waiting.lock().answers.insert(token, sender);
        let _asked = Asked(self, token);
        self.send(question(token)).ok()?;
        let answer = match wait {
            Some(wait) => self.ear.within(wait, answer).await.ok()?,
            None => answer.await,
        };
        answer.ok().filter(|_| !self.is_outdated())
    }
}

/// The readers check them. One that is malformed is left out, so their views turn stale.
fn parts_of(proof: Option<Box<HeadProof>>) -> Vec<ConfirmedHeads> {
    let parts = proof.and_then(|it| ConfirmedHeads::unverified(*it).ok());
    parts.unwrap_or_default()
}

/// Forgets a question when its asker stops waiting.
struct Asked<'a>(&'a Link, u64);

impl Drop for Asked<'_> {
    fn drop(&mut self) {
        self.0.waiting.lock().answers.remove(&self.1);
    }
}

/// What an upstream sends of one group.
pub(crate) struct Subscription<'a> {
    link: &'a Link,
    group: GroupId,
    messages: mpsc::Receiver<ServerMessage>,
}

impl Subscription<'_> {
    /// All that has come, once there is something.
    pub(crate) async fn next(&mut self) -> Result<Vec<ServerMessage>, Problem> {
        let mut messages = Vec::new();
        let count = self.messages.recv_many(&mut messages, usize::MAX).await;
        (count > 0).then_some(messages).ok_or_else(lost)
    }
}

impl Drop for Subscription<'_> {
    fn drop(&mut self) {
        self.messages.close();
        let (group, mut waiting) = (self.group, self.link.waiting.lock());
        // The group's next feed may have subscribed already.
        if waiting.groups.get(&group).is_none_or(|it| it.is_closed()) {
            waiting.groups.remove(&group);
            waiting.listed.remove(&group);
            let unfollow = ClientMessage::Unfollow(Unfollow { group });
            self.link.send(unfollow).ok();
        }
    }
}

/// Moves messages both ways until the connection fails or its [`Link`] is dropped.
async fn run(
    socket: WebSocket,
    lane: Lane,
    mut queue: mpsc::Receiver<(ClientMessage, Haste)>,
    waiting: Arc<Mutex<Waiting>>,
    vigil: Arc<Vigil>,
    revoked: Arc<RevokedList>,
) {
    let (ear, ping) = (socket.get_ref().ear().clone(), Notify::new());
    let is_at_work = AtomicBool::new(false);
    let (mut sink, mut stream) = socket.split();
    let write = async {
        let (mut batch, mut gathering) = (Vec::new(), Gathering::new());
        loop {
            let due_in = gathering.due_in(Instant::now());
            tokio::select! {
                count = queue.recv_many(&mut batch, 256) => anyhow::ensure!(count > 0, "not needed"),
                () = ping.notified() => batch.push((ClientMessage::Ping(Beat { token: 0 }), Haste::Awaited)),
                () = async { sleep(due_in.unwrap_or_default()).await }, if due_in.is_some() => {}
            }
            let is_awaited = batch.iter().any(|it| it.1 == Haste::Awaited);
            for (message, _) in batch.drain(..) {
                sink.feed(Message::binary(message.encode())).await?;
            }
            if gathering.must_write(is_awaited, Instant::now()) {
                sink.flush().await?;
            }
        }
    };
    let read = async {
        while let Some(message) = unless_silent(lane, &ear, &vigil, stream.next()).await? {
            ear.rest();
            let message = message?;
            if message.is_binary()
                && let Some(message) = ServerMessage::decode(message.as_payload())?
            {
                is_at_work.fetch_or(shows_work(&message), Relaxed);
                deliver(message, &waiting, &vigil, &revoked).await?;
            }
        }
        anyhow::Ok(())
    };
    let outcome = tokio::select! {
        outcome = write => outcome,
        outcome = read => outcome,
        outcome = watch(lane, (&ear, &is_at_work), &waiting, &vigil, &ping) => outcome,
    };
    count!("upstream_links_ended");
    tracing::debug!(?outcome, "an upstream connection ended");
    // In this order, whoever registers too late to be dropped here fails to send.
    let mut waiting = waiting.lock();
    queue.close();
    let reason = outcome.err().and_then(|error| error.downcast().ok());
    *waiting = Waiting {
        ended: Some(reason.map_or(Ok(Instant::now()), Err)),
        ..Waiting::default()
    };
}

/// On a thin line, one link's long reply can starve the others. Ending one with guests would send
/// all its clients away, and their calls with them. Ending one amid a message would waste what has come.
/// Ending one to a busy node would have all that waits on it asked again.
async fn unless_silent<T>(
    lane: Lane,
    ear: &Ear,
    vigil: &Vigil,
    next: impl Future<Output = T>,
) -> std::io::Result<T> {
    let (mut next, has_guests) = (pin!(next), matches!(lane, Lane::Live | Lane::Bulk));
    let is_crowded = || vigil.heard().elapsed() < SILENCE / 2;
    let is_starved = || (vigil.crawled.lock()).is_some_and(|at| at.elapsed() < SILENCE);
    let mut silences = 0;
    loop {
        silences += 1;
        let is_excused = || silences < CROWDED_SILENCES && is_crowded() || is_starved();
        match ear.within(SILENCE, &mut next).await {
            Err(_) if (has_guests || ear.is_amid() || vigil.is_busy()) && is_excused() => {}
            done => return done,
        }
    }
}

/// Whether a message says all that a pong would. A server that has lost its majority soon has none of these to send.
fn shows_work(message: &ServerMessage) -> bool {
    match message {
        ServerMessage::Frame(_) | ServerMessage::Head(_) => true,
        ServerMessage::Reply(it) => !matches!(it.reply, Reply::Problem(_)) && !it.reply.is_stale(),
        _ => false,
    }
}

/// Has the upstream pinged, and its silences noted. Silence is counted in beats, so a process
/// that is held up itself blames nobody.
///
/// Only silence on all links counts against an upstream, so one link [keeps watch](Vigil::is_watched_by_another) for all.
async fn watch(
    lane: Lane,
    (ear, is_at_work): (&Ear, &AtomicBool),
    waiting: &Mutex<Waiting>,
    vigil: &Vigil,
    ping: &Notify,
) -> anyhow::Result<()> {
    let (mut beats, mut silence, mut idle_beats) = (Ticks::new(BEAT), Duration::ZERO, 0);
    let (mut is_pinged, mut amid) = (false, Duration::ZERO);
    loop {
        beats.wait().await;
        let is_heard = ear.take_bytes() > 0;
        if is_heard {
            vigil.hear();
        }
        let has_worked = is_at_work.swap(false, Relaxed);
        amid = (amid + BEAT) * u32::from(ear.is_amid() && !has_worked);
        if is_heard && amid >= CRAWL {
            *vigil.crawled.lock() = Some(Instant::now());
        }
        if lane == Lane::Bulk {
            // Its pings stand behind backlog, so their delay says nothing of the server.
        } else if is_heard {
            vigil.heard_after(std::mem::take(&mut silence));
            is_pinged = false;
        } else if is_pinged {
            silence += BEAT;
            vigil.note_silence(silence);
        }
        // Any other link would have ended by now.
        if lane == Lane::Live && silence >= SILENCE {
            vigil.note_stuck();
        }
        let is_idle = {
            let waiting = waiting.lock();
            anyhow::ensure!(!waiting.is_spoilt, "its queue overflowed");
            let has_guests = lane == Lane::Live && !waiting.guests.is_empty();
            waiting.answers.is_empty() && waiting.groups.is_empty() && !has_guests
        };
        // Pongs would pile up behind a long message, and take a thin line from it.
        let is_backed_up = ear.is_amid() || silence >= IDLE_BEATS * BEAT;
        let is_sound = silence.is_zero() && !ear.is_amid();
        let keeps_watch = !is_idle && !vigil.is_watched_by_another(lane, is_sound);
        is_pinged |= keeps_watch;
        let period_beats = match is_idle && lane != Lane::Live {
            true => UNUSED_BEATS,
            false if has_worked || is_backed_up || !keeps_watch => IDLE_BEATS,
            false => 1,
        };
        idle_beats = (idle_beats + 1) * u32::from(idle_beats + 1 < period_beats);
        if idle_beats == 0 {
            is_pinged = true;
            ping.notify_one();
        }
    }
}

fn excuse(waiting: &Mutex<Waiting>, vigil: &Vigil, group: Option<GroupId>) {
    waiting.lock().has_excuse = true;
    vigil.excuse(group);
}

async fn deliver(
    message: ServerMessage,
    waiting: &Mutex<Waiting>,
    vigil: &Vigil,
    revoked: &RevokedList,
) -> anyhow::Result<()> {
    let answer = |token, message| {
        if let Some(asker) = waiting.lock().answers.remove(&token) {
            asker.send(message).ok();
        }
        Ok(())
    };
    let excuse = |group| {
        excuse(waiting, vigil, group);
        Ok(())
    };
    let group = match &message {
        ServerMessage::Reply(response) => return answer(response.token, message),
        ServerMessage::Head(head) => {
            vigil.excuses.lock().served(&head.group);
            return answer(head.token, message);
        }
        ServerMessage::Heads(heads) => {
            let (token, waiting_now) = (heads.token, &mut *waiting.lock());
            for &GroupHead { group, epoch, seq } in &heads.heads {
                (waiting_now.listed.entry(group))
                    .and_modify(|it| it.1 = Some(Confirmed { epoch, seq }));
                let head = ServerMessage::Head(Head {
                    group,
                    token,
                    epoch,
                    seq,
                    proof: None,
                });
                (waiting_now.groups.get(&group)).and_then(|pump| pump.try_send(head).ok());
            }
            (waiting_now.answers.remove(&token)).and_then(|asker| asker.send(message).ok());
            return Ok(());
        }
        ServerMessage::Unserved(unserved) => return excuse(Some(unserved.group)),
        ServerMessage::CutOff(_) => return excuse(None),
        ServerMessage::Endorsed(word) => return answer(word.token, message),
        ServerMessage::Range(range) => return answer(range.token, message),
        ServerMessage::Replicas(located) => return answer(located.token, message),
        ServerMessage::Shards(shards) => {
            (waiting.lock().shards.as_ref()).map(|it| it.send_replace(shards.clone()));
            return Ok(());
        }
        ServerMessage::Steered(steered) => return answer(steered.token, message),
        ServerMessage::Carried(Carried { guest, bytes, .. }) => {
            let guests = &mut waiting.lock().guests;
            if (guests.get(guest)).is_some_and(|inbox| inbox.try_send(bytes.0.clone()).is_err()) {
                guests.remove(guest);
            }
            return Ok(());
        }
        ServerMessage::Frame(frame) => {
            waiting.lock().frames += 1;
            frame.header.unverified()?.group
        }
        ServerMessage::Revoked(part) => {
            revoked.add(part.devices.iter().copied());
            return Ok(());
        }
        ServerMessage::Pong(_) => {
            // At once, or at the next beat a dead link could be looked at first.
            vigil.hear();
            return Ok(());
        }
        ServerMessage::Late(_) => {
            *vigil.said_late.lock() = Some(Instant::now());
            return Ok(());
        }
        ServerMessage::Slow(_) => {
            vigil.note_slow();
            return Ok(());
        }
        ServerMessage::Barred(barred) => barred.group,
        ServerMessage::Checkpoint(signed) => signed.unverified()?.group,
        ServerMessage::Ended(ended) => {
            waiting.lock().listed.remove(&ended.group);
            ended.group
        }
        ServerMessage::Error(problem) => {
            tracing::warn!(%problem, "an upstream closed the connection");
            return Err(problem.clone().into());
        }
        _ => return Ok(()),
    };
    let pump = waiting.lock().groups.get(&group).cloned();
    if let Some(pump) = pump {
        pump.send(message).await.ok();
    }
    Ok(())
}

pub(super) fn lost() -> Problem {
    ProblemCode::Unavailable
        .because("the server that holds this group stopped answering; try again soon")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For how long a link with guests is silent before it ends, while another brings bytes for half a minute.
    async fn silence_beside(is_one_message: bool) -> Duration {
        let (vigil, began) = (Vigil::default(), Instant::now());
        let [own, other] = [(); 2].map(|()| Ear::default());
        let (is_at_work, waiting, ping) = Default::default();
        let bring = async {
            while began.elapsed() < 10 * SILENCE {
                other.arriving(1_400);
                if !is_one_message {
                    other.rest();
                }
                sleep(5 * BEAT).await;
            }
            other.rest();
            std::future::pending().await
        };
        tokio::select! {
            _ = unless_silent(Lane::Live, &own, &vigil, std::future::pending::<()>()) => {}
            _ = watch(Lane::Calls, (&other, &is_at_work), &waiting, &vigil, &ping) => {}
            () = bring => {}
        }
        began.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn a_link_with_guests_outlasts_the_one_message_that_starves_it() {
        assert_eq!(silence_beside(false).await, CROWDED_SILENCES * SILENCE);
        assert!((10 * SILENCE..=12 * SILENCE).contains(&silence_beside(true).await));
    }

    /// Watches a link on which something waits, and counts its pings. They are answered until `dies`.
    async fn in_use(lane: Lane, vigil: &Vigil, pings: &AtomicU64, dies: Instant) {
        let (ear, is_at_work, ping) = (Ear::default(), AtomicBool::default(), Notify::new());
        let waiting = Mutex::<Waiting>::default();
        waiting.lock().answers.insert(0, oneshot::channel().0);
        let answer = async {
            loop {
                ping.notified().await;
                pings.fetch_add(1, Relaxed);
                if Instant::now() < dies {
                    ear.arriving(10);
                    ear.rest();
                    let pong = ServerMessage::Pong(Beat { token: 0 });
                    let revoked = RevokedList::new(Hash([0; 32]));
                    deliver(pong, &waiting, vigil, &revoked).await.unwrap();
                }
            }
        };
        tokio::select! {
            _ = watch(lane, (&ear, &is_at_work), &waiting, vigil, &ping) => {}
            () = answer => {}
        }
    }

    /// The pings of three links in 100 beats, of which each lives for so many, and when the upstream is first avoided.
    async fn watched(lives: [u32; 3]) -> (u64, Option<Duration>) {
        let (vigil, pings, began) = (Vigil::default(), AtomicU64::new(0), Instant::now());
        let lanes = [Lane::Live, Lane::Frames, Lane::Calls]
            .into_iter()
            .zip(lives);
        let links = lanes.map(|(lane, life)| in_use(lane, &vigil, &pings, began + life * BEAT));
        let other = Vigil::default();
        let others = [&other];
        let avoided = tokio::select! {
            _ = futures_util::future::join_all(links) => None,
            () = vigil.outdone_by(&others) => Some(began.elapsed()),
            () = sleep(100 * BEAT) => None,
        };
        (pings.into_inner(), avoided)
    }

    #[tokio::test(start_paused = true)]
    async fn one_link_keeps_watch_for_all_and_only_the_silence_of_all_counts() {
        let (pings, avoided) = watched([200; 3]).await;
        assert!((100..150).contains(&pings) && avoided.is_none(), "{pings}");
        for life in 20..25 {
            assert_eq!(watched([life, 200, 200]).await.1, None);
            let noticed = watched([life; 3]).await.1.unwrap() - life * BEAT;
            assert!((2 * BEAT..5 * BEAT).contains(&noticed), "{noticed:?}");
        }
    }
}
