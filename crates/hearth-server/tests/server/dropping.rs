//! Caches that are emptied, because a retraction could be lost or could never reach them.

use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use hearth_core::Action;
use serde_json::{Value, json};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::bodies::{
    FILE, TEXT, attach, body, copies, post, post_with_file, setting, until_copies,
};
use crate::calls::newest;
use crate::lines::own_runtime;
use crate::support::{Client, Cluster, Group, Member, eventually};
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

/// Recovers a cluster that has lost no majority, while its third node is away.
async fn recover_whole_cluster(has_rebooted: bool, images: Option<&str>, keeps: bool) {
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
    (1..=3).for_each(|node| cluster.stop(node));
    for node in 1..=3 {
        if has_rebooted {
            // A node then distrusts its note in memory too, as after a reboot.
            std::fs::remove_file(cluster.configs[&node].credentials.join("last-run")).unwrap();
        }
        cluster.start_node(node);
    }
    cluster.ready().await;

    cluster.stop(3);
    cluster.ready().await;
    if has_rebooted {
        let unasked = cluster.admin_client(1).post::<Value>("/epoch", &());
        assert!(format!("{:#}", unasked.unwrap_err()).contains("--images"));
    }
    let notes = json!({"backups": [], "images": images});
    (cluster.admin_client(1).post::<Value>("/epoch", &notes)).unwrap();
    assert!(keeps || body(&cluster, 1, group, seq, reference).await.is_none());
    // A later recovery that spares all brings back nothing on the node that has missed both.
    let last = (cluster.admin_client(1).post::<Value>("/epoch", &())).unwrap();
    cluster.start_node(3);
    for node in 1..=3 {
        let is_in =
            async || (cluster.admin(node, "/status").await["epoch"] == last["epoch"]).then_some(());
        eventually("it is in the last epoch", is_in).await;
        let is_right = async || (kept(&cluster, node) == [usize::from(keeps); 2]).then_some(());
        eventually("the disk has what it should", is_right).await;
        let text = async || body(&cluster, node, group, seq, reference).await;
        match keeps {
            true => drop(eventually("it is served", text).await),
            false => assert_eq!(text().await, None),
        }
    }
    assert_eq!(blank(&cluster), [Some(2), Some(if keeps { 0 } else { 2 })]);
}

#[tokio::test]
async fn a_recovery_spares_the_texts_and_files_of_nodes_that_were_only_restarted() {
    recover_whole_cluster(false, None, true).await;
}

#[tokio::test]
async fn a_recovery_of_images_empties_every_cache_also_of_a_node_that_was_away() {
    recover_whole_cluster(true, Some("yes"), false).await;
}

#[tokio::test]
async fn the_operator_has_the_last_word_on_images() {
    tokio::join!(
        recover_whole_cluster(false, Some("yes"), false),
        recover_whole_cluster(true, Some("no"), true)
    );
}

#[tokio::test]
async fn a_recovery_erases_the_texts_of_just_the_shards_that_lost_their_majority() {
    recover_without_two_disks(false).await;
}

#[tokio::test]
async fn a_recovery_after_a_power_cut_asks_about_images_and_then_erases_no_more() {
    recover_without_two_disks(true).await;
}

