//! Finding a post from its address, which names its owner but not its group or channel.

use std::task::Poll;
use std::time::Duration;

use futures_util::future::join_all;
use hearth_client::View;
use hearth_client::home::Lookup;
use hearth_core::page::PAGE_ROWS;
use hearth_core::wire::call::{FoundPost, GetAttestations, GetLog, GetVerdicts, Verdicts};
use hearth_core::wire::{Problem, ProblemCode};
use hearth_core::{
    Cid, Did, EditId, Entry, GroupId, Page, PageKey, PostAt, PostUri, Seq, Verdict, Within,
};
use tokio::time::timeout;

use super::Views;
use super::Visit;
use crate::Error;
use crate::members::Member;
use crate::store::edits::{self, Stored};
use crate::store::recovered;

/// How long an edit waits for the host to say which group its post is in.
const CHECK_PATIENCE: Duration = Duration::from_secs(1);

impl Views {
    /// Which of a member's groups a post is in: by what this server holds, or else by asking.
    pub(crate) async fn group_of(&self, member: &Member, uri: PostUri) -> Result<GroupId, Error> {
        let groups = self.groups_of(member);
        let found = match self.known_group(member, &groups, uri).await? {
            None => self.asked_group(member, &groups, uri).await,
            known => known,
        };
        let group = found.ok_or_else(|| {
            Error::NotFound(format!(
                "the post {uri} is in none of your groups that can be read now; check the \
                 address, or name its group with --group"
            ))
        })?;
        self.check_owner(member, group, uri).await?;
        Ok(group)
    }

    /// The same once that is certain: `Ready(None)` if it is in none, and `Pending` while a group
    /// that may have it gives no fresh answer within `patience`.
    pub(crate) async fn certain_group_of(
        &self,
        member: &Member,
        uri: PostUri,
        patience: Duration,
    ) -> Result<Poll<Option<GroupId>>, Error> {
        let groups = self.groups_of(member);
        let (mut found, mut is_certain) = (self.known_group(member, &groups, uri).await?, true);
        if found.is_none() {
            let ask = |&group| timeout(patience, self.verdict_on(member, group, uri.post));
            for (group, reply) in groups.iter().zip(join_all(groups.iter().map(ask)).await) {
                is_certain &= match reply {
                    Ok(Ok(reply)) if saved_at(&reply).is_some() => {
                        found = Some(*group);
                        break;
                    }
                    Ok(Ok(reply)) => !reply.stale,
                    Ok(Err(problem)) => matches!(
                        problem.error,
                        ProblemCode::NotFound | ProblemCode::Forbidden
                    ),
                    Err(_) => false,
                };
            }
        }
        match found {
            Some(group) => match self.check_owner(member, group, uri).await {
                Err(Error::NotFound(_)) => Ok(Poll::Ready(None)),
                checked => checked.map(|()| Poll::Ready(found)),
            },
            None if is_certain => Ok(Poll::Ready(None)),
            None => Ok(Poll::Pending),
        }
    }

    /// The log of a post in the group that is `named`: one of its private channels', or else its own. If there is a choice,
    /// the post must be found, since an edit that went to the wrong log would wait there for ever.
    pub(crate) async fn log_with(
        &self,
        member: &Member,
        named: GroupId,
        uri: PostUri,
    ) -> Result<GroupId, Error> {
        let private = self.link.lock().private_logs(named, &member.did);
        if private.is_empty() {
            return Ok(named);
        }
        let all = [&[named], &private[..]].concat();
        if let Some(log) = self.known_group(member, &all, uri).await? {
            return Ok(if all.contains(&log) { log } else { named });
        }
        let asked = timeout(CHECK_PATIENCE, self.asked_group(member, &all, uri)).await;
        // Having a log of reports must not keep a member from acting on posts offline.
        let has_choice = private != [Within::reports(named).log()];
        let found = asked.unwrap_or_default().or((!has_choice).then_some(named));
        found.ok_or_else(|| {
            Error::NotFound(format!(
                "the post {uri} cannot be found now in the group or in your private channels there; \
                 if it is in a private channel that you are not in, ask a moderator who is, and \
                 otherwise check the address or try again"
            ))
        })
    }

