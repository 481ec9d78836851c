//! No node removes what may be the last or the best copy.

use hearth_replica::consensus::Report;
use hearth_store::disk::Disk;

use super::*;

/// Kills a node, and renames the files under `from` to lie under `to`, in the place of any there.
pub(super) fn move_files(cluster: &mut Cluster, id: NodeId, from: &str, to: &str) {
    cluster.kill(id);
    let disk = cluster.disk(id);
    for path in disk.paths().iter().filter(|path| path.starts_with(to)) {
        disk.remove(path).unwrap();
    }
    for path in disk.paths().iter().filter(|path| path.starts_with(from)) {
        disk.rename(path, &path.replacen(from, to, 1)).unwrap();
    }
}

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
            move_files(cluster, *id, "state/", "away/");
        }
        cluster.heal();
        cluster.wait(5_000);
        for id in &ids {
            assert!(!answers(cluster, *id));
            move_files(cluster, *id, "away/", "state/");
        }
        cluster.heal();
        assert!(write(cluster, A) > index);
    });
}

#[test]
fn state_outlasts_a_start_without_the_log_beside_a_laggard() {
    let mut cluster = cluster(3);
    cluster.kill(C);
    let index = write_past_compaction(&mut cluster, A);
    for id in [A, B] {
        move_files(&mut cluster, id, "wal/", "away/");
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
    // No peer that is up can tell this from a restart.
    cluster.swap_disk(B, image);
    cluster.start(B);
    cluster.start(C);
    cluster.wait_until("the others have a leader", |cluster| {
        leader(cluster, C, SHARD).is_some()
    });
    cluster.wait(100);
    cluster.start(A);
    cluster.wait(1_000);
    assert_stopped(&mut cluster, &ids);
    assert!(status(&cluster, A).commit_index >= index);
    cluster.start_epoch(C);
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
