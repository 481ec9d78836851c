//! Accepting clients: TCP, TLS if it is set up, HTTP, and the upgrade to a WebSocket.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::body::{Body, to_bytes};
use axum::extract::Request;
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::{Next, from_fn};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use futures_util::{FutureExt, TryFutureExt};
use hearth_client::Address;
use hearth_core::wire::{Approach, CONNECT_PATH, ProblemCode};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use rustls::ServerConfig;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::sleep;
use tungstenite::handshake::server::create_response_with_body;

use super::certificate::server_config;
use super::connection::Opening;
use super::handshake::{HANDSHAKE_WAIT, Handshakes, Sequel};
use super::intake::Metered;
use super::outflow::guarded;
use super::places::{Limits, Place, Places};
use super::xrpc::{self, Failure};
use super::{Service, connection};
use crate::Tls;
use crate::workers::Workers;

/// Room for a region's personal servers to return in the same second.
const BACKLOG: u32 = 16_384;
/// The most URLs of proxies, which every greeting carries.
const PROXY_URLS: usize = 16;
/// The largest head of a request.
const HEAD_BYTES: usize = 64 << 10;
/// What the system may hold for a client beyond the bytes in flight. At its own limit of megabytes,
/// a crowd that fell behind would use up the memory that all connections share.
#[cfg(target_os = "linux")]
const UNSENT_BYTES: u32 = 128 << 10;
/// A client whose socket has taken nothing for this long is dropped, with all that waits for it.
#[cfg(target_os = "linux")]
const UNREAD_WAIT: Duration = Duration::from_secs(120);

/// A bound socket for clients.
pub struct Listener {
    socket: TcpListener,
    tls: Option<ServerConfig>,
    proxy_urls: Vec<String>,
    pub(crate) places: Arc<Places>,
    /// Where handshakes wait for their turns. Without one, none waits.
    pub(crate) workers: Option<Arc<Workers>>,
}

impl Listener {
    /// Binds `address`. It must be called inside the runtime that is to serve.
    pub fn bind(
        address: SocketAddr,
        tls: Option<&Tls>,
        limits: &Limits,
        behind_proxy: bool,
    ) -> Result<Self> {
        let socket = bind(address)?;
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&socket).set_tcp_notsent_lowat(UNSENT_BYTES)?;
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&socket).set_tcp_user_timeout(Some(UNREAD_WAIT))?;
        Ok(Self {
            tls: tls.map(server_config).transpose()?,
            places: Places::new(limits, behind_proxy),
            proxy_urls: Vec::new(),
            workers: None,
            socket,
        })
    }

    /// Tells clients that whatever ends their TLS at these URLs is the operator's own.
    pub(crate) fn name_proxies(&mut self, urls: &[String], behind_proxy: bool) -> Result<()> {
        self.proxy_urls = proxy_urls(urls)?;
        if urls.is_empty() && behind_proxy {
            tracing::warn!(
                "if a proxy ends clients' TLS, give its URL with --proxy-url; clients refuse a \
                 proxy that is not named"
            );
        }
        Ok(())
    }

    /// The address that was bound.
    pub fn address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// The next caller within the limits, for a proxy to serve. It counts against them until the second part is dropped.
    pub async fn next_caller(&self) -> (TcpStream, Arc<dyn Send + Sync>) {
        loop {
            let (tcp, caller) = accept(&self.socket).await;
            // The proxy opens a second socket to pass it on.
            if let Some(place) = self.places.take_with(caller.ip(), 2) {
                return (tcp, place);
            }
        }
    }

    /// Serves clients until it is dropped. Open connections last as long as the runtime.
    pub async fn serve(self, service: Arc<dyn Service>) {
        self.serve_all(router(service.clone()), Some(service)).await;
    }

    /// Serves plain HTTP requests in the same way.
    pub(crate) async fn serve_routes(self, router: Router) {
        self.serve_all(router, None).await;
    }

    async fn serve_all(self, router: Router, service: Option<Arc<dyn Service>>) {
        let tls = self
            .tls
            .map(|it| Handshakes::new(it, service.clone(), self.workers));
        loop {
            let (tcp, caller) = accept(&self.socket).await;
            let Some(place) = self.places.take(caller.ip()) else {
                // Closing at once sends the client on to another node.
                continue;
            };
            let stream = Metered::new(tcp, place);
            let (router, place) = (router.clone(), Some(stream.place.clone()));
            let approach = Approach {
                session: None,
                urls: self.proxy_urls.clone(),
            };
            let Some(tls) = tls.clone() else {
                tokio::spawn(serve_http(stream, router, place, approach));
                continue;
            };
            let service = service.clone();
            tokio::spawn(async move {
                match (Box::pin(tls.shake(stream, approach)).await, service) {
                    (Ok((stream, Sequel::Http(approach))), _) => {
                        Box::pin(serve_http(stream, router, place, approach)).await;
                    }
                    // A task of its own, which does not keep the handshake's memory.
                    (Ok((stream, Sequel::WebSocket(opening))), Some(service)) => {
                        let stream = Box::new(stream);
                        tokio::spawn(async move {
                            connection::serve(stream, &*service, place, opening).await
                        });
                    }
                    _ => {}
                }
            });
        }
    }
}

