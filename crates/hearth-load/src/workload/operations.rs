//! The operation keys that `history`, `traffic` and `storm` blocks share.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize};

/// A block's own keys, and the operation keys that stand beside them.
#[derive(Debug, Clone)]
pub struct Block<T> {
    /// The keys of this kind of block.
    pub own: T,
    /// What its operations are.
    pub operations: Operations,
}

// Serde's `flatten` would accept unknown keys, so the table is split in two.
impl<'de, T: DeserializeOwned> Deserialize<'de> for Block<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (shared, own): (toml::Table, toml::Table) = toml::Table::deserialize(deserializer)?
            .into_iter()
            .partition(|(key, _)| Operations::KEYS.contains(&key.as_str()));
        Ok(Self {
            own: own.try_into().map_err(D::Error::custom)?,
            operations: shared.try_into().map_err(D::Error::custom)?,
        })
    }
}

/// Who does what, to which post.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Operations {
    /// The groups to choose from.
    #[serde(default)]
    pub groups: Ranks,
    /// The skew of that choice.
    #[serde(default = "one")]
    pub group_skew: f64,
    /// The members to choose from, by rank within the group.
    #[serde(default)]
    pub members: Ranks,
    /// The skew of that choice.
    #[serde(default = "one")]
    pub member_skew: f64,
    /// The size of bodies, in bytes.
    #[serde(default = "usual_body")]
    pub body: Size,
    /// Which end of the posts ranks first.
    #[serde(default)]
    pub target: TargetOrder,
    /// The skew of the choice of post.
    #[serde(default = "one")]
    pub target_skew: f64,
    /// The share that is also submitted through another personal server.
    #[serde(default)]
    pub duplicate_share: f64,
    /// The weight of each kind of operation.
    pub mix: BTreeMap<Kind, f64>,
}

impl Operations {
    const KEYS: [&str; 9] = [
        "groups",
        "group_skew",
        "members",
        "member_skew",
        "body",
        "target",
        "target_skew",
        "duplicate_share",
        "mix",
    ];
}

pub(super) fn one() -> f64 {
    1.0
}

fn usual_body() -> Size {
    Size([100.0, 1000.0, 4000.0])
}

/// A kind of operation in a `mix`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// A post in a random open channel.
    Post,
    /// A revision of an own post.
    Edit,
    /// A retraction of an own post.
    Retract,
    /// A reaction to a post, or its removal.
    React,
    /// An outsider joins.
    Join,
    /// A moderator pins or unpins a post.
    Pin,
    /// A moderator hides a post.
    Hide,
    /// A moderator bans a post's author.
    Ban,
    /// A moderator gives or takes an ordinary role.
    Role,
    /// A moderator creates a channel, or closes the oldest.
    Channel,
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl Kind {
    /// Whether only a moderator sends this.
    pub fn needs_moderator(self) -> bool {
        matches!(
            self,
            Self::Pin | Self::Hide | Self::Ban | Self::Role | Self::Channel
        )
    }
}

/// Which end of a list of posts ranks first.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TargetOrder {
    /// The newest post.
    #[default]
    Newest,
    /// The oldest post.
    Oldest,
}

/// An inclusive range of ranks, which start at 1.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ranks(pub [u64; 2]);

impl Default for Ranks {
    fn default() -> Self {
        Self([1, u32::MAX.into()])
    }
}

impl Ranks {
    /// The zero-based places that these ranks name among `count` things.
    pub fn clip(self, count: usize) -> Range<usize> {
        let [lo, hi] = self.0;
        let end = hi.min(count as u64);
        lo.saturating_sub(1).min(end) as usize..end as usize
    }
}

/// A lognormal size: its median, its 99th percentile and its cap.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Size(pub [f64; 3]);

impl Size {
    /// The most that can be drawn.
    pub fn largest(self) -> f64 {
        let [median, p99, max] = self.0;
        if median == p99 { median.min(max) } else { max }
    }
}
