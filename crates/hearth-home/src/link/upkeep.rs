//! When each view is written, and how much memory it may take.
//!
//! A view is written before it is shown, and a body that it drops leaves the disk within a second. Anything
//! else can be fetched again after a crash, so it waits until the disk has had a rest. All views share
//! one rate of writing and one bound on memory. See `journal/view-parts.md`.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hearth_client::Changes;
use hearth_core::GroupId;
use tokio::time::Instant;

use super::Link;

/// What all views that nobody looks at may write in a second.
const QUIET_BYTES_S: f64 = 24_000.0;
/// A view that has been still for this long may write that much at once.
const BURST: Duration = Duration::from_secs(30);
const LONGEST_REST: Duration = Duration::from_secs(3600);
/// A commit's pages of tables and indexes, in the database and in its journal.
const COMMIT_BYTES: usize = 64 << 10;
/// A byte is written, and later overwritten with zeros. The journal takes the old page each time.
const WRITES_OF_A_BYTE: usize = 4;

/// The memory of all views together, with the entries that wait for their listeners.
const MEMORY_BYTES: usize = 64 << 20;
/// For this long after a member has looked at a view, it gets as large a share as so many others.
const LOOKED_AT: (Duration, usize) = (Duration::from_secs(10), 256);

/// Counts the changes of all views, so that a group which is forgotten and followed again repeats no version.
static CHANGES: AtomicU64 = AtomicU64::new(0);

/// How one view stands with the disk and with memory.
#[derive(Default)]
pub(crate) struct Upkeep {
    /// Whether the view differs from the one on disk.
    unsaved: bool,
    /// Whether it differs in its channels or roles, which edits made offline will need to name,
    /// or in who may read.
    reshaped: bool,
    /// What the disk has failed to take.
    unwritten: Option<Changes>,
    /// Until when it is not written unasked.
    rests_until: Option<Instant>,
    looked_at: Option<Instant>,
    /// Its memory, unless it has changed since that was measured.
    size_bytes: Option<usize>,
    version: u64,
}

impl Upkeep {
    /// The view has changed.
    pub(crate) fn change(&mut self) {
        (self.unsaved, self.size_bytes) = (true, None);
        self.version = CHANGES.fetch_add(1, Relaxed) + 1;
    }

    /// It has changed so that it must be written with the next verdict.
    pub(crate) fn reshape(&mut self) {
        self.change();
        self.reshaped = true;
    }

    /// The view is gone, and is being erased from the disk.
    pub(crate) fn lose(&mut self) {
        self.change();
        self.unwritten = None;
    }

    pub(crate) fn look_at(&mut self) {
        self.looked_at = Some(Instant::now());
    }

    /// A number that rises with each change.
    pub(crate) fn version(&self) -> u64 {
        self.version
    }

    /// Has the view rest for as long as its share of the rate takes to pay for `changes`.
    fn charge(&mut self, now: Instant, changes: &Changes, sharers: usize) {
        let written: usize = changes.parts.values().flatten().map(Vec::len).sum();
        let cost = (COMMIT_BYTES + WRITES_OF_A_BYTE * written) * sharers;
        let rest = Duration::from_secs_f64(cost as f64 / QUIET_BYTES_S).min(LONGEST_REST);
        let since = self.rests_until.max(now.checked_sub(BURST));
        self.rests_until = Some(since.unwrap_or(now) + rest);
    }
}

impl Link {
    /// What is to be written of the views. The caller [gives back](Self::keep_unwritten) what it cannot write.
    pub(crate) fn take_views(&mut self, wanted: &Wanted) -> Vec<(GroupId, Changes)> {
        let (now, mut views) = (Instant::now(), Vec::new());
        let sharers = self.groups.values().filter(|it| it.upkeep.unsaved).count();
        let is_round = matches!(wanted, Wanted::Due);
        for (&group, followed) in self.groups.iter_mut().filter(|it| it.1.upkeep.unsaved) {
            let upkeep = &mut followed.upkeep;
            let Some(view) = self.connection.peek().view(group) else {
                continue;
            };
            let is_needed = upkeep.reshaped || wanted.names(group);
            let is_due = upkeep.unwritten.is_some() || upkeep.rests_until <= Some(now);
            let changes = if is_needed || is_round && is_due {
                (upkeep.unsaved, upkeep.reshaped) = (false, false);
                let changes = self.connection.client().take_changes(group);
                changes.inspect(|it| upkeep.charge(now, it, if is_needed { 0 } else { sharers }))
            } else if is_round && view.has_stored_what_it_dropped() {
                self.connection.client().take_erasures(group)
            } else {
                None
            };
            views.extend(changes.map(|changes| match upkeep.unwritten.take() {
                Some(earlier) => (group, earlier.then(changes)),
                None => (group, changes),
            }));
        }
        views
    }

