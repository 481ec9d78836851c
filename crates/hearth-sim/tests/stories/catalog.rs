//! The catalog, and clusters with more nodes than replicas.

use hearth_core::GroupId;
use hearth_replica::catalog::{Amendment, Change, Duty, NodeInfo, Placement};

use super::*;

pub(super) fn change(cluster: &mut Cluster, through: NodeId, change: Change) {
    cluster
        .consensus(through)
        .unwrap()
        .change_catalog(change.clone());
    let has_it = |cluster: &Cluster, id| !cluster.view(id).unwrap().catalog().lacks(&change);
    cluster.wait_until("all have the change", |c| {
        c.running().into_iter().all(|id| has_it(c, id))
    });
}

pub(super) fn amend(cluster: &mut Cluster, amendment: Amendment) {
    let first = cluster.running()[0];
    let revision = cluster.view(first).unwrap().catalog().revision();
    change(cluster, first, Change::Amend(revision, amendment.clone()));
    assert!(cluster.view(first).unwrap().catalog().shows(&amendment));
}

pub(super) fn join(cluster: &mut Cluster) {
    let id = cluster.add_node();
    let info = NodeInfo {
        address: id.to_string(),
        ..NodeInfo::default()
    };
    amend(cluster, Amendment::Welcome(id, info));
}

pub(super) fn start_move(cluster: &mut Cluster, shard: ShardId, nodes: &[u16]) {
    let first = cluster.running()[0];
    let version = cluster.view(first).unwrap().catalog().placements()[&shard].version + 1;
    let nodes = nodes.iter().copied().map(NodeId).collect();
    let placement = Placement { version, nodes };
    change(cluster, first, Change::Place(shard, placement));
}

pub(super) fn place<const N: usize>(cluster: &mut Cluster, shard: ShardId, nodes: [u16; N]) {
    start_move(cluster, shard, &nodes);
    converge(cluster);
}

pub(super) fn five_nodes_with_three_replicas() -> Cluster {
    Cluster::new(
        Settings {
            replicas: 3,
            ..Settings::small(5)
        },
        1,
    )
}

#[test]
fn any_node_adds_a_group_and_every_node_keeps_a_copy() {
    let mut cluster = five_nodes_with_three_replicas();
    for id in cluster.ids() {
        change(
            &mut cluster,
            id,
            Change::AddGroup(GroupId([id.0 as u8; 20])),
        );
    }
    cluster.wait(1_000);
    for id in cluster.ids() {
        cluster.cut_power(id);
    }
    for id in cluster.ids() {
        cluster.start(id);
        cluster.wait(20);
        assert_eq!(cluster.view(id).unwrap().catalog().groups().len(), 5);
        cluster.kill(id);
    }
}

#[test]
fn shards_go_on_and_heal_while_the_catalog_has_no_majority() {
    let mut cluster = five_nodes_with_three_replicas();
    place(&mut cluster, ShardId::CATALOG, [4, 5, 1]);
    place(&mut cluster, SHARD, [1, 2, 3]);
    cluster.kill(NodeId(4));
    cluster.kill(NodeId(5));
    let index = write(&mut cluster, B);
    cluster.swap_disk(B, Default::default());
    cluster.start(B);
    cluster.wait_until("B is back", |cluster| answers(cluster, B));
    cluster.wait(1_000);
    cluster.kill(A);
    assert!(write(&mut cluster, B) > index);
    assert_eq!(leader(&cluster, C, ShardId::CATALOG), None);
}

#[test]
fn a_shard_moves_to_new_nodes_and_the_old_ones_let_go_of_it() {
    let mut cluster = cluster(3);
    let index = write_many(&mut cluster, A, 300);
    for _ in 0..3 {
        join(&mut cluster);
    }
    place(&mut cluster, SHARD, [4, 5, 6]);
    assert!(cluster.applied(NodeId(6), SHARD) >= index && cluster.applied(A, SHARD) == 0);
    assert!(matches!(
        read(&mut cluster, A),
        Outcome::Refused(Refusal::Elsewhere(_))
    ));
    assert!(write(&mut cluster, A) > index);
}

#[test]
fn one_replica_takes_writes_while_it_waits_to_become_three() {
    let mut cluster = cluster(1);
    write_many(&mut cluster, A, 300);
    join(&mut cluster);
    join(&mut cluster);
    cluster.kill(C);
    start_move(&mut cluster, SHARD, &[1, 2, 3]);
    cluster.wait(2_000);
    let index = write(&mut cluster, A);
    assert_eq!(status(&cluster, A).voters, [A]);
    cluster.start(C);
    converge(&mut cluster);
    cluster.kill(A);
    assert!(write(&mut cluster, B) > index);
}

