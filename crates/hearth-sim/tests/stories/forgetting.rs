//! Nodes that may have forgotten what they acknowledged, and nodes that only seem to have.

use hearth_sim::Damage;

use super::*;

/// A bare majority, with A and B in it, saves a write and loses power in the same instant. Gives
/// the write's index, and the nodes that lack it.
fn power_fails_on_a_write(cluster: &mut Cluster) -> (u64, Vec<NodeId>) {
    let is_laggard = |id: &NodeId| *id == C || id.0 == 5;
    let laggards: Vec<_> = cluster.ids().into_iter().filter(is_laggard).collect();
    laggards.iter().for_each(|id| cluster.kill(*id));
    write(cluster, A);
    cluster.wait(1_000);
    let index = write(cluster, A);
    for id in cluster.running() {
        cluster.cut_power(id);
    }
    (index, laggards)
}

#[test]
fn a_flip_in_the_last_synced_frame_does_not_pass_for_a_torn_write() {
    for (nodes, seed) in [3, 5].into_iter().flat_map(|n| (0..6).map(move |s| (n, s))) {
        let cluster = &mut Cluster::new(Settings::small(nodes), seed);
        let (index, laggards) = power_fails_on_a_write(cluster);
        cluster.damage(B, "", Damage::FlipLastFrame);
        cluster.start(B);
        laggards.iter().for_each(|id| cluster.start(*id));
        assert_stopped(cluster, &[B, C]);
        cluster.heal();
        assert!(write(cluster, C) > index);
        converge(cluster);
    }
}

#[test]
fn a_bare_majority_goes_on_after_a_power_cut_at_any_step_of_a_write() {
    for (nodes, steps) in [3, 5].into_iter().flat_map(|n| (0..8).map(move |s| (n, s))) {
        let cluster = &mut Cluster::new(Settings::small(nodes), steps);
        let (index, laggards) = power_fails_on_a_write(cluster);
        let holders = cluster
            .ids()
            .into_iter()
            .filter(|id| !laggards.contains(id));
        let holders: Vec<_> = holders.collect();
        holders.iter().for_each(|id| cluster.start(*id));
        write(cluster, A);
        holders
            .iter()
            .for_each(|id| cluster.fail_disk_after(*id, steps));
        cluster.wait_until("a disk fails", |cluster| {
            if let Some(leader) = leader(cluster, A, SHARD) {
                cluster.propose(leader, SHARD, vec![7; 500].into());
            }
            cluster.running() != holders
        });
        for id in &holders {
            cluster.cut_power(*id);
            cluster.disk(*id).fail_after(None);
            cluster.start(*id);
        }
        assert!(write(cluster, A) > index);
        converge(cluster);
    }
}
