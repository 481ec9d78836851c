//! A node's stored state is damaged, and its peers make it whole.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use hearth_client::replay::{self, Depth, Download, Failure, Request};
use hearth_core::wire::call::{GetGroup, GetLog, GetPages, GetView};
use hearth_core::wire::{ProblemCode, Submission};
use hearth_core::{Action, EditId, Verdict};

use crate::bodies::{FILE, post_with_file, setting};
use crate::reader::connect;
use crate::support::*;

/// A cluster whose node 1 is stopped, and has flushed a group of twelve entries.
async fn flushed() -> (Cluster, Group) {
    let mut cluster = Cluster::start(3).await;
    let owner = Member::new();
    let group = cluster.connect(2).await.found(&owner).await;
    cluster.connect(2).await.save(&owner.posts(group, 10)).await;
    cluster.until_checkpoint(1, group, 12).await;
    cluster.stop(1);
    (cluster, group)
}

pub(crate) fn only_file(folder: &Path, extension: &str) -> PathBuf {
    let paths = fs::read_dir(folder)
        .unwrap()
        .map(|item| item.unwrap().path());
    let mut paths = paths.filter(|path| path.extension().is_some_and(|end| end == extension));
    paths.next().expect("a file")
}

/// Waits until node 1 serves the same log as node 2.
async fn serves_the_log(cluster: &Cluster, group: Group) {
    let log = async |node: usize| {
        let call = GetLog {
            group: group.id,
            after: 0,
            limit: None,
            evidence: true,
        };
        let log = connect(cluster.configs[&node].listen)
            .await
            .call(call, None)
            .await
            .ok()?;
        Some((log.frame?, log.evidence))
    };
    let expected = eventually("node 2 serves the log", async || log(2).await).await;
    assert_eq!(
        eventually("node 1 serves the log", async || log(1).await).await,
        expected
    );
    cluster.ready().await;
}

/// Flips a bit in one of node 1's files, and waits until the node has mended or dropped that file
/// and serves the log again.
async fn mends_a_flipped_bit(extension: &str, place: fn(usize) -> usize) {
    let (mut cluster, group) = flushed().await;
    let file = only_file(&cluster.configs[&1].data.join("state"), extension);
    let mut bytes = fs::read(&file).unwrap();
    let place = place(bytes.len());
    bytes[place] ^= 1;
    fs::write(&file, &bytes).unwrap();

    cluster.start_node(1);
    eventually("the damaged file is mended or dropped", async || {
        let now = fs::read(&file).ok();
        (now.is_none_or(|now| now[place] == bytes[place] ^ 1)).then_some(())
    })
    .await;
    cluster.stop(1);
    cluster.start_node(1);
    serves_the_log(&cluster, group).await;
}

#[tokio::test]
async fn a_flipped_bit_in_an_old_block_is_found_by_the_scrub_and_mended() {
    mends_a_flipped_bit("blocks", |_| 100).await;
}

#[tokio::test]
async fn a_node_that_meets_damaged_rows_rebuilds_their_shard_by_itself() {
    mends_a_flipped_bit("layer", |_| 100).await;
}

#[tokio::test]
async fn a_node_whose_recovery_meets_a_damaged_layer_starts_all_the_same() {
    mends_a_flipped_bit("layer", |size_bytes| size_bytes - 30).await;
}

#[tokio::test]
async fn a_shard_that_lost_its_rows_is_filled_again() {
    let (mut cluster, group) = flushed().await;
    let layer = only_file(&cluster.configs[&1].data.join("state"), "layer");
    fs::write(layer, b"not a layer").unwrap();
    cluster.start_node(1);
    serves_the_log(&cluster, group).await;
}

#[tokio::test]
async fn a_node_that_has_lost_only_its_attachments_copies_them_again() {
    let (mut cluster, mut client, owner, group) = setting().await;
    post_with_file(&cluster, &mut client, &owner, group).await;
    drop(client);
    cluster.until_at_rest(1).await;
    cluster.stop(3);
    fs::remove_dir_all(cluster.configs[&3].data.join("bodies/parts")).unwrap();
    cluster.start_node(3);
    let has_file = async || (cluster.copies_on(3, FILE) == 1).then_some(());
    eventually("the file is back", has_file).await;
}

