//! The key that nodes sign with.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use hearth_core::format::trust::{Spared, is_marked};
use hearth_core::{Hash, Invalid, PublicKey, SecretKey, SigningKey, Warrant, cbor};
use hearth_replica::NodeId;
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};

use crate::credentials::shares::{self, ProofKeys, Shares};
use crate::credentials::{ADMIN_TOKEN, HOST_KEY, HostKey, new_admin_token};
use crate::files;

/// The key's file among a node's credentials.
pub(crate) const FILE: &str = "signing.key";
/// What the operator of an upgraded host is asked, since only the host key can make proof keys.
pub(crate) const UNFINISHED_UPGRADE: &str = "The upgrade is not finished: this host has no proof key, so the \
    thief of one disk could forge lost edits after a disaster. Run `hearth cluster replace-key`.";
/// What the second of two replacements at once is told.
pub(crate) const OVERTAKEN: &str =
    "another command has replaced the key meanwhile; run this one again";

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
    #[serde(default)]
    pub(crate) proof_keys: ProofKeys,
    /// The earlier keys whose proofs still count. They travel with the key that replaces them, so no
    /// node hears of a replacement and not of what that spares.
    #[serde(default)]
    pub(crate) spared: Spared,
    /// They are sent with the key, and never stored with it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    shares: Option<Shares>,
}

/// An admin token. Of two, the greater is the newer.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct DatedToken {
    /// That of the key when it was drawn. So one that comes with a new key outranks any that a thief made.
    serial: u32,
    drawn_s: u32,
    text: String,
    /// The hashes of the passes with which backups may go on following.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    backups: Vec<Hash>,
}

type Version = (u32, Option<DatedToken>);

/// A number above `last`. The time keeps it above those that a restored backup has not heard of.
fn above(last: u32) -> u32 {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    last.saturating_add(1).max(now.as_secs() as u32)
}

impl KeyFile {
    /// A new key, with a serial above `last`, whose shares go to the first of `nodes`.
    pub(crate) fn issue(host: &HostKey, last: u32, nodes: impl Iterator<Item = NodeId>) -> Self {
        let mut serial = above(last);
        while ProofKeys::of(host, serial)
            .iter()
            .any(|it| is_marked(it.key))
        {
            // The serial must not get ahead of the clock, which a restore may have to go by.
            std::thread::sleep(Duration::from_secs(1));
            serial = above(serial);
        }
        Self {
            proof_keys: ProofKeys::issue(host, serial, nodes),
            shares: Some(Shares::all(host, serial)),
            ..Self::with_serial(&host.key(), serial)
        }
    }

    /// Whether an earlier release made it. A trial's key needs none.
    pub(crate) fn lacks_proof_keys(&self) -> bool {
        self.proof_keys.holders().next().is_none() && self.warrant.serial != Warrant::TRIAL_SERIAL
    }

    fn shares(&self) -> Shares {
        self.shares.unwrap_or_default()
    }

    /// The same key, with those of `found` that are its shares.
    fn with_shares(mut self, found: impl Iterator<Item = Hash>) -> Self {
        self.shares = Some(self.proof_keys.recognize(found));
        self
    }

    fn share_of(&self, node: NodeId) -> Option<Hash> {
        self.proof_keys.share_of(node, self.shares())
    }

    /// The file with the share of `node`, if it has one.
    pub(crate) fn share_file(&self, node: NodeId) -> Option<(String, String)> {
        Some((shares::FILE.into(), shares::text(self.share_of(node)?)))
    }

    /// The same key, with the newer of its own token and that of `other`.
    pub(crate) fn with_token_of(mut self, other: &Self) -> Self {
        self.admin_token = self.admin_token.max(other.admin_token.clone());
        self
    }

    pub(crate) fn draw_admin_token(&mut self, backups: Vec<Hash>) {
        self.admin_token = Some(DatedToken {
            serial: self.warrant.serial,
            drawn_s: above(self.admin_token.as_ref().map_or(0, |it| it.drawn_s)),
            text: new_admin_token().trim().into(),
            backups,
        });
    }

    pub(crate) fn backups(&self) -> &[Hash] {
        self.admin_token.as_ref().map_or(&[], |it| &it.backups)
    }

    pub(crate) fn admin_token(&self) -> Option<&str> {
        self.admin_token.as_ref().map(|it| &*it.text)
    }

    /// It grows with each new key and each new token.
    fn version(&self) -> Version {
        (self.warrant.serial, self.admin_token.clone())
    }

