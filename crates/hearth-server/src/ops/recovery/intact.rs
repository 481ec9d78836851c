//! A node's note of the shards that a recovery found whole, and that are to go on from its copies.
//!
//! Entering an epoch takes from the replicas the identities by which they showed that they had only rebooted. If
//! the recovery is then cut short, only this note tells the next one that those shards have lost nothing.

use std::collections::BTreeSet;
use std::sync::Arc;

use hearth_replica::ShardId;
use hearth_replica::consensus::Recovery;
use tokio::task::spawn_blocking;

use crate::files;
use crate::node::Node;

/// The note's name in the data folder.
const FILE: &str = "intact";

/// Without the note, a second recovery only spares less.
pub(super) async fn note(node: &Node, recovery: &Recovery) {
    let mut shards = recovery.sources();
    shards.retain(|shard, source| *source == node.id() && recovery.rebooted.contains(shard));
    if recovery.spares_bodies && !shards.is_empty() {
        let (path, note) = (
            node.data_path().join(FILE),
            (recovery.epoch(), Vec::from_iter(shards.into_keys())),
        );
        let write = move || files::write_private(&path, &serde_json::to_vec(&note)?);
        if let Ok(Err(error)) = spawn_blocking(write).await {
            tracing::warn!(%error, "cannot note which shards are whole");
        }
    }
}

/// The epoch and the shards of the last note.
pub(super) async fn noted(node: Arc<Node>) -> (u64, BTreeSet<ShardId>) {
    let read =
        move || serde_json::from_slice(&std::fs::read(node.data_path().join(FILE)).ok()?).ok();
    spawn_blocking(read)
        .await
        .ok()
        .flatten()
        .unwrap_or_default()
}
