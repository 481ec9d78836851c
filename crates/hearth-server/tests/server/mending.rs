//! Every replica comes to have each text and file that any of them has, with the owners offline.

use std::fs;
use std::os::unix::fs::{FileExt, symlink};
use std::path::PathBuf;
use std::time::Duration;

use hearth_core::wire::Submission;
use hearth_core::wire::call::BodyRef;
use hearth_core::{Action, Attachment, Blob, Content, EditId, PostUri, Record, Salt};
use tokio::time::{sleep, timeout};

use crate::bodies::{FILE, TEXT, attach, body, offer, post, post_with_file, until_copies};
use crate::loss::copy_folder;
use crate::offers::while_supplying;
use crate::support::{Client, Cluster, Group, Member, eventually, http};

const RETRACTED: &[u8] = b"a text that is retracted";

/// Three nodes with one shard, whose first filling is over.
async fn setting() -> (Cluster, Client, Member, Group) {
    let cluster = Cluster::start_with(3, |layout| layout.shards = 1).await;
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let group = client.found(&owner).await;
    cluster.until_at_rest(1).await;
    (cluster, client, owner, group)
}

fn shelf(cluster: &Cluster, node: usize) -> PathBuf {
    cluster.configs[&node].data.join("bodies/0")
}

/// Saves a post with no text, and has only node 1 get that, for a reader.
async fn fetch_to_first(cluster: &Cluster, owner: &Member, group: Group) {
    let (reference, bare) = post(owner, group);
    let seq = cluster.connect(1).await.save(&[bare]).await[0];
    let is_read = async || body(cluster, 1, group, seq, reference).await.map(drop);
    while_supplying(cluster, 1, owner, TEXT, eventually("it is read", is_read)).await;
}

#[tokio::test]
async fn a_replica_gets_what_was_saved_while_it_was_away_but_nothing_that_was_retracted() {
    let (mut cluster, mut client, owner, group) = setting().await;
    cluster.kill(3);
    let (post, _) = client.post(&owner, group, RETRACTED).await;
    client.post(&owner, group, TEXT).await;
    until_copies(&cluster, TEXT, 2).await;
    client.act(&owner, group, Action::Retract { post }).await;
    cluster.start_node(3);
    until_copies(&cluster, TEXT, 3).await;
    until_copies(&cluster, RETRACTED, 0).await;
}

#[tokio::test]
async fn a_cache_that_has_gone_back_gets_the_texts_and_files_since_and_erases_what_was_retracted() {
    let (mut cluster, mut client, owner, group) = setting().await;
    let (post, _) = client.post(&owner, group, RETRACTED).await;
    until_copies(&cluster, RETRACTED, 3).await;
    let [bodies, earlier] = ["bodies", "../earlier"].map(|it| cluster.configs[&3].data.join(it));
    cluster.stop(3);
    copy_folder(&bodies, &earlier);
    cluster.start_node(3);
    cluster.ready().await;
    post_with_file(&cluster, &mut client, &owner, group).await;
    let (_, seq) = client.act(&owner, group, Action::Retract { post }).await;
    drop(client);
    cluster.until_checkpoint(3, group, seq).await;
    cluster.kill(3);
    fs::remove_dir_all(&bodies).unwrap();
    fs::rename(earlier, bodies).unwrap();
    cluster.start_node(3);
    until_copies(&cluster, FILE, 3).await;
    until_copies(&cluster, RETRACTED, 0).await;
}

#[tokio::test]
async fn a_file_that_is_shorter_than_the_marks_say_is_made_up_for() {
    let (mut cluster, mut client, owner, group) = setting().await;
    client.post(&owner, group, TEXT).await;
    until_copies(&cluster, TEXT, 3).await;
    cluster.stop(3);
    fs::write(shelf(&cluster, 3).join("0"), "").unwrap();
    assert_eq!(cluster.copies_on(3, TEXT), 0);
    cluster.start_node(3);
    until_copies(&cluster, TEXT, 3).await;
}

