//! Which server to talk to, and when to leave it.
//!
//! A server is *suspect* when it is silent after a ping, or talks but gets nothing done. The link
//! then dials the others, and moves only if one says hello while the suspicion still stands. So it
//! can look around early at little cost: it never trades a slow server for a frozen one, and when
//! all are busy the one in use is usually heard from first. Each move that does not help doubles
//! the patience for the next, until a server works again.
//!
//! A server may also *advise* another. The link dials that one alone, and moves if it says hello.

use std::collections::VecDeque;

use hearth_core::wire::{Beat, ClientMessage};
use rand::{Rng, rngs::SmallRng};

use crate::count;

/// Quiet time before a ping, while an answer is due.
const PING_BUSY_MS: u64 = 300;
/// Quiet time before a ping, while only backlog is unanswered. In a storm that is thousands of
/// connections for seconds, and their pings must not become a load of their own.
const PING_BACKLOG_MS: u64 = 3_000;
/// The same, while the client holds bodies that no cache has. It must be on a working server soon
/// enough for a reader to have one within five seconds.
const PING_WATCH_MS: u64 = 1_500;
/// Quiet time before a ping, while nothing is due.
const PING_IDLE_MS: u64 = 15_000;
/// How long a ping may go unanswered, beyond the time that the handshake took.
const SILENCE_MS: u64 = 500;
/// The same, while no member waits for an answer.
const SILENCE_IDLE_MS: u64 = 2_000;
/// How long a server may get nothing done. It allows for an election after a second of silence.
const STALL_MS: u64 = 1_250;
/// The same, for a server that was just moved to and says that it has no majority either.
const STALL_AGAIN_MS: u64 = 125;
/// How long one attempt to connect runs alone before the next server is tried beside it.
const HEDGE_MS: u64 = 700;
/// In a long list that time doubles for each open attempt past this many, since it is then likelier
/// that the network is full than that all those servers are down.
const HEDGED_ATTEMPTS: usize = 2;
/// Up to this many servers are tried in their order.
const FEW_SERVERS: usize = 5;
/// How long an attempt to connect may take.
const ATTEMPT_MS: u64 = 10_000;
/// The longest pause after a failure while there are servers left to try.
const NEXT_SERVER_MS: u64 = 20;
/// The longest pause between rounds of attempts.
const RETRY_MAX_MS: u64 = 3_000;
/// A connection that lasts this long clears the record of those before it.
const SETTLED_MS: u64 = 5_000;
/// Advice is followed at most this often.
const ADVICE_MS: u64 = 30_000;
/// Patience doubles at most this often.
const STRIKES_MAX: u32 = 5;
/// The same, once a server has got something done. The patience that an outage built up must not
/// outlive it, or the next fault would be waited out too.
const STRIKES_WORKING: u32 = 2;

/// Names one attempt to connect, and the connection that it becomes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Socket(pub u64);

/// What a client asks of whoever owns the sockets.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each variant's sentence covers its fields")]
pub enum Output {
    /// Open a WebSocket to the server at this place in the list.
    Dial { socket: Socket, server: usize },
    /// Send one message.
    Send {
        socket: Socket,
        message: ClientMessage,
    },
    /// Drop a socket, open or not. Nothing more need be said of it.
    Close { socket: Socket },
}

/// What the server in use owes the client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Owed {
    Nothing,
    /// Answers to backlog, which no member waits for.
    Backlog,
    /// Nothing more, but readers may be waiting for a body that only this client has.
    Watch,
    /// Replies that may take long, so only a sign of life.
    Life,
    /// Answers that a working majority gives at once.
    Progress,
    /// The same, and it has said that it has no majority.
    Majority,
}

struct Attempt {
    socket: Socket,
    server: usize,
    began_ms: u64,
}

struct Current {
    socket: Socket,
    server: usize,
    began_ms: u64,
    /// How long the handshake took: a few round trips.
    handshake_ms: u64,
    /// The last sign of life, or the moment that an answer fell due if that is later.
    quiet_ms: u64,
    /// When the unanswered ping was sent.
    pinged_ms: Option<u64>,
    /// The last progress, or the moment that progress fell due if that is later.
    stalled_ms: u64,
    /// When bytes that were sent by then last arrived. What is awaited may have been behind them.
    leaving_ms: u64,
    /// Whether the server has got anything done.
    proven: bool,
    /// Whether it sent something wrong.
    faulty: bool,
    /// Whether it said so after its last pong.
    cut_off: bool,
    owed: Owed,
}

pub(crate) struct Link {
    servers: usize,
    wanted: bool,
    current: Option<Current>,
    attempts: Vec<Attempt>,
    /// The attempt on an advised server.
    advised: Option<Attempt>,
    next_advice_ms: u64,
    next_server: usize,
    next_dial_ms: u64,
    /// Attempts that failed and connections that did not last, in a row.
    failures: u32,
    /// Moves in a row that did not help.
    strikes: u32,
    sockets: u64,
    outputs: VecDeque<Output>,
}

