//! Losing acknowledged data for good, and the operator's way on.

use std::fs;
use std::path::Path;

use hearth_core::page::Waivers;
use hearth_core::wire::call::GetAttestations;
use hearth_core::wire::{ClientMessage, Follow, Outcome, ServerMessage, Submission};
use hearth_core::{
    Action, Answer, Attestation, Attested, Closes, Closings, EditId, FORMAT_VERSION, FrameHeader,
    Grounds, Hash, NamedClosing, SecretKey, Signed, SigningKey, Verdict, Wait,
};
use serde_json::{Value, json};

use crate::reader::{Reader, after, connect};
use crate::support::{Cluster, Group, Member, eventually, verdicts};

pub(crate) fn copy_folder(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for item in fs::read_dir(from).unwrap().map(Result::unwrap) {
        match item.file_type().unwrap().is_dir() {
            true => copy_folder(&item.path(), &to.join(item.file_name())),
            false => {
                let copied = fs::copy(item.path(), to.join(item.file_name()));
                // A node that is running may have renamed a draft.
                let is_draft = item.path().extension().is_some_and(|it| it == "draft");
                assert!(copied.is_ok() || is_draft, "{copied:?}");
            }
        }
    }
}

/// Stops all nodes, does `change` to each one's data folder, and starts them again.
fn while_stopped(cluster: &mut Cluster, change: impl Fn(usize, &Path)) {
    let nodes = cluster.running();
    nodes.iter().for_each(|node| cluster.kill(*node));
    (nodes.iter()).for_each(|node| change(*node, &cluster.configs[node].data));
    nodes.iter().for_each(|node| cluster.start_node(*node));
}

pub(crate) async fn header_after(
    cluster: &Cluster,
    group: Group,
    after: u64,
) -> Signed<FrameHeader> {
    let mut client = cluster.connect(1).await;
    let follow = Follow {
        group: group.id,
        after,
        channels: None,
        bodies: false,
        compact: false,
        rows: None,
        pass: None,
    };
    client.send(ClientMessage::Follow(follow)).await;
    loop {
        if let ServerMessage::Frame(frame) = client.receive().await.unwrap() {
            return frame.header;
        }
    }
}

pub(crate) async fn assert_refused(cluster: &Cluster, node: usize, owner: &Member, group: Group) {
    let outcomes = cluster
        .connect(node)
        .await
        .submit(&owner.posts(group, 1))
        .await;
    assert!(matches!(outcomes[0], Outcome::Retry(retry) if retry.why == Wait::NoMajority));
}

pub(crate) async fn start_epoch(cluster: &Cluster, node: usize) {
    let admin = cluster.admin_client(node);
    let answer: Value = admin.post("/epoch", &()).unwrap();
    assert!(answer["epoch"].as_u64() > Some(1), "{answer}");
    cluster.ready().await;
}

/// Has the operator waive the owner, and everyone's devices. The seal takes the number before that edit's.
pub(crate) async fn end_seal(cluster: &Cluster, owner: &Member, group: Group) -> u64 {
    let (members, devices) = (vec![owner.device.author], Some(Vec::new()));
    let waivers = Waivers {
        members,
        closings: Vec::new(),
        devices,
    };
    waive(cluster, group, waivers).await
}

pub(crate) async fn waive(cluster: &Cluster, group: Group, waivers: Waivers) -> u64 {
    let mut client = cluster.connect(1).await;
    let key = key_with_serial(cluster, client.hello.warrant.as_ref().unwrap().serial);
    let end = Action::EndSeal {
        epoch: client.hello.epoch.unwrap(),
        waive: waivers.into(),
        by: Some(key.warrant().into()),
    };
    let mut operator = Member::new();
    operator.device = key.device();
    client.save(&[operator.edit(group.id, end).1]).await[0]
}

pub(crate) fn back_up(cluster: &mut Cluster) {
    while_stopped(cluster, |_, data| {
        copy_folder(data, &data.with_file_name("backup"))
    });
}

/// Puts a folder's image back in place, with the credentials' trace gone.
pub(crate) fn roll_back(data: &Path) {
    let (image, mark) = (data.with_file_name("backup"), data.with_file_name("synced"));
    fs::rename(data.join("wal/synced"), &mark).unwrap();
    fs::copy(image.join("wal/synced"), &mark).unwrap();
    fs::rename(mark, image.join("wal/synced")).unwrap();
    fs::remove_dir_all(data).unwrap();
    fs::rename(image, data).unwrap();
    fs::remove_file(data.with_file_name("credentials").join("last-run")).unwrap();
}

