//! Gives a client's link a real delay and a limited speed.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::time::{Instant, Sleep};

use super::held::Held;
use tokio_util::io::poll_read_buf;

/// A link reads this little at first, since most are quiet, and more as it fills its reads.
const FIRST_CHUNK_BYTES: usize = 2 << 10;
const CHUNK_BYTES: usize = 256 << 10;

/// Bounds the bytes in flight in one direction, as a TCP window does.
const WINDOW_BYTES: usize = 6 << 20;

/// A slow link takes this much time's worth of bytes from its socket at once.
const THROTTLE_STEP: Duration = Duration::from_millis(20);

/// A limit on a link's speed towards the client.
#[derive(Debug, Clone)]
pub(super) struct Throttle {
    pub(super) bytes_per_second: f64,
    /// When the limit ends. It begins when this is set.
    pub(super) until: Arc<OnceLock<Instant>>,
}

impl Throttle {
    fn speed(&self, now: Instant) -> Option<f64> {
        (now < *self.until.get()?).then_some(self.bytes_per_second)
    }
}

/// Delays both directions of `socket`, and throttles what it receives.
pub(super) fn shape(
    socket: TcpStream,
    one_way: Duration,
    throttle: Option<Throttle>,
) -> impl AsyncRead + AsyncWrite + Send + Unpin {
    let (incoming, mut outgoing) = socket.into_split();
    let (near, far) = tokio::io::duplex(CHUNK_BYTES);
    tokio::spawn(async move {
        // A failure closes the pipe, which is how the client learns of it.
        let _ = tokio::io::copy(&mut Delayed::new(far, one_way, None), &mut outgoing).await;
        let _ = outgoing.shutdown().await;
    });
    let incoming: Box<dyn AsyncRead + Send + Unpin> = match throttle {
        Some(_) => Box::new(Delayed::new(incoming, one_way, throttle)),
        None => Box::new(Held::new(incoming, one_way)),
    };
    tokio::io::join(incoming, near)
}

/// The same on another thread. A delay then begins when the bytes arrive.
/// Otherwise a client on a busy thread waits for its turn twice, before the delay and after it.
pub(super) fn delay_on(
    keeper: &Handle,
    socket: TcpStream,
    one_way: Duration,
    throttle: Option<Throttle>,
) -> io::Result<impl AsyncRead + AsyncWrite + Send + Unpin + use<>> {
    let _on_keeper = keeper.enter();
    let socket = TcpStream::from_std(socket.into_std()?)?;
    Ok(shape(socket, one_way, throttle))
}

/// Takes bytes from its source as they come, and hands each on when it is due.
struct Delayed<R> {
    source: R,
    one_way: Duration,
    throttle: Option<Throttle>,
    /// When a throttled link will have carried all that it has taken.
    busy_until: Instant,
    /// An empty chunk marks the end of the source.
    in_flight: VecDeque<(Instant, Bytes)>,
    in_flight_bytes: usize,
    /// Where the next chunk is read to.
    spare: BytesMut,
    chunk_bytes: usize,
    ended: bool,
    timer: Pin<Box<Sleep>>,
}

impl<R: AsyncRead + Unpin> Delayed<R> {
    fn new(source: R, one_way: Duration, throttle: Option<Throttle>) -> Self {
        Self {
            source,
            one_way,
            throttle,
            busy_until: Instant::now(),
            in_flight: VecDeque::new(),
            in_flight_bytes: 0,
            spare: BytesMut::new(),
            chunk_bytes: FIRST_CHUNK_BYTES,
            ended: false,
            timer: Box::pin(tokio::time::sleep(Duration::ZERO)),
        }
    }

    fn take_arrivals(&mut self, cx: &mut Context<'_>) {
        while !self.ended && self.in_flight_bytes < WINDOW_BYTES {
            let now = Instant::now();
            let speed = self
                .throttle
                .as_ref()
                .and_then(|throttle| throttle.speed(now));
            // Reading one round of delay ahead keeps a slow link full between wake-ups.
            if speed.is_some() && self.busy_until > now + self.one_way + THROTTLE_STEP {
                return;
            }
            let step = speed.map_or(CHUNK_BYTES, |speed| {
                (speed * THROTTLE_STEP.as_secs_f64()) as usize
            });
            if self.spare.capacity() < self.chunk_bytes / 2 {
                self.spare.reserve(self.chunk_bytes);
            }
            let mut room = (&mut self.spare).limit(step.max(1));
            // A failed read leaves the chunk empty, and so ends the link like a close.
            if poll_read_buf(Pin::new(&mut self.source), cx, &mut room).is_pending() {
                return;
            }
            let chunk = self.spare.split().freeze();
            let length = chunk.len();
            self.chunk_bytes = self.chunk_bytes.max(2 * length).min(CHUNK_BYTES);
            self.busy_until = match speed {
                Some(speed) => {
                    self.busy_until.max(now) + Duration::from_secs_f64(length as f64 / speed)
                }
                None => Instant::now(),
            };
            self.ended = length == 0;
            self.in_flight_bytes += length;
            self.in_flight
                .push_back((self.busy_until + self.one_way, chunk));
        }
    }
}

impl<R: AsyncRead + Unpin> AsyncRead for Delayed<R> {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        this.take_arrivals(cx);
        let Some((due, chunk)) = this.in_flight.front_mut() else {
            return Poll::Pending;
        };
        if *due > Instant::now() {
            if this.timer.deadline() != *due {
                this.timer.as_mut().reset(*due);
            }
            ready!(this.timer.as_mut().poll(cx));
        }
        let length = chunk.len().min(into.remaining());
        into.put_slice(&chunk[..length]);
        chunk.advance(length);
        this.in_flight_bytes -= length;
        if length > 0 && chunk.is_empty() {
            this.in_flight.pop_front();
        }
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;

    #[tokio::test]
    async fn bytes_arrive_whole_and_no_sooner_than_the_link_allows() {
        let start = Instant::now();
        let throttle = Throttle {
            bytes_per_second: 100_000.0,
            until: Arc::new((start + Duration::from_secs(600)).into()),
        };
        let sent: Vec<u8> = (0..10_000).map(|n| n as u8).collect();
        let mut link = Delayed::new(sent.as_slice(), Duration::from_millis(50), Some(throttle));
        let mut received = Vec::new();
        link.read_to_end(&mut received).await.unwrap();
        assert_eq!(received, sent);
        assert!(start.elapsed() >= Duration::from_millis(150));
    }
}
