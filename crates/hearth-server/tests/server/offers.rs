//! An owner's offer of a body is confirmed only once it is on the replicas' disks.

use std::fs;
use std::os::unix::fs::symlink;
use std::time::{Duration, Instant};

use hearth_core::wire::call::{BodyRef, GetParts};
use hearth_core::wire::{ClientMessage, Hold, ServerMessage};
use hearth_core::{Attachment, Blob, Cid, PostUri, Record, Salt};
use serde_json::Value;

use crate::bodies::{FILE, attach, body, offer, post, setting, supply};
use crate::support::{Cluster, Group, Member, eventually};

/// A replica counts as away no sooner than this for being slow or silent.
const QUICK: Duration = Duration::from_secs(2);

/// Gives `bytes` to `node` whenever it asks their owner for anything, until `work` is done.
pub(crate) async fn while_supplying(
    cluster: &Cluster,
    node: usize,
    owner: &Member,
    bytes: &[u8],
    work: impl Future<Output = ()>,
) {
    let supplying = async {
        loop {
            let mut holder = cluster.connect(node).await;
            let hold = Hold {
                passes: vec![holder.pass(&owner.device)],
                ..Hold::default()
            };
            holder.send(ClientMessage::Hold(hold)).await;
            while let Some(message) = holder.receive().await {
                if let ServerMessage::Want(want) = message {
                    supply(&mut holder, want, bytes, false).await;
                }
            }
        }
    };
    tokio::select! {
        () = work => {}
        () = supplying => {}
    }
}

/// Every replica's term, if all answer and all nodes are linked.
async fn standing(cluster: &Cluster) -> Option<Vec<Value>> {
    let mut all = Vec::new();
    for node in 1..=3 {
        let status = cluster.admin(node, "/status").await;
        (status["linked"].as_array()?.len() == 2).then_some(())?;
        for shard in status["shards"].as_array()? {
            (shard["answers"] == true).then_some(())?;
            all.push(shard["replica"]["term"].clone());
        }
    }
    Some(all)
}

/// Repeats `offer`, which gives bytes that mark its body, until three have met no trouble. One copy
/// is rightly enough while the other replicas are away, as in an election or behind a slow disk.
async fn assert_stored_twice(
    cluster: &Cluster,
    mut offer: impl AsyncFnMut() -> (Vec<u8>, Duration),
) {
    for _ in 0..3 {
        eventually("an offer meets no trouble", async || {
            let before = standing(cluster).await?;
            let (mark, took) = offer().await;
            let holders = (1..=3)
                .filter(|it| cluster.copies_on(*it, &mark) > 0)
                .count();
            assert!(holders >= 1);
            (took < QUICK && standing(cluster).await? == before).then(|| assert!(holders >= 2))
        })
        .await;
    }
}

/// Saves a post that pins a file of one part, and gives the call that has that cached.
async fn pin(cluster: &Cluster, owner: &Member, group: Group, file: &[u8]) -> GetParts {
    let (attachment, _) = Attachment::cut("chart".into(), "text/plain".into(), file);
    let parts = attachment.parts.clone();
    let record = Blob::of(&Record {
        attachments: vec![attachment],
        ..Record::post(String::new(), Salt([1; 16]))
    });
    let (post, run) = owner.edit(group.id, group.post(&record));
    let mut writer = cluster.connect(1).await;
    let seq = writer.save(&[attach(run, &record, false)]).await[0];
    let (owner, cid) = (owner.device.author, Cid::of(&record));
    let uri = PostUri { owner, post };
    let post = BodyRef { uri, cid };
    for node in 1..=3 {
        body(cluster, node, group, seq, post).await;
    }
    GetParts {
        group: group.id,
        post,
        parts,
        warm: true,
        hidden: false,
    }
}

/// Offers a file until `is_done`, which is told whether a reply is stale and whether it confirms.
async fn upload(
    cluster: &Cluster,
    owner: &Member,
    (warm, file): (&GetParts, &[u8]),
    is_done: impl Fn(bool, bool) -> bool,
) {
    let (_, parts) = Attachment::cut("chart".into(), "text/plain".into(), file);
    let tries = eventually("the upload ends", async || {
        let mut caller = cluster.connect(1).await;
        let reply = caller.call(warm.clone(), Some(owner)).await.ok()?;
        is_done(reply.stale, !reply.stale && reply.parts.len() == 1).then_some(())
    });
    while_supplying(cluster, 1, owner, &parts[0], tries).await;
}

#[tokio::test]
async fn an_offer_is_in_the_files_of_two_replicas_by_the_time_that_it_is_confirmed() {
    let (cluster, _, owner, group) = setting().await;
    assert_stored_twice(&cluster, async || {
        let (reference, bare) = post(&owner, group);
        cluster.connect(1).await.save(&[bare]).await;
        let began = Instant::now();
        offer(&cluster, 1, &owner, group, reference).await;
        (reference.uri.post.0.to_vec(), began.elapsed())
    })
    .await;
}

#[tokio::test]
async fn so_is_a_part_of_a_file() {
    let (cluster, _, owner, group) = setting().await;
    assert_stored_twice(&cluster, async || {
        let file = rand::random::<[u8; 32]>();
        let (warm, began) = (pin(&cluster, &owner, group, &file).await, Instant::now());
        upload(&cluster, &owner, (&warm, &file), |_, confirms| confirms).await;
        (file.to_vec(), began.elapsed())
    })
    .await;
}

#[tokio::test]
async fn an_upload_is_not_confirmed_until_some_replica_can_write() {
    let (cluster, _, owner, group) = setting().await;
    let warm = pin(&cluster, &owner, group, FILE).await;
    let place = cluster.admin(1, &format!("/groups/{}", group.id)).await;
    let shelf = format!("bodies/parts/{}", place["shard"].as_str().unwrap());
    let shelves = [1, 2, 3].map(|node| cluster.configs[&node].data.join(&shelf));
    // No file can be made under a name that leads nowhere. Each failure uses up a name.
    let names = |shelf| (0..2_000).map(move |it| std::path::Path::join(shelf, it.to_string()));
    for shelf in &shelves {
        fs::create_dir_all(shelf).unwrap();
        names(shelf).for_each(|name| symlink("missing/file", name).unwrap());
    }
    upload(&cluster, &owner, (&warm, FILE), |is_stale, confirms| {
        assert!(!confirms);
        is_stale && shelves.iter().all(|it| !it.join("0").is_symlink())
    })
    .await;

    for shelf in &shelves {
        (names(shelf).filter(|it| it.is_symlink())).for_each(|name| _ = fs::remove_file(name));
    }
    upload(&cluster, &owner, (&warm, FILE), |_, confirms| confirms).await;
    assert!((1..=3).any(|node| cluster.copies_on(node, FILE) > 0));
}
