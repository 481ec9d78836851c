//! Which groups may have rows in a bad block of a layer.
//!
//! Any edit of such a group may need one of them, and nothing can stand in for it, since the verdict
//! depends on it. So all its edits are [dead ends](super::dead_ends).

use std::ops::RangeInclusive;
use std::sync::Arc;

use super::GroupReader;
use super::keys::{self, GroupNo};
use crate::Error;
use crate::layers::{Layer, Rows};

/// Each layer that has bad blocks, with the groups that those lie among.
pub(super) struct BadRows(Vec<(Arc<Layer>, Vec<RangeInclusive<GroupNo>>)>);

impl BadRows {
    /// Reads all the layers.
    pub(super) fn find(rows: &Rows) -> Result<Self, Error> {
        let mut found = Vec::new();
        for layer in &rows.0 {
            let among = |[first, last]: [u128; 2]| keys::group_of(first)..=keys::group_of(last);
            let mut groups = Vec::from_iter(layer.bad_leads()?.into_iter().map(among));
            groups.dedup();
            found.extend((!groups.is_empty()).then(|| (layer.clone(), groups)));
        }
        Ok(Self(found))
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether some may be of `group`. A layer has the head of each group whose log grew in it, and
    /// only for those is the disk read.
    pub(super) fn touch(&self, group: &GroupReader) -> bool {
        let (space, head) = (&group.shard.space, keys::group(&group.id));
        let mut suspects = self.0.iter().filter(|(layer, _)| layer.may_hold(&head));
        suspects.any(|(_, among)| match space.group(&space.rows(), &group.id) {
            Ok(row) => row.is_some_and(|row| among.iter().any(|it| it.contains(&row.number))),
            Err(_) => true,
        })
    }
}
