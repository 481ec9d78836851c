//! No block that holds a body is freed before it has been overwritten.

use std::io;
use std::sync::atomic::{AtomicI32, AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use rustix::io::Errno;

use super::*;
use crate::bodies::Late;
use crate::disk::File;

const PAGE_BYTES: u64 = 4096;
const NO_PAGE: u64 = u64::MAX / PAGE_BYTES - 1;

/// A disk or a file of it. One page of each file takes no writes, and one takes only whole ones.
#[derive(Clone)]
struct Worn<T> {
    inner: T,
    unwritable: Arc<AtomicU64>,
    unreadable: Arc<AtomicU64>,
    /// How many of the next opens and reads fail.
    failing: Arc<[AtomicU64; 2]>,
    /// The number of their error.
    failure: Arc<AtomicI32>,
    before_next_sync: Arc<Mutex<Option<Interruption>>>,
    /// The fingerprint of a file that cannot be synced.
    unsyncable: Arc<Mutex<Option<u128>>>,
    /// Reads wait while it is held.
    hang: Arc<Mutex<()>>,
}

type Interruption = Box<dyn FnOnce() + Send>;

impl<T> Worn<T> {
    fn around<U>(&self, inner: U) -> Worn<U> {
        let (unwritable, unreadable) = (self.unwritable.clone(), self.unreadable.clone());
        Worn {
            inner,
            unwritable,
            unreadable,
            failing: self.failing.clone(),
            failure: self.failure.clone(),
            before_next_sync: self.before_next_sync.clone(),
            unsyncable: self.unsyncable.clone(),
            hang: self.hang.clone(),
        }
    }

    fn fail_if_due(&self, kind: usize) -> io::Result<()> {
        if self.failing[kind].load(Relaxed) == 0 {
            return Ok(());
        }
        self.failing[kind].fetch_sub(1, Relaxed);
        Err(io::Error::from_raw_os_error(self.failure.load(Relaxed)))
    }
}

impl Disk for Worn<Arc<dyn Disk>> {
    fn folder(&self, name: &str) -> io::Result<Arc<dyn Disk>> {
        Ok(Arc::new(self.around(self.inner.folder(name)?)))
    }
    fn list(&self) -> io::Result<Vec<String>> {
        self.inner.list()
    }
    fn folders(&self) -> io::Result<Vec<String>> {
        self.inner.folders()
    }
    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(Box::new(self.around(self.inner.create(name)?)))
    }
    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.fail_if_due(0)?;
        Ok(Box::new(self.around(self.inner.open(name)?)))
    }
    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.inner.rename(from, to)
    }
    fn remove(&self, name: &str) -> io::Result<()> {
        self.inner.remove(name)
    }
    fn sync(&self) -> io::Result<()> {
        self.inner.sync()
    }
    fn free_bytes(&self) -> io::Result<u64> {
        self.inner.free_bytes()
    }
}

impl File for Worn<Box<dyn File>> {
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let bytes_in = |page: &AtomicU64| {
            let (start, end) = (page.load(Relaxed) * PAGE_BYTES, offset + bytes.len() as u64);
            end.min(start + PAGE_BYTES)
                .saturating_sub(start.max(offset))
        };
        match bytes_in(&self.unwritable) + bytes_in(&self.unreadable) % PAGE_BYTES {
            0 => self.inner.write_at(offset, bytes),
            _ => Err(io::Error::other("a bad sector")),
        }
    }
    fn size_bytes(&self) -> io::Result<u64> {
        self.inner.size_bytes()
    }
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        drop(self.hang.lock());
        self.fail_if_due(1)?;
        self.inner.read_at(offset, buffer)
    }
    fn truncate(&self, size_bytes: u64) -> io::Result<()> {
        self.inner.truncate(size_bytes)
    }
    fn sync(&self) -> io::Result<()> {
        let interruption = self.before_next_sync.lock().take();
        if let Some(interrupt) = interruption {
            interrupt();
        }
        if *self.unsyncable.lock() == Some(self.fingerprint()?) {
            return Err(io::Error::other("a bad sector"));
        }
        self.inner.sync()
    }
    fn fingerprint(&self) -> io::Result<u128> {
        self.inner.fingerprint()
    }
}

