//! Keeping addresses that others chose off the operator's own network.
//!
//! A name is looked up at each dial, and only the addresses that were checked are used. So it cannot
//! pass the check and then come to mean another.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};

use futures_util::future::BoxFuture;
use hearth_client::peer::{is_foreign, is_global};
use hearth_client::{Address, Dial, Stream, Tcp, addresses_at};
use ip_network::IpNetwork;

/// What lets through the open internet, and these private networks that the operator has named.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Fence(pub(crate) Vec<IpNetwork>);

impl Fence {
    /// The addresses of a name that may be dialled.
    pub(crate) async fn addresses_at(&self, host: &str, port: u16) -> io::Result<Vec<SocketAddr>> {
        let found = addresses_at(host, port).await?;
        self.sift(found, own_address_towards).ok_or_else(|| {
            let why = format!(
                "{host} is not on the open internet, or in a --peer-network, so it is never dialled"
            );
            io::Error::new(io::ErrorKind::PermissionDenied, why)
        })
    }

    /// One address that is not admitted condemns the name. A global one to which the machine has no route, as
    /// when it lacks that family, is only left out. `own` gives the address that it would dial from.
    fn sift(
        &self,
        found: Vec<SocketAddr>,
        own: impl Fn(SocketAddr) -> Option<IpAddr>,
    ) -> Option<Vec<SocketAddr>> {
        let mut admitted = Vec::new();
        for address in found {
            let ip = address.ip();
            if !self.0.iter().any(|network| network.contains(ip)) {
                match is_global(ip).then(|| own(address))? {
                    Some(own) if is_foreign(ip, own) => {}
                    Some(_) => return None,
                    None => continue,
                }
            }
            admitted.push(address);
        }
        (!admitted.is_empty()).then_some(admitted)
    }
}

impl Dial for Fence {
    fn dial(&self, address: &Address) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
        Tcp::default().dial(address)
    }

    fn resolve(&self, address: &Address) -> BoxFuture<'static, io::Result<Vec<Address>>> {
        let (fence, address) = (self.clone(), address.clone());
        Box::pin(async move {
            let found = fence.addresses_at(&address.host, address.port).await?;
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

#[test]
fn an_address_with_no_route_is_left_out_and_a_private_one_condemns_its_name() {
    let only_ipv4 = |it: SocketAddr| it.is_ipv4().then_some([1, 2, 3, 4].into());
    let sift = |found: &[&str]| {
        let found = found.iter().map(|it| it.parse().unwrap()).collect();
        Fence::default().sift(found, only_ipv4)
    };
    let (far, far_six) = ("5.6.7.8:1", "[2a01:1:3::9]:1");
    assert_eq!(sift(&[far_six, far]), Some(vec![far.parse().unwrap()]));
    assert_eq!(sift(&[far_six]), None);
    for near in [
        "10.0.0.1:1",
        "1.2.3.9:1",
        "127.0.0.1:1",
        "[fd00::1]:1",
        "[::1]:1",
    ] {
        assert_eq!(sift(&[far, near]), None, "{near}");
    }
}
