//! Which server to talk to, and when to leave it.
//!
//! A client moves only on evidence that another server would do better. Lateness alone is none, since every server
//! is late when the host is, and a crowd's moves would keep it so. So a server that talks is kept while it
//! [says](Link::late) that the host is late, and also if the one that was to replace it
//! [is swamped](Link::declines).
//!
//! While the server in use is [suspect](current), the link dials the others, and moves only if one
//! says hello while the suspicion still stands. So it can look around early at little cost: it
//! never trades a slow server for a frozen one, and when all are busy the one in use is usually
//! heard from first. Each alarm spends from the connection's [`RetryBudget`], so the next is raised
//! later, and the rest of the client waits longer too.
//!
//! A busy machine still accepts a connection, and a dead one does not. So an attempt that has
//! *reached* its server is given much longer than one that has not. A lost zone leaves up to half of
//! the servers out of reach, so that many are [swept](Link::hedge_ms) quickly, however troubled the client is.
//! Only machines that have proved [slow](slowness) put that off.
//!
//! A server may also *advise* another. The link dials that one alone, and moves if it says hello.
//! It does the same when the server says that it [cannot serve](escape) some group. If a relay
//! only says that it lags, the other must also say that it lags less. A server that lets an unwatched
//! group become overdue has the others [tried in turn](scouting).

mod attempt;
mod current;
mod escape;
mod knock;
mod pool;
mod reach;
mod scouting;
mod slowness;

use std::collections::VecDeque;

use hearth_core::backoff::{Backoff, RetryBudget};
use hearth_core::wire::{Beat, ClientMessage, Lagging};
use rand::{Rng, rngs::SmallRng, seq::IteratorRandom};

use self::attempt::{Attempt, prompt_ms};
pub(crate) use self::current::Owed;
use self::current::{Current, crowding_ms};
use self::escape::Escape;
pub(crate) use self::escape::Excuse;
use self::pool::Pool;
use self::reach::Reach;
use self::scouting::Scouting;
use self::slowness::Slowness;
use crate::count;

/// How long an attempt to connect runs alone before the next server is tried beside it. It doubles
/// twice for each other open attempt, since it is then likelier that the network is full than that
/// all those servers are down.
const HEDGE: Backoff = Backoff::new(250, 8_000);
/// The same for each attempt of a sweep but the first.
const SWEEP_MS: u64 = 100;
/// Once this many attempts are open, one that has not reached its server makes room for the next.
const OPEN_ATTEMPTS: usize = 5;
/// How long an attempt runs alone once it has reached its server.
const HEDGE_REACHED: Backoff = Backoff::new(700, 8_000);
/// The least of that, if another server has just fallen silent or failed. An overload is then likelier than a second fault.
const HEDGE_AFTER_TROUBLE: Backoff = Backoff::new(2_000, 8_000);
/// The same, if it told that server that nobody waits for it.
const HEDGE_PATIENT: Backoff = Backoff::new(10_000, 30_000);
/// Once as many attempts were slow to reach their servers as there are other servers, within these bounds, the
/// fault lies with the network. A client that has one server to hope for then pauses between further attempts.
const SLOW_DIALS: (u32, u32) = (2, 8);
const ALL_SLOW: Backoff = Backoff::new(4_000, 10_000);
/// Up to this many servers are tried in turn.
const FEW_SERVERS: usize = 5;
/// The pause between rounds of attempts, which doubles twice with each. Within a round it is the first.
const ROUND: Backoff = Backoff::new(20, 3_000);
/// When a settled connection is lost and nobody waits for the next, that is dialled at some time within this
/// long. A server's whole crowd loses it at once, and those who do wait should have the others to themselves.
const SPREAD_MS: u64 = 1_000;
/// A client that follows groups lets servers put it off for this long. It then has time to hear of a retraction.
const PUT_OFF_MS: u64 = 8_000;
/// Advice is followed at most this often.
const ADVICE_MS: u64 = 30_000;
/// So long a spell of timely answers takes back one doubling.
const CALM_MS: u64 = 4_000;
/// No more moves in a row are counted than these.
const MOVES_MAX: u32 = 5;
/// The same, once a server has got something done. The patience that an outage built up must not
/// outlive it, or the next fault would be waited out too.
const MOVES_WORKING: u32 = 2;
/// After so many servers have stalled in turn, the host is probably overloaded, and each further move spends from the budget.
const FREE_STALLS: u32 = 2;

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

pub(crate) struct Link {
    servers: usize,
    wanted: bool,
    current: Option<Current>,
    attempts: Vec<Attempt>,
    /// The attempt on an advised server.
    advised: Option<Attempt>,
    next_advice_ms: u64,
    escape: Escape,
    pool: Pool,
    reach: Reach,
    slowness: Slowness,
    /// Present while there is reason to look for another server.
    scouting: Option<Scouting>,
    next_server: usize,
    /// The step by which this client goes through the list. If all took the same, a lost server's crowd
    /// would all go to its neighbour.
    stride: usize,
    /// The servers that were dialled in this round. The others come first.
    tried: Vec<usize>,
    next_dial_ms: u64,
    /// Nothing is dialled before this while nobody waits.
    patient_ms: u64,
    /// Attempts that failed and connections that did not last, in a row.
    failures: u32,
    /// Moves in a row that did not help.
    moves: u32,
    /// Moves in a row from servers that spoke, and gave neither an answer nor a reason.
    stalls: u32,
    /// Attempts that were slow to reach their servers, since anything was last done.
    slow_dials: u32,
    /// Attempts that have begun since one last reached its server.
    unreached: u32,
    /// The socket of the [knock] that is open.
    knock: Option<Socket>,
    /// When the last attempt began.
    dialled_ms: u64,
    pub(crate) budget: RetryBudget,
    /// Whether anyone waits for a connection.
    is_awaited: bool,
    sockets: u64,
    outputs: VecDeque<Output>,
}

