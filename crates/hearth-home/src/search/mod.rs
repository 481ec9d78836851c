//! Searching a group's posts.
//!
//! A group gets an [index](crate::store::index) when it is first searched here. That follows the view's entries
//! (`indexer`), and is filled backwards from the host (`filling`). It only says where matches are (`finding`).
//! Their texts are shown from the view, like any others, so an index that is behind or wrong can show nothing
//! that its reader may not see.

mod filling;
mod finding;
mod indexer;
mod meanwhile;
mod query;

use std::collections::HashMap;
use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hearth_core::{GroupId, PostUri};
use parking_lot::Mutex;
use tokio::time::Instant;

pub(crate) use self::finding::Found;
use self::indexer::Indexer;
pub(crate) use self::query::{Folding, Query, Words};
use crate::Error;
use crate::connection::SharedLink;
use crate::store::index::{self, Index};
use crate::store::{Database, retractions};
use crate::views::Views;

/// The most groups that have an index. The one that was searched longest ago gives way.
const INDEXES: usize = 64;
/// For how long no index is begun after the disk has failed one.
const DISK_PAUSE: Duration = Duration::from_secs(60);

/// Where the indexes are kept, and how much room they have together.
pub(crate) struct Room {
    pub(crate) folder: PathBuf,
    pub(crate) size_bytes: u64,
}

/// Keeps the groups' indexes, and searches them.
pub(crate) struct Search {
    link: Arc<SharedLink>,
    views: Arc<Views>,
    room: Room,
    /// An index stays here until its files are gone.
    indexers: Mutex<HashMap<GroupId, Arc<Indexer>>>,
    /// When the disk last failed one.
    failed: Mutex<Option<Instant>>,
}

impl Search {
    /// Takes up the indexes of the last run. The link must not have run yet.
    pub(crate) async fn open(
        db: &Database,
        link: Arc<SharedLink>,
        views: Arc<Views>,
        room: Room,
    ) -> Result<Arc<Self>, Error> {
        let files = fs::read_dir(&room.folder).into_iter().flatten().flatten();
        let names = files.filter_map(|it| it.file_name().into_string().ok());
        let groups = Vec::from_iter(names.filter_map(|it| it.strip_suffix(".db")?.parse().ok()));
        let (indexers, failed) = Default::default();
        let search = Arc::new(Self {
            link,
            views,
            room,
            indexers,
            failed,
        });
        let mut erased = HashMap::<GroupId, Vec<PostUri>>::new();
        if !groups.is_empty() {
            for (group, uri) in db.read(retractions::all).await? {
                erased.entry(group).or_default().push(uri);
            }
        }
        for group in groups {
            let (path, erased) = (
                search.path(group),
                erased.remove(&group).unwrap_or_default(),
            );
            let indexer = Indexer::new(search.link.clone(), group, erased);
            search.indexers.lock().insert(group, indexer.clone());
            search.run(indexer, move || Index::open(&path));
        }
        Ok(search)
    }

    /// Has each index take in all that waits, so that none is behind its view at the next start.
    pub(crate) async fn finish(&self) {
        let indexers = Vec::from_iter(self.indexers.lock().values().cloned());
        for indexer in indexers {
            // One that fails stays behind, and the next start sees that.
            indexer.with(Indexer::take_in).await.ok();
        }
    }

    fn path(&self, group: GroupId) -> PathBuf {
        self.room.folder.join(format!("{group}.db"))
    }

    /// The group's index, which is begun if there is none and there can be one.
    fn indexer(self: &Arc<Self>, group: GroupId) -> Option<Arc<Indexer>> {
        let mut indexers = self.indexers.lock();
        if let Some(indexer) = indexers.get(&group) {
            return Some(indexer.clone());
        }
        if self.room.size_bytes == 0
            || self
                .failed
                .lock()
                .is_some_and(|it| it.elapsed() < DISK_PAUSE)
        {
            return None;
        }
        let (head, now_ms) = {
            let mut link = self.link.lock();
            (link.client().view(group)?.place()?, link.host_time_ms())
        };
        let running = Vec::from_iter(indexers.values().filter(|it| !it.is_ending()));
        if running.len() >= INDEXES {
            running.iter().min_by_key(|it| it.searched())?.end();
        }
        let indexer = Indexer::new(self.link.clone(), group, Vec::new());
        indexers.insert(group, indexer.clone());
        let (folder, path) = (self.room.folder.clone(), self.path(group));
        self.run(indexer.clone(), move || {
            DirBuilder::new()
                .recursive(true)
                .mode(0o700)
                .create(folder)?;
            Index::create(&path, head, now_ms)
        });
        Some(indexer)
    }

    /// Keeps an index for as long as it is of use, and then discards it.
    fn run(
        self: &Arc<Self>,
        indexer: Arc<Indexer>,
        open: impl FnOnce() -> Result<Index, Error> + Send + 'static,
    ) {
        let (search, group, opened) = (self.clone(), indexer.group, indexer.open(open));
        tokio::spawn(async move {
            let kept = async {
                opened.await?;
                tokio::select! {
                    ended = indexer.keep_current() => ended,
                    ended = search.keep_filling(&indexer) => ended,
                }
            };
            if let Err(error) = kept.await {
                tracing::warn!("the search index of {group} is discarded: {error}");
                // A file that was found damaged says nothing of the disk.
                if indexer.searched().is_some() {
                    *search.failed.lock() = Some(Instant::now());
                }
            }
            indexer.close().await;
            loop {
                let path = search.path(group);
                match blocking(move || Ok(index::discard(&path)?)).await {
                    Ok(()) => break,
                    Err(error) => {
                        tracing::error!("could not erase the search index of {group}: {error}")
                    }
                }
                tokio::time::sleep(DISK_PAUSE).await;
            }
            search.indexers.lock().remove(&group);
            // Otherwise two large groups would take all the room from each other in turn.
            if let Some(at) = indexer
                .searched()
                .filter(|_| indexer.is_outgrown.load(Relaxed))
            {
                search.indexer(group).inspect(|it| it.note_search(at));
            }
            search.link.changed.notify_waiters();
        });
    }

    /// How long one group's file may be: what the others leave, or an equal share if that is more.
    fn share_bytes(&self, group: GroupId) -> u64 {
        let (indexers, all_bytes) = (self.indexers.lock(), self.room.size_bytes);
        let others = indexers.values().filter(|it| it.group != group);
        let left = all_bytes.saturating_sub(others.map(|it| it.size_bytes()).sum());
        left.max(all_bytes / indexers.len().max(1) as u64)
    }

    /// A number that rises whenever a group's index has changed.
    pub(crate) fn version(&self, group: GroupId) -> u64 {
        self.indexers
            .lock()
            .get(&group)
            .map_or(0, |it| it.version())
    }
}

/// Runs work that waits for the disk, or takes long.
async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Error> + Send + 'static,
) -> Result<T, Error> {
    let done = tokio::task::spawn_blocking(work).await;
    done.map_err(|error| Error::Unavailable(error.to_string()))?
}
