//! Gives clients' links a real delay and a limited speed.
//!
//! One task tends all of a worker's links. It looks at their sockets every few milliseconds, and the system
//! says when their bytes came. So a delay begins on arrival however busy the worker is, and no server pays
//! for waking a client, as none would across a network. See `journal/tool-delays.md`.

mod link;
mod system;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use mio::{Events, Interest, Token};
use parking_lot::Mutex;
use slab::Slab;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::Instant;

use self::link::Link;
pub(super) use self::link::Throttle;
use self::system::Alarm;
pub(super) use self::system::set_window;

/// The longest between two looks at the sockets. Bytes that come between the same two looks all get the later time.
const LOOK: Duration = Duration::from_millis(2);
/// The shortest sleep. Nothing is handed on early, and the tool's own timers make nothing later than this.
const TICK: Duration = Duration::from_micros(200);
/// The most that one system call reads.
const READ_BYTES: usize = 256 << 10;
/// The most sockets that one look hears of.
const EVENTS: usize = 1024;

/// All the delayed links of one thread.
#[derive(Clone, Default)]
pub(super) struct Transit(Arc<Mutex<Option<Links>>>);

/// They exist, with their task, while there is any.
struct Links {
    poll: mio::Poll,
    links: Slab<Link>,
    /// When each link next has something due, by its place. To tend one needlessly does no harm.
    due: BinaryHeap<Reverse<(Instant, usize)>>,
    /// Short enough that whatever a link is given falls due after the next look.
    look: Duration,
    buffer: Vec<u8>,
}

/// A client's end of a link.
pub(super) struct Delayed {
    transit: Transit,
    place: usize,
}

impl Transit {
    /// Delays both directions of `socket`, and throttles what it receives.
    pub(super) fn add(
        &self,
        socket: tokio::net::TcpStream,
        one_way: Duration,
        throttle: Option<Throttle>,
    ) -> io::Result<Delayed> {
        let mut link = Link::new(socket, one_way, throttle)?;
        let mut links = self.0.lock();
        let links = match &mut *links {
            Some(links) => links,
            none => {
                let (poll, alarm) = (mio::Poll::new()?, Alarm::new()?);
                tokio::spawn(self.clone().run(alarm));
                none.insert(Links {
                    poll,
                    links: Slab::new(),
                    due: BinaryHeap::new(),
                    look: LOOK,
                    buffer: vec![0; READ_BYTES],
                })
            }
        };
        if !one_way.is_zero() {
            links.look = links.look.min(one_way / 2);
        }
        let (token, both) = (
            Token(links.links.vacant_key()),
            Interest::READABLE | Interest::WRITABLE,
        );
        (links.poll.registry()).register(&mut link.socket, token, both)?;
        let (transit, place) = (self.clone(), links.links.insert(link));
        Ok(Delayed { transit, place })
    }

    async fn run(self, mut alarm: Alarm) {
        let mut events = Events::with_capacity(EVENTS);
        while let Some(wait) = self.tend(&mut events) {
            alarm.sleep(wait).await;
        }
    }

    /// Does all that is due. Gives the time until more may be, unless no link is left.
    fn tend(&self, events: &mut Events) -> Option<Duration> {
        let mut all = self.0.lock();
        all.take_if(|it| it.links.is_empty());
        let links = all.as_mut()?;
        match links.poll.poll(events, Some(Duration::ZERO)) {
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            polled => polled.expect("its arguments are sound"),
        }
        for event in &*events {
            links.links[event.token().0].note(event);
            links.tend(event.token().0);
        }
        let now = Instant::now();
        while let Some(&Reverse((due, place))) = links.due.peek() {
            if due > now {
                break;
            }
            links.due.pop();
            links.tend(place);
        }
        let next = links.due.peek().map(|it| it.0.0 - Instant::now());
        Some(match events.iter().count() {
            EVENTS => TICK,
            _ => next.unwrap_or(LOOK).min(links.look).max(TICK),
        })
    }
}

impl Links {
    fn tend(&mut self, place: usize) {
        let Some(link) = self.links.get_mut(place) else {
            return;
        };
        link.receive(&mut self.buffer, |due| self.due.push(Reverse((due, place))));
        link.hand_on();
        if link.is_over() {
            self.links.remove(place);
        }
    }
}

impl Delayed {
    /// Gives `work` the links, of which this one is there until it has been dropped.
    fn with<T>(&self, work: impl FnOnce(&mut Links, usize) -> T) -> T {
        let mut links = self.transit.0.lock();
        work(links.as_mut().expect("it has a link"), self.place)
    }

    /// Has the socket closed for writing once all before that has been sent.
    fn end(&self) {
        self.with(|links, place| {
            let due = links.links[place].end();
            links.due.extend(due.map(|due| Reverse((due, place))));
        });
    }
}

impl Drop for Delayed {
    fn drop(&mut self) {
        self.end();
        self.with(|links, place| {
            links.links[place].abandon();
            links.tend(place);
        });
    }
}

impl AsyncRead for Delayed {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.with(|links, place| {
            let link = &mut links.links[place];
            let read = link.poll_read(cx, into);
            // That may have made room in its window.
            link.receive(&mut links.buffer, |due| {
                links.due.push(Reverse((due, place)));
            });
            read.map(Ok)
        })
    }
}

impl AsyncWrite for Delayed {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.with(|links, place| {
            let due = std::task::ready!(links.links[place].poll_write(cx, bytes))?;
            links.due.push(Reverse((due, place)));
            Poll::Ready(Ok(bytes.len()))
        })
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.end();
        Poll::Ready(Ok(()))
    }
}
