//! An object under the host's signature, which any relay or peer can pass on.

use std::cell::RefCell;
use std::marker::PhantomData;

use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{Blob, Claim, Hash, Invalid, PublicKey, Signature, Signer, Warrant, cbor};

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
    /// The warrant of the key that signed. Absent if the host's own key did.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub by: Option<Warrant>,
    #[serde(skip)]
    kind: PhantomData<fn() -> T>,
}

impl<T> Signed<T> {
    /// The same bytes and signature, as another kind. It verifies only as the kind that was signed.
    pub(crate) fn cast<U>(self) -> Signed<U> {
        let (Self { bytes, sig, by, .. }, kind) = (self, PhantomData);
        Signed {
            bytes,
            sig,
            by,
            kind,
        }
    }
}

thread_local! {
    /// Good signatures, each in a slot that its message decides. It has no slots unless checks are shared.
    static GOOD: RefCell<Vec<Option<(PublicKey, Hash, Signature)>>> = const { RefCell::new(Vec::new()) };
}

/// Has this thread remember the host's good signatures, in 8 MiB. That is for a thread that runs thousands of
/// clients, where each would check the same bytes: a third of its time, by `journal/resting.md`.
pub fn share_checks() {
    GOOD.with_borrow_mut(|good| good.resize(1 << 16, None));
}

fn holds(claim: Claim) -> bool {
    GOOD.with_borrow_mut(|good| {
        let ([a, b, ..], whole) = (claim.message.0, Some((claim.key, claim.message, claim.sig)));
        match good.get_mut(usize::from(u16::from_le_bytes([a, b]))) {
            Some(slot) if *slot == whole || claim.holds() => {
                *slot = whole;
                true
            }
            Some(_) => false,
            None => claim.holds(),
        }
    })
}

impl<T: Signable> Signed<T> {
    /// Encodes and signs `value`.
    pub fn new(value: &T, signer: &impl Signer) -> Self {
        let bytes = Blob::of(value);
        let (sig, by) = signer.sign_for_host(&Hash::of(&[T::LABEL, &bytes]));
        Self::of_parts(bytes, sig, by)
    }

    pub(crate) fn of_parts(bytes: Blob, sig: Signature, by: Option<Warrant>) -> Self {
        Self {
            bytes,
            sig,
            by,
            kind: PhantomData,
        }
    }

    /// The object, if `host` or a key that it warranted signed it. The caller judges whether a key
    /// of that [`serial`](Self::serial) is still in use.
    pub fn verify(&self, host: PublicKey) -> Result<T, Invalid> {
        self.check(host)?;
        self.unverified()
    }

    /// The same check, for a caller that has the object already.
    pub fn check(&self, host: PublicKey) -> Result<(), Invalid> {
        self.by.map_or(Ok(()), |warrant| warrant.verify(host))?;
        let key = self.by.map_or(host, |warrant| warrant.key);
        let message = Hash::of(&[T::LABEL, &self.bytes]);
        let sig = self.sig;
        if !holds(Claim { key, message, sig }) {
            return Err(Invalid::Mismatch("the host's signature"));
        }
        Ok(())
    }

    /// The serial of the key that is said to have signed, or 0 for the host's own.
    pub fn serial(&self) -> u32 {
        self.by.map_or(0, |warrant| warrant.serial)
    }

    /// The object, whoever signed it.
    pub fn unverified(&self) -> Result<T, Invalid> {
        cbor::decode(&self.bytes)
    }
}
