//! What moderators read: the requests to join, and the audit log.

use hearth_core::page::JoinRequest;
use hearth_core::{Did, Effect, Seq};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::AsOf;

/// Asks who waits to be let into a group.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct ListRequests {
    /// The group.
    pub group: String,
}

/// Requests to join.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Requests {
    /// How current this is.
    #[serde(flatten)]
    pub as_of: AsOf,
    /// The requests, oldest first.
    pub requests: Vec<JoinRequest>,
}

/// Asks for a group's newest acts of moderation, or the newest before an entry.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct ListAudit {
    /// The group.
    pub group: String,
    /// Only entries with a lower number.
    pub before: Option<Seq>,
    /// How many at most, up to 200.
    pub limit: u32,
}

/// Part of an audit log.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Audit {
    /// How current this is.
    #[serde(flatten)]
    pub as_of: AsOf,
    /// The acts, newest first.
    pub entries: Vec<AuditEntry>,
    /// The `before` of the next older page, if there may be one.
    pub before: Option<Seq>,
}

/// One act of moderation.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct AuditEntry {
    /// Its entry's number.
    pub seq: Seq,
    /// When it was admitted, in milliseconds since 1970.
    pub time: u64,
    /// Who acted.
    pub author: Did,
    /// The member that they acted on.
    pub subject: Option<Did>,
    /// What they did, in words.
    pub summary: String,
    /// What changed.
    #[schemars(with = "serde_json::Value")]
    pub effect: Effect,
}
