//! Bodies on a group server: beside the log, never in it, and never waited for.
//!
//! A body comes with its edit, and is sent straight to the shard's replicas, where it waits in
//! [`transit`] for the entry. It then moves to the cache, until its post is revised, hidden or
//! retracted. A body that is missing is [`fetch`]ed from other nodes or from its owner.
//!
//! Safety: the cache changes with the log, in [`Observer::applied`]. Any other way in takes a
//! ticket, checks the post's state, and is refused if the post was erased meanwhile. Any way out
//! that can take time checks the post's state last, and none is open until the replica has
//! [`caught_up`].

mod caught_up;
mod fetch;
mod holders;
mod inherit;
mod owners;
mod parts;
mod purge;
mod recipients;
mod transit;
mod wants;

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use bytes::Bytes;
use hearth_core::page::{Core, Mark, Wrapper};
use hearth_core::wire::Problem;
use hearth_core::wire::call::{Body, BodyRef};
use hearth_core::{Blob, Content, EditId, Effect, Entry, GroupId, Page, PageKey};
use hearth_replica::ShardId;
use hearth_replica::machine::{Applied, Post};
use hearth_store::bodies::{BodyCache, Shelf};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use self::caught_up::CaughtUp;
use self::fetch::Flights;
pub(crate) use self::holders::Holders;
use self::recipients::Recipients;
pub(crate) use self::transit::Shipment;
use self::transit::{Parcels, Transit};
use crate::Config;
use crate::node::{Node, Observer};
use crate::read::{Line, Turns};

/// How often the cache's disk work is done, and late bodies are seen to. A body that is erased
/// sooner never reaches the disk.
const TEND_PERIOD: Duration = Duration::from_millis(500);
/// One request is given bodies until they reach this size.
const REQUEST_BYTES: usize = 8 << 20;

/// A node's bodies.
pub(crate) struct Bodies {
    /// Dropped first, so that its last writes are made while the node has the folder locked.
    cache: BodyCache,
    /// The same for the parts of attachments.
    parts: BodyCache,
    node: Arc<Node>,
    transit: Transit,
    recipients: Mutex<Recipients>,
    flights: Flights,
    turns: Turns,
    caught_up: CaughtUp,
    /// How many of the operator's orders the disk has been brought in line with.
    orders_done: AtomicU64,
    /// The shards that have had their bodies since they came to this node.
    filled: Mutex<BTreeSet<ShardId>>,
    /// The connections that have offered their members' bodies.
    pub(crate) holders: Arc<Holders>,
}

/// The current version of a post that may be shown, or a part of its attachments.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Shown {
    reference: BodyRef,
    /// The edit that made this version.
    version: EditId,
    size: u32,
    /// Its place among the version's parts, unless it is the record.
    part: Option<u8>,
}

impl Shown {
    /// The post's current version, unless it is retracted or hidden.
    pub(crate) fn of(wrapper: &Wrapper, mark: Option<&Mark>, core: &Core) -> Option<Self> {
        let (Content { cid, size }, uri) = (wrapper.showable(mark, core)?, wrapper.uri());
        Some(Self {
            reference: BodyRef { uri, cid },
            version: wrapper.current(mark).0,
            size,
            part: None,
        })
    }

    fn matches(&self, body: &[u8]) -> bool {
        let (cid, size) = (self.reference.cid, self.size);
        Content { cid, size }.matches(body)
    }
}

