//! Losing acknowledged data for good, and the operator's way on.

use std::fs;
use std::path::Path;

use hearth_core::wire::{ClientMessage, Follow, Outcome, ServerMessage};
use hearth_core::{FrameHeader, SecretKey, Signed, Wait};

use crate::support::{Cluster, Group, Member, eventually, http};

fn copy_folder(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for item in fs::read_dir(from).unwrap().map(Result::unwrap) {
        match item.file_type().unwrap().is_dir() {
            true => copy_folder(&item.path(), &to.join(item.file_name())),
            false => drop(fs::copy(item.path(), to.join(item.file_name())).unwrap()),
        }
    }
}

/// Stops all nodes, does `change` to each one's data folder, and starts them again.
fn while_stopped(cluster: &mut Cluster, change: impl Fn(usize, &Path)) {
    (1..=3).for_each(|node| cluster.kill(node));
    (1..=3).for_each(|node| change(node, &cluster.configs[&node].data));
    (1..=3).for_each(|node| cluster.start_node(node));
}

async fn header_after(cluster: &Cluster, group: Group, after: u64) -> Signed<FrameHeader> {
    let mut client = cluster.connect(1).await;
    let follow = Follow {
        group: group.id,
        after,
        channels: None,
        bodies: false,
        pass: None,
    };
    client.send(ClientMessage::Follow(follow)).await;
    loop {
        if let ServerMessage::Frame(frame) = client.receive().await.unwrap() {
            return frame.header;
        }
    }
}

async fn assert_refused(cluster: &Cluster, node: usize, owner: &Member, group: Group) {
    let outcomes = cluster
        .connect(node)
        .await
        .submit(&owner.posts(group, 1))
        .await;
    assert!(matches!(outcomes[0], Outcome::Retry(retry) if retry.why == Wait::NoMajority));
}

async fn start_epoch(cluster: &Cluster, node: usize) {
    let (status, answer) = http(cluster.configs[&node].admin_listen, "POST", "/epoch", "").await;
    assert!(
        status == 200 && answer["epoch"].as_u64() > Some(1),
        "{answer}"
    );
    cluster.ready().await;
}

#[tokio::test]
async fn a_reader_that_is_ahead_of_a_restored_backup_stops_the_group_until_a_new_epoch() {
    let mut cluster = Cluster::start(3).await;
    let owner = Member::new();
    let group = cluster.connect(1).await.found(&owner).await;
    let other = cluster.connect(1).await.found(&owner).await;
    while_stopped(&mut cluster, |_, data| {
        copy_folder(data, &data.with_file_name("backup"))
    });
    assert_eq!(
        cluster.connect(1).await.save(&owner.posts(group, 1)).await,
        [3]
    );
    let genuine = header_after(&cluster, group, 2).await;
    while_stopped(&mut cluster, |_, data| {
        fs::remove_dir_all(data).unwrap();
        fs::rename(data.with_file_name("backup"), data).unwrap();
    });
    cluster.ready().await;

    // Neither a forged header nor a true one that the group has reached stops anything.
    let claim = FrameHeader {
        group: other.id,
        ..genuine.unverified().unwrap()
    };
    let forged = Signed::new(&claim, &SecretKey::from_seed(&[1; 32]));
    let mut reader = cluster.connect(2).await;
    for header in [forged, header_after(&cluster, other, 0).await, genuine] {
        reader.send(ClientMessage::Seen(header)).await;
    }
    for node in 1..=3 {
        let only_group = serde_json::json!([group.id]);
        let is_halted =
            async || (cluster.admin(node, "/status").await["halted"] == only_group).then_some(());
        eventually("the group is halted", is_halted).await;
        assert_refused(&cluster, node, &owner, group).await;
    }
    assert_eq!(
        cluster.connect(1).await.save(&owner.posts(other, 1)).await,
        [3]
    );

    start_epoch(&cluster, 1).await;
    assert_eq!(
        cluster.connect(1).await.save(&owner.posts(group, 1)).await,
        [3]
    );
    assert!(
        header_after(&cluster, group, 2)
            .await
            .unverified()
            .unwrap()
            .epoch
            > 1
    );
}

#[tokio::test]
async fn after_two_of_three_disks_are_lost_writes_wait_for_a_new_epoch() {
    let mut cluster = Cluster::start(3).await;
    let owner = Member::new();
    let group = cluster.connect(1).await.found(&owner).await;
    // Node 1 sends this only when it has synced both entries.
    header_after(&cluster, group, 1).await;
    while_stopped(&mut cluster, |node, data| {
        if node != 1 {
            fs::remove_dir_all(data).unwrap();
        }
    });
    assert_refused(&cluster, 1, &owner, group).await;
    start_epoch(&cluster, 2).await;
    assert_eq!(
        cluster.connect(3).await.save(&owner.posts(group, 1)).await,
        [3]
    );
}
