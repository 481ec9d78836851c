//! Nodes that may have forgotten what they acknowledged, and nodes that only seem to have.

use hearth_core::GroupId;
use hearth_replica::catalog::Change;
use hearth_sim::Damage;
use hearth_store::disk::MemoryDisk;

use super::catalog::{join, start_move};
use super::*;

/// Kills all but a bare majority, which has A and B in it, and gives those that it killed.
pub(super) fn leave_bare_majority(cluster: &mut Cluster) -> Vec<NodeId> {
    let is_laggard = |id: &NodeId| *id == C || id.0 == 5;
    let laggards: Vec<_> = cluster.ids().into_iter().filter(is_laggard).collect();
    laggards.iter().for_each(|id| cluster.kill(*id));
    write(cluster, A);
    cluster.wait(1_000);
    laggards
}

/// A bare majority saves a write and loses power in the same instant. Gives
/// the write's index, and the nodes that lack it.
fn power_fails_on_a_write(cluster: &mut Cluster) -> (u64, Vec<NodeId>) {
    let laggards = leave_bare_majority(cluster);
    let index = write(cluster, A);
    for id in cluster.running() {
        cluster.cut_power(id);
    }
    (index, laggards)
}

#[test]
fn a_flip_in_the_last_synced_frame_does_not_pass_for_a_torn_write() {
    for (nodes, seed) in [3, 5].into_iter().flat_map(|n| (0..6).map(move |s| (n, s))) {
        let cluster = &mut Cluster::new(Settings::small(nodes), seed);
        let (index, laggards) = power_fails_on_a_write(cluster);
        cluster.damage(B, "", Damage::FlipLastFrame);
        cluster.lose_trace(B);
        cluster.start(B);
        laggards.iter().for_each(|id| cluster.start(*id));
        assert_stopped(cluster, &[B, C]);
        cluster.heal();
        assert!(write(cluster, C) > index);
        converge(cluster);
    }
}

#[test]
fn a_bare_majority_goes_on_after_a_power_cut_at_any_step_of_a_write() {
    for (nodes, steps) in [3, 5].into_iter().flat_map(|n| (0..8).map(move |s| (n, s))) {
        let cluster = &mut Cluster::new(Settings::small(nodes), steps);
        let (index, laggards) = power_fails_on_a_write(cluster);
        let holders = cluster
            .ids()
            .into_iter()
            .filter(|id| !laggards.contains(id));
        let holders: Vec<_> = holders.collect();
        holders.iter().for_each(|id| cluster.start(*id));
        super::reboots::go_on_once_asked(cluster);
        write(cluster, A);
        holders
            .iter()
            .for_each(|id| cluster.fail_disk_after(*id, steps));
        cluster.wait_until("a disk fails", |cluster| {
            if let Some(leader) = leader(cluster, A, SHARD) {
                cluster.propose(leader, SHARD, vec![7; 500].into());
            }
            cluster.running() != holders
        });
        for id in &holders {
            cluster.cut_power(*id);
            cluster.disk(*id).fail_after(None);
            cluster.start(*id);
        }
        super::reboots::go_on_once_asked(cluster);
        assert!(write(cluster, A) > index);
        converge(cluster);
    }
}

/// A bare majority saves a write, and B's disk is then rolled back in place to before it. Only
/// the rest of that majority know, and are left running but cut off. Gives the write's index, and
/// the nodes that lack it.
fn b_is_rolled_back(cluster: &mut Cluster) -> (u64, Vec<NodeId>) {
    let laggards = leave_bare_majority(cluster);
    let image = cluster.disk(B).image();
    let index = write(cluster, A);
    cluster.wait(300);
    cluster.swap_disk(B, image);
    for id in cluster.running() {
        cluster.isolate(id);
    }
    (index, laggards)
}

