//! Losing acknowledged data for good, and the operator's way on.

use std::fs;
use std::path::Path;

use hearth_core::wire::{ClientMessage, Follow, Outcome, ServerMessage};
use hearth_core::{FrameHeader, SecretKey, Signed, SigningKey, Wait};

use crate::reader::{Reader, after, connect};
use crate::support::{Cluster, Group, Member, eventually};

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
    let admin = cluster.admin_client(node);
    let answer: serde_json::Value = admin.post("/epoch", &()).unwrap();
    assert!(answer["epoch"].as_u64() > Some(1), "{answer}");
    cluster.ready().await;
}

fn back_up(cluster: &mut Cluster) {
    while_stopped(cluster, |_, data| {
        copy_folder(data, &data.with_file_name("backup"))
    });
}

async fn restore(cluster: &mut Cluster) {
    while_stopped(cluster, |_, data| {
        fs::remove_dir_all(data).unwrap();
        fs::rename(data.with_file_name("backup"), data).unwrap();
    });
    cluster.ready().await;
}

async fn until_halted(cluster: &Cluster, node: usize, groups: &[Group]) {
    let is_halted = async || {
        let halted = &cluster.admin(node, "/status").await["halted"];
        let halted = halted.as_array().unwrap();
        let has = |group: &Group| halted.contains(&group.id.to_string()[..12].into());
        (halted.len() == groups.len() && groups.iter().all(has)).then_some(())
    };
    eventually("exactly these groups are halted", is_halted).await;
}

#[tokio::test]
async fn a_chain_of_relays_passes_on_what_readers_have_seen_and_the_new_epoch() {
    let (mut cluster, owner) = (Cluster::start(3).await, Member::new());
    let followed = cluster.connect(1).await.found(&owner).await;
    let shown = cluster.connect(1).await.found(&owner).await;
    back_up(&mut cluster);
    let near = cluster.relay(&[cluster.address(1)]);
    let far = cluster.relay(&[near.address()]);
    for group in [followed, shown] {
        cluster.connect(1).await.save(&owner.posts(group, 1)).await;
    }
    let mut reader = Reader::start(far.address(), after(followed, 0)).await;
    // From here on its frames come through the relays' feeds.
    reader.head().await;
    let saved = cluster
        .connect(1)
        .await
        .save(&owner.posts(followed, 1))
        .await;
    reader.reach(saved[0]).await;
    let genuine = header_after(&cluster, shown, 2).await;
    restore(&mut cluster).await;

    // One reader never left its relay. Another comes with a header, after a forged one.
    let claim = FrameHeader {
        last: 99,
        ..genuine.unverified().unwrap()
    };
    let mut other = connect(far.address()).await;
    for header in [
        Signed::new(&claim, &SecretKey::from_seed(&[1; 32])),
        genuine,
    ] {
        other.send(ClientMessage::Seen(header)).await;
    }
    until_halted(&cluster, 1, &[followed, shown]).await;

    start_epoch(&cluster, 1).await;
    let epoch = cluster.connect(1).await.hello.epoch;
    let is_told = async || (connect(far.address()).await.hello.epoch == epoch).then_some(());
    eventually("the relay states the new epoch", is_told).await;
    assert!(epoch > Some(1));
}

#[tokio::test]
async fn a_reader_that_is_ahead_of_a_restored_backup_stops_the_group_until_a_new_epoch() {
    let mut cluster = Cluster::start(3).await;
    let owner = Member::new();
    let group = cluster.connect(1).await.found(&owner).await;
    let other = cluster.connect(1).await.found(&owner).await;
    back_up(&mut cluster);
    assert_eq!(
        cluster.connect(1).await.save(&owner.posts(group, 1)).await,
        [3]
    );
    let genuine = header_after(&cluster, group, 2).await;
    restore(&mut cluster).await;

    // A header stops nothing if it is forged, is under a replaced key, or has been reached.
    let claim = FrameHeader {
        group: other.id,
        ..genuine.unverified().unwrap()
    };
    let forged = Signed::new(&claim, &SecretKey::from_seed(&[1; 32]));
    let host = fs::read_to_string(cluster.folder.path().join("authority/host.key")).unwrap();
    let host = data_encoding::HEXLOWER
        .decode(host.trim().as_bytes())
        .unwrap();
    let host = SecretKey::from_seed(&host.try_into().unwrap());
    let replaced = SigningKey::issue(&host, genuine.serial() - 1, SecretKey::from_seed(&[1; 32]));
    let replaced = Signed::new(&claim, &replaced);
    let mut reader = cluster.connect(2).await;
    for header in [
        forged,
        replaced,
        header_after(&cluster, other, 0).await,
        genuine,
    ] {
        reader.send(ClientMessage::Seen(header)).await;
    }
    for node in 1..=3 {
        until_halted(&cluster, node, &[group]).await;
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

#[tokio::test]
async fn a_new_epoch_resumes_shards_that_the_asked_node_has_no_part_in() {
    let mut cluster = Cluster::start_with(6, |layout| layout.shards = 12).await;
    let status = cluster.admin(1, "/status").await;
    let shards = status["shards"].as_array().unwrap().iter();
    let mut placements =
        shards.map(|it| serde_json::from_value::<Vec<usize>>(it["replicas"].clone()).unwrap());
    let lost = &placements.find(|nodes| !nodes.contains(&1)).unwrap()[..2];
    lost.iter().for_each(|node| cluster.kill(*node));
    for node in lost {
        fs::remove_dir_all(&cluster.configs[node].data).unwrap();
        cluster.start_node(*node);
    }
    let is_linked = async || {
        let status = cluster.admin(1, "/status").await;
        (status["linked"].as_array()?.len() == 5).then_some(())
    };
    eventually("all are linked", is_linked).await;
    start_epoch(&cluster, 1).await;
}
