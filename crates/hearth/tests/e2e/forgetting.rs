//! Groups and addresses that a member has no more use for.

use std::io::{BufRead, BufReader};

use crate::harness::{Dev, Fields, eventually};

#[test]
fn a_group_that_was_left_and_forgotten_is_not_followed_but_still_takes_retractions() {
    let mut dev = Dev::start();
    let (ann, bob) = dev.members();
    let (group, kept) = (&ann.found_with(&[&bob]), &ann.found_with(&[&bob]));
    bob.post(group, "Bob's own");
    ann.post(group, "from before");
    assert_eq!(bob.texts(group).len(), 2);
    bob.ok(&["leave", group]);
    let lists = |args: &[&str]| bob.ok(args).to_string().contains(group);
    let mut follower = bob.command(&["follow", group, "--json"]).spawn().unwrap();
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    lines.next();
    assert!(!lists(&["group", "forget", group]));
    eventually("the stream ends", || follower.try_wait().unwrap().is_some());
    assert!(!follower.wait().unwrap().success());
    dev.until_erased("home-b", "from before");

    dev.go_online("home-b");
    let export = &format!("{}/export", dev.dir().display());
    bob.ok(&["export-records", export]);
    bob.ok(&["import-records", export]);
    ann.post(group, "from after");
    ann.post(kept, "later still");
    assert_eq!(bob.texts(kept), ["later still"]);
    assert!(!lists(&["status"]));
    assert!(dev.files_holding("home-b", "from after").is_empty());

    bob.ok(&["retract-all", "--everywhere"]);
    assert_eq!(
        bob.texts(group),
        ["(retracted)", "from before", "from after"]
    );
    assert!(lists(&["status"]));
}

#[test]
fn a_join_that_one_device_forgets_is_dropped_on_the_other() {
    let mut dev = Dev::start();
    let (laptop, _) = dev.members();
    let nowhere = &"a".repeat(32);
    let join = laptop.queue(&["join", nowhere]);
    let phone = dev.add_paired(&laptop, "phone");
    assert_eq!(phone.edit(&join)["status"], "pending");
    eventually("the host says that it has no such group", || {
        laptop.run(&["group", "forget", nowhere]).code == 0
    });
    eventually("the phone has dropped it", || {
        phone.run(&["peer", "sync"]);
        let status = phone.ok(&["status"]);
        status["pending"] == 0 && !status.to_string().contains(nowhere)
    });
}

#[test]
fn another_hosts_address_is_dropped_and_no_revocation_claims_it() {
    let (mut dev, elsewhere) = (Dev::start(), Dev::start());
    let (laptop, _) = dev.members();
    laptop.found_with(&[]);
    let key = dev
        .add_paired(&laptop, "tablet")
        .ok(&["whoami"])
        .text("device");
    let other = &elsewhere.process("node-1").address;
    dev.add_option("home-a", &format!("--server={other}"));
    dev.go_online("home-a");
    let said = laptop.ok(&["device", "revoke", &key]).text("unreached");
    assert!(!said.contains(other), "{said}");
    eventually("the address is dropped", || {
        let status = laptop.ok(&["status"]);
        ["foreign", "servers"].map(|it| status[it].to_string().contains(other)) == [true, false]
    });
}
