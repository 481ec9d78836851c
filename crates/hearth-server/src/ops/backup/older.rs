//! The backup that a new one is to replace.
//!
//! It may be the only copy of edits that the cluster has lost. So it gives way only to a backup
//! whose logs begin with all of its own, as in a folder that [follows](super::follow) the cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, BufReader, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use hearth_core::Hash;
use hearth_replica::ShardId;
use hearth_store::state::{Decay, LogMark, Sequel};

use super::file::{Reader, Record};
use crate::files;

const UNREADABLE: &str = "what is there cannot be read; name another file";

/// What a backup's file holds, and how much of that a new one has brought.
#[derive(Default)]
pub(crate) struct Older {
    /// The file's [end](end_of) before it was read.
    end: Option<Vec<u8>>,
    epoch: u64,
    logs: BTreeMap<ShardId, Sequel>,
    layers: BTreeMap<ShardId, Decay>,
    /// The shards in which it has blocks that cannot be read, and those in which the new one has.
    unreadable: BTreeSet<ShardId>,
    pub(super) unreadable_now: BTreeSet<ShardId>,
    /// The shard whose chunks the new one is bringing.
    current: Option<ShardId>,
}

impl Older {
    /// A file that is missing, or that could not be restored, holds nothing.
    pub(crate) fn read(path: &Path) -> Result<Self> {
        let end = end_of(path).context(UNREADABLE)?;
        let older = match Self::read_whole(path) {
            Ok(older) => older,
            Err(error) => match error.downcast::<io::Error>() {
                Ok(error) if error.kind() != ErrorKind::NotFound => {
                    return Err(error).context(UNREADABLE);
                }
                _ => Self::default(),
            },
        };
        Ok(Self { end, ..older })
    }

    fn read_whole(path: &Path) -> Result<Self> {
        ensure!(fs::metadata(path)?.is_file());
        let mut reader = Reader::new(BufReader::new(File::open(path)?))?;
        let (mut older, mut begun) = (Self::default(), None);
        loop {
            match (reader.next()?, begun.take()) {
                (Record::Shard(shard, _), _) => begun = Some(shard),
                (Record::Chunk { bytes, .. }, Some(shard)) => {
                    (older.logs).insert(shard, Sequel::to(LogMark::of(&bytes)?));
                    older.layers.insert(shard, Decay::since(&bytes)?);
                }
                (Record::Unreadable(shard), _) => drop(older.unreadable.insert(shard)),
                (Record::End(heritage), _) => {
                    older.epoch = heritage.epoch;
                    return Ok(older);
                }
                _ => {}
            }
        }
    }

    /// Takes the new backup's next record.
    pub(super) fn compare(&mut self, record: &Record) -> Result<()> {
        match record {
            Record::Shard(shard, _) => self.current = Some(*shard),
            Record::Unreadable(shard) => drop(self.unreadable_now.insert(*shard)),
            Record::Chunk { bytes, .. } => {
                if let Some(log) = self.current.and_then(|it| self.logs.get_mut(&it)) {
                    log.take(bytes)?;
                }
                // In any other shard, every bad block is a new one.
                let damaged = self.current.filter(|it| self.unreadable.contains(it));
                if let Some(layers) = damaged.and_then(|it| self.layers.get_mut(&it)) {
                    layers.take(bytes)?;
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Makes way for a new backup of `epoch`. If that lacks edits, a later epoch has the file at
    /// `path` kept under another name, which is returned, and any other is refused. Nothing takes
    /// the place of a file that has come since the reading, since that may be the newer.
    pub(super) fn make_way(&self, path: &Path, epoch: u64) -> Result<Option<PathBuf>> {
        let end = end_of(path).context(UNREADABLE)?;
        ensure!(
            end.is_none() || end == self.end,
            "another backup was written there meanwhile, which may be newer, so that is kept; try \
             again"
        );
        let short = self.logs.iter().filter(|(_, log)| !log.goes_on());
        let short = BTreeSet::from_iter(short.map(|(shard, _)| *shard));
        let mut newly_unreadable = self.unreadable_now.difference(&self.unreadable);
        let has_decayed = newly_unreadable.any(|it| self.logs.contains_key(it))
            || self.layers.values().any(Decay::is_found);
        if short.is_empty() && !has_decayed {
            return Ok(None);
        }
        // A block that has gone bad is no loss that the operator could undo first.
        if short.is_subset(&(&self.unreadable | &self.unreadable_now)) {
            let mut names =
                (1..).map(|number| path.with_added_extension(format!("older-{number}")));
            let aside = names.find(|it| fs::symlink_metadata(it).is_err());
            return keep_as(path, aside.context("no name is free")?);
        }
        ensure!(
            epoch >= self.epoch,
            "the file holds a backup of a later epoch, with edits that this cluster lacks; if that \
             was only a trial, move the file away"
        );
        ensure!(
            epoch > self.epoch,
            "the cluster lacks edits that the file has, so it has lost data; restore the file, or \
             run `hearth cluster recover`"
        );
        let mut aside = path.as_os_str().to_owned();
        aside.push(format!(".epoch-{}", self.epoch));
        let aside = PathBuf::from(aside);
        ensure!(
            !aside.try_exists()?,
            "{} is in the way of the older backup, which must be kept; move it away",
            aside.display()
        );
        keep_as(path, aside)
    }
}

/// The last bytes of the file at `path`, if there is one. A backup ends with a hash of all of it.
fn end_of(path: &Path) -> io::Result<Option<Vec<u8>>> {
    match fs::metadata(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        Ok(found) if !found.is_file() => return Ok(None),
        found => found?,
    };
    let file = File::open(path)?;
    let size_bytes = file.metadata()?.len();
    let start = size_bytes.saturating_sub(size_of::<Hash>() as u64);
    let mut end = vec![0; (size_bytes - start) as usize];
    file.read_exact_at(&mut end, start)?;
    Ok(Some(end))
}

/// A crash before the new backup has its name leaves the older under this one.
fn keep_as(path: &Path, aside: PathBuf) -> Result<Option<PathBuf>> {
    fs::rename(path, &aside)?;
    files::sync_name(&aside)?;
    Ok(Some(aside))
}
