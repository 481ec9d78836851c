//! The operator's recovery, when the survivors had missed different things.

use std::collections::BTreeSet;

use hearth_core::GroupId;
use hearth_replica::catalog::{Change, Placement};
use hearth_replica::consensus::Obstacle;
use hearth_store::disk::MemoryDisk;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use super::catalog::{change, five_nodes_with_three_replicas, place, start_move};
use super::custody::write_past_compaction;
use super::*;

const D: NodeId = NodeId(4);
const E: NodeId = NodeId(5);

/// Starts these nodes on empty disks, and gives their own.
fn lose_disks<const N: usize>(cluster: &mut Cluster, ids: [NodeId; N]) -> [MemoryDisk; N] {
    let old = ids.map(|id| {
        let disk = cluster.disk(id).clone();
        cluster.swap_disk(id, MemoryDisk::default());
        disk
    });
    ids.into_iter().for_each(|id| cluster.start(id));
    old
}

/// A is away while its shard moves from A, B and C to D, B and C, and takes writes there. Then B and
/// C lose their disks, and A is back. Gives the index of the last write, which D has.
fn replace_a_and_lose_the_others(cluster: &mut Cluster) -> u64 {
    place(cluster, ShardId::CATALOG, [1, 2, 3]);
    place(cluster, SHARD, [1, 2, 3]);
    write(cluster, A);
    cluster.kill(A);
    let version = cluster.view(B).unwrap().catalog().placements()[&SHARD].version + 1;
    let nodes = vec![D, B, C];
    let placement = Placement { version, nodes };
    change(cluster, B, Change::Place(SHARD, placement));
    cluster.wait_until("D has the shard", |it| answers(it, D));
    let index = write_many(cluster, B, 5);
    cluster.wait_until("D has it all", |it| it.applied(D, SHARD) >= index);
    lose_disks(cluster, [B, C]);
    cluster.start(A);
    cluster.wait(3_000);
    index
}

#[test]
fn a_shard_goes_on_from_the_best_copy_though_a_replaced_node_is_asked() {
    let mut cluster = five_nodes_with_three_replicas();
    let index = replace_a_and_lose_the_others(&mut cluster);
    cluster.start_epoch(A);
    assert!(write(&mut cluster, A) > index);
    converge(&mut cluster);
    let placements = cluster.view(A).unwrap().catalog().placements();
    assert_eq!(placements[&SHARD].nodes, [D, B, C]);
}

#[test]
fn a_node_that_is_away_must_be_named_and_changes_nothing_when_it_is_back() {
    let mut cluster = five_nodes_with_three_replicas();
    replace_a_and_lose_the_others(&mut cluster);
    cluster.kill(D);
    let away = BTreeSet::from([D]);
    let refusal = cluster.recover(A, &BTreeSet::new());
    assert_eq!(refusal, Err(Obstacle::Away(away.clone())));
    assert_eq!(cluster.recover(A, &away), Ok(()));
    write(&mut cluster, A);
    cluster.start(D);
    converge(&mut cluster);
}

#[test]
fn two_of_three_nodes_go_on_without_the_third_but_one_alone_does_not() {
    let mut cluster = cluster(3);
    let index = write(&mut cluster, A);
    cluster.wait(500);
    lose_disks(&mut cluster, [B, C]);
    [B, C].into_iter().for_each(|id| cluster.kill(id));
    assert_eq!(cluster.recover(A, &[B, C].into()), Err(Obstacle::TooFew));
    cluster.start(B);
    cluster.wait(1_000);
    assert_eq!(cluster.recover(A, &[C].into()), Ok(()));
    assert!(write(&mut cluster, A) > index);
    cluster.start(C);
    converge(&mut cluster);
}

#[test]
fn after_a_proved_loss_no_majority_is_taken_for_whole() {
    let mut cluster = cluster(3);
    write(&mut cluster, A);
    cluster.kill(C);
    write(&mut cluster, A);
    change(&mut cluster, A, Change::HaltGroup(GroupId([7; 20]), 1));
    let refusal = cluster.recover(A, &BTreeSet::new());
    assert_eq!(refusal, Err(Obstacle::Away([C].into())));
    cluster.start_epoch(A);
    write(&mut cluster, A);
    converge(&mut cluster);
    let epoch = cluster.view(A).unwrap().catalog().epoch();
    assert_eq!(status(&cluster, C).epoch, epoch);
}

