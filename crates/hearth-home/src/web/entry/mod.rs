//! The ways in for someone who has only a browser: signing up with an invite, signing in by a
//! recovery phrase or a passkey, and bringing an account here by its phrase.
//!
//! Anyone can call these, so nothing is stored until a request has proved an invite or a key.

mod challenges;
mod moving_in;
mod passkeys;
mod phrase;
mod sign_up;
mod vouching;

use crate::web::App;
use std::sync::Arc;

use axum::Router;
use axum::extract::DefaultBodyLimit;
use axum::routing::{get, post};

pub(super) use self::challenges::Challenges;

/// Bytes in one of these requests, at most.
const REQUEST_BYTES: usize = 16 << 10;

pub(super) fn router() -> Router<Arc<App>> {
    Router::new()
        .route("/challenge", post(challenges::challenge))
        .route("/words.txt", get(phrase::words))
        .route("/sign-in/phrase", post(phrase::sign_in))
        .route("/sign-in/passkey", post(passkeys::sign_in))
        .route("/move-in", post(moving_in::move_in))
        .route("/vouch", post(vouching::vouch))
        .route("/sign-up/group", post(sign_up::describe))
        .route("/sign-up", post(sign_up::sign_up))
        .layer(DefaultBodyLimit::max(REQUEST_BYTES))
}
