//! The status page.
//!
//! Its three files hold no data, so anyone may have them. Its script asks for [`content`] with the
//! view token, which it gets from the link that `hearth cluster page` prints.

mod plot;
mod pulse;
mod render;
mod survey;

use axum::Router;
use axum::extract::State;
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS,
};
use axum::response::{IntoResponse, Response};
use axum::routing::get;

pub(crate) use self::pulse::Pulse;
use self::survey::Survey;
pub(crate) use self::survey::answer_peers;
use super::Admin;

const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; \
                      base-uri 'none'; form-action 'none'; frame-ancestors 'none'";
const HTML: &str = "text/html; charset=utf-8";

pub(super) fn files() -> Router<Admin> {
    let file = |kind, text: &'static str| get(async move || reply(kind, text));
    Router::new()
        .route("/", file(HTML, include_str!("../../../../page/index.html")))
        .route(
            "/page.css",
            file("text/css", include_str!("../../../../page/page.css")),
        )
        .route(
            "/page.js",
            file("text/javascript", include_str!("../../../../page/page.js")),
        )
}

pub(super) async fn content(State(admin): State<Admin>) -> Response {
    reply(
        HTML,
        render::render(&Survey::take(&admin).await).into_string(),
    )
}

fn reply(kind: &'static str, body: impl IntoResponse) -> Response {
    let headers = [
        (CONTENT_TYPE, kind),
        (CONTENT_SECURITY_POLICY, POLICY),
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (CACHE_CONTROL, "no-store"),
    ];
    (headers, body).into_response()
}
