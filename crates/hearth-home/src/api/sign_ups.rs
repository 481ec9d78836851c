//! Letting people who have only a browser become members of this server.

use hearth_core::{Did, GroupId};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// Sets the terms on which a group's invites let newcomers sign up. What is left out stays as it was.
///
/// No group has any at first, since newcomers use the operator's disk and trust them with their
/// posts. Set them to bring in people who cannot run a server; see `journal/joining-by-a-link.md`.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct SetSignUps {
    /// The group's id or name. The member who calls must be able to read it.
    pub group: String,
    /// How many may sign up in all. With 0, nobody more can. Without it, an open group keeps its number.
    pub people: Option<u32>,
    /// The room that each of them has.
    pub disk_bytes: Option<u64>,
}

/// Shuts out a member who signed up, and has their account erased when the server next starts.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct RemoveSignUp {
    /// Their name on this server, or their DID.
    pub member: String,
}

/// Sets how many may sign up in any hour, in all groups together.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct LimitSignUps {
    /// It is 300 at first.
    pub hourly: u32,
}

/// Asks for each group's terms.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct ListSignUps {}

/// The groups that have, or had, sign-ups.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct SignUps {
    /// Each one's terms.
    pub groups: Vec<SignUpTerms>,
    /// How many may sign up in any hour.
    pub hourly: u32,
}

/// One group's terms.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct SignUpTerms {
    /// The group.
    pub group: GroupId,
    /// The member who set them.
    pub sponsor: Did,
    /// How many may sign up in all.
    pub people: u32,
    /// How many have.
    pub signed_up: u32,
    /// The room that each of them has.
    pub disk_bytes: u64,
    /// Whether every invite is refused, since no member of this server can read the group any more.
    #[serde(default)]
    pub suspended: bool,
}
