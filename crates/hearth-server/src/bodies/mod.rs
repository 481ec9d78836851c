//! Bodies on a group server: beside the log, never in it, and never waited for.
//!
//! A body comes with its edit, and is sent straight to the shard's replicas, where it waits in
//! [`transit`] for the entry. It then moves to the cache, until its post is revised, hidden or
//! retracted. A body that is missing is [`fetch`]ed from other nodes or from its owner.
//!
//! Safety: the cache changes with the log, in [`Observer::applied`]. Any other way in takes a
//! ticket, checks the post's state, and is refused if the post was erased meanwhile. Any way out
//! that can take time checks the post's state last.

mod fetch;
mod holders;
mod transit;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hearth_core::wire::call::{Body, BodyRef};
use hearth_core::{Blob, Content, EditId, Effect, Entry, GroupId};
use hearth_replica::ShardId;
use hearth_replica::machine::Applied;
use hearth_store::bodies::{BodyCache, Shelf};
use serde::{Deserialize, Serialize};

use self::fetch::Flights;
pub(crate) use self::holders::Holders;
pub(crate) use self::transit::Shipment;
use self::transit::{Parcels, Transit};
use crate::Config;
use crate::node::{Node, Observer};

/// How often the cache's disk work is done, and late bodies are seen to. A body that is erased
/// sooner never reaches the disk.
const TEND_PERIOD: Duration = Duration::from_millis(500);
/// One request is given bodies until they reach this size.
const REQUEST_BYTES: usize = 8 << 20;

/// A node's bodies.
pub(crate) struct Bodies {
    /// Dropped first, so that its last writes are made while the node has the folder locked.
    cache: BodyCache,
    node: Arc<Node>,
    transit: Transit,
    flights: Flights,
    /// The connections that have offered their members' bodies.
    pub(crate) holders: Arc<Holders>,
}

/// The current version of a post that may be shown.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Shown {
    reference: BodyRef,
    /// The edit that made this version.
    version: EditId,
    size: u32,
}

impl Shown {
    fn matches(&self, body: &[u8]) -> bool {
        let (cid, size) = (self.reference.cid, self.size);
        Content { cid, size }.matches(body)
    }
}

