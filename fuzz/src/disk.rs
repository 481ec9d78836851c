//! What a node reads back from its disk, or is sent as a snapshot. An input is damage to a sound copy.

use std::sync::{Arc, LazyLock, Mutex};

use hearth_core::PageKey;
use hearth_core::wire::call::GetPages;
use hearth_replica::consensus::{Consensus, Report, Task};
use hearth_replica::machine::{Budget, Command, Listener, Machine};
use hearth_replica::{NodeId, ShardId};
use hearth_store::bodies::{BodyCache, Label};
use hearth_store::disk::{Disk, MemoryDisk};

use crate::sample::SAMPLE;
use crate::{Target, damage, packets};

const SHARD: ShardId = ShardId(0);

/// An image of `disk`, with one of its files damaged. The first byte of `input` says which.
fn damaged(disk: &MemoryDisk, input: &[u8]) -> Arc<MemoryDisk> {
    let (disk, paths) = (disk.image(), disk.paths());
    if let Some((&which, input)) = input.split_first() {
        let file = disk.open(&paths[usize::from(which) % paths.len()]).unwrap();
        let mut bytes = vec![0; file.size_bytes().unwrap() as usize];
        file.read_at(0, &mut bytes).unwrap();
        damage(&mut bytes, input);
        file.write_at(0, &bytes).unwrap();
    }
    Arc::new(disk)
}

pub const WAL: Target = Target {
    run: |input| {
        static SOUND: LazyLock<MemoryDisk> = LazyLock::new(|| packets::Cluster::running().disk(2));
        let disk = damaged(&SOUND, input);
        if let Ok((mut consensus, _wal)) =
            Consensus::open(NodeId(2), packets::config(), disk, &Default::default(), 1)
        {
            consensus.poll(0);
        }
    },
    seeds: || vec![vec![0; 4]],
};

pub const BODIES: Target = Target {
    run: |input| {
        let (disk, posts) = (MemoryDisk::default(), || {
            SAMPLE.ledger.entries.iter().map(|entry| entry.id)
        });
        let shelf = BodyCache::open(Arc::new(disk.clone()), u64::MAX)
            .unwrap()
            .shelf(SHARD);
        for entry in &SAMPLE.ledger.entries {
            let label = Label::new(&entry.id.founded_group(), &entry.author, entry.seq);
            shelf.store(label, &entry.id, b"body");
            shelf.note_evicted(label);
        }
        shelf.sync().unwrap();
        let shelf = BodyCache::open(damaged(&disk, input), u64::MAX)
            .unwrap()
            .shelf(SHARD);
        shelf.settle().unwrap();
        for post in posts() {
            shelf.get(&post);
            shelf.erase(&post);
        }
        shelf.settle().unwrap();
    },
    seeds: || vec![vec![0; 4]],
};

#[derive(Default)]
struct Reports(Mutex<Vec<Report>>);

impl Listener for Reports {
    fn report(&self, _: ShardId, report: Report) {
        self.0.lock().unwrap().push(report);
    }
}

fn machine(reports: Arc<Reports>) -> Machine {
    let budget = Budget {
        cache_bytes: 1 << 20,
        ..Budget::default()
    };
    Machine::open(Arc::new(MemoryDisk::default()), budget, reports).unwrap()
}

fn perform(machine: &Machine, task: Task) {
    if machine.run(SHARD, task).is_ok() {
        while machine.work().unwrap_or(false) {}
    }
}

fn apply(machine: &Machine, index: u64) {
    let command = Command::encode(1, 9, true, SAMPLE.runs.iter().map(|run| &run[..]));
    perform(machine, Task::Apply { index, command });
    perform(
        machine,
        Task::Show {
            index,
            token: None,
            is_agreed: true,
        },
    );
    perform(
        machine,
        Task::Checkpoint {
            index: index + 1,
            term: 1,
        },
    );
}

/// A snapshot holds every kind of row and block, so this covers the state's files too.
pub const SNAPSHOTS: Target = Target {
    run: |input| {
        static CHUNKS: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| {
            let reports = Arc::new(Reports::default());
            let [sender, receiver] = [(); 2].map(|()| machine(reports.clone()));
            let (mut chunks, mut number) = (Vec::new(), 0);
            apply(&sender, 1);
            loop {
                perform(&sender, Task::Export { export: 1, number });
                let Some(Report::Exported { chunk, last, .. }) = reports.0.lock().unwrap().pop()
                else {
                    panic!("it exports")
                };
                chunks.push(chunk.to_vec());
                perform(
                    &receiver,
                    Task::Import {
                        index: 2,
                        chunk,
                        number,
                        last,
                        is_doubted: false,
                    },
                );
                match reports.0.lock().unwrap().pop() {
                    _ if last => return chunks,
                    Some(Report::Imported { next: Some(next) }) => number = next,
                    _ => panic!("it imports"),
                }
            }
        });
        let Some((&which, input)) = input.split_first() else {
            return;
        };
        let (machine, mut chunks) = (machine(Arc::default()), CHUNKS.clone());
        damage(&mut chunks[usize::from(which) % CHUNKS.len()], input);
        for (place, chunk) in chunks.into_iter().enumerate() {
            perform(
                &machine,
                Task::Import {
                    index: 2,
                    chunk: chunk.into(),
                    number: place as u64,
                    last: place + 1 == CHUNKS.len(),
                    is_doubted: false,
                },
            );
        }
        let Ok(group) = machine.group(SHARD, SAMPLE.group) else {
            return;
        };
        let ids: Vec<_> = SAMPLE.ledger.entries.iter().map(|entry| entry.id).collect();
        let keys: Vec<PageKey> = SAMPLE.ledger.pages.keys().copied().collect();
        group.log(0, 100).ok();
        group.evidence(0, ids.len() as u64).ok();
        group.posts(&ids).ok();
        group.pages(&keys).ok();
        group.member(&SAMPLE.owner.author).ok();
        group
            .proven(
                &GetPages {
                    group: SAMPLE.group,
                    keys,
                    newest: vec![0],
                },
                1,
            )
            .ok();
        machine.upkeep().ok();
    },
    seeds: || (0..6).map(|which| vec![which, 0, 9, 0]).collect(),
};
