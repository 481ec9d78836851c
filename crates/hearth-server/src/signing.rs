//! The key that nodes sign with, and how a new one reaches them all.
//!
//! The operator gives a new key to one node. Every node offers its own to each node that it links
//! to, and takes any that has a higher serial and the host's warrant. So a node that was away
//! catches up by itself, and the key never enters the catalog, a data folder or a backup.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use futures_util::future::join_all;
use hearth_core::{Hash, Invalid, PublicKey, SecretKey, SigningKey, Warrant};
use hearth_replica::catalog::Given;
use hearth_replica::{NodeId, ShardId};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};

use crate::credentials::{ADMIN_TOKEN, new_admin_token};
use crate::node::{Node, Request};
use crate::{files, trust};

/// The key's file among a node's credentials.
pub(crate) const FILE: &str = "signing.key";
/// How often a node looks for others that it has not offered its key to.
const OFFER_PERIOD: Duration = Duration::from_millis(200);

/// A signing key as it is stored and sent.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct KeyFile {
    pub(crate) host: PublicKey,
    seed: Hash,
    /// The newest admin token, if that has been replaced. It travels with the key, so it reaches a node
    /// that was away.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    admin_token: Option<DatedToken>,
    pub(crate) warrant: Warrant,
}

/// An admin token. Of two, the greater is the newer.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct DatedToken {
    /// That of the key when it was drawn. So one that comes with a new key outranks any that a thief made.
    serial: u32,
    drawn_s: u32,
    text: String,
}

type Version = (u32, Option<DatedToken>);

/// A number above `last`. The time keeps it above those that a restored backup has not heard of.
fn above(last: u32) -> u32 {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    last.saturating_add(1).max(now.as_secs() as u32)
}

impl Request for KeyFile {
    const NAME: &'static str = "signing key";
    /// Why the node does not now have this key, or a later one, on its disk.
    type Reply = Option<String>;
}

impl KeyFile {
    /// A new key, with a serial above `last`.
    pub(crate) fn issue(host: &SecretKey, last: u32) -> Self {
        Self::with_serial(host, above(last))
    }

    /// The same key, with the newer of its own token and that of `other`.
    pub(crate) fn with_token_of(mut self, other: &Self) -> Self {
        self.admin_token = self.admin_token.max(other.admin_token.clone());
        self
    }

    pub(crate) fn draw_admin_token(&mut self) {
        self.admin_token = Some(DatedToken {
            serial: self.warrant.serial,
            drawn_s: above(self.admin_token.as_ref().map_or(0, |it| it.drawn_s)),
            text: new_admin_token().trim().into(),
        });
    }

    pub(crate) fn admin_token(&self) -> Option<&str> {
        self.admin_token.as_ref().map(|it| &*it.text)
    }

    /// It grows with each new key and each new token.
    fn version(&self) -> Version {
        (self.warrant.serial, self.admin_token.clone())
    }

    pub(crate) fn with_serial(host: &SecretKey, serial: u32) -> Self {
        let seed = rand::random();
        Self {
            admin_token: None,
            host: host.public(),
            seed: Hash(seed),
            warrant: SigningKey::issue(host, serial, SecretKey::from_seed(&seed)).warrant(),
        }
    }

    pub(crate) fn text(&self) -> String {
        toml::to_string(self).expect("plain data")
    }

    pub(crate) fn load(folder: &Path) -> Result<Self> {
        // The parser's own message would quote the secret.
        let parsed = toml::from_str(&files::read_secret(&folder.join(FILE)).context(FILE)?);
        parsed.ok().with_context(|| format!("{FILE} is damaged"))
    }

    pub(crate) fn save(&self, folder: &Path) -> Result<()> {
        let path = folder.join(FILE);
        files::write_private(&path, self.text().as_bytes())
            .with_context(|| format!("cannot write {}", path.display()))
    }

    fn open(&self, host: PublicKey) -> Result<SigningKey, Invalid> {
        if (self.admin_token.as_ref()).is_some_and(|it| it.serial > self.warrant.serial) {
            return Err(Invalid::Shape("the admin token is newer than its key"));
        }
        SigningKey::new(host, SecretKey::from_seed(&self.seed.0), self.warrant)
    }
}

/// A node's signing key.
pub(crate) struct Keyring {
    pub(crate) host: PublicKey,
    folder: PathBuf,
    current: RwLock<(KeyFile, SigningKey)>,
    /// What is on the disk. It is locked while that is written.
    saved: Mutex<Version>,
    /// The admin token, if one has come with a key since the start.
    new_admin_token: Mutex<Option<String>>,
    /// For how long the node can be sure that it knows which keys are replaced.
    pub(crate) lease: trust::Lease,
}

impl Keyring {
    pub(crate) fn load(folder: &Path) -> Result<Self> {
        let file = KeyFile::load(folder)?;
        let key = file.open(file.host).context(FILE)?;
        Ok(Self {
            host: file.host,
            folder: folder.into(),
            saved: file.version().into(),
            current: (file, key).into(),
            new_admin_token: Mutex::default(),
            lease: trust::Lease::default(),
        })
    }

