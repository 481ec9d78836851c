//! From what a member asks, in names, to the edit that says it, in ids.
//!
//! No rule is checked here: whether the member may do it is for the group to decide.

use hearth_client::peer::Card;
use hearth_client::{View, Writing};
use hearth_core::{Action, EditId, GroupId, Nonce, PostUri, Profile, Record, RoleSpec, Salt};

use super::Writes;
use super::invite::InviteCode;
use super::meaning::Names;
use super::once::secret_for;
use super::revising::Fetched;
use super::texts::{Composed, Matter, with_body};
use super::{Prepared, REFRESH_PATIENCE, writing};
use crate::Error;
use crate::api::{Change, EditState, WriteOnce, Written};
use crate::connection::patience;
use crate::keys::Seed;
use crate::members::Member;
use crate::store::resends;
use crate::views::card_channel;

/// The channel that every new group has.
const FIRST_CHANNEL: &str = "general";

impl Writes {
    /// A request that is wrong fetches nothing, and is refused in its turn.
    async fn fetch_for(&self, member: &Member, request: &WriteOnce) -> Fetched {
        let Change::Revise { post, .. } = &request.change else {
            return None;
        };
        let named = match &request.group {
            Some(text) => Some(self.views.group_to_change(member, text).await.ok()?),
            None => None,
        };
        let log = self.aim(member, named, &request.change).await.ok()?.log;
        self.fetch_for_revision(member, log, post.post).await
    }

    #[expect(clippy::indexing_slicing, reason = "a write has an edit")]
    pub(crate) async fn write(
        &self,
        member: &Member,
        request: WriteOnce,
    ) -> Result<Written, Error> {
        if let (Change::Join {}, Some(text)) = (&request.change, &request.group)
            && let Some((link, _)) = InviteCode::find(text)
        {
            self.heed_link(&link).await?;
        }
        let mut written = patience::bounded(self.write_in_turn(member, request)).await?;
        if let Some(code) = &written.code {
            written.link = Some(self.invite_link(written.edits[0].group, code).await);
        }
        Ok(written)
    }

