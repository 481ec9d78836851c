//! The server's side of the local API.

use std::convert::Infallible;
use std::sync::Arc;

use axum::body::{Body, Bytes};
use axum::extract::{Request, State};
use axum::http::request::Parts;
use axum::http::{StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::{Extension, Router};
use futures_util::{FutureExt, StreamExt};
use hearth_core::{Did, GroupId, Hash};
use serde::Serialize;

use crate::Error;
use crate::api::*;
use crate::members::Member;
use crate::tasks::to_its_end;
use crate::views::timely::{self, Dated};
use crate::web::App;
use crate::web::Way;
use crate::web::bearer;

/// The hash of the member's token that a request came with.
#[derive(Clone, Copy)]
struct AppToken(Hash);

/// Marks a request for a method that exists.
#[derive(Clone, Copy)]
struct KnownMethod;

/// Every method, behind the credential `token`. A browser's session opens some of them.
pub(crate) fn router(app: Arc<App>, token: String) -> Router {
    let routes = Routes(Router::new())
        .server(|app, request: AddMember| async move { app.members.add_member(request).await })
        .server(|app, _: ListResidents| async move { Ok(app.members.residents()) })
        .server(|app, _: RequestDevice| async move { app.owning.request_device().await })
        .member(|app, me, _: WhoAmI| async move { Ok(app.members.identity(&me)) })
        .member(|app, me, _: MakeWebLink| async move { app.web_link(&me).await })
        .member(|app, me, _: SignOut| async move { app.sign_out(&me).await })
        .member(|app, me, it: CreateToken| async move { app.create_token(&me, it).await })
        .member(|app, me, it: RevokeToken| async move { app.revoke_token(&me, it.name).await })
        .member(|app, me, _: ListTokens| async move { app.tokens(&me).await })
        .member(|app, me, it: Block| async move { app.block(&me, it).await })
        .member(|app, me, it: ReportPost| async move { app.report_post(&me, it).await })
        .view(|app, me, it: ListReports| async move { app.views.reports(&me, it).await })
        .member(|app, me, it: GetReason| async move { app.views.reason(&me, it).await })
        .member(|app, me, it: CloseReport| async move { app.close_report(&me, it).await })
        .server(|app, it: SetPush| async move { app.set_push(it).await })
        .member(|app, me, it: AddPasskey| async move { app.add_passkey(&me, it).await })
        .member(|app, me, it: RemovePasskey| async move { app.remove_passkey(&me, it).await })
        .member(|app, me, it: SetSignUps| async move { app.set_sign_ups(&me, it).await })
        .server(|app, it: RemoveSignUp| async move { app.remove_sign_up(&it.member).await })
        .server(|app, it: LimitSignUps| async move { app.limit_sign_ups(it.hourly).await })
        .server(|app, it: NoteBackup| async move { crate::backup::note(&app.db, it).await })
        .server(|app, _: ListSignUps| async move { app.sign_ups().await })
        .member(|app, me, it: Dismiss| async move { app.writes.dismiss(&me, it.edit).await })
        .member(|app, me, it: Weigh| async move { app.weigh(&me, it).await })
        .member(|app, me, _: ShowPhrase| async move { app.owning.phrase(&me).await })
        .member(|app, me, _: CheckPhrase| async move { app.owning.phrase_state(&me).await })
        .member(|app, me, it: RemoveRootKey| async move {
            app.owning.remove_root_key(&me, &it.phrase).await
        })
        .member(|app, me, it: ConfirmOwner| async move { app.writes.confirm_owner(&me, it).await })
        .member(|app, me, it: GrantDevice| async move { app.owning.grant_device(&me, it).await })
        .member(|app, me, _: ListDevices| async move { app.owning.list_devices(&me).await })
        .member(|app, me, _: FindDevices| async move { app.owning.find_devices(&me).await })
        .member(|app, me, it: RevokeDevice| async move { app.owning.revoke_device(&me, it).await })
        .member(
            |app, me, _: ListRetractions| async move { app.owning.disowned_retractions(&me).await },
        )
        .member(|app, me, it: DecideRetractions| async move {
            app.owning.decide_retractions(&me, it).await
        })
        .member(|app, me, it: OfferPairing| async move { app.peers.offer_pairing(me, it) })
        .server(|app, it: AcceptPairing| async move { app.peers.clone().accept_pairing(it).await })
        .member(|app, me, _: GetPeerAddress| async move { app.peers.peer_address(&me) })
        .member(
            |app, me, it: AddPeer| async move { app.peers.add_peer(&me, &it.address, false).await },
        )
        .member(|app, me, it: AddGuardedPeer| async move {
            app.peers.add_peer(&me, &it.address, true).await
        })
        .member(|app, me, it: RemovePeer| async move { app.peers.remove_peer(&me, it.key).await })
        .member(|app, me, _: ListPeers| async move { app.peers.list_peers(&me).await })
        .member(|app, me, _: SyncPeers| async move { app.peers.sync_peers(&me).await })
        .member(|app, me, it: AwaitDevices| async move { app.peers.await_devices(&me, it).await })
        .member(|app, me, it: Resend| async move { app.writes.resend(&me, it).await })
        .member(|app, me, it: RetractAll| async move { app.owning.retract_all(&me, it).await })
        .member(|app, me, it: Settle| async move { app.writes.settle(&me, it).await })
        .member(|app, me, it: PayTexts| async move { app.writes.pay_texts(&me, it).await })
        .member(|app, me, it: ListOutbox| async move { app.writes.outbox(&me, it).await })
        .member(|app, me, it: ListRecords| async move {
            app.owning.sweep_unseen(me.did).await;
            app.owning.records(&me, it).await
        })
        .member(|app, me, it: Export| async move {
            if it.from.is_none() {
                app.owning.sweep_unseen(me.did).await;
            }
            app.owning.export(&me, it).await
        })
        .member(|app, me, it: Import| async move { app.owning.import(&me, it).await })
        .member(|app, me, it: FetchRecords| async move { app.owning.fetch_records(&me, it).await })
        .view(|app, me, _: GetStatus| async move { app.views.status(&me).await })
        .view(|app, me, _: ListGroups| async move { app.views.list_groups(&me).await })
        .view(|app, me, it: ShowGroup| async move { app.views.show_group(&me, &it.group).await })
        .member(|app, me, it: LocateLog| async move { app.views.locate_log(&me, &it.group).await })
        .member(
            |app, me, it: ForgetGroup| async move { app.views.forget_group(&me, &it.group).await },
        )
        .view(|app, me, it: ListMembers| async move { app.views.list_members(&me, it).await })
        .view(|app, me, it: FindMembers| async move { app.views.find_members(&me, it).await })
        .view(|app, me, it: ListUnread| async move { app.list_unread(&me, it).await })
        .member(|app, me, it: SetNotify| async move { app.set_notify(&me, it).await })
        .view(|app, me, it: ListRequests| async move { app.views.requests(&me, it).await })
        .view(|app, me, it: ListAudit| async move { app.views.audit(&me, it).await })
        .view(|app, me, it: GetAttachment| async move { app.views.attachment(&me, it).await })
        .member(|app, me, it: FindGroups| async move { app.views.find_groups(&me, it).await })
        .member(|app, me, it: ListWithdrawals| async move { app.views.withdrawals(&me, it) })
        .view(|app, me, it: ListPins| async move { app.views.pins(&me, it).await })
        .view(|app, me, it: GetPost| async move { app.views.one_post(&me, it).await })
        .view(|app, me, it: GetThread| async move { app.views.thread(&me, it).await })
        .view(|app, me, it: SearchPosts| async move { app.search.search_posts(&me, it).await })
        .view(|app, me, it: Read| async move { app.views.read(&me, it).await });
    (routes.0.route(&path::<Follow>(), post(follow)))
        .route(&path::<WriteOnce>(), post(write))
        .route(&path::<BackUp>(), post(back_up))
        .fallback(async || no_such_method())
        .layer(middleware::from_fn_with_state(
            (app.clone(), digest(token.as_bytes())),
            authorize,
        ))
        .route_layer(Extension(KnownMethod))
        .with_state(app)
}

fn no_such_method() -> Error {
    Error::NotFound("there is no such method; check its name, and this server's release".into())
}

struct Routes(Router<Arc<App>>);

impl Routes {
    /// Adds a method that concerns the whole server.
    fn server<M: Method, F>(self, handle: fn(Arc<App>, M) -> F) -> Self
    where
        F: Future<Output = Result<M::Output, Error>> + Send + 'static,
    {
        self.add(move |app, _, input| handle(app, input))
    }

    /// Adds a method that a member calls.
    fn member<M: Method, F>(self, handle: fn(Arc<App>, Arc<Member>, M) -> F) -> Self
    where
        F: Future<Output = Result<M::Output, Error>> + Send + 'static,
    {
        self.add(
            move |app: Arc<App>, named: Option<String>, input| async move {
                let member = app.members.member(named.as_deref()).await?;
                handle(app, member, input).await
            },
        )
    }

    /// The same, for one that shows a view.
    fn view<M: Method<Output: Dated> + Clone + Sync, F>(
        self,
        handle: fn(Arc<App>, Arc<Member>, M) -> F,
    ) -> Self
    where
        F: Future<Output = Result<M::Output, Error>> + Send + 'static,
    {
        self.add(
            move |app: Arc<App>, named: Option<String>, input: M| async move {
                let member = app.members.member(named.as_deref()).await?;
                timely::answer(|| handle(app.clone(), member.clone(), input.clone())).await
            },
        )
    }

    fn add<M: Method, F>(
        self,
        handle: impl FnOnce(Arc<App>, Option<String>, M) -> F + Copy + Send + Sync + 'static,
    ) -> Self
    where
        F: Future<Output = Result<M::Output, Error>> + Send + 'static,
    {
        let handler = move |State(app), request| async move {
            let (named, input) = parse::<M>(request).await?;
            let output = to_its_end(handle(app, named, input)).await?;
            Ok::<_, Error>(json(StatusCode::OK, &output))
        };
        Self(self.0.route(&path::<M>(), post(handler)))
    }
}

#[expect(clippy::expect_used, reason = "plain data always encodes")]
async fn follow(State(app): State<Arc<App>>, request: Request) -> Result<Response, Error> {
    let token = request.extensions().get::<AppToken>().copied();
    let (named, input) = parse::<Follow>(request).await?;
    let member = app.members.member(named.as_deref()).await?;
    let updates = to_its_end(app.views.clone().follow(member, input)).await?;
    let until_revoked = updates.take_while(move |lines| {
        let app = app.clone();
        let is_stale_mark = |it: &Line| matches!(it.update, Update::View { stale: true, .. });
        let only_warns = lines.iter().all(is_stale_mark);
        async move {
            let Some(AppToken(hash)) = token else {
                return true;
            };
            // Behind a hung disk a stream may still be told that it is stale. Otherwise it ends.
            let judged = tokio::time::timeout(STALE_LAG, app.app_member(hash)).await;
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

/// Whatever a member's token posts or revises is marked as a bot's.
async fn write(State(app): State<Arc<App>>, request: Request) -> Result<Response, Error> {
    let has_token = request.extensions().get::<AppToken>().is_some();
    let (named, mut input) = parse::<WriteOnce>(request).await?;
    if let Change::Post { bot, .. } | Change::Revise { bot, .. } = &mut input.change {
        *bot |= has_token;
    }
    let written = to_its_end(async move {
        let member = app.members.member(named.as_deref()).await?;
        app.writes.write(&member, input).await
    });
    Ok(json(StatusCode::OK, &written.await?))
}

async fn back_up(State(app): State<Arc<App>>, request: Request) -> Result<Response, Error> {
    parse::<BackUp>(request).await?;
    let made = to_its_end(async move {
        app.owning.catch_up_now().await?;
        crate::backup::make(app.db.clone(), app.folder.clone()).await
    });
    let (behind, bytes) = made.await?;
    let kind = [(header::CONTENT_TYPE, "application/octet-stream")];
    let behind = [(crate::api::BEHIND_HEADER, behind.to_string())];
    Ok((kind, behind, Body::from_stream(bytes)).into_response())
}

fn path<M: Method>() -> String {
    format!("/api/{}", M::NAME)
}

/// Tokens are compared by their hashes, so the time taken tells nothing about them.
fn digest(token: &[u8]) -> Hash {
    Hash::of(&[token])
}

async fn authorize(
    State((app, expected)): State<(Arc<App>, Hash)>,
    request: Request,
    next: Next,
) -> Result<Response, Error> {
    if bearer(request.headers()).map(digest) == Some(expected) {
        return Ok(next.run(request).await);
    }
    // A stranger's input is never read. A member's can be held back until their token has ended, so
    // that is judged again.
    let (mut head, body) = request.into_parts();
    let confined = identify(&app, &mut head).await?;
    let mut body = whole(body).await?;
    if let Some(confined) = confined {
        body = app.confine(confined, method_of(&head), &body).await?.into();
    }
    let entering = app.before_calling(method_of(&head)).await;
    identify(&app, &mut head).await?;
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

/// Names in a request the member whom its token acts for, if that token may call the method. Gives that
/// member and the token's group, if it is for only one.
#[expect(clippy::expect_used, reason = "a DID is plain ASCII")]
async fn identify(app: &App, head: &mut Parts) -> Result<Option<(Did, GroupId)>, Error> {
    let (method, token) = (method_of(head), bearer(&head.headers).unwrap_or_default());
    let hash = digest(token);
    let (did, group) = if let Some(member) = app.caller(token, method).await? {
        (member.did, None)
    } else if let Some((did, limits)) = app.app_member(hash).await? {
        if head.extensions.get::<KnownMethod>().is_none() {
            return Err(no_such_method());
        }
        let Some((used, _)) = app_method(method) else {
            return Err(Error::Forbidden(
                "a member's token cannot do this; use the command line".into(),
            ));
        };
        if limits.read_only && used != Use::Reads {
            return Err(Error::Forbidden("this token can only read".into()));
        }
        if app.site.has_proxy() && head.extensions.get() != Some(&Way::Proxy) {
            let origin = app.site.origin();
            return Err(Error::Forbidden(format!(
                "send this token only to {origin}, since others can take a port"
            )));
        }
        head.extensions.insert(AppToken(hash));
        (did, limits.group)
    } else {
        return Err(Error::Unauthorized(
            "the credential is missing or wrong; send the token in api.json, in the personal \
             server's folder, as a bearer token"
                .into(),
        ));
    };
    let named = did.as_str().parse().expect("a DID is plain ASCII");
    head.headers.insert(MEMBER_HEADER, named);
    Ok(group.map(|group| (did, group)))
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
    let input = strict::strictly(&mut reader)?;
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
