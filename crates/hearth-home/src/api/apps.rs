//! Tokens with which a bot or an app acts for one member.
//!
//! A program cannot tell a stopped server's port from a stranger's. So, like a browser's token, these end
//! with the run, unless the server has a proxy. They then last, and are taken only by way of that.

use serde::{Deserialize, Serialize};

use super::*;

/// What such a token may call: it reads and writes in groups, and has no say over keys, devices or the server.
pub(crate) const APP_METHODS: &[&str] = &[
    FindGroups::NAME,
    FindMembers::NAME,
    Follow::NAME,
    GetAttachment::NAME,
    GetPost::NAME,
    GetThread::NAME,
    ListAudit::NAME,
    ListGroups::NAME,
    ListMembers::NAME,
    ListOutbox::NAME,
    ListPins::NAME,
    ListRequests::NAME,
    ListUnread::NAME,
    ListWithdrawals::NAME,
    PayTexts::NAME,
    Read::NAME,
    Resend::NAME,
    SearchPosts::NAME,
    SetNotify::NAME,
    Settle::NAME,
    ShowGroup::NAME,
    WhoAmI::NAME,
    Write::NAME,
];

/// Makes a token that acts for the member, in place of any of theirs that has this name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CreateToken {
    /// What it is for.
    pub name: String,
}

/// A new token. The server keeps only its hash.
#[derive(Clone, Serialize, Deserialize)]
pub struct NewToken {
    /// The token.
    pub token: String,
    /// Whether it outlasts a restart of the server.
    pub lasts: bool,
}

/// Ends one of the member's tokens.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RevokeToken {
    /// Its name.
    pub name: String,
}

/// Asks for the member's tokens.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListTokens {}

/// A member's tokens that are in force.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tokens {
    /// Their names.
    pub tokens: Vec<String>,
}
