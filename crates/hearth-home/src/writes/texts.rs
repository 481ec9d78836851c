//! Edits that bring a record: posts and revisions.

use std::time::Duration;

use hearth_client::{View, Writing};
use hearth_core::page::Core;
use hearth_core::wire::ProblemCode;
use hearth_core::wire::call::{Body, GetGroup};
use hearth_core::{Action, Attachment, Blob, Content, EditId, GroupId, Record, Salt, limits, text};
use rusqlite::Connection;
use tokio::time::Instant;

use super::Writes;
use super::meaning::Names;
use super::writing;
use crate::Error;
use crate::api::File;
use crate::connection::patience;
use crate::link::Link;
use crate::members::Member;
use crate::store::edits::Stored;
use crate::store::{groups, records};
use crate::views::{CONFIRM_PATIENCE, channel_in};

/// How often a post that waits for its view sees whether the host has proved to be out of reach.
const LOOK_PERIOD: Duration = Duration::from_millis(50);

impl Writes {
    /// The log that a post to a channel goes to, and the channel's id. If that is known to be open, a post waits only for a view that is about to be fresh.
    pub(super) async fn channel_id(
        &self,
        names: Names<'_>,
        name: &str,
    ) -> Result<(GroupId, EditId), Error> {
        let core = self.core_with(names.member, names.group, name).await?;
        let found = names.channel(&core, name).await?;
        let log = found.private_log(names.group).unwrap_or(names.group);
        Ok((log, found.id))
    }

    /// The outlook in which to look up a channel.
    async fn core_with(&self, member: &Member, group: GroupId, name: &str) -> Result<Core, Error> {
        let mut is_doubtful = false;
        if name.parse::<EditId>().is_err() {
            let before = self.link.lock().resting_at(group);
            self.let_view_catch_up(member, group).await;
            // A group that is set aside moves only by fetching its core, which is then as new as the host's word.
            let mut link = self.link.lock();
            is_doubtful = before.is_some()
                && !(link.client().is_aside(group) && link.resting_at(group) > before);
        }
        if let Some(core) = self.views.outlook(member, group).await?
            && let Ok(channel) = channel_in(&core, name)
            && channel.closed.is_none()
            && !(is_doubtful && self.has_lost_name(member, group, name, channel.id).await)
        {
            return Ok(core);
        }
        match self
            .views
            .current_outlook(member, group, CONFIRM_PATIENCE)
            .await
        {
            Ok(core) => Ok(core),
            Err(unseen) => {
                let did = member.did;
                self.driver.save(false).await?;
                let last = self
                    .db
                    .read(move |db| groups::last_channels(db, group, &did));
                let core = Core {
                    channels: last.await?,
                    ..Core::default()
                };
                channel_in(&core, name).map_err(|_| unseen)?;
                Ok(core)
            }
        }
    }

    /// Whether the host says that a channel no longer has this name, which a view that rests may not have heard.
    async fn has_lost_name(
        &self,
        member: &Member,
        group: GroupId,
        name: &str,
        channel: EditId,
    ) -> bool {
        let now = self
            .link
            .call_within(CONFIRM_PATIENCE, &member.device, GetGroup { group });
        now.await
            .is_ok_and(|now| !channel_in(&now.core, name).is_ok_and(|it| it.id == channel))
    }

    /// Waits for a stale view while the host may be in reach, since a name in it may have passed to
    /// another channel. After one wait in vain, a member's posts go on as if there were no host.
    async fn let_view_catch_up(&self, member: &Member, group: GroupId) {
        let is_settled = |link: &mut Link| {
            let is_hopeless = link.followed(group).is_none_or(|it| {
                let refused = it.problem.as_ref().map(|problem| problem.error);
                it.was_awaited || refused.is_some_and(|it| it != ProblemCode::Unavailable)
            });
            let is_settled = is_hopeless
                || link.has_failed_to_connect()
                || link.client().status(group).is_none_or(|it| it.fresh)
                || link.client().is_summarised(group) && !link.awaits_admission(group, &member.did)
                || link.client().view(group).and_then(View::core).is_none();
            is_settled.then_some(())
        };
        let deadline = patience::capped(Instant::now() + CONFIRM_PATIENCE);
        loop {
            self.link.lock().client().prepare_write(group);
            let look = self.link.until(Instant::now() + LOOK_PERIOD, is_settled);
            if look.await.is_some() {
                return;
            } else if Instant::now() >= deadline {
                break;
            }
        }
        if let Some(followed) = self.link.lock().followed(group) {
            followed.was_awaited = true;
        }
    }
}

