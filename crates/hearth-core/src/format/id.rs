//! Names of a fixed size. Each is a byte string in CBOR, and lower-case base32 in text and JSON.

use std::sync::LazyLock;

use data_encoding::{Encoding, Specification};
use sha2::{Digest, Sha256};

#[expect(clippy::expect_used, reason = "32 distinct symbols")]
pub(crate) static BASE32: LazyLock<Encoding> = LazyLock::new(|| {
    let mut spec = Specification::new();
    spec.symbols.push_str("abcdefghijklmnopqrstuvwxyz234567");
    spec.encoding().expect("32 distinct symbols")
});

/// Reads any type from its text form.
pub(crate) fn from_text<'de, D, T>(deserializer: D) -> Result<T, D::Error>
where
    D: serde::Deserializer<'de>,
    T: std::str::FromStr<Err = crate::Invalid>,
{
    struct Text<T>(std::marker::PhantomData<T>);
    impl<T: std::str::FromStr<Err = crate::Invalid>> serde::de::Visitor<'_> for Text<T> {
        type Value = T;

        fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
            f.write_str("a string")
        }

        fn visit_str<E: serde::de::Error>(self, text: &str) -> Result<T, E> {
            text.parse().map_err(E::custom)
        }
    }
    deserializer.deserialize_str(Text(std::marker::PhantomData))
}

macro_rules! fixed_bytes {
    ($(#[$doc:meta])* $name:ident, $len:expr, $what:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub [u8; $len]);

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
                $crate::format::id::BASE32.encode_write(&self.0, f)
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
                std::fmt::Display::fmt(self, f)
            }
        }

        impl std::str::FromStr for $name {
            type Err = $crate::Invalid;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                let bytes = $crate::format::id::BASE32.decode(text.as_bytes()).ok();
                let bytes = bytes.and_then(|bytes| bytes.try_into().ok());
                bytes.map(Self).ok_or($crate::Invalid::Syntax($what))
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    return serializer.collect_str(self);
                }
                serializer.serialize_bytes(&self.0)
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    return $crate::format::id::from_text(deserializer);
                }
                serde_bytes::deserialize(deserializer).map(Self)
            }
        }
    };
}
pub(crate) use fixed_bytes;

fixed_bytes!(
    /// A SHA-256 hash.
    Hash, 32, "a hash (52 letters and digits)"
);
fixed_bytes!(
    /// An edit's name: its creation time (8 bytes, big-endian), then 20 bytes of its hash. Ids sort
    /// by time, so recent verdicts lie together on disk.
    EditId, 28, "an edit id (45 letters and digits)"
);
fixed_bytes!(
    /// A group's name: the hash part of its founding edit's id.
    GroupId, 20, "a group id (32 letters and digits)"
);
fixed_bytes!(
    /// Random bytes that tell apart two edits which are otherwise the same.
    Nonce, 8, "a nonce"
);
fixed_bytes!(
    /// Random bytes in a record, so that its CID does not give away a short text.
    Salt, 16, "a salt"
);

impl Hash {
    /// The hash of `parts`, one after another.
    pub fn of(parts: &[&[u8]]) -> Self {
        let mut hasher = Sha256::new();
        parts.iter().for_each(|part| hasher.update(part));
        Self(hasher.finalize().into())
    }
}

impl EditId {
    pub(crate) fn new(created_us: u64, hash: &Hash) -> Self {
        let mut id = [0; 28];
        id[..8].copy_from_slice(&created_us.to_be_bytes());
        id[8..].copy_from_slice(&hash.0[..20]);
        Self(id)
    }

    /// What a text in a private log names as its `after`, to show that its device has heard of this edit's failure in the
    /// group's log. It has a time that no edit can have, so nothing waits for it.
    pub fn as_heard_of(mut self) -> Self {
        self.0[..8].fill(u8::MAX);
        self
    }

    /// The creation time that the author claims, in microseconds since 1970.
    #[expect(clippy::expect_used, reason = "8 of 28 bytes")]
    pub fn created_us(&self) -> u64 {
        u64::from_be_bytes(*self.0.first_chunk().expect("8 of 28 bytes"))
    }

    /// The group that this edit founds, if it is a founding edit.
    #[expect(clippy::expect_used, reason = "20 of 28 bytes")]
    pub fn founded_group(&self) -> GroupId {
        GroupId(*self.0.last_chunk().expect("20 of 28 bytes"))
    }
}
