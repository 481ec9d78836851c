//! Posts, as they are shown. Every text of a group that reaches a page comes through here.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use hearth_client::View;
use hearth_client::home::Room;
use hearth_core::wire::{PostStatus, PostView, ReactionCount};
use hearth_core::{Action, ChannelNo, EditId, PageKey, PostAt, Within, text};

use super::Group;
use crate::Error;
use crate::api::Post;
use crate::link::VIEW_BODY_BYTES;
use crate::store::{records, web};
use crate::web::place::Page;

/// What stands where a post's text does.
#[derive(Clone, Debug, PartialEq)]
pub(in crate::web) enum Body {
    Text(String),
    /// It is being asked for, for the first time.
    Loading,
    Unavailable,
    Withheld,
    /// Its record is not one with a text.
    Foreign,
    Hidden,
    /// The member has blocked its author.
    Blocked,
    Retracted,
    /// The member has retracted it, and the group does not show that yet.
    Retracting,
    /// The member's retraction was rejected, and their server has erased the text.
    Unretracted,
}

/// A post. Its text is in `body` alone.
pub(in crate::web) struct Shown {
    pub(in crate::web) post: Post,
    pub(in crate::web) channel: EditId,
    pub(in crate::web) body: Body,
    /// Those of its reactions that the member gives.
    pub(in crate::web) given: Vec<String>,
}

/// A view's room for a thread or a list of pins. A channel may be open beside it.
const SCATTERED_PAGES: usize = Room::HOME.pages / 2;
const SCATTERED_BYTES: usize = VIEW_BODY_BYTES / 3;

/// A post in the view, and whether its body is still to come.
pub(super) type Held = (ChannelNo, PostView, bool);

