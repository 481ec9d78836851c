//! What a relay tells load balancers and Prometheus.

use std::sync::atomic::Ordering::Relaxed;

use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::routing::get;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;

use super::Front;
use crate::metrics;
use crate::upstream::Lane;

impl Front {
    /// `/health` and `/ready`, which tell nothing that a client could not find out.
    pub(super) fn probes(&self) -> Router {
        let router = Router::new().route("/health", get(health));
        router.route("/ready", get(ready)).with_state(self.clone())
    }

    pub(super) fn metrics(&self) -> Router {
        (Router::new().route("/metrics", get(page))).with_state(self.clone())
    }

    /// Why it should be sent no clients, if so.
    pub(super) fn unready(&self) -> Option<&'static str> {
        if self.is_draining.load(Relaxed) {
            Some("this relay is stopping\n")
        } else if !self.carriers.are_open() {
            Some("this relay reaches no upstream\n")
        } else if self.carriers.are_cut_off() {
            Some("this relay's upstreams are cut off from their cluster\n")
        } else {
            None
        }
    }
}

/// It answers only once the threads that fill feeds have, so a probe's timeout catches a hung relay.
async fn health(State(front): State<Front>) -> &'static str {
    front.reads.runtime.spawn(async {}).await.ok();
    "alive\n"
}

async fn ready(State(front): State<Front>) -> (StatusCode, &'static str) {
    let unready = |why| (StatusCode::SERVICE_UNAVAILABLE, why);
    front.unready().map_or((StatusCode::OK, "ready\n"), unready)
}

async fn page(State(front): State<Front>) -> impl IntoResponse {
    let (audiences, places) = (front.feeds.audiences(), front.places.occupancy());
    let readers = || audiences.iter().map(|it| it.readers as usize);
    #[rustfmt::skip]
    let gauges = [
        ("ready", "Whether /ready answers 200", front.unready().is_none().into()),
        ("upstreams", "The upstreams that answer, and are neither slow nor cut off", front.carriers.count_sound(Lane::Live)),
        ("connections", "Clients' open connections", places.open),
        ("groups_followed", "The groups that have a reader here", audiences.len()),
        ("readers", "Their readers, each counted for every group that it follows", readers().sum()),
        ("largest_audience", "The most readers of a group, here or on a relay behind this one", readers().max().unwrap_or(0)),
        ("lag_milliseconds", "How long a frame may lately have waited to reach a reader", front.feeds.lag_ms() as usize),
        ("unsent_bytes", "Edits with no answer yet, and replies that clients have yet to take", places.unsent_bytes),
    ];
    #[rustfmt::skip]
    let counters = [
        ("refused_connections", "Closed for want of a place", places.refused),
        ("evicted_connections", "Closed in mid-message, or for leaving replies unread", places.evicted),
    ];
    let mut registry = metrics::registry();
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value as i64));
    }
    for (name, help, value) in counters {
        registry.register(name, help, ConstCounter::new(value));
    }
    metrics::page(&registry)
}