    /// Keeps changes that could not be written for the next try. If they would have erased a body, the
    /// whole view may have been erased instead, and then `is_erased`.
    pub(crate) fn keep_unwritten(&mut self, group: GroupId, changes: &Changes, is_erased: bool) {
        if let Some(followed) = self.groups.get_mut(&group)
            && self.connection.peek().view(group).is_some()
        {
            followed.upkeep.unsaved = true;
            match is_erased {
                true => self.connection.client().forget_stored(group),
                false => followed.upkeep.unwritten = Some(changes.clone()),
            }
        }
    }

    /// Shrinks the largest views, if all together are too large.
    #[expect(clippy::expect_used, reason = "it was just listed")]
    pub(crate) fn bound_memory(&mut self) {
        let (client, mut uses) = (self.connection.peek(), Vec::new());
        for (&group, followed) in &mut self.groups {
            let waiting_bytes = followed
                .audience
                .as_ref()
                .map_or(0, |it| it.waiting_bytes());
            let upkeep = &mut followed.upkeep;
            let measure = || client.view(group).map_or(0, |view| view.size_bytes());
            let bytes = *upkeep.size_bytes.get_or_insert_with(measure) + waiting_bytes;
            let is_looked_at = (upkeep.looked_at).is_some_and(|at| at.elapsed() < LOOKED_AT.0);
            uses.push((group, bytes, if is_looked_at { LOOKED_AT.1 } else { 1 }));
        }
        if uses.iter().map(|it| it.1).sum::<usize>() <= MEMORY_BYTES {
            return;
        }
        // They go well below the bound, so that this is seldom needed.
        for (group, mut room) in cuts(uses, MEMORY_BYTES - MEMORY_BYTES / 8) {
            let followed = self.groups.get_mut(&group).expect("just listed");
            if let Some(audience) = &mut followed.audience {
                room -= audience.shrink(room / 2);
            }
            followed.upkeep.change();
            self.connection.client().shrink(group, room);
        }
    }
}

/// Divides `room` among users, each with the bytes that it takes and its weight. Those that take less than
/// their share keep it all. Returns the others, each with its share of what is left.
fn cuts<T>(mut uses: Vec<(T, usize, usize)>, mut room: usize) -> Vec<(T, usize)> {
    uses.sort_unstable_by_key(|(_, bytes, weight)| bytes / weight);
    let mut weights: usize = uses.iter().map(|it| it.2).sum();
    let cut = |(user, bytes, weight): (T, usize, usize)| {
        let share = room / weights * weight;
        (room, weights) = (room - bytes.min(share), weights - weight);
        (bytes > share).then_some((user, share))
    };
    uses.into_iter().filter_map(cut).collect()
}

/// Which views to write, beside those that must not wait.
pub(crate) enum Wanted {
    /// Those that have rested, and every erasure.
    Due,
    /// These, which are sorted.
    These(Vec<GroupId>),
    All,
}

impl Wanted {
    pub(crate) fn all_if(all: bool) -> Self {
        if all {
            Self::All
        } else {
            Self::These(Vec::new())
        }
    }

    /// Whether the stored view must not stay as it is.
    pub(crate) fn outdates(&self, (group, changes): &(GroupId, Changes)) -> bool {
        changes.erases || matches!(self, Self::These(_)) && self.names(*group)
    }

    pub(crate) fn names(&self, group: GroupId) -> bool {
        match self {
            Self::Due => false,
            Self::These(groups) => groups.binary_search(&group).is_ok(),
            Self::All => true,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_largest_views_are_cut_and_one_that_is_looked_at_least() {
        let uses = vec![('a', 900, 1), ('b', 100, 1), ('c', 900, 4), ('d', 500, 1)];
        assert_eq!(cuts(uses, 1000), [('c', 600), ('d', 150), ('a', 150)]);
    }

    #[test]
    fn views_that_always_change_keep_to_the_rate_together() {
        let changes = Changes {
            parts: [(vec![], Some(vec![0; 20_000]))].into(),
            ..Changes::default()
        };
        let (began, mut views) = (Instant::now(), <[Upkeep; 10]>::default());
        let mut saves = 0;
        for second in 0..3600 {
            let now = began + Duration::from_secs(second);
            for view in views.iter_mut().filter(|it| it.rests_until <= Some(now)) {
                view.charge(now, &changes, 10);
                saves += 1;
            }
        }
        let bytes_s = saves * (COMMIT_BYTES + WRITES_OF_A_BYTE * 20_000) / 3600;
        assert!((23_000..25_000).contains(&bytes_s), "{bytes_s}");
    }
}
