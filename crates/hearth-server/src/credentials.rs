//! What makes a process one of a cluster's nodes. It lives outside the data folder, so that a node
//! with an empty disk is still known to its peers.
//!
//! | File | Holds |
//! |---|---|
//! | `node.id` | The node's number. |
//! | `ca.pem` | The certificate of the cluster's own authority, the only one that nodes trust. |
//! | `node.pem`, `node.key` | The node's certificate, which names its number, and its key. |
//! | `signing.key` | The key that signs frames and checkpoints, with the host's warrant. |
//! | `cluster.secret` | What challenges are made from. |
//! | `admin.token` | What the operator shows. It follows from no other secret, so one that was replaced never returns. |
//!
//! All nodes start with the same last three. `host.key`, which warrants signing keys and grants
//! relays, is only in the authority's folder.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use data_encoding::{HEXLOWER, HEXLOWER_PERMISSIVE};
use hearth_core::{Hash, SecretKey};
use hearth_replica::NodeId;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, Issuer, KeyPair};
use rustls::client::WantsClientCert;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{ClientConfig, ConfigBuilder, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::files;
use crate::signing::{self, KeyFile, Keyring};

/// The file with the authority's certificate.
pub(crate) const AUTHORITY: &str = "ca.pem";
/// What a node passes on to one that joins.
const SHARED: [&str; 4] = [AUTHORITY, signing::FILE, SECRET, ADMIN_TOKEN];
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
        let server = ServerConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&rustls::version::TLS13])?;
        let door = (server.clone().with_no_client_auth())
            .with_single_cert(vec![own.clone()], key.clone_key())?;
        let server = (server.with_client_cert_verifier(peers.build()?))
            .with_single_cert(vec![own.clone()], key.clone_key())?;
        let client = client_trusting(roots)?.with_client_auth_cert(vec![own], key)?;
        Ok(Self {
            id,
            keyring: Keyring::load(folder)?,
            secret,
            acceptor: Arc::new(server).into(),
            connector: Arc::new(client).into(),
            newcomers_acceptor: Arc::new(door).into(),
            authority,
        })
    }
}

/// What all of a cluster's nodes know, and nobody else.
pub(crate) struct Secret([u8; 32]);

impl Secret {
    /// A secret for the purpose that `label` names.
    pub(crate) fn of(&self, label: &str) -> Hash {
        Hash::of(&[b"hearth.secret.1\0", label.as_bytes(), b"\0", &self.0])
    }
}

/// The seed of the key that groups' founding edits name.
pub(crate) struct HostKey([u8; 32]);

impl HostKey {
    pub(crate) fn load(path: &Path) -> Result<Self> {
        seed_in(path).map(Self)
    }

    pub(crate) fn key(&self) -> SecretKey {
        SecretKey::from_seed(&self.0)
    }

    /// It follows from the key, so relays keep their credentials across a restore.
    pub(crate) fn secret(&self) -> Secret {
        Secret(Secret(self.0).of("cluster").0)
    }

    /// Its own file.
    pub(crate) fn file(&self) -> (String, String) {
        (HOST_KEY.into(), HEXLOWER.encode(&self.0) + "\n")
    }

    /// What nodes get in its place, with a signing key whose serial is above `last`.
    pub(crate) fn for_nodes(&self, last: u32) -> Files {
        Files::from([
            (
                signing::FILE.into(),
                KeyFile::issue(&self.key(), last).text(),
            ),
            (SECRET.into(), HEXLOWER.encode(&self.secret().0) + "\n"),
        ])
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
    Arc::new(aws_lc_rs::default_provider())
}

fn roots_of(authority: &str) -> Result<Arc<RootCertStore>> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(authority.as_bytes())?)?;
    Ok(Arc::new(roots))
}

fn client_trusting(
    roots: Arc<RootCertStore>,
) -> Result<ConfigBuilder<ClientConfig, WantsClientCert>> {
    Ok(ClientConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_root_certificates(roots))
}

