//! Disks that are empty, old, moved, damaged, full or failing.

use hearth_replica::consensus::Report;
use hearth_sim::Damage;
use hearth_store::disk::MemoryDisk;

use super::*;

/// A bare majority, with A and B in it, holds a write that the others lack. A's part goes away, and
/// B comes back on the disk that `lie` makes from an earlier image of it. No write may be taken
/// until A's part returns.
fn b_forgets(lie: impl Fn(&mut Cluster, MemoryDisk)) {
    b_forgets_with(true, lie);
}

/// Unless it `reboots`, its notes go back with its memory, so that only its disk and its peers can show the lie.
fn b_forgets_with(reboots: bool, lie: impl Fn(&mut Cluster, MemoryDisk)) {
    with_3_and_5(|cluster| {
        let ids = cluster.ids();
        let (laggards, holders): (Vec<_>, Vec<_>) =
            ids.iter().partition(|id| **id == C || id.0 == 5);
        write(cluster, A);
        let image = cluster.disk(B).image();
        let notes = (cluster.credentials(B).image(), cluster.memory(B).image());
        for (laggard, holder) in laggards
            .iter()
            .flat_map(|l| holders.iter().map(move |h| (*l, *h)))
        {
            if holder != B {
                cluster.cut(holder, laggard);
            }
        }
        let index = write_many(cluster, A, 5);
        cluster.wait(200);
        for id in holders.iter().filter(|id| **id != B) {
            cluster.kill(*id);
        }
        cluster.lose_trace(B);
        if !reboots {
            *cluster.credentials(B) = notes.0;
            *cluster.memory(B) = notes.1;
        }
        lie(cluster, image);
        if reboots {
            cluster.lose_trace(B);
        }
        cluster.start(B);
        assert_stopped(cluster, &[B, C]);
        assert!(!answers(cluster, B) && cluster.applied(C, SHARD) < index);
        cluster.heal();
        assert!(write(cluster, C) > index);
    });
}

#[test]
fn an_empty_disk_cannot_outvote_an_acknowledged_write() {
    b_forgets(|cluster, _| cluster.swap_disk(B, MemoryDisk::default()));
}

#[test]
fn an_old_copy_cannot_outvote_an_acknowledged_write() {
    b_forgets(|cluster, image| {
        cluster.swap_disk(B, image.copy());
    });
}

#[test]
fn a_rollback_in_place_is_caught_by_a_peer_even_one_that_has_restarted() {
    b_forgets(|cluster, image| {
        cluster.swap_disk(B, image);
        cluster.cut_power(C);
        cluster.start(C);
    });
}

#[test]
fn with_no_reboot_a_rollback_is_caught_by_a_peer_that_has_restarted_and_damage_by_the_node() {
    b_forgets_with(false, |cluster, image| {
        cluster.swap_disk(B, image);
        cluster.kill(C);
        cluster.start(C);
    });
    for damage in [Damage::FlipLastFrame, Damage::Cut, Damage::Remove] {
        b_forgets_with(false, |cluster, _| cluster.damage(B, "wal/0", damage));
    }
}

#[test]
fn a_rollback_is_caught_however_often_the_node_restarts_unseen() {
    for reboots in [true, false] {
        b_forgets_with(reboots, |cluster, image| {
            cluster.swap_disk(B, image);
            cluster.isolate(B);
            for _ in 0..5 {
                cluster.start(B);
                cluster.wait(700);
                cluster.kill(B);
            }
            cluster.mend_cuts();
        });
    }
}

#[test]
fn a_damaged_log_cannot_outvote_an_acknowledged_write() {
    for damage in [Damage::FlipLastFrame, Damage::Cut, Damage::Remove] {
        b_forgets(|cluster, _| cluster.damage(B, "wal/0", damage));
    }
}

#[test]
fn a_copy_that_no_reachable_peer_can_vouch_for_does_not_vote() {
    let mut cluster = cluster(3);
    write(&mut cluster, A);
    cluster.kill(C);
    cluster.wait(100);
    let copy = cluster.disk(B).copy();
    write(&mut cluster, A);
    cluster.kill(A);
    cluster.swap_disk(B, copy);
    cluster.start(B);
    cluster.start(C);
    assert_stopped(&mut cluster, &[B, C]);
    converge(&mut cluster);
}

