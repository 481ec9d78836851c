//! The pending edits that a write counts on.
//!
//! Someone who bans a member or opens a private channel, and then posts, means the post to follow that edit. A write
//! may wait for its turn or for the host, and the verdict may come meanwhile. So such edits are listed when the write
//! arrives, and the write is refused if one of them has not done what it was for.

use hearth_client::View;
use hearth_core::rules::Exclusion;
use hearth_core::{Action, EditId, GroupId, Verdict, Within};
use tokio::time::{Instant, timeout_at};

use super::Writes;
use crate::Error;
use crate::connection::patience;
use crate::members::Member;
use crate::store::edits::{self, Fate, Stored};
use crate::views::CONFIRM_PATIENCE;

/// A member's [premises](crate::link::is_premise) that had no verdict at one moment, oldest first.
#[derive(Default)]
pub(super) struct Premises(Vec<(GroupId, EditId, Action)>);

impl Premises {
    /// Those in one group.
    pub(super) fn of(&self, group: GroupId) -> impl Iterator<Item = (EditId, &Action)> {
        let own = self.0.iter().filter(move |it| it.0 == group);
        own.map(|(_, id, action)| (*id, action))
    }
}

impl Writes {
    /// Call it as a write arrives, before anything is waited for.
    pub(super) fn premises(&self, member: &Member) -> Premises {
        let link = self.link.lock();
        let all = link.guarding.premises.iter();
        let own = all.filter(|(_, ((_, author), _))| *author == member.did);
        let listed = own.map(|(id, ((group, _), action))| (*group, *id, action.clone()));
        Premises(listed.collect())
    }

    /// Refuses a text for `log` if an edit that was to keep readers from it has failed.
    ///
    /// In the group's own log one that is still pending goes with the text, as its guard. A private log keeps no common
    /// order with its group's, so there the verdict is waited for a little, and the text is refused without it.
    pub(super) async fn check_premises(
        &self,
        member: &Member,
        log: GroupId,
        premises: &Premises,
    ) -> Result<(), Error> {
        let (group, is_public) = {
            let mut link = self.link.lock();
            let core = link.client().view(log).and_then(View::core);
            let is_public = core.is_some_and(|it| it.profile.public);
            (link.group_around(log), is_public)
        };
        let matters = |&(id, action): &(EditId, &Action)| match (action, Exclusion::of(action)) {
            (Action::CreatePrivateChannel { .. }, _) => Within { group, channel: id }.log() == log,
            _ if log == Within::reports(group).log() => false,
            (Action::AssignRole { on: false, .. }, _) => log != group,
            (_, Some(Exclusion::Banned(_) | Exclusion::Removed(_))) => !is_public,
            (_, Some(whom)) => log == group && (whom.is_private() || !is_public),
            (_, None) => false,
        };
        let mut ids = Vec::from_iter(premises.of(group).filter(matters).map(|it| it.0));
        if log != group {
            // Another write may have had its turn since, and a loss makes saved edits pending again.
            let did = member.did;
            let pending = self.db.read(move |db| edits::pending_in(db, &did, group));
            let pending = pending.await?;
            let all = pending.iter().map(|it| (it.id(), &it.edit.action));
            ids.extend(all.filter(matters).map(|it| it.0));
        }
        let deadline = patience::capped(Instant::now() + CONFIRM_PATIENCE);
        while !ids.is_empty() {
            let (settled, ids) = (self.link.settled.notified(), ids.clone());
            let read = move |db: &_| ids.into_iter().map(|id| edits::get(db, id)).collect();
            let stored: Vec<_> = self.db.read(read).await?;
            let stored = Vec::from_iter(stored.into_iter().flatten());
            // The disk may not have heard of the verdict yet.
            let is_noted = |it: &&Stored| {
                let pair = (group, member.did);
                self.link.lock().guarding.failed.contains(&(pair, it.id()))
            };
            if let Some(failed) = stored.iter().find(|it| has_failed(it) || is_noted(it)) {
                self.link.lock().guarding.premises.remove(&failed.id());
                return Err(Error::Invalid(format!(
                    "Nothing was sent, because an edit of yours that decides who reads this has just been \
                     rejected ({}). Look at your outbox, and post again if you still mean to.",
                    failed.id()
                )));
            }
            if log == group || stored.iter().all(|it| it.fate != Fate::Pending) {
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

/// Whether an edit has ended without opening its channel, or may have left a reader in.
fn has_failed(it: &Stored) -> bool {
    match (&it.fate, &it.edit.action) {
        (Fate::Pending | Fate::Decided(Verdict::Saved(_)), _) => false,
        (_, Action::CreatePrivateChannel { .. }) => true,
        (Fate::Decided(Verdict::Rejected(why)), _) => {
            Exclusion::fails_by(*why, it.edit.first_sending().is_some())
        }
        // One that is lost returns with whatever it names, and a seal waits for it.
        (Fate::Refused(_), _) => !it.is_stranded(),
    }
}
