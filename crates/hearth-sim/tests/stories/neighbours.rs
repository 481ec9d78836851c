//! Clusters in which most nodes share no shard, and so get few heartbeats from each other.

use super::*;

/// It has no replica of [`SHARD`], and no vote in the catalog.
const FAR: NodeId = B;

pub(super) fn idle(nodes: u16) -> Cluster {
    let settings = Settings {
        replicas: 3,
        shards: nodes + 2,
        ..Settings::small(nodes)
    };
    let mut cluster = Cluster::new(settings, 1);
    cluster.wait(5_000);
    assert!(!cluster.view(FAR).unwrap().holds(SHARD));
    assert_eq!(leader(&cluster, FAR, ShardId::CATALOG), Some(C));
    cluster
}

#[test]
fn an_idle_node_sends_little_more_among_48_nodes_than_among_12() {
    let [few, many] = [12, 48].map(|nodes| {
        let mut cluster = idle(nodes);
        let before = cluster.summary().packets;
        for _ in 0..150 {
            cluster.wait(100);
            assert!(cluster.is_ready());
        }
        (cluster.summary().packets - before) / u64::from(nodes)
    });
    assert!(4 * many <= 5 * few, "{few} and {many} packets");
}

#[test]
fn a_far_node_hears_of_a_new_leader_at_once() {
    let cluster = &mut idle(12);
    cluster.isolate(A);
    let has_heard = |it: &mut Cluster| leader(it, FAR, SHARD).is_some_and(|it| it != A);
    assert!(cluster.wait_until("it hears", has_heard) < 500);
    write(cluster, FAR);
}

#[test]
fn a_far_node_soon_hears_that_a_shard_has_lost_its_majority() {
    let cluster = &mut idle(12);
    let voters = status(cluster, A).voters.into_iter();
    (voters.filter(|it| *it != A)).for_each(|it| cluster.kill(it));
    assert!(cluster.wait_until("it hears", |it| leader(it, FAR, SHARD).is_none()) < 1_500);
}

#[test]
fn a_broken_link_to_a_far_leader_shows_in_a_second_of_doubt_or_else_in_eleven() {
    for (is_doubted, limit_ms) in [(true, 1_200), (false, 11_000)] {
        let cluster = &mut idle(12);
        cluster.cut(A, FAR);
        if is_doubted {
            cluster.consensus(FAR).unwrap().doubt(A);
        }
        assert!(cluster.wait_until("it shows", |it| leader(it, FAR, SHARD).is_none()) < limit_ms);
        cluster.wait(10_000);
        cluster.mend_cuts();
        assert!(cluster.wait_until("it is mended", Cluster::is_ready) < 300);
    }
}

#[test]
fn a_node_that_is_cut_off_soon_knows_no_leader() {
    let cluster = &mut idle(12);
    cluster.isolate(FAR);
    let knows_none = |it: &mut Cluster| it.shards().all(|shard| leader(it, FAR, shard).is_none());
    assert!(cluster.wait_until("it knows none", knows_none) < 1_600);
}
