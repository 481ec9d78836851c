//! Random faults, within what Hearth promises to survive.
//!
//! Any number of nodes may crash, freeze, be cut off or be moved at once. But only a minority may
//! lose data between two calms, and an image is restored only if it is from before a calm, so that
//! peers have heard from the node since. Any number may also be without their state's volume, or
//! have bad blocks, as long as no block is bad twice.

use std::collections::{BTreeMap, BTreeSet};

use hearth_core::GroupId;
use hearth_replica::catalog::{Change, Placement};
use hearth_replica::{NodeId, ShardId};
use hearth_store::disk::MemoryDisk;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use strum::VariantArray;

use crate::{Cluster, Damage, Machine, Weather};

const FIRST: NodeId = NodeId(1);

#[derive(Clone, Copy, Debug, VariantArray)]
enum Fault {
    Kill,
    CutPower,
    CutAllPower,
    FailDisk,
    HandOver,
    Pause,
    JumpClock,
    StallDisk,
    SlowDisk,
    FillDisk,
    Cut,
    Isolate,
    Reconnect,
    Weather,
    Move,
    MoveAll,
    Wipe,
    Unmount,
    LoseTrace,
    RollBack,
    Damage,
    LoseVolume,
    SpoilBlock,
    PlaceShard,
    AddGroup,
}

pub(crate) struct Chaos {
    rng: StdRng,
    /// This run's faults. With only some kinds in a run, those meet each other more often.
    faults: Vec<Fault>,
    /// The chance of a fault in each millisecond, and likewise of a repair.
    rate: f64,
    /// The nodes that have lost data since the last calm.
    harmed: BTreeSet<NodeId>,
    images: BTreeMap<NodeId, MemoryDisk>,
    /// The first node's disk from before the cluster grew.
    first_image: Option<MemoryDisk>,
    /// The folder that each node is running without, and whether its return hides what is there.
    volumes: BTreeMap<NodeId, (&'static str, bool)>,
    /// The shard and place of each block that has gone bad since the last calm.
    spoilt: BTreeSet<(String, u64)>,
    /// The disks that nodes are running without.
    unmounted: BTreeMap<NodeId, MemoryDisk>,
    /// The nodes that are handing over, and stop when they have.
    leaving: BTreeSet<NodeId>,
}

impl Chaos {
    pub(crate) fn new(mut rng: StdRng) -> Self {
        let count = rng.random_range(3..=Fault::VARIANTS.len());
        Self {
            faults: Fault::VARIANTS
                .choose_multiple(&mut rng, count)
                .copied()
                .collect(),
            rate: [0.001, 0.003, 0.01][rng.random_range(0..3)],
            rng,
            harmed: BTreeSet::new(),
            images: BTreeMap::new(),
            first_image: None,
            volumes: BTreeMap::new(),
            spoilt: BTreeSet::new(),
            unmounted: BTreeMap::new(),
            leaving: BTreeSet::new(),
        }
    }

    /// Has the first node go back to `image` now and then. It keeps its trace, since nothing else
    /// could tell it that it is not alone.
    pub(crate) fn with_first_image(mut self, image: MemoryDisk) -> Self {
        self.first_image = Some(image);
        self.faults.extend([Fault::RollBack; 2]);
        self
    }

