//! The folder of a backup that follows the cluster.
//!
//! | Name | Holds |
//! |---|---|
//! | `index` | The cluster, and which files make up the backup. It is replaced in one step. |
//! | `catalog-EPOCH` | Each group's shard. It is written before an index that needs it. |
//! | `shard-N/` | A [mirror](hearth_store::state::Mirror) of a shard |
//! | `given-up` | The shards that the index's time does not hold for, one number a line |
//! | `sites` | Where the nodes are, and their policy. Without it a restore [asks](super::purpose) whether it is real. |
//! | `pass` | Half of what it takes to [go on after a removal](super::passes) |
//! | `orders.json` | The operator's [orders](crate::node::orders) |
//! | `epoch-EPOCH/` | A folder like this one, with the backup of an epoch whose end was lost |
//! | `before-damage/` | Another, with the backup from before a file came with blocks that no node can read |
//! | `format-N/` | Another, with the backup as an earlier release left it |
//! | `damaged-N/` | The files of a backup whose index was damaged or lost |
//!
//! What the index names is synced before it, and is removed only after another has replaced it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, Permissions, TryLockError};
use std::io::{self, BufReader, ErrorKind};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use hearth_core::{Blob, PublicKey};
use hearth_replica::catalog::{Heritage, OrderBook};
use hearth_replica::{NodeId, ShardId};
use hearth_store::disk::{self, Disk, RealDisk};
use hearth_store::state::{Mirrored, Reading};
use serde::{Deserialize, Serialize};

use super::Reach;
use super::file::{DAMAGED, Reader, Record, Writer, title_of};
use super::roster::Roster;
use super::source::CHUNK_BYTES;
use crate::files;
use crate::format::FORMAT;
use crate::node::orders::book;

const INDEX: &str = "index";
const CATALOG: &str = "catalog-";
const SHARD: &str = "shard-";
const SITES: &str = "sites";
const GIVEN_UP: &str = "given-up";

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Index {
    pub(super) host: PublicKey,
    /// It is missing until the first copy of every shard is whole.
    pub(super) whole: Option<Whole>,
}

/// A backup that can be restored. All of it is from one epoch.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Whole {
    pub(super) epoch: u64,
    pub(super) serial: u32,
    pub(super) shards: u16,
    /// It holds all that was saved before this, by the clock of its own machine.
    pub(super) as_of: SystemTime,
    /// Each shard that has any state.
    pub(super) copies: BTreeMap<ShardId, Mirrored>,
    /// The replicas that they came from.
    pub(super) sources: BTreeMap<ShardId, NodeId>,
}

impl Whole {
    pub(super) fn reach(&self) -> Reach {
        let copies = self.copies.iter();
        Reach {
            epoch: self.epoch,
            indexes: copies.map(|(shard, it)| (*shard, it.index)).collect(),
        }
    }
}

/// How recent a backup is.
pub(super) struct Recency {
    pub(super) as_of: SystemTime,
    /// The shards that were given up then. Their copies are older.
    pub(super) given_up: BTreeSet<u16>,
}

/// The folder, which any number of processes may read while one writes.
#[derive(Clone)]
pub(super) struct Folder(pub(super) PathBuf);

/// The right to write to a folder.
pub(super) struct Lock(PathBuf, File);

impl Lock {
    /// Fails if the path no longer leads to the folder that was locked.
    pub(super) fn check(&self) -> Result<()> {
        let identity = |it: fs::Metadata| (it.dev(), it.ino());
        ensure!(
            fs::metadata(&self.0).ok().map(identity) == Some(identity(self.1.metadata()?)),
            "it has been removed, moved or unmounted"
        );
        Ok(())
    }
}

