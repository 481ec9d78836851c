//! Nodes and personal servers that die and come back.

#[cfg(target_os = "linux")]
mod names;

use std::fs;
use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering};

use rustix::process::Signal;
use serde_json::Value;

use crate::commands::main_job;
use crate::harness::{Dev, Fields, NODES, PENDING, agent, counted_link, eventually};

#[test]
fn every_command_works_with_any_one_node_killed() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    for node in NODES {
        dev.kill(node);
        b.post(group, node);
        main_job(&a, &b);
        dev.restart(node);
    }
    assert_eq!(a.texts(group), NODES);
}

#[test]
fn without_a_majority_a_post_waits_and_is_then_saved_once_unprompted() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    a.post(group, "before");
    assert_eq!(b.texts(group), ["before"]);
    dev.kill("node-1");
    dev.kill("node-2");

    let ran = a.run(&["post", group, "general", "during", "--json", "--wait", "2"]);
    assert_eq!(
        (ran.code, &*ran.json().text("status")),
        (PENDING, "pending")
    );
    let (own, theirs) = (
        a.ok(&["read", group, "general"]),
        b.ok(&["read", group, "general"]),
    );
    for read in [&own, &theirs] {
        assert_eq!(read["stale"], true);
        assert_eq!(read.column("posts", "text"), ["before"]);
    }
    assert_eq!(own.column("pending", "text"), ["during"]);
    assert!(theirs.column("pending", "text").is_empty());
    assert!(b.run(&["read", group]).out.contains("STALE"));
    assert_eq!(a.edit(&ran.json())["status"], "pending");

    dev.restart("node-1");
    eventually("the other member sees it", || b.texts(group).len() > 1);
    assert_eq!(a.verdict(&ran.json())["seq"], 5);
    assert_eq!(b.texts(group), ["before", "during"]);
}

#[test]
fn without_a_majority_a_newcomer_still_reads_a_stale_prefix() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[]);
    let texts = a.queue_posts(group, 200);
    a.ok(&["flush"]);
    for node in NODES {
        dev.reroute("home-a", dev.process(node).address.parse().unwrap());
        a.texts(group);
    }
    dev.kill("node-1");
    dev.kill("node-2");
    eventually("the last node serves what it has", || {
        let read = b.run(&["read", group, "--limit", "200", "--json"]).json();
        assert_ne!(read["stale"], false);
        read["error"].is_null() && read.column("posts", "text") == texts
    });
}

#[test]
fn a_frozen_cluster_makes_views_stale() {
    let dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    b.texts(group);
    NODES.iter().for_each(|node| dev.signal(node, Signal::STOP));
    assert_eq!(b.ok(&["read", group])["stale"], true);
    eventually("the list says so too", || {
        b.ok(&["group", "list"]).column("groups", "stale") == [true; 2]
    });

    NODES.iter().for_each(|node| dev.signal(node, Signal::CONT));
    a.post(group, "thawed");
    assert_eq!(b.texts(group), ["thawed"]);
}

#[test]
fn kill_9_of_everything_loses_and_repeats_nothing() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    a.ok(&["retract", &a.post(group, "taken back")]);
    let mut expected = vec!["(retracted)".to_owned()];
    for _ in 0..2 {
        expected.extend(a.queue_posts(group, 100));
        dev.kill_everything();
        dev.start_again();
        a.ok(&["flush"]);
        eventually("every body is back", || {
            !b.texts(group).contains(&"(unavailable)".into())
        });
        assert_eq!(b.texts(group), expected);
    }
    let numbers = b
        .fresh(&["read", group, "--limit", "200"])
        .column("posts", "seq");
    // Each start of `dev` also has this member make an invite, in another group.
    let outbox = a.ok(&["outbox"]);
    let edits = outbox["edits"].as_array().unwrap().iter();
    let posts = edits.filter(|it| it["group"] == **group && it["action"] == "post");
    let saved = Vec::from_iter(posts.skip(1).map(|it| it["seq"].clone()));
    assert_eq!(saved, numbers);
}

#[test]
fn after_a_backup_is_restored_members_send_their_saved_edits_again() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let (kept, regretted) = (
        a.ok(&["post", group, "general", "kept"]),
        b.post(group, "regretted"),
    );
    let folders = NODES.map(|node| dev.process(node).dir.clone());
    NODES.iter().for_each(|node| dev.kill(node));
    for folder in &folders {
        let copy = Command::new("cp")
            .args(["-R", "data", "backup"])
            .current_dir(folder)
            .status();
        assert!(copy.unwrap().success());
    }
    NODES.iter().for_each(|node| dev.restart(node));

    b.ok(&["retract", &regretted]);
    b.post(group, "after the backup");
    let young = &a
        .ok(&["group", "create", "Back room", "--open"])
        .text("group");
    b.ok(&["join", young]);
    b.post(young, "in a group that the backup lacks");
    a.texts(young);
    ["home-a", "home-b"]
        .iter()
        .chain(&NODES)
        .for_each(|name| dev.kill(name));
    for folder in &folders {
        fs::remove_dir_all(folder.join("data")).unwrap();
        fs::rename(folder.join("backup"), folder.join("data")).unwrap();
    }
    NODES.iter().for_each(|node| dev.restart(node));
    eventually("a new epoch begins", || {
        dev.operate("node-1", &["recover", "--accept-loss"]).code == 0
    });

    dev.restart("home-a");
    dev.restart("home-b");
    eventually("the group is mended", || {
        a.texts(group) == ["kept", "(retracted)", "after the backup"]
    });
    assert_eq!(a.verdict(&kept)["seq"], kept["seq"]);
    eventually("the lost group is back", || {
        let read = a.run(&["read", young, "--json"]).json();
        read["posts"][0]["text"] == "in a group that the backup lacks"
    });
    eventually("nothing retracted returns", || {
        dev.files_holding("", "regretted").is_empty()
    });
}

