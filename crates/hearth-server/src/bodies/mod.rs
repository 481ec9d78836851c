//! Bodies on a group server: beside the log, and never in it. The cache follows the log.
//!
//! | Step | Where |
//! |---|---|
//! | A text goes ahead of its edit to the replicas, which sync it and say so. | [`parcels`], [`ahead`], [`journal`] |
//! | It waits there for as long as its edit can be decided. | [`transit`], [`latecomers`], [`needless`] |
//! | Applying the entry caches it, erases what it outdates, and moves the group's mark. | [`intake`], [`marks`] |
//! | If too few have said so, they are asked before the sender hears "saved", and given what they lack. | [`synced`], [`handover`] |
//! | The shelves are synced, the journal lets go, and the marks are stored. | [`shelved`], [`ward`] |
//! | Entries that the cache has not followed are read from the log and compared with it. | [`sweep`], [`compare`] |
//! | What is missing is borrowed from the other replicas. | [`mend`], [`lending`], [`pins`] |
//! | A reader's miss is sought from its owner, whose offer goes to every replica. | [`fetch`], [`share`] |
//!
//! A shard's go when an [`epoch`] may have lost its entries, and all when the node is [`leaving`].
//!
//! Safety: the cache changes with the log, in the [`hooks`]. Any other way in takes a
//! ticket, checks the post's state, and is refused if the post was erased meanwhile. The only way
//! out is the [`door`](crate::door).

mod ahead;
mod blank;
mod caught_up;
mod compare;
mod copies;
mod detour;
mod epoch;
mod fetch;
mod forgone;
mod handover;
mod holders;
mod hooks;
mod intake;
mod journal;
mod keeping;
mod latecomers;
mod leaving;
mod lending;
mod marks;
mod memory;
mod mend;
mod moves;
mod needless;
mod owners;
mod parcels;
mod parts;
mod pins;
mod purge;
mod receipts;
mod report;
mod reshown;
mod retracted;
mod room;
mod share;
mod shelved;
mod stalled;
mod stand_ins;
mod stock;
mod stopping;
mod sweep;
mod synced;
mod tending;
mod timeline;
mod transit;
mod wants;
mod ward;
mod whereabouts;

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use hearth_core::GroupId;
use hearth_core::wire::Problem;
use hearth_replica::{NodeId, ShardId};
use hearth_store::bodies::{BodyCache, Shelf};
use hearth_store::disk::Disk;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, watch};

pub(crate) use self::ahead::Receipt;
pub(crate) use self::blank::Blanks;
use self::caught_up::CaughtUp;
pub(crate) use self::caught_up::RENEWED_AFTER_MS;
use self::epoch::CacheEpoch;
use self::fetch::Flights;
pub(crate) use self::holders::Holders;
use self::journal::Journal;
pub(crate) use self::moves::Inheritance;
pub(crate) use self::parcels::{Cacheable, Shipment};
pub(crate) use self::report::Erasing;
pub(crate) use self::synced::Quorum;
use self::transit::Transit;
use self::ward::Ward;
use crate::Config;
use crate::descriptors::Descriptors;
use crate::door::Shown;
use crate::node::orders::IsPurged;
use crate::node::{Node, Request};
use crate::turns::{Line, Turns};

/// How often the cache's disk work is done, and late bodies are seen to. A body that is erased
/// sooner never reaches the disk.
const TEND_PERIOD: Duration = Duration::from_millis(500);
/// How many requests for bodies to mend with may be under way, for all shards together.
const BORROWS: usize = 4;

