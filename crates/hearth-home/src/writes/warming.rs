//! Getting a saved post's attachments into the host's caches, so that its owner can go offline.
//!
//! An upload is owed, on disk, until a host that could confirm its answer has taken every part, or
//! the version is no longer the post's. One that fails is tried ever more rarely, and never given up.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use hearth_core::wire::call::{Absent, BodyRef, GetBodies, GetParts};
use hearth_core::{Cid, EditId, Record};
use tokio::time::Instant;

use crate::Error;
use crate::home::Home;
use crate::store::{edits, uploads};

/// The pause before an upload is tried again: a part of the time for which it has failed.
const RETRY: Duration = Duration::from_secs(5);
const LONGEST_RETRY: Duration = Duration::from_secs(600);
const RETRY_DIVISOR: u32 = 8;
/// The uploads that are tried before newer ones are looked for.
const ROUND: usize = 16;

/// When an upload first failed, and when it is tried next.
#[derive(Clone, Copy)]
struct Failing {
    since: Instant,
    next: Instant,
}

impl Home {
    /// Uploads whatever is due, for ever.
    pub(crate) async fn keep_warming(self: Arc<Self>) {
        let mut failing = HashMap::new();
        loop {
            let settled = self.settled.notified();
            let has_more = self.warm_due(&mut failing).await;
            if has_more.inspect_err(|error| tracing::error!("{error}")) != Ok(true) {
                tokio::time::timeout(RETRY, settled).await.ok();
            }
            // On a busy server verdicts come all the time.
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    /// Makes one round, and returns whether more are due.
    async fn warm_due(&self, failing: &mut HashMap<EditId, Failing>) -> Result<bool, Error> {
        if self.link.lock().trouble().is_some() {
            failing.clear();
            return Ok(false);
        }
        let (mut due, now) = (self.db.read(uploads::due).await?, Instant::now());
        due.retain(|id| failing.get(id).is_none_or(|it| it.next <= now));
        due.sort_by_key(|id| failing.get(id).map(|it| it.next));
        for &id in due.iter().take(ROUND) {
            if self.warm_edit(id).await? {
                failing.remove(&id);
                self.db.write(move |db| uploads::remove(db, id)).await?;
                continue;
            }
            let since = failing.get(&id).map_or_else(Instant::now, |it| it.since);
            let pause = (since.elapsed() / RETRY_DIVISOR).clamp(RETRY, LONGEST_RETRY);
            let next = Instant::now() + pause;
            failing.insert(id, Failing { since, next });
        }
        Ok(due.len() > ROUND)
    }

    /// Returns whether nothing more is to be done for this edit.
    pub(super) async fn warm_edit(&self, id: EditId) -> Result<bool, Error> {
        let saved = self.db.read(move |db| {
            let Some(stored) = edits::get(db, id)?.filter(|stored| stored.seq().is_some()) else {
                return Ok(None);
            };
            Ok((stored.record(db)?.filter(|it| !it.uncached)).map(|record| (stored, record)))
        });
        let Some((stored, record)) = saved.await? else {
            return Ok(true);
        };
        let member = self.member(Some(stored.author.as_str())).await?;
        let post = BodyRef {
            uri: record.uri,
            cid: Cid::of(&record.bytes),
        };
        let cids = Record::parts_of(&record.bytes)
            .into_iter()
            .map(|part| part.cid);
        let all = GetParts {
            group: stored.group,
            post,
            parts: cids.collect(),
            warm: true,
        };
        let has_parts = self.fetch_parts(&member, all, |_| Ok(())).await.is_ok();
        // An owner's call for their own record has every replica cache that too.
        let (group, refs) = (stored.group, vec![post]);
        let reply = self.call(&member.device, GetBodies { group, refs }).await;
        Ok(reply.is_ok_and(|reply| {
            // The server that made a later version owes its files.
            let is_replaced = reply.absent.iter().any(|it| it.why == Absent::Replaced);
            !reply.stale && (is_replaced || has_parts && !reply.bodies.is_empty())
        }))
    }
}
