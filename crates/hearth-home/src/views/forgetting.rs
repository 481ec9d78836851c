//! Ending a member's interest in a group.
//!
//! A group that they never joined is dropped whole. One that they were in is no longer followed or
//! listed, but their seat stays, since a revocation and `retract-all` must still reach it.

use std::collections::{BTreeMap, HashSet};

use hearth_client::View;
use hearth_core::wire::ProblemCode;
use hearth_core::{Did, EditId, GroupId};

use super::CONFIRM_PATIENCE;
use super::Views;
use crate::Error;
use crate::api::Groups;
use crate::link::{Link, Note};
use crate::members::Member;
use crate::store::edits;
use crate::store::forgotten::{self, NO_SUCH_GROUP};

impl Views {
    pub(crate) async fn forget_group(&self, member: &Member, group: &str) -> Result<Groups, Error> {
        let (group, did) = (self.group_named(member, group).await?, member.did);
        self.visit(member, group, CONFIRM_PATIENCE).await?;
        let _turn = self.intake.turn(member).await;
        let pending = self.db.read(move |db| edits::pending_in(db, &did, group));
        let pending = pending.await?;
        let (seat, is_unknown) = {
            let mut link = self.link.lock();
            let problem = link.followed(group).and_then(|it| it.problem.as_ref());
            let is_unknown = problem.is_some_and(|it| it.error == ProblemCode::NotFound);
            (
                link.seat(group, &did).copied().unwrap_or_default(),
                is_unknown,
            )
        };
        if seat.standing.is_some() && !seat.is_past() {
            return Err(Error::Invalid(
                "you are in this group, or have asked to be; run `hearth leave` first".into(),
            ));
        }
        let is_founding = pending.iter().any(|it| it.id().founded_group() == group);
        if is_founding || !(pending.is_empty() || is_unknown && !seat.is_past()) {
            return Err(Error::Invalid(
                "your edits to this group may yet be saved; try again when they have verdicts"
                    .into(),
            ));
        }
        match seat.is_past() {
            true => self.set_forgotten(group, did, true).await?,
            false => self.link.lock().drop_group(group, did),
        }
        self.driver.save(false).await?;
        self.list_groups(member).await
    }

    /// Stops following a group for a former member, or begins again.
    pub(super) async fn set_forgotten(
        &self,
        group: GroupId,
        did: Did,
        on: bool,
    ) -> Result<(), Error> {
        (self
            .db
            .write_urgently(move |db| forgotten::set(db, group, &did, on)))
        .await?;
        let mut link = self.link.lock();
        if let Some(core) = link.view_for(group, &did).and_then(View::core) {
            let name = core.profile.name.clone();
            link.note(Note::LastName(group, did, name));
        }
        link.keep_seat(group, did).forgotten = on;
        link.follow(group, None);
        Ok(())
    }

    /// Drops the groups that another of the member's devices has dropped, with these edits. A group
    /// stays if this device has seen it, or has other edits for it.
    pub(crate) async fn forget_likewise(
        &self,
        member: &Member,
        dropped: Vec<(GroupId, EditId)>,
    ) -> Result<(), Error> {
        let (did, mut groups) = (member.did, BTreeMap::<_, HashSet<_>>::new());
        for (group, id) in dropped {
            groups.entry(group).or_default().insert(id);
        }
        for (group, ids) in groups {
            let _turn = self.intake.turn(member).await;
            let is_unseen = {
                let mut link = self.link.lock();
                link.seat(group, &did)
                    .is_some_and(|it| it.standing.is_none())
                    && link.view_for(group, &did).is_none()
            };
            let pending = self.db.read(move |db| edits::pending_in(db, &did, group));
            if is_unseen && pending.await?.iter().all(|it| ids.contains(&it.id())) {
                self.link.lock().drop_group(group, did);
                self.driver.save(false).await?;
            }
        }
        Ok(())
    }
}

impl Link {
    /// Whether a former member has forgotten a group.
    pub(crate) fn has_forgotten(&mut self, group: GroupId, member: &Did) -> bool {
        self.seat(group, member).is_some_and(|it| it.is_forgotten())
    }

    fn drop_group(&mut self, group: GroupId, member: Did) {
        self.note(Note::NoSuchGroup(group, member, NO_SUCH_GROUP.into()));
        self.drop_seat(group, member);
    }
}
