//! XRPC's conventions: JSON in and out, and `{error, message}` for every failure.

use std::time::Duration;

use axum::Json;
use axum::body::{Body, to_bytes};
use axum::http::StatusCode;
use axum::http::header::RETRY_AFTER;
use axum::response::{IntoResponse, Response};
use futures_util::TryStreamExt;
use hearth_client::silence::Ear;
use hearth_core::limits::CLIENT_MESSAGE_BYTES;
use hearth_core::wire::{Problem, ProblemCode};
use serde::de::DeserializeOwned;

/// How long a client may be silent in the middle of a request's body.
const SILENCE: Duration = Duration::from_secs(30);

/// A [`Problem`] as an HTTP response.
#[derive(Debug)]
pub struct Failure(pub Problem);

impl From<Problem> for Failure {
    fn from(problem: Problem) -> Self {
        Self(problem)
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let status = match self.0.error {
            ProblemCode::InvalidRequest => StatusCode::BAD_REQUEST,
            ProblemCode::AuthRequired => StatusCode::UNAUTHORIZED,
            ProblemCode::Forbidden => StatusCode::FORBIDDEN,
            ProblemCode::NotFound => StatusCode::NOT_FOUND,
            ProblemCode::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        };
        let after_s = self.0.retry_ms.map(|ms| [(RETRY_AFTER, ms.div_ceil(1000))]);
        (status, after_s, Json(self.0)).into_response()
    }
}

/// Reads a procedure's JSON input, within the limits of size and silence.
pub async fn input<T: DeserializeOwned>(body: Body) -> Result<T, Failure> {
    let invalid = |message| Failure(ProblemCode::InvalidRequest.because(message));
    let ear = Ear::default();
    let heard = ear.clone();
    let chunks = body.into_data_stream();
    let body = Body::from_stream(chunks.inspect_ok(move |chunk| heard.arriving(chunk.len())));
    let read = ear.within(SILENCE, to_bytes(body, CLIENT_MESSAGE_BYTES));
    let Ok(Ok(bytes)) = read.await else {
        return Err(invalid(format!(
            "a request must be at most {CLIENT_MESSAGE_BYTES} bytes, and must not stall for {} \
             seconds; split it",
            SILENCE.as_secs()
        )));
    };
    serde_json::from_slice(&bytes)
        .map_err(|error| invalid(format!("the input is not the expected JSON: {error}")))
}
