//! Clusters in which a node holds only some of the shards.

use std::time::{Duration, Instant};

use hearth_core::Wait;
use hearth_core::wire::{Outcome, ServerMessage};

use crate::bodies::{TEXT, body, post_and_hold, supply};
use crate::lines::Lines;
use crate::support::{Cluster, Member, eventually};

#[tokio::test]
async fn a_far_node_sends_no_quick_heartbeats_and_is_still_written_through() {
    let mut cluster = Cluster::start_with(12, |layout| layout.shards = 4).await;
    let (owner, mut client) = (Member::new(), cluster.connect(12).await);
    let group = client.found(&owner).await;
    let is_near_few = async || {
        // The others of its cell, and the catalog's leader.
        let near = &cluster.admin(12, "/status").await["near"];
        (*near == serde_json::json!([4, 5, 8])).then_some(())
    };
    eventually("only its neighbours are near", is_near_few).await;

    cluster.kill(1);
    assert_eq!(client.save(&owner.posts(group, 1)).await, [3]);
    cluster.kill(9);
    let outcomes = client.submit(&owner.posts(group, 1)).await;
    assert!(matches!(outcomes[0], Outcome::Retry(it) if it.why == Wait::NoMajority));
}

#[tokio::test]
async fn an_owner_on_a_far_node_is_found_without_asking_all_and_while_registrars_come_and_go() {
    let mut cluster = Cluster::start_with(12, |layout| layout.shards = 4).await;
    let (owner, mut holder) = (Member::new(), cluster.connect(12).await);
    let group = holder.found(&owner).await;
    let (reference, seq) = post_and_hold(&mut holder, &owner, group).await;
    let supplying = async {
        while let Some(message) = holder.receive().await {
            if let ServerMessage::Want(want) = message {
                supply(&mut holder, want, TEXT, true).await;
            }
        }
    };
    let read = async |cluster: &Cluster| {
        let text = async || body(cluster, 1, group, seq, reference).await;
        assert_eq!(&*eventually("the text comes", text).await, TEXT);
    };
    let asked = || {
        (hearth_client::counts::all()
            .get("bodies_asked_of_nodes")
            .copied())
        .unwrap_or(0)
    };
    let story = async {
        let is_cheap = async |cluster: &Cluster| {
            let before = asked();
            read(cluster).await;
            // The two other replicas, and the owner's node.
            (asked() == before + 3).then_some(())
        };
        eventually("three are asked", async || is_cheap(&cluster).await).await;
        // The group is on nodes 1, 5 and 9.
        let others = [2, 3, 4, 6, 7, 8, 10, 11];
        others.iter().for_each(|node| cluster.kill(*node));
        eventually("it is read anew", async || {
            let before = asked();
            read(&cluster).await;
            (asked() > before).then_some(())
        })
        .await;
        others.iter().for_each(|node| cluster.start_node(*node));
        eventually("three are asked", async || is_cheap(&cluster).await).await;
    };
    tokio::select! {
        () = story => {}
        () = supplying => panic!("the owner's connection was closed"),
    }
}

#[tokio::test]
async fn the_smaller_of_two_hot_shards_leaves_their_node_within_half_a_minute() {
    let lines = Lines::start(2, |_| {}).await;
    let (owner, mut client) = (Member::new(), lines.cluster.connect(1).await);
    let groups = lines.found(&owner).await;
    let holder = async |at: usize| lines.place(1, groups[at].id).await["replicas"][0].take();
    assert_eq!([holder(0).await, holder(2).await], [1, 1]);

    let (began, mut head) = (Instant::now(), 2);
    let mut pace = tokio::time::interval(Duration::from_millis(250));
    while holder(2).await == 1 {
        assert!(began.elapsed() < Duration::from_secs(30));
        pace.tick().await;
        let runs = [(0, 250), (0, 250), (2, 180), (2, 180)].map(|(at, count): (usize, _)| {
            let posts = vec![groups[at].post(b"hello"); count];
            owner.run(Some(groups[at].id), posts).1
        });
        head += 360;
        assert_eq!(client.save(&runs).await[500..].iter().max(), Some(&head));
    }
    assert_eq!(holder(0).await, 1);
}
