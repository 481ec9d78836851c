//! Looking up names, so that a slow name server delays only the first dial.
//!
//! A lookup outlasts the dial that began it, and its answer is remembered. Each dial asks again, but goes by
//! the last answer if the new one is late or fails. A name has one lookup under way at most.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::timeout;

/// How long a new answer is awaited when there is an earlier one.
const FRESH_WAIT: Duration = Duration::from_millis(250);
/// The most names that are remembered. Others can choose the names that a personal server dials.
const NAMES: usize = 1024;

type Answer = Result<Vec<SocketAddr>, Arc<io::Error>>;

#[derive(Clone)]
struct Name {
    /// The newest lookup, which has no answer while it is under way.
    lookup: watch::Receiver<Option<Answer>>,
    /// The last addresses that were found before it.
    earlier: Option<Vec<SocketAddr>>,
}

struct Names(Mutex<BTreeMap<String, Name>>);

/// The addresses of `host:port` in the system's order, but with IPv6 and IPv4 in turn, since all of one
/// family often fail together.
pub async fn addresses_of(name: &str) -> io::Result<Vec<SocketAddr>> {
    static KNOWN: Names = Names(Mutex::new(BTreeMap::new()));
    let look_up = |name: &str| name.to_socket_addrs().map(in_turn);
    match name.parse() {
        Ok(address) => Ok(vec![address]),
        Err(_) => Box::pin(KNOWN.find(name, look_up)).await,
    }
}

/// The same for a host, which may be an IPv6 address without brackets, and a port.
pub async fn addresses_at(host: &str, port: u16) -> io::Result<Vec<SocketAddr>> {
    match host.parse() {
        Ok(ip) => Ok(vec![SocketAddr::new(ip, port)]),
        Err(_) => addresses_of(&format!("{host}:{port}")).await,
    }
}

fn in_turn(addresses: impl Iterator<Item = SocketAddr>) -> Vec<SocketAddr> {
    let (mut found, mut fours, mut sixes) = (Vec::new(), 0, 0);
    for address in addresses {
        let count = if address.is_ipv4() {
            &mut fours
        } else {
            &mut sixes
        };
        *count += 1;
        found.push((*count, address));
    }
    found.sort_by_key(|(place, _)| *place);
    found.into_iter().map(|(_, address)| address).collect()
}

impl Names {
    async fn find(
        &self,
        name: &str,
        look_up: impl FnOnce(&str) -> io::Result<Vec<SocketAddr>> + Send + 'static,
    ) -> io::Result<Vec<SocketAddr>> {
        let Name {
            mut lookup,
            earlier,
        } = self.begin(name, look_up)?;
        let fresh = async {
            let answer = lookup.wait_for(Option::is_some).await.ok();
            let answer = answer
                .and_then(|it| it.clone())
                .ok_or(io::ErrorKind::Other)?;
            answer.map_err(|error| io::Error::new(error.kind(), error))
        };
        let Some(earlier) = earlier else {
            return fresh.await;
        };
        let fresh = timeout(FRESH_WAIT, fresh).await;
        Ok(fresh.ok().and_then(Result::ok).unwrap_or(earlier))
    }

    /// Begins a lookup unless one is under way, and gives that with the earlier addresses.
    fn begin(
        &self,
        name: &str,
        look_up: impl FnOnce(&str) -> io::Result<Vec<SocketAddr>> + Send + 'static,
    ) -> io::Result<Name> {
        let mut names = self.0.lock();
        let mut earlier = None;
        if let Some(known) = names.get(name) {
            earlier = match &*known.lookup.borrow() {
                None => return Ok(known.clone()),
                Some(answer) => answer.clone().ok().or_else(|| known.earlier.clone()),
            };
        } else if names.len() >= NAMES {
            names.retain(|_, it| it.lookup.borrow().is_none());
            if names.len() >= NAMES {
                return Err(io::Error::other("too many names are being looked up"));
            }
        }
        // A runtime's own threads would keep the program from ending while the name server is silent.
        let ((answer, lookup), asked) = (watch::channel(None), name.to_owned());
        let ask = move || answer.send_replace(Some(look_up(&asked).map_err(Arc::new)));
        std::thread::Builder::new()
            .name("lookup".into())
            .spawn(ask)?;
        let begun = Name { lookup, earlier };
        names.insert(name.into(), begun.clone());
        Ok(begun)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_late_answer_serves_later_dials_until_there_is_another() {
        let names = Names(Mutex::default());
        let [old, new] = [1, 2].map(|it| vec![SocketAddr::from(([127, 0, 0, it], 1))]);
        let (server, answers) = mpsc::channel();
        let answers = Arc::new(Mutex::new(answers));
        let find = || {
            let answers = answers.clone();
            names.find("a:1", move |_| {
                answers.lock().recv().map_err(io::Error::other)?
            })
        };
        assert!(find().now_or_never().is_none());
        server.send(Ok(old.clone())).unwrap();
        assert_eq!(find().await.unwrap(), old);
        // The name server is silent, and then fails.
        assert_eq!(find().await.unwrap(), old);
        server.send(Err(io::ErrorKind::Other.into())).unwrap();
        assert_eq!(find().await.unwrap(), old);
        server.send(Ok(new.clone())).unwrap();
        while find().await.unwrap() != new {}
    }
}
