//! What a [restored](super::restored) server has forgotten, and its host may have lost too.
//!
//! A restored server lacks the bans and revocations that its members made after the backup. While the host is in the
//! backup's epoch it has them all, and catching up closes that *gap*. In a later epoch nobody may have them. The
//! server's own key then reports to no group's seal, and it trusts no other device, until each has been confirmed.

use hearth_core::{Did, GroupId, PublicKey};
use rusqlite::Connection;

use super::{execute, settings};
use crate::Error;

/// What a gap puts in doubt.
#[derive(Clone, Copy)]
pub(crate) enum Subject {
    /// That this server has all the member's closings in a group.
    Group(GroupId),
    /// That the member has not revoked a device.
    Device(PublicKey),
}

impl Subject {
    fn id(&self) -> &[u8] {
        match self {
            Self::Group(group) => &group.0,
            Self::Device(key) => &key.0,
        }
    }
}

/// Gives every member a gap. One that the backup was made with keeps its earlier epoch.
pub(super) fn open_all(db: &Connection) -> Result<(), Error> {
    let sql = "INSERT OR IGNORE INTO gaps SELECT did, ? FROM members";
    execute(db, sql, [settings::host(db)?.sure_epoch().unwrap_or(1)])?;
    execute(db, "DELETE FROM confirmed_across_gaps", []).map(drop)
}

/// A member has caught up with a host that is in `epoch`.
pub(crate) fn close(db: &Connection, member: &Did, epoch: Option<u32>) -> Result<(), Error> {
    let sql = "DELETE FROM gaps WHERE member = ? AND epoch = ?";
    execute(db, sql, (member.as_str(), epoch)).map(drop)
}

/// Whether `subject` is in doubt, given that the host is in `epoch`.
pub(crate) fn doubts(
    db: &Connection,
    member: &Did,
    epoch: Option<u32>,
    subject: Subject,
) -> Result<bool, Error> {
    let sql = "SELECT 1 FROM gaps WHERE member = ?1 AND epoch < ?2
               AND NOT EXISTS (SELECT 1 FROM confirmed_across_gaps WHERE member = ?1 AND id = ?3)";
    Ok((db.prepare_cached(sql)?).exists((member.as_str(), epoch, subject.id()))?)
}

/// Ends the doubt about `subject`.
pub(crate) fn confirm(db: &Connection, member: &Did, subject: Subject) -> Result<(), Error> {
    let sql =
        "INSERT OR IGNORE INTO confirmed_across_gaps SELECT member, ? FROM gaps WHERE member = ?";
    execute(db, sql, (subject.id(), member.as_str())).map(drop)
}
