//! Who may use the admin port.
//!
//! Whatever changes something, or gives out a group's data, takes the admin token. The status
//! page takes that or the view token, which is made from it and can change nothing. So do `/status`
//! and the metrics, unless the port is on loopback. Where a group or a node is can be asked with the
//! admin token, or on loopback.

use std::fs;
use std::io::ErrorKind;
use std::net::IpAddr;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use axum::extract::{Request, State};
use axum::http::header;
use axum::http::uri::Authority;
use hearth_core::Hash;
use hearth_core::wire::ProblemCode;

use crate::api::xrpc::Failure;
use crate::credentials::{ADMIN_TOKEN, new_admin_token};
use crate::node::Node;
use crate::ops::backup::passes;
use crate::{Config, files};

const SHORTEST: usize = 32;

/// The admin token of the node that `config` sets up. If its credentials have none, they get a new one.
pub(super) fn own_token(config: &Config) -> Result<String> {
    let path = config.credentials.join(ADMIN_TOKEN);
    if fs::metadata(&path).is_err_and(|error| error.kind() == ErrorKind::NotFound) {
        files::write_private(&path, new_admin_token().as_bytes())
            .with_context(|| format!("{} is missing, and cannot be written", path.display()))?;
    }
    read_token(&path)
}

pub(super) fn read_token(path: &Path) -> Result<String> {
    let read = || {
        let token = files::read_secret(path)?.trim().to_owned();
        ensure!(
            token.len() >= SHORTEST && token.bytes().all(|byte| byte.is_ascii_graphic()),
            "it must be one word of at least {SHORTEST} ASCII characters"
        );
        Ok(token)
    };
    read().with_context(|| format!("cannot use the admin token in {}", path.display()))
}

/// The token for looking, which does not give away the one for acting.
pub(super) fn view_token(token: &str) -> String {
    Hash::of(&[b"hearth.view-token.1\0", token.as_bytes()]).to_string()
}

#[derive(Clone)]
pub(super) struct Access {
    /// The admin token as it was at the start.
    pub(super) first_token: Arc<str>,
    /// It has any that has come since.
    pub(super) node: Arc<Node>,
    pub(super) is_local: bool,
}

impl Access {
    fn token(&self) -> String {
        let newer = self.node.credentials.keyring.new_admin_token();
        newer.unwrap_or_else(|| self.first_token.to_string())
    }

    fn is_local(&self, request: &Request) -> bool {
        // A web page can reach a loopback port under a name of its own, and then read the answer.
        let host = request.headers().get(header::HOST);
        let host = host.and_then(|host| Authority::try_from(host.as_bytes()).ok());
        self.is_local && host.is_some_and(|host| is_loopback(host.host()))
    }
}

/// Whether the request shows `token`, if it shows any. Hashes are compared, so the time that this
/// takes says nothing of the token.
fn shows(request: &Request, token: &str) -> Option<bool> {
    let shown = request.headers().get(header::AUTHORIZATION)?;
    Some(Hash::of(&[shown.as_bytes()]) == Hash::of(&[b"Bearer ", token.as_bytes()]))
}

pub(super) async fn to_act(
    State(access): State<Access>,
    request: Request,
) -> Result<Request, Failure> {
    let why = match shows(&request, &access.token()) {
        Some(true) => return Ok(request),
        Some(false) => "that is not this node's admin token; it is in credentials/admin.token",
        None => "send credentials/admin.token in the header `Authorization: Bearer TOKEN`",
    };
    Err(ProblemCode::AuthRequired.because(why).into())
}

/// A backup that follows the cluster may show its [pass](passes) instead.
pub(super) async fn to_follow(access: State<Access>, request: Request) -> Result<Request, Failure> {
    let key = access.node.credentials.keyring.file();
    match passes::shown_in(request.headers()).is_some_and(|it| key.backups().contains(&it)) {
        true => Ok(request),
        false => to_act(access, request).await,
    }
}

pub(super) async fn to_look(access: State<Access>, request: Request) -> Result<Request, Failure> {
    match access.is_local(&request) {
        true => Ok(request),
        false => to_view(access, request).await,
    }
}

pub(super) async fn to_locate(access: State<Access>, request: Request) -> Result<Request, Failure> {
    match access.is_local(&request) {
        true => Ok(request),
        false => to_act(access, request).await,
    }
}

/// `hearth cluster` always shows a token, so it needs the right one on loopback too.
pub(super) async fn to_survey(access: State<Access>, request: Request) -> Result<Request, Failure> {
    match request.headers().contains_key(header::AUTHORIZATION) {
        true => to_act(access, request).await,
        false => to_locate(access, request).await,
    }
}

pub(super) async fn to_view(access: State<Access>, request: Request) -> Result<Request, Failure> {
    if shows(&request, &view_token(&access.token())) == Some(true) {
        return Ok(request);
    }
    to_act(access, request).await
}

/// Whether a URL's host is this machine.
pub(crate) fn is_loopback(host: &str) -> bool {
    let ip = host.trim_matches(['[', ']']).parse::<IpAddr>();
    host == "localhost" || ip.is_ok_and(|ip| ip.is_loopback())
}
