//! The parts of attachments: further bodies of a post, which its record pins.
//!
//! They do not travel with the edit. The first call for one fetches it from its owner, as any
//! missing body is fetched. They have a cache of their own, so that files never push out texts.

use hearth_core::{Blob, EditId, Record, limits};
use hearth_store::bodies::Shelf;

use super::{Bodies, Origin, Shown};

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
    shelf.erase_as(post, ids(post));
}

/// All that a post's parts may be cached as, in their order.
pub(super) fn ids(post: &EditId) -> impl Iterator<Item = EditId> {
    (0..limits::PARTS as u8).map(|place| part_id(post, place))
}

/// Those of [`ids`] that are not known to hold a part that the post's `record` pins there.
pub(super) fn unpinned(shelf: &Shelf, post: &EditId, record: Option<&[u8]>) -> Vec<EditId> {
    let pinned = Vec::from_iter(record.into_iter().flat_map(Record::parts_of));
    let is_pinned = |place: usize, id: &EditId| {
        (pinned.get(place)).is_some_and(|part| shelf.get(id).is_some_and(|it| part.matches(&it)))
    };
    let places = ids(post).enumerate();
    (places.filter_map(|(place, id)| (!is_pinned(place, &id)).then_some(id))).collect()
}

impl Bodies {
    /// Caches some records, or else some parts. Says whether all that may be kept are now cached.
    pub(super) fn refill_any(&self, origin: Origin, bodies: Vec<(Shown, Blob)>) -> bool {
        let (parts, records): (Vec<_>, Vec<_>) =
            bodies.into_iter().partition(|it| it.0.part.is_some());
        let by_post = |(shown, bytes): (Shown, _)| (shown.reference.uri.post, bytes);
        match parts.is_empty() {
            true => self.refill(origin, &Vec::from_iter(records.into_iter().map(by_post))),
            false => self.refill_parts(origin, parts),
        }
    }

    /// Caches parts, if their posts are still at the versions that pin them.
    fn refill_parts(&self, origin: Origin, parts: Vec<(Shown, Blob)>) -> bool {
        let Some((shelf, ticket, door)) = self.way_in(&self.parts, origin) else {
            return false;
        };
        let Some(parts) = door.still_kept(parts) else {
            return false;
        };
        let mut is_whole = true;
        for (shown, bytes) in parts {
            let post = shown.reference.uri.post;
            let Some(id) = shown.part.map(|place| part_id(&post, place)) else {
                continue;
            };
            if shown.matches(&bytes) && shelf.get(&id).is_none_or(|held| held != bytes.0) {
                is_whole &= shelf.refill_as(ticket, &post, &id, &bytes);
                self.refilled.lock().insert(origin.shard);
            }
        }
        is_whole
    }
}