/// Two groups of one shard, and a post to the first, which every node has stored in a block of its own.
struct Neighbours {
    cluster: Cluster,
    owner: Member,
    groups: [Group; 2],
    post: (EditId, Submission),
    /// Where that block starts.
    start: u64,
}

impl Neighbours {
    /// The nodes are stopped.
    async fn new(nodes: usize) -> Self {
        let mut cluster = Cluster::start_with(nodes, |layout| layout.shards = 1).await;
        let (mut client, owner) = (cluster.connect(1).await, Member::new());
        let groups = [client.found(&owner).await, client.found(&owner).await];
        for group in groups {
            cluster.until_checkpoint(1, group, 2).await;
        }
        let log = only_file(&state(&cluster, 1), "blocks");
        let start = fs::metadata(log).unwrap().len();
        let post = owner.edit(groups[0].id, groups[0].post(b"in the block"));
        client.save(std::slice::from_ref(&post.1)).await;
        for node in 1..=nodes {
            cluster.until_checkpoint(node, groups[0], 3).await;
        }
        (1..=nodes).for_each(|node| cluster.stop(node));
        Self {
            cluster,
            owner,
            groups,
            post,
            start,
        }
    }

    fn spoil_everywhere(&self) {
        for node in self.cluster.configs.keys() {
            let log = only_file(&state(&self.cluster, *node), "blocks");
            let log = fs::OpenOptions::new().write(true).open(log).unwrap();
            log.write_all_at(&[0; 16], self.start + 20).unwrap();
        }
    }
}

fn state(cluster: &Cluster, node: usize) -> PathBuf {
    cluster.configs[&node].data.join("state")
}

async fn a_post_is_committed_before_its_block_is_found_lost(nodes: usize) {
    let mut scene = Neighbours::new(nodes).await;
    (1..=nodes).for_each(|node| scene.cluster.start_node(node));
    scene.cluster.ready().await;
    scene.spoil_everywhere();
    let Neighbours {
        mut cluster,
        owner,
        groups: [damaged, sound],
        ..
    } = scene;
    let post = owner.posts(damaged, 1);
    cluster.connect(1).await.submit(&post).await;
    assert_eq!(
        cluster.connect(1).await.save(&owner.posts(sound, 1)).await,
        [3]
    );

    // The post is saved, unless a node did notice first. The group's other pages are proved either way.
    let name = "another".into();
    let (channel, opening) = owner.edit(damaged.id, Action::CreateChannel { name });
    let other = Group { channel, ..damaged };
    let mut client = cluster.connect(1).await;
    if client.save(&[opening]).await == [5] {
        assert_eq!(client.save(&post).await, [4]);
    }
    let last = client.save(&owner.posts(other, 1)).await[0];
    for node in 1..=nodes {
        cluster.until_checkpoint(node, damaged, last).await;
        let mut reader = connect(cluster.configs[&node].listen).await;
        for (channel, is_readable) in [(0, false), (1, true)] {
            let (group, keys, newest) = (damaged.id, Vec::new(), vec![channel]);
            let view = GetView {
                group,
                keys: keys.clone(),
                newest: newest.clone(),
                bodies: 0,
                nonce: None,
            };
            assert_eq!(reader.call(view, None).await.is_ok(), is_readable);
            let pages = reader
                .call(
                    GetPages {
                        group,
                        keys,
                        newest,
                    },
                    None,
                )
                .await;
            assert_eq!(pages.is_ok(), is_readable);
        }
    }
    (1..=nodes).for_each(|node| cluster.kill(node));
    (1..=nodes).for_each(|node| cluster.start_node(node));
    let next = cluster.connect(1).await.save(&owner.posts(other, 1)).await;
    assert_eq!(next, [last + 1]);
}

#[tokio::test]
async fn a_committed_post_that_needs_a_block_that_no_node_has_stops_no_shard() {
    a_post_is_committed_before_its_block_is_found_lost(3).await;
}

#[tokio::test]
async fn nor_does_such_a_post_stop_a_node_that_has_the_only_copy() {
    a_post_is_committed_before_its_block_is_found_lost(1).await;
}

