//! A backup that keeps up with the cluster.
//!
//! Twice a second it *looks*: a node tells it how far each shard has come. Other threads then bring
//! each shard that has a new checkpoint up to that. Their copies enter the index after the next
//! look, whose catalog therefore knows every group in them. A checkpoint holds only what is
//! committed, and no body.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::{self, Sender};
use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use hearth_replica::catalog::OrderBook;
use hearth_replica::{NodeId, ShardId};
use hearth_store::state::{Mirror, Mirrored};
use parking_lot::Mutex;

use super::copy::{self, Job, News};
use super::folder::{Folder, Index, Whole};
use super::lag::Report;
use super::look::{Cluster, Look, Sight};
use super::source::Head;
use super::track::Track;
use crate::admin::{AdminArgs, AdminClient};
use crate::orders::{book, operator};

const LOOK_PERIOD: Duration = Duration::from_millis(500);
/// How many shards are copied at once.
const COPIERS: usize = 8;
/// While nothing changes, the time in the index is moved on this often.
const IDLE_PERIOD: Duration = Duration::from_secs(10);

/// Why a look came to nothing.
enum Setback {
    /// Another node may do better.
    Node(anyhow::Error),
    /// The folder cannot be used, or may not hold what was last written.
    Folder(anyhow::Error),
}

pub(super) struct Follower {
    folder: Folder,
    /// What the folder's index says.
    index: Option<Index>,
    orders: OrderBook,
    /// The newest epoch that has been seen. The index stays in its own until every shard is in this.
    epoch: u64,
    /// The epoch and the number of groups of the newest catalog in the folder.
    catalog: Option<(u64, usize)>,
    tracks: BTreeMap<ShardId, Track>,
    /// What the index holds is at least this recent.
    as_of: Option<SystemTime>,
}

impl Follower {
    pub(super) fn open(folder: Folder) -> Result<Self> {
        let index = folder.index()?;
        let load = |index: &Index| book::load(&folder.orders(), index.host);
        let orders = index.as_ref().map(load).transpose()?.unwrap_or_default();
        let whole = index.as_ref().and_then(|it| it.whole.as_ref());
        let tracks = whole.into_iter().flat_map(|whole| {
            (0..whole.shards).map(ShardId).map(|shard| {
                let (copy, source) = (whole.copies.get(&shard), whole.sources.get(&shard));
                let track = Track::new(copy.cloned(), source.copied(), whole.as_of);
                (shard, track)
            })
        });
        let mut follower = Self {
            tracks: tracks.collect(),
            epoch: whole.map_or(0, |it| it.epoch),
            as_of: whole.map(|it| it.as_of),
            catalog: None,
            folder,
            index,
            orders,
        };
        follower.check_catalog();
        Ok(follower)
    }

    /// A catalog that cannot be read comes again with the next look.
    fn check_catalog(&mut self) {
        let heritage = self.folder.catalog(self.epoch).ok();
        self.catalog = heritage.map(|it| (it.epoch, it.group_count()));
    }

    /// Asks each of `nodes` for as long as it answers, and then the next.
    pub(super) fn follow(mut self, nodes: &[AdminArgs]) -> Result<()> {
        let ((jobs, waiting), (tell, news)) = (mpsc::channel(), mpsc::channel());
        let waiting = Arc::new(Mutex::new(waiting));
        for _ in 0..COPIERS {
            let (folder, waiting, tell) = (self.folder.clone(), waiting.clone(), tell.clone());
            thread::spawn(move || copy::work(&folder, &waiting, &tell));
        }
        let folder = self.folder.clone();
        thread::spawn(move || copy::scrub(&folder, &tell));

        let mut complaints = vec![String::new(); nodes.len()];
        for (turn, node) in nodes.iter().enumerate().cycle() {
            let client = node.client().map(Arc::new);
            let error = loop {
                news.try_iter().for_each(|news| self.hear(news));
                let looked = match &client {
                    Ok(client) => self.look(client, &jobs),
                    Err(error) => Err(Setback::Node(anyhow!("{error:#}"))),
                };
                match looked {
                    Ok(()) => complaints[turn].clear(),
                    Err(Setback::Node(error)) => break format!("{error:#}"),
                    Err(Setback::Folder(error)) => return Err(error),
                }
                thread::sleep(LOOK_PERIOD);
            };
            if complaints[turn] != error {
                tracing::warn!(error, "cannot follow through a node");
                complaints[turn] = error;
            }
            thread::sleep(LOOK_PERIOD / nodes.len() as u32);
        }
        Ok(())
    }

    fn hear(&mut self, news: News) {
        match news {
            News::Copied(job, copied) => {
                let track = self.tracks.entry(job.shard).or_default();
                match copied {
                    Ok(copy) => {
                        track.is_doubted &= job.sound.is_some();
                        track.copied(copy, job.epoch == self.epoch);
                    }
                    Err(error) if track.failed() => {
                        tracing::warn!(shard = %job.shard, "a copy will be tried again: {error:#}");
                    }
                    Err(_) => {}
                }
            }
            News::Damaged(shard) => self.tracks.entry(shard).or_default().is_doubted = true,
            News::Scrubbed => self.check_catalog(),
        }
    }

