//! A retracted text leaves every disk.

use crate::harness::{Dev, NODES, eventually};

const VERSIONS: [&str; 2] = [
    "the first wording of a regret",
    "the second wording of a regret",
];

#[test]
fn no_version_of_a_retracted_post_is_left_in_any_file() {
    let dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let uri = &a.post(group, VERSIONS[0]);
    assert_eq!(b.texts(group), [VERSIONS[0]]);
    a.ok(&["revise", uri, VERSIONS[1]]);
    a.post(group, "this one stays");
    assert_eq!(b.texts(group), [VERSIONS[1], "this one stays"]);
    for folder in NODES.iter().chain(&["home-a", "home-b"]) {
        eventually("it is on every disk", || {
            !dev.files_holding(folder, VERSIONS[1]).is_empty()
        });
    }

    a.ok(&["retract", uri]);
    eventually("it is on no disk", || {
        dev.files_holding("", "wording of a regret").is_empty()
    });
    assert_eq!(b.texts(group), ["(retracted)", "this one stays"]);
}

#[test]
fn servers_that_missed_a_retraction_erase_when_they_return() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let uri = &a.post(group, VERSIONS[0]);
    assert_eq!(b.texts(group), [VERSIONS[0]]);
    for name in ["node-3", "home-b"] {
        eventually("it is on the disk", || {
            !dev.files_holding(name, VERSIONS[0]).is_empty()
        });
        dev.kill(name);
    }

    a.ok(&["retract", uri]);
    dev.restart("node-3");
    dev.restart("home-b");
    eventually("it is on no disk", || {
        dev.files_holding("", VERSIONS[0]).is_empty()
    });
}

#[test]
fn a_post_retracted_offline_is_erased_at_once_and_never_sent() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    a.texts("Fireside");
    dev.go_offline("home-a");
    let post = a.queue(&["post", "Fireside", "general", VERSIONS[0]]);
    assert!(!dev.files_holding("home-a", VERSIONS[0]).is_empty());
    a.queue(&["retract", post["uri"].as_str().unwrap()]);
    assert!(dev.files_holding("", VERSIONS[0]).is_empty());

    dev.go_online("home-a");
    a.verdict(&post);
    assert!(dev.files_holding("", VERSIONS[0]).is_empty());
}
