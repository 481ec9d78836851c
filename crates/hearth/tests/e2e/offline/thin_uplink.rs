//! A member whose uplink is thin. What counts is that all arrives, in what order, and only once.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use crate::harness::{Cli, Dev, Fields, NODES, Narrows, eventually, post};

/// 128 kbit/s.
const BYTES_S: u32 = 16_000;

/// Restarts home-a behind a thin uplink, and returns that.
fn narrow(dev: &mut Dev, bytes_s: u32) -> Arc<Narrows> {
    let (address, [up, _]) = dev.thin_link();
    up.bytes_s.store(bytes_s, Relaxed);
    dev.reroute("home-a", address);
    up
}

fn is_drained(member: &Cli) -> bool {
    let statuses = member.ok(&["outbox"]).column("edits", "status");
    statuses.iter().all(|status| status != "pending")
}

#[test]
fn a_backlog_goes_up_once_and_a_retraction_passes_it() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    let first = a.post(group, "first");
    dev.go_offline("home-a");
    for number in 0..4 {
        let text = number.to_string().repeat(60_000);
        a.api().call(&post(group, &text)).unwrap();
    }
    let bytes = &narrow(&mut dev, BYTES_S).bytes;
    eventually("the upload begins", || bytes.load(Relaxed) > 10_000);
    a.ok(&["retract", &first]);
    assert!(!is_drained(&a));
    eventually("the outbox drains", || is_drained(&a));
    assert!(bytes.load(Relaxed) < 360_000, "{bytes:?}");
}

#[test]
fn an_attachment_goes_up_once_and_reaches_every_cache() {
    let (mut dev, folder) = (Dev::start(), tempfile::tempdir().unwrap());
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let bytes = &narrow(&mut dev, 2 * BYTES_S).bytes;
    let lines: String = (0..42_000).map(|line| format!("plank {line}\n")).collect();
    let [sent, got] = ["sent", "got"].map(|name| folder.path().join(name));
    fs::write(&sent, &lines).unwrap();
    let [sent, got] = [&sent, &got].map(|path| path.to_str().unwrap());
    let uri = a
        .ok(&["post", group, "general", "", "--attach", sent])
        .text("uri");
    b.ok(&["save", &uri, got, "--group", group]);
    assert!(fs::read_to_string(got).unwrap() == lines);
    for node in NODES {
        let is_cached = || !dev.files_holding(node, "plank 41999").is_empty();
        eventually("every node has it", is_cached);
    }
    assert!(bytes.load(Relaxed) < lines.len() * 3 / 2, "{bytes:?}");
}

#[test]
fn a_long_post_that_may_not_be_cached_reaches_a_later_reader() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    dev.kill("home-b");
    let text = "x".repeat(50_000);
    a.ok(&["post", group, "general", &text, "--no-cache"]);
    narrow(&mut dev, BYTES_S);
    // The nodes hold a body that passes through for a few seconds.
    for node in NODES {
        dev.kill(node);
        dev.restart(node);
    }
    dev.restart("home-b");
    eventually("it is shown", || b.texts(group) == [&*text]);
}