impl Folder {
    /// Makes the folder if it is missing, and locks it.
    pub(super) fn lock(&self) -> Result<Lock> {
        let (is_new, disk) = (!self.0.exists(), RealDisk::new(&self.0)?);
        if is_new {
            fs::set_permissions(&self.0, Permissions::from_mode(0o700))?;
        }
        let lock = File::open(&self.0)?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another process is using it"),
            locked => locked?,
        }
        let is_draft = |name: &str| name.starts_with(files::DRAFT);
        let is_foreign = |item: io::Result<fs::DirEntry>| {
            let name = item.map(|it| it.file_name()).unwrap_or_default();
            name != "lost+found" && !name.to_str().is_some_and(is_draft)
        };
        ensure!(
            self.sound_index()?.is_some()
                || self.has_a_backups_files()
                || !fs::read_dir(&self.0)?.any(is_foreign),
            "it is not empty, and is not a backup's folder; name another"
        );
        files::close(&self.0)?;
        for name in disk.list()?.iter().filter(|name| is_draft(name)) {
            disk.remove(name)?;
        }
        // An earlier run may have replaced the index, and been killed before its sync.
        disk.sync()?;
        Ok(Lock(self.0.clone(), lock))
    }

    pub(super) fn index(&self) -> Result<Option<Index>> {
        match self.read(INDEX)? {
            Some(Record::Index(index)) => Ok(Some(index)),
            Some(_) => bail!(DAMAGED),
            None => Ok(None),
        }
    }

    /// The same, but there is none if it is damaged and the folder is plainly a backup's.
    pub(super) fn sound_index(&self) -> Result<Option<Index>> {
        self.index().or_else(|error| {
            let format = File::open(self.index_path()).and_then(|it| title_of(BufReader::new(it)));
            let is_newer = format.is_ok_and(|it| it > Some(FORMAT));
            match !is_newer && self.has_a_backups_files() {
                true => Ok(None),
                false => Err(error),
            }
        })
    }

    /// The numbers in the names that begin with `prefix`.
    fn numbered<N: FromStr>(&self, prefix: &str) -> Vec<N> {
        let items = fs::read_dir(&self.0).into_iter().flatten().flatten();
        let number = |it: fs::DirEntry| it.file_name().to_str()?.strip_prefix(prefix)?.parse().ok();
        items.filter_map(number).collect()
    }

    fn has_a_backups_files(&self) -> bool {
        let has_shards = !self.numbered::<u16>(SHARD).is_empty();
        let mut epochs = self.numbered(CATALOG).into_iter();
        epochs.any(|epoch| has_shards || self.catalog(epoch).is_ok())
    }

    /// Makes way for a new backup in a folder that has no sound index. Nothing then shows whether the
    /// cluster has all that the old copies hold, so they are kept.
    #[expect(clippy::expect_used, reason = "it is endless")]
    pub(super) fn set_aside_unindexed(&self) -> Result<()> {
        let shards = self.numbered(SHARD);
        if shards.is_empty() {
            return Ok(());
        }
        let mut names = (1..).map(|number| self.0.join(format!("damaged-{number}")));
        let aside = Self(names.find(|it| !it.exists()).expect("it is endless"));
        let disk = RealDisk::new(&aside.0)?;
        for epoch in self.numbered(CATALOG) {
            duplicate(&self.catalog_path(epoch), &aside.catalog_path(epoch))?;
        }
        for name in [INDEX, GIVEN_UP, SITES, book::FILE] {
            duplicate(&self.0.join(name), &aside.0.join(name))?;
        }
        for shard in shards.into_iter().map(ShardId) {
            fs::rename(self.shard_path(shard), aside.shard_path(shard))?;
        }
        disk.sync()?;
        tracing::error!(
            folder = %aside.0.display(),
            "the index is damaged or lost, so all is copied again; the old files are kept here, \
             to be deleted once they are not needed"
        );
        Ok(())
    }

    /// They may name an order that no node has.
    pub(super) fn keep_damaged_orders(&self) -> io::Result<()> {
        duplicate(&self.orders(), &self.orders().with_extension("damaged"))
    }

    pub(super) fn write_index(&self, index: &Index) -> Result<()> {
        self.write(INDEX, &Record::Index(index.clone()))
    }

    pub(super) fn write_roster(&self, roster: Roster) -> Result<()> {
        self.write(SITES, &Record::Roster(roster))
    }

    pub(super) fn catalog(&self, epoch: u64) -> Result<Heritage> {
        match self.read(&format!("{CATALOG}{epoch}"))? {
            Some(Record::End(heritage)) => Ok(heritage),
            _ => bail!("{DAMAGED}: its catalog is missing"),
        }
    }

    pub(super) fn write_catalog(&self, heritage: Heritage) -> Result<()> {
        let name = format!("{CATALOG}{}", heritage.epoch);
        self.write(&name, &Record::End(heritage))
    }

    pub(super) fn given_up(&self) -> Result<BTreeSet<u16>> {
        let bytes = match fs::read(self.0.join(GIVEN_UP)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            bytes => bytes.with_context(|| format!("cannot read its file {GIVEN_UP}"))?,
        };
        let text = String::from_utf8_lossy(&bytes);
        Ok(text.lines().filter_map(|it| it.parse().ok()).collect())
    }

    pub(super) fn write_given_up(&self, shards: &BTreeSet<u16>) -> Result<()> {
        if self.given_up()? == *shards {
            return Ok(());
        }
        let text = String::from_iter(shards.iter().map(|it| format!("{it}\n")));
        files::write_private(&self.0.join(GIVEN_UP), text.as_bytes())
            .with_context(|| format!("cannot write its file {GIVEN_UP}"))
    }

    /// Removes the catalogs of the epochs before `epoch`.
    pub(super) fn prune_catalogs(&self, epoch: u64) -> io::Result<()> {
        let disk = RealDisk::new(&self.0)?;
        let epoch_of = |name: &str| name.strip_prefix(CATALOG)?.parse::<u64>().ok();
        let mut names = disk.list()?;
        names.retain(|name| epoch_of(name).is_some_and(|it| it < epoch));
        names.iter().try_for_each(|name| disk.remove(name))
    }

    /// The format of the index, if an earlier release wrote it.
    pub(super) fn older_format(&self) -> Result<Option<u32>> {
        if self.sound_index()?.is_none() {
            return Ok(None);
        }
        let format = Reader::new(BufReader::new(File::open(self.index_path())?))?.format;
        Ok((format < FORMAT).then_some(format))
    }

    /// Keeps `whole`, which is what the index names, in the folder `name` inside this one. Another
    /// backup that is there already is renamed to `name.older-N`.
    #[expect(clippy::expect_used, reason = "it is endless")]
    pub(super) fn set_aside(&self, whole: &Whole, name: &str) -> Result<PathBuf> {
        let aside = Self(self.0.join(name));
        let index = fs::read(self.index_path())?;
        if aside.index_path().exists() {
            if fs::read(aside.index_path())? == index {
                return Ok(aside.0);
            }
            let mut names = (1..).map(|number| self.0.join(format!("{name}.older-{number}")));
            fs::rename(
                &aside.0,
                names.find(|it| !it.exists()).expect("it is endless"),
            )?;
        }
        for (&shard, copy) in &whole.copies {
            let disk = aside.shard(shard)?;
            for ((from, _), (to, _)) in self.files(shard, copy).zip(aside.files(shard, copy)) {
                duplicate(&from, &to)?;
            }
            let holes = |folder: &Self| folder.shard_path(shard).join(Mirrored::HOLES);
            duplicate(&holes(self), &holes(&aside))?;
            disk.sync()?;
        }
        duplicate(
            &self.catalog_path(whole.epoch),
            &aside.catalog_path(whole.epoch),
        )?;
        duplicate(&self.orders(), &aside.orders())?;
        for name in [GIVEN_UP, SITES] {
            duplicate(&self.0.join(name), &aside.0.join(name))?;
        }
        RealDisk::new(&aside.0)?.sync()?;
        files::write_private(&aside.index_path(), &index)?;
        Ok(aside.0)
    }

    /// The files of a copy, the log first, each with the least size that it must have.
    pub(super) fn files(
        &self,
        shard: ShardId,
        copy: &Mirrored,
    ) -> impl Iterator<Item = (PathBuf, u64)> {
        let folder = self.shard_path(shard);
        (copy.files()).map(move |(name, size_bytes)| (folder.join(name), size_bytes))
    }

    pub(super) fn index_path(&self) -> PathBuf {
        self.0.join(INDEX)
    }

    pub(super) fn catalog_path(&self, epoch: u64) -> PathBuf {
        self.0.join(format!("{CATALOG}{epoch}"))
    }

    pub(super) fn sites_path(&self) -> PathBuf {
        self.0.join(SITES)
    }

    pub(super) fn orders(&self) -> PathBuf {
        self.0.join(book::FILE)
    }

    /// A shard's folder, which is made if it is missing.
    pub(super) fn shard(&self, shard: ShardId) -> io::Result<Arc<dyn Disk>> {
        Ok(Arc::new(RealDisk::new(self.shard_path(shard))?))
    }

    /// Opens a copy, for reading only.
    pub(super) fn open(&self, shard: ShardId, copy: &Mirrored) -> io::Result<Reading> {
        let folder = self.shard_path(shard);
        copy.open(|name| Ok(Box::new(File::open(folder.join(name))?) as Box<dyn disk::File>))
    }

    /// The backup as it is now, as the records of a backup's file, and how recent it is.
    pub(super) fn records(&self) -> Result<(impl FnMut() -> Result<Record> + use<>, Recency)> {
        let index = || self.index()?.context("it is not a backup");
        let (host, whole, mut readings, heritage) = loop {
            let before = index()?;
            let whole = before.whole.clone();
            let whole = whole.context("its first copy is not whole yet")?;
            let open = |(shard, copy): (&ShardId, &Mirrored)| {
                let reading = self.open(*shard, copy);
                let reading = reading.with_context(|| format!("{DAMAGED} in shard {shard}"))?;
                Ok((*shard, copy.index, reading))
            };
            let readings = whole.copies.iter().map(open).collect::<Result<Vec<_>>>();
            match readings.and_then(|it| Ok((it, self.catalog(whole.epoch)?))) {
                // Its follower has moved on, and removed a file before it could be opened.
                Err(_) if index()? != before => {}
                Err(error) => return Err(error),
                Ok((readings, heritage)) => break (before.host, whole, readings, heritage),
            }
        };
        let (as_of, given_up) = (whole.as_of, self.given_up()?);
        let (serial, shards) = (whole.serial, whole.shards);
        // It goes before all else.
        let mut due = Some(Record::Start {
            host,
            serial,
            shards,
        });
        let mut roster = self.read(SITES).ok().flatten();
        let orders = Record::Orders(self.all_orders(host)?);
        let (mut end, mut current) = ([orders, Record::End(heritage)].into_iter(), None);
        let next = move || {
            if let Some(due) = due.take().or_else(|| roster.take()) {
                return Ok(due);
            }
            let Some((shard, mut reading)) = current.take() else {
                let Some((shard, index, reading)) = readings.pop() else {
                    return end.next().context(DAMAGED);
                };
                current = Some((shard, reading));
                return Ok(Record::Shard(shard, index));
            };
            let chunk = Reading::chunk(&mut reading, CHUNK_BYTES);
            let (bytes, last) = chunk.with_context(|| format!("{DAMAGED} in shard {shard}"))?;
            due = (last && reading.has_holes()).then_some(Record::Unreadable(shard));
            current = (!last).then_some((shard, reading));
            let bytes = Blob(bytes);
            Ok(Record::Chunk { bytes, last })
        };
        Ok((next, Recency { as_of, given_up }))
    }

    /// A backup that was set aside has the orders up to then, and the folder around it the rest.
    fn all_orders(&self, host: PublicKey) -> Result<OrderBook> {
        let (mut orders, around) = (book::load(&self.orders(), host)?, Self(self.0.join("..")));
        if matches!(around.index(), Ok(Some(index)) if index.host == host) {
            orders.merge(book::load(&around.orders(), host)?.iter());
        }
        Ok(orders)
    }

    fn shard_path(&self, shard: ShardId) -> PathBuf {
        self.0.join(format!("{SHARD}{shard}"))
    }

    fn read(&self, name: &str) -> Result<Option<Record>> {
        let read = |path: &Path| match File::open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            file => Reader::new(BufReader::new(file?))?.next().map(Some),
        };
        read(&self.0.join(name)).with_context(|| format!("cannot read its file {name}"))
    }

    fn write(&self, name: &str, record: &Record) -> Result<()> {
        files::write_private(&self.0.join(name), &Writer::default().encode(record))
            .with_context(|| format!("cannot write its file {name}"))
    }
}

/// Gives the file at `from`, if there is one, a second name, or else copies it.
fn duplicate(from: &Path, to: &Path) -> io::Result<()> {
    // An attempt that was cut short may have left a link, and a copy onto that would empty both.
    if to.exists() {
        fs::remove_file(to)?;
    }
    if from.exists() && fs::hard_link(from, to).is_err() {
        fs::copy(from, to)?;
        File::open(to)?.sync_all()?;
    }
    Ok(())
}
