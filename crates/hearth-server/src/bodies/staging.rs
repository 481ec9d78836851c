//! The texts of revisions, on disk before their edits are proposed.
//!
//! Applying a revision erases the version before it. If the new text were only in [`transit`](super::transit)
//! then, a power cut would leave a saved post blank until its author is back. So a majority syncs a copy
//! of that text first, and a start puts all such copies into transit again.
//!
//! Safety: a copy is read only at a start. It is erased once its text has left transit, and is safe or needless.
//! No clock takes that text out of transit: only its edit's verdict, a purge, or word that it is
//! [needless](super::needless). So each that is let in there has a copy here, and none is pushed out for room.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use foldhash::HashMap;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hearth_core::{Blob, EditId, GroupId, Wait};
use hearth_replica::{NodeId, ShardId};
use hearth_store::bodies::{BodyCache, Holding, Label, Shelf};
use hearth_store::disk::Disk;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::Bodies;
use super::transit::{Load, Parcels, QUEUED_BYTES, Revision, Transit, revisions};
use crate::node::{Lane, Message, Request};

/// A run is proposed within this time of when its texts were sent to be staged, or else they are staged again.
pub(crate) const STAGED_FOR: Duration = Duration::from_secs(20);
/// Past this much, further copies are refused. It leaves the files room to shrink without evicting any.
const COPY_BYTES: usize = 24 << 20;
/// The second half of that is only for groups that have less than this.
const LITTLE_BYTES: usize = 1 << 20;
/// The most that waits for the disk. Further requests are refused at once.
const WAITING_BYTES: usize = 16 << 20;
/// What a copy or a request counts for, beside its parcels.
const OVERHEAD_BYTES: usize = 512;
/// The most that the files take, with the erased copies in them.
const FILE_BYTES: u64 = 32 << 20;
/// Files that hold no copy are given up once they take this much.
const IDLE_BYTES: u64 = 1 << 20;

/// One node's copies.
pub(super) struct Staging {
    pub(super) cache: BodyCache,
    /// It has each text's parcel under the id of its edit.
    shelf: Arc<Shelf>,
    copies: Mutex<Copies>,
    /// Has a permit for each of [`WAITING_BYTES`].
    waiting: Semaphore,
    /// Held while the files are synced or given up, so that a hung disk ties up only one thread.
    turn: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) struct Staged {
    pub(super) shard: ShardId,
    pub(super) group: GroupId,
    pub(super) post: EditId,
    /// When it was last sent, or found at a start.
    pub(super) came: Instant,
    size_bytes: usize,
    /// The losses of the shard's own shelf by then.
    losses: u64,
}

/// The copies, and the room that they take in all and by group.
#[derive(Default)]
struct Copies {
    by_edit: HashMap<EditId, Staged>,
    size_bytes: usize,
    group_bytes: HashMap<GroupId, usize>,
}

impl Copies {
    fn has_room_for(&self, revision: &Revision) -> bool {
        let own = self.group_bytes.get(&revision.group).copied().unwrap_or(0);
        self.size_bytes < COPY_BYTES / if own < LITTLE_BYTES { 1 } else { 2 }
            || self.by_edit.contains_key(&revision.edit)
    }

    fn insert(&mut self, edit: EditId, staged: Staged) {
        self.remove(&edit);
        self.size_bytes += staged.size_bytes;
        *self.group_bytes.entry(staged.group).or_default() += staged.size_bytes;
        self.by_edit.insert(edit, staged);
    }

    fn remove(&mut self, edit: &EditId) {
        if let Some(staged) = self.by_edit.remove(edit) {
            self.size_bytes -= staged.size_bytes;
            let own = self.group_bytes.remove(&staged.group).unwrap_or(0);
            if own > staged.size_bytes {
                (self.group_bytes).insert(staged.group, own - staged.size_bytes);
            }
        }
    }
}

/// Has a replica sync revisions' texts, and keep them in transit.
#[derive(Serialize, Deserialize)]
pub(super) struct Stage<const LIGHT: bool>(pub(super) Blob);

impl<const LIGHT: bool> Request for Stage<LIGHT> {
    const NAME: &'static str = if LIGHT {
        "stage texts"
    } else {
        "stage long texts"
    };
    const LANE: Lane = Parcels::<LIGHT>::LANE;
    type Reply = bool;
}

