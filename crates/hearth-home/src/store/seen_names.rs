//! The names of private channels and roles, which say who is to read. They outlast a host that loses them.

use hearth_core::page::{Core, Version};
use hearth_core::{EditId, GroupId, Seq};
use rusqlite::Connection;

use super::{execute, rows};
use crate::Error;

/// What a private channel or a role was called in one epoch.
#[derive(Clone)]
pub(crate) struct SeenName {
    /// The edit that created it.
    pub(crate) id: EditId,
    pub(crate) is_role: bool,
    pub(crate) name: String,
    pub(crate) version: Version,
    pub(crate) epoch: u32,
}

impl SeenName {
    /// Those that a core of this epoch has.
    pub(crate) fn all_in(core: &Core, epoch: u32) -> Vec<Self> {
        let private = core.channels.iter().filter(|it| it.private.is_some());
        let channels = private.map(|it| (it.id, false, &it.name, it.version));
        let roles = (core.roles.iter()).map(|it| (it.id, true, &it.spec.name, it.version));
        let seen = |(id, is_role, name, version): (_, _, &String, _)| Self {
            id,
            is_role,
            name: name.clone(),
            version,
            epoch,
        };
        channels.chain(roles).map(seen).collect()
    }
}

/// Takes in the names that a view shows, which has just applied the entries after `applied_after`.
///
/// One from an earlier epoch gives way only to itself, or to one that was given later both by its date and in the log.
/// So the name that a loss has brought back does not replace it.
pub(crate) fn put(
    db: &Connection,
    group: GroupId,
    names: &[SeenName],
    applied_after: Seq,
) -> Result<(), Error> {
    let sql = "INSERT INTO seen_names (grp, id, is_role, name, version, epoch, seq)
               VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7)
               ON CONFLICT DO UPDATE SET name = ?4, version = ?5, epoch = ?6, seq = ?7
               WHERE (version, epoch) != (?5, ?6)
               AND (?6 <= epoch OR ?5 = version OR ?5 > version AND ?7 > min(seq, ?8))";
    for it in names {
        let Version { id, seq } = it.version;
        let (key, name) = ((group.0, it.id.0), &it.name);
        let row = (
            key.0,
            key.1,
            it.is_role,
            name,
            id.0,
            it.epoch,
            seq,
            applied_after,
        );
        execute(db, sql, row)?;
    }
    Ok(())
}

/// The names of a group that were seen before this epoch, and have not been seen to return or give way.
pub(crate) fn lost(db: &Connection, group: GroupId, epoch: u32) -> Result<Vec<SeenName>, Error> {
    let sql =
        "SELECT id, is_role, name, version, seq, epoch FROM seen_names WHERE grp = ? AND epoch < ?";
    rows(db, sql, (group.0, epoch), |row| {
        Ok(SeenName {
            id: EditId(row.get(0)?),
            is_role: row.get(1)?,
            name: row.get(2)?,
            version: Version {
                id: EditId(row.get(3)?),
                seq: row.get(4)?,
            },
            epoch: row.get(5)?,
        })
    })
}

/// Drops those of the groups that nobody here has to do with.
pub(super) fn drop_orphans(db: &Connection) -> Result<(), Error> {
    let sql = "DELETE FROM seen_names WHERE grp NOT IN (SELECT grp FROM memberships)";
    execute(db, sql, []).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_outlasts_a_loss_until_it_returns_or_a_later_one_is_given() {
        let group = GroupId([1; 20]);
        let seen = |date, seq, epoch| SeenName {
            id: EditId([1; 28]),
            is_role: false,
            name: "team".into(),
            version: Version {
                id: EditId([date; 28]),
                seq,
            },
            epoch,
        };
        // The name was given on the date 5, by the entry 50. Then the view of the next epoch shows:
        for (date, seq, applied_after, is_lost) in [
            (2, 20, 30, true),
            // A survivor that a fast clock has dated.
            (6, 20, 30, true),
            // An earlier renaming that has returned first.
            (4, 60, 59, true),
            (5, 31, 40, false),
            (6, 31, 30, false),
            (6, 60, 70, false),
        ] {
            let mut db = Connection::open_in_memory().unwrap();
            crate::store::schema::upgrade(&mut db, 0).unwrap();
            put(&db, group, &[seen(5, 50, 1)], 49).unwrap();
            put(&db, group, &[seen(date, seq, 2)], applied_after).unwrap();
            let found = lost(&db, group, 2).unwrap();
            assert_eq!(found.len(), usize::from(is_lost), "{date} at {seq}");
        }
    }
}
