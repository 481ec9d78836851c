//! The keys that sign for a host.
//!
//! The key that a founding edit names is kept off the nodes. It warrants a signing key for them, as
//! a member's root key grants a device, and can warrant another when that one is lost.

use std::cell::Cell;

use serde::{Deserialize, Serialize};

use crate::{Claim, Device, Hash, Invalid, PublicKey, SecretKey, Signature};

/// The host's word that `key` signs for it, in place of every key with a lower serial.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Warrant {
    /// Rises with each key. It is the time of issue in seconds since 1970, if that is high enough.
    pub serial: u32,
    /// The signing key.
    pub key: PublicKey,
    /// The host key's signature over both.
    pub sig: Signature,
}

impl Warrant {
    /// The serial of a trial restore's key. It is below that of every real key, so whoever knows one of
    /// those believes nothing that a trial has signed.
    pub const TRIAL_SERIAL: u32 = 1;

    /// Checks that `host` issued it.
    pub fn verify(&self, host: PublicKey) -> Result<(), Invalid> {
        thread_local! {
            /// Every frame brings one warrant and every proof another, so the last two good ones are
            /// not checked again.
            static GOOD: Cell<[Option<(PublicKey, Warrant)>; 2]> = const { Cell::new([None; 2]) };
        }
        let good = GOOD.get();
        if !good.contains(&Some((host, *self))) {
            let claim = Claim {
                key: host,
                message: message(self.serial, self.key),
                sig: self.sig,
            };
            if !claim.holds() {
                return Err(Invalid::Mismatch("the host's signature on its signing key"));
            }
            GOOD.set([Some((host, *self)), good[0]]);
        }
        Ok(())
    }
}

fn message(serial: u32, key: PublicKey) -> Hash {
    Hash::of(&[b"hearth.warrant.1\0", &serial.to_be_bytes(), &key.0])
}

/// What can sign for a host: its own key, or a [`SigningKey`].
pub trait Signer {
    /// The signature over `message`, and the warrant that it needs.
    fn sign_for_host(&self, message: &Hash) -> (Signature, Option<Warrant>);
}

impl Signer for SecretKey {
    fn sign_for_host(&self, message: &Hash) -> (Signature, Option<Warrant>) {
        (self.sign(message), None)
    }
}

/// A secret key with its warrant.
#[derive(Clone, Debug)]
pub struct SigningKey {
    key: SecretKey,
    warrant: Warrant,
}

impl SigningKey {
    /// Has `host` warrant `key`.
    pub fn issue(host: &SecretKey, serial: u32, key: SecretKey) -> Self {
        let warrant = Warrant {
            serial,
            key: key.public(),
            sig: host.sign(&message(serial, key.public())),
        };
        Self { key, warrant }
    }

    /// Joins the two, if `host` issued `warrant` for `key`.
    pub fn new(host: PublicKey, key: SecretKey, warrant: Warrant) -> Result<Self, Invalid> {
        warrant.verify(host)?;
        if warrant.key != key.public() {
            return Err(Invalid::Mismatch("the key in a warrant"));
        }
        Ok(Self { key, warrant })
    }

    /// What signs the operator's edits.
    pub fn device(&self) -> Device {
        Device::root(self.key.clone())
    }

    /// Its warrant.
    pub fn warrant(&self) -> Warrant {
        self.warrant
    }
}

impl Signer for SigningKey {
    fn sign_for_host(&self, message: &Hash) -> (Signature, Option<Warrant>) {
        (self.key.sign(message), Some(self.warrant))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Checkpoint, GroupId, Signed};

    #[test]
    fn only_the_hosts_own_warrant_lets_a_key_sign() {
        let [host, node, thief] = [1, 2, 3].map(|seed| SecretKey::from_seed(&[seed; 32]));
        let checkpoint = Checkpoint {
            v: 1,
            group: GroupId([0; 20]),
            epoch: 1,
            seq: 1,
            log_root: Hash([0; 32]),
            state_root: Hash([0; 32]),
            rules: 1,
            upgrades: Default::default(),
        };
        let signed = Signed::new(&checkpoint, &SigningKey::issue(&host, 7, node.clone()));
        assert_eq!(signed.verify(host.public()), Ok(checkpoint.clone()));
        assert!(signed.verify(thief.public()).is_err());

        let mut promoted = signed.clone();
        promoted.by.as_mut().unwrap().serial += 1;
        let mut borrowed = Signed::new(&checkpoint, &thief);
        borrowed.by = signed.by;
        let successor = Signed::new(&checkpoint, &SigningKey::issue(&node, 8, thief));
        for forged in [promoted, borrowed, successor] {
            assert!(forged.verify(host.public()).is_err());
        }
    }
}
