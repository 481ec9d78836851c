//! A session is one member's. It begins with a link that works once, and only its hash is stored.

use std::sync::Arc;

use axum::Json;
use axum::body::Bytes;
use axum::extract::State;
use axum::http::HeaderMap;
use hearth_core::Hash;
use serde::Serialize;

use crate::Error;
use crate::api::routes::bearer;
use crate::api::{self, Done, Method, WebLink};
use crate::home::{Home, now_us};
use crate::members::Member;
use crate::store::web;

const LINK_MS: u64 = 24 * 3600 * 1000;
const SESSION_MS: u64 = 30 * LINK_MS;

/// What a session may call. None of these concerns another member, tells a secret key, grants a
/// device that would outlast the session, or dials the operator's own network.
const METHODS: &[&str] = &[
    api::AddGuardedPeer::NAME,
    api::DecideRetractions::NAME,
    api::Dismiss::NAME,
    api::Export::NAME,
    api::FindDevices::NAME,
    api::ForgetGroup::NAME,
    api::GetAttachment::NAME,
    api::RemovePeer::NAME,
    api::Resend::NAME,
    api::RetractAll::NAME,
    api::RevokeDevice::NAME,
    api::Settle::NAME,
    api::SignOut::NAME,
    api::SyncPeers::NAME,
    api::Write::NAME,
];

impl Home {
    pub(crate) async fn web_link(&self, member: &Member) -> Result<WebLink, Error> {
        let ((key, hash), did) = (secret(), member.did);
        let add = move |db: &_| web::add_session(db, hash, &did, true, (now_ms(), LINK_MS));
        self.db.write(add).await?;
        let link = format!("{}/#key={key}", self.site.origin());
        Ok(WebLink { link })
    }

    pub(crate) async fn sign_out(&self, member: &Member) -> Result<Done, Error> {
        let did = member.did;
        self.db.write(move |db| web::end_sessions(db, &did)).await?;
        Ok(Done {})
    }

    /// The member who calls `method` with a session's token, if it is one.
    pub(crate) async fn caller(
        &self,
        token: &[u8],
        method: &str,
    ) -> Result<Option<Arc<Member>>, Error> {
        match self.signed_in(token).await? {
            Some(_) if !METHODS.contains(&method) => Err(Error::Forbidden(
                "a browser's session cannot do this; use the command line".into(),
            )),
            member => Ok(member),
        }
    }

    pub(super) async fn signed_in(&self, token: &[u8]) -> Result<Option<Arc<Member>>, Error> {
        let hash = Hash::of(&[token]);
        let did = self.db.read(move |db| web::session(db, hash, now_ms()));
        let did = did.await?;
        Ok(did.and_then(|did| self.members.read().get(did.as_str()).cloned()))
    }
}

/// A new session.
#[derive(Serialize)]
pub(super) struct Granted {
    token: String,
    /// Whose it is, if the browser has another member's. It asks before it switches, since anyone
    /// who lives here can send a link of their own.
    stranger: Option<String>,
}

/// Trades a link's key for a session.
pub(super) async fn sign_in(
    State(home): State<Arc<Home>>,
    headers: HeaderMap,
    key: Bytes,
) -> Result<Json<Granted>, Error> {
    let (token, hash) = secret();
    let trade = move |db: &_| {
        let member = web::take_link(db, Hash::of(&[&key]), now_ms())?.ok_or_else(|| {
            Error::Unauthorized("this link is used or too old; `hearth web` prints another".into())
        })?;
        web::add_session(db, hash, &member, false, (now_ms(), SESSION_MS))?;
        Ok(member)
    };
    let did = home.db.write(trade).await?;
    let before = home.signed_in(bearer(&headers).unwrap_or_default()).await?;
    let member = home.member(Some(did.as_str())).await?;
    let stranger = before
        .filter(|before| before.did != did)
        .map(|_| member.name().into());
    Ok(Json(Granted { token, stranger }))
}

fn secret() -> (String, Hash) {
    let secret = Hash(rand::random()).to_string();
    let hash = Hash::of(&[secret.as_bytes()]);
    (secret, hash)
}

fn now_ms() -> u64 {
    now_us() / 1000
}
