//! A node that may have forgotten a revocation waits for those that could know of it, and says so.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use serde_json::{Value, json};
use tokio::task::spawn_blocking;

use crate::reader::{Reader, after};
use crate::support::*;

/// Five nodes, of which two voters of the catalog are dead. The group has all its replicas on the others.
struct Scene {
    cluster: Cluster,
    owner: Member,
    group: Group,
    dead: Vec<usize>,
    /// One of the group's replicas.
    node: usize,
}

fn replicas(shard: &Value) -> BTreeSet<usize> {
    serde_json::from_value(shard["replicas"].clone()).unwrap()
}

/// Those of the catalog.
async fn voters_at_rest(cluster: &Cluster) -> BTreeSet<usize> {
    let is_at_rest = async || cluster.admin(1, "/cluster").await["atRest"] == true;
    eventually("it is at rest", async || is_at_rest().await.then_some(())).await;
    let shards = cluster.admin(1, "/status").await["shards"].take();
    replicas(shards.as_array().unwrap().last().unwrap())
}

impl Scene {
    async fn start() -> Self {
        let mut cluster = Cluster::start_with(5, |layout| layout.shards = 10).await;
        let voters = voters_at_rest(&cluster).await;
        let (mut client, owner) = (cluster.connect(1).await, Member::new());
        let (group, holders) = eventually("a group is apart from the catalog", async || {
            let group = client.found(&owner).await;
            let holders = replicas(&cluster.admin(1, &format!("/groups/{}", group.id)).await);
            ((&voters - &holders).len() == 2).then_some((group, holders))
        })
        .await;
        for &node in &holders {
            let mut client = cluster.connect(node).await;
            client.save(&owner.posts(group, 1)).await;
        }
        let dead = Vec::from_iter(&voters - &holders);
        dead.iter().for_each(|it| cluster.kill(*it));
        Self {
            node: (&holders - &voters).pop_last().unwrap(),
            cluster,
            owner,
            group,
            dead,
        }
    }

    fn reboot(&mut self) {
        self.cluster.kill(self.node);
        self.cluster.empty_memory(self.node);
        self.cluster.start_node(self.node);
    }

    async fn until_the_wait_is_named(&self) {
        eventually("the wait is named", async || {
            let overview = self.cluster.admin(self.node, "/cluster").await;
            (overview["nodes"][self.node - 1]["awaits"] == json!(self.dead)).then_some(())
        })
        .await;
    }

    /// Gives the operator's word, and says whether all that waited goes on.
    async fn go_on(&self) -> bool {
        self.give(self.word().await).await
    }

    async fn word(&self) -> Value {
        let admin = self.cluster.admin_client(self.node);
        let word = spawn_blocking(move || admin.get("/go-on"));
        word.await.unwrap().unwrap()
    }

    async fn give(&self, word: Value) -> bool {
        let admin = self.cluster.admin_client(self.node);
        let go_on = move || admin.post("/go-on", &word);
        let left: Value = spawn_blocking(go_on).await.unwrap().unwrap();
        left == json!({"shards": [], "nodes": []})
    }

    async fn save(&self) {
        let mut client = self.cluster.connect(self.node).await;
        client.save(&self.owner.posts(self.group, 1)).await;
    }
}

#[tokio::test]
async fn the_operators_word_ends_a_wait_for_a_lease_and_outlasts_a_restart_but_no_reboot() {
    let mut scene = Scene::start().await;
    scene.reboot();
    scene.until_the_wait_is_named().await;
    assert!(scene.go_on().await);
    scene.save().await;
    scene.cluster.stop(scene.node);
    scene.cluster.start_node(scene.node);
    scene.save().await;
    scene.reboot();
    scene.until_the_wait_is_named().await;
}

#[tokio::test]
async fn the_operators_word_does_nothing_for_a_node_that_has_rebooted_since_it_was_given() {
    let mut scene = Scene::start().await;
    scene.reboot();
    scene.until_the_wait_is_named().await;
    let word = scene.word().await;
    scene.reboot();
    scene.until_the_wait_is_named().await;
    assert!(!scene.give(word).await);
    assert!(scene.go_on().await);
    scene.save().await;
}

#[tokio::test]
async fn a_node_whose_catalog_lacks_groups_serves_them_though_that_has_no_majority() {
    let mut cluster = Cluster::start_with(5, |layout| layout.shards = 10).await;
    let voters = voters_at_rest(&cluster).await;
    let node = (1..=5).find(|it| !voters.contains(it)).unwrap();
    let dead = BTreeSet::from_iter(voters.iter().copied().take(2));
    let founder = *voters.last().unwrap();
    cluster.stop(node);
    let (mut client, owner) = (cluster.connect(founder).await, Member::new());
    // The node has a replica of one of these groups, and none of the other.
    let mut groups = BTreeMap::new();
    eventually("two groups outlast the catalog", async || {
        let group = client.found(&owner).await;
        let path = format!("/groups/{}", group.id);
        let holders = replicas(&cluster.admin(founder, &path).await);
        if (&holders - &dead).len() >= 2 {
            groups.insert(holders.contains(&node), group);
        }
        (groups.len() == 2).then_some(())
    })
    .await;
    dead.iter().for_each(|it| cluster.kill(*it));
    cluster.start_node(node);
    for group in groups.into_values() {
        let mut client = cluster.connect(node).await;
        let (_, seq) = client.post(&owner, group, b"still here").await;
        let address = cluster.configs[&node].listen;
        let is_fed = async || {
            let mut reader = Reader::as_member(address, after(group, 0), &owner).await;
            reader.is_fed(seq).await.then_some(())
        };
        eventually("it serves a reader", is_fed).await;
    }
}

#[tokio::test]
async fn the_operators_word_does_nothing_for_a_folder_that_is_a_copy() {
    let mut scene = Scene::start().await;
    scene.cluster.kill(scene.node);
    let data = scene.cluster.configs[&scene.node].data.clone();
    let original = data.with_file_name("original");
    fs::rename(&data, &original).unwrap();
    let mut copy = std::process::Command::new("cp");
    let copied = copy.arg("-a").arg(original).arg(data).status();
    assert!(copied.unwrap().success());
    scene.cluster.start_node(scene.node);
    scene.until_the_wait_is_named().await;
    assert!(!scene.go_on().await);
    scene.until_the_wait_is_named().await;
}

#[tokio::test]
async fn an_operator_who_asks_just_after_a_reboot_is_not_told_that_nothing_waits() {
    let (mut cluster, owner) = (Cluster::start(3).await, Member::new());
    let group = cluster.connect(1).await.found(&owner).await;
    cluster.kill(3);
    let mut scene = Scene {
        node: 2,
        dead: vec![3],
        cluster,
        owner,
        group,
    };
    scene.save().await;
    scene.reboot();
    assert!(scene.go_on().await);
    scene.save().await;
}
