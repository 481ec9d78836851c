//! Keeping addresses that others chose off the operator's own network.
//!
//! A name is looked up at each dial, and only the addresses that were checked are used. So it cannot
//! pass the check and then come to mean another.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};

use futures_util::future::BoxFuture;
use hearth_client::peer::{is_foreign, is_global};
use hearth_client::{Address, Dial, Stream, Tcp, addresses_of};
use ip_network::IpNetwork;

/// What lets through the open internet, and these private networks that the operator has named.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Fence(pub(crate) Vec<IpNetwork>);

impl Fence {
    pub(crate) fn admits(&self, address: SocketAddr) -> bool {
        let ip = address.ip();
        self.0.iter().any(|network| network.contains(ip))
            || is_global(ip) && own_address_towards(address).is_some_and(|own| is_foreign(ip, own))
    }
}

impl Dial for Fence {
    fn dial(&self, address: &Address) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
        Tcp::default().dial(address)
    }

    fn resolve(&self, address: &Address) -> BoxFuture<'static, io::Result<Vec<Address>>> {
        let (fence, address) = (self.clone(), address.clone());
        Box::pin(async move {
            let found = addresses_of((&*address.host, address.port)).await?;
            if !found.iter().all(|it| fence.admits(*it)) {
                let why = format!("{address} is not on the open internet, or in a --peer-network");
                return Err(io::Error::new(io::ErrorKind::PermissionDenied, why));
            }
            Ok(found.into_iter().map(Into::into).collect())
        })
    }
}

/// The address that this machine would dial from. Connecting a UDP socket sends nothing.
fn own_address_towards(address: SocketAddr) -> Option<IpAddr> {
    let any: IpAddr = match address {
        SocketAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
        SocketAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
    };
    let socket = UdpSocket::bind((any, 0)).ok()?;
    socket.connect(address).ok()?;
    Some(socket.local_addr().ok()?.ip())
}
