//! From an address to an open WebSocket: a stream, then TLS, then the upgrade.

use std::io;
use std::net::IpAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll};

use futures_util::future::BoxFuture;
use hearth_core::{Blob, Hash, limits, wire};
use parking_lot::RwLock;
use rand::seq::SliceRandom;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::pki_types::ServerName;
use tokio_rustls::rustls::{ClientConfig, ClientConnection, RootCertStore};
use tokio_websockets::{ClientBuilder, Limits, WebSocketStream};

use super::buffered::Buffered;
use super::roots::SystemRoots;
use super::{Address, Probation, Vetting, addresses_at, connect, first_to_answer};
use crate::silence::Ear;

/// The most servers that are learned from a host.
const LEARNED: usize = 256;

/// Anything that a WebSocket can run over.
pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// Makes streams. TLS, if the address asks for it, goes on top.
pub trait Dial: Send + Sync {
    /// Connects to `address`.
    fn dial(&self, address: &Address) -> BoxFuture<'static, io::Result<Box<dyn Stream>>>;

    /// The addresses to dial for `address`, best first. The first to complete its handshake is used.
    fn resolve(&self, address: &Address) -> BoxFuture<'static, io::Result<Vec<Address>>> {
        Box::pin(std::future::ready(Ok(vec![address.clone()])))
    }
}

/// Plain TCP.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tcp {
    /// The local address to connect from.
    pub source: Option<IpAddr>,
}

impl Tcp {
    /// Connects to the first of the host's addresses that answers.
    pub async fn connect(self, address: &Address) -> io::Result<TcpStream> {
        let peers = addresses_at(&address.host, address.port).await?;
        first_to_answer(peers.into_iter().map(|peer| connect(peer, self.source))).await
    }
}

impl Dial for Tcp {
    fn dial(&self, address: &Address) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
        let (tcp, address) = (*self, address.clone());
        Box::pin(async move { Ok(Box::new(tcp.connect(&address).await?) as _) })
    }

    fn resolve(&self, address: &Address) -> BoxFuture<'static, io::Result<Vec<Address>>> {
        let Address { host, port, .. } = address.clone();
        Box::pin(async move {
            let found = addresses_at(&host, port).await?;
            Ok(found.into_iter().map(Into::into).collect())
        })
    }
}

/// What one attempt to connect tells its server, and what it has found.
#[derive(Default)]
pub(super) struct Dialling {
    /// Whether nobody waits for it.
    pub(super) is_patient: bool,
    /// Whether a name's addresses are tried in any order.
    pub(super) is_shuffled: bool,
    /// Whether it goes no further than to reach the server.
    pub(super) is_knock: bool,
    /// Whether the server's machine has accepted the connection.
    pub(super) has_reached: AtomicBool,
}

/// An open WebSocket to a server. Its first message is the server's hello.
pub type WebSocket = WebSocketStream<Watched>;

/// The servers of one host, and how to reach them. Clones share everything.
#[derive(Clone)]
pub struct Network {
    /// Those that were given, and then those that only the host has named.
    servers: Arc<[Address]>,
    given: usize,
    /// The relays that follow the client's groups, by the host's word.
    pool: Arc<[Address]>,
    dialer: Arc<dyn Dial>,
    /// The roots that were given, and what trusts them.
    tls: Option<(Blob, TlsConnector)>,
    vetting: Arc<RwLock<Vetting>>,
}

impl Network {
    /// These servers, over TCP. Certificates are checked against the system's roots.
    pub fn new(servers: Vec<Address>) -> Self {
        Self {
            given: servers.len(),
            servers: servers.into(),
            pool: Arc::default(),
            dialer: Arc::new(Tcp::default()),
            tls: None,
            vetting: Arc::default(),
        }
    }

    /// Also reaches these servers that the host has named, in place of any that it named before.
    /// None without TLS is taken if all the given ones have it.
    #[expect(clippy::indexing_slicing, reason = "the given servers come first")]
    pub fn with_learned(self, learned: impl IntoIterator<Item = Address>) -> Self {
        let mut servers = self.servers[..self.given].to_vec();
        let needs_tls = servers.iter().all(|server| server.tls);
        for server in learned.into_iter().take(LEARNED) {
            if (server.tls || !needs_tls) && !servers.contains(&server) {
                servers.push(server);
            }
        }
        let servers = servers.into();
        Self { servers, ..self }
    }

    /// The servers that only the host has named.
    #[expect(clippy::indexing_slicing, reason = "the given servers come first")]
    pub fn learned(&self) -> &[Address] {
        &self.servers[self.given..]
    }