    pub(crate) fn digest(&self) -> KeyDigest {
        KeyDigest {
            version: Hash::of(&[&cbor::encode(&self.version())]),
            shares: self.shares().places(),
        }
    }

    /// A key with no proof keys.
    #[expect(clippy::expect_used, reason = "they are endless")]
    pub(crate) fn with_serial(host: &SecretKey, serial: u32) -> Self {
        let mut seeds = std::iter::repeat_with(rand::random);
        let seed = seeds.find(|it| is_marked(SecretKey::from_seed(it).public()));
        let seed = seed.expect("they are endless");
        Self {
            admin_token: None,
            proof_keys: ProofKeys::default(),
            spared: Spared::default(),
            shares: None,
            host: host.public(),
            seed: Hash(seed),
            warrant: SigningKey::issue(host, serial, SecretKey::from_seed(&seed)).warrant(),
        }
    }

    #[expect(clippy::expect_used, reason = "plain data")]
    pub(crate) fn text(&self) -> String {
        let stored = Self {
            shares: None,
            ..self.clone()
        };
        toml::to_string(&stored).expect("plain data")
    }

    /// From a node's folder it comes with that node's share, and from the authority's with all.
    pub(crate) fn load(folder: &Path) -> Result<Self> {
        // The parser's own message would quote the secret.
        let parsed = toml::from_str(&files::read_secret(&folder.join(FILE)).context(FILE)?);
        let file: Self = parsed.ok().with_context(|| format!("{FILE} is damaged"))?;
        let host = HostKey::load(&folder.join(HOST_KEY));
        let all = host.map(|it| Shares::all(&it, file.warrant.serial));
        Ok(file.with_shares(all.unwrap_or_default().iter().chain(shares::load(folder))))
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

/// What a node has of the keys, in a form that gives no secret away.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct KeyDigest {
    pub(crate) version: Hash,
    shares: u8,
}

impl KeyDigest {
    /// Whether a node that has this has nothing to learn from one that has `other`.
    pub(crate) fn covers(self, other: Self) -> bool {
        self.version == other.version && other.shares & !self.shares == 0
    }
}

/// A key's file, and what follows from it.
struct Keys {
    file: Arc<KeyFile>,
    signing: SigningKey,
    proving: Option<SigningKey>,
    spared: Arc<Spared>,
}

impl Keys {
    fn open(file: KeyFile, host: PublicKey) -> Result<Self, Invalid> {
        Ok(Self {
            signing: file.open(host)?,
            proving: file.proof_keys.open(host, file.shares()),
            spared: file.spared.clone().into(),
            file: file.into(),
        })
    }
}

/// A node's signing key, and its proof key.
pub(crate) struct Keyring {
    pub(crate) host: PublicKey,
    node: NodeId,
    folder: PathBuf,
    current: RwLock<Keys>,
    /// The key and the share that are on the disk, or `None` once they are erased. It is locked while
    /// those are written.
    saved: Mutex<Option<(Version, Option<Hash>)>>,
    /// The nodes that have said whether they have a share.
    answered: Mutex<BTreeSet<NodeId>>,
    /// The admin token, if one has come with a key since the start.
    new_admin_token: Mutex<Option<String>>,
    /// Until when the node can be sure that it knows which keys are replaced, on a clock
    /// that counts time asleep.
    pub(crate) trusted_until_ms: Mutex<u64>,
}

impl Keyring {
    pub(crate) fn load(folder: &Path, node: NodeId) -> Result<Self> {
        let file = KeyFile::load(folder)?;
        let host = file.host;
        Ok(Self {
            host,
            node,
            folder: folder.into(),
            saved: Some((file.version(), shares::load(folder))).into(),
            current: Keys::open(file, host).context(FILE)?.into(),
            answered: Mutex::default(),
            new_admin_token: Mutex::default(),
            trusted_until_ms: Mutex::default(),
        })
    }

    pub(crate) fn file(&self) -> Arc<KeyFile> {
        self.current.read().file.clone()
    }

    pub(crate) fn key(&self) -> SigningKey {
        self.current.read().signing.clone()
    }

    /// There is none until the node has two shares.
    pub(crate) fn proof_key(&self) -> Option<SigningKey> {
        self.current.read().proving.clone()
    }

