//! The running hash by which replicas agree on each command before anyone sees it.
//!
//! Beside the answers and entries, it covers the new value of every row that the [veil](super::veil)
//! hides. So whatever a reader will see of a command, a majority has computed the same.

use foldhash::HashSet;
use hearth_core::rules::Decided;
use hearth_core::{EditId, GroupId, Hash, Page, PageKey};
use xxhash_rust::xxh3::xxh3_128;

use super::digest::ROWS_SINCE_RULES;
use super::group::Group;
use super::veil::Before;
use super::{Shard, verdicts};
use crate::codec::encode_into;
use crate::log::Entries;

/// Under earlier rules the sum covers every mark of a changed page, takes pages in their own encoding, and puts all results through SHA-256.
const SHORT_SINCE_RULES: u16 = 7;

impl Shard {
    /// A hash of the results of all commands so far. It is stored with each checkpoint.
    pub fn results(&self) -> Hash {
        *self.space.results.lock()
    }

    /// Adds the last hidden command's rows to that, its entries in each of the `logs`, and its `answers`.
    pub fn add_results<'a>(&self, logs: impl Iterator<Item = &'a Entries>, answers: &'a [u8]) {
        let live = self.live.lock();
        // Under earlier rules, the replicas that a release has left may differ in their memos.
        let command = live
            .veil
            .command
            .filter(|_| live.progress.rules >= ROWS_SINCE_RULES);
        let touched = live.veil.touched.iter().rev();
        let groups = Vec::from_iter(
            touched
                .take_while(|it| Some(it.0) == command)
                .map(|it| it.1),
        );
        let mut sum = RowSum {
            is_short: live.progress.rules >= SHORT_SINCE_RULES,
            ..RowSum::default()
        };
        drop(live);
        for id in groups {
            if let Some(group) = self.live.lock().groups.get(&id)
                && let Some(before) = group.hidden.back()
            {
                sum.add_group(id, group, before);
            }
        }
        let mut all = self.space.results.lock();
        *all = if sum.is_short {
            let hashes = logs.map(Entries::hash).chain([xxh3_128(answers)]);
            let rest = hashes.fold(0_u128, |sum, it| sum.rotate_left(1) ^ it);
            Hash::of(&[&all.0, &sum.sum.to_le_bytes(), &rest.to_le_bytes()])
        } else {
            let rest = Vec::from_iter(logs.map(Entries::bytes).chain([answers]));
            Hash::of(&[&[&all.0[..], &sum.sum.to_le_bytes()], &rest[..]].concat())
        };
    }
}

/// A sum of rows' hashes, which does not depend on their order.
#[derive(Default)]
struct RowSum {
    sum: u128,
    row: Vec<u8>,
    is_short: bool,
}

impl RowSum {
    /// It names every field, so that a new kind of hidden row does not compile until it is covered.
    fn add_group(&mut self, id: GroupId, group: &Group, before: &Before) {
        let Before {
            command: _,
            log,
            pages,
            timelines,
            marks,
            verdicts,
            overruled,
            members,
            tombstones,
            memos,
        } = before;
        let is_short = self.is_short;
        let whole = marks.keys().filter(|_| !is_short);
        let whole = HashSet::from_iter(whole.map(|at| PageKey::marks(*at)));
        let mut add = |write: &dyn Fn(&mut Vec<u8>)| {
            self.row.clear();
            self.row.extend(id.0);
            write(&mut self.row);
            self.sum = self.sum.wrapping_add(xxh3_128(&self.row));
        };
        for key in pages.keys().chain(timelines).chain(&whole) {
            add(&|row| {
                encode_into(row, key);
                match group.pages.peek(key).map(|it| it.page()) {
                    // One replica may have a blank in place of the earlier posts.
                    Some(Page::Timeline(posts)) => {
                        let added = posts.iter().rev().take_while(|it| it.seq > log.seq());
                        row.extend((posts.len() as u32).to_le_bytes());
                        added.for_each(|it| encode_into(row, it));
                    }
                    Some(page) if is_short && write_plainly(row, page).is_ok() => {}
                    Some(page) => page.encode_into(row),
                    None => {}
                }
            });
        }
        for at in marks.keys().take_while(|_| whole.is_empty()) {
            let page = group.pages.peek(&PageKey::marks(*at));
            add(&|row| encode_into(row, &(at, page.and_then(|it| it.page().mark(*at)))));
        }
        let mut add_verdict = |edit: &EditId, decided: Option<&Decided>| {
            add(&|row| {
                row.extend(edit.0);
                decided.inspect(|it| verdicts::put(row, it));
            });
        };
        for (edit, decided) in group.verdicts.open().rows(verdicts.clone()) {
            add_verdict(edit, Some(decided));
        }
        for edit in overruled.keys() {
            if !before.has_added(group.verdicts.place_of(edit)) {
                add_verdict(edit, group.decided(edit).as_ref());
            }
        }
        for did in members.keys() {
            let member = group.authors.peek(did).map(|it| it.row.author.member);
            add(&|row| encode_into(row, &(did, member)));
        }
        for key in tombstones.keys() {
            add(&|row| encode_into(row, &(key, group.tombstones.peek(key))));
        }
        for key in memos.keys() {
            add(&|row| encode_into(row, &(key.0, group.memos.peek(key))));
        }
    }
}

