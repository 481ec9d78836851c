//! What the web app keeps and looks up: sessions, and a member's edits by the page.

use hearth_core::{Action, Did, EditId, GroupId, Hash, PostUri};
use rusqlite::Connection;

use super::edits::{self, Stored, TOLD_PENDING};
use super::{did, execute, rows};
use crate::Error;

/// Run at every start. These sessions found no room on the disk, so they end when the server stops.
pub(super) const PASSING: &str =
    "CREATE TEMP TABLE passing_sessions (id PRIMARY KEY, key, member, expires_ms) WITHOUT ROWID;";
const TABLES: [&str; 2] = ["sessions", "passing_sessions"];

/// A browser's session.
#[derive(Clone, Copy)]
pub(crate) struct Session {
    /// What the server proves itself with.
    pub(crate) key: Hash,
    pub(crate) member: Did,
    pub(crate) expires_ms: u64,
}

/// Adds a session, and drops those that have ended. A member keeps the 1,000 that were used last.
/// One who has been removed gets none.
#[expect(clippy::indexing_slicing, reason = "there are two tables")]
pub(crate) fn add_session(
    db: &Connection,
    id: Hash,
    new: &Session,
    now_ms: u64,
    is_passing: bool,
) -> Result<(), Error> {
    super::sign_ups::has_signed_up(db, &new.member)?;
    let table = TABLES[usize::from(is_passing)];
    execute(
        db,
        &format!("DELETE FROM {table} WHERE expires_ms <= ?"),
        [now_ms],
    )?;
    let sql = format!(
        "DELETE FROM {table} WHERE id IN
         (SELECT id FROM {table} WHERE member = ? ORDER BY expires_ms DESC LIMIT -1 OFFSET 999)"
    );
    execute(db, &sql, [new.member.as_str()])?;
    let row = (id.0, new.key.0, new.member.as_str(), new.expires_ms);
    execute(db, &format!("INSERT INTO {table} VALUES (?, ?, ?, ?)"), row).map(drop)
}

/// The session with this id, unless it has ended.
pub(crate) fn session(db: &Connection, id: Hash, now_ms: u64) -> Result<Option<Session>, Error> {
    let sql = "SELECT key, member, expires_ms FROM (SELECT * FROM sessions UNION ALL SELECT * FROM passing_sessions)
               WHERE id = ? AND expires_ms > ?";
    let mut found = rows(db, sql, (id.0, now_ms), |row| {
        Ok(Session {
            key: Hash(row.get("key")?),
            member: did(row, "member")?,
            expires_ms: row.get("expires_ms")?,
        })
    })?;
    Ok(found.pop())
}

pub(crate) fn prolong_session(db: &Connection, id: Hash, expires_ms: u64) -> Result<(), Error> {
    let sql = "UPDATE sessions SET expires_ms = ? WHERE id = ?";
    execute(db, sql, (expires_ms, id.0)).map(drop)
}

pub(crate) fn end_session(db: &Connection, id: Hash) -> Result<(), Error> {
    let end = |table| execute(db, &format!("DELETE FROM {table} WHERE id = ?"), [id.0]).map(drop);
    TABLES.into_iter().try_for_each(end)
}

pub(crate) fn end_sessions(db: &Connection, member: &Did) -> Result<(), Error> {
    let end = |table| {
        execute(
            db,
            &format!("DELETE FROM {table} WHERE member = ?"),
            [member.as_str()],
        )
        .map(drop)
    };
    TABLES.into_iter().try_for_each(end)
}

/// A member's newest edits that are pending, or rejected and not dismissed, oldest first.
pub(crate) fn unsaved(
    db: &Connection,
    author: &Did,
    group: Option<GroupId>,
    limit: usize,
) -> Result<Vec<Stored>, Error> {
    let sql = format!(
        "WHERE place IN (SELECT place FROM edits INDEXED BY unsaved_edits
               WHERE author = ? AND seq IS NULL AND NOT dismissed
               AND (pending OR NOT withdraws AND {UNERASED}) AND (?2 IS NULL OR grp = ?2)
               ORDER BY place DESC LIMIT ?) ORDER BY {WRITTEN}, place"
    );
    edits::select(db, &sql, (author.as_str(), group.map(|it| it.0), limit))
}

/// An edit's place in the order of writing. A copy that is rejected too has that of its first sending.
const WRITTEN: &str =
    "coalesce((SELECT min(first.place) FROM edits AS first INDEXED BY resendable_edits
    WHERE first.seq IS NULL AND NOT first.withdraws AND substr(first.id, -8) = edits.nonce
    AND first.author = edits.author AND NOT edits.pending), place)";

/// A retracted post leaves nothing to send again or to dismiss.
const UNERASED: &str = "NOT EXISTS (SELECT 1 FROM retracted AS it
    WHERE (it.post, it.owner, it.grp) = (edits.post, edits.author, edits.grp))";

/// A member's rejected edits that are not dismissed.
fn rejected() -> String {
    format!(
        "INDEXED BY rejected_edits WHERE author = ?1 AND coalesce(reason, refusal) IS NOT NULL
         AND seq IS NULL AND NOT dismissed AND NOT withdraws AND {UNERASED} AND NOT {}",
        super::unmet::doubts!()
    )
}

