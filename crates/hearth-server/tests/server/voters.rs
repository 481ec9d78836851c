//! What is said of a text is the word of a majority of its shard's voters.

use hearth_core::wire::PostStatus;
use serde_json::{Value, json};

use crate::bodies::{TEXT, attach};
use crate::calls::newest;
use crate::handover::long_text;
use crate::lines::{BULK, Lines};
use crate::support::{Member, eventually};
use crate::undecided_texts::revision;

#[tokio::test]
async fn a_revision_is_saved_through_any_node_while_new_replicas_are_copying() {
    let lines = Lines::start(3, |layout| (layout.shards, layout.replicas) = (1, 1)).await;
    let (cluster, owner) = (&lines.cluster, Member::new());
    let group = cluster.connect(1).await.found(&owner).await;
    let only = cluster.leader(group.id).await;
    let others = (1..=3).filter(|it| *it != only);
    others.for_each(|it| lines.close(only, it, BULK));
    let three = json!({"replicas": 3});
    (cluster
        .admin_client(1)
        .post::<Value>("/cluster/policy", &three))
    .unwrap();
    for node in 1..=3 {
        eventually("the shard is placed on all", async || {
            (lines.place(node, group.id).await["replicas"]
                .as_array()?
                .len()
                == 3)
                .then_some(())
        })
        .await;
        let mut client = cluster.connect(node).await;
        let (post, _) = client.post(&owner, group, b"a tpyo").await;
        let run = owner.edit(group.id, revision(post, TEXT)).1;
        client.save(&[attach(run, TEXT, false)]).await;
    }
    let status = cluster.admin(only, "/status").await;
    assert_eq!(status["shards"][0]["replica"]["voters"], json!([only]));
}

#[tokio::test]
async fn a_text_is_not_called_unavailable_while_the_other_replicas_do_not_answer() {
    let lines = Lines::start(3, |layout| layout.shards = 1).await;
    let (cluster, owner) = (&lines.cluster, Member::new());
    let mut writer = cluster.connect(1).await;
    let group = writer.found(&owner).await;
    (1..=2).for_each(|it| lines.close(3, it, BULK));
    writer.post(&owner, group, &long_text()).await;
    let mut reader = cluster.connect(3).await;
    for _ in 0..10 {
        let page = eventually("the node has the post", async || {
            let page = reader.call(newest(group), None).await.ok();
            page.filter(|it| !it.posts.is_empty())
        })
        .await;
        assert!(page.stale || page.posts[0].status != PostStatus::Unavailable);
    }
}
