//! What names a body between nodes, and whether that body may be cached.

use hearth_core::wire::call::{Body, BodyRef};
use hearth_core::{Cid, Content, EditId, PostUri, Record};
use serde::{Deserialize, Serialize};

/// The record of a post's version, or a part of its attachments, that could be shown when a door
/// last looked. It gives no right to the body.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Shown {
    pub(crate) reference: BodyRef,
    /// The edit that made this version.
    pub(crate) version: EditId,
    pub(crate) size: u32,
    /// Its place among the version's parts, unless it is the record.
    pub(crate) part: Option<u8>,
    /// Whether it is a part of a record that may not be cached. Only the node that read the record
    /// knows that, and no other would cache it unless that one shared it.
    #[serde(skip)]
    uncached: bool,
}

impl Shown {
    pub(crate) fn record(uri: PostUri, version: EditId, Content { cid, size }: Content) -> Self {
        Self {
            reference: BodyRef { uri, cid },
            version,
            size,
            part: None,
            uncached: false,
        }
    }

    /// All the parts that this version's `record` pins.
    pub(crate) fn parts(self, record: &Body) -> Vec<Self> {
        let part = |(place, Content { cid, size })| Self {
            reference: BodyRef {
                cid,
                ..self.reference
            },
            size,
            part: Some(place),
            uncached: record.uncached,
            ..self
        };
        let mut seen = Vec::<Cid>::new();
        let pinned = (0..).zip(Record::parts_of(&record.bytes));
        // A part that a record pins twice is cached once, at its first place.
        let is_first = |(_, part): &(u8, Content)| {
            let is_first = !seen.contains(&part.cid);
            seen.push(part.cid);
            is_first
        };
        pinned.filter(is_first).map(part).collect()
    }

    pub(crate) fn matches(&self, body: &[u8]) -> bool {
        let (cid, size) = (self.reference.cid, self.size);
        Content { cid, size }.matches(body)
    }

    /// Marks this version's body as uncached if its record says so, whatever its sender said.
    pub(crate) fn label(&self, mut body: Body) -> Body {
        body.uncached |= match self.part {
            Some(_) => self.uncached,
            None => Record::forbids_caching(&body.bytes),
        };
        body
    }
}