impl Link {
    pub(crate) fn new(servers: usize, first_server: usize) -> Self {
        Self {
            servers,
            wanted: false,
            current: None,
            attempts: Vec::new(),
            advised: None,
            next_advice_ms: 0,
            next_server: first_server,
            next_dial_ms: 0,
            failures: 0,
            strikes: 0,
            sockets: 0,
            outputs: VecDeque::new(),
        }
    }

    /// The socket in use.
    pub(crate) fn socket(&self) -> Option<Socket> {
        self.current.as_ref().map(|current| current.socket)
    }

    /// The server in use.
    pub(crate) fn server(&self) -> Option<usize> {
        self.current.as_ref().map(|current| current.server)
    }

    /// Takes a new list of this many servers, which has the one in use at `place`.
    pub(crate) fn relist(&mut self, servers: usize, place: usize, rng: &mut SmallRng) {
        // A place in the old list means nothing now.
        (self.outputs).retain(|output| !matches!(output, Output::Dial { .. }));
        self.drop_attempts();
        self.drop_advice();
        (self.servers, self.next_server) = (servers, rng.random_range(0..servers));
        if let Some(current) = &mut self.current {
            current.server = place;
        }
    }

    pub(crate) fn advise(&mut self, now_ms: u64, server: usize) {
        if now_ms >= self.next_advice_ms && self.server().is_some_and(|now| now != server) {
            self.drop_advice();
            count!("dials.advised");
            self.advised = Some(self.dial(now_ms, server));
            self.next_advice_ms = now_ms + ADVICE_MS;
        }
    }

    pub(crate) fn start(&mut self) {
        self.wanted = self.servers > 0;
    }

    pub(crate) fn hurry(&mut self) {
        if self.current.is_none() && self.attempts.is_empty() {
            self.next_dial_ms = 0;
        }
    }

    pub(crate) fn stop(&mut self) {
        self.drop_attempts();
        self.drop_advice();
        if let Some(Current { socket, server, .. }) = self.current.take() {
            self.outputs.push_back(Output::Close { socket });
            self.next_server = server;
        }
        (self.wanted, self.next_dial_ms) = (false, 0);
        (self.failures, self.strikes) = (0, 0);
    }

    /// Takes up an attempt that has said hello, unless the server in use has recovered. Returns
    /// the server that is now in use.
    pub(crate) fn greeted(&mut self, now_ms: u64, socket: Socket) -> Option<usize> {
        let advised = self.advised.take_if(|it| it.socket == socket);
        let strike = u32::from(advised.is_none());
        let attempt = advised.or_else(|| {
            let place = self.attempts.iter().position(|it| it.socket == socket)?;
            if now_ms < self.suspect_ms() {
                count!("dials_wasted.old_server_spoke", self.attempts.len());
                self.drop_attempts();
                return None;
            }
            Some(self.attempts.remove(place))
        })?;
        count!("connections");
        count!("dials_wasted.another_won", self.attempts.len());
        self.drop_attempts();
        self.drop_advice();
        if let Some(old) = self.current.take() {
            self.outputs.push_back(Output::Close { socket: old.socket });
            count!("connections_ended.moved");
            old.count_if_brief(now_ms);
            self.strikes = (self.strikes + strike).min(STRIKES_MAX);
        }
        (self.next_server, self.next_dial_ms) = (attempt.server + 1, now_ms);
        self.current = Some(Current {
            socket,
            server: attempt.server,
            began_ms: now_ms,
            handshake_ms: (now_ms - attempt.began_ms).min(2_000),
            quiet_ms: now_ms,
            pinged_ms: None,
            stalled_ms: now_ms,
            leaving_ms: now_ms,
            proven: false,
            faulty: false,
            cut_off: false,
            owed: Owed::Nothing,
        });
        Some(attempt.server)
    }

    /// Forgets a socket. Returns whether that leaves the client without a connection.
    pub(crate) fn closed(&mut self, now_ms: u64, socket: Socket, rng: &mut SmallRng) -> bool {
        if self.advised.as_ref().is_some_and(|it| it.socket == socket) {
            self.drop_advice();
            return false;
        }
        if let Some(place) = self.attempts.iter().position(|it| it.socket == socket) {
            count!("dials_wasted.failed");
            self.attempts.remove(place);
        } else if let Some(old) = self.current.take_if(|it| it.socket == socket) {
            count!("connections_ended.lost");
            old.count_if_brief(now_ms);
            if now_ms - old.began_ms >= SETTLED_MS {
                self.failures = 0;
            }
        } else {
            return false;
        }
        self.outputs.push_back(Output::Close { socket });
        let rounds = self.failures / self.servers as u32;
        let pause_ms = (NEXT_SERVER_MS << (2 * rounds).min(16)).min(RETRY_MAX_MS);
        // A round's first attempt waits; the rest follow at once, so a returning server is found
        // within one pause.
        let pause_ms = match self.failures % self.servers as u32 {
            0 => rng.random_range(pause_ms / 4..=pause_ms),
            _ => rng.random_range(0..=NEXT_SERVER_MS),
        };
        self.failures += 1;
        if now_ms + pause_ms < self.next_dial_ms {
            count!("dial_pauses_cut_short");
        }
        self.next_dial_ms = now_ms + pause_ms;
        self.current.is_none()
    }

