//! Lets a client whose member is writing pass the relay's other clients.
//!
//! Every connection is a task, and tasks run in turn. On a relay that is short of cores one round of them takes
//! seconds, and a live edit would wait a round on its way in and another for its answer. So while that line is long,
//! a connection that sends a live edit moves to threads that the system runs first. Otherwise it stays, since
//! a move costs several system calls.

use std::time::Duration;

use tokio::runtime::Handle;
use tokio::time::Instant;

/// The line is long once this many tasks stand in it.
const LONG_LINE: usize = 64;
/// A connection goes back this long after it last had a live edit or its answer while the line was long.
const STAY: Duration = Duration::from_secs(10);

/// Where one connection belongs.
#[derive(Clone)]
pub(in crate::relay) struct Precedence {
    ordinary: Handle,
    first: Handle,
    /// Absent if it has never moved.
    until: Option<Instant>,
}

impl Precedence {
    pub(in crate::relay) fn new(ordinary: Handle, first: Handle) -> Self {
        Self {
            ordinary,
            first,
            until: None,
        }
    }

    /// A live edit has come, or the answer to one.
    pub(super) fn note_live_edit(&mut self) {
        if self.ordinary.metrics().global_queue_depth() >= LONG_LINE {
            hearth_client::count!("live_runs_past_the_line");
            self.until = Some(Instant::now() + STAY);
        }
    }

    /// Its threads, once it has ever moved.
    pub(super) fn threads(&self) -> Option<&Handle> {
        match Instant::now() < self.until? {
            true => Some(&self.first),
            false => Some(&self.ordinary),
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::runtime::Builder;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_writer_goes_first_only_past_a_long_line_and_only_for_a_while() {
        // Nothing drives it, so its tasks stay in line.
        let stalled = Builder::new_current_thread().build().unwrap();
        let (ordinary, first) = (stalled.handle().clone(), Handle::current());
        let mut precedence = Precedence::new(ordinary.clone(), first.clone());
        let place = |it: &Precedence| it.threads().map(Handle::id);
        precedence.note_live_edit();
        assert_eq!(place(&precedence), None);

        (0..LONG_LINE).for_each(|_| drop(ordinary.spawn(async {})));
        assert_eq!(place(&precedence), None);
        precedence.note_live_edit();
        assert_eq!(place(&precedence), Some(first.id()));
        tokio::time::advance(STAY).await;
        assert_eq!(place(&precedence), Some(ordinary.id()));
        stalled.shutdown_background();
    }
}
