//! Bringing a halt to a node whose catalog stands still, for want of room or of a link to its leader.
//!
//! It would go on taking writes and giving bodies. So while the catalog has a halt, every node that
//! knows of it tells the others, who obey it as they do an order. It ends with its epoch.

use std::sync::Arc;
use std::time::Duration;

use hearth_core::GroupId;
use hearth_replica::catalog::Change;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::node::{Message, Node};

/// How often it is told again, for a node that has restarted.
const PERIOD: Duration = Duration::from_millis(250);

/// What one node's replicated catalog has halted and stopped.
#[derive(Serialize, Deserialize)]
pub(super) struct Halts {
    epoch: u64,
    /// Any one halts the host.
    halted: Option<GroupId>,
    stopped: Vec<GroupId>,
}

impl Message for Halts {
    const NAME: &str = "halts";
}

impl Halts {
    pub(super) fn changes(&self) -> impl Iterator<Item = Change> {
        let halts = (self.halted.iter()).map(|it| Change::HaltGroup(*it, self.epoch));
        halts.chain((self.stopped.iter()).map(|it| Change::StopGroup(*it, self.epoch)))
    }
}

pub(super) fn start(node: &Arc<Node>) {
    let orders = node.orders.clone();
    (node.peers()).on_message(move |_, halts: Halts| orders.take_halts(&halts));
    tokio::spawn(keep_telling(node.clone()));
}

async fn keep_telling(node: Arc<Node>) {
    let mut catalogs = node.orders.replicated.subscribe();
    loop {
        let catalog = catalogs.borrow_and_update().clone();
        let halts = Halts {
            epoch: catalog.epoch(),
            halted: catalog.halted().first().copied(),
            stopped: catalog.stopped().iter().copied().collect(),
        };
        if halts.changes().next().is_some() {
            node.peers().send_to_all(node.peers().linked(), &halts);
        }
        // A new catalog is copied for each founding, and must not be held meanwhile.
        drop(catalog);
        timeout(PERIOD, catalogs.changed()).await.ok();
    }
}
