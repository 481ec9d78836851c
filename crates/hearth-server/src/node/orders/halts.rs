//! Bringing a halt to a node whose catalog stands still, for want of room or of a link to its leader.
//!
//! It would go on taking writes and giving bodies. So a node that knows of a halt says so whenever it is asked
//! for revocations, and the asker obeys it as it does an order. It ends with its epoch.

use hearth_core::GroupId;
use hearth_replica::catalog::{Catalog, Change};
use serde::{Deserialize, Serialize};

/// What one node knows to be halted and stopped.
#[derive(Serialize, Deserialize)]
pub(crate) struct Halts {
    epoch: u64,
    /// Any one halts the host.
    halted: Option<GroupId>,
    stopped: Vec<GroupId>,
}

impl Halts {
    /// Those in `catalog`, if it has any.
    pub(crate) fn of(catalog: &Catalog) -> Option<Self> {
        (catalog.is_halted() || !catalog.stopped().is_empty()).then(|| Self {
            epoch: catalog.epoch(),
            halted: catalog.halted().first().copied(),
            stopped: catalog.stopped().iter().copied().collect(),
        })
    }

    pub(super) fn changes(&self) -> impl Iterator<Item = Change> {
        let halts = (self.halted.iter()).map(|it| Change::HaltGroup(*it, self.epoch));
        halts.chain((self.stopped.iter()).map(|it| Change::StopGroup(*it, self.epoch)))
    }
}
