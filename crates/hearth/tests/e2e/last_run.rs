//! The file by which a node tells that its data folder has gone back in time.

use std::fs;
use std::path::Path;
use std::process::Command;

use crate::harness::{Dev, NODES, eventually};

fn until_logged(dev: &Dev, node: &str, words: &str) {
    let log = dev.dir().join(format!("logs/{node}.log"));
    eventually(words, || fs::read_to_string(&log).unwrap().contains(words));
}

#[test]
fn a_node_that_cannot_write_its_last_run_stops() {
    let mut dev = Dev::start();
    dev.kill("node-3");
    let file = dev.process("node-3").dir.join("credentials/last-run");
    fs::remove_file(&file).unwrap();
    fs::create_dir(&file).unwrap();
    dev.restart("node-3");
    dev.members().0.found_with(&[]);
    until_logged(&dev, "node-3", "cannot write last-run");
    eventually("it stops", || dev.look("node-3", "/health").is_none());
}

#[test]
fn a_rollback_of_the_volume_with_the_data_and_the_credentials_is_seen_with_no_peer() {
    let Ok(other_volume) = tempfile::tempdir_in("/dev/shm") else {
        return crate::harness::skip("this system has no second volume");
    };
    let mut dev = Dev::start();
    let mut command = vec!["env".to_owned()];
    // The node's folder must not seem to be a temporary one.
    command.extend(
        ["XDG_STATE_HOME", "TMPDIR"].map(|it| format!("{it}={}", other_volume.path().display())),
    );
    command.extend(dev.process("node-3").command.clone());
    dev.kill("node-3");
    dev.back_up("node-3");
    dev.run("node-3", command.clone());
    dev.until_ready("node-3");
    // No edit is saved without it now.
    dev.kill("node-2");
    dev.members().0.found_with(&[]);
    ["node-1", "node-3"].iter().for_each(|node| dev.kill(node));
    put_back_in_place(&dev.dir().join("node-3.backup"), &dev.dir().join("node-3"));
    dev.empty_memory("node-3");
    dev.run("node-3", command);
    until_logged(&dev, "node-3", "older than this node's last run");
}

