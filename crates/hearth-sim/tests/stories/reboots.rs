//! Machines that reboot, and so may have been put back from an image.

use super::forgetting::leave_bare_majority;
use super::*;

pub(super) fn go_on_once_asked(cluster: &mut Cluster) {
    cluster.wait_until("a node says that it waits", |cluster| {
        let waits = |id: &NodeId| cluster.view(*id).unwrap().awaited().contains_key(&SHARD);
        cluster.running().iter().any(waits)
    });
    cluster.go_on();
}

/// Lets a node's disk fail within a second, and perhaps lose its unsynced writes. Its live trace stays,
/// so that only what it finds on the disk can cost it its vote.
pub(super) fn crash_but_keep_memory(cluster: &mut Cluster, id: NodeId, changes: u64) {
    let memory = cluster.memory(id).clone();
    cluster.fail_disk_after(id, changes);
    cluster.wait(1_000);
    *cluster.memory(id) = memory;
}

/// A bare majority saves a write and loses power in that instant, so that none has stored how far the
/// others had got. All of it but A is put back from images, and starts with those that lack the write.
fn all_holders_but_a_go_back(cluster: &mut Cluster) -> u64 {
    let laggards = leave_bare_majority(cluster);
    let ids = Vec::from_iter(cluster.running().into_iter().filter(|id| *id != A));
    let image = |id: &NodeId| (cluster.disk(*id).image(), cluster.credentials(*id).image());
    let images = Vec::from_iter(ids.iter().map(image));
    let index = write(cluster, A);
    for id in cluster.running() {
        cluster.cut_power(id);
    }
    for (id, (disk, credentials)) in ids.iter().zip(images) {
        cluster.swap_disk(*id, disk);
        *cluster.credentials(*id) = credentials;
    }
    (ids.iter().chain(&laggards)).for_each(|id| cluster.start(*id));
    index
}

#[test]
fn a_machine_that_went_back_makes_no_majority_with_those_that_lag_however_often_it_restarts() {
    with_3_and_5(|cluster| {
        let index = all_holders_but_a_go_back(cluster);
        for _ in 0..2 {
            assert_stopped(cluster, &[B, C]);
            assert!(!answers(cluster, B));
            assert_eq!(cluster.view(B).unwrap().awaited_nodes(), [A].into());
            cluster.kill(B);
            cluster.start(B);
        }
        cluster.heal();
        assert!(write(cluster, C) > index);
    });
}

#[test]
fn the_last_holder_of_a_write_prevails_though_it_remembers_nothing_against_the_others() {
    for (nodes, seed) in [3, 5].into_iter().flat_map(|n| (0..6).map(move |s| (n, s))) {
        let cluster = &mut Cluster::new(Settings::small(nodes), seed);
        let index = all_holders_but_a_go_back(cluster);
        cluster.heal();
        assert!(write(cluster, C) > index);
        converge(cluster);
    }
}

#[test]
fn a_lone_node_that_went_back_without_a_reboot_knows_it() {
    let cluster = &mut cluster(1);
    let (disk, credentials) = (cluster.disk(A).image(), cluster.credentials(A).image());
    write(cluster, A);
    cluster.swap_disk(A, disk);
    *cluster.credentials(A) = credentials;
    cluster.start(A);
    assert_stopped(cluster, &[A]);
}

#[test]
fn a_process_that_restarts_needs_nobody_who_is_away() {
    with_3_and_5(|cluster| {
        leave_bare_majority(cluster);
        for ran_ms in 0..8 {
            cluster.kill(B);
            cluster.start(B);
            cluster.wait(ran_ms);
        }
        write(cluster, B);
    });
}

#[test]
fn all_go_on_by_themselves_after_power_cuts_at_any_step_of_resuming() {
    with_3_and_5(|cluster| {
        for after_ms in (1_000..1_160).step_by(4) {
            let index = write(cluster, A);
            for wait_ms in [after_ms, 0] {
                cluster.ids().iter().for_each(|id| cluster.cut_power(*id));
                cluster.heal();
                cluster.wait(wait_ms);
            }
            assert!(write(cluster, A) > index);
        }
    });
}

#[test]
fn the_word_to_go_on_covers_no_later_reboot() {
    with_3_and_5(|cluster| {
        leave_bare_majority(cluster);
        for _ in 0..2 {
            let index = write(cluster, A);
            cluster.cut_power(B);
            cluster.start(B);
            cluster.wait(2_000);
            assert_stopped(cluster, &[A, B]);
            cluster.go_on();
            assert!(write(cluster, A) > index);
        }
    });
}

#[test]
fn the_word_to_go_on_makes_no_majority_of_a_minority_or_with_an_empty_disk() {
    for is_emptied in [false, true] {
        with_3_and_5(|cluster| {
            leave_bare_majority(cluster);
            cluster.kill(B);
            if is_emptied {
                cluster.swap_disk(B, Default::default());
                cluster.start(B);
            }
            cluster.cut_power(A);
            cluster.start(A);
            go_on_once_asked(cluster);
            assert_stopped(cluster, &[A]);
        });
    }
}
