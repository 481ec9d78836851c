//! The server's side of the local API.

use std::convert::Infallible;
use std::sync::Arc;

use axum::body::{Body, Bytes};
use axum::extract::{Request, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::{Extension, Router};
use futures_util::{FutureExt, StreamExt};
use hearth_core::Hash;
use serde::Serialize;

use super::apps::APP_METHODS;
use super::*;
use crate::Error;
use crate::home::{Home, to_its_end};
use crate::members::Member;
use crate::views::timely::{self, Dated};
use crate::web::Way;

/// The hash of the member's token that a request came with.
#[derive(Clone, Copy)]
struct AppToken(Hash);

/// Marks a request for a method that exists.
#[derive(Clone, Copy)]
struct KnownMethod;

/// Every method, behind the credential `token`. A browser's session opens some of them.
pub(crate) fn router(home: Arc<Home>, token: String) -> Router {
    let routes =
        Routes(Router::new())
            .server(|home, request: AddMember| async move { home.add_member(request).await })
            .server(|home, _: ListResidents| async move { Ok(home.residents()) })
            .server(|home, _: RequestDevice| async move { home.request_device().await })
            .member(|home, me, _: WhoAmI| async move { Ok(home.identity(&me)) })
            .member(|home, me, _: MakeWebLink| async move { home.web_link(&me).await })
            .member(|home, me, _: SignOut| async move { home.sign_out(&me).await })
            .member(
                |home, me, it: CreateToken| async move { home.create_token(&me, it.name).await },
            )
            .member(
                |home, me, it: RevokeToken| async move { home.revoke_token(&me, it.name).await },
            )
            .member(|home, me, _: ListTokens| async move { home.tokens(&me).await })
            .member(|home, me, it: Block| async move { home.block(&me, it).await })
            .member(|home, me, it: ReportPost| async move { home.report_post(&me, it).await })
            .member(|home, me, it: CloseReport| async move { home.close_report(&me, it).await })
            .server(|home, it: SetPush| async move { home.set_push(it).await })
            .member(|home, me, it: AddPasskey| async move { home.add_passkey(&me, it).await })
            .member(|home, me, it: RemovePasskey| async move { home.remove_passkey(&me, it).await })
            .member(|home, me, it: SetSignUps| async move { home.set_sign_ups(&me, it).await })
            .server(|home, it: RemoveSignUp| async move { home.remove_sign_up(&it.member).await })
            .server(|home, _: ListSignUps| async move { home.sign_ups().await })
            .member(|home, me, it: Dismiss| async move { home.dismiss(&me, it.edit).await })
            .member(|home, me, it: Weigh| async move { home.weigh(&me, it).await })
            .member(|home, me, _: ShowPhrase| async move { home.phrase(&me).await })
            .member(|home, me, _: CheckPhrase| async move { home.phrase_state(&me).await })
            .member(|home, me, it: RemoveRootKey| async move {
                home.remove_root_key(&me, &it.phrase).await
            })
            .member(|home, me, it: ConfirmOwner| async move { home.confirm_owner(&me, it).await })
            .member(|home, me, it: GrantDevice| async move { home.grant_device(&me, it).await })
            .member(|home, me, _: ListDevices| async move { home.list_devices(&me).await })
            .member(|home, me, _: FindDevices| async move { home.find_devices(&me).await })
            .member(|home, me, it: RevokeDevice| async move { home.revoke_device(&me, it).await })
            .member(
                |home, me, _: ListRetractions| async move { home.disowned_retractions(&me).await },
            )
            .member(|home, me, it: DecideRetractions| async move {
                home.decide_retractions(&me, it).await
            })
            .member(|home, me, it: OfferPairing| async move { home.offer_pairing(me, it) })
            .server(|home, it: AcceptPairing| async move { home.accept_pairing(it).await })
            .member(|home, me, _: GetPeerAddress| async move { home.peer_address(&me) })
            .member(
                |home, me, it: AddPeer| async move { home.add_peer(&me, &it.address, false).await },
            )
            .member(|home, me, it: AddGuardedPeer| async move {
                home.add_peer(&me, &it.address, true).await
            })
            .member(|home, me, it: RemovePeer| async move { home.remove_peer(&me, it.key).await })
            .member(|home, me, _: ListPeers| async move { home.list_peers(&me).await })
            .member(|home, me, _: SyncPeers| async move { home.sync_peers(&me).await })
            .member(|home, me, it: AwaitDevices| async move { home.await_devices(&me, it).await })
            .member(|home, me, it: WriteOnce| async move { home.write(&me, it).await })
            .member(|home, me, it: Resend| async move { home.resend(&me, it).await })
            .member(|home, me, it: RetractAll| async move { home.retract_all(&me, it).await })
            .member(|home, me, it: Settle| async move { home.settle(&me, it).await })
            .member(|home, me, it: PayTexts| async move { home.pay_texts(&me, it).await })
            .member(|home, me, it: ListOutbox| async move { home.outbox(&me, it).await })
            .member(|home, me, it: ListRecords| async move {
                home.sweep_unseen(me.did).await;
                home.records(&me, it).await
            })
            .member(|home, me, it: Export| async move {
                if it.from.is_none() {
                    home.sweep_unseen(me.did).await;
                }
                home.export(&me, it).await
            })
            .member(|home, me, it: Import| async move { home.import(&me, it).await })
            .member(|home, me, it: FetchRecords| async move { home.fetch_records(&me, it).await })
            .view(|home, me, _: GetStatus| async move { home.status(&me).await })
            .view(|home, me, _: ListGroups| async move { home.list_groups(&me).await })
            .view(|home, me, it: ShowGroup| async move { home.show_group(&me, &it.group).await })
            .member(|home, me, it: LocateLog| async move { home.locate_log(&me, &it.group).await })
            .member(
                |home, me, it: ForgetGroup| async move { home.forget_group(&me, &it.group).await },
            )
            .view(|home, me, it: ListMembers| async move { home.list_members(&me, it).await })
            .view(|home, me, it: FindMembers| async move { home.find_members(&me, it).await })
            .view(|home, me, it: ListUnread| async move { home.list_unread(&me, it).await })
            .member(|home, me, it: SetNotify| async move { home.set_notify(&me, it).await })
            .view(|home, me, it: ListRequests| async move { home.requests(&me, it).await })
            .view(|home, me, it: ListAudit| async move { home.audit(&me, it).await })
            .view(|home, me, it: GetAttachment| async move { home.attachment(&me, it).await })
            .member(|home, me, it: FindGroups| async move { home.find_groups(&me, it).await })
            .member(|home, me, it: ListWithdrawals| async move { home.withdrawals(&me, it) })
            .view(|home, me, it: ListPins| async move { home.pins(&me, it).await })
            .view(|home, me, it: Read| async move { home.read(&me, it).await });
    (routes.0.route(&path::<Follow>(), post(follow)))
        .fallback(async || no_such_method())
        .layer(middleware::from_fn_with_state(
            (home.clone(), digest(token.as_bytes())),
            authorize,
        ))
        .route_layer(Extension(KnownMethod))
        .with_state(home)
}

fn no_such_method() -> Error {
    Error::NotFound("there is no such method; check its name, and this server's release".into())
}

struct Routes(Router<Arc<Home>>);

impl Routes {
    /// Adds a method that concerns the whole server.
    fn server<M: Method, F>(self, handle: fn(Arc<Home>, M) -> F) -> Self
    where
        F: Future<Output = Result<M::Output, Error>> + Send + 'static,
    {
        self.add(move |home, _, input| handle(home, input))
    }

    /// Adds a method that a member calls.
    fn member<M: Method, F>(self, handle: fn(Arc<Home>, Arc<Member>, M) -> F) -> Self
    where
        F: Future<Output = Result<M::Output, Error>> + Send + 'static,
    {
        self.add(
            move |home: Arc<Home>, named: Option<String>, input| async move {
                let member = home.member(named.as_deref()).await?;
                handle(home, member, input).await
            },
        )
    }

    /// The same, for one that shows a view.
    fn view<M: Method<Output: Dated> + Clone + Sync, F>(
        self,
        handle: fn(Arc<Home>, Arc<Member>, M) -> F,
    ) -> Self
    where
        F: Future<Output = Result<M::Output, Error>> + Send + 'static,
    {
        self.add(
            move |home: Arc<Home>, named: Option<String>, input: M| async move {
                let member = home.member(named.as_deref()).await?;
                timely::answer(|| handle(home.clone(), member.clone(), input.clone())).await
            },
        )
    }

    fn add<M: Method, F>(
        self,
        handle: impl FnOnce(Arc<Home>, Option<String>, M) -> F + Copy + Send + Sync + 'static,
    ) -> Self
    where
        F: Future<Output = Result<M::Output, Error>> + Send + 'static,
    {
        let handler = move |State(home), request| async move {
            let (named, input) = parse::<M>(request).await?;
            let output = to_its_end(handle(home, named, input)).await?;
            Ok::<_, Error>(json(StatusCode::OK, &output))
        };
        Self(self.0.route(&path::<M>(), post(handler)))
    }
}

#[expect(clippy::expect_used, reason = "plain data always encodes")]
async fn follow(State(home): State<Arc<Home>>, request: Request) -> Result<Response, Error> {
    let token = request.extensions().get::<AppToken>().copied();
    let (named, input) = parse::<Follow>(request).await?;
    let member = home.member(named.as_deref()).await?;
    let updates = to_its_end(home.clone().follow(member, input)).await?;
    let until_revoked = updates.take_while(move |lines| {
        let home = home.clone();
        let is_stale_mark = |it: &Line| matches!(it.update, Update::View { stale: true, .. });
        let only_warns = lines.iter().all(is_stale_mark);
        async move {
            let Some(AppToken(hash)) = token else {
                return true;
            };
            // Behind a hung disk a stream may still be told that it is stale. Otherwise it ends.
            let judged = tokio::time::timeout(STALE_LAG, home.app_member(hash)).await;
            judged.map_or(only_warns, |it| matches!(it, Ok(Some(_))))
        }
    });
    let lines = until_revoked.map(|updates| {
        let lines = updates
            .iter()
            .map(|it| serde_json::to_string(it).expect("plain data") + "\n");
        Ok::<String, Infallible>(lines.collect())
    });
    Ok((
        // Without the second, nginx keeps the lines until its buffer is full.
        [
            ("content-type", "application/jsonl"),
            ("x-accel-buffering", "no"),
        ],
        Body::from_stream(lines),
    )
        .into_response())
}

fn path<M: Method>() -> String {
    format!("/api/{}", M::NAME)
}

/// Tokens are compared by their hashes, so the time taken tells nothing about them.
fn digest(token: &[u8]) -> Hash {
    Hash::of(&[token])
}

/// The token that a request carries.
pub(crate) fn bearer(headers: &HeaderMap) -> Option<&[u8]> {
    headers
        .get(header::AUTHORIZATION)?
        .as_bytes()
        .strip_prefix(b"Bearer ")
}

async fn authorize(
    State((home, expected)): State<(Arc<Home>, Hash)>,
    request: Request,
    next: Next,
) -> Result<Response, Error> {
    if bearer(request.headers()).map(digest) == Some(expected) {
        return Ok(next.run(request).await);
    }
    // A stranger's input is never read. A member's can be held back until their token has ended, so
    // that is judged again.
    let (mut head, body) = request.into_parts();
    identify(&home, &mut head).await?;
    let body = whole(body).await?;
    let entering = home.before_calling(method_of(&head)).await;
    identify(&home, &mut head).await?;
    let response = next.run(Request::from_parts(head, body.into()));
    match entering {
        None => Ok(response.await),
        // A caller who hangs up must not release it early.
        Some(entering) => tokio::spawn(response.inspect(|_| drop(entering)))
            .await
            .map_err(|error| Error::Unavailable(error.to_string())),
    }
}

fn method_of(head: &Parts) -> &str {
    head.uri.path().trim_start_matches("/api/")
}

/// Names in a request the member whom its token acts for, if that token may call the method.
#[expect(clippy::expect_used, reason = "a DID is plain ASCII")]
async fn identify(home: &Home, head: &mut Parts) -> Result<(), Error> {
    let (method, token) = (method_of(head), bearer(&head.headers).unwrap_or_default());
    let hash = digest(token);
    let did = if let Some(member) = home.caller(token, method).await? {
        member.did
    } else if let Some(did) = home.app_member(hash).await? {
        if head.extensions.get::<KnownMethod>().is_none() {
            return Err(no_such_method());
        }
        if !APP_METHODS.contains(&method) {
            return Err(Error::Forbidden(
                "a member's token cannot do this; use the command line".into(),
            ));
        }
        if home.site.has_proxy() && head.extensions.get() != Some(&Way::Proxy) {
            let origin = home.site.origin();
            return Err(Error::Forbidden(format!(
                "send this token only to {origin}, since others can take a port"
            )));
        }
        head.extensions.insert(AppToken(hash));
        did
    } else {
        return Err(Error::Unauthorized(
            "the credential is missing or wrong; send the token in api.json, in the personal \
             server's folder, as a bearer token"
                .into(),
        ));
    };
    let did = did.as_str().parse().expect("a DID is plain ASCII");
    head.headers.insert(MEMBER_HEADER, did);
    Ok(())
}

async fn whole(body: Body) -> Result<Bytes, Error> {
    let bytes = axum::body::to_bytes(body, REQUEST_BYTES).await;
    bytes.map_err(|_| {
        Error::Invalid(format!(
            "the request is cut short, or past the limit of {REQUEST_BYTES} bytes"
        ))
    })
}

/// The member that a request names, and its input.
async fn parse<M: Method>(request: Request) -> Result<(Option<String>, M), Error> {
    let named = request.headers().get(MEMBER_HEADER);
    let named = named.map(|name| String::from_utf8_lossy(name.as_bytes()).into_owned());
    let body = whole(request.into_body()).await?;
    let input = input_of(&body).map_err(|error| {
        Error::Invalid(format!(
            "this is not the JSON that {} takes: {error}",
            M::NAME
        ))
    })?;
    Ok((named, input))
}

fn input_of<M: Method>(json: &[u8]) -> serde_json::Result<M> {
    let mut reader = serde_json::Deserializer::from_slice(json);
    let input = super::strict::strictly(&mut reader)?;
    reader.end().map(|()| input)
}

#[expect(clippy::expect_used, reason = "plain data always encodes")]
fn json(status: StatusCode, value: &impl Serialize) -> Response {
    let body = serde_json::to_vec(value).expect("plain data");
    (status, [(header::CONTENT_TYPE, "application/json")], body).into_response()
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        let status = match self {
            Self::Invalid(_) => StatusCode::BAD_REQUEST,
            Self::Unauthorized(_) => StatusCode::UNAUTHORIZED,
            Self::Forbidden(_) => StatusCode::FORBIDDEN,
            Self::NotFound(_) => StatusCode::NOT_FOUND,
            Self::Unavailable(_) | Self::Unanswered(_) => StatusCode::SERVICE_UNAVAILABLE,
            Self::Storage(_) => StatusCode::INSUFFICIENT_STORAGE,
        };
        json(status, &self)
    }
}
