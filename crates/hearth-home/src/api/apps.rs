//! Tokens with which a bot or an app acts for one member.
//!
//! A program cannot tell a stopped server's port from a stranger's. So, like a browser's token, these end
//! with the run, unless the server has a proxy. They then last, and are taken only by way of that.

use hearth_core::{Did, Hash, Invalid, limits};
use serde::{Deserialize, Serialize};

use super::*;
use crate::Error;
use crate::home::Home;
use crate::members::Member;
use crate::store::app_tokens;

/// What such a token may call: it reads and writes in groups, and has no say over keys, devices or the server.
pub(super) const APP_METHODS: &[&str] = &[
    FindGroups::NAME,
    FindMembers::NAME,
    Follow::NAME,
    GetAttachment::NAME,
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

impl Home {
    pub(super) async fn create_token(
        &self,
        member: &Member,
        name: String,
    ) -> Result<NewToken, Error> {
        Invalid::within("a token's name in bytes", name.len(), limits::NAME_BYTES)?;
        let (did, era, token) = (
            member.did,
            self.site.era(),
            Hash(rand::random()).to_string(),
        );
        let hash = Hash::of(&[token.as_bytes()]);
        self.db
            .write(move |db| app_tokens::put(db, era, &did, &name, hash))
            .await?;
        let lasts = self.site.has_proxy();
        Ok(NewToken { token, lasts })
    }

    pub(super) async fn revoke_token(
        &self,
        member: &Member,
        name: String,
    ) -> Result<Tokens, Error> {
        let did = member.did;
        match self
            .db
            .write_urgently(move |db| app_tokens::remove(db, &did, &name))
            .await?
        {
            true => self.tokens(member).await,
            false => Err(Error::NotFound(
                "you have no token of that name; see `hearth token list`".into(),
            )),
        }
    }

    pub(super) async fn tokens(&self, member: &Member) -> Result<Tokens, Error> {
        let (did, era) = (member.did, self.site.era());
        let tokens = self
            .db
            .read(move |db| app_tokens::names(db, era, &did))
            .await?;
        Ok(Tokens { tokens })
    }

    /// The member whom the token with this hash acts for, while it is in force.
    pub(super) async fn app_member(&self, hash: Hash) -> Result<Option<Did>, Error> {
        let era = self.site.era();
        self.db
            .read(move |db| app_tokens::member(db, era, hash))
            .await
    }
}
