//! The operator's keys, which no node holds, and the credentials that are made with them.

use std::path::Path;

use anyhow::{Context, Result};
use data_encoding::HEXLOWER;
use hearth_core::{Hash, SecretKey};
use hearth_replica::NodeId;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, Issuer, KeyPair};

use super::{
    ADMIN_TOKEN, AUTHORITY, Files, HOST_KEY, SECRET, Secret, name_of, new_admin_token, seed_in,
    write_all,
};
use crate::credentials::shares::nodes_from;
use crate::credentials::signing::{self, KeyFile};
use crate::files;

/// The seed of the key that groups' founding edits name.
pub(crate) struct HostKey([u8; 32]);

impl HostKey {
    pub(crate) fn generate() -> Self {
        Self(rand::random())
    }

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

    pub(super) fn share(&self, serial: u32, place: usize) -> Hash {
        Secret(self.0).of(&format!("share {place} of {serial}"))
    }

    /// Its own file.
    pub(crate) fn file(&self) -> (String, String) {
        (HOST_KEY.into(), HEXLOWER.encode(&self.0) + "\n")
    }

    /// What nodes get in its place, with a signing key that it has warranted.
    pub(crate) fn for_nodes(&self, key: &KeyFile) -> Files {
        Files::from([
            (signing::FILE.into(), key.text()),
            (SECRET.into(), HEXLOWER.encode(&self.secret().0) + "\n"),
        ])
    }
}

/// Makes a new cluster's credentials.
pub(crate) struct Authority {
    issuer: CertifiedIssuer<'static, KeyPair>,
    host: HostKey,
    key: KeyFile,
    /// It is not saved with the authority, where it would outlast its replacement.
    admin_token: String,
}

impl Authority {
    pub(crate) fn generate() -> Result<Self> {
        let host = HostKey::generate();
        Ok(Self {
            issuer: CertifiedIssuer::self_signed(authority_params(), KeyPair::generate()?)?,
            key: KeyFile::issue(&host, 0, nodes_from(NodeId(1))),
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
        files.extend(self.key.share_file(node));
        files.insert(ADMIN_TOKEN.into(), self.admin_token.clone());
        self.write(folder, files)
    }

    /// Writes `files`, and those that all share.
    fn write(&self, folder: &Path, mut files: Files) -> Result<()> {
        files.insert(AUTHORITY.into(), self.issuer.pem());
        files.extend(self.host.for_nodes(&self.key));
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
        files.extend(KeyFile::load(folder)?.share_file(node));
        anyhow::Ok(files)
    };
    certify().with_context(|| format!("cannot use the authority in {}", folder.display()))
}
