//! Transfers that take longer than any wait for silence. What counts is that they end, and that
//! little is sent twice.

use std::fs;
use std::sync::atomic::Ordering::Relaxed;

use hearth_server::Config;

use crate::harness::{Cli, Dev, Fields, NODES, eventually, post, thin_link};

/// Posts a file in which no two parts are alike. Returns the post, and the file's text.
fn attach(
    dev: &Dev,
    member: &Cli,
    group: &str,
    lines: usize,
    options: &[&str],
) -> (String, String) {
    let text: String = (0..lines).map(|line| format!("{line:09}\n")).collect();
    let path = dev.dir().join("sent");
    fs::write(&path, &text).unwrap();
    let post = [
        "post",
        group,
        "general",
        "",
        "--attach",
        path.to_str().unwrap(),
    ];
    (member.ok(&[&post, options].concat()).text("uri"), text)
}

fn save(dev: &Dev, member: &Cli, group: &str, uri: &str) -> Option<String> {
    let path = dev.dir().join("got");
    let ran = member.run(&["save", uri, path.to_str().unwrap(), "--group", group]);
    eprintln!("{ran:?}");
    fs::read_to_string(path).ok()
}

#[test]
fn an_attachment_comes_down_a_line_on_which_one_part_outlasts_a_call() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let (uri, text) = attach(&dev, &a, group, 6_000, &[]);
    let (address, [_, down]) = dev.thin_link();
    dev.reroute("home-b", address);
    b.texts(group);
    down.bytes_s.store(3_400, Relaxed);
    assert!(save(&dev, &b, group, &uri) == Some(text));
}

#[test]
fn the_parts_that_came_before_a_break_do_not_come_again() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let (uri, text) = attach(&dev, &a, group, 42_000, &[]);
    let (address, [_, down]) = dev.thin_link();
    dev.reroute("home-b", address);
    b.texts(group);
    down.bytes_s.store(50_000, Relaxed);
    std::thread::scope(|scope| {
        let first = scope.spawn(|| save(&dev, &b, group, &uri));
        eventually("most has come", || down.bytes.load(Relaxed) > 330_000);
        down.is_broken.store(true, Relaxed);
        assert!(first.join().unwrap().is_none());
    });
    down.is_broken.store(false, Relaxed);
    eventually("it is saved", || {
        save(&dev, &b, group, &uri).as_ref() == Some(&text)
    });
    assert!(down.bytes.load(Relaxed) < text.len() * 3 / 2);
}

#[test]
fn a_file_that_may_not_be_cached_comes_from_an_owner_whose_parts_outlast_the_hosts_wait() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let (address, [up, _]) = dev.thin_link();
    dev.reroute("home-a", address);
    let (uri, text) = attach(&dev, &a, group, 6_000, &["--no-cache"]);
    b.texts(group);
    up.bytes_s.store(3_200, Relaxed);
    assert!(save(&dev, &b, group, &uri) == Some(text));
}

#[test]
fn a_relay_on_a_thin_line_passes_long_messages_both_ways() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    dev.kill("home-b");
    let (address, [up, down]) = dev.thin_link();
    let relay = dev.add_relay("relay.toml", &format!("ws://{address}"));
    let relayed = relay.address.rsplit('/').next().unwrap().parse().unwrap();
    dev.reroute("home-a", relayed);
    a.texts(group);
    let text = "x".repeat(60_000);
    up.bytes_s.store(8_000, Relaxed);
    a.api().call(&post(group, &text)).unwrap();
    eventually("it is saved", || {
        !a.ok(&["outbox"])
            .column("edits", "status")
            .contains(&"pending".into())
    });
    assert!(up.bytes.load(Relaxed) < 2 * text.len());
    up.bytes_s.store(0, Relaxed);

    // The reply takes longer to reach the relay than a call waits for a node.
    let (uri, file) = attach(&dev, &a, group, 6_000, &[]);
    dev.kill("home-a");
    dev.restart("home-a");
    dev.restart("home-b");
    dev.reroute("home-b", relayed);
    eventually("it is shown", || b.texts(group).contains(&text));
    down.bytes_s.store(3_400, Relaxed);
    assert!(save(&dev, &b, group, &uri) == Some(file));
}

