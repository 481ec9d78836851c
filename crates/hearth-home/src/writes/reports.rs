//! Reporting a post, and giving the reason for a ban, a removal or a timeout.

use hearth_client::View;
use hearth_core::{Action, EditId, GroupId, Invalid, PostUri, Standing, Within, text};

use super::Writes;
use super::texts::{Composed, Matter};
use crate::Error;
use crate::api::Change;
use crate::members::Member;
use crate::store::edits::{self, Fate, Stored};
use crate::views::CONFIRM_PATIENCE;
use crate::views::reports::Accusation;

/// Characters in a report's reason, at most.
pub(crate) const REASON_LETTERS: usize = 500;

impl Change {
    /// The reason that it comes with, unless that is blank.
    pub(super) fn reason(&self) -> Result<Option<String>, Error> {
        let (reason, is_measure) = match self {
            Self::Remove { reason, .. } | Self::BanAndHide { reason, .. } => (reason, true),
            Self::Ban { reason, on, .. } => (reason, *on),
            Self::Timeout {
                reason, lasts_ms, ..
            } => (reason, *lasts_ms > 0),
            _ => return Ok(None),
        };
        match reason
            .as_deref()
            .map(str::trim)
            .filter(|it| !text::is_blank(it))
        {
            Some(_) if !is_measure => Err(Error::Invalid(
                "the lifting of a ban or a timeout takes no reason".into(),
            )),
            reason => Ok(reason.map(Into::into)),
        }
    }
}

impl Writes {
    /// The report that an action abandons, if that may be its group's first. Only a report founds their log, so it is
    /// sent all the same. It must be retracted too, which erases its text.
    pub(super) async fn first_report(
        &self,
        member: &Member,
        log: GroupId,
        action: &Action,
    ) -> Result<Option<EditId>, Error> {
        let &Action::Abandon { edit } = action else {
            return Ok(None);
        };
        let own = self.db.read(move |db| edits::get(db, edit)).await?;
        let own = own.filter(|it| (it.group, it.author) == (log, member.did) && it.seq().is_none());
        let mut link = self.link.lock();
        let group = link.group_around(log);
        let is_report = |it: Stored| {
            it.edit.action.posts_to() == Some(Within::reports(group).channel)
                && (it.fate == Fate::Pending || it.is_stranded())
        };
        let core = link.view_for(group, &member.did).and_then(View::core);
        let is_founded = core.is_some_and(|it| it.has_reports);
        Ok((own.is_some_and(is_report) && !is_founded).then_some(edit))
    }

    /// The report of a post in `log`, and the log that it goes to.
    pub(super) async fn report(
        &self,
        member: &Member,
        (log, post): (GroupId, PostUri),
        reason: String,
    ) -> Result<(GroupId, Composed), Error> {
        Invalid::within("a reason's length", reason.chars().count(), REASON_LETTERS)?;
        if text::is_blank(&reason) {
            return Err(Error::Invalid("Say what is wrong with the post.".into()));
        }
        let group = self.link.lock().group_around(log);
        let known = || self.link.lock().seat(group, &member.did)?.standing;
        // If this server cannot find out where they stand, the host decides.
        let is_sure = known().is_some()
            || (self.views.visit(member, group, CONFIRM_PATIENCE).await)
                .is_ok_and(|it| it.confirmed);
        let standing = known();
        if is_sure && standing != Some(Standing::Active) {
            let why = match standing {
                Some(Standing::Banned) => {
                    "You are banned from this group, and cannot report its posts."
                }
                _ => "Only the members of this group can report its posts.",
            };
            return Err(Error::Forbidden(why.into()));
        }
        let (within, parent) = (Within::reports(group), None);
        let matter = Matter::new(
            Accusation { log, post, reason }.to_string(),
            Vec::new(),
            false,
        )?;
        let channel = within.channel;
        Ok((
            within.log(),
            matter.pinned(|content| Action::Post {
                channel,
                content,
                parent,
            })?,
        ))
    }
}
