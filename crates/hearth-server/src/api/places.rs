//! How many connections a listener takes, in all and from one address.

use std::net::{IpAddr, Ipv6Addr};
use std::os::fd::RawFd;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::ensure;
use bytes::Bytes;
use ip_network::IpNetwork;
use parking_lot::Mutex;
use serde::Serialize;

use super::intake::{Intake, Meter};
use super::outflow::{Account, Outflow};
use super::traffic::Traffic;
use crate::descriptors::Descriptors;

/// What clients may take of a listener.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Limits {
    /// The most connections from one IPv4 address, or from one IPv6 /64.
    pub connections_per_address: u32,
    /// Where that does not apply.
    pub trusted_networks: Vec<IpNetwork>,
    /// The memory for all the long messages that have begun to arrive.
    pub half_received_mib: u32,
}

impl Default for Limits {
    #[expect(clippy::expect_used, reason = "it does not depend on any input")]
    fn default() -> Self {
        // A caller from one of these is likely to be a load balancer, with many clients behind it.
        let private = [
            "127.0.0.0/8",
            "10.0.0.0/8",
            "172.16.0.0/12",
            "192.168.0.0/16",
            "::1/128",
            "fc00::/7",
        ];
        Self {
            connections_per_address: 1024,
            trusted_networks: private.map(|it| it.parse().expect("a network")).into(),
            half_received_mib: 256,
        }
    }
}

impl Limits {
    /// Refuses limits that no client could work under.
    pub(crate) fn check(&self) -> anyhow::Result<()> {
        ensure!(
            self.connections_per_address > 0,
            "`connections_per_address` must be at least 1"
        );
        ensure!(
            self.half_received_mib >= 2,
            "`half_received_mib` must be at least 2, so that the longest message fits"
        );
        Ok(())
    }
}

/// A listener's open connections.
pub(crate) struct Places {
    /// `None` behind a proxy, whose address stands for everyone.
    per_address: Option<u32>,
    trusted: Vec<IpNetwork>,
    most: usize,
    taken: Mutex<Taken>,
    intake: Arc<Intake>,
    outflow: Arc<Outflow>,
}

#[derive(Default)]
struct Taken {
    all: usize,
    refused: u64,
    by_address: foldhash::HashMap<IpAddr, Held>,
}

#[derive(Default)]
struct Held {
    connections: u32,
    /// Those that are a relay's. A crowd depends on them, whatever else comes from that address.
    relays: u32,
}

/// How a listener stands against its limits.
#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Occupancy {
    pub(crate) open: usize,
    /// Closed at once, for want of a place.
    pub(crate) refused: u64,
    pub(crate) half_received_bytes: usize,
    /// Calls, and replies that clients have yet to take.
    pub(crate) unsent_bytes: usize,
    /// Closed to make room for newer messages, or for other clients' replies.
    pub(crate) evicted: u64,
}

impl Places {
    pub(super) fn new(limits: &Limits, behind_proxy: bool) -> Arc<Self> {
        Arc::new(Self {
            per_address: (!behind_proxy).then_some(limits.connections_per_address),
            trusted: limits.trusted_networks.clone(),
            most: Descriptors::of_process().for_clients() as usize,
            taken: Mutex::default(),
            intake: Intake::new((limits.half_received_mib as usize) << 20),
            outflow: Arc::default(),
        })
    }

    /// A place for a connection from `caller`, if there is one.
    pub(super) fn take(self: &Arc<Self>, caller: IpAddr) -> Option<Arc<Place>> {
        self.take_with(caller, 1)
    }

