//! How many bytes may be on their way to the server.
//!
//! A socket takes megabytes at once, and so may a modem or proxy, so neither says what has arrived.
//! A pong does: the server has read all that was sent before its ping. So a ping *marks* every
//! quarter of the window, and the delay of its pong sets the window to what the link carries in a
//! round trip and [`QUEUE_MS`]. The same pongs are the signs of life during a long upload.

use std::collections::VecDeque;

use hearth_core::wire::Beat;

/// How long bytes may queue on the way, beyond the round trip.
const QUEUE_MS: u64 = 400;
/// The window on a link of which nothing is known: under a second at 128 kbit/s.
const FIRST_BYTES: usize = 10 << 10;
const LEAST_BYTES: usize = 4 << 10;
/// The window grows to at most this multiple of what was seen to arrive, so twice as fast as TCP's.
const GROWTH: usize = 4;
/// Bytes too few for a mark are taken to have left after this long, so a quiet client sends none.
const TRICKLE_MS: u64 = 250;
/// What was measured is forgotten after this long.
const FORGET_MS: u64 = 60_000;
/// The round trip is measured as sending begins, unless it was this lately.
const KNOWN_MS: u64 = 500;
/// At the least window, the round trip is measured again this often. It may be what has grown.
const REMEASURE_MS: u64 = 5_000;
/// Marks have tokens from here on, which the link's own pings never reach.
const FIRST_TOKEN: u64 = 1 << 52;

/// A ping that has no pong yet.
struct Mark {
    token: u64,
    sent_ms: u64,
    /// The bytes between the mark before and this one.
    bytes: usize,
    /// All that was on its way when it was sent. With none, it measures the round trip.
    ahead_bytes: usize,
}

pub(super) struct Window {
    bytes: usize,
    marks: VecDeque<Mark>,
    token: u64,
    /// What was sent and is not known to have arrived.
    flight_bytes: usize,
    /// The end of that, which no mark follows yet, and when it began.
    unmarked: (usize, u64),
    /// The delay of a pong that queues behind nothing. It includes that of a busy server.
    round_trip_ms: u64,
    round_trip_at_ms: u64,
    /// When the last pong came.
    measured_ms: u64,
}

impl Window {
    pub(super) fn new() -> Self {
        Self {
            bytes: FIRST_BYTES,
            marks: VecDeque::new(),
            token: FIRST_TOKEN,
            flight_bytes: 0,
            unmarked: (0, 0),
            round_trip_ms: 0,
            round_trip_at_ms: 0,
            measured_ms: 0,
        }
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    /// How much goes between two marks.
    pub(super) fn stretch_bytes(&self) -> usize {
        self.bytes / 4
    }

    /// Whether a pong is due.
    pub(super) fn is_waiting(&self) -> bool {
        !self.marks.is_empty()
    }

    /// Whether the next pong must wait for other bytes to arrive.
    pub(super) fn is_behind_bytes(&self) -> bool {
        self.marks.front().is_some_and(|it| it.ahead_bytes > 0)
    }

    /// Whether more may be sent. If not, a pong is due.
    pub(super) fn is_open(&self, now_ms: u64) -> bool {
        let drains = self.bytes == LEAST_BYTES && now_ms >= self.round_trip_at_ms + REMEASURE_MS;
        !self.is_waiting() || self.flight_bytes < self.bytes && !drains
    }

    /// Counts a message. Returns the pings to send before it and after it.
    pub(super) fn sent(&mut self, now_ms: u64, bytes: usize) -> [Option<Beat>; 2] {
        let is_idle = !self.is_waiting();
        if is_idle && now_ms >= self.unmarked.1 + TRICKLE_MS {
            (self.flight_bytes, self.unmarked.0) = (0, 0);
        }
        if is_idle && now_ms >= self.measured_ms + FORGET_MS {
            self.bytes = self.bytes.min(FIRST_BYTES);
        }
        if self.unmarked.0 == 0 {
            self.unmarked.1 = now_ms;
        }
        self.flight_bytes += bytes;
        self.unmarked.0 += bytes;
        if self.unmarked.0 < self.stretch_bytes() {
            return [None, None];
        }
        let is_known = self.token > FIRST_TOKEN && now_ms < self.round_trip_at_ms + KNOWN_MS;
        let before = (is_idle && !is_known).then(|| self.mark(now_ms, 0, 0));
        let stretch_bytes = std::mem::take(&mut self.unmarked.0);
        let after = self.mark(now_ms, stretch_bytes, self.flight_bytes);
        [before, Some(after)]
    }

    fn mark(&mut self, sent_ms: u64, bytes: usize, ahead_bytes: usize) -> Beat {
        self.token += 1;
        let token = self.token;
        self.marks.push_back(Mark {
            token,
            sent_ms,
            bytes,
            ahead_bytes,
        });
        Beat { token }
    }

    /// Returns when the newest bytes that are now known to have arrived were sent.
    pub(super) fn ponged(&mut self, now_ms: u64, token: u64) -> Option<u64> {
        let mut sent_ms = None;
        while let Some(mark) = self.marks.pop_front_if(|mark| mark.token <= token) {
            sent_ms = Some(mark.sent_ms);
            self.flight_bytes -= mark.bytes;
            let last_ms = std::mem::replace(&mut self.measured_ms, now_ms);
            let delay_ms = (now_ms - mark.sent_ms).max(1);
            if mark.ahead_bytes == 0 {
                (self.round_trip_ms, self.round_trip_at_ms) = (delay_ms, now_ms);
                continue;
            }
            self.round_trip_ms = self.round_trip_ms.min(delay_ms);
            let allowed_ms = self.round_trip_ms + QUEUE_MS;
            let queued_ms = delay_ms - self.round_trip_ms;
            let (bytes, took_ms) = match queued_ms < QUEUE_MS / 4 {
                // The link may be far from full, and only the gap between pongs shows its rate.
                true => (mark.bytes, queued_ms.min(now_ms - last_ms).max(1)),
                false => (mark.ahead_bytes, delay_ms),
            };
            let fitting_bytes = (bytes as u64 * allowed_ms / took_ms) as usize;
            self.bytes = match delay_ms <= allowed_ms {
                true => (self.bytes).max(fitting_bytes.min(mark.ahead_bytes * GROWTH)),
                false => self.bytes.min(fitting_bytes).max(LEAST_BYTES),
            };
        }
        sent_ms
    }
}
