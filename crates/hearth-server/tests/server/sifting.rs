//! A replica whose state is replaced keeps its cache, but for what has been withdrawn.

use std::fs;
use std::sync::Arc;

use hearth_core::wire::call::BodyRef;
use hearth_core::{Action, Content, EditId};
use hearth_replica::ShardId;
use hearth_store::bodies::{BodyCache, Label, Shelf};
use hearth_store::disk::RealDisk;

use crate::bodies::{FILE, TEXT, attach, body, post, post_with_file, until_copies};
use crate::loss::copy_folder;
use crate::support::{Cluster, Group, Member, eventually};

const RETRACTED: &[u8] = b"a text that is retracted";
const HIDDEN: &[u8] = b"a text that is hidden";
const OUTDATED: &[u8] = b"a text that is revised";
const REVISED: &[u8] = b"the newest version of a text";
const STRAY: &[u8] = b"a text whose post the log does not have";

/// Three nodes with short logs. Node 1 has cached each of the texts above, and a file.
struct Scene {
    cluster: Cluster,
    owner: Member,
    group: Group,
    kept: BodyRef,
    /// The post that has the file.
    with_file: EditId,
    /// The edits that withdraw three of the texts.
    withdrawals: [Action; 3],
}

fn revision(post: EditId, text: &[u8]) -> Action {
    Action::Revise {
        post,
        replaces: post,
        content: Content::of(text),
    }
}

impl Cluster {
    /// The texts of a node that is stopped.
    fn shelf(&self, node: usize, shard: u16) -> Arc<Shelf> {
        let disk = RealDisk::new(self.configs[&node].data.join("bodies")).unwrap();
        let cache = BodyCache::open(Arc::new(disk), u64::MAX).unwrap();
        cache.shelf(ShardId(shard))
    }

    /// Puts a text of no post into the cache of a node that is stopped.
    pub(crate) fn cache(&self, node: usize, shard: u16, text: &[u8]) {
        let shelf = self.shelf(node, shard);
        let label = Label::new(
            &hearth_core::GroupId([7; _]),
            &Member::new().device.author,
            7,
        );
        shelf.store(label, &EditId([7; _]), text);
        assert!(shelf.persist(0).unwrap());
    }

    /// Writes until these nodes have compacted all that their short logs of shard 0 hold now.
    pub(crate) async fn outrun(&self, nodes: &[usize], owner: &Member, group: Group) {
        let index = async |node, field: &str| {
            let status = self.admin(node, "/status").await;
            status["shards"][0]["replica"][field].as_u64().unwrap()
        };
        let missed = index(nodes[0], "lastIndex").await;
        let mut client = self.connect(nodes[0]).await;
        for runs in owner.backlog(group, 100, 200).chunks(10) {
            client.save(runs).await;
        }
        for &node in nodes {
            let is_compacted = async || (index(node, "firstIndex").await > missed).then_some(());
            eventually("the log is compacted", is_compacted).await;
        }
    }
}

impl Scene {
    async fn new() -> Self {
        let cluster = Cluster::start_with(3, |layout| {
            layout.shards = 1;
            (layout.config.log_mib, layout.config.lagging_log_mib) = (1, 1);
        })
        .await;
        let (mut client, owner) = (cluster.connect(1).await, Member::new());
        let group = client.found(&owner).await;
        let (kept, run) = post(&owner, group);
        client.save(&[attach(run, TEXT, false)]).await;
        let mut posts = Vec::new();
        for text in [RETRACTED, HIDDEN, OUTDATED, b"a first version"] {
            posts.push(client.post(&owner, group, text).await.0);
        }
        let run = owner.edit(group.id, revision(posts[3], REVISED)).1;
        client.save(&[attach(run, REVISED, false)]).await;
        let (with_file, _) = post_with_file(&cluster, &mut client, &owner, group).await;
        for text in [TEXT, RETRACTED, HIDDEN, OUTDATED, REVISED] {
            until_copies(&cluster, text, 3).await;
        }
        cluster.until_at_rest(1).await;
        let (post, on) = (posts[1], true);
        let withdrawals = [
            Action::Retract { post: posts[0] },
            Action::Hide { post, on },
            revision(posts[2], b"no node has this"),
        ];
        Self {
            cluster,
            owner,
            group,
            kept,
            with_file,
            withdrawals,
        }
    }

