//! A new or rebuilt replica gets the cached bodies, with their owners offline.

use std::fs;

use hearth_core::wire::PostStatus;
use hearth_core::{Action, Content};
use hearth_replica::catalog::Order;
use serde_json::{Value, json};

use crate::bodies::{FILE, TEXT, attach, copies, post, post_with_file, setting, until_copies};
use crate::calls::newest;
use crate::support::{Cluster, Member, eventually};

impl Cluster {
    async fn until_at_rest(&self, node: usize) {
        let rests = async || (self.admin(node, "/cluster").await["atRest"] == true).then_some(());
        eventually("the cluster is at rest", rests).await;
    }

    fn copies_on(&self, node: usize, text: &[u8]) -> usize {
        copies(&self.configs[&node].data.join("bodies"), text)
    }

    async fn give_new_disk(&mut self, node: usize) {
        self.stop(node);
        fs::remove_dir_all(&self.configs[&node].data).unwrap();
        self.start_node(node);
        self.ready().await;
    }
}

#[tokio::test]
async fn each_new_disk_has_the_bodies_and_files_once_the_cluster_is_at_rest() {
    let (mut cluster, mut client, owner, group) = setting().await;
    client.post(&owner, group, TEXT).await;
    until_copies(&cluster, TEXT, 3).await;
    post_with_file(&cluster, &mut client, &owner, group).await;
    drop(client);
    for node in 1..=3 {
        cluster.give_new_disk(node).await;
        cluster.until_at_rest(node).await;
        assert_eq!([TEXT, FILE].map(|it| cluster.copies_on(node, it)), [1, 1]);
    }
}

#[tokio::test]
async fn bodies_that_are_only_held_back_are_copied_too() {
    const BANNED: &[u8] = b"from somebody whose posts a ban hides";
    let (mut cluster, mut client, owner, group) = setting().await;
    let member = client.join(group).await;
    client.post(&owner, group, TEXT).await;
    client.post(&member, group, BANNED).await;
    until_copies(&cluster, BANNED, 3).await;
    let member = member.device.author;
    (client.act(&owner, group, Action::BanAndHide { member })).await;
    let suspend = Order::Suspend(group.id);
    (cluster.admin_client(1).post::<Value>("/orders", &suspend)).unwrap();
    cluster.give_new_disk(3).await;
    cluster.until_at_rest(3).await;
    assert_eq!([TEXT, BANNED].map(|it| cluster.copies_on(3, it)), [1, 1]);
}

#[tokio::test]
async fn a_debt_outlasts_a_restart_and_the_absence_of_the_only_replica_that_can_pay_it() {
    let (mut cluster, mut client, owner, group) = setting().await;
    let (gone, run) = post(&owner, group);
    client.save(&[attach(run, TEXT, false)]).await;
    client.post(&owner, group, FILE).await;
    until_copies(&cluster, FILE, 3).await;
    for node in 1..=3 {
        cluster.stop(node);
    }
    for node in [2, 3] {
        fs::remove_dir_all(cluster.configs[&node].data.join("bodies")).unwrap();
        cluster.start_node(node);
    }
    cluster.until_at_rest(2).await;
    let retract = Action::Retract {
        post: gone.uri.post,
    };
    cluster.connect(2).await.act(&owner, group, retract).await;
    cluster.stop(3);
    cluster.start_node(3);
    cluster.start_node(1);
    until_copies(&cluster, FILE, 3).await;
    until_copies(&cluster, TEXT, 0).await;
}

#[tokio::test]
async fn a_revision_that_is_replayed_keeps_its_text_and_a_first_fresh_read_finds_it() {
    let mut cluster = Cluster::start(1).await;
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let group = client.found(&owner).await;
    let (post, seq) = client.post(&owner, group, FILE).await;
    cluster.until_checkpoint(1, group, seq).await;
    let mut replaces = post;
    for text in [b"a first correction", TEXT] {
        let content = Content::of(text);
        let (id, run) = owner.edit(
            group.id,
            Action::Revise {
                post,
                replaces,
                content,
            },
        );
        replaces = id;
        client.save(&[attach(run, text, false)]).await;
    }
    until_copies(&cluster, TEXT, 1).await;
    // The first start replays the revisions, and the second has nothing to replay.
    for _ in 0..2 {
        cluster.kill(1);
        cluster.start_node(1);
        cluster.ready().await;
        let posts = eventually("a read is fresh", async || {
            let mut client = cluster.connect(1).await;
            let posts = client.call(newest(group), None).await;
            posts.ok().filter(|it| !it.stale)
        });
        assert_eq!(posts.await.posts[0].status, PostStatus::Available);
        cluster.until_checkpoint(1, group, seq + 2).await;
    }
    assert_eq!(cluster.copies_on(1, FILE), 0);
}

#[tokio::test]
async fn a_lone_replica_stays_until_its_successor_has_more_bodies_than_a_shelf_buffers() {
    const POSTS: usize = 700;
    let mut cluster = Cluster::start_with(1, |layout| layout.shards = 1).await;
    let alone = json!({"replicas": 1});
    (cluster
        .admin_client(1)
        .post::<Value>("/cluster/policy", &alone))
    .unwrap();
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let group = client.found(&owner).await;
    let body = [TEXT, &[b'.'; 60_000]].concat();
    let bodies = cluster.configs[&1].data.join("bodies");
    for _ in 0..POSTS {
        client.post(&owner, group, &body).await;
    }
    let is_cached = async || (copies(&bodies, TEXT) == POSTS).then_some(());
    eventually("all are cached", is_cached).await;

    let new = cluster.join(&cluster.token()).await.unwrap();
    cluster.start_node(new);
    cluster.drain(1);
    cluster.until_drained(1).await;
    assert_eq!(cluster.copies_on(new, TEXT), POSTS);
}
