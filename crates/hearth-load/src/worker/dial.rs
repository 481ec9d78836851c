//! Opens a client's socket: from an address of its own, through the workload's delay and throttle.

use std::io;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use futures_util::future::BoxFuture;
use hearth_client::{Address, Dial, Network, Stream, Tcp};
use tokio_util::io::InspectReader;

use super::shape::{Throttle, shape};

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

    fn on(self, stream: impl Stream + 'static) -> Box<dyn Stream> {
        let note = move |bytes: &[u8]| _ = self.0.fetch_add(bytes.len() as u64, Relaxed);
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

    /// The way to them for one worker's client.
    pub(super) fn shaped(
        &self,
        worker: u32,
        client: u32,
        round_trip: Duration,
        throttle: Option<Throttle>,
        meter: Meter,
    ) -> Network {
        let source = Ipv4Addr::new(
            127,
            1 + (worker >> 8) as u8,
            worker as u8,
            1 + (client % SOURCES) as u8,
        );
        let source = self.on_loopback.then_some(IpAddr::V4(source));
        self.direct().with_dialer(Arc::new(Dialer {
            source,
            round_trip,
            throttle,
            meter,
        }))
    }
}

#[derive(Clone)]
struct Dialer {
    source: Option<IpAddr>,
    round_trip: Duration,
    throttle: Option<Throttle>,
    meter: Meter,
}

impl Dial for Dialer {
    fn dial(&self, address: &Address) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
        let (
            Self {
                source,
                round_trip,
                throttle,
                meter,
            },
            address,
        ) = (self.clone(), address.clone());
        Box::pin(async move {
            if !round_trip.is_zero() {
                // TCP's own handshake, or its refusal, takes a round trip too.
                tokio::time::sleep(round_trip).await;
            }
            let socket = Tcp { source }.connect(&address).await?;
            Ok(match round_trip.is_zero() && throttle.is_none() {
                true => meter.on(socket),
                false => meter.on(shape(socket, round_trip / 2, throttle)),
            })
        })
    }
}
