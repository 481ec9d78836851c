//! An object under the host's signature, which any relay or peer can pass on.

use std::marker::PhantomData;

use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{Blob, Claim, Hash, Invalid, PublicKey, SecretKey, Signature, cbor};

/// A kind of object that the host signs.
pub trait Signable: Serialize + DeserializeOwned {
    /// Hashed before the object's bytes, so that one kind cannot pass for another.
    const LABEL: &'static [u8];
}

/// An encoded `T` and the signature over it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Signed<T> {
    /// The object, as it was signed.
    pub bytes: Blob,
    /// The signature over the hash of the label and the bytes.
    pub sig: Signature,
    #[serde(skip)]
    kind: PhantomData<fn() -> T>,
}

impl<T: Signable> Signed<T> {
    /// Encodes and signs `value`.
    pub fn new(value: &T, key: &SecretKey) -> Self {
        let bytes = Blob::of(value);
        let sig = key.sign(&Hash::of(&[T::LABEL, &bytes]));
        Self {
            bytes,
            sig,
            kind: PhantomData,
        }
    }

    /// The object, if `key` signed it.
    pub fn verify(&self, key: PublicKey) -> Result<T, Invalid> {
        let message = Hash::of(&[T::LABEL, &self.bytes]);
        if !(Claim {
            key,
            message,
            sig: self.sig,
        })
        .holds()
        {
            return Err(Invalid::Mismatch("the host's signature"));
        }
        self.unverified()
    }

    /// The object, whoever signed it.
    pub fn unverified(&self) -> Result<T, Invalid> {
        cbor::decode(&self.bytes)
    }
}