#[tokio::test]
async fn a_backup_of_what_the_survivors_do_not_know_to_be_committed_erases_no_text() {
    let (mut cluster, mut wires) = (Cluster::write(3, |layout| layout.shards = 1), Vec::new());
    let running = watch::Sender::new(());
    let runtime = own_runtime(running.subscribe());
    for to in 1..=3 {
        let wire = runtime.spawn(Wire::to(cluster.configs[&to].peer_listen));
        let wire = wire.await.unwrap();
        for (_, config) in cluster.configs.iter_mut().filter(|it| *it.0 != to) {
            config.peers.insert(to as u16, wire.address.to_string());
        }
        wires.push(wire);
    }
    (1..=3).for_each(|node| cluster.start_node(node));
    cluster.ready().await;
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let group = client.found(&owner).await;
    let (reference, run) = post(&owner, group);
    let seq = client.save(&[attach(run, TEXT, false)]).await[0];
    until_copies(&cluster, TEXT, 3).await;
    // The leader logs one more item and hears no answer, which leaves the same bytes as a forgotten commit.
    let shard =
        async |cluster: &Cluster, node| cluster.admin(node, "/status").await["shards"][0].clone();
    let leader = async || shard(&cluster, 1).await["leader"].as_u64();
    let leader = eventually("there is a leader", leader).await as usize;
    let mut client = cluster.connect(leader).await;
    let carry = |is_on| {
        wires
            .iter()
            .for_each(|it: &Wire| _ = it.carries.send_replace(is_on))
    };
    let logged = async || shard(&cluster, leader).await["replica"]["lastIndex"].as_u64();
    let before = logged().await;
    carry(false);
    client.send_runs(&owner.posts(group, 1)).await;
    eventually("it is logged", async || {
        (logged().await > before).then_some(())
    })
    .await;
    (1..=3).for_each(|node| cluster.kill(node));
    carry(true);
    std::fs::remove_dir_all(&cluster.configs[&(leader % 3 + 1)].data).unwrap();
    for node in 1..=3 {
        std::fs::remove_file(cluster.configs[&node].credentials.join("last-run")).unwrap();
        cluster.start_node(node);
    }
    let mut last = 0;
    for node in (1..=3).filter(|it| *it != leader % 3 + 1) {
        let own = async || shard(&cluster, node).await["replica"]["lastIndex"].as_u64();
        last = last.max(eventually("it has read its log", own).await);
    }
    let notes = json!({"backups": [{"epoch": 1, "indexes": [[0, last]]}], "images": "no"});
    let admin = cluster.admin_client(1);
    let recover = async || {
        admin
            .post::<Value>("/epoch?withoutBackup=true", &notes)
            .ok()
    };
    assert_eq!(
        eventually("it is recovered", recover).await["caches"],
        json!([1, 0])
    );
    eventually("it is served", async || {
        body(&cluster, 1, group, seq, reference).await
    })
    .await;
}

