//! The member's own edits, with their texts.

use std::collections::HashMap;

use hearth_core::page::{Channel, Core};
use hearth_core::wire::PostStatus;
use hearth_core::{Action, Content, Did, EditId, GroupId, PostUri, Seq};
use rusqlite::Connection;

use super::{FOUND, Group, Look, Shown, Subject};
use crate::Error;
use crate::api::{EditState, FileInfo, Status};
use crate::clock::now_us;
use crate::search::{Folding, Words};
use crate::store::edits::{self, Stored};
use crate::store::recovered::{self, Recovered};
use crate::store::{records, restored, searching, web};
use crate::views::intents::intent;
use crate::views::{place_in, text_of};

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
    /// Whether its record came from a backup, and may not be read yet.
    pub(in crate::web) is_held_back: bool,
    /// What it asks for, in words.
    pub(in crate::web) intent: Option<String>,
    /// Whether the member has sent it again, or chosen not to.
    pub(in crate::web) is_dismissed: bool,
    /// Whether it is a version of a post that has failed and was sent again.
    pub(in crate::web) is_copy: bool,
    /// Whether it is a version of a post of which a later one is saved.
    pub(in crate::web) is_replaced: bool,
    /// Whether it is a post to a channel that is closed.
    pub(in crate::web) is_shut_out: bool,
    /// Whether it is a text that, sent again, could have readers whom it was not written for.
    pub(in crate::web) may_gain_readers: bool,
    /// Where else a rejected post can go, if its own channel takes none.
    pub(in crate::web) elsewhere: Vec<(EditId, String)>,
}

impl OwnEdit {
    /// Of a recovered record's edit, only the post and the text are known, as of a revision.
    fn recovered(it: &Recovered) -> Self {
        let (post, bytes) = (it.record.uri.post, &it.record.bytes[..]);
        Self {
            state: EditState::recovered(it),
            action: Action::Revise {
                post,
                replaces: post,
                content: Content::of(bytes),
            },
            text: text_of(bytes),
            files: FileInfo::all_of(Some(bytes)),
            is_held_back: false,
            intent: Some("Post".into()),
            is_dismissed: false,
            may_gain_readers: false,
            is_copy: false,
            is_replaced: false,
            is_shut_out: false,
            elsewhere: Vec::new(),
        }
    }
}

/// An edit of the member's, other than a new post, that the view may not show yet.
pub(in crate::web) struct Ahead {
    pub(in crate::web) action: Action,
    pub(in crate::web) subject: Option<Subject>,
    pub(in crate::web) is_pending: bool,
}

