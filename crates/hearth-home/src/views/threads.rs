//! Reading single posts, and threads. A post knows how many replies it has but not where they are, so its
//! channel is read onwards from it until all are found.

use std::collections::HashSet;

use hearth_core::page::PAGE_ROWS;
use hearth_core::{PageKey, PostAt, PostUri, limits};

use super::posts::READ_BYTES;
use super::whole::Needs;
use super::{CONFIRM_PATIENCE, Sought, Views, Visit};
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
        let taken = self.posts_by(visit, |_| (places.to_vec(), ())).await;
        taken.map(|(as_of, posts, ())| (as_of, posts))
    }

    /// The same for the posts that `choose` names while the view is at the answer's number, with what else it says.
    pub(crate) async fn posts_chosen<T>(
        &self,
        visit: Visit<'_>,
        choose: impl Fn() -> (Vec<PostAt>, T),
    ) -> Result<(AsOf, Vec<Option<PlacedPost>>, T), Error> {
        self.posts_by(visit, |_| choose()).await
    }

    /// The same for the posts that `choose` finds in the very look that gives the answer its number, with what else it says.
    async fn posts_by<T>(
        &self,
        visit: Visit<'_>,
        choose: impl Fn(&mut Needs) -> (Vec<PostAt>, T),
    ) -> Result<(AsOf, Vec<Option<PlacedPost>>, T), Error> {
        let read = |needs: &mut Needs| {
            let (core, (places, said)) = (needs.core(), choose(needs));
            let fitting = places.iter().take_while(|&&at| needs.post(at));
            let channel =
                |at: &PostAt| Some(core.channels.get(usize::from(at.channel))?.name.clone());
            (Vec::from_iter(fitting.map(|at| (*at, channel(at)))), said)
        };
        let mut taken = self.take_whole(visit, READ_BYTES, read).await?;
        let (places, said) = taken.answer;
        let held = Vec::from_iter(places.iter().map(|(at, _)| taken.posts.remove(at)));
        let posts = self.filled(
            visit.group,
            held.iter().flatten().cloned().collect(),
            &taken.names,
        );
        let mut posts = posts.await?.into_iter();
        let placed = places.into_iter().zip(held).map(|((_, channel), held)| {
            let post = held.and_then(|_| posts.next())?;
            Some(PlacedPost {
                channel: channel?,
                post,
            })
        });
        let placed = placed.collect();
        self.driver.save_view(visit.group).await;
        Ok((taken.as_of, placed, said))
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
        let search = Search::new(root, request.after, limit + 1);
        let (search, was_whole) = self.replies(visit, search).await?;
        // Replies may have come since those looks, and the answer has the number of this one.
        let choose = |needs: &mut Needs| {
            let mut search = search.clone();
            let is_whole = was_whole && search.finish(needs);
            let replies = search.found.iter().copied().take(limit);
            let places = [root.index].into_iter().chain(replies);
            let places = places.map(|index| PostAt { index, ..root }).collect();
            (places, (search.found.len(), is_whole))
        };
        let (mut as_of, posts, (found, is_whole)) = self.posts_by(visit, choose).await?;
        as_of.stale |= !is_whole;
        let mut posts = posts.into_iter();
        let post = named(request.post, posts.next().flatten())?;
        let shown = Vec::from_iter(posts.map_while(|it| Some(it?.post)));
        let after = shown
            .last()
            .map(|it| it.index)
            .filter(|_| shown.len() < found);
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
        let group = self.log_named(member, group, uri).await?;
        let visit = self.visit(member, group, CONFIRM_PATIENCE).await?;
        visit.view(&mut self.link.lock())?;
        match self.place_of(visit, uri.post).await {
            Sought::Found(at) => Ok((visit, at)),
            Sought::Absent => Err(no_such_post(uri)),
            Sought::Unknown => Err(unfetched(uri)),
        }
    }

    /// Goes through the posts that the channel had at the first look, and says whether no reply among them may be lacking.
    async fn replies(&self, visit: Visit<'_>, mut search: Search) -> Result<(Search, bool), Error> {
        let (mut unfound, mut first_count) = (1_u32, None);
        while unfound > 0 && !search.is_full() {
            let read = |needs: &mut Needs| kin(needs, search.next);
            let Some((posts, count)) = self.take_whole(visit, 0, read).await?.answer else {
                return Ok((search, false));
            };
            first_count.get_or_insert(count);
            if posts.is_empty() {
                break;
            }
            for post @ (.., replies) in posts {
                if search.take(post) {
                    unfound = unfound.saturating_sub(1).saturating_add(replies);
                }
            }
        }
        search.next.index = search.next.index.max(first_count.unwrap_or(0));
        Ok((search, true))
    }
}

/// A search for the first `count` replies under `root` that are above `after`.
#[derive(Clone)]
struct Search {
    root: u32,
    after: Option<u32>,
    count: usize,
    /// The first post that has yet to be looked at.
    next: PostAt,
    family: HashSet<u32>,
    found: Vec<u32>,
}

impl Search {
    fn new(root: PostAt, after: Option<u32>, count: usize) -> Self {
        Self {
            root: root.index,
            after,
            count,
            next: root,
            family: HashSet::new(),
            found: Vec::new(),
        }
    }

    fn is_full(&self) -> bool {
        self.found.len() >= self.count
    }

    /// Looks at the next post, and says whether it is in the thread.
    fn take(&mut self, (index, parent, _): Kin) -> bool {
        self.next.index = index + 1;
        let is_reply = parent.is_some_and(|it| self.family.contains(&it));
        if is_reply && Some(index) > self.after && !self.is_full() {
            self.found.push(index);
        }
        (is_reply || index == self.root) && self.family.insert(index)
    }

    /// Looks at the channel's last posts, and says whether that was all that could matter.
    fn finish(&mut self, needs: &mut Needs) -> bool {
        if self.is_full() {
            return true;
        }
        let Some((posts, count)) = kin(needs, self.next) else {
            return false;
        };
        posts.into_iter().for_each(|it| _ = self.take(it));
        self.is_full() || self.next.index >= count
    }
}

/// The next posts from `start` on, as far as their pages are held, and how many the channel has. It is `None` if the first one's are not.
fn kin(needs: &mut Needs, start: PostAt) -> Option<(Vec<Kin>, u32)> {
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
    (!is_unheld).then(|| (posts.into_iter().map_while(|it| it).collect(), count))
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
