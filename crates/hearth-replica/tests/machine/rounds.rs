//! Many shards' checkpoints and snapshots, stored together. Every shard is given the same commands.

use std::collections::BTreeMap;
use std::sync::Arc;

use hearth_replica::ShardId;
use hearth_replica::consensus::{Report, Task};
use hearth_replica::machine::{Budget, Error, Listener, Machine};
use hearth_store::disk::{Disk, MemoryDisk};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::model::Model;
use crate::node::{Node, SHARD, TIGHT, agreed};

/// What consensus has been told.
#[derive(Default)]
struct Told {
    stored: Mutex<BTreeMap<ShardId, u64>>,
    wanted: Mutex<BTreeMap<ShardId, u64>>,
}

impl Listener for Told {
    fn report(&self, shard: ShardId, report: Report) {
        match report {
            Report::Flushed(index) => drop(self.stored.lock().insert(shard, index)),
            Report::Imported { next } => drop(self.wanted.lock().insert(shard, next.unwrap())),
            Report::Damaged | Report::Flawed(_) => panic!("shard {shard}: {report:?}"),
            _ => {}
        }
    }
}

struct Host {
    machine: Machine,
    disk: MemoryDisk,
    told: Arc<Told>,
    /// How many commands each shard has had.
    applied: BTreeMap<ShardId, usize>,
}

impl Host {
    fn open(disk: MemoryDisk, shards: u16) -> Result<Self, Error> {
        let (told, chunk_bytes) = (Arc::<Told>::default(), 1 << 20);
        let budget = Budget {
            chunk_bytes,
            ..TIGHT
        };
        let machine = Machine::open(Arc::new(disk.clone()), budget, told.clone())?;
        let (flushed, mut applied) = (machine.flushed(), BTreeMap::new());
        for id in (SHARD.0..SHARD.0 + shards).map(ShardId) {
            let index = flushed.get(&id).copied().unwrap_or(0);
            machine.run(id, agreed(index))?;
            applied.insert(id, index as usize / 2);
        }
        Ok(Self {
            machine,
            disk,
            told,
            applied,
        })
    }

    fn new(shards: u16) -> Self {
        Self::open(MemoryDisk::default(), shards).unwrap()
    }

    /// Brings each shard up to `count` commands, with a checkpoint after each.
    fn apply(&mut self, model: &Model, count: usize) -> Result<(), Error> {
        for (&id, applied) in &mut self.applied {
            for (command, _) in model.commands.iter().take(count).skip(*applied) {
                let (index, command) = (2 * *applied as u64 + 1, command.clone());
                self.machine.run(id, Task::Apply { index, command })?;
                self.machine.run(id, agreed(index))?;
                let (index, term) = (index + 1, 0);
                self.machine.run(id, Task::Checkpoint { index, term })?;
                *applied += 1;
            }
        }
        Ok(())
    }

    fn work(&self) -> Result<(), Error> {
        while self.machine.work()? {}
        Ok(())
    }

    /// Stands idle for long enough to do without its redo file.
    fn idle(&self) -> Result<(), Error> {
        (0..12).try_for_each(|_| self.machine.upkeep())?;
        self.work()
    }

    /// Has every shard take the snapshot of `from`, chunk by chunk and side by side.
    fn copy(&mut self, from: &Node) -> Result<(), Error> {
        let (mut export, mut number) = (from.machine.snapshot(SHARD).unwrap(), 0);
        loop {
            let (index, (chunk, last)) = (export.index(), export.chunk(number, 1 << 20)?);
            for &id in self.applied.keys() {
                let task = Task::Import {
                    index,
                    chunk: chunk.clone(),
                    number,
                    last,
                    is_doubted: false,
                };
                self.machine.run(id, task)?;
            }
            self.machine.serve()?;
            number = self.told.wanted.lock()[&SHARD];
            if last {
                for (id, applied) in &mut self.applied {
                    *applied = from.applied;
                    self.told.stored.lock().insert(*id, index);
                }
                return Ok(());
            }
        }
    }

    fn syncs_of(&mut self, work: impl FnOnce(&mut Self) -> Result<(), Error>) -> u64 {
        let before = self.disk.syncs();
        work(self).unwrap();
        self.disk.syncs() - before
    }

