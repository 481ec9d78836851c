//! Each call as a plain XRPC method: a query if its input fits in a URL, and else a procedure.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, header};
use axum::routing::{get, post};
use axum::{Json, Router};
use data_encoding::BASE64URL_NOPAD;
use hearth_core::cbor;
use hearth_core::wire::call::{
    FindPosts, GetAttestations, GetBodies, GetGroup, GetLog, GetMembers, GetOwnPosts, GetPages,
    GetParts, GetPosts, GetSummaries, GetSummary, GetVerdicts, GetView, GetWitnessed, KeepTexts,
    ListGroups, Method,
};
use hearth_core::wire::{Pass, Problem, ProblemCode};
use serde::de::DeserializeOwned;

use crate::api::xrpc::{Failure, input};
use crate::door::Cleared;
use crate::read::{Caller, Origin, Reads};

type Output<M> = Result<Json<<M as Method>::Output>, Failure>;

/// The read methods.
pub(crate) fn routes(reads: Arc<Reads>) -> Router {
    let methods = [
        ("getGroup", get(query::<GetGroup>)),
        ("getMembers", get(query::<GetMembers>)),
        ("getPosts", get(query::<GetPosts>)),
        ("getLog", get(query::<GetLog>)),
        ("getOwnPosts", get(query::<GetOwnPosts>)),
        ("getAttestations", post(procedure::<GetAttestations>)),
        ("getSummary", post(procedure::<GetSummary>)),
        ("getWitnessed", post(procedure::<GetWitnessed>)),
        ("getSummaries", post(procedure::<GetSummaries>)),
        ("findPosts", post(procedure::<FindPosts>)),
        ("getView", post(procedure::<GetView>)),
        ("getPages", post(procedure::<GetPages>)),
        ("getBodies", post(procedure::<GetBodies>)),
        ("getParts", post(procedure::<GetParts>)),
        ("keepTexts", post(procedure::<KeepTexts>)),
        ("listGroups", get(query::<ListGroups>)),
        ("getVerdicts", post(procedure::<GetVerdicts>)),
    ];
    let add = |router: Router<_>, (name, method)| {
        router.route(&format!("/xrpc/example.hearth.{name}"), method)
    };
    let router = methods.into_iter().fold(Router::new(), add);
    router.with_state(reads)
}

async fn query<M: Method>(
    State(reads): State<Arc<Reads>>,
    headers: HeaderMap,
    parameters: Result<Query<M>, QueryRejection>,
) -> Output<M> {
    let invalid = |wrong: QueryRejection| ProblemCode::InvalidRequest.because(wrong.body_text());
    answer(reads, &headers, parameters.map_err(invalid)?.0).await
}

async fn procedure<M: Method + DeserializeOwned>(
    State(reads): State<Arc<Reads>>,
    headers: HeaderMap,
    body: Body,
) -> Output<M> {
    answer::<M>(reads, &headers, input(body).await?).await
}

async fn answer<M: Method>(reads: Arc<Reads>, headers: &HeaderMap, input: M) -> Output<M> {
    let caller = Caller::new(reads, Origin::Client);
    let reply: Cleared<_> = caller.call(input.into_call(), pass_in(headers)?).await?;
    Ok(Json(M::output(reply.into_inner())?))
}

fn pass_in(headers: &HeaderMap) -> Result<Option<Pass>, Problem> {
    let Some(field) = headers.get(header::AUTHORIZATION) else {
        return Ok(None);
    };
    let pass = || {
        let (scheme, token) = field.to_str().ok()?.split_once(' ')?;
        let token = token.trim().trim_end_matches('=');
        let bytes = BASE64URL_NOPAD.decode(token.as_bytes()).ok()?;
        let is_bearer = scheme.eq_ignore_ascii_case("bearer");
        cbor::decode(&bytes).ok().filter(|_| is_bearer)
    };
    pass().map(Some).ok_or_else(|| {
        ProblemCode::AuthRequired.because(
            "the Authorization header is not a pass; send `Bearer` and the pass's DAG-CBOR in \
             URL-safe base64",
        )
    })
}