/// Puts all the images back, so that only a client can tell.
pub(crate) async fn restore(cluster: &mut Cluster) {
    while_stopped(cluster, |_, data| roll_back(data));
    cluster.ready().await;
}

/// Loses entries of `owner`'s other group, so that every shard may have lost some, and begins a new epoch.
pub(crate) async fn lose_entries(cluster: &mut Cluster, owner: &Member) {
    let other = cluster.connect(1).await.found(owner).await;
    back_up(cluster);
    cluster.connect(1).await.save(&owner.posts(other, 1)).await;
    let header = header_after(cluster, other, 2).await;
    restore(cluster).await;
    let mut reader = cluster.connect(1).await;
    reader.send(ClientMessage::Seen(header.into())).await;
    until_halted(cluster, 1, &[other]).await;
    start_epoch(cluster, 1).await;
}

/// A key that the host has warranted.
pub(crate) fn key_with_serial(cluster: &Cluster, serial: u32) -> SigningKey {
    let host = fs::read_to_string(cluster.folder.path().join("authority/host.key")).unwrap();
    let host = data_encoding::HEXLOWER.decode(host.trim().as_bytes());
    let host = SecretKey::from_seed(&host.unwrap().try_into().unwrap());
    SigningKey::issue(&host, serial, SecretKey::from_seed(&marked_seed().0))
}

/// The seed of a key that a node takes for a signing key.
fn marked_seed() -> Hash {
    let mut seeds = (0u32..).map(|it| Hash::of(&[&it.to_le_bytes()]));
    let key_of = |seed: &Hash| SecretKey::from_seed(&seed.0).public();
    (seeds.find(|it| hearth_core::format::trust::is_marked(key_of(it)))).unwrap()
}

/// Gives node 1 the next signing key and no order, as a `replace-key` that is then killed would.
pub(crate) async fn replace_key(cluster: &Cluster) -> SigningKey {
    let hello = cluster.connect(1).await.hello;
    let key = key_with_serial(cluster, hello.warrant.unwrap().serial + 1);
    let file = json!({"host": hello.host, "seed": marked_seed(), "warrant": key.warrant()});
    (cluster.admin_client(1).post::<Value>("/signing-key", &file)).unwrap();
    key
}

/// A member's ban of another, which they have no right to, with `key`'s word that it was saved.
fn attested_ban(member: &Member, group: Group, epoch: u32, key: &SigningKey) -> Submission {
    let ban = Action::Ban {
        member: Member::new().device.author,
        on: true,
    };
    let (id, mut submission) = member.edit(group.id, ban);
    let attestation = Attestation {
        base: None,
        origins: Vec::new(),
        v: FORMAT_VERSION,
        group: group.id,
        epoch,
        edits: vec![Attested {
            id,
            verdict: Verdict::Saved(9),
            time_ms: 1,
        }],
    };
    submission.grounds = Some(Grounds::Attested(vec![Signed::new(&attestation, key)]).into());
    submission
}

/// Whether a node saves an edit, once it is ready to answer.
async fn admits(cluster: &Cluster, node: usize, submission: Submission) -> bool {
    let is_sealed = |it: &Answer| matches!(it, Answer::Retry(it) if it.why == Wait::Sealed);
    let answer = async || {
        let mut client = cluster.connect(node).await;
        client.send_runs(std::slice::from_ref(&submission)).await;
        // A node that takes a new key or epoch closes its connections.
        let outcomes = client.try_outcomes(1).await?;
        match outcomes[0] {
            Outcome::Refused(_) => Some(false),
            Outcome::Answers(ref all) if is_sealed(&all[0]) => Some(false),
            _ => verdicts(&outcomes).map(|it| matches!(it[0], Verdict::Saved(_))),
        }
    };
    eventually("the edit is decided or refused", answer).await
}

