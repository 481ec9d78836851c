//! How a new signing key reaches every node.
//!
//! The operator gives a new key to one node. Every node offers its own to each node that it links
//! to, and takes any that has a higher serial and the host's warrant. So a node that was away
//! catches up by itself, and the key never enters the catalog, a data folder or a backup.
//! The [shares](crate::credentials::shares) of the proof keys travel with it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use hearth_core::{Hash, Invalid};
use hearth_replica::catalog::Given;
use hearth_replica::{NodeId, ShardId};
use serde::{Deserialize, Serialize};
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};

use super::{Lane, Node, Request, trust};
use crate::credentials::signing::{KeyDigest, KeyFile, UNFINISHED_UPGRADE};

/// How often a node looks for others that it has not offered its key to.
const OFFER_PERIOD: Duration = Duration::from_millis(200);
/// The same, until it has found the first.
const KEEN_PERIOD: Duration = Duration::from_millis(10);
/// How long a call for proofs waits for a share.
const SHARE_WAIT: Duration = Duration::from_secs(1);

impl Request for KeyFile {
    const NAME: &'static str = "signing key";
    /// Why the node does not now have this key, or a later one, on its disk.
    type Reply = Option<String>;
}

/// Asks what a node has of the keys, and for its own share.
///
/// That share is given with no confirmed list of nodes, so that a shard can sign proofs while the
/// catalog has no majority. A node that missed a removal was away at it, so no key was spared for its sake.
#[derive(Serialize, Deserialize)]
struct WhichKeys;

impl Request for WhichKeys {
    const NAME: &'static str = "which keys";
    /// A share is awaited from whoever is heard, and that is the lane which tells.
    const LANE: Lane = Lane::Quick;
    type Reply = (Option<KeyDigest>, Option<Hash>);
}

/// Has the node take newer keys from its peers, and offer them its own.
pub(crate) fn start(node: &Arc<Node>) {
    if node.credentials.keyring.file().lacks_proof_keys() {
        tracing::warn!("{UNFINISHED_UPGRADE}");
    }
    let taker = node.clone();
    node.peers().on_request(move |_, file: KeyFile| {
        let taken = take(taker.clone(), file);
        async { taken.await.err().map(|error| format!("{error:#}")) }
    });
    let asked = node.clone();
    node.peers().on_request(move |_, WhichKeys| {
        let keyring = &asked.credentials.keyring;
        std::future::ready((keyring.saved_digest(), keyring.share()))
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
    // For each peer: what it is being offered, on which link, and the task that does so.
    let mut offers = BTreeMap::<NodeId, (_, AbortHandle)>::new();
    let mut offered = None;
    loop {
        let digest = node.credentials.keyring.file().digest();
        let now = Some((digest, node.peers().openings()));
        let peers = match std::mem::replace(&mut offered, now) == now {
            true => Vec::new(),
            false => node.peers().linked_on(Lane::Quick),
        };
        for peer in peers {
            // A link that has been opened anew may lead to a node that has restarted.
            let now = (digest, node.peers().openings_to(peer));
            if offers.get(&peer).is_none_or(|it| it.0 != now) {
                let task = tokio::spawn(offer_until_taken(node.clone(), peer)).abort_handle();
                if let Some((_, outdated)) = offers.insert(peer, (now, task)) {
                    outdated.abort();
                }
            }
        }
        // A node that has just started wants a second share before its first election ends.
        let is_keen = offers.is_empty() && node.catalog().nodes().len() != 1;
        sleep(if is_keen { KEEN_PERIOD } else { OFFER_PERIOD }).await;
    }
}

async fn offer_until_taken(node: Arc<Node>, peer: NodeId) {
    while !node.is_removed(peer) && offer(&node, peer).await.is_none() {
        sleep(OFFER_PERIOD).await;
    }
}

/// Gives `None` if it has to be tried again.
async fn offer(node: &Node, peer: NodeId) -> Option<()> {
    let keyring = &node.credentials.keyring;
    let (theirs, share) = node.peers().ask(peer, &WhichKeys).await.ok()?;
    keyring.hear(peer, share);
    let file = keyring.file();
    if theirs.is_some_and(|it| it.covers(file.digest())) {
        return Some(());
    }
    // A copy of the catalog that lags may still list a node that was stolen and removed.
    node.confirm(ShardId::CATALOG).await.ok()?;
    let is_listed = node.catalog().nodes().contains_key(&peer);
    (is_listed && !node.orders.removed().contains(&peer)).then_some(())?;
    node.peers().ask(peer, &*file).await.ok().map(drop)
}

/// Whether the node has no proof key, but is about to get one. It signs no proof meanwhile, since one
/// by its signing key would not outlast that key.
pub(crate) fn awaits_share(node: &Node) -> bool {
    (node.credentials.keyring).awaits_share(|holder| node.peers().is_heard(holder))
}

/// Waits for that to end, and says whether it did so soon.
pub(crate) async fn until_shared(node: &Node) -> bool {
    let shared = async {
        while awaits_share(node) {
            sleep(KEEN_PERIOD).await;
        }
    };
    timeout(SHARE_WAIT, shared).await.is_ok()
}

/// The serial of the node's key, if every node says that it has that on its disk.
pub(crate) async fn common_serial(node: &Node) -> Option<u32> {
    let (file, catalog) = (node.credentials.keyring.file(), node.catalog());
    let has_it = async |peer| {
        let reply = node.peers().ask(peer, &WhichKeys).await;
        matches!(reply, Ok((Some(theirs), _)) if theirs.version == file.digest().version)
    };
    let answers = join_all(catalog.nodes().keys().copied().map(has_it)).await;
    (!answers.contains(&false)).then_some(file.warrant.serial)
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
