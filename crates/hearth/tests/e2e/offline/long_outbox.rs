//! The texts of a long outbox stay on the disk.

use crate::harness::{Dev, eventually, post};

const POSTS: usize = 1_000;
const TEXT_BYTES: usize = 60_000;

fn memory_bytes(dev: &Dev) -> usize {
    let status = std::fs::read_to_string(format!("/proc/{}/status", dev.pid("home-a"))).unwrap();
    let line = status.lines().find_map(|it| it.strip_prefix("RssAnon:"));
    let kib = line.unwrap().trim_end_matches("kB").trim();
    kib.parse::<usize>().unwrap() << 10
}

#[test]
fn queued_texts_take_no_memory_and_all_arrive_after_a_restart() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    dev.go_offline("home-a");
    let text = |number: usize| format!("{number:0TEXT_BYTES$}");
    let (api, most) = (a.api(), memory_bytes(&dev) + POSTS * TEXT_BYTES / 2);
    for number in 0..POSTS {
        api.call(&post(group, &text(number))).unwrap();
    }
    assert!(memory_bytes(&dev) < most, "the server holds the texts");
    dev.go_offline("home-a");
    assert_eq!(a.ok(&["status"])["pending"], POSTS);
    assert!(memory_bytes(&dev) < most, "its start has read the texts");

    dev.go_online("home-a");
    // Each hundred has its own time.
    for left in (0..POSTS).step_by(100).rev() {
        let pending = || a.ok(&["status"])["pending"].as_u64().unwrap();
        eventually("the outbox drains", || pending() <= left as u64);
    }
    dev.kill("home-a");
    eventually("the host has the texts", || {
        let read = b.fresh(&["read", group, "general", "--limit", "1"]);
        read["posts"][0]["text"] == text(POSTS - 1)
    });
}
