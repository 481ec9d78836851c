//! XRPC's conventions: JSON in and out, and `{error, message}` for every failure.

use std::time::Duration;

use axum::Json;
use axum::body::{Body, to_bytes};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use hearth_core::limits::CLIENT_MESSAGE_BYTES;
use hearth_core::wire::{Problem, ProblemCode};
use serde::de::DeserializeOwned;

/// How long a client may take to send a request's body.
const BODY_WAIT: Duration = Duration::from_secs(30);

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
        (status, Json(self.0)).into_response()
    }
}

/// Reads a procedure's JSON input, within the limits of size and time.
pub async fn input<T: DeserializeOwned>(body: Body) -> Result<T, Failure> {
    let invalid = |message| Failure(ProblemCode::InvalidRequest.because(message));
    let read = tokio::time::timeout(BODY_WAIT, to_bytes(body, CLIENT_MESSAGE_BYTES));
    let Ok(Ok(bytes)) = read.await else {
        return Err(invalid(format!(
            "a request must be at most {CLIENT_MESSAGE_BYTES} bytes, and arrive within {} \
             seconds; split it",
            BODY_WAIT.as_secs()
        )));
    };
    serde_json::from_slice(&bytes)
        .map_err(|error| invalid(format!("the input is not the expected JSON: {error}")))
}
