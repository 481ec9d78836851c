//! `flush` exits with 0 only on evidence, and a recovered record counts like any other.

use crate::attachments::{file, save, until_cached};
use crate::harness::{Dev, Fields, NODES, PENDING, eventually};
use crate::keeping::recovered;

#[test]
fn flush_is_pending_while_a_paired_device_cannot_be_reached() {
    let mut dev = Dev::start();
    let (desk, _) = dev.members();
    let key = desk.ok(&["whoami"]).text("device");
    let laptop = dev.add_paired(&desk, "laptop");
    dev.kill("home-a");
    let flush = laptop.run(&["flush"]);
    assert!(
        flush.code == PENDING && flush.err.contains(&key),
        "{flush:?}"
    );
    dev.restart("home-a");
    laptop.ok(&["flush"]);
}

#[test]
fn flush_is_pending_until_the_views_have_caught_up() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    a.post(
        &a.found_with(&[]),
        "it may have been hidden and shown again since",
    );
    a.ok(&["flush"]);
    dev.go_offline("home-a");
    let flush = a.run(&["flush", "--wait", "0"]);
    assert!(
        flush.code == PENDING && flush.err.contains("not confirmed"),
        "{flush:?}"
    );
}

#[test]
fn a_recovered_post_goes_to_a_paired_device_which_gives_its_file_back_after_an_unhiding() {
    let (mut dev, folder) = (Dev::start(), tempfile::tempdir().unwrap());
    let (a, moderator) = dev.members();
    let (group, plans) = (&moderator.found_with(&[&a]), &file(&folder, "plans", 100));
    let post = &a
        .ok(&["post", group, "general", "the plan", "--attach", plans])
        .text("uri");
    a.ok(&["flush"]);
    until_cached(&dev, "plans 0");
    let (phrase, desk) = (
        a.ok(&["key", "phrase"]).text("phrase"),
        recovered(&mut dev, &a, "desk"),
    );
    dev.kill("home-a");
    desk.ok(&["fetch-records"]);
    let laptop = dev.add_paired(&desk.typing(&phrase), "laptop");
    assert_eq!(laptop.records(group), ["the plan"]);
    assert_eq!(laptop.texts(group), ["the plan"]);
    laptop.ok(&["peer", "remove", &desk.peer_address()]);
    dev.kill("desk");

    dev.kill("laptop");
    moderator.ok(&["hide", post]);
    NODES
        .iter()
        .for_each(|node| dev.until_erased(node, "plans 0"));
    moderator.ok(&["unhide", post]);
    dev.restart("laptop");
    laptop.ok(&["flush"]);
    dev.kill("laptop");
    assert_eq!(save(&moderator, group, post, "1", plans), Ok(()));
}

#[test]
fn retracting_all_offline_takes_the_recovered_posts_too() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &b.found_with(&[&a]);
    a.post(group, "regretted");
    let desk = recovered(&mut dev, &a, "desk");
    desk.ok(&["fetch-records"]);
    dev.go_offline("desk");
    desk.run(&["retract-all", group, "--wait", "0"]);
    dev.go_online("desk");
    desk.ok(&["flush"]);
    assert_eq!(b.texts(group), ["(retracted)"]);
}

#[test]
fn a_revocation_whose_server_stops_after_storing_it_is_pending() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    a.found_with(&[]);
    let key = dev.add_paired(&a, "laptop").ok(&["whoami"]).text("device");
    dev.kill("laptop");
    dev.go_offline("home-a");
    let revoke = std::thread::scope(|scope| {
        let revoke = scope.spawn(|| a.run(&["device", "revoke", &key, "--wait", "90"]));
        eventually("it is stored", || {
            a.run(&["outbox"]).out.contains("revokeKey")
        });
        dev.kill("home-a");
        revoke.join().unwrap()
    });
    assert_eq!(revoke.code, PENDING, "{revoke:?}");
}
