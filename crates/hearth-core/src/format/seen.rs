//! What the author of a change saw of the thing that it changes. The change is a `conflict` if that has moved on.
//!
//! These are values and not versions, since no page says which edit last set them.

use serde::{Deserialize, Serialize};

use crate::EditId;
use crate::page::{Channel, Core};

/// A group's privacy and its door. Together they decide who can read it, so they count as one thing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct Entrance {
    /// Whether people who are not members may read.
    pub public: bool,
    /// Whether people may join without an invite.
    pub open: bool,
    /// Whether someone without an invite must be approved.
    pub approval: bool,
    /// How many may join or ask in any minute; 0 means any number.
    pub joins_per_minute: u16,
}

/// Who may post in a channel, and how often.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct ChannelLimits {
    /// Whether only those who may announce can post.
    pub read_only: bool,
    /// How many seconds must pass between one member's posts.
    pub slow: u16,
}

/// A member's latest timeout.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum SeenTimeout {
    /// It ends then, in milliseconds since 1970. Any past time stands for no timeout.
    Until(u64),
    /// This edit set it. Its end is not known before it is admitted.
    Edit(EditId),
}

impl Core {
    /// Its privacy and its door.
    pub fn entrance(&self) -> Entrance {
        Entrance {
            public: self.profile.public,
            open: self.profile.open,
            approval: self.door.approval,
            joins_per_minute: self.door.joins_per_minute,
        }
    }
}

impl Channel {
    /// Its limits.
    pub fn limits(&self) -> ChannelLimits {
        ChannelLimits {
            read_only: self.read_only.is_some(),
            slow: self.slow,
        }
    }
}