impl Bodies {
    /// It must be called inside the server's runtime, before the node starts.
    pub(crate) fn start(node: &Arc<Node>, config: &Config, turns: Turns) -> io::Result<Arc<Self>> {
        let bodies = Arc::new(Self {
            node: node.clone(),
            cache: BodyCache::new(
                node.data().folder("bodies")?,
                u64::from(config.body_cache_mib) << 20,
            ),
            parts: BodyCache::new(
                node.data().folder("bodies")?.folder("parts")?,
                u64::from(config.attachment_cache_mib) << 20,
            ),
            transit: Transit::default(),
            recipients: Mutex::default(),
            flights: Flights::default(),
            turns,
            caught_up: CaughtUp::default(),
            orders_done: AtomicU64::new(0),
            filled: Mutex::new(node.machine().flushed().into_keys().collect()),
            holders: Arc::default(),
        });
        tokio::spawn(bodies.clone().keep_catching_up());
        tokio::spawn(bodies.clone().keep_inheriting());
        let this = bodies.clone();
        node.peers()
            .on_message(move |_, Parcels::<true>(parcels)| this.transit.receive(parcels));
        let this = bodies.clone();
        node.peers()
            .on_message(move |_, Parcels::<false>(parcels)| this.transit.receive(parcels));
        let this = bodies.clone();
        node.peers()
            .on_request(move |from, ask| this.clone().answer(from, ask));
        let this = bodies.clone();
        node.peers().on_request(move |_, vet| this.clone().vet(vet));
        let this = bodies.clone();
        node.peers()
            .on_request(move |_, share| this.clone().take_share(share));
        let this = bodies.clone();
        tokio::spawn(async move {
            loop {
                let tender = this.clone();
                match tokio::task::spawn_blocking(move || tender.tend()).await {
                    Ok(Ok(true)) => continue,
                    Ok(Err(error)) => this
                        .node
                        .fail(format!("cannot erase from the body cache: {error}")),
                    _ => {}
                }
                tokio::time::sleep(TEND_PERIOD).await;
            }
        });
        Ok(bodies)
    }

    /// The body of each entry, for a frame, if it is here and its post may still be shown.
    ///
    /// Entries can be read a moment before the cache has seen them. So the cache is taken at its
    /// word only for a frame that `leads` its feed, which has then passed on no later retraction.
    pub(crate) fn at_hand(
        &self,
        shard: ShardId,
        group: GroupId,
        entries: &[Entry],
        leads: bool,
    ) -> Vec<Option<Bytes>> {
        if !self.caught_up.has(shard) {
            return Vec::new();
        }
        let withdrawn: foldhash::HashSet<_> = entries.iter().filter_map(Entry::withdraws).collect();
        let in_transit = self.transit.peek(entries.iter().map(|entry| &entry.id));
        let shelf = self.cache.shelf(shard).ok();
        let catalog = self.node.catalog();
        let core = self.core(shard, group);
        let core = core.as_deref().and_then(Page::core);
        let (mut doubtful, mut posts) = (Vec::new(), Vec::new());
        let body_of = |(place, (entry, in_transit)): (usize, (&Entry, Option<(Blob, _)>))| {
            let (post, content) = entry
                .content()
                .filter(|_| core.is_some_and(|core| core.hides(&entry.author).is_none()))
                .filter(|(post, _)| !withdrawn.contains(post))
                .filter(|(post, _)| !catalog.orders().withhold(&group, post))?;
            let is_sure = leads && in_transit.is_none();
            let cached = || shelf.as_ref()?.get(&post).filter(|it| content.matches(it));
            let body = in_transit.map(|(body, _)| body.0).or_else(cached)?;
            if !is_sure {
                doubtful.push(place);
                posts.push(post);
            }
            Some(body)
        };
        let held = entries.iter().zip(in_transit).enumerate();
        let mut bodies: Vec<_> = held.map(body_of).collect();
        for (place, shown) in doubtful.into_iter().zip(self.shown(shard, group, &posts)) {
            bodies[place].take_if(|_| shown.is_none_or(|it| it.version != entries[place].id));
        }
        bodies
    }

    /// Those of the bodies that may be shown and can be had, from here or from elsewhere.
    pub(crate) async fn get(
        self: &Arc<Self>,
        shard: ShardId,
        group: GroupId,
        refs: Vec<BodyRef>,
        line: Line<'_>,
    ) -> Result<Vec<Body>, Problem> {
        if refs.is_empty() || !self.caught_up.has(shard) {
            return Ok(Vec::new());
        }
        let look_up = move |this: &Self| (this.look_up(shard, group, &refs), refs);
        let ((found, missing), refs) = self.read(line, look_up).await?;
        if missing.is_empty() {
            return Ok(found);
        }
        // What is here is read again afterwards, so a call that waits for an owner holds no bodies.
        let has_any = !found.is_empty();
        drop(found);
        let fetched = self.fetch(shard, group, missing).await;
        if !has_any && fetched.is_empty() {
            return Ok(fetched);
        }
        let recheck = move |this: &Self| {
            let (mut found, missing) = this.look_up(shard, group, &refs);
            found.extend(fetch::genuine(&missing, fetched).map(|(_, body)| body));
            found
        };
        self.read(Line::Feeds, recheck).await
    }

