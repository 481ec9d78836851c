//! Whether a recovery could undo an order, since no copy of it is in reach.
//!
//! An order is confirmed once most of a shard's nodes have it among their credentials. So one can be missing
//! only if that many nodes are away or on new credentials, and the operator has brought no record of their own.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hearth_core::wire::Problem;
use hearth_replica::consensus::{Inventory, Recovery};
use hearth_replica::{NodeId, ShardId};

use super::silence;
use crate::node::{Node, Request};

/// Asks whether a node had run on its present credentials before its last start.
#[derive(serde::Serialize, serde::Deserialize)]
struct HasOwnCredentials;

impl Request for HasOwnCredentials {
    const NAME: &'static str = "own credentials";
    type Reply = bool;
}

pub(super) fn serve(node: &Arc<Node>) {
    let this = node.clone();
    node.peers().on_request(move |_, HasOwnCredentials| {
        let answer = this.with_consensus(|it| it.had_cluster());
        async { answer.await == Some(true) }
    });
}

/// The nodes whose orders are gone, if they are enough to have had one that no other has.
pub(super) async fn lost_books(
    node: &Node,
    plan: &Recovery,
    stock: &BTreeMap<NodeId, Inventory>,
    without: &BTreeSet<NodeId>,
) -> Result<Option<BTreeSet<NodeId>>, Problem> {
    if !plan.sources().contains_key(&ShardId::CATALOG) {
        return Ok(None);
    }
    let mut lost =
        BTreeSet::from_iter(without.iter().copied().filter(|it| !stock.contains_key(it)));
    for (&peer, _) in stock.iter().filter(|it| !it.1.has_state(ShardId::CATALOG)) {
        let has_own = node.peers().ask(peer, &HasOwnCredentials).await;
        lost.extend((!has_own.map_err(|_| silence(peer))?).then_some(peer));
    }
    // That is the smallest majority of several.
    Ok(Some(lost).filter(|it| it.len() >= 2))
}
