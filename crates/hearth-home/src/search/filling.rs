//! Fetching what an index lacks: entries that the view skipped, texts, and ever older posts.
//!
//! It makes one call at a time, and rests for as long as each took, so a host that is slow is asked less.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hearth_core::backoff::Backoff;
use hearth_core::wire::call::{GetBodies, GetLog, Method};
use hearth_core::{Cid, GroupId, Place, Seq, limits};
use tokio::time::{Instant, sleep, timeout};

use super::Search;
use super::indexer::Indexer;
use crate::Error;
use crate::store::index::{Index, Lack, Lacking};
use crate::views::LOG_PATIENCE;

/// The most entries, and bytes of texts, in one step. A small index takes smaller steps.
const STEP_ENTRIES: u64 = 2048;
const STEP_BYTES: u64 = 512 << 10;
/// How often it looks for work when it has none, and its pauses when the host fails it.
const LOOK_PERIOD: Duration = Duration::from_secs(1);
const PAUSE: Backoff = Backoff::new(500, 60_000);
/// While a group is being searched, missing texts are asked for again: after this long, and after so many
/// times as long as the last round took.
const RETRY_REST: (Duration, u32) = (Duration::from_secs(2), 20);

/// One piece of work.
enum Step {
    /// Applies up to `count` entries that follow `after`.
    Entries {
        after: Place,
        count: u64,
    },
    /// Fetches texts. They may be the next `older` ones, or be asked for `again`.
    Texts {
        posts: Vec<Lacking>,
        older: bool,
        again: bool,
    },
    Rest,
}

/// An index stops going back at three quarters of its share. The rest is for new posts.
pub(super) fn is_full(size_bytes: u64, share_bytes: u64) -> bool {
    size_bytes >= share_bytes / 4 * 3
}

/// What comes next for an index. Missing texts are asked for again if they are before `retry_before`.
fn plan(
    indexer: &Indexer,
    index: &mut Index,
    share_bytes: u64,
    retry_before: Seq,
) -> Result<Step, Error> {
    let (extent, size_bytes) = (index.extent, index.size_bytes()?);
    let gap = indexer.gap(index);
    if size_bytes > share_bytes {
        indexer.is_outgrown.store(true, Relaxed);
        indexer.end();
        return Ok(Step::Rest);
    }
    let most_entries = (share_bytes >> 12).clamp(1, STEP_ENTRIES);
    let entries = |seq, count: u64| Step::Entries {
        after: Place {
            epoch: extent.epoch,
            seq,
        },
        count: count.min(most_entries),
    };
    let texts = |lack, range, older| {
        let mut posts =
            index.lacking(lack, range, limits::CALL_ITEMS.min(most_entries as usize))?;
        let (mut sum, most_bytes) = (0, (share_bytes / 64).min(STEP_BYTES) as usize);
        let fitting = posts.iter().take_while(|it| {
            sum += it.size_bytes;
            sum <= most_bytes
        });
        posts.truncate(fitting.count().max(1));
        let again = matches!(lack, Lack::Missing);
        Ok::<_, Error>((!posts.is_empty()).then_some(Step::Texts {
            posts,
            older,
            again,
        }))
    };
    if gap > 0 {
        return Ok(entries(extent.last, gap));
    }
    if let Some(step) = texts(Lack::Unasked, (extent.filled, extent.last + 1), false)? {
        return Ok(step);
    }
    if extent.filled > 1 && !is_full(size_bytes, share_bytes) {
        if let Some(step) = texts(Lack::Unasked, (extent.first, extent.filled), true)? {
            return Ok(step);
        }
        if extent.first > 1 {
            let after = (extent.first - 1).saturating_sub(most_entries);
            return Ok(entries(after, extent.first - 1 - after));
        }
        index.change(|it| {
            it.extent.filled = 1;
            Ok(())
        })?;
        return Ok(Step::Rest);
    }
    Ok(texts(Lack::Missing, (extent.filled, retry_before), false)?.unwrap_or(Step::Rest))
}

