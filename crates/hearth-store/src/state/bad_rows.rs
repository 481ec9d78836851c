//! Which groups may have rows in a bad block of a layer.
//!
//! Any edit of such a group may need one of them, and nothing can stand in for it, since the verdict
//! depends on it. So all its edits are [dead ends](super::dead_ends).

use std::ops::RangeInclusive;
use std::sync::Arc;

use hearth_core::GroupId;

use super::keys::{self, GroupNo};
use super::rows::Head;
use super::space::Space;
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

    /// Whether a look-up for `group` may lead into one. This reads the group's head.
    pub(super) fn touch(&self, space: &Space, group: &GroupId) -> bool {
        let is_among = |number| {
            let mut layers = self.0.iter().filter(|(layer, _)| !predates(layer, number));
            layers.any(|(_, among)| among.iter().any(|it| it.contains(&number)))
        };
        match space.group(&space.rows(), group) {
            Ok(row) => row.is_some_and(|row| is_among(row.number)),
            Err(_) => true,
        }
    }
}

/// The layers that can have rows of `group`. A bad block in an older one is nothing to it.
pub(super) fn since_founding(rows: &Rows, group: GroupNo) -> Rows {
    let first = rows.0.partition_point(|layer| predates(layer, group));
    Rows(rows.0[first..].to_vec())
}

fn predates(layer: &Layer, group: GroupNo) -> bool {
    Head::decode(&layer.note).is_ok_and(|(head, _)| head.progress.groups <= group)
}
