//! Letting a newcomer in. Invitations are kept only in the memory of the node that made the token.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hearth_client::now_ms;
use hearth_core::Hash;
use hearth_replica::NodeId;
use hearth_replica::catalog::{Amendment, Catalog};
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use super::join::{Application, Welcome, receive, send};
use super::{Steward, Token};
use crate::node::Newcomers;
use crate::{Config, credentials};

/// The longest that a token can be good for.
const LONGEST: Duration = Duration::from_secs(24 * 3600);
/// Callers past this many are hung up on.
const CALLERS: usize = 64;
/// How long a caller has to show the secret.
const SECRET_WAIT: Duration = Duration::from_secs(5);
/// The pause after the catalog has not taken this node's address.
const PUBLISH_PAUSE: Duration = Duration::from_secs(5);

/// What the holder of the authority's key leaves with a node, for a newcomer to collect.
#[derive(Serialize, Deserialize)]
pub(super) struct Deposit {
    pub(super) node: NodeId,
    /// The authority's certificate, and the newcomer's own files.
    pub(super) files: BTreeMap<String, String>,
    pub(super) valid_s: u32,
}

struct Invitation {
    /// Hashes are compared, so the time that this takes says nothing of the secret.
    secret: Hash,
    /// On a clock that counts time asleep.
    until_ms: u64,
    /// The hash of the claim that has used it. Only that newcomer may ask again.
    claim: Option<Hash>,
    files: BTreeMap<String, String>,
}

pub(super) struct Door {
    config: Config,
    invitations: Mutex<BTreeMap<NodeId, Invitation>>,
}

impl Door {
    pub(super) fn new(config: &Config) -> Self {
        Self {
            config: config.clone(),
            invitations: Mutex::default(),
        }
    }

    fn invitations(&self) -> MutexGuard<'_, BTreeMap<NodeId, Invitation>> {
        let mut invitations = self.invitations.lock();
        invitations.retain(|_, invitation| now_ms() < invitation.until_ms);
        invitations
    }

    pub(super) fn last_invited(&self) -> NodeId {
        *self.invitations().keys().last().unwrap_or(&NodeId(0))
    }
}

impl Steward {
    /// Has the catalog name the address that this node's own settings give for it, since that is
    /// where newcomers are told to dial it.
    pub(super) async fn publish_address(self: Arc<Self>) {
        let (me, mut catalogs) = (self.node.id(), self.node.watch_catalog());
        let Some(address) = self.door.config.peers.get(&me.0) else {
            return;
        };
        let is_outdated =
            |it: &Arc<Catalog>| it.nodes().get(&me).is_some_and(|it| it.address != *address);
        while catalogs.wait_for(is_outdated).await.is_ok() {
            let description = |catalog: &Catalog| {
                let mut info = catalog.nodes().get(&me).cloned().unwrap_or_default();
                info.address.clone_from(address);
                Amendment::Relocate(me, info)
            };
            if let Err(problem) = self.amend(description).await {
                tracing::warn!(
                    address,
                    "the cluster has not taken this node's new address: {}",
                    problem.message
                );
                sleep(PUBLISH_PAUSE).await;
            }
        }
    }

    pub(super) fn invite(&self, deposit: Deposit) -> Result<Token> {
        let Deposit { node, files, .. } = deposit;
        let valid = Duration::from_secs(deposit.valid_s.into());
        ensure!(valid <= LONGEST, "a token can be good for a day at most");
        let (me, catalog) = (self.node.id(), self.node.catalog());
        let authority = &self.node.credentials.authority;
        ensure!(
            files.get(credentials::AUTHORITY) == Some(authority),
            "that is another cluster's authority"
        );
        let own = catalog.nodes().get(&me);
        let own = own.context("this node has not heard from its cluster yet")?;
        let mut invitations = self.door.invitations();
        ensure!(
            catalog.duty(node).is_none() && !invitations.contains_key(&node),
            "another token was made at the same time; try again"
        );
        let token = Token {
            inviter: (
                me,
                self.door
                    .config
                    .peers
                    .get(&me.0)
                    .unwrap_or(&own.address)
                    .clone(),
            ),
            node,
            authority: Hash::of(&[authority.as_bytes()]).0,
            secret: rand::random(),
        };
        let invitation = Invitation {
            secret: Hash::of(&[&token.secret]),
            until_ms: now_ms() + valid.as_millis() as u64,
            claim: None,
            files,
        };
        invitations.insert(node, invitation);
        Ok(token)
    }

    pub(super) fn open_door(self: Arc<Self>) -> Newcomers {
        let callers = Arc::new(Semaphore::new(CALLERS));
        Box::new(move |node, stream| {
            let (this, Ok(permit)) = (self.clone(), callers.clone().try_acquire_owned()) else {
                return;
            };
            tokio::spawn(async move {
                if let Err(error) = this.let_in(node, stream).await {
                    tracing::debug!(%node, %error, "a join failed");
                }
                drop(permit);
            });
        })
    }

    async fn let_in(&self, node: NodeId, mut stream: TcpStream) -> Result<()> {
        let credentials = &self.node.credentials;
        let greet = async {
            let is_invited = self.door.invitations().contains_key(&node);
            send(&mut stream, &is_invited.then_some(&credentials.authority)).await?;
            ensure!(is_invited, "there is no such token");
            let mut stream = credentials.newcomers_acceptor.accept(stream).await?;
            Ok((receive(&mut stream).await?, stream))
        };
        let (application, mut stream) = timeout(SECRET_WAIT, greet).await??;
        let welcome = self.admit(node, application).await;
        Ok(send(&mut stream, &welcome.map_err(|why| format!("{why:#}"))).await?)
    }

    async fn admit(&self, node: NodeId, application: Application) -> Result<Welcome> {
        let (config, secret) = (&self.door.config, Hash::of(&[&application.secret]));
        let claim = Hash::of(&[&application.claim.0]);
        let is_meant =
            |it: &&mut Invitation| it.secret == secret && it.claim.is_none_or(|it| it == claim);
        let take = |it: &mut Invitation| (it.claim.replace(claim), it.files.clone());
        let taken = (self.door.invitations().get_mut(&node))
            .filter(is_meant)
            .map(take);
        let (earlier, files) =
            taken.context("the token is wrong, or is used; make another token")?;
        let is_removed = self.node.orders.removed().contains(&node);
        ensure!(!is_removed, "node {node} was removed; make another token");
        let welcome = async {
            let mut credentials = credentials::read_shared(&config.credentials)?;
            credentials.extend(files);
            let admission = |_: &_| Amendment::Welcome(node, application.info.clone());
            let catalog = self.amend(admission).await;
            let catalog = catalog.map_err(|problem| anyhow::anyhow!(problem.message))?;
            let peers = catalog.nodes().iter();
            anyhow::Ok(Welcome {
                credentials,
                peers: peers.map(|(id, it)| (id.0, it.address.clone())).collect(),
                founders: config.founders.clone(),
                anyone_may_found: config.anyone_may_found,
            })
        };
        let welcome = welcome.await;
        match &welcome {
            Ok(_) => tracing::info!(%node, address = application.info.address, "a node has joined"),
            Err(_) => _ = (self.door.invitations().entry(node)).and_modify(|it| it.claim = earlier),
        }
        welcome
    }
}
