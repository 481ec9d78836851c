//! The id of a private channel's log, which follows from its group's.
//!
//! It is the first 12 bytes of the group's id, a fixed mark, and 4 bytes of a hash of the channel's id. So any
//! server can find the log's shard, and the orders that bind it, with no entry of its own in the catalog. Who may
//! read it is never decided by an id, but by the [`Within`] in its core.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::{EditId, GroupId, Hash};

const SHARED_BYTES: usize = 12;
const MARK: [u8; 4] = *b"priv";

/// Which private channel a log is of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Within {
    /// The channel's group.
    pub group: GroupId,
    /// The edit that created the channel there.
    pub channel: EditId,
}

impl Within {
    /// A group's log of reports. No edit creates it, so its channel's id is the group's behind a time of zero.
    pub fn reports(group: GroupId) -> Self {
        let mut channel = EditId([0; 28]);
        channel.0[8..].copy_from_slice(&group.0);
        Self { group, channel }
    }

    /// Whether it is that.
    pub fn is_reports(&self) -> bool {
        *self == Self::reports(self.group)
    }

    /// The id of the log.
    pub fn log(&self) -> GroupId {
        let Hash([a, b, c, d, ..]) = Hash::of(&[b"hearth.channel.1\0", &self.channel.0]);
        let [e, f, g, h] = MARK;
        self.group.ending_in([e, f, g, h, a, b, c, d])
    }
}

impl GroupId {
    /// What a purge names if the host has no such post, so that it may be in any log.
    pub const UNKNOWN: Self = Self([0; 20]);

    /// Whether a post whose purge names this may be in `log`.
    pub fn may_mean(&self, log: &Self) -> bool {
        *self == Self::UNKNOWN || self.contains_log(log)
    }

    /// Whether this names a private channel's log. No group is founded with such an id.
    pub fn is_channel(&self) -> bool {
        self.0[SHARED_BYTES..].starts_with(&MARK)
    }

    /// The ids among which a group and all its private channels lie.
    pub fn family(&self) -> RangeInclusive<Self> {
        self.ending_in([0; 8])..=self.ending_in([u8::MAX; 8])
    }

    /// Whether `log` is this one's own, or that of one of its private channels.
    pub fn contains_log(&self, log: &Self) -> bool {
        log == self || log.is_channel() && !self.is_channel() && self.family().contains(log)
    }

    /// Whether `groups` has this one, or else the group whose private channel it is.
    pub fn is_covered_by(&self, groups: &BTreeSet<Self>) -> bool {
        groups.contains(self)
            || self.is_channel() && groups.range(self.family()).any(|it| !it.is_channel())
    }

    fn ending_in(mut self, end: [u8; 8]) -> Self {
        self.0[SHARED_BYTES..].copy_from_slice(&end);
        self
    }
}
