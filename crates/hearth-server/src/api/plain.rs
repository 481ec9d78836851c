//! A client's socket with no TLS on it, to which a filed message is sent without a copy.
//!
//! Such a message goes round the WebSocket's own queue, and only when that is empty. Whatever the
//! socket does not take at once is written before any other byte, so messages never interleave.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::buf::Chain;
use bytes::{Buf, Bytes};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use super::intake::Metered;
use super::outgoing::Filed;

pub(super) struct Plain {
    tcp: Metered,
    /// What came with the HTTP request, after its head.
    unread: Bytes,
    /// The rest of a filed message's header and payload.
    unsent: Option<Box<Chain<Bytes, Bytes>>>,
}

impl Plain {
    pub(super) fn new(tcp: Metered, unread: &[u8]) -> Self {
        Self {
            tcp,
            unread: Bytes::copy_from_slice(unread),
            unsent: None,
        }
    }

    /// Sends a message. All that was written before must have been flushed.
    pub(super) fn send_filed(&mut self, filed: &Filed, payload: &Bytes) {
        assert!(self.unsent.is_none(), "the last message was flushed");
        let size_bytes = filed.header.len() + payload.len();
        // If this fails, writing the rest in the usual way either works or says why not.
        let sent_bytes = send_file(&self.tcp.tcp, filed, size_bytes).unwrap_or(0);
        hearth_client::count!("bytes_sent.to_clients", sent_bytes);
        if sent_bytes < size_bytes {
            let mut rest = filed.header.clone().chain(payload.clone());
            rest.advance(sent_bytes);
            self.unsent = Some(rest.into());
        }
    }

    fn poll_unsent(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        while let Some(rest) = &mut self.unsent {
            match ready!(Pin::new(&mut self.tcp).poll_write(cx, rest.chunk()))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                count if count == rest.remaining() => self.unsent = None,
                count => rest.advance(count),
            }
        }
        Poll::Ready(Ok(()))
    }
}

#[cfg(target_os = "linux")]
fn send_file(to: &TcpStream, filed: &Filed, size_bytes: usize) -> Option<usize> {
    rustix::fs::sendfile(to, &filed.file, Some(&mut 0), size_bytes).ok()
}

#[cfg(not(target_os = "linux"))]
fn send_file(_: &TcpStream, Filed { file: _, .. }: &Filed, _: usize) -> Option<usize> {
    None
}

impl AsyncRead for Plain {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if self.unread.is_empty() {
            return Pin::new(&mut self.tcp).poll_read(cx, buffer);
        }
        let count = self.unread.len().min(buffer.remaining());
        buffer.put_slice(&self.unread.split_to(count));
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Plain {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_unsent(cx))?;
        Pin::new(&mut self.tcp).poll_write_vectored(cx, parts)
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
