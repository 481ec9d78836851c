//! One attempt to connect.
//!
//! Reaching a server costs three small packets, and the handshake that follows some kilobytes. So an
//! attempt that the client could do without is given up unless it reaches its server promptly: if
//! it does not, the network is probably full, and a crowd's handshakes would keep it so.

use hearth_core::wire::Lagging;

use super::Socket;

/// How long an attempt may take: before it has reached its server, after, and if patient or late.
const ATTEMPT_MS: [u64; 3] = [10_000, 25_000, 55_000];
/// A server is reached promptly within this long, beyond two round trips.
const PROMPT_MS: u64 = 150;
/// This fraction of the time that the client has waited is added, so that any line will do in the end.
const WAITED_PART: u64 = 16;
/// The least time for which an attempt that was given up keeps its server from being dialled again.
const GIVEN_UP_MS: u64 = 2_000;

/// How long a server that is `round_trip_ms` away may take to be reached promptly.
pub(super) fn prompt_ms(round_trip_ms: u64) -> u64 {
    2 * round_trip_ms + PROMPT_MS
}

pub(super) struct Attempt {
    pub(super) socket: Socket,
    pub(super) server: usize,
    pub(super) began_ms: u64,
    /// When the server's machine accepted the connection.
    pub(super) reached_ms: Option<u64>,
    /// Whether nobody waited for it when it began, so that the server may put it off.
    pub(super) is_patient: bool,
    /// Whether other servers had already been [slow](super::slowness) to greet when it began.
    pub(super) is_late: bool,
    /// By when it must reach its server, if the client could do without it.
    prompt_ms: Option<u64>,
    /// Whether its socket was closed for that reason.
    pub(super) is_given_up: bool,
    /// The lag of the relay in use, if the attempt is only to find a quicker one.
    pub(super) to_outdo: Option<Lagging>,
    /// Whether it is only [scouting](super::scouting).
    pub(super) is_scout: bool,
}

impl Attempt {
    pub(super) fn new(now_ms: u64, socket: Socket, server: usize, is_patient: bool) -> Self {
        Self {
            socket,
            server,
            began_ms: now_ms,
            reached_ms: None,
            is_patient,
            is_late: false,
            prompt_ms: None,
            is_given_up: false,
            to_outdo: None,
            is_scout: false,
        }
    }

    /// Makes it a rival to a server that is `round_trip_ms` away, and has kept the client for `waited_ms`.
    pub(super) fn rival(&mut self, round_trip_ms: u64, waited_ms: u64) {
        let span_ms = prompt_ms(round_trip_ms) + waited_ms / WAITED_PART;
        self.prompt_ms = Some(self.began_ms + span_ms);
    }

    /// When it is to be given up, unless it reaches its server first.
    pub(super) fn give_up_ms(&self) -> Option<u64> {
        (self.prompt_ms).filter(|_| !self.has_reached() && !self.is_given_up)
    }

    /// When it has failed.
    #[expect(clippy::indexing_slicing, reason = "there are three stages")]
    pub(super) fn ends_ms(&self) -> u64 {
        let may_wait = self.is_patient || self.is_late;
        let stage = usize::from(self.has_reached()) * (1 + usize::from(may_wait));
        let prompt_ms = self.prompt_ms.map_or(0, |at_ms| at_ms - self.began_ms);
        self.began_ms
            + match self.is_given_up {
                true => (WAITED_PART / 2 * prompt_ms).clamp(GIVEN_UP_MS, ATTEMPT_MS[0]),
                false => ATTEMPT_MS[stage],
            }
    }

    pub(super) fn has_reached(&self) -> bool {
        self.reached_ms.is_some()
    }

    /// How long it took to reach its server, which is one round trip.
    pub(super) fn reach_ms(&self) -> Option<u64> {
        self.reached_ms.map(|at_ms| at_ms - self.began_ms)
    }

    /// How long its handshake took, less any time for which the server put it off.
    pub(super) fn handshake_ms(&self, now_ms: u64) -> u64 {
        let least_ms = self.reach_ms().filter(|_| self.is_patient);
        (now_ms - self.began_ms).min(least_ms.map_or(u64::MAX, |it| 3 * it))
    }
}