    pub(crate) fn key(&self) -> SigningKey {
        self.current.read().1.clone()
    }

    pub(crate) fn new_admin_token(&self) -> Option<String> {
        self.new_admin_token.lock().clone()
    }

    /// Overwrites and removes the key and the admin token, and saves neither again.
    pub(crate) fn erase(&self) -> std::io::Result<()> {
        *self.saved.lock() = (u32::MAX, None);
        [FILE, ADMIN_TOKEN]
            .iter()
            .try_for_each(|it| files::erase(&self.folder.join(it)))
    }

    /// A key that cannot be saved is used all the same, since readers will soon refuse the old one.
    fn take(&self, offered: KeyFile) -> Result<()> {
        let (key, serial) = (offered.open(self.host)?, offered.warrant.serial);
        let mut saved = self.saved.lock();
        let (own, own_key) = self.current.read().clone();
        let (file, key) = if serial > own.warrant.serial {
            tracing::info!(serial, "signing with a new key");
            (offered.with_token_of(&own), key)
        } else {
            (own.clone().with_token_of(&offered), own_key)
        };
        if file.admin_token != own.admin_token {
            *self.new_admin_token.lock() = file.admin_token().map(Into::into);
        }
        *self.current.write() = (file.clone(), key);
        if file.version() > *saved {
            // The token goes first, since a node that has the key is never given it again.
            let token = self.new_admin_token().map(|it| it + "\n");
            let save_token =
                |it: String| files::write_private(&self.folder.join(ADMIN_TOKEN), it.as_bytes());
            (token.map_or(Ok(()), save_token).context(ADMIN_TOKEN))
                .and_then(|()| file.save(&self.folder))
                .inspect_err(|error| tracing::error!("{error:#}"))?;
            *saved = file.version();
        }
        Ok(())
    }
}

/// Has the node take newer keys from its peers, and offer them its own.
pub(crate) fn start(node: &Arc<Node>) {
    let taker = node.clone();
    node.peers().on_request(move |_, file: KeyFile| {
        let taken = take(taker.clone(), file);
        async { taken.await.err().map(|error| format!("{error:#}")) }
    });
    tokio::spawn(trust::keep_confirming(node.clone()));
    tokio::spawn(keep_offering(node.clone()));
}

/// A newer key is itself the order that the older ones are replaced, so no node signs with the one
/// and still believes the others.
async fn take(node: Arc<Node>, file: KeyFile) -> Result<()> {
    let serial = file.open(node.host())?.warrant().serial;
    if serial > node.signing_key().warrant().serial {
        let order = Given::replacing_keys(serial);
        node.orders.clone().take(vec![order]).await;
    }
    tokio::task::spawn_blocking(move || node.credentials.keyring.take(file)).await?
}

async fn keep_offering(node: Arc<Node>) {
    let (mut offered, mut since) = (BTreeSet::new(), Default::default());
    loop {
        let file = node.credentials.keyring.current.read().0.clone();
        // A link that has been opened anew may lead to a node that has restarted.
        let now = (file.version(), node.peers().openings());
        if std::mem::replace(&mut since, now.clone()) != now {
            offered.clear();
        }
        let mut peers = node.peers().linked();
        peers.retain(|peer| !offered.contains(peer));
        // A copy of the catalog that lags may still list a node that was stolen and removed.
        let is_current = !peers.is_empty() && node.confirm(ShardId::CATALOG).await.is_ok();
        let (catalog, removed) = (node.catalog(), node.orders.removed());
        peers.retain(|it| is_current && catalog.nodes().contains_key(it) && !removed.contains(it));
        let offer = async |peer| node.peers().ask(peer, &file).await.ok().map(|_| peer);
        offered.extend(
            join_all(peers.into_iter().map(offer))
                .await
                .into_iter()
                .flatten(),
        );
        tokio::time::sleep(OFFER_PERIOD).await;
    }
}

/// What became of a key that the operator gave.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Spread {
    /// The nodes that could not be reached.
    pub(crate) away: Vec<NodeId>,
    /// Those that could not keep it, and why.
    pub(crate) failed: Vec<(NodeId, String)>,
}

/// Gives `file` to those of `nodes` that have not been removed.
pub(crate) async fn spread(
    node: &Node,
    file: &KeyFile,
    nodes: impl Iterator<Item = NodeId>,
) -> Result<Spread, Invalid> {
    file.open(node.host())?;
    let offer = async |peer| (peer, node.peers().ask(peer, file).await);
    let removed = node.orders.removed();
    let mut spread = Spread::default();
    for (peer, reply) in join_all(nodes.filter(|it| !removed.contains(it)).map(offer)).await {
        match reply {
            Ok(failure) => spread.failed.extend(failure.map(|why| (peer, why))),
            Err(_) => spread.away.push(peer),
        }
    }
    Ok(spread)
}
