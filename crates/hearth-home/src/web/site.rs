//! Keeping other sites out.
//!
//! A request must name this server as its `Host`, which defeats DNS rebinding, and must not come
//! from another origin. It carries no cookie, so another site's request has no credential anyway.
//!
//! While the server is stopped, a stranger can take its port and leave a tab, a service worker or a
//! cached page at any origin that it can foresee. So each run has a random origin of its own, which
//! is chosen once the port is held, and browsers are sent there. A proxy's origin cannot change,
//! so it is served only on a Unix socket, whose name no stranger can take.

use std::net::SocketAddr;
use std::str::FromStr;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderValue, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Redirect, Response};
use hearth_core::Hash;
use tokio::sync::{Notify, RwLock};

use super::entry::Challenges;
use super::tokens::Tokens;
use crate::Error;
use crate::web::App;

/// Each run's name is a random one under this. They are all one site, so that a frame at the new
/// origin shares its storage with the page that a reload brings there.
const DOMAIN: &str = "hearth.localhost";
/// The one page that may be framed, and only by the page of an earlier run.
const COURIER: &str = "/courier.html";
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self' blob:; connect-src 'self'; base-uri 'none'; form-action 'none'; \
    require-trusted-types-for 'script'; trusted-types server worker; manifest-src 'self'";
const HEADERS: [(&str, &str); 6] = [
    ("cache-control", "no-store"),
    ("cross-origin-opener-policy", "same-origin"),
    ("cross-origin-resource-policy", "same-origin"),
    ("referrer-policy", "same-origin"),
    ("x-content-type-options", "nosniff"),
    ("x-dns-prefetch-control", "off"),
];

/// Where a proxy offers the web app: `https://HOST[:PORT]`.
#[derive(Clone, Debug)]
pub(crate) struct Origin(Authority);

impl FromStr for Origin {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let text = text.trim_end_matches('/').to_ascii_lowercase();
        let host = text.trim_end_matches(":443").strip_prefix("https://");
        let host = host.and_then(|host| host.parse().ok()).map(Self);
        host.ok_or("give https://HOST or https://HOST:PORT, with no path")
    }
}

/// How a request has come in.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Way {
    Port,
    /// By the proxy's socket.
    Proxy,
}

impl Way {
    /// A request's `Host`, as an origin would spell it: in lower case, and without the scheme's own port.
    fn host(self, headers: &HeaderMap) -> Option<String> {
        let host = headers.get(header::HOST)?.to_str().ok()?;
        let usual = match self {
            Self::Port => ":80",
            Self::Proxy => ":443",
        };
        Some(
            host.strip_suffix(usual)
                .unwrap_or(host)
                .to_ascii_lowercase(),
        )
    }
}

/// This run of the server, as browsers know it.
pub(crate) struct Site {
    /// The proxy's origin, if there is one.
    proxy: Option<String>,
    /// The origins of its ports. Without a proxy, links use the first.
    origins: Vec<String>,
    /// This run's own origin. There is none behind a proxy, whose name is fixed.
    pub(super) own: Option<String>,
    /// Where it listens, for a proxy and for browsers.
    pub(super) address: String,
    /// The domain that its passkeys belong to, which is the same in every run.
    pub(super) domain: String,
    pub(super) tokens: Tokens,
    pub(super) challenges: Challenges,
    /// Shared by those who trade one way in for another, such as a session for a link. Signing out
    /// everywhere takes it alone, and so misses none.
    pub(super) entering: Arc<RwLock<()>>,
    /// Told when a browser asks to be notified.
    pub(super) subscribed: Notify,
}

impl Site {
    pub(crate) fn new(
        address: SocketAddr,
        port: u16,
        entrance: Option<SocketAddr>,
        proxy: Option<Origin>,
    ) -> Self {
        let name: u64 = rand::random();
        let http = |host: String| format!("http://{}", host.trim_end_matches(":80"));
        let own = (proxy.is_none()).then(|| http(format!("{name:016x}.{DOMAIN}:{port}")));
        let domain = proxy.as_ref().map_or(DOMAIN, |it| it.0.host()).into();
        let proxy = proxy.map(|Origin(host)| format!("https://{host}"));
        let entrance = entrance.map(|it| http(it.to_string()));
        let local = [address.to_string(), format!("localhost:{port}")].map(http);
        let first = [entrance, own.clone()].into_iter().flatten();
        Self {
            origins: first.chain(local).collect(),
            tokens: Tokens::new(proxy.is_some()),
            challenges: Challenges::new(),
            entering: Arc::default(),
            subscribed: Notify::new(),
            domain,
            own,
            proxy,
            address: format!("{address} {port}"),
        }
    }

    pub(crate) fn has_proxy(&self) -> bool {
        self.proxy.is_some()
    }

