//! Where a server listens.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::{fmt, str::FromStr};

use hearth_core::Invalid;

const SYNTAX: Invalid =
    Invalid::Syntax("a server's address (such as wss://example.org or ws://127.0.0.1:7700)");

/// A group server's or relay's address: `wss://HOST[:PORT]`, or `ws://HOST[:PORT]` without TLS.
/// `https://` and `http://` are read too. A bare `HOST:PORT` uses TLS unless it is on this machine.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Address {
    /// Whether the connection uses TLS.
    pub tls: bool,
    /// A name or an IP address, without brackets.
    pub host: String,
    /// The port.
    pub port: u16,
}

impl FromStr for Address {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        let (tls, default_port, rest) = match text.split_once("://") {
            Some(("wss" | "https", rest)) => (Some(true), Some(443), rest),
            Some(("ws" | "http", rest)) => (Some(false), Some(80), rest),
            Some(_) => return Err(SYNTAX),
            None => (None, None, text),
        };
        let rest = rest.strip_suffix('/').unwrap_or(rest);
        let (host, port) = match rest.rsplit_once(':').filter(|_| !rest.ends_with(']')) {
            Some((host, port)) => (host, port.parse().ok()),
            None => (rest, default_port),
        };
        let in_name = |byte: u8| byte.is_ascii_alphanumeric() || b"-._".contains(&byte);
        let host = match host.strip_prefix('[').and_then(|it| it.strip_suffix(']')) {
            Some(ip) if ip.parse::<Ipv6Addr>().is_ok() => ip,
            None if !host.is_empty() && host.bytes().all(in_name) => host,
            _ => return Err(SYNTAX),
        };
        let local = host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
        Ok(Self {
            tls: tls.unwrap_or(!local),
            host: host.into(),
            port: port.ok_or(SYNTAX)?,
        })
    }
}

impl From<SocketAddr> for Address {
    fn from(address: SocketAddr) -> Self {
        Self {
            tls: false,
            host: address.ip().to_string(),
            port: address.port(),
        }
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { host, port, .. } = self;
        let scheme = if self.tls { "wss" } else { "ws" };
        if host.contains(':') {
            return write!(f, "{scheme}://[{host}]:{port}");
        }
        write!(f, "{scheme}://{host}:{port}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn addresses_are_read_in_their_usual_spellings_and_no_others() {
        for (text, read) in [
            ("127.0.0.1:7700", "ws://127.0.0.1:7700"),
            ("https://example.org/", "wss://example.org:443"),
            ("wss://[::1]", "wss://[::1]:443"),
            ("example.org:7700", "wss://example.org:7700"),
            ("[::1]:9", "ws://[::1]:9"),
        ] {
            assert_eq!(text.parse::<Address>().unwrap().to_string(), read);
        }
        for text in ["", "example.org", "ftp://a:1", "ws://a/b", "a:99999", "::1"] {
            assert_eq!(text.parse::<Address>(), Err(SYNTAX), "{text}");
        }
    }
}
