//! Taking an answer from a view whole.
//!
//! A read says what it [needs](Needs) each time that the view changes, and what is lacking is asked
//! for. Its answer is taken in one look, so all of it is of one number. It is stale unless every page
//! was held at that look, and each body was at hand or the host had just said that nobody has it.
//!
//! A view has little room, and other reads share it. So a read keeps the bodies that it has seen, which
//! their hashes pin, and it ends where its pages would no longer fit.

use std::collections::{HashMap, HashSet};

use hearth_client::View;
use hearth_client::home::Room;
use hearth_core::page::Core;
use hearth_core::wire::PostView;
use hearth_core::wire::call::BodyRef;
use hearth_core::{Blob, Content, Did, Page, PageKey, PostAt, PostUri};
use tokio::time::{Instant, sleep, timeout_at};

use super::Views;
use super::Visit;
use super::names::{Names, name_in};
use super::tallies::Tallies;
use crate::Error;
use crate::api::AsOf;
use crate::link::Link;

/// The pages of one read. A view that has to let go of some keeps this many.
const PAGES: usize = Room::HOME.pages * 3 / 4;
/// How many of the missing ones are asked for at a time.
const ASKED_PAGES: usize = 256;

/// What one look at a view needs of it.
pub(super) struct Needs<'v> {
    view: &'v View,
    pages: HashSet<PageKey>,
    /// Those of the pages that are not held, most wanted first.
    missing: Vec<PageKey>,
    posts: Vec<PostAt>,
    bodies: Vec<(PostUri, Content)>,
    room_bytes: usize,
    tallies: &'v mut Tallies,
}

/// An answer, and the posts that it needs as far as they are held.
pub(super) struct Taken<T> {
    pub(super) answer: T,
    pub(super) as_of: AsOf,
    pub(super) posts: HashMap<PostAt, PostView>,
    /// Their authors' names.
    pub(super) names: Names,
}

impl<'v> Needs<'v> {
    #[expect(clippy::expect_used, reason = "a shown view has its core")]
    pub(super) fn core(&self) -> &'v Core {
        self.view.core().expect("a shown view has its core")
    }

    /// A page, if it is held.
    pub(super) fn page(&mut self, key: PageKey) -> Option<&'v Page> {
        let page = self.view.page(key).ok();
        if self.pages.insert(key) && page.is_none() {
            self.missing.push(key);
        }
        page
    }

    /// Someone's display name, if they have one and its page is held.
    pub(super) fn name(&mut self, did: &Did) -> Option<String> {
        self.page(PageKey::names(did))?;
        name_in(self.view, did)
    }

    /// Whether both of a post's own pages are held.
    pub(super) fn holds(&self, at: PostAt) -> bool {
        self.view.marked(at).is_ok()
    }

    /// Adds a post, with its text, its counts and its author's name. Returns `false` if the read has
    /// no room for it, which never holds for the first.
    pub(super) fn post(&mut self, at: PostAt) -> bool {
        self.post_with(at, self.counting(at))
    }

    /// The same, without the counts of its popular reactions.
    pub(super) fn uncounted_post(&mut self, at: PostAt) -> bool {
        self.post_with(at, Vec::new())
    }

    /// Adds those counts. Their pages take no room, since the read keeps what it needs of each.
    pub(super) fn counts(&mut self, at: PostAt) {
        for key in self.counting(at) {
            if !self.tallies.keep(self.view, key) && self.missing.len() < ASKED_PAGES {
                self.missing.push(key);
            }
        }
    }

    /// The pages that say which givers of a post's popular reactions are hidden.
    fn counting(&self, at: PostAt) -> Vec<PageKey> {
        let mark = self.view.marked(at).ok().and_then(|it| it?.1);
        mark.map_or_else(Vec::new, |it| it.hidden_reactor_pages(at, self.core()))
    }

    fn post_with(&mut self, at: PostAt, more: Vec<PageKey>) -> bool {
        let (mut keys, mut body) = (vec![PageKey::timeline(at), PageKey::marks(at)], None);
        if let Ok(Some((wrapper, mark))) = self.view.marked(at) {
            keys.push(PageKey::names(&wrapper.owner));
            body = (wrapper.showable(mark, self.core())).map(|it| (wrapper.uri(), it));
        }
        keys.extend(more);
        keys.retain(|key| !self.pages.contains(key));
        let size_bytes = body.map_or(0, |(_, content)| content.size as usize);
        let fits = self.pages.len() + keys.len() <= PAGES && size_bytes <= self.room_bytes;
        if !(fits || self.posts.is_empty()) {
            return false;
        }
        keys.into_iter().for_each(|key| _ = self.page(key));
        self.room_bytes = self.room_bytes.saturating_sub(size_bytes);
        self.posts.push(at);
        self.bodies.extend(body);
        true
    }
}

