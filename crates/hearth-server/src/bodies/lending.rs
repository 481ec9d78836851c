//! Lending cached bodies to a replica that is filling its own cache.
//!
//! This alone does not pass the door, since a lender has no vote and may not answer from its state.
//! No reader gets what is lent. The borrower keeps it only if its own confirmed state allows that.
//!
//! A lender may have the only copy of a body that came behind its entry. So it lets its links bring
//! in what is on its way before the borrowing begins, and lends from [`transit`](super::transit) too.

use std::sync::Arc;

use futures_util::future::join_all;
use hearth_core::Blob;
use hearth_core::wire::call::Body;
use hearth_replica::ShardId;
use serde::{Deserialize, Serialize};

use super::{Bodies, Origin, Shown, parts};
use crate::door::REQUEST_BYTES;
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

/// Asks whether a replica has filled its own cache of a shard. Each round of borrowing begins with it.
#[derive(Serialize, Deserialize)]
pub(super) struct IsFilled(pub(super) ShardId);

impl Request for IsFilled {
    const NAME: &'static str = "is the cache filled";
    type Reply = bool;
}

impl Bodies {
    pub(super) async fn is_filled(self: Arc<Self>, IsFilled(shard): IsFilled) -> bool {
        if shard != ShardId::CATALOG && self.node.catalog().lenders(shard).contains(&self.node.id())
        {
            // Any reply comes behind the long bodies that its node has sent here.
            let (peers, probe) = (self.node.peers().linked(), IsFilled(ShardId::CATALOG));
            join_all(peers.into_iter().map(|it| self.ask_lender(it, &probe))).await;
        }
        self.debts.is_filled(shard)
    }

    pub(super) async fn lend(self: Arc<Self>, borrow: Borrow) -> Option<Vec<Body>> {
        let Borrow { origin, mut wanted } = borrow;
        // First, since a body moves from there to the shelf.
        let waiting = self.transit.peek(wanted.iter().map(|it| &it.version));
        let (mut waiting, mut lent) = (waiting.into_iter(), Vec::new());
        wanted.retain(|shown| match waiting.next().flatten() {
            Some((bytes, false)) if shown.part.is_none() => {
                lent.push(cacheable(shown, bytes));
                false
            }
            _ => true,
        });
        let lend = move |this: &Self| this.held(origin, &wanted);
        let held = self.read(Line::Relays, lend).await.ok()??;
        lent.extend(held.into_iter().map(|(_, body)| body));
        Some(lent)
    }

    /// Those of `wanted` that are cached here, unless that cannot be told now.
    pub(super) fn held(&self, origin: Origin, wanted: &[Shown]) -> Option<Vec<(Shown, Body)>> {
        let size_bytes: usize = wanted.iter().map(|it| it.size as usize).sum();
        let is_sure = || self.is_in(origin.epoch) && self.has_read_files(origin.shard);
        (size_bytes <= REQUEST_BYTES && is_sure()).then_some(())?;
        let [records, files] = self.shelves(origin.shard).ok()?;
        let find = |shown: &Shown| {
            let uri = shown.reference.uri;
            let bytes = match shown.part {
                None => records.get(&uri.post),
                Some(place) => files.get(&parts::part_id(&uri.post, place)),
            };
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