    /// Ends the faults. One node is restarted, and its disk imaged in between.
    pub(crate) fn begin_calm<M: Machine>(&mut self, cluster: &mut Cluster<M>) {
        for id in std::mem::take(&mut self.leaving) {
            cluster.kill(id);
        }
        for (id, disk) in std::mem::take(&mut self.unmounted) {
            cluster.swap_disk(id, disk);
        }
        cluster.heal();
        for (id, (folder, hides)) in std::mem::take(&mut self.volumes) {
            cluster.mount(id, folder, hides);
        }
        let mut moved = cluster.ids();
        moved.retain(|id| !self.harmed.contains(id));
        if !std::mem::take(&mut self.spoilt).is_empty() {
            self.harmed.extend(cluster.ids());
        }
        // Damage that lay hidden through a calm could meet the next, and make a majority.
        for id in &self.harmed {
            let scrubbed = cluster.machine(*id).map(M::scrub);
            scrubbed
                .expect("it was started")
                .expect("its disk is sound");
        }
        let id = self.pick(cluster);
        if !self.harmed.contains(&id) {
            cluster.kill(id);
            self.images.insert(id, cluster.disk(id).image());
            cluster.start(id);
        }
        // The operator vouches for the folders that were moved, and for none that went back.
        moved.into_iter().for_each(|id| cluster.accept_move(id));
        self.harmed.clear();
    }

    pub(crate) fn step<M: Machine>(&mut self, cluster: &mut Cluster<M>) {
        let has_left = |id: &NodeId| cluster.view(*id).is_none_or(|view| view.has_handed_over());
        for id in self.leaving.extract_if(.., has_left).collect::<Vec<_>>() {
            cluster.kill(id);
        }
        if self.rng.random_bool(self.rate) {
            let fault = *self.faults.choose(&mut self.rng).expect("there are faults");
            let id = self.pick(cluster);
            tracing::info!(ms = cluster.now_ms(), "{fault:?} on node {id}");
            self.inject(cluster, fault, id);
        }
        if self.rng.random_bool(self.rate * 2.0) {
            let id = self.pick(cluster);
            match self.rng.random_range(0..8) {
                0 => cluster.mend_cuts(),
                1 => cluster.set_free_bytes(id, None),
                _ => cluster.start(id),
            }
        }
    }

    fn pick<M: Machine>(&mut self, cluster: &Cluster<M>) -> NodeId {
        *cluster
            .ids()
            .choose(&mut self.rng)
            .expect("there are nodes")
    }

    fn inject<M: Machine>(&mut self, cluster: &mut Cluster<M>, fault: Fault, id: NodeId) {
        let (other, rng) = (self.pick(cluster), &mut self.rng);
        match fault {
            Fault::Kill => cluster.kill(id),
            Fault::CutPower => cluster.cut_power(id),
            Fault::CutAllPower => cluster
                .ids()
                .into_iter()
                .for_each(|id| cluster.cut_power(id)),
            Fault::FailDisk => cluster.fail_disk_after(id, rng.random_range(0..40)),
            Fault::HandOver => {
                if let Some(consensus) = cluster.consensus(id) {
                    consensus.hand_over();
                    self.leaving.insert(id);
                }
            }
            Fault::Pause => cluster.pause(id, rng.random_range(0..3_000)),
            Fault::JumpClock => cluster.jump_clock(id, rng.random_range(-100_000..100_000)),
            Fault::StallDisk => cluster.stall_disk(id, rng.random_range(0..3_000)),
            Fault::SlowDisk => cluster.set_sync_ms(id, rng.random_range(1..200)),
            Fault::FillDisk => cluster.set_free_bytes(
                id,
                Some(rng.random_range(0..3) * rng.random_range(0..32_768)),
            ),
            Fault::Cut => cluster.cut(id, other),
            Fault::Isolate => cluster.isolate(id),
            Fault::Reconnect if cluster.view(id).and(cluster.view(other)).is_some() => {
                cluster.reconnect(id, other)
            }
            Fault::Reconnect => {}
            Fault::Weather => cluster.set_weather(Weather {
                loss: rng.random_range(0.0..0.2),
                repeats: rng.random_range(0.0..0.2),
                stragglers: rng.random_range(0.0..0.05),
                delay_ms: rng.random_range(1..60),
            }),
            Fault::Move => cluster.swap_disk(id, cluster.disk(id).copy()),
            Fault::MoveAll => {
                for id in cluster.ids() {
                    cluster.swap_disk(id, cluster.disk(id).copy());
                }
            }
            Fault::Wipe | Fault::Unmount | Fault::RollBack | Fault::Damage => {
                self.harm(cluster, fault, id)
            }
            Fault::LoseTrace if id == FIRST && self.first_image.is_some() => {}
            Fault::LoseTrace => cluster.lose_trace(id),
            Fault::LoseVolume => self.lose_volume(cluster, id),
            Fault::SpoilBlock if self.harmed.is_empty() && cluster.settings().replicas > 1 => {
                cluster.spoil_block(id, |shard, at| self.spoilt.insert((shard.into(), at)))
            }
            Fault::SpoilBlock => {}
            Fault::PlaceShard => self.place_shard(cluster, id),
            Fault::AddGroup => {
                if let Some(consensus) = cluster.consensus(id) {
                    consensus.change_catalog(Change::AddGroup(GroupId(rng.random())));
                }
            }
        }
    }

