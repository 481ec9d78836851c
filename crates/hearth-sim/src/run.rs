//! One seeded run: rounds of chaos, each followed by a calm in which everything must recover.

use hearth_replica::NodeId;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::chaos::Chaos;
use crate::{Cluster, Commands, Machine, Settings};

/// The nodes and replicas of the clusters that are tried. The usual two come more often.
const SHAPES: [(u16, usize); 10] = [
    (3, 3),
    (3, 3),
    (3, 3),
    (3, 3),
    (5, 5),
    (5, 5),
    (5, 5),
    (5, 3),
    (4, 3),
    (1, 1),
];
const ROUNDS: usize = 3;
/// A calm goes on until the cluster has been ready for this long, so that peers have heard from
/// each other, and late packets have come.
const CALM_MS: u64 = 1_000;

/// The clients of a run.
pub trait Workload {
    /// What the nodes run for them.
    type Machine: Machine;
    /// Sets up on a cluster that is ready.
    fn new(cluster: &mut Cluster<Self::Machine>, rng: StdRng) -> Self;
    /// Acts for a millisecond, and panics if a promise is broken. It starts nothing new unless it
    /// `is_busy`.
    fn step(&mut self, cluster: &mut Cluster<Self::Machine>, is_busy: bool);
    /// Whether all that was started has ended as it should.
    fn is_done(&mut self, cluster: &mut Cluster<Self::Machine>) -> bool;
}

/// What happened in a run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    /// A hash of every packet and its time. It is the same whenever the run is.
    pub digest: u64,
    /// The time that passed.
    pub simulated_ms: u64,
    /// The packets that nodes sent each other.
    pub packets: u64,
    /// The jobs that their write-ahead logs did.
    pub jobs: u64,
    /// The commands that were committed.
    pub commands: u64,
    /// The snapshots that were installed.
    pub snapshots: u64,
    /// How often a machine went back, since a command that it had decided was replaced.
    pub rewinds: u64,
}

/// Runs workload `W` under the faults that `seed` draws.
///
/// # Panics
/// If a promise is broken, or the cluster does not recover once the faults end.
pub fn run<W: Workload>(seed: u64) -> Summary {
    let mut rng = StdRng::seed_from_u64(seed);
    let mut cluster = Cluster::new(draw_settings(&mut rng), rng.random());
    let workload = W::new(&mut cluster, StdRng::from_rng(&mut rng));
    let chaos = Chaos::new(StdRng::from_rng(&mut rng));
    endure(cluster, workload, chaos, rng)
}

/// The same for [`Commands`], on a cluster that has grown from one node. That node may also be put
/// back on an image from when it was alone.
///
/// # Panics
/// As [`run`] does.
pub fn run_grown(seed: u64) -> Summary {
    let mut rng = StdRng::seed_from_u64(seed);
    let settings = draw_settings(&mut rng);
    let alone = Settings {
        nodes: 1,
        replicas: 1,
        ..settings.clone()
    };
    let mut cluster = Cluster::new(alone, rng.random());
    let mut workload = Commands::new(&mut cluster, StdRng::from_rng(&mut rng));
    for _ in 0..rng.random_range(0..2_000) {
        workload.step(&mut cluster, true);
        cluster.step();
    }
    let image = cluster.disk(NodeId(1)).image();
    cluster.grow(settings);
    let chaos = Chaos::new(StdRng::from_rng(&mut rng)).with_first_image(image);
    endure(cluster, workload, chaos, rng)
}

/// The same for [`Commands`], on so many nodes that most share no shard. The first packet to an idle
/// peer may be seconds late.
///
/// # Panics
/// As [`run`] does.
pub fn run_wide(seed: u64, nodes: u16) -> Summary {
    let mut rng = StdRng::seed_from_u64(seed);
    let settings = Settings {
        replicas: 3,
        shards: nodes / 2,
        ..Settings::small(nodes)
    };
    let mut cluster = Cluster::new(settings, rng.random());
    cluster.set_waking_ms([0, 3_000][seed as usize % 2]);
    let workload = Commands::new(&mut cluster, StdRng::from_rng(&mut rng));
    let chaos = Chaos::new(StdRng::from_rng(&mut rng));
    endure(cluster, workload, chaos, rng)
}

fn draw_settings(rng: &mut StdRng) -> Settings {
    let (nodes, replicas) = SHAPES[rng.random_range(0..SHAPES.len())];
    let mut settings = Settings {
        replicas,
        shards: rng.random_range(1..=3),
        ..Settings::small(nodes)
    };
    settings.config.lagging_log_bytes >>= rng.random_range(0..3);
    settings.config.batch_bytes >>= rng.random_range(0..4);
    tracing::info!(?settings);
    settings
}

fn endure<W: Workload>(
    mut cluster: Cluster<W::Machine>,
    mut workload: W,
    mut chaos: Chaos,
    mut rng: StdRng,
) -> Summary {
    for _ in 0..ROUNDS {
        for _ in 0..rng.random_range(1_000..10_000) {
            chaos.step(&mut cluster);
            workload.step(&mut cluster, true);
            cluster.step();
        }
        tracing::info!(ms = cluster.now_ms(), "calm");
        chaos.begin_calm(&mut cluster);
        let mut ready_ms = 0;
        cluster.wait_until("the cluster recovers under load", |cluster| {
            workload.step(cluster, true);
            cluster.go_on_beside_empty_disks();
            ready_ms = if cluster.is_ready() { ready_ms + 1 } else { 0 };
            ready_ms >= CALM_MS
        });
    }
    cluster.wait_until("everything ends and all replicas agree", |cluster| {
        workload.step(cluster, false);
        workload.is_done(cluster) && cluster.has_converged()
    });
    cluster.summary()
}
