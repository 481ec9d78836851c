//! The one kind of CID that Hearth uses: version 1, DAG-CBOR, SHA-256.

use std::{fmt, str::FromStr};

use cid::serde::CID_SERDE_PRIVATE_IDENTIFIER as LINK;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::id::{BASE32, from_text};
use crate::{Hash, Invalid};

const PREFIX: [u8; 4] = [0x01, 0x71, 0x12, 0x20];
const NOT_A_CID: Invalid = Invalid::Syntax("a DAG-CBOR, SHA-256 CID (bafyrei...)");

/// The hash of a record's bytes: a link in CBOR, and a string in JSON.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Cid(pub Hash);

impl Cid {
    /// The CID of an encoded record.
    pub fn of(body: &[u8]) -> Self {
        Self(Hash::of(&[body]))
    }

    fn to_bytes(self) -> [u8; 36] {
        let mut bytes = [0; 36];
        bytes[..4].copy_from_slice(&PREFIX);
        bytes[4..].copy_from_slice(&self.0.0);
        bytes
    }

    fn from_bytes(bytes: &[u8]) -> Result<Self, Invalid> {
        let digest = bytes
            .strip_prefix(&PREFIX)
            .and_then(|digest| digest.try_into().ok());
        digest.map(|digest| Self(Hash(digest))).ok_or(NOT_A_CID)
    }
}

impl fmt::Display for Cid {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "b{}", BASE32.encode_display(&self.to_bytes()))
    }
}

impl fmt::Debug for Cid {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl FromStr for Cid {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        let text = text.strip_prefix('b').ok_or(NOT_A_CID)?;
        Self::from_bytes(&BASE32.decode(text.as_bytes()).map_err(|_| NOT_A_CID)?)
    }
}

impl Serialize for Cid {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return serializer.collect_str(self);
        }
        serializer.serialize_newtype_struct(LINK, serde_bytes::Bytes::new(&self.to_bytes()))
    }
}

impl<'de> Deserialize<'de> for Cid {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return from_text(deserializer);
        }
        deserializer.deserialize_newtype_struct(LINK, Link)
    }
}

/// Enters a link, so that a plain byte string is not taken for one.
struct Link;

impl<'de> de::Visitor<'de> for Link {
    type Value = Cid;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a CID link")
    }

    fn visit_newtype_struct<D: Deserializer<'de>>(self, link: D) -> Result<Cid, D::Error> {
        let bytes: [u8; 36] = serde_bytes::deserialize(link)?;
        Cid::from_bytes(&bytes).map_err(de::Error::custom)
    }
}
