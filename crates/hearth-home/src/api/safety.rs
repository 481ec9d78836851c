//! Blocking people, reporting posts, and the reasons that moderators give.

use hearth_core::{Did, EditId, GroupId, PostUri};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::AsOf;

/// Keeps someone's posts and mentions out of the member's web app and notifications, or ends that.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Block {
    /// Who.
    pub member: Did,
    /// Whether they are blocked.
    pub on: bool,
}

/// Puts a post before its group's moderators, as the change `report` does.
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

/// Asks for a group's open reports. It takes the permission `hide`.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct ListReports {
    /// The group.
    pub group: String,
    /// Only reports before this place.
    pub before: Option<u32>,
}

/// Open reports, newest first.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Reports {
    /// How current this is. The number is one of the log of reports, if the group has any.
    #[serde(flatten)]
    pub as_of: AsOf,
    /// The reports.
    pub reports: Vec<OpenReport>,
    /// The `before` of the next page, if there may be one.
    pub before: Option<u32>,
}

/// One of them.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct OpenReport {
    /// Its own address, whose owner is the reporter. Hiding it closes the report.
    pub uri: PostUri,
    /// The reporter's display name.
    pub name: Option<String>,
    /// When it was admitted, in milliseconds since 1970.
    pub time: u64,
    /// The post that it is about, unless its text cannot be had or names none.
    pub post: Option<PostUri>,
    /// What is wrong with that post, unless its text cannot be had.
    pub reason: Option<String>,
}

/// Asks why the member was banned or removed from a group, or else last timed out.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct GetReason {
    /// The group.
    pub group: String,
}

/// What a moderator has told the member.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct GivenReason {
    /// The reason, if one was given.
    pub reason: Option<String>,
}
