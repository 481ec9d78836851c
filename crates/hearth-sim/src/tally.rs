//! The least machine and load that exercise consensus: opaque commands, and a state that is only
//! an index. The oracle does the checking, so these runs are quick and many.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind};
use std::sync::Arc;

use bytes::Bytes;
use hearth_core::Hash;
use hearth_replica::ShardId;
use hearth_replica::consensus::{Mark, Report, Task};
use hearth_store::disk::Disk;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::{Cluster, Machine, Workload};

/// The chunks in a snapshot.
const CHUNKS: u64 = 4;

/// A checkpoint's index and term.
type Place = (u64, u64);

/// A machine that keeps the place of each shard's last checkpoint in a file.
pub struct Tally {
    /// Set it to stop all background work, as a full or hung disk of the state's own would.
    pub is_hung: bool,
    /// Set it to leave commands unreported, as a machine does that has too much to store.
    pub is_short_of_memory: bool,
    /// What it says that erasing a state would gain, since its own files are too small to matter.
    pub gain_bytes: u64,
    disk: Arc<dyn Disk>,
    flushed: BTreeMap<ShardId, Place>,
    /// The place to store for a shard, and what to report then.
    stores: VecDeque<(ShardId, Place, Report)>,
    /// The place and next chunk of each snapshot being read.
    exports: BTreeMap<u64, (Place, u64)>,
    /// The chunks that wait for the disk.
    reads: Vec<(ShardId, Report)>,
    /// The index and next chunk of each snapshot being written.
    imports: BTreeMap<ShardId, (u64, u64)>,
    reports: Vec<(ShardId, Report)>,
}

impl Tally {
    fn store(&self, shard: ShardId, place: Place) -> io::Result<()> {
        let file = self.disk.create("draft")?;
        file.write_at(0, words_of(place).map(u64::to_le_bytes).as_flattened())?;
        file.sync()?;
        self.disk.rename("draft", &shard.0.to_string())?;
        self.disk.sync()
    }
}

/// The index has a checksum in its upper half.
fn words_of((index, term): Place) -> [u64; 2] {
    let check = Hash::of(&[&index.to_le_bytes(), &term.to_le_bytes()]).0;
    let check = u32::from_le_bytes(std::array::from_fn(|at| check[at]));
    [u64::from(check) << 32 | index, term]
}

fn chunk_of((index, term): Place, number: u64) -> Bytes {
    format!("chunk {number} of the state at {index} in term {term}").into()
}

fn term_of(chunk: &[u8]) -> Option<u64> {
    str::from_utf8(chunk).ok()?.rsplit(' ').next()?.parse().ok()
}

impl Machine for Tally {
    const MIXES_VOLUMES: bool = true;

    fn open(disk: Arc<dyn Disk>, _: u64) -> anyhow::Result<(Self, BTreeMap<ShardId, u64>)> {
        disk.sync()?;
        let mut flushed = BTreeMap::new();
        for name in disk.list()? {
            let mut words = [[0; 8]; 2];
            let is_whole = disk
                .open(&name)?
                .read_at(0, words.as_flattened_mut())
                .is_ok();
            let words = words.map(u64::from_le_bytes);
            let place = (u64::from(words[0] as u32), words[1]);
            if let Ok(shard) = name.parse()
                && is_whole
                && words == words_of(place)
            {
                flushed.insert(ShardId(shard), place);
            }
        }
        let indexes = flushed.iter().map(|(shard, at)| (*shard, at.0)).collect();
        let tally = Self {
            is_hung: false,
            is_short_of_memory: false,
            gain_bytes: 1 << 20,
            disk,
            flushed,
            stores: VecDeque::new(),
            exports: BTreeMap::new(),
            reads: Vec::new(),
            imports: BTreeMap::new(),
            reports: Vec::new(),
        };
        Ok((tally, indexes))
    }

    fn terms(&self) -> BTreeMap<ShardId, u64> {
        (self.flushed.iter().map(|(shard, at)| (*shard, at.1))).collect()
    }

