//! Stories of crashes and damage.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::ShardId;
use crate::disk::{MemoryDisk, RealDisk};

const SMALL_SEGMENT_BYTES: u64 = 1_000;
/// The size of a frame with one item.
const LAST_FRAME_BYTES: u64 = 93;
const BUSY: ShardId = ShardId(0);
const IDLE: ShardId = ShardId(1);

fn open(disk: &MemoryDisk) -> (Wal, Recovered) {
    Wal::open(Arc::new(disk.clone()), SMALL_SEGMENT_BYTES, 7).unwrap()
}

fn item(index: u64) -> Item {
    Item {
        term: index / 10,
        kind: 1,
        data: format!("item {index:040}").into(),
    }
}

fn append(shard: ShardId, index: u64) -> Change {
    Change::Append(Items {
        shard,
        first_index: index,
        items: vec![item(index)],
    })
}

fn job(changes: impl IntoIterator<Item = Change>) -> Job {
    Job {
        changes: changes.into_iter().collect(),
        ..Job::default()
    }
}

fn items_of(wal: &Wal, shard: ShardId, first_index: u64) -> Vec<Item> {
    wal.load(Load {
        shard,
        first_index,
        max_bytes: usize::MAX,
    })
    .unwrap()
    .items
}

/// A disk whose log has three segments, and items 1 to 30.
fn written_disk() -> MemoryDisk {
    let disk = MemoryDisk::default();
    let (mut wal, _) = open(&disk);
    for index in 1..=30 {
        wal.run(job([append(BUSY, index)])).unwrap();
    }
    assert_eq!(wal.files.segments.len(), 3);
    disk
}

fn flip(disk: &MemoryDisk, name: &str, offset: u64) {
    let (file, mut byte) = (disk.open(name).unwrap(), [0]);
    file.read_at(offset, &mut byte).unwrap();
    file.write_at(offset, &[byte[0] ^ 1 << (offset % 8)])
        .unwrap();
}

/// Asserts that harm is reported, or else that nothing is lost, and says which.
fn is_reported(disk: &MemoryDisk) -> bool {
    let (wal, recovered) = open(disk);
    let is_reported = matches!(recovered.condition, Condition::Damaged(_));
    let expected: Vec<Item> = (1..=30).filter(|_| !is_reported).map(item).collect();
    assert_eq!(items_of(&wal, BUSY, 1), expected);
    is_reported
}

#[test]
fn a_real_folder_keeps_items_and_values_and_knows_its_copy() {
    let (folder, copy) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let open = |path| Wal::open(Arc::new(RealDisk::new(path).unwrap()), SEGMENT_BYTES, 7).unwrap();
    let (mut wal, recovered) = open(folder.path());
    assert_eq!(recovered.condition, Condition::Empty);
    wal.run(job([
        append(BUSY, 1),
        append(BUSY, 2),
        Change::Put(9, "vote".into()),
    ]))
    .unwrap();

    let (wal, recovered) = open(folder.path());
    assert_eq!(recovered.condition, Condition::Intact);
    assert_eq!(recovered.values, BTreeMap::from([(9, "vote".into())]));
    assert_eq!(items_of(&wal, BUSY, 2), [item(2)]);

    for name in wal.disk.list().unwrap() {
        std::fs::copy(folder.path().join(&name), copy.path().join(&name)).unwrap();
    }
    assert_eq!(open(copy.path()).1.condition, Condition::Copied);
    let (mut wal, recovered) = open(copy.path());
    assert_eq!(recovered.condition, Condition::Copied);
    wal.run(job([append(BUSY, 3)])).unwrap();
    assert_eq!(open(copy.path()).1.condition, Condition::Intact);
}

#[test]
fn an_append_replaces_the_items_from_its_index_on() {
    let disk = written_disk();
    let other = Item { term: 9, ..item(0) };
    let items = vec![other.clone()];
    open(&disk)
        .0
        .run(job([Change::Append(Items {
            shard: BUSY,
            first_index: 3,
            items,
        })]))
        .unwrap();
    assert_eq!(items_of(&open(&disk).0, BUSY, 1), [item(1), item(2), other]);
}

#[test]
fn every_flipped_bit_and_every_cut_in_a_segment_is_reported() {
    let disk = written_disk();
    for name in (1..=3).map(Segment::name) {
        for offset in 0..disk.open(&name).unwrap().size_bytes().unwrap() {
            let (flipped, cut) = (disk.image(), disk.image());
            flip(&flipped, &name, offset);
            cut.open(&name).unwrap().truncate(offset).unwrap();
            assert!(
                is_reported(&flipped) && is_reported(&cut),
                "byte {offset} of {name}"
            );
        }
    }
}

