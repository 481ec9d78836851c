//! Short stories of real nodes under virtual time. The cluster's oracle checks every step of each,
//! so a story that ends converged has lost, moved and invented nothing.

mod agreement;
mod catalog;
mod clocks;
mod custody;
mod disks;
mod failover;
mod forgetting;
mod forks;
mod log_damage;
mod neighbours;
mod old_forks;
mod reboots;
mod recovery;
mod replication;
mod slow_disks;
mod storms;
mod tickets;

use hearth_replica::consensus::{Refusal, ReplicaStatus};
use hearth_replica::{NodeId, ShardId};
use hearth_sim::{Outcome, Settings, Tally, Weather};

type Cluster = hearth_sim::Cluster<Tally>;

/// A founded cluster's first node leads this shard.
const SHARD: ShardId = ShardId(0);
const A: NodeId = NodeId(1);
const B: NodeId = NodeId(2);
const C: NodeId = NodeId(3);

fn cluster(nodes: u16) -> Cluster {
    Cluster::new(Settings::small(nodes), 1)
}

/// Tells a story with three replicas and with five.
fn with_3_and_5(story: impl Fn(&mut Cluster)) {
    for nodes in [3, 5] {
        let mut cluster = cluster(nodes);
        story(&mut cluster);
        converge(&mut cluster);
    }
}

fn converge(cluster: &mut Cluster) {
    cluster.heal();
    cluster.wait_until("all replicas agree", Cluster::has_converged);
}

fn leader(cluster: &Cluster, seen_from: NodeId, shard: ShardId) -> Option<NodeId> {
    cluster.view(seen_from)?.route(shard).leader
}

fn status(cluster: &Cluster, id: NodeId) -> ReplicaStatus {
    cluster.view(id).unwrap().status()[&SHARD].clone()
}

fn answers(cluster: &Cluster, id: NodeId) -> bool {
    cluster.view(id).unwrap().route(SHARD).answers
}

fn outcome(cluster: &mut Cluster, token: u64) -> Outcome {
    cluster.wait_until("it is answered", |cluster| cluster.outcome(token).is_some());
    cluster.outcome(token).unwrap()
}

/// Proposes once, on `id` itself.
fn try_write(cluster: &mut Cluster, id: NodeId) -> Outcome {
    let token = cluster.propose(id, SHARD, vec![7; 500].into()).unwrap();
    outcome(cluster, token)
}

fn read(cluster: &mut Cluster, id: NodeId) -> Outcome {
    let token = cluster.read(id, SHARD).unwrap();
    outcome(cluster, token)
}

/// Writes as a server does: through the leader that `edge` knows, and again if that changes or
/// refuses. Gives the index.
fn write(cluster: &mut Cluster, edge: NodeId) -> u64 {
    let (mut sent, mut index) = (None, None);
    cluster.wait_until("a write is saved", |cluster| {
        let leader = leader(cluster, edge, SHARD);
        match sent.map(|(to, token)| (to, cluster.outcome(token))) {
            Some((_, Some(Outcome::At(at)))) => index = Some(at),
            Some((to, None)) if Some(to) == leader => {}
            _ => {
                sent = leader
                    .and_then(|to| Some((to, cluster.propose(to, SHARD, vec![7; 500].into())?)))
            }
        }
        index.is_some()
    });
    index.unwrap()
}

fn write_many(cluster: &mut Cluster, edge: NodeId, count: usize) -> u64 {
    (0..count).map(|_| write(cluster, edge)).max().unwrap()
}

/// Asserts that for a good while no running node takes a write or confirms a read.
fn assert_stopped(cluster: &mut Cluster, ids: &[NodeId]) {
    for _ in 0..5 {
        cluster.wait(3_000);
        for id in ids {
            assert_eq!(
                try_write(cluster, *id),
                Outcome::Refused(Refusal::NoMajority)
            );
            assert_eq!(read(cluster, *id), Outcome::Refused(Refusal::NoMajority));
        }
    }
}
