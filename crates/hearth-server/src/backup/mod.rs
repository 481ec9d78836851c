//! Backing up a running cluster, and founding a new one from the backup.
//!
//! A backup is one snapshot of each shard, as a lagging replica would be sent, and then the
//! catalog. No snapshot holds a body. Groups are independent, so the shards need no common moment.

mod file;
mod restore;
mod source;
mod take;

pub(crate) use self::file::{Summary, save};
pub(crate) use self::restore::{Restored, restore};
pub(crate) use self::source::serve_snapshots;
pub(crate) use self::take::take;
