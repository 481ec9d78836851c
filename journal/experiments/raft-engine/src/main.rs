//! Hearth's write-ahead log beside raft-engine: `cargo run --release -- damage|speed FOLDER`.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use hearth_store::disk::RealDisk;
use hearth_store::wal::{self, Change, Condition, Item, Items, Job, Wal};
use hearth_store::ShardId;
use raft::eraftpb::Entry;
use raft_engine::{Engine, LogBatch, MessageExt, ReadableSize, RecoveryMode};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

struct Entries;

impl MessageExt for Entries {
    type Entry = Entry;
    fn index(entry: &Entry) -> u64 {
        entry.index
    }
}

#[derive(Clone, Copy, Debug)]
enum Kind {
    Hearth,
    EngineDefault,
    EngineStrict,
}

enum Log {
    Hearth(Wal, u64),
    Engine(Engine),
}

impl Log {
    /// `None` means that damage was reported.
    fn open(kind: Kind, folder: &Path, segment_bytes: u64) -> Option<Self> {
        let mut config = raft_engine::Config {
            dir: folder.to_str()?.into(),
            target_file_size: ReadableSize(segment_bytes),
            // The items are random, so compression could only slow it.
            batch_compression_threshold: ReadableSize(0),
            ..Default::default()
        };
        match kind {
            Kind::Hearth => {
                let (wal, found) = Wal::open(Arc::new(RealDisk::new(folder).unwrap()), segment_bytes, 7).ok()?;
                let count = found.logs.values().map(|(_, stubs)| stubs.len() as u64).sum();
                return (!matches!(found.condition, Condition::Damaged(_))).then_some(Self::Hearth(wal, count));
            }
            Kind::EngineDefault => {}
            Kind::EngineStrict => config.recovery_mode = RecoveryMode::AbsoluteConsistency,
        }
        std::panic::catch_unwind(|| Engine::open(config).ok()).ok()?.map(Self::Engine)
    }

    /// Writes and syncs `count` items for each of `shards`.
    fn write(&mut self, shards: u16, first_index: u64, count: u64, data: &Bytes) {
        match self {
            Self::Hearth(wal, _) => {
                let items = vec![Item { term: 1, kind: 1, data: data.clone() }; count as usize];
                let append = |s| Change::Append(Items { shard: ShardId(s), first_index, items: items.clone() });
                wal.run(Job { changes: (0..shards).map(append).collect(), ..Job::default() }).unwrap();
            }
            Self::Engine(engine) => {
                let entry = |index| Entry { index, term: 1, data: data.clone(), ..Entry::default() };
                let entries: Vec<_> = (first_index..first_index + count).map(entry).collect();
                let mut batch = LogBatch::default();
                (0..shards).for_each(|s| batch.add_entries::<Entries>(s.into(), &entries).unwrap());
                engine.write(&mut batch, true).unwrap();
            }
        }
    }

    /// How many items of shard 0 there are, or `None` if reading them reports damage.
    fn count(&self) -> Option<u64> {
        let Self::Engine(engine) = self else {
            return if let Self::Hearth(_, count) = self { Some(*count) } else { None };
        };
        let (Some(first), Some(last)) = (engine.first_index(0), engine.last_index(0)) else { return Some(0) };
        let read = engine.fetch_entries_to::<Entries>(0, first, last + 1, None, &mut Vec::new());
        read.ok().map(|count| count as u64)
    }
}

fn segments(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|item| item.unwrap().path());
    let mut paths: Vec<_> = paths.filter(|p| p.extension().is_some_and(|e| e == "wal" || e == "raftlog")).collect();
    paths.sort();
    paths
}

/// Syncs 300 items, closes the log, harms it, and opens it again.
fn damage(root: &Path, data: &Bytes) {
    const SEGMENT_BYTES: u64 = 40_000;
    let (whole, harmed) = (root.join("whole"), root.join("harmed"));
    std::panic::set_hook(Box::new(|_| {}));
    for kind in [Kind::Hearth, Kind::EngineDefault, Kind::EngineStrict] {
        let mut log = Log::open(kind, &whole, SEGMENT_BYTES).unwrap();
        (1..=300).for_each(|index| log.write(1, index, 1, data));
        drop(log);
        for harm in ["flip in last", "flip in first", "cut last", "remove last", "remove first", "torn tail"] {
            let (mut rng, mut tally) = (StdRng::seed_from_u64(1), [0; 3]);
            for _ in 0..if harm.starts_with("remove") { 1 } else { 100 } {
                fs::create_dir_all(&harmed).unwrap();
                for item in fs::read_dir(&whole).unwrap().map(Result::unwrap) {
                    fs::copy(item.path(), harmed.join(item.file_name())).unwrap();
                }
                let paths = segments(&harmed);
                let path = if harm.ends_with("first") { &paths[0] } else { paths.last().unwrap() };
                let mut bytes = fs::read(path).unwrap();
                let at = rng.random_range(0..bytes.len());
                match &harm[..3] {
                    "fli" => bytes[at] ^= 1 << rng.random_range(0..8),
                    "cut" => bytes.truncate(at),
                    // The start of a write that was never synced. This is no damage.
                    "tor" => bytes.extend(&data[..rng.random_range(1..data.len())]),
                    _ => {}
                }
                fs::write(path, bytes).unwrap();
                if harm.starts_with("remove") {
                    fs::remove_file(path).unwrap();
                }
                let count = Log::open(kind, &harmed, SEGMENT_BYTES).and_then(|log| log.count());
                tally[count.map_or(0, |count| if count == 300 { 1 } else { 2 })] += 1;
                fs::remove_dir_all(&harmed).unwrap();
            }
            println!("{kind:?}, {harm}: {} reported, {} whole, {} lost items silently", tally[0], tally[1], tally[2]);
        }
        fs::remove_dir_all(&whole).unwrap();
    }
}

/// Writes batches of 300-byte items, each with a sync, for two seconds.
fn speed(root: &Path, data: &Bytes) {
    for (shards, count) in [(1, 1), (64, 4), (64, 64)] {
        for kind in [Kind::Hearth, Kind::EngineDefault].repeat(3) {
            let folder = root.join("speed");
            let mut log = Log::open(kind, &folder, wal::SEGMENT_BYTES).unwrap();
            let (start, mut times_us) = (Instant::now(), Vec::new());
            while start.elapsed().as_secs() < 2 {
                let before = Instant::now();
                log.write(shards, 1 + times_us.len() as u64 * count, count, data);
                times_us.push(before.elapsed().as_micros());
            }
            let batch = u64::from(shards) * count;
            let rate = (times_us.len() as u64 * batch) as f64 / start.elapsed().as_secs_f64();
            times_us.sort();
            let (p50, p99) = (times_us[times_us.len() / 2], times_us[times_us.len() * 99 / 100]);
            println!("{kind:?}, batches of {batch}: {rate:.0} items/s, p50 {p50} µs, p99 {p99} µs");
            drop(log);
            fs::remove_dir_all(&folder).unwrap();
        }
    }
}

fn main() {
    let args: Vec<String> = std::env::args().collect();
    let data: Bytes = StdRng::seed_from_u64(1).random_iter::<u8>().take(300).collect();
    match args[1].as_str() {
        "damage" => damage(Path::new(&args[2]), &data),
        _ => speed(Path::new(&args[2]), &data),
    }
}