#[tokio::test]
async fn an_audit_comes_to_the_root_that_was_stored_while_a_block_was_lost() {
    // A post is not committed if the node has noticed first.
    let mut tries = 0..5;
    let (scene, log, sound) = loop {
        tries.next().expect("the node always noticed first");
        let mut scene = Neighbours::new(1).await;
        let log = only_file(&state(&scene.cluster, 1), "blocks");
        let sound = fs::read(&log).unwrap();
        scene.cluster.start_node(1);
        scene.cluster.ready().await;
        scene.spoil_everywhere();
        let mut client = scene.cluster.connect(1).await;
        client.submit(&scene.owner.posts(scene.groups[0], 1)).await;
        client.save(&scene.owner.posts(scene.groups[1], 1)).await;
        let opening = Action::CreateChannel {
            name: "another".into(),
        };
        if client
            .save(&[scene.owner.edit(scene.groups[0].id, opening).1])
            .await
            == [5]
        {
            break (scene, log, sound);
        }
    };
    scene.cluster.until_checkpoint(1, scene.groups[0], 5).await;
    let log = fs::OpenOptions::new().write(true).open(log).unwrap();
    log.write_all_at(&sound, 0).unwrap();
    let audited = eventually("the log can be read", async || {
        let request = Request::new(
            crate::relay::network(&[scene.cluster.address(1)]),
            scene.groups[0].id,
        );
        let audit = || {
            replay::check(
                &mut Download::start(request)?,
                Depth::Replay,
                &mut |_, _| {},
            )
        };
        let audited = tokio::task::spawn_blocking(audit).await.unwrap();
        matches!(audited, Ok(_) | Err(Failure::Unsound { .. })).then_some(audited)
    });
    assert_eq!(audited.await.unwrap().seq, 5);
}

#[tokio::test]
async fn a_post_that_needs_a_block_that_no_node_has_waits_and_stops_nothing_else() {
    let scene = Neighbours::new(3).await;
    scene.spoil_everywhere();
    let Neighbours {
        mut cluster,
        owner,
        groups: [damaged, sound],
        post: (post, run),
        ..
    } = scene;
    let saved = [run];
    (1..=3).for_each(|node| cluster.start_node(node));
    let is_marked = |node| state(&cluster, node).join("0.holes").exists();
    let have_all_noticed = async || (1..=3).all(is_marked).then_some(());
    eventually("every node has noticed", have_all_noticed).await;

    let (mut client, waiting) = (cluster.connect(2).await, owner.posts(damaged, 1));
    client.save(&owner.posts(sound, 1)).await;
    assert_eq!(verdicts(&client.submit(&waiting).await), None);
    client.save(&owner.posts(sound, 1)).await;

    // These need no page.
    assert_eq!(client.decide(&saved).await, [Verdict::Saved(3)]);
    let withdrawals: [fn(_) -> _; 2] = [
        |edit| Action::Abandon { edit },
        |post| Action::Retract { post },
    ];
    for withdraw in withdrawals {
        let (id, run) = owner.edit(damaged.id, damaged.post(b"taken back"));
        let run = [run];
        assert_eq!(verdicts(&client.submit(&run).await), None);
        client
            .decide(&[owner.edit(damaged.id, withdraw(id)).1])
            .await;
        assert!(matches!(
            client.decide(&run).await[..],
            [Verdict::Rejected(_)]
        ));
    }

    // Nor does one whose run has another post, which goes on waiting.
    let (_, run) = owner.run(Some(damaged.id), vec![damaged.post(b"one of two"); 2]);
    let first = hearth_core::Run::open(&run.run).unwrap().edits[0].0;
    let retraction = owner.edit(damaged.id, Action::Retract { post: first }).1;
    client.decide(&[retraction]).await;
    let run = [run];
    let answers = eventually("the run is answered", async || {
        match client.submit(&run).await.remove(0) {
            hearth_core::wire::Outcome::Answers(answers) => Some(answers),
            _ => None,
        }
    });
    let decided = Vec::from_iter(answers.await.iter().map(|it| it.verdict()));
    assert!(matches!(decided[..], [Some(Verdict::Rejected(_)), None]));

    let channel = damaged.channel;
    for action in [Action::Retract { post }, Action::CloseChannel { channel }] {
        client.save(&[owner.edit(damaged.id, action).1]).await;
    }
    assert!(matches!(
        client.decide(&waiting).await[..],
        [Verdict::Rejected(_)]
    ));
}