impl Link {
    /// Given a `first_server`, it goes on from there in the list's order. Otherwise it draws its own.
    pub(crate) fn new(servers: usize, first_server: Option<usize>, rng: &mut SmallRng) -> Self {
        let drawn = rng.random_range(0..servers.max(1));
        Self {
            servers,
            wanted: false,
            current: None,
            attempts: Vec::new(),
            advised: None,
            next_advice_ms: 0,
            escape: Escape::default(),
            pool: Pool::default(),
            reach: Reach::default(),
            slowness: Slowness::default(),
            scouting: None,
            next_server: first_server.unwrap_or(drawn),
            stride: first_server.map_or_else(|| draw_stride(servers, rng), |_| 1),
            tried: Vec::new(),
            next_dial_ms: 0,
            patient_ms: 0,
            failures: 0,
            moves: 0,
            stalls: 0,
            slow_dials: 0,
            unreached: 0,
            knock: None,
            dialled_ms: 0,
            budget: RetryBudget::new(CALM_MS),
            is_awaited: false,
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
        self.end_check();
        (self.servers, self.next_server) = (servers, rng.random_range(0..servers));
        (self.stride, self.pool) = (draw_stride(servers, rng), Pool::default());
        if let Some(current) = &mut self.current {
            current.server = place;
        }
    }

    /// Tries the servers at these places before the others. A client that has yet to connect begins with one.
    pub(crate) fn prefer(&mut self, mut places: Vec<usize>) {
        places.retain(|it| *it < self.servers);
        self.pool = Pool::new(places);
    }

    pub(crate) fn advise(&mut self, now_ms: u64, server: usize) {
        if now_ms >= self.next_advice_ms && self.server().is_some_and(|now| now != server) {
            self.drop_advice();
            count!("dials.advised");
            self.advised = Some(self.dial(now_ms, server));
            self.next_advice_ms = now_ms + ADVICE_MS;
        }
    }

    /// Tries the next server, because the one in use says that it is slower than the others.
    pub(crate) fn advise_any(&mut self, now_ms: u64, rng: &mut SmallRng) {
        if let Some(server) = self.server().filter(|_| self.servers > 1) {
            let other = server + rng.random_range(1..self.servers);
            self.advise(now_ms, other % self.servers);
        }
    }

    /// Looks for a relay that is quicker than the one in use. A lone address may stand for several.
    pub(crate) fn lagging(&mut self, now_ms: u64, lagging: Lagging, rng: &mut SmallRng) {
        if let Some(server) = self.server().filter(|_| now_ms >= self.next_advice_ms) {
            self.drop_advice();
            count!("dials.lagging");
            let other = server + rng.random_range(1..self.servers.max(2));
            let other = (self.pool.draw_beside(server, rng)).unwrap_or(other % self.servers);
            let attempt = self.dial(now_ms, other);
            self.advised.insert(attempt).to_outdo = Some(lagging);
            self.next_advice_ms = now_ms + ADVICE_MS;
        }
    }

    /// Whether this attempt was to find a quicker relay, and one that states `lag_ms` is none.
    pub(crate) fn is_no_quicker(&self, socket: Socket, lag_ms: Option<u32>) -> bool {
        let advised = self.advised.as_ref().filter(|it| it.socket == socket);
        (advised.and_then(|it| it.to_outdo))
            .is_some_and(|own| lag_ms.is_none_or(|it| !own.is_outdone_by(it)))
    }

    /// Tries the other servers in turn, while the one in use `is_doubted`. A lone address may stand for several.
    pub(crate) fn scout(&mut self, now_ms: u64, is_doubted: bool, rng: &mut SmallRng) {
        let Some(in_use) = self.server().filter(|_| is_doubted) else {
            if self.scouting.take().is_some() && self.advised.iter().any(|it| it.is_scout) {
                self.drop_advice();
            }
            return;
        };
        let is_free = self.attempts.is_empty()
            && self.advised.iter().all(|it| it.is_scout)
            && self.current.iter().all(|it| now_ms >= it.hushed_ms);
        let late_ms = self.late_until_ms();
        let scouting = (self.scouting).get_or_insert_with(|| Scouting::new(now_ms, rng));
        if let Some(tries) =
            (scouting.due_ms(late_ms) <= now_ms).then(|| scouting.take_turn(now_ms))
            && is_free
        {
            self.drop_advice();
            count!("dials.overdue");
            let steps = 1 + tries % (self.servers - 1).max(1);
            let near = (self.pool.draw_beside(in_use, rng)).filter(|_| tries == 0);
            let other = near.unwrap_or((in_use + steps * self.stride) % self.servers);
            let attempt = self.dial(now_ms, other);
            self.advised.insert(attempt).is_scout = true;
        }
    }

    /// Whether the client had better stay than take up this attempt. That is so if the server in use is only late, and
    /// the other `is_swamped`. A scout is also declined if a move would break a long message, such as one that
    /// `is_arriving`.
    pub(crate) fn declines(
        &mut self,
        now_ms: u64,
        socket: Socket,
        is_swamped: bool,
        is_arriving: bool,
    ) -> bool {
        let is_uploading = self.current.iter().any(|it| it.is_uploading);
        if let Some(scouting) = self.scouting_by(socket) {
            if is_swamped {
                scouting.found_swamped(now_ms);
            }
            return is_swamped || is_arriving || is_uploading;
        }
        let is_rival = is_swamped && self.attempts.iter().any(|it| it.socket == socket);
        let doublings = self.budget.doublings().max(self.moves);
        let may_stay = |it: &&mut Current| is_rival && !it.has_failed(now_ms, doublings);
        let Some(current) = self.current.as_mut().filter(may_stay) else {
            return false;
        };
        current.found_others_late(now_ms);
        self.call_off_alarm(now_ms);
        true
    }

    /// The server in use said that the whole host is late.
    pub(crate) fn late(&mut self, now_ms: u64) {
        self.current.iter_mut().for_each(|it| it.late(now_ms));
    }

    /// Whether the host is taken to be late. What can wait then does.
    pub(crate) fn is_late(&self, now_ms: u64) -> bool {
        now_ms < self.late_until_ms() || self.scouting.iter().any(Scouting::has_found_swamped)
    }

    fn late_until_ms(&self) -> u64 {
        self.current.as_ref().map_or(0, Current::late_until_ms)
    }

    fn scouting_by(&mut self, socket: Socket) -> Option<&mut Scouting> {
        let is_it = self
            .advised
            .iter()
            .any(|it| it.socket == socket && it.is_scout);
        self.scouting.as_mut().filter(|_| is_it)
    }

    /// The server in use said that it cannot serve some group.
    pub(crate) fn unserved(&mut self, now_ms: u64, excuse: Excuse, rng: &mut SmallRng) {
        // If it is suspect anyway, the others are being tried already.
        if let Some(in_use) = self
            .socket()
            .zip(self.server())
            .filter(|_| self.attempts.is_empty())
            && let Some(server) = self.escape.told(now_ms, excuse, in_use, self.servers, rng)
        {
            self.drop_advice();
            count!("dials.unserved");
            self.advised = Some(self.dial(now_ms, server));
            self.next_advice_ms = now_ms + ADVICE_MS;
        }
    }

    /// Whether this attempt is of use only if it reaches another server than the one in use.
    pub(crate) fn seeks_another(&self, socket: Socket) -> bool {
        self.advised.as_ref().is_some_and(|it| it.socket == socket)
    }

    pub(crate) fn start(&mut self) {
        self.wanted = self.servers > 0;
    }

    pub(crate) fn hurry(&mut self) {
        if self.current.is_none() && self.attempts.is_empty() {
            (self.next_dial_ms, self.patient_ms) = (0, 0);
        }
    }

    pub(crate) fn stop(&mut self, now_ms: u64) {
        self.count_reach(now_ms);
        self.end_check();
        self.drop_attempts();
        self.drop_advice();
        if let Some(Current { socket, server, .. }) = self.current.take() {
            self.outputs.push_back(Output::Close { socket });
            self.next_server = server;
        }
        (self.wanted, self.next_dial_ms, self.patient_ms) = (false, 0, 0);
        (self.failures, self.moves, self.slow_dials, self.unreached) = (0, 0, 0, 0);
    }

    /// Whether a server may put off this attempt.
    pub(crate) fn is_patient(&self, socket: Socket) -> bool {
        (self.attempts.iter()).any(|it| it.socket == socket && it.is_patient)
    }

    /// From when a client that follows groups must wait for its greeting, if a server is putting that off.
    pub(crate) fn put_off_until_ms(&self) -> Option<u64> {
        let patient = self.attempts.iter().filter(|it| it.is_patient);
        Some(patient.filter_map(|it| it.reached_ms).min()? + PUT_OFF_MS)
    }

    /// Whether this socket is only to find out if its server's machine is there.
    pub(crate) fn is_knock(&self, socket: Socket) -> bool {
        [self.knock, self.reach.knock].contains(&Some(socket))
    }

    /// Whether an attempt is open that has reached its server.
    pub(crate) fn is_reaching(&self) -> bool {
        self.attempts.iter().any(Attempt::has_reached)
    }

    /// Whether fewer attempts have failed in a row than there are servers.
    pub(crate) fn is_in_first_round(&self) -> bool {
        (self.failures as usize) < self.servers
    }

    /// Whether there is a server in use, and no other is being tried.
    pub(crate) fn is_steady(&self) -> bool {
        self.current.is_some() && self.attempts.is_empty()
    }

    /// Whether the server in use has been silent for so long that others are being tried. It is then either
    /// gone or behind a full network, and is best sent nothing more.
    pub(crate) fn is_silent(&self) -> bool {
        self.current.as_ref().is_some_and(|it| it.is_pinged) && !self.attempts.is_empty()
    }

    /// A server's machine has accepted an attempt's connection.
    pub(crate) fn reached(&mut self, now_ms: u64, socket: Socket) {
        self.note_sign(now_ms);
        if self.knock == Some(socket) {
            self.end_knock(now_ms);
        }
        if let Some(scouting) = self.scouting_by(socket) {
            scouting.reached(now_ms);
        }
        let doublings = self.hedge_doublings();
        let is_it = |it: &&mut Attempt| it.socket == socket && !it.is_given_up;
        if let Some(attempt) = self.attempts.iter_mut().find(is_it) {
            (attempt.reached_ms, self.unreached) = (Some(now_ms), 0);
            let hedge = match attempt.is_patient && !self.is_awaited {
                true => HEDGE_PATIENT,
                false => HEDGE_REACHED,
            };
            let least_ms = match self.current.is_some() || self.failures > 0 {
                true => HEDGE_AFTER_TROUBLE.ms(self.budget.doublings()),
                false => 0,
            };
            let reach_ms = now_ms - attempt.began_ms;
            self.slowness.note_reach(now_ms, reach_ms);
            let least_ms = least_ms.max(self.slowness.note_accepted(attempt.began_ms));
            let hedge_ms = hedge.ms(doublings).max(least_ms) + crowding_ms(reach_ms);
            self.next_dial_ms = (self.next_dial_ms).max(attempt.began_ms + hedge_ms);
            self.give_up(|other| !other.has_reached());
        }
    }

    /// The machine in use has shown itself.
    fn end_knock(&mut self, now_ms: u64) {
        if let Some(began_ms) = self.current.as_mut().and_then(|it| it.knocks.end()) {
            self.slowness.note_reach(now_ms, now_ms - began_ms);
        }
    }

    fn give_up(&mut self, is_lost: impl Fn(&Attempt) -> bool) {
        let open = self.attempts.iter_mut().filter(|it| !it.is_given_up);
        for attempt in open.filter(|it| is_lost(it)) {
            count!("dials_wasted.slow_to_reach");
            attempt.is_given_up = true;
            self.slow_dials += 1;
            let socket = attempt.socket;
            self.outputs.push_back(Output::Close { socket });
        }
    }

    /// What to add to a pause before something is sent again, because the network seems full.
    pub(crate) fn crowding_ms(&self) -> u64 {
        self.current.as_ref().map_or(0, Current::crowding_ms)
    }

    /// Takes up an attempt that has said hello, unless the server in use has recovered. Returns
    /// the server that is now in use.
    pub(crate) fn greeted(&mut self, now_ms: u64, socket: Socket) -> Option<usize> {
        self.note_sign(now_ms);
        let advised = self.advised.take_if(|it| it.socket == socket);
        let was_advised = advised.is_some();
        let attempt = advised.or_else(|| {
            let is_it = |it: &Attempt| it.socket == socket && !it.is_given_up;
            let place = self.attempts.iter().position(is_it)?;
            if now_ms < self.suspect_ms() {
                self.call_off_alarm(now_ms);
                return None;
            }
            Some(self.attempts.remove(place))
        })?;
        count!("connections");
        count!("dials_wasted.another_won", self.attempts.len());
        if (self.attempts.iter()).any(|it| it.began_ms > attempt.began_ms && it.has_reached()) {
            self.budget.spend(now_ms);
        }
        self.drop_attempts();
        self.drop_advice();
        if let Some(old) = self.current.take() {
            self.outputs.push_back(Output::Close { socket: old.socket });
            count!("connections_ended.moved");
            old.count_if_brief(now_ms);
            if !was_advised {
                self.moves = (self.moves + 1).min(MOVES_MAX);
                let is_stall = old.owed == Owed::Progress && !old.is_pinged;
                self.stalls = if is_stall { self.stalls + 1 } else { 0 };
                // Nothing shows whether a server that was left in silence was only slow.
                let is_gone = old.knocks.gone_ms().is_some_and(|it| it <= now_ms);
                let is_unexplained = old.owed != Owed::Majority && old.is_pinged && !is_gone;
                if self.stalls > FREE_STALLS || is_unexplained {
                    self.budget.spend(now_ms);
                }
            }
        }
        (self.next_server, self.next_dial_ms) = (attempt.server + self.stride, now_ms);
        (self.current, self.unreached) = (Some(Current::new(now_ms, &attempt)), 0);
        Some(attempt.server)
    }

    /// Forgets a socket. Returns whether that leaves the client without a connection.
    pub(crate) fn closed(&mut self, now_ms: u64, socket: Socket, rng: &mut SmallRng) -> bool {
        self.count_reach(now_ms);
        if self.seeks_another(socket) {
            self.drop_advice();
            return false;
        }
        let (mut is_open, mut was_only_slow) = (true, false);
        if let Some(place) = self.attempts.iter().position(|it| it.socket == socket) {
            let attempt = self.attempts.remove(place);
            is_open = !attempt.is_given_up;
            count!("dials_wasted.failed", is_open.into());
            was_only_slow = attempt.has_reached() && attempt.ends_ms() <= now_ms;
            if !was_only_slow && !self.is_reaching() {
                self.slowness.end_wait();
            }
        } else if let Some(old) = self.current.take_if(|it| it.socket == socket) {
            count!("connections_ended.lost");
            old.count_if_brief(now_ms);
            if old.has_settled(now_ms) {
                (self.failures, self.patient_ms) = (0, now_ms + rng.random_range(0..SPREAD_MS));
            }
        } else {
            return false;
        }
        self.outputs
            .extend(is_open.then_some(Output::Close { socket }));
        let pause_ms = ROUND.ms(2 * (self.failures / self.servers as u32));
        // A round's first attempt waits; the rest follow at once, so a returning server is found
        // within one pause.
        let pause_ms = match self.failures % self.servers as u32 {
            0 => rng.random_range(pause_ms / 4..=pause_ms),
            _ => rng.random_range(0..=ROUND.first_ms),
        };
        self.failures = self.failures.saturating_add(1);
        // While one server is slow to say hello, those that are down are not dialled over and over.
        let is_slow = self.hopeful_attempts().any(Attempt::has_reached)
            && self.candidate().is_none_or(|it| self.tried.contains(&it));
        self.next_dial_ms = match is_slow {
            // The next would only stand behind those that are still open.
            _ if was_only_slow && self.hopeful_attempts().any(Attempt::has_reached) => {
                self.next_dial_ms
            }
            true => self
                .next_dial_ms
                .max(now_ms + HEDGE_REACHED.ms(self.failures - 1)),
            false => now_ms + pause_ms,
        };
        self.current.is_none()
    }

    /// The server in use sent some bytes.
    pub(crate) fn heard(&mut self, now_ms: u64) {
        self.note_sign(now_ms);
        self.end_knock(now_ms);
        self.current.iter_mut().for_each(|it| it.heard(now_ms));
    }

    /// The server in use did something that takes a majority.
    pub(crate) fn progressed(&mut self, now_ms: u64) {
        if let Some(current) = &mut self.current {
            self.budget.answered(now_ms, current.progressed(now_ms));
            (self.slow_dials, self.unreached) = (0, 0);
            self.forgive_moves(now_ms);
        }
    }

    /// The server in use answered something this long after it was sent.
    pub(crate) fn took(&mut self, span_ms: u64) {
        self.current.iter_mut().for_each(|it| it.took(span_ms));
    }

    /// The server in use sent a frame.
    pub(crate) fn framed(&mut self, now_ms: u64) {
        self.current.iter_mut().for_each(|it| it.framed(now_ms));
        self.progressed(now_ms);
    }

    /// The server in use said that it works, and that what it was sent waits for its turn.
    pub(crate) fn excused(&mut self, now_ms: u64) {
        if let Some(current) = &mut self.current {
            current.excused(now_ms);
            self.budget.answered(now_ms, false);
            self.forgive_moves(now_ms);
        }
    }

    /// The server in use has asked for quiet until this time.
    pub(crate) fn hush(&mut self, until_ms: u64) {
        (self.current.iter_mut()).for_each(|it| it.hushed_ms = until_ms);
    }

    /// The server in use refused something, because it has too much to do.
    pub(crate) fn was_busy(&mut self, now_ms: u64) {
        self.excused(now_ms);
        self.budget.spend(now_ms);
    }

    fn forgive_moves(&mut self, now_ms: u64) {
        let has_settled = self.current.iter().any(|it| it.has_settled(now_ms));
        self.moves = self.moves.min(if has_settled { 0 } else { MOVES_WORKING });
    }

    /// Says whether much that was sent is not yet known to have arrived.
    pub(crate) fn set_uploading(&mut self, is_uploading: bool) {
        (self.current.iter_mut()).for_each(|it| it.is_uploading = is_uploading);
    }

    /// What was sent until `sent_ms` has reached the server in use.
    pub(crate) fn arrived(&mut self, now_ms: u64, sent_ms: u64) {
        (self.current.iter_mut()).for_each(|it| it.arrived(now_ms, sent_ms));
    }

    /// The server in use answered a ping. To a client that only watches, that is all it can do.
    pub(crate) fn ponged(&mut self, now_ms: u64, token: u64) {
        if let Some(current) = &mut self.current {
            current.ponged(now_ms, token);
            if !std::mem::take(&mut current.cut_off) && current.owed == Owed::Watch {
                self.progressed(now_ms);
            }
        }
    }

    /// The server in use said that it is cut off from the others.
    pub(crate) fn cut_off(&mut self, now_ms: u64, rng: &mut SmallRng) {
        let Some(current) = &mut self.current else {
            return;
        };
        current.cut_off = self.servers > 1;
        current.forget_lateness();
        if self.servers == 1 && current.owed == Owed::Watch {
            let (group, upload) = (None, None);
            self.unserved(now_ms, Excuse { group, upload }, rng);
        }
    }

    /// The server in use sent something wrong.
    pub(crate) fn distrust(&mut self) {
        if let Some(current) = &mut self.current {
            current.faulty = true;
        }
    }

    /// Pings, dials and gives up on attempts, as the time demands.
    pub(crate) fn watch(&mut self, now_ms: u64, owed: Owed, is_awaited: bool, rng: &mut SmallRng) {
        if (self.advised.as_ref()).is_some_and(|it| it.ends_ms() <= now_ms) {
            self.drop_advice();
        }
        if let Some(current) = &mut self.current
            && let Some(token) = current.watch(now_ms, owed)
        {
            let (socket, message) = (current.socket, ClientMessage::Ping(Beat { token }));
            self.outputs.push_back(Output::Send { socket, message });
        }
        self.knock_if_due(now_ms);
        let was_awaited = std::mem::replace(&mut self.is_awaited, is_awaited);
        if now_ms < self.suspect_ms() {
            return self.call_off_alarm(now_ms);
        }
        self.give_up(|it| it.give_up_ms().is_some_and(|at_ms| at_ms <= now_ms));
        while let Some(late) = self.attempts.iter().find(|it| it.ends_ms() <= now_ms) {
            self.closed(now_ms, late.socket, rng);
        }
        if is_awaited
            && !was_awaited
            && self.attempts.iter().any(|it| it.is_patient)
            && !self.hopeful_attempts().any(Attempt::has_reached)
        {
            self.next_dial_ms = now_ms;
        }
        if self.dial_ms() <= now_ms
            && let Some(server) = self.candidate()
        {
            self.count_dial();
            self.make_room_for_attempt();
            self.dialled_ms = now_ms;
            let mut attempt = self.dial(now_ms, server);
            if let Some((round_trip_ms, since_ms)) = self.standby() {
                attempt.rival(round_trip_ms, now_ms - since_ms);
            }
            attempt.is_late = self.slowness.are_greetings_late(now_ms);
            self.attempts.push(attempt);
            if self.tried.contains(&server) {
                self.tried.clear();
            }
            self.tried.push(server);
            // Neighbours in a long list may share a zone, and so fail together.
            self.next_server = match self.servers > FEW_SERVERS {
                true => rng.random_range(0..self.servers),
                false => server + self.stride,
            };
            self.unreached = self.unreached.saturating_add(1);
            let reach_ms = self.slowness.reach_ms(now_ms);
            self.next_dial_ms = now_ms + self.hedge_ms().max(reach_ms + reach_ms / 2);
        }
    }

    /// Closes a knock that has ended, and begins one that is due. A server that is suspect anyway needs none.
    fn knock_if_due(&mut self, now_ms: u64) {
        let open = (self.current.as_ref()).and_then(|it| it.knocks.socket(now_ms));
        if let Some(socket) = self.knock.take_if(|it| Some(*it) != open) {
            self.outputs.push_back(Output::Close { socket });
        }
        if let Some((_, round_trip_ms)) = self.knock_due().filter(|it| it.0 <= now_ms)
            && let Some(server) = self.server()
        {
            count!("knocks");
            let socket = self.dial(now_ms, server).socket;
            self.knock = Some(socket);
            let round_trip_ms = round_trip_ms.max(self.slowness.reach_ms(now_ms));
            (self.current.iter_mut()).for_each(|it| it.knocks.begin(now_ms, socket, round_trip_ms));
        }
    }

    fn knock_due(&self) -> Option<(u64, u64)> {
        let due = self.current.as_ref()?.knock_due();
        due.filter(|(at_ms, round_trip_ms)| at_ms + prompt_ms(*round_trip_ms) < self.suspect_ms())
    }

    /// How long the attempt that has just begun runs alone, unless it reaches its server.
    fn hedge_ms(&self) -> u64 {
        let could_be_a_zone = self.unreached <= (self.servers as u32 / 2).min(SLOW_DIALS.1);
        match self.unreached {
            _ if !could_be_a_zone => HEDGE.ms(self.hedge_doublings()),
            1 => HEDGE.first_ms,
            _ => SWEEP_MS,
        }
    }

    /// The oldest attempt stays, in case the line is only long.
    fn make_room_for_attempt(&mut self) {
        if self.attempts.len() >= OPEN_ATTEMPTS
            && let Some(place) = (self.attempts.iter().skip(1)).position(|it| !it.has_reached())
        {
            let dropped = self.attempts.remove(1 + place);
            let socket = Some(dropped.socket).filter(|_| !dropped.is_given_up);
            (self.outputs).extend(socket.map(|socket| Output::Close { socket }));
        }
    }

    /// The earliest time for the next attempt.
    fn dial_ms(&self) -> u64 {
        let enough = (self.servers as u32).clamp(SLOW_DIALS.0 + 1, SLOW_DIALS.1 + 1) - 1;
        if let Some(more) = self.slow_dials.checked_sub(enough)
            && self.standby().is_some()
        {
            return (self.next_dial_ms).max(self.dialled_ms + ALL_SLOW.ms(more));
        }
        match self.is_awaited || self.current.is_some() {
            true => self.next_dial_ms,
            false => self.next_dial_ms.max(self.patient_ms),
        }
    }

    /// The round trip to a server that was reached and may yet answer, and since when it is awaited.
    fn standby(&self) -> Option<(u64, u64)> {
        match &self.current {
            Some(it) => Some((it.nearest_ms?, self.suspect_ms().max(it.began_ms))),
            None => (self.hopeful_attempts()).find_map(|it| Some((it.reach_ms()?, it.began_ms))),
        }
    }

    /// The server in use was only slow, so it is given longer next time.
    fn call_off_alarm(&mut self, now_ms: u64) {
        if !self.attempts.is_empty() {
            count!("dials_wasted.old_server_spoke", self.attempts.len());
            self.budget.spend(now_ms);
            self.drop_attempts();
        }
    }

    fn hedge_doublings(&self) -> u32 {
        let others = self.hopeful_attempts().count().saturating_sub(1);
        self.budget.doublings() + 2 * others as u32
    }

    /// The open attempts, but for those that a server may put off while someone waits.
    fn hopeful_attempts(&self) -> impl Iterator<Item = &Attempt> {
        (self.attempts.iter()).filter(|it| !(it.is_patient && self.is_awaited))
    }

    pub(crate) fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// When [`Link::watch`] next has something to do.
    pub(crate) fn deadline_ms(&self) -> Option<u64> {
        let dial_ms = self
            .candidate()
            .map(|_| self.suspect_ms().max(self.dial_ms()));
        let next_ms = |it: &Attempt| it.give_up_ms().unwrap_or(u64::MAX).min(it.ends_ms());
        let give_up_ms = self.attempts.iter().map(next_ms).min();
        let ping_ms = self.current.as_ref().and_then(Current::ping_due_ms);
        let scout_ms = (self.scouting.as_ref()).map(|it| it.due_ms(self.late_until_ms()));
        let knock_ms = self.knock_due().map(|(at_ms, _)| at_ms);
        let all = [dial_ms, give_up_ms, ping_ms, scout_ms, knock_ms]
            .into_iter()
            .flatten();
        all.filter(|&at_ms| at_ms < u64::MAX).min()
    }

    /// From when another server is wanted, if nothing changes.
    fn suspect_ms(&self) -> u64 {
        match &self.current {
            Some(it) => it.suspect_ms(self.budget.doublings(), self.moves, self.servers > 1),
            None if self.wanted => 0,
            None => u64::MAX,
        }
    }

    /// The next server that is not being tried. The one in use counts only if it is the only one,
    /// or is silent: then the fault may lie with the path, and not with the server.
    fn candidate(&self) -> Option<usize> {
        let spared = self.current.as_ref();
        let spared = spared.filter(|it| self.servers > 1 && !it.is_pinged);
        let order =
            (0..self.servers).map(|step| (self.next_server + step * self.stride) % self.servers);
        let mut free = order.filter(|&server| {
            spared.is_none_or(|it| it.server != server)
                && self.hopeful_attempts().all(|it| it.server != server)
        });
        let mut untried = free.clone().filter(|it| !self.tried.contains(it));
        let near = self.pool.first_of(untried.clone(), self.tried.len());
        near.or_else(|| untried.next()).or_else(|| free.next())
    }

    fn count_dial(&self) {
        match &self.current {
            _ if !self.attempts.is_empty() => count!("dials.beside_a_slow_dial"),
            None if self.failures == 0 => count!("dials.first"),
            None => count!("dials.after_a_failure"),
            Some(it) if it.faulty || it.cut_off => count!("dials.faulty"),
            Some(it) if it.is_pinged => count!("dials.silent"),
            Some(_) => count!("dials.stalled"),
        }
    }

    fn dial(&mut self, now_ms: u64, server: usize) -> Attempt {
        self.sockets += 1;
        let socket = Socket(self.sockets);
        self.outputs.push_back(Output::Dial { socket, server });
        Attempt::new(now_ms, socket, server, !self.is_awaited)
    }

    fn drop_advice(&mut self) {
        if let Some(Attempt { socket, .. }) = self.advised.take() {
            self.outputs.push_back(Output::Close { socket });
        }
    }

    fn drop_attempts(&mut self) {
        self.tried.clear();
        self.slowness.end_wait();
        let open = self.attempts.drain(..).filter(|it| !it.is_given_up);
        let sockets = open.map(|attempt| attempt.socket);
        self.outputs
            .extend(sockets.map(|socket| Output::Close { socket }));
    }
}

/// A step that comes to each of so many servers before it comes to any again.
fn draw_stride(servers: usize, rng: &mut SmallRng) -> usize {
    let visits_all =
        |stride: &usize| (1..servers).all(|steps| !(steps * stride).is_multiple_of(servers));
    (1..servers).filter(visits_all).choose(rng).unwrap_or(1)
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    fn in_order(servers: usize, seed: u64) -> (Link, SmallRng) {
        let mut rng = SmallRng::seed_from_u64(seed);
        (Link::new(servers, Some(0), &mut rng), rng)
    }

    #[test]
    fn a_lost_servers_clients_spread_over_the_others() {
        let mut moves = [[0; 3]; 3];
        for seed in 0..600 {
            let mut rng = SmallRng::seed_from_u64(seed);
            let mut link = Link::new(3, None, &mut rng);
            link.start();
            let [from, to] = [0, 10_000].map(|now_ms| {
                link.watch(now_ms, Owed::Nothing, true, &mut rng);
                let socket = Socket(link.sockets);
                let server = link.greeted(now_ms, socket).unwrap();
                link.closed(now_ms + 6_000, socket, &mut rng);
                server
            });
            moves[from][to] += 1;
        }
        for (from, to) in (0..9).map(|it| (it / 3, it % 3)) {
            let expected = if from == to { 0..=0 } else { 70..=130 };
            assert!(expected.contains(&moves[from][to]), "{moves:?}");
        }
    }

    #[test]
    fn a_pool_is_tried_first_and_left_when_all_of_it_is_dead() {
        for seed in 0..100 {
            let mut rng = SmallRng::seed_from_u64(seed);
            let mut link = Link::new(24, None, &mut rng);
            link.prefer(Vec::from_iter(8..16));
            link.start();
            let mut dialled = Vec::new();
            for now_ms in (0..2_000).step_by(10) {
                link.watch(now_ms, Owed::Nothing, true, &mut rng);
                while let Some(output) = link.poll_output() {
                    if let Output::Dial { socket, server } = output {
                        dialled.push((8..16).contains(&server));
                        link.closed(now_ms, socket, &mut rng);
                    }
                }
            }
            assert!(dialled.starts_with(&[true; 3]) && dialled[..9].contains(&false));
        }
    }

    #[test]
    fn a_silent_zone_of_a_long_list_is_not_tried_from_end_to_end() {
        let (servers, zone) = (30, 0..10);
        let dials_in_zone = |seed| {
            let (mut link, mut rng) = in_order(servers, seed);
            link.start();
            let dialled = (0..).filter_map(|step| {
                link.watch(step * HEDGE.first_ms, Owed::Nothing, true, &mut rng);
                std::iter::from_fn(|| link.poll_output()).find_map(|output| match output {
                    Output::Dial { server, .. } => Some(server),
                    _ => None,
                })
            });
            dialled.take_while(|server| zone.contains(server)).count()
        };
        assert!((0..100).map(dials_in_zone).sum::<usize>() < 200);
    }

    /// A link with as much patience as trouble can give it, whose server has said that the host is late.
    fn troubled(servers: usize, seed: u64) -> (Link, SmallRng) {
        let (mut link, mut rng) = in_order(servers, seed);
        link.start();
        link.watch(0, Owed::Nothing, true, &mut rng);
        link.reached(40, Socket(1));
        link.greeted(80, Socket(1));
        for now_ms in 100..TROUBLED_MS {
            link.watch(now_ms, Owed::Progress, true, &mut rng);
            link.heard(now_ms);
            link.late(now_ms);
            link.was_busy(now_ms);
        }
        link.progressed(TROUBLED_MS);
        link.outputs.clear();
        (link, rng)
    }

    const TROUBLED_MS: u64 = 10_000;

    /// How long a troubled client with a live edit takes to move, if its own server falls silent, and only the
    /// machines that are `there` accept connections. Also gives how often it knocked.
    fn move_ms(servers: usize, seed: u64, there: impl Fn(usize) -> bool) -> (u64, usize) {
        let ((mut link, mut rng), mut knocks) = (troubled(servers, seed), 0);
        let has_moved = |waited_ms: &u64| {
            let now_ms = TROUBLED_MS + waited_ms;
            link.watch(now_ms, Owed::Progress, true, &mut rng);
            while let Some(output) = link.poll_output() {
                if let Output::Dial { socket, server } = output {
                    knocks += usize::from(link.is_knock(socket));
                    if there(server) {
                        link.reached(now_ms, socket);
                    }
                    if there(server) && server != 0 {
                        link.greeted(now_ms, socket);
                    }
                }
            }
            link.server() != Some(0)
        };
        ((0..).step_by(10).find(has_moved).unwrap(), knocks)
    }

    #[test]
    fn a_troubled_client_leaves_a_lost_zone_within_two_seconds() {
        for (servers, seed) in [3, 12, 30]
            .into_iter()
            .flat_map(|it| (0..40).map(move |n| (it, n)))
        {
            let (waited_ms, _) = move_ms(servers, seed, |server| server % 3 != 0);
            assert!(waited_ms < 1_800, "{servers}, seed {seed}: {waited_ms}");
        }
    }

    #[test]
    fn a_troubled_client_stays_patient_with_a_machine_that_answers_its_few_knocks() {
        let (waited_ms, knocks) = move_ms(12, 1, |_| true);
        assert!(waited_ms > 10_000 && knocks < 8, "{waited_ms}, {knocks}");
    }

    #[test]
    fn a_first_dial_finds_a_way_past_a_lost_zone_within_a_second() {
        for seed in 0..2_000 {
            let (mut link, mut rng) = in_order(12, seed);
            link.start();
            let is_found = (0..1_000).step_by(50).any(|now_ms| {
                link.watch(now_ms, Owed::Nothing, true, &mut rng);
                std::iter::from_fn(|| link.poll_output())
                    .any(|it| matches!(it, Output::Dial { server, .. } if server % 3 != 0))
            });
            assert!(is_found, "seed {seed}");
        }
    }

    #[test]
    fn the_one_working_server_is_found_among_frozen_and_dead_ones() {
        for seed in 0..200 {
            let (mut link, mut rng) = in_order(7, seed);
            link.start();
            let is_found = (0..15_000).step_by(20).any(|now_ms| {
                link.watch(now_ms, Owed::Nothing, true, &mut rng);
                while let Some(output) = link.poll_output() {
                    match output {
                        Output::Dial { server: 6, .. } => return true,
                        Output::Dial { socket, server } if server < 3 => {
                            link.reached(now_ms, socket)
                        }
                        Output::Dial { socket, .. } => _ = link.closed(now_ms, socket, &mut rng),
                        _ => {}
                    }
                }
                false
            });
            assert!(is_found, "seed {seed}");
        }
    }

    #[test]
    fn a_full_network_gets_one_handshake_from_a_client_that_waits() {
        const REACH_MS: u64 = 1_500;
        let (mut link, mut rng) = in_order(3, 1);
        link.start();
        let (mut dialled, mut handshakes) = (Vec::new(), 0);
        for now_ms in (0..10_000).step_by(10) {
            link.watch(now_ms, Owed::Nothing, true, &mut rng);
            while let Some(output) = link.poll_output() {
                match output {
                    Output::Dial { socket, .. } => dialled.push((socket, now_ms + REACH_MS)),
                    Output::Close { socket } => dialled.retain(|it| it.0 != socket),
                    Output::Send { .. } => {}
                }
            }
            if let Some((socket, _)) = dialled.iter().find(|it| it.1 == now_ms) {
                link.reached(now_ms, *socket);
                handshakes += 1;
            }
        }
        assert_eq!(handshakes, 1);
    }

    #[test]
    fn a_client_to_which_every_server_is_silent_dials_rarely() {
        let (mut link, mut rng) = in_order(3, 1);
        link.start();
        link.watch(0, Owed::Nothing, true, &mut rng);
        link.reached(40, Socket(1));
        link.greeted(80, Socket(1));
        for now_ms in (100..30_000).step_by(10) {
            link.watch(now_ms, Owed::Progress, true, &mut rng);
            assert!(now_ms != 1_000 || link.sockets == 3 && link.is_silent());
        }
        assert!((4..=6).contains(&link.sockets), "{}", link.sockets);
    }

    #[test]
    fn a_stall_that_every_server_shares_soon_moves_nobody() {
        let (mut link, mut rng) = in_order(8, 1);
        link.start();
        for now_ms in (0..300_000).step_by(50) {
            link.watch(now_ms, Owed::Progress, true, &mut rng);
            link.greeted(now_ms, Socket(link.sockets));
            link.heard(now_ms);
            if now_ms % 8_000 == 0 {
                link.progressed(now_ms);
            }
        }
        assert!(link.sockets < 10, "{}", link.sockets);
    }

    #[test]
    fn a_long_list_that_is_all_silent_is_dialled_ever_less_often() {
        let (mut link, mut rng) = in_order(30, 1);
        link.start();
        for now_ms in (0..60_000).step_by(100) {
            link.watch(now_ms, Owed::Nothing, true, &mut rng);
            assert!(link.attempts.len() <= 5, "at {now_ms}");
        }
        assert!(link.sockets > 10);
    }
}
