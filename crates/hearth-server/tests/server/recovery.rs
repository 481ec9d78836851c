//! What a recovery goes on from, and whom it shuts out.

use std::fs;
use std::sync::Arc;

use hearth_core::wire::call::Pages;
use hearth_replica::NodeId;
use hearth_replica::catalog::Order;
use hearth_server::ops::cluster::make_token;
use hearth_store::disk::RealDisk;
use hearth_store::wal::{Change, Job, Wal};
use serde_json::Value;

use crate::dropping::SmallDisk;
use crate::loss::copy_folder;
use crate::support::{Cluster, Group, Member, eventually, http};

/// Asks for a recovery on the terms in `query`, and gives its report or its refusal.
pub(crate) async fn recover_with(
    cluster: &Cluster,
    node: usize,
    query: &str,
) -> Result<Value, String> {
    let others = cluster.running().len() - 1;
    for node in cluster.running() {
        let is_linked = async || {
            let status = cluster.admin(node, "/status").await;
            (status["linked"].as_array()?.len() == others).then_some(())
        };
        eventually("all are linked", is_linked).await;
    }
    let report = cluster
        .admin_client(node)
        .post(&format!("/epoch?{query}"), &());
    report.map_err(|refusal| refusal.to_string())
}

async fn recover(cluster: &Cluster, node: usize) {
    let report = recover_with(cluster, node, "").await.unwrap();
    assert!(
        report["lost"] == report["late"] && report["late"][0].is_null(),
        "{report}"
    );
    cluster.ready().await;
}