#[tokio::test]
async fn a_text_whose_write_failed_is_copied_once_the_disk_works_again() {
    let (cluster, mut client, owner, group) = setting().await;
    std::fs::create_dir_all(shelf(&cluster, 3)).unwrap();
    // No file can be made under a name that leads nowhere. Each failure uses up a name.
    let names = Vec::from_iter((0..2).map(|it| shelf(&cluster, 3).join(it.to_string())));
    (names.iter()).for_each(|name| symlink("missing/file", name).unwrap());
    client.post(&owner, group, TEXT).await;
    until_copies(&cluster, TEXT, 3).await;
    assert!(names.iter().all(|name| !name.is_symlink()));
}

#[tokio::test]
async fn a_text_that_no_replica_had_reaches_all_once_one_has_it() {
    let (mut cluster, mut client, owner, group) = setting().await;
    let (reference, bare) = post(&owner, group);
    let seq = client.save(&[bare]).await[0];
    // By the time that node 3 has borrowed a later text, it has asked for that one in vain.
    cluster.stop(3);
    client.post(&owner, group, FILE).await;
    cluster.start_node(3);
    until_copies(&cluster, FILE, 3).await;
    let is_read = async || body(&cluster, 1, group, seq, reference).await.map(drop);
    while_supplying(&cluster, 1, &owner, TEXT, eventually("it is read", is_read)).await;
    until_copies(&cluster, TEXT, 3).await;
}

#[tokio::test]
async fn a_node_that_is_told_to_stop_first_lends_what_only_it_has() {
    let (mut cluster, _, owner, group) = setting().await;
    // It waits only for seconds, which a busy machine can outlast.
    for posts in 1..=5 {
        fetch_to_first(&cluster, &owner, group).await;
        (1..=3).for_each(|node| cluster.stop(node));
        if [2, 3].map(|node| cluster.copies_on(node, TEXT)) == [posts; 2] {
            return;
        }
        (1..=3).for_each(|node| cluster.start_node(node));
        cluster.ready().await;
    }
    panic!("the others never had the text");
}

#[tokio::test]
async fn a_text_that_is_offered_after_an_unhiding_outlasts_a_crash_and_a_start_with_no_majority() {
    let (mut cluster, mut client, owner, group) = setting().await;
    let (reference, bare) = post(&owner, group);
    client.save(&[bare]).await;
    for on in [true, false] {
        let post = reference.uri.post;
        client.act(&owner, group, Action::Hide { post, on }).await;
    }
    offer(&cluster, 1, &owner, group, reference).await;
    (1..=3).rev().for_each(|node| cluster.kill(node));
    let node = [3, 2]
        .into_iter()
        .find(|it| cluster.copies_on(*it, TEXT) == 1);
    let node = node.expect("a majority has it");
    cluster.start_node(node);
    // A replica with no leader goes by its own state after two seconds.
    sleep(Duration::from_secs(4)).await;
    cluster.stop(node);
    assert_eq!(cluster.copies_on(node, TEXT), 1);
}

#[tokio::test]
async fn a_drain_ends_once_an_absent_replica_is_back_though_new_holes_keep_coming() {
    let (mut cluster, mut client, owner, group) = setting().await;
    client.post(&owner, group, TEXT).await;
    until_copies(&cluster, TEXT, 3).await;
    let new = cluster.join(&cluster.token()).await.unwrap();
    let holes = tokio::spawn(async move {
        loop {
            client.submit(&[post(&owner, group).1]).await;
            sleep(Duration::from_millis(100)).await;
        }
    });
    cluster.kill(3);
    cluster.start_node(new);
    cluster.drain(2);
    let has_copied = async || (cluster.copies_on(new, TEXT) == 1).then_some(());
    eventually("the new node has copied", has_copied).await;
    // A fellow is expected back at once for four seconds, and moves wait for it for ten.
    sleep(Duration::from_secs(6)).await;
    cluster.start_node(3);
    // Moves give up on a fellow that is linked after twice as long.
    let drained = timeout(Duration::from_secs(60), cluster.until_drained(2)).await;
    drained.expect("the drain waits for a replica that is back");
    assert!(!holes.is_finished());
    holes.abort();
}

