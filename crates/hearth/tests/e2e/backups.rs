//! What is left of a host that has lost data: its backups, its members' proofs, and what its nodes set aside.

use std::fs;
use std::path::PathBuf;

use serde_json::Value;

use crate::disasters::{restore, start_restored};
use crate::following::{Backup, folder, until_caught_up};
use crate::harness::{Dev, NODES, eventually};

fn file(dev: &Dev) -> PathBuf {
    dev.dir().join("host.backup")
}

fn back_up(dev: &Dev) -> crate::harness::Ran {
    dev.operate("node-1", &["backup", file(dev).to_str().unwrap()])
}

fn start_nodes(dev: &mut Dev) {
    NODES.iter().for_each(|node| dev.restart(node));
    NODES.iter().for_each(|node| dev.until_ready(node));
}

fn take_images(dev: &mut Dev) {
    for node in NODES {
        dev.kill(node);
        dev.back_up(node);
    }
    start_nodes(dev);
}

/// Puts the images back, and calls them moved, so that no node can tell.
fn go_back(dev: &mut Dev) {
    for node in NODES {
        dev.kill(node);
        dev.restore(node);
    }
    NODES.iter().for_each(|node| dev.restart(node));
    dev.say_moved("node-1");
    NODES.iter().for_each(|node| dev.until_ready(node));
}

#[test]
fn a_verdict_proves_a_loss_though_its_view_was_not_saved() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    dev.kill("home-b");
    take_images(&mut dev);
    let db = || rusqlite::Connection::open(a.home.join("home.db")).unwrap();
    eventually("a verdict is stored with its attestation", || {
        a.post(group, "lost");
        dev.kill("home-a");
        let sql = "SELECT id IN (SELECT id FROM attested) FROM edits ORDER BY place DESC LIMIT 1";
        let is_attested: bool = db().query_row(sql, [], |row| row.get(0)).unwrap();
        if !is_attested {
            dev.restart("home-a");
        }
        is_attested
    });
    assert!(db().execute("DELETE FROM views", []).unwrap() > 0);
    go_back(&mut dev);
    dev.restart("home-a");
    eventually("the host halts", || {
        let status: Value = serde_json::from_str(&dev.look("node-1", "/status").unwrap()).unwrap();
        status["halted"].as_array().is_some_and(|it| !it.is_empty())
    });
}

/// Spoils the same block on every node, and takes a backup. Gives the one from before that.
fn lose_a_block(dev: &mut Dev) -> Vec<u8> {
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    for text in ["in the first checkpoint", "in the second"] {
        a.post(group, text);
        assert_eq!(back_up(dev).code, 0);
    }
    let sound = fs::read(file(dev)).unwrap();
    ["home-a", "home-b"].iter().for_each(|name| dev.kill(name));
    spoil_everywhere(dev, "blocks", 100);
    sound
}

/// Flips a bit in each such file of every node, and takes a backup.
fn spoil_everywhere(dev: &mut Dev, extension: &str, at: usize) {
    NODES.iter().for_each(|node| dev.kill(node));
    for node in NODES {
        let state = fs::read_dir(dev.process(node).dir.join("data/state")).unwrap();
        let paths = state.map(|it| it.unwrap().path());
        for path in paths.filter(|it| it.extension().is_some_and(|it| it == extension)) {
            let mut bytes = fs::read(&path).unwrap();
            bytes[at] ^= 1;
            fs::write(path, bytes).unwrap();
        }
    }
    start_nodes(dev);
    eventually("a backup carries the rest", || {
        back_up(dev).out.contains("no node can read")
    });
}

#[test]
fn a_block_that_no_node_has_stops_no_following_backup() {
    let mut dev = Dev::start();
    lose_a_block(&mut dev);
    let follower = Backup::of_nodes(&dev, "", &NODES);
    until_caught_up(&dev, "node-1");

    // It reads its files again, and goes on past the hole.
    drop(follower);
    let inside = |path| fs::read_dir(path).into_iter().flatten().flatten();
    for file in inside(folder(&dev)).flat_map(|shard| inside(shard.path())) {
        fs::write(file.path(), fs::read(file.path()).unwrap()).unwrap();
    }
    dev.add_home("later").found_with(&[]);
    let follower = Backup::of_nodes(&dev, "", &["node-2"]);
    until_caught_up(&dev, "node-1");
    drop(follower);

    NODES.iter().for_each(|node| dev.kill(node));
    let said = restore(&dev, &folder(&dev), &dev.dir().join("authority/host.key"));
    assert!(said.contains("cannot be read"), "{said}");
    NODES.iter().for_each(|node| start_restored(&mut dev, node));
    NODES.iter().for_each(|node| dev.until_ready(node));
}

