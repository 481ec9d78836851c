//! Machines that reboot, and so may have been put back from an image.

use hearth_replica::catalog::{Amendment, Duty};

use super::catalog::{amend, five_nodes_with_three_replicas, place, start_move};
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
            cluster.heal();
            cluster.wait(3_000);
            cluster.go_on();
        });
    }
}

fn reboot(cluster: &mut Cluster, id: NodeId) {
    cluster.cut_power(id);
    cluster.start(id);
}

#[test]
fn a_word_to_go_on_that_fails_vouches_for_no_machine_that_starts_later() {
    for is_repeated in [false, true] {
        let cluster = &mut cluster(3);
        let index = all_holders_but_a_go_back(cluster);
        cluster.cut_power(B);
        reboot(cluster, C);
        go_on_once_asked(cluster);
        let word = cluster.view(C).unwrap().awaited();
        cluster.start(B);
        for _ in 0..50 * u64::from(is_repeated) {
            cluster.excuse(&word);
            cluster.wait(200);
        }
        assert_stopped(cluster, &[B, C]);
        cluster.heal();
        assert!(write(cluster, C) > index);
    }
}

#[test]
fn a_word_to_go_on_that_is_repeated_covers_no_node_that_has_started_since() {
    for later in [A, B] {
        let cluster = &mut cluster(3);
        leave_bare_majority(cluster);
        let index = write(cluster, A);
        reboot(cluster, B);
        assert_stopped(cluster, &[A, B]);
        let (word, starts) = (cluster.view(B).unwrap().awaited(), cluster.starts());
        reboot(cluster, later);
        for _ in 0..100 {
            cluster.excuse_for(&word, &starts);
            cluster.wait(200);
        }
        assert_stopped(cluster, &[A, B]);
        cluster.go_on();
        assert!(write(cluster, A) > index);
    }
}

#[test]
fn a_node_on_an_empty_folder_confirms_no_rebooted_one() {
    let cluster = &mut cluster(3);
    let index = all_holders_but_a_go_back(cluster);
    let own = cluster.disk(A).clone();
    cluster.swap_disk(A, Default::default());
    cluster.start(A);
    for _ in 0..2 {
        assert_stopped(cluster, &[B, C]);
        assert_eq!(cluster.view(B).unwrap().awaited_nodes(), [A].into());
        cluster.kill(B);
        cluster.start(B);
    }
    cluster.swap_disk(A, own);
    cluster.start(A);
    assert!(write(cluster, C) > index);
}

#[test]
fn rebooted_nodes_go_on_beside_an_empty_one_on_the_operators_word() {
    with_3_and_5(|cluster| {
        let index = write(cluster, A);
        cluster.ids().iter().for_each(|id| cluster.cut_power(*id));
        cluster.swap_disk(C, Default::default());
        cluster.heal();
        cluster.wait(5_000);
        go_on_once_asked(cluster);
        assert!(write(cluster, C) > index);
    });
}

#[test]
fn a_reboot_beside_a_full_or_hung_disk_stops_writes_only_for_a_while() {
    for (is_full, rebooted) in [(false, A), (false, B), (true, A), (true, B)] {
        with_3_and_5(|cluster| {
            let ids = cluster.ids();
            for &id in &ids[ids.len() / 2 + 1..] {
                match is_full {
                    true => cluster.set_free_bytes(id, Some(20_000)),
                    false => cluster.stall_disk(id, 600_000),
                }
            }
            write_many(cluster, A, 3);
            cluster.wait(10_000);
            let index = write(cluster, A);
            reboot(cluster, rebooted);
            assert!(write(cluster, B) > index);
            cluster.heal();
        });
    }
}

#[test]
fn a_reboot_of_the_node_between_the_ends_of_a_broken_link_stops_writes_only_for_a_while() {
    for (one, middle, other) in [(A, B, C), (B, A, C), (A, C, B)] {
        let cluster = &mut cluster(3);
        cluster.cut(one, other);
        cluster.cut(other, one);
        cluster.wait(8_000);
        let index = write(cluster, middle);
        cluster.cut_power(middle);
        cluster.propose(one, SHARD, "in one log at most".into());
        cluster.start(middle);
        assert!(write(cluster, middle) > index);
        converge(cluster);
    }
}

#[test]
fn a_voter_that_reboots_during_a_move_gets_its_vote_back_before_that_ends() {
    for (rebooted, stopped) in [(B, C), (C, B)] {
        let cluster = &mut five_nodes_with_three_replicas();
        place(cluster, SHARD, [1, 2, 3]);
        cluster.kill(NodeId(4));
        start_move(cluster, SHARD, &[1, 2, 4]);
        cluster.wait(1_000);
        reboot(cluster, rebooted);
        cluster.wait_until("it votes", |it| status(it, rebooted).votes);
        cluster.wait(1_000);
        cluster.kill(stopped);
        write(cluster, A);
        converge(cluster);
    }
}