impl Group<'_> {
    /// The newest of these posts that are held without a gap, oldest first.
    pub(in crate::web) async fn posts(
        &self,
        channel: ChannelNo,
        indexes: Range<u32>,
    ) -> Result<Vec<Shown>, Error> {
        self.show(self.held(channel, indexes)).await
    }

    /// How many of the newest of these posts the view has room for, which is one at least.
    pub(in crate::web) fn room_for(&self, channel: ChannelNo, indexes: &Range<u32>) -> u32 {
        let (before, limit) = (Some(indexes.end), indexes.len() as u32);
        let room = self.view(|view| Some(view.room_for(channel, before, limit, VIEW_BODY_BYTES)));
        room.unwrap_or(limit).max(1)
    }

    /// How many of the first of these posts the view has room for. More would push each other out.
    pub(in crate::web) fn room_at(&self, places: impl Iterator<Item = PostAt>) -> usize {
        let room = self.view(|view| {
            let (core, mut pages, mut bytes) = (view.core()?, HashSet::new(), 0);
            let fitting = places.take_while(|&at| {
                pages.extend([PageKey::timeline(at), PageKey::marks(at)]);
                if let Ok(Some((wrapper, mark))) = view.marked(at) {
                    pages.extend(mark.iter().flat_map(|it| it.hidden_reactor_pages(at, core)));
                    bytes += wrapper
                        .showable(mark, core)
                        .map_or(0, |it| it.size as usize);
                }
                pages.len() <= SCATTERED_PAGES && bytes <= SCATTERED_BYTES
            });
            Some(fitting.count())
        });
        room.unwrap_or(0).max(1)
    }

    /// Those of these posts that are held.
    pub(in crate::web) async fn posts_at(
        &self,
        places: impl IntoIterator<Item = PostAt>,
    ) -> Result<Vec<Shown>, Error> {
        let held = |at: PostAt| self.held(at.channel, at.index..at.index.saturating_add(1));
        let held = places.into_iter().flat_map(held).collect();
        self.show(held).await
    }

    /// The same for quotes. They show no reactions, so the many pages that count those are not asked for.
    pub(in crate::web) async fn quoted(
        &self,
        places: impl IntoIterator<Item = PostAt>,
    ) -> Result<Vec<Shown>, Error> {
        let held = |at: PostAt| {
            self.load(&[PageKey::timeline(at), PageKey::marks(at)]);
            let (post, content) = self.view(|view| {
                let (wrapper, mark) = view.marked(at).ok()??;
                Some((view.post(at).ok()??, wrapper.showable(mark, view.core()?)))
            })?;
            let mut link = self.look.app.link.lock();
            let is_missing = post.status == PostStatus::Unavailable
                && !link.client().is_barred(self.id, &post.uri);
            let is_sought = content
                .filter(|_| is_missing)
                .is_some_and(|it| link.client().seek(self.id, 0, &[(post.uri, it)]) == [false]);
            let is_coming = is_sought && link.trouble().is_none();
            self.look.note_loading(is_coming);
            Some((at.channel, post, is_coming))
        };
        self.show(places.into_iter().filter_map(held).collect())
            .await
    }

    pub(super) fn held(&self, channel: ChannelNo, indexes: Range<u32>) -> Vec<Held> {
        let (before, limit) = (Some(indexes.end), indexes.len() as u32);
        let mut link = self.look.app.link.lock();
        let online = link.trouble().is_none();
        let Some(client) = link.client_for(self.id, &self.look.me.did) else {
            return Vec::new();
        };
        let (posts, settled) = match client.posts(self.id, channel, before, limit) {
            Some(window) => (Some(window.posts), window.settled),
            None => {
                let held = |view: &View| view.posts(channel, before, limit);
                (client.view(self.id).map(held), !online)
            }
        };
        self.look.note_loading(!settled);
        let posts = posts.into_iter().flatten();
        let posts = posts.filter(|post| indexes.contains(&post.index));
        posts.map(|post| (channel, post, !settled)).collect()
    }

    pub(super) async fn show(&self, held: Vec<Held>) -> Result<Vec<Shown>, Error> {
        let (app, did, group) = (self.look.app, self.look.me.did, self.id);
        let (about, posts): (Vec<_>, Vec<_>) = (held.into_iter())
            .map(|(channel, post, loading)| ((channel, loading), post))
            .unzip();
        if posts.is_empty() {
            return Ok(Vec::new());
        }
        let own = posts.iter().map(|post| post.uri);
        let own: Vec<_> = own.filter(|uri| uri.owner == did).collect();
        let erased = app.db.read(move |db| {
            let mut erased = HashMap::new();
            for uri in own {
                if records::is_retracted(db, group, &uri)? {
                    erased.insert(uri, web::retractions_failed(db, group, &uri)?);
                }
            }
            Ok(erased)
        });
        let (posts, erased) = tokio::try_join!(app.views.shown(group, &did, posts), erased)?;
        // A moderator must be able to judge a reported post, whoever wrote it.
        let is_judging = self.look.place.page == Some(Page::Reports)
            || (self.look.place.group)
                == Some(Within::reports(self.core.within.map_or(group, |it| it.group)).log());
        let blocked = self.look.tab.reading.blocked();
        let show = |(mut post, (channel, loading)): (Post, (ChannelNo, bool))| {
            let text = post.text.take();
            let has_failed = erased.get(&post.uri).copied();
            let body = match post.status {
                PostStatus::Retracted => Body::Retracted,
                _ if has_failed == Some(false) => Body::Retracting,
                PostStatus::Hidden => Body::Hidden,
                _ if blocked.contains(&post.author) && !is_judging => Body::Blocked,
                PostStatus::Unavailable if has_failed == Some(true) => Body::Unretracted,
                PostStatus::Unavailable if post.withheld => Body::Withheld,
                PostStatus::Unavailable if loading => Body::Loading,
                PostStatus::Unavailable => Body::Unavailable,
                PostStatus::Available => text.map_or(Body::Foreign, Body::Text),
            };
            if !matches!(body, Body::Text(_)) {
                post.attachments.clear();
                post.bot = false;
            }
            let mut given = self.given(channel, &post).unwrap_or_default();
            self.react_ahead(&mut post, &mut given);
            Some(Shown {
                given,
                channel: self
                    .view(|view| Some(view.core()?.channels.get(usize::from(channel))?.id))?,
                post,
                body,
            })
        };
        Ok(posts.into_iter().zip(about).filter_map(show).collect())
    }

    /// Gives and takes back the member's reactions as their edits will.
    fn react_ahead(&self, post: &mut Post, given: &mut Vec<String>) {
        for ahead in &self.ahead {
            let Action::React {
                post: id,
                emoji,
                on,
            } = &ahead.action
            else {
                continue;
            };
            let is_same = |other: &String| text::same(other, emoji);
            if *id != post.uri.post || given.iter().any(is_same) == *on {
                continue;
            }
            given.retain(|it| !is_same(it));
            given.extend(on.then(|| emoji.clone()));
            match post.reactions.iter_mut().find(|it| is_same(&it.emoji)) {
                Some(it) => it.count = it.count.saturating_add_signed(if *on { 1 } else { -1 }),
                None => post.reactions.push(ReactionCount {
                    emoji: emoji.clone(),
                    count: (*on).into(),
                }),
            }
            post.reactions.retain(|it| it.count > 0);
        }
    }

    /// Whether only people whom the member has blocked give a reaction. It waits while that is being found out.
    pub(in crate::web) fn is_blocked_reaction(&self, shown: &Shown, emoji: &str) -> bool {
        let reading = &self.look.tab.reading;
        if !reading.blocks_any() || shown.given.iter().any(|it| text::same(it, emoji)) {
            return false;
        }
        let givers = self.view(|view| {
            let (channel, index) = (view.core()?.channel(&shown.channel)?.0, shown.post.index);
            let mark = view.marked(PostAt { channel, index }).ok()??.1?;
            let reaction = mark.reactions.iter().find(|it| *it.emoji == *emoji)?;
            (reaction.unlisted() == 0).then(|| reaction.members.clone())
        });
        let is_unwanted = |number| {
            let key = PageKey::member(number);
            self.load(&[key]);
            match self.view(|view| Some(view.page(key).ok()?.member(number)?.did)) {
                Some(did) => reading.blocks(&did) || self.core.hides(&did).is_some(),
                None => self.look.is_loading(),
            }
        };
        givers.is_some_and(|it| it.into_iter().all(is_unwanted))
    }

    /// The member's reactions to a post. Those to a popular one may be on a page of their own.
    fn given(&self, channel: ChannelNo, post: &Post) -> Option<Vec<String>> {
        let (me, _) = *self.me.as_ref().filter(|_| !post.reactions.is_empty())?;
        let index = post.index;
        let at = PostAt { channel, index };
        let all = self.view(|view| {
            Some(
                view.page(PageKey::marks(at))
                    .ok()?
                    .mark(at)?
                    .reactions
                    .clone(),
            )
        })?;
        let listed = all.iter().filter(|it| it.members.contains(&me));
        let mut given: Vec<_> = listed.map(|it| it.emoji.to_string()).collect();
        let more = PageKey::reactors(at, me);
        if all.iter().any(|it| it.count as usize > it.members.len()) && self.load(&[more]) {
            self.view(|view| {
                let mine = view
                    .page(more)
                    .ok()?
                    .reactors()
                    .iter()
                    .filter(|it| it.member == me);
                given.extend(mine.map(|it| it.emoji.clone()));
                Some(())
            });
        }
        Some(given)
    }
}

impl Shown {
    pub(in crate::web) fn text(&self) -> Option<&str> {
        match &self.body {
            Body::Text(text) => Some(text),
            _ => None,
        }
    }

    /// Whether it is neither retracted nor hidden.
    pub(in crate::web) fn stands(&self) -> bool {
        !matches!(self.body, Body::Hidden | Body::Retracted | Body::Retracting)
    }
}
