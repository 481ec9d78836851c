//! How an open page keeps its session when the server restarts, and its token ends.
//!
//! The page holds a ticket in its script's memory, where no other page can read it. Before each
//! connection it has the server prove that it knows the ticket's key and listens where it did. Only
//! then does it open new sockets, and trade the ticket's secret for this run's token. A program
//! that holds the port can pass the challenge on only to a server that has the port back, and then
//! the new sockets are not its own.

use std::sync::Arc;

use aws_lc_rs::hmac;
use axum::Json;
use axum::extract::State;
use axum::extract::ws::WebSocketUpgrade;
use axum::http::HeaderMap;
use axum::response::Response;
use hearth_core::{Did, Hash};
use serde::{Deserialize, Serialize};

use super::sessions::{SESSION_MS, now_ms};
use super::socket::Socket;
use crate::Error;
use crate::store::web::{self, Session};
use crate::web::App;
use crate::web::bearer;

/// What makes a session someone's. The database has only hashes of it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Secret(pub(super) Hash);

impl Secret {
    pub(super) fn random() -> Self {
        Self(Hash(rand::random()))
    }

    /// What the server proves itself with.
    pub(super) fn key(&self) -> Hash {
        Hash::of(&[b"hearth.session.key.1\0", &self.0.0])
    }

    /// What names the session to anyone.
    pub(super) fn id(&self) -> Hash {
        Hash::of(&[b"hearth.session.id.1\0", &self.key().0])
    }
}

#[derive(Serialize)]
pub(super) struct Ticket {
    id: Hash,
    key: Hash,
    secret: Secret,
    address: String,
    member: Did,
    /// What ends the session, and can do nothing else.
    farewell: String,
}

/// What a page gets for its secret.
#[derive(Serialize)]
pub(super) struct Resumed {
    pub(super) token: String,
    /// This run's own origin, which alone may store the token.
    origin: Option<String>,
}

#[derive(Deserialize)]
struct Challenge {
    id: Hash,
    nonce: String,
}

impl App {
    /// The session with this id, unless it has ended.
    pub(super) async fn session(&self, id: Hash) -> Result<Option<Session>, Error> {
        self.db.read(move |db| web::session(db, id, now_ms())).await
    }

    /// This run's token for a session, unless it has ended.
    pub(super) async fn resume(&self, secret: Secret) -> Result<Option<Resumed>, Error> {
        let session = self.session(secret.id()).await?;
        Ok(session.map(|it| Resumed {
            token: self.site.tokens.token(secret, now_ms(), it.expires_ms),
            origin: self.site.own.clone(),
        }))
    }
}

/// Gives a page that has just loaded the ticket for its token. A session that is used goes on.
pub(super) async fn ticket(
    State(app): State<Arc<App>>,
    headers: HeaderMap,
) -> Result<Json<Ticket>, Error> {
    let secret = bearer(&headers).and_then(|token| app.site.tokens.session(token));
    let out = || Error::Unauthorized("this browser is signed out; sign in again".into());
    let secret = secret.ok_or_else(out)?;
    let session = app.session(secret.id()).await?.ok_or_else(out)?;
    let expires_ms = now_ms() + SESSION_MS;
    if expires_ms > session.expires_ms + SESSION_MS / 30 {
        // A full disk must not keep a member out.
        app.db
            .write(move |db| web::prolong_session(db, secret.id(), expires_ms))
            .await
            .ok();
    }
    Ok(Json(Ticket {
        id: secret.id(),
        key: secret.key(),
        secret,
        address: app.site.address.clone(),
        member: session.member,
        farewell: format!("{}.{}", secret.id(), parting_word(&secret.key())),
    }))
}

fn parting_word(key: &Hash) -> Hash {
    Hash::of(&[b"hearth.session.farewell.1\0", &key.0])
}

/// Ends the session that a farewell is of. One that is of none needs no repeating either, so it is taken too.
pub(super) async fn farewell(State(app): State<Arc<App>>, said: String) -> Result<(), Error> {
    let (id, word) = said.split_once('.').unwrap_or_default();
    let Ok(id) = id.parse() else { return Ok(()) };
    // Hashes are compared, so the time that it takes tells nothing of the word.
    let digest = |word: &str| Hash::of(&[word.as_bytes()]);
    let is_its = |it: Session| digest(&parting_word(&it.key).to_string()) == digest(word);
    if app.session(id).await?.is_some_and(is_its) {
        let end = move |db: &_| web::end_session(db, id);
        app.db.write_urgently(end).await?;
    }
    Ok(())
}

/// Answers one challenge. It is a socket because a browser would keep a request's connection, to
/// whoever answered, and send later requests over it.
pub(super) async fn prove(State(app): State<Arc<App>>, upgrade: WebSocketUpgrade) -> Response {
    Socket::accept(upgrade, async move |mut socket| {
        let Challenge { id, nonce } = socket.greeting().await?;
        let Some(session) = app.session(id).await.ok()? else {
            return socket.sign_out().await;
        };
        let key = hmac::Key::new(hmac::HMAC_SHA256, session.key.to_string().as_bytes());
        let proof = hmac::sign(&key, format!("{} {nonce}", app.site.address).as_bytes());
        socket.send(&proof.as_ref()).await
    })
}
