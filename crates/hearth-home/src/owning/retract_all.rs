//! Retracting everything that a member posted.
//!
//! This server knows the posts that were made on it. Those from other devices, lost ones included,
//! are found in the groups' logs.

use hearth_core::{Action, PostUri};

use super::search::Traces;
use crate::Error;
use crate::api::{Outbox, RetractAll, Retracting};
use crate::home::Home;
use crate::link::Note;
use crate::members::Member;
use crate::store::edits::{self, Fate};
use crate::writes::writing;

impl Home {
    pub(crate) async fn retract_all(
        &self,
        member: &Member,
        request: RetractAll,
    ) -> Result<Retracting, Error> {
        let did = member.did;
        let groups = match request.group {
            Some(name) => vec![self.group_named(member, &name).await?],
            None => self
                .link
                .lock()
                .memberships(&did)
                .iter()
                .map(|it| it.group)
                .collect(),
        };
        let (mut found, mut unsearched) = (Vec::new(), Vec::new());
        for group in groups {
            let mut traces = Traces::default();
            if self
                .search(member, group, false, &mut traces)
                .await
                .is_err()
            {
                unsearched.push(group);
            }
            found.push((group, traces));
        }

        let _turn = member.turn.lock().await;
        let own = self
            .db
            .read(move |db| edits::newest(db, &did, None, None))
            .await?;
        let (mut prepared, mut under_way) = (Vec::new(), Vec::new());
        for (group, mut traces) in found {
            for stored in own.iter().filter(|stored| stored.group == group) {
                match stored.edit.action {
                    Action::Post { .. } if stored.stands() => _ = traces.posts.insert(stored.id()),
                    // A rejected post is in no group, so only its record is to be erased.
                    Action::Post { .. } => {
                        let uri = PostUri {
                            owner: did,
                            post: stored.id(),
                        };
                        self.link.lock().note(Note::Retracted(group, uri));
                    }
                    Action::Retract { post } if !stored.is_disowned() => {
                        traces.retracted.insert(post);
                        under_way.extend((stored.fate == Fate::Pending).then(|| stored.clone()));
                    }
                    _ => {}
                }
            }
            for &post in &traces.retracted {
                self.link
                    .lock()
                    .note(Note::Retracted(group, PostUri { owner: did, post }));
            }
            for &post in traces.posts.difference(&traces.retracted) {
                let retraction = writing(Action::Retract { post });
                prepared.push(self.prepare(&member.device, Some(group), retraction)?);
            }
        }
        self.save(false).await?;
        let mut edits = self.states(&under_way).edits;
        edits.extend(self.accept(prepared).await?);
        Ok(Retracting { edits, unsearched })
    }

    /// The retractions that a revoked device signed, and that no other has signed since.
    pub(crate) async fn disowned_retractions(&self, member: &Member) -> Result<Outbox, Error> {
        let did = member.did;
        Ok(self.states(
            &self
                .db
                .read(move |db| edits::disowned_retractions(db, &did))
                .await?,
        ))
    }

    /// Signs those again if `sign`, and else stops offering them. They may be a thief's.
    pub(crate) async fn decide_retractions(
        &self,
        member: &Member,
        sign: bool,
    ) -> Result<Outbox, Error> {
        let (did, _turn) = (member.did, member.turn.lock().await);
        if !sign {
            self.db
                .write(move |db| edits::dismiss_retractions(db, &did))
                .await?;
        }
        let offered = self
            .db
            .read(move |db| edits::disowned_retractions(db, &did))
            .await?;
        let again = offered
            .into_iter()
            .map(|it| self.prepare(&member.device, Some(it.group), writing(it.edit.action)));
        let edits = self.accept(again.collect::<Result<_, _>>()?).await?;
        Ok(Outbox { edits })
    }
}
