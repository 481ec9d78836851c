//! What a node's full cache gives up.

use hearth_core::Action;
use hearth_core::wire::call::Keeping::{Needless, Stored};
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::bodies::{TEXT, until_copies};
use crate::keeping::{save, until_kept};
use crate::offers::while_supplying;
use crate::support::{Cluster, Member, eventually};

#[tokio::test]
async fn a_flood_evicts_its_own_oldest_texts_and_no_pinned_one_and_no_neighbours() {
    let mut cluster = Cluster::write(1, |layout| layout.shards = 1);
    cluster.configs.get_mut(&1).unwrap().body_cache_mib = Some(1);
    cluster.start_node(1);
    cluster.ready().await;
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let (quiet, busy) = (client.found(&owner).await, client.found(&owner).await);
    let guest = client.join(busy).await;
    let minutes = save(&mut client, &owner, quiet, b"the minutes", false).await;
    let question = save(&mut client, &guest, busy, b"a question", false).await;
    let rules = save(&mut client, &owner, busy, b"the rules", false).await;
    let (list, post) = ("pinned".into(), rules.edit);
    client
        .act(
            &owner,
            busy,
            Action::Pin {
                list,
                post,
                below: None,
            },
        )
        .await;
    let oldest = save(&mut client, &owner, busy, b"the first of many", false).await;
    until_copies(&cluster, b"the first of many", 1).await;
    let mut newest = oldest;
    for _ in 0..30 {
        newest = save(&mut client, &owner, busy, &[b'x'; 50_000], false).await;
    }
    until_copies(&cluster, b"the first of many", 0).await;

    until_kept(&cluster, &owner, busy, &[newest], &[Stored]).await;
    cluster.kill(1);
    cluster.start_node(1);
    cluster.ready().await;
    until_kept(
        &cluster,
        &owner,
        busy,
        &[rules, oldest],
        &[Stored, Needless],
    )
    .await;
    until_kept(&cluster, &owner, quiet, &[minutes], &[Stored]).await;
    until_kept(&cluster, &guest, busy, &[question], &[Stored]).await;

    let evicted = metric(&cluster, 1, "texts_evicted_total").await;
    assert!(evicted > 0 && evicted + metric(&cluster, 1, "texts_cached").await >= 34);
}

async fn metric(cluster: &Cluster, node: usize, name: &str) -> u64 {
    let (address, mut page) = (cluster.configs[&node].admin_listen, String::new());
    let mut stream = TcpStream::connect(address).await.unwrap();
    let request = format!("GET /metrics HTTP/1.0\r\nHost: {address}\r\n\r\n");
    stream.write_all(request.as_bytes()).await.unwrap();
    stream.read_to_string(&mut page).await.unwrap();
    let name = format!("hearth_{name} ");
    let value = page.lines().find_map(|line| line.strip_prefix(&name));
    value.unwrap().parse().unwrap()
}

#[tokio::test]
async fn a_move_after_evictions_takes_all_that_is_left_and_counts_only_true_holes() {
    move_after_evictions(Some(1)).await;
}

#[tokio::test]
async fn the_evicted_texts_are_holes_too_if_the_new_node_has_room_for_them() {
    move_after_evictions(None).await;
}

async fn move_after_evictions(new_mib: Option<u32>) {
    let mut cluster = Cluster::write(1, |layout| layout.shards = 1);
    cluster.configs.get_mut(&1).unwrap().body_cache_mib = Some(1);
    cluster.start_node(1);
    cluster.ready().await;
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let group = client.found(&owner).await;
    let (post, _) = client.post(&owner, group, TEXT).await;
    let (list, below) = ("pinned".into(), None);
    (client.act(&owner, group, Action::Pin { list, post, below })).await;
    for _ in 0..21 {
        save(&mut client, &owner, group, &[b'x'; 50_000], false).await;
    }
    save(&mut client, &owner, group, b"on no replica", true).await;
    let left = eventually("some are evicted", async || {
        let evicted = metric(&cluster, 1, "texts_evicted_total").await;
        let left = metric(&cluster, 1, "texts_cached").await;
        (evicted > 0 && evicted + left == 22).then_some(left)
    });
    let left = left.await;

    let new = cluster.join(&cluster.token()).await.unwrap();
    cluster.configs.get_mut(&new).unwrap().body_cache_mib = new_mib;
    cluster.start_node(new);
    cluster.drain(1);
    cluster.until_drained(1).await;
    assert_eq!(cluster.copies_on(new, TEXT), 1);
    assert_eq!(metric(&cluster, new, "texts_cached").await, left);
    // One text never came.
    let holes = 1 + new_mib.map_or(22 - left, |_| 0);
    let has_those = async || (metric(&cluster, new, "body_holes").await == holes).then_some(());
    eventually("it counts just those holes", has_those).await;
}

