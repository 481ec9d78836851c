//! What a full cache gives up.

use std::ops::Range;

use super::*;

const BODY: [u8; 940] = [7; _];

/// Stores these posts for one member, in records of 1,000 bytes. A post's number is its entry's.
fn fill(shelf: &Shelf, group: u8, owner: u8, posts: Range<u32>) {
    for number in posts {
        assert!(shelf.store(label_of(group, owner, number), &post(number), &BODY));
    }
}

fn held(shelf: &Shelf, posts: Range<u32>) -> Vec<u32> {
    Vec::from_iter(posts.filter(|it| shelf.get(&post(*it)).is_some()))
}

fn no_pins(_: ShardId) -> Option<Vec<EditId>> {
    Some(Vec::new())
}

#[test]
fn the_member_who_uses_most_gives_up_their_oldest_but_for_pinned_ones_and_that_is_remembered() {
    let disk = MemoryDisk::default();
    let (cache, shelf) = open(&disk);
    let other = cache.shelf(ShardId(1));
    fill(&other, 9, 1, 1..11);
    fill(&shelf, 1, 1, 11..21);
    fill(&shelf, 2, 2, 21..31);
    // They came in another order than the log's.
    fill(&shelf, 2, 1, 131..231);
    fill(&shelf, 2, 1, 31..131);
    cache.shrink(230_000, no_pins).unwrap();
    assert_eq!(cache.usage().evicted, 0);
    drop(cache);

    let (cache, _) = open(&disk);
    cache.settle().unwrap();
    cache.shrink(160_000, |_| Some(vec![post(31)])).unwrap();
    std::mem::forget(cache);

    let (cache, shelf) = open(&disk);
    cache.settle().unwrap();
    assert_eq!(held(&cache.shelf(ShardId(1)), 1..11).len(), 10);
    assert_eq!(
        held(&shelf, 11..231),
        Vec::from_iter((11..32).chain(122..231))
    );
    let usage = cache.usage();
    assert_eq!(
        (usage.size_bytes, usage.bodies, usage.evicted),
        (140_000, 140, 90)
    );
    assert!(shelf.is_evicted(label_of(2, 1, 121), false));
    assert!(!shelf.is_evicted(label_of(2, 1, 122), false));
    assert!(!shelf.is_evicted(label_of(2, 1, 31), true));
    assert!(!shelf.is_evicted(label_of(2, 2, 21), false));
    assert!(!shelf.is_evicted(label_of(1, 1, 11), false));

    shelf.discard().unwrap();
    assert!(!open(&disk).1.is_evicted(label_of(2, 1, 121), false));
}

#[test]
fn erased_records_go_before_any_body() {
    let disk = MemoryDisk::default();
    let (cache, shelf) = open(&disk);
    fill(&shelf, 1, 1, 0..200);
    cache.tend().unwrap();
    (100..200).for_each(|number| shelf.erase(&post(number)));
    cache.shrink(120_000, no_pins).unwrap();
    assert_eq!(held(&shelf, 0..200).len(), 100);
    assert_eq!((raw(&disk).len(), shelf.losses()), (100_000, 0));
}

#[test]
fn a_disk_with_no_room_to_move_anything_still_gets_room() {
    let disk = MemoryDisk::default();
    let (cache, shelf) = open(&disk);
    fill(&shelf, 1, 1, 0..200);
    cache.tend().unwrap();
    disk.set_capacity_bytes(200_000);
    cache.shrink(120_000, no_pins).unwrap();
    while cache.tend().unwrap() {}
    assert!(disk.free_bytes().unwrap() >= 80_000 && shelf.losses() > 0);
}

#[test]
fn a_power_cut_at_any_step_of_it_costs_no_body_that_was_to_stay() {
    for step in 0..40 {
        let disk = MemoryDisk::default();
        let (cache, shelf) = open(&disk);
        fill(&shelf, 1, 1, 0..100);
        assert!(shelf.sync().unwrap());
        disk.fail_after(Some(step));
        let is_done = cache.shrink(80_000, no_pins).is_ok() && cache.usage().evicted > 0;
        assert!(is_done || step < 39, "the last step is past the end");
        std::mem::forget(cache);
        disk.fail_after(None);
        disk.lose_power(&mut StdRng::seed_from_u64(step));
        let (_cache, shelf) = open(&disk);
        shelf.settle().unwrap();
        assert_eq!(held(&shelf, 30..100).len(), 70, "step {step}");
    }
}

#[test]
fn a_body_that_is_erased_while_it_moves_leaves_no_copy_and_the_others_are_always_found() {
    let text = |number: u32| format!("<body {number}>").into_bytes();
    let disk = MemoryDisk::default();
    let (cache, shelf) = open(&disk);
    (0..200).for_each(|number| _ = shelf.store(label(), &post(number), &text(number)));
    for number in 0..100 {
        std::thread::scope(|scope| {
            scope.spawn(|| {
                for _ in 0..2 {
                    shelf.store(label(), &post(999), &[7; 20_000]);
                    shelf.erase(&post(999));
                    cache.shrink(20_000, no_pins).unwrap();
                }
            });
            // Each erasure comes at another point of the moves.
            for _ in 0..number % 20 {
                assert_eq!(held(&shelf, 100..200).len(), 100);
            }
            shelf.erase(&post(number));
            shelf.secure().unwrap();
            let crashed = disk.image();
            open(&crashed).1.settle().unwrap();
            assert!(!holds(&raw(&crashed), &text(number)));
        });
    }
    assert_eq!((cache.usage().bodies, cache.usage().evicted), (100, 0));
}
