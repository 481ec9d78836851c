//! A member's name.

use std::{fmt, str::FromStr};

use arrayvec::ArrayString;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Invalid, PublicKey, limits};

const KEY_PREFIX: &str = "did:key:z";
const ED25519_CODEC: [u8; 2] = [0xed, 0x01];

/// A DID in AT Protocol's syntax, short enough to be held inline.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Did(ArrayString<{ limits::DID_BYTES }>);

impl Did {
    /// The `did:key` of a root key.
    #[expect(clippy::expect_used, reason = "56 bytes")]
    pub fn of(root: &PublicKey) -> Self {
        let key = bs58::encode([&ED25519_CODEC[..], &root.0].concat()).into_string();
        Self(ArrayString::from(&format!("{KEY_PREFIX}{key}")).expect("56 bytes"))
    }

    /// The key that this DID spells. Only such DIDs can sign.
    #[expect(
        clippy::indexing_slicing,
        reason = "the bound was counted on the same bytes"
    )]
    pub fn root_key(&self) -> Result<PublicKey, Invalid> {
        let key = || {
            let mut bytes = [0; 34];
            let len = bs58::decode(self.0.strip_prefix(KEY_PREFIX)?)
                .onto(&mut bytes)
                .ok()?;
            bytes[..len].strip_prefix(&ED25519_CODEC)?.try_into().ok()
        };
        key()
            .map(PublicKey)
            .ok_or(Invalid::Syntax("the did:key of an Ed25519 key"))
    }

    /// The DID's text.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for Did {
    type Err = Invalid;

    #[expect(clippy::expect_used, reason = "within the limit")]
    fn from_str(text: &str) -> Result<Self, Invalid> {
        let parts = text
            .strip_prefix("did:")
            .and_then(|rest| rest.split_once(':'));
        let well_formed = parts.is_some_and(|(method, name)| {
            let allowed = |byte: u8| {
                byte.is_ascii_alphanumeric() | matches!(byte, b'.' | b'_' | b':' | b'%' | b'-')
            };
            !method.is_empty()
                && method.bytes().all(|byte| byte.is_ascii_lowercase())
                && name.bytes().fold(true, |all, byte| all & allowed(byte))
                && !matches!(name.bytes().last(), None | Some(b':' | b'%'))
        });
        if !well_formed {
            return Err(Invalid::Syntax("a DID (such as did:key:z6Mk...)"));
        }
        Invalid::within("a DID's length in bytes", text.len(), limits::DID_BYTES)?;
        Ok(Self(ArrayString::from(text).expect("within the limit")))
    }
}

impl fmt::Display for Did {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl fmt::Debug for Did {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl Serialize for Did {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&self.0)
    }
}

impl<'de> Deserialize<'de> for Did {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        super::id::from_text(deserializer)
    }
}
