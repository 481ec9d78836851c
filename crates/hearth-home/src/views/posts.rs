//! Reading posts: a channel's timeline, and the pinned lists.

use std::collections::HashSet;

use hearth_client::{View, Window};
use hearth_core::wire::call::BodyRef;
use hearth_core::wire::{PostStatus, PostView};
use hearth_core::{Action, Blob, ChannelNo, Did, GroupId, PostAt, Record, cbor, limits};
use rusqlite::Connection;

use super::CONFIRM_PATIENCE;
use super::names::{NAME_PAGES, Names, held_names};
use crate::Error;
use crate::api::{
    AsOf, FileInfo, ListPins, PAGE_ITEMS, PendingPost, PinnedList, Pins, Post, Read, Timeline,
};
use crate::home::Home;
use crate::link::{Link, Note, VIEW_BODY_BYTES};
use crate::members::Member;
use crate::store::edits::{self, Stored};
use crate::store::records;
use crate::writes::channel_in;

/// The text of a record, unless it is of some other kind.
pub(crate) fn text_of(body: &[u8]) -> Option<String> {
    cbor::decode::<Record>(body).ok().map(|record| record.text)
}

impl Home {
    pub(crate) async fn read(&self, member: &Member, request: Read) -> Result<Timeline, Error> {
        let Read { before, limit, .. } = request;
        let limit = limit.min(PAGE_ITEMS as u32);
        let group = self.group_named(member, &request.group).await?;
        // The outbox is read first, so a post that is saved meanwhile is in one list or the other.
        let did = member.did;
        let mut own = self
            .db
            .read(move |db| pending_posts(db, &did, group))
            .await?;
        let visit = self.visit(member, group, CONFIRM_PATIENCE).await?;
        let Some(outlook) = self.outlook(member, group).await? else {
            return Err(self.unseen(visit));
        };
        let channel = channel_in(&outlook, &request.channel)?.id;
        let number = {
            let mut link = self.link.lock();
            let core = link.view_for(group, &member.did).and_then(View::core);
            core.and_then(|core| Some(core.channel(&channel)?.0))
        };

        // A group that is being founded has no view yet, only its founder's pending posts.
        let (mut posts, mut as_of) = (Vec::new(), AsOf::NOTHING);
        if let Some(number) = number {
            let settled = |link: &mut Link| {
                let Window { posts, settled } = window(link, group, &did, number, before, limit);
                let authors: Vec<_> = posts.iter().map(|post| post.uri.owner).collect();
                // The names are fetched beside the bodies.
                held_names(link, group, &did, &authors);
                settled.then_some(authors)
            };
            if let Some(authors) = self.until(self.fetch_deadline(visit), settled).await {
                self.names(visit, &authors[authors.len().saturating_sub(NAME_PAGES)..])
                    .await;
            }
        }
        {
            let mut link = self.link.lock();
            match visit.view(&mut link) {
                Ok((_, now)) => as_of = now,
                Err(error) if number.is_some() || matches!(error, Error::Forbidden(_)) => {
                    return Err(error);
                }
                Err(_) => {}
            }
            if let Some(number) = number {
                as_of.stale |= link.client().posts(group, number, before, limit).is_none();
                posts = window(&mut link, group, &did, number, before, limit).posts;
            }
        }
        let posts = self.shown(group, &member.did, posts).await?;
        let shown: HashSet<_> = posts.iter().map(|post| post.uri.post).collect();
        own.retain(|(stored, _)| {
            let here =
                matches!(stored.edit.action, Action::Post { channel: to, .. } if to == channel);
            here && !shown.contains(&stored.id())
        });
        let newest = own.drain(own.len().saturating_sub(limit as usize)..);
        let pending = newest.map(|(stored, body)| PendingPost {
            edit: self.link.lock().state_of(&stored),
            text: text_of(&body).unwrap_or_default(),
            attachments: FileInfo::all_of(Some(&body)),
        });
        let pending = pending.collect();
        self.save_view(group).await;
        let before = posts
            .first()
            .map(|post| post.index)
            .filter(|&index| index > 0);
        Ok(Timeline {
            as_of,
            posts,
            before,
            pending,
        })
    }

    pub(crate) async fn pins(&self, member: &Member, request: ListPins) -> Result<Pins, Error> {
        let group = self.group_named(member, &request.group).await?;
        let visit = self.visit(member, group, CONFIRM_PATIENCE).await?;
        let places = |view: &View| -> Vec<(String, Vec<PostAt>)> {
            let lists = view
                .core()
                .into_iter()
                .flat_map(|core| match &request.list {
                    Some(name) => Vec::from_iter(core.list_named(name)),
                    None => Vec::from_iter(&core.lists),
                });
            lists
                .map(|list| (list.name.clone(), list.pinned().map(|pin| pin.at).collect()))
                .collect()
        };
        let wanted = places(visit.view(&mut self.link.lock())?.0);
        let settled = |link: &mut Link| {
            let all = wanted.iter().flat_map(|(_, places)| places);
            let windows = all.map(|at| {
                link.client()
                    .posts(group, at.channel, Some(at.index + 1), 1)
            });
            let unsettled = windows.filter(|window| !window.as_ref().is_some_and(|it| it.settled));
            (unsettled.count() == 0).then_some(())
        };
        self.until(self.fetch_deadline(visit), settled).await;

        let (held, as_of) = {
            let mut link = self.link.lock();
            let (view, as_of) = visit.view(&mut link)?;
            let posts = |places: Vec<_>| {
                places
                    .into_iter()
                    .map(|at| view.post(at))
                    .collect::<Vec<_>>()
            };
            let held = places(view)
                .into_iter()
                .map(|(name, places)| (name, posts(places)));
            (held.collect::<Vec<_>>(), as_of)
        };
        let mut lists = Vec::new();
        for (name, posts) in held {
            let missing = posts.iter().filter(|post| post.is_none()).count();
            let posts = self
                .shown(group, &member.did, posts.into_iter().flatten().collect())
                .await?;
            lists.push(PinnedList {
                name,
                posts,
                missing,
            });
        }
        self.save_view(group).await;
        Ok(Pins { as_of, lists })
    }

