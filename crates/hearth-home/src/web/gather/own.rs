//! The member's own edits, with their texts.

use hearth_core::{Action, EditId, GroupId, PostUri};
use rusqlite::Connection;

use super::{FOUND, Group, Look, Query, Shown};
use crate::Error;
use crate::api::{EditState, FileInfo, Status};
use crate::home::now_us;
use crate::store::edits::{self, Stored};
use crate::store::searching;
use crate::store::web;
use crate::views::text_of;

/// Edits in a list.
pub(in crate::web) const LISTED: usize = 100;
/// How long a saved post stays in sight, if others have pushed it out of the window at once.
const LINGER_US: u64 = 5_000_000;

pub(in crate::web) struct OwnEdit {
    pub(in crate::web) state: EditState,
    pub(in crate::web) action: Action,
    /// What its record says, unless it has none or is retracted.
    pub(in crate::web) text: Option<String>,
    pub(in crate::web) files: Vec<FileInfo>,
}

impl Look<'_> {
    /// The newest edits that are pending, or rejected and not yet dealt with.
    pub(in crate::web) async fn unsaved(
        &self,
        group: Option<GroupId>,
    ) -> Result<Vec<OwnEdit>, Error> {
        let did = self.me.did;
        self.own(move |db| web::unsaved(db, &did, group, LISTED))
            .await
    }

    /// How many edits are pending, and how many are rejected and not yet dealt with.
    pub(in crate::web) async fn count_unsaved(&self) -> Result<(u64, u64), Error> {
        let did = self.me.did;
        let both = move |db: &_| {
            Ok((
                edits::count_pending(db, &did)?,
                web::count_rejected(db, &did)?,
            ))
        };
        self.home.db.read(both).await
    }

    /// A page of those edits: the rejected and then the pending, each newest first.
    pub(in crate::web) async fn outbox(&self, skip: u64) -> Result<Vec<OwnEdit>, Error> {
        let did = self.me.did;
        self.own(move |db| web::outbox(db, &did, (skip, LISTED)))
            .await
    }

    /// The text of one of the member's edits, unless it has none or is retracted.
    pub(in crate::web) async fn own_text(&self, id: EditId) -> Result<Option<String>, Error> {
        let did = self.me.did;
        let one = move |db: &_| {
            Ok(Vec::from_iter(
                edits::get(db, id)?.filter(|it| it.author == did),
            ))
        };
        Ok(self.own(one).await?.pop().and_then(|edit| edit.text))
    }

    pub(in crate::web) async fn newest_saved(&self) -> Result<Vec<OwnEdit>, Error> {
        let (did, limit) = (self.me.did, Some(FOUND as u32));
        self.own(move |db| edits::newest(db, &did, Some(Status::Saved), limit))
            .await
    }

    /// The versions of one of the member's posts that are here, oldest first.
    pub(in crate::web) async fn versions(&self, uri: PostUri) -> Result<Vec<OwnEdit>, Error> {
        let owner = self.me.did;
        let mut all = self
            .own(move |db| edits::of_post(db, &PostUri { owner, ..uri }))
            .await?;
        all.retain(|edit| edit.text.is_some());
        Ok(all)
    }

    /// A page of the member's records that match, newest first, and where the next page begins.
    pub(in crate::web) async fn records(
        &self,
        group: Option<GroupId>,
        query: &Query,
        skip: u32,
    ) -> Result<(Vec<OwnEdit>, Option<u32>), Error> {
        let (did, query) = (self.me.did, query.clone());
        let fit = move |body: &[u8]| query.matches(body);
        let page = move |db: &_| searching::with_records(db, &did, group, fit, (skip, FOUND));
        let found = self.own(page).await?;
        let next = (found.len() == FOUND).then_some(skip.saturating_add(FOUND as u32));
        Ok((found, next))
    }

    async fn own(
        &self,
        select: impl FnOnce(&Connection) -> Result<Vec<Stored>, Error> + Send + 'static,
    ) -> Result<Vec<OwnEdit>, Error> {
        let found = self.home.db.read(move |db| {
            let with_record = |stored: Stored| Ok((stored.record(db)?, stored));
            select(db)?
                .into_iter()
                .map(with_record)
                .collect::<Result<Vec<_>, _>>()
        });
        let found = found.await?.into_iter().map(|(record, stored)| OwnEdit {
            state: self.home.link.lock().state_of(&stored),
            files: FileInfo::all_of(record.as_ref().map(|record| &record.bytes[..])),
            text: record.and_then(|record| text_of(&record.bytes)),
            action: stored.edit.action,
        });
        Ok(found.collect())
    }
}

impl Group<'_> {
    /// The text of the last revision of a post that is pending, or saved past the view.
    pub(in crate::web) async fn unshown_version(
        &self,
        shown: &Shown,
    ) -> Result<Option<String>, Error> {
        let mut versions = self.look.versions(shown.post.uri).await?;
        versions.retain(|it| {
            let is_ahead =
                it.state.status == Status::Pending || it.state.seq > Some(self.as_of.seq);
            is_ahead && it.state.group == self.id
        });
        // Versions from other devices come in the order of their clocks, which may be wrong.
        let is_replaced = |old: &OwnEdit| {
            let mut all = versions.iter();
            all.any(|it| matches!(it.action, Action::Revise { replaces, .. } if replaces == old.state.id))
        };
        let last = versions.iter().rfind(|it| !is_replaced(it));
        Ok(last.and_then(|it| it.text.clone()))
    }

    /// The member's edits that a page may not show otherwise: saved just now, pending or rejected.
    pub(in crate::web) async fn unshown(&self) -> Result<Vec<OwnEdit>, Error> {
        let (did, group, seq) = (self.look.me.did, self.id, self.as_of.seq);
        let both = move |db: &_| {
            let mut saved = web::saved_lately(db, &did, group)?;
            saved.retain(|it| it.seq() > Some(seq) || it.id().created_us() + LINGER_US > now_us());
            Ok([saved, web::unsaved(db, &did, Some(group), LISTED)?].concat())
        };
        self.look.own(both).await
    }
}