#[test]
fn each_node_in_turn_is_wiped_and_answers_only_once_it_has_caught_up() {
    with_3_and_5(|cluster| {
        for id in cluster.ids() {
            let index = write_many(cluster, A, 200);
            cluster.swap_disk(id, MemoryDisk::default());
            cluster.start(id);
            cluster.wait_until("it answers", |cluster| answers(cluster, id));
            assert!(cluster.applied(id, SHARD) >= index);
            converge(cluster);
        }
    });
}

#[test]
fn lost_state_is_rebuilt_from_peers() {
    with_3_and_5(|cluster| {
        write_many(cluster, A, 300);
        cluster.damage(B, "state/0", Damage::Flip);
        converge(cluster);
        assert!(cluster.summary().snapshots > 0);
    });
}

#[test]
fn an_only_copy_that_is_damaged_is_neither_served_nor_erased() {
    let mut cluster = cluster(1);
    let index = write_many(&mut cluster, A, 300);
    cluster.wait(1_000);
    cluster.consensus(A).unwrap().report(SHARD, Report::Damaged);
    let output = cluster.consensus(A).unwrap().poll(0);
    assert!(output.tasks.is_empty() && !answers(&cluster, A));
    assert!(matches!(try_write(&mut cluster, A), Outcome::Refused(_)));
    assert!(matches!(read(&mut cluster, A), Outcome::Refused(_)));
    let node = cluster.view(A).unwrap();
    assert!(!node.is_ready() && node.route(ShardId(1)).answers);

    let backup = cluster.disk(A).copy();
    cluster.damage(A, "state/0", Damage::Flip);
    cluster.start(A);
    assert!(cluster.view(A).is_none());
    cluster.swap_disk(A, backup);
    cluster.start(A);
    cluster.accept_moves();
    assert!(write(&mut cluster, A) > index);
}

#[test]
fn a_node_goes_on_from_no_other_nodes_folder_or_copy_of_one() {
    for (is_copy, has_trace) in [(false, false), (false, true), (true, false), (true, true)] {
        with_3_and_5(|cluster| {
            write(cluster, A);
            let (own, other) = (cluster.disk(C).clone(), cluster.disk(B).clone());
            if !has_trace {
                cluster.lose_trace(C);
            }
            cluster.swap_disk(C, if is_copy { other.copy() } else { other.image() });
            // This lets the node stop. Its disk never gets that far.
            cluster.fail_disk_after(C, 1_000_000);
            cluster.start(C);
            assert!(cluster.view(C).is_none());
            cluster.swap_disk(C, own);
            cluster.start(C);
            write(cluster, C);
        });
    }
}

#[test]
fn moved_folders_wait_for_all_and_resume_from_the_most_advanced() {
    with_3_and_5(|cluster| {
        cluster.isolate(C);
        let index = write_many(cluster, A, 5);
        for id in cluster.ids() {
            cluster.swap_disk(id, cluster.disk(id).copy());
        }
        cluster.heal();
        cluster.kill(A);
        cluster.accept_moves();
        assert_stopped(cluster, &[B, C]);
        cluster.start(A);
        cluster.accept_moves();
        assert!(write(cluster, C) > index);
    });
}

#[test]
fn after_a_majority_is_lost_only_the_operator_can_go_on() {
    let mut cluster = cluster(3);
    write(&mut cluster, A);
    cluster.wait(100);
    cluster.isolate(C);
    write(&mut cluster, A);
    cluster.swap_disk(A, MemoryDisk::default());
    cluster.swap_disk(B, MemoryDisk::default());
    cluster.heal();
    assert_stopped(&mut cluster, &[A, B, C]);
    cluster.start_epoch(C);
    write(&mut cluster, A);
    assert!(
        [A, B, C]
            .iter()
            .all(|id| cluster.view(*id).unwrap().catalog().epoch() == 2)
    );
    converge(&mut cluster);
}

