//! Delays what a socket receives by leaving it in the socket until it is due.
//!
//! Only the time and size of each arrival are noted. Thousands of readers take gigabytes a second
//! between them, and carrying that through a queue of the tool's own would cost two more copies.
//! A task of its own notes them, so a delay begins when the bytes arrive, however busy their client is.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use futures_util::FutureExt;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, Interest, ReadBuf};
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedReadHalf;
use tokio::task::AbortHandle;
use tokio::time::{Instant, Sleep, sleep};

/// The bytes in flight, as far as the system allows. Thousands of readers share this machine's
/// memory for sockets with the servers, as they would not in life, so it is no more than they need.
const WINDOW_BYTES: usize = 512 << 10;

pub(super) fn set_window(socket: &TcpStream) {
    // A smaller window only makes the link slower.
    let _ = rustix::net::sockopt::set_socket_recv_buffer_size(socket, WINDOW_BYTES);
}

/// The receiving half of a link with a delay and no limit on its speed.
pub(super) struct Held {
    line: Arc<Mutex<Line>>,
    watcher: AbortHandle,
}

struct Line {
    socket: OwnedReadHalf,
    one_way: Duration,
    /// When each arrival is due, and its unread bytes. An empty one marks the end of the stream.
    arrivals: VecDeque<(Instant, usize)>,
    noted_bytes: usize,
    ended: bool,
    /// Whoever waits for the first to be due.
    reader: Option<Waker>,
}

impl Held {
    pub(super) fn new(socket: OwnedReadHalf, one_way: Duration) -> Self {
        set_window(socket.as_ref());
        let line = Arc::new(Mutex::new(Line {
            socket,
            one_way,
            arrivals: VecDeque::new(),
            noted_bytes: 0,
            ended: false,
            reader: None,
        }));
        let watched = Arc::clone(&line);
        let watch = async move {
            let mut timer = pin!(sleep(Duration::ZERO));
            poll_fn(|cx| watched.lock().watch(timer.as_mut(), cx)).await
        };
        let watcher = tokio::spawn(watch).abort_handle();
        Self { line, watcher }
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.watcher.abort();
    }
}

impl Line {
    /// Wakes the reader whenever an arrival falls due. It never ends.
    fn watch(&mut self, mut timer: Pin<&mut Sleep>, cx: &mut Context<'_>) -> Poll<()> {
        if self.note_arrivals(cx).is_err() {
            self.ended = true;
            self.arrivals.push_back((Instant::now() + self.one_way, 0));
        }
        loop {
            let now = Instant::now();
            let due_count = self.arrivals.partition_point(|(due, _)| *due <= now);
            if let Some(reader) = self.reader.take_if(|_| due_count > 0) {
                reader.wake();
            }
            let Some(&(due, _)) = self.arrivals.get(due_count) else {
                return Poll::Pending;
            };
            if timer.deadline() != due {
                timer.as_mut().reset(due);
            }
            ready!(timer.as_mut().poll(cx));
        }
    }

    fn note_arrivals(&mut self, cx: &mut Context<'_>) -> io::Result<()> {
        let socket = self.socket.as_ref();
        while !self.ended && socket.poll_read_ready(cx)?.is_ready() {
            let ready = socket
                .ready(Interest::READABLE)
                .now_or_never()
                .transpose()?;
            self.ended = ready.is_some_and(|ready| ready.is_read_closed());
            // Saying "would block" is how to be woken by the next arrival and not by this one.
            let _ =
                socket.try_io::<()>(Interest::READABLE, || Err(io::ErrorKind::WouldBlock.into()));
            let held_bytes = rustix::io::ioctl_fionread(socket)? as usize;
            let due = Instant::now() + self.one_way;
            if held_bytes > self.noted_bytes {
                self.arrivals
                    .push_back((due, held_bytes - self.noted_bytes));
                self.noted_bytes = held_bytes;
            }
            self.arrivals.extend(self.ended.then_some((due, 0)));
        }
        Ok(())
    }
}

impl AsyncRead for Held {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = &mut *self.line.lock();
        let first = this.arrivals.front_mut();
        let Some((_, unread_bytes)) = first.filter(|(due, _)| *due <= Instant::now()) else {
            this.reader = Some(cx.waker().clone());
            return Poll::Pending;
        };
        let wanted_bytes = into.remaining().min(*unread_bytes);
        if wanted_bytes > 0 {
            let room = into.initialize_unfilled_to(wanted_bytes);
            let length = rustix::io::read(this.socket.as_ref(), room)?;
            into.advance(length);
            this.noted_bytes -= length;
            *unread_bytes -= length;
            if *unread_bytes == 0 {
                this.arrivals.pop_front();
            }
        }
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn more_than_a_window_arrives_whole_and_late_and_then_ends() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let near = TcpStream::connect(listener.local_addr().unwrap()).await;
        let (mut far, _) = listener.accept().await.unwrap();
        let (incoming, _outgoing) = near.unwrap().into_split();
        let (one_way, start) = (Duration::from_millis(20), Instant::now());
        let sent: Vec<u8> = (0..4 * WINDOW_BYTES).map(|n| (n % 251) as u8).collect();
        let send = async {
            far.write_all(&sent).await.unwrap();
            drop(far);
        };
        let receive = async {
            let mut link = Held::new(incoming, one_way);
            let mut received = vec![link.read_u8().await.unwrap()];
            assert!(start.elapsed() >= one_way);
            link.read_to_end(&mut received).await.unwrap();
            received
        };
        assert!(tokio::join!(send, receive).1 == sent);
    }
}