    #[expect(clippy::indexing_slicing, reason = "a write has an edit")]
    async fn write_in_turn(&self, member: &Member, request: WriteOnce) -> Result<Written, Error> {
        self.await_earlier_edits(member, &request).await?;
        let premises = &self.premises(member);
        let fetched = self.fetch_for(member, &request).await;
        let WriteOnce {
            group,
            change,
            once,
            ..
        } = request;
        let nonce = once.as_deref().map(resends::nonce_for);
        let is_staged = match &change {
            Change::Post { files, .. } => files.is_empty(),
            change => matches!(change, Change::React { .. }),
        };
        let turn = match is_staged {
            true => self.intake.turn_to_stage(member, nonce).await,
            false => self.intake.turn(member).await,
        };
        if let Some(once) = &once
            && let Some(written) = self.written_for(member, once).await?
        {
            return Ok(written);
        }
        let (mut secret, mut invitation, mut is_guess) = (None, None, false);
        let mut group = match (&change, group) {
            (Change::Found { profile }, _) => {
                return self.found(member, profile.clone(), nonce).await;
            }
            (Change::Join {}, Some(text)) if let Some(code) = InviteCode::parse(&text) => {
                invitation = Some(code.invitation(&member.did));
                code.group
            }
            (Change::Join {}, Some(text)) if InviteCode::is_meant_by(&text) => {
                return Err(InviteCode::damaged());
            }
            (_, text) => {
                let named = match text {
                    Some(text) => Some(self.views.group_to_change(member, &text).await?),
                    None => None,
                };
                let aim = self.aim(member, named, &change).await?;
                is_guess = aim.is_guess;
                aim.log
            }
        };
        let (plain, mut named) = (|action| (writing(action), Vec::new()), None);
        let reason = change.reason()?;
        let asks_to_shut = matches!(change, Change::SetProfile { public, open, .. }
            if [public, open].contains(&Some(false)));
        let names = Names {
            writes: self,
            member,
            group,
            premises,
        };
        let (asked, parts) = match change {
            Change::Report { post, reason } => {
                let report;
                (group, report) = self.report(member, (group, post), reason).await?;
                report
            }
            Change::Post {
                channel,
                text,
                parent,
                uncached,
                bot,
                files,
            } => {
                let matter = Matter {
                    bot,
                    ..Matter::new(text, files, uncached)?
                };
                let name = named.insert(channel);
                // Looking it up again would wait for the disk, which may be syncing verdicts.
                let (log, channel) = match turn.iter().find_map(|it| it.channel_named(group, name))
                {
                    Some(channel) => (group, channel),
                    None => self.channel_id(names, name).await?,
                };
                let is_sure = parent.is_some() && !std::mem::take(&mut is_guess);
                if std::mem::replace(&mut group, log) != log && is_sure {
                    return Err(Error::Invalid(
                        "a reply must be in the channel of its post".into(),
                    ));
                }
                let parent = parent.map(|parent| parent.post);
                matter.pinned(|content| Action::Post {
                    channel,
                    content,
                    parent,
                })?
            }
            Change::Revise { post, text, bot } => {
                self.revision(member, group, post, (text, bot), fetched)
                    .await?
            }
            Change::Publish {} => {
                let card = self.reach.card(&member.device)?.to_string();
                let core = self
                    .views
                    .current_outlook(member, group, REFRESH_PATIENCE)
                    .await?;
                let (_, channel) = card_channel(&core).ok_or_else(|| {
                    Error::NotFound("the group has no open channel to publish in".into())
                })?;
                let record = Record {
                    kind: Card::KIND.into(),
                    ..Record::post(card, Salt(rand::random()))
                };
                let post = |content| Action::Post {
                    channel: channel.id,
                    content,
                    parent: None,
                };
                (with_body(&record, false, post)?, Vec::new())
            }
            Change::Join {} if invitation.is_none() && self.needs_approval(member, group) => {
                plain(Action::RequestJoin {})
            }
            Change::Join {} => plain(Action::Join { invitation }),
            Change::CreateInvite { uses, lasts_ms } => {
                let derived = once
                    .as_deref()
                    .map(|once| secret_for(&member.device.key, once));
                let seed = secret.insert(derived.unwrap_or_else(Seed::random));
                let key = seed.key().public();
                plain(Action::CreateInvite {
                    key,
                    uses,
                    expires: 0,
                    lasts: Some(lasts_ms),
                })
            }
            change => plain(self.action(names, change).await?),
        };
        if asked.action.content().is_some() {
            self.check_premises(member, group, premises).await?;
        }
        let shut = self
            .shutting_in(member, group, &asked.action, asks_to_shut)
            .await?;
        let composed = (Writing { nonce, ..asked }, parts);
        let edits = match is_guess {
            true => {
                is_visible(&composed.0.action)?;
                let _turn = self.intake.store_staged(turn).await;
                let edit = self
                    .intake
                    .prepare(&member.device, Some(group), composed.0)?;
                self.intake
                    .accept(vec![Prepared { is_guess, ..edit }])
                    .await?
            }
            false if is_staged => {
                is_visible(&composed.0.action)?;
                let names = (named, once.as_deref());
                self.stage((member, turn), group, composed.0, names).await?
            }
            false if let Some(reason) = reason => {
                let act = self
                    .intake
                    .prepare(&member.device, Some(group), composed.0)?;
                let why = writing(Action::GiveReason {
                    edit: act.stored.id(),
                    reason,
                });
                let why =
                    self.intake
                        .prepare(&member.device, Some(group), Writing { nonce, ..why })?;
                self.intake.accept(vec![act, why]).await?
            }
            false if let Some(shut) = shut => {
                self.submit_shutting(member, group, shut, composed.0)
                    .await?
            }
            false => self.submit(member, group, composed).await?,
        };
        let id = edits[0].id;
        Ok(match secret {
            Some(secret) => InviteCode {
                group,
                invite: id,
                secret,
            }
            .with(edits),
            None => edits.into(),
        })
    }

