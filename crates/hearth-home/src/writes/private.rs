//! Writing to private channels, whose logs keep no common order with their groups'.

use hearth_core::rules::Exclusion;
use hearth_core::{Action, GroupId, Within};
use tokio::time::{Instant, timeout_at};

use super::Writes;
use crate::Error;
use crate::api::Change;
use crate::connection::patience;
use crate::members::Member;
use crate::store::edits::{self, Stored};
use crate::views::CONFIRM_PATIENCE;

impl Change {
    /// Whether it is about posts or edits, which a private channel has its own of. All else is set in its group.
    pub(super) fn is_for_a_log(&self) -> bool {
        matches!(
            self,
            Self::Post { .. }
                | Self::Revise { .. }
                | Self::React { .. }
                | Self::ClearReaction { .. }
                | Self::Hide { .. }
                | Self::Pin { .. }
                | Self::MovePin { .. }
                | Self::Unpin { .. }
                | Self::Retract { .. }
                | Self::Abandon { .. }
        )
    }
}

impl Writes {
    /// Refuses a text for a private channel while an edit of the member's is pending that it must not overtake: one
    /// that takes a reader away, or the channel's creation. It first waits a little for their verdicts.
    pub(super) async fn await_group(&self, member: &Member, log: GroupId) -> Result<(), Error> {
        let (did, group) = (member.did, self.link.lock().group_around(log));
        let comes_first = move |it: &Stored| match it.edit.action {
            Action::CreatePrivateChannel { .. } => {
                Within {
                    group,
                    channel: it.id(),
                }
                .log()
                    == log
            }
            Action::AssignRole { on, .. } => !on,
            ref action => matches!(
                Exclusion::of(action),
                Some(Exclusion::Banned(_) | Exclusion::Removed(_))
            ),
        };
        let deadline = patience::capped(Instant::now() + CONFIRM_PATIENCE);
        loop {
            let settled = self.link.settled.notified();
            let pending = self.db.read(move |db| edits::pending_in(db, &did, group));
            if !pending.await?.iter().any(comes_first) {
                break;
            }
            self.link.settling.notify_one();
            if self.link.lock().trouble().is_some() || timeout_at(deadline, settled).await.is_err()
            {
                return Err(Error::Invalid(
                    "This channel is private, and your outbox has an edit that opens it or takes a reader \
                     away. Post here once that has its verdict."
                        .into(),
                ));
            }
        }
        Ok(())
    }
}
