//! XRPC's conventions: JSON in and out, and `{error, message}` for every failure.

use std::time::Duration;

use axum::Json;
use axum::body::{Body, to_bytes};
use axum::extract::Request;
use axum::http::header::{self, RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{Method, StatusCode, Uri};
use axum::middleware::Next;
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
        let scheme = (status == StatusCode::UNAUTHORIZED).then_some([(WWW_AUTHENTICATE, "Bearer")]);
        (status, after_s, scheme, Json(self.0)).into_response()
    }
}

/// The answer to a GET of a procedure, or a POST of a query.
pub(super) async fn wrong_verb(verb: Method, uri: Uri) -> Failure {
    Failure(
        ProblemCode::InvalidRequest.because(format!("there is no method {verb} {}", uri.path())),
    )
}

/// The answer for a path that no method has.
pub(super) async fn unknown(uri: Uri) -> Response {
    let message = format!("there is no method {}", uri.path());
    if !uri.path().starts_with("/xrpc/") {
        return Failure(ProblemCode::NotFound.because(message)).into_response();
    }
    let refusal = serde_json::json!({"error": "MethodNotImplemented", "message": message});
    (StatusCode::NOT_IMPLEMENTED, Json(refusal)).into_response()
}

/// Lets any site's page call the methods. A browser adds no credential of its own here, so a page gets
/// only what is public, or what a pass that it holds allows.
pub(super) async fn for_any_origin(request: Request, next: Next) -> Response {
    let allowed = [
        (header::ACCESS_CONTROL_ALLOW_ORIGIN, "*"),
        (header::ACCESS_CONTROL_EXPOSE_HEADERS, "*"),
    ];
    if request.method() != Method::OPTIONS {
        return (allowed, next.run(request).await).into_response();
    }
    let preflight = [
        (
            header::ACCESS_CONTROL_ALLOW_HEADERS,
            "authorization, content-type",
        ),
        (header::ACCESS_CONTROL_MAX_AGE, "86400"),
    ];
    (StatusCode::NO_CONTENT, allowed, preflight).into_response()
}

/// Reads a procedure's JSON input, within the limits of size and silence.
pub async fn input<T: DeserializeOwned>(body: Body) -> Result<T, Failure> {
    input_within(body, CLIENT_MESSAGE_BYTES).await
}

/// The same, with another limit of size.
pub(crate) async fn input_within<T: DeserializeOwned>(
    body: Body,
    most_bytes: usize,
) -> Result<T, Failure> {
    let invalid = |message| Failure(ProblemCode::InvalidRequest.because(message));
    let ear = Ear::default();
    let heard = ear.clone();
    let chunks = body.into_data_stream();
    let body = Body::from_stream(chunks.inspect_ok(move |chunk| heard.arriving(chunk.len())));
    let read = ear.within(SILENCE, to_bytes(body, most_bytes));
    let Ok(Ok(bytes)) = read.await else {
        return Err(invalid(format!(
            "a request must be at most {most_bytes} bytes, and must not stall for {} \
             seconds; split it",
            SILENCE.as_secs()
        )));
    };
    serde_json::from_slice(&bytes)
        .map_err(|error| invalid(format!("the input is not the expected JSON: {error}")))
}