    /// Tries those of its servers first that are in `pool`, since they follow the client's groups.
    pub fn with_pool(self, pool: impl IntoIterator<Item = Address>) -> Self {
        let pool = pool.into_iter().take(LEARNED).collect();
        Self { pool, ..self }
    }

    /// Those servers.
    pub fn pool(&self) -> &[Address] {
        &self.pool
    }

    /// Their places in the list.
    pub(super) fn places_of_pool(&self) -> Vec<usize> {
        let place = |address| self.servers.iter().position(|it| it == address);
        self.pool.iter().filter_map(place).collect()
    }

    /// Gets streams from `dialer`.
    pub fn with_dialer(self, dialer: Arc<dyn Dial>) -> Self {
        Self { dialer, ..self }
    }

    /// Trusts only the certificates in this PEM text.
    pub fn with_roots(self, pem: &[u8]) -> io::Result<Self> {
        let mut roots = RootCertStore::empty();
        for certificate in super::certificates_in(pem)? {
            roots.add(certificate).map_err(io::Error::other)?;
        }
        if roots.is_empty() {
            return Err(io::Error::other("the PEM text holds no certificate"));
        }
        let tls = Some((pem.to_vec().into(), connector(roots)));
        Ok(Self { tls, ..self })
    }

    /// Goes on from what [`Network::vetting`] gave in an earlier run.
    pub fn with_vetting(self, vetting: Vetting) -> Self {
        let vetting = Arc::new(vetting.into());
        Self { vetting, ..self }
    }

    /// What the host's greetings have taught so far.
    pub fn vetting(&self) -> Vetting {
        self.vetting.read().clone()
    }

    /// Checks that the greeting on `socket` is from a server of the host that it names, with no stranger
    /// between. Nothing may be sent before that, nor until any probation that this gives has ended.
    pub fn vet(
        &self,
        address: &Address,
        socket: &WebSocket,
        hello: &wire::Hello,
    ) -> io::Result<Option<Probation>> {
        (self.vetting.read()).check(address, socket.get_ref().sessions, hello)
    }

    /// Learns from a greeting that has been vetted, and that names the right host.
    pub fn greeted(&self, hello: &wire::Hello) {
        self.vetting.write().learn(hello);
    }

    /// The servers.
    pub fn servers(&self) -> &[Address] {
        &self.servers
    }

    /// The PEM text given to [`Network::with_roots`].
    pub fn roots(&self) -> Option<&Blob> {
        self.tls.as_ref().map(|(pem, _)| pem)
    }

    /// Opens a WebSocket to `address`.
    pub async fn open(&self, address: &Address) -> io::Result<WebSocket> {
        self.open_as(address, &Dialling::default()).await
    }

    /// The same, but a name's addresses are tried in any order, since the first may be of no use.
    pub async fn open_any(&self, address: &Address) -> io::Result<WebSocket> {
        let how = Dialling {
            is_shuffled: true,
            ..Dialling::default()
        };
        self.open_as(address, &how).await
    }

    /// Connects to a server's machine, and hangs up without a word.
    pub async fn knock(&self, address: &Address) -> io::Result<()> {
        let places = self.dialer.resolve(address).await?;
        let dials = places.iter().map(|place| self.dialer.dial(place));
        first_to_answer(dials).await.map(drop)
    }

    pub(super) async fn open_as(&self, address: &Address, how: &Dialling) -> io::Result<WebSocket> {
        let mut places = self.dialer.resolve(address).await?;
        if how.is_shuffled {
            places.shuffle(&mut rand::rng());
        }
        first_to_answer(
            places
                .into_iter()
                .map(|place| self.open_at(address, place, how)),
        )
        .await
    }

