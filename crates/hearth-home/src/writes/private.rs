//! Writing to private channels, whose logs keep no common order with their groups'.

use hearth_client::View;
use hearth_core::rules::Exclusion;
use hearth_core::{Action, GroupId, PostUri, Standing, Within, text};
use tokio::time::{Instant, timeout_at};

use super::Writes;
use crate::Error;
use crate::api::Change;
use crate::connection::patience;
use crate::members::Member;
use crate::store::edits::{self, Stored};
use crate::store::groups;
use crate::views::CONFIRM_PATIENCE;

impl Change {
    /// Whether it is about posts or edits, which a private channel has its own of. All else is set in its group.
    pub(super) fn is_for_a_log(&self) -> bool {
        matches!(
            self,
            Self::Post { .. }
                | Self::Report { .. }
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
    /// Refuses a post that was not found, if its group has a private channel. It may be there, and an edit that went
    /// to the group's own log would wait for it for ever.
    pub(super) fn check_nowhere_else(
        &self,
        member: &Member,
        group: GroupId,
        post: PostUri,
    ) -> Result<(), Error> {
        let mut link = self.link.lock();
        let core = link.view_for(group, &member.did).and_then(View::core);
        match core.is_some_and(|it| it.channels.iter().any(|it| it.private.is_some())) {
            true => Err(Error::NotFound(format!(
                "the post {post} cannot be found now where you may read; if it is in a private channel that \
                 you are not in, ask a moderator who is, and otherwise check the address or try again"
            ))),
            false => Ok(()),
        }
    }

    /// Refuses a name that may be that of a private channel of the member's which the host has lost. An open channel
    /// may have had that name before, and has it again until the lost edits are back.
    pub(super) async fn check_not_lost(
        &self,
        member: &Member,
        group: GroupId,
        name: &str,
    ) -> Result<(), Error> {
        let (did, mut logs) = (member.did, Vec::new());
        {
            let mut link = self.link.lock();
            if link.host.epoch > Some(1) {
                logs = link.private_logs(group, &did);
            }
            let core = link.view_for(group, &did).and_then(View::core);
            let listed = Vec::from_iter(core.into_iter().flat_map(|it| it.private_logs(group)));
            logs.retain(|log| {
                *log != Within::reports(group).log() && listed.iter().all(|it| it.0.log() != *log)
            });
        }
        if logs.is_empty() {
            return Ok(());
        }
        self.driver.save(false).await?;
        let names = self.db.read(move |db| groups::last_names(db, &did)).await?;
        let is_inside = |log| {
            self.link
                .lock()
                .seat(log, &did)
                .is_some_and(|it| it.standing == Some(Standing::Active))
        };
        match logs.into_iter().any(|log| {
            names
                .get(&log)
                .map_or(is_inside(log), |it| text::same(it, name))
        }) {
            true => Err(Error::NotFound(format!(
                "\"{name}\" may mean a private channel that the host has lost, and that is not back yet; \
                 try again later, or give the open channel's id"
            ))),
            false => Ok(()),
        }
    }

    /// Refuses a text for a private channel while an edit of the member's is pending that it must not overtake: one
    /// that takes a reader away, or the channel's creation. It first waits a little for their verdicts.
    pub(super) async fn await_group(&self, member: &Member, log: GroupId) -> Result<(), Error> {
        let (did, group) = (member.did, self.link.lock().group_around(log));
        if log == Within::reports(group).log() {
            return Ok(());
        }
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
