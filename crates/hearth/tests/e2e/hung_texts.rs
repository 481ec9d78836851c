//! A node whose disk of texts hangs still gives out entries, and so retractions.

use std::fs::{self, File};
use std::path::Path;

use futures_util::{SinkExt, StreamExt};
use hearth_client::Network;
use hearth_core::Seq;
use hearth_core::wire::{ClientMessage, Follow, ServerMessage};
use rustix::fs::{Advice, fadvise};

use crate::harness::{Dev, PATIENCE, eventually};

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

#[test]
fn a_reader_who_is_behind_gets_a_retraction_from_a_node_whose_texts_hang() {
    let mut dev = Dev::start();
    dev.kill("node-3");
    dev.preload("node-3", include_str!("hung_disk.c"), "-DMARK=\"hung\"");
    dev.restart("node-3");
    let (a, b) = dev.members();
    let (group, node) = (&a.found_with(&[&b]), dev.process("node-3").clone());
    let regret = &a.post(group, "a regret");
    assert_eq!(b.texts(group), ["a regret"]);
    dev.kill("home-b");
    a.post(group, "a text that stays");
    let files = || dev.files_holding("node-3/data/bodies", "a text that stays");
    let is_shelved = |file: &Path| !file.to_string_lossy().contains("journal");
    eventually("it is on the shelf alone", || {
        !files().is_empty() && files().iter().all(|it| is_shelved(it))
    });
    let (files, mark) = (files(), node.dir.join("data/bodies/hung"));
    files.iter().for_each(|it| uncache(it));
    fs::write(&mark, "").unwrap();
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
