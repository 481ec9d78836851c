//! Letting a member's posts and reactions share a sync. [Turns](crate::accepting::Turn) keep their order.

use super::Writes;
use crate::Error;
use crate::accepting::Turn;
use crate::api::EditState;
use crate::members::{Member, Staged};
use hearth_client::Writing;
use hearth_core::GroupId;
use tokio::sync::oneshot;

impl Writes {
    /// Accepts an edit together with those of its member that arrive at the same time.
    pub(super) async fn stage(
        &self,
        (member, mut turn): (&Member, Turn),
        group: GroupId,
        writing: Writing,
        (channel, once): (Option<String>, Option<&str>),
    ) -> Result<Vec<EditState>, Error> {
        let mut edit = self
            .intake
            .prepare(&member.device, Some(group), writing.clone())?;
        // The client has yet to see where the edit that this one follows will wait.
        let after = edit.stored.edit.after;
        edit.backlog |=
            (turn.iter()).any(|it| it.edit.backlog && Some(it.edit.stored.id()) == after);
        let (stored, (is_stored, mut outcome)) = (edit.stored.clone(), oneshot::channel());
        self.link.lock().waits.staged.insert(stored.id());
        (self.link.lock().client()).reserve(
            &member.device,
            group,
            (stored.id(), &stored.edit),
            edit.backlog,
        );
        turn.push(Staged {
            edit,
            channel,
            is_stored,
        });
        drop(turn);
        let is_stored = tokio::select! {
            biased;
            is_stored = &mut outcome => is_stored,
            turn = self.intake.turn(member) => {
                drop(turn);
                outcome.await
            }
        };
        match is_stored.map_err(|_| Error::Unavailable("the server is stopping".into()))? {
            Some(sent) => sent.map(|()| vec![self.link.lock().state_of(&stored)]),
            // Each is tried alone, and signed anew, since it may have followed the one that failed.
            None => {
                let _turn = self.intake.turn(member).await;
                // A repeat of the request may have had its turn meanwhile.
                if let Some(once) = once
                    && let Some(written) = self.written_for(member, once).await?
                {
                    return Ok(written.edits);
                }
                self.submit(member, group, (writing, Vec::new())).await
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::{join, join_all};
    use hearth_core::Profile;

    use super::*;
    use crate::api::{Change, WriteOnce};
    use crate::home::Home;
    use crate::store::edits;

    #[tokio::test]
    async fn an_edit_that_fails_a_shared_sync_neither_fails_another_nor_makes_it_twice() {
        let folder = tempfile::tempdir().unwrap();
        let home = Home::unconnected(folder.path()).await;
        let member = home.members.member(None).await.unwrap();
        let write = async |group: Option<GroupId>, change, once: &str| {
            let (group, once) = (group.map(|it| it.to_string()), Some(once.into()));
            let request = WriteOnce {
                group,
                change,
                once,
                first: false,
            };
            let written = home.writes.write(&member, request).await;
            written.map(|it| (it.edits[0].group, it.edits[0].id))
        };
        let found = async |name: &str| {
            let profile = Profile {
                name: name.into(),
                ..Profile::default()
            };
            let founded = write(None, Change::Found { profile }, name).await;
            founded.unwrap().0
        };
        let (sound, broken) = (found("sound").await, found("broken").await);
        let refusal = format!(
            "CREATE TEMP TRIGGER refusal BEFORE INSERT ON edits WHEN NEW.grp = x'{}'
             BEGIN SELECT RAISE(ABORT, 'refused'); END",
            String::from_iter(broken.0.map(|it| format!("{it:02x}")))
        );
        let refusing = home.db.write(move |db| Ok(db.execute_batch(&refusal)?));
        refusing.await.unwrap();
        let post = |(group, text): (GroupId, &'static str)| {
            let change = Change::Post {
                bot: false,
                channel: "general".into(),
                text: text.into(),
                parent: None,
                uncached: false,
                files: Vec::new(),
            };
            write(Some(group), change, text)
        };

        // All of them queue for the turn, and the fourth repeats the first.
        let turn = home.intake.turn(&member).await;
        let posts = [(sound, "a"), (broken, "b"), (sound, "c"), (sound, "a")].map(post);
        let (written, ()) = join(join_all(posts), async { drop(turn) }).await;
        let ids = Vec::from_iter(written.into_iter().map(|it| Some(it.ok()?.1)));
        assert!(ids[0].is_some() && ids[1].is_none() && ids[2].is_some());
        assert_eq!(ids[3], ids[0]);
        let did = member.did;
        let stored = home.db.read(move |db| edits::pending_in(db, &did, sound));
        let stored = stored.await.unwrap();
        let is_stored = |id| stored.iter().any(|it| it.id() == id);
        assert_eq!(stored.iter().filter_map(|it| it.uri()).count(), 2);
        assert!(stored.iter().filter_map(|it| it.edit.after).all(is_stored));
    }
}
