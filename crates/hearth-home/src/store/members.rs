//! The members who live here, and their devices.

use hearth_core::{Did, GroupId, PublicKey, Signature};
use rusqlite::Connection;

use super::edits::{self, Fate, Stored};
use super::{did, execute, rows};
use crate::Error;
use crate::api::KnownDevice;

/// A member, without their secrets.
#[derive(Clone, Debug)]
pub(crate) struct Row {
    pub(crate) did: Did,
    /// What this server calls them.
    pub(crate) name: String,
    /// The key that this server signs with.
    pub(crate) device: PublicKey,
    /// The root key's signature over that key.
    pub(crate) grant: Signature,
}

/// Every member, oldest first.
pub(crate) fn all(db: &Connection) -> Result<Vec<Row>, Error> {
    rows(db, "SELECT * FROM members ORDER BY rowid", [], |row| {
        Ok(Row {
            did: did(row, "did")?,
            name: row.get("name")?,
            device: PublicKey(row.get("device")?),
            grant: Signature(row.get("device_grant")?),
        })
    })
}

/// Whether this member is here.
pub(crate) fn lives_here(db: &Connection, did: &Did) -> Result<bool, Error> {
    Ok(db
        .prepare_cached("SELECT 1 FROM members WHERE did = ?")?
        .exists([did.as_str()])?)
}

/// The members whose key here is revoked, or whom the operator has removed.
pub(crate) fn departed(db: &Connection) -> Result<Vec<Did>, Error> {
    let sql = "SELECT member FROM devices CROSS JOIN members ON did = member AND device = key WHERE revoked
               UNION SELECT member FROM sign_ups WHERE removed";
    rows(db, sql, [], |row| did(row, "member"))
}

/// Whether this server signs for a member with this key.
pub(crate) fn signs_here(db: &Connection, did: &Did, key: PublicKey) -> Result<bool, Error> {
    let sql = "SELECT 1 FROM members WHERE did = ? AND device = ?";
    Ok(db.prepare_cached(sql)?.exists((did.as_str(), key.0))?)
}

/// Adds a member, or gives one who is here already a new device key.
pub(crate) fn put(db: &Connection, member: &Row) -> Result<(), Error> {
    let sql = "INSERT INTO members VALUES (?1, ?2, ?3, ?4)
               ON CONFLICT (did) DO UPDATE SET device = ?3, device_grant = ?4
               ON CONFLICT (name) DO NOTHING";
    let did = member.did.as_str();
    if execute(
        db,
        sql,
        (did, &member.name, member.device.0, member.grant.0),
    )? == 0
    {
        return Err(name_taken(&member.name));
    }
    super::removals::undo(db, &member.did)?;
    let device = KnownDevice {
        key: member.device,
        name: String::new(),
        revoked: false,
    };
    note_device(db, &member.did, &device)
}

/// The refusal for a second member of one name.
pub(crate) fn name_taken(name: &str) -> Error {
    Error::Invalid(format!(
        "another member here is called {name}; choose another name"
    ))
}

/// Remembers a device. A revocation is never undone, and a name is never blanked.
pub(crate) fn note_device(
    db: &Connection,
    member: &Did,
    device: &KnownDevice,
) -> Result<(), Error> {
    let sql = "INSERT INTO devices (member, key, name, revoked) VALUES (?1, ?2, ?3, ?4) ON CONFLICT DO UPDATE
               SET name = iif(?3 = '', name, ?3), revoked = revoked OR ?4";
    if device.revoked {
        super::peers::revoke(db, member, device.key)?;
    }
    let params = (member.as_str(), device.key.0, &device.name, device.revoked);
    execute(db, sql, params).map(drop)
}

/// Remembers that a device is revoked, and the root key's signature for that.
pub(crate) fn note_revocation(
    db: &Connection,
    member: &Did,
    key: PublicKey,
    sig: Option<Signature>,
) -> Result<(), Error> {
    note_device(db, member, &KnownDevice::revoked(key))?;
    let sql =
        "UPDATE devices SET revocation = coalesce(revocation, ?) WHERE member = ? AND key = ?";
    execute(db, sql, (sig.map(|it| it.0), member.as_str(), key.0)).map(drop)
}

