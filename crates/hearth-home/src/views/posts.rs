//! Reading posts: a channel's timeline, and the pinned lists.

use std::collections::HashSet;

use hearth_client::View;
use hearth_core::wire::call::BodyRef;
use hearth_core::wire::{PostStatus, PostView};
use hearth_core::{
    Action, Blob, ChannelNo, Did, EditId, GroupId, PageKey, PostAt, Record, cbor, limits,
};
use rusqlite::Connection;

use super::Views;
use super::names::{Names, held_names};
use super::whole::Needs;
use super::{CONFIRM_PATIENCE, channel_in};
use crate::Error;
use crate::api::{
    AsOf, FileInfo, ListPins, PAGE_ITEMS, PendingPost, PinnedList, Pins, Post, Read, Timeline,
};
use crate::link::Note;
use crate::link::VIEW_BODY_BYTES;
use crate::members::Member;
use crate::store::edits::{self, Stored};
use crate::store::records;

/// The text in one page of a timeline.
pub(super) const READ_BYTES: usize = VIEW_BODY_BYTES / 2;
/// The text in one answer of pins, which is that of the longest list.
const PINS_BYTES: usize = limits::PINS * limits::BODY_BYTES;

/// The text of a record, unless it is of some other kind.
pub(crate) fn text_of(body: &[u8]) -> Option<String> {
    cbor::decode::<Record>(body).ok().map(|record| record.text)
}

impl Views {
    pub(crate) async fn read(&self, member: &Member, request: Read) -> Result<Timeline, Error> {
        self.read_within(member, request, CONFIRM_PATIENCE).await
    }

    /// The same, with this `patience` for the view's confirmation.
    pub(super) async fn read_within(
        &self,
        member: &Member,
        request: Read,
        patience: std::time::Duration,
    ) -> Result<Timeline, Error> {
        let Read { before, limit, .. } = request;
        let limit = limit.min(PAGE_ITEMS as u32);
        let group = self.group_named(member, &request.group).await?;
        // The outbox is read first, so a post that is saved meanwhile is in one list or the other.
        let known = self.outlook(member, group).await?;
        let likely = known.and_then(|it| Some(channel_in(&it, &request.channel).ok()?.id));
        let did = member.did;
        let pending_in =
            |channel| (self.db).read(move |db| pending_posts(db, (&did, group), channel, limit));
        let mut own = pending_in(likely).await?;
        let visit = self.visit(member, group, patience).await?;
        let Some(outlook) = self.outlook(member, group).await? else {
            return Err(self.unseen(visit));
        };
        let channel = channel_in(&outlook, &request.channel)?;
        if let Some(log) = channel.private_log(group) {
            let (group, channel) = (log.to_string(), channel.id.to_string());
            let request = Read {
                group,
                channel,
                ..request
            };
            return Box::pin(self.read_within(member, request, visit.patience_within())).await;
        }
        let channel = channel.id;
        if likely != Some(channel) {
            own = pending_in(Some(channel)).await?;
        }
        let number = {
            let mut link = self.link.lock();
            let core = link.view_for(group, &member.did).and_then(View::core);
            core.and_then(|core| Some(core.channel(&channel)?.0))
        };

        let (posts, as_of) = match number {
            Some(number) => {
                let newest = |needs: &mut Needs| newest(needs, number, before, limit);
                let mut taken = self.take_whole(visit, READ_BYTES, newest).await?;
                let held = taken.answer.iter().map_while(|at| taken.posts.remove(at));
                let mut posts = Vec::from_iter(held);
                posts.reverse();
                (self.filled(group, posts, &taken.names).await?, taken.as_of)
            }
            // A group that is being founded has no view yet, only its founder's pending posts.
            None => match visit.view(&mut self.link.lock()) {
                Ok((_, as_of)) => (Vec::new(), as_of),
                Err(error @ Error::Forbidden(_)) => return Err(error),
                Err(_) => (Vec::new(), AsOf::NOTHING),
            },
        };
        let shown: HashSet<_> = posts.iter().map(|post| post.uri.post).collect();
        own.retain(|(stored, _)| !shown.contains(&stored.id()));
        let pending = own.into_iter().rev().map(|(stored, body)| PendingPost {
            edit: self.link.lock().state_of(&stored),
            text: text_of(&body).unwrap_or_default(),
            attachments: FileInfo::all_of(Some(&body)),
        });
        let pending = pending.collect();
        self.driver.save_view(group).await;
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
        let places = |needs: &mut Needs| {
            let core = needs.core();
            let lists = match &request.list {
                Some(name) => Vec::from_iter(core.list_named(name)),
                None => Vec::from_iter(&core.lists),
            };
            let lists = lists.into_iter().map(|list| {
                let places = Vec::from_iter(list.pinned().map(|pin| pin.at));
                places.iter().for_each(|&at| _ = needs.uncounted_post(at));
                (list.name.clone(), places)
            });
            // Every post comes before any count, since a list cannot be read in pages.
            let lists = Vec::from_iter(lists);
            (lists.iter().flat_map(|it| &it.1)).for_each(|&at| needs.counts(at));
            lists
        };
        let taken = self.take_whole(visit, PINS_BYTES, places).await?;
        let (mut lists, mut as_of) = (Vec::new(), taken.as_of);
        for (name, places) in taken.answer {
            let posts = Vec::from_iter(places.iter().filter_map(|at| taken.posts.get(at).cloned()));
            let missing = places.len() - posts.len();
            as_of.stale |= missing > 0;
            lists.push(PinnedList {
                name,
                posts: self.filled(group, posts, &taken.names).await?,
                missing,
            });
        }
        self.driver.save_view(group).await;
        Ok(Pins { as_of, lists })
    }

