//! Edits that bring a record: posts and revisions.

use hearth_client::Writing;
use hearth_core::page::Core;
use hearth_core::{
    Action, Attachment, Blob, Content, EditId, GroupId, Invalid, Record, Salt, limits, text,
};
use rusqlite::Connection;

use super::outlook::channel_in;
use super::writing;
use crate::Error;
use crate::api::File;
use crate::home::Home;
use crate::members::Member;
use crate::store::edits::Stored;
use crate::store::groups;
use crate::views::CONFIRM_PATIENCE;

impl Home {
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
}

/// What a member puts in one version of a post.
#[derive(Default)]
pub(super) struct Matter {
    pub(super) text: String,
    pub(super) attachments: Vec<Attachment>,
    pub(super) parts: Vec<Blob>,
    pub(super) uncached: bool,
}

/// An edit, and the parts of its record's attachments.
pub(super) type Composed = (Writing, Vec<Blob>);

impl Matter {
    pub(super) fn new(text: String, files: Vec<File>, uncached: bool) -> Result<Self, Error> {
        let attached = files.into_iter().map(crate::files::attach);
        let (attachments, parts): (Vec<_>, Vec<_>) = attached.collect::<Result<_, _>>()?;
        Attachment::validate(&attachments)?;
        Ok(Self {
            text,
            attachments,
            parts: parts.concat(),
            uncached,
        })
    }

    /// What one of the member's edits holds, unless that was erased.
    pub(super) fn of(db: &Connection, stored: &Stored) -> Result<Option<Self>, Error> {
        let body = stored.record(db)?;
        let parts = stored.parts(db, body.as_ref())?;
        Ok(body.and_then(|body| {
            let Record {
                text, attachments, ..
            } = Record::read(&body.bytes)?;
            Some(Self {
                text,
                attachments,
                parts,
                uncached: body.uncached,
            })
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
    Invalid::within("the post's size in bytes", body.len(), limits::BODY_BYTES)
        .map_err(|large| Error::Invalid(format!("{large}; shorten it, or split it in two")))?;
    Ok(Writing {
        uncached,
        body: Some(body.clone()),
        ..writing(action(Content::of(&body)))
    })
}