impl Bodies {
    /// It must be called inside the server's runtime, before the node starts.
    pub(crate) fn start(node: &Arc<Node>, config: &Config) -> io::Result<Arc<Self>> {
        let bodies = Arc::new(Self {
            node: node.clone(),
            cache: BodyCache::new(
                node.data().folder("bodies")?,
                u64::from(config.body_cache_mib) << 20,
            ),
            transit: Transit::default(),
            flights: Flights::default(),
            holders: Arc::default(),
        });
        let this = bodies.clone();
        node.peers()
            .on_message(move |_, Parcels::<true>(parcels)| this.transit.receive(parcels));
        let this = bodies.clone();
        node.peers()
            .on_message(move |_, Parcels::<false>(parcels)| this.transit.receive(parcels));
        let this = bodies.clone();
        node.peers()
            .on_request(move |_, ask| this.clone().answer(ask));
        let this = bodies.clone();
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(TEND_PERIOD).await;
                if let Some(Err(error)) = this.blocking(Self::tend).await {
                    this.node
                        .fail(format!("cannot erase from the body cache: {error}"));
                }
            }
        });
        Ok(bodies)
    }

    /// The body of each entry, for a frame, if it is here and its post may still be shown.
    pub(crate) fn at_hand(
        &self,
        shard: ShardId,
        group: GroupId,
        entries: &[Entry],
    ) -> Vec<Option<Bytes>> {
        // Entries can be read a moment before the cache has seen them.
        let withdrawn: foldhash::HashSet<_> = entries.iter().filter_map(withdraws).collect();
        let in_transit = self.transit.peek(entries.iter().map(|entry| &entry.id));
        let shelf = self.cache.shelf(shard).ok();
        let body_of = |(entry, in_transit): (&Entry, Option<(Blob, bool)>)| {
            let (post, content) = entry
                .content()
                .filter(|(post, _)| !withdrawn.contains(post))?;
            match in_transit {
                Some((body, _)) => {
                    let shown = self.shown(shard, group, &[post]).pop().flatten()?;
                    (shown.version == entry.id).then_some(body.0)
                }
                None => shelf
                    .as_ref()?
                    .get(&post)
                    .filter(|body| content.matches(body)),
            }
        };
        entries.iter().zip(in_transit).map(body_of).collect()
    }

    /// Those of the bodies that may be shown and can be had, from here or from elsewhere.
    pub(crate) async fn get(
        self: &Arc<Self>,
        shard: ShardId,
        group: GroupId,
        refs: Vec<BodyRef>,
    ) -> Vec<Body> {
        let here = self
            .blocking(move |this| this.look_up(shard, group, &refs))
            .await;
        let (mut found, missing) = here.unwrap_or_default();
        if missing.is_empty() {
            return found;
        }
        found.extend(self.fetch(shard, group, missing).await);
        let recheck = move |this: &Self| {
            let posts: Vec<_> = found.iter().map(|body| body.uri.post).collect();
            let states = found.into_iter().zip(this.shown(shard, group, &posts));
            states
                .filter_map(|(body, shown)| shown.map(|_| body))
                .collect()
        };
        self.blocking(recheck).await.unwrap_or_default()
    }

    /// Of the versions that may be shown, the bodies that are here, and the rest.
    fn look_up(&self, shard: ShardId, group: GroupId, refs: &[BodyRef]) -> (Vec<Body>, Vec<Shown>) {
        let posts: Vec<_> = refs.iter().map(|reference| reference.uri.post).collect();
        let mut size_bytes = 0;
        let states = refs.iter().zip(self.shown(shard, group, &posts));
        let wanted =
            states.filter_map(|(asked, shown)| shown.filter(|shown| shown.reference == *asked));
        let wanted: Vec<_> = wanted
            .take_while(|shown| {
                size_bytes += shown.size as usize;
                size_bytes <= REQUEST_BYTES
            })
            .collect();
        let in_transit = self.transit.peek(wanted.iter().map(|shown| &shown.version));
        let shelf = self.cache.shelf(shard).ok();
        let (mut found, mut missing) = (Vec::new(), Vec::new());
        for (shown, in_transit) in wanted.into_iter().zip(in_transit) {
            let uri = shown.reference.uri;
            let cached = || Some((Blob(shelf.as_ref()?.get(&uri.post)?), false));
            match in_transit
                .or_else(cached)
                .filter(|(body, _)| shown.matches(body))
            {
                Some((bytes, uncached)) => found.push(Body {
                    uri,
                    bytes,
                    uncached,
                }),
                None => missing.push(shown),
            }
        }
        (found, missing)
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

    /// Each post's current version, unless it is unknown, retracted or hidden, or this replica may
    /// not answer.
    fn shown(&self, shard: ShardId, group: GroupId, posts: &[EditId]) -> Vec<Option<Shown>> {
        let reader = self
            .node
            .machine()
            .group(shard, group)
            .ok()
            .filter(|_| self.node.route(shard).answers);
        let Some(Ok((_, found))) = reader.map(|reader| reader.posts(posts)) else {
            return vec![None; posts.len()];
        };
        let shown = |post: hearth_replica::machine::Post| {
            let Content { cid, size } = post.wrapper.showable(post.mark.as_ref())?;
            let reference = BodyRef {
                uri: post.wrapper.uri(),
                cid,
            };
            Some(Shown {
                reference,
                version: post.wrapper.current(post.mark.as_ref()).0,
                size,
            })
        };
        found.into_iter().map(|post| post.and_then(shown)).collect()
    }

    fn tend(&self) -> io::Result<()> {
        self.cache_latecomers();
        self.cache.tend()
    }

    /// Runs what may read the disk off the async threads. `None` means that the node is stopping.
    async fn blocking<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> Option<T> {
        let this = self.clone();
        tokio::task::spawn_blocking(move || work(&this)).await.ok()
    }

    fn with_shelf(&self, shard: ShardId, work: impl FnOnce(&Shelf) -> io::Result<()>) {
        if let Err(error) = self.cache.shelf(shard).and_then(|shelf| work(&shelf)) {
            self.node
                .fail(format!("cannot erase from the body cache: {error}"));
        }
    }
}

/// The post that may not be shown after `entry`. A retraction with no place touches no post.
fn withdraws(entry: &Entry) -> Option<EditId> {
    match entry.effect {
        Effect::Retract { post, at: Some(_) } | Effect::Hide { post, on: true, .. } => Some(post),
        _ => None,
    }
}

impl Observer for Bodies {
    fn applied(&self, shard: ShardId, applied: &Applied) {
        self.with_shelf(shard, |shelf| {
            let mut transit = self.transit.lock();
            for entry in applied
                .groups
                .iter()
                .flat_map(|(_, entries)| entries.entries())
            {
                match &entry.effect {
                    Effect::Revise(revised) => shelf.erase(&revised.post),
                    _ => withdraws(entry).iter().for_each(|post| shelf.erase(post)),
                }
                if let Some((post, _)) = entry.content()
                    && let Some(body) = transit.take_cacheable(&entry.id)
                {
                    shelf.put(&post, &body);
                }
            }
            Ok(())
        });
    }

    fn before_flush(&self, shard: ShardId) -> io::Result<()> {
        self.cache.shelf(shard)?.settle()
    }

    fn before_replace(&self, shard: ShardId) -> io::Result<()> {
        self.cache.shelf(shard)?.discard()
    }

    fn replaced(&self, shard: ShardId) {
        // A refill may have been checked against the old state since the first discard.
        self.with_shelf(shard, Shelf::discard);
    }
}