/// It counts the retractions that were rejected and left their posts up.
pub(crate) fn count_rejected(db: &Connection, author: &Did) -> Result<u64, Error> {
    Ok(edits::disowned_retractions(db, author)?.len() as u64 + count_resendable(db, author)?)
}

fn count_resendable(db: &Connection, author: &Did) -> Result<u64, Error> {
    let mut count = db.prepare_cached(&format!("SELECT count(*) FROM edits {}", rejected()))?;
    Ok(count.query_row([author.as_str()], |row| row.get(0))?)
}

/// A page of a member's rejected retractions, other rejected edits and then pending ones. Each are in
/// the order of writing, so that sending them again from the top keeps it.
pub(crate) fn outbox(
    db: &Connection,
    author: &Did,
    (skip, limit): (u64, usize),
) -> Result<Vec<Stored>, Error> {
    let page = |which: &str, skip: u64, limit: usize| {
        let sql = format!("{which} ORDER BY {WRITTEN}, place LIMIT ?2 OFFSET ?3");
        edits::select(db, &sql, (author.as_str(), limit, skip))
    };
    let disowned = edits::disowned_retractions(db, author)?;
    let past_disowned = skip.saturating_sub(disowned.len() as u64);
    let mut found: Vec<_> = (disowned.into_iter().skip(skip as usize).take(limit)).collect();
    found.extend(page(&rejected(), past_disowned, limit - found.len())?);
    let pending = page(
        &format!("WHERE place IN ({})", edits::TOLD_PENDING),
        past_disowned.saturating_sub(count_resendable(db, author)?),
        limit - found.len(),
    )?;
    Ok([found, pending].concat())
}

/// Whether a post has retractions, and none of them has taken it down or still may.
pub(crate) fn retractions_failed(
    db: &Connection,
    group: GroupId,
    uri: &PostUri,
) -> Result<bool, Error> {
    let mut all = edits::of_post(db, uri)?;
    all.retain(|it| it.group == group && matches!(it.edit.action, Action::Retract { .. }));
    Ok(!all.is_empty() && !all.iter().any(|it| it.stands() || it.took_effect()))
}

/// Those of a member's newest pending edits to a group that are no new post, oldest first.
pub(crate) fn pending_acts(
    db: &Connection,
    author: &Did,
    group: GroupId,
) -> Result<Vec<Stored>, Error> {
    let sql = "WHERE post IS NOT id AND place IN (SELECT place FROM edits INDEXED BY pending_edits
               WHERE pending AND author = ? AND grp = ? ORDER BY place DESC LIMIT 500) ORDER BY place";
    edits::select(db, sql, (author.as_str(), group.0))
}

/// How many of a member's edits in a group are pending, up to `most`.
pub(crate) fn count_pending_in(
    db: &Connection,
    author: &Did,
    group: GroupId,
    most: usize,
) -> Result<usize, Error> {
    let sql = format!(
        "SELECT count(*) FROM (SELECT 1 FROM ({TOLD_PENDING}) CROSS JOIN edits USING (place) WHERE grp = ?2 LIMIT ?3)"
    );
    let mut count = db.prepare_cached(&sql)?;
    Ok(count.query_row((author.as_str(), group.0, most), |row| row.get(0))?)
}

/// Whether an edit is one that the member has dealt with.
pub(crate) fn is_dismissed(db: &Connection, id: EditId) -> Result<bool, Error> {
    let sql = "SELECT 1 FROM edits WHERE id = ? AND dismissed";
    Ok(db.prepare_cached(sql)?.exists([id.0])?)
}

/// Whether an edit is a saved version of a post, and a later one is saved too.
pub(crate) fn is_replaced(db: &Connection, id: EditId) -> Result<bool, Error> {
    let sql = "SELECT 1 FROM edits AS it JOIN edits AS later INDEXED BY edits_by_post USING (post, author, grp)
               WHERE it.id = ? AND later.seq > it.seq AND NOT later.withdraws";
    Ok(db.prepare_cached(sql)?.exists([id.0])?)
}

/// Those of a member's last few edits that are saved in a group, in order.
pub(crate) fn saved_lately(
    db: &Connection,
    author: &Did,
    group: GroupId,
) -> Result<Vec<Stored>, Error> {
    let sql =
        "WHERE place IN (SELECT place FROM edits WHERE author = ? ORDER BY place DESC LIMIT 20)
               AND grp = ? AND seq IS NOT NULL ORDER BY seq";
    edits::select(db, sql, (author.as_str(), group.0))
}

/// A withdrawal is left out: dismissing one of those is a choice about signing it again.
pub(crate) fn dismiss(db: &Connection, author: &Did, id: EditId) -> Result<(), Error> {
    let sql = "UPDATE edits SET dismissed = max(dismissed, 1)
               WHERE id = ? AND author = ? AND seq IS NULL AND NOT pending AND NOT withdraws";
    execute(db, sql, (id.0, author.as_str())).map(drop)
}
