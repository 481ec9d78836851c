//! How far each member has read each channel, on this device.

use std::collections::{HashMap, HashSet};

use hearth_core::{ChannelNo, Did, GroupId};
use rusqlite::Connection;

use super::{execute, rows};
use crate::Error;

/// The end of a channel, as a member last saw it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct ReadMark {
    /// The epoch in which it had this many posts.
    pub(crate) epoch: u32,
    pub(crate) posts: u32,
    /// When the last of them was admitted.
    pub(crate) time_ms: u64,
}

pub(crate) type ReadMarks = HashMap<(GroupId, ChannelNo), ReadMark>;

/// A post past its channel's mark that was seen in a thread: its channel, epoch and index.
pub(crate) type ReadReply = ((GroupId, ChannelNo), u32, u32);

pub(crate) fn replies(db: &Connection, member: &Did) -> Result<HashSet<ReadReply>, Error> {
    let sql = "SELECT grp, channel, epoch, post FROM read_replies WHERE member = ?";
    let replies = rows(db, sql, [member.as_str()], |row| {
        let channel = (GroupId(row.get(0)?), row.get(1)?);
        Ok((channel, row.get(2)?, row.get(3)?))
    });
    Ok(replies?.into_iter().collect())
}

pub(crate) fn put_replies(db: &Connection, member: &Did, new: &[ReadReply]) -> Result<(), Error> {
    let sql = "REPLACE INTO read_replies VALUES (?, ?, ?, ?, ?)";
    new.iter().try_for_each(|((group, channel), epoch, post)| {
        execute(db, sql, (member.as_str(), group.0, channel, epoch, post)).map(drop)
    })
}

pub(crate) fn all(db: &Connection, member: &Did) -> Result<ReadMarks, Error> {
    let sql = "SELECT grp, channel, epoch, posts, time_ms FROM read_marks WHERE member = ?";
    let marks = rows(db, sql, [member.as_str()], |row| {
        let mark = ReadMark {
            epoch: row.get(2)?,
            posts: row.get(3)?,
            time_ms: row.get(4)?,
        };
        Ok(((GroupId(row.get(0)?), row.get(1)?), mark))
    });
    Ok(marks?.into_iter().collect())
}

/// Moves marks, and forgets the replies that they now cover.
pub(crate) fn put(db: &Connection, member: &Did, marks: &ReadMarks) -> Result<(), Error> {
    let sql = "REPLACE INTO read_marks (member, grp, channel, epoch, posts, time_ms)
               VALUES (?, ?, ?, ?, ?, ?)";
    let covered = "DELETE FROM read_replies
                   WHERE member = ? AND grp = ? AND channel = ? AND (epoch, post) < (?, ?)";
    marks.iter().try_for_each(|((group, channel), it)| {
        let end = (member.as_str(), group.0, channel, it.epoch, it.posts);
        execute(db, covered, end)?;
        let row = (
            member.as_str(),
            group.0,
            channel,
            it.epoch,
            it.posts,
            it.time_ms,
        );
        execute(db, sql, row).map(drop)
    })
}
