//! The bytes on their way from a crowd to its servers.
//!
//! A thread of its own writes them when they are due, as a network would while the worker waits for a core.
//! A server takes a probe that comes late for a reader who is behind.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind, Write};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Weak};
use std::time::Duration;

use mio::net::TcpStream;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::ROUND;
use crate::worker::system::Slice;

/// A line's socket, and what is to be written to it, and when.
pub(super) struct Wire {
    pub(super) stream: TcpStream,
    outgoing: Mutex<VecDeque<(Instant, Vec<u8>)>>,
}

impl Wire {
    pub(super) fn new(stream: TcpStream) -> Arc<Self> {
        let outgoing = Mutex::default();
        Arc::new(Self { stream, outgoing })
    }

    /// Writes what is due, and returns when more is.
    fn flush(&self, now: Instant) -> Option<Instant> {
        let mut outgoing = self.outgoing.lock();
        while let Some((due, bytes)) = outgoing.front_mut() {
            if *due > now {
                return Some(*due);
            }
            match (&self.stream).write(bytes) {
                Ok(length) if length == bytes.len() => _ = outgoing.pop_front(),
                Ok(length) => _ = bytes.drain(..length),
                Err(error) if error.kind() == ErrorKind::WouldBlock => *due = now + ROUND,
                // Reading finds that out too, after whatever the server said last.
                Err(_) => outgoing.clear(),
            }
        }
        None
    }
}

/// A handle on the thread, which ends with the last one.
#[derive(Clone)]
pub(super) struct Upward(Sender<(Instant, Weak<Wire>)>);

impl Upward {
    pub(super) fn start() -> io::Result<Self> {
        let (sender, receiver) = mpsc::channel();
        let thread = std::thread::Builder::new().name("upward".into());
        thread.spawn(move || write_when_due(&receiver))?;
        Ok(Self(sender))
    }

    /// Has `bytes` written at `due`, and after all that `wire` was given before.
    pub(super) fn send(&self, wire: &Arc<Wire>, due: Instant, bytes: Vec<u8>) {
        if bytes.is_empty() {
            return;
        }
        let mut outgoing = wire.outgoing.lock();
        outgoing.push_back((due, bytes));
        if outgoing.len() == 1 {
            (self.0.send((due, Arc::downgrade(wire)))).expect("the thread outlives its handles");
        }
    }
}

fn write_when_due(wires: &Receiver<(Instant, Weak<Wire>)>) {
    Slice::Helper.take();
    let (mut waiting, mut count) = (BTreeMap::<(Instant, u64), Weak<Wire>>::new(), 0);
    loop {
        let (now, first) = (Instant::now(), waiting.first_entry());
        let next = match first {
            Some(first) if first.key().0 <= now => {
                let wire = first.remove();
                let due = wire.upgrade().and_then(|it| it.flush(now));
                due.map(|due| (due, wire))
            }
            _ => match wires.recv_timeout(first.map_or(Duration::MAX, |it| it.key().0 - now)) {
                Err(RecvTimeoutError::Disconnected) => return,
                received => received.ok(),
            },
        };
        count += 1;
        waiting.extend(next.map(|(due, wire)| ((due, count), wire)));
    }
}
