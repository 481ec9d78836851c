//! The live readers that are not sampled, of which one worker has thousands.
//!
//! Each is a real [`Client`](hearth_client::Client) with a socket and a TLS session of its own, so
//! it dials, probes, moves and asks for bodies as any other does. Only the way in is cheaper:
//!
//! - One task walks all the sockets in rounds, so the work does not grow with the number of sends.
//!   A busy socket is read only in [some of them](turns).
//! - A frame is [verified](copies) once in each worker. Other readers compare their bytes with that.
//! - Frames that follow each other reach the client [as one](inbox), without their entries.

mod copies;
mod inbox;
mod line;
mod readiness;
mod skimmer;
#[cfg(test)]
mod tests;
mod tls;
mod turns;
mod upward;
mod websocket;

use std::cell::RefCell;
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use rustls::ClientConfig;
use slab::Slab;
use tokio::time::{Instant, MissedTickBehavior};

use self::copies::Copies;
pub(super) use self::copies::Subject;
use self::line::Line;
pub(super) use self::skimmer::Skimmer;
use self::turns::Rate;
use self::upward::Upward;

/// How often the sockets are read, if the worker keeps up.
const ROUND: Duration = Duration::from_millis(10);

/// The clients have their turn after this many lines.
const STRIDE: usize = 32;

/// The most that a line gives in one round.
const READ_BYTES: usize = 512 << 10;

/// More than a process may have descriptors.
const MOST_LINES: usize = 1 << 16;

/// The sockets of one worker's unsampled readers.
pub(super) struct Crowd {
    poll: Poll,
    events: Events,
    lines: Slab<Line>,
    /// The places of the lines that have something to read.
    this_round: Vec<usize>,
    next_round: Vec<usize>,
    /// How many rounds have begun.
    rounds: usize,
    copies: Copies,
    tls: Option<Arc<ClientConfig>>,
    upward: Upward,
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
            this_round: Vec::new(),
            next_round: Vec::new(),
            rounds: 0,
            events: Events::with_capacity(MOST_LINES),
            lines: Slab::new(),
            copies: Copies::default(),
            tls,
            upward: Upward::start()?,
            buffer: vec![0; READ_BYTES],
        }));
        let walked = Rc::downgrade(&crowd);
        tokio::task::spawn_local(async move {
            let mut rounds = tokio::time::interval(ROUND);
            rounds.set_missed_tick_behavior(MissedTickBehavior::Delay);
            while let (due, Some(crowd)) = (rounds.tick().await, walked.upgrade()) {
                crowd.borrow_mut().begin_round();
                while crowd.borrow_mut().walk_on() {
                    tokio::task::yield_now().await;
                }
                tell_lag(due.elapsed());
            }
        });
        Ok(crowd)
    }

    fn begin_round(&mut self) {
        match self.poll.poll(&mut self.events, Some(Duration::ZERO)) {
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            polled => polled.expect("its arguments are sound"),
        }
        for event in &self.events {
            let line = &mut self.lines[event.token().0];
            line.is_closing |= event.is_read_closed() || event.is_error();
            self.next_round.push(event.token().0);
        }
        let now = Instant::now();
        self.rounds += 1;
        for (place, line) in &self.lines {
            if line.turns.is_due(self.rounds + place, now) {
                self.next_round.push(place);
            }
        }
        std::mem::swap(&mut self.this_round, &mut self.next_round);
        self.this_round.sort_unstable();
        self.this_round.dedup();
    }

    /// Reads the next few lines of this round, unless none is left. Each is read only once, so a
    /// worker that cannot keep up falls behind on all of them alike.
    fn walk_on(&mut self) -> bool {
        let left = self.this_round.len();
        for _ in 0..STRIDE {
            self.this_round
                .pop()
                .into_iter()
                .for_each(|place| self.read(place));
        }
        left > 0
    }

    fn read(&mut self, place: usize) {
        let Some(line) = self.lines.get_mut(place) else {
            return;
        };
        let (has_more, now) = line.read(&mut self.buffer, &mut self.copies);
        if has_more {
            self.next_round.push(place);
        }
        let (poll, stream) = (
            self.poll.registry(),
            &mut SourceFd(&line.wire.stream.as_raw_fd()),
        );
        let changed = match line.turns.was_read(now) {
            Some(Rate::Busy) => poll.deregister(stream),
            Some(Rate::Quiet) => poll.register(stream, Token(place), Interest::READABLE),
            None => Ok(()),
        };
        changed.expect("a line is registered just while it is quiet");
    }

    /// Its socket may stay open for a moment, while something is written to it.
    fn remove(&mut self, place: usize) {
        let wire = self.lines.remove(place).wire;
        // A busy line is not registered.
        _ = (self.poll.registry()).deregister(&mut SourceFd(&wire.stream.as_raw_fd()));
    }

    /// Returns the line's place.
    fn add(&mut self, line: Line) -> io::Result<usize> {
        let token = Token(self.lines.vacant_key());
        (self.poll.registry()).register(
            &mut SourceFd(&line.wire.stream.as_raw_fd()),
            token,
            Interest::READABLE,
        )?;
        Ok(self.lines.insert(line))
    }
}
