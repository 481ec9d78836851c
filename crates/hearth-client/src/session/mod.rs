//! What all parts of a client share: the time, the connection, and the ways out.

mod confirming;
mod line;
mod nonces;

use std::collections::{BTreeMap, VecDeque};

use hearth_core::backoff::Backoff;
use hearth_core::log::seen::Seen;
use hearth_core::wire::{Call, ClientMessage, Hello, Pass, Problem, Reply, Request};
use hearth_core::{Device, GroupId, Invalid, PublicKey, Seq};
use rand::{Rng, SeedableRng, rngs::SmallRng};

pub(crate) use self::confirming::ProvenHeads;
use self::line::ViewLine;
use self::nonces::Nonces;
use crate::link::Link;
use crate::outbox::Outbox;
use crate::signers::Signers;
use crate::silence::Flow;
use crate::uplink::Uplink;
use crate::{Config, Event};

/// How long a call waits on a silent line.
const CALL_MS: u64 = 15_000;
/// How long it waits for a node that is heard from. A view may stand in line there for most of this, and so may any
/// call while the host is late.
const QUEUED_MS: u64 = 60_000;
/// How long it waits for a relay that is heard from. The reply may be on its way to the relay, which
/// refuses the call once its own line is silent.
const RELAYED_MS: u64 = 1_800_000;
/// The longest that a busy server is left alone.
const BUSY_MS: u64 = 10_000;

/// Who waits for a reply.
pub(crate) enum Asker {
    /// A follower, which asks again by itself on a new connection.
    Follower(GroupId),
    /// The caller, whose call is kept to be sent on each new connection.
    Caller(Box<(Call, Option<Device>)>),
}

pub(crate) struct Session {
    pub(crate) now_ms: u64,
    /// The key that every server must present.
    pub(crate) host: Option<PublicKey>,
    pub(crate) signers: Signers,
    /// What the server in use said, while there is one.
    pub(crate) hello: Option<Hello>,
    pub(crate) nonces: Nonces,
    pub(crate) link: Link,
    /// What comes from the server in use.
    pub(crate) flow: Flow,
    pub(crate) outbox: Outbox,
    /// What goes to the server in use.
    pub(crate) uplink: Uplink,
    pub(crate) events: VecDeque<Event>,
    /// Unanswered calls by token, so oldest first, each with the time that it was made.
    pub(crate) calls: BTreeMap<u64, (u64, Asker)>,
    pub(crate) views: ViewLine,
    /// The attestation that reaches furthest in each group, with its epoch and last number.
    pub(crate) attested: BTreeMap<GroupId, ((u32, Seq), Seen)>,
    /// When the next poll is due, while any group is rationed, and when the last one was.
    pub(crate) poll_ms: Option<u64>,
    pub(crate) polled_ms: u64,
    /// Until when the answer to that is waited for, if it has none yet.
    pub(crate) poll_awaited_ms: u64,
    /// Whether a group that nobody looks at has been followed on this connection.
    has_followed: bool,
    pub(crate) rng: SmallRng,
    tokens: u64,
}

impl Session {
    pub(crate) fn new(servers: usize, config: &Config) -> Self {
        let mut rng = SmallRng::seed_from_u64(config.seed);
        Self {
            now_ms: 0,
            host: config.host,
            signers: Signers::new(config.serial, config.grace),
            hello: None,
            nonces: Nonces::new(),
            link: Link::new(servers, config.first_server, &mut rng),
            flow: Flow::default(),
            outbox: Outbox::new(config),
            uplink: Uplink::new(),
            events: VecDeque::new(),
            calls: BTreeMap::new(),
            views: ViewLine::default(),
            attested: BTreeMap::new(),
            poll_ms: None,
            polled_ms: 0,
            poll_awaited_ms: 0,
            has_followed: false,
            rng,
            tokens: 0,
        }
    }

    /// A number higher than all before it.
    pub(crate) fn token(&mut self) -> u64 {
        self.tokens += 1;
        self.tokens
    }

    /// Has the next poll sent at once, or else when the last one has had time for its answer.
    pub(crate) fn poll_soon(&mut self) {
        const ANSWER_MS: u64 = 1_600;
        let soon_ms = self.polled_ms + ANSWER_MS;
        self.poll_ms = Some(self.poll_ms.map_or(soon_ms, |at_ms| at_ms.min(soon_ms)));
    }

    /// The same for a group that has just been followed. A poll has its groups rest, so a connection's first one leaves
    /// the server a moment to open them all and send what was missed, whenever the last poll was.
    pub(crate) fn poll_after_following(&mut self) {
        const OPENING_MS: u64 = 800;
        if !std::mem::replace(&mut self.has_followed, true) {
            (self.poll_ms, self.polled_ms) = (Some(self.now_ms + OPENING_MS), self.now_ms);
        }
        self.poll_soon();
    }

