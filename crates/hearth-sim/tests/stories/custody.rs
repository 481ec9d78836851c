//! No node removes what may be the last or the best copy.

use hearth_core::GroupId;
use hearth_replica::catalog::{Change, Placement};
use hearth_replica::consensus::{Obstacle, Report};
use hearth_store::disk::{Disk, MemoryDisk};

use super::*;

/// Writes until `id`'s log no longer begins where it ended.
pub(super) fn write_past_compaction(cluster: &mut Cluster, id: NodeId) -> u64 {
    let last_index = status(cluster, id).last_index;
    while status(cluster, id).first_index <= last_index + 10 {
        write_many(cluster, id, 100);
    }
    write(cluster, id)
}

#[test]
fn logs_outlast_a_start_without_the_state() {
    with_3_and_5(|cluster| {
        let index = write_past_compaction(cluster, A);
        let ids = cluster.ids();
        for id in &ids {
            cluster.unmount(*id, "state");
        }
        cluster.heal();
        cluster.wait(5_000);
        for id in &ids {
            assert!(!answers(cluster, *id));
        }
        ids.iter().for_each(|id| cluster.mount(*id, "state", true));
        assert!(write(cluster, A) > index);
    });
}

#[test]
fn state_outlasts_a_start_without_the_log_beside_a_laggard() {
    let mut cluster = cluster(3);
    cluster.kill(C);
    let index = write_past_compaction(&mut cluster, A);
    for id in [A, B] {
        cluster.unmount(id, "wal");
    }
    let state = |cluster: &Cluster, id| {
        let mut bytes = [0; 16];
        let file = cluster.disk(id).open("state/0").unwrap();
        file.read_at(0, &mut bytes).map(|()| bytes).unwrap()
    };
    let before = [A, B].map(|id| state(&cluster, id));
    cluster.heal();
    assert_stopped(&mut cluster, &[A, B, C]);
    assert_eq!([A, B].map(|id| state(&cluster, id)), before);
    assert!(cluster.applied(C, SHARD) < index);
}

#[test]
fn one_sound_state_rebuilds_all_the_others_while_writes_go_on() {
    with_3_and_5(|cluster| {
        let index = write_past_compaction(cluster, A);
        for id in cluster.ids().into_iter().filter(|id| *id != C) {
            let consensus = cluster.consensus(id).unwrap();
            consensus.report(SHARD, Report::Damaged);
        }
        assert!(write(cluster, C) > index);
    });
}

#[test]
fn a_damaged_replica_passes_on_the_items_that_only_it_has() {
    let mut cluster = cluster(3);
    write_past_compaction(&mut cluster, A);
    cluster.wait(1_000);
    cluster.isolate(C);
    let index = write_many(&mut cluster, A, 5);
    cluster.kill(B);
    (cluster.consensus(A).unwrap()).report(SHARD, Report::Damaged);
    cluster.mend_cuts();
    assert!(write(&mut cluster, C) > index);
    cluster.wait_until("it is rebuilt", |cluster| answers(cluster, A));
    converge(&mut cluster);
}

#[test]
fn a_flawed_leader_hands_over_only_to_a_sound_peer_and_goes_on_voting() {
    let mut cluster = cluster(3);
    for id in [A, B] {
        (cluster.consensus(id).unwrap()).report(SHARD, Report::Flawed(true));
    }
    cluster.wait_until("the sound one leads", |cluster| {
        leader(cluster, A, SHARD) == Some(C)
    });
    let term = status(&cluster, C).term;
    cluster.wait(5_000);
    assert_eq!(status(&cluster, C).term, term);
    cluster.kill(C);
    write(&mut cluster, A);
    assert!(answers(&cluster, A) && answers(&cluster, B));
}

#[test]
fn a_contradicted_log_is_kept_and_halts_its_shard() {
    let mut cluster = cluster(3);
    let ids = cluster.ids();
    cluster.wait(500);
    cluster.kill(C);
    cluster.wait(500);
    let image = cluster.disk(B).image();
    let index = write_many(&mut cluster, A, 20);
    cluster.wait(500);
    cluster.kill(A);
    // No peer that is up can tell this from a reboot, and the operator takes it for one.
    cluster.swap_disk(B, image);
    cluster.lose_trace(B);
    cluster.start(B);
    cluster.start(C);
    super::reboots::go_on_once_asked(&mut cluster);
    cluster.wait_until("the others have a leader", |cluster| {
        leader(cluster, C, SHARD).is_some()
    });
    cluster.wait(100);
    cluster.start(A);
    cluster.wait(1_000);
    assert_stopped(&mut cluster, &ids);
    assert!(status(&cluster, A).commit_index >= index);
    let unasked = cluster.recover(C, &[].into());
    assert!(matches!(unasked, Err(Obstacle::Forked(_))));
    cluster.recover(C, &[B, C].into()).unwrap();
    assert!(write(&mut cluster, C) > index);
    converge(&mut cluster);
}

