//! Entries on their way into a frame, with the bodies that are at hand for them.

use bytes::Bytes;
use foldhash::HashSet;
use hearth_core::Effect;
use hearth_core::log::frame::Outgoing;
use hearth_replica::machine::Entries;

/// A frame ends with the entry that takes it past this size.
const FRAME_BYTES: usize = 512 << 10;

/// Consecutive entries.
pub(crate) struct Unsealed {
    pub(super) entries: Entries,
    /// One for each entry, or none at all.
    pub(super) bodies: Vec<Option<Bytes>>,
}

impl Unsealed {
    /// Whether a reader who got these would have to ask for a body.
    pub(crate) fn lacks_a_body(&self) -> bool {
        let mut lacking = HashSet::default();
        for (entry, body) in self.entries.entries().iter().zip(&self.bodies) {
            match (entry.content(), &entry.effect) {
                (Some((post, _)), _) if body.is_none() => lacking.insert(post),
                (Some((post, _)), _)
                | (_, &Effect::Retract { post, .. } | &Effect::Hide { post, .. }) => {
                    lacking.remove(&post)
                }
                _ => false,
            };
        }
        !lacking.is_empty()
    }

    /// As many as fit in one frame.
    pub(super) fn outgoing(&self) -> impl Iterator<Item = Outgoing<'_>> {
        let mut size_bytes = 0;
        let entries = self.entries.outgoing().enumerate();
        entries.map_while(move |(place, entry)| {
            let body = self.bodies.get(place).and_then(Option::as_deref);
            let fits = size_bytes < FRAME_BYTES;
            size_bytes += entry.bytes.len() + body.map_or(0, <[u8]>::len);
            fits.then_some(Outgoing { body, ..entry })
        })
    }
}
