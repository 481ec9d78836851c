//! Bringing a shard's cache in line with the entries that it has not seen applied.
//!
//! Those are the last ones before a restart, and all of them after a snapshot or a fault of the disk.
//! The sweeper [compares](super::compare) the newest first. It needs no other node and no room, so
//! neither holds up an erasure.
//!
//! A cache with no marks may also hold bodies whose posts are in no log here. So the sweeper lists the
//! shelves first, and in the end erases what no entry has accounted for. The cache is then *sifted*.

use std::sync::Arc;
use std::time::{Duration, Instant};

use hearth_core::{GroupId, Seq};
use hearth_replica::ShardId;
use hearth_store::bodies::Inventory;
use tokio::time::timeout;

use super::compare::STEP_ENTRIES;
use super::marks::Seqs;
use super::ward::Ward;
use super::{Bodies, TEND_PERIOD, parts};
use crate::turns::Line;

/// A state that is not level is gone by once it has stood still for this long, as with no majority.
const STANDSTILL: Duration = Duration::from_secs(2);
/// How long until entries that could not be read are tried again.
const UNREADABLE_WAIT: Duration = Duration::from_secs(60);
/// A disk that keeps failing has everything swept again only after this many times as long as that took.
const REST_FACTOR: u32 = 4;
const CATALOG_WAIT: Duration = Duration::from_secs(1);

/// What the sweeper knows within one round of the marks.
struct Sweeper {
    bodies: Arc<Bodies>,
    ward: Arc<Ward>,
    round: u64,
    /// When it began to sweep, and how long it was until nothing was left.
    began: Option<Instant>,
    took: Option<Duration>,
    /// The least index at which a leader's log has ended.
    goal: u64,
    /// What the state has applied, and since when.
    applied: (u64, Instant),
    /// When the marks were last compared with the groups' heads, and whether the state was level.
    surveyed: Option<(Instant, bool)>,
    /// The groups that could not be read then, or whose state was behind their marks.
    unready: Vec<GroupId>,
    /// The records and the parts that no entry has accounted for yet.
    strays: Option<[Inventory; 2]>,
}

impl Bodies {
    pub(super) async fn keep_sweeping(self: Arc<Self>, ward: Arc<Ward>) {
        loop {
            let round = ward.marks.lock().round;
            let mut sweeper = Sweeper {
                bodies: self.clone(),
                ward: ward.clone(),
                round,
                began: None,
                took: None,
                goal: u64::MAX,
                applied: (0, Instant::now()),
                surveyed: None,
                unready: Vec::new(),
                strays: None,
            };
            while ward.marks_in(round).is_some() {
                if sweeper.step().await.is_none() {
                    timeout(TEND_PERIOD, ward.to_sweep.notified()).await.ok();
                }
            }
        }
    }

    /// Moves each group's mark on to its head, and gives the groups for which that cannot be done.
    /// Marks that are of another log than a level state's are voided.
    fn move_marks_on(&self, ward: &Ward, round: u64, is_level: bool) -> Option<Vec<GroupId>> {
        let (machine, catalog) = (self.node.machine(), self.node.catalog());
        let mut groups = machine.groups(ward.shard).unwrap_or_else(|_| {
            let here = catalog.groups().iter().filter(|it| *it.1 == ward.shard);
            here.map(|(group, _)| *group).collect()
        });
        let mut is_foreign = false;
        let mut move_on = |group| {
            let (seq, id) = Some(ward.marks_in(round)?.of(group)).map(|it| (it.seq, it.id))?;
            let reader = machine.group(ward.shard, group).ok()?;
            let head = reader.head().ok()?;
            let marked = id.and_then(|_| reader.entries(&[seq]).ok()?.pop());
            let fits = head >= seq && marked.is_none_or(|entry| Some(entry.id) == id);
            is_foreign |= !fits;
            fits.then_some(())?;
            ward.marks_in(round)?.of(group).skip_to(head);
            Some(())
        };
        groups.retain(|group| move_on(*group).is_none());
        // A body on its way in may have been checked before an entry that the marks have just passed.
        self.in_memory(ward.shard, |it| it.void_tickets());
        if is_foreign && is_level {
            self.in_memory(ward.shard, |it| it.void());
        }
        Some(groups)
    }

    async fn is_placed_elsewhere(&self, shard: ShardId) -> bool {
        let is_holder = || self.node.catalog().holders(shard).contains(&self.node.id());
        let confirm = || timeout(CATALOG_WAIT, self.node.confirm(ShardId::CATALOG));
        !is_holder() && matches!(confirm().await, Ok(Ok(()))) && !is_holder()
    }
}

impl Sweeper {
    /// Does a little, and gives `None` if there is nothing more to do for now.
    async fn step(&mut self) -> Option<()> {
        let is_level = self.ward.marks_in(self.round)?.is_level || self.watch_state().await?;
        self.bodies.is_indexed(self.ward.shard).then_some(())?;
        let began = *self.began.get_or_insert_with(Instant::now);
        self.survey(is_level).await?;
        let unswept = self.ward.marks_in(self.round)?.unswept_groups();
        let mut has_more = false;
        for group in unswept {
            has_more |= !self.unready.contains(&group) && self.sweep_some(group).await?;
        }
        match has_more {
            true => Some(()),
            false => self.conclude(began),
        }
    }

