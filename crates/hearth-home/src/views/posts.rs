//! Reading posts: a channel's timeline, the pinned lists, and single posts by their address.

use futures_util::future::join_all;
use hearth_client::{View, Window};
use hearth_core::page::PAGE_ROWS;
use hearth_core::wire::call::{BodyRef, GetLog, GetVerdicts};
use hearth_core::wire::{PostStatus, PostView};
use hearth_core::{
    Action, ChannelNo, EditId, Effect, GroupId, Page, PageKey, PostAt, PostUri, Record, Seq,
    Verdict, cbor, limits,
};

use super::{CONFIRM_PATIENCE, Visit};
use crate::Error;
use crate::api::{AsOf, ListPins, PAGE_ITEMS, PendingPost, PinnedList, Pins, Post, Read, Timeline};
use crate::home::Home;
use crate::link::{Link, Note, VIEW_BODY_BYTES};
use crate::members::Member;
use crate::store::{edits, records};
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
        let (mut posts, mut as_of) = (
            Vec::new(),
            AsOf {
                seq: 0,
                stale: true,
            },
        );
        if let Some(number) = number {
            let settled = |link: &mut Link| {
                window(link, group, number, before, limit)
                    .settled
                    .then_some(())
            };
            self.until(visit.deadline(), settled).await;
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
                posts = window(&mut link, group, number, before, limit).posts;
            }
        }
        let posts = self.shown(group, posts).await?;
        let mut pending = self.pending_posts(member, group, channel).await?;
        pending.retain(|own| !posts.iter().any(|post| Some(post.uri) == own.edit.uri));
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
            let lists = view.core().into_iter().flat_map(|core| &core.lists);
            let lists =
                lists.filter(|list| request.list.as_ref().is_none_or(|name| *name == list.name));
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
        self.until(visit.deadline(), settled).await;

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
                .shown(group, posts.into_iter().flatten().collect())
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

    /// Which of a member's groups a post is in: by what this server holds, or else by asking.
    pub(crate) async fn group_of(&self, member: &Member, uri: PostUri) -> Result<GroupId, Error> {
        if uri.owner == member.did
            && let Some(made) = self
                .db
                .read(move |db| edits::of_post(db, &uri))
                .await?
                .first()
        {
            return Ok(made.group);
        }
        let memberships = self.link.lock().memberships(&member.did);
        let groups = || memberships.iter().map(|membership| membership.group);
        let holds = |&group: &GroupId| {
            let mut link = self.link.lock();
            link.view_for(group, &member.did)
                .and_then(|view| place_in(view, uri.post))
                .is_some()
        };
        if let Some(group) = groups().find(holds) {
            return Ok(group);
        }
        let asked = join_all(groups().map(|group| self.seq_of(member, group, uri.post))).await;
        let found = groups().zip(asked).find(|(_, seq)| seq.is_some());
        found.map(|(group, _)| group).ok_or_else(|| {
            Error::NotFound(format!(
                "the post {uri} is in none of your groups that can be read now; check the \
                 address, or name its group with --group"
            ))
        })
    }

    /// A post's current version and the number of that version's entry, if they can be had.
    pub(crate) async fn version_of(&self, visit: Visit<'_>, post: EditId) -> Option<(EditId, Seq)> {
        let held = place_in(visit.view(&mut self.link.lock()).ok()?.0, post);
        let at = match held {
            None if visit.confirmed => self.locate(visit, post).await?,
            held => held?,
        };
        self.load(visit, &[PageKey::timeline(at), PageKey::marks(at)])
            .await;
        let mut link = self.link.lock();
        let view = visit.view(&mut link).ok()?.0;
        let wrapper = view.page(PageKey::timeline(at))?.wrapper(at)?;
        let mark = view.page(PageKey::marks(at))?.mark(at);
        let revised = mark.and_then(|mark| mark.revision.as_ref()?.history.last());
        Some((wrapper.current(mark).0, *revised.unwrap_or(&wrapper.seq)))
    }

    /// Why a visit shows nothing.
    pub(crate) fn unseen(&self, visit: Visit) -> Error {
        super::why_unseen(&mut self.link.lock(), visit.group)
    }

    /// Asks the host where a post is. The answer is only a hint, for loading pages with proofs.
    async fn locate(&self, visit: Visit<'_>, post: EditId) -> Option<PostAt> {
        let Visit { member, group, .. } = visit;
        let after = self.seq_of(member, group, post).await?.checked_sub(1)?;
        let request = GetLog {
            group,
            after,
            limit: Some(1),
            evidence: false,
        };
        let frame = self.call(&member.device, request).await.ok()?.frame?;
        let entries = frame.entries(&frame.header.unverified().ok()?, None).ok()?;
        entries.iter().find_map(|found| match found.entry.effect {
            Effect::Post(posted) if found.entry.id == post => Some(posted.at),
            _ => None,
        })
    }

    async fn seq_of(&self, member: &Member, group: GroupId, edit: EditId) -> Option<Seq> {
        let request = GetVerdicts {
            group,
            ids: vec![edit],
            runs: Vec::new(),
        };
        match self
            .call(&member.device, request)
            .await
            .ok()?
            .verdicts
            .first()?
            .verdict
        {
            Verdict::Saved(seq) => Some(seq),
            Verdict::Rejected(_) => None,
        }
    }

    /// Posts as they are shown. Those of the members here are filled in from their records; and if
    /// one turns out to be retracted, by an entry that the view skipped, its records are erased.
    async fn shown(&self, group: GroupId, mut posts: Vec<PostView>) -> Result<Vec<Post>, Error> {
        let own: Vec<_> = {
            let link = self.link.lock();
            posts
                .iter()
                .map(|post| link.is_home_of(&post.uri.owner))
                .collect()
        };
        let filled = self.db.read(move |db| {
            let mut missed = Vec::new();
            for (post, _) in posts.iter_mut().zip(own).filter(|(_, own)| *own) {
                let (uri, cid) = (post.uri, post.cid);
                match post.status {
                    PostStatus::Unavailable => {
                        let record = records::get(db, group, &BodyRef { uri, cid })?;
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
        Ok(posts.into_iter().map(post).collect())
    }

    /// The member's posts to a channel that have no verdict, each with its newest text.
    async fn pending_posts(
        &self,
        member: &Member,
        group: GroupId,
        to: EditId,
    ) -> Result<Vec<PendingPost>, Error> {
        let did = member.did;
        let found = self.db.read(move |db| {
            let mut found = Vec::new();
            for stored in edits::pending_in(db, &did, group)? {
                if matches!(stored.edit.action, Action::Post { channel, .. } if channel == to) {
                    let uri = stored.uri().expect("a post has an address");
                    let newest = edits::of_post(db, &uri)?
                        .into_iter()
                        .rfind(edits::Stored::stands);
                    let record = newest
                        .map(|newest| newest.record(db))
                        .transpose()?
                        .flatten();
                    found.extend(
                        record
                            .and_then(|it| text_of(&it.bytes))
                            .map(|text| (stored, text)),
                    );
                }
            }
            Ok(found)
        });
        let (found, link) = (found.await?, self.link.lock());
        let shown = |(stored, text)| PendingPost {
            edit: link.state_of(&stored),
            text,
        };
        Ok(found.into_iter().map(shown).collect())
    }
}

/// Up to `limit` posts, as far as they are held. What is missing is asked for, newest first.
fn window(
    link: &mut Link,
    group: GroupId,
    channel: ChannelNo,
    mut before: Option<u32>,
    limit: u32,
) -> Window {
    let client = link.client();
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

/// Where a post is, if the view holds its page.
fn place_in(view: &View, post: EditId) -> Option<PostAt> {
    view.pages().find_map(|page| {
        let (PageKey::Timeline(channel, number), Page::Timeline(rows)) = page else {
            return None;
        };
        let index = number * PAGE_ROWS + rows.iter().position(|row| row.id == post)? as u32;
        Some(PostAt { channel, index })
    })
}

fn post(view: PostView) -> Post {
    Post {
        uri: view.uri,
        seq: view.seq,
        status: view.status,
        text: view.body.as_deref().and_then(text_of),
        author: view.uri.owner,
        cid: view.cid,
        index: view.index,
        time: view.time,
        revised: view.version != view.uri.post,
        parent: view.parent,
        replies: view.replies,
        reactions: view.reactions,
    }
}
