//! Wall clocks that are wrong.

use hearth_replica::machine::Stamp;

use super::*;

const DAY_MS: i64 = 86_400_000;

/// How many whole days each bound of a node's stamp is from B's clock, which is always right.
fn days_off(cluster: &Cluster, id: NodeId) -> [i64; 2] {
    let Stamp {
        floor_ms,
        ceiling_ms,
    } = cluster.view(id).unwrap().stamp(SHARD);
    [floor_ms, ceiling_ms].map(|ms| (ms as i64 - cluster.clock_ms(B) as i64) / (DAY_MS - 60_000))
}

#[test]
fn a_leaders_clock_that_jumps_either_way_never_reaches_its_stamp() {
    with_3_and_5(|cluster| {
        write(cluster, A);
        for by_ms in [DAY_MS, -2 * DAY_MS, DAY_MS] {
            cluster.jump_clock(A, by_ms);
            for _ in 0..500 {
                cluster.wait(1);
                assert_eq!(days_off(cluster, A), [0, 0]);
            }
            write(cluster, A);
        }
    });
}

#[test]
fn a_new_leader_knows_a_right_clock_from_its_first_moment() {
    for (seed, is_network_empty) in (0..10).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut cluster = Cluster::new(Settings::small(3), seed);
        cluster.jump_clock(C, DAY_MS);
        write(&mut cluster, A);
        cluster.kill(C);
        cluster.kill(A);
        if is_network_empty {
            cluster.wait(10);
        }
        cluster.start(C);
        cluster.wait_until("one of the two leads", |cluster| {
            [B, C]
                .iter()
                .any(|id| leader(cluster, *id, SHARD) == Some(*id))
        });
        // A packet of A's that was still on its way tells C of a third clock, which outvotes its own.
        let bounds = days_off(&cluster, C);
        assert!(bounds == [0, 1] || bounds == [0, 0] && !is_network_empty);
        write(&mut cluster, B);
    }
}

#[test]
fn a_node_with_no_catalog_goes_by_the_clocks_of_the_shards_voters() {
    let cluster = &mut catalog::five_nodes_with_three_replicas();
    catalog::place(cluster, ShardId::CATALOG, [3, 4, 5]);
    catalog::place(cluster, SHARD, [3, 1, 2]);
    cluster.kill(NodeId(4));
    cluster.swap_disk(C, Default::default());
    cluster.jump_clock(C, DAY_MS);
    cluster.start(C);
    cluster.wait_until("it leads", |cluster| leader(cluster, C, SHARD) == Some(C));
    assert!(!cluster.view(C).unwrap().catalog().is_founded());
    assert_eq!(days_off(cluster, C), [0, 0]);
}

#[test]
fn heartbeats_fall_together_whenever_their_nodes_started() {
    let mut cluster = cluster(3);
    for id in [B, C] {
        cluster.kill(id);
        cluster.wait(37);
        cluster.start(id);
    }
    converge(&mut cluster);
    cluster.wait(5_000);
    let phases = [A, B, C].map(|id| cluster.view(id).unwrap().next_poll_ms() % 100);
    assert_eq!(phases, [0; 3]);
}
