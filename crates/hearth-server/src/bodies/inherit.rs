//! Filling the cache of a new or rebuilt replica, from the shard's other replicas.
//!
//! A snapshot holds no bodies, so without this a few moves or new disks would leave an old post
//! unavailable for as long as its owner is offline. The replica goes through its own logs, and takes
//! each body and attachment by the same checks as any that comes late. The [debt](super::debts)
//! stands until every other replica has lent what it has. No write waits for it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use hearth_core::backoff::Backoff;
use hearth_core::wire::call::Body;
use hearth_core::{GroupId, Seq};
use hearth_replica::catalog::{Duty, Placement};
use hearth_replica::{NodeId, ShardId};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::debts::Debt;
use super::fetch::genuine;
use super::lending::{Borrow, IsFilled};
use super::{Bodies, Origin, Shown};
use crate::node::Request;
use crate::read::Line;

/// The entries that are listed at a time.
const LISTED: usize = 512;
/// A request ends with the body that takes it past this size.
const BATCH_BYTES: usize = crate::door::REQUEST_BYTES / 2;
/// The pause before whatever failed is tried again.
const PAUSE: Duration = Duration::from_millis(200);
/// The pause after copying has failed, as it does each time on a full disk.
const AFTER_FAILURE: Backoff = Backoff::new(100, 10_000);
/// How often a replica is asked for one batch, before the copying goes on without it.
const TRIES: u32 = 5;
/// How long moves wait for a replica that cannot be reached, and for one that says "try later".
const AWAY_WAIT: Duration = Duration::from_secs(10);
const UNREADY_WAIT: Duration = Duration::from_secs(120);

/// Copying stops at this much free space, which is more than the log's own reserve, and goes on
/// again at twice as much.
const ROOM_BYTES: u64 = 320 << 20;
/// How long until entries that could not be read are tried again.
const UNREADABLE_WAIT: Duration = Duration::from_secs(600);

/// What is left of a debt once all has been copied that could be.
#[derive(Clone)]
pub(super) struct Arrears {
    debt: Debt,
    /// The replicas that did not lend, each with a group to ask about and the time since when.
    lenders: BTreeMap<NodeId, (GroupId, Instant)>,
    /// Whether the rest did not fit on the disk.
    lacks_room: bool,
    /// When some entries could not be read.
    unreadable: Option<Instant>,
}

/// What one node has of the cache of a shard that has lenders.
#[derive(Serialize, Deserialize)]
pub(crate) struct Inheritance {
    pub(crate) shard: ShardId,
    /// The version of the placement that names those lenders.
    pub(crate) version: u64,
    /// The lenders that it needs nothing more from.
    pub(crate) copied: Vec<NodeId>,
}

impl Bodies {
    /// The shards placed here whose bodies have yet to follow from a replica that is alive.
    pub(crate) fn unfilled(&self) -> BTreeSet<ShardId> {
        // Nothing waits for a node that is on its way out.
        if self.node.catalog().duty(self.node.id()) != Some(Duty::Serving) {
            return BTreeSet::new();
        }
        let linked = self.node.peers().linked();
        let is_awaited = |(node, (_, since)): (&NodeId, &(_, Instant))| match linked.contains(node)
        {
            true => since.elapsed() < UNREADY_WAIT,
            false => since.elapsed() < AWAY_WAIT,
        };
        let is_due = |debt: &Debt| {
            (self.arrears_of(*debt)).is_none_or(|it| it.lenders.iter().any(is_awaited))
        };
        let due = self.owed().into_iter().filter(is_due);
        due.map(|debt| debt.shard).collect()
    }

    /// The shards whose caches this node has filled.
    pub(crate) fn filled(&self) -> Vec<ShardId> {
        let catalog = self.node.catalog();
        let shards = catalog.placements().keys().copied();
        shards
            .filter(|shard| self.debts.is_filled(*shard))
            .collect()
    }

