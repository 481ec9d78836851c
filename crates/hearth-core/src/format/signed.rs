//! An object under the host's signature, which any relay or peer can pass on.

use std::cell::RefCell;
use std::marker::PhantomData;

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use smallvec::SmallVec;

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
    static GOOD: RefCell<Vec<Option<Claim>>> = const { RefCell::new(Vec::new()) };
}

/// Has this thread remember the host's good signatures, in 8 MiB. That is for a thread that runs thousands of
/// clients, where each would check the same bytes: a third of its time, by `journal/resting.md`.
pub fn share_checks() {
    GOOD.with_borrow_mut(|good| good.resize(1 << 16, None));
}

/// Whether all of `claims` hold. Those that this thread does not remember are checked together.
fn all_hold(claims: &[Claim]) -> bool {
    let slot = |claim: &Claim| {
        let [a, b, ..] = claim.message.0;
        usize::from(u16::from_le_bytes([a, b]))
    };
    GOOD.with_borrow_mut(|good| {
        let is_new = |claim: &&Claim| good.get(slot(claim)) != Some(&Some(**claim));
        let new: SmallVec<[&Claim; 8]> = claims.iter().filter(is_new).collect();
        let all_hold = match new[..] {
            [] => true,
            [claim] => claim.holds(),
            _ => {
                // No signer can choose claims to suit a seed that follows from all of them.
                let parts = (new.iter()).flat_map(|it| [&it.key.0[..], &it.message.0, &it.sig.0]);
                Claim::all_hold(new.iter().copied(), Hash::of(&Vec::from_iter(parts)).0)
            }
        };
        for claim in new.into_iter().filter(|_| all_hold) {
            good.get_mut(slot(claim)).map(|it| it.replace(*claim));
        }
        all_hold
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
        Self::check_all([self], host)
    }

    /// The same check of several objects, which costs less than one of each. It does not say which one is wrong.
    pub fn check_all<'a>(
        all: impl IntoIterator<Item = &'a Self>,
        host: PublicKey,
    ) -> Result<(), Invalid>
    where
        T: 'a,
    {
        let mut claims = SmallVec::<[Claim; 4]>::new();
        for Self { bytes, sig, by, .. } in all {
            by.map_or(Ok(()), |warrant| warrant.verify(host))?;
            claims.push(Claim {
                key: by.map_or(host, |warrant| warrant.key),
                message: Hash::of(&[T::LABEL, bytes]),
                sig: *sig,
            });
        }
        if !all_hold(&claims) {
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
