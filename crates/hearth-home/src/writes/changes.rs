//! From what a member asks, in names, to the edit that says it, in ids.
//!
//! No rule is checked here: whether the member may do it is for the group to decide.

use std::time::Duration;

use hearth_client::Writing;
use hearth_core::page::Core;
use hearth_core::{
    Action, Blob, Content, EditId, GroupId, Invalid, PostUri, Profile, Record, RoleSpec, Salt,
    limits,
};

use super::invite::InviteCode;
use super::outlook::{channel_in, role_in};
use super::writing;
use crate::Error;
use crate::api::{Change, Resend, Write, Written};
use crate::home::{Home, now_us};
use crate::keys::Seed;
use crate::members::Member;
use crate::store::edits::{self, Fate, Stored};
use crate::views::{CONFIRM_PATIENCE, text_of};

/// How long a change waits to learn the newest version of what it replaces.
const REFRESH_PATIENCE: Duration = Duration::from_secs(1);
/// The channel that every new group has.
const FIRST_CHANNEL: &str = "general";

impl Home {
    pub(crate) async fn write(&self, member: &Member, request: Write) -> Result<Written, Error> {
        let _turn = member.turn.lock().await;
        let Write { group, change } = request;
        let (mut secret, mut invitation) = (None, None);
        let group = match (&change, group) {
            (Change::Found { profile }, _) => return self.found(member, profile.clone()).await,
            (Change::Join {}, Some(text)) if let Some(code) = InviteCode::parse(&text) => {
                invitation = Some(code.invitation(&member.did));
                code.group
            }
            (_, Some(text)) => self.group_named(member, &text).await?,
            (_, None) => self.group_meant(member, &change).await?,
        };
        let writing = match change {
            Change::Post {
                channel,
                text,
                parent,
                uncached,
            } => {
                let channel = self.channel_id(member, group, &channel).await?;
                let parent = parent.map(|parent| parent.post);
                with_record(text, uncached, |content| Action::Post {
                    channel,
                    content,
                    parent,
                })?
            }
            Change::Revise { post, text } => self.revision(member, group, post, text).await?,
            Change::Join {} => writing(Action::Join { invitation }),
            Change::CreateInvite { uses, lasts_ms } => {
                let key = secret.insert(Seed::random()).key().public();
                writing(Action::CreateInvite {
                    key,
                    uses,
                    expires: from_now(lasts_ms),
                })
            }
            change => writing(self.action(member, group, change).await?),
        };
        let joins = matches!(writing.action, Action::Join { .. });
        let mut prepared = vec![self.prepare(&member.device, Some(group), writing)?];
        if joins {
            prepared.extend(self.revocations_for(member, group).await?);
        }
        let mut edits = self.accept(prepared).await?;
        edits.truncate(1);
        let invite = edits[0].id;
        let code = secret.map(|secret| {
            InviteCode {
                group,
                invite,
                secret,
            }
            .to_string()
        });
        Ok(Written { edits, code })
    }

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
            action => writing(action),
        };
        let prepared = self.prepare(&member.device, Some(group), writing)?;
        Ok(Written {
            edits: self.accept(vec![prepared]).await?,
            code: None,
        })
    }

    async fn found(&self, member: &Member, profile: Profile) -> Result<Written, Error> {
        let deadline = tokio::time::Instant::now() + REFRESH_PATIENCE;
        let host = self
            .until(deadline, |link| link.host_key())
            .await
            .ok_or_else(|| {
                Error::Unavailable(
                "a new group must name its host's key, and this personal server has never reached \
                 its host; let it connect once, or start it with --host-key".into(),
            )
            })?;
        let founding = self.prepare(
            &member.device,
            None,
            writing(Action::Found { host, profile }),
        )?;
        let (group, name) = (founding.stored.group, FIRST_CHANNEL.into());
        let channel = self.prepare(
            &member.device,
            Some(group),
            writing(Action::CreateChannel { name }),
        )?;
        let mut prepared = vec![founding, channel];
        prepared.extend(self.revocations_for(member, group).await?);
        let mut edits = self.accept(prepared).await?;
        edits.truncate(2);
        Ok(Written { edits, code: None })
    }

    /// The group of the post or edit that a change names.
    async fn group_meant(&self, member: &Member, change: &Change) -> Result<GroupId, Error> {
        match change {
            Change::Pin { post, .. }
            | Change::MovePin { post, .. }
            | Change::Unpin { post, .. }
            | Change::Hide { post, .. }
            | Change::Revise { post, .. }
            | Change::React { post, .. }
            | Change::Retract { post } => self.group_of(member, *post).await,
            Change::Abandon { edit } => Ok(self.own_edit(member, *edit).await?.group),
            _ => Err(Error::Invalid("this change needs a group; name one".into())),
        }
    }

    /// The action for a change that brings no record and no secret.
    async fn action(
        &self,
        member: &Member,
        group: GroupId,
        change: Change,
    ) -> Result<Action, Error> {
        let core = || self.current_outlook(member, group, REFRESH_PATIENCE);
        let id = |uri: PostUri| uri.post;
        Ok(match change {
            Change::SetProfile {
                name,
                about,
                public,
                open,
            } => {
                let Core {
                    profile: old,
                    profile_version,
                    ..
                } = core().await?;
                let profile = Profile {
                    name: name.unwrap_or(old.name),
                    about: about.unwrap_or(old.about),
                    public: public.unwrap_or(old.public),
                    open: open.unwrap_or(old.open),
                };
                let replaces = profile_version
                    .expect("an outlook is of a founded group")
                    .id;
                Action::SetProfile { replaces, profile }
            }
            Change::RenameChannel { channel, name } => {
                let core = core().await?;
                let old = channel_in(&core, &channel)?;
                Action::RenameChannel {
                    channel: old.id,
                    replaces: old.version.id,
                    name,
                }
            }
            Change::CloseChannel { channel } => Action::CloseChannel {
                channel: channel_in(&core().await?, &channel)?.id,
            },
            Change::ChangeRole {
                role,
                name,
                rank,
                permissions,
            } => {
                let old = role_in(&core().await?, &role)?.clone();
                let spec = RoleSpec {
                    name: name.unwrap_or(old.spec.name),
                    rank: rank.unwrap_or(old.spec.rank),
                    permissions: permissions.unwrap_or(old.spec.permissions),
                };
                Action::ChangeRole {
                    role: old.id,
                    replaces: old.version.id,
                    spec,
                }
            }
            Change::AssignRole { role, member, on } => Action::AssignRole {
                role: role_in(&core().await?, &role)?.id,
                member,
                on,
            },
            Change::RevokeInvite { invite } => {
                let coded = InviteCode::parse(&invite).map(|code| code.invite);
                Action::RevokeInvite {
                    invite: coded.map_or_else(|| invite.parse(), Ok)?,
                }
            }
            Change::Timeout { member, lasts_ms } => {
                let until = if lasts_ms == 0 { 0 } else { from_now(lasts_ms) };
                Action::Timeout { member, until }
            }
            Change::HandOver { member } => Action::HandOver { member },
            Change::Leave {} => Action::Leave {},
            Change::CreateChannel { name } => Action::CreateChannel { name },
            Change::CreateRole { spec } => Action::CreateRole { spec },
            Change::Pin { list, post, below } => Action::Pin {
                list,
                post: id(post),
                below: below.map(id),
            },
            Change::MovePin { list, post, below } => Action::MovePin {
                list,
                post: id(post),
                below: below.map(id),
            },
            Change::Unpin { list, post } => Action::Unpin {
                list,
                post: id(post),
            },
            Change::Hide { post, on } => Action::Hide { post: id(post), on },
            Change::Remove { member } => Action::Remove { member },
            Change::Ban { member, on } => Action::Ban { member, on },
            Change::React { post, emoji, on } => Action::React {
                post: id(post),
                emoji,
                on,
            },
            Change::Retract { post } => Action::Retract { post: id(post) },
            Change::Abandon { edit } => Action::Abandon { edit },
            Change::Found { .. }
            | Change::Join {}
            | Change::CreateInvite { .. }
            | Change::Post { .. }
            | Change::Revise { .. } => unreachable!("these are written by the caller"),
        })
    }

    /// A post does not wait for the host if its channel is known to be open.
    async fn channel_id(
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
        let core = self
            .current_outlook(member, group, CONFIRM_PATIENCE)
            .await?;
        Ok(channel_in(&core, name)?.id)
    }

    async fn current_outlook(
        &self,
        member: &Member,
        group: GroupId,
        patience: Duration,
    ) -> Result<Core, Error> {
        let visit = self.visit(member, group, patience).await?;
        self.outlook(member, group)
            .await?
            .ok_or_else(|| self.unseen(visit))
    }

    /// A revision replaces the member's pending one, or else the newest version that is known.
    async fn revision(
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
        let replaces = match versions.iter().rfind(|stored| stored.fate == Fate::Pending) {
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
fn with_record(
    text: String,
    uncached: bool,
    action: impl FnOnce(Content) -> Action,
) -> Result<Writing, Error> {
    let body = Blob::of(&Record::post(text, Salt(rand::random())));
    Invalid::within("the post's size in bytes", body.len(), limits::BODY_BYTES)
        .map_err(|large| Error::Invalid(format!("{large}; shorten it, or split it in two")))?;
    Ok(Writing {
        uncached,
        body: Some(body.clone()),
        ..writing(action(Content::of(&body)))
    })
}

fn from_now(lasts_ms: u64) -> u64 {
    (now_us() / 1000).saturating_add(lasts_ms)
}

fn retracted() -> Error {
    Error::NotFound("the post is retracted, so its text is gone; write a new one".into())
}
