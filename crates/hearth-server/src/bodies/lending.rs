//! Lending cached bodies to a replica that is filling its own cache.

use std::sync::Arc;

use hearth_core::wire::call::Body;
use serde::{Deserialize, Serialize};

use super::{Bodies, Origin, Shown};
use crate::node::Request;
use crate::read::Line;

/// Asks for those of some records, or of some parts, that a replica has cached.
#[derive(Serialize, Deserialize)]
pub(super) struct Borrow {
    pub(super) origin: Origin,
    pub(super) wanted: Vec<Shown>,
}

impl Request for Borrow {
    const NAME: &'static str = "borrow bodies";
    /// What is left out is not there. `None` means "try later".
    type Reply = Option<Vec<Body>>;
}

impl Bodies {
    pub(super) async fn lend(self: Arc<Self>, borrow: Borrow) -> Option<Vec<Body>> {
        let lend = move |this: &Self| {
            if this
                .shelves(borrow.origin.shard)
                .ok()?
                .iter()
                .all(|it| it.is_empty())
            {
                return Some(Vec::new());
            }
            let held = this.held(borrow.origin, &borrow.wanted)?;
            Some(held.into_iter().map(|(_, body)| body).collect())
        };
        self.read(Line::Relays, lend).await.ok()?
    }

    /// Those of `wanted` that are cached here, unless that cannot be told now.
    pub(super) fn held(&self, origin: Origin, wanted: &[Shown]) -> Option<Vec<(Shown, Body)>> {
        let is_sure = || {
            self.is_in(origin.epoch)
                && self.is_caught_up(origin.shard)
                && self.is_indexed(origin.shard)
        };
        is_sure().then_some(())?;
        let held = self.door(origin.shard, origin.group).ok()?.lend(wanted)?;
        is_sure().then_some(held)
    }
}
