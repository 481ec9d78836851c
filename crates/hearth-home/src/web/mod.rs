//! The web app.
//!
//! Every view is rendered here, from what the server holds at that moment. A browser says where its
//! member is (`place`) over a socket (`live`), and gets that page again whenever it looks different.
//! `gather` reads what a page shows, and `pages` and `html` write it. Forms call the local API,
//! over a second socket (`calls`).
//!
//! Rendering never waits for the network, and nothing that is kept between two renderings is a
//! source of posts' text. So a retraction needs no code of its own: the next rendering lacks the post.

mod app;
mod app_tokens;
mod assets;
mod badges;
mod bearer;
mod calls;
mod confining;
mod entry;
mod gather;
mod html;
mod listeners;
mod live;
mod mentions;
mod pages;
mod place;
mod push;
mod questions;
mod resuming;
mod safety;
mod sessions;
mod site;
mod socket;
mod tab;
mod tokens;

use std::sync::Arc;

use axum::extract::DefaultBodyLimit;
use axum::routing::{get, post};
use axum::{Router, middleware};

pub(crate) use self::app::App;
pub(crate) use self::bearer::bearer;
pub(crate) use self::listeners::{entrance, listen, listen_for_proxy};
pub(crate) use self::site::{Origin, Site, Way};

/// Bytes in the key of a sign-in link, or in a farewell, at most.
const KEY_BYTES: usize = 256;

/// The web app beside the local API and the monitors' paths, and all behind the checks against other sites.
pub(crate) fn around(app: Arc<App>, api: Router, monitoring: Router, way: Way) -> Router {
    let sign_in = post(sessions::sign_in).layer(DefaultBodyLimit::max(KEY_BYTES));
    let farewell = post(resuming::farewell).layer(DefaultBodyLimit::max(KEY_BYTES));
    let (callee, methods) = (app.clone(), api.clone());
    let calls = get(async move |upgrade| calls::open(callee, methods, upgrade));
    Router::new()
        .route("/calls", calls)
        .route("/sign-in", sign_in)
        .route("/farewell", farewell)
        .route("/ticket", post(resuming::ticket))
        .route("/prove", get(resuming::prove))
        .route("/live", get(live::open))
        .merge(entry::router())
        .with_state(app.clone())
        .merge(assets::router())
        .merge(monitoring)
        .merge(api)
        .layer(middleware::from_fn_with_state((app, way), site::guard))
}