    /// Posts as they are shown, with the names that are held.
    pub(crate) async fn shown(
        &self,
        group: GroupId,
        reader: &Did,
        posts: Vec<PostView>,
    ) -> Result<Vec<Post>, Error> {
        let authors: Vec<_> = posts.iter().map(|post| post.uri.owner).collect();
        let names = held_names(&mut self.link.lock(), group, reader, &authors).0;
        self.filled(group, posts, &names).await
    }

    /// The posts of the members here are filled in from their records; and if one turns out to be
    /// retracted, by an entry that the view skipped, its records are erased.
    pub(super) async fn filled(
        &self,
        group: GroupId,
        mut posts: Vec<PostView>,
        names: &Names,
    ) -> Result<Vec<Post>, Error> {
        let own: Vec<_> = {
            let mut link = self.link.lock();
            let is_own = |post: &PostView| {
                let is_barred = post.status == PostStatus::Unavailable
                    && (link.client().is_barred(group, &post.uri)
                        || !link.shows_records(group, post.uri.owner));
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
        Ok(posts.into_iter().map(|view| post(view, names)).collect())
    }
}

/// A member's newest posts to a channel that have no verdict, newest first, each with its newest record.
fn pending_posts(
    db: &Connection,
    (author, group): (&Did, GroupId),
    channel: Option<EditId>,
    limit: u32,
) -> Result<Vec<(Stored, Blob)>, Error> {
    let (mut found, mut before) = (Vec::new(), None);
    while let Some(channel) = channel.filter(|_| found.len() < limit as usize)
        && let Some((place, stored)) = edits::pending_before(db, author, group, before)?
    {
        before = Some(place);
        let is_here =
            matches!(stored.edit.action, Action::Post { channel: to, .. } if to == channel);
        if let Some(uri) = stored.uri().filter(|_| is_here) {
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

/// The places of up to `limit` posts, newest first, as far as the read has room for them.
fn newest(needs: &mut Needs, channel: ChannelNo, before: Option<u32>, limit: u32) -> Vec<PostAt> {
    let count = needs
        .page(PageKey::Count(channel))
        .and_then(|it| it.count());
    let end = count.map_or(0, |count| before.unwrap_or(count).min(count));
    let places = (end.saturating_sub(limit)..end).rev();
    // How much room a post takes is known only from its pages, so not all are asked for at once.
    let mut unheld = 0;
    let taken = places
        .map(|index| PostAt { channel, index })
        .take_while(|&at| {
            unheld += usize::from(!needs.holds(at));
            unheld <= limits::CALL_ITEMS && needs.post(at)
        });
    taken.collect()
}

fn post(view: PostView, names: &Names) -> Post {
    Post {
        uri: view.uri,
        seq: view.seq,
        status: view.status,
        withheld: view.withheld,
        text: view.body.as_deref().and_then(text_of),
        attachments: FileInfo::all_of(view.body.as_deref()),
        bot: view.body.as_deref().is_some_and(Record::is_bots),
        author: view.uri.owner,
        name: names.get(&view.uri.owner).cloned(),
        cid: view.cid,
        index: view.index,
        time: view.time,
        revised: view.version != view.uri.post,
        parent: view.parent,
        replies: view.replies,
        reactions: view.reactions,
        uncounted: view.uncounted,
    }
}
