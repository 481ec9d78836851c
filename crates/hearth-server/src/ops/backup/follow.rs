//! A backup that keeps up with the cluster.
//!
//! Twice a second it *looks*: a node tells it how far each shard has come. Other threads then bring
//! each shard that has a new checkpoint up to that. Their copies enter the index after the next
//! look, whose catalog therefore knows every group in them. A checkpoint holds only what is
//! committed, and no body.
//!
//! Two rules keep it honest. It gives up a saved edit only for a history that has that edit too: it
//! stops at any other in the same epoch, and sets the old backup aside for one in a new epoch. And it
//! reports a lag only while all that its index names is on the disk as it was written.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::{self, Sender};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, anyhow};
use hearth_core::wire::{Problem, ProblemCode};
use hearth_core::{Hash, PublicKey, Warrant};
use hearth_replica::{NodeId, ShardId};
use hearth_store::state::{Mirror, Mirrored};
use parking_lot::Mutex;

use super::copy::{self, Job, News};
use super::folder::{Folder, Lock, Whole};
use super::lag::Report;
use super::look::{Cluster, Look, Sight};
use super::passes::{self, Secret};
use super::records::Records;
use super::source::Head;
use super::track::{OTHER_HISTORY, Track};
use crate::node::orders::book;
use crate::ops::admin::{AdminArgs, AdminClient};
use crate::ops::orders;

const LOOK_PERIOD: Duration = Duration::from_millis(500);
/// How many shards are copied at once.
const COPIERS: usize = 8;
/// While nothing changes, the time in the index is moved on this often.
const IDLE_PERIOD: Duration = Duration::from_secs(10);
/// How long a token that cannot change is tried. A quicker exit would reach systemd's limit on starts.
const REFUSED_WAIT: Duration = Duration::from_secs(5);

/// How long a node may leave out a shard before the next is asked. It is longer than a failover.
const PARTIAL_WAIT: Duration = Duration::from_secs(3);

/// Why a look came to nothing.
enum Setback {
    /// Another node may do better.
    Node(anyhow::Error),
    /// The folder cannot be used, or may not hold what was last written.
    Folder(anyhow::Error),
}

pub(super) struct Follower {
    folder: Folder,
    lock: Lock,
    /// What tells its reports from those of another backup.
    name: u32,
    secret: Secret,
    /// The hash of the pass that goes with the token in use.
    pass: Option<Hash>,
    records: Records,
    /// The newest epoch that has been seen. The index stays in its own until every shard is in this.
    epoch: u64,
    tracks: BTreeMap<ShardId, Track>,
    /// The shards that are not waited for.
    given_up: Vec<ShardId>,
    /// What the index holds is at least this recent.
    as_of: Option<SystemTime>,
    /// Set while the folder is an earlier release's. Nothing is written until a node of this is seen.
    older_format: Option<u32>,
}

impl Follower {
    pub(super) fn open(folder: Folder) -> Result<Self> {
        let lock = folder.lock()?;
        let records = Records::open(folder.clone())?;
        let (whole, at) = (records.whole(), &folder);
        let tracks = whole.into_iter().flat_map(|whole| {
            let shards = (0..whole.shards).map(ShardId);
            shards.map(move |shard| (shard, Track::open(at, shard, whole)))
        });
        Ok(Self {
            tracks: tracks.collect(),
            given_up: Vec::new(),
            epoch: whole.map_or(0, |it| it.epoch),
            as_of: whole.map(|it| it.as_of),
            name: rand::random(),
            secret: Secret::of(&folder.0),
            pass: None,
            older_format: folder.older_format()?,
            folder,
            lock,
            records,
        })
    }

