//! A far-away network, on loopback.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicUsize, Ordering};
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

/// An address that leads to `target` over an uplink of this many bytes a second, which all its
/// connections share. Also the bytes that have gone up it.
pub(crate) fn thin_link(target: SocketAddr, bytes_s: u32) -> (SocketAddr, Arc<AtomicUsize>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, bytes) = (
        listener.local_addr().unwrap(),
        Arc::<AtomicUsize>::default(),
    );
    let (turn, count) = (Arc::new(Mutex::new(())), bytes.clone());
    thread::spawn(move || {
        for mut near in listener.incoming().flatten() {
            let Ok(mut far) = TcpStream::connect(target) else {
                continue;
            };
            let (from, to) = (far.try_clone().unwrap(), near.try_clone().unwrap());
            pass_on(from, to, Duration::ZERO, Arc::default());
            let (turn, count, mut packet) = (turn.clone(), count.clone(), [0; 1400]);
            thread::spawn(move || {
                let _ = far.set_nodelay(true);
                while let Ok(read @ 1..) = near.read(&mut packet) {
                    let _turn = turn.lock();
                    thread::sleep(Duration::from_secs(read as u64) / bytes_s);
                    count.fetch_add(read, Ordering::Relaxed);
                    if far.write_all(&packet[..read]).is_err() {
                        break;
                    }
                }
                let _ = far.shutdown(Shutdown::Both);
            });
        }
    });
    (address, bytes)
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