async fn recover_without_two_disks(has_rebooted: bool) {
    let mut cluster = Cluster::start_with(5, |layout| layout.shards = 5).await;
    cluster.until_at_rest(1).await;
    let (mut client, owner, mut posts) = (cluster.connect(1).await, Member::new(), Vec::new());
    for _ in 0..5 {
        let group = client.found(&owner).await;
        let (reference, run) = post(&owner, group);
        let seq = client.save(&[attach(run, TEXT, false)]).await[0];
        let mut place = cluster.admin(1, &format!("/groups/{}", group.id)).await;
        let replicas: Vec<usize> = serde_json::from_value(place["replicas"].take()).unwrap();
        posts.push((replicas, group, seq, reference));
    }
    until_copies(&cluster, TEXT, 15).await;
    drop(client);
    let wiped = posts[0].0[..2].to_vec();
    (1..=5).for_each(|node| cluster.kill(node));
    for node in &wiped {
        std::fs::remove_dir_all(&cluster.configs[node].data).unwrap();
    }
    for node in 1..=5 {
        if has_rebooted {
            std::fs::remove_file(cluster.configs[&node].credentials.join("last-run")).unwrap();
        }
        cluster.start_node(node);
    }
    let admin = cluster.admin_client(1);
    if has_rebooted {
        let refusal = || format!("{:#}", admin.post::<Value>("/epoch", &()).unwrap_err());
        eventually("it asks", async || refusal().find("--images")).await;
    }
    let notes = json!({"backups": [], "images": has_rebooted.then_some("no")});
    let recover = async || admin.post::<Value>("/epoch", &notes).ok();
    eventually("it is recovered", recover).await;
    cluster.ready().await;
    let mut spared = 0;
    for (replicas, group, seq, reference) in posts {
        let is_sound = !wiped.iter().all(|it| replicas.contains(it));
        spared += usize::from(is_sound);
        for node in 1..=5 {
            let text = async || body(&cluster, node, group, seq, reference).await;
            match is_sound {
                true => drop(eventually("it is served", text).await),
                false => assert_eq!(text().await, None),
            }
        }
    }
    assert!(spared > 0);
    until_copies(&cluster, TEXT, 3 * spared).await;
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
/// The wires run until the sender is dropped.
async fn with_a_leaver() -> (Cluster, Vec<Wire>, watch::Sender<()>) {
    with_leavers(4, &[(4, 1), (4, 2), (4, 3)]).await
}

/// The same with any number of nodes past the third, and a wire for each of `links`.
async fn with_leavers(
    nodes: usize,
    links: &[(usize, usize)],
) -> (Cluster, Vec<Wire>, watch::Sender<()>) {
    let running = watch::Sender::new(());
    let runtime = own_runtime(running.subscribe());
    let (mut cluster, mut wires) = (Cluster::write(nodes, |_| {}), Vec::new());
    for (from, to) in links {
        let wire = runtime.spawn(Wire::to(cluster.configs[to].peer_listen));
        let wire = wire.await.unwrap();
        let peers = &mut cluster.configs.get_mut(from).unwrap().peers;
        peers.insert(*to as u16, wire.address.to_string());
        wires.push(wire);
    }
    (1..=nodes).for_each(|node| cluster.start_node(node));
    cluster.ready().await;
    for node in 4..=nodes {
        cluster.drain(node);
        cluster.until_drained(node).await;
    }
    leave_a_stray_file(&cluster, nodes);
    (cluster, wires, running)
}

async fn is_linked(cluster: &Cluster, node: usize, other: usize) -> bool {
    let linked = &cluster.admin(node, "/status").await["linked"];
    linked.as_array().unwrap().contains(&json!(other))
}

async fn until_called_drained(cluster: &Cluster) {
    let admin = cluster.admin_client(1);
    let is_drained = || admin.post::<bool>("/cluster/drained", &4).unwrap();
    eventually("it is drained", async || is_drained().then_some(())).await;
}

#[tokio::test]
async fn a_node_behind_a_broken_link_has_no_body_once_it_is_drained() {
    let (cluster, wires, _running) = with_a_leaver().await;
    wires[0].carries.send_replace(false);
    until_called_drained(&cluster).await;
    assert_eq!(kept(&cluster, 4), [0, 0]);
}

#[tokio::test]
async fn a_silent_node_is_not_called_drained_until_every_link_to_it_is_given_up() {
    let (cluster, wires, _running) = with_a_leaver().await;
    (wires.iter()).for_each(|wire| _ = wire.carries.send_replace(false));
    until_called_drained(&cluster).await;
    for node in 1..=3 {
        assert!(!is_linked(&cluster, node, 4).await);
    }
}

#[tokio::test]
async fn a_node_whose_only_neighbour_cannot_be_asked_is_not_called_drained() {
    let links = [(5, 1), (5, 2), (5, 3), (4, 1)];
    let (cluster, wires, _running) = with_leavers(5, &links).await;
    (wires.iter()).for_each(|wire| _ = wire.carries.send_replace(false));
    for (node, other) in links {
        let is_down = async || (!is_linked(&cluster, other, node).await).then_some(());
        eventually("the link is down", is_down).await;
    }
    let is_drained: bool = (cluster.admin_client(1).post("/cluster/drained", &5)).unwrap();
    // A crowded machine can cost the neighbour its other links for a while.
    assert!(!is_drained || !is_linked(&cluster, 2, 4).await);

    (wires.iter()).for_each(|wire| _ = wire.carries.send_replace(true));
    let admin = cluster.admin_client(1);
    let is_drained = || admin.post::<bool>("/cluster/drained", &5).unwrap();
    eventually("it is drained", async || is_drained().then_some(())).await;
}

#[tokio::test]
async fn a_dead_node_is_called_drained_beside_a_broken_link() {
    let (mut cluster, wires, _running) = with_leavers(5, &[(4, 1)]).await;
    cluster.kill(5);
    wires[0].carries.send_replace(false);
    let is_down = async || (!is_linked(&cluster, 1, 4).await).then_some(());
    eventually("the link is down", is_down).await;
    let admin = cluster.admin_client(1);
    let is_drained = || admin.post::<bool>("/cluster/drained", &5).unwrap();
    eventually("it is drained", async || is_drained().then_some(())).await;
}

#[tokio::test]
async fn an_order_to_erase_that_comes_after_an_undrain_is_refused() {
    let (cluster, wires, _running) = with_a_leaver().await;
    let status = cluster.admin(1, "/status").await;
    let leads_catalog = status["shards"].as_array().unwrap().last().unwrap()["leader"] == 1;
    let asked = if leads_catalog { 2 } else { 1 };
    // Its order goes by another node once it has given this link up.
    wires[asked - 1].carries.send_replace(false);
    let admin = cluster.admin_client(asked);
    let drained = spawn_blocking(move || admin.post::<bool>("/cluster/drained", &4).unwrap());
    sleep(Duration::from_millis(300)).await;
    let serve = json!({"node": 4, "duty": "serving"});
    let undone = cluster.admin_client(3).post::<()>("/cluster/node", &serve);
    let has_heard =
        undone.is_ok() && cluster.admin(4, "/cluster").await["nodes"][3]["duty"] == "serving";
    // A crowded machine may be too slow for that, and the order then comes in time.
    let is_late = has_heard && is_linked(&cluster, asked, 4).await;
    let is_drained = drained.await.unwrap();
    assert!(!is_late || !is_drained && kept(&cluster, 4) == [1, 0]);
}

/// A small disk in memory, which only root can make.
pub(crate) struct SmallDisk(pub(crate) PathBuf);

impl SmallDisk {
    pub(crate) fn mount(&self, options: &str) -> bool {
        let mut mount = Command::new("mount");
        mount
            .args(["-t", "tmpfs", "-o", options, "none"])
            .arg(&self.0);
        let is_mounted = mount.status().is_ok_and(|status| status.success());
        assert!(
            is_mounted || std::env::var_os("CI").is_none(),
            "CI must mount a small disk"
        );
        is_mounted
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        Command::new("umount").arg("-l").arg(&self.0).status().ok();
    }
}

/// Puts the third node on a disk that can be shrunk.
async fn with_a_small_disk() -> Option<(Cluster, SmallDisk, Client, Member, Group)> {
    let (mut cluster, _, owner, group) = setting().await;
    let disk = SmallDisk(cluster.configs[&3].data.clone());
    cluster.stop(3);
    if !disk.mount("mode=700,size=2g") {
        eprintln!("skipped: this user may not mount a small disk");
        return None;
    }
    cluster.start_node(3);
    cluster.ready().await;
    cluster.until_at_rest(1).await;
    let client = cluster.connect(1).await;
    Some((cluster, disk, client, owner, group))
}

/// Shrinks the third node's disk, and writes until that node has noticed.
async fn run_low(cluster: &Cluster, disk: &SmallDisk, owner: &Member, group: Group) {
    assert!(disk.mount("remount,size=200m"));
    let mut client = cluster.connect(1).await;
    eventually("the node is low on disk", async || {
        client.submit(&owner.posts(group, 1)).await;
        (cluster.admin(3, "/status").await["ready"] == false).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_node_that_is_low_on_disk_is_drained() {
    let Some((mut cluster, disk, mut client, owner, group)) = with_a_small_disk().await else {
        return;
    };
    client.post(&owner, group, TEXT).await;
    until_copies(&cluster, TEXT, 3).await;
    run_low(&cluster, &disk, &owner, group).await;
    let new = cluster.join(&cluster.token()).await.unwrap();
    cluster.start_node(new);
    cluster.drain(3);
    let admin = cluster.admin_client(1);
    let is_drained = || admin.post::<bool>("/cluster/drained", &3).unwrap();
    eventually("it is drained", async || is_drained().then_some(())).await;
    assert_eq!([3, new].map(|node| cluster.copies_on(node, TEXT)), [0, 1]);
}

#[tokio::test]
async fn a_node_that_is_low_on_disk_erases_what_is_retracted_and_nothing_else() {
    const OTHER: &[u8] = b"a text that stands";
    let Some((cluster, disk, mut client, owner, group)) = with_a_small_disk().await else {
        return;
    };
    client.post(&owner, group, TEXT).await;
    post_with_file(&cluster, &mut client, &owner, group).await;
    let posts = client.call(newest(group), None).await.unwrap().posts;
    client.post(&owner, group, OTHER).await;
    until_copies(&cluster, OTHER, 3).await;
    run_low(&cluster, &disk, &owner, group).await;
    for post in posts.iter().map(|it| it.uri.post) {
        client.act(&owner, group, Action::Retract { post }).await;
    }
    let is_empty = async || (kept(&cluster, 3) == [0, 0]).then_some(());
    eventually("both are erased", is_empty).await;
    assert_eq!(cluster.copies_on(3, OTHER), 1);
}

#[tokio::test]
async fn a_node_that_is_low_on_disk_does_not_keep_a_late_copy_of_a_retracted_text() {
    const OTHER: &[u8] = b"a text that it has lost";
    let Some((cluster, disk, mut client, owner, group)) = with_a_small_disk().await else {
        return;
    };
    let (reference, run) = post(&owner, group);
    let run = attach(run, TEXT, false);
    let (_, other) = owner.edit(group.id, group.post(OTHER));
    client.save(&[run.clone(), other.clone()]).await;
    until_copies(&cluster, TEXT, 3).await;
    run_low(&cluster, &disk, &owner, group).await;
    let post = reference.uri.post;
    client.act(&owner, group, Action::Retract { post }).await;
    let is_empty = async || (cluster.copies_on(3, TEXT) == 0).then_some(());
    eventually("it is erased", is_empty).await;

    // The second text shows when the copies have been dealt with.
    client.save(&[run, attach(other, OTHER, false)]).await;
    let has_other = async || (cluster.copies_on(3, OTHER) == 1).then_some(());
    eventually("the late copies are in", has_other).await;
    eventually("it is erased again", is_empty).await;
}

/// Leaves a file that cannot be overwritten among a node's bodies.
fn leave_a_stuck_file(cluster: &Cluster, node: usize) {
    let folder = cluster.configs[&node].data.join("bodies/77");
    std::fs::create_dir_all(&folder).unwrap();
    std::os::unix::fs::symlink("missing/file", folder.join("0.spent")).unwrap();
}

#[tokio::test]
async fn a_purge_names_the_node_that_cannot_overwrite_a_file_and_no_other() {
    let (cluster, mut client, owner, group) = setting().await;
    let (post, _) = client.post(&owner, group, TEXT).await;
    until_copies(&cluster, TEXT, 3).await;
    leave_a_stuck_file(&cluster, 2);
    let order = hearth_replica::catalog::Order::Purge(group.id, post);
    // On a busy machine, the others may not have finished at first.
    let names_it = async || {
        let extent: serde_json::Value = cluster.admin_client(1).post("/orders", &order).unwrap();
        (extent["unerased"] == json!([2]) && extent["unreached"] == json!([])).then_some(())
    };
    eventually("only that node is named", names_it).await;
    assert_eq!([1, 3].map(|node| cluster.copies_on(node, TEXT)), [0, 0]);
}