#[test]
fn an_image_from_when_a_shard_had_one_replica_waits_for_the_other_nodes() {
    let cluster = &mut cluster(3);
    place(cluster, SHARD, [1]);
    cluster.kill(A);
    let (disk, credentials) = (cluster.disk(A).image(), cluster.credentials(A).image());
    converge(cluster);
    place(cluster, SHARD, [1, 2, 3]);
    let index = write(cluster, A);
    cluster.ids().iter().for_each(|id| cluster.cut_power(*id));
    cluster.swap_disk(A, disk);
    *cluster.credentials(A) = credentials;
    for _ in 0..2 {
        cluster.start(A);
        assert_stopped(cluster, &[A]);
        cluster.kill(A);
    }
    cluster.heal();
    assert!(write(cluster, A) > index);
    converge(cluster);
}

#[test]
fn a_shards_only_replica_goes_on_after_a_reboot_once_the_others_have_spoken_or_are_excused() {
    let cluster = &mut cluster(3);
    place(cluster, SHARD, [1]);
    reboot(cluster, A);
    write(cluster, A);
    cluster.kill(C);
    reboot(cluster, A);
    go_on_once_asked(cluster);
    write(cluster, A);
    // The command repeats the word until no shard waits.
    for _ in 0..20 {
        cluster.go_on();
        cluster.wait(200);
    }
    cluster.kill(A);
    cluster.start(A);
    write(cluster, A);
}

#[test]
fn a_shards_only_replica_waits_after_a_reboot_for_a_draining_node_but_not_for_a_drained_one() {
    for is_drained in [false, true] {
        let cluster = &mut cluster(3);
        place(cluster, SHARD, [1]);
        place(cluster, ShardId::CATALOG, [1]);
        place(cluster, ShardId(1), [if is_drained { 1 } else { 3 }]);
        cluster.kill(C);
        amend(cluster, Amendment::Assign(C, Duty::Draining));
        cluster.wait(2_000);
        reboot(cluster, A);
        cluster.wait(5_000);
        let awaited = cluster.view(A).unwrap().awaited_nodes();
        assert_eq!(awaited.contains(&C), !is_drained);
        if is_drained {
            write(cluster, A);
        }
    }
}

#[test]
fn a_disk_from_before_a_recovery_does_not_hold_up_a_majority_that_has_rebooted() {
    let cluster = &mut cluster(3);
    write(cluster, A);
    let old = cluster.disk(C).image();
    for id in [B, C] {
        cluster.swap_disk(id, Default::default());
    }
    cluster.heal();
    cluster.start_epoch(A);
    converge(cluster);
    let index = write(cluster, A);
    cluster.ids().iter().for_each(|id| cluster.cut_power(*id));
    cluster.swap_disk(C, old);
    cluster.heal();
    assert!(write(cluster, A) > index);
    converge(cluster);
}

#[test]
fn an_image_from_before_the_growth_does_not_outrank_a_majority_that_has_rebooted() {
    let cluster = &mut cluster(1);
    write(cluster, A);
    cluster.kill(A);
    let (disk, credentials) = (cluster.disk(A).image(), cluster.credentials(A).image());
    converge(cluster);
    let index = super::forgetting::grow(cluster, 3);
    cluster.wait(1_000);
    cluster.ids().iter().for_each(|id| cluster.cut_power(*id));
    cluster.swap_disk(A, disk);
    *cluster.credentials(A) = credentials;
    cluster.start(A);
    cluster.accept_fork();
    for _ in 0..4 {
        cluster.kill(A);
        cluster.start(A);
        cluster.wait_until("it elects itself", |it| leader(it, A, SHARD) == Some(A));
        cluster.wait(200);
    }
    cluster.undo_fork();
    cluster.heal();
    assert!(write(cluster, B) > index);
    converge(cluster);
}

#[test]
fn reboots_beside_a_disk_that_takes_no_write_at_all_stop_writes_only_for_a_while() {
    for rebooted in [&[B][..], &[A, B, C], &[A, B, C, C]] {
        let cluster = &mut cluster(3);
        cluster.disk(C).fill_after(Some(0));
        write_many(cluster, A, 3);
        cluster.wait(5_000);
        for _ in 0..2 {
            let index = write(cluster, A);
            rebooted.iter().for_each(|id| reboot(cluster, *id));
            assert!(write(cluster, B) > index);
        }
        cluster.disk(C).fill_after(None);
        converge(cluster);
    }
}

#[test]
fn a_shards_only_replica_is_recovered_after_a_reboot_without_a_node_that_is_gone() {
    let cluster = &mut cluster(3);
    place(cluster, SHARD, [1]);
    let index = write(cluster, A);
    cluster.kill(C);
    reboot(cluster, A);
    cluster.wait(5_000);
    cluster.start_epoch(A);
    assert!(write(cluster, A) > index);
}