    /// The same where each connection needs this many descriptors.
    pub(super) fn take_with(
        self: &Arc<Self>,
        caller: IpAddr,
        descriptors: usize,
    ) -> Option<Arc<Place>> {
        let caller = caller.to_canonical();
        let is_trusted = self.trusted.iter().any(|it| it.contains(caller));
        let limit = self.per_address.filter(|_| !is_trusted);
        let address = match caller {
            IpAddr::V4(_) => caller,
            IpAddr::V6(it) => Ipv6Addr::from_bits(it.to_bits() >> 64 << 64).into(),
        };
        let taken = &mut *self.taken.lock();
        let is_over = |(held, limit): (&Held, u32)| held.relays == 0 && held.connections >= limit;
        if taken.all >= self.most / descriptors
            || taken
                .by_address
                .get(&address)
                .zip(limit)
                .is_some_and(is_over)
        {
            taken.refused += 1;
            return None;
        }
        taken.all += 1;
        taken.by_address.entry(address).or_default().connections += 1;
        Some(Arc::new(Place {
            places: self.clone(),
            address,
            is_relay: AtomicBool::new(false),
            meter: Meter::new(self.intake.clone()),
            account: self.outflow.account(),
            traffic: Traffic::default(),
            descriptor: Mutex::default(),
            unsent: Mutex::default(),
        }))
    }

    pub(crate) fn occupancy(&self) -> Occupancy {
        let (half_received_bytes, evicted) = self.intake.totals();
        let (unsent_bytes, unread) = self.outflow.totals();
        let taken = self.taken.lock();
        Occupancy {
            open: taken.all,
            refused: taken.refused,
            half_received_bytes,
            unsent_bytes,
            evicted: evicted + unread,
        }
    }
}

/// Counts one socket against the limits, until it is dropped.
pub(super) struct Place {
    places: Arc<Places>,
    address: IpAddr,
    is_relay: AtomicBool,
    pub(super) meter: Meter,
    pub(super) account: Account,
    pub(super) traffic: Traffic,
    /// That of the socket. It changes only while the connection reads, when no walker has a copy.
    pub(super) descriptor: Mutex<Option<RawFd>>,
    /// What the socket did not take of a walker's [shortcut](super::outlet). It goes before anything else.
    pub(super) unsent: Mutex<Bytes>,
}

impl Place {
    /// Fails once the connection is to be closed for the memory that it holds.
    pub(super) fn check(&self) -> std::io::Result<()> {
        self.meter.check().and(self.account.check())
    }

    /// Lifts the limit on its address for as long as this connection lasts.
    pub(super) fn give_to_relay(&self) {
        if !self.is_relay.swap(true, Relaxed) {
            let mut taken = self.places.taken.lock();
            taken.by_address.entry(self.address).or_default().relays += 1;
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let taken = &mut *self.places.taken.lock();
        let held = taken.by_address.entry(self.address).or_default();
        held.connections -= 1;
        held.relays -= u32::from(*self.is_relay.get_mut());
        if held.connections == 0 {
            taken.by_address.remove(&self.address);
        }
        taken.all -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of these callers get a place while all who did keep theirs.
    fn let_in(behind_proxy: bool, callers: &[&str]) -> usize {
        let limits = Limits {
            connections_per_address: 1,
            ..Limits::default()
        };
        let places = Places::new(&limits, behind_proxy);
        let taken = callers
            .iter()
            .filter_map(|it| places.take(it.parse().unwrap()));
        let count = taken.collect::<Vec<_>>().len();
        assert!(places.taken.lock().by_address.is_empty());
        count
    }

    #[test]
    fn an_address_counts_once_however_it_is_written_unless_it_may_be_a_proxy() {
        assert_eq!(
            let_in(false, &["192.0.2.1", "::ffff:192.0.2.1", "192.0.2.2"]),
            2
        );
        assert_eq!(
            let_in(false, &["2001:db8::1", "2001:db8::2", "2001:db8:0:1::1"]),
            2
        );
        for trusted in ["127.0.0.1", "::1", "10.1.2.3"] {
            assert_eq!(let_in(false, &[trusted; 3]), 3);
        }
        assert_eq!(let_in(true, &["192.0.2.1"; 3]), 3);
    }
}
