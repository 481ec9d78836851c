//! Long reads beneath TLS, which itself asks a socket for 4 KiB at a time.

use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};

/// The most that one system call reads.
const READ_BYTES: usize = 64 << 10;

/// A stream that is read ahead. Unlike tokio's `BufReader` it keeps no buffer once that is empty, so
/// an idle connection takes no memory, and the next read is given memory that is still in the cache.
pub(super) struct Buffered<S> {
    stream: S,
    unread: BytesMut,
}

impl<S> Buffered<S> {
    pub(super) fn new(stream: S) -> Self {
        let unread = BytesMut::new();
        Self { stream, unread }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Buffered<S> {
    #[expect(clippy::indexing_slicing, reason = "the count is at most its length")]
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let mut unread = std::mem::take(&mut self.unread);
        if unread.is_empty() {
            unread.reserve(READ_BYTES);
            ready!(pin!(self.stream.read_buf(&mut unread)).poll(cx))?;
        }
        let count = unread.len().min(buffer.remaining());
        buffer.put_slice(&unread[..count]);
        if count < unread.len() {
            unread.advance(count);
            self.unread = unread;
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Buffered<S> {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn short_reads_share_a_long_one_and_leave_no_buffer() {
        let sent = Vec::from_iter((0..READ_BYTES + 5000).map(|at| (at % 251) as u8));
        let (mut stream, mut got) = (Buffered::new(&sent[..]), vec![0; 4096]);
        stream.read_exact(&mut got).await.unwrap();
        assert_eq!(stream.stream.len(), 5000);
        stream.read_to_end(&mut got).await.unwrap();
        assert_eq!((got, stream.unread.capacity()), (sent, 0));
    }
}
