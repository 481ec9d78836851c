//! Which of the host's own signatures a node believes when a client shows them.
//!
//! An attestation admits an edit whatever its author's rights, so a stolen signing key must stop
//! counting the moment that it is replaced. A node that was away may not have heard of that. So it
//! believes none unless a majority has lately confirmed its copy of the catalog.

use std::sync::Arc;
use std::time::Duration;

use hearth_client::now_ms;
use hearth_core::Warrant;
use hearth_core::format::trust::Trust;
use hearth_replica::ShardId;
use tokio::time::{sleep, timeout};

use crate::node::Node;

/// For how long a node goes by a confirmation, from when it asked for it.
pub(crate) const LEASE: Duration = Duration::from_secs(4);
const RENEW_PERIOD: Duration = Duration::from_secs(1);
const RETRY_PERIOD: Duration = Duration::from_millis(100);

/// What the node believes, or `None` while it cannot tell.
pub(crate) fn current(node: &Node) -> Option<Trust> {
    // The lease is read first, so that the catalog is at least as new.
    let is_confirmed = now_ms() < *node.credentials.keyring.trusted_until_ms.lock();
    let catalog = node.catalog();
    let serial = node.signing_key().warrant().serial;
    // A trial's own key is below every one that was replaced.
    let least_serial = match serial {
        Warrant::TRIAL_SERIAL => 0,
        _ => catalog.least_serial(),
    };
    // Only the newest key tells which of the older ones are spared.
    let can_tell = is_confirmed && serial >= least_serial;
    // In the first epoch there is no earlier one to attest, whatever the key.
    (can_tell || catalog.epoch() == 1).then(|| Trust {
        host: node.host(),
        epoch: catalog.epoch() as u32,
        least_serial,
        spared: node.credentials.keyring.spared(),
        needed: catalog.needed_keys(),
    })
}

/// Keeps the node's lease, once the host has had a loss.
pub(crate) async fn keep_confirming(node: Arc<Node>) {
    let mut catalogs = node.watch_catalog();
    while catalogs.wait_for(|it| it.epoch() > 1).await.is_ok() {
        let ends_ms = now_ms() + LEASE.as_millis() as u64;
        if let Ok(Ok(())) = timeout(LEASE, node.confirm(ShardId::CATALOG)).await {
            *node.credentials.keyring.trusted_until_ms.lock() = ends_ms;
            sleep(RENEW_PERIOD).await;
        } else {
            sleep(RETRY_PERIOD).await;
        }
    }
}
