//! Three ways of keeping a backup of one shard, on storage in memory: a whole snapshot at each
//! checkpoint, a mirror of the shard's files, and a second machine that applies the commands.
//!
//! Copy it to crates/hearth-replica/examples/, and run it with the edits in each run.

#[path = "../tests/machine/traffic.rs"]
#[allow(dead_code)]
mod traffic;

use std::sync::Arc;
use std::time::{Duration, Instant};

use hearth_core::Blob;
use hearth_replica::ShardId;
use hearth_replica::consensus::{Report, Task};
use hearth_replica::machine::{Budget, Command, Listener, Machine};
use hearth_store::disk::MemoryDisk;
use hearth_store::state::{Mirror, Mirrored};

const SHARD: ShardId = ShardId(0);
/// 2,000 edits a second, for ten minutes.
const CHECKPOINTS: u64 = 150;
const CHECKPOINT_EDITS: usize = 8000;

struct Deaf;

impl Listener for Deaf {
    fn report(&self, _: ShardId, _: Report) {}
}

#[derive(Default, Debug)]
struct Cost {
    sent_bytes: u64,
    most_bytes: u64,
    on_node: Duration,
    on_backup: Duration,
}

impl Cost {
    fn sent(&mut self, bytes: u64) {
        self.sent_bytes += bytes;
        self.most_bytes = self.most_bytes.max(bytes);
    }
}

fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let (since, done) = (Instant::now(), work());
    *total += since.elapsed();
    done
}

fn copy(from: &Machine, to: Arc<MemoryDisk>, last: Option<&Mirrored>, cost: &mut Cost) -> Mirrored {
    let (mut export, mut sent_bytes) = (from.snapshot(SHARD), 0);
    let list = export.chunk(0, 1 << 20).unwrap().0;
    let mut mirror = timed(&mut cost.on_backup, || Mirror::begin(to, &list, last, &[])).unwrap();
    loop {
        let chunk = timed(&mut cost.on_node, || export.chunk(mirror.position(), 1 << 20));
        let chunk = chunk.unwrap().0;
        sent_bytes += chunk.len() as u64;
        if let Some(copy) = timed(&mut cost.on_backup, || mirror.take(&chunk)).unwrap() {
            cost.sent(sent_bytes);
            return copy;
        }
    }
}

fn main() {
    let run_edits: usize = std::env::args().nth(1).unwrap().parse().unwrap();
    let open = || Machine::open(Arc::<MemoryDisk>::default(), Budget::default(), Arc::new(Deaf));
    let (node, second) = (open().unwrap(), open().unwrap());
    let (mut traffic, mut runs) = traffic::Traffic::new(1, 50, 5000);
    let [mut whole, mut mirror, mut commands]: [Cost; 3] = Default::default();
    let (disk, mut last, mut own) = (Arc::<MemoryDisk>::default(), None, Duration::ZERO);
    for round in 1..=CHECKPOINTS {
        let bytes = runs.iter().map(|(_, run): &(usize, Blob)| &run[..]);
        let command = Command::encode(1_800_000_000_000, 0, true, bytes);
        commands.sent(command.len() as u64);
        for (machine, time) in [(&node, &mut own), (&second, &mut commands.on_backup)] {
            timed(time, || {
                let (index, command, token) = (2 * round - 1, command.clone(), None);
                machine.run(SHARD, Task::Apply { index, command, token }).unwrap();
                machine.run(SHARD, Task::Checkpoint { index: 2 * round }).unwrap();
                while machine.work().unwrap() {}
            });
        }
        copy(&node, Arc::default(), None, &mut whole);
        last = Some(copy(&node, disk.clone(), last.as_ref(), &mut mirror));
        runs = (0..CHECKPOINT_EDITS / run_edits).map(|_| traffic.run(run_edits)).collect();
    }
    println!("the shard: {} bytes, made in {own:?}", last.unwrap().size_bytes());
    println!("whole: {whole:?}\nmirror: {mirror:?}\ncommands: {commands:?}");
}
