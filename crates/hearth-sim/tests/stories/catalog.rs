//! The catalog, and clusters with more nodes than replicas.

use hearth_core::GroupId;
use hearth_replica::catalog::{Change, NodeInfo, Placement};

use super::*;

fn change(cluster: &mut Cluster, through: NodeId, change: Change) {
    cluster
        .consensus(through)
        .unwrap()
        .change_catalog(change.clone());
    let has_it = |cluster: &Cluster, id| !cluster.view(id).unwrap().catalog().lacks(&change);
    cluster.wait_until("all have the change", |c| {
        c.running().into_iter().all(|id| has_it(c, id))
    });
}

fn place(cluster: &mut Cluster, shard: ShardId, nodes: [u16; 3]) {
    let version = cluster.view(A).unwrap().catalog().placements()[&shard].version + 1;
    let nodes = nodes.map(NodeId).to_vec();
    change(
        cluster,
        A,
        Change::Place(shard, Placement { version, nodes }),
    );
    converge(cluster);
}

fn five_nodes_with_three_replicas() -> Cluster {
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
        let id = cluster.add_node();
        change(&mut cluster, A, Change::SetNode(id, NodeInfo::default()));
    }
    place(&mut cluster, SHARD, [4, 5, 6]);
    assert!(cluster.applied(NodeId(6), SHARD) >= index && cluster.applied(A, SHARD) == 0);
    assert!(matches!(
        read(&mut cluster, A),
        Outcome::Refused(Refusal::Elsewhere(_))
    ));
    assert!(write(&mut cluster, A) > index);
}
