//! What makes a process one of a cluster's nodes. It lives outside the data folder, so that a node
//! with an empty disk is still known to its peers.
//!
//! | File | Holds |
//! |---|---|
//! | `node.id` | The node's number. |
//! | `ca.pem` | The certificate of the cluster's own authority, the only one that nodes trust. |
//! | `node.pem`, `node.key` | The node's certificate, which names its number, and its key. |
//! | `signing.share` | The node's own [share](shares) of the keys that sign proofs, if it has one. |
//! | `first-epoch` | In a restored cluster, the epoch that it began in. |
//! | `signing.key` | The key that signs frames and checkpoints, with the host's warrant. |
//! | `cluster.secret` | What challenges are made from. |
//! | `admin.token` | What the operator shows. It follows from no other secret, so one that was replaced never returns. |
//!
//! The node also keeps `last-run` here, by which it tells that its data folder has gone back in time.
//!
//! All nodes start with the same last three of the table. `host.key`, which warrants signing keys and grants
//! relays, is only in the authority's folder.

mod authority;
pub(crate) mod lone;
pub(crate) mod shares;
pub(crate) mod signing;
pub(crate) mod succession;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use data_encoding::{HEXLOWER, HEXLOWER_PERMISSIVE};
use hearth_core::Hash;
use hearth_replica::NodeId;
use rustls::client::WantsClientCert;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, ConfigBuilder, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};

pub(crate) use self::authority::{Authority, HostKey, certify};
use self::signing::Keyring;
use crate::files;

/// Names the cluster whose authority has this certificate.
pub(crate) fn cluster_with(authority: &str) -> Hash {
    Hash::of(&[authority.trim().as_bytes()])
}

/// The file with the authority's certificate.
pub(crate) const AUTHORITY: &str = "ca.pem";
/// What a node passes on to one that joins.
const SHARED: [&str; 5] = [AUTHORITY, signing::FILE, SECRET, ADMIN_TOKEN, FIRST_EPOCH];
/// The file with the epoch that a restored cluster began in.
pub(crate) const FIRST_EPOCH: &str = "first-epoch";
/// The authority's file with the seed of the host's key.
pub(crate) const HOST_KEY: &str = "host.key";
const SECRET: &str = "cluster.secret";
pub(crate) const ADMIN_TOKEN: &str = "admin.token";

/// Files of credentials, by name.
type Files = BTreeMap<String, String>;

/// One node's credentials.
pub(crate) struct Credentials {
    pub(crate) id: NodeId,
    pub(crate) keyring: Keyring,
    pub(crate) secret: Secret,
    /// Takes links only from holders of a certificate from the cluster's authority.
    pub(crate) acceptor: TlsAcceptor,
    pub(crate) connector: TlsConnector,
    /// Asks for no certificate, as a node that is joining has none yet.
    pub(crate) newcomers_acceptor: TlsAcceptor,
    /// The authority's certificate, in PEM.
    pub(crate) authority: String,
    /// The epoch that a restore began the cluster in, or 0.
    pub(crate) first_epoch: u64,
}

impl Credentials {
    pub(crate) fn load(folder: &Path) -> Result<Self> {
        Self::read(folder).with_context(|| {
            format!(
                "cannot use the credentials in {}; `hearth cluster init` makes them",
                folder.display()
            )
        })
    }

    /// Names the cluster whose nodes these credentials link to. A restore makes another.
    pub(crate) fn cluster(&self) -> Hash {
        cluster_with(&self.authority)
    }

    fn read(folder: &Path) -> Result<Self> {
        let read = |name: &'static str| files::read_text(&folder.join(name)).context(name);
        let id = NodeId(read("node.id")?.trim().parse().context("node.id")?);
        let secret = Secret(seed_in(&folder.join(SECRET))?);

        let own =
            CertificateDer::from_pem_slice(read("node.pem")?.as_bytes()).context("node.pem")?;
        anyhow::ensure!(names(&own, id), "node.pem is not for node {id}");
        let key = files::read_secret(&folder.join("node.key")).context("node.key")?;
        let key = PrivateKeyDer::from_pem_slice(key.as_bytes()).context("node.key")?;
        let authority = read(AUTHORITY)?;
        let roots = roots_of(&authority).context(AUTHORITY)?;

        let peers = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider());
        let server = ServerConfig::builder_with_details(provider(), Arc::new(AnyClock))
            .with_protocol_versions(&[&rustls::version::TLS13])?;
        let door = (server.clone().with_no_client_auth())
            .with_single_cert(vec![own.clone()], key.clone_key())?;
        let server = (server.with_client_cert_verifier(peers.build()?))
            .with_single_cert(vec![own.clone()], key.clone_key())?;
        let client = client_trusting(roots)?.with_client_auth_cert(vec![own], key)?;
        Ok(Self {
            id,
            keyring: Keyring::load(folder, id)?,
            secret,
            acceptor: Arc::new(server).into(),
            connector: Arc::new(client).into(),
            newcomers_acceptor: Arc::new(door).into(),
            authority,
            first_epoch: match folder.join(FIRST_EPOCH).exists() {
                true => read(FIRST_EPOCH)?.trim().parse().context(FIRST_EPOCH)?,
                false => 0,
            },
        })
    }
}