/// Trusts only `authority`, and shows no certificate.
pub(crate) fn newcomers_connector(authority: &str) -> Result<TlsConnector> {
    let client = client_trusting(roots_of(authority)?)?.with_no_client_auth();
    Ok(Arc::new(client).into())
}

/// The name in a node's certificate. It is never looked up.
pub(crate) fn name_of(node: NodeId) -> ServerName<'static> {
    ServerName::try_from(format!("node-{node}.hearth.invalid")).expect("a well-formed name")
}

/// Whether `certificate` is made out to `node`.
pub(crate) fn names(certificate: &CertificateDer, node: NodeId) -> bool {
    ParsedCertificate::try_from(certificate)
        .and_then(|parsed| rustls::client::verify_server_name(&parsed, &name_of(node)))
        .is_ok()
}

/// Makes a new cluster's credentials.
pub(crate) struct Authority {
    issuer: CertifiedIssuer<'static, KeyPair>,
    host: HostKey,
    shared: Files,
    /// It is not saved with the authority, where it would outlast its replacement.
    admin_token: String,
}

impl Authority {
    pub(crate) fn generate() -> Result<Self> {
        let host = HostKey(rand::random());
        Ok(Self {
            issuer: CertifiedIssuer::self_signed(authority_params(), KeyPair::generate()?)?,
            shared: host.for_nodes(0),
            admin_token: new_admin_token(),
            host,
        })
    }

    /// Writes what it takes to issue more credentials.
    pub(crate) fn save(&self, folder: &Path) -> Result<()> {
        self.write(
            folder,
            [
                ("ca.key".into(), self.issuer.key().serialize_pem()),
                self.host.file(),
            ]
            .into(),
        )
    }

    /// Writes the credentials of `node`.
    pub(crate) fn issue(&self, node: NodeId, folder: &Path) -> Result<()> {
        let mut files = own_files(node, &self.issuer)?;
        files.insert(ADMIN_TOKEN.into(), self.admin_token.clone());
        self.write(folder, files)
    }

    /// Writes `files`, and those that all share.
    fn write(&self, folder: &Path, mut files: Files) -> Result<()> {
        files.insert(AUTHORITY.into(), self.issuer.pem());
        files.extend(self.shared.clone());
        write_all(folder, files)
    }
}

fn authority_params() -> CertificateParams {
    let mut params = CertificateParams::default();
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    let name = &mut params.distinguished_name;
    name.push(DnType::CommonName, "Hearth cluster");
    params
}

/// The files that only `node` has.
fn own_files(node: NodeId, issuer: &Issuer<KeyPair>) -> Result<Files> {
    let (name, key) = (name_of(node).to_str().into_owned(), KeyPair::generate()?);
    let mut params = CertificateParams::new([name.clone()])?;
    params.distinguished_name.push(DnType::CommonName, name);
    Ok(Files::from([
        ("node.id".into(), format!("{node}\n")),
        ("node.pem".into(), params.signed_by(&key, issuer)?.pem()),
        ("node.key".into(), key.serialize_pem()),
    ]))
}

/// A new node's own files, from the authority that was saved in `folder`, with its certificate.
pub(crate) fn certify(folder: &Path, node: NodeId) -> Result<Files> {
    let certify = || {
        let key = files::read_secret(&folder.join("ca.key")).context("ca.key")?;
        let issuer = Issuer::new(authority_params(), KeyPair::from_pem(&key)?);
        let certificate = files::read_text(&folder.join(AUTHORITY)).context(AUTHORITY)?;
        let mut files = own_files(node, &issuer)?;
        files.insert(AUTHORITY.into(), certificate);
        anyhow::Ok(files)
    };
    certify().with_context(|| format!("cannot use the authority in {}", folder.display()))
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
    fs::create_dir_all(folder)?;
    for (name, text) in files {
        let name = Path::new(&name).file_name().context("a file has no name")?;
        files::write_private(&folder.join(name), text.as_bytes())?;
    }
    Ok(())
}