    fn may_harm<M: Machine>(&self, cluster: &Cluster<M>, id: NodeId) -> bool {
        let others = self.harmed.iter().filter(|other| **other != id).count();
        others < cluster.settings().replicas / 2 && self.spoilt.is_empty()
    }

    /// Takes one of a node's two volumes away, or brings it back.
    fn lose_volume<M: Machine>(&mut self, cluster: &mut Cluster<M>, id: NodeId) {
        if let Some((folder, hides)) = self.volumes.remove(&id) {
            return cluster.mount(id, folder, hides);
        }
        if self.unmounted.contains_key(&id) {
            return;
        }
        // To hide what the node has written meanwhile is a loss.
        let hides = self.may_harm(cluster, id) && self.rng.random();
        if hides {
            self.harmed.insert(id);
        } else if !M::MIXES_VOLUMES || cluster.settings().replicas == 1 {
            return;
        }
        let folder = ["state", "wal"][usize::from(hides && self.rng.random())];
        self.volumes.insert(id, (folder, hides));
        cluster.unmount(id, folder);
    }

    fn harm<M: Machine>(&mut self, cluster: &mut Cluster<M>, fault: Fault, id: NodeId) {
        if !self.may_harm(cluster, id) {
            return;
        }
        self.harmed.insert(id);
        let first_image = (self.first_image.as_ref()).filter(|_| id == FIRST && self.rng.random());
        match (fault, first_image.or(self.images.get(&id))) {
            (Fault::RollBack, Some(image)) if self.rng.random() => {
                cluster.swap_disk(id, image.image())
            }
            (Fault::RollBack, Some(image)) => cluster.swap_disk(id, image.copy()),
            (Fault::Unmount, _) if self.volumes.contains_key(&id) => {}
            (Fault::Unmount, _) => match self.unmounted.remove(&id) {
                Some(disk) => cluster.swap_disk(id, disk),
                None => {
                    self.unmounted.insert(id, cluster.disk(id).clone());
                    cluster.swap_disk(id, MemoryDisk::default());
                }
            },
            (Fault::Damage, _) => {
                if self.rng.random() {
                    cluster.cut_power(id);
                }
                let damage = Damage::VARIANTS.choose(&mut self.rng);
                cluster.damage(id, "", *damage.expect("there are kinds"));
            }
            _ => cluster.swap_disk(id, MemoryDisk::default()),
        }
    }

    fn place_shard<M: Machine>(&mut self, cluster: &mut Cluster<M>, id: NodeId) {
        let shards: Vec<ShardId> = cluster.shards().chain([ShardId::CATALOG]).collect();
        let shard = *shards.choose(&mut self.rng).expect("there are shards");
        let mut nodes = cluster.ids();
        nodes.shuffle(&mut self.rng);
        nodes.truncate(cluster.settings().replicas);
        if let Some(consensus) = cluster.consensus(id)
            && let Some(old) = consensus.catalog().placements().get(&shard)
        {
            let version = old.version + 1;
            consensus.change_catalog(Change::Place(shard, Placement { version, nodes }));
        }
    }
}