/// What all of a cluster's nodes know, and nobody else.
pub(crate) struct Secret([u8; 32]);

impl Secret {
    /// The secret under a host's challenges.
    pub(crate) fn of_challenges(&self) -> Hash {
        self.of("challenges")
    }

    /// A secret for the purpose that `label` names.
    pub(crate) fn of(&self, label: &str) -> Hash {
        Hash::of(&[b"hearth.secret.1\0", label.as_bytes(), b"\0", &self.0])
    }
}

fn seed_in(path: &Path) -> Result<[u8; 32]> {
    let text =
        files::read_secret(path).with_context(|| format!("cannot read {}", path.display()))?;
    let seed = HEXLOWER_PERMISSIVE.decode(text.trim().as_bytes()).ok();
    let seed = seed.and_then(|seed| seed.try_into().ok());
    seed.with_context(|| format!("{} is not 64 hexadecimal digits", path.display()))
}

/// The text of a new `admin.token`.
pub(crate) fn new_admin_token() -> String {
    HEXLOWER.encode(&rand::random::<[u8; 32]>()) + "\n"
}

pub(crate) fn provider() -> Arc<CryptoProvider> {
    Arc::new(hearth_client::tls_provider())
}

fn roots_of(authority: &str) -> Result<Arc<RootCertStore>> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(authority.as_bytes())?)?;
    Ok(Arc::new(roots))
}

/// The nodes' certificates are meant never to expire, and are dated 1975 to 4096. This keeps a wrong
/// clock within those years, since a node learns the right time only over its links.
#[derive(Debug)]
struct AnyClock;

impl TimeProvider for AnyClock {
    fn current_time(&self) -> Option<UnixTime> {
        const YEAR: Duration = Duration::from_secs(365 * 86_400);
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Some(UnixTime::since_unix_epoch(
            now.clamp(10 * YEAR, 2_000 * YEAR),
        ))
    }
}

fn client_trusting(
    roots: Arc<RootCertStore>,
) -> Result<ConfigBuilder<ClientConfig, WantsClientCert>> {
    Ok(
        ClientConfig::builder_with_details(provider(), Arc::new(AnyClock))
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots),
    )
}

/// Trusts only `authority`, and shows no certificate.
pub(crate) fn newcomers_connector(authority: &str) -> Result<TlsConnector> {
    let client = client_trusting(roots_of(authority)?)?.with_no_client_auth();
    Ok(Arc::new(client).into())
}

/// The name in a node's certificate. It is never looked up.
#[expect(clippy::expect_used, reason = "a well-formed name")]
pub(crate) fn name_of(node: NodeId) -> ServerName<'static> {
    ServerName::try_from(format!("node-{node}.hearth.invalid")).expect("a well-formed name")
}

/// Whether `certificate` is made out to `node`.
pub(crate) fn names(certificate: &CertificateDer, node: NodeId) -> bool {
    ParsedCertificate::try_from(certificate)
        .and_then(|parsed| rustls::client::verify_server_name(&parsed, &name_of(node)))
        .is_ok()
}

/// The files in a node's `folder` that all nodes share.
pub(crate) fn read_shared(folder: &Path) -> Result<Files> {
    let mut files = Files::new();
    for name in SHARED.into_iter().filter(|name| folder.join(name).exists()) {
        files.insert(name.into(), files::read_text(&folder.join(name))?);
    }
    Ok(files)
}

pub(crate) fn write_all(folder: &Path, files: Files) -> Result<()> {
    files::make_folder(folder)?;
    for (name, text) in files {
        let name = Path::new(&name).file_name().context("a file has no name")?;
        files::write_private(&folder.join(name), text.as_bytes())?;
    }
    Ok(())
}