    /// How far this node has got with the cache of each shard that is placed here and has lenders.
    pub(crate) fn inheritances(&self) -> Vec<Inheritance> {
        let catalog = self.node.catalog();
        let of = |(&shard, placement): (&ShardId, &Placement)| {
            let mut copied = catalog.lenders(shard).to_vec();
            (!copied.is_empty() && placement.nodes.contains(&self.node.id())).then_some(())?;
            if let Some(debt) = self.debts.of(shard, Some(placement.version)) {
                let arrears = self.arrears_of(debt).filter(|it| !it.lacks_room);
                copied.retain(|node| {
                    arrears
                        .as_ref()
                        .is_some_and(|it| !it.lenders.contains_key(node))
                });
            }
            Some(Inheritance {
                shard,
                version: placement.version,
                copied,
            })
        };
        catalog.placements().iter().filter_map(of).collect()
    }

    fn owed(&self) -> Vec<Debt> {
        let catalog = self.node.catalog();
        let here = catalog.placements().iter().filter(|(shard, placement)| {
            // This node's catalog may lag behind the shard's own members.
            let is_here =
                placement.nodes.contains(&self.node.id()) || self.node.route(**shard).answers;
            is_here && **shard != ShardId::CATALOG
        });
        let debt = |(shard, placement): (&ShardId, &Placement)| {
            let is_lent = !catalog.lenders(*shard).is_empty();
            self.debts.of(*shard, is_lent.then_some(placement.version))
        };
        here.filter_map(debt).collect()
    }

    /// The other nodes that may have a shard's bodies.
    fn lenders(&self, shard: ShardId) -> Vec<NodeId> {
        let mut nodes = self.node.catalog().holders(shard);
        nodes.retain(|node| *node != self.node.id());
        nodes
    }

    fn has_room(&self, least_bytes: u64) -> bool {
        (self.node.data().free_bytes()).is_ok_and(|free| free >= least_bytes)
    }

    fn arrears_of(&self, debt: Debt) -> Option<Arrears> {
        let arrears = self.arrears.lock().get(&debt.shard).cloned();
        arrears.filter(|it| it.debt == debt)
    }

    pub(super) async fn keep_inheriting(self: Arc<Self>) {
        let mut routes = self.node.watch_routes();
        let mut failures = 0;
        loop {
            let (owed, mut has_failed) = (self.owed(), false);
            for &debt in &owed {
                let can_copy =
                    self.node.route(debt.shard).answers && !self.unsifted.has(debt.shard);
                if can_copy && self.is_worth_copying(debt).await {
                    self.arrears.lock().remove(&debt.shard);
                    has_failed |= self.inherit(debt).await.is_none();
                }
            }
            failures = if has_failed { failures + 1 } else { 0 };
            if has_failed {
                sleep(Duration::from_millis(AFTER_FAILURE.ms(failures))).await;
            }
            tokio::select! {
                _ = routes.changed() => {}
                () = sleep(if owed.is_empty() { 5 * PAUSE } else { PAUSE }) => {}
            }
        }
    }

    /// Whether something that kept the last copying from being whole may have passed.
    async fn is_worth_copying(&self, debt: Debt) -> bool {
        let Some(Arrears {
            mut lenders,
            lacks_room,
            unreadable,
            ..
        }) = self.arrears_of(debt)
        else {
            return true;
        };
        if lacks_room {
            return self.has_room(2 * ROOM_BYTES);
        }
        let replicas = self.lenders(debt.shard);
        lenders.retain(|node, _| replicas.contains(node));
        for (node, (group, _)) in &lenders {
            let (origin, wanted) = (self.origin(debt.shard, *group), Vec::new());
            if self
                .borrow(*node, &Borrow { origin, wanted })
                .await
                .is_some()
            {
                return true;
            }
        }
        unreadable.map_or(lenders.is_empty(), |at| at.elapsed() > UNREADABLE_WAIT)
    }

