//! Joining a cluster with a token, as the newcomer sees it.
//!
//! 1. It dials the peer port of the node that made the token, which shows the authority's
//!    certificate. The token holds that certificate's hash.
//! 2. TLS proves that the other end is that node. Only then is the token's secret sent.
//! 3. The node enters the newcomer in the catalog, and sends its credentials.
//!
//! So the token holds no key, and is worth nothing once it is used or has run out.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;
use std::{fmt, io};

use anyhow::{Context, Result, anyhow, ensure};
use data_encoding::BASE32_DNSSEC;
use hearth_client::{addresses_of, connect, first_to_answer};
use hearth_core::{Did, Hash, cbor};
use hearth_replica::NodeId;
use hearth_replica::catalog::NodeInfo;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::timeout;

use super::admin::Overview;
use super::door::Deposit;
use super::layout::{CONFIG, ensure_empty};
use super::{Addresses, numbers};
use crate::credentials::lone;
use crate::credentials::succession::Succession;
use crate::ops::admin::AdminClient;
use crate::{Config, credentials, files, node};

const PREFIX: &str = "hearth1-";
const MESSAGE_BYTES: u32 = 4 << 20;
const JOIN_WAIT: Duration = Duration::from_secs(60);

/// Lets one node join, once, for a short time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Token {
    /// The node to ask, and where.
    pub(super) inviter: (NodeId, String),
    /// The newcomer's number.
    pub(super) node: NodeId,
    /// The hash of the authority's certificate.
    pub(super) authority: [u8; 32],
    pub(super) secret: [u8; 16],
}

impl fmt::Display for Token {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let bytes = postcard::to_stdvec(self).map_err(|_| fmt::Error)?;
        write!(f, "{PREFIX}{}", BASE32_DNSSEC.encode(&bytes))
    }
}

impl FromStr for Token {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let read = |text: &str| {
            let bytes = BASE32_DNSSEC.decode(text.as_bytes()).ok()?;
            postcard::from_bytes(&bytes).ok()
        };
        let token = text.trim().strip_prefix(PREFIX).and_then(read);
        token.context("that is not a whole token; `hearth cluster token` makes one")
    }
}

/// Makes a token, which is good for `valid_s` seconds at the node that `admin` asks. `authority` is
/// the folder with the key that issues certificates, which no node ever holds.
pub fn make_token(admin: &AdminClient, authority: &Path, valid_s: u32) -> Result<Token> {
    let unused = NodeId(numbers::last(authority)?.0.saturating_add(1));
    let overview: Overview = admin.get("/cluster")?;
    let node = overview.next_node.max(unused);
    let deposit = Deposit {
        node,
        files: credentials::certify(authority, node)?,
        valid_s,
    };
    numbers::note(authority, node)
        .context("no token was made, since a recovery could give its number to a second node")?;
    if overview.nodes.len() == 1 {
        lone::note(authority, admin.get::<Succession>("/signing-key")?.serial)?;
    }
    admin.post::<String>("/cluster/token", &deposit)?.parse()
}

