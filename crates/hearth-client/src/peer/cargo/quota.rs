//! How much one peer can make a server keep.

use foldhash::HashSet;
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

/// The authors one of whose edits there was no room for in this meeting. Their later ones may be chained to it. If
/// room were made for those meanwhile, they would fill it, and wait for an edit that cannot come.
#[derive(Default)]
pub(crate) struct LeftOut(HashSet<Did>);

impl Room {
    /// [Claims](Self::claim) room for a new parcel, unless it would pass one of its author's. A withdrawal may.
    pub(super) fn claim_in_turn(&mut self, held: &Held, left_out: &mut LeftOut) -> bool {
        let is_taken = (held.withdraws || !left_out.0.contains(&held.author)) && self.claim(held);
        if !is_taken {
            left_out.0.insert(held.author);
        }
        is_taken
    }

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

#[cfg(test)]
mod tests {
    use hearth_core::{Action, Device, EditId, GroupId, SecretKey};

    use super::super::carrying::tests::take;
    use super::*;
    use crate::{Client, Config};

    #[test]
    fn room_that_is_made_during_a_meeting_goes_to_no_edit_behind_one_that_was_left_out() {
        let [ann, bob] = [1, 2].map(|it| Device::root(SecretKey::from_seed(&[it; 32])));
        let (client, mut all) = (&mut Client::new(1, Config::default()), Cargo::default());
        let post = EditId([2; 28]);
        let edits = [
            (&ann, Action::SetName { name: "A".into() }),
            (&ann, Action::Leave {}),
            (&ann, Action::Retract { post }),
            (&bob, Action::Leave {}),
        ];
        let ids = edits.map(|(device, action)| take(device, client, &mut all, action));
        let [first, later, retraction, others] = ids.map(|it| all.get(GroupId([1; 20]), it));
        let claim = |bytes, held: Option<&Held>, left_out: &mut LeftOut| {
            let mut room = Cargo::new(Quota::each(bytes)).room(&ann.author);
            room.claim_in_turn(held.unwrap(), left_out)
        };
        let left_out = &mut LeftOut::default();
        assert!(!claim(0, first, left_out));
        let are_taken = [later, retraction, others].map(|it| claim(1 << 20, it, left_out));
        assert_eq!(are_taken, [false, true, true]);
        assert!(claim(1 << 20, first, &mut LeftOut::default()));
    }
}
