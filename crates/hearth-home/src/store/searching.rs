//! Searching a member's own records. SQLite folds only ASCII, so it just hands them over in order.

use hearth_core::{Did, EditId, GroupId};
use rusqlite::Connection;

use super::{directives, edits, records, recovered};
use crate::Error;

/// Run at every start. The count is never on disk.
pub(super) const WATCH: &str = "
    CREATE TEMP TABLE searchable (version INTEGER);
    INSERT INTO searchable VALUES (0);
    CREATE TEMP TRIGGER pinned AFTER INSERT ON edits WHEN new.post NOT NULL
        BEGIN UPDATE searchable SET version = version + 1; END;
    CREATE TEMP TRIGGER recorded AFTER INSERT ON records
        BEGIN UPDATE searchable SET version = version + 1; END;
    CREATE TEMP TRIGGER unrecorded AFTER DELETE ON records
        BEGIN UPDATE searchable SET version = version + 1; END;
";

/// A number that rises whenever a search might find something else.
pub(crate) fn version(db: &Connection) -> Result<u64, Error> {
    let mut statement = db.prepare_cached("SELECT version FROM searchable")?;
    Ok(statement.query_row([], |row| row.get(0))?)
}

/// A member's newest edits whose records `fit`, newest first, after skipping some. Those of
/// [recovered] records come last.
pub(crate) fn with_records(
    db: &Connection,
    author: &Did,
    group: Option<GroupId>,
    mut fit: impl FnMut(&[u8]) -> bool,
    (skip, limit): (u32, usize),
) -> Result<Vec<EditId>, Error> {
    let sql = "SELECT place, substr(bytes, 1, size) FROM edits INDEXED BY edits_by_author
               CROSS JOIN records AS r CROSS JOIN slots USING (slot)
               WHERE author = ?1 AND (?2 IS NULL OR edits.grp = ?2)
               AND r.post = edits.post AND r.owner = ?1 AND r.grp = edits.grp ORDER BY place DESC";
    let mut statement = db.prepare_cached(sql)?;
    let mut rows = statement.query((author.as_str(), group.map(|it| it.0)))?;
    let (mut found, mut skipped, mut last) = (Vec::new(), 0, None);
    while found.len() < limit
        && let Some(row) = rows.next()?
    {
        // An edit comes once with each version of its post, and only its own counts.
        let (place, version): (i64, Vec<u8>) = (row.get(0)?, row.get(1)?);
        if last == Some(place) || !fit(&version) {
            continue;
        }
        last = Some(place);
        for stored in edits::select(db, "WHERE place = ?", [place])? {
            let own = records::own_of(db, &stored)?;
            match own.is_some_and(|own| *own.bytes == version || fit(&own.bytes)) {
                true if skipped < skip => skipped += 1,
                true => found.push(stored.id()),
                false => {}
            }
        }
    }
    if found.len() < limit {
        let mut fitting = Vec::new();
        for it in recovered::all(db, author)?.into_iter().rev() {
            if group.is_none_or(|only| only == it.group)
                && fit(&it.record.bytes)
                && !directives::withhold(db, it.group, &it.record.uri)?
            {
                fitting.push(it.edit);
            }
        }
        let page = fitting.into_iter().skip((skip - skipped) as usize);
        found.extend(page.take(limit - found.len()));
    }
    Ok(found)
}