/// The same where only the witnesses can tell: once after a reboot, and once with B's notes gone back too.
fn with_a_rollback_that_leaves_no_trace(story: impl Fn(&mut Cluster, u64, Vec<NodeId>)) {
    for reboots in [true, false] {
        with_3_and_5(|cluster| {
            let notes = (cluster.credentials(B).image(), cluster.memory(B).image());
            let (index, laggards) = b_is_rolled_back(cluster);
            cluster.lose_trace(B);
            if !reboots {
                *cluster.credentials(B) = notes.0;
                *cluster.memory(B) = notes.1;
            }
            story(cluster, index, laggards);
        });
    }
}

#[test]
fn the_trace_catches_a_rollback_whose_witnesses_are_all_away() {
    with_3_and_5(|cluster| {
        let (index, laggards) = b_is_rolled_back(cluster);
        cluster.start(B);
        laggards.iter().for_each(|id| cluster.start(*id));
        assert_stopped(cluster, &[B, C]);
        cluster.heal();
        assert!(write(cluster, C) > index);
    });
}

#[test]
fn a_witness_that_is_slow_to_be_heard_is_waited_for() {
    with_a_rollback_that_leaves_no_trace(|cluster, index, laggards| {
        cluster.start(B);
        laggards.iter().for_each(|id| cluster.start(*id));
        cluster.wait(2_500);
        assert_eq!(leader(cluster, C, SHARD), None);
        cluster.heal();
        assert!(write(cluster, C) > index);
    });
}

fn restart_often(cluster: &mut Cluster, id: NodeId) {
    for _ in 0..100 {
        cluster.start(id);
        cluster.wait(250);
        cluster.kill(id);
    }
}

#[test]
fn a_rollback_is_caught_after_any_number_of_restarts() {
    with_a_rollback_that_leaves_no_trace(|cluster, index, laggards| {
        restart_often(cluster, B);
        // The witnesses are heard, but hear nothing and so cannot lead.
        for id in cluster.running() {
            cluster.kill(id);
            cluster.start(id);
        }
        cluster.mend_cuts();
        for id in cluster.running() {
            cluster.cut(B, id);
            laggards
                .iter()
                .for_each(|laggard| cluster.cut(*laggard, id));
        }
        cluster.start(B);
        laggards.iter().for_each(|id| cluster.start(*id));
        assert_stopped(cluster, &[B, C]);
        cluster.heal();
        assert!(write(cluster, C) > index);
    });
}

#[test]
fn a_peer_that_was_away_or_went_back_condemns_no_sound_disk_however_often_that_restarted() {
    for goes_back in [false, true] {
        let cluster = &mut cluster(3);
        write(cluster, A);
        cluster.wait(300);
        cluster.kill(A);
        let image = cluster.disk(A).image();
        if goes_back {
            cluster.start(A);
        }
        for id in [B, C] {
            restart_often(cluster, id);
            cluster.start(id);
            write(cluster, id);
        }
        cluster.swap_disk(A, image);
        cluster.start(A);
        write(cluster, A);
        converge(cluster);
    }
}

/// Grows a cluster of one node, and saves writes that the first disks lack. Gives the last index.
pub(super) fn grow(cluster: &mut Cluster, nodes: u16) -> u64 {
    (1..nodes).for_each(|_| join(cluster));
    for shard in Vec::from_iter(cluster.shards().chain([ShardId::CATALOG])) {
        start_move(cluster, shard, &Vec::from_iter(1..=nodes));
    }
    converge(cluster);
    write_many(cluster, B, 5)
}

/// Puts A back on `disk`, as its usual command would start it. Its peers are out of reach for a
/// while if it has its trace, and are heard as soon as they dial again if not.
fn a_returns_from_before_the_growth(cluster: &mut Cluster, disk: MemoryDisk, has_trace: bool) {
    cluster.swap_disk(A, disk);
    if !has_trace {
        cluster.lose_trace(A);
    }
    cluster.isolate(A);
    cluster.start(A);
    let plan = cluster.settings().plan();
    cluster.consensus(A).unwrap().found(plan).unwrap();
    for _ in 0..if has_trace { 15_000 } else { 300 } {
        cluster.step();
        assert!(!answers(cluster, A) && leader(cluster, A, SHARD).is_none());
    }
    cluster.heal();
}