    /// Refuses a post that is in another group than the one named. An edit that went to the named one
    /// would wait there for ever, or be saved and change nothing. Unless it `may_wait` for a post
    /// that has yet to arrive, it also refuses one that only the host could know of, and does not.
    /// Returns whether the post was found.
    pub(crate) async fn check_group(
        &self,
        member: &Member,
        named: GroupId,
        uri: PostUri,
        may_wait: bool,
    ) -> Result<bool, Error> {
        let mut others = self.groups_of(member);
        others.retain(|group| *group != named);
        let all = [&[named], &others[..]].concat();
        let mut found = self.known_group(member, &all, uri).await?;
        let (mut is_absent, mut owner) = (false, None);
        if found.is_none() {
            let asked = async {
                if let Some(post) = self.find_post(member, named, uri.post).await {
                    owner = Some(post.owner);
                    return Some(named);
                }
                match self.verdict_on(member, named, uri.post).await {
                    Ok(reply) if !reply.verdicts.is_empty() => return Some(named),
                    Ok(reply) => is_absent = !reply.stale,
                    Err(problem) => is_absent = problem.error == ProblemCode::NotFound,
                }
                self.asked_group(member, &others, uri).await
            };
            found = timeout(CHECK_PATIENCE, asked).await.unwrap_or_default();
        }
        match found {
            Some(group) if group != named => Err(Error::Invalid(format!(
                "the post {uri} is in the group {group}, and not in {named}; name that one"
            ))),
            None if is_absent && !may_wait => Err(Error::NotFound(format!(
                "the group {named} has no post {uri}; check the address and the group"
            ))),
            None => Ok(false),
            Some(_) => match owner {
                Some(owner) => check_address(uri, owner),
                None => self.check_owner(member, named, uri).await,
            }
            .map(|()| true),
        }
    }

    /// Refuses an address that names another owner than its post has. An edit names only the post,
    /// and so would act on that one.
    async fn check_owner(
        &self,
        member: &Member,
        group: GroupId,
        uri: PostUri,
    ) -> Result<(), Error> {
        let shown = |view: &View| {
            let at = place_in(view, uri.post)?;
            Some(view.page(PageKey::timeline(at)).ok()?.wrapper(at)?.owner)
        };
        let own = self.db.read(move |db| edits::get(db, uri.post)).await?;
        let mut owner = own.map(|it| it.author).filter(|it| *it == member.did);
        if owner.is_none() {
            owner = self
                .link
                .lock()
                .view_for(group, &member.did)
                .and_then(shown);
        }
        if owner.is_none() {
            let found = timeout(CHECK_PATIENCE, self.find_post(member, group, uri.post)).await;
            owner = found.unwrap_or_default().map(|it| it.owner);
        }
        owner.map_or(Ok(()), |owner| check_address(uri, owner))
    }

    fn groups_of(&self, member: &Member) -> Vec<GroupId> {
        let memberships = self.link.lock().memberships(&member.did);
        memberships.iter().map(|it| it.group).collect()
    }

    /// The group that the member posted it to, or else the first of these whose view holds it.
    async fn known_group(
        &self,
        member: &Member,
        groups: &[GroupId],
        uri: PostUri,
    ) -> Result<Option<GroupId>, Error> {
        if uri.owner == member.did {
            let own = self.db.read(move |db| edits::of_post(db, &uri)).await?;
            // Any other edit proves where the post is only by having been saved with a text.
            let proves = |it: &&Stored| {
                it.id() == uri.post || it.seq().and(it.edit.action.content()).is_some()
            };
            if let Some(made) = own.iter().find(proves) {
                return Ok(Some(made.group));
            }
            if let Some(found) = self.db.read(move |db| recovered::of_post(db, &uri)).await? {
                return Ok(Some(found.group));
            }
        }
        let holds = |&group: &GroupId| {
            let mut link = self.link.lock();
            let view = link.view_for(group, &member.did);
            view.is_some_and(|view| place_in(view, uri.post).is_some())
        };
        Ok(groups.iter().copied().find(holds))
    }

    /// The one of these groups in which the host has saved it.
    async fn asked_group(
        &self,
        member: &Member,
        groups: &[GroupId],
        uri: PostUri,
    ) -> Option<GroupId> {
        let asked = join_all(groups.iter().map(|&it| self.seq_of(member, it, uri.post))).await;
        let found = groups.iter().zip(asked).find(|(_, seq)| seq.is_some());
        found.map(|(group, _)| *group)
    }

    /// A post's current version and the number of that version's entry, if they can be had.
    pub(crate) async fn version_of(&self, visit: Visit<'_>, post: EditId) -> Option<(EditId, Seq)> {
        let at = self.place_of(visit, post).await?;
        self.load(visit, &[PageKey::timeline(at), PageKey::marks(at)])
            .await;
        let mut link = self.link.lock();
        let view = visit.view(&mut link).ok()?.0;
        let (wrapper, mark) = view.marked(at).ok()??;
        let revised = mark.and_then(|mark| mark.revision.as_ref()?.history.last());
        Some((wrapper.current(mark).0, *revised.unwrap_or(&wrapper.seq)))
    }

    /// A post's current version as the host confirms it, which needs no view.
    pub(crate) async fn ask_for_version(
        &self,
        member: &Member,
        group: GroupId,
        post: EditId,
    ) -> Option<EditId> {
        let at = self.find_post(member, group, post).await?.at;
        let request = Lookup { group, post }.version_at(at);
        let found = self
            .link
            .call(&member.device, request)
            .await
            .ok()
            .filter(|it| !it.stale)?;
        Some(found.posts.iter().find(|it| it.uri.post == post)?.version)
    }

