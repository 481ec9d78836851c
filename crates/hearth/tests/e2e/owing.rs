//! A personal server owes each text until the host says that a majority has it on disk.

use std::fs;

use serde_json::Value;

use crate::harness::{Dev, Fields, NODES, eventually};

fn copies(dev: &Dev, text: &str) -> usize {
    let holds = |node: &&&str| !dev.files_holding(node, text).is_empty();
    NODES.iter().filter(holds).count()
}

#[test]
fn a_text_that_no_disk_took_fails_a_flush_and_is_paid_unasked_after_all_have_crashed() {
    let mut dev = Dev::start();
    let (author, _) = dev.members();
    let group = &author.found_with(&[]);
    let mut place = None;
    eventually("the group is known", || {
        place = dev.look(NODES[0], &format!("/groups/{group}"));
        place.is_some()
    });
    let place: Value = serde_json::from_str(&place.unwrap()).unwrap();
    let shard = place["shard"].as_str().unwrap();
    let shelves = NODES.map(|node| dev.dir().join(node).join("data/bodies").join(shard));
    // A file cannot be made where a folder is.
    for shelf in &shelves {
        (0..500).for_each(|file| fs::create_dir_all(shelf.join(file.to_string())).unwrap());
    }
    // Nor can a folder where a file is.
    let journals = shelves.each_ref().map(|it| it.with_file_name("journal"));
    NODES.iter().for_each(|node| dev.stop(node));
    for journal in &journals {
        fs::remove_dir_all(journal).ok();
        fs::write(journal, "").unwrap();
    }
    NODES.iter().for_each(|node| dev.restart(node));
    NODES.iter().for_each(|node| dev.until_ready(node));
    let post = author.queue(&["post", group, "general", "first thought"]);
    eventually("it says why", || author.edit(&post)["why"] == "text");
    let revision = author.queue(&["revise", &post.text("uri"), "second thought"]);
    assert_eq!(author.run(&["flush", "--wait=1"]).code, 4);
    assert_eq!(author.edit(&revision)["status"], "pending");

    dev.kill("home-a");
    NODES.iter().for_each(|node| dev.kill(node));
    shelves
        .iter()
        .for_each(|it| fs::remove_dir_all(it).unwrap());
    journals.iter().for_each(|it| fs::remove_file(it).unwrap());
    NODES.iter().for_each(|node| dev.restart(node));
    dev.restart("home-a");
    eventually("a majority has it", || copies(&dev, "second thought") >= 2);
    author.ok(&["flush"]);
    assert_eq!(author.edit(&revision)["status"], "saved");
    eventually("the first is gone", || copies(&dev, "first thought") == 0);
}

#[test]
fn a_flush_ends_with_the_texts_on_disk_and_waits_for_none_that_the_host_does_not_want() {
    let mut dev = Dev::start();
    let (author, _) = dev.members();
    let group = &author.found_with(&[]);
    let file = format!("{}/file", dev.dir().display());
    fs::write(&file, "a cut list").unwrap();
    // A retraction may overtake a post that is still pending.
    let regretted = author.post(group, "regretted");
    dev.go_offline("home-a");
    let post = |options: &[&str]| {
        let written = author.queue(&[&["post", group, "general"], options].concat());
        written["uri"].as_str().unwrap().to_owned()
    };
    post(&["not to be kept", "--no-cache"]);
    author.queue(&["retract", &regretted]);
    author.queue(&["hide", &post(&["off topic"]), "--group", group]);
    author.queue(&[
        "hide",
        &post(&["so is this", "--attach", &file]),
        "--group",
        group,
    ]);
    post(&["to be kept"]);
    dev.go_online("home-a");
    author.ok(&["flush"]);
    assert!(copies(&dev, "to be kept") >= 2);
    assert_eq!(copies(&dev, "not to be kept"), 0);
    dev.go_offline("home-a");
    let owing = author
        .api()
        .call(&hearth_home::api::PayTexts { wait_ms: 0 });
    assert_eq!(owing.unwrap().owed, 0);
}