fn open_worn(disk: &MemoryDisk) -> (Worn<Arc<dyn Disk>>, BodyCache, Arc<Shelf>) {
    let worn: Worn<Arc<dyn Disk>> = Worn {
        inner: Arc::new(disk.clone()),
        unwritable: Arc::new(NO_PAGE.into()),
        unreadable: Arc::new(NO_PAGE.into()),
        failing: Arc::default(),
        failure: Arc::new(Errno::IO.raw_os_error().into()),
        before_next_sync: Arc::default(),
        unsyncable: Arc::default(),
        hang: Arc::default(),
    };
    let cache = BodyCache::open(Arc::new(worn.clone()), u64::MAX).unwrap();
    let shelf = cache.shelf(ShardId(0));
    (worn, cache, shelf)
}

#[test]
fn a_page_that_cannot_be_read_is_overwritten_whole() {
    let disk = MemoryDisk::default();
    let (worn, cache, shelf) = open_worn(&disk);
    shelf.store(label(), &post(1), &b"a regret".repeat(600));
    cache.tend().unwrap();
    let file = disk.open("0/0").unwrap();
    worn.unreadable.store(1, Relaxed);
    shelf.discard().unwrap();
    shelf.settle().unwrap();
    let mut freed = vec![0; file.size_bytes().unwrap() as usize];
    file.read_at(0, &mut freed).unwrap();
    assert!(disk.paths().is_empty() && !holds(&freed, b"a regret"));
}

#[test]
fn a_file_that_cannot_be_overwritten_stays_and_is_counted_until_it_can() {
    let disk = MemoryDisk::default();
    let (worn, cache, shelf) = open_worn(&disk);
    shelf.store(label(), &post(1), &b"early".repeat(1000));
    shelf.store(label(), &post(2), b"on a good page");
    cache.tend().unwrap();
    worn.unwritable.store(0, Relaxed);
    shelf.erase(&post(1));
    assert!(!cache.settle().unwrap());
    assert_eq!(disk.paths(), ["0/0.spent"]);
    assert_eq!(cache.usage().unerased_files, 1);
    assert!(!holds(&raw(&disk), b"on a good page"));

    worn.unwritable.store(NO_PAGE, Relaxed);
    (0..20).for_each(|_| _ = cache.tend().unwrap());
    assert!(disk.paths().is_empty() && cache.usage().unerased_files == 0);
}

#[test]
fn tending_comes_to_rest_however_many_files_cannot_be_overwritten() {
    let disk = MemoryDisk::default();
    let (worn, cache, _) = open_worn(&disk);
    for number in 0..40 {
        // Each shelf is opened in another round, and the first gets most of the files.
        for shelf in [0, number].map(|it| cache.shelf(ShardId(it))) {
            worn.unwritable.store(NO_PAGE, Relaxed);
            shelf.store(label(), &post(1), b"a regret");
            assert!(shelf.sync().unwrap());
            worn.unwritable.store(0, Relaxed);
            shelf.discard().unwrap();
        }
        assert!((0..100).any(|_| !cache.tend().unwrap()));
    }
    assert_eq!(cache.usage().unerased_files, 80);
    worn.unwritable.store(NO_PAGE, Relaxed);
    assert!(cache.settle().unwrap() && disk.paths().is_empty());
}

