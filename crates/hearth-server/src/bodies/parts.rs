//! The parts of attachments: further bodies of a post, which its record pins.
//!
//! They do not travel with the edit. The first call for one fetches it from its owner, as any
//! missing body is fetched. They have a cache of their own, so that files never push out texts.

use std::sync::Arc;

use futures_util::future::join_all;
use hearth_core::wire::Problem;
use hearth_core::wire::call::{BodyRef, GetParts, Part};
use hearth_core::{Blob, Cid, Content, EditId, GroupId, Record, limits};
use hearth_replica::ShardId;
use hearth_store::bodies::Shelf;
use serde::{Deserialize, Serialize};

use super::{Bodies, Shown};
use crate::node::Request;
use crate::read::Line;

/// Parts for another replica to cache.
#[derive(Serialize, Deserialize)]
pub(super) struct Share {
    shard: ShardId,
    group: GroupId,
    parts: Vec<(Shown, Blob)>,
}

impl Request for Share {
    const NAME: &'static str = "share parts";
    type Reply = ();
}

/// What the part at `place` among a post's is cached as. It follows from the post alone, so all can
/// be erased without reading the record.
pub(super) fn part_id(post: &EditId, place: u8) -> EditId {
    let (mut id, spread) = (
        *post,
        (u64::from(place) + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15),
    );
    let tail = id.0.last_chunk_mut().expect("8 of 28 bytes");
    *tail = (u64::from_le_bytes(*tail) ^ spread).to_le_bytes();
    id
}

/// Erases all a post's parts from a shelf of them.
pub(super) fn erase(shelf: &Shelf, post: &EditId) {
    shelf.erase_as(
        post,
        (0..limits::PARTS as u8).map(|place| part_id(post, place)),
    );
}

impl Bodies {
    /// Those of the parts that the post's current record pins, and that can be had.
    pub(crate) async fn get_parts(
        self: &Arc<Self>,
        shard: ShardId,
        get: GetParts,
        line: Line<'_>,
    ) -> Result<Vec<Part>, Problem> {
        let GetParts {
            group,
            post,
            parts: asked,
            warm,
        } = get;
        let Some(record) = self.get(shard, group, vec![post], line).await?.pop() else {
            return Ok(Vec::new());
        };
        let pinned = Record::parts_of(&record.bytes);
        let look_up = move |this: &Self| {
            let current = this.shown(shard, group, &[post.uri.post]).pop().flatten();
            let current = current.filter(|shown| shown.reference == post);
            let wanted: Vec<_> = asked
                .iter()
                .filter_map(|cid| current?.part(&pinned, cid))
                .collect();
            (this.split(shard, group, wanted.clone()), wanted)
        };
        let ((mut found, missing), wanted) = self.read(line, look_up).await?;
        found.extend(self.fetch(shard, group, missing).await);

        let is_cacheable = found.iter().all(|body| !body.uncached);
        let named = found.into_iter().filter_map(|body| {
            let cid = Cid::of(&body.bytes);
            Some((
                *wanted.iter().find(|it| it.reference.cid == cid)?,
                body.bytes,
            ))
        });
        let parts: Vec<_> = named.collect();
        if warm && is_cacheable {
            let (me, peers, parts) = (self.node.id(), self.node.peers(), parts.clone());
            let share = Share {
                shard,
                group,
                parts,
            };
            let others = self
                .node
                .replicas(shard)
                .into_iter()
                .filter(|node| *node != me);
            // A replica that is away is no reason to wait, and fetches them when it is asked.
            let shared = join_all(others.map(|node| peers.ask(node, &share)));
            tokio::time::timeout(super::fetch::NODE_WAIT, shared)
                .await
                .ok();
        }
        let recheck = move |this: &Self| {
            let current = this.still_current(shard, group, parts).into_iter();
            let part = |(shown, bytes): (Shown, _)| Part {
                cid: shown.reference.cid,
                bytes: (!warm).then_some(bytes),
            };
            current.map(part).collect()
        };
        self.read(Line::Feeds, recheck).await
    }

    pub(super) async fn take_share(
        self: Arc<Self>,
        Share {
            shard,
            group,
            parts,
        }: Share,
    ) {
        let refill = move |this: &Self| this.refill_parts(shard, group, parts);
        self.read(Line::Relays, refill).await.ok();
    }

    /// Caches some records, or else some parts.
    pub(super) fn refill_any(&self, shard: ShardId, group: GroupId, bodies: Vec<(Shown, Blob)>) {
        let (parts, records): (Vec<_>, Vec<_>) =
            bodies.into_iter().partition(|it| it.0.part.is_some());
        let by_post = |(shown, bytes): (Shown, _)| (shown.reference.uri.post, bytes);
        match parts.is_empty() {
            true => self.refill(
                shard,
                group,
                &Vec::from_iter(records.into_iter().map(by_post)),
            ),
            false => self.refill_parts(shard, group, parts),
        }
    }

    /// Caches parts, if their posts are still at the versions that pin them.
    pub(super) fn refill_parts(&self, shard: ShardId, group: GroupId, parts: Vec<(Shown, Blob)>) {
        let Ok(shelf) = self.parts.shelf(shard) else {
            return;
        };
        let ticket = shelf.ticket();
        for (shown, bytes) in self.still_current(shard, group, parts) {
            let post = shown.reference.uri.post;
            let Some(id) = shown.part.map(|place| part_id(&post, place)) else {
                continue;
            };
            if shown.matches(&bytes) && shelf.get(&id).is_none_or(|held| held != bytes.0) {
                shelf.refill_as(ticket, &post, &id, &bytes);
            }
        }
    }
}

impl Shown {
    /// All the parts that this version's `record` pins.
    pub(super) fn parts(self, record: &[u8]) -> Vec<Self> {
        let pinned = Record::parts_of(record);
        let parts = pinned.iter().filter_map(|it| self.part(&pinned, &it.cid));
        parts.collect()
    }

    /// The part with this hash, if it is among those that this version pins.
    fn part(self, pinned: &[Content], cid: &Cid) -> Option<Self> {
        let (place, content) = (0..).zip(pinned).find(|(_, part)| part.cid == *cid)?;
        Some(Self {
            reference: BodyRef {
                cid: *cid,
                ..self.reference
            },
            size: content.size,
            part: Some(place),
            ..self
        })
    }
}
