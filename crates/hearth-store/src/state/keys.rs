//! Where each kind of row lies. Numbers in keys are big-endian, so that they sort.
//!
//! | Key, after the group's number | Value |
//! |---|---|
//! | `a`, hash of a DID | an author |
//! | `b`, last number | where a block of the log lies |
//! | `d`, device | a device |
//! | `m`, hash of a name | a memo of the rules |
//! | `n`, prefix, digits | a node of the state's tree |
//! | `p`, path | a page |
//! | `t`, hash of a DID and what it barred | a tombstone |
//! | `v`, edit id | a verdict |
//!
//! Groups' heads come last, by their ids.

use hearth_core::proof::state::Place;
use hearth_core::rules::{Barred, MemoKey};
use hearth_core::{Did, EditId, GroupId, Hash, PageKey, Seq};

use crate::layers::Key;
use crate::log::block::DeviceNo;

/// Names one copy of one shard on this node.
pub(super) type SpaceNo = u32;
/// A group's place in its shard, in order of founding from 0.
pub(super) type GroupNo = u32;

/// As much of a hash as an edit's id holds.
const HASH_BYTES: usize = 20;

#[inline]
fn key(group: GroupNo, kind: u8, name: &[u8]) -> Key {
    Key::of(&[&group.to_be_bytes(), &[kind], name])
}

pub(super) fn group(id: &GroupId) -> Key {
    key(GroupNo::MAX, b'g', &id.0)
}

/// The group whose rows' keys begin with these 16 bytes.
pub(super) fn group_of(lead: u128) -> GroupNo {
    (lead >> (u128::BITS - GroupNo::BITS)) as GroupNo
}

/// Names one group in one copy, and makes the keys of its rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct GroupKeys {
    pub(super) space: SpaceNo,
    pub(super) group: GroupNo,
}

impl GroupKeys {
    pub(super) fn author(self, did: &Did) -> Key {
        let hash = Hash::of(&[did.as_str().as_bytes()]);
        key(self.group, b'a', &hash.0[..HASH_BYTES])
    }

    pub(super) fn block(self, last: Seq) -> Key {
        key(self.group, b'b', &last.to_be_bytes())
    }

    pub(super) fn device(self, number: DeviceNo) -> Key {
        key(self.group, b'd', &number.to_be_bytes())
    }

    pub(super) fn memo(self, name: MemoKey) -> Key {
        key(self.group, b'm', &name.0)
    }

    pub(super) fn node(self, place: Place) -> Key {
        let node = key(self.group, b'n', &place.prefix.to_be_bytes());
        Key::of(&[&node, &[place.digits]])
    }

    pub(super) fn page(self, page: PageKey) -> Key {
        key(self.group, b'p', &page.path().to_be_bytes())
    }

    pub(super) fn tombstone(self, did: &Did, barred: &Barred) -> Key {
        // No DID holds these first bytes, so they end it.
        let (kind, name): (u8, &[u8]) = match barred {
            Barred::Post(id) => (0, &id.0),
            Barred::Edit(id) => (1, &id.0),
            Barred::Key(key) => (2, &key.0),
        };
        let hash = Hash::of(&[did.as_str().as_bytes(), &[kind], name]);
        key(self.group, b't', &hash.0[..HASH_BYTES])
    }

    #[inline]
    pub(super) fn verdict(self, id: &EditId) -> Key {
        key(self.group, b'v', &id.0)
    }
}
