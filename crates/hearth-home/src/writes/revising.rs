//! Revising a post without losing what else it holds.
//!
//! A revision changes only the text. Nodes erase a post's files when it is revised, and may have
//! held the only copy. So a revision is made only once this server knows which files the post has,
//! and holds every part of them. Otherwise it is refused.

use hearth_core::wire::PostStatus;
use hearth_core::wire::call::{BodyRef, GetParts, Part};
use hearth_core::{Action, Cid, EditId, GroupId, PostUri};
use rusqlite::Connection;
use tokio::time::timeout;

use super::REFRESH_PATIENCE;
use super::Writes;
use super::texts::{Composed, Matter};
use crate::Error;
use crate::connection::patience;
use crate::members::Member;
use crate::store::edits::{self, Fate, Stored};
use crate::store::recovered;
use crate::views::CONFIRM_PATIENCE;

/// What [`Home::fetch_for_revision`] found, if it had to look.
pub(super) type Fetched = Option<Result<Matter, Error>>;

impl Writes {
    /// Fetches what a revision must keep, unless that is here. It can take minutes, so it is done
    /// before the member's turn to write, which a retraction needs too.
    pub(super) async fn fetch_for_revision(
        &self,
        member: &Member,
        group: GroupId,
        post: EditId,
    ) -> Fetched {
        let (_, held) = self.held_of(member, group, post).await.ok()?;
        match held {
            Some(_) => None,
            None => Some(self.shown_matter(member, group, post).await),
        }
    }

    /// A revision replaces the member's pending one, or else the newest version that is known.
    pub(super) async fn revision(
        &self,
        member: &Member,
        group: GroupId,
        uri: PostUri,
        (text, is_bots): (String, bool),
        fetched: Fetched,
    ) -> Result<Composed, Error> {
        let post = uri.post;
        let (versions, held) = self.held_of(member, group, post).await?;
        let kept = match (held, fetched) {
            (Some(held), _) => held,
            (None, Some(fetched)) => fetched?,
            (None, None) => self.shown_matter(member, group, post).await?,
        };
        let replaces = self.newest_version(member, group, post, &versions).await;
        let bot = kept.bot || is_bots;
        Matter { text, bot, ..kept }.pinned(|content| Action::Revise {
            post,
            replaces,
            content,
        })
    }

    /// The versions of a post that are here, and what a revision keeps of it if that is here too.
    async fn held_of(
        &self,
        member: &Member,
        group: GroupId,
        post: EditId,
    ) -> Result<(Vec<Stored>, Option<Matter>), Error> {
        let (owner, this) = (member.did, member.device.key.public());
        let known = self.db.read(move |db| {
            let mut versions = edits::of_post(db, &PostUri { owner, post })?;
            versions.retain(|stored| stored.group == group);
            let retracts = |it: &Stored| it.retracts().is_some() && !it.is_refused();
            let is_retracted = versions.iter().any(retracts);
            // Another device may prove to be revoked, and the revision would then be saved.
            let may_fail = |it: &Stored| it.fate == Fate::Pending && it.key != this;
            let is_in_doubt =
                is_retracted && versions.iter().filter(|it| retracts(it)).all(may_fail);
            versions.retain(|stored| stored.edit.action.content().is_some());
            let held = held_matter(db, group, PostUri { owner, post }, &versions)?;
            if is_in_doubt && held.is_none() {
                return Err(Error::Unavailable(
                    "another of your devices has retracted this post, and the host has not \
                     decided that yet; try again when it has"
                        .into(),
                ));
            }
            Ok((versions, held.or(is_retracted.then(Matter::default))))
        });
        known.await
    }

