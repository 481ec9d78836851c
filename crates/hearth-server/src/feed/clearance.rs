//! Whether a reader may still be told a group's head.
//!
//! A follower checks its reader's access only when it is asked for a frame, and answers to probes
//! are sent before frames. So each of those answers is checked here.

use std::sync::Arc;

use futures_util::FutureExt;
use hearth_core::{Did, PublicKey, Seq};
use tokio::sync::watch;

use super::{Feed, State};
use crate::door::Admitted;
use crate::node::RevokedList;

/// What a follower has found of its reader's access.
#[derive(Clone)]
pub(crate) struct Clearance {
    /// An entry as of which they could read, once they are let in. It closes when the follow ends.
    pub(super) checked: watch::Receiver<Option<Seq>>,
    pub(super) device: Option<(Did, PublicKey)>,
    /// A revocation in another group leaves no entry in this one's feed.
    pub(super) revoked: Arc<RevokedList>,
}

impl Clearance {
    pub(crate) fn was_given(&self) -> bool {
        self.checked.borrow().is_some()
    }

    /// Whether nothing puts the reader's access in doubt at this moment.
    pub(crate) fn holds_now(&self, feed: &Feed) -> bool {
        self.clone().holds(feed).now_or_never().flatten().is_some()
    }

    /// Waits until nothing puts the reader's access in doubt, unless they have lost it or the follow ends first.
    pub(crate) async fn holds(&mut self, feed: &Feed) -> Option<()> {
        self.until_settled(feed).await?;
        (!self.is_shut_out(feed)).then_some(())
    }

    /// How far the reader may read at this moment, unless that is in doubt.
    pub(super) fn admitted(&self, feed: &Feed) -> Option<Admitted> {
        let checked = (*self.checked.borrow()).filter(|_| !self.is_shut_out(feed))?;
        let State::Open(open) = &*feed.state.read() else {
            return None;
        };
        let member = self.device.as_ref().map(|(did, _)| did);
        open.buffer.exclusions().admit(checked, member).ok()
    }

    /// Whether the reader is shut out by a revocation that its follower will not come upon in `feed`.
    pub(crate) fn is_revoked_elsewhere(&self, feed: &Feed) -> bool {
        self.is_shut_out(feed) && self.clone().until_settled(feed).now_or_never() == Some(Some(()))
    }

    fn is_shut_out(&self, feed: &Feed) -> bool {
        (self.device).is_some_and(|(did, key)| self.revoked.has(&did, key))
            && !matches!(&*feed.state.read(), State::Open(it) if it.buffer.exclusions().is_public())
    }

    /// Waits until the follower has judged all that `feed` holds against the reader, unless the follow ends first.
    pub(crate) async fn until_settled(&mut self, feed: &Feed) -> Option<()> {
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
