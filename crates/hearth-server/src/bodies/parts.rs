//! The parts of attachments: further bodies of a post, which its record pins.
//!
//! They do not travel with the edit. The first call for one fetches it from its owner, as any
//! missing body is fetched. They have a cache of their own, so that files never push out texts.
//!
//! Safety: a part is erased only if its post is withdrawn, or the current record or its list of
//! [pins](super::pins) is at hand and does not pin it. While both are missing the parts stay, and no reader is given them, since a part is
//! found only through the record.

use hearth_core::{Content, EditId, limits};
use hearth_store::bodies::{Shelf, ShelfMemory};

use super::Shown;

/// What the part at `place` among a post's is cached as. It follows from the post alone, so all can
/// be erased without reading the record.
#[expect(clippy::expect_used, reason = "the sizes are fixed")]
pub(super) fn part_id(post: &EditId, place: u8) -> EditId {
    let (mut id, spread) = (
        *post,
        (u64::from(place) + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15),
    );
    let tail = id.0.last_chunk_mut().expect("8 of 28 bytes");
    *tail = (u64::from_le_bytes(*tail) ^ spread).to_le_bytes();
    id
}

/// What a record or a part is found as on its shelf.
pub(super) fn cached_as(shown: &Shown) -> EditId {
    let post = shown.reference.uri.post;
    shown.part.map_or(post, |place| part_id(&post, place))
}

/// Erases all a post's parts from a shelf of them.
pub(super) fn erase(shelf: &Shelf, post: &EditId) {
    shelf.erase_as(post, ids(post));
}

/// All that a post's parts may be cached as, in their order.
pub(super) fn ids(post: &EditId) -> impl Iterator<Item = EditId> {
    (0..limits::PARTS as u8).map(|place| part_id(post, place))
}

/// Whether a post may have any part on a shelf.
pub(super) fn may_have(shelf: &ShelfMemory, post: &EditId) -> bool {
    !shelf.is_empty() && (!shelf.is_indexed() || ids(post).any(|id| shelf.has(&id)))
}

/// Those of [`ids`] that hold anything but the part that is `pinned` there. The shelf's files must
/// have been read.
pub(super) fn unpinned(shelf: &Shelf, post: &EditId, pinned: &[Content]) -> Vec<EditId> {
    if shelf.is_empty() {
        return Vec::new();
    }
    let is_pinned = |place: usize, id: &EditId| {
        (pinned.get(place)).is_some_and(|part| shelf.get(id).is_some_and(|it| part.matches(&it)))
    };
    let places = ids(post).enumerate().filter(|(_, id)| shelf.has(id));
    (places.filter_map(|(place, id)| (!is_pinned(place, &id)).then_some(id))).collect()
}