    /// Cuts the power, and again after `steps` of the next start. All that was said to be stored must be.
    fn crash(self, seed: u64, steps: u64) -> Self {
        let (disk, rng) = (self.disk, &mut SmallRng::seed_from_u64(seed));
        drop(self.machine);
        disk.lose_power(rng);
        disk.fail_after(Some(steps));
        drop(Self::open(disk.clone(), 0));
        disk.fail_after(None);
        disk.lose_power(rng);
        let host = Self::open(disk, self.applied.len() as u16).unwrap();
        let flushed = host.machine.flushed();
        for (id, index) in &*self.told.stored.lock() {
            assert!(flushed.get(id) >= Some(index), "shard {id}, seed {seed}");
        }
        host
    }

    /// Goes on to the end of `model`, checks every stored byte, and compares each shard with `alone`.
    fn check(&mut self, model: &Model, alone: &Node) {
        self.apply(model, usize::MAX).unwrap();
        self.work().unwrap();
        self.idle().unwrap();
        let (digests, expected) = (self.machine.digests(), alone.machine.digests());
        for id in self.applied.keys() {
            assert_eq!(digests[id].last(), expected[&SHARD].last());
        }
        model.check_checkpoints(&self.machine);
        let is_in_use = |it: &String| it.ends_with(".layer") || it.ends_with(".blocks");
        // A log that has no layer yet cannot be told from one that has lost them, and is set aside.
        let is_kept =
            |it: &String| is_in_use(it) || it.ends_with(".part") || it.ends_with(".damaged");
        assert!(
            self.disk.paths().iter().all(is_kept),
            "{:?}",
            self.disk.paths()
        );
    }
}

fn history(commands: usize) -> Model {
    let mut model = Model::of_size(1, 2, 6);
    model.grow(commands - model.commands.len());
    model
}

/// A node that has stored a checkpoint after each of the first `count` commands, one by one.
fn alone(model: &Model, count: usize) -> Node {
    let mut node = Node::new(TIGHT);
    for (command, _) in model.commands.iter().take(count) {
        node.apply(2 * node.applied as u64 + 1, command.clone());
        node.applied += 1;
        node.flush().unwrap();
    }
    node
}

#[test]
fn a_round_has_the_same_few_syncs_for_any_number_of_shards_and_checkpoints() {
    let model = history(8);
    for shards in [4, 40] {
        let mut host = Host::new(shards);
        let mut round = |count| {
            host.apply(&model, count).unwrap();
            let syncs = host.syncs_of(|it| it.machine.store().map(drop));
            let stored = host.told.stored.lock();
            assert!(
                stored
                    .values()
                    .copied()
                    .eq(vec![2 * count as u64; shards.into()])
            );
            syncs
        };
        assert_eq!([1, 2, 3, 8].map(&mut round), [3, 2, 2, 2]);
    }
}

#[test]
fn checkpoints_that_wait_together_become_one_layer_with_the_digests_and_log_of_each_alone() {
    let mut model = history(8);
    let (mut host, alone) = (Host::new(1), alone(&model, 8));
    host.apply(&model, 8).unwrap();
    host.machine.store().unwrap();
    assert_eq!(host.disk.paths(), ["5-1-0-16.layer", "5-1.blocks"]);
    assert_eq!(host.machine.digests(), alone.machine.digests());
    let [log, expected] = [&host.disk, &*alone.disk].map(|disk| {
        let file = disk.open("5-1.blocks").unwrap();
        let mut bytes = vec![0; file.size_bytes().unwrap() as usize];
        file.read_at(0, &mut bytes).unwrap();
        bytes
    });
    assert_eq!(log, expected);
    model.check(&host.machine);
    model.check_checkpoints(&host.machine);
}

#[test]
fn snapshots_that_arrive_together_share_their_syncs() {
    let model = history(3);
    let from = alone(&model, 3);
    for shards in [4, 40] {
        let mut host = Host::new(shards);
        assert_eq!(host.syncs_of(|it| it.copy(&from)), 4);
        host.crash(1, 0).check(&model, &from);
    }
}