    /// Whether the state is level, or `None` if it is not to be gone by at all.
    async fn watch_state(&mut self) -> Option<bool> {
        let (bodies, shard) = (&self.bodies, self.ward.shard);
        let look = (bodies.node).with_consensus(move |it| (it.holds(shard), it.horizon(shard)));
        let (is_here, horizon) = look.await?;
        // The node lost its log, or stopped between losing the shard and giving up its cache.
        if !is_here && bodies.has_any(shard) && bodies.is_placed_elsewhere(shard).await {
            drop(self.ward.marks_in(self.round)?);
            bodies.in_memory(shard, |it| it.give_up());
        }
        let horizon = horizon?;
        self.goal = self.goal.min(horizon.leader_last.unwrap_or(u64::MAX));
        if horizon.applied >= self.goal {
            self.ward.marks_in(self.round)?.is_level = true;
            return Some(true);
        }
        if self.applied.0 != horizon.applied {
            self.applied = (horizon.applied, Instant::now());
        }
        (horizon.applied >= horizon.committed && self.applied.1.elapsed() >= STANDSTILL)
            .then_some(false)
    }

    /// Finds the entries that are due: at first, once the state is level, and again while any are left out.
    async fn survey(&mut self, is_level: bool) -> Option<()> {
        let put_off = self.ward.marks_in(self.round)?.count(|it| &it.put_off);
        if let Some((at, was_level)) = self.surveyed {
            let is_whole = put_off == 0 && self.unready.is_empty();
            let wait = if is_level {
                UNREADABLE_WAIT
            } else {
                STANDSTILL
            };
            if was_level == is_level && (is_whole || at.elapsed() < wait) {
                return Some(());
            }
        }
        let sifts = is_level && self.strays.is_none() && !self.ward.marks_in(self.round)?.is_sifted;
        let survey = move |this: &Bodies, ward: &Ward, round| {
            let strays = sifts.then(|| ward.shelves().map(|shelf| shelf.inventory()));
            Some((strays, this.move_marks_on(ward, round, is_level)?))
        };
        let (strays, unready) = self.read(survey).await?;
        (self.unready, self.surveyed) = (unready, Some((Instant::now(), is_level)));
        let mut marks = self.ward.marks_in(self.round)?;
        marks.groups.values_mut().for_each(|it| it.put_off.clear());
        marks.is_surveyed = is_level;
        if sifts {
            self.strays = strays;
            marks.sweep_again();
        }
        self.ward.to_mend.notify_one();
        Some(())
    }

    /// Sweeps a group's newest unswept entries, and says whether there may be more.
    async fn sweep_some(&mut self, group: GroupId) -> Option<bool> {
        let due = self.ward.marks_in(self.round)?.of(group).sweepable();
        let mut seqs: Vec<Seq> = due.iter().rev().take(STEP_ENTRIES).collect();
        if seqs.is_empty() {
            return Some(false);
        }
        seqs.reverse();
        let sweep = move |this: &Bodies, ward: &Ward, round| {
            let found = this.compare(ward, round, group, &seqs)?;
            let mut marks = ward.marks_in(round)?;
            let mark = marks.of(group);
            mark.unswept -= Seqs::from_iter(seqs) - Seqs::from_iter(found.put_off);
            // A round of mending that covers the entry must ask, though the post has a later version.
            mark.unasked.extend(found.incomplete);
            Some(found.posts)
        };
        let posts = self.read(sweep).await?;
        if let Some([records, files]) = &mut self.strays {
            for post in &posts {
                records.strike(post);
                if !files.is_empty() {
                    parts::ids(post).for_each(|id| files.strike(&id));
                }
            }
        }
        Some(due.len() > STEP_ENTRIES as u64)
    }

    /// Ends a sifting. If the disk has lost bodies meanwhile, it begins another round.
    fn conclude(&mut self, began: Instant) -> Option<()> {
        let (ward, mut marks) = (&self.ward, self.ward.marks_in(self.round)?);
        if let Some(strays) = self.strays.take() {
            // What could not be read may account for any of them.
            if self.unready.is_empty() && marks.count(|it| &it.put_off) == 0 {
                let listed = ward.shelves().into_iter().zip(strays);
                listed.for_each(|(shelf, strays)| shelf.erase_listed(strays));
            }
            marks.is_sifted = true;
            ward.to_mend.notify_one();
        }
        let took = *self.took.get_or_insert(began.elapsed());
        let losses = ward.losses();
        (losses != marks.losses && began.elapsed() >= took * REST_FACTOR).then(|| {
            (marks.losses, marks.round) = (losses, self.round + 1);
            marks.sweep_again();
        })
    }

    async fn read<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Bodies, &Ward, u64) -> Option<T> + Send + 'static,
    ) -> Option<T> {
        let (ward, round) = (self.ward.clone(), self.round);
        let work = move |this: &Bodies| work(this, &ward, round);
        self.bodies.read(Line::Upkeep, work).await.ok()?
    }
}