#[test]
fn a_replica_with_a_full_disk_does_not_hold_up_a_recovered_shard() {
    let mut cluster = cluster(3);
    let index = write(&mut cluster, A);
    cluster.wait(500);
    lose_disks(&mut cluster, [B, C]);
    cluster.set_free_bytes(C, Some(20_000));
    cluster.wait(4_000);
    let (recovery, nodes) = cluster.plan_recovery(A, &BTreeSet::new()).unwrap();
    for id in nodes {
        assert!(cluster.consensus(id).unwrap().enter_epoch(&recovery));
    }
    cluster.wait_until("A has resumed", |it| {
        it.consensus(A).unwrap().resume(&recovery)
    });
    assert!(write(&mut cluster, A) > index);
    converge(&mut cluster);
}

#[test]
fn the_catalog_goes_on_from_a_node_that_only_followed_it() {
    let mut cluster = five_nodes_with_three_replicas();
    place(&mut cluster, ShardId::CATALOG, [1, 2, 3]);
    cluster.kill(A);
    let group = GroupId([7; 20]);
    change(&mut cluster, B, Change::AddGroup(group));
    lose_disks(&mut cluster, [B, C]);
    cluster.start(A);
    cluster.wait(3_000);
    cluster.start_epoch(A);
    converge(&mut cluster);
    assert!(
        cluster
            .view(A)
            .unwrap()
            .catalog()
            .shard_of(&group)
            .is_some()
    );
}

#[test]
fn the_catalog_takes_a_placement_that_only_the_shard_remembers() {
    let mut cluster = five_nodes_with_three_replicas();
    place(&mut cluster, ShardId::CATALOG, [1, 2, 3]);
    place(&mut cluster, SHARD, [1, 2, 3]);
    // D and E get the shard from its leader, but hear nothing from the catalog's.
    place(&mut cluster, SHARD, [2, 1, 3]);
    cluster.cut(A, D);
    cluster.cut(A, E);
    cluster.kill(C);
    let version = cluster.view(A).unwrap().catalog().placements()[&SHARD].version + 1;
    let nodes = vec![B, D, E];
    let placement = Placement { version, nodes };
    (cluster.consensus(A).unwrap()).change_catalog(Change::Place(SHARD, placement));
    cluster.wait_until("the shard has moved", |it| answers(it, D) && answers(it, E));
    let index = write(&mut cluster, B);
    lose_disks(&mut cluster, [A, B]);
    cluster.heal();
    cluster.wait(3_000);
    cluster.start_epoch(C);
    assert!(write(&mut cluster, C) > index);
    converge(&mut cluster);
    start_move(&mut cluster, SHARD, &[1, 2, 3]);
    converge(&mut cluster);
}

#[test]
fn disks_from_before_a_recovery_are_never_spliced_into_the_new_log() {
    for (lost_writes, new_writes) in [(12, 30), (30, 3), (1, 1)] {
        let mut cluster = cluster(3);
        write(&mut cluster, A);
        cluster.kill(A);
        write_many(&mut cluster, B, lost_writes);
        let old = lose_disks(&mut cluster, [B, C]);
        cluster.start(A);
        cluster.wait(3_000);
        cluster.start_epoch(A);
        let index = write_many(&mut cluster, A, new_writes);
        converge(&mut cluster);
        for (id, disk) in [B, C].into_iter().zip(old) {
            cluster.swap_disk(id, disk);
            converge(&mut cluster);
            assert!(matches!(read(&mut cluster, id), Outcome::At(at) if at >= index));
        }
        assert!(write(&mut cluster, B) > index);
        converge(&mut cluster);
    }
}

#[test]
fn every_read_of_a_catalog_that_is_being_set_aside_is_answered() {
    let mut cluster = cluster(3);
    let [old, _] = lose_disks(&mut cluster, [B, C]);
    cluster.wait(3_000);
    cluster.start_epoch(A);
    converge(&mut cluster);
    cluster.swap_disk(B, old);
    cluster.start(B);
    for _ in 0..1_000 {
        cluster.read(B, ShardId::CATALOG);
        cluster.step();
    }
    converge(&mut cluster);
}

#[test]
fn state_with_no_log_counts_at_its_index_even_if_no_catalog_is_left() {
    for without_logs in [&[A, B][..], &[A, B, C]] {
        let mut cluster = cluster(3);
        cluster.kill(C);
        let index = write_past_compaction(&mut cluster, A);
        cluster.wait(1_000);
        for id in without_logs {
            cluster.unmount(*id, "wal");
        }
        cluster.heal();
        cluster.wait(4_000);
        cluster.start_epoch(C);
        assert!(write(&mut cluster, C) > index);
        converge(&mut cluster);
    }
}

