//! Removing a member who signed up.
//!
//! They are shut out at once. Their account is erased when the server next starts, since no task then
//! holds any of it. Their posts stay in their groups.

use hearth_core::{Did, GroupId, PublicKey};
use rusqlite::Connection;

use super::{closings, did, execute, rows, seen_names, slots, views, witnessed};
use crate::Error;

/// The tables with a row for an edit's `id`.
const OF_EDITS: [&str; 4] = ["attested", "guesses", "late_proofs", "uploads"];
/// The tables of a member's own, by the column that names them. Tombstones and retractions are also kept
/// for people who never lived here, and so stay.
const OF_MEMBERS: [(&str, &[&str]); 4] = [
    ("author", &["edits", "offers", "returns", "unreported"]),
    ("did", &["members"]),
    (
        "member",
        &[
            "app_tokens",
            "blocks",
            "catching_up",
            "confirmed_across_gaps",
            "devices",
            "gaps",
            "memberships",
            "notified",
            "notify_levels",
            "passkeys",
            "peers",
            "read_marks",
            "read_replies",
            "restored_posts",
            "sessions",
        ],
    ),
    ("reporter", &["complaints"]),
];

/// Frees a member's place and ends their tokens, peers and sessions. Returns whether they had signed up.
pub(crate) fn begin(db: &Connection, member: &Did) -> Result<bool, Error> {
    let member = [member.as_str()];
    if execute(
        db,
        "UPDATE sign_ups SET removed = 1 WHERE member = ?",
        member,
    )? == 0
    {
        return Ok(false);
    }
    for table in ["app_tokens", "peers", "sessions", "passing_sessions"] {
        execute(db, &format!("DELETE FROM {table} WHERE member = ?"), member)?;
    }
    Ok(true)
}

/// The operator has taken someone in again, as an ordinary member.
pub(super) fn undo(db: &Connection, member: &Did) -> Result<(), Error> {
    let sql = "DELETE FROM sign_ups WHERE member = ? AND removed";
    execute(db, sql, [member.as_str()]).map(drop)
}

/// Has each sign-up that failed or was cut short give back its place and its invite. None may be under way.
pub(crate) fn drop_unfinished(db: &Connection) -> Result<(), Error> {
    let sql = "DELETE FROM sign_ups WHERE NOT removed AND member NOT IN (SELECT did FROM members)";
    execute(db, sql, [])?;
    let sql = "DELETE FROM catching_up WHERE member NOT IN (SELECT did FROM members)";
    execute(db, sql, []).map(drop)
}

/// Erases the accounts that are removed, and returns their device keys. One waits while a group of its
/// own has yet to answer a withdrawal.
pub(crate) fn finish(db: &Connection) -> Result<Vec<PublicKey>, Error> {
    drop_unfinished(db)?;
    let of_cut_pairings = "DELETE FROM peers WHERE member NOT IN (SELECT did FROM members)";
    execute(db, of_cut_pairings, [])?;
    let sql = "SELECT did, device FROM sign_ups CROSS JOIN members ON did = member WHERE removed";
    let removed = rows(db, sql, [], |row| {
        Ok((did(row, "did")?, PublicKey(row.get("device")?)))
    })?;
    let mut devices = Vec::new();
    for (member, device) in removed {
        if !awaits_withdrawal(db, &member)? {
            erase(db, &member)?;
            devices.push(device);
        }
    }
    closings::drop_orphans(db)?;
    seen_names::drop_orphans(db)?;
    Ok(devices)
}

/// Whether a member has a withdrawal pending in any log of a group that knows them.
fn awaits_withdrawal(db: &Connection, member: &Did) -> Result<bool, Error> {
    let logs = |sql| rows(db, sql, [member.as_str()], |row| Ok(GroupId(row.get(0)?)));
    let known = logs("SELECT grp FROM memberships WHERE member = ? AND standing NOT NULL")?;
    let known = known.into_iter().collect();
    let sql = "SELECT DISTINCT grp FROM edits INDEXED BY pending_edits
               WHERE pending AND author = ? AND withdraws";
    Ok(logs(sql)?.iter().any(|it| it.is_covered_by(&known)))
}

fn erase(db: &Connection, member: &Did) -> Result<(), Error> {
    let member = [member.as_str()];
    let sql = "SELECT grp FROM memberships GROUP BY grp HAVING min(member = ?)";
    let theirs_alone = rows(db, sql, member, |row| Ok(GroupId(row.get(0)?)))?;
    slots::erase(
        db,
        "DELETE FROM records WHERE owner = ? RETURNING slot, size",
        member,
    )?;
    // Only their edits show which tombstones are void.
    let sql = "DELETE FROM tombstones WHERE owner = ?1 AND (post, grp) NOT IN (SELECT post, grp FROM retracted WHERE owner = ?1)";
    execute(db, sql, member)?;
    for table in OF_EDITS {
        let sql =
            format!("DELETE FROM {table} WHERE id IN (SELECT id FROM edits WHERE author = ?)");
        execute(db, &sql, member)?;
    }
    for (column, tables) in OF_MEMBERS {
        for table in tables {
            execute(
                db,
                &format!("DELETE FROM {table} WHERE {column} = ?"),
                member,
            )?;
        }
    }
    theirs_alone.into_iter().try_for_each(|group| {
        views::erase(db, group)?;
        witnessed::forget(db, group)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_table_of_a_member_is_left_out() {
        let mut db = Connection::open_in_memory().unwrap();
        crate::store::schema::upgrade(&mut db, 0).unwrap();
        let sql = "SELECT t.name, c.name FROM sqlite_schema AS t, pragma_table_info(t.name) AS c
                   WHERE t.type = 'table' AND t.name != 'sign_ups' AND c.name IN ('author', 'member')";
        let found: Vec<(String, String)> = rows(&db, sql, [], |row| Ok(row.try_into()?)).unwrap();
        assert!(!found.is_empty());
        for (table, column) in found {
            let lists = |(by, tables): &(&str, &[&str])| *by == column && tables.contains(&&*table);
            assert!(OF_MEMBERS.iter().any(lists), "{table}");
        }
    }
}
