//! A list of the bodies that a shelf had at one moment.

use foldhash::HashMap;
use hearth_core::EditId;

use super::segment::Place;
use super::shelf::key;

/// Some of a shelf's bodies. One that is stored again since is no longer the one that is listed.
#[derive(Default, PartialEq, Eq)]
pub struct Inventory(pub(super) HashMap<u64, Place>);

impl Inventory {
    /// Whether nothing is listed.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Takes a body off the list.
    pub fn strike(&mut self, id: &EditId) {
        self.0.remove(&key(id));
    }
}
