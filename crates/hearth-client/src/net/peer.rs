//! A line to a peer: messages over TLS 1.3, each after its length.
//!
//! The certificate is made at each start and means nothing. Who is at the other end is proven
//! inside, by a signature over a secret that TLS derives for this connection alone, so someone in
//! the middle has two different secrets and can pass neither proof on.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use hearth_core::{Hash, Invalid};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::rustls::client::Resumption;
use tokio_rustls::rustls::client::danger::{
    HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier,
};
use tokio_rustls::rustls::crypto::{CryptoProvider, aws_lc_rs, verify_tls13_signature};
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use tokio_rustls::rustls::{
    self, ClientConfig, DigitallySignedStruct, ServerConfig, SignatureScheme, version::TLS13,
};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use super::{connect, first_to_answer};
use crate::peer::Line;
use crate::silence::{Ear, Heard};

/// How long a line may be silent while a message is due to come or go.
const SILENCE: Duration = Duration::from_secs(60);
/// A message is written in steps of this size, each of which shows that the line moves.
const STEP_BYTES: usize = 16 << 10;
/// How long one of a name's addresses may take to accept a connection.
const CONNECT_PATIENCE: Duration = Duration::from_secs(3);
const PROTOCOL: &[u8] = b"hearth-peer/1";
const EXPORTER_LABEL: &[u8] = b"EXPORTER-hearth-peer";

/// Makes lines.
pub struct Tls {
    acceptor: TlsAcceptor,
    connector: TlsConnector,
}

/// One connection between two personal servers.
pub struct TlsLine {
    stream: TlsStream<Heard<TcpStream>>,
    ear: Ear,
    binding: Hash,
}

impl Tls {
    /// Makes a certificate.
    pub fn new() -> io::Result<Self> {
        Self::configure().map_err(io::Error::other)
    }

    fn configure() -> Result<Self, Box<dyn std::error::Error + Send + Sync>> {
        let provider = Arc::new(aws_lc_rs::default_provider());
        let made = rcgen::generate_simple_self_signed([])?;
        let key = PrivatePkcs8KeyDer::from(made.signing_key.serialize_der());
        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_no_client_auth()
            .with_single_cert(vec![made.cert.der().clone()], key.into())?;
        (server.alpn_protocols, server.send_tls13_tickets) = (vec![PROTOCOL.into()], 0);
        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(AnyCertificate(provider)))
            .with_no_client_auth();
        (client.alpn_protocols, client.resumption) =
            (vec![PROTOCOL.into()], Resumption::disabled());
        Ok(Self {
            acceptor: Arc::new(server).into(),
            connector: Arc::new(client).into(),
        })
    }

    /// Connects to the first of `addresses` that completes a handshake.
    pub async fn dial(&self, addresses: Vec<SocketAddr>) -> io::Result<TlsLine> {
        first_to_answer(addresses.into_iter().map(|address| self.dial_one(address))).await
    }

    async fn dial_one(&self, address: SocketAddr) -> io::Result<TlsLine> {
        let stream = timeout(CONNECT_PATIENCE, connect(address, None)).await??;
        let (stream, ear) = prepare(stream)?;
        let stream = self.connector.connect(address.ip().into(), stream).await?;
        let (_, tls) = stream.get_ref();
        let secret = tls.export_keying_material([0; 32], EXPORTER_LABEL, None);
        TlsLine::new(stream.into(), ear, secret)
    }

    /// Answers a connection.
    pub async fn accept(&self, stream: TcpStream) -> io::Result<TlsLine> {
        let (stream, ear) = prepare(stream)?;
        let stream = self.acceptor.accept(stream).await?;
        let secret = stream
            .get_ref()
            .1
            .export_keying_material([0; 32], EXPORTER_LABEL, None);
        TlsLine::new(stream.into(), ear, secret)
    }
}

fn prepare(stream: TcpStream) -> io::Result<(Heard<TcpStream>, Ear)> {
    stream.set_nodelay(true)?;
    // Otherwise the system takes megabytes at once, and the wait for an answer begins too early.
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&stream).set_tcp_notsent_lowat(2 * STEP_BYTES as u32)?;
    let ear = Ear::default();
    Ok((ear.on(stream), ear))
}

impl TlsLine {
    fn new(
        stream: TlsStream<Heard<TcpStream>>,
        ear: Ear,
        secret: Result<[u8; 32], rustls::Error>,
    ) -> io::Result<Self> {
        Ok(Self {
            stream,
            ear,
            binding: Hash(secret.map_err(io::Error::other)?),
        })
    }

    /// What hears its messages come and go.
    pub fn ear(&self) -> Ear {
        self.ear.clone()
    }
}

impl Line for TlsLine {
    fn binding(&self) -> Hash {
        self.binding
    }

    async fn send(&mut self, message: Vec<u8>) -> io::Result<()> {
        let length = u32::try_from(message.len()).map_err(io::Error::other)?;
        let write = async {
            let framed = [&length.to_be_bytes(), &message[..]].concat();
            for step in framed.chunks(STEP_BYTES) {
                self.stream.write_all(step).await?;
                self.stream.flush().await?;
                self.ear.arriving(step.len());
            }
            self.ear.rest();
            Ok(())
        };
        self.ear.within(SILENCE, write).await?
    }

    async fn receive(&mut self, max_bytes: usize) -> io::Result<Vec<u8>> {
        let read = async {
            let length = self.stream.read_u32().await? as usize;
            Invalid::within("a peer's message in bytes", length, max_bytes)
                .map_err(io::Error::other)?;
            // The buffer grows only as the bytes come.
            let mut message = Vec::new();
            let read = (&mut self.stream)
                .take(length as u64)
                .read_to_end(&mut message)
                .await?;
            self.ear.rest();
            (read == length)
                .then_some(message)
                .ok_or(io::Error::from(io::ErrorKind::UnexpectedEof))
        };
        (self.ear.within(SILENCE, read))
            .await?
            .map_err(|error| match error.kind() {
                io::ErrorKind::UnexpectedEof => io::Error::other("the peer hung up"),
                _ => error,
            })
    }
}

/// Checks only that the server holds its certificate's key.
#[derive(Debug)]
struct AnyCertificate(Arc<CryptoProvider>);

impl ServerCertVerifier for AnyCertificate {
    fn verify_server_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Err(rustls::PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature(
            message,
            certificate,
            signature,
            &self.0.signature_verification_algorithms,
        )
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.signature_verification_algorithms.supported_schemes()
    }
}