/// Remembers that a group's log has a device's revocation.
pub(crate) fn note_logged(
    db: &Connection,
    member: &Did,
    key: PublicKey,
    group: GroupId,
) -> Result<(), Error> {
    note_device(db, member, &KnownDevice::revoked(key))?;
    let sql = "UPDATE devices SET logged_in = ? WHERE member = ? AND key = ?";
    execute(db, sql, (group.0, member.as_str(), key.0)).map(drop)
}

pub(crate) fn logged_in(
    db: &Connection,
    member: &Did,
    key: PublicKey,
) -> Result<Option<GroupId>, Error> {
    let sql =
        "SELECT logged_in FROM devices WHERE member = ? AND key = ? AND logged_in IS NOT NULL";
    Ok(rows(db, sql, (member.as_str(), key.0), |row| {
        Ok(GroupId(row.get(0)?))
    })?
    .pop())
}

/// Remembers the host's word that a device is revoked. An entry or a stale reply is not that, since it may
/// come from the far side of a split.
pub(crate) fn note_enforced(db: &Connection, member: &Did, key: PublicKey) -> Result<(), Error> {
    note_device(db, member, &KnownDevice::revoked(key))?;
    let sql = "UPDATE devices SET enforced = 1 WHERE member = ? AND key = ?";
    execute(db, sql, (member.as_str(), key.0)).map(drop)
}

/// The revoked devices that the host is not known to keep out. Its earlier word does not count while a
/// revocation waits, since it may have lost that.
pub(crate) fn unenforced(db: &Connection, member: &Did) -> Result<Vec<PublicKey>, Error> {
    let sql = "SELECT key, enforced FROM devices WHERE member = ? AND revoked ORDER BY rowid";
    let revoked = rows(db, sql, [member.as_str()], |row| {
        Ok((PublicKey(row.get(0)?), row.get::<_, bool>(1)?))
    })?;
    let made = edits::revocations(db, member)?;
    let is_enforced = |&(key, was_shown): &(PublicKey, bool)| {
        let mut its = made.iter().filter(|it| it.revokes() == Some(key));
        let is_logged = its.clone().any(Stored::is_logged);
        was_shown && (is_logged || !its.any(|it| it.fate == Fate::Pending || it.is_stranded()))
    };
    Ok(revoked
        .into_iter()
        .filter(|it| !is_enforced(it))
        .map(|it| it.0)
        .collect())
}

/// A member's revoked devices, each with the root key's signature if that is here.
pub(crate) fn revoked(
    db: &Connection,
    member: &Did,
) -> Result<Vec<(PublicKey, Option<Signature>)>, Error> {
    let sql = "SELECT key, revocation FROM devices WHERE member = ? AND revoked ORDER BY rowid";
    rows(db, sql, [member.as_str()], |row| {
        let sig: Option<_> = row.get(1)?;
        Ok((PublicKey(row.get(0)?), sig.map(Signature)))
    })
}

/// The members who have revoked a device.
pub(crate) fn with_revoked_devices(db: &Connection) -> Result<Vec<Did>, Error> {
    let sql = "SELECT DISTINCT member FROM devices WHERE revoked";
    rows(db, sql, [], |row| did(row, "member"))
}

/// Whether a member's device is known to be revoked.
pub(crate) fn is_revoked(db: &Connection, member: &Did, key: PublicKey) -> Result<bool, Error> {
    let sql = "SELECT 1 FROM devices WHERE member = ? AND key = ? AND revoked";
    Ok(db.prepare_cached(sql)?.exists((member.as_str(), key.0))?)
}

/// The members who have more than one device that is not revoked.
pub(crate) fn with_several_devices(db: &Connection) -> Result<Vec<Did>, Error> {
    let sql = "SELECT member FROM devices WHERE NOT revoked GROUP BY member HAVING count(*) > 1";
    rows(db, sql, [], |row| did(row, "member"))
}

/// A member's known devices, oldest first.
pub(crate) fn devices(db: &Connection, member: &Did) -> Result<Vec<KnownDevice>, Error> {
    let sql = "SELECT * FROM devices WHERE member = ? ORDER BY rowid";
    rows(db, sql, [member.as_str()], |row| {
        Ok(KnownDevice {
            key: PublicKey(row.get("key")?),
            name: row.get("name")?,
            revoked: row.get("revoked")?,
        })
    })
}