    async fn open_at(
        &self,
        address: &Address,
        place: Address,
        how: &Dialling,
    ) -> io::Result<WebSocket> {
        static SYSTEM: SystemRoots<TlsConnector> = SystemRoots::new(|all| {
            let mut roots = RootCertStore::empty();
            roots.add_parsable_certificates(all);
            connector(roots)
        });
        let ear = Ear::default();
        let heard = ear.on(self.dialer.dial(&place).await?);
        how.has_reached.store(true, Relaxed);
        if how.is_knock {
            return std::future::pending().await;
        }
        let (mut sessions, mut is_direct) = (None, false);
        let stream: Box<dyn Stream> = if address.tls {
            let name = ServerName::try_from(address.host.clone()).map_err(io::Error::other)?;
            let tls = &(self.tls.as_ref()).map_or_else(|| SYSTEM.get(), |(_, tls)| tls.clone());
            let (stream, early) =
                Box::pin(shake_hands(tls, name, Buffered::new(heard), how)).await?;
            let (_, tls) = stream.get_ref();
            let exported = tls.export_keying_material([0; 32], wire::SESSION_LABEL, None);
            sessions = Some([early, Hash(exported.map_err(io::Error::other)?)]);
            is_direct = tls.alpn_protocol() == Some(wire::DIRECT_ALPN);
            stream
        } else {
            Box::new(heard)
        };
        let builder = ClientBuilder::new().uri(&format!("{address}{}", wire::CONNECT_PATH));
        let limits = Limits::default().max_payload_len(Some(limits::SERVER_MESSAGE_BYTES));
        let builder = builder.map_err(io::Error::other)?.limits(limits);
        let watched = Watched {
            stream,
            ear,
            sessions,
            is_drained: false,
        };
        if is_direct {
            return Ok(builder.take_over(watched));
        }
        let upgraded = builder.connect_on(watched).await;
        Ok(upgraded.map_err(io::Error::other)?.0)
    }
}

/// Begins TLS on `stream`. Also returns its [early session](wire::early_session).
async fn shake_hands<S: Stream>(
    tls: &TlsConnector,
    name: ServerName<'static>,
    stream: S,
    how: &Dialling,
) -> io::Result<(Box<TlsStream<S>>, Hash)> {
    let mut protocols = vec![wire::DIRECT_ALPN.into(), b"http/1.1".into()];
    protocols.extend(how.is_patient.then(|| wire::PATIENT_ALPN.into()));
    let mut hello = Vec::new();
    let take_hello = |tls: &mut ClientConnection| {
        while tls.wants_write() && tls.write_tls(&mut hello).is_ok() {}
    };
    let mut rest = tls
        .with_alpn(protocols)
        .connect_with(name, stream, take_hello);
    if let Some(stream) = rest.get_mut() {
        stream.write_all(&hello).await?;
        stream.flush().await?;
    }
    let early = wire::early_session(&hello);
    Ok((Box::new(rest.await?), early))
}

#[expect(
    clippy::expect_used,
    reason = "the default provider has the default versions"
)]
fn connector(roots: RootCertStore) -> TlsConnector {
    let mut config = ClientConfig::builder_with_provider(super::tls_provider().into())
        .with_safe_default_protocol_versions()
        .expect("the default provider has the default versions")
        .with_root_certificates(roots)
        .with_no_client_auth();
    // Without it, the secret that names a session of TLS 1.2 need not be unique (RFC 7627).
    config.require_ems = true;
    Arc::new(config).into()
}

/// A WebSocket makes room for a message once it has the length, and moves what it has read by then.
const FIRST_READ_BYTES: usize = 2 << 10;

/// A stream that notes when bytes arrive, so that a long message on a slow link is not taken for
/// silence.
pub struct Watched {
    stream: Box<dyn Stream>,
    ear: Ear,
    /// The names of its TLS session, if it has one: before the handshake ended, and after.
    sessions: Option<[Hash; 2]>,
    /// Whether the last read found nothing, so that the next is likely to begin a message.
    is_drained: bool,
}

impl Watched {
    /// What hears the socket.
    pub fn ear(&self) -> &Ear {
        &self.ear
    }
}

impl AsyncRead for Watched {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let read = match self.is_drained && buffer.remaining() > FIRST_READ_BYTES {
            true => {
                let mut first = ReadBuf::new(buffer.initialize_unfilled_to(FIRST_READ_BYTES));
                let read = Pin::new(&mut self.stream).poll_read(cx, &mut first);
                let count = first.filled().len();
                buffer.advance(count);
                read
            }
            false => Pin::new(&mut self.stream).poll_read(cx, buffer),
        };
        self.is_drained = read.is_pending();
        read
    }
}

fn count_sent(write: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
    if let Poll::Ready(Ok(bytes)) = write {
        crate::count!("bytes_sent.to_servers", bytes);
    }
    write
}

impl AsyncWrite for Watched {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        count_sent(Pin::new(&mut self.stream).poll_write(cx, bytes))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        if self.stream.is_write_vectored() {
            return count_sent(Pin::new(&mut self.stream).poll_write_vectored(cx, parts));
        }
        // Otherwise a frame's header and its payload would each be a packet.
        let parts: Vec<&[u8]> = parts.iter().map(|part| &**part).collect();
        self.poll_write(cx, &parts.concat())
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