    /// Whether there is no proof key, and a holder that `is_in_reach` has yet to answer.
    pub(crate) fn awaits_share(&self, is_in_reach: impl Fn(NodeId) -> bool) -> bool {
        let is_awaited = |it| !self.answered.lock().contains(&it) && is_in_reach(it);
        let lacks_key = self.current.read().proving.is_none();
        lacks_key && self.file().proof_keys.holders().any(is_awaited)
    }

    pub(crate) fn spared(&self) -> Arc<Spared> {
        self.current.read().spared.clone()
    }

    /// This node's own share.
    pub(crate) fn share(&self) -> Option<Hash> {
        self.file().share_of(self.node)
    }

    /// What the node has, unless some of that has yet to reach its disk.
    pub(crate) fn saved_digest(&self) -> Option<KeyDigest> {
        let file = self.file();
        let is_saved = *self.saved.try_lock()? == Some((file.version(), file.share_of(self.node)));
        is_saved.then(|| file.digest())
    }

    pub(crate) fn new_admin_token(&self) -> Option<String> {
        self.new_admin_token.lock().clone()
    }

    /// Overwrites and removes the key, the share and the admin token, and saves none of them again.
    pub(crate) fn erase(&self) -> std::io::Result<()> {
        *self.saved.lock() = None;
        [FILE, shares::FILE, ADMIN_TOKEN]
            .iter()
            .try_for_each(|it| files::erase(&self.folder.join(it)))
    }

    /// Holds the share of `peer` in memory, if it has one of the present key.
    #[expect(clippy::expect_used, reason = "this key was opened before")]
    pub(crate) fn hear(&self, peer: NodeId, share: Option<Hash>) {
        let mut current = self.current.write();
        let found = current.file.shares().iter().chain(share);
        let file = KeyFile::clone(&current.file).with_shares(found);
        if file.shares != current.file.shares {
            *current = Keys::open(file, self.host).expect("this key was opened before");
        }
        self.answered.lock().insert(peer);
    }

    /// A key that cannot be saved is used all the same, since readers will soon refuse the old one.
    pub(crate) fn take(&self, offered: KeyFile) -> Result<()> {
        let serial = offered.open(self.host)?.warrant().serial;
        let (mut saved, mut current) = (self.saved.lock(), self.current.write());
        let own = current.file.clone();
        let is_rival = serial == own.warrant.serial && offered.warrant.key != own.warrant.key;
        let found = own.shares().iter().chain(offered.shares().iter());
        let file = if serial > own.warrant.serial {
            tracing::info!(serial, "signing with a new key");
            offered.with_token_of(&own)
        } else {
            KeyFile::clone(&own).with_token_of(&offered)
        };
        if file.admin_token != own.admin_token {
            *self.new_admin_token.lock() = file.admin_token().map(Into::into);
        }
        *current = Keys::open(file.with_shares(found), self.host)?;
        let file = current.file.clone();
        drop(current);
        let due = (file.version(), file.share_of(self.node));
        if let Some(saved) = saved.as_mut().filter(|it| **it != due) {
            (self.store(&file, saved)).inspect_err(|error| tracing::error!("{error:#}"))?;
            *saved = due;
        }
        ensure!(!is_rival, OVERTAKEN);
        Ok(())
    }

    fn store(&self, file: &KeyFile, (version, old): &(Version, Option<Hash>)) -> Result<()> {
        let write = |name: &'static str, text: String| {
            files::write_private(&self.folder.join(name), text.as_bytes()).context(name)
        };
        let share = file.share_of(self.node);
        if share != *old {
            // The old keys are spared because this disk no longer has its share of them.
            files::erase(&self.folder.join(shares::FILE)).context(shares::FILE)?;
            share.map_or(Ok(()), |it| write(shares::FILE, shares::text(it)))?;
        }
        if file.version() != *version {
            // The token goes first, since a node that has the key is never given it again.
            (self.new_admin_token()).map_or(Ok(()), |it| write(ADMIN_TOKEN, it + "\n"))?;
            file.save(&self.folder)?;
        }
        Ok(())
    }
}

#[test]
fn a_node_does_not_confirm_another_key_with_the_serial_of_its_own() {
    let (host, folder) = (HostKey::generate().key(), tempfile::tempdir().unwrap());
    let [own, rival] = [(); 2].map(|()| KeyFile::with_serial(&host, 7));
    own.save(folder.path()).unwrap();
    let keyring = Keyring::load(folder.path(), NodeId(1)).unwrap();
    keyring.take(own).unwrap();
    assert_eq!(keyring.take(rival).unwrap_err().to_string(), OVERTAKEN);
}
