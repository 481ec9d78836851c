mod damage;
mod journal;
mod overwriting;
mod shrinking;

use std::collections::HashMap;
use std::sync::Arc;

use hearth_core::{Did, EditId, GroupId, Hash, PublicKey};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::{BodyCache, Holding, Label, Shelf};
use crate::ShardId;
use crate::disk::{Disk, MemoryDisk};

fn post(number: u32) -> EditId {
    EditId(*Hash::of(&[&number.to_le_bytes()]).0.first_chunk().unwrap())
}

fn label_of(group: u8, owner: u8, seq: u32) -> Label {
    Label::new(
        &GroupId([group; _]),
        &Did::of(&PublicKey([owner; _])),
        seq.into(),
    )
}

fn label() -> Label {
    label_of(1, 1, 1)
}

fn open(disk: &MemoryDisk) -> (BodyCache, Arc<Shelf>) {
    let cache = BodyCache::open(Arc::new(disk.clone()), u64::MAX).unwrap();
    let shelf = cache.shelf(ShardId(0));
    (cache, shelf)
}

fn raw(disk: &MemoryDisk) -> Vec<u8> {
    let read = |path: &String| {
        let file = disk.open(path).unwrap();
        let mut bytes = vec![0; file.size_bytes().unwrap() as usize];
        file.read_at(0, &mut bytes).unwrap();
        bytes
    };
    let mut paths = disk.paths();
    paths.retain(|path| !path.ends_with(super::evicted::NAME));
    paths.iter().flat_map(read).collect()
}

fn holds(raw: &[u8], text: &[u8]) -> bool {
    raw.windows(text.len()).any(|window| window == text)
}

#[test]
fn an_erased_body_leaves_the_files_and_an_equal_one_stays() {
    let disk = MemoryDisk::default();
    let (cache, shelf) = open(&disk);
    shelf.store(label(), &post(1), b"first version");
    shelf.store(label(), &post(2), b"same words");
    cache.tend().unwrap();
    shelf.store(label(), &post(1), b"same words");
    shelf.store(label(), &post(3), b"never written");
    shelf.erase(&post(1));
    shelf.erase(&post(3));
    cache.tend().unwrap();

    assert_eq!(shelf.get(&post(1)), None);
    assert_eq!(shelf.get(&post(2)).unwrap(), &b"same words"[..]);
    let raw = raw(&disk);
    assert!(!holds(&raw, b"first version") && !holds(&raw, b"never written"));
    assert_eq!(
        raw.windows(10)
            .filter(|window| window == b"same words")
            .count(),
        1
    );
}

#[test]
fn a_read_in_flight_cannot_refill_after_a_retraction() {
    let (_cache, shelf) = open(&MemoryDisk::default());
    let ticket = shelf.ticket();
    shelf.erase(&post(1));
    shelf.restock(ticket, label(), &post(1), &post(1), b"retracted");
    shelf.restock(ticket, label(), &post(2), &post(2), b"fine");
    assert_eq!(shelf.get(&post(1)), None);
    assert!(shelf.get(&post(2)).is_some());

    (10..5000).for_each(|number| shelf.erase(&post(number)));
    shelf.restock(ticket, label(), &post(1), &post(1), b"retracted long ago");
    let ticket = shelf.ticket();
    shelf.discard().unwrap();
    shelf.restock(
        ticket,
        label(),
        &post(1),
        &post(1),
        b"retracted in a snapshot",
    );
    assert_eq!(shelf.get(&post(1)), None);
}

#[test]
fn a_retraction_replayed_before_the_files_are_read_still_erases() {
    let disk = MemoryDisk::default();
    let (cache, shelf) = open(&disk);
    shelf.store(label(), &post(1), b"retracted");
    shelf.store(label(), &post(2), b"kept");
    cache.tend().unwrap();
    drop((cache, shelf));

    let (_cache, shelf) = open(&disk);
    shelf.erase(&post(1));
    shelf.settle().unwrap();
    assert!(!holds(&raw(&disk), b"retracted"));
    assert_eq!(shelf.get(&post(2)).unwrap(), &b"kept"[..]);
}