    /// Accepts one edit. The member's revocations follow them into a group.
    pub(super) async fn submit(
        &self,
        member: &Member,
        group: GroupId,
        (writing, parts): Composed,
    ) -> Result<Vec<EditState>, Error> {
        is_visible(&writing.action)?;
        let joins = matches!(writing.action, Action::Join { .. } | Action::RequestJoin {});
        let first_report = self.first_report(member, group, &writing.action).await?;
        let edit = self.intake.prepare(&member.device, Some(group), writing)?;
        let retracted = edit.stored.retracts();
        let mut prepared = vec![Prepared { parts, ..edit }];
        if let Some(uri) = retracted {
            // Only the host can tell a server that imports a rejected copy that this is retracted too.
            for post in self.copies_to_retract(member, group, uri).await?.0 {
                let retraction = super::writing(Action::Retract { post });
                prepared.push(
                    self.intake
                        .prepare(&member.device, Some(group), retraction)?,
                );
            }
        }
        if let Some(post) = first_report {
            let retraction = super::writing(Action::Retract { post });
            prepared.push(
                self.intake
                    .prepare(&member.device, Some(group), retraction)?,
            );
        }
        if joins {
            prepared.extend(self.intake.revocations_for(member, group).await?);
        }
        let mut edits = self.intake.accept(prepared).await?;
        edits.truncate(1);
        Ok(edits)
    }

    fn needs_approval(&self, member: &Member, group: GroupId) -> bool {
        let mut link = self.link.lock();
        let core = link.view_for(group, &member.did).and_then(View::core);
        core.is_some_and(|core| core.door.approval)
    }

    pub(super) async fn found(
        &self,
        member: &Member,
        profile: Profile,
        nonce: Option<Nonce>,
    ) -> Result<Written, Error> {
        let deadline = tokio::time::Instant::now() + REFRESH_PATIENCE;
        let host = self
            .link
            .until(deadline, |link| link.host_key())
            .await
            .ok_or_else(|| {
                Error::Unavailable(
                "a new group must name its host's key, and this personal server has never reached \
                 its host; let it connect once, or start it with --host-key".into(),
            )
            })?;
        let action = Action::Found { host, profile };
        is_visible(&action)?;
        let founding = self.intake.prepare(
            &member.device,
            None,
            Writing {
                nonce,
                ..writing(action)
            },
        )?;
        let (group, name) = (founding.stored.group, FIRST_CHANNEL.into());
        let channel = self.intake.prepare(
            &member.device,
            Some(group),
            writing(Action::CreateChannel { name }),
        )?;
        let mut prepared = vec![founding, channel];
        prepared.extend(self.intake.revocations_for(member, group).await?);
        let mut edits = self.intake.accept(prepared).await?;
        edits.truncate(2);
        Ok(edits.into())
    }