    /// Saves the withdrawals, and gives the last one's number.
    async fn withdraw(&self, node: usize) -> u64 {
        let (edits, mut run) = (self.owner).run(Some(self.group.id), self.withdrawals.clone());
        let conditions = run.conditions.get_or_insert_default();
        conditions.textless = Vec::from_iter(0..edits.len() as u8);
        conditions.sign(&self.owner.device, edits.iter());
        self.cluster.connect(node).await.save(&[run]).await[2]
    }

    /// Stops node 1 with the only cache, since the others keep none from now on.
    async fn leave_one_cache(&mut self) {
        (1..=3).for_each(|node| self.cluster.stop(node));
        self.cluster.cache(1, 0, STRAY);
        for node in [2, 3] {
            let config = self.cluster.configs.get_mut(&node).unwrap();
            (config.body_cache_mib, config.attachment_cache_mib) = (Some(0), Some(0));
            fs::remove_dir_all(config.data.join("bodies")).unwrap();
            self.cluster.start_node(node);
        }
    }

    /// Writes until nodes 2 and 3 have compacted all that their logs hold now.
    async fn outrun(&self) {
        self.cluster.outrun(&[2, 3], &self.owner, self.group).await;
    }

    async fn until_erased(&self, texts: &[&[u8]]) {
        let is_gone = |text: &&[u8]| self.cluster.copies_on(1, text) == 0;
        eventually("they are erased", async || {
            texts.iter().all(is_gone).then_some(())
        })
        .await;
    }

    /// Checks that node 1 comes to hold just what stands, and serves that.
    async fn assert_sifted(&self, seq: u64) {
        (self.until_erased(&[RETRACTED, OUTDATED, STRAY])).await;
        assert_ne!(self.cluster.copies_on(1, HIDDEN), 0);
        let copies = [TEXT, REVISED, FILE].map(|it| self.cluster.copies_on(1, it));
        assert_eq!(copies, [1; 3]);
        let is_served = async || body(&self.cluster, 1, self.group, seq, self.kept).await;
        eventually("it is served", is_served).await;
    }
}

#[tokio::test]
async fn a_snapshot_takes_from_the_only_cache_just_what_it_has_withdrawn() {
    let mut scene = Scene::new().await;
    scene.leave_one_cache().await;
    let seq = scene.withdraw(2).await;
    scene.outrun().await;
    scene.cluster.start_node(1);
    scene.assert_sifted(seq).await;
}

#[tokio::test]
async fn a_replica_that_has_lost_its_log_keeps_the_only_cache() {
    let mut scene = Scene::new().await;
    let seq = scene.withdraw(1).await;
    scene.cluster.until_checkpoint(1, scene.group, seq).await;
    scene.leave_one_cache().await;
    fs::remove_dir_all(scene.cluster.configs[&1].data.join("wal")).unwrap();
    scene.cluster.start_node(1);
    scene.assert_sifted(seq).await;
}

#[tokio::test]
async fn a_replica_that_has_lost_its_log_and_state_keeps_the_only_cache() {
    let mut scene = Scene::new().await;
    scene.leave_one_cache().await;
    let seq = scene.withdraw(2).await;
    for lost in ["wal", "state"] {
        fs::remove_dir_all(scene.cluster.configs[&1].data.join(lost)).unwrap();
    }
    scene.cluster.start_node(1);
    scene.assert_sifted(seq).await;
}

