//! The cluster's own work goes on past a broken link.

use hearth_core::wire::{ClientMessage, Submit};
use serde_json::{Value, json};

use crate::lines::{BULK, Lines};
use crate::support::*;

/// Each shard's replicas, with the catalog's last.
async fn placements(cluster: &Cluster, node: usize) -> Vec<Vec<usize>> {
    let shards = cluster.admin(node, "/status").await["shards"].take();
    let replicas = |it: &Value| serde_json::from_value(it["replicas"].clone()).unwrap();
    shards.as_array().unwrap().iter().map(replicas).collect()
}

#[tokio::test]
async fn a_drain_ends_though_the_catalogs_leader_cannot_reach_a_shards() {
    let lines = Lines::start(6, |layout| (layout.replicas, layout.shards) = (3, 12)).await;
    let cluster = &lines.cluster;
    cluster.until_at_rest(1).await;
    let placed = placements(cluster, 1).await;
    let steward = placed.last().unwrap()[0];
    let shard = placed.iter().find(|it| !it.contains(&steward)).unwrap();
    let (far, drained) = (shard[0], shard[1]);
    lines.cut(steward, far);
    let order = json!({"node": drained, "duty": "draining"});
    let admin = cluster.admin_client(steward);
    eventually("the drain begins", async || {
        admin.post::<Value>("/cluster/node", &order).ok()
    })
    .await;
    eventually("it ends", async || {
        admin
            .post::<bool>("/cluster/drained", &drained)
            .ok()
            .filter(|it| *it)
    })
    .await;
}

#[tokio::test]
async fn a_node_that_hears_the_holders_of_shares_on_one_lane_only_takes_edits() {
    let (mut lines, owner) = (Lines::start(3, |_| {}).await, Member::new());
    let group = lines.cluster.connect(1).await.found(&owner).await;
    lines.cluster.stop(3);
    (1..=2).for_each(|node| lines.close(node, 3, BULK));
    lines.cluster.start_node(3);
    let (mut client, runs) = (lines.cluster.connect(3).await, owner.posts(group, 1));
    eventually("a sender who wants proofs has a verdict", async || {
        let (runs, epoch) = (runs.clone(), Some(1));
        client
            .send(ClientMessage::Submit(Submit { runs, epoch }))
            .await;
        verdicts(&client.outcomes(1).await)
    })
    .await;
}
