//! Sending a change to private again, when it has lost only to a change of something else.
//!
//! A profile is replaced whole, so of two changes to one version the later is a conflict, whatever parts they touch.
//! Most can wait in the outbox for their author. One that shuts strangers out cannot, since the group stays open to
//! them meanwhile. So it is sent again as its author would send it, unless that would ask them a question.

use std::sync::Arc;
use std::time::Duration;

use hearth_core::{EditId, Reason, Verdict};
use tokio::time::timeout;

use super::Writes;
use crate::Error;
use crate::accepting::shuts_strangers_out;
use crate::api::Resend;
use crate::store::edits::{self, Fate};
use crate::store::{unmerged, web};
use crate::views::CONFIRM_PATIENCE;

/// How soon it tries again, if the host or the disk has failed it.
const RETRY: Duration = Duration::from_secs(2);

impl Writes {
    /// Sees to each such change as its verdict comes, for ever.
    pub(crate) async fn keep_merging(self: Arc<Self>) {
        loop {
            let settled = self.link.settled.notified();
            for id in self.db.read(unmerged::all).await.unwrap_or_default() {
                match self.merge(id).await {
                    Err(Error::Unavailable(_) | Error::Unanswered(_) | Error::Storage(_)) => {}
                    _ => _ = self.db.write(move |db| unmerged::remove(db, id)).await,
                }
            }
            tokio::join!(timeout(RETRY, settled), tokio::time::sleep(RETRY / 10))
                .0
                .ok();
        }
    }

    async fn merge(&self, edit: EditId) -> Result<(), Error> {
        let read = move |db: &_| Ok((edits::get(db, edit)?, web::is_dismissed(db, edit)?));
        let (Some(stored), false) = self.db.read(read).await? else {
            return Ok(());
        };
        let has_lost = matches!(stored.fate, Fate::Decided(Verdict::Rejected(it)) if it.reason == Reason::Conflict);
        if !(has_lost && shuts_strangers_out(&stored.edit.action)) {
            return Ok(());
        }
        if stored.is_doubted {
            return Err(Error::Unavailable(
                "a paired device may show that it was saved".into(),
            ));
        }
        let member = self.members.member(Some(stored.author.as_str())).await?;
        // A copy that is built on an old view would only lose again.
        if !self
            .views
            .visit(&member, stored.group, CONFIRM_PATIENCE)
            .await?
            .confirmed
        {
            return Err(Error::Unavailable(
                "the host has not confirmed the view".into(),
            ));
        }
        let request = Resend {
            edit,
            channel: None,
            yes: false,
            agreed: Vec::new(),
        };
        if shuts_strangers_out(self.again(&member, request.clone()).await?.action()) {
            self.resend(&member, request).await?;
        }
        Ok(())
    }
}
