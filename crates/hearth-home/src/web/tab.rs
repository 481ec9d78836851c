//! What the server remembers of one browser tab between two renderings. None of it is a post's text.

use std::any::Any;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hearth_core::{Did, EditId, GroupId, Hash};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::gather::{Found, Reading};
use crate::Error;
use crate::link::Link;
use crate::search::Words;
use crate::web::App;

/// How soon a fetch is repeated if its subject has changed, and if it has not.
const REFETCH: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(5));
/// Fetches that one tab may have under way or at hand.
const FETCHES: usize = 32;

pub(super) struct Tab {
    pub(super) did: Did,
    /// Its browser's session.
    pub(super) session: Option<Hash>,
    pub(super) reading: Reading,
    pub(super) mentions: Mutex<HashMap<GroupId, Found>>,
    /// What a search found in one version of the member's records, after skipping some.
    pub(super) own_matches: Latest<(Option<GroupId>, Words, u32, u64), Vec<EditId>>,
    /// The group that is open, if the member has had a lasting tie to it meanwhile.
    kept: Mutex<Option<GroupId>>,
    fetches: Mutex<HashMap<String, Fetch>>,
    fetched: Arc<Notify>,
}

/// The answer to the latest question of one kind.
pub(super) struct Latest<Q, A>(Mutex<Option<(Q, A)>>);

impl<Q: PartialEq, A: Clone> Latest<Q, A> {
    /// The answer to `question`, which is worked out `anew` only if the last one was another.
    pub(super) async fn of(
        &self,
        question: Q,
        anew: impl Future<Output = Result<A, Error>>,
    ) -> Result<A, Error> {
        if let Some((_, answer)) = self.0.lock().as_ref().filter(|it| it.0 == question) {
            return Ok(answer.clone());
        }
        let answer = anew.await?;
        *self.0.lock() = Some((question, answer.clone()));
        Ok(answer)
    }
}

/// The latest result of something that takes the network.
struct Fetch {
    result: Arc<Mutex<Option<Box<dyn Any + Send>>>>,
    /// When it was last begun, and for which version of its subject.
    begun: Option<(Instant, u64)>,
    wanted: Instant,
}

impl Tab {
    pub(super) fn new(app: Arc<App>, did: Did) -> Self {
        Self {
            did,
            session: None,
            reading: Reading::new(app, did),
            mentions: Mutex::default(),
            own_matches: Latest(Mutex::default()),
            kept: Mutex::default(),
            fetches: Mutex::default(),
            fetched: Arc::default(),
        }
    }

    /// Whether the open group was forgotten while it was open. To show it would follow it again.
    pub(super) fn has_forgotten(&self, link: &mut Link, open: Option<GroupId>) -> bool {
        let is_kept = |group: &GroupId| {
            link.seat(*group, &self.did)
                .is_some_and(|seat| seat.kept && !seat.is_forgotten())
        };
        let (now, mut before) = (open.filter(is_kept), self.kept.lock());
        let has_forgotten = open.is_some() && *before == open && now.is_none();
        if !has_forgotten {
            *before = now;
        }
        has_forgotten
    }

    /// Waits until a fetch has ended.
    pub(super) async fn news(&self) {
        self.fetched.notified().await;
    }

    /// The latest result of `work`, which runs in the background: now, and again from time to time
    /// while this is being called. `None` means that the first run has not ended.
    pub(super) fn fetch<T: Clone + Send + 'static>(
        &self,
        name: String,
        version: u64,
        work: impl Future<Output = Result<T, Error>> + Send + 'static,
    ) -> Option<Result<T, Error>> {
        let mut fetches = self.fetches.lock();
        let is_running = |fetch: &Fetch| Arc::strong_count(&fetch.result) > 1;
        let crowded = fetches.len() >= FETCHES;
        let keep_for = if crowded { REFETCH.0 } else { REFETCH.1 };
        fetches.retain(|_, fetch| is_running(fetch) || fetch.wanted.elapsed() < keep_for);
        if fetches.len() >= FETCHES && !fetches.contains_key(&name) {
            return None;
        }
        let now = Instant::now();
        let fetch = fetches.entry(name).or_insert_with(|| Fetch {
            result: Arc::default(),
            begun: None,
            wanted: now,
        });
        fetch.wanted = now;
        let due = |(at, of): (Instant, u64)| {
            at.elapsed() >= if of == version { REFETCH.1 } else { REFETCH.0 }
        };
        if !is_running(fetch) && fetch.begun.is_none_or(due) {
            fetch.begun = Some((now, version));
            let (result, fetched) = (fetch.result.clone(), self.fetched.clone());
            tokio::spawn(async move {
                let done = work.await;
                *result.lock() = Some(Box::new(done));
                fetched.notify_one();
            });
        }
        fetch.result.lock().as_ref()?.downcast_ref().cloned()
    }
}
