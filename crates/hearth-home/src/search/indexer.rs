//! Keeping one group's index in step with its view.
//!
//! The index takes the view's entries in batches, but an erasure at once. Nothing here waits for the host, so no
//! slow call holds an erasure up. A group with an index is always followed in full, or nothing would tell of one.
//! If its view is so long without news that it gives up its bodies, the index is discarded too.
//!
//! Entries that the view has passed and the index has not, after a jump or a crash, may withdraw any of its texts.
//! So an index that cannot fetch them at once is discarded, however steadily it gains.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use hearth_client::View;
use hearth_core::wire::call::{Body, BodyRef};
use hearth_core::{GroupId, PostUri, Record, Seq};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::{Folding, blocking};
use crate::Error;
use crate::connection::SharedLink;
use crate::link::{Link, Unindexed};
use crate::store::index::{Index, Lack};

/// How often it looks for erasures, and how long other entries wait to share a commit.
const LOOK_PERIOD: Duration = Duration::from_millis(250);
const BATCH_PERIOD: Duration = Duration::from_secs(60);
/// How long an index may be behind its view, and so may have a text that the view has withdrawn.
const BEHIND_PATIENCE: Duration = Duration::from_secs(2);
/// An index that nobody has searched for this long is discarded, so that its group can be set aside again.
const UNUSED_MS: u64 = 7 * 24 * 3_600_000;
/// How far behind the stored time of the last search may be.
const USED_SLACK_MS: u64 = 3_600_000;

pub(super) struct Indexer {
    pub(super) group: GroupId,
    link: Arc<SharedLink>,
    /// It is locked before the link, never after. `None` once it is closed, or has failed.
    index: Arc<tokio::sync::Mutex<Option<Index>>>,
    size_bytes: AtomicU64,
    version: AtomicU64,
    is_ending: AtomicBool,
    /// Whether it ends only for its size or for being behind, so that a new one should follow.
    pub(super) is_outgrown: AtomicBool,
    /// When it was last searched in this run.
    searched: Mutex<Option<Instant>>,
    /// Told when someone searches it.
    pub(super) wanted: Notify,
}

impl Indexer {
    /// Begins to collect the view's entries. The index is to forget the `erased` posts first.
    pub(super) fn new(link: Arc<SharedLink>, group: GroupId, erased: Vec<PostUri>) -> Arc<Self> {
        if let Some(followed) = link.lock().followed(group) {
            followed.unindexed.insert(Unindexed::default()).erased = erased;
        }
        Arc::new(Self {
            group,
            link,
            index: Arc::default(),
            size_bytes: AtomicU64::new(0),
            version: AtomicU64::new(0),
            is_ending: AtomicBool::new(false),
            is_outgrown: AtomicBool::new(false),
            searched: Mutex::default(),
            wanted: Notify::new(),
        })
    }

