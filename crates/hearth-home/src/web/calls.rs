//! The socket that carries a page's calls of the local API.
//!
//! A browser sends an HTTP request again by itself when its connection breaks, to whoever then has
//! the port. It never does that with a socket's messages, and a page opens this socket only to a
//! server that has [proved](super::resuming) itself. So a call reaches that server once, or nobody.
//!
//! A call is a [`Heading`], then its input in pieces, then an empty piece. A reply is its output in
//! pieces, then an [`Ending`]. A piece is binary, and begins with the id of its call. Each side answers
//! one with `true`, and has at most [`WINDOW`] of its own unanswered. Calls take turns, piece by piece,
//! so on a thin line a retraction waits for a few pieces, and not for a photo.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use axum::Router;
use axum::body::{Body, Bytes, to_bytes};
use axum::extract::Request;
use axum::extract::ws::{Message, WebSocketUpgrade};
use axum::http::header::AUTHORIZATION;
use axum::response::Response;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tower::ServiceExt;

use super::resuming::Secret;
use super::socket::{MESSAGE_BYTES, Socket};
use crate::api::REQUEST_BYTES;
use crate::web::App;

/// A page keeps no more calls than this under way.
const AT_ONCE: usize = 16;
const WINDOW: usize = 4;
const PIECE_BYTES: usize = MESSAGE_BYTES - size_of::<Id>();

type Id = u32;

#[derive(Deserialize)]
struct Greeting {
    secret: Secret,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Word {
    Begin(Heading),
    /// `true` answers a piece, and `false`, which is sent back, shows that the socket works.
    Took(bool),
}

#[derive(Deserialize)]
struct Heading {
    id: Id,
    method: String,
}

#[derive(Serialize)]
struct Ending {
    id: Id,
    /// Whether the pieces were the method's output, and not its refusal.
    ok: bool,
}

struct Reply {
    ending: Ending,
    unsent: Bytes,
}

/// The replies that take turns on the line.
#[derive(Default)]
struct Outgoing {
    replies: VecDeque<Reply>,
    unanswered: usize,
}

impl Outgoing {
    async fn send(&mut self, socket: &mut Socket) -> Option<()> {
        while self.unanswered < WINDOW
            && let Some(mut reply) = self.replies.pop_front()
        {
            let piece = reply.unsent.split_to(reply.unsent.len().min(PIECE_BYTES));
            let piece = [&reply.ending.id.to_be_bytes(), &piece[..]].concat();
            socket.send_bytes(piece).await?;
            self.unanswered += 1;
            match reply.unsent.is_empty() {
                true => socket.send(&reply.ending).await?,
                false => self.replies.push_back(reply),
            }
        }
        Some(())
    }
}

pub(super) fn open(app: Arc<App>, api: Router, upgrade: WebSocketUpgrade) -> Response {
    Socket::accept(upgrade, |socket| converse(app, api, socket))
}

async fn converse(app: Arc<App>, api: Router, mut socket: Socket) -> Option<()> {
    let Greeting { secret } = socket.greeting().await?;
    let Some(resumed) = app.resume(secret).await.ok()? else {
        return socket.sign_out().await;
    };
    socket.send(&true).await?;
    let mut begun = HashMap::<Id, (Heading, Vec<u8>)>::new();
    let (mut running, mut outgoing) = (FuturesUnordered::new(), Outgoing::default());
    while begun.len() + running.len() + outgoing.replies.len() <= AT_ONCE {
        outgoing.send(&mut socket).await?;
        let message = tokio::select! {
            Some(reply) = running.next() => {
                let reply: Option<Reply> = reply;
                outgoing.replies.push_back(reply?);
                continue;
            }
            message = socket.message() => message?,
        };
        match message {
            Message::Text(text) => match serde_json::from_str(&text).ok()? {
                Word::Begin(heading) => drop(begun.insert(heading.id, (heading, Vec::new()))),
                Word::Took(true) => outgoing.unanswered = outgoing.unanswered.checked_sub(1)?,
                Word::Took(false) => socket.send(&false).await?,
            },
            Message::Binary(bytes) => {
                let (id, piece) = bytes.split_first_chunk()?;
                let id = Id::from_be_bytes(*id);
                if piece.is_empty() {
                    let (heading, input) = begun.remove(&id)?;
                    running.push(call(api.clone(), &resumed.token, heading, input));
                    continue;
                }
                let (_, input) = begun.get_mut(&id)?;
                // One piece past the limit is enough to have it refused.
                if input.len() <= REQUEST_BYTES {
                    input.extend(piece);
                }
                socket.send(&true).await?;
            }
            _ => {}
        }
    }
    None
}

/// The API judges the session and the method, as it does for a request.
async fn call(api: Router, token: &str, heading: Heading, input: Vec<u8>) -> Option<Reply> {
    let request = Request::post(format!("/api/{}", heading.method))
        .header(AUTHORIZATION, format!("Bearer {token}"))
        .body(Body::from(input));
    let Ok(response) = api.oneshot(request.ok()?).await;
    let (id, ok) = (heading.id, response.status().is_success());
    Some(Reply {
        ending: Ending { id, ok },
        unsent: to_bytes(response.into_body(), usize::MAX).await.ok()?,
    })
}
