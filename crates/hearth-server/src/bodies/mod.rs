//! Bodies on a group server: beside the log, never in it, and never waited for.
//!
//! A body comes with its edit, and is sent straight to the shard's replicas, where it waits in
//! [`transit`] for the entry. It then moves to the cache, until its post is revised, hidden or
//! retracted. A body that is missing is [`fetch`]ed from other nodes or from its owner. All go when
//! an [`epoch`] ends, or the node is [`leaving`]. After a snapshot, the node must [`sift`] them.
//!
//! Safety: the cache changes with the log, in [`Observer::applied`]. Any other way in takes a
//! ticket, checks the post's state, and is refused if the post was erased meanwhile. The only way
//! out is the [`door`](crate::door).

mod blank;
mod caught_up;
mod copies;
mod debts;
mod detour;
mod epoch;
mod fetch;
mod holders;
mod inherit;
mod keeping;
mod leaving;
mod lending;
mod owners;
mod parts;
mod persist;
mod purge;
mod recipients;
mod repeats;
mod reshown;
mod revised;
mod room;
mod share;
mod sift;
mod stock;
mod timeline;
mod transit;
mod unsifted;
mod wants;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use hearth_core::wire::Problem;
use hearth_core::{Blob, EditId, GroupId};
use hearth_replica::ShardId;
use hearth_replica::machine::Applied;
use hearth_store::bodies::{BodyCache, Shelf, Ticket};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub(crate) use self::blank::Blanks;
use self::caught_up::CaughtUp;
pub(crate) use self::caught_up::{CONFIRMED_FOR_MS, RENEWED_AFTER_MS};
use self::debts::Debts;
use self::epoch::CacheEpoch;
use self::fetch::Flights;
pub(crate) use self::holders::Holders;
use self::inherit::Arrears;
pub(crate) use self::inherit::Inheritance;
use self::persist::Persisting;
use self::recipients::Recipients;
use self::repeats::Repeats;
pub(crate) use self::transit::Shipment;
use self::transit::{Parcels, Transit};
use self::unsifted::Unsifted;
use crate::Config;
use crate::door::{Door, Shown};
use crate::node::{Node, Observer};
use crate::read::{Line, Turns};

/// How often the cache's disk work is done, and late bodies are seen to. A body that is erased
/// sooner never reaches the disk.
const TEND_PERIOD: Duration = Duration::from_millis(500);

/// A node's bodies.
pub(crate) struct Bodies {
    /// Dropped first, so that its last writes are made while the node has the folder locked.
    cache: BodyCache,
    /// The same for the parts of attachments.
    parts: BodyCache,
    epoch: CacheEpoch,
    node: Arc<Node>,
    transit: Transit,
    recipients: Mutex<Recipients>,
    repeats: Mutex<Repeats>,
    flights: Flights,
    turns: Turns,
    persisting: Persisting,
    recalls: reshown::Recalls,
    unreached: share::Unreached,
    caught_up: CaughtUp,
    /// How many of the operator's orders the disk has been brought in line with.
    orders_done: AtomicU64,
    /// The catalog's revision at which the node was last told to erase its bodies, or 0.
    left_at: AtomicU64,
    doubts: revised::Doubts,
    debts: Debts,
    unsifted: Unsifted,
    /// The shards that have cached a body late, which a replica that stands still must check again.
    refilled: Mutex<BTreeSet<ShardId>>,
    arrears: Mutex<BTreeMap<ShardId, Arrears>>,
    /// The connections that have offered their members' bodies.
    pub(crate) holders: Arc<Holders>,
}

/// The group that some bodies are of, and the epoch in which they were sought.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Origin {
    shard: ShardId,
    group: GroupId,
    epoch: u32,
}