    /// Asks each of `nodes` for as long as it answers, and then the next. If the token's file
    /// `is_a_copy` that was made for this process, only a new process can get a new token.
    #[expect(
        clippy::indexing_slicing,
        reason = "the places come from the same list"
    )]
    pub(super) fn follow(mut self, nodes: &[AdminArgs], is_a_copy: bool) -> Result<()> {
        let ((jobs, waiting), (tell, news)) = (mpsc::channel(), mpsc::channel());
        let waiting = Arc::new(Mutex::new(waiting));
        for _ in 0..COPIERS {
            let (folder, waiting, tell) = (self.folder.clone(), waiting.clone(), tell.clone());
            thread::spawn(move || copy::work(&folder, &waiting, &tell));
        }
        let folder = self.folder.clone();
        thread::spawn(move || copy::scrub(&folder, &tell));

        let (mut complaints, mut followed) = (vec![String::new(); nodes.len()], Instant::now());
        let mut shows_pass = vec![false; nodes.len()];
        for (turn, node) in nodes.iter().enumerate().cycle() {
            let client = node.client().map(|mut client| {
                let pass = self.secret.pass(&client);
                self.pass = Some(passes::hash_of(&pass));
                if shows_pass[turn] {
                    client.use_token(&pass);
                }
                Arc::new(client)
            });
            let (mut complete_at, mut is_partial) = (Instant::now(), false);
            let error = loop {
                news.try_iter().for_each(|news| self.hear(news));
                let client = match &client {
                    Ok(client) => client,
                    Err(error) => break anyhow!("{error:#}"),
                };
                match self.look(client, &jobs) {
                    Ok(unseen) => {
                        followed = Instant::now();
                        if unseen.is_empty() {
                            (complaints[turn], complete_at) = (String::new(), followed);
                        }
                        is_partial = complete_at.elapsed() > PARTIAL_WAIT;
                        if is_partial {
                            let (url, unseen) = (client.url(), unseen.join(", "));
                            break anyhow!("{url} reaches no majority of these shards: {unseen}");
                        }
                    }
                    Err(Setback::Node(error)) => break error,
                    Err(Setback::Folder(error)) => {
                        self.withdraw_if_lost(client);
                        return Err(error);
                    }
                }
                thread::sleep(LOOK_PERIOD);
            };
            let is_refused = refuses_the_token(&error);
            shows_pass[turn] ^= is_refused;
            if is_refused && shows_pass[turn] {
                continue;
            }
            if is_a_copy && is_refused && followed.elapsed() > REFUSED_WAIT {
                return Err(error.context("stopping, so that the next start loads the token again"));
            }
            if !is_partial {
                // The cluster may come back from other disks.
                self.tracks.values_mut().for_each(Track::lose_sight);
            }
            let error = format!("{error:#}");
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
                let (shard, is_of_this_epoch) = (job.shard, job.epoch == self.epoch);
                let track = self.tracks.entry(shard).or_default();
                if let Err(error) = track.end(*job, copied, is_of_this_epoch) {
                    tracing::warn!(%shard, "a copy will be tried again: {error:#}");
                }
            }
            News::Damaged(shard) => self.tracks.entry(shard).or_default().is_doubted = true,
            News::Scrubbed => self.records.doubt(),
        }
    }

    /// Holds the folder against what was written to it, and says whether it could be restored.
    fn inspect(&mut self) -> Result<bool> {
        self.lock.check()?;
        if self.older_format.is_none() {
            self.records.mend()?;
        }
        let whole = self.records.whole();
        let mut is_sound = whole.is_some_and(|it| self.records.catalog(it.epoch).is_some());
        is_sound &= !self.records.lacks_orders();
        for (shard, track) in &mut self.tracks {
            let indexed = whole.and_then(|it| it.copies.get(shard));
            is_sound &= track.inspect(&self.folder, *shard, indexed);
        }
        Ok(is_sound)
    }

    /// Keeps a backup that an earlier release wrote, since it is the way back from an upgrade.
    fn keep_older_format(&mut self, host: PublicKey) -> Result<()> {
        let Some(format) = self.older_format else {
            return Ok(());
        };
        self.lock.check()?;
        self.records.claim(host)?;
        if let Some(whole) = self.records.whole() {
            let kept = self.folder.set_aside(whole, &format!("format-{format}"))?;
            tracing::warn!(
                folder = %kept.display(),
                "the backup from before the upgrade is kept here, for the earlier program to \
                 restore; delete it once it is not needed"
            );
        }
        self.older_format = None;
        Ok(())
    }

    fn question(&self, asked_at: SystemTime, is_sound: bool) -> Look {
        let as_of = self.as_of.filter(|_| is_sound);
        let lag = as_of.and_then(|at| asked_at.duration_since(at).ok());
        let catalog = self.records.catalog(self.epoch);
        Look {
            format: crate::format::FORMAT,
            host: self.records.host(),
            pass: self.pass,
            report: Report {
                name: self.name,
                lag_ms: lag.map(|lag| lag.as_millis() as u64),
                orders: book::digest(self.records.orders()),
                reach: (self.records.whole()).map(Whole::reach).unwrap_or_default(),
            },
            catalog: catalog.map(|it| (it.epoch, it.group_count())),
            sources: self.sources(),
        }
    }

    /// Otherwise the nodes would count on from the last report, as if only the process had died.
    fn withdraw_if_lost(&mut self, client: &AdminClient) {
        if !self.inspect().unwrap_or(false) {
            self.withdraw(client, self.lock.check().is_err());
        }
    }

    /// Takes back the lag, and the reach too if the folder `has_nothing` for that cluster.
    fn withdraw(&self, client: &AdminClient, has_nothing: bool) {
        let mut look = self.question(SystemTime::now(), false);
        if has_nothing {
            look.report.reach = Default::default();
        }
        client.ask::<Sight>("/backup/look", &look).ok();
    }

    /// Gives the names of the shards that the node could say nothing of.
    fn look(
        &mut self,
        client: &Arc<AdminClient>,
        jobs: &Sender<Job>,
    ) -> Result<Vec<String>, Setback> {
        let is_sound = self.inspect().map_err(Setback::Folder)?;
        let asked_at = SystemTime::now();
        let look = self.question(asked_at, is_sound);
        let sight = client
            .ask("/backup/look", &look)
            .and_then(Sight::of_this_format);
        let sight = sight.map_err(Setback::Node)?;
        // A trial has the host's key, and must share nothing else with it.
        let is_trial = sight.serial == Warrant::TRIAL_SERIAL;
        let holds_trial = (self.records.whole()).map(|it| it.serial == Warrant::TRIAL_SERIAL);
        if holds_trial == Some(!is_trial) {
            self.withdraw(client, true);
            let why = "a trial and the real host cannot share a backup; name another folder";
            return Err(Setback::Folder(anyhow!(why)));
        }
        self.keep_older_format(sight.host)
            .map_err(Setback::Folder)?;
        // The answer may have been long in coming, and what follows writes.
        self.inspect().map_err(Setback::Folder)?;
        self.records.claim(sight.host).map_err(Setback::Folder)?;
        self.secret.save();
        // Until the folder is whole, nothing in it would say that its orders are a trial's.
        let may_share = !is_trial || holds_trial.is_some();
        if may_share && (sight.orders != look.report.orders || self.records.lacks_orders()) {
            let both = orders::exchange(client, sight.host, self.records.orders());
            let both = both.map_err(Setback::Node)?;
            self.records.put_orders(both).map_err(Setback::Folder)?;
        }
        let refusal = |why| Setback::Node(anyhow!("{} {why}", client.url()));
        let cluster = (sight.cluster)
            .ok_or_else(|| refusal("has no majority of the catalog, or is being recovered"))?;
        if cluster.epoch < self.epoch {
            return Err(refusal("is in an earlier epoch than the backup"));
        }
        let catalogs = (cluster.heritage.as_ref()).zip(self.records.catalog(cluster.epoch));
        if catalogs.is_some_and(|(new, old)| !new.has_the_groups_of(old)) {
            return Err(refusal(OTHER_HISTORY));
        }
        self.records
            .put_roster(sight.roster)
            .map_err(Setback::Folder)?;
        let is_seen = |shard: &u16| cluster.heads.iter().any(|it| it.1.shard.0 == *shard);
        let unseen = (0..cluster.shards).filter(|it| !is_seen(it));
        let unseen = unseen.map(|it| it.to_string()).collect();
        let due = self.take(cluster, asked_at, sight.serial);
        for (source, head) in due.map_err(Setback::Folder)? {
            let indexed = (self.records.whole()).and_then(|it| it.copies.get(&head.shard));
            let track = self.tracks.entry(head.shard).or_default();
            let job = track.begin(
                (client.clone(), self.name),
                self.epoch,
                (source, head),
                indexed,
            );
            jobs.send(job).ok();
        }
        Ok(unseen)
    }

    /// Stores what a look has brought, and returns the shards that are due to be copied.
    #[expect(clippy::indexing_slicing, reason = "it was just found or added")]
    fn take(
        &mut self,
        cluster: Cluster,
        asked_at: SystemTime,
        serial: u32,
    ) -> Result<Vec<(NodeId, Head)>> {
        if let Some(heritage) = cluster.heritage {
            self.records.put_catalog(heritage)?;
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
        if self.tracks.values().any(|track| track.is_estranged) {
            // Shards of two histories might not fit one catalog.
            due.retain(|(_, head)| self.tracks[&head.shard].is_estranged);
            return Ok(due);
        }
        for shard in &cluster.given_up {
            if !self.given_up.contains(shard) {
                tracing::warn!(%shard, "this shard is given up; keeping the last copy of it, if any");
            }
        }
        self.given_up = cluster.given_up;
        let awaited = self
            .tracks
            .iter()
            .filter(|it| !self.given_up.contains(it.0));
        let as_of = awaited.map(|(_, track)| track.as_of).min();
        if let Some(as_of) = as_of.flatten() {
            let copy = |(shard, track): (&ShardId, &Track)| Some((*shard, track.copy.clone()?));
            let old = self.records.whole();
            self.commit(Whole {
                epoch: self.epoch,
                serial: old.map_or(serial, |it| it.serial.max(serial)),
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
        if self.records.whole().is_some_and(is_as_good) {
            return Ok(());
        }
        let old = self.records.whole().cloned();
        let tracks = self.tracks.values_mut();
        let has_lost = tracks.fold(false, |any, it| any | std::mem::take(&mut it.has_lost));
        if let Some(old) = old.as_ref().filter(|_| has_lost) {
            let folder = self
                .folder
                .set_aside(old, &format!("epoch-{}", old.epoch))?;
            tracing::warn!(
                folder = %folder.display(),
                "the new epoch lacks edits that the backup had, so that backup is kept here; \
                 restore it, or delete it once it is not needed"
            );
        }
        if let Some(old) = old.as_ref().filter(|_| !has_lost) {
            self.keep_sound_blocks(old, &new)?;
        }
        // Whichever index a crash leaves, the shards that it leaves out are named.
        let given_up = self.given_up.iter().map(|it| it.0).collect();
        (self.folder).write_given_up(&(&self.folder.given_up()? | &given_up))?;
        self.records.put_whole(new.clone())?;
        self.folder.write_given_up(&given_up)?;
        for (shard, track) in &self.tracks {
            let before = old.as_ref().and_then(|it| it.copies.get(shard));
            if before != track.copy.as_ref() && !track.is_busy {
                Mirror::prune(&*self.folder.shard(*shard)?, &track.copy)?;
            }
        }
        if old.is_none_or(|old| old.epoch != new.epoch) {
            let size_bytes: u64 = new.copies.values().map(Mirrored::size_bytes).sum();
            tracing::info!(epoch = new.epoch, size_bytes, "the backup is whole");
        }
        Ok(())
    }

    /// Sets `old` aside if `new` has taken blocks that no node can read, in files that replace its own.
    fn keep_sound_blocks(&self, old: &Whole, new: &Whole) -> Result<()> {
        for (shard, before) in &old.copies {
            if let Some(copy) = new.copies.get(shard).filter(|it| *it != before)
                && copy.may_lack_blocks_of(before, &*self.folder.shard(*shard)?)?
            {
                let folder = self.folder.set_aside(old, "before-damage")?;
                tracing::warn!(
                    %shard,
                    folder = %folder.display(),
                    "the backup may have had what no node can read now, so that backup is kept \
                     here; restore it, or delete it once it is not needed"
                );
                break;
            }
        }
        Ok(())
    }

    fn sources(&self) -> BTreeMap<ShardId, NodeId> {
        let source = |(shard, track): (&ShardId, &Track)| Some((*shard, track.source?));
        self.tracks.iter().filter_map(source).collect()
    }
}

fn refuses_the_token(error: &anyhow::Error) -> bool {
    let problem = error.downcast_ref::<Problem>();
    problem.is_some_and(|it| it.error == ProblemCode::AuthRequired)
}
