//! Memos: small rows that the rules keep for themselves, outside the pages.
//!
//! Readers never see them, so a new kind changes no page and no root. An audit sees only saved edits.
//! So a memo that a rejected edit writes may delay or reject a later edit, and must never shape an entry.

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::Ledger;
use crate::{Blob, Hash, cbor};

/// Where a memo is stored in its group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct MemoKey(pub [u8; 20]);

impl MemoKey {
    #[expect(clippy::expect_used, reason = "20 of 32 bytes")]
    pub(super) fn of<M: Memo + ?Sized>(name: &M) -> Self {
        let hash = Hash::of(&[&cbor::encode(&(M::KIND, name))]);
        Self(*hash.0.first_chunk().expect("20 of 32 bytes"))
    }
}

/// What names a memo. Its encoding is hashed and its memo's is stored, so neither may change.
pub trait Memo: Serialize {
    /// Tells this kind from the others.
    const KIND: &'static str;
    /// What is remembered.
    type Value: Serialize + DeserializeOwned;

    /// Where it is stored.
    fn key(&self) -> MemoKey {
        MemoKey::of(self)
    }

    /// Reads what is stored there.
    #[expect(
        clippy::expect_used,
        reason = "a memo is read as the kind that wrote it"
    )]
    fn decode(row: &[u8]) -> Self::Value {
        cbor::decode(row).expect("a memo is read as the kind that wrote it")
    }

    /// What `ledger` remembers.
    fn get<L: Ledger>(&self, ledger: &mut L) -> Result<Option<Self::Value>, L::Error> {
        Ok(ledger.memo(self.key())?.map(|row| Self::decode(&row)))
    }

    /// Has `ledger` remember `value`.
    fn put(&self, ledger: &mut impl Ledger, value: &Self::Value) {
        ledger.put_memo(self.key(), Blob::of(value));
    }
}