#[test]
fn a_secured_erasure_waits_for_no_old_file_and_outlasts_any_number_of_power_cuts() {
    for seed in 0..100 {
        let (mut rng, disk) = (StdRng::seed_from_u64(seed), MemoryDisk::default());
        let text = |number: u32| format!("<body {number}>").into_bytes();
        // Each start begins a file of its own.
        for first in (0..40).step_by(5) {
            let (cache, shelf) = open(&disk);
            (first..first + 5)
                .for_each(|number| _ = shelf.store_first(label(), &post(number), &text(number)));
            drop(cache);
        }
        open(&disk).1.settle().unwrap();
        disk.folder("0").unwrap().sync().unwrap();

        let mut erased = Vec::new();
        for _ in 0..4 {
            let (cache, shelf) = open(&disk);
            for _ in 0..3 {
                erased.push(rng.random_range(0..40));
                shelf.erase(&post(erased[erased.len() - 1]));
                (0..rng.random_range(0..3)).for_each(|_| _ = cache.tend().unwrap());
            }
            shelf.secure().unwrap();
            assert_eq!(shelf.get(&post(0)), None, "the oldest file is unread");
            std::mem::forget(cache);
            disk.lose_power(&mut rng);
        }

        let (cache, shelf) = open(&disk);
        while cache.tend().unwrap() {}
        shelf.secure().unwrap();
        let raw = raw(&disk);
        for number in 0..40 {
            let stays = !erased.contains(&number);
            assert_eq!(holds(&raw, &text(number)), stays, "seed {seed}");
            assert_eq!(shelf.get(&post(number)).is_some(), stays, "seed {seed}");
        }
        assert_eq!(disk.paths().len(), 8);
    }
}

#[test]
fn a_file_is_overwritten_before_it_is_removed_or_cut_even_across_a_restart() {
    for way in ["evicted", "discarded", "damaged"] {
        let disk = MemoryDisk::default();
        let (cache, shelf) = open(&disk);
        shelf.store(label(), &post(1), b"a regret");
        cache.tend().unwrap();
        // An open file shows what its blocks hold when they are freed.
        let file = disk.open("0/0").unwrap();
        match way {
            "evicted" => cache.shrink(0, |_| Some(Vec::new())).unwrap(),
            "discarded" => shelf.discard().unwrap(),
            _ => file.write_at(0, &[0xff; 4]).unwrap(),
        }
        std::mem::forget(cache);

        let cache = BodyCache::open(Arc::new(disk.clone()), u64::MAX).unwrap();
        while cache.tend().unwrap() {}
        let mut bytes = vec![0; file.size_bytes().unwrap() as usize];
        file.read_at(0, &mut bytes).unwrap();
        assert!(
            !holds(&bytes, b"a regret") && raw(&disk).is_empty(),
            "{way}"
        );
    }
}

#[test]
fn an_erasure_that_a_power_cut_tore_is_finished_and_costs_no_other_body() {
    let disk = MemoryDisk::default();
    let (cache, shelf) = open(&disk);
    shelf.store(label(), &post(1), b"a regret");
    shelf.store(label(), &post(2), b"confirmed");
    drop((cache, shelf));
    disk.open("0/0").unwrap().write_at(4, &[0; 16]).unwrap();

    let (_cache, shelf) = open(&disk);
    shelf.settle().unwrap();
    assert!(!holds(&raw(&disk), b"a regret"));
    assert_eq!(shelf.get(&post(2)).unwrap(), &b"confirmed"[..]);
}

#[test]
fn a_file_that_is_not_the_caches_own_is_left_alone() {
    let disk = MemoryDisk::default();
    disk.folder("0").unwrap().create("notes.txt").unwrap();
    let (_cache, shelf) = open(&disk);
    shelf.discard().unwrap();
    shelf.settle().unwrap();
    assert_eq!(disk.paths(), ["0/notes.txt"]);
}

#[test]
fn a_full_disk_costs_bodies_but_no_erasure() {
    let disk = MemoryDisk::default();
    let (cache, shelf) = open(&disk);
    shelf.store(label(), &post(1), b"retracted");
    cache.tend().unwrap();
    disk.set_capacity_bytes(100);
    shelf.store(label(), &post(2), &[7; 10_000]);
    shelf.erase(&post(1));
    shelf.settle().unwrap();
    assert!(!holds(&raw(&disk), b"retracted"));

    disk.set_capacity_bytes(u64::MAX);
    shelf.store(label(), &post(3), b"later");
    cache.tend().unwrap();
    assert!(shelf.get(&post(3)).is_some());
}

