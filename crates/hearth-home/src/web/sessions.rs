//! A session is one member's. It begins with a link that works once or by way of `entry`, and a browser shows it by a token.

use std::sync::Arc;

use axum::Json;
use axum::body::Bytes;
use axum::extract::State;
use axum::http::HeaderMap;
use hearth_core::Did;
use serde::Serialize;
use tokio::sync::OwnedRwLockReadGuard;

use super::resuming::Secret;
use crate::Error;
use crate::api::{self, Done, Method, WebLink};
use crate::clock::now_us;
use crate::members::Member;
use crate::store::passkeys;
use crate::store::web::{self, Session};
use crate::web::App;
use crate::web::bearer;

const LINK_MS: u64 = 24 * 3600 * 1000;
pub(super) const SESSION_MS: u64 = 30 * LINK_MS;

/// What a session may call. None of these concerns another member, tells a secret key, grants a
/// way in that outlasts signing out everywhere, or dials the operator's own network.
const METHODS: &[&str] = &[
    api::AddGuardedPeer::NAME,
    api::AddPasskey::NAME,
    api::Block::NAME,
    api::CloseReport::NAME,
    api::ConfirmOwner::NAME,
    api::DecideRetractions::NAME,
    api::Dismiss::NAME,
    api::Export::NAME,
    api::FindDevices::NAME,
    api::ForgetGroup::NAME,
    api::GetAttachment::NAME,
    api::MakeWebLink::NAME,
    api::RemovePasskey::NAME,
    api::RemovePeer::NAME,
    api::ReportPost::NAME,
    api::Resend::NAME,
    api::RetractAll::NAME,
    api::RevokeDevice::NAME,
    api::SetNotify::NAME,
    api::SetPush::NAME,
    api::Settle::NAME,
    api::SignOut::NAME,
    api::SyncPeers::NAME,
    api::Weigh::NAME,
    api::Write::NAME,
];

/// Those of them that make a new way in.
const WAYS_IN: [&str; 2] = [api::AddPasskey::NAME, api::MakeWebLink::NAME];

impl App {
    /// What to hold from judging a token until its call of `method` is done.
    pub(crate) async fn before_calling(&self, method: &str) -> Option<OwnedRwLockReadGuard<()>> {
        match WAYS_IN.contains(&method) {
            true => Some(self.site.entering.clone().read_owned().await),
            false => None,
        }
    }

    pub(crate) async fn web_link(&self, member: &Member) -> Result<WebLink, Error> {
        let key = self
            .site
            .tokens
            .link(member.did, now_ms(), now_ms() + LINK_MS);
        let origins = [self.site.origin(), self.site.page_origin()];
        let [link, tunnel_link] = origins.map(|origin| format!("{origin}/#key={key}"));
        Ok(WebLink { link, tunnel_link })
    }

    pub(crate) async fn sign_out(&self, member: &Member) -> Result<Done, Error> {
        let (did, _alone) = (member.did, self.site.entering.write().await);
        self.site.tokens.end_links(&did);
        let end = move |db: &_| web::end_sessions(db, &did).and(passkeys::remove(db, &did, None));
        self.db.write_urgently(end).await?;
        Ok(Done {})
    }

    pub(super) async fn begin_session(&self, member: Did) -> Result<Begun, Error> {
        let (secret, now_ms) = (Secret::random(), now_ms());
        let (key, expires_ms) = (secret.key(), now_ms + SESSION_MS);
        let session = Session {
            key,
            member,
            expires_ms,
        };
        let add = |is_passing| {
            move |db: &_| web::add_session(db, secret.id(), &session, now_ms, is_passing)
        };
        match self.db.write(add(false)).await {
            // A member must get in to retract, and that takes none of the room which is kept for it.
            Err(Error::Storage(_)) => self.db.read(add(true)).await?,
            stored => stored?,
        }
        let token = self.site.tokens.token(secret, now_ms, expires_ms);
        Ok(Begun { token })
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
        let Some(secret) = self.site.tokens.session(token) else {
            return Ok(None);
        };
        let session = self.session(secret.id()).await?;
        Ok(session.and_then(|it| self.members.roster.read().get(it.member.as_str()).cloned()))
    }
}

/// A new session.
#[derive(Serialize)]
pub(super) struct Begun {
    token: String,
}

/// The same, for a link.
#[derive(Serialize)]
pub(super) struct Granted {
    token: String,
    /// Whose it is, if the browser may be another member's. It asks before it switches, since anyone
    /// who lives here can send a link of their own. A restart leaves a browser with no token, so on
    /// a shared server only a session of the same member's spares the question.
    stranger: Option<String>,
    /// Whether the browser has shown a session.
    is_signed_in: bool,
}

/// Trades a link's key for a session.
pub(super) async fn sign_in(
    State(app): State<Arc<App>>,
    headers: HeaderMap,
    key: Bytes,
) -> Result<Json<Granted>, Error> {
    let _entering = app.site.entering.read().await;
    let (tokens, now_ms) = (&app.site.tokens, now_ms());
    let did = tokens.take_link(&key, now_ms).ok_or_else(|| {
        let why =
            "this link is used, too old, or from before a restart; get another in the way that you got this one";
        Error::Unauthorized(why.into())
    })?;
    let Begun { token } = app.begin_session(did).await?;
    let before = app.signed_in(bearer(&headers).unwrap_or_default()).await?;
    let member = app.members.member(Some(did.as_str())).await?;
    let is_shared = app.members.roster.read().iter().len() > 1;
    let is_theirs = before.as_ref().is_some_and(|before| before.did == did);
    Ok(Json(Granted {
        token,
        stranger: (is_shared && !is_theirs).then_some(app.spoken_name(&member).await?),
        is_signed_in: before.is_some(),
    }))
}

pub(super) fn now_ms() -> u64 {
    now_us() / 1000
}