impl Look<'_> {
    /// Those of the posts that the tab keeps a revision of which are retracted, so it must drop that.
    pub(in crate::web) async fn retracted_of_kept(&self) -> Result<Vec<EditId>, Error> {
        let owner = self.me.did;
        let parse = |kept: &str| {
            let (group, post) = kept.split_once('.')?;
            let post = post.parse().ok()?;
            Some((group.parse().ok()?, PostUri { owner, post }))
        };
        let kept: Vec<(GroupId, _)> = self.place.kept.split(',').filter_map(parse).collect();
        if kept.is_empty() {
            return Ok(Vec::new());
        }
        let find = move |db: &Connection| {
            let mut retracted = Vec::new();
            for (group, uri) in kept {
                retracted.extend(records::is_retracted(db, group, &uri)?.then_some(uri.post));
            }
            Ok(retracted)
        };
        self.app.db.read(find).await
    }

    /// The newest edits that are pending, or rejected and not yet dealt with.
    pub(in crate::web) async fn unsaved(
        &self,
        group: Option<GroupId>,
    ) -> Result<Vec<OwnEdit>, Error> {
        let did = self.me.did;
        self.own(move |db| web::unsaved(db, &did, group, LISTED))
            .await
    }

    /// The member's last attempt to join a group, if that is among their newest edits.
    pub(in crate::web) async fn last_attempt(
        &self,
        group: GroupId,
    ) -> Result<Option<OwnEdit>, Error> {
        let did = self.me.did;
        let last = self.own(move |db| {
            let newest = edits::newest(db, &did, None, Some(LISTED as u32))?.into_iter();
            let mut own = newest.filter(|it| it.group == group);
            let joins = |it: &Stored| {
                matches!(it.edit.action, Action::Join { .. } | Action::RequestJoin {})
            };
            Ok(Vec::from_iter(own.rfind(joins)))
        });
        Ok(last.await?.pop())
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
        self.app.db.read(both).await
    }

    /// A page of those edits: the rejected and then the pending, each oldest first.
    pub(in crate::web) async fn outbox(&self, skip: u64) -> Result<Vec<OwnEdit>, Error> {
        let did = self.me.did;
        self.own(move |db| web::outbox(db, &did, (skip, LISTED)))
            .await
    }

    /// What the member has done in a group, besides posting, that a view at `seq` does not show.
    pub(super) async fn ahead(&self, group: GroupId, seq: Seq) -> Result<Vec<Ahead>, Error> {
        let did = self.me.did;
        let both = self.app.db.read(move |db| {
            // An edit that is saved between the two reads is in both.
            let pending = web::pending_acts(db, &did, group)?;
            let saved = web::saved_lately(db, &did, group)?.into_iter();
            let all = saved.filter(|it| it.seq() > Some(seq)).chain(pending);
            let ahead = |it: Stored| Ahead {
                subject: Subject::of(it.id(), did, &it.edit.action),
                is_pending: it.seq().is_none(),
                action: it.edit.action,
            };
            Ok(all.map(ahead).collect())
        });
        both.await
    }

    /// The first of the retractions that a revoked device signed, each with the text that it would
    /// erase, and how many there are.
    #[expect(clippy::expect_used, reason = "a retraction names a post")]
    pub(in crate::web) async fn disowned(&self) -> Result<(Vec<OwnEdit>, usize), Error> {
        let did = self.me.did;
        let mut all = (self
            .app
            .db
            .read(move |db| edits::disowned_retractions(db, &did)))
        .await?;
        let count = all.len();
        all.truncate(LISTED);
        let mut listed = self.own(|_| Ok(all)).await?;
        for edit in &mut listed {
            let uri = edit.state.uri.expect("a retraction names a post");
            let mut versions = self.versions(uri).await?;
            versions.sort_by_key(|it| it.state.seq);
            (edit.text, edit.files) = match versions.pop() {
                Some(newest) => (newest.text, newest.files),
                None => self.in_view(edit.state.group, uri).unwrap_or_default(),
            };
        }
        Ok((listed, count))
    }

    /// A post of the member's whose record is on another device, as far as the view shows it.
    fn in_view(&self, group: GroupId, uri: PostUri) -> Option<(Option<String>, Vec<FileInfo>)> {
        let mut link = self.app.link.lock();
        let view = link.view_for(group, &self.me.did)?;
        let post = view.post(place_in(view, uri.post)?).ok()??;
        let body = post
            .body
            .filter(|_| post.uri == uri && post.status == PostStatus::Available)?;
        Some((text_of(&body), FileInfo::all_of(Some(&body))))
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
        words: &Words,
        skip: u32,
    ) -> Result<(Vec<OwnEdit>, Option<u32>), Error> {
        let version = self.app.db.read(searching::version).await?;
        let (did, sought, mut folding) = (self.me.did, words.clone(), Folding::default());
        let fit = move |body: &[u8]| sought.are_in(&folding.of_body(body));
        let page = move |db: &_| searching::with_records(db, &did, group, fit, (skip, FOUND));
        let asked = (group, words.clone(), skip, version);
        let ids = self
            .tab
            .own_matches
            .of(asked, self.app.db.read(page))
            .await?;
        let same = ids.clone();
        let get_recovered = move |db: &_| {
            let get = |id| recovered::get_own(db, &did, id).transpose();
            same.into_iter().filter_map(get).collect()
        };
        let recovered: Vec<_> = self.app.db.read(get_recovered).await?;
        let get = move |db: &_| {
            ids.iter()
                .filter_map(|id| edits::get(db, *id).transpose())
                .collect()
        };
        let mut found = self.own(get).await?;
        found.extend(recovered.iter().map(OwnEdit::recovered));
        let next = (found.len() == FOUND).then_some(skip.saturating_add(FOUND as u32));
        Ok((found, next))
    }

    async fn own(
        &self,
        select: impl FnOnce(&Connection) -> Result<Vec<Stored>, Error> + Send + 'static,
    ) -> Result<Vec<OwnEdit>, Error> {
        let found = self.app.db.read(move |db| {
            let with_record = |stored: Stored| {
                let resent = match stored.uri() {
                    Some(uri) if uri.post == stored.id() => stored.resent,
                    Some(uri) => edits::get(db, uri.post)?.and_then(|post| post.resent),
                    None => None,
                };
                let post = (stored.uri()).filter(|_| stored.edit.action.content().is_some());
                let is_held_back = match post {
                    Some(uri) => restored::is_unchecked(db, stored.group, &uri)?,
                    None => false,
                };
                let record = (!is_held_back).then(|| records::own_of(db, &stored));
                Ok((
                    resent.is_some(),
                    (record.transpose()?.flatten(), is_held_back),
                    web::is_dismissed(db, stored.id())?,
                    web::is_replaced(db, stored.id())?,
                    stored,
                ))
            };
            select(db)?
                .into_iter()
                .map(with_record)
                .collect::<Result<Vec<_>, _>>()
        });
        let (found, mut cores) = (found.await?, HashMap::new());
        let edits = found.into_iter().map(|(is_copy, (record, is_held_back), is_dismissed, is_replaced, stored)| {
            let (group, action) = (stored.group, &stored.edit.action);
            // A post that stands needs no names, and most edits are such.
            let core = (record.is_none() || !stored.stands()).then(|| {
                &*cores.entry(group).or_insert_with(|| {
                    let mut link = self.app.link.lock();
                    link.view_for(group, &self.me.did)?.core().cloned()
                })
            });
            let core = core.and_then(Option::as_ref);
            let name = |did: &Did| Group::with_tag(self.name_in(group, did), did);
            let (intent, elsewhere) = (intent(action, core, name), elsewhere(action, core));
            let is_closed = |id| Some(core?.channel(id)?.1.closed.is_some());
            let was_for_members = stored.is_private && core.is_some_and(|it| it.profile.public);
            OwnEdit {
                may_gain_readers: was_for_members || stored.is_stopped() || !stored.guards.is_empty(),
                is_shut_out: matches!(action, Action::Post { channel, .. } if is_closed(channel) == Some(true)),
                state: self.app.link.lock().state_of(&stored),
                files: FileInfo::all_of(record.as_ref().map(|record| &record.bytes[..])),
                text: record.and_then(|record| text_of(&record.bytes)),
                action: stored.edit.action,
                intent,
                is_held_back,
                is_dismissed,
                is_copy,
                is_replaced,
                elsewhere,
            }
        });
        Ok(edits.collect())
    }
}

