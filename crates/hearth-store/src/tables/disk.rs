//! Tables in `fjall`, with two guards around it.
//!
//! A snapshot that is taken during a commit can see half of it. So one is taken after each commit,
//! under the same lock, and every reader shares that one.
//!
//! Recovery stops reading a journal at the first damage, and says nothing. Losing the newest
//! commits from every table alike is harmless, since the write-ahead log or a peer makes up for
//! it. Any other loss is not. So commit `n` also adds link `n` to each table and removes link
//! `n - 1`. A gap leaves a second link behind, and tables that stopped apart have different links.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::{fs, slice};

use fjall::config::{
    BloomConstructionPolicy, CompressionPolicy, FilterPolicy, FilterPolicyEntry, PartitioningPolicy,
};
use fjall::{CompressionType, Database, Keyspace, KeyspaceCreateOptions, PersistMode, Readable};
use parking_lot::Mutex;

use super::{Batch, Snapshot, Table, Tables, Visit};

const CACHE_BYTES: u64 = 128 << 20;
const MEMTABLE_BYTES: u64 = 16 << 20;
/// A restart replays the journals, so they are kept as short as `fjall` allows.
const JOURNAL_BYTES: u64 = 64 << 20;
/// The key of the newest commit's number, and the prefix of the links.
const OWN: u8 = 0xff;
/// A file that says that damage was met while the tables were in use.
const CONDEMNED: &str = "condemned";

/// Tables in a real folder.
pub struct DiskTables {
    latest: Mutex<Arc<View>>,
    /// The newest commit's number. Its lock admits one commit at a time.
    commits: Mutex<u64>,
    shared: Arc<Shared>,
}

struct Shared {
    keyspaces: Vec<Keyspace>,
    database: Database,
    path: PathBuf,
    /// Set by the first damage. Commits and scans fail after it, so the node notices, whoever met it.
    condemned: AtomicBool,
}

struct View {
    snapshot: fjall::Snapshot,
    shared: Arc<Shared>,
}

impl DiskTables {
    /// Opens the tables in a folder of their own. Damaged ones are moved aside, to the same name
    /// with `.damaged` added, and empty ones take their place.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        let path = path.as_ref();
        match Self::recover(path) {
            Err(error) if is_damage(&error) => {
                let aside = path.with_added_extension("damaged");
                tracing::error!(%error, ?aside, "the tables are damaged and were moved aside; every shard will be rebuilt from peers");
                if aside.exists() {
                    fs::remove_dir_all(&aside)?;
                }
                fs::rename(path, aside)?;
                Self::recover(path)
            }
            result => result,
        }
        .map_err(|error| explain(path, &error))
    }

    /// Whether the tables at `path` were found damaged in use, so that opening them again mends it.
    pub fn are_condemned(path: impl AsRef<Path>) -> bool {
        path.as_ref().join(CONDEMNED).exists()
    }

    fn recover(path: &Path) -> fjall::Result<Self> {
        if Self::are_condemned(path) {
            return Err(damage("a row could not be read"));
        }
        let database = Database::builder(path)
            .cache_size(CACHE_BYTES)
            .max_journaling_size(JOURNAL_BYTES)
            .journal_compression(CompressionType::None)
            .worker_threads(1)
            .open()?;
        let keyspaces = Table::ALL.map(|table| database.keyspace(name(table), || options(table)));
        let shared = Arc::new(Shared {
            keyspaces: keyspaces.into_iter().collect::<Result<_, _>>()?,
            database,
            path: path.into(),
            condemned: AtomicBool::new(false),
        });
        let commits = shared.count_commits()?;
        Ok(Self {
            latest: Mutex::new(shared.view()),
            commits: Mutex::new(commits),
            shared,
        })
    }
}

impl Shared {
    fn view(self: &Arc<Self>) -> Arc<View> {
        Arc::new(View {
            snapshot: self.database.snapshot(),
            shared: self.clone(),
        })
    }

    /// The number of the newest commit, if every table has exactly the commits up to it.
    fn count_commits(&self) -> fjall::Result<u64> {
        let stated = |keyspace: &Keyspace| -> fjall::Result<u64> {
            let value = keyspace.get([OWN])?;
            let number = value.and_then(|value| value.first_chunk().copied());
            Ok(number.map_or(0, u64::from_be_bytes))
        };
        let commits = stated(&self.keyspaces[0])?;
        let newest = link(commits);
        let expected = if commits == 0 {
            &[]
        } else {
            slice::from_ref(&newest)
        };
        for keyspace in &self.keyspaces {
            let links = keyspace.range(link(0)..).map(|row| row.key());
            let links: Vec<_> = links.collect::<Result<_, _>>()?;
            let found = links.iter().map(|key| &key[..]);
            if stated(keyspace)? != commits || !found.eq(expected) {
                return Err(damage("commits are missing"));
            }
        }
        Ok(commits)
    }

