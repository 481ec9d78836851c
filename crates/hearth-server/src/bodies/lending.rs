//! Lending cached bodies to a replica that is filling its own cache.
//!
//! This alone does not pass the door, since a lender has no vote and may not answer from its state.
//! No reader gets what is lent. The borrower keeps it only if its own confirmed state allows that.
//! A lender may have the only copy of a body that came behind its entry, so it lends from
//! [`transit`](super::transit) too.

use std::sync::Arc;
use std::time::Duration;

use hearth_core::wire::call::Body;
use hearth_core::{Blob, EditId, GroupId, Seq};
use hearth_replica::{NodeId, ShardId};
use hearth_store::bodies::Shelf;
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
    origin: Origin,
    /// The last of the entries that made their versions.
    seq: Seq,
    /// Their [`Name`]s, packed. Most texts are short, so anything longer would outweigh them.
    wanted: Blob,
}

/// What a lender needs to find a body. It checks only the size, and the borrower checks the hash.
#[derive(Serialize, Deserialize)]
struct Name {
    version: EditId,
    /// What it is cached as, if not as that.
    cached_as: Option<EditId>,
    is_part: bool,
    size: u32,
}

impl Borrow {
    #[expect(clippy::expect_used, reason = "names encode")]
    pub(super) fn new(origin: Origin, seq: Seq, wanted: &[Shown]) -> Self {
        let name = |shown: &Shown| Name {
            version: shown.version,
            cached_as: Some(parts::cached_as(shown)).filter(|it| *it != shown.version),
            is_part: shown.part.is_some(),
            size: shown.size,
        };
        let wanted = postcard::to_stdvec(&Vec::from_iter(wanted.iter().map(name)));
        Self {
            origin,
            seq,
            wanted: wanted.expect("names encode").into(),
        }
    }
}

/// Those of `wanted` that were `lent` with the right bytes, and may be cached. They are taken out.
pub(super) fn take_lent(wanted: &mut Vec<Shown>, lent: Vec<Option<Blob>>) -> Vec<(Shown, Blob)> {
    let (mut lent, mut found) = (lent.into_iter(), Vec::new());
    wanted.retain(|shown| {
        let bytes = lent.next().flatten().filter(|it| shown.matches(it));
        let body = bytes
            .map(|it| cacheable(shown, it))
            .filter(|it| !it.uncached);
        body.map(|it| found.push((*shown, it.bytes))).is_none()
    });
    found
}

impl Request for Borrow {
    const NAME: &'static str = "borrow bodies";
    /// Each in its place, if it is there. `None` means "try later".
    type Reply = Option<Vec<Option<Blob>>>;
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
        let ward = self.is_indexed(shard).then(|| self.ward(shard))?;
        let marks = ward.marks.lock();
        let ((end, gains), is_filled) = (marks.gains.since(since), marks.is_filled);
        Some(News {
            end,
            gains,
            is_filled,
            is_empty: ward.shelves().iter().all(|it| it.is_empty()),
        })
    }

    pub(super) async fn lend(self: Arc<Self>, borrow: Borrow) -> Option<Vec<Option<Blob>>> {
        let (origin, seq) = (borrow.origin, borrow.seq);
        let wanted: Vec<Name> = postcard::from_bytes(&borrow.wanted).ok()?;
        {
            let ward = self.ward(origin.shard);
            let mut marks = ward.marks.lock();
            let asked_to = &mut marks.of(origin.group).asked_to;
            *asked_to = seq.max(*asked_to);
        }
        // First, since a body moves from there to the shelf.
        let waiting = self.transit.peek(wanted.iter().map(|it| &it.version));
        let lend = move |this: &Self| {
            let sizes = wanted.iter().map(|it| it.size);
            this.with_shelves(origin, sizes, |[records, parts]| {
                let read = |shelf: &Arc<Shelf>, is_part| {
                    let names = wanted.iter().filter(|it| it.is_part == is_part);
                    let ids = names.map(|it| it.cached_as.as_ref().unwrap_or(&it.version));
                    shelf.get_all_soon(&Vec::from_iter(ids)).into_iter()
                };
                let (mut records, mut parts) = (read(records, false), read(parts, true));
                // A borrower must not take a text that is late for one that is missing.
                let find = |(name, waiting): (&Name, _)| {
                    let cached = if name.is_part {
                        &mut parts
                    } else {
                        &mut records
                    }
                    .next()?;
                    let bytes = match waiting {
                        Some((bytes, false)) if !name.is_part => Some(bytes),
                        _ => cached.ok()?.map(Blob),
                    };
                    Some(bytes.filter(|it| it.len() == name.size as usize))
                };
                wanted.iter().zip(waiting).map(find).collect::<Option<_>>()
            })?
        };
        self.read(Line::Upkeep, lend).await.ok()?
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
        self.with_shelves(origin, wanted.iter().map(|it| it.size), |shelves| {
            let mut held = Vec::new();
            for shown in wanted {
                let shelf = &shelves[usize::from(shown.part.is_some())];
                let bytes = shelf.get_soon(&parts::cached_as(shown)).ok()?;
                let bytes = bytes.filter(|it| shown.matches(it));
                held.extend(bytes.map(|it| (*shown, cacheable(shown, Blob(it)))));
            }
            Some(held)
        })?
    }

    /// Reads bodies of these `sizes`, unless they are too large, or a miss would prove nothing.
    fn with_shelves<T>(
        &self,
        origin: Origin,
        sizes: impl Iterator<Item = u32>,
        read: impl FnOnce(&[Arc<Shelf>; 2]) -> T,
    ) -> Option<T> {
        let size_bytes: usize = sizes.map(|it| it as usize).sum();
        let is_sure = || self.is_in(origin.epoch) && self.is_indexed(origin.shard);
        (size_bytes <= REQUEST_BYTES && is_sure()).then_some(())?;
        let read = read(&self.shelves(origin.shard));
        is_sure().then_some(read)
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
