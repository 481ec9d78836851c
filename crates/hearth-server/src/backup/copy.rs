//! A follower's slow work, which its other threads do: copying shards, and checking the copies.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result};
use hearth_replica::{NodeId, ShardId};
use hearth_store::state::{Mirror, Mirrored};
use parking_lot::Mutex;

use super::folder::Folder;
use super::source::{CHUNK_BYTES, Next, Piece};
use crate::admin::AdminClient;

/// The scrub reads about 16 MiB a second.
const SCRUB_STEP: Duration = Duration::from_millis(60);
/// It rests this long after each round.
const SCRUB_REST: Duration = Duration::from_secs(6 * 3600);

/// Brings the mirror of one shard up to a replica's last checkpoint.
pub(super) struct Job {
    pub(super) client: Arc<AdminClient>,
    pub(super) epoch: u64,
    pub(super) shard: ShardId,
    pub(super) source: NodeId,
    /// The checkpoint that the replica is known to have.
    pub(super) least_index: u64,
    /// The last copy, unless it is in doubt.
    pub(super) sound: Option<Mirrored>,
    /// The copies whose files must stay.
    pub(super) kept: Vec<Mirrored>,
}

/// What the other threads tell the follower.
pub(super) enum News {
    /// A job has ended.
    Copied(Job, Result<Mirrored>),
    /// The scrub could not read a shard's copy.
    Damaged(ShardId),
    /// It has been through them all.
    Scrubbed,
}

/// Does jobs until the follower stops.
pub(super) fn work(folder: &Folder, jobs: &Mutex<Receiver<Job>>, news: &Sender<News>) {
    let next = || jobs.lock().recv();
    while let Ok(job) = next() {
        let copied = job.run(folder);
        news.send(News::Copied(job, copied)).ok();
    }
}

impl Job {
    fn run(&self, folder: &Folder) -> Result<Mirrored> {
        let name = rand::random();
        let fetch = |position| {
            let next = Next {
                name,
                begin: (position == 0).then_some(self.shard),
                position: Some(position),
            };
            let piece: Option<Piece> = self.client.ask("/backup/chunk", &(self.source, next))?;
            let piece = piece.filter(|piece| piece.index >= self.least_index);
            piece.with_context(|| format!("node {} did not give its copy", self.source))
        };
        let (disk, list) = (folder.shard(self.shard)?, fetch(0)?.bytes);
        let mut mirror = Mirror::begin(disk, &list, self.sound.as_ref(), &self.kept)?;
        loop {
            if let Some(copy) = mirror.take(&fetch(mirror.position())?.bytes)? {
                return Ok(copy);
            }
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
        sleep(SCRUB_REST);
        if news.send(News::Scrubbed).is_err() {
            return;
        }
    }
}
