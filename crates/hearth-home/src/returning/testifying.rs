//! What the host makes of the edits that a [witness](super::witnessing) carries back.
//!
//! A witness reports to a seal only once the host has answered those edits, so they are in force when it goes.

use std::collections::HashMap;

use hearth_client::Event;
use hearth_core::{Answer, EditId, GroupId, Reason, Wait};
use tokio::time::Instant;

use super::PATIENCE;
use crate::Error;
use crate::connection::Link;
use crate::home::Home;

/// The edits that were carried in this epoch, by group.
#[derive(Default)]
pub(crate) struct Carried(HashMap<GroupId, HashMap<EditId, Heard>>);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Heard {
    Nothing,
    Answered,
    /// Its key is revoked, and its proof did not count.
    Disowned,
    /// The same, and this server has hidden its post.
    Replaced,
}

impl Carried {
    pub(super) fn expect(&mut self, group: GroupId, id: EditId) {
        let edits = self.0.entry(group).or_default();
        edits.entry(id).or_insert(Heard::Nothing);
    }

    /// An edit is no longer carried, as when someone else has brought it back.
    pub(super) fn expect_nothing(&mut self, group: GroupId, id: EditId) {
        self.raise(group, id, Heard::Answered);
    }

    pub(crate) fn hear(&mut self, event: &Event) {
        match event {
            _ if self.0.is_empty() => {}
            Event::Answers { group, answers, .. } => {
                for &(id, answer) in answers {
                    let heard = match answer {
                        Answer::Rejected(it) if it.reason == Reason::KeyRevoked => Heard::Disowned,
                        Answer::Retry(it) if matches!(it.why, Wait::Busy | Wait::NoMajority) => {
                            Heard::Nothing
                        }
                        _ => Heard::Answered,
                    };
                    self.raise(*group, id, heard);
                }
            }
            Event::Refused { group, edits, .. } => {
                edits
                    .iter()
                    .for_each(|&id| self.raise(*group, id, Heard::Answered));
            }
            _ => {}
        }
    }

    fn raise(&mut self, group: GroupId, id: EditId, heard: Heard) {
        if let Some(known) = self.0.get_mut(&group).and_then(|it| it.get_mut(&id)) {
            *known = heard.max(*known);
        }
    }

    fn of(&self, group: GroupId, id: EditId) -> Option<Heard> {
        self.0.get(&group)?.get(&id).copied()
    }

    fn is_answered(&self, group: GroupId) -> bool {
        let mut all = self.0.get(&group).into_iter().flat_map(HashMap::values);
        all.all(|it| *it != Heard::Nothing)
    }
}

impl Home {
    /// Carries what can return now, and says whether the host has answered all of that.
    pub(super) async fn testify(&self, group: GroupId, epoch: u32) -> Result<bool, Error> {
        let is_answered = |link: &mut Link| link.returns.carried.is_answered(group).then_some(());
        self.carry_lost(group, epoch).await?;
        if self.link.lock().returns.carried.0.contains_key(&group) {
            if (self.until(Instant::now() + PATIENCE, is_answered).await).is_none() {
                return Ok(false);
            }
            // This acts on those answers.
            self.carry_lost(group, epoch).await?;
        }
        Ok(true)
    }

    /// Hides a post whose retraction the host cannot tell from a thief's, if the group's owner lives here.
    /// This server saw it saved, and a hiding erases nothing. Says whether that is done.
    pub(super) async fn hide_in_place_of(
        &self,
        group: GroupId,
        retraction: EditId,
        post: EditId,
    ) -> Result<bool, Error> {
        let heard = || self.link.lock().returns.carried.of(group, retraction);
        if heard() < Some(Heard::Disowned) {
            return Ok(false);
        }
        let Some(owner) = self.link.lock().resident_owner(group) else {
            return Ok(false);
        };
        let owner = self.member(Some(owner.as_str())).await?;
        let _turn = self.turn(&owner).await;
        if heard() == Some(Heard::Disowned) {
            self.hide_instead(&owner, group, post).await?;
            let carried = &mut self.link.lock().returns.carried;
            carried.raise(group, retraction, Heard::Replaced);
        }
        Ok(true)
    }
}