impl Staging {
    /// Puts the copies of the last run into `transit`.
    pub(super) fn open(bodies: &Arc<dyn Disk>, transit: &Transit) -> io::Result<Self> {
        let cache = BodyCache::inside(bodies, "staged")?;
        let this = Self {
            shelf: cache.shelf(ShardId(0))?,
            cache,
            copies: Mutex::default(),
            waiting: Semaphore::new(WAITING_BYTES),
            turn: Arc::default(),
        };
        while this.cache.tend()? {}
        for parcel in this.shelf.read_all() {
            revisions(&parcel).for_each(|it| this.put(&mut this.copies.lock(), &it, 0));
            transit.receive(Blob(parcel));
        }
        Ok(this)
    }

    /// Takes the copies of some posts off the disk, and out of `transit`.
    pub(super) fn erase(
        &self,
        transit: &Transit,
        goes: impl Fn(&EditId) -> bool,
    ) -> io::Result<()> {
        let mut copies = self.copies.lock();
        let going = copies.by_edit.iter().filter(|it| goes(&it.1.post));
        let edits = Vec::from_iter(going.map(|it| *it.0));
        for edit in &edits {
            copies.remove(edit);
            self.shelf.erase(edit);
        }
        transit.forget(edits);
        drop(copies);
        self.shelf.settle().map(drop)
    }

    pub(super) fn list(&self) -> HashMap<EditId, Staged> {
        self.copies.lock().by_edit.clone()
    }

    /// Takes a text out of `transit`, so that its copy goes too, unless it was sent again since it was listed.
    pub(super) fn let_go(&self, transit: &Transit, edit: EditId, listed: &Staged) {
        let copies = self.copies.lock();
        if copies.by_edit.get(&edit) == Some(listed) {
            transit.forget(vec![edit]);
        }
    }

    fn put(&self, copies: &mut Copies, revision: &Revision, losses: u64) {
        let staged = Staged {
            shard: revision.shard,
            group: revision.group,
            post: revision.post,
            came: Instant::now(),
            size_bytes: revision.parcel.len() + OVERHEAD_BYTES,
            losses,
        };
        copies.insert(revision.edit, staged);
        if !self.shelf.has(&revision.edit) {
            (self.shelf).store(Label::default(), &revision.edit, revision.parcel);
        }
    }
}

impl Bodies {
    /// Has a majority of a shard's replicas sync these revisions' texts, or says what their senders wait for.
    pub(crate) async fn stage(&self, shard: ShardId, load: Load) -> Result<(), Wait> {
        let staged = async {
            match load.is_light() {
                true => {
                    self.stage_on_majority(shard, Stage::<true>(load.into()))
                        .await
                }
                false => {
                    self.stage_on_majority(shard, Stage::<false>(load.into()))
                        .await
                }
            }
        };
        timeout(STAGED_FOR, staged).await.unwrap_or(Err(Wait::Text))
    }

    async fn stage_on_majority<R>(&self, shard: ShardId, request: R) -> Result<(), Wait>
    where
        R: Request<Reply = bool> + Sync,
    {
        let ask = async |node: NodeId| match self.node.peers().queued_bytes(node, R::LANE)?
            < QUEUED_BYTES
        {
            true => self.ask_fellow(node, &request).await,
            false => Some(false),
        };
        let holders = self.node.catalog().holders(shard);
        let majority = self.node.replicas(shard).len() / 2 + 1;
        let mut replies = FuturesUnordered::from_iter(holders.into_iter().map(ask));
        let (mut answers, mut copies) = (0, 0);
        while let Some(reply) = replies.next().await {
            answers += usize::from(reply.is_some());
            copies += usize::from(reply == Some(true));
            if copies == majority {
                return Ok(());
            }
        }
        Err(if answers < majority {
            Wait::NoMajority
        } else {
            Wait::Text
        })
    }

    /// All who wait for their turn share the next sync.
    pub(super) async fn take_staged(self: Arc<Self>, Blob(parcels): Blob) -> bool {
        if !self.put_staged(&parcels, |it| self.transit.receive(it)) {
            return false;
        }
        let size_bytes = (parcels.len() + OVERHEAD_BYTES).min(WAITING_BYTES);
        let Ok(_place) = self.staging.waiting.try_acquire_many(size_bytes as u32) else {
            return false;
        };
        let Ok(turn) = timeout(STAGED_FOR, self.staging.turn.clone().lock_owned()).await else {
            return false;
        };
        let this = self.clone();
        (spawn_blocking(move || (this.sync_staged(&parcels), turn).0).await).unwrap_or(false)
    }