    /// Between half of `ms` and all of it.
    pub(crate) fn jitter(&mut self, ms: u64) -> u64 {
        self.rng.random_range(ms / 2..=ms)
    }

    /// How long to leave the server alone, if `problem` says that it is busy.
    pub(crate) fn busy_ms(&mut self, problem: &Problem) -> Option<u64> {
        let asked_ms = u64::from(problem.retry_ms?).min(BUSY_MS);
        let pause_ms = Backoff::new(asked_ms, BUSY_MS).ms(self.link.budget.doublings());
        Some(self.jitter(pause_ms))
    }

    /// Forgets a call that has its reply. Returns who made it.
    pub(crate) fn end_call(&mut self, token: u64, reply: &Reply) -> Option<Asker> {
        let (since_ms, asker) = self.calls.remove(&token)?;
        let busy_ms = match reply {
            Reply::Problem(problem) => self.busy_ms(problem),
            _ => None,
        };
        if busy_ms.is_some() {
            self.link.was_busy(self.now_ms);
        }
        self.nonces.end_call(token);
        self.views.ended(self.now_ms, token, since_ms, busy_ms);
        Some(asker)
    }

    /// Sends a message, if there is a connection.
    pub(crate) fn send(&mut self, message: ClientMessage) {
        if self.hello.is_some() {
            self.uplink.queue(message);
        }
    }

    pub(crate) fn pass(&self, member: &Device) -> Option<Pass> {
        let hello = self.hello.as_ref()?;
        Some(Pass::new(member, hello.host, hello.challenge.clone()))
    }

    /// Refuses a key that was replaced. What it signed must have been verified against `host`.
    pub(crate) fn signed_by(&mut self, host: PublicKey, serial: u32) -> Result<(), Invalid> {
        match self.host == Some(host) {
            true => self.signers.admit(self.now_ms, serial),
            false => Ok(()),
        }
    }

    /// Makes a call for the follower of its group.
    #[expect(clippy::expect_used, reason = "a follower asks about its group")]
    pub(crate) fn ask(&mut self, token: u64, call: Call, pass: Option<Pass>) {
        let asker = Asker::Follower(call.group().expect("a follower asks about its group"));
        self.calls.insert(token, (self.now_ms, asker));
        self.send(ClientMessage::Call(Box::new(Request { token, call, pass })));
    }

    /// Makes a call for the caller.
    pub(crate) fn call(&mut self, call: Call, member: Option<Device>) -> u64 {
        let token = self.token();
        let asker = Asker::Caller(Box::new((call, member)));
        self.calls.insert(token, (self.now_ms, asker));
        self.send_call(token);
        token
    }

    /// When a wait for a reply that began at `since_ms` ends, unless more comes.
    pub(crate) fn wait_ends_ms(&self, since_ms: u64, patience_ms: u64) -> u64 {
        let is_relay = self.hello.as_ref().is_some_and(|it| it.node.is_none());
        let heard_ms = self.flow.heard_ms().min(since_ms + RELAYED_MS);
        let since_ms = since_ms.max(if is_relay { heard_ms } else { 0 });
        self.flow.ends_ms(since_ms, patience_ms)
    }

    /// The oldest call, and when it fails.
    pub(crate) fn oldest_call(&self) -> Option<(u64, u64)> {
        let (token, (since_ms, _)) = self.calls.first_key_value()?;
        let is_queued =
            (self.views.awaits(*token) || self.link.is_late(self.now_ms)) && self.link.is_steady();
        let patience_ms = if is_queued { QUEUED_MS } else { CALL_MS };
        Some((*token, self.wait_ends_ms(*since_ms, patience_ms)))
    }

    /// Starts on a new connection, or on none.
    pub(crate) fn switch(&mut self, hello: Option<Hello>) {
        self.flow.rest();
        self.views.restart();
        self.nonces.restart();
        (self.poll_awaited_ms, self.has_followed) = (0, false);
        self.uplink = Uplink::new();
        match &hello {
            Some(hello) => {
                self.host = Some(hello.host);
                if let Some(warrant) = hello.warrant.filter(|it| it.verify(hello.host).is_ok()) {
                    // A server that has yet to hear of a new key is judged by what it signs.
                    self.signers.admit(self.now_ms, warrant.serial).ok();
                }
                self.outbox.connected(self.now_ms, hello);
            }
            None => self.outbox.disconnected(self.now_ms),
        }
        self.hello = hello;
        (self.calls).retain(|_, (_, asker)| matches!(asker, Asker::Caller(_)));
        for token in self.calls.keys().copied().collect::<Vec<_>>() {
            self.send_call(token);
        }
    }

    fn send_call(&mut self, token: u64) {
        if let Some((_, Asker::Caller(asked))) = self.calls.get(&token) {
            let (call, member) = (asked.0.clone(), asked.1.as_ref());

            let pass = member.and_then(|member| self.pass(member));
            self.send(ClientMessage::Call(Box::new(Request { token, call, pass })));
        }
    }
}
