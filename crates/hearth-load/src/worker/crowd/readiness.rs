//! When a reader's client may act on a deadline.
//!
//! A probe says how far its reader is, and servers hold backlog back for readers who are behind. A reader on a machine
//! of its own has all that has reached it. So the client's clock stands just short of its deadline until its sockets
//! were read one delay ago, and not much more. If the worker was kept from its core meanwhile, they are read again.
//! That puts a probe off. It shortens no delay, and the probe says only what the client has checked.

use std::time::Duration;

use tokio::time::Instant;

/// How much older than one delay the last read may be.
const PUNCTUAL: Duration = Duration::from_millis(8);
/// A worker that is not punctual once in this long is behind, and its probes may say so.
const MOST_PUT_OFF: Duration = Duration::from_millis(300);

/// What to do about a deadline.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Next {
    /// Ask again at this time.
    Wait(Instant),
    /// Read the sockets now, and ask again.
    Read,
    Act,
}

/// When the sockets were read for the deadline, if they have been.
#[derive(Default)]
pub(super) struct Readiness(Option<Instant>);

impl Readiness {
    pub(super) fn next(&mut self, deadline: Instant, one_way: Duration, now: Instant) -> Next {
        if let Some(ready) = self.0.map(|read| read + one_way) {
            if now < ready.max(deadline) && deadline <= ready + PUNCTUAL {
                return Next::Wait(ready.max(deadline));
            }
            self.0 = None;
            if now >= deadline && (now <= ready + PUNCTUAL || now >= deadline + MOST_PUT_OFF) {
                return Next::Act;
            }
        }
        if now + one_way < deadline {
            return Next::Wait(deadline - one_way);
        }
        self.0 = Some(now);
        Next::Read
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_acts_one_delay_after_a_read_and_a_stall_costs_another_read_but_not_for_ever() {
        let (start, mut readiness) = (Instant::now(), Readiness::default());
        let at = |ms| start + Duration::from_millis(ms);
        let mut next = |deadline, now| readiness.next(at(deadline), at(20) - start, at(now));
        assert_eq!(
            [next(100, 0), next(100, 80)],
            [Next::Wait(at(80)), Next::Read]
        );
        assert_eq!(
            [next(100, 80), next(100, 101)],
            [Next::Wait(at(100)), Next::Act]
        );
        assert_eq!([next(200, 180), next(200, 250)], [Next::Read, Next::Read]);
        assert_eq!(
            [next(200, 250), next(200, 270)],
            [Next::Wait(at(270)), Next::Act]
        );
        assert_eq!(
            [next(300, 280), next(300, 500), next(300, 700)],
            [Next::Read, Next::Read, Next::Act]
        );
        // The deadline has moved away.
        assert_eq!(
            [next(800, 780), next(900, 800)],
            [Next::Read, Next::Wait(at(880))]
        );
    }
}
