//! Trying a name's addresses so that a silent one does not hide the others, as in RFC 8305.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;

/// How long one address is tried alone. It allows for a whole handshake, and not only for TCP's.
const HEAD_START: Duration = Duration::from_millis(500);

/// A name's addresses in the system's order, but with IPv6 and IPv4 in turn, since all of one
/// family often fail together.
#[expect(clippy::indexing_slicing, reason = "there are two families")]
pub async fn addresses_of(name: impl tokio::net::ToSocketAddrs) -> io::Result<Vec<SocketAddr>> {
    let (mut found, mut counts) = (Vec::new(), [0, 0]);
    for address in tokio::net::lookup_host(name).await? {
        let count = &mut counts[usize::from(address.is_ipv4())];
        *count += 1;
        found.push((*count, address));
    }
    found.sort_by_key(|(place, _)| *place);
    Ok(found.into_iter().map(|(_, address)| address).collect())
}

/// The result of the first attempt to succeed, or else the last failure. Each begins when one before
/// it fails, or has had its head start.
pub async fn first_to_answer<T>(
    attempts: impl IntoIterator<Item = impl Future<Output = io::Result<T>>>,
) -> io::Result<T> {
    let mut waiting: Vec<_> = attempts.into_iter().collect();
    waiting.reverse();
    let mut running = FuturesUnordered::new();
    let mut failure = io::Error::other("the name has no address");
    loop {
        running.extend(waiting.pop());
        tokio::select! {
            ended = running.next() => match ended {
                Some(Ok(answer)) => return Ok(answer),
                Some(Err(error)) => failure = error,
                None => return Err(failure),
            },
            () = tokio::time::sleep(HEAD_START), if !waiting.is_empty() => {}
        }
    }
}