#[test]
fn a_personal_server_remembers_nodes_that_it_was_never_given() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    dev.reroute("home-a", dev.process("node-1").address.parse().unwrap());
    let config = dev.process("node-1").command.last().unwrap().clone();
    let config = config.trim_start_matches("--config=");
    for (number, node) in ["1", "2", "3"].into_iter().zip(NODES) {
        let url = &dev.process(node).address;
        let ran = a.run(&["cluster", "label", number, "--url", url, "--config", config]);
        assert_eq!(ran.code, 0, "{}", ran.err);
    }
    eventually("it has heard of the others", || {
        a.texts(group);
        a.ok(&["status"])["servers"].as_array().unwrap().len() == 3
    });
    a.post(group, "before");
    dev.kill("node-1");
    a.post(group, "after");
    dev.reroute("home-a", dev.process("node-1").address.parse().unwrap());
    a.post(group, "after a restart");
    assert_eq!(a.texts(group).len(), 3);
}

#[test]
fn the_search_for_a_body_does_not_wait_for_a_frozen_node() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    a.ok(&["post", group, "general", "only at home", "--no-cache"]);
    dev.kill("home-a");
    let read = format!("getPosts?group={group}&channel=0");
    let is_missing = || dev.xrpc(&read)["posts"][0]["status"] == "unavailable";
    eventually("the nodes have let go of the body", is_missing);

    let leader = dev.leader(group);
    let frozen = if leader == "node-1" {
        "node-3"
    } else {
        "node-1"
    };
    dev.signal(frozen, Signal::STOP);
    let status = format!(
        "http://{}/status",
        dev.process("node-2").admin.as_ref().unwrap()
    );
    let is_linked = || {
        let reply = agent().get(&status).call().unwrap().into_body();
        let status: Value = serde_json::from_reader(reply.into_reader()).unwrap();
        status["linked"].as_array().unwrap().len() == 2
    };
    // The links last five seconds. A search that waited for them would take two, and its result
    // would be given again for a quarter of a second, so there could be no long run of quick ones.
    let (mut searches, pause) = (0, std::time::Duration::from_millis(300));
    while is_missing() && is_linked() {
        searches += 1;
        std::thread::sleep(pause);
    }
    assert!(searches > 3, "{searches}");
}

#[test]
fn an_idle_personal_server_watches_its_node_only_if_it_holds_an_uncached_body() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let node = dev.process("node-1").address.trim_start_matches("ws://");
    let node = node.parse().unwrap();
    let [plain, holder] = [("plain", &[][..]), ("holder", &["--no-cache"])].map(|(name, flags)| {
        let (link, bytes) = counted_link(node);
        let member = dev.add_home_with(name, &[format!("--server={link}")]);
        member.ok(&["account", "add", name]);
        // Someone who has left a private group follows nothing, and so sends no probes.
        let group = &a.found_private_with(&[&member]);
        member.ok(&[&["post", group, "general", "hello"], flags].concat());
        member.ok(&["leave", group]);
        bytes
    });
    let assert_watches = || {
        let (mut pings, mut seen) = ([0; 2], [0; 2]);
        while pings[1] < 6 {
            std::thread::sleep(std::time::Duration::from_millis(500));
            for (at, bytes) in [&plain, &holder].into_iter().enumerate() {
                let now = AtomicUsize::load(bytes, Ordering::Relaxed);
                pings[at] += usize::from(std::mem::replace(&mut seen[at], now) != now);
            }
            assert!(pings[0] < 5, "{pings:?}");
        }
    };
    assert_watches();
    dev.go_online("holder");
    assert_watches();
}

#[test]
fn a_text_that_is_sent_through_a_node_as_it_wakes_is_cached_by_another() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let node = hearth_server::Config::load(&dev.config("node-3")).unwrap();
    dev.reroute("home-a", node.listen);
    let groups: Vec<_> = (0..4).map(|_| a.found_with(&[])).collect();

    dev.signal("node-3", Signal::STOP);
    let text = |group: &str| format!("sent to {group} as it woke");
    let post = |group| a.queue(&["post", group, "general", &text(group)]);
    let posts: Vec<_> = groups.iter().map(String::as_str).map(post).collect();
    for (node, linked) in [("node-1", r#""linked":[2]"#), ("node-2", r#""linked":[1]"#)] {
        eventually("its links are given up", || {
            (dev.look(node, "/status")).is_some_and(|it| it.contains(linked))
        });
    }
    dev.signal("node-3", Signal::CONT);
    for post in &posts {
        assert_eq!(a.verdict(post)["status"], "saved");
    }
    dev.kill("home-a");
    for group in &groups {
        let has_it = |node| !dev.files_holding(node, &text(group)).is_empty();
        eventually("another node has the text", || {
            has_it("node-1") || has_it("node-2")
        });
    }
}
