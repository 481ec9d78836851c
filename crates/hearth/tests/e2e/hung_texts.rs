//! A node whose disk of texts hangs still applies entries and gives them out, and so retractions.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use futures_util::{SinkExt, StreamExt};
use hearth_client::Network;
use hearth_core::Seq;
use hearth_core::wire::{ClientMessage, Follow, ServerMessage};
use rustix::fs::{Advice, fadvise};

use crate::attachments::until_cached;
use crate::harness::{Cli, Dev, Fields, PATIENCE, eventually};
use crate::removing::{join, start_fourth};

/// A cluster in which node 3's disks can be made to [`hang`].
fn fragile() -> Dev {
    let mut dev = Dev::start();
    dev.kill("node-3");
    dev.preload("node-3", include_str!("hung_disk.c"), "-DMARK=\"hung\"");
    dev.restart("node-3");
    dev.until_ready("node-3");
    dev
}

/// Has the files hang that are two levels below a `folder` of node 3's.
fn hang(dev: &Dev, folder: &str) -> PathBuf {
    let mark = dev.process("node-3").dir.join(folder).join("hung");
    fs::write(&mark, "").unwrap();
    mark
}

fn post_file(dev: &Dev, member: &Cli, group: &str, notes: &str) -> String {
    let file = dev.dir().join("notes.txt");
    fs::write(&file, notes).unwrap();
    let file = file.to_str().unwrap();
    (member.ok(&["post", group, "general", "a file", "--attach", file])).text("uri")
}