    /// Of the versions that may be shown, the bodies that are here, and the rest.
    fn look_up(&self, shard: ShardId, group: GroupId, refs: &[BodyRef]) -> (Vec<Body>, Vec<Shown>) {
        let posts: Vec<_> = refs.iter().map(|reference| reference.uri.post).collect();
        let states = refs.iter().zip(self.shown(shard, group, &posts));
        let wanted =
            states.filter_map(|(asked, shown)| shown.filter(|shown| shown.reference == *asked));
        self.split(shard, group, wanted.collect())
    }

    /// Those of `items` whose posts may be shown and are still at the same version.
    fn still_current<T>(
        &self,
        shard: ShardId,
        group: GroupId,
        items: Vec<(Shown, T)>,
    ) -> Vec<(Shown, T)> {
        let posts: Vec<_> = items.iter().map(|(it, _)| it.reference.uri.post).collect();
        let states = items.into_iter().zip(self.shown(shard, group, &posts));
        let current =
            states.filter(|((then, _), now)| now.is_some_and(|now| now.version == then.version));
        current.map(|(item, _)| item).collect()
    }

    /// The bodies that are here, and the rest. The caller has just read the posts' state.
    fn split(&self, shard: ShardId, group: GroupId, wanted: Vec<Shown>) -> (Vec<Body>, Vec<Shown>) {
        let mut size_bytes = 0;
        let wanted = wanted.into_iter().take_while(|shown| {
            size_bytes += shown.size as usize;
            size_bytes <= REQUEST_BYTES
        });
        let (mut found, mut missing) = (Vec::new(), Vec::new());
        for ((), body) in self.held(shard, group, wanted.map(|shown| ((), shown)).collect()) {
            match body {
                Ok(body) => found.push(body),
                Err(shown) => missing.push(shown),
            }
        }
        (found, missing)
    }

    /// Each version's body, or the version again if that is not here. The caller has just read the
    /// posts' state. This may read the disk.
    pub(crate) fn held<T>(
        &self,
        shard: ShardId,
        group: GroupId,
        wanted: Vec<(T, Shown)>,
    ) -> impl Iterator<Item = (T, Result<Body, Shown>)> {
        let in_transit = self.transit.peek(wanted.iter().map(|it| &it.1.version));
        let shelf = self.cache.shelf(shard).ok();
        let (catalog, is_caught_up) = (self.node.catalog(), self.caught_up.has(shard));
        let body = move |((label, shown), in_transit): ((T, Shown), Option<_>)| {
            let uri = shown.reference.uri;
            let cached = || Some((Blob(shelf.as_ref()?.get(&uri.post)?), false));
            let part = |place| {
                let id = parts::part_id(&uri.post, place);
                Some((Blob(self.parts.shelf(shard).ok()?.get(&id)?), false))
            };
            let found = shown.part.map_or_else(|| in_transit.or_else(cached), part);
            let found = found.filter(|it| is_caught_up && shown.matches(&it.0));
            let found = found.filter(|_| !catalog.orders().withhold(&group, &uri.post));
            let body = found.map(|(bytes, uncached)| Body {
                uri,
                bytes,
                uncached,
            });
            (label, body.ok_or(shown))
        };
        wanted.into_iter().zip(in_transit).map(body)
    }

    /// Caches bodies that did not come with their entries, if each is its post's current one.
    fn refill(&self, shard: ShardId, group: GroupId, bodies: &[(EditId, Blob)]) {
        let Ok(shelf) = self.cache.shelf(shard) else {
            return;
        };
        let ticket = shelf.ticket();
        // Most are duplicates, and a post's state is dearer to read than its body.
        let is_new =
            |(post, body): &&(EditId, Blob)| shelf.get(post).is_none_or(|held| held != body.0);
        let new: Vec<_> = bodies.iter().filter(is_new).collect();
        let posts: Vec<_> = new.iter().map(|(post, _)| *post).collect();
        for ((post, body), shown) in new.into_iter().zip(self.shown(shard, group, &posts)) {
            if shown.is_some_and(|shown| shown.matches(body)) {
                shelf.refill(ticket, post, body);
            }
        }
    }

