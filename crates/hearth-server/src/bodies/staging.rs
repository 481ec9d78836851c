//! The texts of revisions, on disk before their edits are proposed.
//!
//! Applying a revision erases the version before it. If the new text were only in [`transit`](super::transit)
//! then, a power cut would leave a saved post blank until its author is back. So a majority syncs a copy
//! of that text first, and a start puts all such copies into transit again.
//!
//! Safety: a copy is read only at a start, and transit judges it as any other text. It is erased once it has
//! left transit and is safe or needless, and after [`STAY`] in any case, so no retraction need find it.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use foldhash::HashMap;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hearth_core::{Blob, EditId, Wait};
use hearth_replica::{NodeId, ShardId};
use hearth_store::bodies::{BodyCache, Holding, Label, Shelf};
use hearth_store::disk::Disk;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::Bodies;
use super::transit::{Load, Parcels, QUEUED_BYTES, Revision, Transit, revisions};
use crate::node::{Lane, Message, Request};

/// The longest that a copy stays, which is within the time that an erasure may take.
const STAY: Duration = Duration::from_secs(20);
/// The most that the files take, with the erased copies in them.
const FILE_BYTES: u64 = 32 << 20;
/// Files that hold no copy are given up once they take this much.
const IDLE_BYTES: u64 = 1 << 20;

/// One node's copies.
pub(super) struct Staging {
    pub(super) cache: BodyCache,
    /// It has each text's parcel under the id of its edit.
    shelf: Arc<Shelf>,
    copies: Mutex<HashMap<EditId, Staged>>,
    /// Held while the files are synced or given up, so that a hung disk ties up only one thread.
    turn: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Clone, Copy, PartialEq)]
struct Staged {
    shard: ShardId,
    post: EditId,
    came: Instant,
    /// The losses of the shard's own shelf by then.
    losses: u64,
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
            turn: Arc::default(),
        };
        while this.cache.tend()? {}
        for parcel in this.shelf.read_all() {
            revisions(&parcel).for_each(|it| this.put(&mut this.copies.lock(), &it, 0));
            transit.receive(Blob(parcel));
        }
        Ok(this)
    }

    /// Takes the copies of some posts off the disk.
    pub(super) fn erase(&self, goes: impl Fn(&EditId) -> bool) -> io::Result<()> {
        for (edit, _) in self.copies.lock().extract_if(|_, it| goes(&it.post)) {
            self.shelf.erase(&edit);
        }
        self.shelf.settle().map(drop)
    }

    fn put(&self, copies: &mut HashMap<EditId, Staged>, revision: &Revision, losses: u64) {
        let staged = Staged {
            shard: revision.shard,
            post: revision.post,
            came: Instant::now(),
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
        timeout(STAY, staged).await.unwrap_or(Err(Wait::Text))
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
        self.transit.receive(Blob(parcels.clone()));
        self.put_staged(&parcels);
        let Ok(turn) = timeout(STAY, self.staging.turn.clone().lock_owned()).await else {
            return false;
        };
        let sync = move || {
            // The files may have been given up meanwhile.
            self.put_staged(&parcels);
            let shelf = &self.staging.shelf;
            let are_synced = || {
                revisions(&parcels)
                    .all(|it| self.is_barred(&it) || shelf.holding(&it.edit) == Holding::Synced)
            };
            are_synced() || shelf.sync().map_err(|error| self.fail(error)).is_ok() && are_synced()
        };
        (spawn_blocking(move || (sync(), turn).0).await).unwrap_or(false)
    }

    fn put_staged(&self, parcels: &Bytes) {
        for revision in revisions(parcels).filter(|_| !self.has_left()) {
            let losses = self.records_of(revision.shard).map_or(0, |it| it.losses());
            // A purge that comes after this look finds the copy.
            let mut copies = self.staging.copies.lock();
            if !self.is_barred(&revision) {
                self.staging.put(&mut copies, &revision, losses);
            }
        }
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
        } = &self.staging;
        let _turn = turn.blocking_lock();
        let is_over = |edit, staged: &Staged| {
            let is_safe = |it: Arc<Shelf>| {
                it.holding(&staged.post) != Holding::Unsynced
                    && it.has_lost_none_since(staged.losses)
            };
            let has_left = self.transit.lock().kind_of(edit).is_none();
            staged.came.elapsed() >= STAY
                || has_left && self.records_of(staged.shard).is_none_or(is_safe)
        };
        let all = copies.lock().clone();
        for (edit, staged) in all.iter().filter(|(edit, it)| is_over(edit, it)) {
            let mut copies = copies.lock();
            if copies.get(edit) == Some(staged) {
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
