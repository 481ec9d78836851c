//! Backing up a running cluster, and founding a new one from the backup.
//!
//! A backup is one snapshot of each shard, as a lagging replica would be sent, and then the
//! catalog. No snapshot holds a body. Groups are independent, so the shards need no common moment.
//! It is either [taken](take) once, as a file, or kept in a folder that [follows](follow) the cluster.

mod cli;
mod copy;
mod file;
mod folder;
mod follow;
mod lag;
pub(crate) mod look;
mod older;
pub(crate) mod passes;
mod purpose;
mod reach;
mod records;
mod restore;
mod roster;
mod source;
mod stamps;
mod survivors;
mod take;
mod track;

pub(crate) use self::cli::FollowArgs;
pub(crate) use self::file::{Summary, save};
pub(crate) use self::lag::{Lag, reaches};
pub(crate) use self::older::Older;
pub(crate) use self::purpose::Purpose;
pub(crate) use self::reach::Reach;
pub(crate) use self::restore::{refuse_older_data, restore};
pub(crate) use self::source::serve;
pub(crate) use self::take::take;