    /// Explains a failure, and condemns the tables if damage is its cause.
    fn failed(&self, mut error: fjall::Error) -> io::Error {
        if matches!(error, fjall::Error::Poisoned) {
            // A compaction failed, and `fjall` does not say why. Damage would be met again.
            let mut rows = self.keyspaces.iter().flat_map(Keyspace::iter);
            error = rows.find_map(|row| row.key().err()).unwrap_or(error);
        }
        if is_damage(&error) {
            // If this fails too, the damage is met again after the restart.
            let _ = fs::write(self.path.join(CONDEMNED), b"");
            self.condemned.store(true, Relaxed);
        }
        explain(&self.path, &error)
    }

    fn check(&self) -> io::Result<()> {
        if self.condemned.load(Relaxed) {
            return Err(explain(&self.path, &damage("a row could not be read")));
        }
        Ok(())
    }
}

impl Tables for DiskTables {
    fn snapshot(&self) -> Arc<dyn Snapshot> {
        self.latest.lock().clone()
    }

    fn commit(&self, batch: &Batch) -> io::Result<()> {
        let shared = &self.shared;
        shared.check()?;
        let mut commits = self.commits.lock();
        let mut writes = shared
            .database
            .batch()
            .durability(Some(PersistMode::SyncData));
        for (table, key, value) in batch.changes() {
            let keyspace = &shared.keyspaces[table as usize];
            match value {
                Some(value) => writes.insert(keyspace, key, value),
                None => writes.remove(keyspace, key),
            }
        }
        let number = *commits + 1;
        for keyspace in &shared.keyspaces {
            writes.insert(keyspace, [OWN], number.to_be_bytes());
            writes.remove(keyspace, link(number - 1));
            writes.insert(keyspace, link(number), []);
        }
        writes.commit().map_err(|error| shared.failed(error))?;
        *commits = number;
        let view = shared.view();
        *self.latest.lock() = view;
        Ok(())
    }
}

impl Snapshot for View {
    fn get(&self, table: Table, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        let value = self
            .snapshot
            .get(&self.shared.keyspaces[table as usize], key);
        let value = value.map_err(|error| self.shared.failed(error))?;
        Ok(value.map(|value| value.to_vec()))
    }

    fn scan(&self, table: Table, from: &[u8], to: &[u8], visit: Visit) -> io::Result<()> {
        self.shared.check()?;
        let keyspace = &self.shared.keyspaces[table as usize];
        for row in self.snapshot.range(keyspace, from..to) {
            let (key, value) = row
                .into_inner()
                .map_err(|error| self.shared.failed(error))?;
            if visit(&key, &value).is_break() {
                break;
            }
        }
        Ok(())
    }
}

fn link(commit: u64) -> [u8; 9] {
    let mut key = [OWN; 9];
    key[1..].copy_from_slice(&commit.to_be_bytes());
    key
}

fn name(table: Table) -> &'static str {
    match table {
        Table::Groups => "groups",
        Table::Pages => "pages",
        Table::Verdicts => "verdicts",
        Table::Blocks => "blocks",
    }
}

fn options(table: Table) -> KeyspaceCreateOptions {
    // A table that is only ever scanned has no use for filters.
    let filter = match table {
        Table::Blocks | Table::Verdicts => FilterPolicyEntry::None,
        _ => FilterPolicyEntry::Bloom(BloomConstructionPolicy::BitsPerKey(10.0)),
    };
    KeyspaceCreateOptions::default()
        .max_memtable_size(MEMTABLE_BYTES)
        .filter_policy(FilterPolicy::all(filter))
        // Whole filters and indexes of large files would push each other out of the cache.
        .filter_block_partitioning_policy(PartitioningPolicy::new([false, true]))
        .index_block_partitioning_policy(PartitioningPolicy::new([false, true]))
        .data_block_compression_policy(CompressionPolicy::all(CompressionType::None))
}

fn damage(what: &str) -> fjall::Error {
    io::Error::new(ErrorKind::InvalidData, what).into()
}

fn is_damage(error: &fjall::Error) -> bool {
    use fjall::{Error, LsmError};
    match error {
        // With its version file gone, `fjall` tries to make a new database over the old.
        Error::Io(error) | Error::Storage(LsmError::Io(error)) => matches!(
            error.kind(),
            ErrorKind::InvalidData
                | ErrorKind::UnexpectedEof
                | ErrorKind::NotFound
                | ErrorKind::AlreadyExists
        ),
        Error::Locked | Error::Poisoned | Error::InvalidVersion(Some(_)) => false,
        _ => true,
    }
}

fn explain(path: &Path, error: &fjall::Error) -> io::Error {
    let advice = match error {
        fjall::Error::Locked => "are in use by another process; stop it, or use another folder",
        _ if is_damage(error) => "are damaged, and will be rebuilt from the node's peers",
        _ => "cannot be used; check the disk and its free space, and start the node again",
    };
    io::Error::other(format!(
        "the tables in {} {advice} ({error})",
        path.display()
    ))
}
