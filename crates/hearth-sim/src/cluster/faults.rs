//! All that can be done to a node, its disk and its links.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;

use hearth_replica::consensus::{Consensus, Starts};
use hearth_replica::{NodeId, ShardId};
use hearth_store::disk::{Disk, File, MemoryDisk};
use rand::Rng;
use rand::seq::IndexedRandom;
use strum::VariantArray;

use super::network::Arrival;
use super::process::Process;
use super::{Cluster, Machine, Weather};

/// Harm to one file.
#[derive(Clone, Copy, Debug, VariantArray)]
pub enum Damage {
    /// One bit is flipped.
    Flip,
    /// Its end is cut off.
    Cut,
    /// It is removed.
    Remove,
    /// One bit is flipped in the last frame of the write-ahead log, where a power cut may tear.
    FlipLastFrame,
}

impl<M: Machine> Cluster<M> {
    /// Starts a node that is down, with its usual command. It stays down if its disk fails.
    pub fn start(&mut self, id: NodeId) {
        if self.is_running(id) {
            return;
        }
        let _span = self.span(id);
        self.node(id).life += 1;
        self.network.drop_cut_off(id);
        let (config, disk) = (self.settings.config.clone(), self.disk(id).clone());
        let node = self.node(id);
        let disks = (&disk, node.credentials.clone(), node.memory.clone());
        match Process::start(id, config, disks, &mut self.oracle, self.rng.random()) {
            Ok(process) => self.node(id).process = Some(process),
            Err(error) => return self.on_failure(id, &error),
        }
        for peer in self.running() {
            self.reconnect(id, peer);
        }
    }

    /// From now on, the first packet on a way that has been idle is up to this late. No healing ends that.
    pub fn set_waking_ms(&mut self, waking_ms: u64) {
        self.network.waking_ms = waking_ms;
    }

    /// Closes the link between two nodes, and opens another.
    pub fn reconnect(&mut self, a: NodeId, b: NodeId) {
        for (from, to) in [(a, b), (b, a)] {
            self.network
                .schedule(self.now_ms + 1, from, to, Arrival::LinkDown);
            self.network
                .schedule(self.now_ms + 5, from, to, Arrival::LinkUp);
        }
    }

    /// Ends a node's process at once. Its links close, and its unsynced writes survive.
    pub fn kill(&mut self, id: NodeId) {
        self.halt(id);
        for peer in self.running() {
            let at_ms = self.now_ms + self.rng.random_range(1..=5);
            if !self.network.cuts.contains(&(id, peer)) {
                self.network
                    .schedule(at_ms.min(self.now_ms + 4), id, peer, Arrival::LinkDown);
            }
        }
    }

    /// Cuts a node's power. Its links go silent, and any of its unsynced writes may be lost.
    pub fn cut_power(&mut self, id: NodeId) {
        self.halt(id);
        self.disk(id).clone().lose_power(&mut self.rng);
        self.node(id).credentials.clone().lose_power(&mut self.rng);
        self.node(id).memory = MemoryDisk::default();
    }

    fn halt(&mut self, id: NodeId) {
        let node = self.node(id);
        node.paused_until_ms = 0;
        let process = node.process.take();
        self.stopped.extend(process.map(|process| process.machine));
        self.oracle.stop(id);
    }

    /// A node stops if a write to its disk fails, or its only copy of a shard is harmed, and for no other reason.
    pub(super) fn on_failure(&mut self, id: NodeId, error: &anyhow::Error) {
        let is_alone = self.settings.replicas == 1;
        let node = self.node(id);
        assert!(
            node.is_failing || node.is_harmed && is_alone,
            "node {id} stopped on a sound disk: {error:#}"
        );
        tracing::info!("stopped: {error:#}");
        node.is_failing = false;
        node.disk.fail_after(None);
        match self.rng.random() {
            true => self.cut_power(id),
            false => self.kill(id),
        }
    }

    /// Makes a node's disk fail after this many more writes and syncs. The node then stops, and
    /// may lose power, in the middle of whatever it was doing.
    pub fn fail_disk_after(&mut self, id: NodeId, changes: u64) {
        self.node(id).is_failing = true;
        self.disk(id).fail_after(Some(changes));
    }

    /// Freezes a node. Its clock goes on.
    pub fn pause(&mut self, id: NodeId, for_ms: u64) {
        self.node(id).paused_until_ms = self.now_ms + for_ms;
    }

    /// Stalls a node's disk.
    pub fn stall_disk(&mut self, id: NodeId, for_ms: u64) {
        self.node(id).stalled_until_ms = self.now_ms + for_ms;
    }

