//! Where members reach the community.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::str::FromStr;

use hearth_client::Address;

/// Endings of names that exist only in private networks or in examples.
const PRIVATE_ENDINGS: [&str; 11] = [
    "arpa",
    "example",
    "example.com",
    "example.net",
    "example.org",
    "internal",
    "invalid",
    "lan",
    "local",
    "localhost",
    "test",
];

/// `NAME[:PORT]`.
#[derive(Clone, Debug)]
pub(super) struct Domain {
    pub(super) name: String,
    port: u16,
}

impl FromStr for Domain {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let text = text.to_ascii_lowercase();
        let text = text.strip_prefix("https://").unwrap_or(&text);
        let address = format!("wss://{text}").parse::<Address>().ok();
        let is_name = |it: &Address| {
            it.port != 0
                && it.host.parse::<IpAddr>().is_err()
                && !it.host.split('.').any(str::is_empty)
        };
        let address = address.filter(is_name);
        let Address { host, port, .. } =
            address.ok_or("give a name, such as chat.example.org or chat.example.org:8443")?;
        Ok(Self { name: host, port })
    }
}

impl Domain {
    pub(super) fn url(&self, scheme: &str) -> String {
        match self.port {
            443 => format!("{scheme}://{}", self.name),
            port => format!("{scheme}://{}:{port}", self.name),
        }
    }

    /// Whether a public authority might certify it.
    pub(super) fn is_public(&self) -> bool {
        self.name.contains('.') && !PRIVATE_ENDINGS.iter().any(|it| self.is_under(it))
    }

    /// Where its callers arrive. The unspecified IPv6 address takes IPv4 too.
    pub(super) fn listen(&self) -> SocketAddr {
        let ip: IpAddr = if self.is_under("localhost") {
            Ipv4Addr::LOCALHOST.into()
        } else if UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)).is_ok() {
            Ipv6Addr::UNSPECIFIED.into()
        } else {
            Ipv4Addr::UNSPECIFIED.into()
        };
        (ip, self.port).into()
    }

    fn is_under(&self, ending: &str) -> bool {
        (self.name.strip_suffix(ending)).is_some_and(|rest| rest.is_empty() || rest.ends_with('.'))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_domain_is_a_name_with_or_without_a_port() {
        let url = |text: &str| text.parse().map(|it: Domain| it.url("https")).ok();
        assert_eq!(url("https://A.test:443/").unwrap(), "https://a.test");
        assert_eq!(url("a.test:8443").unwrap(), "https://a.test:8443");
        for text in [
            "", "..", "a.test.", "a.test/b", "a.test:0", "10.0.0.1", "[::1]", "http://a",
        ] {
            assert_eq!(url(text), None, "{text}");
        }
    }

    #[test]
    fn names_of_examples_and_private_networks_are_not_public() {
        let is_public = |text: &str| text.parse::<Domain>().unwrap().is_public();
        assert!(is_public("myexample.org") && is_public("choir.contest"));
        for text in [
            "localhost",
            "choir",
            "a.test",
            "chat.example.org",
            "example.com",
        ] {
            assert!(!is_public(text), "{text}");
        }
    }
}