#[test]
fn an_image_from_before_the_cluster_grew_neither_leads_nor_founds() {
    let images: [fn(&MemoryDisk) -> MemoryDisk; 3] = [MemoryDisk::image, MemoryDisk::copy, |_| {
        MemoryDisk::default()
    }];
    for (nodes, has_trace) in [(3, true), (3, false), (5, true), (5, false)] {
        for image_of in images {
            let cluster = &mut cluster(1);
            write(cluster, A);
            let image = image_of(cluster.disk(A));
            let index = grow(cluster, nodes);
            a_returns_from_before_the_growth(cluster, image, has_trace);
            assert!(write(cluster, A) > index);
            converge(cluster);
        }
    }
}

#[test]
fn an_image_from_before_the_cluster_grew_is_rebuilt_though_it_lacks_its_state() {
    for nodes in [3, 5] {
        let cluster = &mut cluster(1);
        super::custody::write_past_compaction(cluster, A);
        let image = cluster.disk(A).image();
        let index = grow(cluster, nodes);
        cluster.swap_disk(A, image);
        cluster.unmount(A, "state");
        cluster.start(A);
        assert!(write(cluster, A) > index);
        converge(cluster);
    }
}

#[test]
fn the_trace_shows_an_image_from_before_the_growth_even_after_a_power_cut() {
    for seed in 0..20 {
        let cluster = &mut Cluster::new(Settings::small(1), seed);
        write(cluster, A);
        let image = cluster.disk(A).image();
        let index = grow(cluster, 3);
        cluster.cut_power(A);
        a_returns_from_before_the_growth(cluster, image, true);
        assert!(write(cluster, A) > index);
    }
}

#[test]
fn a_log_that_returns_beside_a_later_state_halts_nothing() {
    with_3_and_5(|cluster| {
        // A is left with items that are never committed, past the others' next checkpoint.
        write(cluster, A);
        cluster.isolate(A);
        for _ in 0..30 {
            cluster.propose(A, SHARD, vec![1; 10].into());
            cluster.wait(3);
        }
        let last_index = status(cluster, A).last_index;
        cluster.unmount(A, "wal");
        let index = write(cluster, B);
        cluster.heal();
        cluster.wait_until("its state has gone on", |cluster| {
            let replicas = cluster.view(A).unwrap().status();
            (replicas.get(&SHARD)).is_some_and(|it| it.flushed_index >= index)
        });
        assert!(status(cluster, A).flushed_index <= last_index);
        cluster.mount(A, "wal", true);
        cluster.wait(1_000);
        assert!(write(cluster, A) > index);
    });
}

#[test]
fn a_cluster_that_was_founded_a_second_time_stops_once_the_first_is_heard() {
    let cluster = &mut cluster(1);
    let index = grow(cluster, 3);
    cluster.swap_disk(A, MemoryDisk::default());
    cluster.lose_trace(A);
    cluster.isolate(A);
    cluster.start(A);
    let plan = cluster.settings().plan();
    cluster.consensus(A).unwrap().found(plan).unwrap();
    cluster.wait_until("it founds", |cluster| answers(cluster, A));
    cluster.heal();
    cluster.wait(200);
    assert_stopped(cluster, &[A]);
    assert!(!answers(cluster, A));

    cluster.swap_disk(A, MemoryDisk::default());
    cluster.start(A);
    assert!(write(cluster, A) > index);
    converge(cluster);
}

/// Has each of `ids` run for a while on an empty folder, and then gives it its disk back.
fn start_once_without_disks(cluster: &mut Cluster, ids: &[NodeId]) {
    let disks: Vec<_> = ids.iter().map(|id| cluster.disk(*id).clone()).collect();
    for id in ids {
        cluster.swap_disk(*id, MemoryDisk::default());
    }
    ids.iter().for_each(|id| cluster.start(*id));
    cluster.wait(15_000);
    for (id, disk) in ids.iter().zip(disks) {
        cluster.swap_disk(*id, disk);
    }
    ids.iter().for_each(|id| cluster.start(*id));
}

