//! The socket that carries a page's calls of the local API.
//!
//! A browser sends an HTTP request again by itself when its connection breaks, to whoever then has
//! the port. It never does that with a socket's messages, and a page opens this socket only to a
//! server that has [proved](super::resuming) itself. So a call reaches that server once, or nobody.
//!
//! A call is a [`Heading`], then its input in binary pieces, then an empty piece.

use std::sync::Arc;

use axum::Router;
use axum::body::{Body, to_bytes};
use axum::extract::Request;
use axum::extract::ws::{Message, WebSocketUpgrade};
use axum::http::header::AUTHORIZATION;
use axum::response::Response;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tower::ServiceExt;

use super::resuming::Secret;
use super::socket::Socket;
use crate::api::REQUEST_BYTES;
use crate::home::Home;

/// A socket is not read while this many of its calls are under way.
const AT_ONCE: usize = 16;

#[derive(Deserialize)]
struct Greeting {
    secret: Secret,
}

/// What begins a call. In its place, `null` only keeps the socket open.
#[derive(Deserialize)]
struct Heading {
    id: u64,
    method: String,
}

#[derive(Serialize)]
struct Reply {
    id: u64,
    /// Whether `json` is the method's output, and not its refusal.
    ok: bool,
    json: String,
}

pub(super) fn open(home: Arc<Home>, api: Router, upgrade: WebSocketUpgrade) -> Response {
    Socket::accept(upgrade, |socket| converse(home, api, socket))
}

async fn converse(home: Arc<Home>, api: Router, mut socket: Socket) -> Option<()> {
    let Greeting { secret } = socket.greeting().await?;
    let Some(resumed) = home.resume(secret).await.ok()? else {
        return socket.sign_out().await;
    };
    socket.send(&true).await?;
    let (mut running, mut begun) = (FuturesUnordered::new(), None::<(Heading, Vec<u8>)>);
    loop {
        let message = tokio::select! {
            Some(reply) = running.next() => {
                let reply: Option<Reply> = reply;
                socket.send(&reply?).await?;
                continue;
            }
            message = socket.message(), if running.len() < AT_ONCE => message?,
        };
        match message {
            Message::Text(text) => {
                let heading: Option<Heading> = serde_json::from_str(&text).ok()?;
                begun = heading.map(|heading| (heading, Vec::new()));
            }
            Message::Binary(piece) if piece.is_empty() => {
                let (heading, input) = begun.take()?;
                running.push(call(api.clone(), &resumed.token, heading, input));
            }
            // One piece past the limit is enough to have it refused.
            Message::Binary(piece) => match &mut begun.as_mut()?.1 {
                input if input.len() <= REQUEST_BYTES => input.extend(piece),
                _ => {}
            },
            _ => {}
        }
    }
}

/// The API judges the session and the method, as it does for a request.
async fn call(api: Router, token: &str, heading: Heading, input: Vec<u8>) -> Option<Reply> {
    let request = Request::post(format!("/api/{}", heading.method))
        .header(AUTHORIZATION, format!("Bearer {token}"))
        .body(Body::from(input));
    let Ok(response) = api.oneshot(request.ok()?).await;
    let ok = response.status().is_success();
    let bytes = to_bytes(response.into_body(), usize::MAX).await.ok()?;
    Some(Reply {
        id: heading.id,
        ok,
        json: String::from_utf8(bytes.into()).ok()?,
    })
}
