//! Opening a connection, so that a slow name server, a long round trip or a dead address only makes it slower.
//!
//! A dial has three steps: [`addresses_of`](super::addresses_of) a name, [`connect`] to each, and take the
//! [`first_to_answer`] with a whole handshake, as in RFC 8305. Whoever dials again and again bounds that by a
//! [`Patience`], since a fixed timeout that is too short for a line would be too short every time.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::{Instant, sleep, timeout};

/// How long one address is tried alone. It allows for a whole handshake, and not only for TCP's.
const HEAD_START: Duration = Duration::from_millis(500);
/// How often a new try is made beside one that has no answer yet.
const TRY_PERIOD: Duration = Duration::from_secs(2);
/// A handshake that stalls halfway holds up the next dial, so patience has an end.
const MOST_DOUBLINGS: u32 = 3;

/// A timeout for the dials to one place, which doubles each time that it expires.
#[derive(Debug)]
pub struct Patience {
    first: Duration,
    doublings: AtomicU32,
}

impl Patience {
    /// One that begins at `first`.
    pub const fn new(first: Duration) -> Self {
        let doublings = AtomicU32::new(0);
        Self { first, doublings }
    }

    /// The outcome of `dial`, unless that takes too long. A success leaves at least twice its own time for the next.
    pub async fn within<T, E: From<io::Error>>(
        &self,
        dial: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let (began, doublings) = (Instant::now(), self.doublings.load(Relaxed));
        let limit = |doublings: u32| self.first * (1 << doublings);
        let Ok(outcome) = timeout(limit(doublings), dial).await else {
            (self.doublings).fetch_max((doublings + 1).min(MOST_DOUBLINGS), Relaxed);
            let late = io::Error::new(io::ErrorKind::TimedOut, "it did not answer in time");
            return Err(late.into());
        };
        if outcome.is_ok() {
            let enough = (0..MOST_DOUBLINGS).find(|it| limit(*it) >= 2 * began.elapsed());
            (self.doublings).store(enough.unwrap_or(MOST_DOUBLINGS), Relaxed);
        }
        outcome
    }
}

/// Connects to `address`, from `source` if that is given. The system repeats an unanswered try ever more rarely, so
/// new ones are made beside it. A patient dial then notices as soon as a hasty one that the address is back.
pub async fn connect(address: SocketAddr, source: Option<IpAddr>) -> io::Result<TcpStream> {
    let once = async || {
        let socket = match address {
            SocketAddr::V4(_) => TcpSocket::new_v4(),
            SocketAddr::V6(_) => TcpSocket::new_v6(),
        }?;
        if let Some(source) = source {
            socket.bind((source, 0).into())?;
        }
        socket.set_nodelay(true)?;
        socket.connect(address).await
    };
    let anew = async {
        sleep(TRY_PERIOD).await;
        loop {
            if let Ok(outcome) = timeout(TRY_PERIOD, Box::pin(once())).await {
                return outcome;
            }
        }
    };
    tokio::select! {
        biased;
        outcome = once() => outcome,
        outcome = anew => outcome,
    }
}

/// The result of the first attempt to succeed, or else the failure of the one that got furthest. Each begins
/// when one before it fails, or has had its head start.
pub async fn first_to_answer<T>(
    attempts: impl IntoIterator<Item = impl Future<Output = io::Result<T>>>,
) -> io::Result<T> {
    let mut waiting: Vec<_> = attempts.into_iter().collect();
    waiting.reverse();
    let mut running = FuturesUnordered::new();
    let mut failures = Vec::new();
    loop {
        running.extend(waiting.pop());
        tokio::select! {
            ended = running.next() => match ended {
                Some(Ok(answer)) => return Ok(answer),
                Some(Err(error)) => failures.push(error),
                None => break,
            },
            () = sleep(HEAD_START), if !waiting.is_empty() => {}
        }
    }
    let furthest = failures.into_iter().max_by_key(progress_before);
    Err(furthest.unwrap_or_else(|| io::Error::other("the name has no address")))
}

/// How far a dial got: not off this machine, to no listener, or into a handshake.
fn progress_before(failure: &io::Error) -> u8 {
    use io::ErrorKind::{ConnectionRefused, ConnectionReset, HostUnreachable, TimedOut};
    match failure.kind() {
        ConnectionRefused | HostUnreachable | TimedOut => 1,
        ConnectionReset => 2,
        _ if failure.raw_os_error().is_some() => 0,
        _ => 3,
    }
}

#[cfg(test)]
#[tokio::test]
async fn a_dial_tells_the_failure_of_the_attempt_that_got_furthest() {
    use rustix::io::Errno;

    let failures = || {
        let expired = io::Error::new(io::ErrorKind::InvalidData, "the certificate has expired");
        [
            expired,
            Errno::CONNREFUSED.into(),
            Errno::NETUNREACH.into(),
            Errno::AFNOSUPPORT.into(),
        ]
    };
    for (first, expected) in failures().iter().enumerate().take(2) {
        let attempts = failures().into_iter().skip(first);
        let failed = first_to_answer(attempts.map(async |it| io::Result::<()>::Err(it))).await;
        assert_eq!(failed.unwrap_err().kind(), expected.kind());
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn patience_grows_until_a_slow_dial_succeeds_and_shrinks_with_a_quick_one() {
    let patience = Patience::new(Duration::from_secs(3));
    let dials = [
        (10, false),
        (10, false),
        (10, true),
        (10, true),
        (1, true),
        (4, false),
    ];
    for (seconds, succeeds) in dials {
        let dial = async {
            sleep(Duration::from_secs(seconds)).await;
            io::Result::Ok(())
        };
        assert_eq!(patience.within(dial).await.is_ok(), succeeds);
    }
}
