//! Blocking people, and reporting posts. Neither is an edit, so neither leaves this server.

use hearth_core::{Did, EditId, GroupId};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// Keeps someone's posts and mentions out of the member's web app and notifications, or ends that.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Block {
    /// Who.
    pub member: Did,
    /// Whether they are blocked.
    pub on: bool,
}

/// Puts a post before those moderators of its group who are members of this server.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct ReportPost {
    /// The group.
    pub group: GroupId,
    /// The post's id. The server's view must hold it.
    pub post: EditId,
    /// What is wrong with it.
    pub reason: String,
}

/// Takes a report out of the queue. It takes the permission `hide`.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct CloseReport {
    /// The group.
    pub group: GroupId,
    /// The post's id.
    pub post: EditId,
    /// Who reported it.
    pub reporter: Did,
}