    /// The action for a change that brings no record and no secret.
    #[expect(
        clippy::expect_used,
        clippy::unreachable,
        reason = "an outlook is of a founded group; these are written by the caller"
    )]
    async fn action(&self, names: Names<'_>, change: Change) -> Result<Action, Error> {
        let Names { member, group, .. } = names;
        let core = || self.views.current_outlook(member, group, REFRESH_PATIENCE);
        let id = |uri: PostUri| uri.post;
        let shown = self.shown_before(member, group, &change).await?;
        let action = match change {
            Change::SetProfile {
                name,
                about,
                public,
                open,
                replaces,
                ..
            } => {
                let core = core().await?;
                let old = core.profile.clone();
                let profile = Profile {
                    name: name.unwrap_or(old.name),
                    about: about.unwrap_or(old.about),
                    public: public.unwrap_or(old.public),
                    open: open.unwrap_or(old.open),
                };
                let newest = core
                    .profile_version
                    .expect("an outlook is of a founded group");
                unchanged(
                    "profile",
                    replaces,
                    self.saved_version(member, group, newest).await?,
                )?;
                let action = Action::SetProfile {
                    replaces: newest.id,
                    profile,
                    saw: None,
                    shuts: false,
                };
                self.with_sight(member, group, Some(&core), action).await?
            }
            Change::RenameChannel {
                channel,
                name,
                replaces,
            } => {
                let core = core().await?;
                let old = names.channel(&core, &channel).await?;
                Action::RenameChannel {
                    channel: old.id,
                    replaces: unchanged("channel", replaces, old.version.id)?,
                    name,
                }
            }
            Change::CloseChannel { channel } => Action::CloseChannel {
                channel: names.channel(&core().await?, &channel).await?.id,
            },
            Change::ChangeRole {
                role,
                name,
                rank,
                permissions,
                replaces,
            } => {
                let old = names.role(&core().await?, &role).await?;
                let spec = RoleSpec {
                    name: name.unwrap_or(old.spec.name),
                    rank: rank.unwrap_or(old.spec.rank),
                    permissions: permissions.unwrap_or(old.spec.permissions),
                };
                Action::ChangeRole {
                    role: old.id,
                    replaces: unchanged("role", replaces, old.version.id)?,
                    spec,
                }
            }
            Change::AssignRole { role, member, on } => Action::AssignRole {
                role: names.role(&core().await?, &role).await?.id,
                member,
                on,
            },
            Change::RevokeInvite { invite } => Action::RevokeInvite {
                invite: self.invite_in(member, group, &invite).await?,
            },
            Change::Timeout {
                member: whose,
                lasts_ms,
                ..
            } => {
                let action = Action::Timeout {
                    member: whose,
                    until: 0,
                    lasts: (lasts_ms > 0).then_some(lasts_ms),
                    saw: None,
                };
                let core = core().await.ok();
                self.with_sight(member, group, core.as_ref(), action)
                    .await?
            }
            Change::HandOver { member } => Action::HandOver { member },
            Change::RequestJoin {} => Action::RequestJoin {},
            Change::Approve { member, on } => Action::Approve { member, on },
            Change::SetDoor {
                approval,
                joins_per_minute,
                ..
            } => {
                let action = Action::SetDoor {
                    approval,
                    joins_per_minute,
                    saw: None,
                };
                let core = core().await.ok();
                self.with_sight(member, group, core.as_ref(), action)
                    .await?
            }
            Change::SetName { name } => Action::SetName { name },
            Change::BanAndHide { member, .. } => Action::BanAndHide { member },
            Change::LimitChannel {
                channel,
                read_only,
                slow_seconds,
            } => {
                let core = core().await?;
                let action = Action::LimitChannel {
                    channel: names.channel(&core, &channel).await?.id,
                    read_only,
                    slow: slow_seconds,
                    saw: None,
                };
                self.with_sight(member, group, Some(&core), action).await?
            }
            Change::Leave {} => Action::Leave {},
            Change::CreateChannel { name, role } => match role.filter(|it| !it.is_empty()) {
                Some(role) => {
                    let role = names.role(&core().await?, &role).await?.id;
                    Action::CreatePrivateChannel { name, role }
                }
                None => Action::CreateChannel { name },
            },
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
            Change::ClearReaction { post, emoji } => Action::ClearReaction {
                post: id(post),
                emoji,
            },
            Change::Remove { member, .. } => Action::Remove { member },
            Change::Ban { member, on, .. } => Action::Ban { member, on },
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
            | Change::Publish {}
            | Change::Report { .. }
            | Change::Revise { .. } => unreachable!("these are written by the caller"),
        };
        Ok(match shown {
            Some(it) => it.amend(self.views.outlook(member, group).await?.as_ref(), action),
            None => action,
        })
    }
}

/// The newest version of something, unless the member decided on seeing another.
fn unchanged(what: &str, seen: Option<EditId>, newest: EditId) -> Result<EditId, Error> {
    match seen {
        Some(seen) if seen != newest => Err(Error::Invalid(format!(
            "the {what} has changed since it was shown to you; look at it, and save again"
        ))),
        _ => Ok(newest),
    }
}

/// The posts that a change names, which must all be in its group.
pub(crate) fn posts_named(change: &Change) -> Vec<PostUri> {
    match *change {
        Change::Pin { post, below, .. } | Change::MovePin { post, below, .. } => {
            [post].into_iter().chain(below).collect()
        }
        Change::Unpin { post, .. }
        | Change::Hide { post, .. }
        | Change::Revise { post, .. }
        | Change::React { post, .. }
        | Change::ClearReaction { post, .. }
        | Change::Report { post, .. }
        | Change::Retract { post } => vec![post],
        Change::Post { parent, .. } => Vec::from_iter(parent),
        _ => Vec::new(),
    }
}

/// Refuses a new name or reaction that would show nothing.
pub(super) fn is_visible(action: &Action) -> Result<(), Error> {
    if action.is_blank() {
        return Err(Error::Invalid(
            "a name or reaction needs a visible character".into(),
        ));
    }
    Ok(())
}