impl Bodies {
    /// It must be called inside the server's runtime, before the node starts.
    pub(crate) fn start(node: &Arc<Node>, config: &Config, turns: Turns) -> io::Result<Arc<Self>> {
        let descriptors = crate::node::descriptors();
        let parts = node.data().folder("bodies")?.folder("parts")?;
        let bodies = Arc::new(Self {
            node: node.clone(),
            cache: BodyCache::new(node.data().folder("bodies")?).with_file_limit(descriptors / 4),
            parts: BodyCache::new(parts.clone()).with_file_limit(descriptors / 8),
            epoch: CacheEpoch::open(node.data().folder("bodies")?, node.epoch())?,
            left_at: AtomicU64::new(0),
            transit: Transit::default(),
            recipients: Mutex::default(),
            repeats: Mutex::default(),
            flights: Flights::default(),
            turns,
            persisting: Persisting::new(),
            recalls: Default::default(),
            unreached: Default::default(),
            caught_up: CaughtUp::default(),
            orders_done: AtomicU64::new(0),
            debts: Debts::open(node.data().folder("bodies")?, &*parts)?,
            unsifted: Unsifted::open(node.data().folder("bodies")?)?,
            refilled: Mutex::default(),
            arrears: Mutex::default(),
            doubts: revised::Doubts::open(node.data().folder("bodies")?)?,
            holders: Arc::default(),
        });
        // Only shelves that are open have their files read.
        let shards = [bodies.cache.open_all()?, bodies.parts.open_all()?].concat();
        bodies.doubt_those_with_no_log(shards)?;
        tokio::spawn(bodies.clone().keep_catching_up());
        tokio::spawn(bodies.clone().keep_to_the_epoch());
        tokio::spawn(bodies.clone().keep_inheriting());
        tokio::spawn(bodies.clone().keep_erasing_the_hidden());
        tokio::spawn(bodies.clone().keep_sifting());
        tokio::spawn(bodies.clone().keep_within(room::Limits::of(config)));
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
        node.peers()
            .on_request(move |_, borrow| this.clone().lend(borrow));
        let this = bodies.clone();
        node.peers()
            .on_request(move |_, ask| this.clone().is_filled(ask));
        let this = bodies.clone();
        node.peers()
            .on_request(move |_, ask| this.clone().has_post(ask));
        let this = bodies.clone();
        node.peers().on_request(move |_, vet| this.clone().vet(vet));
        detour::serve(node.peers());
        let this = bodies.clone();
        node.peers()
            .on_request(move |_, find| this.clone().find_copies(find));
        let this = bodies.clone();
        node.peers()
            .on_request(move |_, share| this.clone().take_share(share));
        let this = bodies.clone();
        node.peers()
            .on_request(move |_, receipt| this.clone().persist(receipt));
        let this = bodies.clone();
        node.peers()
            .on_request(move |_, leave| this.clone().leave(leave));
        let this = bodies.clone();
        node.peers()
            .on_request(move |_, count| this.clone().count(count));
        let this = bodies.clone();
        tokio::spawn(async move {
            loop {
                let tender = this.clone();
                match tokio::task::spawn_blocking(move || tender.tend()).await {
                    Ok(Ok(true)) => continue,
                    Ok(Err(error)) => this.fail(error),
                    _ => {}
                }
                tokio::time::sleep(TEND_PERIOD).await;
            }
        });
        Ok(bodies)
    }

    /// Caches records that did not come with their entries, if each is its post's current one. Says
    /// whether none of those was left out.
    fn refill(&self, origin: Origin, bodies: &[(EditId, Blob)]) -> bool {
        let Some((shelf, ticket, door)) = self.way_in(&self.cache, origin) else {
            return false;
        };
        // Most are duplicates, and a post's state is dearer to read than its body.
        let is_new =
            |(post, body): &&(EditId, Blob)| shelf.get(post).is_none_or(|held| held != body.0);
        let new: Vec<_> = bodies.iter().filter(is_new).collect();
        let posts: Vec<_> = new.iter().map(|(post, _)| *post).collect();
        let Some(kept) = door.kept(&posts) else {
            return false;
        };
        let mut is_whole = true;
        for ((post, body), shown) in new.into_iter().zip(kept) {
            if shown.is_some_and(|shown| shown.matches(body)) {
                is_whole &= shelf.refill(ticket, post, body);
                self.refilled.lock().insert(origin.shard);
            }
        }
        is_whole
    }