    fn run(&mut self, shard: ShardId, task: Task) -> anyhow::Result<()> {
        if let Task::Apply { index, .. }
        | Task::ApplyEarly { index, .. }
        | Task::Checkpoint { index, .. }
        | Task::Sum { index } = task
        {
            let mark = Mark {
                index,
                hash: Hash([0; 32]),
                is_partial: false,
                detours: 0,
            };
            self.reports.push((shard, Report::Reached(mark)));
        }
        match task {
            Task::Show {
                index,
                is_agreed: true,
                ..
            } => self.reports.push((shard, Report::Shown(index))),
            Task::Rewind => {
                let stored = self.stores.iter().rfind(|it| it.0 == shard).map(|it| it.1);
                let place = stored.unwrap_or_else(|| self.flushed[&shard]);
                (self.stores).push_back((shard, place, Report::Reopened(Some(place.0))))
            }
            Task::Apply { index, .. } | Task::ApplyEarly { index, .. } => {
                self.reports.push((shard, Report::Applied(index)))
            }
            Task::Checkpoint { index, term } => {
                self.stores
                    .push_back((shard, (index, term), Report::Flushed(index)))
            }
            Task::Discard | Task::MakeRoom | Task::SetAside { .. } => {
                self.stores.push_back((shard, (0, 0), Report::Discarded))
            }
            Task::Weigh => self.reports.push((shard, Report::Weighed(self.gain_bytes))),
            Task::Read(_)
            | Task::Reopen
            | Task::Commit { .. }
            | Task::Show { .. }
            | Task::Sum { .. } => {}
            Task::EndExport { export } => drop(self.exports.remove(&export)),
            Task::Export { export, .. } => {
                let flushed = self.flushed.get(&shard).copied().unwrap_or_default();
                let (place, number) = self.exports.entry(export).or_insert((flushed, 0));
                let chunk = chunk_of(*place, *number);
                *number += 1;
                let (index, last) = (place.0, *number == CHUNKS);
                self.reads.push((
                    shard,
                    Report::Exported {
                        export,
                        index,
                        chunk,
                        last,
                    },
                ));
            }
            Task::Import {
                index,
                chunk,
                number,
                last,
                ..
            } => {
                if number == 0 {
                    self.imports.insert(shard, (index, 0));
                }
                let (begun, number) = self.imports.get_mut(&shard).expect("a snapshot was begun");
                let place = (index, term_of(&chunk).expect("it is a chunk"));
                assert_eq!(
                    (index, chunk),
                    (*begun, chunk_of(place, *number)),
                    "a chunk is misplaced"
                );
                *number += 1;
                assert_eq!(last, *number == CHUNKS, "a snapshot is cut short");
                let report = Report::Imported {
                    next: Some(*number),
                };
                match last {
                    true => self.stores.push_back((shard, place, report)),
                    false => self.reports.push((shard, report)),
                }
            }
        }
        Ok(())
    }

    fn work(&mut self) -> anyhow::Result<()> {
        if self.is_hung {
            return Ok(());
        }
        self.reports.append(&mut self.reads);
        let Some(&(shard, place, _)) = self.stores.front() else {
            return Ok(());
        };
        match self.store(shard, place) {
            Err(error) if error.kind() == ErrorKind::StorageFull => return Ok(()),
            stored => stored?,
        }
        self.flushed.insert(shard, place);
        self.reports.extend(
            self.stores
                .pop_front()
                .map(|(shard, _, report)| (shard, report)),
        );
        Ok(())
    }

    fn take_reports(&mut self) -> Vec<(ShardId, Report)> {
        let is_held = |it: &(_, _)| self.is_short_of_memory && matches!(it.1, Report::Applied(_));
        Vec::from_iter(self.reports.extract_if(.., |it| !is_held(it)))
    }
}

/// Random commands and confirmed reads, through random nodes.
pub struct Commands {
    rng: StdRng,
    /// The chance of a command in each millisecond.
    rate: f64,
}

impl Workload for Commands {
    type Machine = Tally;

    fn new(_: &mut Cluster<Tally>, mut rng: StdRng) -> Self {
        let rate = [0.01, 0.1, 0.3][rng.random_range(0..3)];
        Self { rng, rate }
    }

    fn step(&mut self, cluster: &mut Cluster<Tally>, is_busy: bool) {
        let rng = &mut self.rng;
        if !is_busy || !rng.random_bool(self.rate) {
            return;
        }
        let id = *cluster.ids().choose(rng).expect("there are nodes");
        // Half of all go to the first shard, so that others are nearly idle.
        let shard = cluster
            .shards()
            .choose(rng)
            .filter(|_| rng.random())
            .unwrap_or(ShardId(0));
        if rng.random_bool(0.3) {
            cluster.read(id, shard);
        } else if let Some(leader) = cluster.view(id).and_then(|view| view.route(shard).leader) {
            let mut command = vec![0; rng.random_range(8..600)];
            rng.fill(&mut command[..8]);
            cluster.propose(leader, shard, command.into());
        }
    }

    fn is_done(&mut self, _: &mut Cluster<Tally>) -> bool {
        true
    }
}
