//! Ed25519 keys and signatures.
//!
//! Every signature covers a 32-byte hash that starts with a label, so one made for one purpose is
//! useless for another. Checks follow ZIP 215, under which a batch and a single check always agree.
//! ZIP 215 accepts keys of small order, for which anyone can sign, so those are refused first.

use std::cell::Cell;
use std::sync::{Arc, LazyLock};

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use ed25519_zebra::{VerificationKey, VerificationKeyBytes, batch};
use rand_chacha::{ChaCha8Rng, rand_core::SeedableRng};

use super::id::fixed_bytes;
use crate::Hash;

fixed_bytes!(
    /// An Ed25519 public key.
    PublicKey, 32, "a public key (52 letters and digits)"
);
fixed_bytes!(
    /// An Ed25519 signature.
    Signature, 64, "a signature"
);

impl PublicKey {
    /// The y coordinate, without the sign of x.
    fn y(mut self) -> [u8; 32] {
        self.0[31] &= 0x7f;
        self.0
    }

    /// Whether the key has small order, or is not written in its shortest form.
    pub fn is_weak(&self) -> bool {
        static SMALL_ORDER: LazyLock<[[u8; 32]; 8]> = LazyLock::new(|| {
            curve25519_dalek::constants::EIGHT_TORSION
                .map(|point| PublicKey(point.compress().0).y())
        });
        let y = self.y();
        let past_the_prime = y[0] >= 0xed && y[1..31] == [0xff; 30] && y[31] == 0x7f;
        past_the_prime || SMALL_ORDER.contains(&y)
    }
}

/// An Ed25519 private key. Clones share it.
#[derive(Clone)]
pub struct SecretKey {
    pair: Arc<Ed25519KeyPair>,
    public: PublicKey,
}

impl SecretKey {
    /// The key that 32 random bytes stand for.
    #[expect(clippy::expect_used, reason = "any 32 bytes are a seed, and 32 bytes")]
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let pair = Ed25519KeyPair::from_seed_unchecked(seed).expect("any 32 bytes are a seed");
        let public = PublicKey(pair.public_key().as_ref().try_into().expect("32 bytes"));
        Self {
            pair: Arc::new(pair),
            public,
        }
    }

    /// The matching public key.
    pub fn public(&self) -> PublicKey {
        self.public
    }

    /// Signs a hash that begins with a label of its own.
    #[expect(clippy::expect_used, reason = "64 bytes")]
    pub fn sign(&self, message: &Hash) -> Signature {
        Signature(
            self.pair
                .sign(&message.0)
                .as_ref()
                .try_into()
                .expect("64 bytes"),
        )
    }
}

impl std::fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "SecretKey of {}", self.public)
    }
}

/// The claim that `key` signed `message`, yet to be checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Claim {
    /// Who is said to have signed.
    pub key: PublicKey,
    /// What they are said to have signed.
    pub message: Hash,
    /// The signature.
    pub sig: Signature,
}

impl Claim {
    /// Checks this claim alone.
    pub fn holds(&self) -> bool {
        thread_local! {
            /// One key signs every frame, and to unpack it takes a tenth of a check.
            static LAST: Cell<Option<VerificationKey>> = const { Cell::new(None) };
        }
        let last = LAST.get().filter(|it| it.as_ref() == self.key.0);
        let key = last.or_else(|| VerificationKey::try_from(self.key.0).ok());
        LAST.set(key);
        let sig = ed25519_zebra::Signature::from_bytes(&self.sig.0);
        !self.key.is_weak() && key.is_some_and(|key| key.verify(&sig, &self.message.0).is_ok())
    }

    /// Checks many claims together, at about half the cost of checking each. `seed` must be fresh
    /// random bytes that no signer can guess.
    pub fn all_hold<'a>(claims: impl IntoIterator<Item = &'a Self>, seed: [u8; 32]) -> bool {
        let mut batch = batch::Verifier::new();
        for claim in claims {
            if claim.key.is_weak() {
                return false;
            }
            batch.queue(claim.item());
        }
        batch.verify(ChaCha8Rng::from_seed(seed)).is_ok()
    }

    fn item(&self) -> batch::Item {
        let sig = ed25519_zebra::Signature::from_bytes(&self.sig.0);
        (VerificationKeyBytes::from(self.key.0), sig, &self.message.0).into()
    }
}
