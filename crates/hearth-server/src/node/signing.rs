//! How a new signing key reaches every node.
//!
//! The operator gives a new key to one node. Every node offers its own to each node that it links
//! to, and takes any that has a higher serial and the host's warrant. So a node that was away
//! catches up by itself, and the key never enters the catalog, a data folder or a backup.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use hearth_core::Invalid;
use hearth_replica::catalog::Given;
use hearth_replica::{NodeId, ShardId};
use serde::{Deserialize, Serialize};

use super::{Node, Request, trust};
use crate::credentials::signing::KeyFile;

/// How often a node looks for others that it has not offered its key to.
const OFFER_PERIOD: Duration = Duration::from_millis(200);

impl Request for KeyFile {
    const NAME: &'static str = "signing key";
    /// Why the node does not now have this key, or a later one, on its disk.
    type Reply = Option<String>;
}

/// Has the node take newer keys from its peers, and offer them its own.
pub(crate) fn start(node: &Arc<Node>) {
    let taker = node.clone();
    node.peers().on_request(move |_, file: KeyFile| {
        let taken = take(taker.clone(), file);
        async { taken.await.err().map(|error| format!("{error:#}")) }
    });
    tokio::spawn(trust::keep_confirming(node.clone()));
    tokio::spawn(keep_offering(node.clone()));
}

/// A newer key is itself the order that the older ones are replaced, so no node signs with the one
/// and still believes the others.
async fn take(node: Arc<Node>, file: KeyFile) -> Result<()> {
    let serial = file.open(node.host())?.warrant().serial;
    if serial > node.signing_key().warrant().serial {
        let order = Given::replacing_keys(serial);
        node.orders.clone().take(vec![order]).await;
    }
    tokio::task::spawn_blocking(move || node.credentials.keyring.take(file)).await?
}

async fn keep_offering(node: Arc<Node>) {
    let (mut offered, mut since) = (BTreeSet::new(), Default::default());
    loop {
        let file = node.credentials.keyring.file();
        // A link that has been opened anew may lead to a node that has restarted.
        let now = (file.version(), node.peers().openings());
        if std::mem::replace(&mut since, now.clone()) != now {
            offered.clear();
        }
        let mut peers = node.peers().linked();
        peers.retain(|peer| !offered.contains(peer));
        // A copy of the catalog that lags may still list a node that was stolen and removed.
        let is_current = !peers.is_empty() && node.confirm(ShardId::CATALOG).await.is_ok();
        let (catalog, removed) = (node.catalog(), node.orders.removed());
        peers.retain(|it| is_current && catalog.nodes().contains_key(it) && !removed.contains(it));
        let offer = async |peer| node.peers().ask(peer, &file).await.ok().map(|_| peer);
        offered.extend(
            join_all(peers.into_iter().map(offer))
                .await
                .into_iter()
                .flatten(),
        );
        tokio::time::sleep(OFFER_PERIOD).await;
    }
}

/// What became of a key that the operator gave.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Spread {
    /// The nodes that could not be reached.
    pub(crate) away: Vec<NodeId>,
    /// Those that could not keep it, and why.
    pub(crate) failed: Vec<(NodeId, String)>,
}

/// Gives `file` to those of `nodes` that have not been removed.
pub(crate) async fn spread(
    node: &Node,
    file: &KeyFile,
    nodes: impl Iterator<Item = NodeId>,
) -> Result<Spread, Invalid> {
    file.open(node.host())?;
    let offer = async |peer| (peer, node.peers().ask(peer, file).await);
    let removed = node.orders.removed();
    let mut spread = Spread::default();
    for (peer, reply) in join_all(nodes.filter(|it| !removed.contains(it)).map(offer)).await {
        match reply {
            Ok(failure) => spread.failed.extend(failure.map(|why| (peer, why))),
            Err(_) => spread.away.push(peer),
        }
    }
    Ok(spread)
}