    /// Makes each of a node's syncs take up to this long.
    pub fn set_sync_ms(&mut self, id: NodeId, sync_ms: u64) {
        self.node(id).sync_ms = sync_ms;
    }

    /// Makes each job of a node's write-ahead log take at least this long.
    pub fn set_least_job_ms(&mut self, id: NodeId, least_ms: u64) {
        self.node(id).least_job_ms = least_ms;
    }

    /// Leaves only this much space on a node's disk, or with `None` plenty.
    pub fn set_free_bytes(&mut self, id: NodeId, free_bytes: Option<u64>) {
        const PLENTY: u64 = 1 << 40;
        let disk = self.disk(id);
        disk.set_capacity_bytes(PLENTY);
        let used_bytes = PLENTY - disk.free_bytes().expect("a memory disk knows its size");
        disk.set_capacity_bytes(free_bytes.map_or(PLENTY, |free| used_bytes + free));
    }

    /// Moves a node's clock, forwards or backwards.
    pub fn jump_clock(&mut self, id: NodeId, by_ms: i64) {
        let node = self.node(id);
        node.clock_ahead_ms = node.clock_ahead_ms.saturating_add_signed(by_ms);
        if let Some(process) = &mut node.process {
            process.has_input = true;
        }
    }

    /// Stops all packets from one node to another, with no word to either.
    pub fn cut(&mut self, from: NodeId, to: NodeId) {
        self.network.cuts.insert((from, to));
    }

    /// Cuts a node off from all others, both ways.
    pub fn isolate(&mut self, id: NodeId) {
        for peer in self.ids() {
            self.cut(id, peer);
            self.cut(peer, id);
        }
    }

    /// Makes every packet from one node to another this much later.
    pub fn set_lag_ms(&mut self, from: NodeId, to: NodeId, lag_ms: u64) {
        self.network.lags_ms.insert((from, to), lag_ms);
    }

    /// Lets only so much pass from one node to another. Gives how much has since the first such call.
    pub fn narrow(&mut self, from: NodeId, to: NodeId, bytes_per_ms: u64) -> u64 {
        let way = self.network.narrows.entry((from, to)).or_default();
        way.bytes_per_ms = bytes_per_ms;
        way.carried_bytes
    }

    /// Mends every cut.
    pub fn mend_cuts(&mut self) {
        self.network.cuts.clear();
    }

    /// Sets how the network treats packets.
    pub fn set_weather(&mut self, weather: Weather) {
        self.network.weather = weather;
    }

    /// Ends every passing fault, and starts every node.
    pub fn heal(&mut self) {
        self.mend_cuts();
        self.network.lags_ms.clear();
        self.network.narrows.clear();
        self.set_weather(Weather::FAIR);
        for id in self.ids() {
            self.set_free_bytes(id, None);
            let node = self.node(id);
            (node.paused_until_ms, node.stalled_until_ms, node.sync_ms) = (0, 0, 1);
            node.least_job_ms = 1;
            node.is_failing = false;
            node.disk.fail_after(None);
            self.start(id);
        }
    }

    /// A node's disk.
    pub fn disk(&self, id: NodeId) -> &MemoryDisk {
        &self.nodes[&id].disk
    }

    /// Kills a node and gives it another disk: an empty one, a copy, or an old image.
    pub fn swap_disk(&mut self, id: NodeId, disk: MemoryDisk) {
        self.kill(id);
        disk.fail_after(None);
        let node = self.node(id);
        (node.disk, node.is_failing) = (disk, false);
    }

    /// Tells every running node that its folder was moved, as `hearth cluster moved` does.
    pub fn accept_moves(&mut self) {
        for id in self.running() {
            self.accept_move(id);
        }
    }

    /// The same for one node, if it is running.
    pub fn accept_move(&mut self, id: NodeId) {
        self.consensus(id).map(Consensus::accept_move);
    }

    /// Lets the shards that wait after a reboot go on without the nodes that are away, as `hearth cluster go-on` does.
    pub fn go_on(&mut self) {
        let running = self.running();
        let views = running.iter().filter_map(|id| self.view(*id));
        let awaited = merged(views.flat_map(Consensus::to_excuse));
        self.excuse(&awaited);
    }

    /// The same once a second, but only for the waits for nodes that were started on empty disks.
    pub(crate) fn go_on_beside_empty_disks(&mut self) {
        if self.now_ms().is_multiple_of(1_000) {
            let views = self.running().into_iter().filter_map(|id| self.view(id));
            let is_empty = |shard, id: &NodeId| {
                let status = self.view(*id).and_then(|it| it.status().remove(&shard));
                status.is_some_and(|it| it.last_index == 0)
            };
            let awaited = views.flat_map(Consensus::to_excuse);
            let awaited = awaited.filter(|(shard, ids)| ids.iter().all(|id| is_empty(*shard, id)));
            self.excuse(&merged(awaited));
        }
    }