    /// What it takes to cache bodies from `origin`, unless none may be.
    fn way_in(&self, cache: &BodyCache, origin: Origin) -> Option<(Arc<Shelf>, Ticket, Door<'_>)> {
        let shelf = cache.shelf(origin.shard).ok()?;
        let ticket = shelf.ticket();
        let door = self.inward_door(origin.shard, origin.group).ok()?;
        (self.is_in(origin.epoch) && !self.has_left()).then_some((shelf, ticket, door))
    }

    /// The origin of a group's bodies that are sought from now on.
    pub(crate) fn origin(&self, shard: ShardId, group: GroupId) -> Origin {
        let epoch = self.node.epoch();
        Origin {
            shard,
            group,
            epoch,
        }
    }

    fn tend(&self) -> io::Result<bool> {
        self.repeat_long_bodies();
        self.cache_latecomers();
        self.erase_purged()?;
        self.settle_due_doubts()?;
        for shard in [self.cache.take_damaged(), self.parts.take_damaged()].concat() {
            // The other replicas may have what was lost. If this fails, a reader's call fetches it.
            self.debts.incur(shard).ok();
        }
        self.tend_caches()
    }

    fn tend_caches(&self) -> io::Result<bool> {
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

    /// Whether a shard's files have all been read and sifted. Until then a miss proves nothing.
    pub(crate) fn is_indexed(&self, shard: ShardId) -> bool {
        self.has_read_files(shard) && !self.unsifted.has(shard)
    }

    /// Whether anything of a shard may be cached here.
    pub(crate) fn has_any(&self, shard: ShardId) -> bool {
        !(self.shelves(shard)).is_ok_and(|shelves| shelves.iter().all(|it| it.is_empty()))
    }

    fn has_read_files(&self, shard: ShardId) -> bool {
        (self.shelves(shard)).is_ok_and(|shelves| shelves.iter().all(|it| it.is_indexed()))
    }

    fn with_shelves(&self, shard: ShardId, work: impl FnOnce([&Shelf; 2]) -> io::Result<()>) {
        if let Err(error) = self
            .shelves(shard)
            .and_then(|[texts, parts]| work([&texts, &parts]))
        {
            self.fail(error);
        }
    }

    /// Gives up every body that is here or on its way, durably. The files are overwritten later.
    fn discard_all(&self) -> io::Result<()> {
        // A command that is being applied has now put its bodies.
        *self.transit.lock() = Default::default();
        *self.repeats.lock() = Default::default();
        self.flights.clear();
        self.cache.discard().and(self.parts.discard())
    }

    fn fail(&self, error: io::Error) {
        self.node
            .fail(format!("cannot erase from the body cache: {error}"));
    }
}

impl Observer for Bodies {
    fn applied(&self, shard: ShardId, applied: &Applied) {
        self.with_shelves(shard, |[shelf, parts]| {
            let mut transit = self.transit.lock();
            let (catalog, has_left) = (self.node.catalog(), self.has_left());
            for entry in applied
                .groups
                .iter()
                .flat_map(|(_, entries)| entries.entries())
            {
                let content = entry.content().filter(|_| !has_left);
                let body = content.and_then(|_| transit.take_cacheable(&entry.id));
                if let Some(post) = &self.outdated_by(shard, entry, body.is_some()) {
                    shelf.erase(post);
                    parts::erase(parts, post);
                }
                if let Some(((post, _), body)) = content.zip(body)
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
        self.secure(shard)
    }

    fn before_replace(&self, shard: ShardId) -> io::Result<()> {
        self.caught_up.remove(shard);
        self.put_in_doubt(shard)
    }

    fn before_leave(&self, shard: ShardId) -> io::Result<()> {
        self.caught_up.remove(shard);
        self.give_up(shard)
    }

    fn replaced(&self, shard: ShardId) {
        self.with_shelves(shard, |_| self.put_in_doubt(shard));
    }
}