    /// The server in use sent some bytes.
    pub(crate) fn heard(&mut self, now_ms: u64) {
        if let Some(current) = &mut self.current {
            (current.quiet_ms, current.pinged_ms) = (now_ms, None);
        }
    }

    /// The server in use did something that takes a majority, or said that it is only busy.
    pub(crate) fn progressed(&mut self, now_ms: u64) {
        if let Some(current) = &mut self.current {
            (current.stalled_ms, current.proven) = (now_ms, true);
            let has_settled = now_ms - current.began_ms >= SETTLED_MS;
            self.strikes = if has_settled {
                0
            } else {
                self.strikes.min(STRIKES_WORKING)
            };
        }
    }

    /// What was sent until `sent_ms` has reached the server in use.
    pub(crate) fn arrived(&mut self, now_ms: u64, sent_ms: u64) {
        if let Some(current) = self.current.as_mut().filter(|it| sent_ms <= it.stalled_ms) {
            current.leaving_ms = now_ms;
        }
    }

    /// The server in use answered a ping. To a client that only watches, that is all it can do.
    pub(crate) fn ponged(&mut self, now_ms: u64) {
        if let Some(current) = &mut self.current
            && !std::mem::take(&mut current.cut_off)
            && current.owed == Owed::Watch
        {
            self.progressed(now_ms);
        }
    }

    /// The server in use said that it is cut off from the others.
    pub(crate) fn cut_off(&mut self) {
        if let Some(current) = &mut self.current {
            current.cut_off = self.servers > 1;
        }
    }

    /// The server in use sent something wrong.
    pub(crate) fn distrust(&mut self) {
        if let Some(current) = &mut self.current {
            current.faulty = true;
        }
    }

    /// Pings, dials and gives up on attempts, as the time demands.
    pub(crate) fn watch(&mut self, now_ms: u64, owed: Owed, rng: &mut SmallRng) {
        if (self.advised.as_ref()).is_some_and(|it| it.began_ms + ATTEMPT_MS <= now_ms) {
            self.drop_advice();
        }
        if let Some(current) = &mut self.current {
            if current.owed < owed.min(Owed::Life) {
                current.quiet_ms = now_ms;
            }
            if current.owed < Owed::Progress {
                current.stalled_ms = now_ms;
            }
            current.owed = owed;
            if current.ping_ms().is_some_and(|due_ms| due_ms <= now_ms) {
                current.pinged_ms = Some(now_ms);
                let message = ClientMessage::Ping(Beat { token: now_ms });
                let socket = current.socket;
                self.outputs.push_back(Output::Send { socket, message });
            }
        }
        if now_ms < self.suspect_ms() {
            if !self.attempts.is_empty() {
                count!("dials_wasted.old_server_spoke", self.attempts.len());
            }
            return self.drop_attempts();
        }
        while let Some(oldest) = self.attempts.first()
            && oldest.began_ms + ATTEMPT_MS <= now_ms
        {
            self.closed(now_ms, oldest.socket, rng);
        }
        if self.next_dial_ms <= now_ms
            && let Some(server) = self.candidate()
        {
            self.count_dial();
            let attempt = self.dial(now_ms, server);
            self.attempts.push(attempt);
            // Neighbours in a long list may share a zone, and so fail together.
            let (next, doublings) = match self.servers > FEW_SERVERS {
                true => (
                    rng.random_range(0..self.servers),
                    self.attempts.len().saturating_sub(HEDGED_ATTEMPTS).min(3),
                ),
                false => (server + 1, 0),
            };
            (self.next_server, self.next_dial_ms) = (next, now_ms + (HEDGE_MS << doublings));
        }
    }

    pub(crate) fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// When [`Link::watch`] next has something to do.
    pub(crate) fn deadline_ms(&self) -> Option<u64> {
        let dial_ms = self
            .candidate()
            .map(|_| self.suspect_ms().max(self.next_dial_ms));
        let give_up_ms = self.attempts.first().map(|it| it.began_ms + ATTEMPT_MS);
        let ping_ms = self.current.as_ref().and_then(Current::ping_ms);
        let all = [dial_ms, give_up_ms, ping_ms].into_iter().flatten();
        all.filter(|&at_ms| at_ms < u64::MAX).min()
    }

