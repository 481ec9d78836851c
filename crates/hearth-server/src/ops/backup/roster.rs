//! What a backup keeps of its cluster's nodes.

use hearth_replica::NodeId;
use hearth_replica::catalog::Policy;
use serde::{Deserialize, Serialize};

use super::purpose::Sites;
use crate::node::Node;

/// Formats up to 8 have only the sites.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Roster {
    pub(super) sites: Sites,
    pub(super) policy: Option<Policy>,
    /// The highest number that a node has had.
    pub(super) last_node: Option<NodeId>,
}

impl Roster {
    pub(super) fn of_cluster(node: &Node) -> Self {
        let catalog = node.catalog();
        Self {
            sites: Sites::of_cluster(node),
            policy: Some(catalog.policy()),
            last_node: Some(catalog.last_node()),
        }
    }
}
