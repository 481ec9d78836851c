//! The memory that a listener gives to messages which have begun to arrive.
//!
//! When it runs out, the connection whose message began first is closed. Making the newest wait
//! would let a few senders who never finish stop everyone's long messages, and senders who each
//! wait for the rest of their own would stop each other.

use std::collections::BTreeMap;
use std::io::{self, IoSlice};
use std::os::fd::{AsFd, AsRawFd};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Waker, ready};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::{Handle, Id};

use super::places::Place;

/// This much is about what any connection's buffer holds. It is not counted, so a short message
/// takes no shared lock, and is never the one to be dropped.
const FREE_BYTES: usize = 8 << 10;

pub(super) struct Intake {
    limit_bytes: usize,
    ledger: Mutex<Ledger>,
}

#[derive(Default)]
struct Ledger {
    /// Oldest first.
    holders: BTreeMap<u64, Holder>,
    bytes: usize,
    tickets: u64,
    evicted: u64,
}

struct Holder {
    bytes: usize,
    is_evicted: Arc<AtomicBool>,
    waker: Waker,
}

impl Intake {
    pub(super) fn new(limit_bytes: usize) -> Arc<Self> {
        let ledger = Mutex::default();
        Arc::new(Self {
            limit_bytes,
            ledger,
        })
    }

    /// The bytes that are held, and the connections that were closed so far.
    pub(super) fn totals(&self) -> (usize, u64) {
        let ledger = self.ledger.lock();
        (ledger.bytes, ledger.evicted)
    }

    /// Enters `holder` under its ticket, or under a new one, which it returns.
    fn hold(&self, ticket: Option<u64>, holder: Holder) -> u64 {
        let ledger = &mut *self.ledger.lock();
        ledger.tickets += 1;
        let ticket = ticket.unwrap_or(ledger.tickets);
        ledger.bytes += holder.bytes;
        ledger.bytes -= ledger
            .holders
            .insert(ticket, holder)
            .map_or(0, |old| old.bytes);
        while ledger.bytes > self.limit_bytes
            && let Some((_, oldest)) = ledger.holders.pop_first()
        {
            ledger.bytes -= oldest.bytes;
            ledger.evicted += u64::from(!oldest.is_evicted.swap(true, Relaxed));
            oldest.waker.wake();
        }
        ticket
    }

    fn release(&self, ticket: u64) {
        let ledger = &mut *self.ledger.lock();
        ledger.bytes -= ledger.holders.remove(&ticket).map_or(0, |old| old.bytes);
    }
}

/// What one connection has read of a message that is not yet whole.
pub(super) struct Meter {
    intake: Arc<Intake>,
    is_evicted: Arc<AtomicBool>,
    reading: Mutex<Reading>,
}

#[derive(Default)]
struct Reading {
    bytes: usize,
    last_read_bytes: usize,
    /// What has come in pieces of another message.
    pieces_bytes: usize,
    ticket: Option<u64>,
}

impl Meter {
    pub(super) fn new(intake: Arc<Intake>) -> Self {
        Self {
            intake,
            is_evicted: Arc::default(),
            reading: Mutex::default(),
        }
    }

    fn add(&self, read_bytes: usize, waker: &Waker) {
        let reading = &mut *self.reading.lock();
        reading.bytes += read_bytes;
        reading.last_read_bytes = read_bytes;
        self.book(reading, waker);
    }

    /// A message of this size is whole. What is left belongs to the next, and came with the last
    /// read, so headers and the like do not add up. A message that comes in pieces keeps its ticket.
    pub(super) fn finish(&self, size_bytes: usize, pieces_bytes: usize, waker: &Waker) {
        let reading = &mut *self.reading.lock();
        reading.bytes = reading
            .bytes
            .saturating_sub(size_bytes)
            .min(reading.last_read_bytes);
        reading.pieces_bytes = pieces_bytes;
        if let Some(ticket) = reading.ticket.take_if(|_| pieces_bytes <= FREE_BYTES) {
            self.intake.release(ticket);
        }
        self.book(reading, waker);
    }

    /// Another task reads the connection from now on, and is the one to wake if that is evicted.
    pub(super) fn pass_to(&self, waker: &Waker) {
        self.book(&mut self.reading.lock(), waker);
    }

    /// A request has been answered.
    pub(super) fn clear(&self) {
        self.finish(usize::MAX, 0, Waker::noop());
    }

