//! Which group a member means by a name.
//!
//! Other people choose groups' names, and can change them. So a name that fits two groups picks
//! neither, however each is spelt. A group that the member can no longer see still has the name
//! that they saw last.

use std::collections::HashMap;

use hearth_core::page::{Channel, Core};
use hearth_core::text::same;
use hearth_core::wire::ProblemCode;
use hearth_core::{GroupId, Standing};

use super::CONFIRM_PATIENCE;
use super::Views;
use crate::Error;
use crate::api::GroupSummary;
use crate::link::Note;
use crate::members::Member;
use hearth_core::ChannelNo;

/// The standings of someone who may have posts in a group.
const EVER_IN: [Standing; 4] = [
    Standing::Active,
    Standing::Left,
    Standing::Removed,
    Standing::Banned,
];

/// The channel that a member means by an id or a name.
pub(crate) fn channel_in<'a>(core: &'a Core, text: &str) -> Result<&'a Channel, Error> {
    let by_id = text.parse().ok().and_then(|id| core.channel(&id));
    let found = by_id.or_else(|| core.channel_named(text));
    if let (None, Some((_, found))) = (by_id, found) {
        let open = core.channels.iter().filter(|it| it.closed.is_none());
        only_one("channel", &found.name, open.map(|it| &it.name))?;
    }
    found.map(|(_, channel)| channel).ok_or_else(|| {
        Error::NotFound(format!(
            "the group has no channel called \"{text}\"; see `hearth channel list GROUP`"
        ))
    })
}

/// Refuses a name that several have, as they can after a loss.
pub(crate) fn only_one<'a>(
    kind: &str,
    name: &str,
    all: impl Iterator<Item = &'a String>,
) -> Result<(), Error> {
    match all.filter(|it| *it == name).count() {
        ..=1 => Ok(()),
        _ => Err(Error::Invalid(format!(
            "more than one {kind} is called \"{name}\"; give its id, from `hearth {kind} list GROUP --json`"
        ))),
    }
}

impl Views {
    /// The group that a member means by an id, or by the name of one of their groups.
    pub(crate) async fn group_named(&self, member: &Member, text: &str) -> Result<GroupId, Error> {
        self.only_group(member, text, &[Standing::Active]).await
    }

    /// The same, for an edit. The member may mean a group that they are out of: to take posts back,
    /// or because they have not heard.
    pub(crate) async fn group_to_change(
        &self,
        member: &Member,
        text: &str,
    ) -> Result<GroupId, Error> {
        self.only_group(member, text, &EVER_IN).await
    }

    /// A group whose name is unknown might be the one meant, if the member has a `rival` standing.
    async fn only_group(
        &self,
        member: &Member,
        text: &str,
        rival: &[Standing],
    ) -> Result<GroupId, Error> {
        if let Ok(id) = text.parse() {
            return Ok(id);
        }
        // A group that waits for something after a loss does not say where its member stands.
        let is_awaiting = |group| self.link.lock().awaits((group, member.did)).is_some();
        let is_rival = |it: &GroupSummary| {
            it.name.is_none()
                && (it.standing).map_or_else(|| is_awaiting(it.group), |it| rival.contains(&it))
        };
        let mut groups = self.named_groups(member).await?;
        let unseen = (groups.iter())
            .filter(|it| is_rival(it) && !self.link.lock().has_forgotten(it.group, &member.did));
        let visits = unseen.map(|it| self.visit(member, it.group, CONFIRM_PATIENCE));
        if !futures_util::future::join_all(visits).await.is_empty() {
            groups = self.named_groups(member).await?;
        }
        let fits = |it: &&GroupSummary| it.name.as_ref().is_some_and(|name| same(name, text));
        let fitting = Vec::from_iter(groups.iter().filter(fits).map(|it| it.group.to_string()));
        let unknown = (groups.iter()).find(|it| is_rival(it) && !self.is_gone(it.group));
        match (&fitting[..], unknown) {
            ([only], None) => Ok(only.parse()?),
            ([], None) => Err(Error::NotFound(format!(
                "\"{text}\" is neither a group's id (32 letters and digits) nor the name of one of \
                 your groups; see `hearth group list`"
            ))),
            ([] | [_], Some(GroupSummary { group, .. })) => Err(Error::Invalid(format!(
                "this server does not know what your group {group} is called, so \"{text}\" may \
                 mean that one; use an id from `hearth group list`"
            ))),
            _ => Err(Error::Invalid(format!(
                "several of your groups are called \"{text}\" ({}); use an id from `hearth group list`",
                fitting.join(", ")
            ))),
        }
    }

    /// A member's groups, each with the name that they see, or saw last.
    async fn named_groups(&self, member: &Member) -> Result<Vec<GroupSummary>, Error> {
        let mut groups = self.groups(member).await?.groups;
        // The view that had a name may have gone only just now.
        if groups.iter().any(|it| it.name.is_none()) {
            self.driver.save(false).await.ok();
        }
        self.recall_names(member, &mut groups).await?;
        Ok(groups)
    }

    /// Gives each group that has no name the one that the member saw last, or else gave it, and notes the others'.
    pub(crate) async fn recall_names(
        &self,
        member: &Member,
        groups: &mut [GroupSummary],
    ) -> Result<(), Error> {
        let did = member.did;
        let last = (self.db).read(move |db| crate::store::groups::last_names(db, &did));
        let mut last: HashMap<_, _> = last.await?;
        for GroupSummary { group, name, .. } in groups {
            let last = last.remove(group);
            match name {
                None if last.is_some() => *name = last,
                None => *name = (self.outlook(member, *group).await?).map(|it| it.profile.name),
                Some(name) if Some(&*name) != last.as_ref() => {
                    (self.link.lock()).note(Note::LastName(*group, did, name.clone()));
                }
                Some(_) => {}
            }
        }
        Ok(())
    }

    /// Whether the host says that it has no such group.
    fn is_gone(&self, group: GroupId) -> bool {
        let mut link = self.link.lock();
        let problem = link.followed(group).and_then(|it| it.problem.as_ref());
        problem.is_some_and(|it| it.error == ProblemCode::NotFound)
    }
}

/// The channel for addresses, if a group has one.
pub(crate) const CARD_CHANNEL: &str = "peers";

/// Where a group's addresses are published: in `peers`, or else in its first open channel.
pub(crate) fn card_channel(core: &Core) -> Option<(ChannelNo, &Channel)> {
    let open = || {
        (0..)
            .zip(&core.channels)
            .filter(|(_, it)| it.closed.is_none() && it.private.is_none())
    };
    open()
        .find(|(_, it)| hearth_core::text::same(&it.name, CARD_CHANNEL))
        .or_else(|| open().next())
}
