//! Two logs in one epoch, which only disks that went back unseen can bring about.

use std::collections::BTreeSet;

use hearth_replica::consensus::Obstacle;

use super::catalog::{join, start_move};
use super::custody::write_past_compaction;
use super::forgetting::grow;
use super::*;

/// A saves writes with a bare majority and goes down. The rest of that majority go back in time with
/// their memory, and elect a leader with the others. Gives the last index that A alone now has.
fn the_others_go_on_without_what_a_has(cluster: &mut Cluster) -> u64 {
    let is_laggard = |id: &NodeId| *id == C || id.0 == 5;
    let (laggards, holders): (Vec<_>, Vec<_>) = cluster.ids().into_iter().partition(is_laggard);
    cluster.wait(500);
    laggards.iter().for_each(|id| cluster.kill(*id));
    cluster.wait(500);
    let image = |&id: &NodeId| {
        let notes = (cluster.credentials(id).image(), cluster.memory(id).image());
        (id, cluster.disk(id).image(), notes)
    };
    let images = Vec::from_iter(holders.iter().map(image));
    let index = write_many(cluster, A, 20);
    cluster.wait(500);
    cluster.kill(A);
    for (id, image, (credentials, memory)) in images.into_iter().skip(1) {
        cluster.swap_disk(id, image);
        *cluster.credentials(id) = credentials;
        *cluster.memory(id) = memory;
    }
    (cluster.ids().into_iter().skip(1)).for_each(|id| cluster.start(id));
    cluster.accept_fork();
    cluster.wait_until("the others have a leader", |cluster| {
        leader(cluster, C, SHARD).is_some()
    });
    index
}

fn write_until_all_have_compacted(cluster: &mut Cluster, index: u64) {
    for id in cluster.running() {
        while status(cluster, id).first_index <= index + 10 {
            write_past_compaction(cluster, id);
        }
    }
}

fn assert_halted_and_kept(cluster: &mut Cluster, index: u64) {
    cluster.wait(2_000);
    let ids = cluster.running();
    assert_stopped(cluster, &ids);
    assert!((index..index + 10).contains(&status(cluster, A).commit_index));
}

#[test]
fn a_fork_that_the_leader_has_compacted_halts_the_shard() {
    for nodes in [3, 5] {
        let cluster = &mut cluster(nodes);
        let index = the_others_go_on_without_what_a_has(cluster);
        write_until_all_have_compacted(cluster, index);
        for id in cluster.running() {
            cluster.kill(id);
            cluster.start(id);
        }
        write(cluster, C);
        cluster.start(A);
        assert_halted_and_kept(cluster, index);
    }
}

#[test]
fn a_fork_that_is_hundreds_of_terms_old_halts_the_shard() {
    let cluster = &mut cluster(3);
    let index = the_others_go_on_without_what_a_has(cluster);
    let mut last_index = 0;
    for _ in 0..300 {
        let leader = leader(cluster, C, SHARD).unwrap();
        cluster.kill(leader);
        cluster.start(leader);
        last_index = write(cluster, C);
    }
    write_until_all_have_compacted(cluster, last_index);
    cluster.start(A);
    assert_halted_and_kept(cluster, index);
}

#[test]
fn the_true_copy_of_a_forked_shard_is_kept_though_the_shard_has_moved() {
    let cluster = &mut cluster(3);
    let index = the_others_go_on_without_what_a_has(cluster);
    write_until_all_have_compacted(cluster, index);
    // The shard is then led by a node that has it from a snapshot.
    join(cluster);
    let heir = NodeId(4);
    start_move(cluster, SHARD, &[heir.0, 2, 3]);
    cluster.wait_until("it has moved", |cluster| {
        leader(cluster, C, SHARD) == Some(heir) && status(cluster, heir).settled
    });
    cluster.start(A);
    assert_halted_and_kept(cluster, index);
}

#[test]
fn a_contradiction_outlasts_a_restart() {
    let cluster = &mut cluster(3);
    let index = the_others_go_on_without_what_a_has(cluster);
    cluster.wait(100);
    cluster.start(A);
    assert_halted_and_kept(cluster, index);
    cluster.ids().into_iter().for_each(|id| cluster.kill(id));
    cluster.heal();
    for _ in 0..5_000 {
        cluster.step();
        assert!(!answers(cluster, A) && leader(cluster, C, SHARD).is_none());
    }
}

