//! Which data folder is each node's own.
//!
//! A node that starts without its volume runs on another folder, which will be hidden when the volume
//! returns. That costs nothing where other nodes have the same shards. But an only copy would be hidden
//! with it, so none is put into a folder that the catalog does not record as the node's own.

use serde::{Deserialize, Serialize};

use super::{Catalog, NodeId};

/// The random name that a data folder gets at its first start. A copy of the folder has the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FolderName(pub(crate) [u8; 8]);

impl Catalog {
    /// The folder that is recorded as a node's own, once it has claimed one.
    pub fn folder(&self, node: NodeId) -> Option<FolderName> {
        self.folders.get(&node).copied()
    }

    /// Whether a node may make `folder` its own unasked. Where shards have only one replica, only the
    /// operator can say that its former folder will not return.
    pub fn may_claim(&self, node: NodeId, folder: FolderName) -> bool {
        self.may_adopt(node, folder) && (self.folder(node).is_none() || !self.has_only_copies())
    }

    /// Whether any shard has, or is to have, only one replica.
    pub fn has_only_copies(&self) -> bool {
        self.policy.replicas == 1 || self.placements.values().any(|it| it.nodes.len() == 1)
    }

    pub(super) fn may_adopt(&self, node: NodeId, folder: FolderName) -> bool {
        self.nodes.contains_key(&node) && self.folder(node) != Some(folder)
    }
}
