//! Clusters in which a node holds only some of the shards.

use std::time::{Duration, Instant};

use hearth_core::Wait;
use hearth_core::wire::Outcome;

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
