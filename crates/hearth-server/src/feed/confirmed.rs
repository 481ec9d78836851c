//! The last head that a feed's present supplier has confirmed, and waiting for the next.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use hearth_core::Seq;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::{Feed, REACH_WAIT};
use crate::read::Reads;
use crate::upstream::Confirmed;

/// For how long rounds that fail are tried again. To turn to the nodes at once would add to their work when they are late.
const PATIENCE: Duration = Duration::from_secs(3);

/// The head, and when it was asked for.
#[derive(Default)]
pub(super) struct LastConfirmed(Mutex<Option<(Instant, Confirmed)>>);

impl LastConfirmed {
    pub(super) fn note(&self, asked: Instant, head: Confirmed) {
        let mut last = self.0.lock();
        if last.is_none_or(|(before, _)| before < asked) {
            *last = Some((asked, head));
        }
    }

    pub(super) fn get(&self) -> Option<Confirmed> {
        self.0.lock().map(|(_, head)| head)
    }

    /// The same, if it was asked for after `came`.
    pub(super) fn since(&self, came: Instant) -> Option<Confirmed> {
        let (asked, head) = (*self.0.lock())?;
        (asked > came).then_some(head)
    }

    pub(super) fn forget(&self) {
        *self.0.lock() = None;
    }
}

/// Ends at once if someone is looking at the group, and else never.
pub(super) async fn hurried_if(is_watched: bool) {
    if !is_watched {
        std::future::pending().await
    }
}

impl Feed {
    /// Waits a while for the feed to reach an entry that a reply has told of, and says whether it has. The frames of a
    /// group that nobody watches come with the next round of polls, and a probe brings them if there is none.
    pub(super) async fn reach_soon(self: &Arc<Self>, seq: Seq) -> bool {
        let hurry = async {
            sleep(REACH_WAIT / 2).await;
            self.probe().await;
            sleep(REACH_WAIT / 2).await;
        };
        tokio::select! {
            biased;
            () = self.reach(seq) => true,
            _ = timeout(2 * REACH_WAIT, hurry) => false,
        }
    }

    /// Waits until the feed has reached a head that a majority confirmed after this call.
    /// The next round of polls brings that, or a probe once it is `hurried`.
    pub(super) async fn catch_up_with_host(
        self: &Arc<Self>,
        reads: &Reads,
        hurried: impl Future<Output = ()>,
    ) -> Option<()> {
        let (came, hurried) = (Instant::now(), hurried.shared());
        while came.elapsed() < PATIENCE {
            let confirmed = tokio::select! {
                biased;
                () = hurried.clone() => self.probe_since(came).await,
                head = self.polls.confirm(self, reads) => head,
            };
            if let Some(head) = confirmed {
                timeout(REACH_WAIT, self.reach(head.seq)).await.ok()?;
                return self.is_of(head.epoch).then_some(());
            }
        }
        None
    }
}