    /// Posts as they are shown. Those of the members here are filled in from their records; and if
    /// one turns out to be retracted, by an entry that the view skipped, its records are erased.
    pub(crate) async fn shown(
        &self,
        group: GroupId,
        reader: &Did,
        mut posts: Vec<PostView>,
    ) -> Result<Vec<Post>, Error> {
        let authors: Vec<_> = posts.iter().map(|post| post.uri.owner).collect();
        let names = held_names(&mut self.link.lock(), group, reader, &authors).0;
        let own: Vec<_> = {
            let mut link = self.link.lock();
            let is_own = |post: &PostView| {
                let is_barred = post.status == PostStatus::Unavailable
                    && link.client().is_barred(group, &post.uri);
                link.is_home_of(&post.uri.owner) && !is_barred
            };
            posts.iter().map(is_own).collect()
        };
        let filled = self.db.read(move |db| {
            let mut missed = Vec::new();
            for (post, _) in posts.iter_mut().zip(own).filter(|(_, own)| *own) {
                let (uri, cid) = (post.uri, post.cid);
                match post.status {
                    PostStatus::Unavailable => {
                        let record = records::get_shown(db, group, &BodyRef { uri, cid })?;
                        record
                            .into_iter()
                            .for_each(|record| post.fill(record.bytes));
                    }
                    PostStatus::Retracted if !records::is_retracted(db, group, &uri)? => {
                        missed.push(uri)
                    }
                    _ => {}
                }
            }
            Ok((posts, missed))
        });
        let (posts, missed) = filled.await?;
        for uri in missed {
            self.link.lock().note(Note::Retracted(group, uri));
        }
        Ok(posts.into_iter().map(|view| post(view, &names)).collect())
    }
}

/// A member's posts to a group that have no verdict, each with its newest record.
fn pending_posts(
    db: &Connection,
    author: &Did,
    group: GroupId,
) -> Result<Vec<(Stored, Blob)>, Error> {
    let mut found = Vec::new();
    for stored in edits::pending_in(db, author, group)? {
        if let (Action::Post { .. }, Some(uri)) = (&stored.edit.action, stored.uri()) {
            let newest = edits::of_post(db, &uri)?.into_iter().rfind(Stored::stands);
            let record = newest
                .map(|newest| newest.record(db))
                .transpose()?
                .flatten();
            found.extend(record.map(|record| (stored, record.bytes)));
        }
    }
    Ok(found)
}

/// Up to `limit` posts, as far as they are held. What is missing is asked for, newest first.
fn window(
    link: &mut Link,
    group: GroupId,
    reader: &Did,
    channel: ChannelNo,
    mut before: Option<u32>,
    limit: u32,
) -> Window {
    let Some(client) = link.client_for(group, reader) else {
        return Window {
            posts: Vec::new(),
            settled: false,
        };
    };
    let (mut posts, mut body_bytes) = (Vec::new(), 0);
    loop {
        let left = limit - posts.len() as u32;
        let Window {
            posts: mut older,
            settled,
        } = client
            .posts(group, channel, before, left)
            .unwrap_or_else(|| {
                let held = client
                    .view(group)
                    .map(|view| view.posts(channel, before, left));
                Window {
                    posts: held.unwrap_or_default(),
                    settled: false,
                }
            });
        before = older.first().map(|post| post.index);
        body_bytes += older
            .iter()
            .filter_map(|post| post.body.as_deref())
            .map(<[u8]>::len)
            .sum::<usize>();
        let more = older.len() == limits::CALL_ITEMS && older.len() < left as usize;
        older.append(&mut posts);
        posts = older;
        // The view must be able to hold all these bodies at once, and those of the next window.
        if !(settled && more && body_bytes < VIEW_BODY_BYTES / 4) {
            return Window { posts, settled };
        }
    }
}

fn post(view: PostView, names: &Names) -> Post {
    Post {
        uri: view.uri,
        seq: view.seq,
        status: view.status,
        withheld: view.withheld,
        text: view.body.as_deref().and_then(text_of),
        attachments: FileInfo::all_of(view.body.as_deref()),
        author: view.uri.owner,
        name: names.get(&view.uri.owner).cloned(),
        cid: view.cid,
        index: view.index,
        time: view.time,
        revised: view.version != view.uri.post,
        parent: view.parent,
        replies: view.replies,
        reactions: view.reactions,
    }
}