#[test]
fn every_missing_file_is_reported_and_the_rest_are_kept_aside() {
    let disk = written_disk();
    for name in disk.paths() {
        let harmed = disk.image();
        harmed.remove(&name).unwrap();
        assert!(is_reported(&harmed), "{name}");
        assert_eq!(
            harmed
                .paths()
                .iter()
                .filter(|n| n.starts_with("damaged-"))
                .count(),
            3
        );
    }
}

#[test]
fn logs_that_were_set_aside_outlast_later_damage_and_later_writes() {
    let disk = written_disk();
    let set_aside = || {
        let paths = disk.paths().into_iter();
        paths.filter(|name| name.starts_with("damaged-")).count()
    };
    let mut kept = 0;
    for _ in 0..3 {
        disk.remove(mark::NAME).unwrap();
        kept += disk.paths().len() - set_aside();
        let (mut wal, _) = Wal::open(Arc::new(disk.clone()), 100, 1).unwrap();
        for _ in 0..5 {
            let job = Job {
                changes: vec![Change::Put(1, vec![1; 100].into())],
                reclaim: true,
                ..Job::default()
            };
            wal.run(job).unwrap();
        }
        assert_eq!(set_aside(), kept);
    }
}

#[test]
fn a_sector_that_cannot_be_read_is_reported_as_damage() {
    let disk = written_disk();
    disk.spoil_sector(&disk.paths()[0], 10);
    assert!(is_reported(&disk));
}

#[test]
fn a_mark_with_a_sector_that_cannot_be_read_is_replaced_and_hides_no_copy() {
    for offset in [0, 4_096] {
        let disk = written_disk();
        for (disk, condition) in [(disk.copy(), Condition::Copied), (disk, Condition::Intact)] {
            disk.spoil_sector(mark::NAME, offset);
            assert!(!is_reported(&disk));
            let (mut wal, recovered) = open(&disk);
            assert_eq!(recovered.condition, condition);
            assert!(Mark::read(wal.files.mark().1).unwrap().unwrap().1);
        }
    }
}

#[test]
fn harm_to_the_mark_never_costs_an_item_silently() {
    let disk = written_disk();
    for offset in (0..50).chain(4_090..4_140) {
        let (flipped, cut) = (disk.image(), disk.image());
        flip(&flipped, mark::NAME, offset);
        cut.open(mark::NAME).unwrap().truncate(offset).unwrap();
        assert!(!is_reported(&flipped) && is_reported(&cut));
    }
}

#[test]
fn harm_to_the_last_frame_is_reported_after_a_power_cut() {
    for seed in 0..50 {
        let (disk, mut rng) = (written_disk(), StdRng::seed_from_u64(seed));
        disk.lose_power(&mut rng);
        let name = Segment::name(3);
        let size_bytes = disk.open(&name).unwrap().size_bytes().unwrap();
        let offset = size_bytes - rng.random_range(1..=LAST_FRAME_BYTES);
        let (flipped, cut) = (disk.image(), disk.image());
        flip(&flipped, &name, offset);
        cut.open(&name).unwrap().truncate(offset).unwrap();
        assert!(is_reported(&flipped) && is_reported(&cut), "seed {seed}");
    }
}

#[test]
fn harm_to_the_last_frame_is_reported_though_the_slot_that_names_it_is_harmed_too() {
    let (disk, name) = (written_disk(), Segment::name(3));
    let size_bytes = disk.open(&name).unwrap().size_bytes().unwrap();
    for offset in size_bytes - LAST_FRAME_BYTES..size_bytes {
        for slot_offset in [0, 4_096] {
            let harmed = disk.image();
            flip(&harmed, &name, offset);
            flip(&harmed, mark::NAME, slot_offset);
            assert!(is_reported(&harmed), "byte {offset}");
        }
    }
}

#[test]
fn a_later_frame_shows_damage_that_a_lagging_mark_would_miss() {
    let disk = MemoryDisk::default();
    let (mut wal, _) = open(&disk);
    let old_mark = wal.files.mark;
    for index in 1..=3 {
        wal.run(job([append(BUSY, index)])).unwrap();
    }
    old_mark.write_durably(wal.files.mark().1).unwrap();
    flip(&disk, &Segment::name(1), 60);
    assert!(is_reported(&disk));
}