/// A post's first revision, which its author sends without its text.
fn revision(owner: &Member, group: Group, post: EditId, text: &[u8]) -> Submission {
    let (replaces, content) = (post, Content::of(text));
    let revise = Action::Revise {
        post,
        replaces,
        content,
    };
    let (edit, mut run) = owner.edit(group.id, revise);
    let conditions = run.conditions.get_or_insert_default();
    conditions.textless = vec![0];
    conditions.sign(&owner.device, [&edit].into_iter());
    run
}

#[tokio::test]
async fn a_revision_whose_text_is_late_keeps_the_file_that_it_pins_again() {
    let (cluster, mut client, owner, group) = setting().await;
    let (post, record) = post_with_file(&cluster, &mut client, &owner, group).await;
    let mut client = cluster.connect(1).await;
    let bare = revision(&owner, group, post, &record);
    let whole = attach(bare.clone(), &record, false);
    client.save(&[bare]).await;
    until_copies(&cluster, &record, 0).await;
    client.save(&[whole]).await;
    until_copies(&cluster, &record, 3).await;
    until_copies(&cluster, FILE, 3).await;
}

#[tokio::test]
async fn a_file_outlasts_a_sweep_that_finds_no_text_for_its_posts_revision() {
    let (mut cluster, mut client, owner, group) = setting().await;
    let (post, record) = post_with_file(&cluster, &mut client, &owner, group).await;
    let run = [attach(
        revision(&owner, group, post, &record),
        &record,
        false,
    )];
    let mut client = cluster.connect(1).await;
    client.save(&run).await;
    (1..=3).for_each(|node| cluster.stop(node));
    for node in 1..=3 {
        fs::remove_dir_all(shelf(&cluster, node)).unwrap();
        fs::remove_dir_all(shelf(&cluster, node).with_file_name("journal")).ok();
        cluster.start_node(node);
    }
    // A node is ready only once it has swept every entry.
    cluster.ready().await;
    cluster.connect(1).await.save(&run).await;
    until_copies(&cluster, &record, 3).await;
    (1..=3).for_each(|node| cluster.stop(node));
    until_copies(&cluster, FILE, 3).await;
}

#[tokio::test]
async fn a_revision_whose_text_drops_the_file_has_it_erased_though_that_text_is_late() {
    let (cluster, mut client, owner, group) = setting().await;
    let (post, _) = post_with_file(&cluster, &mut client, &owner, group).await;
    let bare = revision(&owner, group, post, TEXT);
    for run in [bare.clone(), attach(bare, TEXT, false)] {
        cluster.connect(1).await.save(&[run]).await;
    }
    until_copies(&cluster, FILE, 0).await;
}

#[tokio::test]
async fn a_replica_that_misses_an_uncached_revision_keeps_only_the_files_that_it_pins() {
    misses_an_uncached_revision(Cluster::stop).await;
}

#[tokio::test]
async fn so_it_does_though_the_replicas_that_saw_the_revision_have_crashed() {
    misses_an_uncached_revision(Cluster::kill).await;
}

async fn misses_an_uncached_revision(end: fn(&mut Cluster, usize)) {
    let (mut cluster, mut client, owner, group) = setting().await;
    let (post, same) = post_with_file(&cluster, &mut client, &owner, group).await;
    let mut client = cluster.connect(1).await;
    let mut replaces = post;
    for (text, copies) in [(&same[..], 3), (TEXT, 0)] {
        cluster.stop(3);
        let content = Content::of(text);
        let revise = Action::Revise {
            post,
            replaces,
            content,
        };
        let (edit, mut run) = owner.edit(group.id, revise);
        let conditions = run.conditions.get_or_insert_default();
        conditions.textless = vec![0];
        conditions.sign(&owner.device, [&edit].into_iter());
        let seq = client.save(&[attach(run, text, true)]).await[0];
        replaces = edit;
        let owner = owner.device.author;
        let (uri, cid) = (PostUri { owner, post }, content.cid);
        for node in [1, 2] {
            let given = async || body(&cluster, node, group, seq, BodyRef { uri, cid }).await;
            let is_gone = async || given().await.is_none().then_some(());
            eventually("the text has left the node's memory", is_gone).await;
            // The list outlasts a restart.
            end(&mut cluster, node);
            cluster.start_node(node);
        }
        cluster.start_node(3);
        cluster.ready().await;
        cluster.until_at_rest(3).await;
        until_copies(&cluster, FILE, copies).await;
        client = cluster.connect(1).await;
    }
}

