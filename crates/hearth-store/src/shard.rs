//! The name of a shard.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A shard: a set of groups that share one replicated log. Data shards count from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardId(pub u16);

impl ShardId {
    /// The shard that holds the catalog, and no groups.
    pub const CATALOG: ShardId = ShardId(u16::MAX);
}

impl fmt::Display for ShardId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::CATALOG => f.write_str("catalog"),
            Self(number) => number.fmt(f),
        }
    }
}
