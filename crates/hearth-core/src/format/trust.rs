//! Which of its own signatures a host takes as proof of what it has lost.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{PublicKey, Signable, Signed};

/// Which proofs count.
#[derive(Clone, Debug)]
pub struct Trust {
    /// The host's key.
    pub host: PublicKey,
    /// The present epoch.
    pub epoch: u32,
    /// Keys with a lower serial have been replaced.
    pub least_serial: u32,
    /// The replaced keys that no stolen disk gives.
    pub spared: Arc<Spared>,
    /// The serials of the keys that may have proved what a disaster took. Any other replaced key has
    /// nothing true left to prove.
    pub needed: Vec<Range<u32>>,
}

impl Trust {
    /// Whether the key that `signed` names is good for a proof. This checks no signature.
    pub fn believes<T: Signable>(&self, signed: &Signed<T>) -> bool {
        let (serial, spared) = (signed.serial(), &self.spared);
        let is_it = |it: &SparedKey| signed.by.is_some_and(|by| by.key == it.key);
        let is_in = |serials: &[Range<u32>]| serials.iter().any(|it| it.contains(&serial));
        let is_listed = || {
            is_in(&spared.serials)
                || spared.keys.iter().any(is_it)
                || is_in(&spared.unmarked) && signed.by.is_some_and(|by| !is_marked(by.key))
        };
        let is_needed = is_in(&self.needed);
        serial >= self.least_serial || is_needed && spared.as_of >= self.least_serial && is_listed()
    }
}

/// Whether a key begins with ten zero bits. A host draws its signing keys so, and none of its proof keys,
/// so that it can tell the two apart when it has lost all record of them.
pub fn is_marked(key: PublicKey) -> bool {
    u16::from_be_bytes([key.0[0], key.0[1]]).leading_zeros() >= 10
}

/// Keys that no longer sign, and that no stolen disk gives.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spared {
    /// The serial of the last replacement that this takes account of. A later one may have been
    /// for the theft of any of these keys.
    pub as_of: u32,
    /// Every key with one of these serials.
    pub serials: Vec<Range<u32>>,
    /// Single keys.
    pub keys: Vec<SparedKey>,
    /// Every key with one of these serials, unless it [is marked](is_marked).
    #[serde(default)]
    pub unmarked: Vec<Range<u32>>,
}

/// A key that takes several nodes' disks to make.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SparedKey {
    /// The serial in its warrant.
    pub serial: u32,
    /// The key.
    pub key: PublicKey,
    /// The numbers of those nodes, if they are known.
    pub disks: Vec<u16>,
}

impl Spared {
    /// Whether it has a key with one of these serials.
    pub fn has_any(&self, serials: &Range<u32>) -> bool {
        let overlaps = |it: &Range<u32>| it.start < serials.end && serials.start < it.end;
        self.serials.iter().chain(&self.unmarked).any(overlaps)
            || self.keys.iter().any(|it| serials.contains(&it.serial))
    }

    /// Takes account of a replacement. If that is news, nobody knows what it spared.
    pub fn heed(&mut self, least_serial: u32) {
        if least_serial > self.as_of {
            self.as_of = least_serial;
            self.serials.clear();
            self.unmarked.clear();
            self.keys.retain(|it| it.serial >= least_serial);
        }
    }
}
