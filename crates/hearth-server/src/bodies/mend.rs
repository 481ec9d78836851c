//! Filling a replica's holes from its *fellows*: the shard's other replicas, and its lenders.
//!
//! Each hole is asked about once. It is asked about again only when a fellow says that it has gained
//! that body, or cannot say what it has gained, as after a restart. So a text that nobody has costs
//! one short question for each shard every few seconds, however many such there are.
//!
//! After evictions the owners are asked too. They come and go, so that is repeated ever more rarely.
//!
//! Safety: what is lent comes in as any late body does, by a state that a majority has just confirmed.
//! No write waits for any of this.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use futures_util::future::join_all;
use hearth_client::count;
use hearth_core::backoff::Backoff;
use hearth_core::wire::call::BodyRef;
use hearth_core::{GroupId, Seq};
use hearth_replica::NodeId;
use tokio::time::{Instant, sleep, timeout};

use super::compare::STEP_ENTRIES;
use super::forgone::Forgone;
use super::lending::{Borrow, WhatIsNew, take_lent};
use super::marks::{GainsRead, Seqs};
use super::ward::Ward;
use super::{Bodies, Origin, Shown, TEND_PERIOD};
use crate::turns::Line;

/// How often the fellows are asked what they have gained, while there are holes.
const NEWS_PERIOD: Duration = Duration::from_secs(4);
/// How long a text that is only a little behind its entry is given to arrive by itself.
const GRACE: Duration = Duration::from_millis(250);
const CONFIRM_WAIT: Duration = Duration::from_secs(10);
/// The pause after a round has failed, as it does each time on a full disk.
const AFTER_FAILURE: Backoff = Backoff::new(100, 5_000);
/// A request ends with the body that takes it past this size.
const BATCH_BYTES: usize = 1 << 20;
/// Nothing is borrowed with less free space than this, which is more than the log's own reserve.
const ROOM_BYTES: u64 = 320 << 20;

/// A whole round: every hole of the entries before it was asked about, and what came is on the disk.
#[derive(Clone)]
pub(super) struct Mended {
    /// The round of the marks.
    pub(super) round: u64,
    /// The version of the placement, if that had lenders.
    pub(super) lent_at: Option<u64>,
    /// The fellows that could not be asked though holes are left, each with the time since when.
    pub(super) absent: BTreeMap<NodeId, Instant>,
    /// Whether it stopped short, since the rest would not fit on the disk.
    pub(super) lacks_room: bool,
}

/// What has come of borrowing.
#[derive(Default)]
struct Borrowed {
    /// The bodies that no fellow had.
    unfound: HashSet<BodyRef>,
    /// The entries that need not be compared again.
    filled: Seqs,
}

struct Mender {
    bodies: Arc<Bodies>,
    ward: Arc<Ward>,
    /// The fellows that have been asked about every hole but the unasked, each with how far its gains
    /// have been read, and whether its own cache was filled.
    present: BTreeMap<NodeId, (GainsRead, bool)>,
    absent: BTreeMap<NodeId, Instant>,
    /// When the fellows are next asked for news, and a whole round that fell short is made again.
    news_at: Instant,
    /// When the owners were last asked about every hole.
    owners_asked: Instant,
    lacks_room: bool,
    forgone: Forgone,
}

impl Bodies {
    pub(super) async fn keep_mending(self: Arc<Self>, ward: Arc<Ward>) {
        let mut mender = Mender {
            bodies: self,
            ward: ward.clone(),
            present: BTreeMap::new(),
            absent: BTreeMap::new(),
            news_at: Instant::now(),
            owners_asked: Instant::now(),
            lacks_room: false,
            forgone: Forgone::default(),
        };
        let mut failures = 0;
        loop {
            let began = Instant::now();
            failures = mender.mend().await.map_or(failures + 1, |()| 0);
            ward.tried.send_replace(began);
            let pause = match failures {
                0 => TEND_PERIOD,
                _ => Duration::from_millis(AFTER_FAILURE.ms(failures)),
            };
            if timeout(pause, ward.to_mend.notified()).await.is_ok() {
                mender.news_at = Instant::now();
            }
        }
    }
}

