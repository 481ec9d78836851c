//! When to try another server, because the one in use says that it cannot serve some group.
//!
//! Progress in other groups counts for nothing here. It may be that no server can serve that group,
//! so the tries become rare for as long as servers go on saying so.

use hearth_core::backoff::Backoff;
use rand::{Rng, rngs::SmallRng};

/// The most time between two tries. The least is half of that.
const PAUSE: Backoff = Backoff::new(1_000, 60_000);
/// This many tries come before the pause grows. A broken link has two ends.
const FREE_TRIES: u32 = 1;
/// The tries are forgotten once no server has said so for this long. Anything that waits is sent
/// again sooner.
const CALM_MS: u64 = 15_000;

#[derive(Default)]
pub(super) struct Escape {
    /// When a server last said so.
    told_ms: u64,
    tries: u32,
    next_ms: u64,
    /// The server that was tried last.
    tried: Option<usize>,
}

impl Escape {
    /// Takes the word of the server `in_use`. Returns the one to try, if it is time.
    ///
    /// Every address has its turn, also the one in use, since it may stand for several servers.
    pub(super) fn told(
        &mut self,
        now_ms: u64,
        in_use: usize,
        servers: usize,
        rng: &mut SmallRng,
    ) -> Option<usize> {
        if now_ms >= self.told_ms + CALM_MS {
            *self = Self::default();
        }
        self.told_ms = now_ms;
        if now_ms < self.next_ms {
            return None;
        }
        let pause_ms = PAUSE.ms(self.tries.saturating_sub(FREE_TRIES));
        self.next_ms = now_ms + rng.random_range(pause_ms / 2..=pause_ms);
        self.tries = self.tries.saturating_add(1);
        let next = match self.tried {
            Some(tried) if servers <= super::FEW_SERVERS => tried + 1,
            // A node's clients must not all go to its neighbour.
            _ if servers > super::FEW_SERVERS => in_use + rng.random_range(1..servers),
            _ => in_use + 1,
        };
        Some(*self.tried.insert(next % servers))
    }
}
