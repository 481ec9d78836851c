//! Which browsers to notify, and what members have been notified of.

use std::collections::HashMap;

use hearth_core::{ChannelNo, Did, GroupId, Hash};
use rusqlite::Connection;

use super::{did, execute, rows};
use crate::Error;
use crate::api::Subscription;

/// The browsers of one member that are notified: those that were used last.
const BROWSERS: usize = 8;
const IN_FORCE: &str = "subscriptions CROSS JOIN sessions ON id = session WHERE expires_ms > ?";

/// For each channel, a post's epoch and index.
pub(crate) type Notified = HashMap<(GroupId, ChannelNo), (u32, u32)>;

/// A browser that has asked to be notified.
pub(crate) struct Browser {
    pub(crate) session: Hash,
    pub(crate) subscription: Subscription,
    /// What its service has taken.
    pub(crate) notified: Notified,
    /// How many notices in a row its service has put off.
    pub(crate) failures: u32,
    /// Until when it is sent nothing.
    pub(crate) rests_until_ms: u64,
}

/// A new browser is not told of what another of the member's has been.
pub(crate) fn set(db: &Connection, session: Hash, to: Option<&Subscription>) -> Result<(), Error> {
    let done = match to {
        Some(it) => {
            let row = (session.0, &it.endpoint, &it.p256dh, &it.auth);
            execute(
                db,
                "REPLACE INTO subscriptions VALUES (?, ?, ?, ?, 0, 0)",
                row,
            )?;
            let sql = "REPLACE INTO pushed SELECT id, grp, channel, epoch, post_index
                       FROM sessions JOIN notified USING (member) WHERE id = ?";
            execute(db, sql, [session.0])
        }
        None => execute(
            db,
            "DELETE FROM subscriptions WHERE session = ?",
            [session.0],
        ),
    };
    done.map(drop)
}

/// Drops a subscription for which its service will take nothing more.
pub(crate) fn forget(db: &Connection, endpoint: &str) -> Result<(), Error> {
    execute(
        db,
        "DELETE FROM subscriptions WHERE endpoint = ?",
        [endpoint],
    )
    .map(drop)
}

pub(crate) fn subscribers(db: &Connection, now_ms: u64) -> Result<Vec<Did>, Error> {
    let sql = format!("SELECT DISTINCT member FROM {IN_FORCE}");
    rows(db, &sql, [now_ms], |row| did(row, "member"))
}

pub(crate) fn of(db: &Connection, member: &Did, now_ms: u64) -> Result<Vec<Browser>, Error> {
    let sql = format!(
        "SELECT * FROM {IN_FORCE} AND member = ? ORDER BY expires_ms DESC LIMIT {BROWSERS}"
    );
    rows(db, &sql, (now_ms, member.as_str()), |row| {
        let session = Hash(row.get("session")?);
        Ok(Browser {
            session,
            subscription: Subscription {
                endpoint: row.get("endpoint")?,
                p256dh: row.get("p256dh")?,
                auth: row.get("auth")?,
            },
            notified: notified(db, session)?,
            failures: row.get("failures")?,
            rests_until_ms: row.get("rests_until_ms")?,
        })
    })
}

fn notified(db: &Connection, session: Hash) -> Result<Notified, Error> {
    let sql = "SELECT grp, channel, epoch, post_index FROM pushed WHERE session = ?";
    let all = rows(db, sql, [session.0], |row| {
        Ok((
            (GroupId(row.get(0)?), row.get(1)?),
            (row.get(2)?, row.get(3)?),
        ))
    });
    all.map(Notified::from_iter)
}

/// Notes that a browser's service has taken the notice of a post.
pub(crate) fn put_notified(
    db: &Connection,
    session: Hash,
    (group, channel): (GroupId, ChannelNo),
    (epoch, index): (u32, u32),
) -> Result<(), Error> {
    for sql in [
        "REPLACE INTO pushed SELECT id, ?2, ?3, ?4, ?5 FROM sessions WHERE id = ?1",
        "REPLACE INTO notified SELECT member, ?2, ?3, ?4, ?5 FROM sessions WHERE id = ?1",
    ] {
        execute(db, sql, (session.0, group.0, channel, epoch, index))?;
    }
    let sql = "UPDATE subscriptions SET failures = 0 WHERE session = ?";
    execute(db, sql, [session.0]).map(drop)
}

/// Notes that it has not, and may later.
pub(crate) fn put_off(db: &Connection, endpoint: &str, until_ms: u64) -> Result<(), Error> {
    let sql =
        "UPDATE subscriptions SET failures = failures + 1, rests_until_ms = ? WHERE endpoint = ?";
    execute(db, sql, (until_ms, endpoint)).map(drop)
}