impl Mender {
    /// Makes a round if one is due. After `None` it must be made again.
    async fn mend(&mut self) -> Option<()> {
        let (bodies, ward, began) = (self.bodies.clone(), self.ward.clone(), Instant::now());
        let (round, is_ready, has_holes, has_unasked) = {
            let mut marks = ward.marks.lock();
            if let Some(since) = marks.asks_owners_since
                && began - self.owners_asked >= NEWS_PERIOD.max((began - since) / 2)
            {
                self.owners_asked = began;
                marks.ask_again(None);
            }
            let (mut has_holes, mut has_unasked) = (false, false);
            for mark in marks.groups.values() {
                has_holes |= !mark.holes.is_empty();
                has_unasked |= !mark.unasked.is_empty();
            }
            (marks.round, marks.is_surveyed, has_holes, has_unasked)
        };
        let catalog = bodies.node.catalog();
        bodies.note_placement(&catalog, &ward);
        let awaited = bodies.awaited(&catalog, ward.shard);
        let is_awaited = awaited.is_some_and(|lent_at| {
            let fell_short = |it: Mended| !it.absent.is_empty() || it.lacks_room;
            (ward.mended_for(lent_at)).is_none_or(|it| fell_short(it) && began >= self.news_at)
        });
        let is_due = is_awaited || has_unasked || has_holes && began >= self.news_at;
        if !is_ready || !is_due || !bodies.is_replica(&catalog, ward.shard) {
            return Some(());
        }
        if is_awaited {
            // A saved text is sure to be on the leader, so a lender that leads may yet get the only copy.
            let leader = bodies.node.route(ward.shard).leader;
            if leader.is_none_or(|it| catalog.lenders(ward.shard).contains(&it)) {
                return Some(());
            }
            self.confirm().await?;
        }
        let mut heads = ward.marks_in(round)?.heads();
        if !is_awaited && has_unasked {
            sleep(GRACE).await;
        }
        let mut fellows = catalog.holders(ward.shard);
        fellows.retain(|node| *node != bodies.node.id());
        self.read_news(&fellows, round, is_awaited).await?;
        if is_awaited {
            // A hole that the news has reopened may have moved to a revision meanwhile.
            heads = ward.marks_in(round)?.heads();
        }
        self.lacks_room = false;
        loop {
            let is_last = !is_awaited || ward.marks_in(round)?.is_swept_to(&heads);
            for &(group, head) in &heads {
                self.fill_group(round, group, head).await?;
            }
            if is_last {
                break;
            }
            sleep(GRACE).await;
        }
        let has_holes = ward.marks_in(round)?.count(|it| &it.holes) > 0;
        fellows.retain(|node| has_holes && !self.present.contains_key(node));
        let since = |node| {
            (
                node,
                self.absent.get(&node).copied().unwrap_or_else(Instant::now),
            )
        };
        self.absent = fellows.into_iter().map(since).collect();
        if self.absent.is_empty() {
            self.forgone.take_over(&ward);
        }
        // A fellow that has only just gone may be back at once. A long round is followed by as long a rest.
        let is_expected = self
            .absent
            .values()
            .any(|since| since.elapsed() < NEWS_PERIOD);
        let period = if is_expected {
            TEND_PERIOD
        } else {
            NEWS_PERIOD
        };
        let news_at = Instant::now() + period.max(began.elapsed());
        // A round that was only for new holes reports nothing, so it must not put off the one that does.
        self.news_at = match is_awaited || began >= self.news_at {
            true => news_at,
            false => news_at.min(self.news_at),
        };
        match awaited.filter(|_| is_awaited) {
            Some(lent_at) => self.report(round, lent_at).await,
            None => Some(()),
        }
    }

    async fn confirm(&self) -> Option<()> {
        let confirmed = timeout(CONFIRM_WAIT, self.bodies.confirm(self.ward.shard));
        confirmed.await.ok()?
    }

