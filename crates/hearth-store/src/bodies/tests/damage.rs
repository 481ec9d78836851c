//! Damage that no scrub has found before a start, and files that are deleted.

use super::super::segment;
use super::*;

fn text(number: u32) -> Vec<u8> {
    format!("<body {number:02}>").repeat(100).into_bytes()
}

fn filled() -> (MemoryDisk, BodyCache, Arc<Shelf>) {
    let disk = MemoryDisk::default();
    let (cache, shelf) = open(&disk);
    (0..40).for_each(|number| _ = shelf.store(label(), &post(number), &text(number)));
    assert!(shelf.sync().unwrap());
    (disk, cache, shelf)
}

fn lost(shelf: &Shelf) -> Vec<u32> {
    shelf.settle().unwrap();
    Vec::from_iter((0..40).filter(|it| shelf.get(&post(*it)).as_deref() != Some(&text(*it))))
}

#[test]
fn a_start_loses_only_the_bodies_that_damage_lies_in_and_leaves_nothing_of_them() {
    for bit in (0..32).map(Some).chain([None]) {
        let (disk, ..) = filled();
        match bit {
            Some(bit) => {
                let (bytes, file) = (raw(&disk), disk.open("0/0").unwrap());
                let at = bytes.len() / 40 * 3 + bit / 8;
                file.write_at(at as u64, &[bytes[at] ^ 1 << (bit % 8)])
                    .unwrap();
            }
            None => disk.spoil_sector("0/0", 10_000),
        }
        let first = lost(&open(&disk).1);
        assert!(first.len() <= bit.map_or(6, |_| 1), "{bit:?}: {first:?}");

        let (cache, shelf) = open(&disk);
        assert_eq!(lost(&shelf), first);
        let erased = [first, vec![30]].concat();
        erased.iter().for_each(|it| shelf.erase(&post(*it)));
        shelf.secure().unwrap();
        assert!(!erased.iter().any(|it| holds(&raw(&disk), &text(*it)[..9])));
        cache.scrub(usize::MAX).unwrap();
        drop((cache, shelf));
        assert_eq!(lost(&open(&disk).1), erased);
    }
}

#[test]
fn a_text_that_looks_like_a_record_pushes_out_no_other() {
    let (disk, ..) = filled();
    let mut forged = Vec::new();
    segment::write(&mut forged, label(), &post(1), b"forged");
    forged.extend(b"and the end");
    open(&disk).1.store(label(), &post(50), &forged);
    let file = disk.open("0/1").unwrap();
    file.truncate(file.size_bytes().unwrap() - 1).unwrap();
    for _ in 0..2 {
        assert_eq!(lost(&open(&disk).1), [0; 0]);
    }
}

#[test]
fn the_bodies_of_a_file_that_is_deleted_while_open_are_written_again() {
    let (disk, cache, shelf) = filled();
    disk.remove("0/0").unwrap();
    cache.scrub(usize::MAX).unwrap();
    drop((cache, shelf));
    assert_eq!(lost(&open(&disk).1), [0; 0]);
}

#[test]
fn so_are_those_of_a_whole_folder() {
    for deleted in ["bodies/parts/0", "bodies/parts", "bodies"] {
        let folder = tempfile::tempdir().unwrap();
        let data = crate::disk::RealDisk::new(folder.path()).unwrap();
        let open = || BodyCache::open(data.folder("bodies/parts").unwrap(), u64::MAX).unwrap();
        let cache = open();
        let [shelf, empty] = [0, 1].map(|it| cache.shelf(ShardId(it)));
        (0..40).for_each(|number| _ = shelf.store(label(), &post(number), &text(number)));
        assert!(shelf.sync().unwrap());
        std::fs::remove_dir_all(folder.path().join(deleted)).unwrap();
        cache.scrub(1).unwrap();
        empty.store(label(), &post(0), &text(0));
        assert!(empty.sync().unwrap());
        assert_eq!(lost(&open().shelf(ShardId(0))), [0; 0]);
    }
}

#[test]
fn and_those_of_a_file_that_has_yet_to_be_read_when_the_cache_is_closed() {
    let (disk, cache, shelf) = filled();
    drop((cache, shelf));
    let cache = BodyCache::open(std::sync::Arc::new(disk.clone()), u64::MAX).unwrap();
    disk.remove("0/0").unwrap();
    drop(cache);
    assert_eq!(lost(&open(&disk).1), [0; 0]);
}
