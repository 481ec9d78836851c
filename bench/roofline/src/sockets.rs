//! Connections on loopback, and one message sent to each of a relay's worth of them.
//!
//! There are so many that each socket's state has left the cache when its turn comes. The messages
//! are read after each round, so the sender wakes nobody. It pays for both halves of TCP, and for no driver.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};

use anyhow::Result;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustls::Connection;
use rustls::client::Resumption;

use crate::stopwatch::{ROUNDS, cost, median, print, timed};
use crate::tls::Tls;

const READERS: usize = 2_500;
/// A send's cost is the line through these two sizes. The larger fits in a new socket's buffers.
const SIZES_KIB: [usize; 2] = [1, 32];

struct End {
    socket: TcpStream,
    tls: Option<Connection>,
}

impl End {
    fn send(&mut self, message: &[u8]) -> io::Result<()> {
        let Some(tls) = &mut self.tls else {
            return self.socket.write_all(message);
        };
        tls.writer().write_all(message)?;
        tls.complete_io(&mut self.socket).map(drop)
    }

    /// Fills `message`.
    fn receive(&mut self, mut message: &mut [u8]) -> io::Result<()> {
        let Some(tls) = &mut self.tls else {
            return self.socket.read_exact(message);
        };
        while !message.is_empty() {
            match tls.reader().read(message) {
                Ok(bytes) => message = &mut message[bytes..],
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    tls.complete_io(&mut self.socket)?;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}

pub(crate) fn measure() -> Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let current = maximum;
    setrlimit(Resource::Nofile, Rlimit { current, maximum })?;
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let address = listener.local_addr()?;
    let connect = || anyhow::Ok((TcpStream::connect(address)?, listener.accept()?.0));
    print("Connect, accept and close", cost(100, |_| connect())?);

    let tls = Tls::new(Resumption::disabled())?;
    for (name, tls) in [("plain", None), ("through rustls", Some(&tls))] {
        let pair = |_| {
            let (reader, sender) = connect()?;
            sender.set_nodelay(true)?;
            let session = tls.map(Tls::session).transpose()?;
            let (server, client) = session.map(|it| (it.server, it.client)).unzip();
            let end = |socket, tls| End { socket, tls };
            Ok([end(sender, server), end(reader, client)])
        };
        let mut pairs: Vec<_> = (0..READERS).map(pair).collect::<Result<_>>()?;
        // A young connection acknowledges every segment at once, and its sender pays for that.
        for kib in SIZES_KIB {
            fan_out(&mut pairs, kib)?;
        }
        let [small, large] = SIZES_KIB.map(|kib| fan_out(&mut pairs, kib));
        let (small, large) = (small?, large?);
        for (side, verb) in ["Send to", "Read from"].into_iter().enumerate() {
            let slope_us = (large[side] - small[side]) / (SIZES_KIB[1] - SIZES_KIB[0]) as f64;
            let fixed_us = small[side] - slope_us * SIZES_KIB[0] as f64;
            let unit = format!("{verb} one of {READERS} sockets, {name}");
            println!("| {unit} | {fixed_us:.2} + {slope_us:.2} a KiB |");
        }
    }
    Ok(())
}

/// What one message costs its sender, and its reader.
fn fan_out(pairs: &mut [[End; 2]], kib: usize) -> Result<[f64; 2]> {
    let (mut message, mut costs_us) = (vec![1; kib << 10], [Vec::new(), Vec::new()]);
    for _ in 0..ROUNDS {
        let (sent, send_us) = timed(|| pairs.iter_mut().try_for_each(|it| it[0].send(&message)));
        sent?;
        let read_all = || (pairs.iter_mut()).try_for_each(|it| it[1].receive(&mut message));
        let (read, read_us) = timed(read_all);
        read?;
        costs_us[0].push(send_us);
        costs_us[1].push(read_us);
    }
    Ok(costs_us.map(|it| median(it) / pairs.len() as f64))
}