/// One read, from look to look.
struct Reader<'a> {
    visit: Visit<'a>,
    body_bytes: usize,
    /// What the host said of a body before this does not count.
    ticket: u64,
    bodies: HashMap<BodyRef, Blob>,
    tallies: Tallies,
}

/// What one look found.
struct Look<T> {
    answer: T,
    posts: Vec<PostAt>,
    /// How many pages and bodies it has, and how many it waits for.
    held: usize,
    lacking: usize,
}

impl Reader<'_> {
    /// Finds out what is needed now, and asks for what is lacking.
    fn look<T>(
        &mut self,
        link: &mut Link,
        read: impl Fn(&mut Needs) -> T,
    ) -> Result<Look<T>, Error> {
        let (group, (view, _)) = (self.visit.group, self.visit.view(link)?);
        self.tallies.review(view);
        let mut needs = Needs {
            view,
            pages: HashSet::new(),
            missing: Vec::new(),
            posts: Vec::new(),
            bodies: Vec::new(),
            room_bytes: self.body_bytes,
            tallies: &mut self.tallies,
        };
        let answer = read(&mut needs);
        let Needs {
            pages,
            missing,
            posts,
            mut bodies,
            ..
        } = needs;
        let mut earlier = std::mem::take(&mut self.bodies);
        bodies.retain(|&(uri, Content { cid, .. })| {
            let version = BodyRef { uri, cid };
            let body = earlier.remove(&version).or_else(|| view.body(version));
            self.bodies.extend(body.map(|body| (version, body)));
            !self.bodies.contains_key(&version)
        });
        let mut keys = Vec::from_iter(pages.into_iter().filter(|key| view.page(*key).is_ok()));
        let held_pages = keys.len() + self.tallies.count();
        keys.extend(missing.iter().take(ASKED_PAGES));

        let client = link.client();
        client.load(group, &keys);
        bodies.retain(|(uri, _)| !client.is_barred(group, uri));
        (self.bodies).retain(|version, _| !client.is_barred(group, &version.uri));
        let nowhere = client.seek(group, self.ticket, &bodies);
        let nowhere = nowhere.into_iter().filter(|it| *it).count();
        Ok(Look {
            answer,
            posts,
            held: held_pages + self.bodies.len() + nowhere,
            lacking: missing.len() + bodies.len() - nowhere,
        })
    }

    /// The link must not have been let go since the look.
    fn take<T>(&self, link: &mut Link, look: Look<T>) -> Result<Taken<T>, Error> {
        let (view, mut as_of) = self.visit.view(link)?;
        as_of.stale |= look.lacking > 0;
        let (mut posts, mut names) = (HashMap::new(), Names::new());
        for at in look.posts {
            let Ok(Some(mut post)) = view.post_with(at, |key| self.tallies.page(key)) else {
                continue;
            };
            let (uri, cid) = (post.uri, post.cid);
            if let Some(body) = self.bodies.get(&BodyRef { uri, cid }) {
                post.fill(body.clone());
            }
            names.extend(name_in(view, &uri.owner).map(|name| (uri.owner, name)));
            posts.insert(at, post);
        }
        Ok(Taken {
            answer: look.answer,
            as_of,
            posts,
            names,
        })
    }
}

impl Views {
    /// What `read` makes of the view, with up to `body_bytes` of posts. It waits for what that needs
    /// for as long as more of it keeps coming.
    pub(super) async fn take_whole<T>(
        &self,
        visit: Visit<'_>,
        body_bytes: usize,
        read: impl Fn(&mut Needs) -> T,
    ) -> Result<Taken<T>, Error> {
        let ticket = self.link.lock().client().ticket();
        let mut reader = Reader {
            visit,
            body_bytes,
            ticket,
            bodies: HashMap::new(),
            tallies: Tallies::default(),
        };
        let (mut deadline, mut most_held) = (self.fetch_deadline(visit), 0);
        loop {
            let (changed, began) = (self.link.changed.notified(), Instant::now());
            let held = {
                let (mut link, is_late) = (self.link.lock(), began >= deadline);
                match reader.look(&mut link, &read) {
                    Ok(look) if look.lacking == 0 || is_late => {
                        return reader.take(&mut link, look);
                    }
                    Ok(look) => look.held,
                    // The view is being loaded anew.
                    Err(Error::Unavailable(_)) if !is_late => 0,
                    Err(error) => return Err(error),
                }
            };
            if visit.confirmed && held > most_held {
                (deadline, most_held) = (self.fetch_deadline(visit), held);
            }
            // A long read in a busy group must leave the link time to take in what it waits for.
            sleep(began.elapsed()).await;
            timeout_at(deadline, changed).await.ok();
        }
    }
}
