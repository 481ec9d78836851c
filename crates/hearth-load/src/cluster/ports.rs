//! Ports that stay this process's own while their servers are down.

use std::net::{IpAddr, SocketAddr, TcpListener, UdpSocket};

use anyhow::{Context, Result};
use parking_lot::Mutex;

/// Below the ports that systems hand out, so that no outgoing connection takes one.
const PORTS: std::ops::Range<u16> = 10_000..32_000;

/// A free TCP port of `ip`. Holding the UDP port of the same number keeps other runs, and
/// `hearth dev`, off it until this process ends.
pub fn claim_port(ip: IpAddr) -> Result<SocketAddr> {
    static MARKS: Mutex<Vec<UdpSocket>> = Mutex::new(Vec::new());
    let claimed = (0..1000).find_map(|_| {
        let address = SocketAddr::new(ip, rand::random_range(PORTS));
        let mark = UdpSocket::bind(address).ok()?;
        TcpListener::bind(address).ok()?;
        MARKS.lock().push(mark);
        Some(address)
    });
    claimed.with_context(|| format!("cannot listen on any port of {ip}"))
}