#[test]
fn full_disks_refuse_writes_and_recover_when_space_returns() {
    with_3_and_5(|cluster| {
        cluster.set_free_bytes(A, Some(20_000));
        write_many(cluster, B, 100);
        assert_ne!(leader(cluster, B, SHARD), Some(A));
        for id in cluster.ids() {
            cluster.set_free_bytes(id, Some(0));
        }
        let leader = leader(cluster, B, SHARD).unwrap();
        cluster.propose(leader, SHARD, "finds the disk full".into());
        cluster.wait(50);
        assert_eq!(
            try_write(cluster, leader),
            Outcome::Refused(Refusal::DiskFull)
        );
        cluster.wait(5_000);
        cluster.heal();
        write(cluster, A);
    });
}

#[test]
fn a_node_that_needs_a_new_log_starts_on_a_full_disk_and_catches_up_when_space_returns() {
    with_3_and_5(|cluster| {
        write(cluster, A);
        cluster.swap_disk(A, MemoryDisk::default());
        cluster.set_free_bytes(A, Some(0));
        cluster.start(A);
        write_many(cluster, B, 20);
        cluster.wait(3_000);
        assert!(cluster.running().contains(&A));
        cluster.heal();
        converge(cluster);
    });
}

#[test]
fn a_follower_that_cannot_apply_leaves_reads_to_others_unless_it_has_no_leader() {
    with_3_and_5(|cluster| {
        write(cluster, A);
        let route = |cluster: &Cluster, id| cluster.view(id).unwrap().route(SHARD);
        for id in cluster.ids() {
            assert!(route(cluster, id).serves());
        }
        // Its next checkpoint, and all after that, must wait for room.
        cluster.set_free_bytes(B, Some(10_000));
        write(cluster, A);
        cluster.wait_until("it lags", |cluster| route(cluster, B).lags);
        assert!(route(cluster, B).answers && route(cluster, A).serves());
        cluster.isolate(B);
        cluster.wait_until("it serves alone", |cluster| route(cluster, B).serves());
        cluster.mend_cuts();
        cluster.wait_until("it lags again", |cluster| route(cluster, B).lags);
        cluster.heal();
        cluster.wait_until("it has caught up", |cluster| route(cluster, B).serves());
    });
}

#[test]
fn a_follower_that_is_short_of_room_knows_that_it_is_behind_and_held_up() {
    with_3_and_5(|cluster| {
        write(cluster, A);
        let is_held_up = |cluster: &Cluster, id| cluster.view(id).unwrap().is_held_up();
        let route = |cluster: &Cluster| cluster.view(B).unwrap().route(SHARD);
        // There is room for a checkpoint, but none for commands.
        cluster.set_free_bytes(B, Some(20_000));
        write_many(cluster, A, 10);
        cluster.wait(10_000);
        write(cluster, A);
        cluster.wait(500);
        assert!(!route(cluster).serves() && !route(cluster).is_in_step());
        assert!(is_held_up(cluster, B) && !is_held_up(cluster, A));
        cluster.heal();
        cluster.wait_until("it has caught up", |cluster| {
            route(cluster).serves() && !is_held_up(cluster, B)
        });
    });
}

#[test]
fn a_checkpoint_waits_for_space_and_the_node_stays_up() {
    with_3_and_5(|cluster| {
        for id in cluster.ids() {
            cluster.set_free_bytes(id, Some(10_000));
        }
        // The nodes learn of the shortage only from this write.
        let index = write(cluster, A);
        cluster.wait(10_000);
        for id in cluster.ids() {
            assert!(status(cluster, id).flushed_index < index);
        }
        cluster.heal();
        cluster.wait_until("it is flushed", |cluster| {
            status(cluster, A).flushed_index > index
        });
    });
}

#[test]
fn a_snapshot_waits_for_space_and_the_node_stays_up() {
    with_3_and_5(|cluster| {
        let before = status(cluster, C);
        cluster.kill(C);
        while status(cluster, A).first_index <= before.last_index + 1 {
            write_many(cluster, A, 100);
        }
        cluster.set_free_bytes(C, Some(10_000));
        cluster.start(C);
        cluster.wait(10_000);
        assert!(status(cluster, C).flushed_index <= before.last_index);
    });
}

#[test]
fn a_failed_sync_stops_the_node_and_loses_nothing() {
    with_3_and_5(|cluster| {
        cluster.fail_disk_after(A, 1);
        write(cluster, B);
        assert!(cluster.view(A).is_none());
    });
}
