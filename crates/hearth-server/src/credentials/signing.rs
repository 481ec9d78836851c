//! The key that nodes sign with.

use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result};
use hearth_core::{Hash, Invalid, PublicKey, SecretKey, SigningKey, Warrant};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};

use crate::credentials::{ADMIN_TOKEN, new_admin_token};
use crate::files;

/// The key's file among a node's credentials.
pub(crate) const FILE: &str = "signing.key";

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
pub(crate) struct DatedToken {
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
    pub(crate) fn version(&self) -> Version {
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

    pub(crate) fn open(&self, host: PublicKey) -> Result<SigningKey, Invalid> {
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
    /// Until when the node can be sure that it knows which keys are replaced, on a clock
    /// that counts time asleep.
    pub(crate) trusted_until_ms: Mutex<u64>,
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
            trusted_until_ms: Mutex::default(),
        })
    }

    pub(crate) fn file(&self) -> KeyFile {
        self.current.read().0.clone()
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
    pub(crate) fn take(&self, offered: KeyFile) -> Result<()> {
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
