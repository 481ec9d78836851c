//! Which groups a shard has.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use hearth_core::GroupId;

use super::{Shard, keys};
use crate::Error;
use crate::layers::Key;

impl Shard {
    /// Every group that has an entry here, flushed or not.
    pub fn groups(&self) -> Result<Vec<GroupId>, Error> {
        // A group leaves memory only once it is flushed, so memory is read first.
        let mut groups = BTreeSet::from_iter(self.live.lock().groups.keys().copied());
        let first = keys::group(&GroupId([0; _]));
        let end = Key::of(&[&keys::group(&GroupId([u8::MAX; _])), &[0]]);
        let note = |key: &[u8], _: &[u8]| {
            groups.extend(key.last_chunk().copied().map(GroupId));
            Ok(ControlFlow::Continue(()))
        };
        (self.space).read(|| self.space.rows().scan_appended(&first, &end, note))?;
        Ok(groups.into_iter().collect())
    }
}
