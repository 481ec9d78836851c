//! Making HTTP requests, one to a connection.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{self, Poll};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use hearth_client::{addresses_at, certificates_in, connect, first_to_answer, tls_provider};
use hyper::body::{Body, Bytes, Incoming};
use hyper::client::conn::http1;
use hyper::header::{HOST, RETRY_AFTER};
use hyper::{Request, Response};
use hyper_util::rt::TokioIo;
use instant_acme::{BodyWrapper, BytesResponse, HttpClient};
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, RootCertStore};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::watch;
use tokio_rustls::TlsConnector;

/// Sends one request on `stream`, which lasts until the reply has been read or dropped.
pub(super) async fn exchange<S, B>(stream: S, request: Request<B>) -> Result<Response<Incoming>>
where
    S: AsyncRead + AsyncWrite + Unpin + Send + 'static,
    B: Body<Data: Send, Error: Into<Box<dyn std::error::Error + Send + Sync>>> + Send + 'static,
{
    let (mut sender, connection) = http1::handshake(TokioIo::new(Hearing(stream))).await?;
    tokio::spawn(connection.with_upgrades());
    Ok(sender.send_request(request).await?)
}

/// A stream that drops what its other end no longer takes. A server may answer and close before it has read a
/// request's body, and a failed write would then lose that answer. Reading still tells if there is none.
struct Hearing<S>(S);

impl<S: AsyncRead + Unpin> AsyncRead for Hearing<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut task::Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_read(cx, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Hearing<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut task::Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0)
            .poll_write(cx, bytes)
            .map(|written| match written {
                Err(error)
                    if matches!(
                        error.kind(),
                        ErrorKind::BrokenPipe | ErrorKind::ConnectionReset
                    ) =>
                {
                    Ok(bytes.len())
                }
                written => written,
            })
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut task::Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut task::Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(cx)
    }
}

/// How an ACME authority is asked: it is dialled as every other server is.
#[derive(Clone)]
pub(super) struct Https {
    tls: TlsConnector,
    /// The pause that the authority asked for when it last refused a request.
    pub(super) asked_pause: watch::Sender<Duration>,
}

impl Https {
    /// Trusts the certificates in `file`, or else the system's.
    pub(super) fn trusting(file: Option<&Path>) -> Result<Self> {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(match file {
            Some(path) => (fs::read(path).and_then(|pem| certificates_in(&pem)))
                .with_context(|| format!("cannot read certificates from {}", path.display()))?,
            None => rustls_native_certs::load_native_certs().certs,
        });
        ensure!(
            !roots.is_empty(),
            "no certificate is trusted for the ACME directory; install ca-certificates, or name some with --acme-ca"
        );
        let config = ClientConfig::builder_with_provider(tls_provider().into())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth();
        Ok(Self {
            tls: Arc::new(config).into(),
            asked_pause: watch::Sender::default(),
        })
    }

    async fn send(self, mut request: Request<BodyWrapper<Bytes>>) -> Result<Response<Incoming>> {
        let url = request.uri().clone();
        let authority = url
            .authority()
            .filter(|_| url.scheme_str() == Some("https"));
        let authority = authority.with_context(|| format!("{url} is not an https:// URL"))?;
        let host = authority.host().trim_matches(['[', ']']);
        let name = ServerName::try_from(host.to_owned())?;
        let dial = async {
            let addresses = addresses_at(host, authority.port_u16().unwrap_or(443)).await?;
            let shake = |address| {
                let (tls, name) = (&self.tls, name.clone());
                async move { tls.connect(name, connect(address, None).await?).await }
            };
            first_to_answer(addresses.into_iter().map(shake)).await
        };
        let stream = dial
            .await
            .with_context(|| format!("cannot reach {authority}"))?;
        (request.headers_mut()).insert(HOST, authority.as_str().parse()?);
        *request.uri_mut() = url.path_and_query().map_or("/", |it| it.as_str()).parse()?;
        let response = exchange(stream, request).await?;
        if let Some(pause) = retry_after(&response).filter(|_| !response.status().is_success()) {
            self.asked_pause.send_replace(pause);
        }
        Ok(response)
    }
}

fn retry_after(response: &Response<Incoming>) -> Option<Duration> {
    let text = response.headers().get(RETRY_AFTER)?.to_str().ok()?;
    let until_date = || {
        httpdate::parse_http_date(text)
            .ok()?
            .duration_since(SystemTime::now())
            .ok()
    };
    text.parse()
        .map(Duration::from_secs)
        .ok()
        .or_else(until_date)
}

impl HttpClient for Https {
    fn request(
        &self,
        request: Request<BodyWrapper<Bytes>>,
    ) -> Pin<Box<dyn Future<Output = Result<BytesResponse, instant_acme::Error>> + Send>> {
        let sending = self.clone().send(request);
        let failure = |error| instant_acme::Error::Other(format!("{error:#}").into());
        Box::pin(async move { sending.await.map(Into::into).map_err(failure) })
    }
}

#[cfg(test)]
#[tokio::test]
async fn an_answer_is_heard_though_its_server_would_not_take_the_request() {
    use tokio::io::AsyncWriteExt;

    let (near, mut far) = tokio::net::UnixStream::pair().unwrap();
    socket2::SockRef::from(&far)
        .shutdown(std::net::Shutdown::Read)
        .unwrap();
    let (taken, is_taken) = tokio::sync::oneshot::channel();
    let body = futures_util::stream::once(async {
        taken.send(()).unwrap();
        io::Result::Ok(hyper::body::Frame::data(Bytes::from("unread")))
    });
    near.writable().await.unwrap();
    let request = Request::post("/").body(http_body_util::StreamBody::new(body));
    let answer = async {
        is_taken.await.unwrap();
        far.write_all(b"HTTP/1.1 204 No Content\r\n\r\n").await
    };
    let (response, _) = tokio::join!(exchange(near, request.unwrap()), answer);
    assert_eq!(response.unwrap().status(), 204);
}