pub(crate) async fn until_halted(cluster: &Cluster, node: usize, groups: &[Group]) {
    let is_halted = async || {
        let halted = &cluster.admin(node, "/status").await["halted"];
        let halted = halted.as_array().unwrap();
        let has = |group: &Group| halted.contains(&group.id.to_string()[..12].into());
        (halted.len() == groups.len() && groups.iter().all(has)).then_some(())
    };
    eventually("exactly these groups are halted", is_halted).await;
}

#[tokio::test]
async fn a_quiet_feed_that_stays_open_has_its_checkpoint_signed_by_a_new_key() {
    let (cluster, _, _, group) = crate::feeds::founded(1).await;
    cluster.until_checkpoint(1, group, 2).await;
    let greeted_with = async || {
        let mut client = cluster.connect(1).await;
        client.send(ClientMessage::Follow(after(group, 2))).await;
        match client.receive().await? {
            ServerMessage::Checkpoint(signed) => Some((signed.serial(), client)),
            _ => None,
        }
    };
    let (old, _keeps_it_open) = eventually("a checkpoint is sent", greeted_with).await;
    replace_key(&cluster).await;
    let is_renewed = async || greeted_with().await.filter(|(serial, _)| *serial > old);
    eventually("it is signed again", is_renewed).await;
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
        other.send(ClientMessage::Seen(header.into())).await;
    }
    until_halted(&cluster, 1, &[followed, shown]).await;

    start_epoch(&cluster, 1).await;
    let epoch = cluster.connect(1).await.hello.epoch;
    let is_told = async || (connect(far.address()).await.hello.epoch == epoch).then_some(());
    eventually("the relay states the new epoch", is_told).await;
    assert!(epoch > Some(1));
}

