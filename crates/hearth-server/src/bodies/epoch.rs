//! No body outlives an epoch in which its retraction may have been lost.
//!
//! A new epoch is the operator's word that the end of some logs may be lost. The caches of those shards
//! are emptied, as if they had been restored from a backup, and owners offer their live bodies again.
//! The catalog says which shards have lost nothing, and those keep theirs.
//!
//! Safety: the caches give and take nothing from the moment that the node hears of the epoch until
//! that is done. Their epoch is the name of a file, which is changed only after that, so a crash
//! or an absence does not spare them. Whatever comes from another node names its epoch too.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32};

use hearth_replica::catalog::Catalog;
use hearth_store::disk::Disk;

use super::Bodies;

const MARK: &str = "epoch-";
/// An empty file that is made with each epoch, and removed by the first start that may be an image's.
const UNBROKEN: &str = "unbroken";

/// The epoch of all that the caches hold, or 0 until the node has heard of any.
pub(super) struct CacheEpoch {
    disk: Arc<dyn Disk>,
    number: AtomicU32,
    /// See [`UNBROKEN`].
    is_unbroken: AtomicBool,
}

impl CacheEpoch {
    /// A folder with no mark is taken to be of the epoch that the node was last `known` to be in.
    pub(super) fn open(
        disk: Arc<dyn Disk>,
        known: u32,
        was_only_restarted: bool,
    ) -> io::Result<Self> {
        let names = disk.list()?;
        let marks = (names.iter()).filter_map(|name| name.strip_prefix(MARK)?.parse().ok());
        let (marked, number) = (marks.max(), AtomicU32::new(0));
        let was_unbroken = names.iter().any(|it| it == UNBROKEN);
        if was_unbroken && !was_only_restarted {
            disk.remove(UNBROKEN)?;
        }
        let this = Self {
            disk,
            number,
            is_unbroken: (was_unbroken && was_only_restarted).into(),
        };
        match marked {
            Some(epoch) => this.number.store(epoch, SeqCst),
            None if known > 0 => this.set(known),
            None => {}
        }
        Ok(this)
    }

    /// Whether the caches hold bodies from before `epoch`.
    pub(super) fn is_before(&self, epoch: u32) -> bool {
        (1..epoch).contains(&self.number.load(SeqCst))
    }

    /// A mark that cannot be changed only has the next start empty the caches again.
    fn set(&self, epoch: u32) {
        let (old, new) = (self.number.swap(epoch, SeqCst), format!("{MARK}{epoch}"));
        let renamed = self.disk.rename(&format!("{MARK}{old}"), &new);
        let marked = renamed.or_else(|_| self.disk.create(&new).map(drop));
        if let Err(error) = marked.and_then(|()| self.disk.sync()) {
            tracing::warn!(%error, "cannot note the epoch of the cached bodies");
        }
    }
}

impl Bodies {
    /// Whether bodies that were found in `epoch` may be cached, or given out. Ask after taking a
    /// ticket: the caches are emptied only once this has become false.
    pub(super) fn is_in(&self, epoch: u32) -> bool {
        epoch == self.node.epoch() && !self.epoch.is_before(epoch)
    }

    /// Whether the machine has run ever since the caches entered their epoch, so that no image can have been put back.
    pub(crate) fn has_run_throughout(&self) -> bool {
        self.epoch.is_unbroken.load(SeqCst)
    }

    /// Brings the caches into each new epoch, and each new placement.
    pub(super) async fn keep_to_the_epoch(self: Arc<Self>) {
        let mut catalogs = self.node.watch_catalog();
        loop {
            let catalog = catalogs.borrow_and_update().clone();
            if catalog.epoch() as u32 > self.epoch.number.load(SeqCst) {
                let (this, catalog) = (self.clone(), catalog.clone());
                let entered = tokio::task::spawn_blocking(move || this.enter(&catalog));
                if let Ok(Err(error)) = entered.await {
                    return self.fail(error);
                }
            }
            for ward in self.wards() {
                self.note_placement(&catalog, &ward);
            }
            if catalogs.changed().await.is_err() {
                return;
            }
        }
    }

    fn enter(&self, catalog: &Catalog) -> io::Result<()> {
        let (epoch, cached_in) = (catalog.epoch() as u32, self.epoch.number.load(SeqCst));
        if self.epoch.is_before(epoch) {
            let goes = |shard| !catalog.keeps_bodies(shard, cached_in.into());
            tracing::warn!(
                epoch,
                "a new epoch has begun; dropping the cached bodies of the shards that may have lost entries"
            );
            let mut filled = Vec::new();
            for ward in self.wards() {
                let mut marks = ward.marks.lock();
                // A recovery may take the placements' versions back.
                marks.placed_at = None;
                filled.extend((marks.is_filled || marks.was_filled).then_some(ward.shard));
            }
            if !self.discard(goes)? {
                return Err(io::Error::other("the journal cannot be overwritten"));
            }
            // A replica that is away has nothing of this epoch, so no move need wait for it.
            for shard in filled.into_iter().filter(|it| goes(*it)) {
                self.ward(shard).marks.lock().is_filled = true;
            }
        }
        self.epoch.set(epoch);
        self.epoch.is_unbroken.store(true, SeqCst);
        // Without it, a later recovery only asks.
        self.epoch.disk.create(UNBROKEN).ok();
        Ok(())
    }
}