#[test]
fn an_end_that_cannot_be_overwritten_is_not_cut_off_and_brings_no_erased_body_back() {
    for is_mended in [true, false] {
        let disk = MemoryDisk::default();
        let (worn, cache, shelf) = open_worn(&disk);
        shelf.store(label(), &post(1), b"confirmed");
        assert!(shelf.sync().unwrap());
        shelf.store(label(), &post(2), b"a regret");
        cache.tend().unwrap();
        worn.unwritable.store(0, Relaxed);
        shelf.store(label(), &post(3), b"is not written");
        // As if a part of that write had reached the disk.
        let file = disk.open("0/0").unwrap();
        file.write_at(file.size_bytes().unwrap(), &raw(&disk))
            .unwrap();
        cache.tend().unwrap();
        assert!(shelf.has(&post(1)) && cache.usage().unerased_files == 1);

        if is_mended {
            worn.unwritable.store(NO_PAGE, Relaxed);
        }
        shelf.erase(&post(2));
        shelf.secure().unwrap();
        std::mem::forget(cache);
        let (_cache, shelf) = open(&disk);
        shelf.settle().unwrap();
        assert!(!holds(&raw(&disk), b"a regret"));
        assert_eq!(shelf.has(&post(1)), is_mended);
    }
}

#[test]
fn an_erasure_reaches_a_copy_that_the_index_does_not_know_of_yet() {
    let disk = MemoryDisk::default();
    let (worn, cache, shelf) = open_worn(&disk);
    shelf.store(label(), &post(1), b"a regret");
    shelf.store(label(), &post(2), &[7; 10_000]);
    shelf.erase(&post(2));
    assert!(shelf.sync().unwrap());
    *worn.before_next_sync.lock() = Some(Box::new(move || {
        assert_eq!(disk.paths(), ["0/0", "0/1"]);
        shelf.erase(&post(1));
        shelf.secure().unwrap();
        assert!(!holds(&raw(&disk), b"a regret"));
    }));
    cache.shrink(5_000, |_| Some(Vec::new())).unwrap();
    assert_eq!((cache.usage().bodies, cache.usage().evicted), (0, 0));
}

#[test]
fn an_open_or_a_read_that_fails_for_a_moment_has_nothing_overwritten() {
    for (kind, failures) in [(0, 1), (1, 1), (1, 3)] {
        let disk = MemoryDisk::default();
        open(&disk).1.store(label(), &post(1), b"the only copy");
        let (worn, _cache, shelf) = open_worn(&disk);
        worn.failing[kind].store(failures, Relaxed);
        shelf.settle().unwrap();
        assert!(shelf.get(&post(1)).is_some());
    }
}

#[test]
fn an_outage_or_a_shortage_of_descriptors_is_waited_out_and_costs_no_body() {
    let faults = [(0, Errno::MFILE), (0, Errno::IO), (1, Errno::IO)];
    let outlast = |(kind, error): (usize, Errno), is_indexed: bool| {
        let disk = MemoryDisk::default();
        let (cache, shelf) = open(&disk);
        shelf.store(label(), &post(1), b"the only copy");
        shelf.store(label(), &post(2), b"a regret");
        drop((cache, shelf));
        let (worn, cache, shelf) = open_worn(&disk);
        if is_indexed {
            shelf.settle().unwrap();
            shelf.close_a_file().unwrap();
        }
        worn.failure.store(error.raw_os_error(), Relaxed);
        worn.failing[kind].store(12, Relaxed);
        cache.scrub(usize::MAX).unwrap();
        shelf.erase(&post(2));
        assert!(shelf.settle().unwrap());
        worn.failing[kind].store(0, Relaxed);
        assert_eq!(shelf.get(&post(1)).unwrap(), &b"the only copy"[..]);
        assert!(!holds(&raw(&disk), b"a regret"));
    };
    std::thread::scope(|threads| {
        for (fault, is_indexed) in faults.into_iter().flat_map(|it| [(it, false), (it, true)]) {
            threads.spawn(move || outlast(fault, is_indexed));
        }
    });
}