#[tokio::test]
async fn an_uncached_revision_that_pins_other_files_has_the_old_ones_erased() {
    let (cluster, mut client, owner, group) = setting().await;
    let (post, _) = post_with_file(&cluster, &mut client, &owner, group).await;
    let (attachment, _) = Attachment::cut("map".into(), "text/plain".into(), b"another file");
    let record = Blob::of(&Record {
        attachments: vec![attachment],
        ..Record::post(String::new(), Salt([2; 16]))
    });
    let run = attach(revision(&owner, group, post, &record), &record, true);
    cluster.connect(1).await.save(&[run]).await;
    until_copies(&cluster, FILE, 0).await;
}

#[tokio::test]
async fn no_fresh_reply_lacks_a_text_that_the_other_replicas_hold_as_all_start() {
    let (mut cluster, _, owner, group) = setting().await;
    let path = format!("/xrpc/example.hearth.getPosts?group={}&channel=0", group.id);
    for _ in 0..4 {
        cluster.kill(1);
        cluster.connect(2).await.post(&owner, group, TEXT).await;
        (2..=3).for_each(|node| cluster.kill(node));
        (1..=3).for_each(|node| cluster.start_node(node));
        let first_fresh = eventually("a reply is fresh", async || {
            let reply = http(cluster.configs[&1].listen, "GET", &path, "").await.1;
            (reply["stale"] == false).then_some(reply)
        });
        let reply = first_fresh.await;
        let newest = reply["posts"].as_array().unwrap().last().unwrap();
        assert_eq!(newest["status"], "available");
    }
}

#[tokio::test]
async fn a_text_that_goes_bad_on_a_running_node_is_copied_from_another_unasked() {
    let (cluster, mut client, owner, group) = setting().await;
    client.post(&owner, group, TEXT).await;
    until_copies(&cluster, TEXT, 3).await;
    let path = cluster.configs[&1].data.join("bodies/0/0");
    let bytes = fs::read(&path).unwrap();
    let at = bytes.windows(TEXT.len()).position(|it| it == TEXT).unwrap();
    let file = fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(&[!TEXT[0]], at as u64).unwrap();
    until_copies(&cluster, TEXT, 3).await;
}

#[tokio::test]
async fn a_node_on_a_new_disk_is_ready_only_once_it_has_every_text() {
    let mut cluster = Cluster::start_with(3, |layout| layout.shards = 1).await;
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let group = client.found(&owner).await;
    let long = [TEXT, &[b'x'; 50_000]].concat();
    for _ in 0..100 {
        client.post(&owner, group, &long).await;
    }
    until_copies(&cluster, TEXT, 300).await;
    for node in 1..=3 {
        cluster.kill(node);
        std::fs::remove_dir_all(&cluster.configs[&node].data).unwrap();
        cluster.start_node(node);
        let is_ready = async || cluster.admin_client(node).download("/ready").ok().map(drop);
        eventually("it is ready", is_ready).await;
        assert_eq!(cluster.copies_on(node, TEXT), 100);
        cluster.ready().await;
    }
}

