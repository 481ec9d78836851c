//! Tokens with which a bot or an app acts for one member.
//!
//! A program cannot tell a stopped server's port from a stranger's. So, like a browser's token, these end
//! with the run, unless the server has a proxy. They then last, and are taken only by way of that.

use std::collections::BTreeMap;

use hearth_core::GroupId;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::*;

/// What a token that only reads may do with a method.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Use {
    /// It changes nothing that another member or program could see.
    Reads,
    /// It is refused.
    Writes,
}

/// What a token for one group may do with a method.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Span {
    /// It concerns only the group in its field `group`, and perhaps the post in `post`.
    OneGroup,
    /// It concerns only the edits in its field `edit` or `edits`, if it has either.
    NamedEdits,
    /// It is refused.
    AllGroups,
}

/// What a member's token may call: it reads and writes in groups, and has no say over keys, devices or the server.
pub(crate) const APP_METHODS: &[(&str, Use, Span)] = &[
    (FindGroups::NAME, Use::Reads, Span::AllGroups),
    (FindMembers::NAME, Use::Reads, Span::OneGroup),
    (Follow::NAME, Use::Reads, Span::OneGroup),
    (GetAttachment::NAME, Use::Reads, Span::OneGroup),
    (GetPost::NAME, Use::Reads, Span::OneGroup),
    (GetReason::NAME, Use::Reads, Span::OneGroup),
    (GetThread::NAME, Use::Reads, Span::OneGroup),
    (ListAudit::NAME, Use::Reads, Span::OneGroup),
    (ListGroups::NAME, Use::Reads, Span::AllGroups),
    (ListMembers::NAME, Use::Reads, Span::OneGroup),
    (ListOutbox::NAME, Use::Reads, Span::AllGroups),
    (ListPins::NAME, Use::Reads, Span::OneGroup),
    (ListReports::NAME, Use::Reads, Span::OneGroup),
    (ListRequests::NAME, Use::Reads, Span::OneGroup),
    (ListUnread::NAME, Use::Reads, Span::OneGroup),
    (ListWithdrawals::NAME, Use::Reads, Span::OneGroup),
    (PayTexts::NAME, Use::Writes, Span::AllGroups),
    (Read::NAME, Use::Reads, Span::OneGroup),
    (Resend::NAME, Use::Writes, Span::NamedEdits),
    (SearchPosts::NAME, Use::Reads, Span::OneGroup),
    (SetNotify::NAME, Use::Writes, Span::OneGroup),
    (Settle::NAME, Use::Reads, Span::NamedEdits),
    (ShowGroup::NAME, Use::Reads, Span::OneGroup),
    (WhoAmI::NAME, Use::Reads, Span::NamedEdits),
    (Write::NAME, Use::Writes, Span::OneGroup),
];

/// The row of [`APP_METHODS`] for a method, if a member's token may call it.
pub(crate) fn app_method(name: &str) -> Option<(Use, Span)> {
    let row = APP_METHODS.iter().find(|it| it.0 == name);
    row.map(|it| (it.1, it.2))
}

/// What a token is limited to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct TokenLimits {
    /// Whether it can only read.
    pub read_only: bool,
    /// The only group that it can read or write.
    pub group: Option<GroupId>,
}

/// Makes a token that acts for the member, in place of any of theirs that has this name.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct CreateToken {
    /// What it is for.
    pub name: String,
    /// Whether it can only read.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub read_only: bool,
    /// The only group that it can read or write, by id or name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub group: Option<String>,
}

/// A new token. The server keeps only its hash.
#[derive(Clone, Serialize, Deserialize, JsonSchema)]
pub struct NewToken {
    /// The token.
    pub token: String,
    /// Whether it outlasts a restart of the server.
    pub lasts: bool,
}

/// Ends one of the member's tokens.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct RevokeToken {
    /// Its name.
    pub name: String,
}

/// Asks for the member's tokens.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct ListTokens {}

/// A member's tokens that are in force.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Tokens {
    /// Their names.
    pub tokens: Vec<String>,
    /// The limits of those that have any, by name.
    #[serde(default)]
    pub limits: BTreeMap<String, TokenLimits>,
}
