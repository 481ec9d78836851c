//! Who could read each group, and the bodies that are withheld until nobody else can.
//!
//! A host that has lost a ban, or the edit that made a group private, would show a returning post to
//! people who never had it. So this server keeps the [closings](Closing) that it hears of. In a new
//! epoch, each version of a post in a private group is withheld until those before it are back.

use std::collections::HashMap;

use hearth_core::rules::Closing;
use hearth_core::wire::call::{BodyRef, Readers};
use hearth_core::{Did, EditId, GroupId, Seq};
use rusqlite::Connection;

use super::edits::{self, Stored};
use super::{execute, rows};
use crate::Error;

/// The closings that are kept of one group in one epoch.
const CLOSINGS: usize = 1000;
/// The number of a post that had none: it comes after every closing.
const LAST: Seq = i64::MAX as Seq;

/// How this server heard who can read a group.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Source {
    /// A view showed it, which may have skipped entries.
    View,
    /// It came with a verdict.
    Verdict,
    /// The host was asked, and listed as many closings as it will.
    Call,
}

/// Takes in who could read a group.
pub(crate) fn learn(
    db: &Connection,
    (group, epoch): (GroupId, u32),
    readers: &Readers,
    source: Source,
) -> Result<(), Error> {
    let sql = "INSERT INTO readers (grp, epoch, public, seq) VALUES (?, ?, ?3, ?4)
               ON CONFLICT DO UPDATE SET public = ?3, seq = ?4 WHERE seq < ?4";
    execute(db, sql, (group.0, epoch, readers.public, readers.seq))?;
    let listed = listed(db, group, epoch)?;
    let mut gap = source != Source::View && readers.before > listed;
    let is_due = gap && source == Source::Verdict;
    let new: Vec<_> = readers
        .closings
        .iter()
        .filter(|it| it.seq > listed)
        .collect();
    for Closing { id, seq } in &new {
        let sql = "INSERT INTO closings VALUES (?, ?, ?, ?, ?5)
                   ON CONFLICT DO UPDATE SET gap = ?5 WHERE ?";
        let gap = std::mem::take(&mut gap);
        execute(
            db,
            sql,
            (group.0, epoch, seq, id.0, gap, source != Source::View),
        )?;
    }
    if source == Source::Call || source == Source::Verdict && !new.is_empty() {
        let last = new.last().filter(|_| !is_due).map_or(listed, |it| it.seq);
        let sql = "UPDATE readers SET listed = ?, due = ? WHERE grp = ? AND epoch = ?";
        execute(db, sql, (last, is_due, group.0, epoch))?;
    }
    if source == Source::Call {
        // The closings that only another server knew are now known here.
        let sql = "DELETE FROM withheld WHERE epoch = 0 AND grp = ? AND released";
        execute(db, sql, [group.0])?;
    }
    if !new.is_empty() {
        trim(db, group, epoch)?;
    }
    Ok(())
}

fn trim(db: &Connection, group: GroupId, epoch: u32) -> Result<(), Error> {
    let sql =
        "SELECT seq FROM closings WHERE grp = ? AND epoch = ? ORDER BY seq DESC LIMIT 2 OFFSET ?";
    let oldest: Vec<Seq> = rows(db, sql, (group.0, epoch, CLOSINGS - 1), |row| {
        Ok(row.get(0)?)
    })?;
    if let [kept, _] = oldest[..] {
        let of = (group.0, epoch, kept);
        execute(
            db,
            "DELETE FROM closings WHERE grp = ? AND epoch = ? AND seq < ?",
            of,
        )?;
        execute(
            db,
            "UPDATE closings SET gap = 1 WHERE grp = ? AND epoch = ? AND seq = ?",
            of,
        )?;
    }
    Ok(())
}

/// The entry up to which the host has listed a group's closings.
pub(crate) fn listed(db: &Connection, group: GroupId, epoch: u32) -> Result<Seq, Error> {
    let sql = "SELECT listed FROM readers WHERE grp = ? AND epoch = ?";
    let found = rows(db, sql, (group.0, epoch), |row| Ok(row.get(0)?))?;
    Ok(found.into_iter().next().unwrap_or(0))
}

/// The host will list no more of a group's closings.
pub(crate) fn give_up(db: &Connection, group: GroupId) -> Result<(), Error> {
    execute(
        db,
        "UPDATE readers SET due = 0 WHERE grp = ? AND due",
        [group.0],
    )
    .map(drop)
}

/// Whether a group is private, by the last that was heard of it.
pub(crate) fn is_private(db: &Connection, group: GroupId) -> Result<bool, Error> {
    let sql = "SELECT NOT public FROM readers WHERE grp = ? ORDER BY epoch DESC LIMIT 1";
    Ok(rows(db, sql, [group.0], |row| Ok(row.get::<_, bool>(0)?))? == [true])
}

/// `epoch` has ended, so withholds all that was written to groups which were private in it. What was
/// released after an earlier loss is withheld again, since its closings may be gone too.
pub(crate) fn withhold_all(db: &Connection, epoch: u32) -> Result<(), Error> {
    execute(db, "UPDATE withheld SET released = 0", [])?;
    execute(db, "UPDATE readers SET due = 0", [])?;
    let sql = "INSERT OR IGNORE INTO withheld (id, epoch, seq, author, grp, post)
               SELECT id, ?1, coalesce(seq, ?2), author, grp, post FROM edits
               WHERE post IS NOT NULL AND NOT withdraws
               AND grp IN (SELECT grp FROM readers WHERE epoch = ?1 AND NOT public)";
    execute(db, sql, (epoch, LAST)).map(drop)
}

