//! Which browsers to notify, and what members have been notified of.

use std::collections::{BTreeSet, HashMap};

use hearth_core::{ChannelNo, Did, GroupId, Hash};
use rusqlite::Connection;

use super::{did, execute, rows};
use crate::Error;
use crate::api::Subscription;

/// The browsers of one member that are notified: those that were used last.
const BROWSERS: usize = 8;
const IN_FORCE: &str = "subscriptions CROSS JOIN sessions ON id = session WHERE expires_ms > ?";

/// How many of a channel's mentions are kept track of: the newest.
pub(crate) const MENTIONS: usize = 256;

/// The posts of one channel that call for attention, or that have been notified.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Alerts {
    pub(crate) epoch: u32,
    /// The index of the newest.
    pub(crate) newest: u32,
    /// Those that mention or answer the member. A post can come to do so after later ones have.
    /// Earlier releases kept no list, and then it stands for all up to the newest.
    pub(crate) mentions: Option<BTreeSet<u32>>,
}

impl Alerts {
    /// The newest of these posts that is not among those `told`.
    pub(crate) fn news(&self, told: Option<&Self>) -> Option<u32> {
        match told {
            Some(told) if told.epoch > self.epoch => None,
            Some(told) if told.epoch == self.epoch && told.newest >= self.newest => {
                let (all, known) = self.mentions.as_ref().zip(told.mentions.as_ref())?;
                all.difference(known).last().copied()
            }
            _ => Some(self.newest),
        }
    }

    /// These together with those `told`.
    pub(crate) fn and(mut self, told: Option<&Self>) -> Self {
        if let Some(told) = told.filter(|it| it.epoch == self.epoch) {
            let earlier = told.mentions.iter().flatten().rev().take(MENTIONS);
            self.mentions.get_or_insert_default().extend(earlier);
            self.newest = self.newest.max(told.newest);
        }
        self
    }
}

pub(crate) type Notified = HashMap<(GroupId, ChannelNo), Alerts>;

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
            let sql = "REPLACE INTO pushed SELECT id, grp, channel, epoch, post_index, mentions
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
    let sql = "SELECT grp, channel, epoch, post_index, mentions FROM pushed WHERE session = ?";
    let all = rows(db, sql, [session.0], |row| {
        let mentions: Option<String> = row.get(4)?;
        let told = Alerts {
            epoch: row.get(2)?,
            newest: row.get(3)?,
            mentions: mentions.and_then(|it| serde_json::from_str(&it).ok()),
        };
        Ok(((GroupId(row.get(0)?), row.get(1)?), told))
    });
    all.map(Notified::from_iter)
}

/// Notes that a browser's service has taken a notice, and what it has now been told of.
pub(crate) fn put_notified(
    db: &Connection,
    session: Hash,
    (group, channel): (GroupId, ChannelNo),
    told: &Alerts,
) -> Result<(), Error> {
    let mentions = (told.mentions.as_ref()).map(|it| serde_json::json!(it).to_string());
    let row = (
        session.0,
        group.0,
        channel,
        told.epoch,
        told.newest,
        &mentions,
    );
    for sql in [
        "REPLACE INTO pushed SELECT id, ?2, ?3, ?4, ?5, ?6 FROM sessions WHERE id = ?1",
        "REPLACE INTO notified SELECT member, ?2, ?3, ?4, ?5, ?6 FROM sessions WHERE id = ?1",
    ] {
        execute(db, sql, row)?;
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