pub(crate) fn until_it_waits_for(dev: &Dev, node: &str, absent: u16) {
    let words = format!("until these nodes are back: {absent}.");
    until_logged(dev, node, &words);
    eventually(&words, || {
        dev.operate(node, &["status"]).out.contains(&words)
    });
    let status = dev.look(node, "/status").unwrap();
    assert!(
        status.contains(&format!(r#""awaits":[{absent}]"#)),
        "{status}"
    );
}

#[test]
fn a_machine_that_went_back_whole_gives_no_number_twice() {
    for has_rebooted in [false, true] {
        let mut dev = Dev::start();
        let (ann, bob) = dev.members();
        let group = &ann.found_with(&[&bob]);
        dev.go_offline("home-b");
        ["node-2", "node-3"].iter().for_each(|node| dev.kill(node));
        dev.back_up("node-2");
        dev.restart("node-2");
        let saved = ann.ok(&["post", group, "general", "saved"]);
        ["home-a", "node-1", "node-2"]
            .iter()
            .for_each(|name| dev.kill(name));
        let (image, folder) = (dev.dir().join("node-2.backup"), dev.dir().join("node-2"));
        fs::remove_dir_all(folder.join("data/state")).unwrap();
        put_back_in_place(&image, &folder);
        if has_rebooted {
            dev.empty_memory("node-2");
        }
        ["node-2", "node-3"]
            .iter()
            .for_each(|node| dev.restart(node));
        let later = bob.queue(&["post", group, "general", "later"]);
        dev.go_online("home-b");
        match has_rebooted {
            true => until_it_waits_for(&dev, "node-2", 1),
            false => until_logged(&dev, "node-2", "older than this node's last run"),
        }
        dev.restart("node-1");
        let [first, second] = [saved, bob.verdict(&later)].map(|it| it["seq"].as_u64().unwrap());
        assert!(first < second);
        assert_eq!(bob.texts(group).len(), 2);
    }
}

#[test]
fn after_a_power_cut_all_nodes_go_on_by_themselves_and_a_majority_on_the_operators_word() {
    let mut dev = Dev::start();
    let (member, _) = dev.members();
    let group = &member.found_with(&[]);
    let cut_power = |dev: &mut Dev, returning: usize| {
        NODES.iter().for_each(|node| dev.kill(node));
        NODES.iter().for_each(|node| dev.empty_memory(node));
        NODES[..returning].iter().for_each(|node| dev.restart(node));
    };
    cut_power(&mut dev, 3);
    member.post(group, "one");
    NODES.iter().for_each(|node| dev.until_ready(node));

    cut_power(&mut dev, 2);
    NODES[..2]
        .iter()
        .for_each(|node| until_it_waits_for(&dev, node, 3));
    let asked = dev.operate("node-1", &["go-on"]);
    assert!(
        asked.code != 0 && asked.err.contains("numbers are given again"),
        "{asked:?}"
    );
    until_it_waits_for(&dev, "node-2", 3);
    dev.order("node-1", &["go-on", "--accept-loss"]);
    member.post(group, "two");
    dev.restart("node-3");
    NODES.iter().for_each(|node| dev.until_ready(node));
    assert_eq!(member.texts(group), ["one", "two"]);
}

#[test]
fn a_restart_is_no_reboot_though_the_note_in_memory_was_deleted_under_the_node() {
    let mut dev = Dev::start();
    let (member, _) = dev.members();
    let group = &member.found_with(&[]);
    dev.kill("node-3");
    member.post(group, "one");
    dev.empty_memory("node-2");
    dev.stop("node-2");
    dev.restart("node-2");
    member.post(group, "two");
    dev.empty_memory("node-1");
    until_logged(&dev, "node-1", "has been written again");
    dev.kill("node-1");
    dev.restart("node-1");
    member.post(group, "three");
}

/// Waits until `hearth cluster status` at node `asked` gives each node this state, and a cause with these words.
fn until_status_says(dev: &Dev, asked: &str, states: [&str; 3], cause: &str) {
    eventually(cause, || {
        let said = dev.operate(asked, &["status"]).out;
        let mut rows = said.lines().skip(1).zip(states);
        said.contains(cause) && rows.all(|(row, state)| row[1..].trim_start().starts_with(state))
    });
}

#[test]
fn the_status_names_two_nodes_on_empty_folders() {
    let mut dev = Dev::start();
    dev.members().0.found_with(&[]);
    NODES.iter().for_each(|node| dev.until_ready(node));
    NODES[1..].iter().for_each(|node| dev.kill(node));
    for node in &NODES[1..] {
        fs::remove_dir_all(dev.process(node).dir.join("data")).unwrap();
        dev.restart(node);
    }
    let states = ["up", "empty folder", "empty folder"];
    until_status_says(&dev, "node-1", states, "since it has no copy of them");
    assert!((dev.operate("node-2", &["status"]).err).contains("data folder is empty"));
}

#[test]
fn the_status_names_a_node_on_an_old_image_while_another_is_away() {
    let mut dev = Dev::start();
    let (member, _) = dev.members();
    let group = &member.found_with(&[]);
    NODES.iter().for_each(|node| dev.until_ready(node));
    dev.kill("node-2");
    dev.back_up("node-2");
    dev.restart("node-2");
    dev.until_ready("node-2");
    dev.kill("node-3");
    member.post(group, "one");
    dev.kill("node-2");
    let (image, folder) = (dev.dir().join("node-2.backup"), dev.dir().join("node-2"));
    fs::remove_dir_all(folder.join("data/state")).unwrap();
    put_back_in_place(&image, &folder);
    dev.restart("node-2");
    for asked in ["node-1", "node-2"] {
        until_status_says(&dev, asked, ["up", "lost data", "away"], "is an old image");
    }
    dev.restart("node-3");
    until_status_says(&dev, "node-1", ["up"; 3], "All shards are in place");
}

fn put_back_in_place(image: &Path, folder: &Path) {
    let copied = Command::new("cp")
        .arg("-R")
        .arg(image.join("."))
        .arg(folder)
        .status();
    assert!(copied.unwrap().success());
}

#[test]
fn no_second_one_is_left_in_the_folders_of_another_user() {
    let home = tempfile::tempdir_in("/dev/shm").ok();
    let give_away =
        |it: &tempfile::TempDir| std::os::unix::fs::chown(it, Some(65_534), None).is_ok();
    let Some(home) = home.filter(give_away) else {
        return crate::harness::skip("this user may not give a folder on another volume away");
    };
    let mut dev = Dev::start();
    let mut command = vec!["env".to_owned()];
    command
        .extend(["XDG_STATE_HOME", "TMPDIR"].map(|it| format!("{it}={}", home.path().display())));
    command.extend(dev.process("node-3").command.clone());
    dev.kill("node-3");
    dev.run("node-3", command);
    dev.until_ready("node-3");
    assert_eq!(fs::read_dir(&home).unwrap().count(), 0);
}

#[test]
fn a_node_that_was_shut_down_cleanly_beside_a_dead_one_comes_back_by_itself_and_its_image_does_not()
{
    let mut dev = Dev::start();
    let (member, _) = dev.members();
    let group = &member.found_with(&[]);
    NODES.iter().for_each(|node| dev.until_ready(node));
    dev.kill("node-3");
    member.post(group, "one");
    for (node, text) in [("node-1", "two"), ("node-2", "three")] {
        dev.stop(node);
        dev.back_up(node);
        dev.empty_memory(node);
        dev.restart(node);
        member.post(group, text);
    }
    assert_eq!(member.texts(group), ["one", "two", "three"]);

    ["node-1", "node-2"].iter().for_each(|node| dev.kill(node));
    let (image, folder) = (dev.dir().join("node-2.backup"), dev.dir().join("node-2"));
    fs::remove_dir_all(folder.join("data/state")).unwrap();
    put_back_in_place(&image, &folder);
    dev.empty_memory("node-2");
    ["node-2", "node-3"].iter().for_each(|it| dev.restart(it));
    until_it_waits_for(&dev, "node-2", 1);
    dev.restart("node-1");
    member.post(group, "four");
    assert_eq!(member.texts(group), ["one", "two", "three", "four"]);
}

#[test]
fn a_node_whose_ticket_nobody_answers_waits_until_the_operator_goes_on() {
    for has_rebooted in [false, true] {
        let mut dev = Dev::start();
        let (member, _) = dev.members();
        let group = &member.found_with(&[]);
        NODES.iter().for_each(|node| dev.until_ready(node));
        dev.kill("node-3");
        member.post(group, "one");
        dev.stop("node-2");
        dev.kill("node-1");
        if has_rebooted {
            dev.empty_memory("node-2");
        }
        ["node-2", "node-3"].iter().for_each(|it| dev.restart(it));
        until_it_waits_for(&dev, "node-2", 1);
        dev.order("node-2", &["go-on", "--accept-loss"]);
        member.post(group, "two");
    }
}
