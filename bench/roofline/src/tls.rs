//! TLS as Hearth has it: the defaults of rustls and aws-lc, and a P-256 certificate.

use std::sync::Arc;

use anyhow::{Result, ensure};
use rustls::client::Resumption;
use rustls::{
    ClientConfig, ClientConnection, Connection, HandshakeKind, RootCertStore, ServerConfig,
    ServerConnection,
};

use crate::stopwatch::{median, print, timed};

const NAME: &str = "localhost";
const HANDSHAKES: usize = 200;

pub(crate) struct Tls {
    server: Arc<ServerConfig>,
    client: Arc<ClientConfig>,
}

/// The two ends after a handshake.
pub(crate) struct Session {
    pub(crate) server: Connection,
    pub(crate) client: Connection,
    server_us: f64,
}

impl Tls {
    pub(crate) fn new(resumption: Resumption) -> Result<Self> {
        let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
        let certificate = rcgen::CertificateParams::new([NAME.to_owned()])?.self_signed(&key)?;
        let mut roots = RootCertStore::empty();
        roots.add(certificate.der().clone())?;
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let client = ClientConfig::builder_with_provider(provider.clone());
        let client = client
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots);
        let mut client = client.with_no_client_auth();
        client.resumption = resumption;
        let server = ServerConfig::builder_with_provider(provider);
        let server = server
            .with_safe_default_protocol_versions()?
            .with_no_client_auth();
        let server = server.with_single_cert(vec![certificate.into()], key.into())?;
        Ok(Self {
            server: server.into(),
            client: client.into(),
        })
    }

    /// Shakes hands in memory.
    pub(crate) fn session(&self) -> Result<Session> {
        let mut client = ClientConnection::new(self.client.clone(), NAME.try_into()?)?.into();
        let mut server = ServerConnection::new(self.server.clone())?.into();
        let (mut flight, mut server_us) = (answer(&mut client, &[])?, 0.0);
        while !flight.is_empty() {
            let (reply, spent_us) = timed(|| answer(&mut server, &flight));
            server_us += spent_us;
            flight = answer(&mut client, &reply?)?;
        }
        Ok(Session {
            server,
            client,
            server_us,
        })
    }
}

/// What one end sends after it has heard `flight`.
fn answer(end: &mut Connection, mut flight: &[u8]) -> Result<Vec<u8>> {
    while !flight.is_empty() {
        end.read_tls(&mut flight)?;
        end.process_new_packets()?;
    }
    let mut reply = Vec::new();
    while end.wants_write() {
        end.write_tls(&mut reply)?;
    }
    Ok(reply)
}

pub(crate) fn measure() -> Result<()> {
    for (name, resumption, kind) in [
        ("full", Resumption::disabled(), HandshakeKind::Full),
        ("resumed", Resumption::default(), HandshakeKind::Resumed),
    ] {
        let tls = Tls::new(resumption)?;
        tls.session()?;
        let shake = |_| {
            let session = tls.session()?;
            let is_as_named = session.server.handshake_kind() == Some(kind);
            ensure!(is_as_named, "a handshake was not {name}");
            Ok(session.server_us)
        };
        let costs_us = (0..HANDSHAKES).map(shake).collect::<Result<_>>()?;
        let unit = format!("A server's TLS handshake, {name}");
        print(&unit, median(costs_us));
    }
    Ok(())
}