/// Has a file of one part saved through a relay, which it takes over 25 s to reach. Its owner
/// `retracts` it on the way, or not. Returns what was saved, and the file.
fn save_a_late_part(retracts: bool) -> (Option<String>, String) {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let (uri, file) = attach(&dev, &a, group, 6_000, &[]);
    let (address, [_, down]) = dev.thin_link();
    let relay = dev.add_relay("relay.toml", &format!("ws://{address}"));
    let relayed = relay.address.rsplit('/').next().unwrap().parse().unwrap();
    dev.reroute("home-b", relayed);
    b.texts(group);
    down.is_apart.store(true, Relaxed);
    down.bytes_s.store(2_300, Relaxed);
    let before = down.bytes.load(Relaxed);
    std::thread::scope(|scope| {
        let saving = scope.spawn(|| save(&dev, &b, group, &uri));
        if retracts {
            eventually("it is coming", || {
                down.bytes.load(Relaxed) > before + 10_000
            });
            a.ok(&["retract", &uri]);
        }
        (saving.join().unwrap(), file)
    })
}

#[test]
fn a_part_comes_through_a_relay_though_the_hosts_word_for_it_ran_out_on_the_way() {
    let (saved, file) = save_a_late_part(false);
    assert!(saved == Some(file));
}

#[test]
fn but_not_if_its_post_was_retracted_meanwhile() {
    assert!(save_a_late_part(true).0.is_none());
}

/// Saves this many posts, and then has node-3 fill an empty folder over thin lines. Returns its log.
fn refill(mut dev: Dev, posts: usize) -> String {
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    std::thread::scope(|scope| {
        for _ in 0..20 {
            scope.spawn(|| a.queue_posts(group, posts / 20));
        }
    });
    a.post(group, "the last");
    // This waits for a checkpoint.
    let taken = dev.dir().join("taken");
    dev.order("node-1", &["backup", taken.to_str().unwrap()]);

    dev.kill("node-3");
    fs::remove_dir_all(dev.process("node-3").dir.join("data")).unwrap();
    let mut config = fs::read_to_string(dev.config("node-3")).unwrap();
    for node in ["node-1", "node-2"] {
        let peer = Config::load(&dev.config(node)).unwrap().peer_listen;
        let (address, [_, down]) = thin_link(peer);
        down.bytes_s.store(100_000, Relaxed);
        config = config.replace(&format!("{peer}\""), &format!("{address}\""));
    }
    fs::write(dev.config("node-3"), config).unwrap();
    dev.restart("node-3");
    dev.until_ready("node-3");
    fs::read_to_string(dev.dir().join("logs/node-3.log")).unwrap()
}

#[test]
fn an_empty_node_catches_up_by_appends_that_outlast_many_heartbeats() {
    assert!(!refill(Dev::start(), 2_000).contains("fetching a snapshot"));
}

#[test]
fn an_empty_node_catches_up_by_a_snapshot_whose_chunks_outlast_many_heartbeats() {
    let mut dev = Dev::start();
    for node in NODES {
        dev.kill(node);
        let config = fs::read_to_string(dev.config(node)).unwrap();
        let rest = config.lines().filter(|line| !line.contains("log_mib"));
        let lines = ["log_mib = 1", "lagging_log_mib = 1"]
            .into_iter()
            .chain(rest);
        fs::write(dev.config(node), Vec::from_iter(lines).join("\n")).unwrap();
        dev.restart(node);
    }
    assert!(refill(dev, 5_000).contains("fetching a snapshot"));
}

#[test]
fn a_retraction_passes_a_revision_that_is_fetching_its_files() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &b.found_with(&[&a]);
    let (uri, file) = attach(&dev, &a, group, 300_000, &[]);
    let regret = a.post(group, "a regret");
    let phone = crate::keeping::recovered(&mut dev, &a, "phone");
    let (address, [_, down]) = dev.thin_link();
    dev.reroute("phone", address);
    phone.texts(group);
    down.bytes_s.store(32_000, Relaxed);
    let before = down.bytes.load(Relaxed);
    std::thread::scope(|scope| {
        let revising = scope.spawn(|| phone.ok(&["revise", &uri, "plans"]));
        eventually("it fetches", || down.bytes.load(Relaxed) > before + 50_000);
        phone.ok(&["retract", &regret]);
        let fetched = down.bytes.load(Relaxed) - before;
        down.bytes_s.store(0, Relaxed);
        revising.join().unwrap();
        assert!(fetched < file.len(), "it waited for the file");
    });
    assert_eq!(b.texts(group), ["plans", "(retracted)"]);
}
