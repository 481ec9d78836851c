//! Reading single posts, and threads. A post knows how many replies it has but not where they are, so its
//! channel is read onwards from it until all are found.

use std::collections::HashSet;

use hearth_core::page::PAGE_ROWS;
use hearth_core::{PageKey, PostAt, PostUri, limits};

use super::posts::READ_BYTES;
use super::whole::Needs;
use super::{CONFIRM_PATIENCE, Views, Visit};
use crate::Error;
use crate::api::{AsOf, GetPost, GetThread, OnePost, PlacedPost, Thread};
use crate::members::Member;

/// The posts that are looked through at a time.
const STEP_POSTS: u32 = 32 * PAGE_ROWS;

/// A post's place, the place of the one that it answers, and how many replies it has.
type Kin = (u32, Option<u32>, u32);

impl Views {
    /// The first of these posts, as many as one answer has room for. One that cannot be had is `None`.
    pub(crate) async fn posts_at(
        &self,
        visit: Visit<'_>,
        places: &[PostAt],
    ) -> Result<(AsOf, Vec<Option<PlacedPost>>), Error> {
        let read = |needs: &mut Needs| {
            let core = needs.core();
            let fitting = places.iter().take_while(|&&at| needs.post(at));
            let channel =
                |at: &PostAt| Some(core.channels.get(usize::from(at.channel))?.name.clone());
            Vec::from_iter(fitting.map(|at| (*at, channel(at))))
        };
        let mut taken = self.take_whole(visit, READ_BYTES, read).await?;
        let held = Vec::from_iter(taken.answer.iter().map(|(at, _)| taken.posts.remove(at)));
        let posts = self.filled(
            visit.group,
            held.iter().flatten().cloned().collect(),
            &taken.names,
        );
        let mut posts = posts.await?.into_iter();
        let placed = taken
            .answer
            .into_iter()
            .zip(held)
            .map(|((_, channel), held)| {
                let post = held.and_then(|_| posts.next())?;
                Some(PlacedPost {
                    channel: channel?,
                    post,
                })
            });
        let placed = placed.collect();
        self.driver.save_view(visit.group).await;
        Ok((taken.as_of, placed))
    }

    pub(crate) async fn one_post(
        &self,
        member: &Member,
        request: GetPost,
    ) -> Result<OnePost, Error> {
        let (visit, at) = self.locate(member, request.post, request.group).await?;
        let (as_of, mut posts) = self.posts_at(visit, &[at]).await?;
        let post = named(request.post, posts.pop().flatten())?;
        Ok(OnePost { as_of, post })
    }

    pub(crate) async fn thread(
        &self,
        member: &Member,
        request: GetThread,
    ) -> Result<Thread, Error> {
        let (visit, root) = self.locate(member, request.post, request.group).await?;
        let limit = (request.limit as usize).clamp(1, limits::CALL_ITEMS);
        let (replies, is_whole) = self.replies(visit, root, request.after, limit + 1).await?;
        let indexes = [root.index]
            .into_iter()
            .chain(replies.iter().copied().take(limit));
        let places = Vec::from_iter(indexes.map(|index| PostAt { index, ..root }));
        let (mut as_of, posts) = self.posts_at(visit, &places).await?;
        as_of.stale |= !is_whole;
        let mut posts = posts.into_iter();
        let post = named(request.post, posts.next().flatten())?;
        let shown = Vec::from_iter(posts.map_while(|it| Some(it?.post)));
        let after = shown
            .last()
            .map(|it| it.index)
            .filter(|_| shown.len() < replies.len());
        Ok(Thread {
            as_of,
            post,
            replies: shown,
            after,
        })
    }

    async fn locate<'a>(
        &self,
        member: &'a Member,
        uri: PostUri,
        group: Option<String>,
    ) -> Result<(Visit<'a>, PostAt), Error> {
        let group = match group {
            Some(group) => {
                let named = self.group_named(member, &group).await?;
                self.log_with(member, named, uri).await?
            }
            None => self.group_of(member, uri).await?,
        };
        let visit = self.visit(member, group, CONFIRM_PATIENCE).await?;
        visit.view(&mut self.link.lock())?;
        match self.place_of(visit, uri.post).await {
            Some(at) => Ok((visit, at)),
            None if visit.confirmed => Err(no_such_post(uri)),
            None => Err(unfetched(uri)),
        }
    }

    /// The indexes of the first `count` replies under `root` that are above `after`, and whether none may be lacking.
    async fn replies(
        &self,
        visit: Visit<'_>,
        root: PostAt,
        after: Option<u32>,
        count: usize,
    ) -> Result<(Vec<u32>, bool), Error> {
        let (mut family, mut found, mut unfound) = (HashSet::new(), Vec::new(), 1_u32);
        let mut start = root.index;
        loop {
            let read = |needs: &mut Needs| {
                kin(
                    needs,
                    PostAt {
                        index: start,
                        ..root
                    },
                )
            };
            let Some(posts) = self.take_whole(visit, 0, read).await?.answer else {
                return Ok((found, false));
            };
            if posts.is_empty() {
                return Ok((found, true));
            }
            for (index, parent, replies) in posts {
                start = index + 1;
                if index == root.index || parent.is_some_and(|it| family.contains(&it)) {
                    family.insert(index);
                    unfound = unfound.saturating_sub(1).saturating_add(replies);
                    found.extend((index != root.index && Some(index) > after).then_some(index));
                    if unfound == 0 || found.len() == count {
                        return Ok((found, true));
                    }
                }
            }
        }
    }
}

/// The next posts from `start` on, as far as their pages are held. It is `None` if the first one's are not.
fn kin(needs: &mut Needs, start: PostAt) -> Option<Vec<Kin>> {
    let count = needs.page(PageKey::Count(start.channel))?.count()?;
    let indexes = start.index..count.min(start.index.saturating_add(STEP_POSTS));
    let posts = Vec::from_iter(indexes.map(|index| {
        let at = PostAt { index, ..start };
        let (timeline, marks) = (
            needs.page(PageKey::timeline(at)),
            needs.page(PageKey::marks(at)),
        );
        Some((
            index,
            timeline?.wrapper(at)?.parent,
            marks?.mark(at).map_or(0, |it| it.replies),
        ))
    }));
    let is_unheld = posts.first().is_some_and(Option::is_none);
    (!is_unheld).then(|| posts.into_iter().map_while(|it| it).collect())
}

/// With another owner in it, an address names no post.
fn named(uri: PostUri, post: Option<PlacedPost>) -> Result<PlacedPost, Error> {
    let post = post.ok_or_else(|| unfetched(uri))?;
    (post.post.uri == uri)
        .then_some(post)
        .ok_or_else(|| no_such_post(uri))
}

fn no_such_post(uri: PostUri) -> Error {
    Error::NotFound(format!("the group has no post {uri}; check the address"))
}

fn unfetched(uri: PostUri) -> Error {
    Error::Unavailable(format!(
        "the post {uri} is not on this server, and cannot be fetched now; try again when `hearth status` says connected"
    ))
}