#[tokio::test]
async fn so_is_a_node_on_an_old_image() {
    let mut cluster = Cluster::start_with(3, |layout| layout.shards = 1).await;
    let owner = Member::new();
    let group = cluster.connect(1).await.found(&owner).await;
    cluster.until_at_rest(1).await;
    let data = cluster.configs[&3].data.clone();
    let image = data.with_extension("image");
    cluster.stop(3);
    crate::loss::copy_folder(&data, &image);
    cluster.start_node(3);
    cluster.ready().await;
    let (mut client, long) = (cluster.connect(1).await, [TEXT, &[b'x'; 50_000]].concat());
    for _ in 0..100 {
        client.post(&owner, group, &long).await;
    }
    cluster.kill(3);
    std::fs::remove_dir_all(&data).unwrap();
    std::fs::rename(image, data).unwrap();
    cluster.start_node(3);
    let is_ready = async || cluster.admin_client(3).download("/ready").ok().map(drop);
    eventually("it is ready", is_ready).await;
    assert_eq!(cluster.copies_on(3, TEXT), 100);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_on_a_new_disk_is_not_asked_for_the_texts_that_the_others_lack() {
    let (mut cluster, mut wires) = (Cluster::write(3, |layout| layout.shards = 1), Vec::new());
    for node in 1..=2 {
        let wire = crate::wire::Wire::to(cluster.configs[&usize::from(node)].peer_listen).await;
        let peers = &mut cluster.configs.get_mut(&3).unwrap().peers;
        peers.insert(node, wire.address.to_string());
        wires.push(wire);
    }
    (1..=3).for_each(|node| cluster.start_node(node));
    cluster.ready().await;
    cluster.stop(3);
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let group = client.found(&owner).await;
    for _ in 0..40 {
        let (_, run) = owner.run(Some(group.id), vec![group.post(b"never sent"); 250]);
        client.save(&[run]).await;
    }
    std::fs::remove_dir_all(&cluster.configs[&3].data).unwrap();
    cluster.start_node(3);
    cluster.until_at_rest(3).await;
    tokio::time::sleep(std::time::Duration::from_secs(6)).await;
    // One of them has sent the log.
    let sent_bytes = wires
        .iter()
        .map(|it| it.down_bytes.load(std::sync::atomic::Ordering::Relaxed));
    let least_bytes = sent_bytes.min().unwrap();
    assert!(least_bytes < 1 << 20, "{least_bytes}");
}

#[tokio::test]
async fn a_node_that_is_a_replica_again_is_ready_only_with_the_texts_that_were_saved_without_it() {
    let mut cluster = Cluster::start_with(3, |layout| layout.shards = 1).await;
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let group = client.found(&owner).await;
    // For this hole's sake an absent node stays a lender, and keeps its cache.
    client.act(&owner, group, group.post(b"never sent")).await;
    cluster.until_at_rest(1).await;
    cluster.stop(3);
    let keep = async |cluster: &Cluster, replicas: usize| {
        let (admin, policy) = (
            cluster.admin_client(1),
            serde_json::json!({"replicas": replicas}),
        );
        let is_set = async || admin.post::<()>("/cluster/policy", &policy).ok();
        eventually("the policy is set", is_set).await;
    };
    let until_voters = async |cluster: &Cluster, count: usize| {
        eventually("the votes have moved", async || {
            let status = cluster.admin(cluster.leader(group.id).await, "/status");
            let status = status.await;
            let placed = cluster.admin(1, &format!("/groups/{}", group.id)).await;
            let is_settled = status["shards"][0]["replica"]["settled"] == true;
            (placed["replicas"].as_array()?.len() == count && is_settled).then_some(())
        })
        .await;
    };
    keep(&cluster, 1).await;
    until_voters(&cluster, 1).await;
    let (mut client, long) = (cluster.connect(1).await, [TEXT, &[b'x'; 50_000]].concat());
    for _ in 0..100 {
        client.post(&owner, group, &long).await;
    }
    keep(&cluster, 3).await;
    cluster.start_node(3);
    until_voters(&cluster, 3).await;
    eventually("it votes, and is ready", async || {
        (cluster.admin(3, "/status").await["shards"][0]["answers"] == true).then_some(())?;
        cluster.admin_client(3).download("/ready").ok().map(drop)
    })
    .await;
    assert_eq!(cluster.copies_on(3, TEXT), 100);
}
