//! Keeping other sites out.
//!
//! A request must name this server as its `Host`, which defeats DNS rebinding, and must not come
//! from another origin. It carries no cookie, so another site's request has no credential anyway.

use std::net::SocketAddr;
use std::str::FromStr;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderValue, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};

use super::tokens::Tokens;
use crate::Error;
use crate::home::Home;

const HEADERS: [(&str, &str); 7] = [
    (
        "content-security-policy",
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' blob:; \
         connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
         require-trusted-types-for 'script'; trusted-types server",
    ),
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

/// This run of the server, as browsers know it.
pub(crate) struct Site {
    /// Sign-in links use the first.
    origins: Vec<String>,
    /// Where it listens.
    pub(super) address: SocketAddr,
    pub(super) tokens: Tokens,
}

impl Site {
    pub(crate) fn new(address: SocketAddr, proxy: Option<Origin>) -> Self {
        let proxy = proxy.map(|Origin(host)| format!("https://{host}"));
        let local = [address.to_string(), format!("localhost:{}", address.port())];
        let local = local.map(|host| format!("http://{}", host.trim_end_matches(":80")));
        Self {
            origins: proxy.into_iter().chain(local).collect(),
            address,
            tokens: Tokens::new(),
        }
    }

    pub(super) fn origin(&self) -> &str {
        &self.origins[0]
    }

    fn admits(&self, headers: &HeaderMap) -> bool {
        let text = |name| headers.get(name).map(|it| it.to_str().unwrap_or_default());
        let host = text(header::HOST).map(|host| host.trim_end_matches(":80"));
        let mut hosts = self.origins.iter().map(|ours| ours.split("://").nth(1));
        hosts.any(|ours| ours == host)
            && text(header::ORIGIN)
                .is_none_or(|origin| self.origins.iter().any(|ours| ours == origin))
    }
}

pub(super) async fn guard(State(home): State<Arc<Home>>, request: Request, next: Next) -> Response {
    let mut response = if home.site.admits(request.headers()) {
        next.run(request).await
    } else {
        let why = "this request is for another site, or from one; behind a proxy, start the \
                   personal server with --web-origin";
        Error::Forbidden(why.into()).into_response()
    };
    for (name, value) in HEADERS {
        let value = HeaderValue::from_static(value);
        response.headers_mut().insert(name, value);
    }
    response
}