    /// Gives that word for waits that were seen earlier.
    pub fn excuse(&mut self, awaited: &BTreeMap<ShardId, BTreeSet<NodeId>>) {
        self.excuse_for(awaited, &self.starts());
    }

    /// The starts that the running nodes know of.
    pub fn starts(&self) -> Starts {
        let views = self.running().into_iter().filter_map(|id| self.view(id));
        views.flat_map(Consensus::starts).collect()
    }

    /// Repeats a word that was given for these `starts`.
    pub fn excuse_for(&mut self, awaited: &BTreeMap<ShardId, BTreeSet<NodeId>>, starts: &Starts) {
        for id in self.running() {
            self.consensus(id).expect("it runs").excuse(awaited, starts);
        }
    }

    /// The disk with a node's trace, which may be swapped while the node is down.
    pub fn credentials(&mut self, id: NodeId) -> &mut MemoryDisk {
        &mut self.node(id).credentials
    }

    /// The same for the memory with its live trace.
    pub fn memory(&mut self, id: NodeId) -> &mut MemoryDisk {
        &mut self.node(id).memory
    }

    /// Kills a node and removes the trace from its credentials. It then shows as little as one
    /// that went back in time with the disk.
    pub fn lose_trace(&mut self, id: NodeId) {
        self.kill(id);
        self.node(id).credentials = MemoryDisk::default();
    }

    /// Deletes a file, though its node may be running.
    pub fn delete(&mut self, id: NodeId, path: &str) {
        self.node(id).is_harmed = true;
        self.disk(id).remove(path).expect("it is there");
    }

    /// Kills a node and harms one of its files whose path starts with `prefix`.
    pub fn damage(&mut self, id: NodeId, prefix: &str, damage: Damage) {
        self.swap_disk(id, self.disk(id).clone());
        self.node(id).is_harmed = true;
        let disk = self.disk(id).clone();
        let mut paths = disk.paths();
        paths.retain(|path| path.starts_with(prefix));
        if let Damage::FlipLastFrame = damage {
            paths.retain(|path| path.starts_with("wal/0"));
            paths.drain(..paths.len().saturating_sub(1));
        }
        let Some(path) = paths.choose(&mut self.rng) else {
            return;
        };
        let mut harm = || {
            let file = disk.open(path)?;
            let offset = self.rng.random_range(match damage {
                Damage::FlipLastFrame => last_frame(&*file)?,
                _ => 0..file.size_bytes()?.max(1),
            });
            tracing::info!("{damage:?} at byte {offset} of {path} on node {id}");
            match damage {
                Damage::Flip | Damage::FlipLastFrame if offset < file.size_bytes()? => {
                    let mut byte = [0];
                    file.read_at(offset, &mut byte)?;
                    file.write_at(offset, &[byte[0] ^ 1 << self.rng.random_range(0..8)])?;
                }
                Damage::Flip | Damage::FlipLastFrame | Damage::Cut => file.truncate(offset)?,
                Damage::Remove => disk.remove(path)?,
            }
            file.sync()
        };
        harm().expect("the disk is sound");
    }
}

/// Where a segment's last frame lies. Each begins with its number and the size of its body.
fn last_frame(segment: &dyn File) -> io::Result<Range<u64>> {
    const HEADER_BYTES: u64 = 20;
    let (mut last, mut next) = (0..1, None);
    let (mut start, mut number, mut size) = (0, [0; 8], [0; 4]);
    while start + HEADER_BYTES <= segment.size_bytes()? {
        segment.read_at(start, &mut number)?;
        segment.read_at(start + 8, &mut size)?;
        let number = u64::from_le_bytes(number);
        let end = start + HEADER_BYTES + u64::from(u32::from_le_bytes(size));
        if next.is_some_and(|next| next != number) || end > segment.size_bytes()? {
            break;
        }
        (last, start, next) = (start..end, end, Some(number.wrapping_add(1)));
    }
    Ok(last)
}

/// Joins what several nodes wait for in each shard, as `hearth cluster go-on` does.
fn merged(
    waits: impl Iterator<Item = (ShardId, BTreeSet<NodeId>)>,
) -> BTreeMap<ShardId, BTreeSet<NodeId>> {
    let mut all = BTreeMap::<_, BTreeSet<_>>::new();
    for (shard, nodes) in waits {
        all.entry(shard).or_default().extend(nodes);
    }
    all
}