/// The other channels that are not closed, if a post's own is closed, read-only or not there. Those
/// that anyone can post in come first.
fn elsewhere(action: &Action, core: Option<&Core>) -> Vec<(EditId, String)> {
    let (Action::Post { channel, .. }, Some(core)) = (action, core) else {
        return Vec::new();
    };
    let is_shut = |it: &Channel| it.closed.or(it.read_only).is_some();
    if core.channel(channel).is_some_and(|(_, it)| !is_shut(it)) {
        return Vec::new();
    }
    let mut others = Vec::from_iter(
        core.channels
            .iter()
            .filter(|it| it.closed.is_none() && it.private.is_none() && it.id != *channel),
    );
    others.sort_by_key(|it| is_shut(it));
    others.iter().map(|it| (it.id, it.name.clone())).collect()
}

impl Group<'_> {
    /// How many of the member's edits here are pending. Counting may stop at [`LISTED`].
    pub(in crate::web) async fn count_pending(&self) -> Result<usize, Error> {
        let (did, group) = (self.look.me.did, self.id);
        let count = move |db: &_| web::count_pending_in(db, &did, group, LISTED);
        self.look.app.db.read(count).await
    }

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
            let is_recent = |id: EditId| now_us().abs_diff(id.created_us()) < LINGER_US;
            saved.retain(|it| it.seq() > Some(seq) || is_recent(it.id()));
            Ok([saved, web::unsaved(db, &did, Some(group), LISTED)?].concat())
        };
        self.look.own(both).await
    }
}