#[tokio::test]
async fn rows_that_are_known_to_be_bad_on_every_node_stop_their_group_and_no_other() {
    let mut cluster = Cluster::start_with(3, |layout| layout.shards = 1).await;
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let damaged = client.found(&owner).await;
    let layers = layers_of(&cluster, damaged).await;
    let sound = client.found(&owner).await;
    for node in 1..=3 {
        cluster.until_checkpoint(node, sound, 2).await;
    }
    (1..=3).for_each(|node| cluster.kill(node));
    for layer in layers {
        let layer = fs::OpenOptions::new().write(true).open(layer).unwrap();
        layer.write_all_at(&[0xff; 16], 20).unwrap();
    }
    (1..=3).for_each(|node| cluster.start_node(node));
    let is_marked = |node| state(&cluster, node).join("0.holes").exists();
    let have_all_noticed = async || (1..=3).all(is_marked).then_some(());
    eventually("all have noticed", have_all_noticed).await;

    (1..=3).for_each(|node| cluster.kill(node));
    (1..=3).for_each(|node| cluster.start_node(node));
    let (mut sender, mut other) = (cluster.connect(1).await, cluster.connect(1).await);
    for seq in 3..6 {
        assert_eq!(other.save(&owner.posts(sound, 1)).await, [seq]);
        sender.submit(&owner.posts(damaged, 1)).await;
    }
}

async fn edits_are_committed_before_their_rows_are_found_lost(nodes: usize) {
    let mut cluster = Cluster::start_with(nodes, |layout| layout.shards = 1).await;
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let damaged = client.found(&owner).await;
    let layers = layers_of(&cluster, damaged).await;
    let sound = client.found(&owner).await;
    layers_of(&cluster, sound).await;
    let restart = |cluster: &mut Cluster| {
        (1..=nodes).for_each(|node| cluster.kill(node));
        (1..=nodes).for_each(|node| cluster.start_node(node));
    };
    // A replica may take another's state meanwhile, and then has the same layers under other names.
    let contents = Vec::from_iter(layers.iter().map(|it| fs::read(it).unwrap()));
    let flip = |cluster: &Cluster| {
        for layer in (1..=nodes).flat_map(|node| layers_on(cluster, node)) {
            let bytes = fs::read(&layer).unwrap_or_default();
            if contents.iter().any(|it| it.get(21..) == bytes.get(21..)) {
                let layer = fs::OpenOptions::new().write(true).open(layer).unwrap();
                layer.write_all_at(&[bytes[20] ^ 1], 20).unwrap();
            }
        }
    };
    restart(&mut cluster);
    let (saved, stuck) = (owner.posts(damaged, 1), owner.posts(damaged, 1));
    assert_eq!(cluster.connect(1).await.save(&saved).await, [3]);
    flip(&cluster);
    cluster.connect(1).await.submit(&stuck).await;

    for seq in [3, 4] {
        assert_eq!(
            cluster.connect(1).await.save(&owner.posts(sound, 1)).await,
            [seq]
        );
        for node in 1..=nodes {
            cluster.until_checkpoint(node, sound, seq).await;
        }
        let read = connect(cluster.configs[&1].listen)
            .await
            .call(GetGroup { group: damaged.id }, None)
            .await;
        assert_eq!(read.unwrap_err().error, ProblemCode::Unavailable);
        if seq == 3 {
            restart(&mut cluster);
        }
    }
    flip(&cluster);
    eventually("it is read again, though nobody writes", async || {
        let mut reader = connect(cluster.configs[&1].listen).await;
        let read = reader.call(GetGroup { group: damaged.id }, None).await;
        read.ok().filter(|it| !it.stale)
    })
    .await;
    let mut client = cluster.connect(1).await;
    assert_eq!(client.save(&stuck).await, [4]);
    assert_eq!(client.save(&saved).await, [3]);
}

