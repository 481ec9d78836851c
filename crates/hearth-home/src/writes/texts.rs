//! Edits that bring a record: posts, revisions, and either of them sent again.

use hearth_client::Writing;
use hearth_core::page::Core;
use hearth_core::{
    Action, Blob, Content, EditId, GroupId, Invalid, PostUri, Reason, Record, Salt, Verdict, limits,
};

use super::outlook::channel_in;
use super::{REFRESH_PATIENCE, writing};
use crate::Error;
use crate::api::{Resend, Written};
use crate::home::Home;
use crate::members::Member;
use crate::store::edits::{self, Fate, Stored};
use crate::store::groups;
use crate::views::{CONFIRM_PATIENCE, text_of};

impl Home {
    /// Sends a rejected edit again, built on what is current now.
    pub(crate) async fn resend(&self, member: &Member, request: Resend) -> Result<Written, Error> {
        let _turn = member.turn.lock().await;
        let stored = self.own_edit(member, request.edit).await?;
        if stored.stands() {
            return Err(Error::Invalid(
                "this edit is saved or still pending; only a rejected one can be sent again".into(),
            ));
        }
        let (group, again) = (stored.group, stored.clone());
        let record = self.db.read(move |db| again.record(db)).await?;
        let uncached = record.as_ref().is_some_and(|record| record.uncached);
        let text = record.and_then(|record| text_of(&record.bytes));
        let text = text.ok_or_else(retracted);
        let needs_approval = matches!(stored.fate, Fate::Decided(Verdict::Rejected(it)) if it.reason == Reason::ApprovalRequired);
        let writing = match stored.edit.action {
            Action::Post {
                channel, parent, ..
            } => {
                let (channel, parent) = match &request.channel {
                    Some(name) => (self.channel_id(member, group, name).await?, None),
                    None => (channel, parent),
                };
                with_record(text?, uncached, |content| Action::Post {
                    channel,
                    content,
                    parent,
                })?
            }
            Action::Revise { post, .. } => {
                let uri = PostUri {
                    owner: member.did,
                    post,
                };
                self.revision(member, group, uri, text?).await?
            }
            Action::Found { profile, .. } => return self.found(member, profile).await,
            Action::CreateInvite { .. } | Action::RevokeKey { .. } => {
                return Err(Error::Invalid(
                    "this kind of edit cannot be sent again; repeat its command instead".into(),
                ));
            }
            Action::Join { .. } if needs_approval => writing(Action::RequestJoin {}),
            action => writing(action),
        };
        let edits = self.submit(member, group, writing).await?;
        self.dismiss(member, request.edit).await?;
        Ok(edits.into())
    }

    /// A post does not wait for the host if its channel is known to be open.
    pub(super) async fn channel_id(
        &self,
        member: &Member,
        group: GroupId,
        name: &str,
    ) -> Result<EditId, Error> {
        if let Some(core) = self.outlook(member, group).await?
            && let Ok(channel) = channel_in(&core, name)
            && channel.closed.is_none()
        {
            return Ok(channel.id);
        }
        match self.current_outlook(member, group, CONFIRM_PATIENCE).await {
            Ok(core) => Ok(channel_in(&core, name)?.id),
            Err(unseen) => {
                let did = member.did;
                self.save(false).await?;
                let last = self
                    .db
                    .read(move |db| groups::last_channels(db, group, &did));
                let core = Core {
                    channels: last.await?,
                    ..Core::default()
                };
                channel_in(&core, name)
                    .map(|channel| channel.id)
                    .map_err(|_| unseen)
            }
        }
    }

    /// A revision replaces the member's pending one, or else the newest version that is known.
    pub(super) async fn revision(
        &self,
        member: &Member,
        group: GroupId,
        uri: PostUri,
        text: String,
    ) -> Result<Writing, Error> {
        let (post, own) = (
            uri.post,
            PostUri {
                owner: member.did,
                ..uri
            },
        );
        let known = self.db.read(move |db| {
            let mut versions = edits::of_post(db, &own)?;
            versions
                .retain(|stored| stored.group == group && stored.edit.action.content().is_some());
            let first = versions
                .first()
                .map(|first| first.record(db))
                .transpose()?
                .flatten();
            let uncached = first.is_some_and(|record| record.uncached);
            Ok((versions, uncached))
        });
        let (versions, uncached) = known.await?;
        // Versions from other devices come in the order of their clocks, which may be wrong.
        let is_last = |stored: &&Stored| {
            let replaces = |other: &Stored| matches!(other.edit.action, Action::Revise { replaces, .. } if replaces == stored.id());
            stored.fate == Fate::Pending
                && !versions
                    .iter()
                    .any(|other| other.stands() && replaces(other))
        };
        let replaces = match versions.iter().rfind(is_last) {
            Some(pending) => pending.id(),
            None => {
                let shown = match self.visit(member, group, REFRESH_PATIENCE).await {
                    Ok(visit) => self.version_of(visit, post).await,
                    Err(_) => None,
                };
                let saved = |stored: &Stored| Some((stored.id(), stored.seq()?));
                let newest = versions.iter().filter_map(saved).chain(shown);
                newest
                    .max_by_key(|(_, seq)| *seq)
                    .map_or(post, |(id, _)| id)
            }
        };
        with_record(text, uncached, |content| Action::Revise {
            post,
            replaces,
            content,
        })
    }
}

/// An edit that pins a new record of `text`.
pub(super) fn with_record(
    text: String,
    uncached: bool,
    action: impl FnOnce(Content) -> Action,
) -> Result<Writing, Error> {
    with_body(&Record::post(text, Salt(rand::random())), uncached, action)
}

/// An edit that pins `record`.
pub(super) fn with_body(
    record: &Record,
    uncached: bool,
    action: impl FnOnce(Content) -> Action,
) -> Result<Writing, Error> {
    let body = Blob::of(record);
    Invalid::within("the post's size in bytes", body.len(), limits::BODY_BYTES)
        .map_err(|large| Error::Invalid(format!("{large}; shorten it, or split it in two")))?;
    Ok(Writing {
        uncached,
        body: Some(body.clone()),
        ..writing(action(Content::of(&body)))
    })
}

fn retracted() -> Error {
    Error::NotFound("the post is retracted, so its text is gone; write a new one".into())
}
