//! One group's search index, in a SQLite file of its own.
//!
//! It holds the folded words of posts, and an FTS5 table of their [trigrams](terms). Trigrams find any part of a
//! word in any script. All of it can be fetched again, so a file that fails is [discarded](discard).
//!
//! SQLite and FTS5 overwrite what is deleted, and the [journal] is wiped after the commit. Older SQLite, such as
//! 3.40, leaves copies of the rows that it moves, which a test would find.
//!
//! Entries may be applied in any order and more than once, since the index is filled backwards while it
//! follows new entries. See `journal/search-index.md`.

mod finding;
mod posts;
mod terms;

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::Path;

use hearth_core::{Place, Seq};
use rusqlite::Connection;

pub(crate) use self::finding::{Filter, Hit};
pub(crate) use self::posts::{Lack, Lacking};
use super::journal::{self, Journal};
use super::{damaged, execute};
use crate::Error;
use crate::folder::private;

/// A file of another format is discarded. Raise this when the tables, the terms or the folding change.
/// One of format 1 may hold uncached texts.
const FORMAT: u32 = 2;
const SETTINGS: &str = "
    PRAGMA locking_mode = EXCLUSIVE;
    PRAGMA journal_mode = PERSIST;
    PRAGMA synchronous = FULL;
    PRAGMA secure_delete = ON;
    PRAGMA temp_store = MEMORY;
    PRAGMA cache_size = -2048;
";

/// How much of the group's log the index covers.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Extent {
    pub(crate) epoch: u32,
    /// Every entry from `first` to `last` is applied.
    pub(crate) first: Seq,
    pub(crate) last: Seq,
    /// The texts of the posts from this entry on are wanted, and those posts began at `since_ms`.
    pub(crate) filled: Seq,
    pub(crate) since_ms: u64,
    /// How many posts have their words here.
    pub(crate) texts: u64,
    /// About when it was last searched.
    pub(crate) used_ms: u64,
}

pub(crate) struct Index {
    db: Connection,
    /// It stays open, since closing any descriptor of the file would release SQLite's lock.
    file: File,
    journal: Journal,
    pub(crate) extent: Extent,
}

impl Index {
    /// Makes an index that covers nothing, and goes on from the entry at `head`.
    pub(crate) fn create(path: &Path, head: Place, now_ms: u64) -> Result<Self, Error> {
        discard(path)?;
        let (db, file) = connect(path)?;
        let extent = Extent {
            epoch: head.epoch,
            first: head.seq + 1,
            last: head.seq,
            filled: head.seq + 1,
            since_ms: now_ms,
            texts: 0,
            used_ms: now_ms,
        };
        let mut index = Self::with(path, db, file, extent);
        index.change(|it| {
            it.db.execute_batch(include_str!("schema.sql"))?;
            Ok(it.db.pragma_update(None, "user_version", FORMAT)?)
        })?;
        Ok(index)
    }

    /// Opens the index that an earlier run left.
    pub(crate) fn open(path: &Path) -> Result<Self, Error> {
        let (db, file) = connect(path)?;
        if db.pragma_query_value(None, "user_version", |row| row.get::<_, u32>(0))? != FORMAT {
            return Err(damaged("the search index has another format"));
        }
        let extent = db.query_row("SELECT * FROM extent", [], |row| {
            Ok(Extent {
                epoch: row.get("epoch")?,
                first: row.get("first")?,
                last: row.get("last")?,
                filled: row.get("filled")?,
                since_ms: row.get("since_ms")?,
                texts: row.get("texts")?,
                used_ms: row.get("used_ms")?,
            })
        })?;
        let mut index = Self::with(path, db, file, extent);
        // That run may have ended between an erasure and its wipe.
        index.journal.tend()?;
        Ok(index)
    }

    fn with(path: &Path, db: Connection, file: File, extent: Extent) -> Self {
        Self {
            db,
            file,
            journal: Journal::of(path),
            extent,
        }
    }

    /// Runs `change` in one transaction, with the extent that it leaves. After a failure the index must be discarded.
    pub(crate) fn change(
        &mut self,
        change: impl FnOnce(&mut Self) -> Result<(), Error>,
    ) -> Result<(), Error> {
        self.db.execute_batch("BEGIN")?;
        change(self)?;
        let it = self.extent;
        let row = (
            it.epoch,
            it.first,
            it.last,
            it.filled,
            it.since_ms,
            it.texts,
            it.used_ms,
        );
        execute(
            &self.db,
            "REPLACE INTO extent VALUES (1, ?, ?, ?, ?, ?, ?, ?)",
            row,
        )?;
        self.db.execute_batch("COMMIT")?;
        Ok(self.journal.tend()?)
    }

    /// The length of its file.
    pub(crate) fn size_bytes(&self) -> Result<u64, Error> {
        Ok(self.file.metadata()?.len())
    }
}

/// Overwrites and removes an index's files, if it has any. The index must be closed.
pub(crate) fn discard(path: &Path) -> io::Result<()> {
    // The database goes last, so that a start after a crash finds it, and discards both again.
    let paths = [journal::path_of(path), path.into()];
    for path in paths.iter().rev() {
        match File::options().read(true).write(true).open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            opened => opened.and_then(|it| journal::wipe(&it, it.metadata()?.len()))?,
        }
    }
    paths
        .iter()
        .filter(|it| it.exists())
        .try_for_each(fs::remove_file)
}

fn connect(path: &Path) -> Result<(Connection, File), Error> {
    let file = private().read(true).open(path)?;
    let db = Connection::open(path)?;
    db.execute_batch(SETTINGS)?;
    Ok((db, file))
}

#[cfg(test)]
mod tests;
