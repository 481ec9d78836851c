//! Making a cache that is too large smaller.
//!
//! A round first decides which bodies can be spared: the oldest of those who are over their
//! [share](super::shares). It then [compacts](Shelf::compact) the files in which the least must stay,
//! until the cache fits. So a body goes only when its room is really freed, and if erased records free
//! enough, none does. All of this is worked out from the index, and costs nothing until the cache is full.

use std::collections::BinaryHeap;
use std::io;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use hearth_core::{EditId, Seq};

use super::index::Row;
use super::shares::{Claim, share_out};
use super::shelf::{Shelf, key};

/// A round frees this part of the limit. It spares twice as much, so that it finds files that are
/// worth compacting.
const FREED_PART: u64 = 16;

/// An account's number, and whether the bodies are pinned.
type Pile = (usize, bool);

/// Which of one shelf's bodies can be spared.
pub(super) struct Plan {
    shelf: Arc<Shelf>,
    pinned: HashSet<u64>,
    /// For each pile that is over its share, the last entry whose bodies go.
    cutoffs: HashMap<Pile, Seq>,
}

/// The oldest bodies of a pile that add up to what it must give.
#[derive(Default)]
struct Oldest {
    wanted_bytes: u64,
    found_bytes: u64,
    found: BinaryHeap<(Seq, u64)>,
}

impl Oldest {
    fn offer(&mut self, seq: Seq, size_bytes: u64) {
        self.found.push((seq, size_bytes));
        self.found_bytes += size_bytes;
        while let Some(&(_, newest_bytes)) = self.found.peek()
            && self.found_bytes - newest_bytes >= self.wanted_bytes
        {
            self.found.pop();
            self.found_bytes -= newest_bytes;
        }
    }
}

impl Plan {
    pub(super) fn new(shelf: Arc<Shelf>, pinned: &[EditId]) -> Self {
        Self {
            shelf,
            pinned: pinned.iter().map(key).collect(),
            cutoffs: HashMap::default(),
        }
    }

    pub(super) fn is_pinned(&self, key: u64) -> bool {
        self.pinned.contains(&key)
    }

    pub(super) fn spares(&self, key: u64, row: Row) -> bool {
        self.cutoffs.get(&self.pile(key, row)) >= Some(&row.stamp.seq())
    }

    fn pile(&self, key: u64, row: Row) -> Pile {
        (row.stamp.account(), self.is_pinned(key))
    }

    /// The bodies' bytes, added up by what `sort` gives.
    fn sizes<K: Eq + std::hash::Hash>(&self, sort: impl Fn(u64, Row) -> K) -> HashMap<K, u64> {
        let mut sizes = HashMap::default();
        (self.shelf).for_each_row(|key, row| {
            *sizes.entry(sort(key, row)).or_default() += row.place.len() as u64;
        });
        sizes
    }

    fn set_cutoffs(&mut self, mut over: HashMap<Pile, Oldest>) {
        self.shelf.for_each_row(|key, row| {
            if let Some(oldest) = over.get_mut(&self.pile(key, row)) {
                oldest.offer(row.stamp.seq(), row.place.len() as u64);
            }
        });
        let cutoff = |(pile, oldest): (Pile, Oldest)| Some((pile, oldest.found.peek()?.0));
        self.cutoffs = over.into_iter().filter_map(cutoff).collect();
    }
}

/// Brings the shelves a little under `limit_bytes`.
pub(super) fn shrink(mut plans: Vec<Plan>, limit_bytes: u64) -> io::Result<()> {
    let freed_bytes = limit_bytes / FREED_PART;
    let mut size_bytes: u64 = plans.iter().map(|it| it.shelf.usage().size_bytes).sum();
    if size_bytes <= limit_bytes {
        return Ok(());
    }
    choose(&mut plans, limit_bytes - 2 * freed_bytes);

    let mut files = Vec::new();
    for plan in &plans {
        let sizes = plan.shelf.extent().0;
        let kept = plan.sizes(|key, row| (row.place.segment(), plan.spares(key, row)));
        for (number, file_bytes) in sizes {
            let kept_bytes = kept.get(&(number, false)).copied().unwrap_or(0);
            if kept_bytes < file_bytes {
                let cost = (kept_bytes << 16) / file_bytes;
                files.push((cost, number, file_bytes - kept_bytes, plan));
            }
        }
    }
    files.sort_by_key(|(cost, number, ..)| (*cost, *number));
    for (_, number, gain_bytes, plan) in files {
        if size_bytes <= limit_bytes - freed_bytes || !plan.shelf.compact(number, Some(plan))? {
            break;
        }
        size_bytes = size_bytes.saturating_sub(gain_bytes);
    }
    Ok(())
}

/// Spares bodies until the rest fit in `room_bytes`.
#[expect(
    clippy::indexing_slicing,
    reason = "the places come from the same list"
)]
fn choose(plans: &mut [Plan], room_bytes: u64) {
    let (mut piles, mut claims) = (Vec::new(), Vec::new());
    for (shelf, plan) in plans.iter().enumerate() {
        for (pile @ (account, is_pinned), size_bytes) in plan.sizes(|key, row| plan.pile(key, row))
        {
            piles.push((shelf, pile));
            claims.push(Claim {
                group: (shelf, plan.shelf.account(account).group),
                is_pinned,
                size_bytes,
            });
        }
    }
    let mut over = Vec::from_iter(plans.iter().map(|_| HashMap::<Pile, Oldest>::default()));
    let shares = share_out(&claims, room_bytes);
    for ((shelf, pile), (claim, share_bytes)) in piles.into_iter().zip(claims.iter().zip(shares)) {
        if claim.size_bytes > share_bytes {
            over[shelf].entry(pile).or_default().wanted_bytes = claim.size_bytes - share_bytes;
        }
    }
    for (plan, over) in plans.iter_mut().zip(over).filter(|it| !it.1.is_empty()) {
        plan.set_cutoffs(over);
    }
}
