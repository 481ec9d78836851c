//! The XRPC method `submit`, on a relay.

use std::future::poll_fn;
use std::task::Poll;

use axum::body::Body;
use axum::routing::post;
use axum::{Json, Router};
use hearth_core::wire::{Answers, ClientMessage, Problem, ServerMessage, Submit};

use super::{FIRST_CREDIT, Forwarder};
use crate::api::Part;
use crate::api::xrpc::{Failure, input};

/// Each request is a client of its own, with a `forwarder`.
pub(in crate::relay) fn routes(
    forwarder: impl Fn() -> Forwarder + Clone + Send + Sync + 'static,
) -> Router {
    let method = move |body: Body| async move {
        Ok::<_, Failure>(Json(submit(forwarder(), input(body).await?).await?))
    };
    Router::new().route("/xrpc/example.hearth.submit", post(method))
}

async fn submit(mut forwarder: Forwarder, submit: Submit) -> Result<Answers, Problem> {
    let (count, mut runs, mut credit) = (submit.runs.len(), Vec::new(), FIRST_CREDIT);
    forwarder.receive(ClientMessage::Submit(submit));
    while runs.len() < count {
        let next = poll_fn(|cx| match forwarder.poll_end(cx) {
            Poll::Ready(problem) => Poll::Ready(Err(problem)),
            Poll::Pending => forwarder.poll_next(cx),
        });
        if let Some(ServerMessage::Answers(answers)) = ServerMessage::decode(&next.await?)? {
            runs.extend(answers.runs);
            credit = answers.credit;
        }
    }
    Ok(Answers { runs, credit })
}