#[test]
fn a_following_backup_is_set_aside_before_it_takes_a_layer_with_a_hole() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    a.post(group, "in the backup");
    let follower = Backup::of_nodes(&dev, "", &NODES);
    until_caught_up(&dev, "node-1");
    drop(follower);
    let aside = folder(&dev).join("before-damage");
    assert!(!aside.exists());
    let index = fs::read(folder(&dev).join("index")).unwrap();

    a.post(group, "in a layer that the backup lacks");
    assert_eq!(back_up(&dev).code, 0);
    ["home-a", "home-b"].iter().for_each(|name| dev.kill(name));
    spoil_everywhere(&mut dev, "layer", 10);
    let follower = Backup::of_nodes(&dev, "", &NODES);
    until_caught_up(&dev, "node-1");
    drop(follower);

    assert_eq!(fs::read(aside.join("index")).ok(), Some(index));
    NODES.iter().for_each(|node| dev.kill(node));
    let key = dev.dir().join("authority/host.key");
    assert_eq!(restore(&dev, &aside, &key), "");
}

#[test]
fn a_block_that_no_node_has_stops_no_backup_and_the_older_one_is_kept() {
    let mut dev = Dev::start();
    let sound = lose_a_block(&mut dev);
    assert!(fs::read(file(&dev).with_added_extension("older-1")).unwrap() == sound);
    let ran = back_up(&dev);
    assert!(ran.code == 0 && !ran.out.contains("is kept as"), "{ran:?}");

    NODES.iter().for_each(|node| dev.kill(node));
    let said = restore(&dev, &file(&dev), &dev.dir().join("authority/host.key"));
    assert!(said.contains("cannot be read"), "{said}");
    NODES.iter().for_each(|node| start_restored(&mut dev, node));
    NODES.iter().for_each(|node| dev.until_ready(node));
}

#[test]
fn a_backup_with_a_bad_block_is_kept_when_a_layer_of_that_shard_goes_bad_too() {
    let mut dev = Dev::start();
    lose_a_block(&mut dev);
    let with_sound_layers = fs::read(file(&dev)).unwrap();
    spoil_everywhere(&mut dev, "layer", 10);
    let kept = fs::read(file(&dev).with_added_extension("older-2"));
    assert!(kept.ok() == Some(with_sound_layers));
}

#[test]
fn what_a_node_has_set_aside_is_listed_and_is_freed_only_while_the_cluster_is_whole() {
    let mut dev = Dev::start();
    dev.members().0.found_with(&[]);
    assert_eq!(back_up(&dev).code, 0);
    let data = dev.process("node-2").dir.join("data");
    dev.kill("node-2");
    fs::write(data.join("wal/synced"), [7; 8192]).unwrap();
    fs::write(data.join("state/notes.damaged"), "the operator's own").unwrap();
    dev.restart("node-2");
    dev.until_ready("node-2");
    let list = |dev: &Dev, node| dev.operate(node, &["set-aside"]).out;
    let listed = list(&dev, "node-1");
    assert!(
        listed.contains("node 2  wal/damaged-synced  8192 bytes"),
        "{listed}"
    );

    ["node-1", "node-3"].iter().for_each(|node| dev.kill(node));
    eventually("it has no majority", || {
        dev.look("node-2", "/ready").is_none()
    });
    assert_ne!(dev.operate("node-2", &["set-aside", "--free"]).code, 0);
    assert_eq!(list(&dev, "node-2"), listed);

    ["node-1", "node-3"]
        .iter()
        .for_each(|node| dev.restart(node));
    eventually("they are freed", || {
        dev.operate("node-1", &["set-aside", "--free"]).code == 0
    });
    assert_eq!(list(&dev, "node-1"), "0 bytes are set aside.\n");
    assert!(data.join("state/notes.damaged").exists());
}

#[test]
fn a_backup_that_cannot_be_noted_has_failed() {
    let dev = Dev::start();
    let (file, orders) = (file(&dev), dev.dir().join("not-a-folder"));
    let note = dev.dir().join("authority/orders.backed-up");
    fs::write(&orders, "").unwrap();
    fs::create_dir(&note).unwrap();
    let args = [
        "backup",
        file.to_str().unwrap(),
        "--orders",
        orders.to_str().unwrap(),
    ];
    let ran = dev.operate("node-1", &args);
    assert!(
        ran.code != 0 && ran.err.contains("would not know of it"),
        "{ran:?}"
    );
    fs::remove_dir(&note).unwrap();
    dev.order("node-1", &args);
    assert!(note.is_file());
}
