//! How slow the servers have shown themselves to be, so that the client does not dial again for that.
//!
//! A machine that does not accept a connection promptly is taken to be gone, and one that does not greet to be frozen.
//! A full relay is late with both, and every further dial makes it later. So a machine is given as long as one that
//! was there has lately needed, and the dials beside an ungreeted attempt become half as frequent with each one.

/// No machine is allowed longer than this to accept a connection, since a lost zone must still be left.
const REACH_MS: u64 = 1_500;
/// What a slow machine has taught is halved in this long.
const HALF_LIFE_MS: u64 = 15_000;
/// The longest pause between dials, while some server has accepted an attempt and none has said hello.
const GREETING_MS: u64 = 25_000;

#[derive(Default)]
pub(super) struct Slowness {
    /// The longest that a machine has lately taken to show itself, and when it did.
    reach: (u64, u64),
    /// When the first attempt began that was accepted, since a server last said hello.
    ungreeted_ms: Option<u64>,
}

impl Slowness {
    /// A machine that was there took this long to show it.
    pub(super) fn note_reach(&mut self, now_ms: u64, span_ms: u64) {
        let span_ms = span_ms.min(REACH_MS);
        if span_ms >= self.reach_ms(now_ms) {
            self.reach = (span_ms, now_ms);
        }
    }

    /// How long a machine that is there may take to accept a connection.
    pub(super) fn reach_ms(&self, now_ms: u64) -> u64 {
        let (span_ms, at_ms) = self.reach;
        span_ms >> (now_ms.saturating_sub(at_ms) / HALF_LIFE_MS).min(63)
    }

    /// An attempt that `began_ms` was accepted. Gives the least time for which it runs alone.
    pub(super) fn note_accepted(&mut self, began_ms: u64) -> u64 {
        let first_ms = *self.ungreeted_ms.get_or_insert(began_ms);
        began_ms.saturating_sub(first_ms).min(GREETING_MS)
    }

    /// Whether greetings have taken so long that an attempt which begins now needs the longest time for its own.
    pub(super) fn are_greetings_late(&self, now_ms: u64) -> bool {
        (self.ungreeted_ms).is_some_and(|it| now_ms - it >= GREETING_MS / 2)
    }

    /// No attempt waits for a greeting any more.
    pub(super) fn end_wait(&mut self) {
        self.ungreeted_ms = None;
    }
}
