//! Opens a client's socket: from an address of its own, through the workload's delay and throttle.

use std::io;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use futures_util::future::BoxFuture;
use hearth_client::{Address, Config, Connection, Dial, Network, Stream, Tcp, tls_provider};
use rustls::{ClientConfig, RootCertStore};
use tokio::net::TcpStream;
use tokio_util::io::InspectReader;

use super::transit::{Throttle, Transit};

/// Each worker dials from this many loopback addresses, since one has too few ports.
const SOURCES: u32 = 64;

/// The bytes that one client's sockets have received, TLS and handshakes included.
#[derive(Clone, Default)]
pub(super) struct Meter(Arc<AtomicU64>);

impl Meter {
    /// Those since the last call.
    pub(super) fn take(&self) -> u64 {
        self.0.swap(0, Relaxed)
    }

    pub(super) fn add(&self, bytes: usize) {
        self.0.fetch_add(bytes as u64, Relaxed);
    }

    fn on(self, stream: impl Stream + 'static) -> Box<dyn Stream> {
        let note = move |bytes: &[u8]| self.add(bytes.len());
        Box::new(InspectReader::new(stream, note))
    }
}

/// The servers that one kind of client may use.
#[derive(Clone)]
pub(crate) struct Servers {
    network: Network,
    on_loopback: bool,
}

impl Servers {
    pub(crate) fn new(addresses: &[String], roots: Option<&str>) -> Result<Self> {
        let mut network = Network::new(
            addresses
                .iter()
                .map(|address| address.parse())
                .collect::<Result<_, _>>()?,
        );
        if let Some(pem) = roots {
            network = network.with_roots(pem.as_bytes())?;
        }
        // Only Linux gives every address of 127.0.0.0/8 to the loopback device.
        let on_loopback =
            cfg!(target_os = "linux") && addresses.iter().all(|address| address.contains("//127."));
        Ok(Self {
            network,
            on_loopback,
        })
    }

    /// The way to them with nothing added.
    pub(crate) fn direct(&self) -> Network {
        self.network.clone()
    }

    /// The address that one worker's client dials from.
    pub(super) fn source(&self, worker: u32, client: u32) -> Option<IpAddr> {
        let source = Ipv4Addr::new(
            127,
            1 + (worker >> 8) as u8,
            worker as u8,
            1 + (client % SOURCES) as u8,
        );
        self.on_loopback.then_some(IpAddr::V4(source))
    }

    /// What trusts them, if any has TLS.
    pub(super) fn tls(&self) -> Result<Option<Arc<ClientConfig>>> {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(match self.network.roots() {
            _ if !self.network.servers().iter().any(|it| it.tls) => return Ok(None),
            Some(pem) => hearth_client::certificates_in(pem)?,
            None => rustls_native_certs::load_native_certs().certs,
        });
        let config = ClientConfig::builder_with_provider(tls_provider().into())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots);
        Ok(Some(config.with_no_client_auth().into()))
    }
}

/// All that one client is made from.
pub(super) struct Way {
    pub(super) network: Network,
    pub(super) dialer: Dialer,
    pub(super) config: Config,
}

impl From<Way> for Connection {
    fn from(way: Way) -> Self {
        Self::new(way.network.with_dialer(Arc::new(way.dialer)), way.config)
    }
}

/// What opens one client's sockets.
#[derive(Clone)]
pub(super) struct Dialer {
    pub(super) source: Option<IpAddr>,
    pub(super) round_trip: Duration,
    pub(super) throttle: Option<Throttle>,
    pub(super) meter: Meter,
    pub(super) transit: Transit,
}

impl Dialer {
    /// A socket with no delay, throttle or meter on it.
    pub(super) fn connect(&self, address: &Address) -> BoxFuture<'static, io::Result<TcpStream>> {
        let (source, round_trip, address) = (self.source, self.round_trip, address.clone());
        Box::pin(async move {
            if !round_trip.is_zero() {
                // TCP's own handshake, or its refusal, takes a round trip too.
                tokio::time::sleep(round_trip).await;
            }
            Tcp { source }.connect(&address).await
        })
    }
}

impl Dial for Dialer {
    fn dial(&self, address: &Address) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
        let (this, socket) = (self.clone(), self.connect(address));
        Box::pin(async move {
            let (socket, one_way) = (socket.await?, this.round_trip / 2);
            if one_way.is_zero() && this.throttle.is_none() {
                return Ok(this.meter.on(socket));
            }
            let link = this.transit.add(socket, one_way, this.throttle)?;
            Ok(this.meter.on(link))
        })
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::time::Instant;

    use super::*;

    #[tokio::test]
    async fn a_line_without_a_round_trip_is_still_thin() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = format!("ws://{}", listener.local_addr().unwrap());
        let start = Instant::now();
        let throttle = Throttle {
            bytes_per_second: 100_000.0,
            until: Arc::new((start + Duration::from_secs(600)).into()),
        };
        let dialer = Dialer {
            source: None,
            round_trip: Duration::ZERO,
            throttle: Some(throttle),
            meter: Meter::default(),
            transit: Transit::default(),
        };
        let mut near = dialer.dial(&address.parse().unwrap()).await.unwrap();
        let (mut far, _) = listener.accept().await.unwrap();
        far.write_all(&[1; 5_000]).await.unwrap();
        near.read_exact(&mut [0; 5_000]).await.unwrap();
        assert!(start.elapsed() >= Duration::from_millis(50));
    }
}