impl Search {
    /// It returns only if the index fails.
    pub(super) async fn keep_filling(&self, indexer: &Arc<Indexer>) -> Result<(), Error> {
        let (mut failures, mut retry_before) = (0, 0);
        let (mut retry_began, mut retry_due) = (Instant::now(), Instant::now());
        loop {
            let share_bytes = self.share_bytes(indexer.group);
            let step = indexer.with(move |it, index| plan(it, index, share_bytes, retry_before));
            let done = match step.await? {
                Step::Entries { after, count } => self.fetch_entries(indexer, after, count).await?,
                Step::Texts {
                    posts,
                    older,
                    again,
                } => {
                    if let Some(oldest) = posts.last().filter(|_| again) {
                        retry_before = oldest.seq;
                    }
                    self.fetch_texts(indexer, posts, older).await?
                }
                Step::Rest => {
                    if std::mem::take(&mut retry_before) > 0 {
                        retry_due =
                            Instant::now() + RETRY_REST.0.max(retry_began.elapsed() * RETRY_REST.1);
                    }
                    self.link.changed.notify_waiters();
                    timeout(LOOK_PERIOD, indexer.wanted.notified()).await.ok();
                    if indexer.searched() > Some(retry_due) {
                        (retry_before, retry_began) = (i64::MAX as Seq, Instant::now());
                    }
                    continue;
                }
            };
            failures = done.map_or(failures + 1, |()| 0);
            if failures > 0 {
                let is_offline = self.link.lock().trouble().is_some();
                failures = if is_offline { 1 } else { failures };
                sleep(Duration::from_millis(PAUSE.ms(failures - 1))).await;
            }
        }
    }

    /// Calls the host as whoever the group is followed for.
    async fn ask<M: Method>(&self, group: GroupId, question: M) -> Option<M::Output> {
        let device = {
            let mut link = self.link.lock();
            let reader = link.followed(group)?.reader?;
            link.devices.get(&reader)?.clone()
        };
        let began = Instant::now();
        let reply = self.link.call_within(LOG_PATIENCE, &device, question).await;
        sleep(began.elapsed().min(LOOK_PERIOD)).await;
        reply.ok()
    }

    /// `None` means that the host did not give them.
    async fn fetch_entries(
        &self,
        indexer: &Arc<Indexer>,
        after: Place,
        count: u64,
    ) -> Result<Option<()>, Error> {
        let (group, mut entries) = (indexer.group, Vec::new());
        while (entries.len() as u64) < count {
            let (seq, left) = (
                after.seq + entries.len() as u64,
                count - entries.len() as u64,
            );
            let question = GetLog {
                group,
                after: seq,
                limit: Some(left as u32),
                evidence: false,
            };
            let log = self.ask(group, question).await;
            let more = log.and_then(|it| {
                self.link
                    .lock()
                    .believed_entries(it, group, Place { seq, ..after })
            });
            let Some(more) = more.filter(|it| !it.is_empty()) else {
                return Ok(None);
            };
            entries.extend(more.into_iter().take(left as usize));
        }
        let applied = indexer.with(move |_, index| {
            index.change(|index| {
                entries.iter().try_for_each(|it| index.apply(it))?;
                index.extent.first = index.extent.first.min(after.seq + 1);
                index.extent.last = index.extent.last.max(after.seq + count);
                Ok(())
            })
        });
        applied.await.map(Some)
    }

    async fn fetch_texts(
        &self,
        indexer: &Arc<Indexer>,
        posts: Vec<Lacking>,
        older: bool,
    ) -> Result<Option<()>, Error> {
        let (group, refs) = (
            indexer.group,
            Vec::from_iter(posts.iter().map(|it| it.body)),
        );
        let Some(reply) = self
            .ask(
                group,
                GetBodies {
                    group,
                    refs,
                    hidden: false,
                },
            )
            .await
        else {
            return Ok(None);
        };
        let stored = indexer.with(move |indexer, index| {
            let given = reply
                .bodies
                .into_iter()
                .map(|it| ((it.uri, Cid::of(&it.bytes)), it));
            let mut given = HashMap::<_, _>::from_iter(given);
            let bodies = posts
                .iter()
                .rev()
                .map(|it| (it.body, given.remove(&(it.body.uri, it.body.cid))));
            index.change(|index| {
                if let Some(oldest) = posts.last().filter(|_| older) {
                    (index.extent.filled, index.extent.since_ms) = (oldest.seq, oldest.time_ms);
                }
                indexer.fill(index, bodies.collect())
            })
        });
        stored.await.map(Some)
    }
}
