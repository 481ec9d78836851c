//! Who may sign up here, who has, and the limits on both.

use hearth_core::page::Invite;
use hearth_core::{Did, EditId, GroupId};
use rusqlite::{Connection, Params};

use super::{did, execute, rows};
use crate::Error;
use crate::api::SignUpTerms;

/// Sign-ups in any hour, to all groups together, unless the operator says otherwise.
const HOURLY: u32 = 300;
const HOUR_MS: u64 = 3_600_000;

fn select(db: &Connection, which: &str, params: impl Params) -> Result<Vec<SignUpTerms>, Error> {
    let sql = format!(
        "SELECT *, (SELECT count(*) FROM sign_ups WHERE grp = it.grp AND NOT removed) AS signed_up
         FROM sign_up_terms AS it {which}"
    );
    rows(db, &sql, params, |row| {
        Ok(SignUpTerms {
            group: GroupId(row.get("grp")?),
            sponsor: did(row, "sponsor")?,
            people: row.get("people")?,
            disk_bytes: row.get("disk_bytes")?,
            signed_up: row.get("signed_up")?,
            suspended: false,
        })
    })
}

pub(crate) fn all_terms(db: &Connection) -> Result<Vec<SignUpTerms>, Error> {
    select(db, "", [])
}

pub(crate) fn terms(db: &Connection, group: GroupId) -> Result<Option<SignUpTerms>, Error> {
    Ok(select(db, "WHERE grp = ?", [group.0])?.pop())
}

pub(crate) fn set_terms(db: &Connection, terms: &SignUpTerms) -> Result<(), Error> {
    let row = (
        terms.group.0,
        terms.sponsor.as_str(),
        terms.people,
        terms.disk_bytes,
    );
    execute(db, "REPLACE INTO sign_up_terms VALUES (?, ?, ?, ?)", row).map(drop)
}

/// How many may sign up in any hour.
pub(crate) fn hourly(db: &Connection) -> Result<u32, Error> {
    let sql = "SELECT CAST(value AS INTEGER) FROM settings WHERE name = 'sign-ups an hour'";
    Ok(rows(db, sql, [], |row| Ok(row.get(0)?))?
        .pop()
        .unwrap_or(HOURLY))
}

pub(crate) fn set_hourly(db: &Connection, hourly: u32) -> Result<(), Error> {
    execute(
        db,
        "REPLACE INTO settings VALUES ('sign-ups an hour', ?)",
        [hourly],
    )
    .map(drop)
}

/// Fails unless the operator's limits allow one more sign-up.
fn ensure_room(db: &Connection, group: GroupId, now_ms: u64) -> Result<(), Error> {
    let sql = "SELECT count(*) FROM sign_ups WHERE time_ms BETWEEN ?1 - ?2 AND ?1";
    let lately: u32 = db.query_row(sql, (now_ms, HOUR_MS), |row| row.get(0))?;
    let why = if terms(db, group)?.is_none_or(|it| it.signed_up >= it.people) {
        "This server has no room for more people. Tell whoever invited you."
    } else if lately >= hourly(db)? {
        "Too many people have signed up here in the last hour. Try again later."
    } else {
        return Ok(());
    };
    Err(Error::Forbidden(why.into()))
}

/// How many uses an invite has left, if the limits allow one more sign-up. The group counts only joins
/// that are saved, so those that are on their way are counted here.
pub(crate) fn vacancy(
    db: &Connection,
    group: GroupId,
    invite: &Invite,
    now_ms: u64,
) -> Result<u32, Error> {
    let sql = "SELECT min(uses_left) FROM sign_ups WHERE invite = ?";
    let left: Option<u32> = db.query_row(sql, [invite.id.0], |row| row.get(0))?;
    match left.unwrap_or(u32::MAX).min(invite.uses) {
        0 => Err(Error::Forbidden(
            "This invite is used up. Ask for a new one.".into(),
        )),
        left => ensure_room(db, group, now_ms).map(|()| left),
    }
}

/// Gives a newcomer one of the vacancies.
pub(crate) fn add(
    db: &Connection,
    member: &Did,
    group: GroupId,
    invite: &Invite,
    now_ms: u64,
) -> Result<(), Error> {
    let left = vacancy(db, group, invite, now_ms)? - 1;
    let row = (member.as_str(), group.0, invite.id.0, left, now_ms);
    execute(db, "INSERT INTO sign_ups VALUES (?, ?, ?, ?, ?, 0, 0)", row).map(drop)
}

/// Fails unless someone who is in the group already has a place here, or can have one.
pub(crate) fn place_for(
    db: &Connection,
    member: &Did,
    group: GroupId,
    now_ms: u64,
) -> Result<(), Error> {
    match has_signed_up(db, member)? {
        true => Ok(()),
        false => ensure_room(db, group, now_ms),
    }
}

/// Gives them that place. They use no invite.
pub(crate) fn add_uninvited(
    db: &Connection,
    member: &Did,
    group: GroupId,
    now_ms: u64,
) -> Result<(), Error> {
    place_for(db, member, group, now_ms)?;
    let sql = "INSERT OR IGNORE INTO sign_ups VALUES (?, ?, x'', 0, ?, 0, 0)";
    execute(db, sql, (member.as_str(), group.0, now_ms)).map(drop)
}

/// Those who have signed up with an invite.
pub(crate) fn with_invite(db: &Connection, invite: EditId) -> Result<Vec<Did>, Error> {
    let sql = "SELECT member FROM sign_ups WHERE invite = ? AND NOT removed";
    rows(db, sql, [invite.0], |row| did(row, "member"))
}

/// Whether someone has signed up here. One whom the operator has removed is refused.
pub(crate) fn has_signed_up(db: &Connection, member: &Did) -> Result<bool, Error> {
    let sql = "SELECT removed FROM sign_ups WHERE member = ?";
    match rows(db, sql, [member.as_str()], |row| Ok(row.get(0)?))?.pop() {
        Some(true) => Err(Error::Forbidden(
            "Whoever runs this server has removed your account. Your recovery phrase still works on \
             a server of your own."
                .into(),
        )),
        found => Ok(found.is_some()),
    }
}

#[cfg(test)]
mod tests {
    use hearth_core::PublicKey;

    use super::*;

    /// Signs up newcomers with one invite whose view never changes, and returns how many and the refusal.
    fn until_refused(people: u32, uses: u32) -> (u32, String) {
        let mut db = Connection::open_in_memory().unwrap();
        crate::store::schema::upgrade(&mut db, 0).unwrap();
        let (group, someone) = (GroupId(rand::random()), || {
            Did::of(&PublicKey(rand::random()))
        });
        let terms = SignUpTerms {
            group,
            sponsor: someone(),
            people,
            disk_bytes: 0,
            signed_up: 0,
            suspended: false,
        };
        set_terms(&db, &terms).unwrap();
        let invite = Invite {
            id: EditId([1; 28]),
            key: PublicKey([1; 32]),
            uses,
            expires: 0,
            maker: None,
        };
        let refusal = |count| {
            Some((
                count,
                add(&db, &someone(), group, &invite, 1).err()?.to_string(),
            ))
        };
        (0..).find_map(refusal).unwrap()
    }

    #[test]
    fn sign_ups_stop_at_whichever_limit_comes_first() {
        for (people, uses, count, why) in [
            (9, 2, 2, "used up"),
            (3, 9, 3, "no room"),
            (999, 999, HOURLY, "last hour"),
        ] {
            let (signed_up, refusal) = until_refused(people, uses);
            assert_eq!(signed_up, count);
            assert!(refusal.contains(why), "{refusal}");
        }
    }
}
