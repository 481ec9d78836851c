//! The parts of attachments that a relay has just passed on, so that a crowd costs the nodes one copy.
//!
//! Safety: a part may go to whoever may have the record that pins it. So for every call a node's door
//! is asked for that record, in the caller's name, and parts are given from here only if it came.
//! They are forgotten [`KEEP`] after the door was last asked and said so, well within the time in
//! which a retraction must hold, or else once the calls that were waiting for them have ended.
//!
//! On a thin line a part takes so long that its caller may reconnect meanwhile. So a fetch goes on without its caller,
//! and whoever asks for the same part waits for it. A second copy would only slow the first.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use foldhash::HashMap;
use hearth_client::count;
use hearth_core::wire::call::{BodyRef, GetBodies, GetParts, Method, Part, Parts};
use hearth_core::wire::{Call, Problem, Reply};
use hearth_core::{Blob, Cid, GroupId};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::{Cleared, REQUEST_BYTES};
use crate::turns::{Line, stopping};

const KEEP: Duration = Duration::from_secs(20);
const SWEEP_PERIOD: Duration = Duration::from_secs(1);
/// How long a reader waits for another's copy, and so how old the door's word can be.
const TURN_WAIT: Duration = Duration::from_secs(2);
/// The most that is kept. Beyond it, parts only pass through.
const MOST_BYTES: usize = 256 << 20;
const MOST_POSTS: usize = 1 << 14;

#[derive(Default)]
pub(crate) struct Attachments {
    posts: Mutex<HashMap<(GroupId, BodyRef), Permitted>>,
    size_bytes: Arc<AtomicUsize>,
}

/// Parts, and when the door was last asked and permitted their record.
type Permitted = (Instant, Arc<Kept>);

/// One version's parts.
struct Kept {
    parts: Mutex<HashMap<Cid, Blob>>,
    /// Held while any are fetched, so that readers who ask together wait for one copy.
    fetching: Arc<tokio::sync::Mutex<()>>,
    /// What each fetch has asked for. Its channel closes when it ends.
    coming: Mutex<Vec<(Vec<Cid>, watch::Receiver<()>)>>,
    all_bytes: Arc<AtomicUsize>,
}

impl Attachments {
    /// It must be called inside the runtime that is to serve.
    pub(crate) fn start() -> Arc<Self> {
        let attachments = Arc::<Self>::default();
        tokio::spawn(sweep(Arc::downgrade(&attachments)));
        attachments
    }

    /// Answers `get`. `ask` makes a call upstream, for the same asker. So does `ask_apart`, whose call may outlast this.
    pub(crate) async fn answer<F, A>(
        &self,
        get: GetParts,
        line: Line<'_>,
        ask: impl Fn(Call) -> F,
        ask_apart: impl FnOnce(Call) -> A,
    ) -> Result<Cleared<Reply>, Problem>
    where
        F: Future<Output = Result<Cleared<Reply>, Problem>>,
        A: Future<Output = Result<Cleared<Reply>, Problem>> + Send + 'static,
    {
        // First, since that fetch may be starving the link on which the door is asked.
        let _kept = self.wait_for_fetch(&get).await;
        let (group, post, asked) = (get.group, get.post, Instant::now());
        let refs = vec![post];
        let record = GetBodies::output(
            ask(GetBodies {
                group,
                refs,
                hidden: false,
            }
            .into_call())
            .await?
            .0,
        )?;
        let may_keep = !record.stale && matches!(&record.bodies[..], [it] if !it.uncached);
        let Some(kept) = may_keep.then(|| self.renew((group, post), asked)).flatten() else {
            return ask(get.into_call()).await;
        };
        if !kept.has(&get.parts) {
            let turn = timeout(TURN_WAIT, kept.fetching.clone().lock_owned()).await;
            if !kept.has(&get.parts) {
                let _place = line.upstream().await?;
                let (under_way, call) = (kept.expect(&get.parts), ask_apart(get.into_call()));
                let fetch = tokio::spawn(async move {
                    let reply = call.await.inspect(|it| kept.add(it));
                    drop((turn, under_way));
                    reply
                });
                return fetch.await.map_err(stopping)?;
            }
        }
        let (seq, parts) = (record.seq, kept.take(&get.parts));
        count!("parts_from_memory", parts.len());
        let stale = false;
        Ok(Cleared(Reply::GetParts(Parts { seq, stale, parts }.into())))
    }

