//! Which channel or role a member means by a name.
//!
//! A name can pass from one to another, and it decides who reads a text. So a name that a pending or lost edit has
//! given means that edit's channel or role. If the view gives it to another, the write is refused. An id is never in doubt.

use std::collections::BTreeMap;

use hearth_client::View;
use hearth_core::page::{Channel, Core, Role};
use hearth_core::{Action, EditId, GroupId, Standing, text};

use super::Writes;
use super::premises::Premises;
use crate::Error;
use crate::members::Member;
use crate::store::groups;
use crate::store::seen_names::{self, SeenName};
use crate::views::{channel_in, role_in};

/// The names in one group, as one write is to read them.
#[derive(Clone, Copy)]
pub(super) struct Names<'a> {
    pub(super) writes: &'a Writes,
    pub(super) member: &'a Member,
    pub(super) group: GroupId,
    pub(super) premises: &'a Premises,
}

impl Names<'_> {
    /// The channel that is meant, given the member's outlook.
    pub(super) async fn channel(&self, core: &Core, name: &str) -> Result<Channel, Error> {
        let found = channel_in(core, name)?.clone();
        if name.parse() == Ok(found.id) {
            return Ok(found);
        }
        // A private channel that has been given the name since has taken the lost one's place.
        let since = found.private.map(|_| found.version.id);
        if self.is_taken(core, false, name, (found.id, since)).await?
            || since.is_none() && self.is_of_unlisted_log(core, name).await?
        {
            return Err(in_doubt("channel", name));
        }
        Ok(found)
    }

    /// The same for a role.
    pub(super) async fn role(&self, core: &Core, name: &str) -> Result<Role, Error> {
        let found = role_in(core, name)?.clone();
        let given = (found.id, Some(found.version.id));
        match name.parse() != Ok(found.id) && self.is_taken(core, true, name, given).await? {
            true => Err(in_doubt("role", name)),
            false => Ok(found),
        }
    }

    /// Whether a pending edit, or a lost one that is dated after `since`, gives a name to another thing than was `found`.
    async fn is_taken(
        &self,
        core: &Core,
        is_role: bool,
        name: &str,
        (found, since): (EditId, Option<EditId>),
    ) -> Result<bool, Error> {
        let (group, mut given) = (self.group, BTreeMap::new());
        let epoch = (self.writes.link.lock().client().view(group)).and_then(View::epoch);
        if let Some(epoch @ 2..) = epoch {
            let lost = (self.writes.db).read(move |db| seen_names::lost(db, group, epoch));
            let counts = |it: &SeenName| it.is_role == is_role && since < Some(it.version.id);
            let lost = lost.await?.into_iter().filter(counts);
            given.extend(lost.map(|it| (it.id, it.name)));
        }
        for (id, action) in self.premises.of(group) {
            let is_new = core.channel(&id).is_none() && core.role(&id).is_none();
            match (action, is_role) {
                (
                    Action::CreateChannel { name } | Action::CreatePrivateChannel { name, .. },
                    false,
                ) if is_new => given.insert(id, name.clone()),
                (Action::RenameChannel { channel, name, .. }, false) => {
                    given.insert(*channel, name.clone())
                }
                (Action::CloseChannel { channel }, false) => given.remove(channel),
                (Action::CreateRole { spec }, true) if is_new => {
                    given.insert(id, spec.name.clone())
                }
                (Action::ChangeRole { role, spec, .. }, true) => {
                    given.insert(*role, spec.name.clone())
                }
                _ => None,
            };
        }
        let is_closed = |id| core.channel(id).is_some_and(|it| it.1.closed.is_some());
        Ok((given.iter()).any(|(id, it)| *id != found && !is_closed(id) && text::same(it, name)))
    }

    /// Whether a name may be that of a private channel which the host has lost, and which no view here has listed.
    /// A paired device may have told of it.
    async fn is_of_unlisted_log(&self, core: &Core, name: &str) -> Result<bool, Error> {
        let (writes, group, did) = (self.writes, self.group, self.member.did);
        if writes.link.lock().host.epoch <= Some(1) {
            return Ok(false);
        }
        let followed = writes.link.lock().followed_logs(group, &did);
        let is_unlisted = |log: &_| core.private_logs(group).all(|it| it.0.log() != *log);
        let logs = Vec::from_iter(followed.channels().filter(is_unlisted));
        if logs.is_empty() {
            return Ok(false);
        }
        writes.driver.save(false).await?;
        let names = writes.db.read(move |db| groups::last_names(db, &did));
        let (names, mut link) = (names.await?, writes.link.lock());
        Ok(logs.into_iter().any(|log| match names.get(&log) {
            Some(it) => text::same(it, name),
            None => (link.seat(log, &did)).is_some_and(|it| it.standing == Some(Standing::Active)),
        }))
    }
}

fn in_doubt(kind: &str, name: &str) -> Error {
    Error::NotFound(format!(
        "\"{name}\" may mean another {kind} than the one that has this name now, by an edit that is in your \
         outbox or that the host has lost; try again later, or give its id from `hearth {kind} list GROUP --json`"
    ))
}
