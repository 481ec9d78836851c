//! Sending a rejected edit again.
//!
//! The new edit asks for what the member meant, in the group as it is now. It names the copies of
//! whatever else was sent again, and changes only the parts of a profile or role that the old one
//! changed. One that could only be rejected again, be a duplicate or undo a later edit is refused.
//! A duplicate that cannot be seen from here is rejected by the host, since each copy names the first sending.

use std::time::Duration;

use hearth_client::Writing;
use hearth_core::rules::Restriction;
use hearth_core::wire::ProblemCode;
use hearth_core::wire::call::GetVerdicts;
use hearth_core::{
    Action, Content, EditId, Effect, GroupId, Nonce, PostUri, Reason, SeenTimeout, Verdict,
};
use tokio::time::sleep;

use super::Writes;
use super::meaning::Names;
use super::premises::Premises;
use super::rebasing::{Base, rebase};
use super::revising::Fetched;
use super::texts::{Composed, Matter};
use super::{Prepared, REFRESH_PATIENCE, audience, writing};
use crate::Error;
use crate::api::{Access, Resend, Written};
use crate::connection::patience;
use crate::members::Member;
use crate::store::edits::{self, Fate, Stored};
use crate::store::{resends, web};
use crate::views::CONFIRM_PATIENCE;

/// How often a host that cannot confirm its answer is asked whether it has a post.
const DELIVERY_PAUSE: Duration = Duration::from_millis(250);

/// What would be sent in place of a rejected edit.
pub(crate) struct Again {
    pub(crate) group: GroupId,
    composed: Composed,
    /// The old edit, if only this server has given up on it, so that another device may still send it.
    unsent: Option<EditId>,
    /// What the member must agree to, since it would replace someone's change or gain readers.
    pub(crate) questions: Vec<String>,
}

impl Again {
    pub(crate) fn action(&self) -> &Action {
        &self.composed.0.action
    }
}

impl Writes {
    pub(crate) async fn resend(&self, member: &Member, request: Resend) -> Result<Written, Error> {
        patience::bounded(self.send_again(member, request)).await
    }

    async fn send_again(&self, member: &Member, request: Resend) -> Result<Written, Error> {
        let premises = &self.premises(member);
        let stored = self.own_edit(member, request.edit).await?;
        self.check_no_old_copy(member, stored.clone()).await?;
        let fetched = if let Action::Revise { post, .. } = stored.edit.action
            && !stored.stands()
        {
            self.fetch_for_revision(member, stored.group, post).await
        } else {
            None
        };
        if matches!(stored.edit.action, Action::Post { .. })
            && let Some(post) = self.again(member, request.clone()).await?.unsent
        {
            self.check_undelivered(member, stored.group, post).await?;
        }
        let _turn = self.intake.turn(member).await;
        let (yes, agreed) = (request.yes, request.agreed.clone());
        let again = self.again_with(member, request, fetched, premises).await?;
        if !yes && !again.questions.iter().all(|it| agreed.contains(it)) {
            return Err(Error::Invalid(format!(
                "{} Nothing was sent. If you agree, send it again and say yes, which is --yes on the command line.",
                again.questions.join(" ")
            )));
        }
        if let Action::Found { profile, .. } = again.action() {
            let nonce = again.composed.0.resends.map(Nonce::of_copies);
            return self.found(member, profile.clone(), nonce).await;
        }
        let reason = self.db.read(move |db| {
            let Some(old) = resends::unsaved_reason(db, stored)? else {
                return Ok(None);
            };
            Ok(Some((old.edit.action.clone(), resends::first_id(db, old)?)))
        });
        let reason = reason.await?;
        if again.unsent.is_none() && reason.is_none() {
            let edits = self.submit(member, again.group, again.composed).await?;
            return Ok(edits.into());
        }
        // They are stored together, so that no failure leaves the edit abandoned and without its copy.
        let prepare = |it| self.intake.prepare(&member.device, Some(again.group), it);
        let abandon = |edit| prepare(writing(Action::Abandon { edit }));
        let mut all = Vec::from_iter(again.unsent.map(abandon).transpose()?);
        let (before, (copy, parts)) = (all.len(), again.composed);
        let copy = Prepared {
            parts,
            ..prepare(copy)?
        };
        let edit = copy.stored.id();
        all.push(copy);
        if let Some((Action::GiveReason { reason, .. }, first)) = reason {
            all.push(prepare(Writing {
                resends: Some(first),
                ..writing(Action::GiveReason { edit, reason })
            })?);
        }
        Ok(self.intake.accept(all).await?.split_off(before).into())
    }

