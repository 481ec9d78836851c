//! Accepting a member's edits.
//!
//! An edit is signed, synced to disk with its record, and only then sent or reported. So a crash or
//! a full disk can lose only an edit that nobody was told of, and that no server has seen.

mod holdups;
mod revocations;
mod states;
mod turns;

pub(crate) use self::revocations::{Owed, reached};
pub(crate) use self::states::{action_name, shuts_strangers_out};
pub(crate) use self::turns::Turn;
use crate::Error;
use crate::api::EditState;
use crate::clock::now_us;
use crate::connection::SharedLink;
use crate::link::Link;
use crate::members::Members;
use crate::store::Database;
use crate::store::edits::{Fate, Stored};
use crate::store::prepared::Prepared;
use crate::store::prepared::record_of;
use hearth_client::Writing;
use hearth_core::{Action, Blob, Class, Device, GroupId};
use rusqlite::Connection;
use std::sync::{Arc, Weak};

/// Pending edits of all members together. Past it, only withdrawals are accepted.
const PENDING_EDITS: usize = 1_000_000;

/// Signs and stores the members' edits.
pub(crate) struct Intake {
    pub(crate) db: Database,
    pub(crate) link: Arc<SharedLink>,
    pub(crate) members: Arc<Members>,
    /// For work that must outlast its caller.
    pub(crate) itself: Weak<Self>,
}

/// A live edit, made now.
pub(crate) fn writing(action: Action) -> Writing {
    Writing::new(action, now_us())
}

impl Intake {
    /// Signs an edit for `group`, which is `None` only for a founding edit.
    pub(crate) fn prepare(
        &self,
        device: &Device,
        group: Option<GroupId>,
        mut writing: Writing,
    ) -> Result<Prepared, Error> {
        let withdraws = writing.action.class() == Class::Withdrawal;
        let (queued, is_public) = {
            let mut link = self.link.lock();
            if link.pending() >= PENDING_EDITS && !withdraws {
                return Err(Error::Unavailable(format!(
                    "the outbox holds its limit of {PENDING_EDITS} pending edits; let it drain"
                )));
            }
            writing.created_us = link.date_after_loss(writing.created_us);
            if let Some(group) = group.filter(|_| writing.action.content().is_some()) {
                writing.after = link.guarding.take_unnamed((group, device.author));
                writing.follows_texts = !link.is_isolated;
            }
            let core = group.and_then(|it| link.client().view(it)?.core());
            let is_public = core.is_some_and(|it| it.profile.public);
            (link.client().draft(device, group, writing)?, is_public)
        };
        let run: Blob = device.seal(group, [&queued.draft].into_iter());
        let mut stored = Stored::open(run, Fate::Pending)?;
        stored.is_private = !(is_public || withdraws);
        let record = record_of(&stored, queued.body, queued.uncached);
        Ok(Prepared {
            stored,
            record,
            parts: Vec::new(),
            backlog: queued.backlog,
            is_guess: false,
        })
    }

    /// Syncs edits to disk, all or none, and then starts sending them.
    pub(crate) async fn accept(&self, prepared: Vec<Prepared>) -> Result<Vec<EditState>, Error> {
        let (prepared, stored) = self.store(prepared).await;
        stored?;
        let mut link = self.link.lock();
        let send = |edit: &Prepared| {
            link.send_accepted(edit)?;
            Ok(link.state_of(&edit.stored))
        };
        prepared.iter().map(send).collect()
    }

    /// Syncs edits to disk, all or none, and gives them back.
    async fn store(&self, prepared: Vec<Prepared>) -> (Arc<[Prepared]>, Result<(), Error>) {
        let withdraws = |edit: &Prepared| edit.stored.edit.action.class() == Class::Withdrawal;
        let (is_urgent, prepared) = (prepared.iter().all(withdraws), Arc::<[_]>::from(prepared));
        let shared = prepared.clone();
        let store = move |db: &Connection| shared.iter().try_for_each(|it| it.store(db).map(drop));
        let stored = match is_urgent {
            true => self.db.write_urgently(store).await,
            false => self.db.write(store).await,
        };
        (prepared, stored)
    }
}

impl Link {
    fn send_accepted(&mut self, edit: &Prepared) -> Result<(), Error> {
        self.hurry();
        if let Some(uri) = edit.stored.retracts() {
            self.erase(edit.stored.group, uri);
        }
        self.send_edit(&edit.stored, edit.record.clone(), edit.backlog)
    }
}

#[cfg(test)]
mod tests {
    use hearth_core::{Content, EditId};

    use super::*;
    use crate::home::Home;

    #[tokio::test]
    async fn a_text_passes_no_pending_text_that_a_peer_may_deliver() {
        let folder = tempfile::tempdir().unwrap();
        let home = Home::unconnected(folder.path()).await;
        let member = home.members.member(None).await.unwrap();
        for is_isolated in [true, false] {
            home.link.lock().is_isolated = is_isolated;
            let group = Some(GroupId([u8::from(is_isolated); 20]));
            let write = async |action, backlog| {
                let asked = Writing {
                    backlog,
                    ..writing(action)
                };
                let edit = home.intake.prepare(&member.device, group, asked).unwrap();
                let link = (edit.stored.id(), edit.stored.edit.after);
                home.intake.accept(vec![edit]).await.unwrap();
                link
            };
            let post = || Action::Post {
                channel: EditId([1; 28]),
                content: Content::of(b"a text"),
                parent: None,
            };
            let (live, _) = write(Action::SetName { name: "A".into() }, false).await;
            let (queued, _) = write(post(), true).await;
            let (_, after) = write(post(), false).await;
            assert_eq!(after, Some(if is_isolated { live } else { queued }));
        }
    }
}
