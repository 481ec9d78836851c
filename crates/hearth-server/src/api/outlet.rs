//! A client's WebSocket, which a [walker](crate::feed) may write to between the connection's own calls.
//!
//! Both queue whole messages on the one socket, so those leave in the order that they were queued.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use futures_util::{Sink, SinkExt, Stream, StreamExt};
use parking_lot::{Mutex, MutexGuard};
use tokio_websockets::{Error, Message};

use super::Outgoing;

type AnySocket = dyn Sink<Message, Error = Error> + Send + Unpin;

struct Shared<W: ?Sized> {
    /// Whether the last flush left something unsent, or failed.
    is_full: bool,
    socket: W,
}

/// The connection's own handle on its socket.
pub(super) struct Socket<W>(Arc<Mutex<Shared<W>>>);

/// Another thread's handle on it. The socket stays open while there is one.
#[derive(Clone)]
pub struct Outlet(Arc<Mutex<Shared<AnySocket>>>);

/// An outlet that nobody else is using.
pub(crate) struct Held<'a>(MutexGuard<'a, Shared<AnySocket>>);

impl<W: Sink<Message, Error = Error> + Send + Unpin + 'static> Socket<W> {
    pub(super) fn new(socket: W) -> Self {
        let is_full = false;
        Self(Arc::new(Mutex::new(Shared { is_full, socket })))
    }

    pub(super) fn outlet(&self) -> Outlet {
        Outlet(self.0.clone())
    }
}

impl Outlet {
    /// Takes the socket, unless its connection is in a call to it.
    pub(crate) fn try_hold(&self) -> Option<Held<'_>> {
        self.0.try_lock().map(Held)
    }
}

impl Held<'_> {
    pub(crate) fn is_full(&self) -> bool {
        self.0.is_full
    }

    /// Sends `messages` in one write. If the socket is full after that, the caller must wake the
    /// connection, which sends the rest or finds the error.
    pub(crate) fn send(&mut self, messages: impl Iterator<Item = Outgoing>) {
        for message in messages {
            // This fails only on a socket that is closing, which its connection knows.
            (self
                .0
                .socket
                .start_send_unpin(Message::binary(message.bytes)))
            .ok();
        }
        _ = self.0.flush(&mut Context::from_waker(Waker::noop()));
    }
}

impl<W: Sink<Message, Error = Error> + Unpin + ?Sized> Shared<W> {
    fn flush(&mut self, cx: &mut Context) -> Poll<Result<(), Error>> {
        let flushed = self.socket.poll_flush_unpin(cx);
        self.is_full = !matches!(flushed, Poll::Ready(Ok(())));
        flushed
    }
}

impl<W: Stream + Unpin> Stream for Socket<W> {
    type Item = W::Item;

    fn poll_next(self: Pin<&mut Self>, cx: &mut Context) -> Poll<Option<W::Item>> {
        self.0.lock().socket.poll_next_unpin(cx)
    }
}

impl<W: Sink<Message, Error = Error> + Unpin> Sink<Message> for Socket<W> {
    type Error = Error;

    fn poll_ready(self: Pin<&mut Self>, cx: &mut Context) -> Poll<Result<(), Error>> {
        self.poll_flush(cx)
    }

    fn start_send(self: Pin<&mut Self>, message: Message) -> Result<(), Error> {
        self.0.lock().socket.start_send_unpin(message)
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<Result<(), Error>> {
        self.0.lock().flush(cx)
    }

    fn poll_close(self: Pin<&mut Self>, cx: &mut Context) -> Poll<Result<(), Error>> {
        self.0.lock().socket.poll_close_unpin(cx)
    }
}
