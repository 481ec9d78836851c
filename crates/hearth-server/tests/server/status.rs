//! What the operator is told of a cluster is true.

use std::fs;

use serde_json::json;

use crate::support::*;

#[tokio::test]
async fn a_zone_is_named_while_its_loss_would_stop_a_shard() {
    let cluster = Cluster::start(3).await;
    let zones = async || cluster.admin(1, "/cluster").await["vitalZones"].take();
    assert_eq!(zones().await, json!([]));
    for (node, zone, vital) in [
        (1, "north", json!([""])),
        (2, "north", json!(["north"])),
        (2, "south", json!([])),
    ] {
        let label = json!({"node": node, "zone": zone});
        (cluster.admin_client(1).post::<()>("/cluster/node", &label)).unwrap();
        assert_eq!(zones().await, vital);
    }
}

#[tokio::test]
async fn a_dead_node_whose_shards_have_other_replicas_is_never_said_to_have_the_only_copies() {
    let mut cluster = Cluster::start(4).await;
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let group = client.found(&owner).await;
    client.save(&owner.posts(group, 5)).await;
    let is_at_rest = async || cluster.admin(1, "/cluster").await["atRest"] == true;
    eventually("it is at rest", async || is_at_rest().await.then_some(())).await;
    cluster.kill(4);
    let leaving = json!({"node": 4, "duty": "leaving"});
    (cluster
        .admin_client(1)
        .post::<()>("/cluster/node", &leaving))
    .unwrap();
    eventually("it is removed", async || {
        let dead = cluster.admin(1, "/cluster").await["nodes"][3].clone();
        assert_ne!(dead["hasOnlyCopies"], true);
        dead.is_null().then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_node_that_is_awaited_though_it_runs_is_shown_as_empty() {
    let mut cluster = Cluster::start(3).await;
    cluster.connect(1).await.found(&Member::new()).await;
    (1..=3).for_each(|node| cluster.kill(node));
    (1..=2).for_each(|node| cluster.empty_memory(node));
    fs::remove_dir_all(&cluster.configs[&3].data).unwrap();
    (1..=3).for_each(|node| cluster.start_node(node));
    eventually("the wait is explained", async || {
        let nodes = cluster.admin(1, "/cluster").await["nodes"].take();
        let is_awaited = (0..2).any(|it| nodes[it]["awaits"] == json!([3]));
        let empty = [0, 1, 2].map(|it| nodes[it]["empty"] == true);
        (is_awaited && empty == [false, false, true]).then_some(())
    })
    .await;
}