#[test]
fn a_log_that_went_on_alone_is_not_joined_to_the_real_one_after_a_restart() {
    for (nodes, has_heard) in [(3, false), (3, true), (5, false), (5, true)] {
        let cluster = &mut cluster(1);
        write(cluster, A);
        cluster.wait(1_000);
        let image = cluster.disk(A).image();
        // The real log begins its second term later than the image will.
        write(cluster, A);
        cluster.kill(A);
        cluster.start(A);
        write(cluster, A);
        let index = grow(cluster, nodes);
        cluster.swap_disk(A, image);
        cluster.lose_trace(A);
        cluster.isolate(A);
        cluster.start(A);
        cluster.wait_until("it leads", |cluster| leader(cluster, A, SHARD) == Some(A));
        cluster.wait(200);
        if has_heard {
            // One peer shows it that it is old, and no leader can act on that before the restart.
            let others = cluster.ids().split_off(2);
            others.into_iter().for_each(|id| cluster.kill(id));
            cluster.mend_cuts();
            cluster.wait(1_000);
        }
        cluster.kill(A);
        cluster.heal();
        assert!(write(cluster, B) > index);
        converge(cluster);
    }
}

/// Checks that a recovery waits for the operator's choice, and goes on without the `longer` side.
fn choose_the_real_history(cluster: &mut Cluster, longer: &[NodeId], real: NodeId) {
    let Err(Obstacle::Forked(forks)) = cluster.recover(real, &BTreeSet::new()) else {
        panic!("a history was given up unasked");
    };
    let fork = forks.iter().find(|it| it.shard == SHARD).unwrap();
    assert_eq!(Vec::from_iter(fork.longer.clone()), longer);
    assert_eq!(fork.shorter, [real].into());
    let index = status(cluster, real).commit_index;
    let (recovery, _) = cluster.plan_recovery(real, &fork.shorter).unwrap();
    assert!(longer.contains(&recovery.sources()[&SHARD]));
    cluster.undo_fork();
    cluster.recover(real, &fork.longer).unwrap();
    assert!((index..index + 20).contains(&write(cluster, real)));
    converge(cluster);
}

#[test]
fn a_recovery_goes_on_unasked_from_no_image_that_outgrew_the_real_log_alone() {
    let cluster = &mut cluster(1);
    write(cluster, A);
    cluster.wait(1_000);
    // Both logs begin their second term at the same index.
    cluster.kill(A);
    let image = cluster.disk(A).image();
    cluster.start(A);
    write(cluster, A);
    let index = grow(cluster, 3);
    cluster.wait(1_000);
    cluster.ids().into_iter().for_each(|id| cluster.kill(id));
    cluster.swap_disk(A, image);
    cluster.lose_trace(A);
    cluster.start(A);
    cluster.accept_fork();
    while write(cluster, A) < index + 50 {}
    cluster.swap_disk(B, Default::default());
    cluster.heal();
    cluster.wait(5_000);
    choose_the_real_history(cluster, &[A], C);
}

#[test]
fn a_recovery_goes_on_unasked_from_no_longer_history_that_rests_on_an_old_disk() {
    for is_compacted in [false, true] {
        let cluster = &mut cluster(3);
        let index = the_others_go_on_without_what_a_has(cluster);
        while write(cluster, C) < index + 50 {}
        if is_compacted {
            write_until_all_have_compacted(cluster, index);
        }
        cluster.start(A);
        assert_halted_and_kept(cluster, index);
        choose_the_real_history(cluster, &[B, C], A);
    }
}

/// No system can fix this: the two have the same bytes as if one had only been paused while A failed.
#[test]
#[should_panic = "known issue"]
fn a_machine_that_is_put_back_with_its_memory_gives_no_number_twice() {
    let cluster = &mut cluster(3);
    let index = the_others_go_on_without_what_a_has(cluster);
    assert!(write(cluster, C) > index, "known issue");
}