    /// It is the same in all the runs that a token may be good for.
    pub(crate) fn era(&self) -> Hash {
        Hash::of(&[self.page_origin().as_bytes()])
    }

    /// Where sign-in links lead.
    #[expect(clippy::indexing_slicing, reason = "there is an origin")]
    pub(crate) fn origin(&self) -> &str {
        self.proxy.as_ref().unwrap_or(&self.origins[0])
    }

    /// The one origin at which a browser is given the app. Later runs redirect from it, so invites lead there.
    pub(crate) fn page_origin(&self) -> &str {
        self.own.as_deref().unwrap_or(self.origin())
    }

    fn admits(&self, way: Way, headers: &HeaderMap) -> bool {
        let text = |name| headers.get(name).map(|it| it.to_str().unwrap_or_default());
        let host = way.host(headers);
        let host = host.as_deref();
        let origins = match way {
            Way::Port => &self.origins[..],
            Way::Proxy => self.proxy.as_slice(),
        };
        let mut hosts = origins.iter().map(|ours| ours.split("://").nth(1));
        let is_ours = |origin| origins.iter().any(|it| it == origin) || self.is_a_runs(origin);
        (hosts.any(|ours| ours == host) || host.is_some_and(|host| self.is_a_runs(host)))
            && text(header::ORIGIN).is_none_or(is_ours)
    }

    /// What follows the name in every run's host and origin.
    fn family(&self) -> Option<&str> {
        Some(self.own.as_ref()?.split_once('.')?.1)
    }

    /// Whether a host or an origin is that of some run. An open page keeps its own over a restart.
    fn is_a_runs(&self, text: &str) -> bool {
        (text.split_once('.')).is_some_and(|(_, rest)| Some(rest) == self.family())
    }

    /// Where a browser is sent that asks for a page at any other origin than this run's. It keeps
    /// what follows the `#` only from an origin that nobody could foresee, so no link works at another.
    fn elsewhere(&self, way: Way, request: &Request) -> Option<String> {
        let text = |name| request.headers().get(name)?.to_str().ok();
        let (path, host, own) = (
            request.uri().path(),
            &*way.host(request.headers())?,
            self.page_origin(),
        );
        let is_at = |origin: &str| origin.split("://").nth(1) == Some(host);
        let is_browsing = matches!(path, "/" | "/join") && text(header::ACCEPT)?.contains("html");
        let end = if is_at(self.origin()) || self.is_a_runs(host) {
            ""
        } else {
            "#"
        };
        (is_browsing && !is_at(own)).then(|| format!("{own}{path}{end}"))
    }

    #[expect(clippy::expect_used, reason = "it is plain text")]
    fn policy(&self, path: &str) -> HeaderValue {
        let runs = self.family().map(|family| format!("http://*.{family}"));
        let runs = runs.as_deref().unwrap_or("'none'");
        let framers = if path == COURIER { runs } else { "'none'" };
        let policy = format!("{POLICY}; frame-src {runs}; frame-ancestors {framers}");
        policy.try_into().expect("it is plain text")
    }
}

pub(super) async fn guard(
    State((app, way)): State<(Arc<App>, Way)>,
    mut request: Request,
    next: Next,
) -> Response {
    let policy = app.site.policy(request.uri().path());
    let mut response = if !app.site.admits(way, request.headers()) {
        let why = "this request is for another site, or from one; behind a proxy, start the \
                   personal server with --web-origin, and have the proxy forward to its --proxy-socket";
        Error::Forbidden(why.into()).into_response()
    } else if let Some(own) = app.site.elsewhere(way, &request) {
        Redirect::temporary(&own).into_response()
    } else {
        request.extensions_mut().insert(way);
        next.run(request).await
    };
    let headers = response.headers_mut();
    headers.insert(header::CONTENT_SECURITY_POLICY, policy);
    for (name, value) in HEADERS {
        headers.insert(name, HeaderValue::from_static(value));
    }
    response
}

#[test]
fn a_proxy_may_spell_the_host_with_its_port() {
    let origin = "https://me.example.org".parse().ok();
    let site = Site::new(([127, 0, 0, 1], 7).into(), 7, None, origin);
    for (host, is_ours) in [
        ("me.example.org", true),
        ("me.example.org:443", true),
        ("Me.Example.org", true),
        ("me.example.org:8443", false),
        ("you.example.org:443", false),
    ] {
        let request = Request::get("/").header(header::HOST, host);
        let request = request.header(header::ACCEPT, "text/html");
        let request = request.body(axum::body::Body::empty()).unwrap();
        assert_eq!(
            site.admits(Way::Proxy, request.headers()),
            is_ours,
            "{host}"
        );
        assert_eq!(site.elsewhere(Way::Proxy, &request).is_none(), is_ours);
    }
}