/// Texts and files are written by two loops, so a crash can leave either without the other.
#[tokio::test]
async fn a_replica_that_has_lost_a_text_keeps_the_only_copy_of_its_file() {
    let mut scene = Scene::new().await;
    scene.leave_one_cache().await;
    let texts = scene.cluster.shelf(1, 0);
    texts.erase(&scene.with_file);
    assert!(texts.settle().unwrap());
    let seq = scene.withdraw(2).await;
    fs::remove_file(scene.cluster.configs[&1].data.join("bodies/marks-0")).ok();
    scene.cluster.start_node(1);
    scene.assert_sifted(seq).await;
}

/// Node 3 loses these folders while its shard moves to another node.
async fn erases_the_cache_of_a_shard_that_has_left(lost: &[&str]) {
    let Scene {
        mut cluster,
        owner,
        group,
        ..
    } = Scene::new().await;
    let (_, seq) = cluster.connect(1).await.post(&owner, group, STRAY).await;
    cluster.until_checkpoint(3, group, seq).await;
    assert_eq!(cluster.join(&cluster.token()).await, Ok(4));
    cluster.stop(3);
    cluster.start_node(4);
    cluster.drain(3);
    cluster.until_drained(3).await;
    let data = cluster.configs[&3].data.clone();
    for folder in lost {
        fs::remove_dir_all(data.join(folder)).unwrap();
    }
    let copies = |cluster: &Cluster, node| [TEXT, FILE].map(|it| cluster.copies_on(node, it));
    assert_eq!(copies(&cluster, 3), [1, 1]);
    cluster.start_node(3);
    let is_erased = async || (copies(&cluster, 3) == [0, 0]).then_some(());
    eventually("its cache is erased", is_erased).await;
    assert!(!data.join("bodies/marks-0").exists());
    assert_eq!(copies(&cluster, 4), [1, 1]);
}

#[tokio::test]
async fn a_node_with_no_log_or_state_erases_the_cache_of_a_shard_that_has_left() {
    erases_the_cache_of_a_shard_that_has_left(&["wal", "state"]).await;
}

#[tokio::test]
async fn a_node_with_no_log_erases_the_cache_of_a_shard_that_has_left() {
    erases_the_cache_of_a_shard_that_has_left(&["wal"]).await;
}

#[tokio::test]
async fn a_node_with_no_state_erases_the_cache_of_a_shard_that_has_left() {
    erases_the_cache_of_a_shard_that_has_left(&["state"]).await;
}

#[tokio::test]
async fn a_folder_of_format_4_has_no_cache_to_sift_and_is_served_as_it_is() {
    let Scene {
        mut cluster,
        group,
        kept,
        ..
    } = Scene::new().await;
    (1..=3).for_each(|node| cluster.stop(node));
    for node in 1..=3 {
        let [old, new] = ["format-4", "format-9"].map(|it| cluster.configs[&node].data.join(it));
        fs::rename(&new, &old).unwrap();
        cluster.start_node(node);
        assert!(new.exists() && !old.exists());
    }
    let is_served = async || body(&cluster, 1, group, 1, kept).await;
    eventually("it is served", is_served).await;
}

#[tokio::test]
async fn sifting_goes_on_after_a_restart_and_erases_without_a_majority() {
    let mut scene = Scene::new().await;
    let [bodies, cached] =
        ["bodies", "../cached"].map(|it| scene.cluster.configs[&1].data.join(it));
    copy_folder(&bodies, &cached);
    let seq = scene.withdraw(1).await;
    scene.cluster.until_checkpoint(1, scene.group, seq).await;
    (1..=3).for_each(|node| scene.cluster.stop(node));
    // As if it had stopped just after that state came as a snapshot.
    fs::remove_dir_all(&bodies).unwrap();
    fs::rename(cached, &bodies).unwrap();
    fs::remove_file(bodies.join("marks-0")).ok();
    scene.cluster.cache(1, 0, STRAY);
    scene.cluster.start_node(1);
    scene.until_erased(&[RETRACTED, OUTDATED]).await;
    assert_eq!(scene.cluster.copies_on(1, STRAY), 1);
    scene.cluster.start_node(2);
    scene.assert_sifted(seq).await;
}
