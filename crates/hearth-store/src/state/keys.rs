//! Where each kind of row lies. Numbers in keys are big-endian, so that they sort.
//!
//! | Table | Key, after the space's number | Value |
//! |---|---|---|
//! | Groups | `g`, group id | the group's head |
//! | Groups | `a`, group, DID | an author |
//! | Groups | `d`, group, device | a device |
//! | Groups | `t`, group, DID, what is barred | a tombstone |
//! | Pages | group, path, 16 | a page |
//! | Pages | group, prefix, digits | a node of the state's tree |
//! | Verdicts | group, edit id | a leaf of verdicts, up to that id |
//! | Blocks | group, last number | where a block lies |
//!
//! Space 0 belongs to the node: under each other space's number, it says what that space holds.

use arrayvec::ArrayVec;
use hearth_core::proof::state::Place;
use hearth_core::rules::Barred;
use hearth_core::{Did, EditId, GroupId, PageKey, Seq};

use crate::log::block::DeviceNo;

/// Names one copy of one shard on this node.
pub(super) type SpaceNo = u32;
/// A group's place in its shard, in order of founding from 0.
pub(super) type GroupNo = u32;
/// A row's key.
pub(super) type Key = ArrayVec<u8, 128>;

/// The space that lists the others.
pub(super) const NODE: SpaceNo = 0;
/// The length of a space's prefix.
pub(super) const SPACE_BYTES: usize = size_of::<SpaceNo>();

/// The key that is `parts`, one after another, in `space`.
pub(super) fn key(space: SpaceNo, parts: &[&[u8]]) -> Key {
    let mut key = Key::new();
    for part in [&space.to_be_bytes()[..]].iter().chain(parts) {
        key.try_extend_from_slice(part).expect("keys are short");
    }
    key
}

pub(super) fn space(number: SpaceNo) -> Key {
    key(NODE, &[&number.to_be_bytes()])
}

pub(super) fn group(space: SpaceNo, id: &GroupId) -> Key {
    key(space, &[b"g", &id.0])
}

/// The keys of one group's rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct GroupKeys {
    pub(super) space: SpaceNo,
    pub(super) group: GroupNo,
}

impl GroupKeys {
    fn key(self, kind: &[u8], first: &[u8], second: &[u8]) -> Key {
        key(
            self.space,
            &[kind, &self.group.to_be_bytes(), first, second],
        )
    }

    pub(super) fn author(self, did: &Did) -> Key {
        self.key(b"a", did.as_str().as_bytes(), &[])
    }

    pub(super) fn device(self, number: DeviceNo) -> Key {
        self.key(b"d", &number.to_be_bytes(), &[])
    }

    pub(super) fn tombstone(self, did: &Did, barred: &Barred) -> Key {
        // No DID holds these first bytes, so they end it.
        let (kind, name): (u8, &[u8]) = match barred {
            Barred::Post(id) => (0, &id.0),
            Barred::Edit(id) => (1, &id.0),
            Barred::Key(key) => (2, &key.0),
        };
        let mut key = self.key(b"t", did.as_str().as_bytes(), &[kind]);
        key.extend(name.iter().copied());
        key
    }

    pub(super) fn page(self, page: PageKey) -> Key {
        self.key(&[], &page.path().to_be_bytes(), &[16])
    }

    pub(super) fn node(self, place: Place) -> Key {
        self.key(&[], &place.prefix.to_be_bytes(), &[place.digits])
    }

    pub(super) fn verdict(self, id: &EditId) -> Key {
        self.key(&[], &id.0, &[])
    }

    pub(super) fn block(self, last: Seq) -> Key {
        self.key(&[], &last.to_be_bytes(), &[])
    }

    /// A key past all of the group's verdicts and blocks.
    pub(super) fn end(self) -> Key {
        key(self.space, &[&(self.group + 1).to_be_bytes()])
    }
}
