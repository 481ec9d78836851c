//! What makes a process one of the operator's relays.

use std::fs::OpenOptions;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, Result};
use hearth_core::{Device, Did, Hash, PublicKey, SecretKey, Signature};
use serde::{Deserialize, Serialize};

use crate::credentials::{HOST_KEY, HostKey};
use crate::files;
use crate::pass::Passes;

/// A key that the host's key has granted, as a member's root key grants a device. It can read
/// every group of the host, private ones too, but cannot sign a frame or join the cluster.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RelayCredentials {
    host: PublicKey,
    /// The secret under the host's challenges.
    challenges: Hash,
    /// The seed of the relay's key.
    seed: Hash,
    grant: Signature,
}

impl RelayCredentials {
    /// New credentials, from the host's key in the folder `authority`.
    pub fn issue(authority: &Path) -> Result<Self> {
        let file = HostKey::load(&authority.join(HOST_KEY))?;
        let host = file.key();
        let seed = rand::random();
        Ok(Self {
            host: host.public(),
            challenges: file.secret().of_challenges(),
            seed: Hash(seed),
            grant: Device::grant(&host, SecretKey::from_seed(&seed).public()),
        })
    }

    /// The key by which they are revoked.
    pub fn key(&self) -> PublicKey {
        SecretKey::from_seed(&self.seed.0).public()
    }

    /// Reads the file at `path`.
    pub fn load(path: &Path) -> Result<Self> {
        // The parser's own message would quote the secret.
        let read = || (toml::from_str(&files::read_secret(path)?).ok()).context("it is damaged");
        read().with_context(|| {
            format!(
                "cannot use the credentials in {}; `hearth relay credentials` makes them",
                path.display()
            )
        })
    }

    /// Writes a new file at `path`, for its owner's eyes only.
    pub fn save(&self, path: &Path) -> Result<()> {
        let write = || {
            let mut options = OpenOptions::new();
            let mut file = options
                .write(true)
                .create_new(true)
                .mode(0o600)
                .open(path)?;
            file.write_all(toml::to_string(self)?.as_bytes())?;
            file.sync_all()?;
            anyhow::Ok(crate::files::sync_name(path)?)
        };
        write().with_context(|| format!("cannot write a new file {}", path.display()))
    }

    /// What signs the operator's passes.
    pub fn device(&self) -> Device {
        Device {
            author: Did::of(&self.host),
            key: SecretKey::from_seed(&self.seed.0),
            grant: Some(self.grant),
        }
    }

    pub(super) fn passes(&self) -> Passes {
        Passes::new(self.host, &self.challenges, self.device())
    }
}