/// Waits until `node` has a checkpoint of `group` at `seq`.
async fn until_flushed(cluster: &Cluster, node: usize, group: Group, seq: u64) {
    let path = "/xrpc/example.hearth.getPages";
    let input = format!(r#"{{"group":"{}"}}"#, group.id);
    let is_flushed = async || {
        let (_, reply) = http(cluster.configs[&node].listen, "POST", path, &input).await;
        let pages: Pages = serde_json::from_value(reply).ok()?;
        (pages.checkpoint?.unverified().ok()?.seq >= seq).then_some(())
    };
    eventually("it is flushed", is_flushed).await;
}

pub(crate) async fn head(cluster: &Cluster, node: usize, group: Group) -> u64 {
    let path = format!("/xrpc/example.hearth.getGroup?group={}", group.id);
    let fresh = async || {
        let (_, reply) = http(cluster.configs[&node].listen, "GET", &path, "").await;
        reply["seq"].as_u64().filter(|_| reply["stale"] == false)
    };
    eventually("a fresh answer", fresh).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_checkpoint_of_a_later_epoch_outranks_a_longer_log_of_an_earlier_one() {
    let mut cluster = Cluster::start(3).await;
    let owner = Member::new();
    let group = cluster.connect(1).await.found(&owner).await;
    until_flushed(&cluster, 1, group, 2).await;
    cluster.kill(1);
    for post in owner.posts(group, 40) {
        cluster.connect(2).await.save(&[post]).await;
    }
    let data = |cluster: &Cluster, node: usize| cluster.configs[&node].data.clone();
    let old_disk = data(&cluster, 2).with_file_name("unmounted");
    [2, 3].into_iter().for_each(|node| cluster.kill(node));
    fs::rename(data(&cluster, 2), &old_disk).unwrap();
    fs::remove_dir_all(data(&cluster, 3)).unwrap();
    (1..=3).for_each(|node| cluster.start_node(node));
    recover(&cluster, 1).await;
    assert_eq!(crate::loss::end_seal(&cluster, &owner, group).await, 4);
    until_flushed(&cluster, 1, group, 4).await;

    (1..=3).for_each(|node| cluster.kill(node));
    for folder in [
        data(&cluster, 1).join("wal"),
        data(&cluster, 2),
        data(&cluster, 3),
    ] {
        fs::remove_dir_all(folder).unwrap();
    }
    fs::rename(old_disk, data(&cluster, 2)).unwrap();
    (1..=3).for_each(|node| cluster.start_node(node));
    recover(&cluster, 2).await;
    assert_eq!(head(&cluster, 2, group).await, 4);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_shards_tell_a_lost_catalog_of_their_groups() {
    for nodes in [1, 3] {
        let mut cluster = Cluster::start(nodes).await;
        let mut groups = Vec::new();
        for _ in 0..6 {
            groups.push(cluster.connect(1).await.found(&Member::new()).await);
        }
        for group in &groups {
            until_flushed(&cluster, 1, *group, 2).await;
        }
        for node in 1..=nodes {
            cluster.kill(node);
            fs::remove_dir_all(cluster.configs[&node].data.join("wal")).unwrap();
        }
        (1..=nodes).for_each(|node| cluster.start_node(node));
        recover(&cluster, nodes).await;
        for group in groups {
            assert_eq!(head(&cluster, nodes, group).await, 2);
        }
        cluster.connect(1).await.found(&Member::new()).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_of_an_earlier_format_is_given_nothing() {
    let cluster = Cluster::start(1).await;
    let report =
        serde_json::json!({"name": 1, "lag_ms": null, "orders": hearth_core::Hash([0; 32])});
    let look = serde_json::json!({"host": null, "report": report, "catalog": null, "sources": {}});
    let refusal = cluster.admin_client(1).post::<Value>("/backup/look", &look);
    assert!(refusal.unwrap_err().to_string().contains("upgrade"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removal_outlasts_a_recovery_from_a_node_that_had_missed_it() {
    let mut cluster = Cluster::start_with(5, |layout| layout.shards = 1).await;
    [1, 5].into_iter().for_each(|node| cluster.kill(node));
    let leaving = serde_json::json!({"node": 5, "duty": "leaving"});
    cluster
        .admin_client(2)
        .post::<()>("/cluster/node", &leaving)
        .unwrap();
    let book = cluster.configs[&3].credentials.join("orders.json");
    let is_noted = async || fs::read_to_string(&book).ok()?.find("removeNode");
    eventually("the removal is written down", is_noted).await;
    for node in 2..=4 {
        cluster.kill(node);
        fs::remove_dir_all(&cluster.configs[&node].data).unwrap();
    }
    (1..=4).for_each(|node| cluster.start_node(node));
    recover(&cluster, 1).await;
    let overview = cluster.admin(1, "/cluster").await;
    assert_eq!(overview["nodes"].as_array().unwrap().len(), 4);
    assert_eq!(overview["nextNode"], 6);
}

/// A cluster that was recovered from node 1 alone, which had missed the joining of node 4.
async fn without_a_join() -> Cluster {
    let mut cluster = Cluster::start_with(3, |layout| layout.shards = 1).await;
    assert!(remove(&cluster, 4).await.is_err());
    cluster.kill(1);
    let authority = cluster.folder.path().join("authority");
    let token = make_token(&cluster.admin_client(2), &authority, 600).unwrap();
    assert_eq!(cluster.join(&token).await, Ok(4));
    for node in [2, 3] {
        cluster.kill(node);
        fs::remove_dir_all(&cluster.configs[&node].data).unwrap();
    }
    (1..=3).for_each(|node| cluster.start_node(node));
    let refusal = recover_with(&cluster, 1, "lastNode=4").await.unwrap_err();
    assert!(refusal.contains("--without 4"), "{refusal}");
    recover(&cluster, 1).await;
    cluster
}

/// Gives the order that `hearth cluster remove` ends with.
async fn remove(cluster: &Cluster, node: u16) -> anyhow::Result<Value> {
    let name = serde_json::from_value(cluster.admin(1, "/status").await["cluster"].take())?;
    (cluster.admin_client(1)).post("/orders", &Order::RemoveNode(name, NodeId(node)))
}

#[tokio::test(flavor = "multi_thread")]
async fn the_number_of_a_node_that_a_recovery_has_missed_is_not_given_again() {
    let mut cluster = without_a_join().await;
    assert_eq!(cluster.join(&cluster.token()).await, Ok(5));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_a_recovery_has_missed_can_be_removed() {
    let mut cluster = without_a_join().await;
    for listed_or_absurd in [2, u16::MAX] {
        assert!(remove(&cluster, listed_or_absurd).await.is_err());
    }
    remove(&cluster, 4).await.unwrap();
    assert_eq!(cluster.admin(1, "/cluster").await["nextNode"], 5);
    let token = cluster.token();
    remove(&cluster, 5).await.unwrap();
    assert!(cluster.join(&token).await.unwrap_err().contains("removed"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_catalog_that_differs_from_the_majoritys_is_fetched_again() {
    const CATALOG_KEY: u32 = (1 << 16) + 1;
    /// The policy as it is stored: three replicas, and 600 seconds.
    const POLICY: [u8; 3] = [3, 0xd8, 4];
    let mut cluster = Cluster::start(3).await;
    let is_flushed = async || {
        let status = cluster.admin(3, "/status").await;
        let catalog = status["shards"].as_array()?.last()?;
        catalog["replica"]["flushedIndex"]
            .as_u64()
            .filter(|it| *it > 0)
    };
    eventually("the catalog is flushed", is_flushed).await;
    // A write that follows it on this node's disk has the flush synced too.
    let group = cluster.connect(3).await.found(&Member::new()).await;
    until_flushed(&cluster, 3, group, 2).await;
    cluster.stop(3);

    let disk = RealDisk::new(cluster.configs[&3].data.join("wal")).unwrap();
    let (mut wal, found) = Wal::open(Arc::new(disk), 1 << 26, 1).unwrap();
    let mut catalog = found.values[&CATALOG_KEY].to_vec();
    let at = catalog.windows(3).position(|it| it == POLICY).unwrap();
    catalog[at + 1] += 1;
    let job = Job {
        is_short_of_room: false,
        trace: None,
        anchor: None,
        changes: vec![Change::Put(CATALOG_KEY, catalog.into())],
        loads: Vec::new(),
        reclaim: false,
    };
    wal.run(job).unwrap();
    drop(wal);

    cluster.start_node(3);
    let is_mended = async || {
        let overview = cluster.admin(3, "/cluster").await;
        (overview["policy"]["replaceAfterS"] == 600).then_some(())
    };
    eventually("it has the majority's policy", is_mended).await;
    cluster.ready().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_token_is_made_whose_number_cannot_be_noted() {
    let cluster = Cluster::start(1).await;
    let disk = SmallDisk(cluster.folder.path().join("offline"));
    fs::create_dir(&disk.0).unwrap();
    if !disk.mount("mode=700") {
        return eprintln!("skipped: this user may not mount a small disk");
    }
    copy_folder(&cluster.folder.path().join("authority"), &disk.0);
    // A process that another test is starting may still hold a file that was just written.
    eventually("it is read-only", async || {
        disk.mount("remount,ro").then_some(())
    })
    .await;
    let refusal = make_token(&cluster.admin_client(1), &disk.0, 600).err();
    assert!(refusal.unwrap().to_string().contains("no token was made"));
    assert_eq!(cluster.admin(1, "/cluster").await["nextNode"], 2);
}