    /// Each post's current version, unless it is unknown, retracted, hidden or withheld, or this
    /// replica may not answer.
    fn shown(&self, shard: ShardId, group: GroupId, posts: &[EditId]) -> Vec<Option<Shown>> {
        if posts.is_empty() {
            return Vec::new();
        }
        let reader = self
            .node
            .machine()
            .group(shard, group)
            .ok()
            .filter(|_| self.node.route(shard).answers);
        let Some(Ok((_, found))) = reader.map(|reader| reader.posts(posts)) else {
            return vec![None; posts.len()];
        };
        let core = self.core(shard, group);
        let core = core.as_deref().and_then(Page::core);
        let shown = |post: Post| Shown::of(&post.wrapper, post.mark.as_ref(), core?);
        let catalog = self.node.catalog();
        let is_free = |it: &Shown| !catalog.orders().withhold(&group, &it.reference.uri.post);
        let states = found.into_iter().map(|post| post.and_then(shown));
        states.map(|state| state.filter(is_free)).collect()
    }

    fn core(&self, shard: ShardId, group: GroupId) -> Option<Arc<Page>> {
        let reader = self.node.machine().group(shard, group).ok()?;
        reader.pages(&[PageKey::Core]).ok()?.1.pop()
    }

    fn tend(&self) -> io::Result<bool> {
        self.cache_latecomers();
        self.erase_purged()?;
        Ok(self.cache.tend()? | self.parts.tend()?)
    }

    /// Runs what may read the disk, in its turn.
    async fn read<T: Send + 'static>(
        self: &Arc<Self>,
        line: Line<'_>,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> Result<T, Problem> {
        let this = self.clone();
        self.turns.run(line, move || work(&this)).await
    }

    /// A shard's shelf of records, and its shelf of parts.
    fn shelves(&self, shard: ShardId) -> io::Result<[Arc<Shelf>; 2]> {
        Ok([self.cache.shelf(shard)?, self.parts.shelf(shard)?])
    }

    fn with_shelves(&self, shard: ShardId, work: impl FnOnce([&Shelf; 2]) -> io::Result<()>) {
        if let Err(error) = self
            .shelves(shard)
            .and_then(|[texts, parts]| work([&texts, &parts]))
        {
            self.node
                .fail(format!("cannot erase from the body cache: {error}"));
        }
    }
}

impl Observer for Bodies {
    fn applied(&self, shard: ShardId, applied: &Applied) {
        self.with_shelves(shard, |[shelf, parts]| {
            let mut transit = self.transit.lock();
            let catalog = self.node.catalog();
            for entry in applied
                .groups
                .iter()
                .flat_map(|(_, entries)| entries.entries())
            {
                let outdated = match &entry.effect {
                    Effect::Revise(revised) => Some(revised.post),
                    _ => entry.withdraws(),
                };
                if let Some(post) = &outdated {
                    shelf.erase(post);
                    parts::erase(parts, post);
                }
                if let Some((post, _)) = entry.content()
                    && let Some(body) = transit.take_cacheable(&entry.id)
                    && !catalog.orders().purged.contains_key(&post)
                {
                    match post == entry.id {
                        true => shelf.put_first(&post, &body),
                        false => shelf.put(&post, &body),
                    }
                }
            }
            Ok(())
        });
    }

    fn confirmed(&self, shard: ShardId) {
        self.caught_up.add(shard);
    }

    fn before_flush(&self, shard: ShardId) -> io::Result<()> {
        self.shelves(shard)?
            .iter()
            .try_for_each(|shelf| shelf.secure())
    }

    fn before_replace(&self, shard: ShardId) -> io::Result<()> {
        self.caught_up.remove(shard);
        self.shelves(shard)?
            .iter()
            .try_for_each(|shelf| shelf.discard())
    }

    fn replaced(&self, shard: ShardId) {
        // A refill may have been checked against the old state since the first discard.
        self.with_shelves(shard, |shelves| {
            shelves.into_iter().try_for_each(Shelf::discard)
        });
        self.filled.lock().remove(&shard);
    }
}
