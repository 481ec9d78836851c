//! A far-away network, on loopback.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::{Duration, Instant};

/// An address that leads to `target`, with this round trip.
pub(crate) fn slow_link(target: SocketAddr, round_trip: Duration) -> SocketAddr {
    link(target, round_trip, Arc::default())
}

/// An address that leads to `target`, and the bytes that have passed it, both ways.
pub(crate) fn counted_link(target: SocketAddr) -> (SocketAddr, Arc<AtomicUsize>) {
    let bytes = Arc::<AtomicUsize>::default();
    (link(target, Duration::ZERO, bytes.clone()), bytes)
}

/// One direction of a thin link, which all its connections share.
#[derive(Default)]
pub(crate) struct Narrows {
    /// What it carries in a second, or 0 for no limit.
    pub(crate) bytes_s: AtomicU32,
    /// While this is set, each connection has that rate to itself.
    pub(crate) is_apart: AtomicBool,
    /// What it has carried.
    pub(crate) bytes: AtomicUsize,
    /// While this is set, a connection that sends anything is closed.
    pub(crate) is_broken: AtomicBool,
    /// How many connections have been made.
    pub(crate) connections: AtomicUsize,
    /// When the packets that wait for it will have passed.
    free_at: Mutex<Option<Instant>>,
}

impl Narrows {
    /// Queues a packet that takes so long, and gives the time until it has passed. Each connection queues
    /// one at a time, so they take turns.
    fn queue(&self, takes: Duration) -> Duration {
        if self.is_apart.load(Ordering::Relaxed) {
            return takes;
        }
        let (mut free_at, now) = (self.free_at.lock().unwrap(), Instant::now());
        let start = free_at.map_or(now, |it| it.max(now));
        *free_at.insert(start + takes) - now
    }
}

/// An address that leads to `target`, with the way up to it and the way down from it.
pub(crate) fn thin_link(target: SocketAddr) -> (SocketAddr, [Arc<Narrows>; 2]) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, ways) = (
        listener.local_addr().unwrap(),
        <[Arc<Narrows>; 2]>::default(),
    );
    let [up, down] = ways.clone();
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            if let Ok(far) = TcpStream::connect(target) {
                squeeze(
                    far.try_clone().unwrap(),
                    near.try_clone().unwrap(),
                    down.clone(),
                );
                squeeze(near, far, up.clone());
            }
        }
    });
    (address, ways)
}

fn squeeze(mut from: TcpStream, mut to: TcpStream, way: Arc<Narrows>) {
    way.connections.fetch_add(1, Ordering::Relaxed);
    thread::spawn(move || {
        let (_, mut packet) = (to.set_nodelay(true), [0; 1400]);
        while let Ok(read @ 1..) = from.read(&mut packet)
            && !way.is_broken.load(Ordering::Relaxed)
        {
            if let bytes_s @ 1.. = way.bytes_s.load(Ordering::Relaxed) {
                thread::sleep(way.queue(Duration::from_secs(read as u64) / bytes_s));
            }
            way.bytes.fetch_add(read, Ordering::Relaxed);
            if to.write_all(&packet[..read]).is_err() {
                break;
            }
        }
        let _ = to.shutdown(Shutdown::Both);
    });
}

fn link(target: SocketAddr, round_trip: Duration, bytes: Arc<AtomicUsize>) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            if let Ok(far) = TcpStream::connect(target) {
                pass_on(
                    near.try_clone().unwrap(),
                    far.try_clone().unwrap(),
                    round_trip / 2,
                    bytes.clone(),
                );
                pass_on(far, near, round_trip / 2, bytes.clone());
            }
        }
    });
    address
}

fn pass_on(mut from: TcpStream, mut to: TcpStream, delay: Duration, passed: Arc<AtomicUsize>) {
    let (sender, on_the_way) = mpsc::sync_channel(1024);
    thread::spawn(move || {
        let mut buffer = vec![0; 64 << 10];
        while let Ok(read @ 1..) = from.read(&mut buffer)
            && sender
                .send((Instant::now() + delay, buffer[..read].to_vec()))
                .is_ok()
        {}
    });
    thread::spawn(move || {
        let _ = to.set_nodelay(true);
        let _ = on_the_way.iter().try_for_each(|(due, bytes)| {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            passed.fetch_add(bytes.len(), Ordering::Relaxed);
            to.write_all(&bytes)
        });
        let _ = to.shutdown(Shutdown::Both);
    });
}