    /// Where a post is: by the view, or else by asking.
    pub(crate) async fn place_of(&self, visit: Visit<'_>, post: EditId) -> Option<PostAt> {
        let held = place_in(visit.view(&mut self.link.lock()).ok()?.0, post);
        match held {
            None if visit.confirmed => {
                Some(self.find_post(visit.member, visit.group, post).await?.at)
            }
            held => held,
        }
    }

    /// The hash of the record that a post began with: by the view, or else by asking for a moment.
    pub(crate) async fn first_cid(
        &self,
        member: &Member,
        group: GroupId,
        post: EditId,
    ) -> Option<Cid> {
        let shown = |view: &View| {
            let at = place_in(view, post)?;
            Some(view.page(PageKey::timeline(at)).ok()?.wrapper(at)?.cid)
        };
        let held = (self.link.lock().view_for(group, &member.did)).and_then(shown);
        if held.is_some() {
            return held;
        }
        let visit = Visit {
            member,
            group,
            confirmed: false,
        };
        let entry = timeout(CHECK_PATIENCE, self.entry_of(visit, post)).await;
        Some(entry.ok()??.content()?.1.cid)
    }

    /// Asks the host whose a post is, and where.
    async fn find_post(&self, member: &Member, group: GroupId, post: EditId) -> Option<FoundPost> {
        let lookup = Lookup { group, post };
        lookup.hear(
            &self
                .link
                .call(&member.device, lookup.question())
                .await
                .ok()?,
        )
    }

    /// Asks the host for the entry of an edit.
    pub(crate) async fn entry_of(&self, visit: Visit<'_>, edit: EditId) -> Option<Entry> {
        let seq = self.seq_of(visit.member, visit.group, edit).await?;
        self.entry_at(visit, seq).await.filter(|it| it.id == edit)
    }

    /// Asks the host for one entry.
    pub(super) async fn entry_at(&self, visit: Visit<'_>, seq: Seq) -> Option<Entry> {
        let Visit { member, group, .. } = visit;
        let request = GetLog {
            group,
            after: seq.checked_sub(1)?,
            limit: Some(1),
            evidence: false,
        };
        let frame = self.link.call(&member.device, request).await.ok()?.frame?;
        let entries = frame.entries(&frame.header.unverified().ok()?, None).ok()?;
        entries
            .into_iter()
            .map(|it| it.entry)
            .find(|it| it.seq == seq)
    }

    /// The member's post that began with this record, among the pages that are held.
    pub(crate) fn held_post_with(&self, visit: Visit<'_>, cid: Cid) -> Option<PostUri> {
        let (mut link, owner) = (self.link.lock(), visit.member.did);
        let view = visit.view(&mut link).ok()?.0;
        view.pages().find_map(|page| {
            let (_, Page::Timeline(rows)) = page else {
                return None;
            };
            let post = rows
                .iter()
                .find(|it| (it.cid, it.owner) == (cid, owner))?
                .id;
            Some(PostUri { owner, post })
        })
    }

    async fn seq_of(&self, member: &Member, group: GroupId, edit: EditId) -> Option<Seq> {
        saved_at(&self.verdict_on(member, group, edit).await.ok()?)
    }

    pub(crate) async fn verdict_on(
        &self,
        member: &Member,
        group: GroupId,
        edit: EditId,
    ) -> Result<Verdicts, Problem> {
        let request = GetVerdicts {
            group,
            ids: vec![edit],
            runs: Vec::new(),
            signed: false,
        };
        match self.link.call(&member.device, request).await {
            // A member whom a loss keeps from reading must still find the post that they retract.
            Err(problem) if problem.awaits.is_some() => {
                let request = GetAttestations {
                    group,
                    ids: vec![edit],
                    closings_after: Seq::from(u32::MAX),
                };
                let found = self.link.call(&member.device, request).await?;
                Ok(Verdicts {
                    seq: 0,
                    stale: found.stale,
                    verdicts: found.verdicts,
                    receipts: Vec::new(),
                })
            }
            reply => reply,
        }
    }
}

/// Refuses an address whose post is that of another `owner`.
fn check_address(uri: PostUri, owner: Did) -> Result<(), Error> {
    match owner == uri.owner {
        true => Ok(()),
        false => Err(Error::NotFound(format!(
            "there is no post {uri}, since another member wrote the one with that id; check the address"
        ))),
    }
}

/// The number of the one edit that was asked about, if it is saved.
fn saved_at(reply: &Verdicts) -> Option<Seq> {
    match reply.verdicts.first()?.verdict {
        Verdict::Saved(seq) => Some(seq),
        Verdict::Rejected(_) => None,
    }
}

/// Where a post is, if the view holds its page.
pub(crate) fn place_in(view: &View, post: EditId) -> Option<PostAt> {
    view.pages().find_map(|page| {
        let (PageKey::Timeline(channel, number), Page::Timeline(rows)) = page else {
            return None;
        };
        let index = number * PAGE_ROWS + rows.iter().position(|row| row.id == post)? as u32;
        Some(PostAt { channel, index })
    })
}