/// Several times as quick as a page's own encoding, which sorts every map's keys.
fn write_plainly(row: &mut Vec<u8>, page: &Page) -> postcard::Result<()> {
    match page {
        Page::Core(core) => postcard::to_io(core, row),
        Page::Members(rows) => postcard::to_io(rows, row),
        Page::Count(posts) => postcard::to_io(posts, row),
        Page::Timeline(rows) => postcard::to_io(rows, row),
        Page::Marks(rows) => postcard::to_io(rows, row),
        Page::Reactors(rows) => postcard::to_io(rows, row),
        Page::Names(rows) => postcard::to_io(rows, row),
        Page::Audit(rows) => postcard::to_io(rows, row),
        Page::AuditIndex(rows) => postcard::to_io(rows, row),
    }
    .map(drop)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use hearth_core::rules::RULES_VERSION;
    use hearth_core::{Action, Device, Edit, Nonce, OpenRun, PageKey, Profile, Run, SecretKey};

    use super::super::group::Held;
    use super::super::{Admission, Store};
    use super::*;
    use crate::ShardId;
    use crate::disk::MemoryDisk;

    /// A new store's shard, the run that founds a group, and the terms to admit it on.
    fn founding() -> (Arc<Shard>, OpenRun, Admission) {
        let owner = Device::root(SecretKey::from_seed(&[1; 32]));
        let profile = Profile {
            name: "Makers".into(),
            about: String::new(),
            public: true,
            open: true,
        };
        let action = Action::Found {
            host: owner.key.public(),
            profile,
        };
        let edit = Edit {
            created_us: 1,
            nonce: Nonce([0; 8]),
            after: None,
            action,
        };
        let run = Run::open(&owner.seal(None, [owner.draft(None, &edit).unwrap()].iter())).unwrap();
        let (store, _) = Store::open(Arc::new(MemoryDisk::default())).unwrap();
        let admission = Admission {
            stamp: 1.into(),
            rules: RULES_VERSION,
            epoch: 1,
            whole_since: 1,
            strangers: 0,
        };
        (store.empty_shard(ShardId(0)).into(), run, admission)
    }

    /// The results of a founding, after which `bend` has had each page.
    fn results(bend: fn(&mut Page)) -> Hash {
        let ((shard, run, mut admission), mut entries) = (founding(), Entries::default());
        shard.hide_command(1);
        shard.admit(&run, &mut admission, &mut entries).unwrap();
        for key in [PageKey::Core, PageKey::Members(0)] {
            let mut live = shard.live.lock();
            let group = live.groups.get_mut(&run.group).unwrap();
            if let Some(Held::Changed(page)) = group.pages.peek_mut(&key) {
                bend(page);
            }
        }
        shard.add_results([entries].iter(), &[]);
        shard.results()
    }

    #[test]
    fn a_wrong_page_beside_the_right_entries_gives_other_results() {
        let right = results(|_| {});
        assert_eq!(results(|_| {}), right);
        let without_host = results(|page| {
            if let Page::Core(core) = page {
                core.host = None
            }
        });
        let without_members = results(|page| {
            if let Page::Members(rows) = page {
                rows.clear()
            }
        });
        assert!(without_host != right && without_members != right);
    }

    #[test]
    fn a_group_that_a_command_has_read_stays_in_memory_and_so_is_listed_once() {
        let listed = |agings| {
            let ((shard, founding, mut admission), mut entries) = (founding(), Entries::default());
            shard
                .admit(&founding, &mut admission, &mut entries)
                .unwrap();
            // As if the founding were stored. Its rows are not read again.
            let _flush = shard.freeze(1, 1, 1).unwrap();
            shard.live.lock().flushes = 1;
            shard.hide_command(2);
            shard
                .admit(&founding, &mut admission, &mut entries)
                .unwrap();
            (0..agings).for_each(|_| _ = shard.age());
            let live = shard.live.lock();
            let hidden = live.groups.get(&founding.group).map(|it| it.hidden.len());
            (live.veil.touched.len(), hidden)
        };
        assert_eq!(listed(3), (1, Some(1)));
    }
}