    /// Goes through all of a shard's groups once. After `None` it must be done again.
    async fn inherit(self: &Arc<Self>, debt: Debt) -> Option<()> {
        let (shard, lenders) = (debt.shard, BTreeMap::new());
        let mut arrears = Arrears {
            debt,
            lenders,
            lacks_room: false,
            unreadable: None,
        };
        // Whatever is saved after this comes with its body.
        self.confirm(shard).await?;
        self.node.confirm(ShardId::CATALOG).await.ok()?;
        let losses = self.shelves(shard).ok()?.map(|shelf| shelf.losses());
        let mut filled = Vec::new();
        for peer in self.lenders(shard) {
            if self.ask_lender(peer, &IsFilled(shard)).await == Some(true) {
                filled.push(peer);
            }
        }
        let catalog = self.node.catalog();
        for (group, _) in catalog.groups().iter().filter(|(_, its)| **its == shard) {
            let origin = self.origin(shard, *group);
            self.inherit_group(origin, &mut arrears).await?;
        }
        let conclude = move |this: &Self| {
            let mut is_whole = true;
            this.with_shelves(shard, |shelves| {
                for (shelf, losses) in shelves.into_iter().zip(losses) {
                    is_whole &= shelf.persist(losses)?;
                }
                Ok(())
            });
            arrears.lacks_room |= !is_whole && !this.has_room(ROOM_BYTES);
            (is_whole || arrears.lacks_room).then_some(())?;
            if arrears.lacks_room || arrears.unreadable.is_some() {
                tracing::warn!(%shard, arrears.lacks_room, "not all of a shard's cached bodies could be copied to this node");
            }
            if arrears.lenders.is_empty() && !arrears.lacks_room && arrears.unreadable.is_none() {
                return this.debts.pay(debt).ok();
            }
            if arrears.lacks_room || filled.iter().any(|it| !arrears.lenders.contains_key(it)) {
                this.debts.set_handed_on(debt, !arrears.lacks_room).ok()?;
            }
            this.arrears.lock().insert(shard, arrears);
            Some(())
        };
        self.read(Line::Relays, conclude).await.ok()?
    }

    async fn inherit_group(self: &Arc<Self>, origin: Origin, arrears: &mut Arrears) -> Option<()> {
        let Origin { shard, group, .. } = origin;
        let head = move |this: &Self| this.node.machine().group(shard, group).ok()?.head().ok();
        let Some(head) = self.read_patiently(head).await else {
            return self.pass_over(shard, arrears);
        };
        // After a failure, the entries up to `careful` are listed one by one.
        let (mut after, mut careful) = (0, 0);
        while after < head && !arrears.lacks_room {
            let count = if after < careful { 1 } else { LISTED };
            let list = move |this: &Self| this.list(origin, after, count);
            let listed = patiently(|| async { self.read(Line::Relays, list).await.ok() }).await?;
            let Some((last, records)) = listed else {
                match count {
                    1 => {
                        self.pass_over(shard, arrears)?;
                        after += 1;
                    }
                    _ => careful = after + LISTED as Seq,
                }
                continue;
            };
            after = last;
            let mut parts = Vec::new();
            for some in batches(records) {
                let records = self.copy(origin, some, arrears).await?;
                parts.extend(records.iter().flat_map(|(it, record)| it.parts(record)));
            }
            for some in batches(parts) {
                self.copy(origin, some, arrears).await?;
            }
        }
        Some(())
    }

    /// The records that may be kept of up to `count` entries after `after`, and the last one's number.
    fn list(&self, origin: Origin, after: Seq, count: usize) -> Option<(Seq, Vec<Shown>)> {
        let Origin { shard, group, .. } = origin;
        let (_, log) = (self.node.machine().group(shard, group).ok()?)
            .log(after, count)
            .ok()?;
        let posts = log.entries().iter().filter_map(|entry| entry.content());
        let posts: Vec<_> = posts.map(|(post, _)| post).collect();
        let kept = self.door(shard, group).ok()?.kept(&posts)?;
        Some((
            log.entries().last()?.seq,
            kept.into_iter().flatten().collect(),
        ))
    }