#[tokio::test]
async fn rows_that_go_bad_on_every_node_stop_only_their_group_and_cost_no_saved_edit() {
    edits_are_committed_before_their_rows_are_found_lost(3).await;
}

#[tokio::test]
async fn nor_do_such_rows_stop_the_shard_of_a_node_that_has_the_only_copy() {
    edits_are_committed_before_their_rows_are_found_lost(1).await;
}

/// What becomes of the node that is down.
#[derive(PartialEq)]
enum Third {
    Returns,
    ReturnsFromBehind,
    ReturnsAndDies,
}

/// Node 3 is down. Node 2 has restarted, and so needs the bad rows. Node 1 has them in memory unless it has too.
async fn rows_go_bad_while_a_node_is_down(restarted: &[usize], third: Third) {
    let is_behind = third == Third::ReturnsFromBehind;
    let mut cluster = Cluster::start_with(3, |layout| layout.shards = 1).await;
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let damaged = client.found(&owner).await;
    // It must then catch up before it can mend them.
    if is_behind {
        cluster.stop(3);
    }
    let mut posts = Vec::new();
    for _ in 0..12 {
        let (ids, run) = owner.run(Some(damaged.id), vec![damaged.post(b"a post"); 250]);
        client.save(&[run]).await;
        posts.extend(ids);
    }
    cluster.until_checkpoint(1, damaged, 3002).await;
    let sound = client.found(&owner).await;
    layers_of(&cluster, sound).await;
    for &node in restarted {
        cluster.stop(node);
        cluster.start_node(node);
        cluster.ready().await;
    }
    let leads = async || (cluster.leader(sound.id).await == 1).then_some(());
    eventually("node 1 leads", leads).await;
    if !is_behind {
        cluster.kill(3);
    }
    for node in 1..=2 {
        let size = |it: &PathBuf| fs::metadata(it).unwrap().len();
        let path = layers_on(&cluster, node)
            .into_iter()
            .max_by_key(size)
            .unwrap();
        let layer = fs::OpenOptions::new().write(true).open(&path).unwrap();
        layer.write_all_at(&[0xa5; 4], size(&path) / 2).unwrap();
    }
    let retract = |first: usize| {
        let posts = posts[first..][..2500].iter().step_by(10);
        owner
            .run(
                Some(damaged.id),
                posts.map(|&post| Action::Retract { post }),
            )
            .1
    };
    let (runs, mut client) = ([0, 499].map(retract), cluster.connect(1).await);
    let first = client.submit(&runs).await;
    assert!(
        !restarted.contains(&1) || verdicts(&first).is_none(),
        "no edit needed the block"
    );
    assert_eq!(client.save(&owner.posts(sound, 1)).await, [3]);
    let has_met_it = async || state(&cluster, 2).join("0.holes").exists().then_some(());
    eventually("node 2 knows of the block", has_met_it).await;

    if third == Third::ReturnsAndDies {
        cluster.start_node(3);
        let mut writer = cluster.connect(2).await;
        eventually("the two give way, unless one is mended first", async || {
            writer.send_runs(&owner.posts(sound, 1)).await;
            let mut have_given_way = true;
            for node in 1..=2 {
                have_given_way &=
                    cluster.admin(node, "/status").await["shards"][0]["answers"] == false;
            }
            let is_mended = (1..=2).any(|node| !state(&cluster, node).join("0.holes").exists());
            (have_given_way || is_mended).then_some(())
        })
        .await;
        cluster.kill(3);
        client.save(&owner.posts(sound, 1)).await;
    }

    // The node that was away still has the rows, and nothing was given up meanwhile.
    cluster.start_node(3);
    assert_eq!(client.save(&runs).await, Vec::from_iter(3003..3503));
}

#[tokio::test]
async fn rows_that_only_the_leaders_memory_has_stop_no_other_group_while_a_node_is_down() {
    rows_go_bad_while_a_node_is_down(&[2], Third::Returns).await;
}

#[tokio::test]
async fn nor_do_rows_that_no_running_node_has() {
    rows_go_bad_while_a_node_is_down(&[1, 2], Third::Returns).await;
}

#[tokio::test]
async fn nor_if_the_sound_node_must_first_catch_up() {
    rows_go_bad_while_a_node_is_down(&[1, 2], Third::ReturnsFromBehind).await;
}