    /// Refuses a post that someone else may deliver, unless the host confirms that it has not saved it.
    async fn check_undelivered(
        &self,
        member: &Member,
        group: GroupId,
        post: EditId,
    ) -> Result<(), Error> {
        let question = GetVerdicts {
            group,
            ids: vec![post],
            runs: Vec::new(),
            signed: false,
        };
        let reply = loop {
            match self.link.call(&member.device, question.clone()).await {
                Ok(reply) if !reply.stale => break reply,
                Err(problem) if problem.error != ProblemCode::Unavailable => {
                    return Err(Error::Forbidden(format!(
                        "the host refuses to say whether it has this post ({}), so it cannot be \
                         sent again",
                        problem.message
                    )));
                }
                _ if patience::has_time() && self.link.lock().trouble().is_none() => {
                    sleep(DELIVERY_PAUSE).await;
                }
                _ => {
                    return Err(Error::Unavailable(
                        "another device or a carrier may have delivered this post, and only the \
                         host can rule that out; try again when it is in reach"
                            .into(),
                    ));
                }
            }
        };
        match reply.verdicts.first().map(|it| it.verdict) {
            Some(Verdict::Saved(seq)) => Err(Error::Invalid(format!(
                "this post was delivered after all, and is saved as number {seq}"
            ))),
            _ => Ok(()),
        }
    }

    /// What [`Home::resend`] would send.
    pub(crate) async fn again(&self, member: &Member, request: Resend) -> Result<Again, Error> {
        self.again_with(member, request, None, &self.premises(member))
            .await
    }