    /// Goes on without what cannot be read, unless the whole replica is in doubt.
    fn pass_over(&self, shard: ShardId, arrears: &mut Arrears) -> Option<()> {
        arrears.unreadable = Some(Instant::now());
        self.node.route(shard).answers.then_some(())
    }

    /// Caches those of some records, or of some parts, that other replicas have. Returns all that
    /// are then here.
    async fn copy(
        self: &Arc<Self>,
        origin: Origin,
        mut wanted: Vec<Shown>,
        arrears: &mut Arrears,
    ) -> Option<Vec<(Shown, Body)>> {
        let all = wanted.clone();
        let mut here = (self.read_patiently(move |this| this.held(origin, &all))).await?;
        let had: HashSet<_> = here.iter().map(|(shown, _)| shown.reference).collect();
        wanted.retain(|shown| !had.contains(&shown.reference));
        let mut unasked = Vec::new();
        for peer in self.lenders(origin.shard) {
            if wanted.is_empty() || arrears.lenders.contains_key(&peer) {
                continue;
            }
            if !self.has_room(ROOM_BYTES) {
                arrears.lacks_room = true;
                break;
            }
            let Some(bodies) = self.borrow_patiently(peer, origin, &wanted).await else {
                unasked.push((peer, (origin.group, Instant::now())));
                continue;
            };
            let bodies: HashMap<_, _> = genuine(&wanted, bodies).collect();
            let mut found = Vec::new();
            wanted.retain(|shown| {
                let body = bodies.get(&shown.reference);
                if let Some(body) = body.filter(|it| !it.uncached) {
                    found.push((*shown, body.bytes.clone()));
                    here.push((*shown, body.clone()));
                }
                body.is_none()
            });
            let store = move |this: &Self| {
                let is_stored = this.refill_any(origin, found.clone());
                // A shelf takes nothing more while much is unwritten.
                this.with_shelves(origin.shard, |_| this.tend_caches().map(drop));
                is_stored.then_some(())
            };
            self.read_patiently(store).await?;
        }
        if !wanted.is_empty() {
            arrears.lenders.extend(unasked);
        }
        Some(here)
    }

    pub(super) async fn ask_lender<R: Request>(
        &self,
        peer: NodeId,
        request: &R,
    ) -> Option<R::Reply> {
        let peers = self.node.peers();
        tokio::select! {
            reply = peers.ask(peer, request) => reply.ok(),
            () = peers.until_quiet(peer) => None,
        }
    }

    async fn borrow(&self, peer: NodeId, borrow: &Borrow) -> Option<Vec<Body>> {
        self.ask_lender(peer, borrow).await?
    }

    async fn borrow_patiently(
        &self,
        peer: NodeId,
        origin: Origin,
        wanted: &[Shown],
    ) -> Option<Vec<Body>> {
        let wanted = wanted.to_vec();
        let borrow = Borrow { origin, wanted };
        patiently(|| self.borrow(peer, &borrow)).await
    }

    async fn read_patiently<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> Option<T> + Clone + Send + 'static,
    ) -> Option<T> {
        patiently(move || {
            let work = work.clone();
            async { self.read(Line::Relays, work).await.ok()? }
        })
        .await
    }
}

/// Tries a step a few times, since a busy moment should not send the copying back to its start.
async fn patiently<T, F: Future<Output = Option<T>>>(mut step: impl FnMut() -> F) -> Option<T> {
    for _ in 1..TRIES {
        if let Some(done) = step().await {
            return Some(done);
        }
        sleep(PAUSE).await;
    }
    step().await
}

/// Splits `all` into requests whose replies fit.
fn batches(all: Vec<Shown>) -> Vec<Vec<Shown>> {
    let (mut batches, mut size_bytes) = (Vec::<Vec<_>>::new(), 0);
    for shown in all {
        match batches.last_mut().filter(|_| size_bytes < BATCH_BYTES) {
            Some(batch) => batch.push(shown),
            None => {
                batches.push(vec![shown]);
                size_bytes = 0;
            }
        }
        size_bytes += shown.size as usize;
    }
    batches
}
