//! What a node has heard from a backup that follows the cluster.
//!
//! The nodes count the lag on from the last report, so it keeps growing when the backup has died.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use hearth_core::Hash;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::timeout;

use super::Reach;
use crate::node::orders::book;
use crate::node::{Message, Node, Request};

/// A backup that has reported within this long is taken to be running.
const RUNNING: Duration = Duration::from_secs(10);
/// The freshest backup's figure gives way to any other once it has not been renewed for this long.
const RENEWAL: Duration = Duration::from_secs(3);
/// How long an order waits for it.
const ORDER_WAIT: Duration = Duration::from_secs(4);

/// What a backup says of itself at each look.
#[derive(Serialize, Deserialize)]
pub(super) struct Report {
    /// Tells one process from another.
    #[serde(default)]
    pub(super) name: u32,
    /// It holds all that was saved this long ago. It is missing while the folder cannot be restored.
    pub(super) lag_ms: Option<u64>,
    /// The digest of the orders that it has stored.
    pub(super) orders: Hash,
    /// How far its index reaches, even while its files are in doubt: a recovery must then ask too.
    #[serde(default)]
    pub(super) reach: Reach,
}

impl Message for Report {
    const NAME: &str = "backup's report";
}

/// Asks how far the backups reach that have reported to a node.
#[derive(Serialize, Deserialize)]
struct GetReach;

impl Request for GetReach {
    const NAME: &str = "backup's reach";
    type Reply = Vec<Reach>;
}

/// What each running node has heard.
pub(crate) async fn reaches(node: &Node) -> Vec<Reach> {
    let nodes = node.peers().linked().into_iter().chain([node.id()]);
    let replies = join_all(nodes.map(|it| node.peers().ask(it, &GetReach))).await;
    replies.into_iter().flatten().flatten().collect()
}

/// The reports so far.
#[derive(Default)]
pub(crate) struct Lag(watch::Sender<Heard>);

#[derive(Default)]
struct Heard {
    /// When the last report came, and its orders.
    last: Option<(Instant, Hash)>,
    /// When the freshest backup reported, its lag then, and its name.
    best: Option<(Instant, Duration, u32)>,
    /// How far each backup reaches that no other covers, and its name.
    furthest: Vec<(Reach, u32)>,
}

impl Heard {
    fn lag(&self) -> Option<Duration> {
        self.best
            .map(|(at, lag, _)| lag.saturating_add(at.elapsed()))
    }

    fn hear(&mut self, report: Report) {
        let (now, lag) = (Instant::now(), report.lag_ms.map(Duration::from_millis));
        self.last = Some((now, report.orders));
        let stands = |(at, _, name): (Instant, _, _)| name != report.name && now - at < RENEWAL;
        if !self.best.is_some_and(stands) || lag.is_some() && lag < self.lag() {
            self.best = lag.map(|lag| (now, lag, report.name));
        }
        (self.furthest).retain(|(reach, name)| *name != report.name && !report.reach.covers(reach));
        if !self.furthest.iter().any(|it| it.0.covers(&report.reach)) {
            self.furthest.push((report.reach, report.name));
        }
    }
}

impl Lag {
    pub(super) fn start(node: &Node) -> Arc<Self> {
        let lag = Arc::new(Self::default());
        let this = lag.clone();
        node.peers().on_message(move |_, report: Report| {
            this.0.send_modify(|heard| heard.hear(report));
        });
        let this = lag.clone();
        node.peers().on_request(move |_, GetReach| {
            let heard = this.0.borrow();
            std::future::ready(heard.furthest.iter().map(|it| it.0.clone()).collect())
        });
        lag
    }

    /// How old a restore would be, if a backup that can be restored has reported to this node.
    pub(crate) fn get(&self) -> Option<Duration> {
        self.0.borrow().lag()
    }

    /// Gives a running backup the time to store this node's orders.
    pub(crate) async fn until_orders_are_stored(&self, node: &Node) {
        let mut reports = self.0.subscribe();
        let stored = async {
            loop {
                let last = reports.borrow_and_update().last;
                let is_behind = |(at, orders): (Instant, Hash)| {
                    at.elapsed() < RUNNING && orders != book::digest(&node.orders.book())
                };
                if !last.is_some_and(is_behind) || reports.changed().await.is_err() {
                    return;
                }
            }
        };
        if timeout(ORDER_WAIT, stored).await.is_err() {
            tracing::warn!("the backup has not stored an order yet");
        }
    }
}