    async fn again_with(
        &self,
        member: &Member,
        request: Resend,
        fetched: Fetched,
        premises: &Premises,
    ) -> Result<Again, Error> {
        let stored = self.own_edit(member, request.edit).await?;
        if stored.stands() {
            return Err(Error::Invalid(
                "this edit is saved or still pending; only a rejected one can be sent again".into(),
            ));
        }
        let stored = self.db.read(move |db| resends::latest(db, stored)).await?;
        if stored.stands() {
            return Err(Error::Invalid(format!(
                "this edit was sent again already, as {}; see `hearth outbox`",
                stored.id()
            )));
        }
        self.check_not_superseded(member, &stored).await?;
        let (group, mut action) = (stored.group, stored.edit.action.clone());
        if let (
            Action::Post {
                channel, parent, ..
            },
            Some(name),
        ) = (&mut action, &request.channel)
        {
            let names = Names {
                writes: self,
                member,
                group: self.link.lock().group_around(group),
                premises,
            };
            let (log, id) = self.channel_id(names, name).await?;
            if log != group {
                return Err(Error::Invalid(
                    "a post cannot be sent again into or out of a private channel; post its text there instead".into(),
                ));
            }
            (*channel, *parent) = (id, None);
        }
        for id in objects(&mut action) {
            *id = self.standing_copy(member, *id).await?;
        }
        let met = |reason| matches!(stored.fate, Fate::Decided(Verdict::Rejected(it)) if it.reason == reason);
        let (mut overwrites, mut gains) = (Vec::new(), None);
        let (again, parts) = match action {
            Action::Post { channel, .. } => self.repost(member, &stored, channel, action).await?,
            Action::Revise { post, .. } => {
                let (owner, old) = (member.did, stored.clone());
                let matter = self.db.read(move |db| Matter::of(db, &old)).await?;
                let Matter { text, bot, .. } = matter.ok_or_else(retracted)?;
                (self.revision(member, group, PostUri { owner, post }, (text, bot), fetched))
                    .await?
            }
            Action::CreateInvite { .. } | Action::RevokeKey { .. } | Action::Vouch { .. } => {
                return Err(Error::Invalid(
                    "this kind of edit cannot be sent again; repeat its command instead".into(),
                ));
            }
            Action::Join { .. } if met(Reason::ApprovalRequired) => {
                (writing(Action::RequestJoin {}), Vec::new())
            }
            Action::SetProfile { .. }
            | Action::ChangeRole { .. }
            | Action::SetDoor { .. }
            | Action::LimitChannel { .. }
            | Action::RenameChannel { .. } => {
                let base = self.base(member, &stored).await?;
                let core = self
                    .views
                    .current_outlook(member, group, REFRESH_PATIENCE)
                    .await?;
                overwrites = rebase(&mut action, base, &core)?;
                gains = Access::question_if_moved(&action, &core);
                let action = self.with_sight(member, group, Some(&core), action).await?;
                (writing(action), Vec::new())
            }
            Action::Timeout { saw: seen, .. } => {
                let core = self
                    .views
                    .current_outlook(member, group, REFRESH_PATIENCE)
                    .await?;
                let action = self.with_sight(member, group, Some(&core), action).await?;
                let now_ms = self.link.lock().host_time_ms();
                let is_over = |it| matches!(it, SeenTimeout::Until(ms) if ms <= now_ms);
                if met(Reason::Conflict)
                    || matches!(action, Action::Timeout { saw: Some(now), .. } if Some(now) != seen && !is_over(now))
                {
                    overwrites.push("Timeout");
                }
                (writing(action), Vec::new())
            }
            action @ Action::Found { .. }
            | action @ Action::HandOver { .. }
            | action @ Action::Join { .. }
            | action @ Action::RequestJoin { .. }
            | action @ Action::Approve { .. }
            | action @ Action::Leave { .. }
            | action @ Action::SetName { .. }
            | action @ Action::GiveReason { .. }
            | action @ Action::RevokeInvite { .. }
            | action @ Action::CreateChannel { .. }
            | action @ Action::CreatePrivateChannel { .. }
            | action @ Action::CloseChannel { .. }
            | action @ Action::CreateRole { .. }
            | action @ Action::AssignRole { .. }
            | action @ Action::Pin { .. }
            | action @ Action::MovePin { .. }
            | action @ Action::Unpin { .. }
            | action @ Action::Hide { .. }
            | action @ Action::Remove { .. }
            | action @ Action::Ban { .. }
            | action @ Action::BanAndHide { .. }
            | action @ Action::React { .. }
            | action @ Action::ClearReaction { .. }
            | action @ Action::Retract { .. }
            | action @ Action::Abandon { .. }
            | action @ Action::Recall { .. }
            | action @ Action::Report { .. }
            | action @ Action::Claim { .. }
            | action @ Action::EndSeal { .. }
            | action @ Action::Prove { .. } => {
                // These do not say what their author saw, so nothing rules out a change since.
                let part = Restriction::of(&action).map(|(it, _)| match it {
                    Restriction::Banned(_) => "Banned",
                    Restriction::Hidden(_) => "Hidden",
                    Restriction::WithoutRole(..) => "Roles",
                });
                // If it was so already, a copy can have an effect only by undoing one.
                overwrites.extend(part.filter(|_| met(Reason::NoChange)));
                gains = part.filter(|_| overwrites.is_empty()).map(|part| {
                    format!("Someone may have changed “{part}” since you wrote this. Replace that with yours?")
                });
                (writing(action), Vec::new())
            }
        };
        let gains = gains.or(self.gains_readers(member, &stored).await?);
        if again.action.content().is_some() {
            self.check_premises(member, group, premises).await?;
        }
        let last = stored.clone();
        let first = self.db.read(move |db| resends::first_id(db, last));
        let resends = Some(first.await?);
        // To abandon a lost ban or change to private would free the texts behind it.
        let may_return = stored.is_stranded() && matches!(again.action, Action::Post { .. });
        let replacing = |part| {
            format!("“{part}” was changed elsewhere after you wrote this. Replace that with yours?")
        };
        Ok(Again {
            group,
            composed: (Writing { resends, ..again }, parts),
            unsent: (may_return || stored.is_stopped()).then(|| stored.id()),
            questions: overwrites.into_iter().map(replacing).chain(gains).collect(),
        })
    }