#[test]
fn disks_that_were_away_for_one_start_vote_again_at_once() {
    with_3_and_5(|cluster| {
        let index = write(cluster, A);
        let ids = cluster.ids();
        let majority = &ids[ids.len() / 2..];
        start_once_without_disks(cluster, majority);
        // The nodes that saw the empty folders are heard, and are then not needed.
        cluster.wait(20);
        ids[..ids.len() / 2].iter().for_each(|id| cluster.kill(*id));
        assert!(write(cluster, C) > index);
    });
}

#[test]
fn disks_that_were_away_are_good_though_their_stand_ins_took_part_in_other_shards() {
    let settings = Settings {
        replicas: 3,
        shards: 5,
        ..Settings::small(5)
    };
    let cluster = &mut Cluster::new(settings, 1);
    let index = write(cluster, A);
    let voters = status(cluster, A).voters;
    let is_in_catalog = |id: &NodeId| {
        let catalog = cluster.view(A).unwrap().catalog();
        catalog.placements()[&ShardId::CATALOG].nodes.contains(id)
    };
    let mut away = voters;
    away.sort_by_key(is_in_catalog);
    start_once_without_disks(cluster, &away[..2]);
    assert!(write(cluster, A) > index);
    converge(cluster);
}

/// Puts every node back on an old copy of its disk, or on an empty one, with no trace to tell.
fn go_back(cluster: &mut Cluster, copies: &[MemoryDisk]) {
    for (place, id) in cluster.ids().into_iter().enumerate() {
        cluster.swap_disk(
            id,
            copies.get(place).map(MemoryDisk::copy).unwrap_or_default(),
        );
        cluster.lose_trace(id);
    }
    cluster.heal();
}

fn copies_of(cluster: &Cluster) -> Vec<MemoryDisk> {
    Vec::from_iter(cluster.ids().iter().map(|id| cluster.disk(*id).copy()))
}

#[test]
fn old_copies_make_no_majority_by_themselves_even_after_a_restart() {
    for (nodes, copies) in [(1, 1), (3, 3), (3, 2), (5, 5), (5, 3)] {
        let cluster = &mut cluster(nodes);
        write(cluster, A);
        let old = copies_of(cluster);
        write(cluster, A);
        go_back(cluster, &old[..copies]);
        let ids = cluster.ids();
        assert_stopped(cluster, &ids);
        ids.iter().for_each(|id| cluster.cut_power(*id));
        cluster.heal();
        assert_stopped(cluster, &ids);
        assert!(!answers(cluster, A));
    }
}

#[test]
fn the_word_that_folders_were_moved_covers_no_later_copy() {
    let cluster = &mut cluster(3);
    let index = write(cluster, A);
    let moved = copies_of(cluster);
    go_back(cluster, &moved);
    cluster.accept_moves();
    assert!(write(cluster, A) > index);
    go_back(cluster, &moved);
    assert_stopped(cluster, &[A, B, C]);
}

#[test]
fn a_log_that_went_on_alone_from_before_the_growth_is_not_joined_to_the_real_one() {
    let cluster = &mut cluster(1);
    write(cluster, A);
    cluster.wait(1_000);
    let image = cluster.disk(A).image();
    // The real log begins its second term later than the image will.
    write(cluster, A);
    cluster.kill(A);
    cluster.start(A);
    write(cluster, A);
    let index = grow(cluster, 3);
    cluster.swap_disk(A, image);
    cluster.lose_trace(A);
    cluster.isolate(A);
    cluster.start(A);
    cluster.wait_until("it leads", |cluster| leader(cluster, A, SHARD) == Some(A));
    cluster.wait(50);
    cluster.heal();
    cluster.wait(50);
    assert!(write(cluster, B) > index);
    converge(cluster);
}

fn put_back(cluster: &mut Cluster, disks: Vec<MemoryDisk>) {
    for (id, disk) in cluster.ids().into_iter().zip(disks) {
        cluster.swap_disk(id, disk);
    }
    cluster.heal();
}