#[test]
fn a_failed_write_costs_only_the_bodies_that_it_was_to_add() {
    let disk = MemoryDisk::default();
    let (cache, shelf) = open(&disk);
    shelf.store(label(), &post(1), b"confirmed");
    cache.tend().unwrap();
    let file = disk.open("0/0").unwrap();
    let size_bytes = file.size_bytes().unwrap();

    disk.set_capacity_bytes(50_000);
    (2..4).for_each(|number| _ = shelf.store(label(), &post(number), &[7; 40_000]));
    cache.tend().unwrap();
    assert!(shelf.get(&post(1)).is_some() && !shelf.has(&post(2)) && !shelf.has(&post(3)));
    assert_eq!(file.size_bytes().unwrap(), size_bytes);

    // It takes the place of one that was dropped, whose erasure must not reach it.
    shelf.store(label(), &post(4), b"small enough");
    shelf.erase(&post(2));
    drop((cache, shelf));
    let (_cache, shelf) = open(&disk);
    shelf.settle().unwrap();
    assert!(shelf.get(&post(1)).is_some() && shelf.get(&post(4)).is_some());
}

#[test]
fn a_body_is_not_called_safe_after_a_failed_write_whoever_made_that() {
    let disk = MemoryDisk::default();
    let (cache, shelf) = open(&disk);
    // The first write begins a file, and the second adds to one.
    for number in 0..2 {
        let losses = shelf.losses();
        disk.set_capacity_bytes(100);
        shelf.store(label(), &post(number), &[7; 10_000]);
        cache.tend().unwrap();
        disk.set_capacity_bytes(u64::MAX);
        assert!(!shelf.persist(losses).unwrap());

        let losses = shelf.losses();
        shelf.store(label(), &post(number), &[7; 10_000]);
        assert!(shelf.persist(losses).unwrap());
    }
}

#[test]
fn a_failed_sync_costs_no_confirmed_body_and_undoes_no_erasure() {
    let disk = MemoryDisk::default();
    let (cache, shelf) = open(&disk);
    shelf.store(label(), &post(1), b"confirmed");
    shelf.store(label(), &post(2), b"retracted");
    assert!(shelf.persist(0).unwrap());
    let durable = raw(&disk);
    shelf.erase(&post(2));
    shelf.store(label(), &post(3), b"never reached the disk");
    cache.tend().unwrap();
    disk.fail_after(Some(0));
    assert!(!shelf.persist(0).unwrap_or(false));
    disk.fail_after(None);
    assert!(shelf.get(&post(1)).is_some());

    // The system forgets the pages that it could not write.
    let unwritten = vec![0; raw(&disk).len() - durable.len()];
    let file = disk.open("0/0").unwrap();
    file.write_at(0, &[durable, unwritten].concat()).unwrap();
    shelf.secure().unwrap();
    assert!(!holds(&raw(&disk), b"retracted") && !shelf.has(&post(3)));
    shelf.store(label(), &post(4), b"later");
    assert!(shelf.persist(shelf.losses()).unwrap());
    drop((cache, shelf));
    let (_cache, shelf) = open(&disk);
    shelf.settle().unwrap();
    assert!(shelf.get(&post(1)).is_some() && shelf.get(&post(4)).is_some());
}

#[test]
fn an_end_that_cannot_be_read_after_a_failed_sync_costs_no_confirmed_body() {
    let disk = MemoryDisk::default();
    let (cache, shelf) = open(&disk);
    shelf.store(label(), &post(1), b"confirmed");
    assert!(shelf.persist(0).unwrap());
    shelf.store(label(), &post(2), &[7; 20_000]);
    cache.tend().unwrap();
    disk.fail_after(Some(0));
    assert!(!shelf.persist(0).unwrap());
    disk.fail_after(None);
    disk.spoil_sector("0/0", 10_000);
    shelf.persist(0).unwrap();
    assert!(shelf.get(&post(1)).is_some() && !shelf.has(&post(2)));
}

#[test]
fn nor_does_one_that_cannot_be_read_at_a_start() {
    let disk = MemoryDisk::default();
    let (cache, shelf) = open(&disk);
    shelf.store(label(), &post(1), b"confirmed");
    shelf.store(label(), &post(2), &[7; 20_000]);
    assert!(shelf.persist(0).unwrap());
    drop((cache, shelf));
    disk.spoil_sector("0/0", 10_000);
    let (cache, shelf) = open(&disk);
    cache.tend().unwrap();
    assert!(shelf.get(&post(1)).is_some() && !shelf.has(&post(2)));
}

#[test]
fn a_body_that_is_called_safe_outlasts_a_power_cut() {
    for seed in 0..20 {
        let disk = MemoryDisk::default();
        let (cache, shelf) = open(&disk);
        for number in 0..3 {
            shelf.store(label(), &post(number), &[7; 10_000]);
            assert!(shelf.persist(0).unwrap());
        }
        std::mem::forget(cache);
        disk.lose_power(&mut StdRng::seed_from_u64(seed));
        let (_cache, shelf) = open(&disk);
        shelf.settle().unwrap();
        assert!((0..3).all(|it| shelf.has(&post(it))), "seed {seed}");
    }
}

