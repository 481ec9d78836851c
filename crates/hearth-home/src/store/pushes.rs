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

pub(crate) fn set(db: &Connection, session: Hash, to: Option<&Subscription>) -> Result<(), Error> {
    let done = match to {
        Some(it) => {
            let row = (session.0, &it.endpoint, &it.p256dh, &it.auth);
            execute(db, "REPLACE INTO subscriptions VALUES (?, ?, ?, ?)", row)
        }
        None => execute(
            db,
            "DELETE FROM subscriptions WHERE session = ?",
            [session.0],
        ),
    };
    done.map(drop)
}

/// Drops a subscription that its service no longer knows.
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

pub(crate) fn of(db: &Connection, member: &Did, now_ms: u64) -> Result<Vec<Subscription>, Error> {
    let sql = format!(
        "SELECT * FROM {IN_FORCE} AND member = ? ORDER BY expires_ms DESC LIMIT {BROWSERS}"
    );
    rows(db, &sql, (now_ms, member.as_str()), |row| {
        Ok(Subscription {
            endpoint: row.get("endpoint")?,
            p256dh: row.get("p256dh")?,
            auth: row.get("auth")?,
        })
    })
}

pub(crate) fn notified(db: &Connection, member: &Did) -> Result<Notified, Error> {
    let sql = "SELECT grp, channel, epoch, post_index FROM notified WHERE member = ?";
    let all = rows(db, sql, [member.as_str()], |row| {
        Ok((
            (GroupId(row.get(0)?), row.get(1)?),
            (row.get(2)?, row.get(3)?),
        ))
    });
    all.map(Notified::from_iter)
}

pub(crate) fn put_notified(db: &Connection, member: &Did, posts: &Notified) -> Result<(), Error> {
    posts
        .iter()
        .try_for_each(|((group, channel), (epoch, index))| {
            let row = (member.as_str(), group.0, channel, epoch, index);
            execute(db, "REPLACE INTO notified VALUES (?, ?, ?, ?, ?)", row).map(drop)
        })
}
