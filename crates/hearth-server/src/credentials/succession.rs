//! Which proofs can outlast the replacement of a signing key: all that no thief can forge.

use std::ops::Range;

use clap::ValueEnum;
use hearth_core::Warrant;
use hearth_core::format::trust::Spared;
use hearth_replica::NodeId;
use serde::{Deserialize, Serialize};

use super::HostKey;
use super::shares::{ProofKeys, nodes_from};
use super::signing::KeyFile;

/// The most earlier proof keys that a key spares, which is those of over 600 replacements. The oldest go first.
const SPARED_KEYS: usize = 16 << 10;
/// A request that carries such a key fits into this, and so into a packet between nodes.
pub(crate) const WITH_KEY_BYTES: usize = 8 << 20;

/// What may be in other hands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub(crate) enum Exposed {
    /// No secret of any node, past or present.
    Nothing,
    /// The disks of this cluster's nodes that are away or removed.
    #[value(skip)]
    AbsentDisks,
    /// One node's disk, or a copy of its credentials.
    OneDisk,
    /// Every node's disk, or the memory of a node that was running.
    All,
}

/// What a node tells the operator who is about to replace its key. None of it is secret.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Succession {
    /// That of the key which is to be replaced.
    pub(crate) serial: u32,
    /// The keys from this serial up to that one are of the clusters before a restore.
    pub(crate) least_serial: u32,
    pub(crate) proof_keys: ProofKeys,
    pub(crate) spared: Spared,
    /// The serials of the keys that may have proved what a disaster took.
    pub(crate) needed: Vec<Range<u32>>,
    pub(crate) epoch: u64,
    /// The nodes that can be reached, and so will erase their shares.
    pub(crate) present: Vec<NodeId>,
    /// The cluster's other nodes.
    pub(crate) away: Vec<NodeId>,
    /// The number that the next newcomer gets.
    pub(crate) next_node: NodeId,
}

impl Succession {
    /// Goes by `file` instead, if the node has missed that key.
    pub(crate) fn catch_up(&mut self, file: &KeyFile) {
        if file.warrant.serial > self.serial {
            let least_serial = self.spared.as_of;
            (self.serial, self.least_serial) = (file.warrant.serial, file.warrant.serial);
            (self.proof_keys, self.spared) = (file.proof_keys.clone(), file.spared.clone());
            self.spared.heed(least_serial);
        }
    }

    /// Whether the key is an earlier release's, which has no proof keys and so has signed every proof.
    pub(crate) fn is_released(&self) -> bool {
        self.proof_keys.holders().next().is_none()
    }

    /// Whether the host has one node, which has one share and so signs proofs with the signing key.
    pub(crate) fn is_lone(&self) -> bool {
        self.present.len() == 1 && self.away.is_empty()
    }

    /// The keys in use, if an earlier release has had a disaster under them. It gave no order to say so.
    pub(crate) fn needed_since_upgrade(&self) -> Option<Range<u32>> {
        (self.is_released() && self.epoch > 1).then_some(self.least_serial..self.serial + 1)
    }

    /// Whether lost edits may need a proof key that the operator has yet to call safe or stolen.
    /// A node that is removed can have had only the present one.
    pub(crate) fn is_in_doubt(&self, exposed: Exposed) -> bool {
        let is_needed = |serial: u32| self.needed.iter().any(|it| it.contains(&serial));
        let is_unasked = |serial: &u32| {
            *serial >= self.least_serial || self.spared.serials.iter().any(|it| it.contains(serial))
        };
        let earlier = self.spared.keys.iter().map(|it| it.serial);
        is_needed(self.serial)
            || exposed == Exposed::Nothing && self.needed_since_upgrade().is_some()
            || exposed != Exposed::AbsentDisks && earlier.filter(is_unasked).any(is_needed)
    }

    /// Whether fewer than three nodes hold a share, though more could.
    pub(crate) fn lacks_holders(&self) -> bool {
        let is_listed = |it: &NodeId| self.present.contains(it) || self.away.contains(it);
        let holders = self.proof_keys.holders().filter(is_listed).count();
        (1..3.min(self.present.len() + self.away.len())).contains(&holders)
    }

    /// The next key. The `disks` of these nodes are exposed too, in this cluster or one before it.
    pub(crate) fn issue(self, host: &HostKey, exposed: Exposed, disks: &[u16]) -> KeyFile {
        let mut spared = self.spared;
        let nodes = self.present.iter().chain(&self.away).copied();
        let nodes = nodes.chain(nodes_from(self.next_node));
        let mut file = KeyFile::issue(host, self.serial.max(spared.as_of), nodes);
        // Otherwise a key that nobody has any more has replaced this one, for an unknown reason.
        if spared.as_of <= self.serial {
            let end = self.serial + u32::from(exposed == Exposed::Nothing);
            (spared.serials).extend(Some(self.least_serial..end).filter(|it| !it.is_empty()));
            let is_safe =
                |disk: &u16| self.present.contains(&NodeId(*disk)) && !disks.contains(disk);
            (spared.keys).extend(
                self.proof_keys
                    .keys()
                    .filter(|it| it.disks.iter().any(is_safe)),
            );
        }
        if disks.len() > 1 {
            (spared.keys).retain(|key| key.disks.iter().any(|it| !disks.contains(it)));
            spared.unmarked.clear();
        }
        match exposed {
            Exposed::Nothing | Exposed::AbsentDisks => {}
            Exposed::OneDisk => spared.serials.clear(),
            Exposed::All => spared = Spared::default(),
        }
        spared.keys.sort_by_key(|it| it.serial);
        (spared.keys).drain(..spared.keys.len().saturating_sub(SPARED_KEYS));
        spared.as_of = file.warrant.serial;
        file.spared = spared;
        file
    }
}

/// What a restored cluster inherits: all that the `last` known key had spared, and the proof keys of
/// that and of other `serials`. Those count anyway until the first replacement, and so can outlast it.
/// The operator may have `noted` what a later key spared.
pub(crate) fn inherit(
    host: &HostKey,
    last: Option<KeyFile>,
    noted: Option<Spared>,
    least_serial: u32,
    serials: &[u32],
) -> Spared {
    let (mut spared, keys) = last.map_or_else(Default::default, |it| (it.spared, it.proof_keys));
    spared.keys.extend(keys.keys());
    if let Some(mut noted) = noted.filter(|it| it.as_of > spared.as_of) {
        spared.heed(noted.as_of);
        noted.keys.append(&mut spared.keys);
        spared = noted;
    }
    spared.heed(least_serial);
    for &serial in serials {
        if serial >= spared.as_of && !spared.keys.iter().any(|it| it.serial == serial) {
            spared.keys.extend(ProofKeys::of(host, serial));
        }
    }
    spared
}

/// Adds what the last replacement may have spared, if no record of that is left: the proof keys of
/// the `serials` before it, and the signing key of a `lone` node. Only the operator can say that it did.
pub(crate) fn presume(
    spared: &mut Spared,
    host: &HostKey,
    serials: impl Iterator<Item = u32>,
    lone: Option<u32>,
) {
    let replaced = Warrant::TRIAL_SERIAL + 1..spared.as_of;
    for serial in serials.filter(|it| replaced.contains(it)) {
        if !spared.keys.iter().any(|it| it.serial == serial) {
            spared.keys.extend(ProofKeys::of(host, serial));
        }
    }
    let lone = lone.filter(|it| replaced.contains(it));
    spared.serials.extend(lone.map(|it| it..it + 1));
}