    /// Opens the index. Whoever uses it after this call waits for that.
    pub(super) fn open<F: FnOnce() -> Result<Index, Error> + Send + 'static>(
        &self,
        open: F,
    ) -> impl Future<Output = Result<(), Error>> + use<F> {
        let slot = self.index.clone().try_lock_owned();
        blocking(move || {
            *slot.map_err(|_| closed())? = Some(open()?);
            Ok(())
        })
    }

    pub(super) async fn close(&self) {
        self.end();
        self.index.lock().await.take();
        if let Some(followed) = self.link.lock().followed(self.group) {
            followed.unindexed = None;
        }
    }

    /// Has the index discarded.
    pub(super) fn end(&self) {
        self.is_ending.store(true, Relaxed);
    }

    pub(super) fn is_ending(&self) -> bool {
        self.is_ending.load(Relaxed)
    }

    pub(super) fn size_bytes(&self) -> u64 {
        self.size_bytes.load(Relaxed)
    }

    pub(super) fn version(&self) -> u64 {
        self.version.load(Relaxed)
    }

    pub(super) fn searched(&self) -> Option<Instant> {
        *self.searched.lock()
    }

    pub(super) fn note_search(&self, at: Instant) {
        *self.searched.lock() = Some(at);
        self.wanted.notify_one();
    }

    /// Works on the index. One failure closes it for good, since it may have missed an erasure.
    pub(super) async fn with<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self, &mut Index) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let (this, mut slot) = (self.clone(), self.index.clone().lock_owned().await);
        blocking(move || {
            let mut index = slot.take().ok_or_else(closed)?;
            let before = index.extent;
            let done = work(&this, &mut index)?;
            this.size_bytes.store(index.size_bytes()?, Relaxed);
            this.version
                .fetch_add((index.extent != before).into(), Relaxed);
            *slot = Some(index);
            Ok(done)
        })
        .await
    }

    /// Returns once the index is to be discarded.
    pub(super) async fn keep_current(self: &Arc<Self>) -> Result<(), Error> {
        let (mut batch_due, mut behind_since) = (Instant::now(), None);
        while !self.is_ending() {
            let is_batch_due = Instant::now() >= batch_due;
            if is_batch_due {
                batch_due = Instant::now() + BATCH_PERIOD;
            }
            let taken = self.with(move |this, index| {
                let is_urgent = this
                    .unindexed(&mut this.link.lock(), index)
                    .is_none_or(|it| it.is_urgent());
                if is_urgent || is_batch_due || this.gap(index) > 0 {
                    this.take_in(index)?;
                }
                Ok(this.gap(index) > 0)
            });
            behind_since = (taken.await?).then(|| behind_since.unwrap_or_else(Instant::now));
            if behind_since.is_some_and(|it| it.elapsed() > BEHIND_PATIENCE) {
                self.is_outgrown.store(true, Relaxed);
                self.end();
            }
            sleep(LOOK_PERIOD).await;
        }
        Ok(())
    }

    /// What waits for the index, unless nobody here may read the group any more, or its log is another one.
    pub(super) fn unindexed<'a>(
        &self,
        link: &'a mut Link,
        index: &Index,
    ) -> Option<&'a mut Unindexed> {
        let (ours, shown) = (
            Some(index.extent.epoch),
            link.client().view(self.group).and_then(View::epoch),
        );
        let is_same_log = link.host().epoch <= ours && (shown.is_none() || shown == ours);
        let followed = link
            .followed(self.group)
            .filter(|it| is_same_log && it.reader.is_some())?;
        followed.unindexed.as_mut()
    }

    /// How many entries after the index's last the view has skipped, or has passed on to nobody.
    pub(super) fn gap(&self, index: &Index) -> Seq {
        let mut link = self.link.lock();
        let reached = link.client().view(self.group).map_or(0, View::seq);
        (self.unindexed(&mut link, index)).map_or(0, |it| it.gap(index.extent.last, reached))
    }

    /// Applies all that waits.
    pub(super) fn take_in(&self, index: &mut Index) -> Result<(), Error> {
        let (waiting, now_ms) = {
            let mut link = self.link.lock();
            (
                self.unindexed(&mut link, index).map(std::mem::take),
                link.host_time_ms(),
            )
        };
        let searched_ms = self
            .searched()
            .map(|it| now_ms.saturating_sub(it.elapsed().as_millis() as u64));
        let used_ms = searched_ms.unwrap_or(index.extent.used_ms);
        let Some(Unindexed {
            frames,
            erased,
            purged,
            ..
        }) = waiting.filter(|_| now_ms.abs_diff(used_ms) < UNUSED_MS)
        else {
            self.end();
            return Ok(());
        };
        if frames.is_empty()
            && erased.is_empty()
            && purged.is_empty()
            && used_ms.abs_diff(index.extent.used_ms) < USED_SLACK_MS
        {
            return Ok(());
        }
        index.change(|index| {
            let mut bodies = Vec::new();
            for it in frames.iter().flat_map(|it| it.iter()) {
                index.apply(&it.entry)?;
                index.extent.last += u64::from(it.entry.seq == index.extent.last + 1);
                if let Some(((post, content), bytes)) = it.entry.content().zip(it.body.clone()) {
                    let (owner, cid, uncached) = (it.entry.author, content.cid, false);
                    let uri = PostUri { owner, post };
                    let body = Body {
                        uri,
                        bytes,
                        uncached,
                    };
                    bodies.push((BodyRef { uri, cid }, Some(body)));
                }
            }
            erased.iter().try_for_each(|uri| index.forget(uri))?;
            purged.iter().try_for_each(|post| index.purge(post))?;
            index.extent.used_ms = used_ms;
            self.fill(index, bodies)
        })
    }

    /// Stores the words of bodies that match their hashes, within a change. No words reach the index in any
    /// other way. A post that is barred later has its erasure taken in later too, since the index is locked.
    pub(super) fn fill(
        &self,
        index: &mut Index,
        mut bodies: Vec<(BodyRef, Option<Body>)>,
    ) -> Result<(), Error> {
        {
            let mut link = self.link.lock();
            for (version, body) in &mut bodies {
                body.take_if(|_| link.client().is_barred(self.group, &version.uri));
            }
        }
        let mut folding = Folding::default();
        for (version, body) in bodies {
            let words = match body {
                None => Err(Lack::Missing),
                Some(it) if it.uncached || Record::forbids_caching(&it.bytes) => {
                    Err(Lack::Uncached)
                }
                Some(it) => Ok(folding.of_body(&it.bytes)),
            };
            index.fill(version, words.as_deref().map_err(|it| *it))?;
        }
        Ok(())
    }
}

fn closed() -> Error {
    Error::Storage("it could not be read or written".into())
}
