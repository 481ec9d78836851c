//! Caches that are emptied, because a retraction could be lost or could never reach them.

use serde_json::{Value, json};
use tokio::task::spawn_blocking;

use crate::bodies::{
    FILE, TEXT, attach, body, copies, post, post_with_file, setting, until_copies,
};
use crate::support::{Cluster, eventually};
use crate::wire::Wire;

/// How many copies of the text and of the file a node's folder holds.
fn kept(cluster: &Cluster, node: usize) -> [usize; 2] {
    [TEXT, FILE].map(|bytes| copies(&cluster.configs[&node].data, bytes))
}

/// No shard takes this with it, as when a crash has cut its leaving short.
fn leave_a_stray_file(cluster: &Cluster, node: usize) {
    let folder = cluster.configs[&node].data.join("bodies/77");
    std::fs::create_dir_all(&folder).unwrap();
    std::fs::write(folder.join("0"), TEXT).unwrap();
}

async fn remove(cluster: &Cluster, node: usize) {
    let leave = json!({"node": node, "duty": "leaving"});
    (cluster.admin_client(1).post::<()>("/cluster/node", &leave)).unwrap();
    eventually("the node is removed", async || {
        let overview = cluster.admin(1, "/cluster").await;
        let mut nodes = overview["nodes"].as_array()?.iter();
        nodes.all(|it| it["node"] != node).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_new_epoch_empties_every_cache_also_of_a_node_that_was_away() {
    let (mut cluster, mut client, owner, group) = setting().await;
    let (reference, run) = post(&owner, group);
    let seq = client.save(&[attach(run, TEXT, false)]).await[0];
    post_with_file(&cluster, &mut client, &owner, group).await;
    until_copies(&cluster, TEXT, 3).await;
    drop(client);
    let blank = |cluster: &Cluster| {
        let counted: Value = cluster.admin_client(1).get("/blank").unwrap();
        ["posts", "blank"].map(|key| counted["groups"][0][key].as_u64())
    };
    assert_eq!(blank(&cluster), [Some(2), Some(0)]);

    cluster.stop(3);
    cluster.ready().await;
    (cluster.admin_client(1).post::<Value>("/epoch", &())).unwrap();
    assert_eq!(body(&cluster, 1, group, seq, reference).await, None);
    cluster.start_node(3);
    for node in 1..=3 {
        let is_empty = async || (kept(&cluster, node) == [0, 0]).then_some(());
        eventually("the disk is clear", is_empty).await;
        assert_eq!(body(&cluster, node, group, seq, reference).await, None);
    }
    assert_eq!(blank(&cluster), [Some(2), Some(2)]);
}

#[tokio::test]
async fn a_node_has_no_body_once_it_is_drained_or_removed_or_once_it_learns_that_it_was() {
    let (mut cluster, mut client, owner, group) = setting().await;
    client
        .save(&[attach(post(&owner, group).1, TEXT, false)])
        .await;
    post_with_file(&cluster, &mut client, &owner, group).await;
    until_copies(&cluster, TEXT, 3).await;
    for _ in 0..2 {
        let node = cluster.join(&cluster.token()).await.unwrap();
        cluster.start_node(node);
    }
    cluster.stop(3);
    remove(&cluster, 3).await;
    leave_a_stray_file(&cluster, 2);
    cluster.drain(2);
    let admin = cluster.admin_client(1);
    let is_drained = async || {
        admin
            .post::<bool>("/cluster/drained", &2)
            .unwrap()
            .then_some(())
    };
    eventually("the node is drained", is_drained).await;
    assert_eq!(kept(&cluster, 2), [0, 0]);
    assert!(!admin.post::<bool>("/cluster/drained", &1).unwrap());
    assert_eq!(kept(&cluster, 1), [1, 1]);

    leave_a_stray_file(&cluster, 2);
    remove(&cluster, 2).await;
    assert_eq!(kept(&cluster, 2), [0, 0]);

    assert_eq!(kept(&cluster, 3), [1, 1]);
    cluster.start_node(3);
    let is_empty = async || (kept(&cluster, 3) == [0, 0]).then_some(());
    eventually("the node that was away has erased them", is_empty).await;
}

/// Four nodes, and the wires by which the last dials the others. It has no shard left, but a text.
async fn with_a_leaver() -> (Cluster, Vec<Wire>) {
    let (mut cluster, mut wires) = (Cluster::write(4, |_| {}), Vec::new());
    for node in 1..=3 {
        let wire = Wire::to(cluster.configs[&node].peer_listen).await;
        let peers = &mut cluster.configs.get_mut(&4).unwrap().peers;
        peers.insert(node as u16, wire.address.to_string());
        wires.push(wire);
    }
    (1..=4).for_each(|node| cluster.start_node(node));
    cluster.ready().await;
    let drain = json!({"node": 4, "duty": "draining"});
    post_to_first::<()>(&cluster, "/cluster/node", drain).await;
    cluster.until_drained(4).await;
    leave_a_stray_file(&cluster, 4);
    (cluster, wires)
}

/// It leaves the test's thread to the wires.
async fn post_to_first<T>(cluster: &Cluster, path: &'static str, body: Value) -> T
where
    T: serde::de::DeserializeOwned + Send + 'static,
{
    let admin = cluster.admin_client(1);
    let posted = spawn_blocking(move || admin.post(path, &body).unwrap());
    posted.await.unwrap()
}

async fn until_called_drained(cluster: &Cluster) {
    let is_drained = async || post_to_first::<bool>(cluster, "/cluster/drained", json!(4)).await;
    eventually("it is drained", async || is_drained().await.then_some(())).await;
}

#[tokio::test]
async fn a_node_behind_a_broken_link_has_no_body_once_it_is_drained() {
    let (cluster, wires) = with_a_leaver().await;
    wires[0].carries.send_replace(false);
    until_called_drained(&cluster).await;
    assert_eq!(kept(&cluster, 4), [0, 0]);
}

#[tokio::test]
async fn a_silent_node_is_not_called_drained_until_every_link_to_it_is_given_up() {
    let (cluster, wires) = with_a_leaver().await;
    (wires.iter()).for_each(|wire| _ = wire.carries.send_replace(false));
    until_called_drained(&cluster).await;
    for node in 1..=3 {
        let linked = &cluster.admin(node, "/status").await["linked"];
        assert!(!linked.as_array().unwrap().contains(&json!(4)));
    }
}
