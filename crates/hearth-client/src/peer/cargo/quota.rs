//! How much one peer can make a server keep.

use hearth_core::Did;

use super::{Cargo, Held};

/// What a parcel costs beyond its run and its body: its receipt, and its place in memory.
const PARCEL_BYTES: usize = 768;
/// A parcel that has been put off this often gives way like one that is decided.
const STUCK_RESTS: u8 = 3;

/// Limits on a [`Cargo`]. Retractions and revocations may go a quarter past each.
#[derive(Clone, Copy, Debug)]
pub struct Quota {
    /// The bytes taken from one member's servers. Half of them at most may be others' edits, so
    /// what a peer passes on never crowds out its own.
    pub peer_bytes: usize,
    /// The bytes taken from all.
    pub total_bytes: usize,
}

impl Quota {
    /// So many bytes for each peer, and sixteen times that for all.
    pub fn each(peer_bytes: usize) -> Self {
        Self {
            peer_bytes,
            total_bytes: peer_bytes.saturating_mul(16),
        }
    }
}

impl Default for Quota {
    fn default() -> Self {
        Self::each(16 << 20)
    }
}

/// The bytes of the parcels that cannot give way.
pub(super) struct Room {
    quota: Quota,
    total: usize,
    /// Those from one peer.
    peer: usize,
    /// Those from that peer that others wrote.
    relayed: usize,
}

impl Room {
    fn fits(&self, bytes: usize, relayed: bool, urgent: bool) -> bool {
        let within = |used: usize, most: usize| {
            used + bytes <= most.saturating_add(usize::from(urgent) * most / 4)
        };
        let Quota {
            peer_bytes,
            total_bytes,
        } = self.quota;
        within(self.total, total_bytes)
            && within(self.peer, peer_bytes)
            && (!relayed || within(self.relayed, peer_bytes / 2))
    }

    /// Counts a parcel from the peer in, if it fits.
    pub(super) fn claim(&mut self, held: &Held) -> bool {
        let fits = self.fits(held.bytes(), held.is_relayed(), held.withdraws);
        if fits {
            self.add(held, true);
        }
        fits
    }

    fn add(&mut self, held: &Held, from_peer: bool) {
        self.total += held.bytes();
        self.peer += usize::from(from_peer) * held.bytes();
        self.relayed += usize::from(from_peer && held.is_relayed()) * held.bytes();
    }
}

impl Held {
    fn bytes(&self) -> usize {
        PARCEL_BYTES + self.parcel.run.len() + self.parcel.body.as_ref().map_or(0, |it| it.len())
    }

    fn is_relayed(&self) -> bool {
        self.author != self.parcel.from
    }

    fn gives_way(&self) -> bool {
        !self.is_open() || self.rests >= STUCK_RESTS
    }
}

impl Cargo {
    /// Whether even a small edit could be taken from a peer.
    pub(crate) fn has_room(&self, from: &Did, urgent: bool) -> bool {
        self.room(from).fits(2 * PARCEL_BYTES, false, urgent)
    }

    pub(super) fn room(&self, from: &Did) -> Room {
        let mut room = Room {
            quota: self.quota,
            total: 0,
            peer: 0,
            relayed: 0,
        };
        for (.., held) in self.all().filter(|(.., held)| !held.gives_way()) {
            room.add(held, held.parcel.from == *from);
        }
        room
    }

    /// Lets go of the oldest parcels that give way: the peer's until it is within its quota, and
    /// then anyone's until all are.
    pub(super) fn make_room(&mut self, from: &Did) {
        for (only, most) in [
            (Some(from), self.quota.peer_bytes),
            (None, self.quota.total_bytes),
        ] {
            let theirs = || {
                self.all()
                    .filter(|(.., held)| only.is_none_or(|from| held.parcel.from == *from))
            };
            let mut bytes: usize = theirs().map(|(.., held)| held.bytes()).sum();
            let loose = theirs().filter(|(.., held)| bytes > most && held.gives_way());
            let mut loose: Vec<_> = loose
                .map(|(group, id, held)| (held.parcel.serial, group, id, held.bytes()))
                .collect();
            loose.sort_unstable();
            for (_, group, id, freed) in loose {
                if bytes > most {
                    bytes -= freed;
                    self.discard(group, id);
                }
            }
        }
    }
}