#[test]
fn a_log_with_no_state_passes_its_items_to_a_copy_that_lags() {
    let mut cluster = cluster(3);
    write_past_compaction(&mut cluster, A);
    cluster.wait(1_000);
    cluster.kill(C);
    let index = write_many(&mut cluster, A, 5);
    cluster.unmount(A, "state");
    lose_disks(&mut cluster, [B]);
    cluster.swap_disk(C, cluster.disk(C).copy());
    cluster.start(A);
    cluster.start(C);
    cluster.wait(100);
    cluster.start_epoch(C);
    assert!(write(&mut cluster, C) > index);
    converge(&mut cluster);
}

#[test]
fn no_shard_begins_again_on_folders_that_stand_in_for_the_disks_of_a_lost_one() {
    let stands_in = |cluster: &Cluster, id| {
        let node = cluster.view(id).unwrap();
        node.catalog().folder(id) != Some(node.folder())
    };
    for (nodes, replicas) in [(3, 1), (5, 3)] {
        let (shards, small) = (15, Settings::small(nodes));
        let mut cluster = Cluster::new(
            Settings {
                shards,
                replicas,
                ..small
            },
            1,
        );
        change(&mut cluster, A, Change::AddGroup(GroupId([1; 20])));
        let index = write(&mut cluster, A);
        let placements = |it: &Cluster| it.view(A).unwrap().catalog().placements().clone();
        let victims = placements(&cluster)[&SHARD].nodes.clone();
        let is_on_victims = |it: &&Placement| it.nodes.iter().all(|id| victims.contains(id));
        assert!(placements(&cluster).values().filter(is_on_victims).count() > 1);
        let disks = Vec::from_iter(victims.iter().map(|id| lose_disks(&mut cluster, [*id])));
        cluster.wait(3_000);
        let keeper = NodeId(nodes);
        cluster.start_epoch(keeper);
        cluster.wait(3_000);
        assert_eq!(
            placements(&cluster).values().filter(is_on_victims).count(),
            1
        );

        // The steward must keep shards away too, also after a restart.
        for id in &victims {
            cluster.kill(*id);
            cluster.start(*id);
            cluster.wait(3_000);
            assert!(stands_in(&cluster, *id));
        }
        for (id, [disk]) in victims.iter().zip(disks) {
            cluster.swap_disk(*id, disk);
            cluster.start(*id);
        }
        cluster.wait(3_000);
        cluster.start_epoch(keeper);
        assert!(write(&mut cluster, A) > index);
        converge(&mut cluster);
        change(&mut cluster, A, Change::AddGroup(GroupId([2; 20])));
        assert!(!stands_in(&cluster, victims[0]));
    }
}

#[test]
fn an_empty_shard_begins_again_though_no_survivor_is_known_to_be_on_its_own_folder() {
    let mut cluster = five_nodes_with_three_replicas();
    for shard in [ShardId::CATALOG, SHARD] {
        place(&mut cluster, shard, [1, 2, 3]);
    }
    place(&mut cluster, ShardId(1), [3, 4, 5]);
    // These two copy the catalog, but claim nothing while a shard of theirs has no leader.
    lose_disks(&mut cluster, [D, E]);
    cluster.wait(3_000);
    lose_disks(&mut cluster, [A, B, C]);
    cluster.wait(3_000);
    cluster.start_epoch(D);
    write(&mut cluster, D);
    converge(&mut cluster);
}

/// Moves, writes and an absence; lost disks; a recovery that a power cut interrupts; a whole one; and
/// then the old disks. `SEEDS=40..1000` runs others.
#[test]
fn random_disasters_and_interrupted_recoveries_keep_one_log() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..40".into());
    let (first, end) = seeds.split_once("..").unwrap();
    (first.parse().unwrap()..end.parse().unwrap()).for_each(random_disaster);
}

