//! Damage in the write-ahead logs of so many nodes that no majority could rebuild the rest.

use hearth_store::disk::Disk;

use super::*;

/// Flips a bit this far into a node's log, in hundredths, and gives the file.
fn flip(cluster: &Cluster, id: NodeId, percent: u64) -> String {
    let mut paths = cluster.disk(id).paths();
    paths.retain(|path| path.starts_with("wal/0"));
    let open = |path: &String| cluster.disk(id).open(path).unwrap();
    let size_bytes = |path: &String| open(path).size_bytes().unwrap();
    let mut offset = paths.iter().map(size_bytes).sum::<u64>() * percent / 100;
    while offset >= size_bytes(&paths[0]) {
        offset -= size_bytes(&paths.remove(0));
    }
    let (file, mut byte) = (open(&paths[0]), [0]);
    file.read_at(offset, &mut byte).unwrap();
    file.write_at(offset, &[byte[0] ^ 1]).unwrap();
    paths.remove(0)
}

fn has_set_aside(cluster: &Cluster, id: NodeId) -> bool {
    (cluster.disk(id).paths().iter()).any(|path| path.starts_with("wal/damaged-"))
}

fn restart_all_and_lose_nothing(cluster: &mut Cluster, index: u64) {
    cluster.ids().into_iter().for_each(|id| cluster.kill(id));
    cluster.heal();
    assert!(!cluster.ids().iter().any(|id| has_set_aside(cluster, *id)));
    assert!(write(cluster, A) > index);
    converge(cluster);
}

#[test]
fn a_running_node_replaces_any_damaged_part_of_its_log() {
    for percent in (0..100).step_by(9) {
        let cluster = &mut cluster(3);
        let index = write_many(cluster, A, 20);
        cluster.wait(2_000);
        for id in cluster.ids() {
            let path = flip(cluster, id, percent);
            let mark = cluster.disk(id).open("wal/synced").unwrap();
            cluster.wait_until("it is gone", |it| !it.disk(id).paths().contains(&path));
            cluster.wait(1_000);
            mark.truncate(10).unwrap();
            cluster.wait(10_000);
        }
        restart_all_and_lose_nothing(cluster, index);
    }
}

#[test]
fn a_start_loses_nothing_to_damage_that_checkpoints_stand_for() {
    for percent in (0..80).step_by(7) {
        let cluster = &mut cluster(3);
        write_many(cluster, A, 30);
        cluster.wait(2_000);
        let index = write(cluster, A);
        for id in cluster.ids() {
            flip(cluster, id, percent);
        }
        restart_all_and_lose_nothing(cluster, index);
        restart_all_and_lose_nothing(cluster, index);
    }
}

#[test]
fn a_log_is_kept_after_damage_only_with_every_item_that_it_needs() {
    let mut kept = 0;
    for percent in 0..100 {
        let cluster = &mut Cluster::new(Settings::small(3), percent);
        for count in 0..24 {
            cluster.machine(B).unwrap().is_hung = count > 12;
            write(cluster, A);
            cluster.wait(70);
        }
        let last_index = status(cluster, B).commit_index;
        cluster.kill(B);
        flip(cluster, B, percent);
        cluster.start(B);
        if !has_set_aside(cluster, B) {
            assert!(status(cluster, B).votes && status(cluster, B).last_index >= last_index);
            kept += 1;
        }
        converge(cluster);
    }
    assert!((20..70).contains(&kept), "{kept}");
}

#[test]
fn files_that_are_deleted_while_a_node_runs_are_written_again() {
    for nodes in [1, 3] {
        let cluster = &mut cluster(nodes);
        write_many(cluster, A, 100);
        for id in cluster.ids() {
            let paths = cluster.disk(id).paths();
            let logs = paths.iter().filter(|it| it.starts_with("wal/"));
            logs.for_each(|path| cluster.disk(id).remove(path).unwrap());
        }
        write_many(cluster, A, 40);
        cluster.wait(3_000);
        let index = write(cluster, A);
        restart_all_and_lose_nothing(cluster, index);
    }
}

/// A limit: the next start would set the whole log aside, so the node confirms nothing more in it.
#[test]
fn a_node_stops_if_an_only_copy_cannot_read_an_item_which_it_has_yet_to_apply() {
    let cluster = &mut cluster(1);
    write(cluster, A);
    cluster.machine(A).unwrap().is_hung = true;
    cluster.propose(A, SHARD, vec![7; 8_000].into());
    cluster.wait(100);
    // This harms no file, but has the simulator allow for a stop.
    cluster.damage(A, "no file", hearth_sim::Damage::FlipLastFrame);
    cluster.start(A);
    flip(cluster, A, 60);
    cluster.wait(5_000);
    assert!(cluster.view(A).is_none());
}