    /// The question for a text that would have readers whom it was not written for.
    async fn gains_readers(
        &self,
        member: &Member,
        stored: &Stored,
    ) -> Result<Option<String>, Error> {
        if stored.edit.action.content().is_none() {
            return Ok(None);
        }
        let core = self.views.outlook(member, stored.group).await?;
        let access = core.map(|it| (it.profile.public, it.profile.open && !it.door.approval));
        let (access, text) = (access.unwrap_or_default(), stored.clone());
        let question = self
            .db
            .read(move |db| audience::question(db, &text, access));
        Ok(question.await?.map(String::from))
    }

    /// The rejected copies that a post's retraction must take too. If the device that sent it again
    /// has not synced, only their having the same record shows them. Also says whether that could be
    /// looked into.
    pub(super) async fn copies_to_retract(
        &self,
        member: &Member,
        group: GroupId,
        uri: PostUri,
    ) -> Result<(Vec<EditId>, bool), Error> {
        let known = self.db.read(move |db| {
            let tied = resends::standing_copies(db, group, &uri)?;
            Ok((tied, resends::possible_copies(db, group, &uri)?))
        });
        let (mut copies, possible) = known.await?;
        if possible.is_empty() {
            return Ok((copies, true));
        }
        let Some(cid) = self.views.first_cid(member, group, uri.post).await else {
            return Ok((copies, false));
        };
        let is_same = |it: &&Stored| it.edit.action.content().is_some_and(|it| it.cid == cid);
        copies.extend(possible.iter().filter(is_same).map(Stored::id));
        Ok((copies, true))
    }

    /// The edit that now stands for one that is named: itself, or the member's copy of it.
    async fn standing_copy(&self, member: &Member, id: EditId) -> Result<EditId, Error> {
        let did = member.did;
        let own = self.db.read(move |db| {
            let own = edits::get(db, id)?.filter(|it| it.author == did);
            own.map(|it| resends::latest(db, it)).transpose()
        });
        match own.await? {
            None => Ok(id),
            Some(last) if last.stands() => Ok(last.id()),
            Some(last) => Err(Error::Invalid(format!(
                "this builds on an edit of yours that is rejected; send that again first ({})",
                last.id()
            ))),
        }
    }

    /// A post is sent again with the same record. Its hash is all that tells a device which has not
    /// heard from this one that the post in the group is this copy.
    async fn repost(
        &self,
        member: &Member,
        stored: &Stored,
        channel: EditId,
        action: Action,
    ) -> Result<Composed, Error> {
        let old = stored.clone();
        let found = self.db.read(move |db| {
            let record = old.record(db)?.ok_or_else(retracted)?;
            Ok((old.parts(db, Some(&record))?, record))
        });
        let (parts, record) = found.await?;
        let visit = self
            .views
            .visit(member, stored.group, REFRESH_PATIENCE)
            .await?;
        let cid = Content::of(&record.bytes).cid;
        if let Some(post) = self.views.held_post_with(visit, cid) {
            let (did, id) = (stored.author, stored.id());
            self.db.write(move |db| web::dismiss(db, &did, id)).await?;
            return Err(Error::Invalid(format!(
                "this post was sent again already, on another of your devices, and is saved as {post}"
            )));
        }
        let core = self.views.outlook(member, stored.group).await?;
        if core.is_some_and(|it| {
            it.channel(&channel)
                .is_some_and(|(_, it)| it.closed.is_some())
        }) {
            return Err(Error::Invalid(
                "the channel is closed for good; send the post to another channel".into(),
            ));
        }
        let again = Writing {
            uncached: record.uncached,
            body: Some(record.bytes),
            ..writing(action)
        };
        Ok((again, parts))
    }

