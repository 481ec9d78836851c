//! How a backup that follows the cluster outlasts the new admin token of a removal.
//!
//! It has a *pass* of its own, which takes both its token and a secret in its folder to make, so no node's disk
//! gives it. The backup reports the pass's hash. `remove` asks which hashes the nodes know before it begins, and
//! has the new token admit those passes to a backup's requests.
//!
//! Safety: the thief of a dead node's disk has the token too. So a hash counts only if it came while every node
//! was heard, and with the token that is in force.

use std::collections::{BTreeSet, VecDeque};
use std::path::{Path, PathBuf};

use axum::Json;
use axum::extract::State;
use axum::http::{HeaderMap, header};
use futures_util::future::join_all;
use hearth_core::Hash;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::spawn_blocking;

use crate::files;
use crate::node::{Message, Node, Request};
use crate::ops::admin::{Admin, AdminClient};

/// The secret's file in a backup's folder.
const FILE: &str = "pass";
/// The file in a node's data folder with the hashes that it remembers.
const NOTE: &str = "backup-passes";
/// The most backups that a node remembers.
const MOST: usize = 16;

/// A backup's own secret.
pub(super) struct Secret {
    bytes: [u8; 32],
    /// Where it has yet to be written.
    unsaved: Option<PathBuf>,
}

impl Secret {
    /// The one in `folder`, or a new one.
    pub(super) fn of(folder: &Path) -> Self {
        let path = folder.join(FILE);
        let saved = std::fs::read(&path).ok().and_then(|it| it.try_into().ok());
        Self {
            bytes: saved.unwrap_or_else(rand::random),
            unsaved: saved.is_none().then_some(path),
        }
    }

    /// Without it, a restart after a removal only needs the new token.
    pub(super) fn save(&mut self) {
        (self.unsaved).take_if(|path| files::write_private(path, &self.bytes).is_ok());
    }

    /// The pass that goes with the token of `client`.
    pub(super) fn pass(&self, client: &AdminClient) -> String {
        let token = client.authorization().as_bytes();
        Hash::of(&[b"hearth.backup-pass.1\0", &self.bytes, token]).to_string()
    }
}

/// The hash by which nodes know a pass.
pub(super) fn hash_of(pass: &str) -> Hash {
    Hash::of(&[b"Bearer ", pass.as_bytes()])
}

/// The same, of whatever a request shows.
pub(crate) fn shown_in(headers: &HeaderMap) -> Option<Hash> {
    Some(Hash::of(&[headers.get(header::AUTHORIZATION)?.as_bytes()]))
}

/// The hashes of a backup's pass, and of the token that it came with.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Known {
    pass: Hash,
    token: Option<Hash>,
}

impl Message for Known {
    const NAME: &str = "backup's pass";
}

/// Asks for the passes that came with a token.
#[derive(Serialize, Deserialize)]
struct ListPasses(Option<Hash>);

impl Request for ListPasses {
    const NAME: &str = "backups' passes";
    type Reply = Vec<Hash>;
}

/// Has this node remember passes, and list them.
pub(super) fn serve(node: &Node) {
    let path = node.data_path().join(NOTE);
    let noted = serde_json::from_slice(&std::fs::read(&path).unwrap_or_default());
    let (heard, all) = watch::channel::<VecDeque<Known>>(noted.unwrap_or_default());
    tokio::spawn(keep_noting(path, all.clone()));
    node.peers().on_message(move |_, known: Known| {
        heard.send_if_modified(|all| {
            let is_new = !all.contains(&known);
            all.retain(|it| *it != known);
            all.push_front(known);
            all.truncate(MOST);
            is_new
        });
    });
    node.peers().on_request(move |_, ListPasses(token)| {
        let all = all.borrow();
        let its = all.iter().filter(|it| it.token == token);
        std::future::ready(its.map(|it| it.pass).collect())
    });
}

/// Keeps the hashes on disk, since none is taken again after a restart while a node is dead.
async fn keep_noting(path: PathBuf, mut known: watch::Receiver<VecDeque<Known>>) {
    while known.changed().await.is_ok() {
        let (path, all) = (path.clone(), known.borrow_and_update().clone());
        let write = move || files::write_private(&path, &serde_json::to_vec(&all)?);
        if let Ok(Err(error)) = spawn_blocking(write).await {
            tracing::warn!(%error, "cannot note which backups follow the cluster");
        }
    }
}

/// Tells every node of the pass that a request has reported, unless one is away.
pub(super) fn spread(node: &Node, pass: Hash, headers: &HeaderMap) {
    let (peers, all, token) = (node.peers(), node.all_known(), shown_in(headers));
    if all.iter().all(|it| *it == node.id() || peers.is_heard(*it)) {
        peers.send_to_all(all, &Known { pass, token });
    }
}

/// Answers with the passes that the next admin token may admit.
pub(crate) async fn list(
    State(Admin { node, .. }): State<Admin>,
    headers: HeaderMap,
) -> Json<BTreeSet<Hash>> {
    let (peers, question) = (node.peers(), ListPasses(shown_in(&headers)));
    let mut nodes = Vec::from_iter(peers.linked().into_iter().filter(|it| peers.is_heard(*it)));
    nodes.push(node.id());
    let replies = join_all(nodes.into_iter().map(|it| peers.ask(it, &question))).await;
    let mut passes = BTreeSet::from_iter(replies.into_iter().flatten().flatten());
    passes.extend(node.credentials.keyring.file().backups());
    Json(passes)
}
