//! Founding, replicating, restarting, compacting, and what all that costs.

use hearth_replica::consensus::{MAX_COMMAND_BYTES, Packet};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

#[test]
fn empty_nodes_found_nothing_until_told_and_until_all_are_there() {
    let mut cluster = Cluster::unfounded(Settings::small(3), 1);
    cluster.wait(20_000);
    cluster.kill(C);
    cluster.wait(10);
    for id in [A, B] {
        let plan = cluster.settings().plan();
        cluster.consensus(id).unwrap().found(plan).unwrap();
    }
    cluster.wait(20_000);
    assert!(!cluster.view(A).unwrap().has_cluster() && !cluster.view(B).unwrap().has_cluster());
    converge(&mut cluster);
    write(&mut cluster, C);
}

#[test]
fn a_founder_that_loses_power_at_any_moment_still_founds_the_cluster() {
    let found = |cluster: &mut Cluster| {
        let plan = cluster.settings().plan();
        cluster.consensus(A).unwrap().found(plan).unwrap();
    };
    for after_ms in 0..150 {
        let mut cluster = Cluster::unfounded(Settings::small(3), after_ms);
        cluster.set_sync_ms(A, 20);
        cluster.wait(1000);
        found(&mut cluster);
        cluster.wait(after_ms);
        cluster.cut_power(A);
        cluster.wait(50);
        cluster.start(A);
        found(&mut cluster);
        converge(&mut cluster);
        write(&mut cluster, B);
    }
}

#[test]
fn a_wiped_node_that_is_told_to_found_joins_the_cluster_that_exists() {
    with_3_and_5(|cluster| {
        let index = write(cluster, A);
        cluster.swap_disk(A, Default::default());
        cluster.start(A);
        let plan = cluster.settings().plan();
        cluster.consensus(A).unwrap().found(plan).unwrap();
        assert!(write(cluster, A) > index);
    });
}

#[test]
fn a_write_is_read_on_every_node_and_outlasts_a_power_cut_of_all() {
    for nodes in [1, 3, 5] {
        let mut cluster = cluster(nodes);
        let index = write_many(&mut cluster, A, 10);
        for id in cluster.ids() {
            cluster.cut_power(id);
        }
        converge(&mut cluster);
        for id in cluster.ids() {
            assert!(matches!(read(&mut cluster, id), Outcome::At(at) if at >= index));
        }
    }
}

#[test]
fn a_follower_names_the_leader_and_an_oversized_command_is_refused() {
    let mut cluster = cluster(3);
    assert_eq!(
        try_write(&mut cluster, B),
        Outcome::Refused(Refusal::Elsewhere(A))
    );
    let token = cluster
        .propose(A, SHARD, vec![0; MAX_COMMAND_BYTES + 1].into())
        .unwrap();
    assert_eq!(
        outcome(&mut cluster, token),
        Outcome::Refused(Refusal::TooLarge)
    );
}

#[test]
fn nothing_is_acknowledged_until_a_majority_has_synced_it() {
    let mut cluster = cluster(3);
    cluster.stall_disk(B, 500);
    cluster.stall_disk(C, 500);
    let token = cluster.propose(A, SHARD, "edit".into()).unwrap();
    cluster.wait(490);
    assert_eq!(cluster.outcome(token), None);
    assert!(matches!(outcome(&mut cluster, token), Outcome::At(_)));
}

#[test]
fn the_leader_syncs_while_its_followers_do() {
    let mut cluster = cluster(3);
    cluster.stall_disk(A, 500);
    let index = status(&cluster, A).last_index + 1;
    cluster.propose(A, SHARD, "edit".into());
    cluster.wait(100);
    assert_eq!(
        (cluster.applied(A, SHARD), cluster.applied(B, SHARD)),
        (0, index)
    );
}

#[test]
fn a_backlog_is_refused_and_then_taken_again() {
    let mut cluster = cluster(3);
    let tokens: Vec<_> = (0..100)
        .flat_map(|_| cluster.propose(A, SHARD, vec![0; 1_000].into()))
        .collect();
    assert_eq!(
        outcome(&mut cluster, tokens[99]),
        Outcome::Refused(Refusal::Busy)
    );
    assert!(matches!(outcome(&mut cluster, tokens[20]), Outcome::At(_)));
    write(&mut cluster, A);
}

#[test]
fn a_node_that_was_briefly_away_is_fed_from_disk_and_one_long_away_by_snapshot() {
    for (writes, needs_snapshot) in [(100, false), (1_000, true)] {
        let mut cluster = cluster(3);
        cluster.kill(C);
        write_many(&mut cluster, A, writes);
        converge(&mut cluster);
        assert_eq!(cluster.summary().snapshots > 0, needs_snapshot);
    }
}