#[derive(Serialize, Deserialize)]
pub(super) struct Application {
    pub(super) secret: [u8; 16],
    /// The newcomer's own secret, with which it may ask again if it was cut short.
    pub(super) claim: Hash,
    pub(super) info: NodeInfo,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Welcome {
    /// The files of the credentials' folder, by name.
    pub(super) credentials: BTreeMap<String, String>,
    pub(super) peers: Vec<(u16, String)>,
    pub(super) founders: Vec<Did>,
    pub(super) anyone_may_found: bool,
}

/// Joins a cluster, writes the new node into `folder`, and gives its number and its configuration
/// file. It has `settings`, but for its addresses, its peers and who may found groups.
pub async fn join(
    token: &Token,
    addresses: &Addresses,
    settings: &Config,
    folder: &Path,
) -> Result<(NodeId, PathBuf)> {
    // All that can fail here must fail before the token is spent.
    let (info, mut config) = (addresses.info()?, addresses.config(settings)?);
    let writing = || format!("cannot write the node into {}", folder.display());
    let (claim, note) = claim(token, folder)?;
    let noted = files::make_folder(folder).and_then(|()| File::create(&note));
    noted
        .and_then(|_| files::sync_name(&note))
        .with_context(writing)?;

    let (inviter, address) = &token.inviter;
    let welcome = timeout(JOIN_WAIT, apply(token, claim, info)).await;
    let welcome = welcome.unwrap_or_else(|late| Err(late.into()));
    let welcome = welcome.with_context(|| format!("cannot join by node {inviter} at {address}"))?;
    config.peers = welcome.peers.into_iter().collect();
    (config.founders, config.anyone_may_found) = (welcome.founders, welcome.anyone_may_found);
    let write = || {
        credentials::write_all(&folder.join(&config.credentials), welcome.credentials)?;
        node::Folder::lock(&folder.join(&config.data))?;
        config.save(&folder.join(CONFIG))?;
        anyhow::Ok(fs::remove_file(note)?)
    };
    write().with_context(writing)?;
    Ok((token.node, folder.join(CONFIG)))
}

/// The claim of a join by `token` that was cut short in `folder`, or else a new one, and the empty file whose
/// name gives it.
fn claim(token: &Token, folder: &Path) -> Result<(Hash, PathBuf)> {
    let prefix = format!("{}{}-", files::DRAFT, Hash::of(&[&token.secret]));
    let items = fs::read_dir(folder).into_iter().flatten().flatten();
    let names = Vec::from_iter(items.map(|it| it.file_name().to_string_lossy().into_owned()));
    let name = match names.iter().find(|it| it.starts_with(&prefix)) {
        Some(name) => name.clone(),
        None => {
            // A join by another token has failed here.
            if let [only] = &names[..]
                && only.starts_with(files::DRAFT)
                && fs::metadata(folder.join(only)).is_ok_and(|it| it.len() == 0)
            {
                fs::remove_file(folder.join(only))?;
            }
            ensure_empty(folder)?;
            format!("{prefix}{}", Hash(rand::random()))
        }
    };
    Ok((Hash::of(&[name.as_bytes()]), folder.join(name)))
}

async fn apply(token: &Token, claim: Hash, info: NodeInfo) -> Result<Welcome> {
    let (inviter, address) = &token.inviter;
    let greet = |address| async move {
        let mut stream = connect(address, None).await?;
        stream.write_all(&node::join_opening(token.node)).await?;
        let authority: Option<String> = receive(&mut stream).await.map_err(io::Error::other)?;
        Ok((stream, authority))
    };
    let attempts = addresses_of(address).await?.into_iter().map(greet);
    let (stream, authority) = first_to_answer(attempts).await?;
    let authority = authority.context(
        "the token is used or has run out, or that node has restarted; make another token",
    )?;
    ensure!(
        Hash::of(&[authority.as_bytes()]).0 == token.authority,
        "what answers there is not the cluster that made the token"
    );
    let connector = credentials::newcomers_connector(&authority)?;
    let connecting = connector.connect(credentials::name_of(*inviter), stream);
    let (mut stream, secret) = (connecting.await?, token.secret);
    send(
        &mut stream,
        &Application {
            secret,
            claim,
            info,
        },
    )
    .await?;
    let welcome: Result<Welcome, String> = receive(&mut stream).await?;
    welcome.map_err(|why| anyhow!(why))
}

pub(super) async fn send(
    stream: &mut (impl AsyncWrite + Unpin),
    message: &impl Serialize,
) -> io::Result<()> {
    let bytes = cbor::encode(message);
    stream.write_u32_le(bytes.len() as u32).await?;
    stream.write_all(&bytes).await?;
    stream.flush().await
}

pub(super) async fn receive<T: DeserializeOwned>(
    stream: &mut (impl AsyncRead + Unpin),
) -> Result<T> {
    let (size_bytes, mut bytes) = (stream.read_u32_le().await?, Vec::new());
    ensure!(size_bytes <= MESSAGE_BYTES, "the message is too large");
    let mut message = stream.take(size_bytes.into());
    message.read_to_end(&mut bytes).await?;
    Ok(cbor::decode(&bytes)?)
}
