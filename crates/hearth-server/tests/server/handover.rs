//! A sender is told "saved" only once the replicas have its texts.

use futures_util::future::join_all;
use hearth_core::Grounds;
use hearth_core::wire::{AttachedBody, Submission};
use serde_json::{Value, json};

use crate::bodies::{TEXT, attach, until_copies};
use crate::calls::newest;
use crate::dropping::SmallDisk;
use crate::lines::{BULK, Lines};
use crate::support::{Cluster, Group, Member, eventually, verdicts};

pub(crate) fn long_text() -> Vec<u8> {
    [TEXT, &[b'.'; 60_000]].concat()
}

/// Four nodes with one shard. It gives the node that has no replica, and the others.
pub(crate) async fn with_an_outsider(owner: &Member) -> (Lines, Group, usize, Vec<usize>) {
    let lines = Lines::start(4, |layout| layout.shards = 1).await;
    let group = lines.cluster.connect(1).await.found(owner).await;
    lines.cluster.until_at_rest(1).await;
    let replicas = lines.place(1, group.id).await["replicas"].take();
    let replicas: Vec<usize> = serde_json::from_value(replicas).unwrap();
    let outsider = (1..=4).find(|it| !replicas.contains(it)).unwrap();
    (lines, group, outsider, replicas)
}

#[tokio::test]
async fn a_post_is_not_called_saved_while_its_text_can_reach_no_replica() {
    let owner = Member::new();
    let (mut lines, group, outsider, replicas) = with_an_outsider(&owner).await;
    (replicas.iter()).for_each(|node| lines.close(outsider, *node, BULK));
    let text = long_text();
    let run = [attach(
        owner.edit(group.id, group.post(&text)).1,
        &text,
        false,
    )];
    let mut client = lines.cluster.connect(outsider).await;
    eventually("the post is in the log", async || {
        assert_eq!(verdicts(&client.submit(&run).await), None);
        let mut reader = lines.cluster.connect(replicas[0]).await;
        reader.call(newest(group), None).await.ok()?.posts.pop()
    })
    .await;
    lines.mend();
    client.save(&run).await;
    lines.cluster.kill(outsider);
    until_copies(&lines.cluster, TEXT, 3).await;
}

#[tokio::test]
async fn a_text_that_can_reach_only_one_replica_is_saved_and_the_others_get_it_from_there() {
    let owner = Member::new();
    let (lines, group, outsider, replicas) = with_an_outsider(&owner).await;
    (replicas[1..].iter()).for_each(|node| lines.close(outsider, *node, BULK));
    let mut client = lines.cluster.connect(outsider).await;
    client.post(&owner, group, &long_text()).await;
    until_copies(&lines.cluster, TEXT, 3).await;
}

#[tokio::test]
async fn a_text_is_handed_over_though_its_run_was_wrapped_in_its_grounds() {
    let cluster = Cluster::start(1).await;
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let (group, text) = (client.found(&owner).await, long_text());
    let (id, mut run) = owner.edit(group.id, group.post(&text));
    run.grounds = Some(Grounds::unchain(&owner.device, id).into());
    client.save(&[attach(run, &text, false)]).await;
    until_copies(&cluster, TEXT, 1).await;
}

#[tokio::test]
async fn a_burst_of_more_than_a_shelf_buffers_loses_no_text() {
    const SENDERS: usize = 12;
    const RUNS: usize = 10;
    const EDITS: u8 = 12;
    let mut cluster = Cluster::start_with(1, |layout| layout.shards = 1).await;
    let (owner, text) = (Member::new(), long_text());
    let group = cluster.connect(1).await.found(&owner).await;
    let attached = |edit| AttachedBody {
        edit,
        bytes: text.clone().into(),
        uncached: false,
    };
    let bodies = Vec::from_iter((0..EDITS).map(attached));
    let send = async |_| {
        let mut client = cluster.connect(1).await;
        for _ in 0..RUNS {
            let run = owner
                .run(Some(group.id), vec![group.post(&text); EDITS.into()])
                .1;
            let bodies = bodies.clone();
            client.save(&[Submission { bodies, ..run }]).await;
        }
    };
    join_all((0..SENDERS).map(send)).await;
    let posts = SENDERS * RUNS * usize::from(EDITS);
    cluster.stop(1);
    assert_eq!(cluster.copies_on(1, TEXT), posts);
}

#[tokio::test]
async fn a_node_that_has_not_heard_of_a_move_hands_a_text_to_the_new_replica() {
    let mut cluster = Cluster::start_with(1, |layout| layout.shards = 1).await;
    let alone = json!({"replicas": 1});
    (cluster
        .admin_client(1)
        .post::<Value>("/cluster/policy", &alone))
    .unwrap();
    let owner = Member::new();
    let group = cluster.connect(1).await.found(&owner).await;
    for node in [2, 3] {
        assert_eq!(cluster.join(&cluster.token()).await, Ok(node));
    }
    let disk = SmallDisk(cluster.configs[&3].data.clone());
    std::fs::create_dir_all(&disk.0).unwrap();
    if !disk.mount("mode=700,size=2g") {
        return eprintln!("skipped: this user may not mount a small disk");
    }
    cluster.drain(3);
    cluster.start_node(3);
    cluster.connect(3).await.post(&owner, group, b"first").await;
    // With so little room, its catalog stands still.
    assert!(disk.mount("remount,size=200m"));
    cluster.start_node(2);
    cluster.drain(1);
    cluster.until_drained(1).await;
    let is_low = async || (cluster.admin(3, "/status").await["ready"] == false).then_some(());
    eventually("node 3 is low on disk", is_low).await;
    cluster.connect(3).await.post(&owner, group, TEXT).await;
    cluster.stop(2);
    assert_eq!(cluster.copies_on(2, TEXT), 1);
}
