//! What a network adds to a crowd's delay: plain TCP, with no cipher, frames or checks.
//!
//!     rustc -O --edition 2024 plain-sockets.rs
//!     plain-sockets send PORT BYTES_PER_S ROUND_MS SECONDS
//!     plain-sockets read BYTES_PER_S SECONDS READERS ADDRESS...
//!
//! Bytes are made at a steady rate, so a byte's place in the stream says when it was made and no clocks need agree.
//! Each reader's least delay counts as zero. What is printed includes the wait for the round.

use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::mpsc::{Receiver, channel};
use std::thread::{sleep, spawn};
use std::time::{Duration, Instant};

const WALKERS: usize = 2;
const WARM_UP_S: f64 = 5.0;

fn walk(newcomers: Receiver<TcpStream>, rate: f64, round: Duration) {
    let (bytes, mut readers) = (vec![1; 1 << 20], Vec::new());
    loop {
        let began = Instant::now();
        readers.extend(newcomers.try_iter().map(|socket| (socket, began, 0)));
        readers.retain_mut(|(socket, since, sent)| {
            let due = (since.elapsed().as_secs_f64() * rate) as usize - *sent;
            let written = socket.write(&bytes[..due.min(bytes.len())]);
            written.map_or_else(
                |it| it.kind() == ErrorKind::WouldBlock,
                |count| {
                    *sent += count;
                    true
                },
            )
        });
        sleep(round.saturating_sub(began.elapsed()));
    }
}

fn send(port: u16, rate: f64, round: Duration) {
    let walkers = [(); WALKERS].map(|()| {
        let (walker, newcomers) = channel();
        spawn(move || walk(newcomers, rate, round));
        walker
    });
    let listener = TcpListener::bind(("0.0.0.0", port)).unwrap();
    for (socket, walker) in listener.incoming().flatten().zip(walkers.iter().cycle()) {
        socket.set_nodelay(true).unwrap();
        socket.set_nonblocking(true).unwrap();
        walker.send(socket).unwrap();
    }
}

/// The delay in ms of the byte that was made in each millisecond. One that never came is infinitely late.
fn read(address: &str, rate: f64, seconds: f64) -> Vec<f64> {
    let (mut socket, since) = (TcpStream::connect(address).unwrap(), Instant::now());
    let (mut buffer, mut bytes, mut delays) = (vec![0; 1 << 16], 0, Vec::new());
    let wanted = (seconds * 1e3) as usize;
    while delays.len() < wanted && since.elapsed().as_secs_f64() < seconds + 3.0 {
        let Ok(count @ 1..) = socket.read(&mut buffer) else {
            break;
        };
        bytes += count;
        let now_ms = since.elapsed().as_secs_f64() * 1e3;
        let made_ms = delays.len()..(bytes as f64 / rate * 1e3) as usize;
        delays.extend(made_ms.map(|it| now_ms - it as f64));
    }
    delays.resize(wanted, f64::INFINITY);
    let timed = &delays[(WARM_UP_S * 1e3) as usize..];
    let least = delays.iter().copied().fold(f64::MAX, f64::min);
    timed.iter().map(|it| it - least).collect()
}

fn main() {
    let words: Vec<String> = std::env::args().collect();
    let number = |place: usize| words[place].parse::<f64>().unwrap();
    if words[1] == "send" {
        let (port, rate, round) = (number(2) as u16, number(3), number(4) / 1e3);
        spawn(move || send(port, rate, Duration::from_secs_f64(round)));
        return sleep(Duration::from_secs_f64(number(5)));
    }
    let (rate, seconds) = (number(2), number(3));
    let addresses = words[5..].iter().cloned().cycle().take(number(4) as usize);
    let readers: Vec<_> = addresses
        .map(|it| spawn(move || read(&it, rate, seconds)))
        .collect();
    let mut delays: Vec<_> = readers
        .into_iter()
        .flat_map(|it| it.join().unwrap())
        .collect();
    delays.sort_unstable_by(f64::total_cmp);
    let [p50, p99] = [50, 99].map(|p| delays[delays.len() * p / 100]);
    println!("p50 {p50:.1} ms, p99 {p99:.1} ms");
}