#[test]
fn damage_while_running_is_found_when_the_item_is_read() {
    let disk = written_disk();
    let (wal, _) = open(&disk);
    flip(
        &disk,
        &Segment::name(1),
        wal.files.contents.logs[&BUSY].places[0].offset.into(),
    );
    let loaded = wal.load(Load {
        shard: BUSY,
        first_index: 1,
        max_bytes: 0,
    });
    assert!(matches!(loaded, Err(Error::Damaged(_))));
}

#[test]
fn an_idle_shard_pins_no_segment() {
    let disk = MemoryDisk::default();
    let (mut wal, _) = open(&disk);
    wal.run(job([append(IDLE, 1), Change::Put(9, "vote".into())]))
        .unwrap();
    for index in 1..=500 {
        let changes = job([append(BUSY, index), Change::Compact(BUSY, index - 1)]);
        let done = wal
            .run(Job {
                reclaim: true,
                ..changes
            })
            .unwrap();
        assert!(done.size_bytes < 3 * SMALL_SEGMENT_BYTES);
    }
    let (wal, recovered) = open(&disk);
    assert_eq!(items_of(&wal, IDLE, 1), [item(1)]);
    assert_eq!(recovered.values[&9], "vote");
    assert_eq!(recovered.logs[&BUSY], (500, vec![item(500).stub()]));
}

#[test]
fn a_reused_file_shows_no_old_frame_and_hides_no_harm() {
    let disk = MemoryDisk::default();
    let (mut wal, _) = open(&disk);
    let mut reused = 0;
    for index in 1..=60 {
        let changes = job([append(BUSY, index), Change::Compact(BUSY, index - 1)]);
        let reclaim = true;
        wal.run(Job { reclaim, ..changes }).unwrap();
        let (_, recovered) = open(&disk.image());
        assert_eq!(recovered.logs[&BUSY], (index, vec![item(index).stub()]));

        let last = wal.files.segments.back().unwrap();
        reused += u32::from(last.file.size_bytes().unwrap() > last.size_bytes);
        for offset in (0..last.size_bytes).step_by(7) {
            let harmed = disk.image();
            flip(&harmed, &Segment::name(last.number), offset);
            assert!(matches!(open(&harmed).1.condition, Condition::Damaged(_)));
        }
    }
    assert!(reused > 20);
}

#[test]
fn a_full_disk_hands_the_job_back_and_takes_it_when_there_is_room() {
    let disk = written_disk();
    let used_bytes = (1 << 40) - disk.free_bytes().unwrap();
    for room_bytes in (0..1_200).step_by(7) {
        let disk = disk.image();
        let (mut wal, _) = open(&disk);
        disk.set_capacity_bytes(used_bytes + room_bytes);
        for index in 31..=50 {
            if let Some(refused) = wal.run(job([append(BUSY, index)])).unwrap().refused {
                assert_eq!(open(&disk.image()).1.logs[&BUSY].1.len() as u64, index - 1);
                disk.set_capacity_bytes(1 << 40);
                assert!(wal.run(refused).unwrap().refused.is_none());
            }
        }
        assert_eq!(
            items_of(&open(&disk).0, BUSY, 1),
            (1..=50).map(item).collect::<Vec<_>>()
        );
    }
}

#[test]
fn a_disk_with_no_room_for_the_mark_stops_neither_a_reclaim_nor_a_copys_first_job() {
    for (is_copy, writes) in [false, true]
        .into_iter()
        .flat_map(|it| (0..8).map(move |n| (it, n)))
    {
        let disk = if is_copy {
            written_disk().copy()
        } else {
            written_disk()
        };
        let (mut wal, _) = open(&disk);
        let reclaim = |changes| Job {
            changes,
            reclaim: true,
            ..Job::default()
        };
        disk.fill_after(Some(writes));
        let done = wal
            .run(reclaim(vec![append(BUSY, 31), Change::Compact(BUSY, 29)]))
            .unwrap();
        disk.fill_after(None);
        assert_eq!(items_of(&open(&disk.image()).0, BUSY, 30)[0], item(30));
        let again = done.refused.unwrap_or_else(|| reclaim(Vec::new()));
        assert!(wal.run(again).unwrap().refused.is_none());
        assert!(wal.files.mark.first_segment > open(&written_disk()).0.files.mark.first_segment);
        let (wal, recovered) = open(&disk);
        assert_eq!(recovered.condition, Condition::Intact);
        assert_eq!(items_of(&wal, BUSY, 30), [item(30), item(31)]);
    }
}

