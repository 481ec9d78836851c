//! The room that each member who signed up has on this server.
//!
//! It holds their edits and records, which triggers count, and a view of each group that they follow.
//! Others decide how large a view grows, so it counts as a full one from the start. They also decide which private
//! logs a group has, so those never count against what the member may write.

use std::collections::HashSet;

use hearth_client::home::Room as ViewRoom;
use hearth_core::{Action, Class, Did, GroupId};
use rusqlite::Connection;

use super::edits::{self, Stored};
use super::prepared::Prepared;
use super::{forgotten, members, rows};
use crate::Error;

/// What a view counts as: its texts, and as much again for its pages.
const VIEW_BYTES: u64 = 2 * ViewRoom::HOME.body_bytes as u64;
/// How many revocations need no room. Each group counts apart.
const REVOCATIONS: usize = 4096;

pub(crate) struct Room {
    pub(crate) limit: u64,
    /// The bytes of their edits and records.
    stored: u64,
    /// How many of the groups that they follow count.
    views: u64,
    /// The groups that the operator has named, and which cost nothing.
    pub(crate) free: HashSet<GroupId>,
}

impl Room {
    pub(crate) fn used(&self) -> u64 {
        self.stored + self.views * VIEW_BYTES
    }

    /// Whether one more group would fit.
    pub(crate) fn takes_a_view(&self) -> bool {
        self.used() + VIEW_BYTES <= self.limit
    }

    /// How many private logs they may read in the groups that count.
    pub(crate) fn most_private_views(&self) -> usize {
        (self.limit / VIEW_BYTES) as usize
    }

    /// How many views fit beside their edits and records.
    pub(crate) fn most_views(&self) -> usize {
        (self.limit.saturating_sub(self.stored) / VIEW_BYTES) as usize
    }
}

/// A member's room, unless they have no limit.
pub(crate) fn of(db: &Connection, member: &Did) -> Result<Option<Room>, Error> {
    let sql = "SELECT iif(removed, 0, disk_bytes), bytes
               FROM sign_ups JOIN sign_up_terms USING (grp) WHERE member = ?";
    let followed = r#"SELECT grp FROM memberships WHERE member = ?
                      AND grp NOT IN (SELECT grp FROM sign_up_terms)
                      AND (NOT forgotten OR standing IN ('"active"', '"requested"'))"#;
    let mut found = rows(db, sql, [member.as_str()], |row| {
        let named = |row: &rusqlite::Row| Ok(GroupId(row.get(0)?));
        let logs = rows(db, followed, [member.as_str()], named)?;
        Ok(Room {
            limit: row.get(0)?,
            stored: row.get(1)?,
            views: logs.iter().filter(|it| !it.is_channel()).count() as u64,
            free: HashSet::from_iter(rows(db, "SELECT grp FROM sign_up_terms", [], named)?),
        })
    })?;
    Ok(found.pop())
}

/// Refuses what has just been stored of an edit, if it takes its member past their limit. Texts and
/// new groups stop first and withdrawals last, so whoever is full can still moderate, leave and retract.
pub(crate) fn check(db: &Connection, new: &Prepared, is_new_group: bool) -> Result<(), Error> {
    let edit = &new.stored;
    let (member, action) = (&edit.author, &edit.edit.action);
    let Some(mut room) = of(db, member)? else {
        return Ok(());
    };
    let joins = matches!(action, Action::Join { .. } | Action::RequestJoin {});
    if joins {
        // The group counts from now on, and not only once the join is saved.
        forgotten::set(db, edit.group, member, false)?;
        room = of(db, member)?.unwrap_or(room);
    }
    let grows = is_new_group || joins || action.content().is_some();
    let times = match action.class() {
        Class::Withdrawal => 4,
        _ if grows => 1,
        _ => 2,
    };
    let used = if grows { room.used() } else { room.stored };
    match used > room.limit.saturating_mul(times) && !is_owed(db, new)? {
        true => Err(full()),
        false => Ok(()),
    }
}

/// Whether an edit is taken however full the room is: a revocation, or the one retraction that a post needs.
fn is_owed(
    db: &Connection,
    Prepared {
        stored, is_guess, ..
    }: &Prepared,
) -> Result<bool, Error> {
    if stored.revokes().is_some() {
        return Ok(edits::revocations(db, &stored.author)?.len() <= REVOCATIONS);
    }
    let Some(uri) = stored.retracts() else {
        return Ok(false);
    };
    let is_known = edits::exists(db, uri.post)? || !is_guess;
    let is_repeat = |it: &Stored| {
        it.retracts().is_some() && it.stands() && it.key == stored.key && it.id() != stored.id()
    };
    Ok(is_known
        && members::signs_here(db, &stored.author, stored.key)?
        && !edits::of_post(db, &uri)?.iter().any(is_repeat))
}

pub(crate) fn full() -> Error {
    Error::Invalid(
        "you have used all your room on this server; retract some posts with large files, leave and \
         forget a group, or ask whoever runs it for more"
            .into(),
    )
}
