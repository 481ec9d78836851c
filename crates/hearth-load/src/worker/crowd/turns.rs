//! In which rounds a line is read.
//!
//! A read costs about the same whatever it brings. A quiet line is read whenever the system says that
//! it has something. A busy one always has, so it is read in every fourth round, and otherwise only
//! when its client is [about to speak](super::readiness) or awaits an answer.

use std::time::Duration;

use tokio::time::Instant;

/// A busy line is read once in this many rounds.
const ROUNDS_APART: usize = 4;
/// A line is busy once this many reads in a row have brought something, with no pause between them.
const BUSY_AFTER: u8 = 16;
const PAUSE: Duration = Duration::from_millis(100);
/// How long after a message its answer is looked for.
const ANSWER_WAIT: Duration = Duration::from_millis(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Rate {
    Quiet,
    Busy,
}

pub(super) struct Turns {
    rate: Rate,
    /// When a read last brought something, and how many in a row had by then.
    streak: (Instant, u8),
    /// Until when an answer is looked for.
    awaited: Instant,
}

impl Turns {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            rate: Rate::Quiet,
            streak: (now, 0),
            awaited: now,
        }
    }

    pub(super) fn got_bytes(&mut self, now: Instant) {
        let (last, reads) = self.streak;
        // A busy line's pause was its worker's own, and to read it more often would put that further behind.
        let goes_on = now < last + PAUSE || self.rate == Rate::Busy;
        let reads = if goes_on { reads } else { 0 };
        self.streak = (now, reads.saturating_add(1));
    }

    pub(super) fn will_send(&mut self, at: Instant) {
        self.awaited = at + ANSWER_WAIT;
    }

    /// The line has been read. Gives its rate, if that is a new one.
    pub(super) fn was_read(&mut self, now: Instant) -> Option<Rate> {
        let rate = match self.streak {
            (last, BUSY_AFTER..) if now < last + PAUSE => Rate::Busy,
            _ => Rate::Quiet,
        };
        (std::mem::replace(&mut self.rate, rate) != rate).then_some(rate)
    }

    /// Whether it is busy, and is to be read in this round.
    pub(super) fn is_due(&self, round: usize, now: Instant) -> bool {
        self.rate == Rate::Busy && (round.is_multiple_of(ROUNDS_APART) || now < self.awaited)
    }
}

#[cfg(test)]
mod tests {
    use super::super::ROUND;
    use super::*;

    #[test]
    fn a_busy_line_is_read_seldom_but_always_while_an_answer_is_awaited() {
        let now = Instant::now();
        let mut turns = Turns::new(now);
        let due = |turns: &Turns| {
            Vec::from_iter((0..12).filter(|&it| turns.is_due(it as usize, now + it * ROUND)))
        };
        (0..BUSY_AFTER).for_each(|_| turns.got_bytes(now));
        assert!(due(&turns).is_empty() && turns.was_read(now) == Some(Rate::Busy));
        assert_eq!(due(&turns), [0, 4, 8]);
        turns.will_send(now);
        assert_eq!(due(&turns), [0, 1, 2, 3, 4, 5, 8]);
        turns.got_bytes(now + 2 * PAUSE);
        assert_eq!(turns.was_read(now + 2 * PAUSE), None);
        assert_eq!(turns.was_read(now + 3 * PAUSE), Some(Rate::Quiet));
    }
}
