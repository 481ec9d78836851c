//! The keys that sign proofs, which no one disk holds.
//!
//! A proof admits a lost edit whatever its author's rights. If a stolen disk could sign one, then
//! replacing that disk's key would have to void the true proofs along with the forged ones.
//!
//! So each signing key comes with five secret shares, and each of five nodes keeps one on its disk.
//! Any two or more shares hash to a proof key, and the host warrants all 26 of those in advance.
//! Nodes tell each other their shares, hold them only in memory, and sign with the key of all that
//! they have. To forge such a proof takes every share that went into its key.

use std::path::Path;

use data_encoding::HEXLOWER;
use hearth_core::format::trust::SparedKey;
use hearth_core::{Hash, PublicKey, SecretKey, SigningKey, Warrant};
use hearth_replica::NodeId;
use serde::{Deserialize, Serialize};

use super::{HostKey, seed_in};

/// The file with a node's own share.
pub(crate) const FILE: &str = "signing.share";
/// Enough for every node of a cluster with five replicas. Each one more would double the keys.
const HOLDERS: usize = 5;

/// The shares that are at hand, each in its holder's place.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Shares([Option<Hash>; HOLDERS]);

impl Shares {
    /// They follow from the host's key, so the authority stores none.
    pub(crate) fn all(host: &HostKey, serial: u32) -> Self {
        Self(std::array::from_fn(|place| Some(host.share(serial, place))))
    }

    pub(crate) fn iter(self) -> impl Iterator<Item = Hash> {
        self.0.into_iter().flatten()
    }

    /// One bit for each place that is filled.
    #[expect(clippy::indexing_slicing, reason = "the array has a fixed length")]
    pub(crate) fn places(self) -> u8 {
        (0..HOLDERS)
            .map(|it| u8::from(self.0[it].is_some()) << it)
            .sum()
    }

    fn key(self, places: u8) -> SecretKey {
        let mut parts = vec![b"hearth.shares.1\0".as_slice()];
        parts.extend(at(places, &self.0).flatten().map(|it| &it.0[..]));
        SecretKey::from_seed(&Hash::of(&parts).0)
    }
}

fn at<T>(places: u8, items: &[T]) -> impl Iterator<Item = &T> {
    (0..HOLDERS)
        .zip(items)
        .filter_map(move |(place, it)| (places & 1 << place != 0).then_some(it))
}

/// Each set of places that has a key, in the order of the warrants.
fn sets() -> impl Iterator<Item = u8> {
    (0..1u8 << HOLDERS).filter(|places| places.count_ones() > 1)
}

/// What is public of the proof keys of one serial. A key of an earlier release has none.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ProofKeys {
    holders: Vec<Holder>,
    warrants: Vec<Warrant>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Holder {
    node: NodeId,
    /// The hash of its share.
    check: Hash,
}

impl ProofKeys {
    /// Deals the shares to the first of `nodes`.
    pub(crate) fn issue(host: &HostKey, serial: u32, nodes: impl Iterator<Item = NodeId>) -> Self {
        let (shares, host) = (Shares::all(host, serial), host.key());
        let holder = |(share, node): (Hash, _)| Holder {
            node,
            check: Hash::of(&[&share.0]),
        };
        let warrant = |places| SigningKey::issue(&host, serial, shares.key(places)).warrant();
        Self {
            holders: shares.iter().zip(nodes).map(holder).collect(),
            warrants: sets().map(warrant).collect(),
        }
    }

    /// The keys of a serial whose holders are not known.
    pub(crate) fn of(host: &HostKey, serial: u32) -> Vec<SparedKey> {
        Vec::from_iter(Self::issue(host, serial, std::iter::empty()).keys())
    }

    pub(crate) fn holders(&self) -> impl Iterator<Item = NodeId> {
        self.holders.iter().map(|it| it.node)
    }

    /// Those of `found` that are shares of these keys.
    pub(crate) fn recognize(&self, found: impl Iterator<Item = Hash>) -> Shares {
        let mut shares = Shares::default();
        for share in found {
            for (place, holder) in shares.0.iter_mut().zip(&self.holders) {
                if holder.check == Hash::of(&[&share.0]) {
                    *place = Some(share);
                }
            }
        }
        shares
    }

    /// The one share that belongs on the disk of `node`.
    pub(crate) fn share_of(&self, node: NodeId, shares: Shares) -> Option<Hash> {
        self.holders().zip(shares.0).find(|it| it.0 == node)?.1
    }

    /// The key of all of `shares`, if they are two or more.
    pub(crate) fn open(&self, host: PublicKey, shares: Shares) -> Option<SigningKey> {
        let (places, warrant) = (sets().zip(&self.warrants)).find(|it| it.0 == shares.places())?;
        SigningKey::new(host, shares.key(places), *warrant).ok()
    }

    /// Each key, with the disks that it takes.
    pub(crate) fn keys(&self) -> impl Iterator<Item = SparedKey> {
        sets()
            .zip(&self.warrants)
            .map(|(places, warrant)| SparedKey {
                serial: warrant.serial,
                key: warrant.key,
                disks: at(places, &self.holders).map(|it| it.node.0).collect(),
            })
    }
}

/// The numbers from `first` on. A share that is dealt to one which is not in use waits for a newcomer.
pub(crate) fn nodes_from(first: NodeId) -> impl Iterator<Item = NodeId> {
    (first.0..=u16::MAX).map(NodeId)
}

pub(crate) fn text(share: Hash) -> String {
    HEXLOWER.encode(&share.0) + "\n"
}

/// A share that is missing or damaged comes back from the other nodes' memory.
pub(crate) fn load(folder: &Path) -> Option<Hash> {
    seed_in(&folder.join(FILE)).ok().map(Hash)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_two_or_more_disks_make_the_key_that_names_them_and_one_makes_none() {
        let host = HostKey::generate();
        let keys = ProofKeys::issue(&host, 7, nodes_from(NodeId(1)));
        for places in 0..1 << HOLDERS {
            let disks = Vec::from_iter(at(places, &[1, 2, 3, 4, 5]).copied());
            let share = |it: &u16| keys.share_of(NodeId(*it), Shares::all(&host, 7));
            let found = disks
                .iter()
                .flat_map(share)
                .chain(Shares::all(&host, 8).iter());
            let made = keys.open(host.key().public(), keys.recognize(found));
            let named = keys.keys().find(|it| it.disks == disks);
            assert_eq!(made.is_some(), disks.len() > 1);
            assert_eq!(made.map(|it| it.warrant().key), named.map(|it| it.key));
        }
    }
}