/// Stops every node, and starts it on a copy of its disk. Gives the originals.
fn start_on_copies(cluster: &mut Cluster) -> Vec<MemoryDisk> {
    let ids = cluster.ids();
    ids.iter().for_each(|id| cluster.kill(*id));
    let originals = Vec::from_iter(ids.iter().map(|id| cluster.disk(*id).clone()));
    put_back(cluster, copies_of(cluster));
    originals
}

#[test]
fn the_originals_are_good_after_a_move_that_was_given_up() {
    for nodes in [1, 3, 5] {
        let cluster = &mut cluster(nodes);
        let index = write(cluster, A);
        let originals = start_on_copies(cluster);
        for _ in 0..6 {
            cluster.wait(2_000);
            cluster.ids().into_iter().for_each(|id| cluster.kill(id));
            cluster.heal();
        }
        put_back(cluster, originals);
        assert!(write(cluster, A) > index);
    }
}

#[test]
fn the_originals_are_old_once_their_copies_have_gone_on() {
    for (nodes, is_recovered) in [(1, false), (3, false), (1, true), (3, true)] {
        let cluster = &mut cluster(nodes);
        write(cluster, A);
        cluster.wait(1_000);
        let originals = start_on_copies(cluster);
        match is_recovered {
            true => {
                cluster.wait(1_000);
                cluster.start_epoch(A);
            }
            false => cluster.accept_moves(),
        }
        write(cluster, A);
        put_back(cluster, originals);
        let ids = cluster.ids();
        assert_stopped(cluster, &ids);
    }
}

#[test]
fn a_trace_from_an_old_backup_condemns_no_disk() {
    let cluster = &mut cluster(1);
    let index = write(cluster, A);
    let backup = cluster.credentials(A).copy();
    restart_often(cluster, A);
    *cluster.credentials(A) = backup;
    cluster.start(A);
    assert!(write(cluster, A) > index);
}

/// B has the only replica of a shard, and starts on `disk`. That shard is then given up. Gives B's
/// own disk too, and the shard's last index.
fn b_runs_on_until_its_shard_is_given_up(
    disk: impl FnOnce(&Cluster) -> MemoryDisk,
) -> (Cluster, MemoryDisk, u64) {
    let mut cluster = Cluster::new(
        Settings {
            replicas: 1,
            ..Settings::small(3)
        },
        1,
    );
    catalog::place(&mut cluster, ShardId::CATALOG, [1]);
    catalog::place(&mut cluster, ShardId(1), [1]);
    catalog::place(&mut cluster, SHARD, [2]);
    let index = write(&mut cluster, B);
    cluster.kill(B);
    let own = cluster.disk(B).clone();
    cluster.swap_disk(B, disk(&cluster));
    cluster.start(B);
    cluster.wait(5_000);
    catalog::change(&mut cluster, A, Change::GiveUp(vec![SHARD]));
    cluster.wait_until("all are ready", Cluster::is_ready);
    catalog::change(&mut cluster, A, Change::AddGroup(GroupId([1; 20])));
    cluster.wait(1_000);
    (cluster, own, index)
}

#[test]
fn a_disk_that_returns_after_its_shard_was_given_up_goes_on() {
    let (mut cluster, own, index) =
        b_runs_on_until_its_shard_is_given_up(|_| MemoryDisk::default());
    cluster.swap_disk(B, own);
    cluster.start(B);
    assert!(write(&mut cluster, A) > index);
}

#[test]
fn giving_a_shard_up_vouches_for_no_copy_of_it() {
    let (mut cluster, ..) = b_runs_on_until_its_shard_is_given_up(|it| it.disk(B).copy());
    assert_stopped(&mut cluster, &[B]);
}

#[test]
fn a_disk_that_returns_after_a_recovery_found_no_copy_of_its_shard_goes_on() {
    let (mut cluster, own, index) =
        b_runs_on_until_its_shard_is_given_up(|_| MemoryDisk::default());
    catalog::change(
        &mut cluster,
        A,
        Change::ListGroups(SHARD, vec![GroupId([2; 20])]),
    );
    cluster.start_epoch(A);
    cluster.wait(2_000);
    cluster.swap_disk(B, own);
    cluster.start(B);
    assert!(write(&mut cluster, A) > index);
}