    fn look(&mut self, client: &Arc<AdminClient>, jobs: &Sender<Job>) -> Result<(), Setback> {
        let asked_at = SystemTime::now();
        let lag = self.as_of.and_then(|at| asked_at.duration_since(at).ok());
        let look = Look {
            host: self.index.as_ref().map(|index| index.host),
            report: Report {
                lag_ms: lag.map(|lag| lag.as_millis() as u64),
                orders: book::digest(&self.orders),
            },
            catalog: self.catalog,
            sources: self.sources(),
        };
        let sight: Sight = client.ask("/backup/look", &look).map_err(Setback::Node)?;
        let host = sight.host;
        self.claim(&sight).map_err(Setback::Folder)?;
        if sight.orders != look.report.orders {
            let both = operator::exchange(client, host, &self.orders).map_err(Setback::Node)?;
            book::save(&self.folder.orders(), host, both.clone()).map_err(Setback::Folder)?;
            self.orders = both;
        }
        let refusal = |why| Setback::Node(anyhow!("{} {why}", client.url()));
        let cluster = (sight.cluster).ok_or_else(|| refusal("has no majority of the catalog"))?;
        if cluster.epoch < self.epoch {
            return Err(refusal("is in an earlier epoch than the backup"));
        }
        let due = self.take(cluster, asked_at, sight.serial);
        for (source, head) in due.map_err(Setback::Folder)? {
            let indexed = self.whole().and_then(|it| it.copies.get(&head.shard));
            let mut kept = Vec::from_iter(indexed.cloned());
            let track = self.tracks.entry(head.shard).or_default();
            kept.extend(track.copy.clone());
            track.is_busy = true;
            let job = Job {
                client: client.clone(),
                epoch: self.epoch,
                shard: head.shard,
                source,
                least_index: head.flushed,
                sound: track.copy.clone().filter(|_| !track.is_doubted),
                kept,
            };
            jobs.send(job).ok();
        }
        Ok(())
    }

    /// A folder belongs to the first cluster that it is used for.
    fn claim(&mut self, &Sight { host, .. }: &Sight) -> Result<()> {
        if let Some(index) = &self.index {
            ensure!(index.host == host, "it is the backup of another cluster");
            return Ok(());
        }
        let index = self.index.insert(Index { host, whole: None });
        self.folder.write_index(index)
    }

    /// Stores what a look has brought, and returns the shards that are due to be copied.
    fn take(
        &mut self,
        cluster: Cluster,
        asked_at: SystemTime,
        serial: u32,
    ) -> Result<Vec<(NodeId, Head)>> {
        if let Some(heritage) = cluster.heritage {
            self.catalog = Some((heritage.epoch, heritage.group_count()));
            self.folder.write_catalog(heritage)?;
        }
        for shard in (0..cluster.shards).map(ShardId) {
            self.tracks.entry(shard).or_default();
        }
        if cluster.epoch > std::mem::replace(&mut self.epoch, cluster.epoch) {
            tracing::info!(epoch = self.epoch, "copying every shard");
            self.tracks.values_mut().for_each(Track::begin_epoch);
        }
        let mut due = cluster.heads;
        due.retain(|(source, head)| {
            let track = self.tracks.get_mut(&head.shard);
            track.is_some_and(|track| track.see(*source, *head, asked_at))
        });
        let as_of = self.tracks.values().map(|track| track.as_of).min();
        if let Some(as_of) = as_of.flatten() {
            let copy = |(shard, track): (&ShardId, &Track)| Some((*shard, track.copy.clone()?));
            self.commit(Whole {
                epoch: self.epoch,
                serial: self.whole().map_or(serial, |it| it.serial.max(serial)),
                shards: cluster.shards,
                as_of,
                copies: self.tracks.iter().filter_map(copy).collect(),
                sources: self.sources(),
            })?;
            self.as_of = Some(as_of);
        }
        Ok(due)
    }

    /// Makes `new` the backup, if it is worth a write, and removes what only the old one needed.
    fn commit(&mut self, new: Whole) -> Result<()> {
        let is_as_good = |old: &Whole| {
            let age = new.as_of.duration_since(old.as_of);
            (old.epoch, old.serial, &old.copies) == (new.epoch, new.serial, &new.copies)
                && age.is_ok_and(|age| age < IDLE_PERIOD)
        };
        if self.whole().is_some_and(is_as_good) {
            return Ok(());
        }
        let index = self.index.as_mut().context("it has no index")?;
        let old = index.whole.replace(new.clone());
        self.folder.write_index(index)?;
        for (shard, track) in &self.tracks {
            let before = old.as_ref().and_then(|it| it.copies.get(shard));
            if before != track.copy.as_ref() && !track.is_busy {
                Mirror::prune(&*self.folder.shard(*shard)?, &track.copy)?;
            }
        }
        if old.is_none_or(|old| old.epoch != new.epoch) {
            self.folder.prune_catalogs(new.epoch)?;
            let size_bytes: u64 = new.copies.values().map(Mirrored::size_bytes).sum();
            tracing::info!(epoch = new.epoch, size_bytes, "the backup is whole");
        }
        Ok(())
    }

    fn whole(&self) -> Option<&Whole> {
        self.index.as_ref()?.whole.as_ref()
    }

    fn sources(&self) -> BTreeMap<ShardId, NodeId> {
        let source = |(shard, track): (&ShardId, &Track)| Some((*shard, track.source?));
        self.tracks.iter().filter_map(source).collect()
    }
}
