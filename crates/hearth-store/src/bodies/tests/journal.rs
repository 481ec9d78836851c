use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::{holds, raw};
use crate::bodies::Journal;
use crate::disk::{Disk, MemoryDisk};

fn open(disk: &MemoryDisk) -> (Journal, Vec<Bytes>) {
    Journal::open(Arc::new(disk.clone())).unwrap()
}

fn label(text: u32) -> String {
    format!("<text {text}>")
}

#[test]
fn across_faults_and_power_cuts_synced_records_stay_and_settled_erasures_hold() {
    for seed in 0..40 {
        let (disk, mut rng) = (MemoryDisk::default(), StdRng::seed_from_u64(seed));
        let (mut kept, mut gone, mut next) = (BTreeMap::<Bytes, u32>::new(), Vec::new(), 0);
        for _ in 0..4 {
            let (mut journal, found) = open(&disk);
            assert!(kept.keys().all(|it| found.contains(it)), "seed {seed}");
            let mut numbers = BTreeMap::from_iter((0..).zip(found));
            let (mut number, mut erased) = (numbers.len() as u64.., Vec::new());
            for _ in 0..12 {
                disk.fail_after(rng.random_bool(0.2).then(|| rng.random_range(0..3)));
                let texts = Vec::from_iter(next..next + rng.random_range(0..5));
                next += 5;
                let record = |text: &u32| {
                    let bytes = label(*text) + &".".repeat(rng.random_range(0..3000));
                    (number.next().unwrap(), Bytes::from(bytes))
                };
                let batch = Vec::from_iter(texts.iter().map(record));
                match journal.append(&batch) {
                    Ok(()) => {
                        kept.extend(batch.iter().map(|it| it.1.clone()).zip(texts));
                        numbers.extend(batch);
                    }
                    Err(_) => erased.extend(texts),
                }
                for (number, bytes) in numbers.extract_if(.., |_, _| rng.random_bool(0.3)) {
                    journal.erase(number);
                    erased.extend(kept.remove(&bytes));
                }
                if rng.random_bool(0.3) && journal.settle() {
                    gone.append(&mut erased);
                }
            }
            drop(journal);
            disk.fail_after(None);
            disk.lose_power(&mut rng);
            let raw = raw(&disk);
            let is_left = |text: &u32| holds(&raw, label(*text).as_bytes());
            assert!(!gone.iter().any(is_left), "seed {seed}");
        }
    }
}

#[test]
fn the_room_of_erased_records_is_used_again_and_erasing_needs_none() {
    let disk = MemoryDisk::default();
    let (mut journal, text) = (open(&disk).0, Bytes::from(b"words".repeat(1000)));
    journal.append(&[(0, "it stays".into())]).unwrap();
    for number in 1..200 {
        journal.append(&[(number, text.clone())]).unwrap();
        journal.erase(number);
    }
    let size_bytes = raw(&disk).len();
    assert!(size_bytes <= 5 * 4096);
    disk.set_capacity_bytes(size_bytes as u64);
    assert!(journal.append(&[(200, text.repeat(10).into())]).is_err());
    assert!(journal.settle() && !holds(&raw(&disk), b"words"));
    drop(journal);
    assert_eq!(open(&disk).1, ["it stays"]);
}

#[test]
fn damage_costs_only_its_record_whose_remains_are_overwritten() {
    let disk = MemoryDisk::default();
    let records = [(0, "first"), (1, "the second"), (2, "third")].map(|it| (it.0, it.1.into()));
    open(&disk).0.append(&records).unwrap();
    let at = raw(&disk).windows(3).position(|it| it == b"the").unwrap();
    let file = disk.open(&disk.paths()[0]).unwrap();
    file.write_at(at as u64, b"?").unwrap();
    let (mut journal, found) = open(&disk);
    assert_eq!(found, ["first", "third"]);
    assert!(journal.settle() && !holds(&raw(&disk), b"second"));
}

#[test]
fn a_journal_that_is_deleted_while_open_is_written_again() {
    let disk = MemoryDisk::default();
    let mut journal = open(&disk).0;
    journal.append(&[(0, "a text".into())]).unwrap();
    disk.remove(&disk.paths()[0]).unwrap();
    journal.tend().unwrap();
    assert_eq!(open(&disk).1, ["a text"]);
}
