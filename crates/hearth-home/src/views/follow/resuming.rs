//! Going on from the last entry that a listener handled.
//!
//! The entries that it missed are fetched from the host, and told as if a frame had brought them
//! without their bodies. So each text comes from the view as it is now, and a withdrawn one never does.

use std::time::Duration;

use hearth_client::Applied;
use hearth_core::Seq;
use hearth_core::wire::ProblemCode;
use hearth_core::wire::call::GetLog;
use tokio::time::{Instant, sleep};

use super::{Listener, MOST_HELD_UP};
use crate::Error;
use crate::api::{AsOf, Follow, Update};
use crate::link::News;

/// The entries that are fetched at a time.
const PAGE_ENTRIES: Seq = 1024;
/// The pause before a host that could not answer is asked again.
const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// Where a stream begins when the view is at `now`, and what its listener must hear first.
pub(super) fn beginning(request: &Follow, now: AsOf) -> Result<(Option<Update>, AsOf), Error> {
    let (seq, epoch) = match (request.after, request.epoch) {
        (None, None) => return Ok((None, now)),
        (None, Some(_)) => return Err(Error::Invalid("an epoch needs `after` too".into())),
        (Some(_), None) if now.epoch > Some(1) => {
            return Err(Error::Invalid(
                "the host has been restored or recovered, so a number may have been given twice; \
                 give the entry's `epoch` too"
                    .into(),
            ));
        }
        (Some(seq), epoch) => (seq, epoch.or(now.epoch)),
    };
    if epoch < now.epoch {
        return Ok((Some(Update::Rewound { seq: now.seq }), now));
    }
    if (epoch, seq) > (now.epoch, now.seq) {
        let end = format!("entry {} of epoch {}", now.seq, now.epoch.unwrap_or(1));
        return Err(match now.stale {
            true => Error::Unavailable(format!(
                "this server has the log only up to {end}; try again when `hearth status` says connected"
            )),
            false => Error::Invalid(format!("there is no such entry; the log ends at {end}")),
        });
    }
    let stale = now.stale || seq < now.seq;
    Ok((None, AsOf { seq, stale, ..now }))
}

impl Listener {
    /// Whether the next entry may wait for its text or its subject. A missed one always may, since the
    /// news that gathers behind it can be fetched in its turn.
    pub(super) fn may_wait(&mut self) -> bool {
        let is_pressed = self.news.len() >= MOST_HELD_UP;
        self.is_resuming |= is_pressed && self.told.seq < self.checked;
        self.is_resuming || !is_pressed
    }

    /// Texts are fetched only as the listener takes them. So the time that it took over its last
    /// updates is no part of the missed entries' wait.
    pub(super) fn discount_stall(&mut self) {
        if let Some(News::Entries(.., fetched)) = &mut self.held
            && self.told.seq < self.checked
        {
            *fetched += self.given.elapsed();
        }
    }

    /// The next entries that were missed, or nothing while the host cannot answer. If they cannot be
    /// had at all it is [`News::Changed`], so that the listener hears that it has skipped, and why.
    pub(super) async fn missed(&mut self) -> Option<News> {
        // News that gathered meanwhile is dropped, so that a long way back makes nobody skip.
        self.news = self.news.resubscribe();
        let from = self.place();
        let Some(end) = self
            .reached()
            .filter(|it| it.epoch == from.epoch && *it > from)
        else {
            self.is_resuming = false;
            return Some(News::Changed);
        };
        self.checked = end.seq;
        let request = GetLog {
            group: self.group,
            after: from.seq,
            limit: Some((end.seq - from.seq).min(PAGE_ENTRIES) as u32),
            evidence: false,
        };
        let entries = match self.views.link.call(&self.member.device, request).await {
            Ok(log) => self
                .views
                .link
                .lock()
                .believed_entries(log, self.group, from)
                .unwrap_or_default(),
            Err(problem) if problem.error == ProblemCode::Unavailable => Vec::new(),
            Err(_) => {
                self.is_resuming = false;
                return Some(News::Changed);
            }
        };
        let Some(last) = entries.last().map(|it| it.seq) else {
            sleep(RETRY_PAUSE).await;
            return None;
        };
        self.is_resuming = last < end.seq;
        let entries = entries
            .into_iter()
            .map(|entry| Applied { entry, body: None });
        Some(News::Entries(entries.collect(), last, Instant::now()))
    }
}
