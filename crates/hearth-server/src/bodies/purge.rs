//! Erasing the bodies that the operator has purged.
//!
//! The catalog lists them for good, and every way into or out of the cache looks there. So this
//! only has to clear the disk: at each start, and whenever the list may have grown.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::Ordering::Relaxed;

use super::Bodies;

impl Bodies {
    pub(super) fn erase_purged(&self) -> io::Result<()> {
        let catalog = self.node.catalog();
        // After a disaster, a purge may be known before its group is.
        let purged = || {
            let purged = catalog.orders().purged.iter();
            purged.filter_map(|(post, group)| Some((post, catalog.shard_of(group)?)))
        };
        let count = purged().count() as u64;
        if self.orders_done.swap(count, Relaxed) == count {
            return Ok(());
        }
        // A command that is being applied by an older catalog has now put its bodies.
        drop(self.transit.lock());
        let mut shards = BTreeSet::new();
        for (post, shard) in purged() {
            let [records, parts] = self.shelves(shard)?;
            records.erase(post);
            super::parts::erase(&parts, post);
            shards.insert(shard);
        }
        (shards.into_iter()).try_for_each(|shard| {
            self.shelves(shard)?
                .iter()
                .try_for_each(|shelf| shelf.settle())
        })
    }
}
