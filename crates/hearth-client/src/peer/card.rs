//! Where a peer listens, and which of the addresses that members publish may be dialled.

use std::net::{IpAddr, SocketAddr};
use std::{fmt, str::FromStr};

use hearth_core::{Invalid, PublicKey};
use ip_network::{Ipv4Network, Ipv6Network};

use crate::Address;

/// The longest name that DNS allows.
const HOST_BYTES: usize = 253;

/// `HOST:PORT`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Endpoint {
    /// A name or an IP address, without brackets.
    pub host: String,
    /// The port.
    pub port: u16,
}

/// `KEY@HOST:PORT`: a member's device key, and where its server listens for peers.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Card {
    /// The key that must answer.
    pub key: PublicKey,
    /// Where.
    pub endpoint: Endpoint,
}

impl Card {
    /// The `$type` of a record whose text is a card.
    pub const KIND: &str = "example.hearth.peer";
}

impl FromStr for Endpoint {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        match text.parse() {
            Ok(Address { host, port, .. }) if !text.contains('/') && host.len() <= HOST_BYTES => {
                Ok(Self { host, port })
            }
            _ => Err(Invalid::Syntax(
                "a host and a port (such as example.org:7710)",
            )),
        }
    }
}

impl From<SocketAddr> for Endpoint {
    fn from(address: SocketAddr) -> Self {
        Self {
            host: address.ip().to_string(),
            port: address.port(),
        }
    }
}

impl fmt::Display for Endpoint {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { host, port } = self;
        match host.contains(':') {
            true => write!(f, "[{host}]:{port}"),
            false => write!(f, "{host}:{port}"),
        }
    }
}

impl FromStr for Card {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        let parts = text.split_once('@');
        let (key, endpoint) = parts.ok_or(Invalid::Syntax(
            "a peer's address (KEY@HOST:PORT, from `hearth peer address`)",
        ))?;
        Ok(Self {
            key: key.parse()?,
            endpoint: endpoint.parse()?,
        })
    }
}

impl fmt::Display for Card {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}@{}", self.key, self.endpoint)
    }
}

/// Whether `ip` is one machine on the open internet. IPv6 addresses that wrap an IPv4 address are
/// not, since a gateway could unwrap a private one.
pub fn is_global(ip: IpAddr) -> bool {
    match ip {
        IpAddr::V4(ip) => {
            let special =
                ip.is_multicast() || matches!(ip.octets(), [192, 0, 0, _] | [192, 88, 99, _]);
            Ipv4Network::from(ip).is_global() && !special
        }
        IpAddr::V6(ip) => {
            let [first, second, ..] = ip.segments();
            let special = first == 0x2002 || first == 0x3fff || first == 0x2001 && second < 0x200;
            Ipv6Network::from(ip).is_global() && first >> 13 == 1 && !special
        }
    }
}

/// Whether `ip` lies outside the network of a machine whose own address is `local`. A private
/// network can have global addresses: a home with IPv6 gets a whole /56 or /48 of them.
pub fn is_foreign(ip: IpAddr, local: IpAddr) -> bool {
    match (ip, local) {
        (IpAddr::V4(ip), IpAddr::V4(local)) => ip.octets()[..3] != local.octets()[..3],
        (IpAddr::V6(ip), IpAddr::V6(local)) => ip.segments()[..3] != local.segments()[..3],
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ip(text: &str) -> IpAddr {
        text.parse().unwrap()
    }

    #[test]
    fn only_addresses_on_the_open_internet_are_global() {
        let private = "0.0.0.0 0.1.2.3 10.1.2.3 100.64.0.1 127.0.0.1 127.9.9.9 169.254.169.254 \
            172.16.0.1 172.31.255.255 192.0.0.9 192.0.0.192 192.0.2.1 192.88.99.1 192.168.1.1 198.18.0.1 224.0.0.1 \
            240.0.0.1 255.255.255.255 :: ::1 ::10.0.0.1 ::ffff:127.0.0.1 ::ffff:10.0.0.1 \
            64:ff9b::10.0.0.1 100::1 2001::1 2001:db8::1 2002:a00:1:: fc00::1 fd00:ec2::254 fe80::1 \
            fec0::1 ff02::1 ff0e::1";
        for text in private.split_whitespace() {
            assert!(!is_global(ip(text)), "{text}");
        }
        for text in [
            "1.2.3.4",
            "100.128.0.1",
            "172.32.0.1",
            "2a01:1:2::3",
            "2001:470::1",
        ] {
            assert!(is_global(ip(text)), "{text}");
        }
    }

    #[test]
    fn a_machines_own_network_is_not_foreign_even_if_it_is_global() {
        assert!(!is_foreign(ip("2a01:1:2:ff::9"), ip("2a01:1:2:3::4")));
        assert!(is_foreign(ip("2a01:1:3::9"), ip("2a01:1:2:3::4")));
        assert!(!is_foreign(ip("1.2.3.9"), ip("1.2.3.4")));
        assert!(is_foreign(ip("1.2.3.9"), ip("192.168.1.2")));
    }

    #[test]
    fn a_card_is_a_key_a_host_and_a_port() {
        let key = PublicKey([7; 32]);
        for endpoint in ["example.org:7710", "[2a01::1]:9", "127.0.0.1:80"] {
            let text = format!("{key}@{endpoint}");
            assert_eq!(text.parse::<Card>().unwrap().to_string(), text);
        }
        for endpoint in ["", "example.org", "ws://a:1", "a:1/", "a b:1", "a:1@b:2"] {
            assert!(
                format!("{key}@{endpoint}").parse::<Card>().is_err(),
                "{endpoint}"
            );
        }
    }
}
