//! The rule of silence, on a socket.

use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, timeout_at};

use super::Flow;

/// The [`Flow`] of one line, on tokio's clock. Clones share it.
#[derive(Clone)]
pub struct Ear {
    origin: Instant,
    /// With the bytes that [`Ear::take_bytes`] has yet to give.
    flow: Arc<Mutex<(Flow, usize)>>,
}

impl Default for Ear {
    fn default() -> Self {
        Self {
            origin: Instant::now(),
            flow: Arc::default(),
        }
    }
}

impl Ear {
    /// `stream`, whose reads this hears. It belongs below TLS, which holds back up to 16 KiB.
    pub fn on<S>(&self, stream: S) -> Heard<S> {
        let ear = self.clone();
        Heard { stream, ear }
    }

    /// See [`Flow::arriving`].
    pub fn arriving(&self, bytes: usize) {
        let (flow, untaken) = &mut *self.flow.lock();
        flow.arriving(self.now_ms(), bytes);
        *untaken = untaken.saturating_add(bytes);
    }

    /// Whether a message has begun to arrive, and has not ended.
    pub fn is_amid(&self) -> bool {
        self.flow.lock().0.is_amid()
    }

    /// See [`Flow::rest`]. Whoever knows where messages end calls it after each.
    pub fn rest(&self) {
        self.flow.lock().0.rest();
    }

    /// The bytes that have come since this was last asked.
    pub fn take_bytes(&self) -> usize {
        std::mem::take(&mut self.flow.lock().1)
    }

    /// Waits for `work`, or fails with [`io::ErrorKind::TimedOut`] once the line is silent.
    pub async fn within<T>(
        &self,
        patience: Duration,
        work: impl Future<Output = T>,
    ) -> io::Result<T> {
        let (since_ms, patience_ms) = (self.now_ms(), patience.as_millis() as u64);
        let (mut work, mut ends_ms) = (pin!(work), since_ms + patience_ms);
        loop {
            let end = self.origin + Duration::from_millis(ends_ms);
            let timed_out = match timeout_at(end, &mut work).await {
                Ok(done) => return Ok(done),
                Err(elapsed) => elapsed,
            };
            ends_ms = self.flow.lock().0.ends_ms(since_ms, patience_ms);
            if ends_ms <= self.now_ms() {
                return Err(timed_out.into());
            }
        }
    }

    fn now_ms(&self) -> u64 {
        self.origin.elapsed().as_millis() as u64
    }
}

/// A stream with an [`Ear`] on it.
pub struct Heard<S> {
    stream: S,
    ear: Ear,
}

impl<S: AsyncRead + Unpin> AsyncRead for Heard<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(cx, buffer))?;
        self.ear.arriving(buffer.filled().len() - before);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Heard<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(cx, parts)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