#[test]
fn no_settled_erasure_is_undone_by_power_loss_or_damage() {
    for seed in 0..200 {
        let (mut rng, disk) = (StdRng::seed_from_u64(seed), MemoryDisk::default());
        let text = |number: u32| format!("<body {number}>").into_bytes();
        let (mut stored, mut erased, mut next) = (HashMap::new(), Vec::new(), 0);
        for _restart in 0..4 {
            let (cache, shelf) = open(&disk);
            for _ in 0..40 {
                let number = rng.random_range(0..=next);
                match rng.random_range(0..10) {
                    0..5 => {
                        shelf.store(label(), &post(next), &text(next));
                        stored.insert(next, text(next));
                        next += 1;
                    }
                    5..7 if stored.remove(&number).is_some() => {
                        shelf.erase(&post(number));
                        erased.push(number);
                    }
                    7 => _ = cache.tend().unwrap(),
                    _ => assert!(
                        shelf
                            .get(&post(number))
                            .is_none_or(|body| body == stored[&number])
                    ),
                }
            }
            shelf.settle().unwrap();
            drop((cache, shelf));
            disk.lose_power(&mut rng);
            let raw = raw(&disk);
            assert!(
                !erased.iter().any(|&number| holds(&raw, &text(number))),
                "seed {seed}"
            );

            if let Some(path) = disk.paths().first() {
                let file = disk.open(path).unwrap();
                file.write_at(rng.random_range(0..=file.size_bytes().unwrap()), &[0x55])
                    .unwrap();
            }
        }
    }
}

#[test]
fn a_shelf_with_no_room_for_its_folder_costs_only_bodies() {
    let disk = MemoryDisk::default();
    disk.set_out_of_names(true);
    let (cache, shelf) = open(&disk);
    shelf.store(label(), &post(1), b"dropped");
    cache.tend().unwrap();
    shelf.store(label(), &post(2), b"of an earlier epoch");
    cache.discard().unwrap();
    shelf.settle().unwrap();
    assert_eq!(shelf.get(&post(2)), None);

    disk.set_out_of_names(false);
    shelf.store(label(), &post(3), b"kept");
    cache.tend().unwrap();
    assert!(holds(&raw(&disk), b"kept"));
}

#[test]
fn an_abandoned_shelf_has_and_takes_nothing_until_its_files_are_given_up() {
    let disk = MemoryDisk::default();
    open(&disk).1.store(label(), &post(1), b"an old regret");
    let (cache, shelf) = open(&disk);
    shelf.store(label(), &post(2), b"a new regret");
    shelf.abandon();
    assert!(shelf.is_empty() && shelf.is_indexed() && !shelf.has(&post(2)));
    assert!(!shelf.store(label(), &post(3), b"too soon"));
    assert!(holds(&raw(&disk), b"an old regret"));

    while cache.tend().unwrap() {}
    assert!(!shelf.has(&post(1)) && shelf.store(label(), &post(3), b"kept"));
    assert!(shelf.sync().unwrap());
    assert!(holds(&raw(&disk), b"kept") && !holds(&raw(&disk), b"regret"));
}

#[test]
fn restarts_add_few_files_and_lose_no_bodies() {
    let disk = MemoryDisk::default();
    for number in 0..20 {
        let (_cache, shelf) = open(&disk);
        shelf.store(label(), &post(number), format!("body {number}.").as_bytes());
    }
    let (cache, shelf) = open(&disk);
    shelf.erase(&post(15));
    while cache.tend().unwrap() {}
    shelf.secure().unwrap();
    assert_eq!(disk.paths().len(), 8);
    assert!(!holds(&raw(&disk), b"body 15."));
    assert!((0..20).all(|number| shelf.has(&post(number)) == (number != 15)));
}

#[test]
fn files_that_are_too_many_to_hold_open_are_still_read_and_erased() {
    let disk = MemoryDisk::default();
    for number in 0..6 {
        let (_cache, shelf) = open(&disk);
        shelf.store(label(), &post(number), b"a body");
    }
    let cache = BodyCache::open(Arc::new(disk.clone()), 3).unwrap();
    let shelf = cache.shelf(ShardId(0));
    while cache.tend().unwrap() {}
    assert_eq!(shelf.open_files(), 3);
    assert!((0..6).all(|number| shelf.get(&post(number)).is_some()));
    (0..6).for_each(|number| shelf.erase(&post(number)));
    shelf.secure().unwrap();
    assert!(!holds(&raw(&disk), b"a body"));
}

