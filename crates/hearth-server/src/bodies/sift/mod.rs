//! Keeping a shard's cache when its state is replaced, since it may be the only one.
//!
//! A snapshot or a rebuild skips entries, and those may be retractions. So the cache is
//! [`Unsifted`](super::unsifted::Unsifted) from then on: no reader is given anything from it, though
//! it is still lent to replicas, which check what they borrow. Once the new state has come as far as
//! its leader's log, each body stays only if it is the current version of a post that stands there.
//!
//! An erasure does not wait for a majority. With no leader, what the state has withdrawn or revised
//! is erased, and a body whose post it does not know is judged later.
//!
//! Safety: only what was cached before the state was read is erased, and only while that state is
//! still the shard's.

mod stalled;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hearth_core::{EditId, GroupId, PostAt};
use hearth_replica::ShardId;
use hearth_replica::consensus::Horizon;
use hearth_replica::machine::Error;
use hearth_store::bodies::{Inventory, Shelf};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::unsifted::Round;
use super::{Bodies, parts, timeline};
use crate::door::Version;

const PAUSE: Duration = Duration::from_millis(100);
/// How long a replica waits for a leader, before it goes by the state that it has.
const LEADER_WAIT: Duration = Duration::from_secs(5);
/// The pages that are judged at a time.
const STEP_PAGES: usize = 64;

/// How far one round has waited.
struct Watch {
    round: Round,
    /// The least index at which a leader's log has ended.
    goal: u64,
    led_at: Instant,
    /// How far the state was when it was last sifted with no leader.
    sifted_at: Option<u64>,
}

/// One pass through a shard's posts.
struct Sieve {
    shard: ShardId,
    round: Round,
    /// Whether the state knows every post that the cache may keep.
    is_final: bool,
    /// The records and the parts that have yet to be judged.
    records: Inventory,
    files: Inventory,
    groups: Vec<GroupId>,
    /// What is left of the group in hand.
    pages: Vec<(GroupId, PostAt)>,
}

impl Watch {
    fn new(round: Round) -> Self {
        Self {
            round,
            goal: u64::MAX,
            led_at: Instant::now(),
            sifted_at: None,
        }
    }

    /// Whether a pass is due.
    fn is_due(&mut self, horizon: Horizon) -> bool {
        if let Some(last) = horizon.leader_last {
            (self.goal, self.led_at) = (self.goal.min(last), Instant::now());
            return horizon.applied >= self.goal;
        }
        self.led_at.elapsed() >= LEADER_WAIT
            && horizon.applied >= horizon.committed
            && self.sifted_at != Some(horizon.applied)
    }
}

impl Bodies {
    /// Call it before a shard's state is replaced, and again after.
    pub(super) fn put_in_doubt(&self, shard: ShardId) -> io::Result<()> {
        self.debts.incur(shard)?;
        // A refill may have been checked against the old state.
        (self.shelves(shard)?.iter()).for_each(|shelf| shelf.void_tickets());
        match self.has_any(shard) && self.unsifted.begin(shard).is_ok() {
            true => self.doubts.forget(shard),
            false => self.give_up(shard),
        }
    }

    /// Call it at the start. A cache that has outlasted its log is in the same doubt, and if its
    /// shard has moved away, no replica will ever be here to give it up.
    pub(super) fn doubt_those_with_no_log(&self, shards: Vec<ShardId>) -> io::Result<()> {
        let is_in_doubt = |shard: &ShardId| !self.node.had_log(*shard) && self.has_any(*shard);
        (shards.into_iter().filter(is_in_doubt)).try_for_each(|it| self.put_in_doubt(it))
    }

    /// Gives up a shard's cache, durably.
    pub(super) fn give_up(&self, shard: ShardId) -> io::Result<()> {
        self.debts.incur(shard)?;
        (self.shelves(shard)?.iter()).try_for_each(|shelf| shelf.discard())?;
        self.doubts.forget(shard)?;
        let round = self.unsifted.all().remove(&shard);
        round.map_or(Ok(()), |it| self.unsifted.within(shard, it, || Ok(true)))
    }

    pub(super) async fn keep_sifting(self: Arc<Self>) {
        tokio::spawn(self.clone().keep_erasing_while_stalled());
        let mut watches = BTreeMap::<ShardId, Watch>::new();
        loop {
            let unsifted = self.unsifted.all();
            watches.retain(|shard, watch| unsifted.get(shard) == Some(&watch.round));
            for (shard, round) in unsifted {
                let watch = watches.entry(shard).or_insert_with(|| Watch::new(round));
                if let Err(error) = self.sift_if_due(shard, watch).await {
                    return self.fail(error);
                }
            }
            sleep(PAUSE).await;
        }
    }

