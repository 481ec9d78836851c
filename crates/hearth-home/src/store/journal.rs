//! SQLite's rollback journal, which holds the old bytes of every page that a transaction changes.
//!
//! Left to itself, SQLite truncates or deletes that file after each commit. The file system then
//! takes the blocks back with the text still in them, where nothing can reach it. So the journal is
//! kept, and is overwritten in place after any commit that erased something. Keeping its blocks also
//! lets a transaction run on a full disk.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rusqlite::Connection;

use super::execute;
use crate::Error;
use crate::folder::private;

/// Run at every start. The table is never on disk, and is undone with its transaction.
pub(super) const WATCH: &str = "CREATE TEMP TABLE erasing (now PRIMARY KEY, bytes) WITHOUT ROWID;";
/// The most room that is kept: enough to erase the largest view.
const ROOM_BYTES: u64 = 16 << 20;
const PAGE_BYTES: usize = 4096;
const ROOM_STEP_BYTES: u64 = 1 << 20;
const CHUNK_BYTES: usize = 64 << 10;
static ZEROS: [u8; CHUNK_BYTES] = [0; CHUNK_BYTES];

/// Has the journal wiped once this transaction is committed, and before anyone is told that it is.
pub(crate) fn wipe_after_commit(db: &Connection) -> Result<(), Error> {
    execute(db, "INSERT OR IGNORE INTO erasing VALUES (1, 0)", []).map(drop)
}

/// The same, for a transaction that would erase `size` bytes more. Returns whether half of the room
/// that is kept holds all that it erases.
pub(super) fn has_room_to_erase(db: &Connection, size: usize) -> Result<bool, Error> {
    let sql = "INSERT INTO erasing VALUES (1, ?1)
               ON CONFLICT DO UPDATE SET bytes = bytes + ?1 RETURNING bytes <= ?2";
    let params = (size + PAGE_BYTES, ROOM_BYTES / 2);
    Ok((db.prepare_cached(sql)?).query_row(params, |row| row.get(0))?)
}

/// Whether this transaction asked for that.
pub(super) fn take_request(db: &Connection) -> Result<bool, Error> {
    Ok(execute(db, "DELETE FROM erasing WHERE now", [])? > 0)
}

/// Where SQLite keeps a database's journal.
pub(super) fn path_of(database: &Path) -> PathBuf {
    let mut path = database.as_os_str().to_owned();
    path.push("-journal");
    path.into()
}

pub(super) struct Journal {
    database: PathBuf,
    path: PathBuf,
    /// It stays open, so that a wipe needs no free descriptor.
    file: Option<File>,
    /// Whether it may hold something that was erased.
    pub(super) is_tainted: bool,
}

impl Journal {
    /// A crash may have come between a commit and its wipe, so it begins tainted.
    pub(super) fn of(database: &Path) -> Self {
        Self {
            database: database.into(),
            path: path_of(database),
            file: None,
            is_tainted: true,
        }
    }

    /// Wipes it if it is tainted, and lengthens it as the database grows. Call it only after a
    /// transaction that ended well, since the journal is all that can undo one that did not.
    #[expect(
        clippy::indexing_slicing,
        reason = "no chunk is longer than the buffers"
    )]
    pub(super) fn tend(&mut self) -> io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(private().read(true).open(&self.path)?),
        };
        let length = file.metadata()?.len();
        if self.is_tainted {
            wipe(file, length)?;
            self.is_tainted = false;
            if length > ROOM_BYTES {
                file.set_len(ROOM_BYTES)?;
            }
        }
        // No transaction changes more pages than there are. On a full disk it keeps the room it has.
        let room = fs::metadata(&self.database)?.len();
        let room = room.next_multiple_of(ROOM_STEP_BYTES).min(ROOM_BYTES);
        let mut missing = (length..room).step_by(CHUNK_BYTES);
        let _ = missing.try_for_each(|at| file.write_all_at(&ZEROS[..chunk(at, room)], at));
        Ok(())
    }
}

#[expect(
    clippy::indexing_slicing,
    reason = "no chunk is longer than the buffers"
)]
pub(super) fn wipe(file: &File, length: u64) -> io::Result<()> {
    let mut buffer = vec![0; CHUNK_BYTES];
    for at in (0..length).step_by(CHUNK_BYTES) {
        let (found, zeros) = (
            &mut buffer[..chunk(at, length)],
            &ZEROS[..chunk(at, length)],
        );
        file.read_exact_at(found, at)?;
        if found != zeros {
            file.write_all_at(zeros, at)?;
        }
    }
    file.sync_data()
}

fn chunk(at: u64, end: u64) -> usize {
    (end - at).min(CHUNK_BYTES as u64) as usize
}