#[test]
fn a_snapshot_from_a_disk_that_hangs_is_fetched_from_the_next_leader() {
    let mut cluster = cluster(3);
    cluster.kill(C);
    let index = write_past_compaction(&mut cluster, A);
    cluster.stall_disk(A, 1 << 30);
    cluster.start(C);
    assert!(write(&mut cluster, B) > index);
    converge(&mut cluster);
}

#[test]
fn a_replica_that_cannot_store_its_checkpoint_does_not_lead() {
    with_3_and_5(|cluster| {
        cluster.machine(A).unwrap().is_hung = true;
        write(cluster, A);
        cluster.wait(1_000);
        let index = write_many(cluster, A, 20);
        cluster.wait_until("the others store theirs", |cluster| {
            status(cluster, B).flushed_index > index
        });
        cluster.wait(10_000);
        assert_ne!(leader(cluster, B, SHARD), Some(A));
        write_many(cluster, B, 200);
        cluster.machine(A).unwrap().is_hung = false;
    });
}

#[test]
fn a_shard_is_not_left_to_a_node_that_is_still_rebuilding() {
    let mut cluster = cluster(3);
    let index = write_past_compaction(&mut cluster, A);
    cluster.swap_disk(C, MemoryDisk::default());
    cluster.start(C);
    cluster.machine(C).unwrap().is_hung = true;
    let placement = Placement {
        version: status(&cluster, A).placement_version + 1,
        nodes: vec![C],
    };
    (cluster.consensus(A).unwrap()).change_catalog(Change::Place(SHARD, placement.clone()));
    cluster.wait(5_000);
    assert_eq!(status(&cluster, A).placement_version, placement.version);
    assert!(write(&mut cluster, A) > index);
    cluster.machine(C).unwrap().is_hung = false;
    converge(&mut cluster);
}

/// C starts with an old state and no room for a snapshot, while B's copy has a flaw.
fn a_full_laggard_beside_a_flaw() -> Cluster {
    let mut cluster = cluster(3);
    write_past_compaction(&mut cluster, A);
    cluster.kill(C);
    write_past_compaction(&mut cluster, A);
    (cluster.consensus(B).unwrap()).report(SHARD, Report::Flawed(true));
    cluster.wait(500);
    cluster.set_free_bytes(C, Some(10_000));
    cluster.start(C);
    cluster
}

#[test]
fn an_old_state_is_kept_while_the_catalog_catches_up_and_so_frees_room() {
    let mut cluster = a_full_laggard_beside_a_flaw();
    for _ in 0..5_000 {
        cluster.wait(1);
        assert!(cluster.applied(C, SHARD) > 0);
    }
    assert_eq!(cluster.applied(C, SHARD), cluster.applied(A, SHARD));
}

#[test]
fn an_old_state_is_kept_beside_a_flaw_until_there_is_room_for_its_snapshot() {
    let mut cluster = a_full_laggard_beside_a_flaw();
    for ms in 0..5_000 {
        cluster.set_free_bytes(C, (ms < 2_500).then_some(10_000));
        cluster.wait(1);
        assert!(cluster.applied(C, SHARD) > 0);
    }
    assert_eq!(cluster.applied(C, SHARD), cluster.applied(A, SHARD));
}

#[test]
fn an_old_state_makes_room_for_its_snapshot_only_beside_a_sound_majority() {
    let mut cluster = a_full_laggard_beside_a_flaw();
    // What its write-ahead log frees meanwhile is taken from it.
    for _ in 0..5_000 {
        cluster.set_free_bytes(C, Some(10_000));
        cluster.wait(1);
    }
    assert!((1..cluster.applied(A, SHARD)).contains(&cluster.applied(C, SHARD)));
    (cluster.consensus(B).unwrap()).report(SHARD, Report::Flawed(false));
    cluster.wait_until("it is erased", |cluster| cluster.applied(C, SHARD) == 0);
    converge(&mut cluster);
}

#[test]
fn an_old_state_is_kept_if_its_snapshot_would_not_fit_without_it_either() {
    let mut cluster = cluster(3);
    write_past_compaction(&mut cluster, A);
    cluster.kill(C);
    write_past_compaction(&mut cluster, A);
    cluster.set_free_bytes(C, Some(10_000));
    cluster.start(C);
    cluster.machine(C).unwrap().gain_bytes = 10_000;
    // What its write-ahead log frees meanwhile is taken from it.
    for _ in 0..5_000 {
        cluster.set_free_bytes(C, Some(10_000));
        cluster.wait(1);
    }
    assert!(cluster.applied(C, SHARD) > 0);
    converge(&mut cluster);
}