#[test]
fn the_log_stays_within_its_budget() {
    use hearth_store::disk::Disk;
    let mut cluster = cluster(3);
    cluster.propose(B, ShardId(1), "the idle shard's only edit".into());
    write_many(&mut cluster, A, 2_000);
    cluster.wait(1_000);
    for id in cluster.ids() {
        assert!(
            cluster
                .disk(id)
                .folder("wal")
                .unwrap()
                .list()
                .unwrap()
                .len()
                <= 4
        );
    }
}

#[test]
fn idle_shards_send_and_write_nothing() {
    let mut cluster = Cluster::new(
        Settings {
            shards: 64,
            ..Settings::small(3)
        },
        1,
    );
    write(&mut cluster, A);
    cluster.wait(5_000);
    let before = cluster.summary();
    cluster.wait(10_000);
    let after = cluster.summary();
    // Ten heartbeats a second on each of six one-way links.
    assert_eq!(
        (after.packets - before.packets, after.jobs - before.jobs),
        (600, 0)
    );
}

#[test]
fn altered_packets_never_stop_a_node() {
    let mut rng = StdRng::seed_from_u64(1);
    let mut decoded = 0;
    for seed in 0..150 {
        // The receiver gets nothing true after this, as consensus trusts what its peers say.
        let mut cluster = Cluster::new(Settings::small(3), seed);
        write(&mut cluster, A);
        let (from, to) = [(A, B), (B, A)][seed as usize % 2];
        cluster.propose(A, SHARD, "edit".into());
        cluster.read(B, SHARD);
        let packets = cluster.overhear(from, to, 400);
        let now_ms = cluster.view(to).unwrap().next_poll_ms();
        for turn in 0..500 {
            let mut bytes = packets[rng.random_range(0..packets.len())].clone();
            for _ in 0..rng.random_range(1..4) {
                let at = bytes.len() - 1 - rng.random_range(0..bytes.len().min(100));
                bytes[at] =
                    [0, 1, 127, bytes[at].wrapping_add(1), rng.random()][rng.random_range(0..5)];
            }
            if let Ok(packet) = postcard::from_bytes::<Packet>(&bytes) {
                decoded += 1;
                let receiver = cluster.consensus(to).unwrap();
                receiver.receive(from, packet);
                receiver.poll(now_ms + turn);
            }
        }
    }
    assert!(decoded > 10_000);
}

#[test]
fn a_crash_at_any_step_of_taking_a_snapshot_costs_no_vote() {
    for changes in 0..60 {
        let mut cluster = Cluster::new(Settings::small(3), changes);
        cluster.wait(200);
        cluster.kill(C);
        write_many(&mut cluster, A, 400);
        cluster.start(C);
        super::reboots::crash_but_keep_memory(&mut cluster, C, changes);
        cluster.heal();
        assert!(status(&cluster, C).votes);
        converge(&mut cluster);
    }
}

#[test]
fn a_node_that_was_down_or_frozen_is_behind_until_it_has_what_it_missed() {
    for is_frozen in [false, true] {
        let cluster = &mut cluster(3);
        let is_behind = |cluster: &Cluster, id| cluster.view(id).unwrap().is_behind();
        cluster.wait(1_000);
        cluster.isolate(C);
        match is_frozen {
            true => cluster.pause(C, 5_000),
            false => cluster.kill(C),
        }
        let index = write_many(cluster, A, 80);
        cluster.wait(4_000);
        cluster.mend_cuts();
        cluster.set_lag_ms(A, C, 100);
        cluster.start(C);
        cluster.wait_until("it says that it has caught up", |it| {
            it.is_awake(C) && {
                it.step();
                assert!(!is_behind(it, A) && !is_behind(it, B));
                it.view(C).unwrap().is_ready() && !is_behind(it, C)
            }
        });
        assert!(cluster.applied(C, SHARD) >= index);
    }
}

#[test]
fn a_follower_on_a_thin_line_is_sent_what_it_missed_about_once() {
    for bytes_per_ms in [5, 10, 20] {
        let cluster = &mut cluster(3);
        cluster.wait(3_000);
        cluster.kill(C);
        let index = write_many(cluster, A, 100);
        cluster.narrow(A, C, bytes_per_ms);
        cluster.start(C);
        let took_ms = cluster.wait_until("it has all", |it| it.applied(C, SHARD) >= index);
        let carried_bytes = cluster.narrow(A, C, bytes_per_ms);
        cluster.wait(took_ms);
        let idle_bytes = cluster.narrow(A, C, bytes_per_ms) - carried_bytes;
        assert_eq!(cluster.summary().snapshots, 0);
        assert!(
            carried_bytes < idle_bytes + 100 * 500 * 5 / 4,
            "{carried_bytes} at {bytes_per_ms}"
        );
    }
}
