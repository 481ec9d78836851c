//! Whether this process is failing a crowd's polls, probes or views.
//!
//! A client whose polls confirm nothing greets another server, and moves there. If the whole host is late, every
//! client would, and their moves would keep it late. So a server that is failing a crowd itself says so in its
//! greeting, and they stay where they are. The moves of fewer clients do no harm.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// So many failures within the span are a crowd's. A client whose polls get no answer sends one in about that time.
const CROWD: usize = 256;
const SPAN: Duration = Duration::from_secs(20);

/// When the latest failures were, oldest first.
#[derive(Default)]
pub(crate) struct Shortfall(Mutex<VecDeque<Instant>>);

impl Shortfall {
    /// A client has had no whole and timely answer for longer than one poll, or has waited as long for a head or a view.
    pub(crate) fn note(&self, now: Instant) {
        let mut failures = self.0.lock();
        if failures.len() == CROWD {
            failures.pop_front();
        }
        failures.push_back(now);
    }

    pub(crate) fn is_swamped(&self, now: Instant) -> bool {
        let failures = self.0.lock();
        failures.len() == CROWD && failures.front().is_some_and(|at| now - *at < SPAN)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_crowd_swamps_a_server_and_only_while_it_is_failed() {
        let (shortfall, now) = (Shortfall::default(), Instant::now());
        for _ in 0..CROWD {
            assert!(!shortfall.is_swamped(now));
            shortfall.note(now);
        }
        assert!(shortfall.is_swamped(now + SPAN / 2));
        shortfall.note(now + SPAN);
        assert!(!shortfall.is_swamped(now + SPAN));
    }
}