#[test]
fn the_number_of_replicas_changes_while_power_fails_at_any_moment() {
    for seed in 0..12 {
        let mut cluster = Cluster::new(Settings::small(1), seed);
        (0..4).for_each(|_| join(&mut cluster));
        let steps: [&[u16]; 4] = [&[1, 2, 3], &[1, 2, 3, 4, 5], &[5, 4, 2], &[3]];
        for (step, nodes) in (0..).zip(steps) {
            write_many(&mut cluster, A, 40);
            start_move(&mut cluster, SHARD, nodes);
            write_many(&mut cluster, A, (seed * 7 % 40 + 1) as usize);
            let victim = NodeId(nodes[(seed + step) as usize % nodes.len()]);
            cluster.cut_power(victim);
            cluster.wait(seed * 100);
            cluster.start(victim);
            converge(&mut cluster);
            assert_eq!(status(&cluster, victim).voters.len(), nodes.len());
        }
    }
}

#[test]
fn a_removed_node_that_still_has_its_replicas_is_not_heard() {
    let mut cluster = cluster(3);
    join(&mut cluster);
    cluster.wait(1_000);
    cluster.kill(C);
    amend(&mut cluster, Amendment::Assign(C, Duty::Leaving));
    for shard in [SHARD, ShardId(1), ShardId::CATALOG] {
        start_move(&mut cluster, shard, &[1, 2, 4]);
    }
    cluster.wait(3_000);
    amend(&mut cluster, Amendment::Assign(C, Duty::Removed));
    cluster.kill(B);
    cluster.kill(NodeId(4));
    cluster.wait(2_000);
    cluster.start(C);
    assert_stopped(&mut cluster, &[A, C]);
}

#[test]
fn a_lender_that_is_far_behind_catches_up_and_gives_no_answer() {
    let cluster = &mut cluster(3);
    join(cluster);
    write(cluster, A);
    cluster.wait(1_000);
    cluster.kill(A);
    let (version, nodes) = (1, vec![B, C, NodeId(4)]);
    let placement = |version| Placement {
        version,
        nodes: nodes.clone(),
    };
    change(cluster, B, Change::Move(SHARD, placement(version), vec![A]));
    for id in nodes.clone() {
        cluster.wait_until("it has moved", |cluster| answers(cluster, id));
        super::custody::write_past_compaction(cluster, id);
    }
    let index = write(cluster, B);
    cluster.start(A);
    cluster.wait_until("it has caught up", |it| it.applied(A, SHARD) >= index);
    cluster.wait(5_000);
    assert!(!answers(cluster, A));
    change(
        cluster,
        B,
        Change::Move(SHARD, placement(version + 1), Vec::new()),
    );
    converge(cluster);
}

#[test]
fn a_leader_whose_catalog_lags_dismisses_no_lender() {
    let settings = Settings {
        replicas: 1,
        ..Settings::small(3)
    };
    let cluster = &mut Cluster::new(settings, 1);
    place(cluster, ShardId::CATALOG, [3]);
    place(cluster, SHARD, [1]);
    let index = write(cluster, A);
    cluster.cut(C, B);
    let placement = Placement {
        version: status(cluster, A).placement_version + 1,
        nodes: vec![B],
    };
    let consensus = cluster.consensus(A).unwrap();
    consensus.change_catalog(Change::Move(SHARD, placement, vec![A]));
    cluster.wait_until("it has moved", |it| leader(it, A, SHARD) == Some(B));
    cluster.wait(3_000);
    assert!(cluster.applied(A, SHARD) >= index);
}

#[test]
fn the_only_copies_leave_a_node_that_is_low_on_disk() {
    let (replicas, small) = (1, Settings::small(3));
    let mut cluster = Cluster::new(Settings { replicas, ..small }, 1);
    place(&mut cluster, ShardId::CATALOG, [1]);
    let index = write(&mut cluster, A);
    cluster.set_free_bytes(A, Some(20_000));
    while try_write(&mut cluster, A) != Outcome::Refused(Refusal::DiskFull) {}
    for shard in [ShardId::CATALOG, SHARD] {
        start_move(&mut cluster, shard, &[2]);
        cluster.wait_until("it has moved", |it| leader(it, B, shard) == Some(B));
    }
    assert!(write(&mut cluster, B) > index);
}
