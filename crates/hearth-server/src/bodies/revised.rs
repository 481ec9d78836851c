//! Erasing what a revision replaced, when that revision may be a replay.
//!
//! A replica that restarts applies its last entries again, without their bodies. Its cache may by
//! then hold the very version that such an entry made, or a later one. So until the replica has caught
//! up, a revision only puts its post in doubt, and the cache is then compared with the last version.
//! Nothing wrong can be served meanwhile, since a body is checked against its CID on the way out.

use std::collections::BTreeMap;
use std::io;

use foldhash::HashMap;
use hearth_core::{Content, EditId, Record, limits};
use hearth_replica::ShardId;
use parking_lot::Mutex;

use super::{Bodies, parts};

/// Each post in doubt, with its newest version. The lock is held while a shelf is put right.
pub(super) type Doubts = Mutex<BTreeMap<ShardId, HashMap<EditId, Content>>>;

impl Bodies {
    /// Settles the doubts of each shard that has replayed its log and read its cache.
    pub(super) fn settle_due_doubts(&self) -> io::Result<()> {
        let shards = Vec::from_iter(self.doubts.lock().keys().copied());
        let is_due = |shard: &ShardId| self.caught_up.has(*shard) && self.is_indexed(*shard);
        (shards.into_iter().filter(is_due)).try_for_each(|shard| self.settle_doubts(shard))
    }

    /// Erases all of each doubted post that is not known to belong to its newest version.
    pub(super) fn settle_doubts(&self, shard: ShardId) -> io::Result<()> {
        let [records, files] = self.shelves(shard)?;
        loop {
            let mut doubts = self.doubts.lock();
            let next = doubts.get_mut(&shard);
            let Some((post, content)) = next.and_then(|it| it.extract_if(|_, _| true).next())
            else {
                doubts.remove(&shard);
                return Ok(());
            };
            let Some(record) = records.get(&post).filter(|it| content.matches(it)) else {
                records.erase(&post);
                parts::erase(&files, &post);
                continue;
            };
            let pinned = Vec::from_iter(Record::parts_of(&record));
            let ids = (0..limits::PARTS).map(|place| (place, parts::part_id(&post, place as u8)));
            let outdated = ids.filter(|(place, id)| {
                let held = files.get(id).zip(pinned.get(*place));
                !held.is_some_and(|(bytes, part)| part.matches(&bytes))
            });
            files.erase_as(&post, Vec::from_iter(outdated.map(|(_, id)| id)));
        }
    }
}