#[tokio::test]
async fn a_post_is_blank_only_if_no_replica_has_its_text() {
    for keeper in 1..=2 {
        let mut cluster = Cluster::write(3, |layout| layout.shards = 1);
        for node in 1..=3 {
            cluster.configs.get_mut(&node).unwrap().body_cache_mib = (node != keeper).then_some(0);
            cluster.start_node(node);
        }
        cluster.ready().await;
        let (mut client, owner) = (cluster.connect(keeper).await, Member::new());
        let group = client.found(&owner).await;
        save(&mut client, &owner, group, TEXT, false).await;
        save(&mut client, &owner, group, b"on no replica", true).await;
        for node in (1..=3).filter(|node| *node != keeper) {
            let note = cluster.configs[&node].data.join("bodies/0/evicted");
            eventually("it is evicted", async || note.exists().then_some(())).await;
        }
        until_copies(&cluster, TEXT, 1).await;
        let counts = eventually("the group is counted", async || {
            let counted: Value = cluster.admin_client(1).get("/blank").unwrap();
            let [posts, blank] = ["posts", "blank"].map(|key| counted["groups"][0][key].as_u64());
            posts.zip(blank)
        });
        assert_eq!(counts.await, (2, 1));
    }
}

/// A cluster whose first node has evicted a text, and has since been given room.
async fn after_a_shortage(nodes: usize, owner: &Member) -> Cluster {
    let mut cluster = Cluster::write(nodes, |layout| layout.shards = 1);
    cluster.configs.get_mut(&1).unwrap().body_cache_mib = Some(0);
    (1..=nodes).for_each(|node| cluster.start_node(node));
    cluster.ready().await;
    let mut client = cluster.connect(1).await;
    let group = client.found(owner).await;
    save(&mut client, owner, group, TEXT, false).await;
    let note = cluster.configs[&1].data.join("bodies/0/evicted");
    let is_gone = async || (note.exists() && cluster.copies_on(1, TEXT) == 0).then_some(());
    eventually("it is evicted", is_gone).await;
    cluster.stop(1);
    cluster.configs.get_mut(&1).unwrap().body_cache_mib = None;
    cluster.start_node(1);
    cluster.ready().await;
    cluster
}

#[tokio::test]
async fn a_cache_that_has_room_again_copies_back_what_it_evicted() {
    until_copies(&after_a_shortage(3, &Member::new()).await, TEXT, 3).await;
}

#[tokio::test]
async fn a_text_that_every_cache_evicted_is_fetched_back_once_its_owner_is_there() {
    let owner = Member::new();
    let cluster = after_a_shortage(1, &owner).await;
    while_supplying(&cluster, 1, &owner, TEXT, until_copies(&cluster, TEXT, 1)).await;
}

#[tokio::test]
async fn so_it_is_by_a_replica_that_only_heard_of_the_eviction_and_has_restarted_since() {
    let mut cluster = Cluster::write(1, |layout| layout.shards = 1);
    cluster.configs.get_mut(&1).unwrap().body_cache_mib = Some(0);
    cluster.start_node(1);
    cluster.ready().await;
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let group = client.found(&owner).await;
    let guest = client.join(group).await;
    save(&mut client, &owner, group, TEXT, false).await;
    save(&mut client, &guest, group, b"a question", false).await;
    let are_gone = async || (metric(&cluster, 1, "texts_evicted_total").await >= 2).then_some(());
    eventually("both are evicted", are_gone).await;

    let new = cluster.join(&cluster.token()).await.unwrap();
    cluster.configs.get_mut(&new).unwrap().body_cache_mib = None;
    cluster.start_node(new);
    cluster.drain(1);
    cluster.until_drained(1).await;
    for (member, text) in [(&owner, TEXT), (&guest, b"a question")] {
        while_supplying(&cluster, new, member, text, until_copies(&cluster, text, 1)).await;
        cluster.stop(new);
        cluster.start_node(new);
        cluster.ready().await;
    }
}
