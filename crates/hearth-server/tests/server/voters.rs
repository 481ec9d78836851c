//! What is said of a text is the word of a majority of its shard's voters.

use std::time::Duration;

use hearth_core::wire::PostStatus;
use serde_json::{Value, json};

use crate::bodies::{TEXT, attach};
use crate::calls::newest;
use crate::handover::long_text;
use crate::lines::{BULK, Lines};
use crate::support::{Group, Member, eventually};
use crate::undecided_texts::revision;

/// Grows a shard from one replica to three, until a revision has been saved before the first new one could vote.
async fn revise_while_growing(gate: fn(usize) -> usize) {
    let overtake = async || {
        let lines = Lines::start(3, |layout| (layout.shards, layout.replicas) = (1, 1)).await;
        let (cluster, owner) = (&lines.cluster, Member::new());
        let group = cluster.connect(1).await.found(&owner).await;
        let only = cluster.leader(group.id).await;
        let mut client = cluster.connect(gate(only)).await;
        let (post, _) = client.post(&owner, group, b"a tpyo").await;
        // These make the copy take longer than a revision.
        for runs in owner.backlog(group, 200, 200).chunks(10) {
            client.save(runs).await;
        }
        let others = Vec::from_iter((1..=3).filter(|it| *it != only));
        (lines.slow_down(&[only], &others, Duration::from_millis(300))).await;
        let three = json!({"replicas": 3});
        (cluster
            .admin_client(1)
            .post::<Value>("/cluster/policy", &three))
        .unwrap();
        eventually("the shard is placed on all", async || {
            let place = lines.place(gate(only), group.id).await;
            (place["replicas"].as_array()?.len() == 3).then_some(())
        })
        .await;
        let run = owner.edit(group.id, revision(post, TEXT)).1;
        client.save(&[attach(run, TEXT, false)]).await;
        let status = cluster.admin(only, "/status").await;
        (status["shards"][0]["replica"]["voters"] == json!([only])).then_some(())
    };
    eventually("a revision overtakes the copy", overtake).await;
}

#[tokio::test]
async fn a_revision_is_saved_while_new_replicas_are_copying() {
    revise_while_growing(|only| only).await;
}

#[tokio::test]
async fn so_is_one_that_comes_through_a_new_replica() {
    revise_while_growing(|only| only % 3 + 1).await;
}

/// Saves a text that node 3 lacks, and cannot ask the others for.
async fn with_a_text_that_node_3_lacks() -> (Lines, Group) {
    let lines = Lines::start(3, |layout| layout.shards = 1).await;
    let (cluster, owner) = (&lines.cluster, Member::new());
    let mut writer = cluster.connect(1).await;
    let group = writer.found(&owner).await;
    (1..=2).for_each(|it| lines.close(3, it, BULK));
    writer.post(&owner, group, &long_text()).await;
    (lines, group)
}

async fn assert_not_called_unavailable(lines: &Lines, group: Group) {
    let mut reader = lines.cluster.connect(3).await;
    for _ in 0..10 {
        let page = eventually("the node has the post", async || {
            let page = reader.call(newest(group), None).await.ok();
            page.filter(|it| !it.posts.is_empty())
        })
        .await;
        assert!(page.stale || page.posts[0].status != PostStatus::Unavailable);
    }
}

#[tokio::test]
async fn a_text_is_not_called_unavailable_while_the_other_replicas_do_not_answer() {
    let (lines, group) = with_a_text_that_node_3_lacks().await;
    assert_not_called_unavailable(&lines, group).await;
}

#[tokio::test]
async fn nor_is_it_on_the_word_of_a_replica_that_was_emptied_and_has_yet_to_copy_it() {
    let (mut lines, group) = with_a_text_that_node_3_lacks().await;
    lines.cluster.stop(2);
    std::fs::remove_dir_all(&lines.cluster.configs[&2].data).unwrap();
    lines.close(2, 1, BULK);
    lines.open(2, 3, BULK);
    lines.cluster.start_node(2);
    eventually("the emptied replica votes", async || {
        let status = lines.cluster.admin(2, "/status").await;
        (status["shards"][0]["replica"]["votes"] == true).then_some(())
    })
    .await;
    assert_not_called_unavailable(&lines, group).await;
}