#[test]
fn a_body_counts_as_synced_only_after_a_sync_of_this_run_and_an_extent_shows_a_shortened_file() {
    let disk = MemoryDisk::default();
    let (cache, shelf) = open(&disk);
    assert_eq!(shelf.holding(&post(1)), Holding::Absent);
    shelf.store(label_of(1, 1, 9), &post(1), b"a body");
    cache.tend().unwrap();
    assert_eq!(shelf.holding(&post(1)), Holding::Unsynced);
    let extent = shelf.extent();

    let (cache, shelf) = open(&disk);
    assert!(shelf.covers(&extent));
    cache.tend().unwrap();
    assert_eq!(shelf.holding(&post(1)), Holding::Unsynced);
    assert!(shelf.sync().unwrap());
    assert_eq!(shelf.holding_of(&post(1)), Some((Holding::Synced, Some(9))));
    disk.open("0/0").unwrap().truncate(10).unwrap();
    assert!(!shelf.covers(&extent));
}

#[test]
fn an_erasure_that_is_owed_to_old_files_spares_the_version_that_came_after_it() {
    for (seed, files) in (0..40).zip([5, 9].into_iter().cycle()) {
        let (mut rng, disk) = (StdRng::seed_from_u64(seed), MemoryDisk::default());
        for number in 0..files {
            let (_cache, shelf) = open(&disk);
            shelf.store(label(), &post(number), format!("<old {number}>").as_bytes());
            assert!(shelf.sync().unwrap());
        }
        for (number, text) in [(0, "<second>"), (1, "<new 1>"), (0, "<new 0>")] {
            let (cache, shelf) = open(&disk);
            shelf.erase(&post(number));
            shelf.store(label(), &post(number), text.as_bytes());
            assert!(shelf.sync().unwrap());
            shelf.secure().unwrap();
            assert!(!shelf.is_indexed());
            std::mem::forget(cache);
            disk.lose_power(&mut rng);
        }
        let (_cache, shelf) = open(&disk);
        shelf.settle().unwrap();
        assert_eq!(shelf.get(&post(0)).as_deref(), Some(&b"<new 0>"[..]));
        assert_eq!(shelf.get(&post(1)).as_deref(), Some(&b"<new 1>"[..]));
        let is_held = |text: &str| holds(&raw(&disk), text.as_bytes());
        assert!(!["<old 0>", "<old 1>", "<second>"].into_iter().any(is_held));
        assert!(!disk.paths().iter().any(|it| it.contains("erased")));
    }
}

#[test]
fn the_erasures_that_format_6_still_owed_are_made() {
    let disk = MemoryDisk::default();
    open(&disk).1.store(label(), &post(1), b"retracted");
    let key = super::shelf::key(&post(1));
    super::debts::add(&*disk.folder("0").unwrap(), "erased", &[key]).unwrap();
    open(&disk).1.settle().unwrap();
    assert!(!holds(&raw(&disk), b"retracted"));
    assert_eq!(disk.paths().len(), 1);
}

#[test]
fn the_scrub_finds_damage_and_saves_every_sound_body_around_it() {
    let text = |number: u32| format!("<body {number:02}>").repeat(100).into_bytes();
    // A bad length, a bad text and a bad sector, each with the most bodies that it may cost.
    for (at, is_sector, most_lost) in [(0, false, 0), (100, false, 1), (10_000, true, 6)] {
        let disk = MemoryDisk::default();
        let (cache, shelf) = open(&disk);
        (0..40).for_each(|number| _ = shelf.store(label(), &post(number), &text(number)));
        assert!(shelf.sync().unwrap());
        shelf.erase(&post(39));
        cache.tend().unwrap();
        assert!(cache.scrub(usize::MAX).unwrap() && shelf.losses() == 0);
        match is_sector {
            true => disk.spoil_sector("0/0", at),
            false => (disk
                .open("0/0")
                .unwrap()
                .write_at(at, &[raw(&disk)[at as usize] ^ 1]))
            .unwrap(),
        }
        while !cache.scrub(1).unwrap() {}
        assert_eq!(shelf.losses(), 1);
        drop((cache, shelf));

        let (_cache, shelf) = open(&disk);
        shelf.settle().unwrap();
        let is_lost = |it: &u32| shelf.get(&post(*it)).as_deref() != Some(&text(*it));
        assert!((0..39).filter(is_lost).count() <= most_lost, "at {at}");
        assert!(!holds(&raw(&disk), &text(39)));
    }
}