    async fn sift_if_due(self: &Arc<Self>, shard: ShardId, watch: &mut Watch) -> io::Result<()> {
        let look = (self.node).with_consensus(move |it| (it.holds(shard), it.horizon(shard)));
        let (this, round) = (self.clone(), watch.round);
        match look.await {
            // The node lost its log, or stopped between losing the shard and giving up its cache.
            Some((false, _)) if self.is_placed_elsewhere(shard).await => {
                let drop_all = move || {
                    let discard = || this.shelves(shard)?.iter().try_for_each(|it| it.discard());
                    (this.unsifted).within(shard, round, || discard().map(|()| true))
                };
                spawn_blocking(drop_all).await.unwrap_or(Ok(()))
            }
            Some((_, Some(horizon))) if watch.is_due(horizon) && self.has_read_files(shard) => {
                if self
                    .sift(shard, round, horizon.leader_last.is_some())
                    .await?
                {
                    watch.sifted_at = Some(horizon.applied);
                }
                Ok(())
            }
            _ => Ok(()),
        }
    }

    async fn is_placed_elsewhere(&self, shard: ShardId) -> bool {
        let is_holder = || self.node.catalog().holders(shard).contains(&self.node.id());
        let confirm = || timeout(PAUSE * 10, self.node.confirm(ShardId::CATALOG));
        !is_holder() && matches!(confirm().await, Ok(Ok(()))) && !is_holder()
    }

    /// Makes one pass, and says whether the state lasted to its end.
    async fn sift(
        self: &Arc<Self>,
        shard: ShardId,
        round: Round,
        is_final: bool,
    ) -> io::Result<bool> {
        let this = self.clone();
        let mut next = spawn_blocking(move || this.new_sieve(shard, round, is_final).map(Some));
        loop {
            let this = self.clone();
            next = match next.await {
                Ok(Ok(Some(sieve))) => spawn_blocking(move || this.sift_some(sieve)),
                Ok(Ok(None)) => return Ok(true),
                Ok(Err(Error::Io(error))) => return Err(error),
                Ok(Err(Error::Damaged(_))) | Err(_) => return Ok(false),
            };
        }
    }

    fn new_sieve(&self, shard: ShardId, round: Round, is_final: bool) -> Result<Sieve, Error> {
        let [records, files] = self.shelves(shard)?.map(|shelf| shelf.inventory());
        let groups = unless_flawed(self.node.machine().groups(shard))?.unwrap_or_else(|| {
            let catalog = self.node.catalog();
            let here = catalog.groups().iter().filter(|(_, its)| **its == shard);
            here.map(|(group, _)| *group).collect()
        });
        Ok(Sieve {
            shard,
            round,
            is_final,
            records,
            files,
            groups,
            pages: Vec::new(),
        })
    }

    /// Takes the next step, and gives the sieve back if there is another. A page that cannot be read
    /// vouches for no body, but a state that is damaged as a whole ends the pass.
    fn sift_some(&self, mut sieve: Sieve) -> Result<Option<Sieve>, Error> {
        let (shard, round, machine) = (sieve.shard, sieve.round, self.node.machine());
        let [records, files] = self.shelves(shard)?;
        let is_judged = sieve.records.is_empty() && sieve.files.is_empty();
        if is_judged || sieve.pages.is_empty() && sieve.groups.is_empty() {
            self.unsifted.within(shard, round, || {
                if sieve.is_final {
                    records.erase_listed(sieve.records);
                    files.erase_listed(sieve.files);
                }
                (records.secure().and(files.secure())).map(|()| sieve.is_final)
            })?;
            return Ok(None);
        }
        let mut outdated = [Inventory::default(), Inventory::default()];
        for _ in 0..STEP_PAGES {
            if let Some((id, first)) = sieve.pages.pop() {
                let posts = unless_flawed(timeline::posts(&machine.group(shard, id)?, first))?;
                machine.group(shard, id)?;
                for (post, version) in posts.into_iter().flatten() {
                    sieve.judge([&records, &files], post, &version, &mut outdated);
                }
            } else if let Some(id) = sieve.groups.pop() {
                let counts = unless_flawed(timeline::counts(&machine.group(shard, id)?))?;
                machine.group(shard, id)?;
                let pages = timeline::pages(counts.unwrap_or_default());
                sieve.pages.extend(pages.map(|first| (id, first)));
            }
        }
        self.unsifted.within(shard, round, || {
            let [old_records, old_files] = outdated;
            records.erase_listed(old_records);
            files.erase_listed(old_files);
            Ok(false)
        })?;
        Ok(Some(sieve))
    }
}

impl Sieve {
    /// Strikes a post's bodies off, and moves those that must go to `outdated`.
    fn judge(
        &mut self,
        [records, files]: [&Shelf; 2],
        post: EditId,
        version: &Version,
        [old_records, old_files]: &mut [Inventory; 2],
    ) {
        let standing = version.standing();
        let revised = standing.filter(|shown| shown.version != post);
        let record = revised.and_then(|shown| records.get(&post).filter(|it| shown.matches(it)));
        let is_first_version = standing.is_some() && revised.is_none();
        match is_first_version || record.is_some() {
            true => self.records.strike(&post),
            false => self.records.move_to(old_records, &post),
        }
        if self.files.is_empty() {
            return;
        }
        if !is_first_version {
            for id in parts::unpinned(files, &post, record.as_deref()) {
                self.files.move_to(old_files, &id);
            }
        }
        parts::ids(&post).for_each(|id| self.files.strike(&id));
    }
}

fn unless_flawed<T>(read: Result<T, Error>) -> Result<Option<T>, Error> {
    match read {
        Err(Error::Damaged(_)) => Ok(None),
        read => read.map(Some),
    }
}
