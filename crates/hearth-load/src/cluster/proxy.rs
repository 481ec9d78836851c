//! Stands between the nodes, to add a round trip and to cut links.
//!
//! Peers dial a node through its proxy. Each node has a loopback address of its own and dials from
//! it, so the proxy knows both ends. A cut link is silent, as in a real partition: nothing passes,
//! not even a close, until it heals. Threads are used because they sleep more exactly than tasks.

use std::io::{self, Read, Write};
use std::net::{IpAddr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Condvar, Mutex, mpsc};
use std::thread;
use std::time::{Duration, Instant};

const CHUNK_BYTES: usize = 64 << 10;

/// Bounds the bytes in flight in one direction of a link.
const CHUNKS_IN_FLIGHT: usize = 1024;

/// The network between the nodes.
pub(super) struct Network {
    one_way: Duration,
    /// The addresses of isolated nodes.
    isolated: Mutex<Vec<IpAddr>>,
    healed: Condvar,
}

impl Network {
    pub(super) fn new(round_trip: Duration) -> Arc<Self> {
        Arc::new(Self {
            one_way: round_trip / 2,
            isolated: Mutex::default(),
            healed: Condvar::new(),
        })
    }

    /// Forwards connections from `listen` to `node` until the tool exits. Returns the address to dial.
    pub(super) fn front(
        self: &Arc<Self>,
        listen: SocketAddr,
        node: SocketAddr,
    ) -> io::Result<SocketAddr> {
        let listener = TcpListener::bind(listen)?;
        let address = listener.local_addr()?;
        let network = Arc::clone(self);
        thread::spawn(move || {
            for caller in listener.incoming().flatten() {
                let network = Arc::clone(&network);
                thread::spawn(move || network.link(&caller, node));
            }
        });
        Ok(address)
    }

    pub(super) fn isolate(&self, node: IpAddr) {
        self.isolated.lock().expect("no holder panics").push(node);
    }

    pub(super) fn heal(&self, node: IpAddr) {
        self.isolated
            .lock()
            .expect("no holder panics")
            .retain(|&other| other != node);
        self.healed.notify_all();
    }

    fn wait_until_open(&self, ends: [IpAddr; 2]) {
        let isolated = self.isolated.lock().expect("no holder panics");
        drop(self.healed.wait_while(isolated, |isolated| {
            ends.iter().any(|end| isolated.contains(end))
        }));
    }

    fn link(&self, caller: &TcpStream, node: SocketAddr) -> io::Result<()> {
        let ends = [caller.peer_addr()?.ip(), node.ip()];
        self.wait_until_open(ends);
        let callee = &TcpStream::connect(node)?;
        caller.set_nodelay(true)?;
        callee.set_nodelay(true)?;
        thread::scope(|scope| {
            for (from, to) in [(caller, callee), (callee, caller)] {
                let (sender, in_flight) = mpsc::sync_channel(CHUNKS_IN_FLIGHT);
                scope.spawn(move || self.take(from, sender));
                scope.spawn(move || self.deliver(in_flight, to, ends));
            }
        });
        Ok(())
    }

    fn take(&self, mut from: &TcpStream, in_flight: mpsc::SyncSender<(Instant, Vec<u8>)>) {
        let mut buffer = vec![0; CHUNK_BYTES];
        while let Ok(length @ 1..) = from.read(&mut buffer) {
            if in_flight
                .send((Instant::now() + self.one_way, buffer[..length].to_vec()))
                .is_err()
            {
                break;
            }
        }
    }

    fn deliver(
        &self,
        in_flight: mpsc::Receiver<(Instant, Vec<u8>)>,
        mut to: &TcpStream,
        ends: [IpAddr; 2],
    ) {
        for (due, chunk) in in_flight {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            self.wait_until_open(ends);
            if to.write_all(&chunk).is_err() {
                break;
            }
        }
        self.wait_until_open(ends);
        // This fails only if the other end has closed already.
        let _ = to.shutdown(Shutdown::Both);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cut_link_is_silent_and_delivers_once_healed() {
        let node = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = node.local_addr().unwrap();
        let network = Network::new(Duration::ZERO);
        let mut caller =
            TcpStream::connect(network.front((address.ip(), 0).into(), address).unwrap()).unwrap();
        let (mut callee, _) = node.accept().unwrap();

        network.isolate(address.ip());
        caller.write_all(b"vote").unwrap();
        drop(caller);
        callee
            .set_read_timeout(Some(Duration::from_millis(100)))
            .unwrap();
        assert!(callee.read(&mut [0; 4]).is_err());

        network.heal(address.ip());
        callee.set_read_timeout(None).unwrap();
        assert_eq!(io::read_to_string(callee).unwrap(), "vote");
    }
}