    fn book(&self, reading: &mut Reading, waker: &Waker) {
        let bytes = reading.bytes + reading.pieces_bytes;
        if bytes > FREE_BYTES {
            let holder = Holder {
                bytes,
                is_evicted: self.is_evicted.clone(),
                waker: waker.clone(),
            };
            reading.ticket = Some(self.intake.hold(reading.ticket, holder));
        }
    }

    pub(super) fn check(&self) -> io::Result<()> {
        match self.is_evicted.load(Relaxed) {
            true => Err(io::Error::other(
                "its message was the oldest when memory ran out",
            )),
            false => Ok(()),
        }
    }
}

impl Drop for Meter {
    fn drop(&mut self) {
        self.clear();
    }
}

/// A client's socket, below TLS and HTTP, which counts what it reads and fails once it is evicted.
pub(super) struct Metered {
    pub(super) tcp: TcpStream,
    /// The threads that last read it.
    threads: Id,
    pub(super) place: Arc<Place>,
    /// Whether the last write went nowhere. The account is not troubled with others.
    is_blocked: bool,
    /// All that has been read, until TLS has its first message. TLS bounds that.
    pub(super) opening: Option<Vec<u8>>,
}

impl AsyncRead for Metered {
    #[expect(
        clippy::indexing_slicing,
        reason = "the bound was counted on the same list"
    )]
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.place.check()?;
        let threads = Handle::current().id();
        if std::mem::replace(&mut self.threads, threads) != threads {
            // If this fails, the old threads go on watching it.
            self.watch_here().ok();
        }
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.tcp).poll_read(cx, buffer))?;
        let read_bytes = buffer.filled().len() - before;
        if let Some(opening) = &mut self.opening {
            opening.extend_from_slice(&buffer.filled()[before..]);
        }
        self.place.meter.add(read_bytes, cx.waker());
        self.place.traffic.read(read_bytes);
        Poll::Ready(Ok(()))
    }
}

impl Metered {
    /// `place` must have been taken for `tcp`.
    pub(super) fn new(tcp: TcpStream, place: Arc<Place>) -> Self {
        *place.descriptor.lock() = Some(tcp.as_raw_fd());
        Self {
            tcp,
            threads: Handle::current().id(),
            place,
            is_blocked: false,
            opening: None,
        }
    }

    /// Has the current threads watch the socket, so that its bytes wait for no others.
    fn watch_here(&mut self) -> io::Result<()> {
        let copy = TcpStream::from_std(self.tcp.as_fd().try_clone_to_owned()?.into())?;
        *self.place.descriptor.lock() = Some(copy.as_raw_fd());
        self.tcp = copy;
        Ok(())
    }

    /// Sends what a walker has left.
    fn poll_unsent(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        loop {
            let mut unsent = self.place.unsent.lock();
            if unsent.is_empty() {
                return Poll::Ready(Ok(()));
            }
            let write = Pin::new(&mut self.tcp).poll_write(cx, &unsent);
            if let Poll::Ready(Ok(bytes)) = write {
                *unsent = unsent.slice(bytes..);
            }
            drop(unsent);
            ready!(self.watch(write, cx))?;
        }
    }

    fn watch(&mut self, write: Poll<io::Result<usize>>, cx: &Context) -> Poll<io::Result<usize>> {
        if let Poll::Ready(Ok(bytes)) = write {
            hearth_client::count!("bytes_sent.to_clients", bytes);
            self.place.traffic.wrote(bytes);
        }
        match std::mem::replace(&mut self.is_blocked, write.is_pending()) || self.is_blocked {
            true => self.place.account.watch(write, cx.waker()),
            false => write,
        }
    }
}

impl AsyncWrite for Metered {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_unsent(cx))?;
        let write = Pin::new(&mut self.tcp).poll_write(cx, bytes);
        self.watch(write, cx)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_unsent(cx))?;
        // One part goes by `send`, which skips the layer of files that `writev` passes through.
        let write = match parts {
            [bytes] => Pin::new(&mut self.tcp).poll_write(cx, bytes),
            _ => Pin::new(&mut self.tcp).poll_write_vectored(cx, parts),
        };
        self.watch(write, cx)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.poll_unsent(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.poll_unsent(cx))?;
        Pin::new(&mut self.tcp).poll_shutdown(cx)
    }
}
