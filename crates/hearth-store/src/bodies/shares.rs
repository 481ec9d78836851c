//! How the room of a full cache is shared out.
//!
//! The groups that use most are cut down to one level, and those under it lose nothing. A group's
//! share goes first to its pinned posts. Within a group, the members are levelled in the same way.

/// One member's pinned bodies in a group, or else all their others there.
#[derive(Clone, Copy)]
pub(super) struct Claim<G> {
    pub(super) group: G,
    pub(super) is_pinned: bool,
    pub(super) size_bytes: u64,
}

/// How many bytes of each claim may stay, so that all fit in `room_bytes`.
#[expect(
    clippy::indexing_slicing,
    reason = "the places come from the same list"
)]
pub(super) fn share_out<G: Copy + Ord>(claims: &[Claim<G>], room_bytes: u64) -> Vec<u64> {
    let size = |number: &usize| claims[*number].size_bytes;
    let mut order = Vec::from_iter(0..claims.len());
    order.sort_unstable_by_key(|it| (claims[*it].group, !claims[*it].is_pinned));
    let groups = order.chunk_by(|a, b| claims[*a].group == claims[*b].group);
    let group_bytes = level(
        groups.clone().map(|it| it.iter().map(size).sum()),
        room_bytes,
    );
    let mut shares = vec![0; claims.len()];
    for group in groups {
        let mut left_bytes = group_bytes;
        for kind in group.chunk_by(|a, b| claims[*a].is_pinned == claims[*b].is_pinned) {
            let member_bytes = level(kind.iter().map(size), left_bytes);
            for number in kind {
                shares[*number] = size(number).min(member_bytes);
            }
            left_bytes = left_bytes.saturating_sub(kind.iter().map(size).sum());
        }
    }
    shares
}

/// The highest level at which `sizes`, each cut down to it, fit in `room`.
fn level(sizes: impl Iterator<Item = u64>, mut room: u64) -> u64 {
    let mut sizes = Vec::from_iter(sizes);
    sizes.sort_unstable();
    for (place, size) in sizes.iter().enumerate() {
        let even = room / (sizes.len() - place) as u64;
        if *size > even {
            return even;
        }
        room -= size;
    }
    u64::MAX
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shares(claims: &[(char, bool, u64)], room_bytes: u64) -> Vec<u64> {
        let claim = |&(group, is_pinned, size_bytes)| Claim {
            group,
            is_pinned,
            size_bytes,
        };
        share_out(&Vec::from_iter(claims.iter().map(claim)), room_bytes)
    }

    #[test]
    fn the_largest_groups_give_first_and_in_them_the_largest_members_and_pins_last() {
        let claims = [
            ('a', false, 10),
            ('b', false, 500),
            ('b', false, 20),
            ('b', true, 40),
            ('c', false, 200),
        ];
        assert_eq!(shares(&claims, 770), [10, 500, 20, 40, 200]);
        assert_eq!(shares(&claims, 610), [10, 340, 20, 40, 200]);
        assert_eq!(shares(&claims, 130), [10, 10, 10, 40, 60]);
        assert_eq!(shares(&claims, 70), [10, 0, 0, 30, 30]);
        assert_eq!(shares(&claims, 0), [0; 5]);
    }
}