    async fn newest_version(
        &self,
        member: &Member,
        group: GroupId,
        post: EditId,
        versions: &[Stored],
    ) -> EditId {
        // Versions from other devices come in the order of their clocks, which may be wrong.
        let is_last = |stored: &&Stored| {
            let replaces = |other: &Stored| matches!(other.edit.action, Action::Revise { replaces, .. } if replaces == stored.id());
            stored.fate == Fate::Pending
                && !versions
                    .iter()
                    .any(|other| other.stands() && replaces(other))
        };
        if let Some(pending) = versions.iter().rfind(is_last) {
            return pending.id();
        }
        let is_aside = self.link.lock().client().is_aside(group);
        let mut shown = None;
        if is_aside {
            // A host that is late with this would be later still with the whole group.
            let asked = timeout(
                REFRESH_PATIENCE,
                self.views.ask_for_version(member, group, post),
            );
            if let Ok(Some(version)) = asked.await {
                return version;
            }
        } else if let Ok(visit) = self.views.visit(member, group, REFRESH_PATIENCE).await {
            shown = self.views.version_of(visit, post).await;
        }
        let saved = |stored: &Stored| Some((stored.id(), stored.seq()?));
        let owner = member.did;
        let fetched = self
            .db
            .read(move |db| recovered::of_post(db, &PostUri { owner, post }));
        let fetched = fetched.await.ok().flatten().map(|it| (it.edit, it.seq));
        let newest = versions.iter().filter_map(saved).chain(shown.or(fetched));
        newest.max_by_key(|(_, seq)| *seq).map_or(post, |it| it.0)
    }

    /// What a revision keeps of a post that is not here whole, as the group has it.
    async fn shown_matter(
        &self,
        member: &Member,
        group: GroupId,
        post: EditId,
    ) -> Result<Matter, Error> {
        let shown = async {
            let visit = self.views.visit(member, group, CONFIRM_PATIENCE).await?;
            let unknown = || Error::NotFound("the post was not found".into());
            let at = self.views.place_of(visit, post).await.found();
            let at = at.ok_or_else(unknown)?;
            let owner = member.did;
            let read = self
                .views
                .record_at(visit, at, PostUri { owner, post })
                .await;
            let seen = visit.view(&mut self.link.lock())?.0.post(at);
            // No revision of such a post is ever saved, and the host will say why.
            if let Ok(Some(it)) = seen
                && (it.status == PostStatus::Retracted || it.uri.owner != owner)
            {
                return Ok(Matter::default());
            }
            let (version, record) = read?;
            let matter = record.map_or_else(Matter::default, |record| Matter {
                attachments: record.attachments,
                uncached: record.uncacheable,
                bot: record.bot,
                ..Matter::default()
            });
            self.with_parts(member, group, version, matter).await
        };
        shown.await.map_err(|why| {
            Error::Unavailable(format!(
                "this server cannot get all of the post now ({why}), so a revision could lose its \
                 attachments; try again later or on the device that wrote it, or retract it and \
                 post anew"
            ))
        })
    }

    /// Fetches the parts of the attachments that `version` pins.
    async fn with_parts(
        &self,
        member: &Member,
        group: GroupId,
        version: BodyRef,
        mut matter: Matter,
    ) -> Result<Matter, Error> {
        let all = GetParts {
            group,
            post: version,
            parts: matter.missing_parts(),
            warm: false,
            hidden: false,
        };
        let came = |new: Vec<Part>| {
            let bytes = new.into_iter().filter_map(|it| it.bytes);
            matter.parts.extend(bytes);
            Ok(())
        };
        patience::unbounded(self.views.fetch_parts(member, all, came)).await?;
        Ok(matter)
    }
}

/// What a revision keeps of a post that is here whole. A rejected revision says nothing of that.
fn held_matter(
    db: &Connection,
    group: GroupId,
    uri: PostUri,
    versions: &[Stored],
) -> Result<Option<Matter>, Error> {
    let telling = versions
        .iter()
        .filter(|it| it.id() == uri.post || it.stands());
    let matter = match telling.max_by_key(|it| (it.seq(), it.id() == uri.post)) {
        Some(base) => Matter::of(db, base)?,
        None => match recovered::of_post(db, &uri)?.filter(|it| it.group == group) {
            Some(recovered) => Matter::of_record(db, group, &recovered.record)?,
            None => None,
        },
    };
    Ok(matter.filter(|it| it.missing_parts().is_empty()))
}

impl Matter {
    /// The parts that its attachments pin, and that it lacks.
    fn missing_parts(&self) -> Vec<Cid> {
        let held = Vec::from_iter(self.parts.iter().map(|part| Cid::of(part)));
        let mut missing = Vec::new();
        for cid in self.attachments.iter().flat_map(|it| &it.parts) {
            if !(held.contains(cid) || missing.contains(cid)) {
                missing.push(*cid);
            }
        }
        missing
    }
}
