//! What a member has not read, and what they want to be told of. Neither leaves this server.

use hearth_core::EditId;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::AsOf;

/// Which of a channel's unread posts call for a member's attention, by a badge and by a notification alike.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema, clap::ValueEnum,
)]
#[serde(rename_all = "snake_case")]
pub enum NotifyLevel {
    /// Every post.
    All,
    /// Mentions, replies and announcements.
    #[default]
    Mentions,
    /// None.
    Muted,
}

/// Sets that for one channel.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct SetNotify {
    /// The group's id or name.
    pub group: String,
    /// The channel's id or name.
    pub channel: String,
    /// Its new level.
    pub level: NotifyLevel,
}

/// Asks what the web app's badges show for a group.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct ListUnread {
    /// The group's id or name.
    pub group: String,
}

/// What is unread in a group.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct UnreadChannels {
    /// How current this is. It is also stale if some posts could not be looked at in time.
    #[serde(flatten)]
    pub as_of: AsOf,
    /// Every channel.
    pub channels: Vec<UnreadChannel>,
}

/// What is unread in one channel. Counting may stop at 100.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct UnreadChannel {
    /// The edit that created it.
    pub id: EditId,
    /// Its name.
    pub name: String,
    /// What the member has set.
    pub level: NotifyLevel,
    /// Others' posts that the member has not read in the web app.
    pub posts: u32,
    /// Those of them that mention or answer the member.
    pub mentions: u32,
    /// Those of them that call for attention at this level.
    pub alerts: u32,
}
