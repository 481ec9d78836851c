//! A recovery names what it would give up, and asks.

use std::fs;

use serde_json::Value;

use crate::dropping::SmallDisk;
use crate::loss::{back_up, roll_back};
use crate::recovery::{head, recover_with};
use crate::support::{Cluster, Group, Member, eventually};

/// Has a node run on another data folder, and keeps its present one under the name `aside`.
fn swap_folder(cluster: &mut Cluster, node: usize, aside: &str, other: Option<&str>) {
    cluster.kill(node);
    let data = cluster.configs[&node].data.clone();
    fs::rename(&data, data.with_file_name(aside)).unwrap();
    if let Some(other) = other {
        fs::rename(data.with_file_name(other), &data).unwrap();
    }
    cluster.start_node(node);
}

async fn third_node(cluster: &Cluster) -> Value {
    cluster.admin(1, "/cluster").await["nodes"][2].take()
}

/// Three nodes with one replica and no group, which were recovered while node 3 ran without its volume.
async fn recovered_with_a_stand_in() -> Cluster {
    let mut cluster = Cluster::start_with(3, |it| (it.replicas, it.shards) = (1, 6)).await;
    let is_own = async || (third_node(&cluster).await["standsIn"] == false).then_some(());
    eventually("its folder is recorded", is_own).await;
    swap_folder(&mut cluster, 3, "volume", None);
    recover_with(&cluster, 1, "").await.unwrap();
    cluster.until_at_rest(1).await;
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn no_group_is_founded_in_a_folder_that_stands_in_for_a_volume_with_none() {
    let (mut cluster, mut groups) = (recovered_with_a_stand_in().await, Vec::new());
    for _ in 0..6 {
        groups.push(cluster.connect(1).await.found(&Member::new()).await);
    }
    swap_folder(&mut cluster, 3, "stand-in", Some("volume"));
    recover_with(&cluster, 1, "").await.unwrap();
    let leads = async || (third_node(&cluster).await["leads"].as_u64()? > 0).then_some(());
    eventually("the volume takes shards", leads).await;
    for group in groups {
        assert_eq!(head(&cluster, 1, group).await, 2);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_names_the_groups_of_an_adopted_folder_that_the_old_volume_hides() {
    let (mut cluster, mut groups) = (recovered_with_a_stand_in().await, Vec::new());
    (cluster.admin_client(1).post::<()>("/cluster/adopt", &3)).unwrap();
    [2, 1].into_iter().for_each(|node| cluster.drain(node));
    let leads_all = async || (third_node(&cluster).await["leads"] == 7).then_some(());
    eventually("it has every shard", leads_all).await;
    cluster.until_at_rest(1).await;
    for _ in 0..6 {
        groups.push(cluster.connect(1).await.found(&Member::new()).await);
    }
    swap_folder(&mut cluster, 3, "stand-in", Some("volume"));
    let refusal = recover_with(&cluster, 1, "").await.unwrap_err();
    let report = recover_with(&cluster, 1, "withoutGroups=true").await;
    let out_of_reach = report.unwrap()["lostGroups"].to_string();
    let ids = Vec::from_iter(groups.iter().map(|it| it.id.to_string()));
    // The volume has empty copies of two shards. The drained nodes may still have some of the others.
    assert!(ids.iter().filter(|id| refusal.contains(*id)).count() >= 2);
    for id in ids {
        assert_ne!(refusal.contains(&id), out_of_reach.contains(&id));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_finds_by_their_roots_two_histories_that_no_terms_show() {
    let mut cluster = Cluster::start_with(3, |layout| layout.shards = 2).await;
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let shard_of = async |group: Group| {
        cluster.admin(1, &format!("/groups/{}", group.id)).await["shard"].take()
    };
    // A founding passes over a shard that is between two leaders.
    let mut groups = [client.found(&owner).await; 2];
    while shard_of(groups[0]).await == shard_of(groups[1]).await {
        groups[1] = client.found(&owner).await;
    }
    back_up(&mut cluster);
    for group in groups {
        cluster.connect(1).await.save(&owner.posts(group, 1)).await;
    }
    for group in groups {
        cluster.until_checkpoint(1, group, 3).await;
    }
    (1..=3).for_each(|node| cluster.kill(node));
    for node in [2, 3] {
        roll_back(&cluster.configs[&node].data);
        cluster.start_node(node);
    }
    // The operator takes those for reboots.
    let waits = eventually("every shard waits", async || {
        let waits: Value = cluster.admin_client(2).get("/go-on").ok()?;
        (waits["shards"].as_array()?.len() == 3).then_some(waits)
    })
    .await;
    let left = cluster.admin_client(2).post("/go-on", &waits);
    let nothing = serde_json::json!({"shards": [], "nodes": []});
    assert_eq!(left.ok(), Some(nothing));
    for post in groups.into_iter().flat_map(|it| owner.posts(it, 20)) {
        cluster.connect(2).await.save(&[post]).await;
    }
    // The real history has lost its terms, and the other its majority.
    [2, 3].into_iter().for_each(|node| cluster.kill(node));
    fs::remove_dir_all(cluster.configs[&1].data.join("wal")).unwrap();
    fs::remove_dir_all(&cluster.configs[&3].data).unwrap();
    (1..=3).for_each(|node| cluster.start_node(node));
    let refusal = recover_with(&cluster, 1, "").await.unwrap_err();
    for shard in 0..2 {
        let fork = format!("shard {shard} has two histories");
        assert!(refusal.contains(&fork), "{refusal}");
    }
    recover_with(&cluster, 1, "without=2").await.unwrap();
    for group in groups {
        assert_eq!(head(&cluster, 2, group).await, 3);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_survivor_that_has_no_room_for_its_checkpoint_gives_its_account_all_the_same() {
    let mut cluster = Cluster::write(3, |layout| layout.shards = 1);
    let disk = SmallDisk(cluster.configs[&3].data.clone());
    if !disk.mount("mode=700,size=2g") {
        return eprintln!("skipped: this user may not mount a small disk");
    }
    (1..=3).for_each(|node| cluster.start_node(node));
    cluster.ready().await;
    let owner = Member::new();
    let group = cluster.connect(1).await.found(&owner).await;
    assert_eq!(head(&cluster, 3, group).await, 2);
    assert!(disk.mount("remount,size=100m"));
    cluster.until_checkpoint(1, group, 2).await;
    cluster.kill(1);
    fs::remove_dir_all(cluster.configs[&1].data.join("wal")).unwrap();
    swap_folder(&mut cluster, 2, "lost", None);
    cluster.start_node(1);
    recover_with(&cluster, 1, "").await.unwrap();
    assert!(disk.mount("remount,size=2g"));
    assert_eq!(head(&cluster, 2, group).await, 2);
}
