//! Copies of the database: making one for a backup, and making a server's own of one.

use std::path::{Path, PathBuf};

use rusqlite::Connection;
use rusqlite::backup::{Backup, StepResult};

use super::{gaps, restored, schema, slots};
use crate::Error;

/// The pages that are copied between two turns of the server's own work.
const STEP_PAGES: i32 = 256;
/// Nobody uses a copy that is unfinished, and a journal would keep what is erased from it.
const SETTINGS: &str =
    "PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA secure_delete = ON;";

/// Other people's texts, which no retraction could reach in a backup, and what has yet to be erased.
const FOREIGN_TEXTS: [&str; 3] = ["views", "parcels", "unwiped"];
/// What a member or the operator can take back, with no trace at the host. A restore would bring it back to life.
/// A view's marks go with it.
const REVOCABLE: &str = "
    DELETE FROM sessions;
    DELETE FROM passkeys;
    DELETE FROM app_tokens;
    DELETE FROM peers WHERE did IS NOT member AND (member, key) NOT IN (SELECT member, key FROM devices);
    UPDATE memberships SET admitted_epoch = NULL, admitted_seq = NULL,
        swept_after = NULL, swept_epoch = NULL, swept_seq = NULL;
";

/// Copies `source` to `path`, and calls `meanwhile` after each step. What that commits reaches the copy too.
pub(super) fn make(
    source: &Connection,
    path: PathBuf,
    mut meanwhile: impl FnMut(),
) -> Result<(), Error> {
    let mut copy = open(&path)?;
    let backup = Backup::new(source, &mut copy)?;
    loop {
        match backup.step(STEP_PAGES)? {
            StepResult::Done => return Ok(()),
            StepResult::More => meanwhile(),
            _ => return Err(Error::Storage("the database is locked".into())),
        }
    }
}

/// Erases from the copy at `path` all that a backup must not hold. Says how many of its members are
/// [behind](restored::count_behind).
pub(crate) fn strip(path: &Path) -> Result<u64, Error> {
    let db = open(path)?;
    db.execute_batch("BEGIN")?;
    for table in FOREIGN_TEXTS {
        slots::vacate(
            &db,
            &format!("DELETE FROM {table} RETURNING slot, size"),
            [],
        )?;
    }
    db.execute_batch(REVOCABLE)?;
    db.execute_batch("COMMIT")?;
    restored::count_behind(&db)
}

/// Readies a backup's copy for a server, and says how many members it has. Unless it is `trusted`, their texts
/// are [held back](restored).
pub(crate) fn adopt(path: &Path, is_trusted: bool) -> Result<u64, Error> {
    let mut db = open(path)?;
    let format = schema::format_of(&db)?;
    schema::upgrade(&mut db, format)?;
    restored::mark_all(&db)?;
    gaps::open_all(&db)?;
    if is_trusted {
        restored::trust_all(&db)?;
    }
    Ok(db.query_row("SELECT count(*) FROM members", [], |row| row.get(0))?)
}

fn open(path: &Path) -> Result<Connection, Error> {
    let db = Connection::open(path)?;
    db.execute_batch(SETTINGS)?;
    Ok(db)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::rows;

    fn empty() -> Connection {
        let mut db = Connection::open_in_memory().unwrap();
        schema::upgrade(&mut db, 0).unwrap();
        db
    }

    #[test]
    fn of_all_that_may_hold_a_text_only_the_members_records_stay_in_a_backup() {
        let sql = "SELECT t.name FROM sqlite_schema AS t, pragma_table_info(t.name) AS c
                   WHERE t.type = 'table' AND c.name = 'slot' AND t.name NOT IN ('slots', 'free_slots') ORDER BY 1";
        let mut found: Vec<String> = rows(&empty(), sql, [], |row| Ok(row.get(0)?)).unwrap();
        found.retain(|it| !FOREIGN_TEXTS.contains(&&**it));
        assert_eq!(found, ["records"]);
    }

    #[test]
    fn a_copy_has_what_was_written_and_lacks_what_was_undone_while_it_was_made() {
        let folder = tempfile::tempdir().unwrap();
        let (db, path) = (
            Connection::open(folder.path().join("db")).unwrap(),
            folder.path().join("copy"),
        );
        let fill = "CREATE TABLE counts (n); INSERT INTO counts VALUES (0);
                    CREATE TABLE bulk AS SELECT zeroblob(8 << 20);";
        db.execute_batch(fill).unwrap();
        let mut turns = 0;
        let write = || {
            let sql = "UPDATE counts SET n = n + 1; BEGIN; UPDATE counts SET n = -1; ROLLBACK;";
            db.execute_batch(sql).unwrap();
            turns += 1;
            assert!(turns < 100, "it begins again and again");
        };
        make(&db, path.clone(), write).unwrap();
        let count = |row: &rusqlite::Row| row.get::<_, u32>(0);
        let copied = open(&path)
            .unwrap()
            .query_row("SELECT n FROM counts", [], count);
        assert!(turns > 1 && copied == Ok(turns));
    }
}
