//! What the operator can ask of a node, over HTTP, and the client that `hearth cluster` asks with.

mod access;
mod actions;
mod blank;
mod client;
pub(super) mod giving_up;
mod metrics;
mod new_tokens;
pub(crate) mod page;
pub(crate) mod seals;
pub(crate) mod secrets;
pub(crate) mod serving;
pub(crate) mod set_aside;
pub(super) mod short_id;
mod status;
mod tally;
pub(super) mod unsealing;

use std::sync::Arc;

use anyhow::Result;
use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::middleware::map_request_with_state;
use axum::routing::{get, post};
use hearth_core::wire::ProblemCode;

use self::access::Access;
pub(crate) use self::access::is_loopback;
pub use self::client::{AdminArgs, AdminClient};
pub(crate) use self::tally::Tally;
use crate::Config;
use crate::admission::Admission;
use crate::api::xrpc::Failure;
use crate::api::{Listener, Places};
use crate::bodies::Bodies;
use crate::feed::Feeds;
use crate::node::{Node, Status};
use crate::ops::cluster::{self, Steward};
use crate::ops::{backup, going_on, upgrading};

/// What the handlers work on.
#[derive(Clone)]
pub(crate) struct Admin {
    pub(crate) node: Arc<Node>,
    pub(crate) admission: Arc<Admission>,
    pub(crate) bodies: Arc<Bodies>,
    pub(crate) steward: Arc<Steward>,
    pub(crate) backup_lag: Arc<backup::Lag>,
    pub(crate) feeds: Arc<Feeds>,
    /// The clients' connections.
    pub(crate) places: Arc<Places>,
    pub(crate) pulse: Arc<page::Pulse>,
}

impl Admin {
    /// The node's status. It is ready only once its caches are, since the operator may then take the next disk.
    async fn status(&self) -> Status {
        let mut status = self.node.status().await;
        status.ready = status.ready && !self.bodies.is_filling() && !self.bodies.hangs();
        status
    }
}

/// The bound admin port.
pub(crate) struct AdminListener {
    listener: Listener,
    token: String,
    is_local: bool,
}

impl AdminListener {
    pub(crate) fn bind(config: &Config) -> Result<Self> {
        let is_local = config.admin_listen.ip().is_loopback();
        let tls = config.tls.as_ref().filter(|_| !is_local);
        Ok(Self {
            listener: Listener::bind(config.admin_listen, tls, &config.limits(), false)?,
            token: access::own_token(config)?,
            is_local,
        })
    }

    pub(crate) async fn serve(self, admin: Admin) {
        let guard = Access {
            first_token: self.token.into(),
            node: admin.node.clone(),
            is_local: self.is_local,
        };
        let actions = Router::new()
            .merge(cluster::admin::actions())
            .route("/epoch", get(actions::last_epoch).post(actions::epoch))
            .route("/found", post(crate::ops::founding::found))
            .route("/moved", post(crate::ops::moved::spread))
            .route("/go-on", get(going_on::waits).post(going_on::spread))
            .route("/upgrade/survey", post(upgrading::survey))
            .route("/upgrade/restart", post(upgrading::begin))
            .route("/give-up", post(giving_up::give_up))
            .route("/set-aside", post(set_aside::survey))
            .route("/blank", get(blank::blank))
            .route("/backup", get(actions::backup))
            .route("/reach", get(actions::reach))
            .route("/backup/passes", get(backup::passes::list))
            .route(
                "/signing-key",
                get(actions::succession).post(actions::signing_key),
            )
            .route("/signing-key/common", get(actions::common_serial))
            .route("/ids/{short}", get(short_id::expand))
            .route("/seals", post(seals::list))
            .route("/seals/end", post(seals::end))
            .route("/orders", post(actions::order))
            .route_layer(map_request_with_state(guard.clone(), access::to_act));
        let following = Router::new()
            .route("/backup/look", post(backup::look::look))
            .route("/backup/chunk", post(backup::look::chunk))
            .route("/orders/book", get(actions::book).post(actions::remind))
            .route_layer(map_request_with_state(guard.clone(), access::to_follow));
        let views = Router::new()
            .route("/status", get(status::status))
            .route("/metrics", get(metrics::metrics))
            .route_layer(map_request_with_state(guard.clone(), access::to_look));
        let group = get(status::group);
        let group = group.route_layer(map_request_with_state(guard.clone(), access::to_locate));
        let cluster = get(cluster::admin::overview);
        let cluster = cluster.route_layer(map_request_with_state(guard.clone(), access::to_survey));
        let content = get(page::content);
        let content = content.route_layer(map_request_with_state(guard.clone(), access::to_view));
        let unknown = async || Failure(ProblemCode::NotFound.because("there is no such request"));
        let router = (actions.merge(following).merge(views).merge(page::files()))
            .route("/groups/{group}", group)
            .route("/cluster", cluster)
            .route("/page", content)
            .route("/health", get(health))
            .route("/ready", get(ready))
            .route("/serving", get(serving::serving))
            .fallback(unknown);
        self.listener.serve_routes(router.with_state(admin)).await;
    }
}

/// It answers only once the consensus thread has, so a probe's timeout catches a hung node.
async fn health(State(Admin { node, .. }): State<Admin>) -> &'static str {
    node.status().await;
    "alive\n"
}

async fn ready(State(admin): State<Admin>) -> (StatusCode, &'static str) {
    if admin.status().await.ready {
        (StatusCode::OK, "ready\n")
    } else {
        (StatusCode::SERVICE_UNAVAILABLE, "not ready; see /status\n")
    }
}
