//! `/health` and `/metrics`, for the operator's monitors.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::get;
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use tokio::time::timeout;

use crate::Error;
use crate::clock::now_us;
use crate::store::census;
use crate::web::{App, Way};

/// How long the database may take to answer.
const PATIENCE: Duration = Duration::from_secs(5);
const METRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// The metrics need no token, so they are served only on loopback, and not to a proxy.
pub(crate) fn router(app: Arc<App>, way: Way) -> Router {
    let router = Router::new().route("/health", get(health));
    match way {
        Way::Port => router.route("/metrics", get(metrics)),
        Way::Proxy => router,
    }
    .with_state(app)
}

/// The server works without its host, and on a full disk. So it is healthy while its database answers.
async fn health(State(app): State<Arc<App>>) -> Result<&'static str, Error> {
    promptly(app.db.read(|_| Ok("ok\n"))).await
}

async fn metrics(State(app): State<Arc<App>>) -> Result<impl IntoResponse, Error> {
    let census = promptly(app.db.read(census::take)).await?;
    let is_connected = app.link.lock().trouble().is_none();
    let backup_age = (census.backed_up_ms).map(|ms| (now_us() / 1000).saturating_sub(ms) / 1000);
    let gauges = [
        (
            "connected",
            "Whether the host is in reach",
            Some(is_connected.into()),
        ),
        ("members", "The members who live here", Some(census.members)),
        (
            "signed_up",
            "Those of them who signed up in a browser",
            Some(census.signed_up),
        ),
        (
            "places_left",
            "How many more may sign up",
            Some(census.places_left),
        ),
        (
            "pending_edits",
            "The edits that have no verdict",
            Some(census.pending_edits),
        ),
        (
            "unchecked_posts",
            "The posts from a backup that are held back until the host says whether they were retracted",
            Some(census.unchecked_posts),
        ),
        (
            "catching_up",
            "The members whose posts are yet to be fetched from the host",
            Some(census.catching_up),
        ),
        (
            "database_bytes",
            "The size of the database",
            Some(census.bytes),
        ),
        (
            "disk_free_bytes",
            "The room on the folder's disk",
            app.folder.free_bytes().ok(),
        ),
        (
            "backup_age_seconds",
            "How long ago the last backup began, if any did",
            backup_age,
        ),
    ];
    let (mut registry, mut text) = (Registry::with_prefix("hearth_home"), String::new());
    for (name, help, value) in gauges {
        if let Some(value) = value {
            registry.register(name, help, ConstGauge::new(value));
        }
    }
    encode(&mut text, &registry).map_err(|error| Error::Unavailable(error.to_string()))?;
    Ok(([(CONTENT_TYPE, METRICS_TYPE)], text))
}

async fn promptly<T>(read: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
    let hung = |_| Error::Unavailable("the database does not answer; check the disk".into());
    timeout(PATIENCE, read).await.map_err(hung)?
}