#[test]
fn a_log_with_spare_files_opens_on_a_disk_with_no_room_for_the_mark() {
    let disk = written_disk();
    let job = Job {
        changes: vec![append(BUSY, 31), Change::Compact(BUSY, 29)],
        reclaim: true,
        ..Job::default()
    };
    let (mut wal, _) = open(&disk);
    wal.run(job).unwrap();
    assert!(!wal.spares.is_empty());
    for writes in [Some(0), None] {
        disk.fill_after(writes);
        let (wal, recovered) = open(&disk);
        assert_eq!(recovered.condition, Condition::Intact);
        assert_eq!(items_of(&wal, BUSY, 30), [item(30), item(31)]);
    }
}

#[test]
fn a_crash_at_any_step_keeps_every_finished_job_and_is_never_called_damage() {
    for seed in 0..300 {
        let (disk, mut rng) = (MemoryDisk::default(), StdRng::seed_from_u64(seed));
        let mut finished = 0;
        for _ in 0..10 {
            disk.fail_after(Some(rng.random_range(0..120)));
            if let Ok((mut wal, recovered)) =
                Wal::open(Arc::new(disk.clone()), SMALL_SEGMENT_BYTES, 7)
            {
                assert!(
                    matches!(recovered.condition, Condition::Empty | Condition::Intact),
                    "seed {seed}"
                );
                let (first, stubs) = recovered
                    .logs
                    .get(&BUSY)
                    .cloned()
                    .unwrap_or((1, Vec::new()));
                let last = first + stubs.len() as u64 - 1;
                assert!(last == finished || last == finished + 1, "seed {seed}");
                assert_eq!(
                    items_of(&wal, BUSY, first),
                    (first..=last).map(item).collect::<Vec<_>>()
                );
                finished = last;
                let next = |index: u64| Job {
                    reclaim: true,
                    ..job([
                        append(BUSY, index),
                        Change::Compact(BUSY, index.saturating_sub(4)),
                    ])
                };
                while wal.run(next(finished + 1)).is_ok() {
                    finished += 1;
                }
            }
            if rng.random() {
                disk.lose_power(&mut rng);
            }
        }
    }
}

#[test]
fn a_frame_of_any_content_is_read_without_a_panic() {
    let mut rng = StdRng::seed_from_u64(1);
    let changes = [
        append(BUSY, 5),
        Change::Put(1, "x".into()),
        Change::Compact(BUSY, 5),
        append(IDLE, 1),
    ];
    let mut valid = Vec::new();
    Frame::encode(&mut valid, 7, 1, &changes);
    let mut malformed = 0;
    for _ in 0..20_000 {
        let mut bytes = valid.clone();
        for _ in 0..rng.random_range(1..8) {
            let at = rng.random_range(frame::HEADER_BYTES..bytes.len());
            bytes[at] = [0, 255, rng.random()][rng.random_range(0..3)];
        }
        frame::seal(&mut bytes, 7, 1);
        let frame = Frame::decode(&bytes, 7).unwrap();
        malformed += u32::from(contents::Contents::default().apply(frame, 1, 0).is_none());
    }
    assert!(malformed > 0);
}

#[test]
fn the_scrub_finds_a_bad_sector_of_which_the_system_has_a_good_copy() {
    let disk = written_disk();
    let (mut wal, _) = open(&disk);
    disk.spoil_cached_sector(&Segment::name(wal.files.mark.first_segment), 100);
    assert!((0..1_000).any(|_| wal.scrub(500).unwrap()));
}

#[test]
fn a_log_whose_last_frame_was_never_marked_opens_on_a_full_disk_and_promises_nothing() {
    let disk = written_disk();
    let (mut wal, _) = open(&disk);
    disk.fill_after(Some(1));
    assert!(wal.run(job([append(BUSY, 31)])).unwrap().refused.is_some());
    let (mut wal, recovered) = open(&disk);
    assert_eq!(recovered.condition, Condition::Intact);
    assert!(wal.run(job([])).unwrap().refused.is_some());
    disk.fill_after(None);
    assert!(wal.run(job([append(BUSY, 32)])).unwrap().refused.is_none());
    assert_eq!(items_of(&open(&disk).0, BUSY, 31), [item(31), item(32)]);
}