/// Checks the URLs of proxies, and spells each as clients do.
pub(crate) fn proxy_urls(urls: &[String]) -> Result<Vec<String>> {
    ensure!(
        urls.len() <= PROXY_URLS,
        "a server can have at most {PROXY_URLS} URLs of proxies"
    );
    let spell = |url: &String| {
        let address = url.parse().ok().filter(|it: &Address| it.tls);
        let wrong = || format!("a proxy's URL must be wss://HOST or wss://HOST:PORT, not {url}");
        Ok(address.with_context(wrong)?.to_string())
    };
    urls.iter().map(spell).collect()
}

fn router(service: Arc<dyn Service>) -> Router {
    let (described, routes) = (service.clone(), service.routes());
    routes
        .route(
            "/xrpc/example.hearth.describeServer",
            get(move || async move { Json(described.hello()) }),
        )
        .route(
            CONNECT_PATH,
            get(move |request| async move { upgrade(request, service) }),
        )
        .method_not_allowed_fallback(xrpc::wrong_verb)
        .fallback(xrpc::unknown)
        .layer(from_fn(xrpc::for_any_origin))
        .layer(from_fn(charge_reply))
        .with_state(())
}

/// Counts a reply against its connection until the client has taken it.
async fn charge_reply(request: Request, next: Next) -> Response {
    let place = request.extensions().get::<Option<Arc<Place>>>();
    let account = place.and_then(|place| Some(place.as_ref()?.account.clone()));
    let (head, body) = next.run(request).await.into_parts();
    let bytes = to_bytes(body, usize::MAX).await;
    let Ok(bytes) = bytes else {
        return StatusCode::INTERNAL_SERVER_ERROR.into_response();
    };
    let charge = account.unwrap_or_default().charge(bytes.len());
    Response::from_parts(head, Body::from(guarded(bytes, charge)))
}

/// A proxy that kept a reply would show a post after its retraction, or a private one to others.
fn forbid_storing(mut response: Response) -> Response {
    let no_store = HeaderValue::from_static("no-store");
    (response.headers_mut()).insert(header::CACHE_CONTROL, no_store);
    response
}

/// Serves a stream that was accepted elsewhere, and does not count against the limit.
pub(crate) async fn serve_stream<S>(stream: S, service: Arc<dyn Service>)
where
    S: AsyncRead + AsyncWrite + Send + Unpin + 'static,
{
    serve_http(stream, router(service), None, Approach::default()).await;
}

async fn serve_http<S>(stream: S, router: Router, place: Option<Arc<Place>>, approach: Approach)
where
    S: AsyncRead + AsyncWrite + Send + Unpin + 'static,
{
    use hyper::service::{Service as _, service_fn};
    let router = TowerToHyperService::new(router);
    let service = service_fn(move |mut request| {
        request.extensions_mut().insert(place.clone());
        request.extensions_mut().insert(approach.clone());
        let (answer, place) = (router.call(request).map_ok(forbid_storing), place.clone());
        answer.inspect(move |_| place.iter().for_each(|place| place.meter.clear()))
    });
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new())
        .header_read_timeout(HANDSHAKE_WAIT)
        // A reply is then held as it is, with its charge, and is not copied.
        .writev(true)
        .max_buf_size(HEAD_BYTES);
    let serving = http.serve_connection(TokioIo::new(stream), service);
    if let Err(error) = serving.with_upgrades().await {
        tracing::debug!(%error, "an HTTP connection failed");
    }
}

/// The server's half of RFC 6455's opening handshake.
fn upgrade(mut request: Request, service: Arc<dyn Service>) -> Result<Response, Failure> {
    let accepted = create_response_with_body(&request, Body::empty).map_err(|why| {
        ProblemCode::InvalidRequest
            .because(format!("this method is a WebSocket of version 13 ({why})"))
    })?;
    // The library leaves the key's form unchecked.
    let key = data_encoding::BASE64.decode(request.headers()[header::SEC_WEBSOCKET_KEY].as_bytes());
    if !key.is_ok_and(|key| key.len() == 16) {
        let why = "a WebSocket's key must be 16 bytes in base64";
        return Err(ProblemCode::InvalidRequest.because(why).into());
    }
    let place = request
        .extensions_mut()
        .remove::<Option<Arc<Place>>>()
        .flatten();
    let approach = request.extensions_mut().remove().unwrap_or_default();
    let upgrading = hyper::upgrade::on(&mut request);
    tokio::spawn(async move {
        if let Ok(stream) = upgrading.await {
            let (parts, ungreeted) = (service.parts(), Some(approach));
            connection::serve(
                TokioIo::new(stream),
                &*service,
                place,
                Opening { parts, ungreeted },
            )
            .await;
        }
    });
    Ok(accepted)
}

fn socket_for(address: SocketAddr) -> io::Result<TcpSocket> {
    match address {
        SocketAddr::V4(_) => TcpSocket::new_v4(),
        SocketAddr::V6(_) => TcpSocket::new_v6(),
    }
}

pub(crate) fn bind(address: SocketAddr) -> Result<TcpListener> {
    let bind = || {
        let socket = socket_for(address)?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(BACKLOG)
    };
    bind().with_context(|| format!("cannot listen on {address}; free it, or choose another"))
}

/// The next caller. A failure, such as a lack of descriptors, is waited out.
pub(crate) async fn accept(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok((stream, caller)) => {
                stream.set_nodelay(true).ok();
                return (stream, caller);
            }
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(Duration::from_millis(100)).await;
            }
        }
    }
}