#[tokio::test]
async fn nor_if_the_sound_node_dies_once_the_others_have_given_way_to_it() {
    rows_go_bad_while_a_node_is_down(&[1, 2], Third::ReturnsAndDies).await;
}

async fn a_laggard_returns_with_the_only_sound_rows(is_late: bool) {
    let mut cluster = Cluster::start_with(3, |layout| {
        layout.shards = 1;
        (layout.config.log_mib, layout.config.lagging_log_mib) = (1, 1);
    })
    .await;
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let (quiet, busy) = (client.found(&owner).await, client.found(&owner).await);
    let posts = [(); 4].map(|()| {
        owner
            .run(Some(quiet.id), vec![quiet.post(b"a post"); 200])
            .1
    });
    let numbers = client.save(&posts).await;
    cluster.until_checkpoint(3, quiet, 802).await;
    let index = async |cluster: &Cluster, node, field: &str| {
        let status = cluster.admin(node, "/status").await;
        status["shards"][0]["replica"][field].as_u64().unwrap()
    };
    cluster.stop(3);
    let missed_from = index(&cluster, 1, "lastIndex").await + 1;
    for runs in owner.backlog(busy, 100, 200).chunks(10) {
        client.save(runs).await;
    }
    let merged = |cluster: &Cluster, node| {
        layers_on(cluster, node).into_iter().find(|path| {
            let name = path.file_stem().unwrap().to_str().unwrap();
            let numbers = Vec::from_iter(name.split('-').map(|it| it.parse::<u64>().unwrap()));
            numbers[2] == 0 && numbers[3] > missed_from
        })
    };
    for node in 1..=2 {
        eventually("the log is cut and the layers are merged", async || {
            client.save(&owner.posts(busy, 1)).await;
            let is_cut = index(&cluster, node, "firstIndex").await > missed_from + 1;
            merged(&cluster, node).filter(|_| is_cut)
        })
        .await;
    }
    (1..=2).for_each(|node| cluster.stop(node));
    if is_late {
        (1..=2).for_each(|node| cluster.start_node(node));
        client = cluster.connect(1).await;
        client.save(&owner.posts(busy, 1)).await;
    }
    for node in 1..=2 {
        let path = merged(&cluster, node).unwrap();
        let layer = fs::OpenOptions::new().write(true).open(path).unwrap();
        // The first group's rows come first, and most of them are verdicts.
        layer.write_all_at(&[0; 4096], 8192).unwrap();
    }
    if is_late {
        assert_eq!(verdicts(&client.submit(&posts).await), None);
        client.save(&owner.posts(busy, 1)).await;
    } else {
        (1..=2).for_each(|node| cluster.start_node(node));
    }
    cluster.start_node(3);
    let mut client = cluster.connect(3).await;
    assert_eq!(client.save(&posts).await, numbers);
    assert_eq!(client.save(&owner.posts(quiet, 1)).await, [803]);
    eventually("the group is read", async || {
        let read = client.call(GetGroup { group: quiet.id }, None).await;
        read.ok().filter(|it| !it.stale)
    })
    .await;
}

#[tokio::test]
async fn a_node_that_can_no_longer_replay_the_log_still_gives_the_only_sound_rows() {
    a_laggard_returns_with_the_only_sound_rows(false).await;
}

#[tokio::test]
async fn so_it_does_after_the_others_have_gone_on_without_that_group() {
    a_laggard_returns_with_the_only_sound_rows(true).await;
}

/// Every node's layers, once they hold a new group.
async fn layers_of(cluster: &Cluster, group: Group) -> Vec<PathBuf> {
    let mut layers = Vec::new();
    for node in cluster.running() {
        cluster.until_checkpoint(node, group, 2).await;
        layers.extend(layers_on(cluster, node));
    }
    layers
}

fn layers_on(cluster: &Cluster, node: usize) -> Vec<PathBuf> {
    let files = fs::read_dir(state(cluster, node)).unwrap();
    let paths = files.map(|it| it.unwrap().path());
    Vec::from_iter(paths.filter(|it| it.extension().is_some_and(|it| it == "layer")))
}