impl Link {
    /// The number of a group's view, if that may lack what the host would tell on asking.
    fn resting_at(&mut self, group: GroupId) -> Option<hearth_core::Seq> {
        let is_resting = self.client().is_resting(group) && !self.followed(group)?.was_awaited;
        self.client()
            .view(group)
            .filter(|_| is_resting)
            .map(View::seq)
    }
}

/// What a member puts in one version of a post.
#[derive(Default)]
pub(super) struct Matter {
    pub(super) text: String,
    pub(super) attachments: Vec<Attachment>,
    pub(super) parts: Vec<Blob>,
    pub(super) uncached: bool,
    pub(super) bot: bool,
}

/// An edit, and the parts of its record's attachments.
pub(super) type Composed = (Writing, Vec<Blob>);

impl Matter {
    pub(super) fn new(text: String, files: Vec<File>, uncached: bool) -> Result<Self, Error> {
        let attached = files.into_iter().map(super::files::attach);
        let (attachments, parts): (Vec<_>, Vec<_>) = attached.collect::<Result<_, _>>()?;
        Attachment::validate(&attachments)?;
        Ok(Self {
            text,
            attachments,
            parts: parts.concat(),
            uncached,
            bot: false,
        })
    }

    /// What one of the member's edits holds, unless that was erased.
    pub(super) fn of(db: &Connection, stored: &Stored) -> Result<Option<Self>, Error> {
        let body = stored.record(db)?;
        body.map_or(Ok(None), |body| Self::of_record(db, stored.group, &body))
    }

    /// What a record holds, with those of its parts that are here.
    pub(super) fn of_record(
        db: &Connection,
        group: GroupId,
        body: &Body,
    ) -> Result<Option<Self>, Error> {
        let parts = records::parts(db, group, body)?;
        Ok(Record::read(&body.bytes).map(|record| Self {
            text: record.text,
            attachments: record.attachments,
            parts,
            uncached: body.uncached,
            bot: record.bot,
        }))
    }

    /// An edit that pins a new record of this.
    pub(super) fn pinned(self, action: impl FnOnce(Content) -> Action) -> Result<Composed, Error> {
        if text::is_blank(&self.text) && self.attachments.is_empty() {
            return Err(Error::Invalid(
                "the post is empty; give it some text or a file, or retract one that you regret"
                    .into(),
            ));
        }
        let record = Record {
            attachments: self.attachments,
            uncacheable: self.uncached,
            bot: self.bot,
            ..Record::post(self.text, Salt(rand::random()))
        };
        Ok((with_body(&record, self.uncached, action)?, self.parts))
    }
}

/// An edit that pins `record`.
pub(super) fn with_body(
    record: &Record,
    uncached: bool,
    action: impl FnOnce(Content) -> Action,
) -> Result<Writing, Error> {
    let body = Blob::of(record);
    if let Some(over_bytes @ 1..) = body.len().checked_sub(limits::BODY_BYTES) {
        let fits = record.text.len().saturating_sub(over_bytes);
        let over = record
            .text
            .char_indices()
            .filter(|(at, it)| at + it.len_utf8() > fits)
            .count();
        return Err(Error::Invalid(format!(
            "This post is too long, so shorten it by {over} of its characters or split it in two. It is past \
             the limit of {} bytes.",
            limits::BODY_BYTES
        )));
    }
    Ok(Writing {
        uncached,
        body: Some(body.clone()),
        ..writing(action(Content::of(&body)))
    })
}