/// Follows a group from its start, and gives the first text that comes with the entries up to `last`, if any does.
fn text_fed(server: &str, group: &str, last: Seq) -> Option<Vec<u8>> {
    let follow = ClientMessage::Follow(Follow {
        group: group.parse().unwrap(),
        after: 0,
        channels: None,
        bodies: true,
        compact: false,
        rows: None,
        pass: None,
    });
    let listen = async {
        let (address, mut text) = (format!("ws://{server}").parse().unwrap(), None);
        let mut socket = Network::new(Vec::new()).open(&address).await.unwrap();
        let follow = tokio_websockets::Message::binary(follow.encode());
        socket.send(follow).await.unwrap();
        loop {
            let message = socket.next().await.unwrap().unwrap();
            match ServerMessage::decode(message.as_payload()).unwrap() {
                Some(ServerMessage::Frame(frame)) => {
                    let header = frame.header.unverified().unwrap();
                    let mut entries = frame.entries(&header, None).unwrap().into_iter();
                    text = text.or(entries.find_map(|it| it.body.map(<[u8]>::to_vec)));
                    if header.last >= last {
                        return text;
                    }
                }
                Some(ServerMessage::Ended(_)) => return None,
                _ => {}
            }
        }
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let fed = runtime.block_on(async { tokio::time::timeout(PATIENCE, listen).await });
    fed.expect("the feed has stopped")
}

/// Has the system forget what a file holds, so that a read must go to the disk.
fn uncache(path: &Path) {
    let file = File::open(path).unwrap();
    file.sync_all().unwrap();
    fadvise(&file, 0, None, Advice::DontNeed).unwrap();
}

/// Waits until node 3 has a text on its shelf and no longer in its journal, and gives the files.
fn until_shelved(dev: &Dev, text: &str) -> Vec<PathBuf> {
    let files = || dev.files_holding("node-3/data/bodies", text);
    let is_shelved = |file: &Path| !file.to_string_lossy().contains("journal");
    eventually("it is on the shelf alone", || {
        !files().is_empty() && files().iter().all(|it| is_shelved(it))
    });
    files()
}

#[test]
fn a_reader_who_is_behind_gets_a_retraction_from_a_node_whose_texts_hang() {
    let mut dev = fragile();
    let (a, b) = dev.members();
    let (group, node) = (&a.found_with(&[&b]), dev.process("node-3").clone());
    let regret = &a.post(group, "a regret");
    assert_eq!(b.texts(group), ["a regret"]);
    dev.kill("home-b");
    a.post(group, "a text that stays");
    let files = until_shelved(&dev, "a text that stays");
    files.iter().for_each(|it| uncache(it));
    let mark = hang(&dev, "data/bodies");
    a.ok(&["retract", regret]);
    let last = a.fresh(&["read", group])["seq"].as_u64().unwrap();

    files.iter().for_each(|it| uncache(it));
    text_fed(&node.address, group, last);
    dev.run_against("home-b", node.address.parse().unwrap());
    eventually("the personal server has the retraction", || {
        let posts = b.run(&["read", group]);
        posts.out.contains("retracted") && !posts.out.contains("a regret")
    });

    fs::remove_file(mark).unwrap();
    eventually("texts come again", || {
        text_fed(&node.address, group, last).is_some()
    });
}

#[test]
fn a_node_whose_attachments_hang_has_others_answer_its_readers() {
    let mut dev = fragile();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    dev.reroute("home-b", dev.process("node-3").address.parse().unwrap());
    let mark = hang(&dev, "data/bodies/parts");
    post_file(&dev, &a, group, "it is never written");
    // It can be unready for a moment for other reasons, so that is no sign of the disk.
    eventually("it counts the disk as hung", || {
        (dev.look("node-3", "/metrics")).is_some_and(|it| it.contains("unerased_files 1\n"))
    });
    assert_eq!(dev.look("node-3", "/serving"), None);
    assert_eq!(dev.look("node-3", "/ready"), None);
    a.post(group, "a later text");
    eventually("a fresh view has the text", || {
        b.fresh(&["read", group])
            .to_string()
            .contains("a later text")
    });
    fs::remove_file(mark).unwrap();
    dev.until_ready("node-3");
}

#[test]
fn a_shard_that_leaves_a_node_whose_attachments_hang_stops_no_other() {
    let mut dev = fragile();
    let (a, _) = dev.members();
    let place = |dev: &Dev, group: &str| -> serde_json::Value {
        serde_json::from_str(&dev.look("node-1", &format!("/groups/{group}")).unwrap()).unwrap()
    };
    let status = |dev: &Dev| -> serde_json::Value {
        serde_json::from_str(&dev.look("node-3", "/status").unwrap()).unwrap()
    };
    let (shards, mut groups) = (
        status(&dev)["shards"].as_array().unwrap().len() - 1,
        BTreeMap::new(),
    );
    while groups.len() < shards {
        let group = a.found_with(&[]);
        groups.insert(place(&dev, &group)["shard"].to_string(), group);
    }
    let regret = |group: &String| {
        let notes = format!("a regret in {group}");
        let post = post_file(&dev, &a, group, &notes);
        until_cached(&dev, &notes);
        post
    };
    let regrets = Vec::from_iter(groups.values().map(regret));
    let mark = hang(&dev, "data/bodies/parts");
    for (group, regret) in groups.values().zip(&regrets) {
        a.ok(&["retract", regret]);
        post_file(&dev, &a, group, "it is never written");
    }
    let credentials = join(&mut dev);
    start_fourth(&mut dev, &credentials);
    eventually("a shard has left the node", || {
        let shards = status(&dev)["shards"].take();
        (shards.as_array().unwrap().iter()).any(|it| it["replica"].is_null())
    });
    dev.kill("node-2");
    for group in groups.values() {
        a.post(group, "with one node down");
    }
    fs::remove_file(mark).unwrap();
    dev.until_erased("node-3", "a regret in");
}

#[test]
fn a_node_whose_log_hangs_erases_the_texts_that_it_has_and_takes_no_more() {
    let mut dev = fragile();
    let (a, _) = dev.members();
    dev.reroute("home-a", dev.process("node-1").address.parse().unwrap());
    let group = &a.found_with(&[]);
    hang(&dev, "data");
    let has = |text: &str| !dev.files_holding("node-3/data/bodies", text).is_empty();
    let regret = a.post(group, "a regret");
    a.ok(&["retract", &regret]);
    let mut texts = (0..).map(|it| format!("text number {it}."));
    eventually("it takes none of ten texts", || {
        let ten = Vec::from_iter(texts.by_ref().take(10));
        ten.iter().for_each(|it| drop(a.post(group, it)));
        !ten.iter().any(|it| has(it))
    });
    dev.until_erased("node-3/data/bodies", "a regret");
}

#[test]
fn a_node_whose_log_and_texts_hang_still_erases_attachments_after_a_revision() {
    let mut dev = fragile();
    // The log gets a disk of its own, since the erasing reads the state.
    let data = dev.process("node-3").dir.join("data");
    dev.kill("node-3");
    fs::create_dir(data.join("apart")).unwrap();
    fs::rename(data.join("wal"), data.join("apart/wal")).unwrap();
    std::os::unix::fs::symlink("apart/wal", data.join("wal")).unwrap();
    dev.restart("node-3");
    dev.until_ready("node-3");
    let (a, _) = dev.members();
    dev.reroute("home-a", dev.process("node-1").address.parse().unwrap());
    let group = &a.found_with(&[]);
    let (typo, regret) = (
        a.post(group, "a tpyo"),
        post_file(&dev, &a, group, "a regret"),
    );
    until_cached(&dev, "a regret");
    until_shelved(&dev, "a tpyo")
        .iter()
        .for_each(|it| uncache(it));
    hang(&dev, "data/apart");
    hang(&dev, "data/bodies");
    a.ok(&["revise", &typo, "a typo"]);
    a.ok(&["retract", &regret]);
    dev.until_erased("node-3/data/bodies/parts", "a regret");
}

#[test]
fn a_node_whose_texts_hang_lends_those_that_the_system_has_in_memory() {
    let mut dev = fragile();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    dev.kill("node-2");
    a.post(group, "a text that node 2 misses");
    // Its owner could supply it too.
    dev.kill("home-a");
    until_shelved(&dev, "a text that node 2 misses");
    hang(&dev, "data/bodies");
    dev.kill("node-1");
    dev.restart("node-2");
    eventually("it has borrowed the text", || {
        !(dev.files_holding("node-2/data/bodies", "a text that node 2 misses")).is_empty()
    });
}