    /// Gets what was borrowed onto the disk, and only then lets moves go on.
    async fn report(&self, round: u64, lent_at: Option<u64>) -> Option<()> {
        let (ward, absent, lacks_room) = (&self.ward, self.absent.clone(), self.lacks_room);
        (self.bodies.store(ward).await || lacks_room).then_some(())?;
        // Any one filled cache may have missed a saved body, but no majority has.
        let filled = self
            .present
            .values()
            .filter(|(_, is_filled)| *is_filled)
            .count();
        let replicas = self
            .bodies
            .node
            .catalog()
            .placements()
            .get(&ward.shard)?
            .nodes
            .len();
        let has_all = absent.is_empty() || filled * 2 > replicas;
        if has_all && !lacks_room && !std::mem::replace(&mut ward.marks_in(round)?.is_filled, true)
        {
            self.bodies.store(ward).await;
        }
        *ward.mended.lock() = Some(Mended {
            round,
            lent_at,
            absent,
            lacks_room,
        });
        Some(())
    }

    /// An empty fellow is left in peace, unless a move waits for this round. It may have a body in transit.
    async fn read_news(&mut self, fellows: &[NodeId], round: u64, is_awaited: bool) -> Option<()> {
        let (bodies, shard, known) = (
            &self.bodies,
            self.ward.shard,
            std::mem::take(&mut self.present),
        );
        let ask = |node: &NodeId| {
            let (node, since) = (*node, known.get(node).map(|it| it.0));
            async move {
                (
                    node,
                    bodies.ask_fellow(node, &WhatIsNew { shard, since }).await,
                )
            }
        };
        for (node, news) in join_all(fellows.iter().map(ask)).await {
            if let Some(news) = news.flatten().filter(|it| is_awaited || !it.is_empty) {
                self.ward.marks_in(round)?.ask_again(news.gains);
                self.present.insert(node, (news.end, news.is_filled));
            }
        }
        Some(())
    }

    /// Asks about a group's unasked holes up to `head`, newest first.
    async fn fill_group(&mut self, round: u64, group: GroupId, head: Seq) -> Option<()> {
        let mut due = self.ward.marks_in(round)?.of(group).unasked.clone();
        due.remove_range(head + 1..);
        while !due.is_empty() && !self.lacks_room {
            let free_bytes = self.bodies.node.data().free_bytes();
            self.lacks_room = free_bytes.unwrap_or(0) < ROOM_BYTES;
            if self.lacks_room {
                break;
            }
            let seqs = Seqs::from_iter(due.iter().rev().take(STEP_ENTRIES));
            due -= &seqs;
            self.ward.marks_in(round)?.of(group).unasked -= &seqs;
            if self.fill(round, group, seqs.clone()).await.is_none() {
                self.ward.marks_in(round)?.of(group).unasked |= seqs;
                return None;
            }
        }
        Some(())
    }

    /// Goes on until the posts of these entries lack nothing that a fellow has. A record names further
    /// parts, and a revision meanwhile has those that were borrowed for the version before it refused.
    async fn fill(&mut self, round: u64, group: GroupId, mut seqs: Seqs) -> Option<()> {
        let origin = self.bodies.origin(self.ward.shard, group);
        let (mut asked, mut unfound) = (HashSet::default(), HashSet::default());
        while !seqs.is_empty() {
            let (ward, due) = (self.ward.clone(), Vec::from_iter(&seqs));
            let compare = move |this: &Bodies| this.compare(&ward, round, group, &due);
            let mut lacking = self.bodies.read(Line::Upkeep, compare).await.ok()??.lacking;
            lacking.retain(|(_, it)| {
                !unfound.contains(&it.reference)
                    && asked.insert((it.version, it.reference, it.part))
            });
            if lacking.is_empty() {
                break;
            }
            let borrowed = self.borrow_all(round, origin, lacking).await?;
            unfound.extend(borrowed.unfound);
            seqs -= borrowed.filled;
        }
        Some(())
    }

