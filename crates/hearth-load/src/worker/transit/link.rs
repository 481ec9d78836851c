//! One socket, with the bytes that are on their way to it and from it.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Write};
use std::net::Shutdown;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::{Buf, Bytes};
use mio::event::Event;
use mio::net::TcpStream;
use tokio::io::ReadBuf;
use tokio::time::Instant;

use super::system::{self, WINDOW_BYTES};

/// Bounds the bytes on their way to the server, as a TCP window does.
const UPWARD_BYTES: usize = 6 << 20;

/// A slow link takes this much time's worth of bytes from its socket at once.
const THROTTLE_STEP: Duration = Duration::from_millis(20);

/// A limit on a link's speed towards the client.
#[derive(Debug, Clone)]
pub(in crate::worker) struct Throttle {
    pub(in crate::worker) bytes_per_second: f64,
    /// When the limit ends. It begins when this is set.
    pub(in crate::worker) until: Arc<OnceLock<Instant>>,
}

impl Throttle {
    fn speed(&self, now: Instant) -> Option<f64> {
        (now < *self.until.get()?).then_some(self.bytes_per_second)
    }
}

/// One direction of a link.
#[derive(Default)]
struct Way {
    /// Each with the time when it is due. An empty one marks the end.
    chunks: VecDeque<(Instant, Bytes)>,
    bytes: usize,
    /// Whether it takes no more.
    has_ended: bool,
    /// The client, if it waits for this direction.
    waker: Option<Waker>,
}

impl Way {
    fn push(&mut self, due: Instant, bytes: &[u8]) {
        (self.bytes, self.has_ended) = (self.bytes + bytes.len(), bytes.is_empty());
        self.chunks.push_back((due, Bytes::copy_from_slice(bytes)));
    }

    fn due(&self) -> Option<&[u8]> {
        let (due, chunk) = self.chunks.front()?;
        (*due <= Instant::now()).then_some(chunk)
    }

    /// Lets go of so many bytes of the first chunk, which must have them.
    fn advance(&mut self, count: usize) {
        self.bytes -= count;
        self.chunks.pop_front_if(|(_, chunk)| {
            chunk.advance(count);
            chunk.is_empty()
        });
    }

    fn wake(&mut self) {
        self.waker.take().into_iter().for_each(Waker::wake);
    }
}

pub(super) struct Link {
    pub(super) socket: TcpStream,
    one_way: Duration,
    throttle: Option<Throttle>,
    /// When it will have carried all that it has taken from the socket.
    busy_until: Instant,
    down: Way,
    up: Way,
    /// Whether the socket may have bytes, and may take some.
    is_readable: bool,
    is_writable: bool,
    /// Whether the server has closed it, so that it must be read to its end.
    is_closing: bool,
    /// Whether its client has gone.
    is_abandoned: bool,
}

impl Link {
    pub(super) fn new(
        socket: tokio::net::TcpStream,
        one_way: Duration,
        throttle: Option<Throttle>,
    ) -> io::Result<Self> {
        if throttle.is_none() {
            system::set_window(&socket);
        }
        system::stamp_arrivals(&socket)?;
        Ok(Self {
            socket: TcpStream::from_std(socket.into_std()?),
            one_way,
            throttle,
            busy_until: Instant::now(),
            down: Way::default(),
            up: Way::default(),
            is_readable: false,
            is_writable: true,
            is_closing: false,
            is_abandoned: false,
        })
    }

    pub(super) fn note(&mut self, event: &Event) {
        self.is_closing |= event.is_read_closed() || event.is_error();
        self.is_readable |= event.is_readable() || self.is_closing;
        self.is_writable |= event.is_writable() || self.is_closing;
    }

    /// Takes what the socket has and the link has room for, and tells `falls_due` when each piece does.
    pub(super) fn receive(&mut self, buffer: &mut [u8], mut falls_due: impl FnMut(Instant)) {
        while self.is_readable && !self.down.has_ended && self.down.bytes < WINDOW_BYTES {
            let now = Instant::now();
            let speed = self.throttle.as_ref().and_then(|it| it.speed(now));
            // Reading one round of delay ahead keeps a slow link full between wake-ups.
            if speed.is_some() && self.busy_until > now + self.one_way + THROTTLE_STEP {
                return;
            }
            let step = speed.map_or(f64::MAX, |it| it * THROTTLE_STEP.as_secs_f64());
            let room = (step as usize).clamp(1, buffer.len());
            let (length, age) = match system::receive(&self.socket, &mut buffer[..room]) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    self.is_readable = false;
                    return;
                }
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                // A failure ends the link like a close.
                received => received.unwrap_or_default(),
            };
            self.is_readable = length == room || self.is_closing;
            let now = Instant::now();
            self.busy_until = match speed {
                Some(speed) => {
                    self.busy_until.max(now) + Duration::from_secs_f64(length as f64 / speed)
                }
                None => self.busy_until.max(now - age.min(self.one_way)),
            };
            let due = self.busy_until + self.one_way;
            self.down.push(due, &buffer[..length]);
            falls_due(due);
        }
    }

    /// Writes what is due to the socket, and wakes the client if it can go on.
    pub(super) fn hand_on(&mut self) {
        while let Some(chunk) = self.up.due().filter(|_| self.is_writable) {
            let written = match chunk {
                [] => self.socket.shutdown(Shutdown::Write).map(|()| 0),
                _ => self.socket.write(chunk),
            };
            match written {
                Ok(count) => self.up.advance(count),
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_writable = false,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(_) => {
                    self.up.chunks.clear();
                    (self.up.bytes, self.up.has_ended) = (0, true);
                }
            }
        }
        if self.up.bytes < UPWARD_BYTES {
            self.up.wake();
        }
        if self.down.due().is_some() {
            self.down.wake();
        }
    }

    pub(super) fn poll_read(&mut self, cx: &Context<'_>, into: &mut ReadBuf<'_>) -> Poll<()> {
        let Some(chunk) = self.down.due() else {
            self.down.waker = Some(cx.waker().clone());
            return Poll::Pending;
        };
        let count = chunk.len().min(into.remaining());
        into.put_slice(&chunk[..count]);
        if count > 0 {
            self.down.advance(count);
        }
        Poll::Ready(())
    }

    /// Takes all of `bytes`, and gives the time when they fall due.
    pub(super) fn poll_write(
        &mut self,
        cx: &Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<Instant>> {
        if self.up.has_ended {
            return Poll::Ready(Err(ErrorKind::BrokenPipe.into()));
        }
        if self.up.bytes >= UPWARD_BYTES {
            self.up.waker = Some(cx.waker().clone());
            return Poll::Pending;
        }
        let due = Instant::now() + self.one_way;
        if !bytes.is_empty() {
            self.up.push(due, bytes);
            self.hand_on();
        }
        Poll::Ready(Ok(due))
    }

    /// Has the client send no more. Gives the time when the server is to learn of that, unless it is on its way.
    pub(super) fn end(&mut self) -> Option<Instant> {
        let due = (!self.up.has_ended).then(|| Instant::now() + self.one_way)?;
        self.up.push(due, &[]);
        Some(due)
    }

    pub(super) fn abandon(&mut self) {
        self.down = Way {
            has_ended: true,
            ..Way::default()
        };
        self.is_abandoned = true;
    }

    /// Whether its client has gone, and all that it sent has too.
    pub(super) fn is_over(&self) -> bool {
        self.is_abandoned && self.up.chunks.is_empty()
    }
}
