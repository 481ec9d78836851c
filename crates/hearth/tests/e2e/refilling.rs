//! What becomes of posts' texts and files in a new epoch.

use std::fs;

use crate::harness::{Cli, Dev, Fields, NODES, eventually};

/// What `hearth cluster blank` says of one group.
fn blank(dev: &Dev, group: &str) -> Option<String> {
    let config = format!(
        "--config={}/restored/node-2/config.toml",
        dev.dir().display()
    );
    let ran = Cli::new(dev.dir()).run(&["cluster", "blank", &config]);
    assert!(ran.out.starts_with("The host has no text for"), "{ran:?}");
    let mut lines = ran.out.lines();
    lines.find_map(|line| Some(line.trim().strip_prefix(&group[..12])?.trim().into()))
}

#[test]
fn returning_servers_offer_their_live_texts_and_files_though_nobody_asks_for_them() {
    let mut dev = Dev::start();
    let (owner, author) = dev.members();
    let group = &owner.found_private_with(&[&author]);
    let file = format!("{}/file", dev.dir().display());
    fs::write(&file, "a cut list").unwrap();
    author.ok(&["post", group, "general", "with a file", "--attach", &file]);
    author.ok(&[
        "revise",
        &author.post(group, "first thought"),
        "second thought",
    ]);
    author.ok(&["retract", &author.post(group, "regretted")]);
    author.ok(&["post", group, "general", "not to be kept", "--no-cache"]);
    author.ok(&["leave", group]);
    dev.back_up_host();
    dev.kill("home-b");
    dev.lose_all_since_the_backup();
    assert_eq!(blank(&dev, group).as_deref(), Some("3 of 3"));

    // The list outlasts a restart, and no reader is left who could ask.
    dev.kill("home-a");
    dev.restart("home-b");
    dev.until_noticed("home-b");
    dev.kill("home-b");
    dev.restart("home-b");
    let holds = |node, text| !(dev.files_holding(&format!("restored/{node}"), text)).is_empty();
    for node in NODES {
        for text in ["with a file", "a cut list", "second thought"] {
            eventually(&format!("{node} has {text}"), || holds(node, text));
        }
        for text in ["first thought", "regretted", "not to be kept"] {
            assert!(!holds(node, text), "{node} has {text}");
        }
    }
    assert_eq!(blank(&dev, group).as_deref(), Some("1 of 3"));
}

#[test]
fn a_peer_that_missed_a_lost_retraction_gives_no_text_to_a_view_of_the_new_epoch() {
    let mut dev = Dev::start();
    let (reader, author) = dev.members();
    let keeper = dev.add_home("keeper");
    let group = &reader.found_with(&[&author, &keeper]);
    // A reader who saw the retraction would bar the text anyway, and might carry the retraction back.
    dev.kill("home-a");
    let post = author.post(group, "regretted");
    assert_eq!(keeper.texts(group), ["regretted"]);
    keeper.fresh(&["members", group]);
    dev.back_up_host();
    dev.go_offline("keeper");
    author.ok(&["retract", &post]);
    dev.kill("home-b");
    dev.lose_all_since_the_backup();
    dev.restart("home-a");

    eventually("the post is back", || {
        reader.texts(group) == ["(unavailable)"]
    });
    dev.go_offline("home-a");
    assert_eq!(reader.meet_once(&keeper)["bodies"], 0);
    assert_eq!(
        reader.ok(&["read", group]).column("posts", "status"),
        ["unavailable"]
    );
}
