//! A list of the bodies that a shelf had at one moment.

use foldhash::HashMap;
use hearth_core::EditId;

use super::segment::Place;
use super::shelf::key;

/// Some of a shelf's bodies. One that is stored again since is no longer the one that is listed.
#[derive(Default)]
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

    /// Moves a body to another list, if it is on this one.
    pub fn move_to(&mut self, other: &mut Self, id: &EditId) {
        other.0.extend(self.0.remove_entry(&key(id)));
    }
}
