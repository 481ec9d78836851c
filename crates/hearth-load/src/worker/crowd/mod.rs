//! The live readers that are not sampled, of which one worker has thousands.
//!
//! Each is a real [`Client`](hearth_client::Client) with a socket and a TLS session of its own, so
//! it dials, probes, moves and asks for bodies as any other does. Only the way in is cheaper:
//!
//! - One task walks all the sockets in rounds, so the work does not grow with the number of sends.
//! - A frame is [verified](copies) once in each worker. Other readers compare their bytes with that.
//! - Frames that follow each other reach the client [as one](inbox), without their entries.

mod copies;
mod inbox;
mod line;
mod skimmer;
#[cfg(test)]
mod tests;
mod tls;
mod websocket;

use std::cell::RefCell;
use std::io::{self, ErrorKind};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use mio::{Events, Interest, Poll, Token};
use rustls::ClientConfig;
use slab::Slab;
use tokio::time::{Instant, MissedTickBehavior};

use self::copies::Copies;
pub(super) use self::copies::Subject;
use self::line::Line;
pub(super) use self::skimmer::Skimmer;

/// How often the sockets are read, if the worker keeps up.
const ROUND: Duration = Duration::from_millis(10);

/// The most that one call reads.
const READ_BYTES: usize = 128 << 10;

/// More than a process may have descriptors.
const MOST_LINES: usize = 1 << 16;

/// The sockets of one worker's unsampled readers.
pub(super) struct Crowd {
    poll: Poll,
    ready: Events,
    lines: Slab<Line>,
    copies: Copies,
    tls: Option<Arc<ClientConfig>>,
    /// All lines are read through this one, which so stays in the processor's cache.
    buffer: Vec<u8>,
}

impl Crowd {
    /// Starts the rounds. `tell_lag` is given how long after its time each one ended.
    pub(super) fn start(
        tls: Option<Arc<ClientConfig>>,
        tell_lag: impl Fn(Duration) + 'static,
    ) -> io::Result<Rc<RefCell<Self>>> {
        let crowd = Rc::new(RefCell::new(Self {
            poll: Poll::new()?,
            ready: Events::with_capacity(MOST_LINES),
            lines: Slab::new(),
            copies: Copies::default(),
            tls,
            buffer: vec![0; READ_BYTES],
        }));
        let walked = Rc::downgrade(&crowd);
        tokio::task::spawn_local(async move {
            let mut rounds = tokio::time::interval(ROUND);
            rounds.set_missed_tick_behavior(MissedTickBehavior::Delay);
            while let (due, Some(crowd)) = (rounds.tick().await, walked.upgrade()) {
                crowd.borrow_mut().walk();
                // The clients that were woken are part of the round.
                tokio::task::yield_now().await;
                tell_lag(due.elapsed());
            }
        });
        Ok(crowd)
    }

    fn walk(&mut self) {
        match self.poll.poll(&mut self.ready, Some(Duration::ZERO)) {
            Err(error) if error.kind() == ErrorKind::Interrupted => return,
            polled => polled.expect("its arguments are sound"),
        }
        for event in &self.ready {
            let is_closing = event.is_read_closed() || event.is_error();
            let (line, now) = (&mut self.lines[event.token().0], Instant::now());
            line.read(&mut self.buffer, is_closing, &mut self.copies, now);
        }
    }

    /// Returns the line's place.
    fn add(&mut self, mut line: Line) -> io::Result<usize> {
        let token = Token(self.lines.vacant_key());
        (self.poll.registry()).register(&mut line.stream, token, Interest::READABLE)?;
        Ok(self.lines.insert(line))
    }
}
