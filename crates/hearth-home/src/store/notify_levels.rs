//! What each member wants to be told of in each channel, on this device.

use std::collections::HashMap;

use hearth_core::{Did, EditId, GroupId};
use rusqlite::Connection;

use super::{execute, rows};
use crate::Error;
use crate::api::NotifyLevel;

/// The levels that are not the default. A channel goes by its id, since a restore may give its number to another.
pub(crate) type Levels = HashMap<(GroupId, EditId), NotifyLevel>;

pub(crate) fn of(db: &Connection, member: &Did) -> Result<Levels, Error> {
    let sql = "SELECT grp, channel, is_muted FROM notify_levels WHERE member = ?";
    let all = rows(db, sql, [member.as_str()], |row| {
        let level = match row.get(2)? {
            true => NotifyLevel::Muted,
            false => NotifyLevel::All,
        };
        Ok(((GroupId(row.get(0)?), EditId(row.get(1)?)), level))
    });
    all.map(Levels::from_iter)
}

pub(crate) fn set(
    db: &Connection,
    member: &Did,
    (group, channel): (GroupId, EditId),
    level: NotifyLevel,
) -> Result<(), Error> {
    let member = member.as_str();
    let done = match level {
        NotifyLevel::Mentions => {
            let sql = "DELETE FROM notify_levels WHERE (member, grp, channel) = (?, ?, ?)";
            execute(db, sql, (member, group.0, channel.0))
        }
        _ => {
            let row = (member, group.0, channel.0, level == NotifyLevel::Muted);
            execute(db, "REPLACE INTO notify_levels VALUES (?, ?, ?, ?)", row)
        }
    };
    done.map(drop)
}