#[test]
fn a_file_that_can_never_be_synced_again_is_replaced_and_costs_no_body() {
    let disk = MemoryDisk::default();
    let (worn, cache, shelf) = open_worn(&disk);
    shelf.store(label(), &post(0), b"confirmed");
    assert!(shelf.sync().unwrap());
    *worn.unsyncable.lock() = disk.open("0/0").unwrap().fingerprint().ok();
    let confirmed = (1..10).find(|number| {
        shelf.store(label(), &post(*number), b"an upload");
        cache.scrub(1).unwrap();
        shelf.sync().unwrap()
    });
    drop((cache, shelf));
    disk.lose_power(&mut StdRng::seed_from_u64(1));
    let (_cache, shelf) = open(&disk);
    shelf.settle().unwrap();
    assert!((0..=confirmed.unwrap()).all(|it| shelf.get(&post(it)).is_some()));
}

#[test]
fn an_erasure_that_fails_costs_no_other_body_of_its_file() {
    for fails_to_sync in [false, true] {
        let disk = MemoryDisk::default();
        let (worn, cache, shelf) = open_worn(&disk);
        shelf.store(label(), &post(1), b"before it");
        shelf.store(label(), &post(2), &b"a regret".repeat(600));
        shelf.store(label(), &post(3), b"behind it");
        assert!(shelf.sync().unwrap());
        match fails_to_sync {
            true => *worn.unsyncable.lock() = disk.open("0/0").unwrap().fingerprint().ok(),
            false => worn.unreadable.store(1, Relaxed),
        }
        shelf.erase(&post(2));
        shelf.settle().unwrap();
        drop((cache, shelf));
        disk.lose_power(&mut StdRng::seed_from_u64(1));
        let (_cache, shelf) = open(&disk);
        shelf.settle().unwrap();
        assert!(!holds(&raw(&disk), b"a regret"));
        assert!([1, 3].iter().all(|it| shelf.get(&post(*it)).is_some()));
    }
}

#[test]
fn a_sync_fails_if_another_of_the_same_file_was_told_of_the_failure() {
    let disk = MemoryDisk::default();
    let (worn, cache, shelf) = open_worn(&disk);
    shelf.store(label(), &post(1), b"not yet synced");
    cache.tend().unwrap();
    worn.unwritable.store(0, Relaxed);
    shelf.store(label(), &post(2), b"is written in part");
    let file = disk.open("0/0").unwrap();
    file.write_at(file.size_bytes().unwrap(), b"a part")
        .unwrap();
    cache.tend().unwrap();
    worn.unwritable.store(NO_PAGE, Relaxed);

    let (cache, unsyncable) = (Arc::new(cache), worn.unsyncable.clone());
    let tender = cache.clone();
    *worn.before_next_sync.lock() = Some(Box::new(move || {
        *unsyncable.lock() = file.fingerprint().ok();
        (0..16).for_each(|_| _ = tender.tend().unwrap());
        *unsyncable.lock() = None;
    }));
    assert!(!shelf.sync().unwrap());
    assert!(shelf.sync().unwrap() && shelf.holding(&post(1)) == Holding::Synced);
}

#[test]
fn a_hung_disk_ties_up_one_thread_and_what_is_in_memory_is_still_read() {
    let (worn, cache, shelf) = open_worn(&MemoryDisk::default());
    let other = cache.shelf(ShardId(1));
    for shelf in [&shelf, &other] {
        shelf.store(label(), &post(1), b"in a file");
    }
    cache.tend().unwrap();
    shelf.store(label(), &post(2), b"in memory");
    let read = || shelf.get_all_soon(&[&post(1), &post(2), &post(3)]);
    let [filed, unfiled] = [&b"in a file"[..], b"in memory"].map(|it| Ok(Some(it.into())));
    let (owners, hang) = ([&shelf, &other].map(Arc::strong_count), worn.hang.lock());

    for _ in 0..3 {
        assert_eq!(read(), [Err(Late), unfiled.clone(), Ok(None)]);
        assert_eq!(other.get_soon(&post(1)), Err(Late));
    }
    let threads = [&shelf, &other].map(Arc::strong_count);
    assert_eq!(threads, [owners[0] + 1, owners[1]]);

    drop(hang);
    while read() != [filed.clone(), unfiled.clone(), Ok(None)] {
        std::thread::yield_now();
    }
}