/// Withholds a body whose closings only another server knows, unless its edit is found to have
/// survived as `seq`: from `now` on, or else from the next loss.
pub(crate) fn withhold(
    db: &Connection,
    stored: &Stored,
    seq: Option<Seq>,
    now: bool,
) -> Result<(), Error> {
    let Some(uri) = stored
        .uri()
        .filter(|_| stored.edit.action.content().is_some())
    else {
        return Ok(());
    };
    let sql = "INSERT OR IGNORE INTO withheld VALUES (?, 0, ?, ?, ?, ?, ?)";
    let (author, seq) = (stored.author.as_str(), seq.unwrap_or(0));
    execute(
        db,
        sql,
        (stored.id().0, seq, author, stored.group.0, uri.post.0, !now),
    )
    .map(drop)
}

/// The closings before an edit have become known, so it no longer has to survive a loss.
pub(crate) fn trust(db: &Connection, id: EditId) -> Result<(), Error> {
    let sql = "DELETE FROM withheld WHERE id = ? AND epoch = 0 AND released";
    execute(db, sql, [id.0]).map(drop)
}

/// Whether a record or a part may be given to nobody. Only a post's record names its parts, so those
/// are safe while that is withheld.
pub(crate) fn is_withheld(db: &Connection, at: &BodyRef) -> Result<bool, Error> {
    let sql = "WHERE id IN (SELECT id FROM withheld WHERE post = ? AND NOT released)";
    let pins = |it: &Stored| it.edit.action.content().is_some_and(|it| it.cid == at.cid);
    Ok(edits::select(db, sql, [at.uri.post.0])?.iter().any(pins))
}

/// What one member's withheld bodies in one group wait for, from the loss of one epoch.
pub(crate) struct Awaited {
    epoch: u32,
    /// Oldest first, each with whether it must have its old number. One before a gap must: it then
    /// survived, and so did all before it.
    edits: Vec<(Closing, bool)>,
}

/// All that they wait for.
pub(crate) fn awaited(
    db: &Connection,
    group: GroupId,
    author: &Did,
) -> Result<Vec<Awaited>, Error> {
    let of = (author.as_str(), group.0);
    let read = |row: &rusqlite::Row| {
        let (id, seq) = (EditId(row.get(0)?), row.get(1)?);
        Ok((Closing { id, seq }, row.get(2)?))
    };
    let sql = "SELECT DISTINCT epoch FROM withheld WHERE author = ? AND grp = ? AND NOT released";
    let of_epoch = |epoch: u32| {
        let own = "SELECT id, seq, 1 FROM withheld
                   WHERE author = ? AND grp = ? AND NOT released AND epoch = 0 AND seq > 0";
        let closings = "SELECT id, seq, gap FROM closings WHERE grp = ? AND epoch = ? ORDER BY seq";
        let edits = match epoch {
            0 => rows(db, own, of, read)?,
            _ => rows(db, closings, (group.0, epoch), read)?,
        };
        Ok(Awaited { epoch, edits })
    };
    let epochs = rows(db, sql, of, |row| Ok(row.get(0)?))?;
    epochs.into_iter().map(of_epoch).collect()
}

impl Awaited {
    pub(crate) fn ids(&self) -> impl Iterator<Item = EditId> {
        self.edits.iter().map(|(closing, _)| closing.id)
    }

    /// Releases what can be shown, given the numbers that those edits have now. Returns the edits
    /// that some body still waits for.
    pub(crate) fn release(
        &self,
        db: &Connection,
        (group, author): (GroupId, Did),
        saved: &HashMap<EditId, Seq>,
    ) -> Result<Vec<EditId>, Error> {
        let is_back = |&(Closing { id, seq }, survives): &(Closing, bool)| {
            saved.get(&id).is_some_and(|now| !survives || *now == seq)
        };
        let mut missing = self.edits.iter().filter(|it| !is_back(it)).map(|it| it.0);
        if self.epoch == 0 {
            let sql = "UPDATE withheld SET released = 1 WHERE id = ? AND epoch = 0";
            for (Closing { id, .. }, _) in self.edits.iter().filter(|it| is_back(it)) {
                execute(db, sql, [id.0])?;
            }
            return Ok(Vec::new());
        }
        let first = missing.next();
        let held = "author = ? AND grp = ? AND epoch = ? AND NOT released";
        let (author, until) = (author.as_str(), first.map_or(LAST, |it| it.seq));
        let sql = format!("UPDATE withheld SET released = 1 WHERE {held} AND seq <= ?");
        execute(db, &sql, (author, group.0, self.epoch, until))?;
        let mut left = db.prepare_cached(&format!("SELECT 1 FROM withheld WHERE {held}"))?;
        let waits = left.exists((author, group.0, self.epoch))?;
        Ok(Vec::from_iter(first.filter(|_| waits).map(|it| it.id)))
    }
}