    /// From when another server is wanted, if nothing changes.
    fn suspect_ms(&self) -> u64 {
        let Some(current) = &self.current else {
            return if self.wanted { 0 } else { u64::MAX };
        };
        let patience = |base_ms: u64| current.handshake_ms + (base_ms << self.strikes);
        let silence_ms = match current.owed {
            Owed::Nothing | Owed::Backlog => SILENCE_IDLE_MS,
            _ => SILENCE_MS,
        };
        let silent_ms = current.pinged_ms.map(|at_ms| at_ms + patience(silence_ms));
        let faulty_ms = (current.faulty || current.cut_off && current.owed == Owed::Watch)
            .then(|| current.began_ms + patience(STALL_MS));
        // A new connection to the only server would get no more done than this one.
        let stalled_ms = (current.owed >= Owed::Progress && self.servers > 1).then(|| {
            let hunting = self.strikes > 0 && !current.proven && current.owed == Owed::Majority;
            current.stalled_ms.max(current.leaving_ms)
                + patience(if hunting { STALL_AGAIN_MS } else { STALL_MS })
        });
        let all = [silent_ms, faulty_ms, stalled_ms].into_iter().flatten();
        all.min().unwrap_or(u64::MAX)
    }

    /// The next server that is not being tried. The one in use counts only if it is the only one,
    /// or is silent: then the fault may lie with the path, and not with the server.
    fn candidate(&self) -> Option<usize> {
        let spared = self.current.as_ref();
        let spared = spared.filter(|it| self.servers > 1 && it.pinged_ms.is_none());
        let mut order = (0..self.servers).map(|step| (self.next_server + step) % self.servers);
        order.find(|&server| {
            spared.is_none_or(|it| it.server != server)
                && self.attempts.iter().all(|it| it.server != server)
        })
    }

    fn count_dial(&self) {
        match &self.current {
            _ if !self.attempts.is_empty() => count!("dials.beside_a_slow_dial"),
            None if self.failures == 0 => count!("dials.first"),
            None => count!("dials.after_a_failure"),
            Some(it) if it.faulty || it.cut_off => count!("dials.faulty"),
            Some(it) if it.pinged_ms.is_some() => count!("dials.silent"),
            Some(_) => count!("dials.stalled"),
        }
    }

    fn dial(&mut self, now_ms: u64, server: usize) -> Attempt {
        self.sockets += 1;
        let socket = Socket(self.sockets);
        self.outputs.push_back(Output::Dial { socket, server });
        Attempt {
            socket,
            server,
            began_ms: now_ms,
        }
    }

    fn drop_advice(&mut self) {
        if let Some(Attempt { socket, .. }) = self.advised.take() {
            self.outputs.push_back(Output::Close { socket });
        }
    }

    fn drop_attempts(&mut self) {
        let sockets = self.attempts.drain(..).map(|attempt| attempt.socket);
        self.outputs
            .extend(sockets.map(|socket| Output::Close { socket }));
    }
}

impl Current {
    fn count_if_brief(&self, now_ms: u64) {
        if now_ms - self.began_ms < SETTLED_MS {
            count!("connections_brief");
        }
    }

    fn ping_ms(&self) -> Option<u64> {
        let quiet_ms = match self.owed {
            Owed::Nothing => PING_IDLE_MS,
            Owed::Backlog => PING_BACKLOG_MS,
            Owed::Watch => PING_WATCH_MS,
            _ => PING_BUSY_MS,
        };
        self.pinged_ms.is_none().then_some(self.quiet_ms + quiet_ms)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn a_silent_zone_of_a_long_list_is_not_tried_from_end_to_end() {
        let (servers, zone) = (30, 0..10);
        let dials_in_zone = |seed| {
            let (mut link, mut rng) = (Link::new(servers, 0), SmallRng::seed_from_u64(seed));
            link.start();
            let dialled = (0..).map(|round| {
                link.watch(round * HEDGE_MS, Owed::Nothing, &mut rng);
                link.attempts.last().unwrap().server
            });
            dialled.take_while(|server| zone.contains(server)).count()
        };
        assert!((0..100).map(dials_in_zone).sum::<usize>() < 200);
    }

    #[test]
    fn a_long_list_that_is_all_silent_is_dialled_ever_less_often() {
        let (mut link, mut rng) = (Link::new(30, 0), SmallRng::seed_from_u64(1));
        link.start();
        for now_ms in (0..60_000).step_by(100) {
            link.watch(now_ms, Owed::Nothing, &mut rng);
            assert!(link.attempts.len() <= 5, "at {now_ms}");
        }
        assert!(link.sockets > 10);
    }
}
