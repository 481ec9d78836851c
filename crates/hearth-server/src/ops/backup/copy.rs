//! A follower's slow work, which its other threads do: copying shards, and checking the copies.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use hearth_client::silence::Portion;
use hearth_replica::{NodeId, ShardId};
use hearth_store::state::{Mirror, Mirrored};
use parking_lot::Mutex;

use super::folder::Folder;
use super::source::{CHUNK_BYTES, CHUNK_SIZES, Next, Piece};
use super::stamps::Stamps;
use crate::ops::admin::AdminClient;

/// The scrub reads about 16 MiB a second.
const SCRUB_STEP: Duration = Duration::from_millis(60);
/// After each round it rests for this many times as long, within these bounds.
const SCRUB_REST: (u32, Duration, Duration) =
    (100, Duration::from_secs(60), Duration::from_secs(6 * 3600));

/// Brings the mirror of one shard up to a replica's last checkpoint.
pub(super) struct Job {
    pub(super) client: Arc<AdminClient>,
    /// The follower's name. All its snapshots of a shard get one name, so that a node keeps no
    /// files for those that were given up.
    pub(super) follower: u32,
    pub(super) epoch: u64,
    pub(super) shard: ShardId,
    pub(super) source: NodeId,
    /// The checkpoint that the replica is known to have.
    pub(super) least_index: u64,
    /// The last copy, whose files must stay.
    pub(super) last: Option<Mirrored>,
    /// Whether they have to be read again.
    pub(super) is_doubted: bool,
    /// Whether blocks that no node can read are to come as they are. That costs the source a reading
    /// of their whole files, so it is asked for only after a failure.
    pub(super) takes_holes: bool,
    /// The copy in the index, whose files must stay too.
    pub(super) indexed: Option<Mirrored>,
    /// Those of the shard's files, which the job renews for what it writes or reads.
    pub(super) stamps: Stamps,
}

/// What a job has brought.
pub(super) struct Copied {
    pub(super) copy: Mirrored,
    /// Whether its log begins with all of the last copy's.
    pub(super) goes_on: bool,
}

/// What the other threads tell the follower.
pub(super) enum News {
    /// A job has ended.
    Copied(Box<Job>, Result<Copied>),
    /// The scrub could not read a shard's copy.
    Damaged(ShardId),
    /// It has been through them all.
    Scrubbed,
}

/// Does jobs until the follower stops.
pub(super) fn work(folder: &Folder, jobs: &Mutex<Receiver<Job>>, news: &Sender<News>) {
    let next = || jobs.lock().recv();
    while let Ok(mut job) = next() {
        let copied = job.run(folder);
        // Only a failure on this side leaves a node that is worth telling.
        if copied
            .as_ref()
            .is_err_and(|it| it.is::<hearth_store::Error>())
        {
            job.abandon();
        }
        job.stamp(folder, copied.as_ref().ok().map(|it| &it.copy));
        news.send(News::Copied(job.into(), copied)).ok();
    }
}

impl Job {
    fn snapshot_name(&self) -> u32 {
        self.follower ^ u32::from(self.shard.0)
    }

    /// Lets the source drop the files that it keeps for this job.
    fn abandon(&self) {
        let next = Next {
            name: self.snapshot_name(),
            is_abandoned: true,
            ..Next::default()
        };
        (self
            .client
            .ask::<Option<Piece>>("/backup/chunk", &(self.source, next)))
        .ok();
    }

    fn run(&self, folder: &Folder) -> Result<Copied> {
        let name = self.snapshot_name();
        let mut portion = Portion::new(CHUNK_SIZES);
        let mut fetch = |position, takes_holes| {
            let asked = Instant::now();
            let next = Next {
                name,
                begin: (position == 0).then_some(self.shard),
                position: Some(position),
                size_bytes: Some(portion.size()),
                takes_holes,
                ..Next::default()
            };
            let piece: Option<Piece> = self.client.ask("/backup/chunk", &(self.source, next))?;
            if position > 0 {
                portion.took(asked.elapsed());
            }
            let piece = piece.filter(|piece| piece.index >= self.least_index);
            piece.with_context(|| format!("node {} did not give its copy", self.source))
        };
        let (disk, list) = (folder.shard(self.shard)?, fetch(0, false)?.bytes);
        let sound = self.last.as_ref().filter(|_| !self.is_doubted);
        let kept = Vec::from_iter(self.last.iter().chain(&self.indexed).cloned());
        let mut mirror = Mirror::begin(disk, &list, sound, &kept)?;
        if self.takes_holes {
            let list = fetch(0, true)?;
            mirror.take_holes(&list.bytes)?;
            if list.has_holes {
                let shard = self.shard;
                tracing::warn!(%shard, "this shard has blocks that no node can read; copying the rest");
            }
        }
        loop {
            if let Some(copy) = mirror.take(&fetch(mirror.position(), false)?.bytes)? {
                let goes_on =
                    (self.last.as_ref()).map_or(Ok(true), |it| mirror.goes_on_from(it))?;
                return Ok(Copied { copy, goes_on });
            }
        }
    }

    fn stamp(&mut self, folder: &Folder, copy: Option<&Mirrored>) {
        self.stamps.tidy();
        let paths = |copy| folder.files(self.shard, copy).map(|(path, _)| path);
        let logs = self
            .last
            .iter()
            .chain(copy)
            .filter_map(|it| paths(it).next());
        let is_read = |path: &PathBuf| self.is_doubted || !self.stamps.knows(path);
        let read = copy.into_iter().flat_map(paths).filter(is_read);
        for path in Vec::from_iter(logs.chain(read)) {
            self.stamps.note(path);
        }
    }
}

/// Reads the whole backup at the start and then now and again, since nothing else would.
pub(super) fn scrub(folder: &Folder, news: &Sender<News>) {
    let copies = || {
        let whole = folder.index().ok().flatten().and_then(|it| it.whole);
        whole.map(|it| it.copies).unwrap_or_default()
    };
    let read = |shard, copy: &Mirrored| {
        let mut reading = folder.open(shard, copy)?;
        while let (chunk, false) = reading.chunk(CHUNK_BYTES)? {
            sleep(SCRUB_STEP.mul_f64(chunk.len() as f64 / CHUNK_BYTES as f64));
        }
        anyhow::Ok(())
    };
    loop {
        let began = Instant::now();
        for shard in copies().into_keys() {
            while let Some(copy) = copies().remove(&shard)
                && let Err(error) = read(shard, &copy)
            {
                // Otherwise a newer copy has replaced it, and its files may be gone.
                if copies().get(&shard) == Some(&copy) {
                    tracing::error!(%shard, %error, "the backup is damaged; copying that again");
                    news.send(News::Damaged(shard)).ok();
                    break;
                }
            }
        }
        let (times, least, most) = SCRUB_REST;
        sleep((began.elapsed() * times).clamp(least, most));
        if news.send(News::Scrubbed).is_err() {
            return;
        }
    }
}
