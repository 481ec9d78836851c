//! What makes a process one of a cluster's nodes. It lives outside the data folder, so that a node
//! with an empty disk is still known to its peers.
//!
//! | File | Holds |
//! |---|---|
//! | `node.id` | The node's number. |
//! | `ca.pem` | The certificate of the cluster's own authority, the only one that nodes trust. |
//! | `node.pem`, `node.key` | The node's certificate, which names its number, and its key. |
//! | `host.key` | The seed of the key that signs frames and checkpoints, the same on all nodes. |

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use data_encoding::HEXLOWER;
use hearth_core::{Hash, SecretKey};
use hearth_replica::NodeId;
use hearth_store::disk::{Disk, RealDisk};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};

/// One node's credentials.
pub(crate) struct Credentials {
    pub(crate) id: NodeId,
    pub(crate) host_key: SecretKey,
    host_seed: [u8; 32],
    /// Takes links only from holders of a certificate from the cluster's authority.
    pub(crate) acceptor: TlsAcceptor,
    pub(crate) connector: TlsConnector,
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
        let read = |name: &'static str| fs::read_to_string(folder.join(name)).context(name);
        let id = NodeId(read("node.id")?.trim().parse().context("node.id")?);
        let seed = HEXLOWER.decode(read("host.key")?.trim().as_bytes()).ok();
        let host_seed = seed.and_then(|seed| seed.try_into().ok());
        let host_seed = host_seed.context("host.key is not 64 hexadecimal digits")?;

        let certificate =
            |name| CertificateDer::from_pem_slice(read(name)?.as_bytes()).context(name);
        let own = certificate("node.pem")?;
        anyhow::ensure!(names(&own, id), "node.pem is not for node {id}");
        let key =
            PrivateKeyDer::from_pem_slice(read("node.key")?.as_bytes()).context("node.key")?;
        let mut roots = RootCertStore::empty();
        roots.add(certificate("ca.pem")?)?;
        let roots = Arc::new(roots);

        let peers = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider());
        let server = ServerConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(peers.build()?)
            .with_single_cert(vec![own.clone()], key.clone_key())?;
        let client = ClientConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots)
            .with_client_auth_cert(vec![own], key)?;
        Ok(Self {
            id,
            host_key: SecretKey::from_seed(&host_seed),
            host_seed,
            acceptor: Arc::new(server).into(),
            connector: Arc::new(client).into(),
        })
    }

    pub(crate) fn secret(&self, label: &str) -> [u8; 32] {
        Hash::of(&[
            b"hearth.secret.1\0",
            label.as_bytes(),
            b"\0",
            &self.host_seed,
        ])
        .0
    }
}

pub(crate) fn provider() -> Arc<CryptoProvider> {
    Arc::new(aws_lc_rs::default_provider())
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
    host_seed: [u8; 32],
}

impl Authority {
    pub(crate) fn generate() -> Result<Self> {
        let mut params = CertificateParams::default();
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        let name = &mut params.distinguished_name;
        name.push(DnType::CommonName, "Hearth cluster");
        Ok(Self {
            issuer: CertifiedIssuer::self_signed(params, KeyPair::generate()?)?,
            host_seed: rand::random(),
        })
    }

    /// Writes what it takes to issue more credentials.
    pub(crate) fn save(&self, folder: &Path) -> Result<()> {
        self.write(folder, [("ca.key", self.issuer.key().serialize_pem())])
    }

    /// Writes the credentials of `node`.
    pub(crate) fn issue(&self, node: NodeId, folder: &Path) -> Result<()> {
        let (name, key) = (name_of(node).to_str().into_owned(), KeyPair::generate()?);
        let mut params = CertificateParams::new([name.clone()])?;
        params.distinguished_name.push(DnType::CommonName, name);
        let files = [
            ("node.id", format!("{node}\n")),
            ("node.pem", params.signed_by(&key, &self.issuer)?.pem()),
            ("node.key", key.serialize_pem()),
        ];
        self.write(folder, files)
    }

    /// Writes `files` and those that all share, durably, and for their owner's eyes only.
    fn write<const N: usize>(&self, folder: &Path, files: [(&str, String); N]) -> Result<()> {
        let disk = RealDisk::new(folder)?;
        let shared = [
            ("ca.pem", self.issuer.pem()),
            ("host.key", HEXLOWER.encode(&self.host_seed) + "\n"),
        ];
        for (name, text) in shared.into_iter().chain(files) {
            let mut options = OpenOptions::new();
            let options = options.write(true).create_new(true).mode(0o600);
            let mut file = options.open(folder.join(name))?;
            file.write_all(text.as_bytes())?;
            file.sync_all()?;
        }
        Ok(disk.sync()?)
    }
}
