//! What the operator has barred.

use std::collections::{BTreeMap, BTreeSet};

use hearth_core::{EditId, GroupId, Hash, PublicKey};
use serde::{Deserialize, Serialize};

use super::NodeId;

/// One order of the operator's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Order {
    /// The group takes only withdrawals and moderation, and its bodies are not served.
    Suspend(GroupId),
    /// Ends a suspension.
    Resume(GroupId),
    /// No version of this post's body is cached or served again.
    Purge(GroupId, EditId),
    /// The relay credentials with this key are refused, for good.
    RevokeRelay(PublicKey),
    /// Signing keys with a lower serial have been replaced.
    ReplaceKey(u32),
    /// This node of this cluster is shut out for good. A restore makes another cluster, which
    /// numbers its nodes from 1 again.
    RemoveNode(Hash, NodeId),
    /// A disaster may have taken edits that these keys had proved.
    LostProofs {
        /// The first of their serials.
        from: u32,
        /// The serial after the last.
        until: u32,
        /// Whether those proofs can outlast their keys. If not, a thief may have the keys.
        count: bool,
    },
}

impl Order {
    /// The group that it is about, if any.
    pub fn group(self) -> Option<GroupId> {
        match self {
            Self::Suspend(group) | Self::Resume(group) | Self::Purge(group, _) => Some(group),
            Self::RevokeRelay(_)
            | Self::ReplaceKey(_)
            | Self::RemoveNode(..)
            | Self::LostProofs { .. } => None,
        }
    }
}

/// The orders that are in force.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Orders {
    /// How many have been carried out.
    pub count: u64,
    /// The suspended groups.
    pub suspended: BTreeSet<GroupId>,
    /// The purged posts, each with its group.
    pub purged: BTreeMap<EditId, GroupId>,
    /// The keys of the revoked relays.
    pub revoked: BTreeSet<PublicKey>,
}

impl Orders {
    /// Whether `order` is in force.
    pub fn has(&self, order: Order) -> bool {
        match order {
            Order::Suspend(group) => self.suspended.contains(&group),
            Order::Resume(group) => !self.suspended.contains(&group),
            Order::Purge(_, post) => self.purged.contains_key(&post),
            Order::RevokeRelay(key) => self.revoked.contains(&key),
            // The key itself is among the nodes' credentials.
            Order::ReplaceKey(_) | Order::LostProofs { .. } => false,
            // The catalog has a removal among the nodes' duties.
            Order::RemoveNode(..) => false,
        }
    }

    /// Whether a post's body may not be served.
    pub fn withhold(&self, group: &GroupId, post: &EditId) -> bool {
        group.is_covered_by(&self.suspended) || self.purged.contains_key(post)
    }

    pub(super) fn apply(&mut self, order: Order) {
        self.count += 1;
        match order {
            Order::Suspend(group) => drop(self.suspended.insert(group)),
            Order::Resume(group) => drop(self.suspended.remove(&group)),
            Order::Purge(group, post) => drop(self.purged.insert(post, group)),
            Order::RevokeRelay(key) => drop(self.revoked.insert(key)),
            Order::ReplaceKey(_) | Order::RemoveNode(..) | Order::LostProofs { .. } => {}
        }
    }
}