fn random_disaster(seed: u64) {
    println!("seed {seed}");
    let mut rng = StdRng::seed_from_u64(seed);
    let settings = Settings {
        replicas: *[3, 3, 5].choose(&mut rng).unwrap(),
        ..Settings::small(rng.random_range(5..=7))
    };
    let (replicas, mut cluster) = (settings.replicas, Cluster::new(settings, seed));
    let cluster = &mut cluster;
    for _ in 0..2 {
        let mut ids = cluster.ids();
        ids.shuffle(&mut rng);
        let (away, edge) = (ids[0], ids[1]);
        write_many(cluster, edge, rng.random_range(1..20));
        cluster.cut_power(away);
        for _ in 0..rng.random_range(0..4) {
            let shard = *[SHARD, ShardId::CATALOG].choose(&mut rng).unwrap();
            let version = cluster.view(edge).unwrap().catalog().placements()[&shard].version + 1;
            let nodes = Vec::from_iter(ids.choose_multiple(&mut rng, replicas).copied());
            let change = Change::Place(shard, Placement { version, nodes });
            cluster.consensus(edge).unwrap().change_catalog(change);
            cluster.wait(rng.random_range(0..400));
            write_many(cluster, edge, *[1, 5, 250].choose(&mut rng).unwrap());
        }

        // One voter of the shard keeps its disk.
        cluster.wait_until("it has a leader", |it| {
            leader(it, edge, SHARD)
                .is_some_and(|id| id != away && leader(it, id, SHARD) == Some(id))
        });
        let voters = status(cluster, leader(cluster, edge, SHARD).unwrap()).voters;
        let keeper = *voters.choose(&mut rng).unwrap();
        ids.iter().for_each(|id| cluster.cut_power(*id));
        ids.shuffle(&mut rng);
        let victims = ids.iter().filter(|id| **id != keeper);
        let victims = Vec::from_iter(victims.take(rng.random_range(2..ids.len())).copied());
        let old = Vec::from_iter(victims.iter().map(|id| lose_disks(cluster, [*id])));
        cluster.heal();
        cluster.wait(4_000);

        if rng.random() {
            let (recovery, mut nodes) = cluster.plan_recovery(ids[0], &BTreeSet::new()).unwrap();
            let has_all = rng.random_bool(0.7);
            nodes.retain(|_| has_all || rng.random());
            for id in &nodes {
                assert!(cluster.consensus(*id).unwrap().enter_epoch(&recovery));
            }
            for _ in 0..rng.random_range(0..40) {
                if let Some(id) = nodes.choose(&mut rng).filter(|_| has_all) {
                    cluster.consensus(*id).unwrap().resume(&recovery);
                }
                cluster.wait(rng.random_range(0..4));
            }
            ids.iter()
                .filter(|_| rng.random())
                .for_each(|id| cluster.cut_power(*id));
            cluster.heal();
            cluster.wait(4_000);
        }
        cluster.start_epoch(ids[0]);
        write_many(cluster, ids[1], rng.random_range(1..20));
        converge(cluster);
        for (id, [disk]) in victims.into_iter().zip(old) {
            cluster.swap_disk(id, disk);
            cluster.start(id);
            write(cluster, keeper);
            converge(cluster);
        }
    }
}

#[test]
fn a_deposed_leaders_tail_does_not_pass_for_what_a_backup_has() {
    let cluster = &mut cluster(3);
    let committed = write(cluster, A);
    cluster.isolate(A);
    for _ in 0..30 {
        cluster.propose(A, SHARD, vec![1; 10].into());
        cluster.wait(3);
    }
    let backed_up = write(cluster, B);
    assert!(status(cluster, A).last_index > backed_up);
    lose_disks(cluster, [B, C]);
    cluster.mend_cuts();
    let (plan, _) = cluster.plan_recovery(A, &BTreeSet::new()).unwrap();
    let falls_short = [committed, backed_up].map(|at| plan.falls_short(SHARD, (1, at), None));
    assert_eq!(falls_short, [false, true]);
}

#[test]
fn a_log_that_goes_past_a_checkpoint_prevails_though_it_knows_less_to_be_committed() {
    let cluster = &mut cluster(3);
    write(cluster, A);
    cluster.wait(1_000);
    // C gets a command, a checkpoint and another command, and never hears that any is committed.
    let checkpoint = status(cluster, A).last_index + 2;
    [B, C].into_iter().for_each(|id| cluster.cut(id, A));
    cluster.propose(A, SHARD, "in the checkpoint".into());
    cluster.wait_until("it is logged", |it| status(it, A).last_index == checkpoint);
    let token = cluster.propose(A, SHARD, "only in logs".into()).unwrap();
    cluster.wait(20);
    cluster.mend_cuts();
    cluster.isolate(C);
    let saved = checkpoint + 1;
    assert_eq!(outcome(cluster, token), Outcome::At(saved));
    cluster.wait_until("B has stored it", |it| {
        status(it, B).flushed_index == checkpoint
    });
    assert!(status(cluster, C).commit_index < status(cluster, B).flushed_index);
    cluster.unmount(B, "wal");
    lose_disks(cluster, [A]);
    cluster.heal();
    let (plan, _) = cluster.plan_recovery(A, &BTreeSet::new()).unwrap();
    assert_eq!(plan.sources()[&SHARD], C);
    cluster.start_epoch(A);
    assert!(write(cluster, A) > saved);
    converge(cluster);
}
