//! What a node has heard from a backup that follows the cluster.
//!
//! The nodes count the lag on from the last report, so it keeps growing when the backup has died.

use std::sync::Arc;
use std::time::{Duration, Instant};

use hearth_core::Hash;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::node::{Message, Node};
use crate::orders::book;

/// A backup that has reported within this long is taken to be running.
const RUNNING: Duration = Duration::from_secs(10);
/// How long an order waits for it.
const ORDER_WAIT: Duration = Duration::from_secs(4);

/// What a backup says of itself at each look.
#[derive(Serialize, Deserialize)]
pub(super) struct Report {
    /// It holds all that was saved this long ago. It is missing until the first copy is whole.
    pub(super) lag_ms: Option<u64>,
    /// The digest of the orders that it has stored.
    pub(super) orders: Hash,
}

impl Message for Report {
    const NAME: &str = "backup's report";
}

/// The reports so far.
#[derive(Default)]
pub(crate) struct Lag(watch::Sender<Heard>);

#[derive(Default)]
struct Heard {
    /// When the last report came, and its orders.
    last: Option<(Instant, Hash)>,
    /// When the freshest backup reported, and its lag then.
    best: Option<(Instant, Duration)>,
}

impl Heard {
    fn lag(&self) -> Option<Duration> {
        self.best.map(|(at, lag)| lag.saturating_add(at.elapsed()))
    }
}

impl Lag {
    pub(super) fn start(node: &Node) -> Arc<Self> {
        let lag = Arc::new(Self::default());
        let this = lag.clone();
        node.peers().on_message(move |_, report: Report| {
            this.0.send_modify(|heard| {
                heard.last = Some((Instant::now(), report.orders));
                if let Some(lag) = report.lag_ms.map(Duration::from_millis)
                    && heard.lag().is_none_or(|best| lag < best)
                {
                    heard.best = Some((Instant::now(), lag));
                }
            });
        });
        lag
    }

    /// How old a restore would be, if a whole backup has reported since this node started.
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
