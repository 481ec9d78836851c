//! Secret keys: one private file each, named by the public key.
//!
//! A member's root key is their identity, and only grants and revokes device keys. It can be
//! written down as 24 words and taken off the server, which goes on signing with its device key.

use std::collections::BTreeSet;
use std::fs;
use std::io::{ErrorKind, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::time::Duration;

use bip39::Mnemonic;
use hearth_core::{Hash, PublicKey, SecretKey};

use crate::Error;
use crate::folder::{private, sync_folder};

/// How long a key's file may be unreadable while it is written or erased.
const WRITING_TIME: Duration = Duration::from_secs(1);

/// The 32 random bytes that a key is made from.
#[derive(Clone)]
pub(crate) struct Seed(pub(crate) [u8; 32]);

impl Seed {
    pub(crate) fn random() -> Self {
        Self(rand::random())
    }

    /// The seed that a recovery phrase spells. Its words may be numbered, and set apart in any way.
    pub(crate) fn from_phrase(phrase: &str) -> Result<Self, Error> {
        let refused = |why: &dyn std::fmt::Display| {
            Error::Invalid(format!(
                "this is not a recovery phrase ({why}); give all 24 words, in order"
            ))
        };
        let phrase = phrase.to_lowercase();
        let pieces = phrase.split(|it: char| !it.is_alphanumeric());
        let pieces = pieces.filter(|it| !it.is_empty());
        let (numbers, words): (Vec<_>, Vec<_>) = pieces.partition(|it| it.parse::<u8>().is_ok());
        if !numbers.iter().is_sorted_by_key(|it| it.parse::<u8>().ok()) {
            return Err(refused(&"its numbers are out of order"));
        }
        let words = Mnemonic::parse(words.join(" ")).map_err(|why| match why {
            bip39::Error::UnknownWord(at) => refused(&format!("word {} is misspelt", at + 1)),
            why => refused(&why),
        })?;
        let seed = words.to_entropy().try_into();
        seed.map(Self).map_err(|_| refused(&"it is too short"))
    }

    /// The seed as 24 words with a checksum (BIP 39).
    #[expect(clippy::expect_used, reason = "32 bytes make 24 words")]
    pub(crate) fn phrase(&self) -> String {
        let words = Mnemonic::from_entropy(&self.0);
        words.expect("32 bytes make 24 words").to_string()
    }

    pub(crate) fn key(&self) -> SecretKey {
        SecretKey::from_seed(&self.0)
    }

    /// The seed in the text form of a hash.
    pub(crate) fn text(&self) -> String {
        Hash(self.0).to_string()
    }

    /// Reads [`Seed::text`].
    pub(crate) fn from_text(text: &str) -> Option<Self> {
        text.parse().ok().map(|Hash(bytes)| Self(bytes))
    }
}

/// The folder of key files.
#[derive(Clone)]
pub(crate) struct KeyFiles(pub(crate) PathBuf);

impl KeyFiles {
    /// Stores keys, durably.
    pub(crate) async fn save(&self, seeds: Vec<Seed>) -> Result<(), Error> {
        let files = self.clone();
        blocking(move || files.save_now(seeds)).await
    }

    /// The same, on this thread.
    pub(crate) fn save_now(&self, seeds: Vec<Seed>) -> std::io::Result<()> {
        for seed in seeds {
            let mut file = private().open(self.path(seed.key().public()))?;
            file.write_all(format!("{}\n", seed.text()).as_bytes())?;
            file.sync_all()?;
        }
        sync_folder(&self.0)
    }

    /// Every secret that is here, which must include those that are `needed`. Any other may be half written or erased
    /// just now, and is then read again.
    pub(crate) fn all(&self, needed: &[PublicKey]) -> Result<Vec<Seed>, Error> {
        let named = |file: fs::DirEntry| {
            file.file_name()
                .to_str()?
                .strip_suffix(".key")?
                .parse()
                .ok()
        };
        let mut keys =
            BTreeSet::<PublicKey>::from_iter(fs::read_dir(&self.0)?.flatten().filter_map(named));
        keys.extend(needed);
        let mut seeds = Vec::new();
        for key in keys {
            let again = |_| {
                std::thread::sleep(WRITING_TIME);
                self.load(key)
            };
            // A crash can leave an empty file, which never held a key.
            let is_empty = || fs::metadata(self.path(key)).is_ok_and(|it| it.len() == 0);
            match self
                .load(key)
                .or_else(again)
                .or_else(|it| is_empty().then_some(None).ok_or(it))?
            {
                Some(seed) => seeds.push(seed),
                None if needed.contains(&key) => {
                    return Err(Error::NotFound(format!("keys/{key}.key is missing")));
                }
                None => {}
            }
        }
        Ok(seeds)
    }

    /// The secret of `key`, if it is here.
    pub(crate) fn load(&self, key: PublicKey) -> Result<Option<Seed>, Error> {
        let path = self.path(key);
        let faulty = |what: &str| Error::Invalid(format!("the key file {} {what}", path.display()));
        match fs::metadata(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            Err(error) => return Err(error.into()),
            Ok(file) if file.permissions().mode() & 0o077 != 0 => {
                return Err(faulty("is open to other users; run chmod 600 on it"));
            }
            Ok(_) => {}
        }
        let text = String::from_utf8(fs::read(&path)?);
        let text = text.map_err(|_| faulty("is not UTF-8; save it as that"))?;
        let seed = Seed::from_text(text.trim_start_matches('\u{feff}').trim());
        let seed = seed.filter(|seed| seed.key().public() == key);
        seed.map(Some)
            .ok_or_else(|| faulty("is damaged; restore it from a backup"))
    }

    /// Whether the secret of `key` is here.
    pub(crate) fn has(&self, key: PublicKey) -> bool {
        self.path(key).exists()
    }

    /// Overwrites and removes the secret of `key`.
    pub(crate) async fn erase(&self, key: PublicKey) -> Result<(), Error> {
        let files = self.clone();
        blocking(move || {
            let mut file = private().open(files.path(key))?;
            file.write_all(&vec![0; file.metadata()?.len() as usize])?;
            file.sync_all()?;
            fs::remove_file(files.path(key))?;
            sync_folder(&files.0)
        })
        .await
    }

    fn path(&self, key: PublicKey) -> PathBuf {
        self.0.join(format!("{key}.key"))
    }
}

async fn blocking(
    work: impl FnOnce() -> std::io::Result<()> + Send + 'static,
) -> Result<(), Error> {
    let done = tokio::task::spawn_blocking(work).await;
    Ok(done.map_err(std::io::Error::other)??)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_phrase_is_read_as_people_write_it_down() {
        let seed = Seed([7; 32]);
        let phrase = seed.phrase();
        let numbered = (1..).zip(phrase.split(' '));
        let mut lines: Vec<_> = numbered
            .map(|(at, word)| format!("{at}. {word}\r\n"))
            .collect();
        for written in [
            format!("\u{feff}{}\n", phrase.to_uppercase()),
            phrase.replace(' ', ",\u{a0}"),
            lines.concat(),
        ] {
            assert_eq!(Seed::from_phrase(&written).unwrap().0, seed.0);
        }
        let refusal = |text: &str| Seed::from_phrase(text).err().unwrap().to_string();
        assert!(refusal(&format!("{phrase}q")).contains("word 24 is misspelt"));
        lines.swap(1, 12);
        assert!(refusal(&lines.concat()).contains("out of order"));
    }
}
