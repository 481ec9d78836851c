//! A client's WebSocket, which a [walker](crate::feed) may write to between the connection's own calls.
//!
//! Both queue whole messages on the one socket, so those leave in the order that they were queued.
//!
//! After a walker's send has left whole, no layer holds anything unsent. Until the connection's next call, walkers then
//! take a [`Shortcut`] past the WebSocket and TLS, whose memory is cold for each of thousands of readers.

#[cfg(test)]
mod tests;

use std::io::IoSlice;
use std::os::fd::{BorrowedFd, RawFd};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use futures_util::{Sink, SinkExt, Stream, StreamExt};
use parking_lot::{Mutex, MutexGuard};
use socket2::SockRef;
use tokio_websockets::{Error, Message};

use super::Parcel;
use super::places::Place;
use super::sealing::Loan;

/// The most that takes the shortcut. A reader whose socket is full has a copy of its own of what is left, as in TLS.
const SHORTCUT_BYTES: usize = 64 << 10;

type AnySocket = dyn Sink<Message, Error = Error> + Send + Unpin;

/// Its first fields are all that the shortcut touches.
#[repr(C)]
struct Shared<W: ?Sized> {
    shortcut: Option<Shortcut>,
    /// That of the TCP socket beneath `socket`, if it is a client's.
    place: Option<Arc<Place>>,
    /// Whether the last flush left something unsent, or failed.
    is_full: bool,
    socket: W,
}

struct Shortcut {
    key: Loan,
    descriptor: RawFd,
    written_bytes: usize,
}

/// The connection's own handle on its socket.
pub(super) struct Socket<W>(Arc<Mutex<Shared<W>>>);

/// Another thread's handle on it. The socket stays open while there is one.
#[derive(Clone)]
pub struct Outlet(Arc<Mutex<Shared<AnySocket>>>);

impl<W: Sink<Message, Error = Error> + Send + Unpin + 'static> Socket<W> {
    /// `socket` must own the TCP socket that `place` was taken for.
    pub(super) fn new(socket: W, place: Option<Arc<Place>>) -> Self {
        let shortcut = None;
        Self(Arc::new(Mutex::new(Shared {
            shortcut,
            place,
            is_full: false,
            socket,
        })))
    }

    pub(super) fn outlet(&self) -> Outlet {
        Outlet(self.0.clone())
    }
}

impl<W> Socket<W> {
    fn hold(&self) -> MutexGuard<'_, Shared<W>> {
        let mut shared = self.0.lock();
        shared.end_shortcut();
        shared
    }
}

/// Sends parcels to one socket after another.
#[derive(Default)]
pub(crate) struct Courier {
    records: Vec<Vec<u8>>,
    /// What it has sent by shortcuts.
    sent_bytes: usize,
}

impl Courier {
    /// Sends `parcel` in one write, and says whether the socket took all. If not, the caller must wake the
    /// connection, which sends the rest or finds the error.
    pub(crate) fn send(&mut self, outlet: &Outlet, parcel: &Parcel) -> bool {
        let shared = &mut *outlet.0.lock();
        self.records.clear();
        let Some(shortcut) = shared.shortcut.as_mut() else {
            return shared.send(parcel);
        };
        if parcel.size_bytes() > SHORTCUT_BYTES
            || (shortcut.key.seal(parcel.framed(), &mut self.records)).is_none()
        {
            return shared.send(parcel);
        }
        let written_bytes = shortcut.write(&self.records);
        self.sent_bytes += written_bytes;
        if written_bytes == self.records.iter().map(Vec::len).sum::<usize>() {
            return true;
        }
        shared.end_shortcut();
        shared.is_full = true;
        if let Some(place) = &shared.place {
            *place.unsent.lock() = self.records.concat().split_off(written_bytes).into();
        }
        false
    }
}

impl Drop for Courier {
    fn drop(&mut self) {
        hearth_client::count!("bytes_sent.to_clients", self.sent_bytes);
    }
}

impl Shortcut {
    /// Gives how many of their bytes the socket took. Its connection meets any error again.
    #[expect(
        unsafe_code,
        reason = "the socket lies beneath layers that do not show it"
    )]
    fn write(&mut self, records: &[Vec<u8>]) -> usize {
        // SAFETY: this lies beside the WebSocket that owns the descriptor, and is dropped before it.
        let socket = unsafe { BorrowedFd::borrow_raw(self.descriptor) };
        let socket = SockRef::from(&socket);
        let written = match records {
            [record] => socket.send(record),
            _ => socket.send_vectored(&Vec::from_iter(records.iter().map(|it| IoSlice::new(it)))),
        };
        let written_bytes = written.unwrap_or(0);
        self.written_bytes += written_bytes;
        written_bytes
    }
}

impl<W: ?Sized> Shared<W> {
    fn end_shortcut(&mut self) {
        if let Some((shortcut, place)) = self.shortcut.take().zip(self.place.as_ref()) {
            place.traffic.wrote(shortcut.written_bytes);
        }
    }
}

impl<W: Sink<Message, Error = Error> + Unpin + ?Sized> Shared<W> {
    fn flush(&mut self, cx: &mut Context) -> Poll<Result<(), Error>> {
        let flushed = self.socket.poll_flush_unpin(cx);
        self.is_full = !matches!(flushed, Poll::Ready(Ok(())));
        flushed
    }
}

impl Shared<AnySocket> {
    /// Sends `parcel` through all the layers, and opens the shortcut if they are then empty.
    fn send(&mut self, parcel: &Parcel) -> bool {
        self.end_shortcut();
        let key = Loan::after(|| {
            // This fails only on a socket that is closing, which its connection knows.
            let queued = (parcel.messages().iter())
                .try_for_each(|it| self.socket.start_send_unpin(Message::binary(it.clone())));
            // The connection may be waiting for room, and a flush from here would take its waker's place.
            if !self.is_full {
                _ = self.flush(&mut Context::from_waker(Waker::noop()));
            }
            !self.is_full && queued.is_ok()
        });
        let descriptor = self.place.as_ref().and_then(|it| *it.descriptor.lock());
        self.shortcut = key.zip(descriptor).map(|(key, descriptor)| Shortcut {
            key,
            descriptor,
            written_bytes: 0,
        });
        !self.is_full
    }
}

impl<W: Stream + Unpin> Stream for Socket<W> {
    type Item = W::Item;

    fn poll_next(self: Pin<&mut Self>, cx: &mut Context) -> Poll<Option<W::Item>> {
        self.hold().socket.poll_next_unpin(cx)
    }
}

impl<W: Sink<Message, Error = Error> + Unpin> Sink<Message> for Socket<W> {
    type Error = Error;

    fn poll_ready(self: Pin<&mut Self>, cx: &mut Context) -> Poll<Result<(), Error>> {
        self.poll_flush(cx)
    }

    fn start_send(self: Pin<&mut Self>, message: Message) -> Result<(), Error> {
        self.hold().socket.start_send_unpin(message)
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<Result<(), Error>> {
        self.hold().flush(cx)
    }

    fn poll_close(self: Pin<&mut Self>, cx: &mut Context) -> Poll<Result<(), Error>> {
        self.hold().socket.poll_close_unpin(cx)
    }
}
