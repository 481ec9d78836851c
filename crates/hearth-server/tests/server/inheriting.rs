//! A new or rebuilt replica gets the cached bodies, with their owners offline.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use hearth_core::wire::{PostStatus, Submission};
use hearth_core::{Action, Content, EditId, Seq};
use hearth_replica::catalog::Order;
use hearth_server::Config;
use hearth_server::ops::admin::AdminArgs;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::bodies::{
    FILE, TEXT, attach, copies, offer, post, post_with_file, setting, until_copies,
};
use crate::calls::newest;
use crate::damage::only_file;
use crate::dropping::SmallDisk;
use crate::loss::copy_folder;
use crate::support::{Client, Cluster, Group, Member, eventually, verdicts};

impl Cluster {
    pub(crate) async fn until_at_rest(&self, node: usize) {
        let rests = async || (self.admin(node, "/cluster").await["atRest"] == true).then_some(());
        eventually("the cluster is at rest", rests).await;
    }

    pub(crate) fn copies_on(&self, node: usize, text: &[u8]) -> usize {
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
async fn what_damage_took_from_a_cache_is_copied_again() {
    let (mut cluster, mut client, owner, group) = setting().await;
    client.post(&owner, group, TEXT).await;
    until_copies(&cluster, TEXT, 3).await;
    cluster.until_at_rest(3).await;
    cluster.stop(3);
    let shelves = fs::read_dir(cluster.configs[&3].data.join("bodies")).unwrap();
    let files = shelves
        .flatten()
        .flat_map(|it| fs::read_dir(it.path()))
        .flatten();
    for file in files.flatten().filter(|it| copies(&it.path(), TEXT) > 0) {
        let damaged = fs::read(file.path()).unwrap().into_iter().map(|it| !it);
        fs::write(file.path(), Vec::from_iter(damaged)).unwrap();
    }
    assert_eq!(cluster.copies_on(3, TEXT), 0);
    cluster.start_node(3);
    until_copies(&cluster, TEXT, 3).await;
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
async fn the_one_replica_that_stays_first_copies_what_it_missed_while_it_was_away() {
    let (mut cluster, mut client, owner, group) = setting().await;
    cluster.until_at_rest(1).await;
    cluster.stop(3);
    client.post(&owner, group, TEXT).await;
    until_copies(&cluster, TEXT, 2).await;
    cluster.start_node(3);
    cluster.ready().await;
    cluster.until_at_rest(1).await;
    let alone = json!({"replicas": 1});
    let admin = cluster.admin_client(3);
    // Node 3 is the one that stays, whichever the shrinking keeps at first.
    admin.post::<Value>("/cluster/policy", &alone).unwrap();
    cluster.drain(1);
    cluster.drain(2);
    cluster.until_drained(1).await;
    cluster.until_drained(2).await;
    assert_eq!(cluster.copies_on(3, TEXT), 1);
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

/// Saves these edits, each with its body and a checkpoint of its own. Gives the state that node 1
/// had before them.
async fn save_with_checkpoints(
    cluster: &Cluster,
    (group, seq): (Group, Seq),
    runs: impl IntoIterator<Item = Submission>,
) -> PathBuf {
    cluster.until_checkpoint(1, group, seq).await;
    let [state, earlier] = ["state", "../earlier"].map(|it| cluster.configs[&1].data.join(it));
    copy_folder(&state, &earlier);
    for run in runs {
        let seq = cluster.connect(1).await.save(&[run]).await[0];
        cluster.until_checkpoint(1, group, seq).await;
    }
    earlier
}

/// Three revisions, of which the last says [`TEXT`].
fn revisions(owner: &Member, group: Group, post: EditId) -> [Submission; 3] {
    let mut replaces = post;
    [b"a first correction", &b"a second one"[..], TEXT].map(|text| {
        let content = Content::of(text);
        let revise = Action::Revise {
            post,
            replaces,
            content,
        };
        let (id, run) = owner.edit(group.id, revise);
        replaces = id;
        attach(run, text, false)
    })
}

/// Leaves node 1, which is down, as if no checkpoint since `earlier` had reached the disk.
fn lose_checkpoints(cluster: &Cluster, earlier: PathBuf) {
    let state = cluster.configs[&1].data.join("state");
    fs::remove_dir_all(&state).unwrap();
    fs::rename(earlier, state).unwrap();
}

async fn newest_status(cluster: &Cluster, group: Group) -> PostStatus {
    let posts = eventually("a read is fresh", async || {
        let posts = cluster.connect(1).await.call(newest(group), None).await;
        posts.ok().filter(|it| !it.stale)
    });
    posts.await.posts.last().unwrap().status
}

#[tokio::test]
async fn a_checkpoint_between_two_replayed_revisions_costs_no_text() {
    let mut cluster = Cluster::start(1).await;
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let group = client.found(&owner).await;
    let (post, seq) = client.post(&owner, group, FILE).await;
    let runs = revisions(&owner, group, post);
    let earlier = save_with_checkpoints(&cluster, (group, seq), runs).await;
    cluster.kill(1);
    lose_checkpoints(&cluster, earlier);
    cluster.start_node(1);
    assert_eq!(newest_status(&cluster, group).await, PostStatus::Available);
}

#[tokio::test]
async fn a_post_that_is_sent_again_during_a_replay_does_not_overwrite_its_revision() {
    let mut cluster = Cluster::start_with(3, |layout| layout.shards = 1).await;
    let owner = Member::new();
    let group = cluster.connect(1).await.found(&owner).await;
    cluster.until_at_rest(1).await;
    for node in 1..=3 {
        cluster.until_checkpoint(node, group, 2).await;
    }
    for resent in 0..2 {
        let (post, run) = owner.edit(group.id, group.post(FILE));
        let runs = [
            &[attach(run, FILE, false)][..],
            &revisions(&owner, group, post),
        ]
        .concat();
        cluster.connect(1).await.save(&runs).await;
        let folder = |node, name| cluster.configs[&node].data.join("bodies").join(name);
        let has_cached = async || (1..=3).find(|it| copies(&folder(*it, "0"), TEXT) > resent);
        let keeper = eventually("a cache has the last text", has_cached).await;
        let journal = folder(keeper, "journal");
        cluster.kill(keeper);
        fs::remove_dir_all(journal).unwrap();
        let others = Vec::from_iter((1..=3).filter(|it| *it != keeper));
        others.iter().for_each(|node| cluster.kill(*node));
        // Its replay waits for the others' results, and meanwhile the older text comes.
        cluster.start_node(keeper);
        let mut carrier = cluster.connect(keeper).await;
        carrier.send_runs(&runs[resent..=resent]).await;
        carrier.try_outcomes(1).await;
        for node in others {
            fs::remove_dir_all(cluster.configs[&node].data.join("bodies")).unwrap();
            cluster.start_node(node);
        }
        cluster.ready().await;
        until_copies(&cluster, TEXT, 3 * (resent + 1)).await;
    }
}

#[tokio::test]
async fn a_replay_erases_a_hidden_text_only_if_it_was_retracted_too() {
    let mut cluster = Cluster::start(1).await;
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let group = client.found(&owner).await;
    let (hidden, _) = client.post(&owner, group, FILE).await;
    let (shown, run) = post(&owner, group);
    let seq = client.save(&[attach(run, TEXT, false)]).await[0];
    until_copies(&cluster, TEXT, 1).await;
    let [bodies, cached] = ["bodies", "../cached"].map(|it| cluster.configs[&1].data.join(it));
    copy_folder(&bodies, &cached);
    let hide = |post, on| Action::Hide { post, on };
    let runs = [
        hide(shown.uri.post, true),
        hide(shown.uri.post, false),
        hide(hidden, true),
        Action::Retract { post: hidden },
    ]
    .map(|action| owner.edit(group.id, action).1);
    let earlier = save_with_checkpoints(&cluster, (group, seq), runs).await;
    // As if the one text had been offered again, and the other's erasure had not reached the disk.
    cluster.kill(1);
    fs::remove_dir_all(&bodies).unwrap();
    fs::rename(cached, bodies).unwrap();
    assert_eq!(cluster.copies_on(1, FILE), 1);
    lose_checkpoints(&cluster, earlier);
    cluster.start_node(1);
    until_copies(&cluster, FILE, 0).await;
    assert_eq!(newest_status(&cluster, group).await, PostStatus::Available);
}

#[tokio::test]
async fn a_replayed_retraction_erases_its_text_without_a_majority() {
    let (mut cluster, mut client, owner, group) = setting().await;
    let (post, _) = client.post(&owner, group, TEXT).await;
    until_copies(&cluster, TEXT, 3).await;
    // Node 1 is then a part of every majority.
    cluster.kill(3);
    let [bodies, cached] = ["bodies", "../cached"].map(|it| cluster.configs[&1].data.join(it));
    let [state, earlier] = ["state", "../earlier"].map(|it| cluster.configs[&1].data.join(it));
    cluster.kill(1);
    copy_folder(&bodies, &cached);
    copy_folder(&state, &earlier);
    cluster.start_node(1);
    let retraction = owner.edit(group.id, Action::Retract { post }).1;
    let later = || owner.posts(group, 1).remove(0);
    for run in [retraction, later(), later()] {
        let run = [run];
        let is_saved = async || verdicts(&cluster.connect(1).await.submit(&run).await);
        eventually("it is saved", is_saved).await;
    }
    [1, 2].into_iter().for_each(|node| cluster.kill(node));
    // As if the erasure had not reached the disk.
    fs::remove_dir_all(&bodies).unwrap();
    fs::rename(cached, bodies).unwrap();
    lose_checkpoints(&cluster, earlier);
    assert_eq!(cluster.copies_on(1, TEXT), 1);
    cluster.start_node(1);
    let is_erased = async || (cluster.copies_on(1, TEXT) == 0).then_some(());
    eventually("the text is erased", is_erased).await;
}

/// Node 3 is dead, and the two others have been drained to nodes 4 and 5. Node 6 has yet to start.
async fn handed_on() -> Cluster {
    let mut cluster = Cluster::start_with(3, |layout| layout.shards = 1).await;
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let group = client.found(&owner).await;
    client.post(&owner, group, TEXT).await;
    // No node has this one's body, so the dead one might.
    client.save(&[post(&owner, group).1]).await;
    until_copies(&cluster, TEXT, 3).await;
    cluster.until_at_rest(1).await;
    for node in [4, 5, 6] {
        assert_eq!(cluster.join(&cluster.token()).await, Ok(node));
    }
    cluster.kill(3);
    for node in [4, 5] {
        cluster.start_node(node);
    }
    for node in [1, 2] {
        cluster.drain(node);
        cluster.until_drained(node).await;
    }
    cluster
}

async fn drain_the_dead_node(mut cluster: Cluster) {
    cluster.start_node(6);
    cluster.drain(3);
    cluster.until_drained(3).await;
    assert_eq!(cluster.copies_on(6, TEXT), 1);
}

#[tokio::test]
async fn a_dead_node_is_not_waited_for_once_the_others_have_handed_their_caches_on() {
    drain_the_dead_node(handed_on().await).await;
}

#[tokio::test]
async fn a_dead_node_is_not_waited_for_though_all_that_took_the_caches_have_restarted() {
    let mut cluster = handed_on().await;
    [4, 5].into_iter().for_each(|node| cluster.kill(node));
    [4, 5].into_iter().for_each(|node| cluster.start_node(node));
    cluster.ready().await;
    drain_the_dead_node(cluster).await;
}

#[tokio::test]
async fn a_dead_node_is_not_waited_for_though_the_caches_were_taken_before_an_upgrade() {
    let mut cluster = handed_on().await;
    [4, 5].into_iter().for_each(|node| cluster.kill(node));
    for node in [4, 5] {
        let bodies = cluster.configs[&node].data.join("bodies");
        fs::remove_file(bodies.join("marks-0")).unwrap();
        fs::write(bodies.join("handed-on-0"), "").unwrap();
        cluster.start_node(node);
    }
    cluster.ready().await;
    drain_the_dead_node(cluster).await;
}

const POSTS: usize = 700;

/// One node with one shard, which will have one replica however many nodes join.
async fn lone_host() -> Cluster {
    let cluster = Cluster::start_with(1, |layout| layout.shards = 1).await;
    let alone = json!({"replicas": 1});
    (cluster
        .admin_client(1)
        .post::<Value>("/cluster/policy", &alone))
    .unwrap();
    cluster
}

/// Saves a post, and only then sends its text.
async fn post_with_late_text(client: &mut Client, owner: &Member, group: Group) {
    let bare = post(owner, group).1;
    client.save(std::slice::from_ref(&bare)).await;
    client.save(&[attach(bare, TEXT, false)]).await;
}

#[tokio::test]
async fn a_lone_nodes_texts_outlast_the_deletion_of_their_folder_between_a_start_and_a_stop() {
    let mut cluster = lone_host().await;
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let group = client.found(&owner).await;
    client.post(&owner, group, TEXT).await;
    for posts_again in [false, true] {
        cluster.stop(1);
        cluster.start_node(1);
        let folder = cluster.configs[&1].data.join("bodies");
        // It is moved first, since the node may be writing in it.
        fs::rename(&folder, folder.with_extension("gone")).unwrap();
        fs::remove_dir_all(folder.with_extension("gone")).unwrap();
        cluster.ready().await;
        if posts_again {
            cluster.connect(1).await.post(&owner, group, TEXT).await;
        }
    }
    cluster.stop(1);
    assert_eq!(cluster.copies_on(1, TEXT), 2);
}

#[tokio::test]
async fn a_text_that_came_behind_its_entry_outlasts_a_stop() {
    let mut cluster = lone_host().await;
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let group = client.found(&owner).await;
    post_with_late_text(&mut client, &owner, group).await;
    cluster.stop(1);
    assert_eq!(cluster.copies_on(1, TEXT), 1);
}

#[tokio::test]
async fn texts_that_came_behind_their_entries_move_with_a_lone_replica() {
    let mut cluster = lone_host().await;
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let group = client.found(&owner).await;
    assert_eq!(cluster.join(&cluster.token()).await, Ok(2));
    cluster.start_node(2);
    cluster.drain(1);
    let (place, mut posts) = (format!("/groups/{}", group.id), 0);
    eventually("the shard has moved", async || {
        post_with_late_text(&mut client, &owner, group).await;
        posts += 1;
        (cluster.admin(1, &place).await["leader"] == 2).then_some(())
    })
    .await;
    cluster.until_drained(1).await;
    let has_all = async || (cluster.copies_on(2, TEXT) == posts).then_some(());
    eventually("the new replica has every text", has_all).await;
}

/// A lone node with more cached bodies than a shelf buffers. Nodes 2 and 3 have joined, and have yet
/// to start.
async fn stocked_host() -> (Cluster, Member, Group) {
    let mut cluster = lone_host().await;
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let group = client.found(&owner).await;
    let body = [TEXT, &[b'.'; 60_000]].concat();
    let bodies = cluster.configs[&1].data.join("bodies");
    for _ in 0..POSTS {
        client.post(&owner, group, &body).await;
    }
    let is_cached = async || (copies(&bodies, TEXT) == POSTS).then_some(());
    eventually("all are cached", is_cached).await;

    for node in [2, 3] {
        assert_eq!(cluster.join(&cluster.token()).await, Ok(node));
    }
    (cluster, owner, group)
}

/// The same, being drained to node 2.
async fn moving_host(adjust: fn(&mut Config)) -> (Cluster, Member, Group) {
    let (mut cluster, owner, group) = stocked_host().await;
    adjust(cluster.configs.get_mut(&2).unwrap());
    cluster.start_node(2);
    cluster.drain(1);
    (cluster, owner, group)
}

async fn until_lending(cluster: &Cluster) {
    eventually("the new node has the only vote", async || {
        let shards = cluster.admin(2, "/status").await["shards"].take();
        let has_moved = |it: &Value| it["leader"] == 2 && it["replica"]["settled"] == true;
        (shards.as_array()?.iter().filter(|it| has_moved(it)).count() == 2).then_some(())
    })
    .await;
}

/// Kills node 1 as soon as it only lends.
async fn kill_the_lender(cluster: &mut Cluster) {
    until_lending(cluster).await;
    cluster.kill(1);
}

#[tokio::test]
async fn a_lender_caches_a_text_that_comes_behind_its_entry() {
    const LATE: &[u8] = b"a text that came late";
    let (mut cluster, owner, group) = stocked_host().await;
    // The new replica can never copy everything, so node 1 stays a lender.
    let disk = SmallDisk(cluster.configs[&2].data.join("bodies"));
    fs::create_dir_all(&disk.0).unwrap();
    if !disk.mount("mode=700,size=1m") {
        return eprintln!("skipped: this user may not mount a small disk");
    }
    let bare = owner.edit(group.id, group.post(LATE)).1;
    let mut client = cluster.connect(1).await;
    client.save(std::slice::from_ref(&bare)).await;
    cluster.start_node(2);
    cluster.drain(1);
    until_lending(&cluster).await;
    let answers = async || cluster.admin(1, "/status").await["shards"][0]["answers"] == true;
    eventually("it knows that", async || (!answers().await).then_some(())).await;
    let run = [attach(bare, LATE, false)];
    cluster.connect(1).await.save(&run).await;
    let is_cached = async || (cluster.copies_on(1, LATE) > 0).then_some(());
    eventually("the lender has cached it", is_cached).await;
}

#[tokio::test]
async fn a_lone_replica_stays_until_its_successor_has_more_bodies_than_a_shelf_buffers() {
    let (cluster, ..) = moving_host(|_| {}).await;
    cluster.until_drained(1).await;
    assert_eq!(cluster.copies_on(2, TEXT), POSTS);
}

#[tokio::test]
async fn a_dead_node_with_the_only_copies_is_removed_only_once_they_are_given_up() {
    let (mut cluster, ..) = moving_host(|_| {}).await;
    kill_the_lender(&mut cluster).await;
    let admin = cluster.admin_client(2);
    admin
        .post::<()>("/cluster/policy", &json!({"replaceAfterS": 1}))
        .unwrap();
    admin
        .post::<()>("/cluster/node", &json!({"node": 1, "duty": "leaving"}))
        .unwrap();
    let first = async || cluster.admin(2, "/cluster").await["nodes"][0].take();
    eventually("it has long been dead", async || {
        let first = first().await;
        (first["node"] != 1 || first["awayS"].as_u64() >= Some(15)).then_some(())
    })
    .await;
    // The copying may have ended just before the node did.
    let lender = first().await;
    let is_needed = lender["lends"] == 1 && lender["hasOnlyCopies"] == true;
    assert!(is_needed || cluster.copies_on(2, TEXT) == POSTS);
    eventually("it is removed", async || {
        admin.post::<()>("/cluster/forsake", &1).unwrap();
        (first().await["node"] != 1).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_lone_replica_that_is_away_during_the_copying_keeps_its_cache_until_that_is_done() {
    let (mut cluster, ..) = moving_host(|_| {}).await;
    kill_the_lender(&mut cluster).await;
    eventually("it has been away for long", async || {
        let away_s = cluster.admin(2, "/cluster").await["nodes"][0]["awayS"].as_u64();
        away_s.filter(|away_s| *away_s >= 15)
    })
    .await;
    cluster.start_node(1);
    cluster.until_drained(1).await;
    assert_eq!(cluster.copies_on(2, TEXT), POSTS);
}

/// A host whose lender is down with the only cache, and has fallen behind the log.
async fn outrun_lender() -> Cluster {
    let short_log = |it: &mut Config| (it.log_mib, it.lagging_log_mib) = (1, 1);
    for _ in 0..10 {
        let (mut cluster, owner, group) = moving_host(short_log).await;
        kill_the_lender(&mut cluster).await;
        cluster.kill(2);
        // The copying may end before the kill, and leave no need for a lender.
        if cluster.copies_on(2, TEXT) == POSTS {
            continue;
        }
        // As if it had copied nothing yet.
        fs::remove_dir_all(cluster.configs[&2].data.join("bodies")).unwrap();
        cluster.start_node(2);
        cluster.ready().await;
        cluster.outrun(&[2], &owner, group).await;
        let shards = cluster.admin(2, "/cluster").await["nodes"][0]["shards"].as_u64();
        assert_ne!(shards.unwrap(), 0, "the only cache was given up");
        return cluster;
    }
    panic!("node 1 was never caught as a lender");
}

#[tokio::test]
async fn a_lender_that_needs_a_snapshot_hands_on_every_text() {
    let mut cluster = outrun_lender().await;
    cluster.start_node(1);
    cluster.until_drained(1).await;
    assert_eq!(cluster.copies_on(2, TEXT), POSTS);
}

#[tokio::test]
async fn a_lender_that_needs_a_snapshot_and_is_made_a_replica_again_loses_no_text() {
    let mut cluster = outrun_lender().await;
    let args = AdminArgs {
        config: Some(cluster.configs[&2].data.with_file_name("config.toml")),
        ..AdminArgs::default()
    };
    let admin = args.client().unwrap();
    (admin.post::<Value>("/cluster/policy", &json!({"replicas": 3}))).unwrap();
    (admin.post::<()>("/cluster/node", &json!({"node": 1, "duty": "serving"}))).unwrap();
    [3, 1].into_iter().for_each(|node| cluster.start_node(node));
    eventually("it votes again", async || {
        let status = cluster.admin(1, "/status").await;
        (status["shards"][0]["replica"]["voters"].as_array()?.len() == 3).then_some(())
    })
    .await;
    cluster.until_at_rest(2).await;
    assert_eq!([1, 2].map(|it| cluster.copies_on(it, TEXT)), [POSTS; 2]);
}

/// A lone replica with a log so long that it takes a while to move.
async fn long_log() -> (Cluster, Member, Group) {
    let cluster = Cluster::start_with(1, |layout| layout.shards = 1).await;
    let alone = json!({"replicas": 1});
    (cluster
        .admin_client(1)
        .post::<Value>("/cluster/policy", &alone))
    .unwrap();
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let group = client.found(&owner).await;
    for _ in 0..100 {
        client.save(&owner.backlog(group, 1, 250)).await;
    }
    (cluster, owner, group)
}

/// Begins to move it to node 2, and kills that. Node 3 looks on.
async fn interrupt_move(cluster: &mut Cluster) {
    for node in [2, 3] {
        assert_eq!(cluster.join(&cluster.token()).await, Ok(node));
    }
    cluster.drain(3);
    cluster.start_node(3);
    cluster.ready().await;
    cluster.drain(1);
    cluster.start_node(2);
    eventually("the move has begun", async || {
        let shards = cluster.admin(3, "/status").await["shards"].take();
        (shards[0]["replicas"] == json!([2])).then_some(())
    })
    .await;
    cluster.kill(2);
}

#[tokio::test]
async fn a_lender_that_replays_revisions_and_checkpoints_keeps_the_last_text() {
    let (mut cluster, owner, group) = long_log().await;
    let (post, seq) = cluster.connect(1).await.post(&owner, group, FILE).await;
    let runs = revisions(&owner, group, post);
    let earlier = save_with_checkpoints(&cluster, (group, seq), runs).await;
    interrupt_move(&mut cluster).await;
    let flushed = async |cluster: &Cluster| {
        cluster.admin(1, "/status").await["shards"][0]["replica"]["flushedIndex"].as_u64()
    };
    let before = flushed(&cluster).await.unwrap();
    cluster.kill(1);
    lose_checkpoints(&cluster, earlier);
    cluster.start_node(1);
    let has_replayed = async || flushed(&cluster).await.filter(|index| *index >= before);
    eventually("it has replayed them", has_replayed).await;
    cluster.start_node(2);
    cluster.until_drained(1).await;
    assert_eq!(cluster.copies_on(2, TEXT), 1);
}

#[tokio::test]
async fn a_text_that_is_posted_during_a_move_reaches_the_replica_that_is_leaving() {
    let (mut cluster, owner, group) = long_log().await;
    // The new node keeps nothing of what it is sent now.
    interrupt_move(&mut cluster).await;
    let mut client = cluster.connect(3).await;
    let run = [attach(post(&owner, group).1, TEXT, false)];
    let is_saved = verdicts(&client.submit(&run).await).is_some();
    cluster.start_node(2);
    if !is_saved {
        client.save(&run).await;
    }
    drop(client);
    cluster.until_drained(1).await;
    assert_eq!(cluster.copies_on(2, TEXT), 1);
}

#[tokio::test]
async fn a_block_that_no_node_has_keeps_no_other_body_from_moving() {
    let mut cluster = Cluster::start_with(1, |layout| layout.shards = 1).await;
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let group = client.found(&owner).await;
    client.fill(&owner, group, 20).await;
    let (_, seq) = client.post(&owner, group, TEXT).await;
    cluster.until_checkpoint(1, group, seq).await;
    until_copies(&cluster, TEXT, 1).await;
    let file = only_file(&cluster.configs[&1].data.join("state"), "blocks");
    let is_flushed = async || (fs::metadata(&file).unwrap().len() > 100_000).then_some(());
    eventually("the log is in its file", is_flushed).await;
    cluster.stop(1);
    let mut bytes = fs::read(&file).unwrap();
    bytes[50_000] ^= 1;
    fs::write(&file, bytes).unwrap();
    cluster.start_node(1);
    cluster.ready().await;

    let new = cluster.join(&cluster.token()).await.unwrap();
    cluster.start_node(new);
    cluster.drain(1);
    cluster.until_drained(1).await;
    assert_eq!(cluster.copies_on(new, TEXT), 1);
}

#[tokio::test]
async fn copying_leaves_the_log_its_room_and_goes_on_once_there_is_more() {
    let (mut cluster, mut client, owner, group) = setting().await;
    let disk = SmallDisk(cluster.configs[&3].data.clone());
    client.post(&owner, group, TEXT).await;
    until_copies(&cluster, TEXT, 3).await;
    cluster.stop(3);
    if !disk.mount("mode=700,size=315m") {
        return eprintln!("skipped: this user may not mount a small disk");
    }
    cluster.start_node(3);
    cluster.ready().await;
    cluster.until_at_rest(3).await;
    assert_eq!(cluster.copies_on(3, TEXT), 0);
    assert!(disk.mount("remount,size=900m"));
    until_copies(&cluster, TEXT, 3).await;
}

#[tokio::test]
async fn a_replica_that_waits_for_room_spends_little_on_texts_and_copies_them_later() {
    /// A replica that takes a text has written it within this time.
    const WRITTEN: Duration = Duration::from_millis(500);
    let (mut cluster, _, owner, group) = setting().await;
    let disk = SmallDisk(cluster.configs[&3].data.clone());
    cluster.stop(3);
    if !disk.mount("mode=700,size=900m") {
        return eprintln!("skipped: this user may not mount a small disk");
    }
    cluster.start_node(3);
    cluster.ready().await;
    cluster.until_at_rest(3).await;
    assert!(disk.mount("remount,size=200m"));
    let left_out = async || {
        let text = format!("text {:032x}", rand::random::<u128>()).into_bytes();
        let mut client = cluster.connect(1).await;
        let others = [(); 40].map(|()| attach(post(&owner, group).1, TEXT, false));
        client.save(&others).await;
        client.post(&owner, group, &text).await;
        sleep(WRITTEN).await;
        (cluster.copies_on(3, &text) == 0).then_some(text)
    };
    let text = eventually("a text is left out of its journal", left_out).await;
    assert!(disk.mount("remount,size=900m"));
    until_copies(&cluster, &text, 3).await;
}

#[tokio::test]
async fn a_replica_that_is_low_on_disk_does_not_hold_up_every_upload() {
    /// How long an upload waits for a replica that holds its share.
    const HELD: Duration = Duration::from_secs(2);
    let (mut cluster, _, owner, group) = setting().await;
    let disk = SmallDisk(cluster.configs[&3].data.clone());
    cluster.stop(3);
    if !disk.mount("mode=700,size=900m") {
        return eprintln!("skipped: this user may not mount a small disk");
    }
    cluster.start_node(3);
    cluster.ready().await;
    cluster.until_at_rest(3).await;
    assert!(disk.mount("remount,size=200m"));
    let mut client = cluster.connect(1).await;
    let is_quick_though_stuck = async || {
        let (reference, bare) = post(&owner, group);
        client.save(&[bare]).await;
        let began = Instant::now();
        offer(&cluster, 1, &owner, group, reference).await;
        let is_quick = began.elapsed() < HELD;
        // A replica that still had room would write the text within this time.
        sleep(HELD).await;
        (is_quick && cluster.copies_on(3, &reference.uri.post.0) == 0).then_some(())
    };
    eventually("an upload is not held up", is_quick_though_stuck).await;
}

#[tokio::test]
async fn a_drain_waits_for_an_absent_node_though_one_replica_that_missed_texts_counts_as_filled() {
    let mut cluster =
        Cluster::start_with(4, |layout| (layout.replicas, layout.shards) = (3, 1)).await;
    let owner = Member::new();
    let group = cluster.connect(1).await.found(&owner).await;
    cluster.until_at_rest(1).await;
    let replicas = cluster.admin(1, &format!("/groups/{}", group.id)).await["replicas"].take();
    let [absent, emptied, late]: [usize; 3] = serde_json::from_value(replicas).unwrap();
    cluster.stop(late);
    cluster
        .connect(absent)
        .await
        .post(&owner, group, TEXT)
        .await;
    until_copies(&cluster, TEXT, 2).await;
    [absent, emptied]
        .into_iter()
        .for_each(|node| cluster.stop(node));
    fs::remove_dir_all(cluster.configs[&emptied].data.join("bodies")).unwrap();
    [late, emptied]
        .into_iter()
        .for_each(|node| cluster.start_node(node));
    let (admin, order) = (
        cluster.admin_client(late),
        json!({"node": absent, "duty": "draining"}),
    );
    eventually("it has long been away", async || {
        let away_s = cluster.admin(late, "/cluster").await["nodes"][absent - 1]["awayS"].as_u64();
        admin
            .post::<Value>("/cluster/node", &order)
            .ok()
            .filter(|_| away_s >= Some(16))
    })
    .await;
    cluster.start_node(absent);
    cluster.until_drained(absent).await;
    assert_eq!(cluster.copies_on(late, TEXT), 1);
}