#[test]
fn an_old_catalog_is_never_erased_to_make_room() {
    let mut cluster = cluster(3);
    let add_group = |cluster: &mut Cluster, byte| {
        let group = GroupId(std::array::from_fn(|_| byte));
        catalog::change(cluster, A, Change::AddGroup(group));
        group
    };
    let log = |cluster: &Cluster| cluster.view(A).unwrap().status()[&ShardId::CATALOG].clone();
    let old = add_group(&mut cluster, 1);
    write_past_compaction(&mut cluster, A);
    cluster.wait(1_000);
    cluster.kill(C);
    let last_index = log(&cluster).last_index;
    for byte in 2..8 {
        add_group(&mut cluster, byte);
        write_past_compaction(&mut cluster, A);
        cluster.wait(1_000);
    }
    assert!(log(&cluster).first_index > last_index + 1);
    cluster.set_free_bytes(C, Some(10_000));
    cluster.start(C);
    for _ in 0..5_000 {
        cluster.wait(1);
        cluster.set_free_bytes(C, Some(10_000));
        assert!(cluster.view(C).unwrap().catalog().shard_of(&old).is_some());
    }
    assert_eq!(cluster.applied(C, SHARD), 0);
    converge(&mut cluster);
}

#[test]
fn reads_are_confirmed_while_the_followers_disks_are_busy() {
    let mut cluster = cluster(3);
    write(&mut cluster, A);
    cluster.wait(1_000);
    for id in [B, C] {
        cluster.stall_disk(id, 5_000);
    }
    cluster.propose(A, SHARD, "waits for the disks".into());
    cluster.wait(50);
    assert!(matches!(read(&mut cluster, A), Outcome::At(_)));
    converge(&mut cluster);
}

#[test]
fn a_follower_whose_disk_hangs_leaves_reads_to_others() {
    let mut cluster = cluster(5);
    cluster.wait(1_000);
    cluster.stall_disk(C, 1 << 30);
    cluster.kill(A);
    write(&mut cluster, B);
    cluster.wait_until("it serves no more", |cluster| {
        !cluster.view(C).unwrap().route(SHARD).serves()
    });
    converge(&mut cluster);
}

#[test]
fn a_deposed_leader_whose_disk_hangs_leaves_reads_to_others() {
    let mut cluster = cluster(3);
    cluster.stall_disk(A, 1 << 30);
    write(&mut cluster, B);
    cluster.wait_until("it serves no more", |cluster| {
        !cluster.view(A).unwrap().route(SHARD).serves()
    });
    converge(&mut cluster);
}

#[test]
fn a_leader_with_no_state_and_a_laggard_let_in_the_copy_that_has_it() {
    let mut cluster = cluster(3);
    cluster.kill(C);
    let index = write_past_compaction(&mut cluster, A);
    cluster.swap_disk(B, cluster.disk(B).copy());
    cluster.unmount(A, "state");
    cluster.heal();
    assert!(write(&mut cluster, B) > index);
    converge(&mut cluster);
}

#[test]
fn a_leader_that_cannot_read_an_old_item_sends_a_snapshot_instead() {
    let mut cluster = cluster(3);
    cluster.kill(C);
    write_many(&mut cluster, A, 100);
    cluster.wait(1_000);
    let mut segments = cluster.disk(A).paths();
    segments.retain(|path| path.ends_with(".wal"));
    let file = cluster.disk(A).open(&segments[1]).unwrap();
    file.write_at(4_000, &[0; 2_000]).unwrap();
    converge(&mut cluster);
    assert_eq!((cluster.life(A), cluster.summary().snapshots), (1, 1));
}

#[test]
fn a_crash_in_a_snapshot_and_a_start_without_the_state_cost_no_vote() {
    for changes in 0..60 {
        let mut cluster = Cluster::new(Settings::small(3), changes);
        cluster.wait(200);
        cluster.kill(C);
        write_many(&mut cluster, A, 400);
        cluster.start(C);
        super::reboots::crash_but_keep_memory(&mut cluster, C, changes);
        cluster.isolate(C);
        cluster.unmount(C, "state");
        cluster.start(C);
        // Its vote for a new leader makes it save what it knows.
        cluster.kill(A);
        cluster.mend_cuts();
        cluster.wait_until("B leads", |cluster| leader(cluster, B, SHARD) == Some(B));
        cluster.mount(C, "state", true);
        assert!(status(&cluster, C).votes, "after {changes} changes");
        converge(&mut cluster);
    }
}

#[test]
fn a_replica_that_cannot_read_an_item_which_it_has_yet_to_apply_fetches_a_snapshot() {
    with_3_and_5(|cluster| {
        let segments = |cluster: &mut Cluster| {
            let paths = cluster.disk(C).paths().into_iter();
            Vec::from_iter(paths.filter(|path| path.ends_with(".wal")))
        };
        // These fill the machine's backlog, so it is given none of the items after them.
        cluster.machine(C).unwrap().is_short_of_memory = true;
        write_many(cluster, A, 60);
        let last_given = segments(cluster).pop().unwrap();
        write_many(cluster, A, 100);
        cluster.wait(1_000);
        let next = segments(cluster).into_iter().find(|it| *it > last_given);
        let file = cluster.disk(C).open(&next.unwrap()).unwrap();
        file.write_at(4_000, &[0; 2_000]).unwrap();
        cluster.machine(C).unwrap().is_short_of_memory = false;
        converge(cluster);
        assert_eq!((cluster.life(C), cluster.summary().snapshots), (1, 1));
    });
}