    /// The version of a profile or role that an edit was written on.
    pub(super) async fn base(&self, member: &Member, of: &Stored) -> Result<Base, Error> {
        let (Action::SetProfile { replaces, .. } | Action::ChangeRole { replaces, .. }) =
            of.edit.action
        else {
            return Ok(Base::None);
        };
        let own = self.db.read(move |db| edits::get(db, replaces)).await?;
        let replaced = own.map(|it| it.edit.action);
        if let Some(
            Action::Found { profile, .. }
            | Action::SetProfile {
                profile,
                shuts: false,
                ..
            },
        ) = replaced
        {
            return Ok(Base::Profile(profile));
        }
        if let Some(Action::CreateRole { spec } | Action::ChangeRole { spec, .. }) = replaced {
            return Ok(Base::Role(spec));
        }
        let visit = self.views.visit(member, of.group, CONFIRM_PATIENCE).await?;
        match self
            .views
            .entry_of(visit, replaces)
            .await
            .map(|it| it.effect)
        {
            Some(Effect::Found { profile, .. } | Effect::Profile { profile }) => {
                Ok(Base::Profile(profile))
            }
            Some(Effect::Role { spec, .. }) => Ok(Base::Role(spec)),
            _ => Err(Error::Unavailable(
                "the host cannot say now what this was written on, so it could undo someone's \
                 change; try again later, or make the change anew"
                    .into(),
            )),
        }
    }
}

/// The objects that an action names, but for the versions that it replaces.
pub(super) fn objects(action: &mut Action) -> Vec<&mut EditId> {
    match action {
        Action::RevokeInvite { invite: a }
        | Action::RenameChannel { channel: a, .. }
        | Action::CloseChannel { channel: a }
        | Action::LimitChannel { channel: a, .. }
        | Action::ChangeRole { role: a, .. }
        | Action::AssignRole { role: a, .. }
        | Action::GiveReason { edit: a, .. }
        | Action::CreatePrivateChannel { role: a, .. }
        | Action::Unpin { post: a, .. }
        | Action::Hide { post: a, .. }
        | Action::ClearReaction { post: a, .. }
        | Action::React { post: a, .. }
        | Action::Revise { post: a, .. } => vec![a],
        Action::Pin {
            post: a, below: b, ..
        }
        | Action::MovePin {
            post: a, below: b, ..
        }
        | Action::Post {
            channel: a,
            parent: b,
            ..
        } => [a].into_iter().chain(b).collect(),
        Action::Found { .. }
        | Action::SetProfile { .. }
        | Action::HandOver { .. }
        | Action::Join { .. }
        | Action::RequestJoin { .. }
        | Action::Approve { .. }
        | Action::SetDoor { .. }
        | Action::Leave { .. }
        | Action::SetName { .. }
        | Action::CreateInvite { .. }
        | Action::CreateChannel { .. }
        | Action::CreateRole { .. }
        | Action::Remove { .. }
        | Action::Ban { .. }
        | Action::BanAndHide { .. }
        | Action::Timeout { .. }
        | Action::Retract { .. }
        | Action::Abandon { .. }
        | Action::RevokeKey { .. }
        | Action::Recall { .. }
        | Action::Report { .. }
        | Action::Vouch { .. }
        | Action::Claim { .. }
        | Action::EndSeal { .. }
        | Action::Prove { .. } => Vec::new(),
    }
}

fn retracted() -> Error {
    Error::NotFound("the post is retracted, so its text is gone; write a new one".into())
}
