//! The one HTTPS port. It ends TLS, and passes each request on to the node or to the personal server.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use hearth_server::api::{Listener, fixed_server_config, server_config};
use hearth_server::{Config, Tls};
use http_body_util::{Either, Full};
use hyper::body::{Bytes, Incoming};
use hyper::header::{CACHE_CONTROL, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response, StatusCode, upgrade};
use hyper_util::rt::{TokioIo, TokioTimer};
use rustls::ServerConfig;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::copy_bidirectional;
use tokio::net::{TcpStream, UnixStream};
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_rustls::LazyConfigAcceptor;

use super::https::exchange;

/// The protocol in which an ACME authority checks that this port is the domain's (RFC 8737).
pub(super) const ACME_ALPN: &[u8] = b"acme-tls/1";
/// All that a node serves to clients is under this path, and nothing of a personal server's.
const NODE_PATH: &str = "/xrpc/";
/// How long a caller may take over TLS, or over the head of its next request.
const HEAD_WAIT: Duration = Duration::from_secs(30);
const HEAD_BYTES: usize = 64 << 10;
/// After this much silence, the system checks that the caller is still there.
const KEEPALIVE: Duration = Duration::from_secs(60);

/// What counts a connection against the limits, for as long as any task serves it.
type Place = Arc<dyn Send + Sync>;

/// What new connections are shown.
#[derive(Default)]
pub(super) struct Certificates {
    usual: watch::Sender<Option<Arc<ServerConfig>>>,
    /// The answer to an ACME authority's challenge, while one is under way.
    pub(super) challenge: watch::Sender<Option<Arc<ServerConfig>>>,
}

impl Certificates {
    /// Shows these files from now on, and reads them again at each SIGHUP.
    pub(super) fn show(&self, files: &Tls) -> Result<()> {
        self.usual.send_replace(Some(server_config(files)?.into()));
        Ok(())
    }

    /// Shows this key and chain from now on.
    pub(super) fn show_pem(&self, pem: &[u8]) -> Result<()> {
        self.usual
            .send_replace(Some(fixed_server_config(pem)?.into()));
        Ok(())
    }

    pub(super) async fn until_shown(&self) {
        self.usual.subscribe().wait_for(Option::is_some).await.ok();
    }
}

pub(super) struct Proxy {
    listener: Listener,
    routes: Arc<Routes>,
}

struct Routes {
    certificates: Arc<Certificates>,
    node: SocketAddr,
    home: PathBuf,
}

impl Proxy {
    /// Callers get the limits in the node's `config`, which the node cannot apply behind a proxy.
    pub(super) fn bind(
        address: SocketAddr,
        config: &Config,
        home: PathBuf,
        certificates: Arc<Certificates>,
    ) -> Result<Self> {
        let listener = Listener::bind(address, None, &config.limits(), false)?;
        let routes = Arc::new(Routes {
            certificates,
            node: config.listen,
            home,
        });
        Ok(Self { listener, routes })
    }

    pub(super) async fn serve(&self) -> Infallible {
        loop {
            let (tcp, place) = self.listener.next_caller().await;
            let routes = self.routes.clone();
            tokio::spawn(async move {
                if let Err(error) = routes.serve(tcp, place).await {
                    tracing::debug!("a connection failed: {error:#}");
                }
            });
        }
    }
}

impl Routes {
    async fn serve(&self, tcp: TcpStream, place: Place) -> Result<()> {
        SockRef::from(&tcp).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE))?;
        let start = timeout(HEAD_WAIT, LazyConfigAcceptor::new(Default::default(), tcp)).await??;
        let is_challenge = (start.client_hello().alpn()).is_some_and(|it| it.eq([ACME_ALPN]));
        let shown = match is_challenge {
            true => &self.certificates.challenge,
            false => &self.certificates.usual,
        };
        let config = shown.borrow().clone().context("there is no certificate")?;
        let stream = timeout(HEAD_WAIT, start.into_stream(config)).await??;
        if is_challenge {
            return Ok(());
        }
        let service = service_fn(|request| async {
            Ok::<_, Infallible>(match self.forward(request, place.clone()).await {
                Ok(response) => response.map(Either::Left),
                Err(error) => {
                    tracing::debug!("a request could not be passed on: {error:#}");
                    unavailable().map(Either::Right)
                }
            })
        });
        let mut http = http1::Builder::new();
        http.timer(TokioTimer::new())
            .header_read_timeout(HEAD_WAIT)
            .max_buf_size(HEAD_BYTES);
        let serving = http.serve_connection(TokioIo::new(stream), service);
        Ok(serving.with_upgrades().await?)
    }

    /// Each request has a connection of its own to its server, and bodies pass as they arrive.
    async fn forward(
        &self,
        mut request: Request<Incoming>,
        place: Place,
    ) -> Result<Response<Incoming>> {
        let caller = upgrade::on(&mut request);
        let mut response = match request.uri().path().starts_with(NODE_PATH) {
            true => exchange(hearth_client::connect(self.node, None).await?, request).await?,
            false => exchange(UnixStream::connect(&self.home).await?, request).await?,
        };
        if response.status() == StatusCode::SWITCHING_PROTOCOLS {
            let server = upgrade::on(&mut response);
            tokio::spawn(async move {
                let _place = place;
                let (caller, server) = tokio::try_join!(caller, server)?;
                copy_bidirectional(&mut TokioIo::new(caller), &mut TokioIo::new(server)).await?;
                anyhow::Ok(())
            });
        }
        Ok(response)
    }
}

fn unavailable() -> Response<Full<Bytes>> {
    let mut response =
        Response::new("The server is not running just now. Try again soon.\n".into());
    *response.status_mut() = StatusCode::BAD_GATEWAY;
    (response.headers_mut()).insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    response
}