/// A node's bodies.
pub(crate) struct Bodies {
    /// Dropped first, so that its last writes are made while the node has the folder locked.
    cache: BodyCache,
    /// The same for the parts of attachments.
    parts: BodyCache,
    /// The folder of the records, the journal and the marks.
    folder: Arc<dyn Disk>,
    journal: Arc<Journal>,
    _writer: journal::Writer,
    receipts: Arc<ahead::Receipts>,
    /// See [`Erasing`].
    copy_on_write: Option<&'static str>,
    epoch: CacheEpoch,
    node: Arc<Node>,
    transit: Transit,
    wards: RwLock<BTreeMap<ShardId, Arc<Ward>>>,
    unwritten: tending::Unwritten,
    secured: tending::Secured,
    /// Held by the shard whose turn it is to store its marks unasked.
    storing: tokio::sync::Mutex<()>,
    borrowing: Semaphore,
    /// Each hand-over has a receiver of this while it lasts.
    handing_over: watch::Sender<()>,
    rounds: synced::Rounds,
    flights: Flights,
    turns: Turns,
    /// Tells this run of the node from earlier ones.
    run: u64,
    recalls: reshown::Recalls,
    unreached: share::Unreached,
    caught_up: CaughtUp,
    /// How many purges the records have been cleared of, and the parts.
    purges_done: watch::Sender<[usize; 2]>,
    departure: leaving::Departure,
    stand_ins: stand_ins::StandIns,
    erasure: leaving::Erasure,
    /// What it takes to start a new ward's tasks from any thread.
    tasks: (Weak<Self>, Handle),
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
        let [text_files, part_files] = Descriptors::of_process().for_caches();
        let folder = node.data().folder("bodies")?;
        let cache = BodyCache::open(folder.clone(), text_files)?;
        let parts = BodyCache::open(folder.folder("parts")?, part_files)?;
        let epoch = CacheEpoch::open(folder.clone(), node.epoch(), node.was_only_restarted)?;
        let (journal, parcels) = Journal::open(&folder)?;
        let transit = Transit::new(journal.clone(), &parcels);
        let writer = journal.start(node.clone())?;
        let bodies = Arc::new_cyclic(|this| Self {
            node: node.clone(),
            cache,
            parts,
            folder: folder.clone(),
            epoch,
            departure: Default::default(),
            stand_ins: Default::default(),
            erasure: Default::default(),
            transit,
            journal,
            _writer: writer,
            receipts: Arc::default(),
            wards: RwLock::default(),
            unwritten: Default::default(),
            secured: Default::default(),
            storing: Default::default(),
            borrowing: Semaphore::new(BORROWS),
            handing_over: Default::default(),
            copy_on_write: report::copy_on_write(node.data_path()),
            rounds: Default::default(),
            flights: Flights::default(),
            turns,
            run: rand::random(),
            recalls: Default::default(),
            unreached: Default::default(),
            caught_up: CaughtUp::default(),
            purges_done: Default::default(),
            tasks: (this.clone(), Handle::current()),
            holders: Arc::default(),
        });
        let shards = [
            bodies.cache.shards(),
            bodies.parts.shards(),
            ward::marked(&*folder)?,
        ];
        for shard in BTreeSet::from_iter(shards.concat()) {
            let mut ward = Ward::open(folder.clone(), shard, bodies.shelves(shard));
            if !node.had_log(shard) {
                ward.forget()?;
            } else if !node.was_only_restarted {
                ward.doubt()?;
            }
            bodies.add_ward(ward);
        }
        tokio::spawn(bodies.clone().keep_catching_up());
        tokio::spawn(bodies.clone().keep_to_the_epoch());
        tokio::spawn(bodies.clone().keep_erasing_while_stalled());
        tokio::spawn(bodies.clone().keep_letting_go());
        tokio::spawn(bodies.clone().keep_finding_stand_ins());
        tokio::spawn(bodies.clone().keep_within(room::Limits::of(config)));
        bodies.take_texts_ahead();
        bodies.serve_peers();
        bodies.start_tending();
        Ok(bodies)
    }

    fn serve_peers(self: &Arc<Self>) {
        self.serve_from(Self::answer);
        self.serve_from(|this, from, stopping::LastCall| this.answer_last_call(from));
        self.serve(Self::count);
        self.serve(Self::find_copies);
        self.serve(Self::has_post);
        self.serve(Self::honour);
        self.serve(Self::leave);
        self.serve(Self::lend);
        self.serve(Self::list_outdated);
        self.serve(Self::take_over);
        self.serve(Self::take_share);
        self.serve(Self::tell_needs);
        self.serve(Self::tell_synced);
        self.serve(Self::vet);
        self.serve(|this, IsPurged| this.is_purged());
        self.serve(|this, ask| ready(this.list_evicted(ask)));
        self.serve(|this, ask| ready(this.list_pins(ask)));
        self.serve(|this, ask| ready(this.news(ask)));
        self.serve(|this, stand_ins::WhatIsServed| ready(this.list_served()));
        detour::serve(self.node.peers());
        whereabouts::start(&self.node, self.holders.offered.clone());
    }

    fn serve<R: Request, F>(
        self: &Arc<Self>,
        answer: impl Fn(Arc<Self>, R) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = R::Reply> + Send + 'static,
    {
        self.serve_from(move |this, _, request| answer(this, request));
    }

    fn serve_from<R: Request, F>(
        self: &Arc<Self>,
        answer: impl Fn(Arc<Self>, NodeId, R) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = R::Reply> + Send + 'static,
    {
        let this = self.clone();
        (self.node.peers()).on_request(move |from, request| answer(this.clone(), from, request));
    }

    /// A shard's ward. This touches no disk, since all that had files were opened at the start.
    fn ward(&self, shard: ShardId) -> Arc<Ward> {
        let known = self.wards.read().get(&shard).cloned();
        known.unwrap_or_else(|| {
            self.add_ward(Ward::new(self.folder.clone(), shard, self.shelves(shard)))
        })
    }

    /// Starts a ward's tasks, unless its shard has one by now.
    fn add_ward(&self, ward: Ward) -> Arc<Ward> {
        let (mut wards, (this, runtime)) = (self.wards.write(), &self.tasks);
        let place = wards.entry(ward.shard).or_insert_with(|| {
            let ward = Arc::new(ward);
            if let Some(this) = this.upgrade() {
                runtime.spawn(this.clone().keep_sweeping(ward.clone()));
                runtime.spawn(this.clone().keep_mending(ward.clone()));
                runtime.spawn(this.keep_storing(ward.clone()));
            }
            ward
        });
        place.clone()
    }

    fn wards(&self) -> Vec<Arc<Ward>> {
        self.wards.read().values().cloned().collect()
    }

    /// How many posts lack their text or some part of their files on this node.
    pub(crate) fn holes(&self) -> u64 {
        let holes = |ward: Arc<Ward>| ward.marks.lock().count(|it| &it.holes);
        self.wards().into_iter().map(holes).sum()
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
    fn shelves(&self, shard: ShardId) -> [Arc<Shelf>; 2] {
        [self.cache.shelf(shard), self.parts.shelf(shard)]
    }

    /// Whether anything of a shard may be cached here.
    pub(crate) fn has_any(&self, shard: ShardId) -> bool {
        !self.shelves(shard).iter().all(|it| it.is_empty())
    }

    /// Whether a shard's files have all been read. Until then a miss proves nothing.
    pub(crate) fn is_indexed(&self, shard: ShardId) -> bool {
        self.shelves(shard).iter().all(|it| it.is_indexed())
    }

    /// Gives up the bodies of some shards, durably, with those that are on their way. The shelves' files are
    /// overwritten later. Says whether the journal's copies could be.
    fn discard(&self, goes: impl Fn(ShardId) -> bool) -> io::Result<bool> {
        // A command that is being applied has now put its bodies.
        let mut waiting = self.transit.lock();
        waiting.forget_all(|_, it| goes(it.address.shard));
        waiting.retracted = Default::default();
        drop(waiting);
        self.flights.clear();
        let wards = Vec::from_iter(self.wards().into_iter().filter(|it| goes(it.shard)));
        // Each cache's own loop now sees to them too, in case the other's disk hangs.
        (wards.iter()).for_each(|ward| self.in_memory(ward.shard, |it| it.give_up()));
        self.transit.erase(|it| goes(it.address.shard));
        let is_erased = self.journal.settle();
        for ward in wards {
            ward.remove_void_file()?;
            ward.shelves().iter().try_for_each(|it| it.secure())?;
        }
        Ok(is_erased)
    }

    fn fail(&self, error: io::Error) {
        self.node
            .fail(format!("cannot erase from the body cache: {error}"));
    }
}
