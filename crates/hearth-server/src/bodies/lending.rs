//! Lending cached bodies to a replica that is filling its own cache.
//!
//! This alone does not pass the door, since a lender has no vote and may not answer from its state.
//! No reader gets what is lent. The borrower keeps it only if its own confirmed state allows that.
//! A lender may have the only copy of a body that came behind its entry, so it lends from
//! [`transit`](super::transit) too.

use std::sync::Arc;
use std::time::Duration;

use hearth_core::wire::call::Body;
use hearth_core::{Blob, GroupId, Seq};
use hearth_replica::{NodeId, ShardId};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::marks::GainsRead;
use super::{Bodies, Origin, Shown, parts};
use crate::door::REQUEST_BYTES;
use crate::node::Request;
use crate::turns::Line;

/// A fellow is silent once it has been found quiet so many times in a row, this far apart.
const SILENT_LOOKS: u32 = 10;
const LOOK_PERIOD: Duration = Duration::from_millis(100);

/// Asks for those of some records and parts that a replica has cached.
#[derive(Serialize, Deserialize)]
pub(super) struct Borrow {
    pub(super) origin: Origin,
    /// The last of the entries that made their versions.
    pub(super) seq: Seq,
    pub(super) wanted: Vec<Shown>,
}

impl Request for Borrow {
    const NAME: &'static str = "borrow bodies";
    /// What is left out is not there. `None` means "try later".
    type Reply = Option<Vec<Body>>;
}

/// Asks a replica which of a shard's bodies it has gained late. Each round of borrowing begins with it.
#[derive(Serialize, Deserialize)]
pub(super) struct WhatIsNew {
    pub(super) shard: ShardId,
    pub(super) since: Option<GainsRead>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct News {
    pub(super) end: GainsRead,
    /// `None` if it may have gained anything.
    pub(super) gains: Option<Vec<(GroupId, Seq)>>,
    pub(super) is_filled: bool,
    /// Whether its shelves have no body at all, as while a new disk catches up.
    pub(super) is_empty: bool,
}

impl Request for WhatIsNew {
    const NAME: &'static str = "gained bodies";
    /// `None` means "try later".
    type Reply = Option<News>;
}

impl Bodies {
    /// The reply of this node or another, unless that is or falls silent.
    pub(super) async fn ask_fellow<R: Request>(
        &self,
        node: NodeId,
        request: &R,
    ) -> Option<R::Reply> {
        tokio::select! {
            reply = self.node.peers().ask(node, request) => reply.ok(),
            () = self.until_silent(node) => None,
        }
    }

    /// On a busy machine or a full line, a node is often quiet for a moment. This waits for more than that.
    pub(super) async fn until_silent(&self, node: NodeId) {
        let mut quiet = 0;
        while quiet < SILENT_LOOKS {
            sleep(LOOK_PERIOD).await;
            let is_heard = node == self.node.id() || self.node.peers().is_heard(node);
            quiet = if is_heard { 0 } else { quiet + 1 };
        }
    }

    pub(super) fn news(&self, WhatIsNew { shard, since }: WhatIsNew) -> Option<News> {
        let ward = self.ward(shard).filter(|_| self.is_indexed(shard))?;
        let marks = ward.marks.lock();
        let ((end, gains), is_filled) = (marks.gains.since(since), marks.is_filled);
        Some(News {
            end,
            gains,
            is_filled,
            is_empty: ward.shelves().iter().all(|it| it.is_empty()),
        })
    }

    pub(super) async fn lend(self: Arc<Self>, borrow: Borrow) -> Option<Vec<Body>> {
        let Borrow {
            origin,
            seq,
            mut wanted,
        } = borrow;
        {
            let ward = self.ward(origin.shard)?;
            let mut marks = ward.marks.lock();
            let asked_to = &mut marks.of(origin.group).asked_to;
            *asked_to = seq.max(*asked_to);
        }
        // First, since a body moves from there to the shelf.
        let waiting = self.waiting(&mut wanted).into_iter();
        let mut lent = Vec::from_iter(waiting.map(|(shown, bytes)| cacheable(&shown, bytes)));
        let lend = move |this: &Self| this.held(origin, &wanted);
        let held = self.read(Line::Upkeep, lend).await.ok()??;
        lent.extend(held.into_iter().map(|(_, body)| body));
        Some(lent)
    }

    /// Takes from `wanted` the records that are in transit here and may be cached, and gives them.
    pub(super) fn waiting(&self, wanted: &mut Vec<Shown>) -> Vec<(Shown, Blob)> {
        let waiting = self.transit.peek(wanted.iter().map(|it| &it.version));
        let (mut waiting, mut found) = (waiting.into_iter(), Vec::new());
        wanted.retain(|shown| match waiting.next().flatten() {
            Some((bytes, false)) if shown.part.is_none() => {
                found.push((*shown, bytes));
                false
            }
            _ => true,
        });
        found
    }

    /// Those of `wanted` that are cached here, unless that cannot be told now.
    #[expect(clippy::indexing_slicing, reason = "there is one for each kind")]
    pub(super) fn held(&self, origin: Origin, wanted: &[Shown]) -> Option<Vec<(Shown, Body)>> {
        let size_bytes: usize = wanted.iter().map(|it| it.size as usize).sum();
        let is_sure = || self.is_in(origin.epoch) && self.is_indexed(origin.shard);
        (size_bytes <= REQUEST_BYTES && is_sure()).then_some(())?;
        let shelves = self.shelves(origin.shard).ok()?;
        let find = |shown: &Shown| {
            let bytes = shelves[usize::from(shown.part.is_some())].get(&parts::cached_as(shown));
            let bytes = Blob(bytes.filter(|it| shown.matches(it))?);
            Some((*shown, cacheable(shown, bytes)))
        };
        let held = wanted.iter().filter_map(find).collect();
        is_sure().then_some(held)
    }
}

fn cacheable(shown: &Shown, bytes: Blob) -> Body {
    let (uri, uncached) = (shown.reference.uri, false);
    shown.label(Body {
        uri,
        bytes,
        uncached,
    })
}