    /// Borrows in batches.
    async fn borrow_all(
        &mut self,
        round: u64,
        origin: Origin,
        lacking: Vec<(Seq, Shown)>,
    ) -> Option<Borrowed> {
        let (bodies, mut all) = (self.bodies.clone(), Borrowed::default());
        let mut lacking = lacking.into_iter().peekable();
        while lacking.peek().is_some() {
            let (mut batch, mut size_bytes) = (Vec::new(), 0);
            while let Some((seq, shown)) = lacking.next_if(|_| size_bytes < BATCH_BYTES) {
                size_bytes += shown.size as usize;
                batch.push((seq, shown));
            }
            let _turn = bodies.borrowing.acquire().await.ok()?;
            let borrowed = self.borrow(round, origin, batch).await?;
            all.unfound.extend(borrowed.unfound);
            all.filled |= borrowed.filled;
        }
        Some(all)
    }

    /// Caches those of `wanted` that their owners supply. Nobody is asked for a body that is withheld.
    async fn ask_owners(&self, origin: Origin, mut wanted: Vec<Shown>) -> Option<()> {
        let posts = Vec::from_iter(wanted.iter().map(|it| it.reference.uri.post));
        let judge =
            move |this: &Bodies| Some(this.door(origin.shard, origin.group).ok()?.current(&posts));
        let mut shown = self
            .bodies
            .read(Line::Upkeep, judge)
            .await
            .ok()??
            .into_iter();
        wanted.retain(|_| shown.next().is_some_and(|it| it.is_ok()));
        let (parts, records) = wanted.into_iter().partition(|it| it.part.is_some());
        for wanted in [records, parts] {
            self.bodies.fetch(origin, wanted).await;
        }
        Some(())
    }

    /// Caches those of `lacking` that wait here in transit, or that any fellow has.
    async fn borrow(
        &mut self,
        round: u64,
        origin: Origin,
        mut lacking: Vec<(Seq, Shown)>,
    ) -> Option<Borrowed> {
        let seq = lacking.iter().map(|(seq, _)| *seq).max()?;
        let mut wanted = Vec::from_iter(lacking.iter().map(|(_, shown)| *shown));
        let mut found = self.bodies.waiting(&mut wanted);
        for node in Vec::from_iter(self.present.keys().copied()) {
            if wanted.is_empty() {
                break;
            }
            let borrow = Borrow::new(origin, seq, &wanted);
            match self.bodies.ask_fellow(node, &borrow).await.flatten() {
                Some(lent) => found.extend(take_lent(&mut wanted, lent)),
                None => _ = self.present.remove(&node),
            }
        }
        let unfound = HashSet::from_iter(wanted.iter().map(|it| it.reference));
        lacking.retain(|(_, shown)| unfound.contains(&shown.reference));
        for node in Vec::from_iter(self.present.keys().copied()) {
            let asked = (self.bodies).borrow_pins(node, (&self.ward, origin.group), &lacking);
            if asked.await.is_none() {
                self.present.remove(&node);
            }
        }
        if self.ward.marks_in(round)?.asks_owners_since.is_some() {
            self.ask_owners(origin, wanted).await;
        } else {
            let filled = self.present.iter().filter(|(_, (_, is_filled))| *is_filled);
            let filled = Vec::from_iter(filled.map(|(node, _)| *node));
            let evicted = (self.bodies).evicted_by(&filled, (&self.ward, origin), &lacking);
            self.forgone.add(round, origin.group, evicted.await);
        }
        if found.is_empty() {
            let filled = Seqs::new();
            return Some(Borrowed { unfound, filled });
        }
        // The lender may have missed a retraction too.
        self.confirm().await?;
        count!("bodies_mended", found.len());
        let refill = move |this: &Bodies| this.fill_holes(origin, &found);
        let filled = self.bodies.read(Line::Upkeep, refill).await.ok()??;
        Some(Borrowed { unfound, filled })
    }
}