    fn sync_staged(&self, parcels: &Bytes) -> bool {
        // The files may have been given up meanwhile.
        self.put_staged(parcels, drop);
        let shelf = &self.staging.shelf;
        let are_synced = || {
            revisions(parcels)
                .all(|it| self.is_barred(&it) || shelf.holding(&it.edit) == Holding::Synced)
        };
        are_synced() || shelf.sync().map_err(|error| self.fail(error)).is_ok() && are_synced()
    }

    /// Gives `admit` each parcel that now has a copy. Says whether there was room for all.
    fn put_staged(&self, parcels: &Bytes, admit: impl Fn(Blob)) -> bool {
        let mut is_whole = true;
        for revision in revisions(parcels).filter(|_| !self.has_left()) {
            let losses = self.records_of(revision.shard).map_or(0, |it| it.losses());
            // A purge that comes after this look finds the copy.
            let mut copies = self.staging.copies.lock();
            if self.is_barred(&revision) {
                continue;
            }
            if copies.has_room_for(&revision) {
                self.staging.put(&mut copies, &revision, losses);
                admit(Blob(parcels.slice_ref(revision.parcel)));
            } else {
                is_whole = false;
            }
        }
        is_whole
    }

    /// Whether its post is purged, so that it needs no copy and may have none.
    fn is_barred(&self, revision: &Revision) -> bool {
        (self.node.catalog().orders().purged).contains_key(&revision.post)
    }

    fn records_of(&self, shard: ShardId) -> Option<Arc<Shelf>> {
        Some(self.wards.read().get(&shard)?.records.clone())
    }

    /// Erases the copies that are needed no more.
    pub(super) fn tend_staged(&self) -> io::Result<bool> {
        let Staging {
            cache,
            shelf,
            copies,
            turn,
            ..
        } = &self.staging;
        let _turn = turn.blocking_lock();
        let is_over = |edit, staged: &Staged| {
            let is_safe = |it: Arc<Shelf>| {
                it.holding(&staged.post) != Holding::Unsynced
                    && it.has_lost_none_since(staged.losses)
            };
            let has_left = self.transit.lock().kind_of(edit).is_none();
            has_left && self.records_of(staged.shard).is_none_or(is_safe)
        };
        let all = self.staging.list();
        for (edit, staged) in all.iter().filter(|(edit, it)| is_over(edit, it)) {
            let mut copies = copies.lock();
            if copies.by_edit.get(edit) == Some(staged) {
                copies.remove(edit);
                shelf.erase(edit);
            }
        }
        shelf.secure()?;
        match shelf.usage() {
            usage if usage.bodies == 0 && usage.size_bytes >= IDLE_BYTES => shelf.discard()?,
            _ => cache.shrink(FILE_BYTES, |_| Some(Vec::new()))?,
        }
        cache.tend()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_that_never_leave_take_bounded_room_and_leave_some_for_other_groups() {
        let (mut copies, parcel) = (Copies::default(), [0; 60_000]);
        let mut add = |group| {
            let (shard, group, edit) = (ShardId(0), GroupId([group; _]), EditId(rand::random()));
            let revision = Revision {
                shard,
                group,
                edit,
                post: edit,
                parcel: &parcel,
            };
            let staged = Staged {
                shard,
                group,
                post: edit,
                came: Instant::now(),
                size_bytes: parcel.len(),
                losses: 0,
            };
            (copies.has_room_for(&revision)).then(|| copies.insert(edit, staged))
        };
        let taken =
            Vec::from_iter((0..50).map(|group| (0..1000).map_while(|_| add(group)).count()));
        assert!(taken[1] > 0 && taken[49] == 0);
        assert!(copies.size_bytes < COPY_BYTES + parcel.len());
        for edit in Vec::from_iter(copies.by_edit.keys().copied()) {
            copies.remove(&edit);
        }
        assert!(copies.size_bytes == 0 && copies.group_bytes.is_empty());
    }
}
