//! Which groups a shard has, and where their logs end.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;

use hearth_core::{Entry, GroupId};

use super::space::Space;
use super::veil::Seen;
use super::{Shard, keys};
use crate::Error;
use crate::layers::Key;

impl Shard {
    /// Every group that has a committed entry here, flushed or not.
    pub fn groups(&self) -> Result<Vec<GroupId>, Error> {
        // A group leaves memory only once it is flushed, so memory is read first.
        let live = self.live.lock();
        let sees_up_to = live.veil.committed;
        let held =
            (live.groups.iter()).filter(|(_, group)| Seen { group, sees_up_to }.log().seq() > 0);
        let mut groups = BTreeSet::from_iter(held.map(|(id, _)| *id));
        drop(live);
        let first = keys::group(&GroupId([0; _]));
        let end = Key::of(&[&keys::group(&GroupId([u8::MAX; _])), &[0]]);
        let note = |key: &[u8], _: &[u8]| {
            groups.extend(key.last_chunk().copied().map(GroupId));
            Ok(ControlFlow::Continue(()))
        };
        (self.space).read(|| self.space.rows().scan_appended(&first, &end, note))?;
        Ok(groups.into_iter().collect())
    }

    /// The last entry that readers see of each group that can be read.
    pub fn last_entries(self: &Arc<Self>) -> Vec<(GroupId, Entry)> {
        let last = |id| {
            let group = self.group(id).ok()?;
            let head = group.head().ok().filter(|it| *it > 0)?;
            Some((id, group.entries(&[head]).ok()?.pop()?))
        };
        Vec::from_iter(self.groups().into_iter().flatten().filter_map(last))
    }
}

impl Space {
    /// Whether the stored log of a group is known not to have `entry` under its number.
    pub(super) fn lacks(&self, group: &GroupId, entry: &Entry) -> bool {
        let has = || {
            let (row, mut has) = (self.group(&self.rows(), group)?, false);
            if let Some(row) = row.filter(|it| it.log.seq() >= entry.seq) {
                let stored = self.stored(row.number);
                for block in stored.blocks(entry.seq..entry.seq + 1, 0)? {
                    block.entries(&stored, |seq| seq == entry.seq, |it| has = it == *entry)?;
                }
            }
            Ok::<_, Error>(has)
        };
        !self.stops.has(group) && matches!(has(), Ok(false))
    }
}