#[tokio::test]
async fn a_reader_that_is_ahead_of_a_restored_backup_halts_the_host_until_a_new_epoch() {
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
    let replaced = key_with_serial(&cluster, genuine.serial() - 1);
    let replaced = Signed::new(&claim, &replaced);
    let mut reader = cluster.connect(2).await;
    for header in [
        forged,
        replaced,
        header_after(&cluster, other, 0).await,
        genuine,
    ] {
        reader.send(ClientMessage::Seen(header.into())).await;
    }
    for node in 1..=3 {
        until_halted(&cluster, node, &[group]).await;
        assert_refused(&cluster, node, &owner, group).await;
        assert_refused(&cluster, node, &owner, other).await;
    }

    start_epoch(&cluster, 1).await;
    assert_eq!(end_seal(&cluster, &owner, group).await, 4);
    assert_eq!(
        cluster.connect(1).await.save(&owner.posts(group, 1)).await,
        [5]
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
    assert_eq!(end_seal(&cluster, &owner, group).await, 4);
    assert_eq!(
        cluster.connect(3).await.save(&owner.posts(group, 1)).await,
        [5]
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

#[tokio::test(flavor = "multi_thread")]
async fn only_the_key_in_use_attests_and_only_an_epoch_that_there_was() {
    let mut cluster = Cluster::start(3).await;
    let group = cluster.connect(1).await.found(&Member::new()).await;
    let member = cluster.connect(1).await.join(group).await;
    let ban = |epoch, key: &SigningKey| attested_ban(&member, group, epoch, key);
    let serial = cluster.connect(1).await.hello.warrant.unwrap().serial;
    let first = key_with_serial(&cluster, serial);
    assert!(!admits(&cluster, 2, ban(0, &first)).await);

    // 0.1.0 replaced keys with no order, so the catalog does not know of this one.
    let forgotten = key_with_serial(&cluster, serial - 1);
    start_epoch(&cluster, 1).await;
    assert!(admits(&cluster, 2, ban(1, &first)).await);
    assert!(!admits(&cluster, 2, ban(0, &first)).await);
    assert!(!admits(&cluster, 2, ban(1, &forgotten)).await);

    cluster.kill(3);
    let is_led = async || {
        let status = cluster.admin(1, "/status").await;
        let mut shards = status["shards"].as_array()?.iter();
        (shards.all(|it| it["leader"] == 1 || it["leader"] == 2)).then_some(())
    };
    eventually("the other two lead", is_led).await;
    let second = replace_key(&cluster).await;
    for node in [1, 2] {
        assert!(!admits(&cluster, node, ban(1, &first)).await);
        assert!(admits(&cluster, node, ban(1, &second)).await);
    }

    // The node that was away is asked before it can hear of that, and answers once it has.
    [1, 2].into_iter().for_each(|node| cluster.kill(node));
    cluster.start_node(3);
    let mut early = cluster.connect(3).await;
    let outcomes = early.submit(&[ban(1, &first)]).await;
    assert!(matches!(outcomes[0], Outcome::Retry(retry) if retry.why == Wait::Busy));
    [1, 2].into_iter().for_each(|node| cluster.start_node(node));
    assert!(!admits(&cluster, 3, ban(1, &first)).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_key_in_use_proves_a_closing_of_this_group_or_ends_a_seal() {
    let cluster = Cluster::start(3).await;
    let group = cluster.connect(1).await.found(&Member::new()).await;
    let other = cluster.connect(1).await.found(&Member::new()).await;
    let recall = |of: Group, key: &SigningKey| {
        let (id, closes) = (EditId(rand::random()), Closes::Door {});
        let word = Closings {
            v: FORMAT_VERSION,
            group: of.id,
            epoch: 1,
            closings: vec![NamedClosing { id, closes }],
        };
        let closings = Signed::new(&word, key).into();
        Member::new().edit(group.id, Action::Recall { closings }).1
    };
    start_epoch(&cluster, 1).await;
    let hello = cluster.connect(1).await.hello;
    let old = key_with_serial(&cluster, hello.warrant.unwrap().serial);
    let new = replace_key(&cluster).await;
    let stranger = SecretKey::from_seed(&[2; 32]);
    let forged = SigningKey::issue(&stranger, u32::MAX, stranger.clone());
    for unproved in [
        recall(group, &old),
        recall(group, &forged),
        recall(other, &new),
    ] {
        assert!(!admits(&cluster, 2, unproved).await);
    }
    assert!(admits(&cluster, 2, recall(group, &new)).await);

    for (key, counts) in [(old, false), (forged, false), (new, true)] {
        let end = Action::EndSeal {
            epoch: hello.epoch.unwrap(),
            waive: Default::default(),
            by: Some(key.warrant().into()),
        };
        let mut operator = Member::new();
        operator.device = key.device();
        assert_eq!(
            admits(&cluster, 2, operator.edit(group.id, end).1).await,
            counts
        );
    }
}

#[tokio::test]
async fn an_empty_node_starts_an_epoch_above_one_that_is_ahead_of_its_clock() {
    let mut cluster = Cluster::start(3).await;
    let start = |cluster: &Cluster, node, path: &str| {
        let started: Value = cluster.admin_client(node).post(path, &()).unwrap();
        started["epoch"].as_u64().unwrap()
    };
    assert_eq!(start(&cluster, 1, "/epoch?above=4000000000"), 4_000_000_001);
    cluster.ready().await;
    // The survivor has the epoch on its disk once it has checkpointed, as it does when it stops.
    cluster.stop(1);
    for node in [2, 3] {
        cluster.kill(node);
        fs::remove_dir_all(&cluster.configs[&node].data).unwrap();
    }
    (1..=3).for_each(|node| cluster.start_node(node));
    let is_linked = async || {
        let status = cluster.admin(2, "/status").await;
        (status["linked"].as_array()?.len() == 2).then_some(())
    };
    eventually("all are linked", is_linked).await;
    assert_eq!(start(&cluster, 2, "/epoch"), 4_000_000_002);
}

#[tokio::test]
async fn a_needless_ban_that_a_seal_saves_is_attested_to_whoever_asks() {
    let cluster = Cluster::start(3).await;
    let owner = Member::new();
    let group = cluster.connect(1).await.found(&owner).await;
    let (member, on) = (Member::new().device.author, true);
    let [(_, first), (id, again)] =
        [(); 2].map(|()| owner.edit(group.id, Action::Ban { member, on }));
    cluster.connect(1).await.save(&[first]).await;
    start_epoch(&cluster, 1).await;
    let mut client = cluster.connect(1).await;
    let report = Action::Report {
        epoch: client.hello.epoch.unwrap(),
        devices: Vec::new(),
    };
    client
        .save(&[owner.by_root_key().edit(group.id, report).1])
        .await;
    client.save(&[again]).await;
    let get = GetAttestations {
        group: group.id,
        ids: vec![id],
        closings_after: 0,
    };
    let found = client.call(get, Some(&owner)).await.unwrap();
    assert_eq!(found.attestations.len(), 1);
}
