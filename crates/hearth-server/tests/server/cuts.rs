//! The cluster's own work goes on past a broken link.

use hearth_core::wire::{ClientMessage, Outcome, Submit};
use hearth_core::{Action, Answer};
use serde_json::{Value, json};

use crate::bodies::{TEXT, until_copies};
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

#[tokio::test]
async fn a_leader_that_has_no_catalog_seals_a_group_in_a_new_epoch_all_the_same() {
    let (mut lines, owner) = (Lines::start(3, |_| {}).await, Member::new());
    let mut members = Vec::new();
    for group in lines.found(&owner).await {
        members.push((group, lines.cluster.connect(1).await.join(group).await));
    }
    let notes = json!({"backups": [], "images": "yes"});
    (lines
        .cluster
        .admin_client(1)
        .post::<Value>("/epoch", &notes))
    .unwrap();
    lines.cluster.until_at_rest(1).await;
    let keeper = placements(&lines.cluster, 1).await.pop().unwrap()[0];
    let (group, member, leader) = loop {
        let (group, member) = members.pop().unwrap();
        let leader = lines.cluster.leader(group.id).await;
        if leader != keeper {
            break (group, member, leader);
        }
    };
    let (third, cluster) = (6 - keeper - leader, &mut lines.cluster);
    // Only the third can then hand the shard back.
    cluster.stop(leader);
    while cluster.leader(group.id).await != third {
        cluster.stop(keeper);
        cluster.start_node(keeper);
    }
    std::fs::remove_dir_all(&cluster.configs[&leader].data).unwrap();
    let leads_catalog = async || {
        let shards = cluster.admin(third, "/status").await["shards"].take();
        (shards.as_array()?.last()?["leader"] == keeper).then_some(())
    };
    eventually("the catalog has its leader back", leads_catalog).await;
    lines.cut(keeper, leader);
    lines.cluster.start_node(leader);
    let leads = async || (lines.place(third, group.id).await["leader"] == leader).then_some(());
    eventually("the empty node leads again", leads).await;
    let (mut client, post) = (lines.cluster.connect(third).await, member.posts(group, 1));
    let answers = eventually("the post is answered", async || {
        match client.submit(&post).await.remove(0) {
            Outcome::Answers(answers) => Some(answers),
            _ => None,
        }
    });
    assert_ne!(answers.await, [Answer::Saved(4)], "no seal came before it");
}

#[tokio::test]
async fn a_node_that_has_lost_its_state_erases_a_retracted_text_before_it_has_another() {
    let (mut lines, owner) = (Lines::start(3, |_| {}).await, Member::new());
    let mut groups = lines.found(&owner).await;
    lines.cluster.until_at_rest(1).await;
    let keeper = placements(&lines.cluster, 1).await.pop().unwrap()[0];
    while lines.cluster.leader(groups[0].id).await == keeper {
        groups.remove(0);
    }
    let (group, leader) = (groups[0], lines.cluster.leader(groups[0].id).await);
    let (third, mut client) = (6 - keeper - leader, lines.cluster.connect(keeper).await);
    let (post, _) = client.post(&owner, group, TEXT).await;
    until_copies(&lines.cluster, TEXT, 3).await;
    lines.cluster.stop(third);
    std::fs::remove_dir_all(lines.cluster.configs[&third].data.join("state")).unwrap();
    std::fs::remove_dir_all(lines.cluster.configs[&third].data.join("wal")).unwrap();
    lines.cut(third, leader);
    lines.cluster.start_node(third);
    client.act(&owner, group, Action::Retract { post }).await;
    until_copies(&lines.cluster, TEXT, 0).await;
}
