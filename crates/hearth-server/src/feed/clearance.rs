//! Whether a reader may still be told a group's head.
//!
//! A follower checks its reader's access only when it is asked for a frame, and answers to probes
//! are sent before frames. So each of those answers is checked here.

use hearth_core::{Did, PublicKey, Seq};
use tokio::sync::watch;

use super::{Feed, State};

/// What a follower has found of its reader's access.
#[derive(Clone)]
pub(crate) struct Clearance {
    /// An entry as of which they could read, once they are let in. It closes when the follow ends.
    pub(super) checked: watch::Receiver<Option<Seq>>,
    pub(super) device: Option<(Did, PublicKey)>,
}

impl Clearance {
    pub(crate) fn was_given(&self) -> bool {
        self.checked.borrow().is_some()
    }

    /// Whether nothing in `feed` puts the reader's access in doubt at this moment.
    pub(crate) fn holds_now(&self, feed: &Feed) -> bool {
        futures_util::FutureExt::now_or_never(self.clone().holds(feed))
            .flatten()
            .is_some()
    }

    /// Waits until nothing in `feed` puts the reader's access in doubt, unless the follow ends first.
    pub(crate) async fn holds(&mut self, feed: &Feed) -> Option<()> {
        loop {
            self.checked.has_changed().ok()?;
            let checked = *self.checked.borrow_and_update();
            if let (Some(checked), State::Open(open)) = (checked, &*feed.state.read())
                && open
                    .buffer
                    .exclusions()
                    .admit(checked, self.device.as_ref().map(|(did, _)| did))
                    .is_ok()
            {
                return Some(());
            }
            self.checked.changed().await.ok()?;
        }
    }
}