    /// Waits for a fetch of any of these parts, if one is under way. What it has brought stays while the result is held.
    async fn wait_for_fetch(&self, get: &GetParts) -> Option<Arc<Kept>> {
        let kept = self.posts.lock().get(&(get.group, get.post))?.1.clone();
        let mut ends = kept.fetch_of(&get.parts)?;
        ends.changed().await.ok();
        Some(kept)
    }

    fn renew(&self, key: (GroupId, BodyRef), asked: Instant) -> Option<Arc<Kept>> {
        let mut posts = self.posts.lock();
        if posts.len() >= MOST_POSTS && !posts.contains_key(&key) {
            return None;
        }
        let (permitted, kept) = posts.entry(key).or_insert_with(|| {
            let kept = Kept {
                parts: Mutex::default(),
                fetching: Default::default(),
                coming: Mutex::default(),
                all_bytes: self.size_bytes.clone(),
            };
            (asked, Arc::new(kept))
        });
        *permitted = asked.max(*permitted);
        Some(kept.clone())
    }
}

async fn sweep(attachments: Weak<Attachments>) {
    while let Some(all) = attachments.upgrade() {
        let stays = |(permitted, kept): &Permitted| {
            permitted.elapsed() < KEEP || Arc::strong_count(kept) > 1
        };
        all.posts.lock().retain(|_, it| stays(it));
        drop(all);
        sleep(SWEEP_PERIOD).await;
    }
}

impl Kept {
    /// Notes a fetch, which is under way until the result is dropped.
    fn expect(&self, parts: &[Cid]) -> watch::Sender<()> {
        let ((under_way, ends), mut coming) = (watch::channel(()), self.coming.lock());
        coming.retain(|it| it.1.has_changed().is_ok());
        coming.push((parts.to_vec(), ends));
        under_way
    }

    /// The first fetch under way that brings any of `wanted`.
    fn fetch_of(&self, wanted: &[Cid]) -> Option<watch::Receiver<()>> {
        let coming = self.coming.lock();
        let mut under_way = coming.iter().filter(|it| it.1.has_changed().is_ok());
        let fetch = under_way.find(|it| it.0.iter().any(|cid| wanted.contains(cid)));
        fetch.map(|it| it.1.clone())
    }

    fn has(&self, wanted: &[Cid]) -> bool {
        let parts = self.parts.lock();
        wanted.iter().all(|it| parts.contains_key(it))
    }

    fn add(&self, reply: &Reply) {
        let (Reply::GetParts(found), mut parts) = (reply, self.parts.lock()) else {
            return;
        };
        for part in &found.parts {
            if let Some(bytes) = &part.bytes
                && self.all_bytes.load(Relaxed) < MOST_BYTES
                && parts.insert(part.cid, bytes.clone()).is_none()
            {
                self.all_bytes.fetch_add(bytes.len(), Relaxed);
            }
        }
    }

    fn take(&self, wanted: &[Cid]) -> Vec<Part> {
        let (parts, mut size_bytes) = (self.parts.lock(), 0);
        let within = |&cid: &Cid| {
            let bytes = parts.get(&cid)?.clone();
            size_bytes += bytes.len();
            let bytes = Some(bytes);
            (size_bytes <= REQUEST_BYTES).then_some(Part { cid, bytes })
        };
        wanted.iter().map_while(within).collect()
    }
}

impl Drop for Kept {
    fn drop(&mut self) {
        let own_bytes = self.parts.get_mut().values().map(|it| it.len()).sum();
        self.all_bytes.fetch_sub(own_bytes, Relaxed);
    }
}