#[test]
fn a_rewind_parks_only_its_own_shard_and_waits_for_no_checkpoint() {
    let (model, mut host) = (history(3), Host::new(4));
    host.apply(&model, 1).unwrap();
    host.work().unwrap();
    host.apply(&model, 2).unwrap();
    let syncs = host.syncs_of(|host| {
        host.machine.run(SHARD, Task::Rewind)?;
        host.applied.remove(&SHARD);
        host.apply(&model, 3)?;
        assert!(host.machine.is_parked(SHARD));
        host.machine.serve().map(drop)
    });
    assert!(syncs == 0 && !host.machine.is_parked(SHARD));
    assert!(host.machine.flushed().into_values().eq([2; 4]));
    host.applied.insert(SHARD, 1);
    host.check(&model, &alone(&model, 3));
}

/// Rounds of one checkpoint and of several, merges, settling, and snapshots in the place of older copies.
fn busy_life(host: &mut Host, model: &Model, ahead: &Node) -> Result<(), Error> {
    for count in [1, 3, 4, 5, 6] {
        host.apply(model, count)?;
        host.work()?;
        if count == 4 {
            host.idle()?;
        }
    }
    host.copy(ahead)?;
    host.apply(model, 8)?;
    host.work()
}

#[test]
fn a_power_cut_between_any_two_writes_loses_nothing_that_was_said_to_be_stored() {
    let model = history(9);
    let (ahead, last) = (alone(&model, 7), alone(&model, 9));
    for steps in 0.. {
        let mut host = Host::new(3);
        host.disk.fail_after(Some(steps));
        let has_ended = busy_life(&mut host, &model, &ahead).is_ok();
        let image = |seed| {
            let disk = host.disk.image();
            disk.fail_after(None);
            let (told, applied) = (host.told.clone(), host.applied.clone());
            let unused = Host::new(0);
            let cut = Host {
                disk,
                told,
                applied,
                ..unused
            };
            cut.crash(seed, seed % 40).check(&model, &last);
        };
        (3 * steps..3 * steps + 3).for_each(image);
        if has_ended {
            assert!(steps > 150);
            break;
        }
    }
}

#[test]
fn a_disk_that_fills_at_any_write_of_a_round_loses_nothing() {
    let model = history(5);
    let last = alone(&model, 5);
    for writes in 0..14 {
        let mut host = Host::new(3);
        host.apply(&model, 1).unwrap();
        host.work().unwrap();
        host.disk.fill_after(Some(writes));
        host.apply(&model, 3).unwrap();
        host.work().unwrap();
        host.disk.fill_after(None);
        host.apply(&model, 4).unwrap();
        host.machine.upkeep().unwrap();
        host.work().unwrap();
        assert!(host.machine.flushed().into_values().eq([8; 3]));
        host.crash(writes, 0).check(&model, &last);
    }
}

#[test]
fn a_node_that_starts_on_a_full_disk_after_a_power_cut_has_all_that_was_stored() {
    let model = history(3);
    let last = alone(&model, 3);
    for seed in 0..20 {
        let mut host = Host::new(3);
        host.apply(&model, 2).unwrap();
        host.work().unwrap();
        host.disk.set_capacity_bytes(0);
        // Nothing can be written by either start.
        for _ in 0..2 {
            host = host.crash(seed, u64::MAX);
            host.idle().unwrap();
            assert!(host.machine.flushed().into_values().eq([4; 3]));
        }
        host.apply(&model, 3).unwrap();
        host.work().unwrap();
        host.disk.set_capacity_bytes(1 << 30);
        host.idle().unwrap();
        assert!(host.machine.flushed().into_values().eq([6; 3]));
        host.crash(seed, 0).check(&model, &last);
    }
}

#[test]
fn a_bad_sector_under_a_redo_file_harms_only_its_own_copy() {
    let (model, mut host) = (history(2), Host::new(3));
    host.apply(&model, 2).unwrap();
    host.work().unwrap();
    drop(host.machine);
    host.disk.ruin_sector("7-3.blocks", 20);
    let host = Host::open(host.disk, 3).unwrap();
    assert!(host.machine.flushed().into_values().eq([4; 3]));
    model.check_checkpoints(&host.machine);
}

#[test]
fn a_redo_file_that_is_deleted_while_in_use_is_not_needed_after_the_next_upkeep() {
    let (model, mut host) = (history(2), Host::new(3));
    host.apply(&model, 2).unwrap();
    host.work().unwrap();
    host.disk.remove("1.redo").unwrap();
    host.disk.sync().unwrap();
    host.machine.upkeep().unwrap();
    host.crash(1, 0).check(&model, &alone(&model, 2));
}
